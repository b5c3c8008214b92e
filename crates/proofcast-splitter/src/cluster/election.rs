//! When a process that is not active becomes so, and how it ranks among the standbys.

use std::time::Duration;

use proofcast_cluster::{FEED_TIMEOUT, FeedState, Replica};
use proofcast_proto::{Time, millis};

use super::epoch_conflict::Resolution;
use super::server_table::Successor;
use super::{Cluster, DISCOVERY_TIMEOUT, LocalState, Role};
use crate::admission::MemberTable;
use crate::message::MemberInput;
use crate::outbox::Outbox;
use crate::server_message::{Candidacy, Heartbeat, TakeoverRank};
use crate::status::Readiness;

/// A starting process waits this long for an older one to become active.
const ELECTION_TIMEOUT: Duration = millis(5_000);

/// Each standby leaves this long to every standby of a better rank.
const RANK_DELAY: Duration = millis(150);

impl Cluster {
    /// Runs failure detection, and returns whether this process is to become active under a new epoch now.
    pub fn handle_tick(
        &mut self,
        now: Time,
        local: LocalState,
        members: &MemberTable,
        outbox: &mut Outbox,
    ) -> bool {
        self.update_handover(now, outbox);
        self.reachability
            .prune_joins(now, local.member_count, |session| {
                members.get_location(session).is_some()
            });
        let (has_heartbeats, rank) = (
            self.has_leader_heartbeat(now),
            self.get_takeover_rank(local),
        );
        let needs_renewal = self.resolve_conflict(now, local) == Some(Resolution::RenewEpoch);
        let is_due = match &mut self.role {
            Role::Starting => self.is_first_process(now, local),
            Role::Active { .. } => needs_renewal,
            Role::Standby(standby) if standby.is_successor() => rank.is_some(),
            Role::Standby(standby) => {
                if local.revocations.contains_epoch(standby.epoch()) {
                    standby.mark_leader_revoked();
                }
                let alive_at = if has_heartbeats && local.member_count == 0 {
                    now
                } else {
                    self.resumed_at
                };
                let udp_members = (members.list_records())
                    .filter_map(|record| record.state.address.map(|_| record.session));
                for session in standby.poll_probes(now, alive_at, udp_members, &mut self.random) {
                    outbox.update_member(session, MemberInput::Probe(standby.epoch().number()));
                }
                (standby.handle_timeout(now, has_heartbeats, local, &self.reachability))
                    .zip(rank.and_then(|rank| self.get_takeover_delay(now, rank)))
                    .is_some_and(|(since, delay)| now >= since + delay)
            }
        };
        is_due && self.can_become_active(local)
    }

    pub fn get_readiness(&self, local: LocalState) -> Readiness {
        match (&self.role, self.get_takeover_rank(local)) {
            _ if self.is_shutting_down() => Readiness::ShuttingDown,
            _ if !local.has_bans => Readiness::LoadingBans,
            _ if local.is_certificate_expired => Readiness::CertificateExpired,
            (Role::Active { .. }, _) => Readiness::Ready,
            _ if !self.can_become_active(local) => Readiness::NoEpoch,
            (_, None) => Readiness::Starting,
            (_, Some(TakeoverRank::NoMembers | TakeoverRank::StaleMembers)) => Readiness::NoMembers,
            (_, Some(TakeoverRank::NoFeed)) => Readiness::NoFeed,
            (_, Some(TakeoverRank::UnalignedFeed)) => Readiness::AligningFeed,
            (
                _,
                Some(
                    TakeoverRank::Seamless | TakeoverRank::LaggingFeed | TakeoverRank::SeparateFeed,
                ),
            ) => Readiness::Ready,
        }
    }

    /// Returns this type's part of a heartbeat.
    pub fn create_candidacy(&self, now: Time, local: LocalState) -> Candidacy {
        let standby = self.role.as_standby();
        Candidacy {
            uptime: now - self.started_at,
            leader_epoch: standby.map(|standby| standby.epoch().number()),
            needs_snapshot: standby
                .is_some_and(|standby| standby.replica() == Replica::NeedsSnapshot),
            takeover_rank: self.get_takeover_rank(local),
        }
    }

    /// Returns `None` unless this process is a standby that can become active.
    fn get_takeover_rank(&self, local: LocalState) -> Option<TakeoverRank> {
        let is_current = self.role.as_standby()?.replica().is_current()
            && local.sealer.status().has_current_timeline;
        if !self.can_become_active(local) || local.is_certificate_expired {
            return None;
        }
        let lag = local.sealer.feed().skew.unwrap_or_default().lag();
        Some(match local.sealer.feed().state {
            _ if !is_current && local.member_count == 0 => TakeoverRank::NoMembers,
            _ if !is_current => TakeoverRank::StaleMembers,
            FeedState::Dead => TakeoverRank::NoFeed,
            FeedState::Aligning => TakeoverRank::UnalignedFeed,
            FeedState::Separate => TakeoverRank::SeparateFeed,
            FeedState::Usable if lag >= FEED_TIMEOUT => TakeoverRank::LaggingFeed,
            FeedState::Usable => TakeoverRank::Seamless,
        })
    }

    fn is_first_process(&self, now: Time, local: LocalState) -> bool {
        let (uptime, reachability) = (now - self.started_at, &self.reachability);
        let can_serve_others = !local.is_certificate_expired
            && (reachability.is_writer_expired()
                || (reachability.has_stranded_viewer(now) && local.sealer.feed().is_steady));
        let is_other_active = reachability.is_record_live(now)
            && !reachability.is_active_unreachable(None)
            && !can_serve_others;
        let listening_since = (self.reachability.record_first_read_at())
            .map_or(self.resumed_at, |time| time.max(self.resumed_at));
        self.config
            .list_other_servers()
            .all(|index| match self.servers.get_heartbeat(now, index) {
                Some(Heartbeat {
                    candidacy, contact, ..
                }) => {
                    (candidacy.leader_epoch.is_none() && candidacy.uptime < uptime)
                        || uptime.min(contact.leader_silence.unwrap_or(uptime)) >= ELECTION_TIMEOUT
                }
                None => {
                    self.servers.has_refused(index)
                        || (now - listening_since >= DISCOVERY_TIMEOUT && !is_other_active)
                }
            })
    }

    /// Returns how long a standby of `rank` leaves to better ones, or `None` if it must not take over.
    fn get_takeover_delay(&self, now: Time, rank: TakeoverRank) -> Option<Duration> {
        // A standby without the members can neither ask nor serve them, so it defers to one that may.
        // No viewer would tell it of that one's takeover, and its own would drop every member.
        let unheard_count = self.count_undiscovered_standbys(now);
        if rank == TakeoverRank::NoMembers
            && (unheard_count > 0
                || (self.servers.list_successors(now)).any(|other| other.rank < rank))
        {
            return None;
        }
        let own = Successor::new(rank, now - self.started_at, self.config.server_index);
        let better_count = (self.servers.list_successors(now))
            .filter(|other| *other < own)
            .count();
        Some(RANK_DELAY * (better_count + unheard_count) as u32)
    }

    /// Counts the standbys that may be running, but have not dialed this process since its start.
    fn count_undiscovered_standbys(&self, now: Time) -> usize {
        if now - self.started_at >= DISCOVERY_TIMEOUT {
            return 0;
        }
        let heard_count = (self.servers.list_heartbeats(now))
            .filter(|(_, heartbeat)| heartbeat.active.is_none())
            .count();
        self.config.servers.len().saturating_sub(2 + heard_count)
    }
}

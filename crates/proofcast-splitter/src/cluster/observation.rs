//! Derives the inputs of [`Role::decide_transition`] from heartbeats and acceptances.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use super::acceptances::ACCEPTANCE_LIFETIME;
use super::active::ActiveSplitter;
use super::role::{Demand, LeaderState, Observation};
use super::server_table::Successor;
use super::standby::Standby;
use super::{Cluster, LocalState, READINESS_DELAY, Role};
use crate::server_message::{ActiveState, Heartbeat, TakeoverRank};
use crate::status::Readiness;

/// A standby offers to take over after three missed heartbeats. A needless offer costs each member two pings.
const OFFER_TIMEOUT: Duration = millis(130);

/// A starting process listens this long for an active one that it cannot rule out.
pub const DISCOVERY_TIMEOUT: Duration = millis(1_500);

/// A takeover, with the first pings of its members, is complete within this time.
pub const TAKEOVER_TIMEOUT: Duration = millis(3_000);

/// Within this time the viewers have reacted to an offer or a takeover, and heartbeats show the result.
/// A standby leaves it to each better one, and two active splitters wait for it before they compare.
const SETTLING_DURATION: Duration = millis(500);

impl Cluster {
    pub(super) fn observe_group(&mut self, now: Time, local: LocalState) -> Observation {
        let leader = (self.role.as_standby()).map_or(LeaderState::Silent, |standby| {
            self.observe_leader(now, standby, local)
        });
        let demand = self.measure_demand(now, leader, local);
        self.demand_since = (demand != Demand::None).then(|| self.demand_since.unwrap_or(now));
        let is_due = self.demand_since.is_some_and(|since| {
            now - since >= SETTLING_DURATION * self.count_better_standbys(now, local) as u32
        });
        let has_rival = self.servers.find_active_index(now).is_some();
        if let Some(active) = self.role.as_active_mut() {
            active.rival_heard_since = has_rival.then(|| active.rival_heard_since.unwrap_or(now));
        }
        Observation {
            is_eligible: self.is_eligible(local),
            is_first: self.is_first_process(now),
            leader,
            demand: if is_due { demand } else { Demand::None },
            better_index: self.find_better_splitter(now, leader, local),
            successor_index: self.select_successor(now, local),
        }
    }

    pub(super) fn is_eligible(&self, local: LocalState) -> bool {
        local.has_bans && !local.is_certificate_expired && !self.is_shutting_down()
    }

    /// Returns `None` unless this process is a standby that can become active.
    pub(super) fn get_takeover_rank(&self, local: LocalState) -> Option<TakeoverRank> {
        let standby = self.role.as_standby().filter(|_| self.is_eligible(local))?;
        Some(match (standby.replica.is_current(), local.member_count) {
            (true, _) => TakeoverRank::Current,
            (false, 1..) => TakeoverRank::Stale,
            (false, 0) => TakeoverRank::Empty,
        })
    }

    /// Returns the leader's last heartbeat, unless that is overdue.
    pub(super) fn get_leader_state(&self, now: Time) -> Option<&ActiveState> {
        let standby = self.role.as_standby()?;
        let heartbeat = self.servers.get_heartbeat(now, standby.leader_index)?;
        (heartbeat.active.as_ref()).filter(|state| state.certificate == standby.leader)
    }

    /// Returns whether this standby and its leader hear each other, and so have the same stream.
    pub(super) fn is_in_contact(&self, now: Time) -> bool {
        (self.get_leader_state(now))
            .is_some_and(|state| state.heard_indices.contains(&self.config.server_index))
    }

    fn observe_leader(&self, now: Time, standby: &Standby, local: LocalState) -> LeaderState {
        let is_named = (self.get_leader_state(now))
            .is_some_and(|state| state.successor_index == Some(self.config.server_index));
        let is_revoked = (local.revocations).contains_key(standby.leader.splitter.subject);
        if (is_named && standby.replica.is_current())
            || (is_revoked && self.count_better_standbys(now, local) == 0)
        {
            LeaderState::Resigned
        } else if now - standby.heard_at.max(self.resumed_at) < OFFER_TIMEOUT {
            LeaderState::Heard
        } else {
            LeaderState::Silent
        }
    }

    fn measure_demand(&self, now: Time, leader: LeaderState, local: LocalState) -> Demand {
        let counts = self.acceptance_counts;
        let stranded_count = counts.stranded_member_count + counts.stranded_newcomer_count;
        // A third of the members exceeds the hostile share.
        let has_quorum = counts.member_count * 3 > local.member_count;
        if leader == LeaderState::Heard {
            // A splitter that viewers cannot reach still counts those whose leases have not expired.
            let others_count = (local.member_count).saturating_sub(counts.stranded_member_count);
            let is_outnumbered = (self.get_leader_state(now))
                .is_some_and(|state| stranded_count > state.audience_count.min(others_count));
            // Until then the acceptances concern the leader's predecessor, or a silence that has ended.
            let has_settled = (self.role.as_standby()).is_some_and(|standby| {
                matches!(self.role, Role::Following(_))
                    && now - standby.following_since >= SETTLING_DURATION + ACCEPTANCE_LIFETIME
            });
            return match is_outnumbered || (has_quorum && has_settled && !self.is_in_contact(now)) {
                true => Demand::Quorum,
                false => Demand::None,
            };
        }
        if has_quorum {
            return Demand::Quorum;
        }
        // With nobody to move, a takeover costs nothing, and the next viewer needs it.
        let is_stopped = (self.role.as_standby())
            .is_some_and(|standby| self.servers.has_refused(standby.leader_index));
        let is_vacant = match local.member_count {
            _ if self.role.is_active() => false,
            0 if !is_stopped && self.is_leader_recorded(now) => false,
            0 => is_stopped || !self.acceptances.is_empty() || self.is_offer_unanswered(now, local),
            _ => is_stopped && self.is_offer_unanswered(now, local),
        };
        match stranded_count > 0 || is_vacant {
            true => Demand::Minority,
            false => Demand::None,
        }
    }

    /// Returns whether no member has reacted to this process's offer, although each has had the time.
    pub(super) fn is_offer_unanswered(&self, now: Time, local: LocalState) -> bool {
        matches!(self.role, Role::Offering(_, since)
            if now - since >= SETTLING_DURATION * 2 && local.member_heard_at < Some(since))
    }

    /// Returns whether the store shows that the leader runs. It renews its record every second.
    pub(super) fn is_leader_recorded(&self, now: Time) -> bool {
        (self.stored_record.as_ref())
            .is_some_and(|(_, changed_at)| now - *changed_at < DISCOVERY_TIMEOUT)
    }

    fn count_better_standbys(&self, now: Time, local: LocalState) -> usize {
        let Some(rank) = self.get_takeover_rank(local) else {
            return 0;
        };
        let own = Successor {
            rank,
            server_index: self.config.server_index,
        };
        let better = (self.servers.list_successors(now)).filter(|other| *other < own);
        better.count()
    }

    fn is_first_process(&self, now: Time) -> bool {
        let (uptime, listened) = (now - self.started_at, now - self.resumed_at);
        // As for a standby without members, a leader that only the store shows is replaced only for stranded viewers.
        let is_leader_sufficient =
            self.is_leader_recorded(now) && self.acceptance_counts.stranded_newcomer_count == 0;
        let is_ruled_out = |index| match self.servers.get_heartbeat(now, index) {
            Some(Heartbeat {
                standby: Some(state),
                ..
            }) => listened.min(state.leader_silence) >= TAKEOVER_TIMEOUT,
            Some(other) => other.uptime < uptime || listened >= TAKEOVER_TIMEOUT,
            None if self.servers.has_refused(index) => true,
            None => listened >= DISCOVERY_TIMEOUT && !is_leader_sufficient,
        };
        self.config.list_other_servers().all(is_ruled_out)
    }

    fn find_better_splitter(
        &self,
        now: Time,
        leader: LeaderState,
        local: LocalState,
    ) -> Option<usize> {
        let is_better = |server_index, heartbeat: &Heartbeat, state: &ActiveState| match &self.role
        {
            Role::Starting => true,
            Role::Following(standby) | Role::Offering(standby, _) => {
                // The snapshot of a process that has just started would erase the sessions.
                let has_members = state.member_count * 2 >= local.member_count;
                let has_better_contact = !self.is_in_contact(now)
                    && state.heard_indices.contains(&self.config.server_index);
                (leader != LeaderState::Heard || has_better_contact)
                    && state.certificate != standby.leader
                    && (has_members || now - standby.heard_at >= TAKEOVER_TIMEOUT)
            }
            Role::Yielding(_, successor_index) if *successor_index == server_index => true,
            Role::Active(own) | Role::Yielding(own, _) => {
                let has_settled = (own.rival_heard_since)
                    .is_some_and(|since| now - since.max(self.resumed_at) >= SETTLING_DURATION);
                let takes_members = state.heard_indices.contains(&self.config.server_index);
                has_settled
                    && (takes_members || local.follower_count == 0)
                    && self.is_outranked(own, (server_index, heartbeat, state), local)
            }
        };
        (self.servers.list_active_splitters(now))
            .filter(|(index, heartbeat, state)| is_better(*index, heartbeat, state))
            .max_by_key(|(.., state)| state.audience_count)
            .map(|(server_index, ..)| server_index)
    }

    /// Both active splitters evaluate this on the same figures, so exactly one of them is outranked.
    fn is_outranked(
        &self,
        own: &ActiveSplitter,
        (rival_index, heartbeat, rival): (usize, &Heartbeat, &ActiveState),
        local: LocalState,
    ) -> bool {
        let own_count = self.count_audience(local);
        let has_replaced_rival = own.predecessor == Some(rival.certificate.generation);
        let is_replaced = rival.predecessor == Some(own.certificate.generation);
        // A predecessor still counts the members that have left it while it could not hear them.
        let discount =
            |count: usize, is_replaced, member_count: usize, taken_count| match is_replaced {
                true => count.min(member_count.saturating_sub(taken_count)),
                false => count,
            };
        let is_rival_eligible = !matches!(
            heartbeat.state.readiness,
            Readiness::ShuttingDown | Readiness::CertificateExpired
        );
        let own_claim = (
            !local.is_certificate_expired && !self.is_shutting_down(),
            discount(
                own_count,
                is_replaced,
                local.member_count,
                rival.audience_count,
            ),
            has_replaced_rival,
            rival_index,
        );
        let rival_claim = (
            is_rival_eligible,
            discount(
                rival.audience_count,
                has_replaced_rival,
                rival.member_count,
                own_count,
            ),
            is_replaced,
            self.config.server_index,
        );
        rival_claim > own_claim
    }

    /// A standby that has been named may be taking over, so it stays named while it can.
    fn select_successor(&self, now: Time, local: LocalState) -> Option<usize> {
        let generation = self.get_generation().filter(|_| !self.is_eligible(local))?;
        let is_suitable = |successor: &Successor| {
            (self.servers.get_heartbeat(now, successor.server_index)).is_some_and(|heartbeat| {
                successor.rank == TakeoverRank::Current
                    && heartbeat.standby.map(|state| state.leader) == Some(generation)
            })
        };
        let named_index = self.role.successor_index();
        let awaits_readiness = (self.shutdown.as_ref())
            .is_some_and(|shutdown| now - shutdown.started_at < READINESS_DELAY);
        // One that lacks a feed would need another's sealer.
        let is_unready = |index| {
            (self.servers.get_heartbeat(now, index))
                .is_none_or(|heartbeat| heartbeat.state.readiness != Readiness::Ready)
        };
        (self.servers.list_successors(now).filter(is_suitable))
            .map(|successor| successor.server_index)
            .filter(|index| {
                !(awaits_readiness && is_unready(*index) && Some(*index) != named_index)
            })
            .min_by_key(|index| (Some(*index) != named_index, is_unready(*index), *index))
    }
}

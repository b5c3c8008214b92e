//! Decides which process of a group is active.
//!
//! No decision here needs agreement. Two active processes never share an epoch, viewers follow the
//! higher one, and the lower one steps down as soon as it learns of the other.

use std::time::Duration;

use rand::Rng;

use super::leader::{Leader, SILENCE_TIMEOUT};
use super::replication::{ActiveState, Heartbeat};
use super::tenure::{ResumePoint, Tenure};
use super::{Splitter, SplitterEvent};
use crate::time::millis;
use crate::{Epoch, EpochCertificate, SecretKey, Time, VerifiedEpoch};

/// A starting process listens this long for an active one that it cannot rule out.
pub(super) const DISCOVERY_TIMEOUT: Duration = millis(1_500);

/// A starting process waits this long for an older one to become active.
const ELECTION_TIMEOUT: Duration = millis(5_000);
const HANDOVER_TIMEOUT: Duration = millis(3_000);

/// The epoch that this process holds in advance, so that no takeover waits for the store.
#[derive(Default)]
pub(super) struct Reservation {
    epoch: Option<Epoch>,
    highest_seen: Epoch,
    is_requested: bool,
}

impl Splitter {
    /// Takes the answer to [`SplitterEvent::ReserveEpoch`].
    pub fn handle_epoch_reserved(&mut self, epoch: Epoch) {
        self.reservation = Reservation {
            epoch: Some(epoch),
            highest_seen: epoch.max(self.reservation.highest_seen),
            is_requested: false,
        };
    }

    /// Offers the teams to a standby. The splitter keeps serving until [`Self::is_shutdown_complete`].
    pub fn begin_shutdown(&mut self, now: Time) {
        self.shutdown_started_at.get_or_insert(now);
    }

    pub fn is_shutdown_complete(&self, now: Time) -> bool {
        let has_successor = self.list_ready_standbys(now).next().is_some();
        let is_handed_over =
            (self.tenure.is_none() || !has_successor) && self.bans.list_pending().next().is_none();
        self.shutdown_started_at
            .is_some_and(|started_at| is_handed_over || now - started_at >= HANDOVER_TIMEOUT)
    }

    pub(super) fn update_role(&mut self, now: Time) {
        self.request_epoch(now);
        let is_due = match &self.tenure {
            Some(tenure) => tenure.is_exhausted(),
            // A feed would align wrongly across a gap that is about to be filled.
            None if self.leader.is_some() => {
                self.is_takeover_due(now)
                    && self.get_sealable_position() == self.feed.end_position()
            }
            None => self.is_first_process(now),
        };
        if is_due && let Some(epoch) = self.get_usable_epoch() {
            self.become_active(now, epoch);
        }
        self.repeat_announcements(now);
    }

    pub(super) fn handle_heartbeat(&mut self, now: Time, heartbeat: &Heartbeat) -> Option<()> {
        let active_epoch = heartbeat
            .active
            .as_ref()
            .map(|state| state.certificate.epoch);
        self.reservation.highest_seen = self.reservation.highest_seen.max(
            heartbeat
                .reserved_epoch
                .max(active_epoch)
                .unwrap_or_default(),
        );
        let state = heartbeat.active.as_ref()?;
        if self.is_outranked_by(now, state) {
            self.become_standby(now, state.certificate.verify(self.config.stream).ok()?);
        }
        self.leader
            .as_mut()
            .filter(|leader| *leader.epoch.certificate() == state.certificate)?
            .apply_heartbeat(now, state, heartbeat.feed_idle);
        self.anchors.record_anchor(state.timeline, state.anchor);
        self.members.set_open_team_count(state.open_team_count);
        self.is_draining = state.is_draining;
        Some(())
    }

    /// Follows a viewer's evidence that this lineage has a later epoch.
    pub(super) fn handle_superseded(
        &mut self,
        now: Time,
        certificate: &EpochCertificate,
    ) -> Option<()> {
        let own = self.get_current_epoch()?.certificate();
        let is_successor = certificate.lineage == own.lineage && certificate.epoch > own.epoch;
        self.become_standby(
            now,
            is_successor.then(|| certificate.verify(self.config.stream).ok())??,
        );
        Some(())
    }

    /// Returns the epoch in which this process is active or a standby.
    pub(super) fn get_current_epoch(&self) -> Option<&VerifiedEpoch> {
        (self.tenure.as_ref().map(|tenure| &tenure.epoch))
            .or(self.leader.as_ref().map(|leader| &leader.epoch))
    }

    /// Returns the reserved epoch if this process may become active under it.
    pub(super) fn get_usable_epoch(&self) -> Option<Epoch> {
        let current = self.get_current_epoch();
        let is_able = self.bans.is_loaded && self.shutdown_started_at.is_none();
        self.reservation
            .epoch
            .filter(|epoch| is_able && Some(*epoch) > current.map(VerifiedEpoch::number))
    }

    pub(super) fn get_feed_idle(&self, now: Time) -> Duration {
        now - self.feed.last_arrival().unwrap_or(self.started_at)
    }

    /// Returns the member count, or 0 if so many members cannot all have been silent by chance.
    pub(super) fn count_heard_viewers(&self, now: Time) -> usize {
        let timeout = if self.members.count() >= 32 {
            SILENCE_TIMEOUT
        } else {
            SILENCE_TIMEOUT * 3
        };
        self.tenure
            .as_ref()
            .filter(|tenure| now - tenure.heard_at < timeout)
            .map_or(0, |_| self.members.count())
    }

    /// An active process keeps its reservation above its standbys', so that it can take the teams
    /// back from any of them while the store is down.
    fn request_epoch(&mut self, now: Time) {
        let minimum = match (&self.tenure, &self.leader) {
            (Some(_), _) => self
                .list_ready_standbys(now)
                .filter_map(|(_, heartbeat)| heartbeat.reserved_epoch)
                .max(),
            (_, leader) => leader.as_ref().map(|leader| leader.epoch.number()),
        };
        if self.reservation.epoch <= minimum
            && !std::mem::replace(&mut self.reservation.is_requested, true)
        {
            self.output.events.push_back(SplitterEvent::ReserveEpoch {
                minimum: self.reservation.highest_seen,
            });
        }
    }

    fn is_first_process(&self, now: Time) -> bool {
        let uptime = now - self.started_at;
        self.config
            .list_other_servers()
            .map(|index| &self.servers[index])
            .all(|server| match server.get_heartbeat(now) {
                Some(heartbeat) => {
                    (heartbeat.leader_epoch.is_none() && heartbeat.uptime < uptime)
                        || uptime >= ELECTION_TIMEOUT
                }
                None => server.is_absent || now - self.resumed_at >= DISCOVERY_TIMEOUT,
            })
    }

    fn is_outranked_by(&self, now: Time, other: &ActiveState) -> bool {
        let (own, is_rival_better) = match (&self.tenure, &self.leader) {
            (Some(tenure), _) => {
                // Two processes that started apart: the one that hears more viewers stays.
                let own_rank = (self.count_heard_viewers(now), other.certificate.lineage);
                (
                    tenure.epoch.certificate(),
                    (other.heard_viewer_count, tenure.epoch.certificate().lineage) > own_rank,
                )
            }
            (None, Some(leader)) => (leader.epoch.certificate(), leader.is_suspected(now)),
            (None, None) => return true,
        };
        if own.lineage == other.certificate.lineage {
            other.certificate.epoch > own.epoch
        } else {
            is_rival_better
        }
    }

    fn become_active(&mut self, now: Time, epoch: Epoch) {
        self.reservation.epoch = None;
        let (predecessor, resume_point) = match (self.tenure.take(), self.leader.take()) {
            (Some(tenure), _) => (Some(tenure.epoch), Some(tenure.resume_point)),
            (None, Some(leader)) => (Some(leader.epoch.clone()), self.align_feed(&leader)),
            (None, None) => (None, None),
        };
        let live_edge = if predecessor.is_some() {
            self.feed.end_position()
        } else {
            0
        };
        let resume_point = resume_point.unwrap_or(ResumePoint {
            timeline: epoch,
            feed_position: live_edge,
            offset: 0,
        });
        let lineage = predecessor.map_or(epoch, |predecessor| predecessor.certificate().lineage);
        let key = SecretKey::from_bytes(&self.random.random());
        let mut tenure = Tenure::new(now, &self.config, key, epoch, lineage, resume_point);
        // A successor needs an anchor even if this process fails before its first block.
        tenure.anchor = (self
            .feed
            .create_anchor_before(resume_point.feed_position.min(self.feed.end_position())))
        .map(|anchor| anchor.add_offset(resume_point.offset));
        self.tenure = Some(tenure);
        self.resumed_at = now;
        self.members
            .iterate_mut()
            .for_each(|member| member.heard_at = now);
        self.resize_teams(self.members.count());
        self.next_heartbeat_at = now;
        self.output.counters.takeover_count += u64::from(lineage != epoch);
        self.output.events.push_back(SplitterEvent::RoleChanged {
            is_active: true,
            epoch,
        });
    }

    fn become_standby(&mut self, now: Time, epoch: VerifiedEpoch) {
        self.tenure = None;
        self.output.clear_datagrams();
        for connection in self
            .members
            .iterate_mut()
            .filter_map(|member| member.connection)
            .collect::<Vec<_>>()
        {
            self.close_connection(now, connection);
        }
        self.members
            .teams
            .iter_mut()
            .for_each(|team| team.dispatches.clear());
        self.reservation.highest_seen = self.reservation.highest_seen.max(epoch.number());
        self.output.events.push_back(SplitterEvent::RoleChanged {
            is_active: false,
            epoch: epoch.number(),
        });
        self.leader = Some(Leader::new(now, epoch));
    }
}

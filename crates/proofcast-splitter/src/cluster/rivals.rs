//! Which of two active processes stays, and where an active one without a feed sends its members.

use std::time::Duration;

use proofcast_cluster::FEED_TIMEOUT;
use proofcast_proto::{Epoch, EpochCertificate, Time, VerifiedEpoch, millis};

use super::epoch_conflict::{EpochConflict, OwnService, Resolution, RivalEvidence};
use super::feed_outage::REDIRECTED_MEMBER_COUNT;
use super::{Cluster, GroupRedirect, LocalState, Role};
use crate::server_message::Heartbeat;

/// A takeover, with the first pings of its members, is complete within this time.
const TAKEOVER_TIMEOUT: Duration = millis(3_000);

impl Cluster {
    /// The later epoch with which this active process is in conflict.
    pub fn rival_epoch(&self) -> Option<Epoch> {
        Some(self.conflict.as_ref()?.rival().number())
    }

    /// Returns whether `certificate`, if it is genuine, is of a later epoch of this process's lineage.
    pub fn is_superseded_by(&self, certificate: &EpochCertificate) -> bool {
        (self.role.epoch().map(VerifiedEpoch::certificate))
            .is_some_and(|own| certificate.lineage == own.lineage && certificate.epoch > own.epoch)
    }

    /// Returns the epoch of `heartbeat` if this process is to become its standby.
    pub fn find_new_leader(
        &mut self,
        now: Time,
        heartbeat: &Heartbeat,
        local: LocalState,
    ) -> Option<VerifiedEpoch> {
        let state = heartbeat.active.as_ref()?;
        let verify_epoch = || local.revocations.verify_epoch(&state.certificate).ok();
        let (follower_count, own_count) = (heartbeat.contact.follower_count, local.follower_count);
        let is_superseded = self.is_superseded_by(&state.certificate);
        let lineage = state.certificate.lineage;
        let is_outranked = match &self.role {
            Role::Starting => true,
            Role::Standby(_) if is_superseded => true,
            // A standby that holds more sessions than the sender serves first tries its own takeover.
            Role::Standby(standby) => {
                self.get_leader_silence(now) >= Some(TAKEOVER_TIMEOUT)
                    || (standby.epoch().certificate().lineage != lineage
                        && standby.detector().is_suspected(now)
                        && follower_count >= local.member_count)
            }
            Role::Active { .. } if is_superseded => {
                let evidence = RivalEvidence::Heartbeat { follower_count };
                return self.handle_later_epoch(now, verify_epoch()?, evidence, local);
            }
            // Two processes that started apart: the one that more viewers follow stays.
            Role::Active { epoch, .. } => {
                let is_count_incomplete =
                    now - self.resumed_at < TAKEOVER_TIMEOUT && local.member_count > follower_count;
                epoch.lineage() != lineage
                    && !is_count_incomplete
                    && (follower_count, epoch.lineage()) > (own_count, lineage)
            }
        };
        is_outranked.then(verify_epoch)?
    }

    /// Takes a later `epoch` of this process's lineage, and returns the one to become a standby of.
    pub fn handle_later_epoch(
        &mut self,
        now: Time,
        epoch: VerifiedEpoch,
        evidence: RivalEvidence,
        local: LocalState,
    ) -> Option<VerifiedEpoch> {
        if let Some(standby) = self.role.as_standby() {
            // A live leader resolves the conflict itself.
            return standby.detector().is_suspected(now).then_some(epoch);
        }
        let number = epoch.number();
        (self.conflict).take_if(|conflict| conflict.rival().number() < number);
        let conflict = (self.conflict).get_or_insert_with(|| EpochConflict::new(now, epoch));
        if conflict.rival().number() == number {
            conflict.add_evidence(evidence);
        }
        self.poll_new_leader(now, local)
    }

    /// Returns the rival's epoch if this process has lost a conflict, and is to become its standby.
    pub fn poll_new_leader(&mut self, now: Time, local: LocalState) -> Option<VerifiedEpoch> {
        (self.conflict).take_if(|conflict| local.revocations.contains_epoch(conflict.rival()));
        let rival = self.conflict.as_ref()?.rival();
        (self.resolve_conflict(now, local)? == Resolution::StepDown).then(|| rival.clone())
    }

    /// Runs once per tick while this process is active.
    pub fn poll_redirect(&mut self, now: Time, local: LocalState) -> Option<GroupRedirect> {
        let epoch = self.role.epoch().map(VerifiedEpoch::number);
        // A standby that has this process's members announces its takeover to them.
        self.serves_minority &= (self.servers.list_heartbeats(now))
            .all(|(_, heartbeat)| heartbeat.candidacy.leader_epoch != epoch);
        if self.resolve_conflict(now, local) == Some(Resolution::RedirectMembers) {
            let rival_index = self.servers.find_active_index(now)?;
            return self
                .conflict
                .as_mut()?
                .poll_redirect()
                .then(|| GroupRedirect {
                    server_indices: vec![rival_index],
                    member_count: None,
                });
        }
        if local.sealer.feed().is_steady || self.has_media(now) {
            self.feed_outage.record_feed(now);
            return None;
        }
        // The joins of more members would show a standby a failure.
        let member_count = match self.serves_minority {
            true => REDIRECTED_MEMBER_COUNT,
            false => (local.member_count / 3).clamp(1, REDIRECTED_MEMBER_COUNT),
        };
        let server_indices = Vec::from_iter(
            (self.config.list_other_servers())
                .filter(|index| self.servers.get_heartbeat(now, *index).is_none()),
        );
        (now - self.resumed_at >= FEED_TIMEOUT
            && !server_indices.is_empty()
            && self.feed_outage.poll_attempt(now))
        .then_some(GroupRedirect {
            server_indices,
            member_count: Some(member_count),
        })
    }

    pub(super) fn resolve_conflict(&self, now: Time, local: LocalState) -> Option<Resolution> {
        let conflict = self.conflict.as_ref()?;
        if !self.can_become_active(local) || local.is_certificate_expired {
            return Some(Resolution::StepDown);
        }
        let own = OwnService {
            follower_count: local.follower_count,
            member_count: local.member_count,
            hears_viewers: self.count_heard_viewers(now, local) > 0,
            has_media: self.has_media(now),
            serves_minority: self.serves_minority,
        };
        conflict.get_resolution(now, own)
    }

    fn has_media(&self, now: Time) -> bool {
        self.media_sealed_at > Some(now - FEED_TIMEOUT)
    }
}

//! The changes between active splitter and standby.

use proofcast_cluster::records::RecordInput;
use proofcast_proto::{Time, VerifiedEpoch};

use super::view::create_local_state;
use super::{Coordinator, Timer};
use crate::admission::AdmissionInput;
use crate::cluster::{Standby, certify_generation, create_takeover};
use crate::message::{Activation, ShardInput};
use crate::served_epoch::ServedEpoch;

impl Coordinator {
    pub(super) fn update_role(&mut self, now: Time) {
        if self.timers.poll_expired(Timer::Shutdown, now) {
            self.cluster.begin_shutdown(now, &mut self.outbox);
        }
        let local = create_local_state(&self.admission, &self.sealer, self.shards.status());
        if let Some(epoch) = self.cluster.poll_new_leader(now, local) {
            return self.become_standby(now, epoch);
        }
        if (self.cluster).handle_tick(now, local, self.admission.members(), &mut self.outbox) {
            self.cluster.request_epoch(now, &mut self.outbox);
        }
    }

    pub(super) fn report_readiness(&mut self, now: Time) {
        if self.admission.records().is_catching_up(now) {
            let local = create_local_state(&self.admission, &self.sealer, self.shards.status());
            if self.cluster.get_readiness(local) == crate::Readiness::Ready {
                self.update_records(now, RecordInput::OtherwiseReady);
            }
        }
    }

    /// Serves an epoch that the sealer has started.
    pub(super) fn become_active(&mut self, now: Time, served: ServedEpoch) {
        let (keeps_generation, standby) = (
            self.cluster.can_keep_generation(),
            self.cluster.role().as_standby(),
        );
        let announcement_duration = standby.and_then(Standby::get_announcement_duration);
        // The resent blocks have no time for a redispatch, so they avoid members that ignored the probes.
        let silent_sessions = Vec::from_iter(
            standby
                .into_iter()
                .flat_map(|standby| standby.detector().list_silent_viewers()),
        );
        let (start, next_block) = (
            served.create_start(now, self.config.create_key_schedule()),
            served.next_block(),
        );
        self.cluster.become_active(now, served, &mut self.outbox);
        if keeps_generation {
            self.outbox
                .send_to_shard(ShardInput::BeginEpoch(Box::new(start)));
        } else {
            let generation = certify_generation(&self.config, &start.certificate);
            self.generation = Some(generation.clone());
            let (addresses, viewer_count) = (
                self.admission.addresses(),
                self.admission.members().member_count(),
            );
            self.outbox
                .send_to_shard(ShardInput::BecomeActive(Box::new(Activation {
                    takeover: create_takeover(
                        generation,
                        addresses.select_own_address(None),
                        viewer_count,
                    ),
                    epoch: start,
                    next_block,
                    own_addresses: addresses.own_addresses().to_vec(),
                    silent_sessions,
                    announcement_duration,
                })));
            self.update_admission(now, AdmissionInput::RoleChanged { is_active: true });
        }
        self.send_heartbeat(now);
    }

    pub(super) fn become_standby(&mut self, now: Time, epoch: VerifiedEpoch) {
        self.cluster.become_standby(now, epoch, &mut self.outbox);
        self.update_admission(now, AdmissionInput::RoleChanged { is_active: false });
    }
}

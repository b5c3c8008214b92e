//! Carries out the changes of role, and moves members between the splitters of the group.

use std::sync::Arc;

use proofcast_cluster::records::RecordInput;
use proofcast_proto::wire::Takeover;
use proofcast_proto::{Generation, MAX_RENDITION_COUNT, RenditionIndex, Time};

use super::view::create_local_state;
use super::{Coordinator, Timer};
use crate::admission::AdmissionInput;
use crate::block_archive::DELIVERY_TIME;
use crate::cluster::{Scope, Transition};
use crate::event::SplitterEvent;
use crate::message::{Activation, MemberInput, ShardInput};
use crate::record::{Joiner, MemberRecord};

/// The roster states that a successor takes per millisecond, beside its media.
const RESUMES_PER_MILLISECOND: usize = 25;
/// The successor's first blocks leave within this time, and rosters would share the uplink with them.
const MIN_RESUME_WINDOW_MS: usize = 1_000;
const MAX_RESUME_WINDOW_MS: usize = 20_000;

impl Coordinator {
    /// Returns whether viewers wait for this process's media, so that it needs a sealer.
    pub fn needs_stream(&self, now: Time) -> bool {
        let local = create_local_state(&self.admission, self.shards.status());
        self.cluster.needs_stream(now, local)
    }

    pub(super) fn update_role(&mut self, now: Time) {
        if self.timers.poll_expired(Timer::Shutdown, now) {
            self.cluster.begin_shutdown(now);
        }
        // A viewer closes such a join as soon as its own splitter answers.
        for session in self.admission.list_waiting_members() {
            (self.cluster).handle_join_attempt(now, Joiner::Member(session), self.has_feed());
        }
        let local = create_local_state(&self.admission, self.shards.status());
        let is_member = |session| self.admission.members().get_location(session).is_some();
        if let Some(transition) = self.cluster.poll_transition(now, local, is_member) {
            self.change_role(now, transition);
        }
        // A handover can end before the next tick.
        self.cluster.report_missing_successor(now, &mut self.outbox);
        let sessions = self.cluster.take_stranded_members();
        if !sessions.is_empty()
            && let Some(activation) = self.create_activation(now, None, None)
        {
            for session in sessions {
                (self.outbox).update_member(session, MemberInput::TakeOver(activation.clone()));
            }
        }
    }

    pub(super) fn report_readiness(&mut self, now: Time) {
        if self.admission.records().is_catching_up(now)
            && self.create_view(now).get_readiness() == crate::Readiness::Ready
        {
            self.update_records(now, RecordInput::OtherwiseReady);
        }
    }

    /// Takes over `records`, whose splitter has stepped down from `generation`.
    pub(super) fn adopt_members(
        &mut self,
        now: Time,
        generation: Generation,
        records: Vec<MemberRecord>,
    ) {
        let Some(activation) = self.create_activation(now, Some(generation), None) else {
            return;
        };
        for record in records {
            let session = record.session;
            if self.admission.adopt_member(now, record, &mut self.outbox) {
                (self.outbox).update_member(session, MemberInput::TakeOver(activation.clone()));
            }
        }
    }

    /// Tells the driver the role, once it and the epoch are known.
    pub(super) fn report_role(&mut self) {
        let role = self.cluster.role();
        if let Some(served) = self.served.epoch()
            && (role.is_active() || role.as_standby().is_some())
        {
            self.outbox.push_event(SplitterEvent::RoleChanged {
                is_active: role.is_active(),
                epoch: served.epoch().number(),
            });
        }
    }

    fn change_role(&mut self, now: Time, transition: Transition) {
        let (generation, standby) = (
            self.cluster.get_generation(),
            self.cluster.role().as_standby(),
        );
        let (leader, heard_at) = standby
            .map(|standby| (standby.leader.generation, standby.heard_at))
            .unzip();
        let successor_index = self.cluster.role().successor_index();
        self.cluster
            .apply_transition(now, transition, &mut self.outbox);
        if let (Transition::Follow(server_index), Some(generation)) = (transition, generation)
            && successor_index != Some(server_index)
        {
            let records = Vec::from_iter(self.admission.list_served_members().cloned());
            (self.cluster).hand_over_members(generation, &records, &mut self.outbox);
        }
        if let Transition::Serve(scope) = transition {
            let resend_since =
                (scope != Scope::Acceptors).then(|| heard_at.unwrap_or(now) - DELIVERY_TIME);
            let replaces = leader.filter(|_| scope == Scope::Handover);
            if let Some(activation) = self.create_activation(now, replaces, resend_since) {
                self.outbox
                    .send_to_shard(ShardInput::BecomeActive(activation));
            }
        }
        if matches!(transition, Transition::Follow(_))
            || generation != self.cluster.get_generation()
        {
            let is_active = self.cluster.role().is_active();
            self.update_admission(now, AdmissionInput::RoleChanged { is_active });
            self.report_role();
        }
        self.send_heartbeat(now);
    }

    /// Returns `None` unless this process is active. See [`Takeover::replaces`] and [`Activation::resend_since`].
    pub(super) fn create_activation(
        &self,
        now: Time,
        replaces: Option<Generation>,
        resend_since: Option<Time>,
    ) -> Option<Arc<Activation>> {
        let (addresses, members) = (self.admission.addresses(), self.admission.members());
        // A member that comes alone has no neighbors here before its roster state is answered.
        let resume_window_ms = resend_since.map_or(0, |_| {
            (members.member_count() / RESUMES_PER_MILLISECOND)
                .clamp(MIN_RESUME_WINDOW_MS, MAX_RESUME_WINDOW_MS)
        });
        Some(Arc::new(Activation {
            takeover: Takeover {
                certificate: self.cluster.role().as_active()?.certificate.clone(),
                replaces,
                address: addresses.select_own_address(None),
                resume_window_ms: resume_window_ms as u16,
            },
            own_addresses: addresses.own_addresses().to_vec(),
            epochs: RenditionIndex::list_all(MAX_RENDITION_COUNT)
                .flat_map(|rendition| {
                    self.served
                        .list_recent_epochs(rendition, self.admission.trust().revocations())
                })
                .map(|served| served.create_start(now))
                .collect(),
            resend_since,
        }))
    }
}

//! Viewers' connections, from the handshake to the welcome, and the upkeep of the teams.

use std::net::SocketAddr;

use proofcast_proto::wire::{Notice, ProbeRequest, SplitterMessage};
use proofcast_proto::{ConnectionId, Time};

use super::Coordinator;
use crate::admission::{AcceptedJoin, AdmissionInput, HandshakeRequest, JoinOutcome, ShardLags};
use crate::event::ConnectionEvent;
use crate::served_epoch::ServedEpoch;

/// The bytes that a splitter sends in the TCP and TLS handshakes.
const HANDSHAKE_SIZE: usize = 1_000;

impl Coordinator {
    /// Decides whether a client whose ClientHello has arrived gets a handshake.
    pub fn request_handshake(
        &mut self,
        now: Time,
        request: HandshakeRequest,
    ) -> crate::HandshakeDecision {
        self.admission.request_handshake(now, request)
    }

    pub fn handle_connection(&mut self, now: Time, id: ConnectionId, event: ConnectionEvent) {
        self.detect_pause(now);
        if let ConnectionEvent::Opened { .. } = event {
            self.outbox.charge_uplink(HANDSHAKE_SIZE);
        }
        let service = self.create_view(now).get_service();
        if let Some(outcome) =
            self.admission
                .handle_connection(now, id, event, service, &mut self.outbox)
        {
            self.complete_join(now, outcome);
        }
    }

    pub(super) fn answer_probe(&mut self, now: Time, request: ProbeRequest, source: SocketAddr) {
        let service = self.create_view(now).get_service();
        (self.admission).answer_probe(now, (request, source), service, &mut self.outbox);
    }

    pub(super) fn maintain_audience(&mut self, now: Time) {
        let lags = ShardLags(self.shards.lags().to_vec());
        self.update_admission(
            now,
            AdmissionInput::ShardLoad(lags, self.shards.status().spare_load),
        );
        self.update_directory(now);
        let offers_media = self.has_feed() || self.cluster.has_steady_media(now);
        self.update_admission(now, AdmissionInput::OffersMedia(offers_media));
        let (service, is_active) = (
            self.create_view(now).get_service(),
            self.cluster.role().is_active(),
        );
        let next_blocks = self.served.map_epochs(ServedEpoch::next_block);
        for outcome in self
            .admission
            .handle_tick(now, service, &next_blocks, &mut self.outbox)
        {
            self.complete_join(now, outcome);
        }
        if is_active {
            self.admission
                .maintain_teams(now, self.cluster.resumed_at(), &mut self.outbox);
        }
        if is_active && let Some(server_indices) = self.cluster.poll_redirect(now) {
            self.update_admission(now, AdmissionInput::Redirect(server_indices));
        }
    }

    fn send_welcome(&mut self, now: Time, join: AcceptedJoin) {
        let view = self.create_view(now);
        let Some(welcome) = view.create_welcome(&join) else {
            return;
        };
        let (rendition, first_epoch) = (
            welcome.epoch.certificate.rendition(),
            welcome.epoch.certificate.epoch,
        );
        let served = self.served.get_epoch(rendition);
        let (connection, session) = (join.connection.id, join.session);
        if let Some(message) = view.sign_welcome(&join, &welcome) {
            self.outbox.send_control(connection, message);
        }
        self.admission.send_welcome(join, welcome, &mut self.outbox);
        let revocations = self.admission.trust().revocations();
        for later in (self.served.list_recent_epochs(rendition, revocations))
            .filter(|served| served.epoch().number() > first_epoch)
        {
            (self.outbox).send_notice(
                session,
                Notice::EpochStart(Box::new(later.create_start(now))),
            );
        }
        if let Some(certificate) = served.and_then(ServedEpoch::next_epoch) {
            (self.outbox).send_notice(session, Notice::NextEpoch(Box::new(certificate.clone())));
        }
        if let Some(history) = served.and_then(ServedEpoch::history) {
            (self.outbox).send_control(connection, SplitterMessage::StreamHistory(history.clone()));
        }
    }

    fn complete_join(&mut self, now: Time, outcome: JoinOutcome) {
        match outcome {
            JoinOutcome::NotActive(Some(joiner)) => {
                self.cluster
                    .handle_join_attempt(now, joiner, self.has_feed())
            }
            JoinOutcome::NotActive(None) => {}
            JoinOutcome::Accepted(join) => {
                self.cluster.record_newcomer();
                self.send_welcome(now, join)
            }
        }
    }
}

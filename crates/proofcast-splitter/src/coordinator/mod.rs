//! The control plane of a splitter: connects ingest, the cluster and admission, and seals each block once.

mod media_source;
mod publisher;

mod seal_statistics;
mod shard_reports;
mod shard_router;
mod view;

use self::shard_reports::ShardReports;
use self::shard_router::ShardRouter;
use crate::config::ConfigError;
use proofcast_proto::PACKET_SIZE;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::wire::{Notice, SplitterMessage, decode_message};
use proofcast_proto::{
    ConnectionId, Epoch, GenerationCertificate, PublicKey, Time, TimerTable, VerifiedEpoch, millis,
};
use rand::Rng;

use self::media_source::MediaSource;
use self::publisher::Publisher;
use self::seal_statistics::SealStatistics;
use self::view::{CoordinatorView, create_local_state};
use crate::admission::{Admission, AdmissionInput, HandshakeRequest, JoinOutcome, ShardLags};
use crate::block_archive::BlockArchive;
use crate::cluster::{Cluster, EpochStatements, Standby, certify_generation, create_takeover};
use crate::config::SplitterConfig;
use crate::durable::RecordInput;
use crate::event::{Command, ConnectionEvent, ServerEvent, SplitterEvent, StoreEvent};
use proofcast_sealer::FeedEvent;

use crate::message::{Activation, MemberInput, ShardInput, ShardOutput, ShardStatus};
use crate::outbox::Outbox;
use crate::server_message::{EdgeReport, Heartbeat, MediaMessage, ServerMessage, Update};
use crate::status::SplitterStatus;
use crate::tick::{TICK_INTERVAL, was_paused};

const HEARTBEAT_INTERVAL: Duration = millis(40);
const STARTUP_HEADER_INTERVAL: Duration = millis(1_000);

/// After the end of its feed, a splitter serves for the play deadline plus this time.
const FEED_END_MARGIN: Duration = millis(500);

/// The bytes that a splitter sends in the TCP and TLS handshakes.
const HANDSHAKE_SIZE: usize = 1_000;

/// Everything that concerns the whole process. After each call, a driver passes the results of
/// [`Self::poll_shard_input`] to the shards, and only then carries out those of [`Self::poll_event`].
pub struct Coordinator {
    config: SplitterConfig,
    source: MediaSource,
    statistics: SealStatistics,
    blocks: BlockArchive,
    publisher: Publisher,
    cluster: Cluster,
    /// Of the latest time as the active splitter.
    generation: Option<GenerationCertificate>,
    statements: Option<EpochStatements>,
    admission: Admission,
    router: ShardRouter,
    shards: ShardReports,
    timers: TimerTable<Timer>,
    outbox: Outbox,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Tick,
    Heartbeat,
    StartupHeader,
    Shutdown,
}

impl Coordinator {
    /// `shard_count` must be a power of two, and `seed` unpredictable outside a simulation.
    pub fn new(
        now: Time,
        config: SplitterConfig,
        shard_count: usize,
        seed: [u8; 32],
    ) -> Result<Self, ConfigError> {
        config.validate()?;
        let mut random = StdRng::from_seed(seed);
        let mut timers = TimerTable::default();
        for timer in [Timer::Tick, Timer::Heartbeat, Timer::StartupHeader] {
            timers.set_deadline(timer, now);
        }
        Ok(Self {
            source: MediaSource::new(),
            statistics: SealStatistics::default(),
            blocks: BlockArchive::new(config.delivery.parameters()),
            publisher: Publisher::Disabled,
            generation: None,
            statements: None,
            cluster: Cluster::new(now, config.clone(), random.random()),
            admission: Admission::new(now, &config, random.random()),
            router: ShardRouter::new(shard_count),
            shards: ShardReports::new(now, shard_count),
            timers,
            outbox: Outbox::new(&config, random.random()),
            config,
        })
    }

    /// The figures of the teams are as of the last tick.
    pub fn get_status(&self, now: Time) -> SplitterStatus {
        self.create_view(now).get_status()
    }

    /// The same with the current figures of all shards.
    pub fn get_status_with(&self, now: Time, shard: &ShardStatus) -> SplitterStatus {
        CoordinatorView {
            shard,
            ..self.create_view(now)
        }
        .get_status()
    }

    /// Returns whether a splitter that is shutting down has handed over, and the driver may stop.
    pub fn is_shutdown_complete(&self, now: Time) -> bool {
        self.cluster
            .is_shutdown_complete(now, self.admission.records().pending_ban_count() > 0)
    }

    /// Returns the record which tells later starts not to wait for this host. A driver that passes in
    /// nothing more writes it to the store, once that has every ban of this process.
    pub fn create_exit_record(&self, now: Time) -> Option<crate::DurableRecord> {
        self.admission.records().create_exit_record(now)
    }

    /// Such a splitter shuts down by itself.
    pub fn is_own_key_revoked(&self) -> bool {
        self.admission
            .trust()
            .revocations()
            .contains_key(self.config.certificate.subject)
    }

    /// It precedes every input, so that none is handled on bans from before a pause. A
    /// pause lasts until the next tick, so the messages that queued up during it refresh nothing.
    fn detect_pause(&mut self, now: Time) {
        let tick_deadline = self.timers.get_deadline(Timer::Tick);
        if was_paused(now, tick_deadline) {
            self.cluster.handle_interruption(now);
            self.update_records(now, RecordInput::Paused);
        }
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        self.detect_pause(now);
        match command {
            Command::Shutdown => self.cluster.begin_shutdown(now, &mut self.outbox),
            Command::EnablePublications => self.publisher = Publisher::Idle,
            Command::SetDraining(is_draining) => {
                self.update_admission(now, AdmissionInput::Draining(is_draining))
            }
            Command::SetWallClock { unix_ms } => {
                self.update_admission(now, AdmissionInput::WallClock { unix_ms })
            }
            Command::SetUnixTime { seconds } => {
                self.update_admission(now, AdmissionInput::UnixTime { seconds })
            }
        }
    }

    /// # Panics
    /// If the media is not a whole number of MPEG-TS packets.
    pub fn handle_feed(&mut self, now: Time, event: FeedEvent) {
        self.detect_pause(now);
        match event {
            FeedEvent::Media {
                packets,
                is_start_point,
            } => {
                assert!(
                    packets.len().is_multiple_of(PACKET_SIZE),
                    "packets must be whole MPEG-TS packets"
                );
                self.source.handle_media(now, &packets, is_start_point)
            }
            FeedEvent::FileOpened => self.source.handle_file_opened(now),
            FeedEvent::StartupHeader(header) => self.source.handle_startup_header(header),
            FeedEvent::Ended => {
                let delay = self.config.delivery.parameters().play_deadline() + FEED_END_MARGIN;
                self.timers.set_deadline(Timer::Shutdown, now + delay);
            }
        }
    }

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
            self.cluster.handle_viewer_connection(now);
        }
        let service = self.create_view(now).get_service();
        if let Some(outcome) =
            self.admission
                .handle_connection(now, id, event, service, &mut self.outbox)
        {
            self.complete_join(now, outcome);
        }
    }

    pub fn handle_store(&mut self, now: Time, event: StoreEvent) {
        self.detect_pause(now);
        let has_members = self.admission.members().member_count() > 0;
        match event {
            StoreEvent::EpochsReserved(first_epoch) => {
                self.cluster.handle_epochs_reserved(first_epoch)
            }
            StoreEvent::SingleEpochReserved(epoch) => self.cluster.handle_single_epoch(now, epoch),
            StoreEvent::RecordRecovered(record) => {
                self.update_records(now, RecordInput::Recovered(record))
            }
            StoreEvent::QuarantineRecovered(bytes) => {
                self.update_records(now, RecordInput::QuarantineRecovered(bytes))
            }
            StoreEvent::RecordStored(record) => {
                self.update_records(now, RecordInput::Record(record))
            }
            StoreEvent::BanTimesStored(times) => {
                self.update_records(now, RecordInput::BanTimesStored(times))
            }
            StoreEvent::BansSpooled(peer_ids) => {
                self.update_records(now, RecordInput::BansSpooled(peer_ids))
            }
            StoreEvent::BansStored(keys) => {
                self.update_records(now, RecordInput::BansStored { keys, has_members })
            }
            StoreEvent::ProofStored { peer_id, proof } => {
                self.update_records(now, RecordInput::ProofStored { peer_id, proof })
            }
            StoreEvent::BansLoaded { read_at } => {
                self.update_records(now, RecordInput::Loaded { read_at })
            }
            StoreEvent::GroupRecord(record) => {
                self.update_admission(now, AdmissionInput::GroupRecord(record));
                if let Some(record) = self.admission.directory().get_own_record() {
                    self.cluster.handle_group_record(now, record);
                }
            }
        }
    }

    pub fn handle_server(&mut self, now: Time, server_index: usize, event: ServerEvent) {
        self.detect_pause(now);
        match event {
            _ if server_index >= self.config.servers.len() => {
                self.handle_other_group(now, server_index, event)
            }
            ServerEvent::Opened => {
                self.source.restart_held_reports();
                self.update_records(now, RecordInput::ServerConnected(server_index))
            }
            ServerEvent::Resolved(addresses) => self.update_admission(
                now,
                AdmissionInput::ServerResolved {
                    server_index,
                    addresses,
                },
            ),
            ServerEvent::Refused => {
                self.cluster.handle_server_refused(server_index);
                self.source.handle_server_stopped(server_index);
            }
            ServerEvent::Message { key, bytes } => {
                self.screen_server_message(now, server_index, key, bytes)
            }
        }
    }

    pub fn handle_shard_output(&mut self, now: Time, shard_index: usize, output: ShardOutput) {
        self.detect_pause(now);
        // The router must know of every earlier decision.
        self.route_inputs();
        match output {
            ShardOutput::Event(event) => self.outbox.push_event(event),
            ShardOutput::Beacon(epoch) => self.cluster.handle_beacon(now, epoch),
            ShardOutput::Transfer(transfer) => self.router.handle_transfer(transfer),
            ShardOutput::MemberRemoved {
                placement_hash,
                penalty,
            } => self.router.handle_removal(now, placement_hash, penalty),
            ShardOutput::PenaltyCopied(session, score) => self
                .outbox
                .update_member(session, MemberInput::RestorePenalty(score)),
            ShardOutput::MemberResumed(session) => {
                self.update_admission(now, AdmissionInput::MemberResumed(session))
            }
            ShardOutput::StateChanged(session, state) => {
                self.update_admission(now, AdmissionInput::StateChanged(session, state))
            }
            ShardOutput::MemberLost(session) => {
                self.update_admission(now, AdmissionInput::MemberLost(session))
            }
            ShardOutput::Report(session, report) => {
                self.update_admission(now, AdmissionInput::Report(session, report))
            }
            ShardOutput::LivenessReply {
                session,
                probe_sent_at,
                manifest,
            } => self
                .cluster
                .handle_liveness_reply(now, session, probe_sent_at, manifest),
            ShardOutput::Superseded(certificate, evidence) => {
                let trust = self.admission.trust();
                let local =
                    create_local_state(&self.admission, self.source.ingest(), self.shards.status());
                if self.cluster.is_superseded_by(&certificate)
                    && trust.accepts_epoch(&certificate)
                    && let Ok(epoch) = trust.revocations().verify_epoch(&certificate)
                    && let Some(epoch) =
                        self.cluster.handle_later_epoch(now, epoch, evidence, local)
                {
                    self.become_standby(now, epoch);
                }
            }
            ShardOutput::Status(status) => self.shards.handle_status(now, shard_index, *status),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.detect_pause(now);
        if self.timers.poll_periodic(Timer::Tick, now, TICK_INTERVAL) {
            self.shards.handle_tick(now, self.router.used_shard_count());
            let teams = self.shards.status().teams.iter();
            self.update_admission(
                now,
                AdmissionInput::AbsentCounts(teams.map(|team| team.absent_count).collect()),
            );
            if !self.cluster.role().is_active() && self.admission.records().is_loaded() {
                self.advance_publisher(now);
            }
            self.update_role(now);
            let heartbeats = self.cluster.servers().list_heartbeats(now);
            let input = RecordInput::GroupObserved {
                heard_indices: heartbeats.map(|(index, _)| index).collect(),
                is_active: self.cluster.role().is_active(),
            };
            self.update_records(now, input);
            self.report_readiness(now);
            self.maintain_audience(now);
            if self.cluster.role().is_active() && self.source.ingest().is_waiting() {
                self.source.extend_timeline(now);
            }
            self.update_servers(now);
        }
        if self.is_block_due(now) {
            self.source.extend_timeline(now);
            // The timeline may have stopped at a loss, before the end of a full block.
            if self.is_block_due(now) {
                self.seal_block(now);
            }
        }
    }

    /// The other timers are checked on the tick, so they cost no wakeup.
    pub fn poll_timeout(&self) -> Time {
        let deadlines = [self.timers.get_deadline(Timer::Tick), self.get_seal_time()];
        (deadlines.into_iter().flatten().min()).expect("the tick timer never stops")
    }

    /// Returns the next input with the index of its shard.
    pub fn poll_shard_input(&mut self) -> Option<(usize, ShardInput)> {
        self.route_inputs();
        self.router.poll_input()
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.outbox.poll_event()
    }

    fn route_inputs(&mut self) {
        while let Some(input) = self.outbox.poll_shard_input() {
            self.router.route_input(input);
        }
    }

    fn create_view(&self, now: Time) -> CoordinatorView<'_> {
        CoordinatorView {
            now,
            config: &self.config,
            source: &self.source,
            statistics: &self.statistics,
            blocks: &self.blocks,
            cluster: &self.cluster,
            generation: self.generation.as_ref(),
            statements: self.statements.as_ref(),
            admission: &self.admission,
            shard: self.shards.status(),
            control_byte_count: self.outbox.control_byte_count(),
        }
    }

    fn update_admission(&mut self, now: Time, input: AdmissionInput) {
        self.admission.handle_input(now, input, &mut self.outbox);
    }

    fn update_records(&mut self, now: Time, input: RecordInput) {
        self.update_admission(now, AdmissionInput::Record(input));
        if self.is_own_key_revoked() {
            self.cluster.begin_shutdown(now, &mut self.outbox);
        }
    }

    fn report_readiness(&mut self, now: Time) {
        if self.admission.records().is_catching_up(now) {
            let local =
                create_local_state(&self.admission, self.source.ingest(), self.shards.status());
            if self.cluster.get_readiness(now, local) == crate::Readiness::Ready {
                self.update_records(now, RecordInput::OtherwiseReady);
            }
        }
    }

    fn complete_join(&mut self, now: Time, outcome: JoinOutcome) {
        match outcome {
            JoinOutcome::NotActive(joiner) => self.cluster.handle_join_attempt(now, joiner),
            JoinOutcome::Accepted(join) => {
                if let Some((statements, active)) = self
                    .statements
                    .as_mut()
                    .zip(self.cluster.role().as_active())
                {
                    statements.update_header(active, self.source.create_startup_header());
                }
                if let Some(welcome) = self.create_view(now).create_welcome(&join) {
                    if let Some(message) = self.create_view(now).sign_welcome(&join, &welcome) {
                        self.outbox.send_control(join.connection.id, message);
                    }
                    let connection = join.connection.id;
                    self.admission.send_welcome(join, welcome, &mut self.outbox);
                    if let Some(active) = self.cluster.role().as_active()
                        && let Some(history) = self.source.sign_history(active)
                    {
                        (self.outbox)
                            .send_control(connection, SplitterMessage::StreamHistory(history));
                    }
                }
            }
        }
    }

    fn sign_match_ends(&mut self, now: Time) {
        let last_ended_match = self.admission.match_state().get_last_ended_match();
        let play_deadline = self.config.delivery.parameters().play_deadline();
        while let Some((statements, active)) = self
            .statements
            .as_mut()
            .zip(self.cluster.role().as_active())
            && let Some(end) =
                statements.poll_match_end(now, active, last_ended_match, play_deadline)
        {
            self.update_admission(now, AdmissionInput::MatchEnd(Box::new(end)));
        }
    }

    fn maintain_audience(&mut self, now: Time) {
        self.sign_match_ends(now);
        for input in [
            AdmissionInput::ShardLoad(
                ShardLags(self.shards.lags().to_vec()),
                self.shards.status().spare_load,
            ),
            AdmissionInput::StreamIdleTime(self.statistics.stream_meter().get_idle_ms(now)),
        ] {
            self.update_admission(now, input);
        }
        let (service, active) = (
            self.create_view(now).get_service(),
            self.cluster.role().as_active(),
        );
        let attest_accusation = |accusation| active?.attest_unissued(accusation);
        let is_active = active.is_some();
        for outcome in
            self.admission
                .handle_tick(now, service, &attest_accusation, &mut self.outbox)
        {
            self.complete_join(now, outcome);
        }
        if is_active {
            self.admission
                .maintain_teams(now, self.cluster.resumed_at(), &mut self.outbox);
        }
        let local = create_local_state(&self.admission, self.source.ingest(), self.shards.status());
        if is_active && let Some(redirect) = self.cluster.poll_redirect(now, local) {
            self.update_admission(now, AdmissionInput::Redirect(redirect));
        }
        if self.admission.poll_publication(now) {
            let status = self.create_view(now).get_group_status();
            self.admission.publish_group(now, status, &mut self.outbox);
        }
    }

    fn get_seal_time(&self) -> Option<Time> {
        let active = self.cluster.role().as_active()?;
        active.get_seal_time(self.source.ingest().estimate_end(), &self.config.delivery)
    }

    fn is_block_due(&self, now: Time) -> bool {
        self.get_seal_time().is_some_and(|due_at| now >= due_at)
    }

    fn seal_block(&mut self, now: Time) {
        let timeline = self.source.ingest().timeline();
        let Some((block, dropped_byte_count)) = self.cluster.seal_block(now, timeline) else {
            return;
        };
        self.statistics
            .record_skip(dropped_byte_count, self.cluster.takeover_count() > 0);
        let viewer_count = self.create_view(now).count_audience();
        self.statistics
            .record_block(now, block.media.len(), viewer_count);
        self.outbox.push_event(SplitterEvent::BlockSealed {
            block: block.header.block,
            manifest: block.manifest.clone(),
        });
        self.update_admission(now, AdmissionInput::MediaSealed(block.media.clone()));
        self.cluster.replicate_edge(EdgeReport {
            sent_at: now,
            edge: self.admission.directory().create_edge(),
            is_repairing: self.source.ingest().is_repairing(),
        });
        let block = Arc::new(block);
        self.blocks.insert_block(block.clone(), now);
        self.announce_history();
        self.advance_publisher(now);
        let publications = (self.publisher).create_publications(self.create_view(now), &block);
        if !matches!(self.publisher, Publisher::Disabled) {
            // For one cache's fetch of the block.
            self.outbox.charge_uplink(block.media.len());
        }
        self.outbox.push_publications(publications);
        let stream_kbps = self.source.ingest().timeline().rate_kbps();
        self.outbox
            .send_to_shard(ShardInput::DispatchBlock { block, stream_kbps });
        self.cluster
            .send_updates(self.source.ingest().timeline(), &mut self.outbox);
    }

    fn announce_history(&mut self) {
        let active = self.cluster.role().as_active();
        if let Some(history) = active.and_then(|active| self.source.poll_history(active)) {
            for record in self.admission.members().list_records() {
                (self.outbox).send_notice(record.session, Notice::StreamHistory(history.clone()));
            }
        }
    }

    fn advance_publisher(&mut self, now: Time) {
        let sealed_by = now + self.config.delivery.parameters().play_deadline();
        (self.publisher).advance_phase(now, self.admission.match_state(), sealed_by);
    }

    fn handle_other_group(&mut self, now: Time, server_index: usize, event: ServerEvent) {
        match event {
            ServerEvent::Opened => {
                self.update_records(now, RecordInput::OtherGroupConnected(server_index))
            }
            ServerEvent::Message { key: sender, bytes } => {
                let records = self.admission.records();
                match decode_message(bytes) {
                    _ if records.trust().revocations().contains_key(sender) => {}
                    Ok(message @ ServerMessage::Record(_)) => {
                        self.handle_server_message(now, server_index, sender, message)
                    }
                    Ok(message @ (ServerMessage::Commands(..) | ServerMessage::Account(_)))
                        if !records.may_be_revoked(sender) =>
                    {
                        self.handle_server_message(now, server_index, sender, message)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn screen_server_message(
        &mut self,
        now: Time,
        server_index: usize,
        sender: PublicKey,
        bytes: &[u8],
    ) {
        let records = self.admission.records();
        if records.trust().revocations().contains_key(sender) {
            return;
        }
        let Ok((message, id)) = decode_message(bytes) else {
            return;
        };
        let is_accepted = if records.may_be_revoked(sender) {
            // Its heartbeats are dropped, so its silence proves nothing.
            self.cluster.handle_interruption(now);
            false
        } else {
            self.cluster.record_message(server_index, sender, id)
                || matches!(
                    message,
                    ServerMessage::Debts(_) | ServerMessage::Commands(..)
                )
        };
        // Records and debts commute, so an overtaken one counts. `RecordSet` judges a record's sender.
        if is_accepted || matches!(message, ServerMessage::Record(_)) {
            self.handle_server_message(now, server_index, sender, message);
        }
    }

    fn handle_server_message(
        &mut self,
        now: Time,
        server_index: usize,
        sender: PublicKey,
        message: ServerMessage,
    ) {
        match message {
            ServerMessage::Heartbeat(heartbeat) => {
                self.handle_heartbeat(now, server_index, *heartbeat)
            }
            ServerMessage::Record(message) => self.update_records(
                now,
                RecordInput::Message {
                    server_index,
                    sender,
                    message,
                },
            ),
            ServerMessage::Debts(debts) => self.update_admission(now, AdmissionInput::Debts(debts)),
            ServerMessage::Commands(state, commands) => {
                self.update_admission(now, AdmissionInput::Commands(state, commands))
            }
            ServerMessage::Account(message) => {
                self.update_admission(now, AdmissionInput::Account(server_index, message))
            }
            ServerMessage::OwnAddresses(addresses) => self.update_admission(
                now,
                AdmissionInput::ServerReported {
                    server_index,
                    addresses,
                },
            ),
            ServerMessage::Update {
                epoch,
                sequence,
                update,
            } => {
                if let Some(update) = self.cluster.handle_update(now, epoch, sequence, update) {
                    self.apply_update(now, update);
                }
            }
            ServerMessage::Media(MediaMessage::FeedReport(_))
                if !self.cluster.role().is_active() => {}
            ServerMessage::Media(MediaMessage::HeldFeedReport(_))
                if self.cluster.role().is_active() => {}
            ServerMessage::Media(message) => {
                self.source
                    .handle_message(now, server_index, message, &mut self.outbox)
            }
        }
    }

    fn apply_update(&mut self, now: Time, update: Update) {
        match (update, self.cluster.role().as_standby()) {
            (Update::TeamCount(count), _) => {
                self.update_admission(now, AdmissionInput::TeamCount(count))
            }
            (Update::Team(update), _) => {
                self.update_admission(now, AdmissionInput::TeamUpdate(update))
            }
            (Update::Timeline { batch, is_last }, Some(standby)) => {
                self.source.handle_timeline_batch(batch, is_last, standby)
            }
            _ => {}
        }
    }

    fn handle_heartbeat(&mut self, now: Time, server_index: usize, heartbeat: Heartbeat) {
        if self
            .cluster
            .servers()
            .get_heartbeat(now, server_index)
            .is_none()
        {
            self.update_records(now, RecordInput::ServerConnected(server_index));
            self.timers.set_deadline(Timer::StartupHeader, now);
        }
        let local = create_local_state(&self.admission, self.source.ingest(), self.shards.status());
        if let Some(epoch) = self.cluster.find_new_leader(now, &heartbeat, local) {
            self.become_standby(now, epoch);
        }
        if let Some(leader) = self.cluster.handle_heartbeat(now, server_index, heartbeat) {
            for input in [
                AdmissionInput::OpenTeamCount(leader.open_team_count),
                AdmissionInput::LeaderDraining(leader.is_draining),
            ] {
                self.update_admission(now, input);
            }
        }
    }

    /// Sends the other processes what is due on this tick.
    fn update_servers(&mut self, now: Time) {
        self.source
            .handle_tick(now, self.cluster.servers(), &mut self.outbox);
        if self
            .timers
            .poll_periodic(Timer::Heartbeat, now, HEARTBEAT_INTERVAL)
        {
            self.replicate_members(now);
            let heartbeat = Box::new(self.create_view(now).create_heartbeat());
            self.outbox
                .send_to_group(&ServerMessage::Heartbeat(heartbeat));
            let local =
                create_local_state(&self.admission, self.source.ingest(), self.shards.status());
            (self.cluster).send_beacons(now, local, self.admission.addresses(), &mut self.outbox);
            self.cluster
                .send_feed_report(now, self.source.ingest(), &mut self.outbox);
            if self.cluster.role().is_active() {
                self.source.send_held_report(now, &mut self.outbox);
            }
        }
        if self
            .timers
            .poll_periodic(Timer::StartupHeader, now, STARTUP_HEADER_INTERVAL)
        {
            let message = MediaMessage::StartupHeader(self.source.create_startup_header());
            self.outbox.send_to_group(&ServerMessage::Media(message));
            let addresses = self.admission.addresses().own_addresses().to_vec();
            self.outbox
                .send_to_group(&ServerMessage::OwnAddresses(addresses));
        }
        self.cluster
            .send_updates(self.source.ingest().timeline(), &mut self.outbox);
    }

    fn replicate_members(&mut self, now: Time) {
        let updates = self.admission.take_updates();
        let members = self.admission.members();
        let start_snapshot = |epoch| {
            let manifests = self
                .blocks
                .list_blocks(epoch)
                .map(|block| Update::Manifest(block.manifest.clone()));
            std::iter::once(Update::TeamCount(members.teams().len())).chain(manifests)
        };
        for server_index in self
            .cluster
            .replicate_members(now, updates, start_snapshot, |index| {
                members.create_snapshot(index)
            })
        {
            self.source.restart_held_reports();
            self.update_records(now, RecordInput::ServerConnected(server_index));
        }
    }

    fn update_role(&mut self, now: Time) {
        if self.timers.poll_expired(Timer::Shutdown, now) {
            self.cluster.begin_shutdown(now, &mut self.outbox);
        }
        let local = create_local_state(&self.admission, self.source.ingest(), self.shards.status());
        if let Some(epoch) = self.cluster.poll_new_leader(now, local) {
            return self.become_standby(now, epoch);
        }
        if let Some(epoch) =
            self.cluster
                .handle_tick(now, local, self.admission.members(), &mut self.outbox)
        {
            self.become_active(now, epoch);
        }
    }

    fn become_active(&mut self, now: Time, epoch: Epoch) {
        let keeps_generation = self.cluster.can_keep_generation();
        let mut silent_sessions = Vec::new();
        let announcement_duration =
            (self.cluster.role().as_standby()).and_then(Standby::get_announcement_duration);
        if let Some(standby) = self.cluster.role().as_standby() {
            // The resent blocks have no time for a redispatch, so they avoid members that ignored the probes.
            silent_sessions.extend(standby.detector().list_silent_viewers());
            if self.cluster.servers().find_active_index(now).is_none() {
                self.source.record_leader_failure(now, standby);
            }
        }
        self.adopt_leader_blocks(now);
        let sealed_by = now + self.config.delivery.parameters().play_deadline();
        (self.publisher).handle_activation(self.admission.match_state(), sealed_by);
        self.source.expect_feeds(now, self.cluster.servers());
        self.cluster.become_active(
            now,
            epoch,
            self.source.ingest().timeline(),
            &mut self.outbox,
        );
        let active = (self.cluster.role().as_active()).expect("the process has just become active");
        let start =
            (self.statements.insert(EpochStatements::new(active))).create_start(now, active);
        self.timers.set_deadline(Timer::Heartbeat, now);
        if keeps_generation {
            return self
                .outbox
                .send_to_shard(ShardInput::BeginEpoch(Box::new(start)));
        }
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
                next_block: active.next_block(),
                own_addresses: addresses.own_addresses().to_vec(),
                silent_sessions,
                announcement_duration,
            })));
        self.update_admission(now, AdmissionInput::RoleChanged { is_active: true });
    }

    fn become_standby(&mut self, now: Time, epoch: VerifiedEpoch) {
        self.adopt_leader_blocks(now);
        let lineage = self
            .cluster
            .role()
            .epoch()
            .map(|own| own.certificate().lineage);
        self.source
            .become_replica(lineage != Some(epoch.certificate().lineage));
        self.cluster.become_standby(now, epoch, &mut self.outbox);
        self.update_admission(now, AdmissionInput::RoleChanged { is_active: false });
    }

    /// Takes over a standby's knowledge of its leader's blocks, so that this process can repair them.
    fn adopt_leader_blocks(&mut self, now: Time) {
        let Some(standby) = self.cluster.role().as_standby() else {
            return;
        };
        let since = now - self.config.delivery.parameters().play_deadline();
        for (block, sealed_at) in self.source.adopt_blocks(self.config.stream, standby, since) {
            let block = Arc::new(block);
            let publication = (self.publisher).create_adopted_publication(standby.epoch(), &block);
            self.outbox.push_publications(publication);
            self.outbox
                .send_to_shard(ShardInput::ArchiveBlock { block, sealed_at });
        }
    }
}

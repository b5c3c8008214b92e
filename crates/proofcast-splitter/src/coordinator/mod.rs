//! The control plane of a splitter: connects the sealer's subscription, the cluster, admission and the shards.

mod audience;
mod audience_totals;
mod groups;
mod renditions;
mod roles;
mod seal_statistics;
mod served_stream;
mod servers;
mod shard_reports;
mod shard_router;
mod subscription;
mod view;

use self::shard_reports::ShardReports;
use self::shard_router::ShardRouter;
use crate::config::ConfigError;
use rand::SeedableRng;
use rand::rngs::StdRng;

use proofcast_cluster::records::{RecordInput, RecordMessage, Sender};
use proofcast_proto::{EpochCertificate, Time, TimerTable, VerifiedEpoch};
use rand::Rng;

use self::seal_statistics::SealStatistics;
use self::served_stream::ServedStream;
use self::view::CoordinatorView;
use crate::admission::{Admission, AdmissionInput};
use crate::cluster::Cluster;
use crate::config::SplitterConfig;
use crate::event::{Command, SplitterEvent, StoreEvent};
use proofcast_cluster::{CandidateStatus, ControlInput, MessageFilter, SealerInput};

use crate::message::{MemberInput, ShardInput, ShardOutput, ShardStatus};
use crate::outbox::Outbox;
use crate::served_epoch::ServedEpoch;
use crate::status::SplitterStatus;
use crate::tick::{TICK_INTERVAL, was_paused};

/// Everything that concerns the whole process. After each call, a driver passes the results of
/// [`Self::poll_sealer_input`] to the sealer and those of [`Self::poll_shard_input`] to the shards,
/// and only then carries out those of [`Self::poll_event`].
pub struct Coordinator {
    config: SplitterConfig,
    /// Of the own sealer, for the status. An edge has none.
    sealer: Option<CandidateStatus>,
    /// `None` until a sealer has been heard.
    served: ServedStream,
    /// The latest epoch that a viewer has shown.
    shown_epoch: Option<VerifiedEpoch>,
    statistics: SealStatistics,
    audience_totals: audience_totals::AudienceTotals,
    /// Whether the process has an HTTP origin.
    has_origin: bool,
    cluster: Cluster,
    messages: MessageFilter,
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
    OwnAddresses,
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
        for timer in [Timer::Tick, Timer::Heartbeat, Timer::OwnAddresses] {
            timers.set_deadline(timer, now);
        }
        Ok(Self {
            sealer: None,
            served: ServedStream::new(config.delivery.parameters()),
            shown_epoch: None,
            statistics: SealStatistics::default(),
            audience_totals: Default::default(),
            has_origin: false,
            messages: MessageFilter::default(),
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
        let has_pending_work = self.admission.records().pending_ban_count() > 0
            || self
                .sealer
                .is_some_and(|status| status.is_handover_possible);
        self.cluster.is_shutdown_complete(now, has_pending_work) && !self.is_announcing_move(now)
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

    /// Returns an epoch that a viewer has played, and that keeps it from following the served one.
    pub fn get_later_epoch(&self) -> Option<&VerifiedEpoch> {
        let served = self.served.epoch()?.epoch().number();
        let revocations = self.admission.trust().revocations();
        (self.shown_epoch.as_ref())
            .filter(|shown| shown.number() > served && !revocations.contains_epoch(shown))
    }

    fn record_shown_epoch(&mut self, certificate: &EpochCertificate) {
        let trust = self.admission.trust();
        if Some(certificate.epoch) > self.get_later_epoch().map(VerifiedEpoch::number)
            && self.served.epoch().map(ServedEpoch::lineage) == Some(certificate.lineage)
            && trust.accepts_epoch(certificate)
            && let Ok(epoch) = trust.revocations().verify_epoch(certificate)
        {
            self.shown_epoch = Some(epoch);
        }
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
            Command::Shutdown => self.cluster.begin_shutdown(now),
            Command::EnablePublications => self.has_origin = true,
            Command::RecordOriginRequest => self.cluster.record_origin_request(now),
            Command::SetDraining(is_draining) => {
                self.update_admission(now, AdmissionInput::Draining(is_draining))
            }
            Command::SubmitFigures(figures) => {
                self.update_records(now, RecordInput::Figures(figures))
            }
            Command::SetWallClock { unix_ms } => {
                self.update_admission(now, AdmissionInput::WallClock { unix_ms })
            }
            Command::SetUnixTime { seconds } => {
                self.update_admission(now, AdmissionInput::UnixTime { seconds })
            }
        }
    }

    pub fn handle_store(&mut self, now: Time, event: StoreEvent) {
        self.detect_pause(now);
        let has_members = self.admission.members().member_count() > 0;
        match event {
            StoreEvent::EpochsReserved(first_epoch) => self
                .outbox
                .control_sealer(ControlInput::EpochsReserved(first_epoch)),
            StoreEvent::SingleEpochReserved(epoch) => self
                .outbox
                .control_sealer(ControlInput::SingleEpochReserved(epoch)),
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
                self.cluster.handle_stored_record(now, &record);
                self.update_admission(now, AdmissionInput::GroupRecord(record));
            }
        }
    }

    pub fn handle_record_message(&mut self, now: Time, sender: Sender, message: RecordMessage) {
        self.detect_pause(now);
        self.update_records(now, RecordInput::Message(sender, message));
    }

    pub fn handle_shard_output(&mut self, now: Time, shard_index: usize, output: ShardOutput) {
        self.detect_pause(now);
        // The router must know of every earlier decision.
        self.route_inputs();
        match output {
            ShardOutput::Event(event) => self.outbox.push_event(event),
            ShardOutput::Beacon(generation) => self.cluster.handle_beacon(now, generation),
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
            ShardOutput::RenditionRequest(session, request) => {
                self.handle_rendition_request(now, session, request)
            }
            // One that the shard took in an earlier role has been answered since.
            ShardOutput::Acceptance { generation, .. }
                if generation != self.cluster.get_generation() => {}
            ShardOutput::Acceptance {
                session,
                acceptance,
                ..
            } => {
                let has_feed = self.has_feed();
                self.cluster
                    .handle_acceptance(now, session, acceptance, has_feed)
            }
            ShardOutput::Superseded(certificate) => self.record_shown_epoch(&certificate),
            ShardOutput::MoveRequest(request, source) => {
                self.handle_move_request(now, *request, source)
            }
            ShardOutput::JoinProbe(request, source) => self.answer_probe(now, request, source),
            ShardOutput::Status(status) => self.handle_shard_status(now, shard_index, *status),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.detect_pause(now);
        if self.timers.poll_periodic(Timer::Tick, now, TICK_INTERVAL) {
            self.shards.handle_tick(now, self.router.used_shard_count());
            if let Some(loans) = self.shards.poll_uplink_loans() {
                self.outbox.send_to_shard(ShardInput::SetUplinkLoans(loans));
            }
            let teams = self.shards.status().teams.iter();
            self.update_admission(
                now,
                AdmissionInput::AbsentCounts(teams.map(|team| team.absent_count).collect()),
            );
            self.send_process_state(now);
            self.update_role(now);
            let is_active = self.cluster.role().is_active();
            self.update_records(now, RecordInput::Tick { is_active });
            self.report_readiness(now);
            self.maintain_audience(now);
            self.update_servers(now);
        }
    }

    /// The other timers are checked on the tick, so they cost no wakeup.
    pub fn poll_timeout(&self) -> Time {
        (self.timers.get_deadline(Timer::Tick)).expect("the tick timer never stops")
    }

    pub fn poll_sealer_input(&mut self) -> Option<SealerInput> {
        self.outbox.poll_sealer_input()
    }

    /// Returns the next input with the index of its shard.
    pub fn poll_shard_input(&mut self) -> Option<(usize, ShardInput)> {
        self.route_inputs();
        self.router.poll_input()
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.outbox.poll_event()
    }

    fn has_feed(&self) -> bool {
        (self.sealer.as_ref()).is_some_and(|status| status.feed.is_steady)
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
            sealer: self.sealer.as_ref(),
            statistics: &self.statistics,
            audience_totals: &self.audience_totals,
            cluster: &self.cluster,
            served: &self.served,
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
            self.cluster.begin_shutdown(now);
        }
    }
}

//! One process's sealer: routes its inputs, and changes its role.

use std::time::Duration;

use proofcast_cluster::{
    CandidateStatus, ControlInput, ControlOutput, HEARTBEAT_INTERVAL, Predecessor, ProcessState,
    Replica, SealerInput, SealerMessage, SealerOutput, SubscriberMessage, TICK_INTERVAL,
};
use proofcast_proto::wire::decode_message;
use proofcast_proto::{SecretKey, Time, TimerTable, VerifiedEpoch, millis};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::active_epoch::ActiveEpoch;
use crate::candidate_table::CandidateTable;
use crate::config::SealerConfig;
use crate::epoch_allocator::EpochAllocator;
use crate::feed_event::FeedEvent;
use crate::follower::Follower;
use crate::ingest::convert_to_position;
use crate::leader::Leader;
use crate::media_source::MediaSource;
use crate::message::{CandidateMessage, EdgeReport, Heartbeat, RoleReport};
use crate::outbox::Outbox;
use crate::publisher::Publisher;

const STARTUP_HEADER_INTERVAL: Duration = millis(1_000);

/// After each `handle_*` call, a driver takes the results of [`Self::poll_output`].
pub struct Sealer {
    config: SealerConfig,
    random: StdRng,
    role: Role,
    epochs: EpochAllocator,
    candidates: CandidateTable,
    source: MediaSource,
    publisher: Publisher,
    process: ProcessState,
    timers: TimerTable<Timer>,
    outbox: Outbox,
}

enum Role {
    Starting,
    Follower(Box<Follower>),
    Leader(Box<Leader>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Tick,
    Heartbeat,
    StartupHeader,
}

impl Sealer {
    /// `seed` gives the epoch keys, so it must be unpredictable outside a simulation.
    pub fn new(now: Time, config: SealerConfig, seed: [u8; 32]) -> Self {
        let mut timers = TimerTable::default();
        for timer in [Timer::Tick, Timer::Heartbeat, Timer::StartupHeader] {
            timers.set_deadline(timer, now);
        }
        Self {
            random: StdRng::from_seed(seed),
            role: Role::Starting,
            epochs: EpochAllocator::new(config.server_index, config.server_count),
            candidates: CandidateTable::default(),
            source: MediaSource::default(),
            publisher: Publisher::Idle,
            process: ProcessState::default(),
            timers,
            outbox: Outbox::new(&config),
            config,
        }
    }

    /// # Panics
    /// If the media is not a whole number of MPEG-TS packets.
    pub fn handle_feed(&mut self, now: Time, event: FeedEvent) {
        match event {
            FeedEvent::Media {
                packets,
                is_start_point,
            } => self.source.handle_media(now, &packets, is_start_point),
            FeedEvent::FileOpened => self.source.handle_file_opened(now),
            FeedEvent::StartupHeader(header) => {
                self.source.merge_own_header(header);
                self.update_header();
            }
            FeedEvent::Ended => self.outbox.send_control(ControlOutput::FeedEnded),
        }
    }

    pub fn handle_input(&mut self, now: Time, input: SealerInput) {
        match input {
            SealerInput::Subscriber(message) => self.answer_subscriber(message),
            SealerInput::Control(input) => self.handle_control(now, input),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if self.timers.poll_periodic(Timer::Tick, now, TICK_INTERVAL) {
            self.handle_tick(now);
        }
        if let Role::Leader(leader) = &mut self.role
            && let Some(block) = leader.poll_block(now, &mut self.source)
        {
            let sealed_by = now + self.config.blocks.parameters.play_deadline();
            (self.publisher).advance_phase(now, self.process.match_state, sealed_by);
            let publication =
                (self.publisher.get_publication()).filter(|_| self.process.has_origin);
            let (source, outbox) = (&mut self.source, &mut self.outbox);
            leader.send_block(block, publication, source, &self.process, outbox);
        }
    }

    /// The other timers are checked on the tick, so they cost no wakeup.
    pub fn poll_timeout(&self) -> Time {
        let tick_at = (self.timers.get_deadline(Timer::Tick)).expect("the tick timer never stops");
        match &self.role {
            Role::Leader(leader) => {
                (leader.get_seal_time(&self.source)).map_or(tick_at, |due_at| due_at.min(tick_at))
            }
            _ => tick_at,
        }
    }

    pub fn poll_output(&mut self) -> Option<SealerOutput> {
        self.outbox.poll_output()
    }

    fn answer_subscriber(&mut self, message: SubscriberMessage) {
        let active = self.role.as_active();
        let answer = match message {
            SubscriberMessage::Accusation(request, accusation) => {
                let proof = active.and_then(|active| active.attest_unissued(*accusation));
                SealerMessage::Attestation(request, proof.map(|proof| proof.to_bytes().into()))
            }
        };
        self.outbox.send_to_subscribers(answer);
    }

    fn handle_control(&mut self, now: Time, input: ControlInput) {
        match input {
            ControlInput::Lead(predecessor) => self.start_epoch(now, predecessor),
            ControlInput::Follow(epoch, predecessor) => self.follow_epoch(now, *epoch, predecessor),
            ControlInput::Process(process) => self.handle_process(now, process),
            ControlInput::StoredEdge { published_at, edge } => {
                if let Role::Follower(follower) = &mut self.role {
                    follower.handle_edge(EdgeReport {
                        sent_at: published_at,
                        edge,
                        is_repairing: false,
                    });
                }
            }
            ControlInput::EpochsReserved(first) => {
                self.epochs.handle_reservation(first);
                self.report_status(now);
            }
            ControlInput::SingleEpochReserved(epoch) => {
                self.epochs.handle_single_epoch(now, epoch);
                self.report_status(now);
            }
            ControlInput::LinkOpened => self.source.ingest_mut().restart_held_reports(),
            ControlInput::CandidateStopped(server_index) => {
                self.candidates.remove_candidate(server_index);
                self.source.ingest_mut().remove_feed(server_index);
            }
            ControlInput::Received(server_index, bytes) => {
                if let Ok(message) = decode_message(&bytes) {
                    self.handle_message(now, server_index, message);
                }
            }
        }
    }

    fn handle_process(&mut self, now: Time, process: ProcessState) {
        self.process = process;
        self.epochs.record_use(process.rival_epoch);
        match &mut self.role {
            Role::Leader(leader) => leader.sign_match_ends(now, &process, &mut self.outbox),
            _ if process.has_records => {
                let sealed_by = now + self.config.blocks.parameters.play_deadline();
                (self.publisher).advance_phase(now, process.match_state, sealed_by);
            }
            _ => {}
        }
    }

    fn handle_message(&mut self, now: Time, server_index: usize, message: CandidateMessage) {
        let ingest = self.source.ingest_mut();
        match (message, &mut self.role) {
            (CandidateMessage::Heartbeat(heartbeat), _) => {
                self.handle_heartbeat(now, server_index, heartbeat)
            }
            (CandidateMessage::Timeline(update), Role::Follower(follower)) => {
                follower.handle_timeline(now, update, ingest)
            }
            (CandidateMessage::Edge(epoch, report), Role::Follower(follower))
                if epoch == follower.epoch().number() =>
            {
                follower.handle_edge(report)
            }
            (CandidateMessage::FeedReport(report), Role::Leader(_)) => {
                let history = (report.has_history())
                    .then(|| ingest.timeline().history().source().summarize());
                ingest.handle_feed_report(now, server_index, report);
                if let Some((epoch, history)) = self.role.epoch().zip(history) {
                    let reply = CandidateMessage::TimelineHistory(epoch.number(), history);
                    self.outbox.send_to_candidates(vec![server_index], &reply);
                }
            }
            (CandidateMessage::TimelineHistory(epoch, history), Role::Follower(follower))
                if epoch == follower.epoch().number() =>
            {
                ingest.handle_timeline_history(history)
            }
            (CandidateMessage::HeldFeedReport(report), Role::Starting | Role::Follower(_)) => {
                ingest.handle_held_report(now, report)
            }
            (CandidateMessage::StartupHeader(header), _) => {
                self.source.merge_shared_header(&header);
                self.update_header();
            }
            (CandidateMessage::PayloadRequest(fingerprints), _) => {
                let reply =
                    CandidateMessage::PayloadReply(ingest.handle_payload_request(&fingerprints));
                self.outbox.send_to_candidates(vec![server_index], &reply);
            }
            (CandidateMessage::PayloadReply(packets), _) => {
                ingest.handle_payload_reply(now, &packets)
            }
            _ => {}
        }
    }

    fn handle_heartbeat(&mut self, now: Time, server_index: usize, heartbeat: Heartbeat) {
        if heartbeat.epoch_range > self.epochs.range() {
            self.epochs.merge_range(heartbeat.epoch_range);
            // The splitter is about to judge the sender's epoch, which may lie in that range.
            self.report_status(now);
        }
        self.epochs.record_use(heartbeat.epoch.unwrap_or_default());
        let is_same_epoch = heartbeat.epoch == self.role.epoch().map(VerifiedEpoch::number);
        match (&mut self.role, &heartbeat.role) {
            (Role::Follower(follower), role) if is_same_epoch => {
                follower.handle_heartbeat(now, self.config.server_index, role)
            }
            (Role::Leader(leader), RoleReport::Follower { needs_snapshot }) => {
                let is_requested = is_same_epoch && *needs_snapshot;
                if is_requested && leader.start_snapshot(now, server_index) {
                    self.source.ingest_mut().restart_held_reports();
                }
            }
            _ => {}
        }
        if (self.candidates).record_heartbeat(now, server_index, heartbeat) {
            self.timers.set_deadline(Timer::StartupHeader, now);
        }
    }

    fn handle_tick(&mut self, now: Time) {
        if let Some((minimum, count)) = self.epochs.poll_request(now) {
            (self.outbox).send_control(ControlOutput::ReserveEpochs { minimum, count });
        }
        if self.role.as_active().is_some_and(ActiveEpoch::is_exhausted)
            && !self.process.is_shutting_down
        {
            self.start_epoch(now, None);
        }
        if self.role.as_active().is_some() && self.source.ingest().is_waiting() {
            self.source.extend_timeline(now);
        }
        (self.source).handle_tick(now, &self.candidates, &mut self.outbox);
        if (self.timers).poll_periodic(Timer::Heartbeat, now, HEARTBEAT_INTERVAL) {
            self.send_heartbeat(now);
            self.send_feed_report(now);
        }
        if (self.timers).poll_periodic(Timer::StartupHeader, now, STARTUP_HEADER_INTERVAL) {
            let header = self.source.create_startup_header();
            (self.outbox).send_to_group(&CandidateMessage::StartupHeader(header));
        }
        if let Role::Leader(leader) = &mut self.role {
            leader.send_timeline(now, &self.source, &mut self.outbox);
        }
        self.report_status(now);
    }

    fn start_epoch(&mut self, now: Time, predecessor: Option<Predecessor>) {
        let Some(number) = self.epochs.get_next_epoch() else {
            return;
        };
        self.epochs.record_use(number);
        if let Some(sighting) = predecessor.as_ref().and_then(|known| known.last_sighting) {
            self.source.ingest_mut().record_sighting(now, sighting);
        }
        self.adopt_blocks(now, predecessor.as_ref());
        let sealed_by = now + self.config.blocks.parameters.play_deadline();
        (self.publisher).handle_activation(self.process.match_state, sealed_by);
        self.source.expect_feeds(now, &self.candidates);
        let timeline = self.source.ingest().timeline();
        let position = match (self.role.as_active(), &predecessor) {
            (Some(active), _) => active.next_position(),
            (None, Some(known)) => known.resume_position.unwrap_or_else(|| {
                convert_to_position(timeline.packets().find_index(known.resume_at))
            }),
            (None, None) => 0,
        };
        let continuation = (self.role.epoch()).map(|epoch| (epoch.certificate().lineage, position));
        let key = SecretKey::from_bytes(&self.random.random());
        let mut active = ActiveEpoch::new(now, &self.config, key, number, continuation, timeline);
        if predecessor.is_some_and(|known| !known.had_viewers) {
            active.extend_backlog_deadline();
        }
        let mut leader = Leader::start(active, &self.source, &mut self.outbox);
        leader.sign_match_ends(now, &self.process, &mut self.outbox);
        self.set_role(now, Role::Leader(Box::new(leader)));
    }

    fn follow_epoch(&mut self, now: Time, epoch: VerifiedEpoch, predecessor: Option<Predecessor>) {
        self.epochs.record_use(epoch.number());
        self.adopt_blocks(now, predecessor.as_ref());
        let lineage = self.role.epoch().map(|own| own.certificate().lineage);
        (self.source).become_replica(lineage != Some(epoch.certificate().lineage));
        self.set_role(now, Role::Follower(Box::new(Follower::new(now, epoch))));
    }

    fn set_role(&mut self, now: Time, role: Role) {
        self.role = role;
        self.send_heartbeat(now);
        self.report_status(now);
    }

    /// Adds the former leader's blocks to the timeline, and sends the recent ones, which viewers may still request.
    fn adopt_blocks(&mut self, now: Time, predecessor: Option<&Predecessor>) {
        let (Role::Follower(follower), Some(predecessor)) = (&self.role, predecessor) else {
            return;
        };
        let (ingest, stream) = (self.source.ingest_mut(), self.config.stream);
        let since = now - self.config.blocks.parameters.play_deadline();
        let blocks = follower.verify_blocks(predecessor, self.config.key_schedule, ingest, since);
        ingest.adopt_blocks(stream, blocks.iter());
        for known in blocks.iter().filter(|known| known.sealed_at > since) {
            if let Some(block) = known.rebuild_block(stream, ingest.timeline()) {
                self.outbox
                    .send_to_subscribers(SealerMessage::InheritedBlock {
                        certificate: Box::new(follower.epoch().certificate().clone()),
                        data: block.into(),
                        sealed_at: known.sealed_at,
                        is_published: self.process.has_origin && self.publisher != Publisher::Idle,
                    });
            }
        }
    }

    fn update_header(&mut self) {
        if let Role::Leader(leader) = &mut self.role {
            leader.update_header(&self.source, &mut self.outbox);
        }
    }

    fn send_heartbeat(&mut self, now: Time) {
        let ingest = self.source.ingest();
        let role = match &self.role {
            Role::Starting => RoleReport::Starting,
            Role::Follower(follower) => RoleReport::Follower {
                needs_snapshot: follower.replica() == Replica::NeedsSnapshot,
            },
            Role::Leader(_) => RoleReport::Leader {
                sent_at: now,
                heard_candidates: (self.candidates.list_heartbeats(now))
                    .map(|(index, _)| (index, ingest.needs_first_report(index)))
                    .collect(),
            },
        };
        self.outbox
            .send_to_group(&CandidateMessage::Heartbeat(Heartbeat {
                epoch_range: self.epochs.range(),
                has_stream_copy: !self.process.is_shutting_down && ingest.has_stream_copy(now),
                epoch: self.role.epoch().map(VerifiedEpoch::number),
                role,
            }));
    }

    fn send_feed_report(&mut self, now: Time) {
        match &mut self.role {
            Role::Starting => {}
            Role::Follower(follower) => {
                if let Some(leader_index) = self.candidates.find_leader_index(now)
                    && let Some(report) = follower.poll_feed_report(now, self.source.ingest())
                {
                    let message = CandidateMessage::FeedReport(report);
                    self.outbox.send_to_candidates(vec![leader_index], &message);
                }
            }
            Role::Leader(_) => {
                if let Some(report) = self.source.ingest_mut().poll_held_report(now) {
                    (self.outbox).send_to_group(&CandidateMessage::HeldFeedReport(report));
                }
            }
        }
    }

    fn report_status(&mut self, now: Time) {
        let (has_current_timeline, is_leader_behind) = match &mut self.role {
            Role::Follower(follower) => (
                follower.replica().is_current(),
                follower.check_leader_lag(now, self.source.ingest()),
            ),
            _ => (false, false),
        };
        self.outbox
            .send_control(ControlOutput::Status(CandidateStatus {
                max_epoch: self.epochs.get_max_epoch(),
                has_current_timeline,
                is_leader_behind,
                feed: self.source.get_feed_status(now),
                repaired_byte_count: self.source.repaired_byte_count(),
            }));
    }
}

impl Role {
    fn as_active(&self) -> Option<&ActiveEpoch> {
        match self {
            Self::Leader(leader) => Some(leader.epoch()),
            _ => None,
        }
    }

    /// The epoch that the sealer leads or follows.
    fn epoch(&self) -> Option<&VerifiedEpoch> {
        match self {
            Self::Starting => None,
            Self::Follower(follower) => Some(follower.epoch()),
            Self::Leader(leader) => Some(leader.epoch().epoch()),
        }
    }
}

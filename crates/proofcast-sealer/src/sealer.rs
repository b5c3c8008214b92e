//! One process's sealer: routes its inputs to the election and to the renditions.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_cluster::{
    CandidateStatus, ControlInput, ControlOutput, FeedStatus, HEARTBEAT_INTERVAL,
    HEARTBEAT_TIMEOUT, NodeReport, ProcessState, SealerInput, SealerMessage, SealerOutput,
    StreamEvent, TICK_INTERVAL,
};
use proofcast_proto::wire::decode_message;
use proofcast_proto::{
    Catalog, Epoch, EpochCertificate, PerRendition, RenditionIndex, Time, TimerTable, millis,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::candidate::{Candidate, LocalState};
use crate::config::SealerConfig;
use crate::election::Action;
use crate::epoch_keys::EpochKeys;
use crate::feed_event::FeedEvent;
use crate::ladder_monitor::LadderMonitor;
use crate::message::{CandidateMessage, FeedRank};
use crate::rendition::{Backlog, Rendition};

/// The successor repeats its next epoch at this interval. The sealer passes on a changed one no more
/// often, because every viewer is sent it.
const NEXT_EPOCH_INTERVAL: Duration = millis(2_000);

/// After each `handle_*` call, a driver takes the results of [`Self::poll_output`].
pub struct Sealer {
    config: SealerConfig,
    random: StdRng,
    candidate: Candidate,
    renditions: PerRendition<Rendition>,
    ladder: LadderMonitor,
    /// Whether the followed epoch has other renditions than the own config. Feeds are matched by index,
    /// so the own ones would then pass for other encoders of the wrong renditions.
    has_ladder_mismatch: bool,
    /// As this candidate has last signed it.
    catalog: Option<Catalog>,
    /// The keys that this candidate has announced as the likely successor.
    next_keys: Option<EpochKeys>,
    /// The next epoch that this sealer has last passed on, and when.
    announcement: Option<(Vec<EpochCertificate>, Time)>,
    process: ProcessState,
    timers: TimerTable<Timer>,
    outputs: VecDeque<ControlOutput>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Tick,
    FeedReport,
    NextEpoch,
}

impl Sealer {
    /// `seed` gives the epoch keys, so it must be unpredictable outside a simulation.
    pub fn new(now: Time, config: SealerConfig, seed: [u8; 32]) -> Self {
        let mut timers = TimerTable::default();
        for timer in [Timer::Tick, Timer::FeedReport, Timer::NextEpoch] {
            timers.set_deadline(timer, now);
        }
        let mut random = StdRng::from_seed(seed);
        Self {
            candidate: Candidate::new(now, &config, random.random()),
            random,
            renditions: PerRendition::from_fn(config.ladder.rendition_count(), |index| {
                Rendition::new(now, &config, index)
            }),
            ladder: LadderMonitor::new(
                config.ladder.rendition_count(),
                config.blocks.parameters.play_deadline(),
            ),
            has_ladder_mismatch: false,
            catalog: None,
            next_keys: None,
            announcement: None,
            process: ProcessState::default(),
            timers,
            outputs: VecDeque::new(),
            config,
        }
    }

    pub fn is_sealing(&self) -> bool {
        self.candidate.term().is_some()
    }

    pub fn has_ladder_mismatch(&self) -> bool {
        self.has_ladder_mismatch
    }

    /// # Panics
    /// If the media is not a whole number of MPEG-TS packets, or `rendition` is not in the ladder.
    pub fn handle_feed(&mut self, now: Time, rendition: RenditionIndex, event: FeedEvent) {
        let is_end = matches!(event, FeedEvent::Ended);
        self.renditions[rendition].handle_feed(now, event);
        if is_end && self.renditions.values().all(Rendition::has_feed_ended) {
            self.outputs.push_back(ControlOutput::FeedEnded);
        }
    }

    /// Takes what the node's block log has accepted, this sealer's own blocks included.
    pub fn handle_stream_event(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        event: &StreamEvent,
    ) {
        match event {
            StreamEvent::EpochStarted { epoch, start, .. } => {
                self.candidate.record_epoch(epoch.number());
                // The block log has verified the description.
                let renditions = &start.description.unverified_value().catalog.renditions;
                self.has_ladder_mismatch = (renditions.values().map(|rendition| &rendition.name))
                    .ne(self.config.ladder.names());
            }
            StreamEvent::Block { block, .. } => {
                self.candidate.record_block(now, block.header.block);
                (self.ladder).record_block(rendition, block.header.sealed_at, &block.media);
                self.update_catalog();
            }
            _ => {}
        }
        if let Some(rendition) = self.renditions.get_mut(rendition) {
            rendition.handle_stream_event(now, event);
        }
    }

    /// Returns for each rendition whether the own feed has a block's media by the time that the block arrives.
    pub fn list_feed_copies(&self, now: Time) -> PerRendition<bool> {
        (self
            .renditions
            .values()
            .map(|rendition| rendition.ingest().has_timely_copy(now)))
        .collect()
    }

    /// Returns what the own feed's lock predicts for `positions` of the timeline, once that has arrived.
    pub fn find_feed_media(
        &self,
        rendition: RenditionIndex,
        positions: Range<u64>,
    ) -> Option<Bytes> {
        self.renditions
            .get(rendition)?
            .ingest()
            .find_own_media(positions)
    }

    /// Returns the candidate whose stream the node should measure, because this sealer would yield to it.
    pub fn trial_index(&self) -> Option<usize> {
        self.candidate.trial_index()
    }

    /// Takes this node's report on every tick. Its `later_epoch` must be verified. The stream of
    /// [`Self::trial_index`] has arrived in time for `trial_duration`.
    pub fn handle_own_report(&mut self, report: &NodeReport, trial_duration: Duration) {
        self.candidate.handle_own_report(report, trial_duration);
    }

    /// Takes the report of the edge at `node_index`. Those of core nodes are part of their heartbeats.
    pub fn handle_edge_report(&mut self, now: Time, node_index: usize, report: NodeReport) {
        self.candidate.handle_edge_report(now, node_index, report);
    }

    pub fn handle_input(&mut self, now: Time, input: SealerInput) {
        match input {
            SealerInput::Subscriber(rendition, message) => {
                if let Some(rendition) = self.renditions.get_mut(rendition) {
                    rendition.answer_subscriber(message);
                }
            }
            SealerInput::Control(input) => self.handle_control(now, input),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if self.timers.poll_periodic(Timer::Tick, now, TICK_INTERVAL) {
            self.handle_tick(now);
        }
        for rendition in self.renditions.values_mut() {
            rendition.seal_due_block(now, &self.process);
        }
    }

    /// The other timers are checked on the tick, so they cost no wakeup.
    pub fn poll_timeout(&self) -> Time {
        let tick_at = (self.timers.get_deadline(Timer::Tick)).expect("the tick timer never stops");
        (self
            .renditions
            .values()
            .filter_map(Rendition::get_seal_time))
        .fold(tick_at, Time::min)
    }

    /// A heartbeat that shows a new epoch precedes that epoch's start.
    pub fn poll_output(&mut self) -> Option<SealerOutput> {
        (self.candidate.poll_output())
            .or_else(|| self.outputs.pop_front().map(SealerOutput::Control))
            .or_else(|| {
                self.renditions
                    .values_mut()
                    .find_map(Rendition::poll_output)
            })
    }

    fn handle_control(&mut self, now: Time, input: ControlInput) {
        match input {
            ControlInput::Process(process) => {
                self.process = process;
                (self.renditions.values_mut())
                    .for_each(|rendition| rendition.handle_process(now, &process));
            }
            ControlInput::EpochsReserved(first) => {
                self.candidate.epochs_mut().handle_reservation(first)
            }
            ControlInput::SingleEpochReserved(epoch) => {
                self.candidate.epochs_mut().handle_single_epoch(now, epoch)
            }
            ControlInput::LinkOpened => {
                self.candidate.restart_heartbeats();
                (self.renditions.values_mut()).for_each(Rendition::handle_link_opened);
            }
            ControlInput::CandidateStopped(candidate_index) => {
                self.candidate.handle_stop(candidate_index);
                self.remove_feed(candidate_index);
            }
            ControlInput::Received(candidate_index, bytes) => match decode_message(&bytes) {
                Ok(CandidateMessage::Heartbeat(heartbeat)) => {
                    (self.candidate).handle_heartbeat(now, candidate_index, *heartbeat)
                }
                Ok(CandidateMessage::NextEpoch(certificates)) => {
                    self.pass_on_next_epoch(now, certificates)
                }
                Ok(CandidateMessage::Rendition(index, message)) => {
                    if let Some(rendition) = self.renditions.get_mut(index) {
                        rendition.handle_message(now, candidate_index, message);
                    }
                }
                Err(_) => {}
            },
        }
    }

    fn handle_tick(&mut self, now: Time) {
        let sealer_index = self.candidate.find_sealer(now).map(|(index, _)| index);
        (self.renditions.values_mut())
            .for_each(|rendition| rendition.handle_tick(now, sealer_index));
        let local = self.create_local_state(now);
        let rival_position = self.candidate.find_rival_position(now);
        let action = self.candidate.poll_action(now, &local);
        for candidate_index in self.candidate.update_assignment(now) {
            self.remove_feed(candidate_index);
        }
        match action {
            Some(Action::TakeOver { .. }) => self.take_over(now),
            Some(Action::RenewEpoch) => {
                let duration = match rival_position {
                    _ if self.candidate.has_new_audience(now) => Duration::MAX,
                    // A rival's viewers are behind by its feed's lag, and by up to a block.
                    Some(position) => {
                        self.renditions[RenditionIndex::LOWEST].find_age(now, position)
                            + HEARTBEAT_TIMEOUT
                    }
                    None => Duration::ZERO,
                };
                self.start_epoch(now, Backlog::Repeated(duration))
            }
            Some(Action::Stop) => {
                (self.renditions.values_mut()).for_each(|rendition| rendition.stop_sealing(now))
            }
            None => {}
        }
        self.candidate.send_due_heartbeat(now, &local);
        if (self.timers).poll_periodic(Timer::FeedReport, now, HEARTBEAT_INTERVAL) {
            self.send_feed_reports(now);
        }
        self.announce_next_epoch(now);
        self.report_status(now);
    }

    fn create_local_state(&self, now: Time) -> LocalState {
        let list_renditions = || self.renditions.values();
        let list_comparable = || list_renditions().filter(|_| !self.has_ladder_mismatch);
        LocalState {
            process: self.process,
            feed_rank: (list_comparable().map(|rendition| rendition.get_feed_rank(now)))
                .fold(FeedRank::NoTimeline, FeedRank::min),
            position: self.renditions[RenditionIndex::LOWEST].get_next_position(),
            has_media: list_renditions().any(|rendition| rendition.has_media(now)),
            is_feed_ahead: list_comparable().any(Rendition::is_feed_ahead),
            is_stream_behind: list_comparable().any(|rendition| rendition.is_stream_behind(now)),
            is_epoch_exhausted: list_renditions().any(Rendition::is_epoch_exhausted),
        }
    }

    fn take_over(&mut self, now: Time) {
        let reporter_indices = self.list_report_recipients(now);
        let copy_indices = Vec::from_iter(
            (self.candidate.table().list_heartbeats(now))
                .filter(|(index, heartbeat)| {
                    reporter_indices.contains(index)
                        && heartbeat.candidacy.feed_rank <= FeedRank::LaggingCopy
                        && !heartbeat.candidacy.is_shutting_down
                        && heartbeat.assignment.is_none()
                })
                .map(|(index, _)| index),
        );
        for rendition in self.renditions.values_mut() {
            rendition.prepare_takeover(now, &copy_indices, &self.process);
        }
        match self.get_lineage().is_some() && !self.candidate.has_audience() {
            true => self.start_epoch(now, Backlog::Extended),
            false => self.start_epoch(now, Backlog::Unsealed),
        }
    }

    fn start_epoch(&mut self, now: Time, backlog: Backlog) {
        let number = self.candidate.term().expect("the candidate seals").epoch();
        let lineage = self.get_lineage().unwrap_or(number);
        let keys = (self.next_keys.take())
            .filter(|keys| keys.number() == number)
            .unwrap_or_else(|| EpochKeys::new(&self.config, number, &mut self.random));
        let catalog = self.catalog.insert(keys.create_catalog(&self.config));
        self.ladder.update_catalog(catalog);
        for (rendition, key) in self
            .renditions
            .values_mut()
            .zip(keys.into_epochs(&self.config, lineage))
        {
            rendition.start_epoch(now, &self.config, key, catalog.clone(), backlog);
            rendition.handle_process(now, &self.process);
        }
        self.announcement = None;
    }

    fn update_catalog(&mut self) {
        if let Some(catalog) = &mut self.catalog
            && self.ladder.update_catalog(catalog)
        {
            (self.renditions.values_mut()).for_each(|rendition| rendition.set_catalog(catalog));
        }
    }

    fn get_lineage(&self) -> Option<Epoch> {
        self.renditions
            .values()
            .filter_map(Rendition::lineage)
            .max()
    }

    fn remove_feed(&mut self, candidate_index: usize) {
        (self.renditions.values_mut()).for_each(|rendition| rendition.remove_feed(candidate_index));
    }

    /// Returns the sealer's reporters, or the sealer if this candidate is one of them.
    fn list_report_recipients(&self, now: Time) -> Vec<usize> {
        match (self.candidate.term(), self.candidate.find_sealer(now)) {
            (Some(term), _) => self
                .candidate
                .table()
                .find_indices(&term.assignment().reporters),
            (None, Some((sealer_index, assignment)))
                if assignment.reporters.contains(&self.candidate.id())
                    && !self.has_ladder_mismatch =>
            {
                vec![sealer_index]
            }
            (None, _) => Vec::new(),
        }
    }

    fn send_feed_reports(&mut self, now: Time) {
        let recipients = self.list_report_recipients(now);
        (self.renditions.values_mut())
            .for_each(|rendition| rendition.send_feed_reports(now, &recipients));
    }

    /// Sends the sealer this candidate's next epoch, if it is the likely successor.
    fn announce_next_epoch(&mut self, now: Time) {
        let Some(((sealer_index, _), number)) = (self.candidate.find_sealer(now))
            .filter(|(_, assignment)| assignment.successor == Some(self.candidate.id()))
            .zip(self.candidate.epochs().get_next_epoch())
        else {
            return;
        };
        self.next_keys.take_if(|keys| keys.number() != number);
        if (self.timers).poll_periodic(Timer::NextEpoch, now, NEXT_EPOCH_INTERVAL)
            || self.next_keys.is_none()
        {
            let keys = (self.next_keys)
                .get_or_insert_with(|| EpochKeys::new(&self.config, number, &mut self.random));
            let certificates =
                keys.issue_certificates(&self.config, EpochCertificate::ANNOUNCED_LINEAGE);
            (self.candidate).send_message(
                vec![sealer_index],
                &CandidateMessage::NextEpoch(certificates),
            );
        }
    }

    fn pass_on_next_epoch(&mut self, now: Time, certificates: Vec<EpochCertificate>) {
        let is_due = (self.announcement.as_ref()).is_none_or(|(announced, sent_at)| {
            *announced != certificates && now - *sent_at >= NEXT_EPOCH_INTERVAL
        });
        if is_due && self.is_sealing() {
            for (rendition, certificate) in self.renditions.values_mut().zip(&certificates) {
                rendition
                    .send_to_subscribers(SealerMessage::NextEpoch(Box::new(certificate.clone())));
            }
            self.announcement = Some((certificates, now));
        }
    }

    fn report_status(&mut self, now: Time) {
        let feeds = Vec::from_iter(
            (self.renditions.values()).map(|rendition| rendition.get_feed_status(now)),
        );
        let feed = FeedStatus {
            byte_count: feeds.iter().map(|feed| feed.byte_count).sum(),
            ..*feeds.iter().rfind(|feed| feed.is_live).unwrap_or(&feeds[0])
        };
        self.outputs
            .push_back(ControlOutput::Status(CandidateStatus {
                is_sealer: self.is_sealing(),
                is_handover_possible: self.candidate.is_handover_possible(now),
                has_next_epoch: self.candidate.epochs().get_next_epoch().is_some(),
                feed,
                feed_arrivals: std::array::from_fn(|index| feeds.get(index)?.arrived_at),
                repaired_byte_count: (self.renditions.values())
                    .map(Rendition::repaired_byte_count)
                    .sum(),
            }));
    }
}

//! This process's part in the election: it gathers the [`Evidence`], and tells the others its own.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_cluster::{
    BLOCK_TIMEOUT, ControlOutput, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, NodeReport, ProcessState,
    SealerOutput,
};
use proofcast_proto::{BlockId, Epoch, EpochCertificate, StreamId, Time, millis};

use crate::candidate_table::{CandidateTable, IDLE_HEARTBEAT_INTERVAL};
use crate::config::SealerConfig;
use crate::election::{Action, Challenge, Evidence, State};
use crate::epoch_allocator::EpochAllocator;
use crate::flap_damper::FlapDamper;
use crate::link_monitor::{LinkId, LinkMonitor};
use crate::message::{
    Assignment, Candidacy, CandidateId, CandidateMessage, FeedRank, Heartbeat, SealerReport,
};
use crate::outbox::create_output;
use crate::term::{MAX_REPORTER_COUNT, Term};

/// A starting process listens this long for the candidates that it cannot rule out. A node that hears of a
/// sealer has as long to get its blocks.
const DISCOVERY_TIMEOUT: Duration = millis(1_500);

/// After a pause of the process, its counts of viewers are this long out of date.
const RECOUNT_DURATION: Duration = millis(1_000);

pub struct Candidate {
    stream: StreamId,
    id: CandidateId,
    candidate_count: usize,
    is_single_group: bool,
    group_index: usize,
    state: State,
    /// Set while `state` is a sealing one.
    term: Option<Term>,
    epochs: EpochAllocator,
    table: CandidateTable,
    links: LinkMonitor,
    /// As `links` has shown at the last tick.
    is_impaired: bool,
    started_at: Time,
    ticked_at: Time,
    /// When the process last resumed from a pause.
    resumed_at: Option<Time>,
    newest_block: Option<BlockId>,
    /// When `newest_block` arrived or was sealed.
    block_at: Option<Time>,
    /// Since when the block log has gained nothing although a sealer runs, as behind a one-way cut.
    unserved_since: Option<Time>,
    damper: FlapDamper,
    /// The candidate whose stream is on trial, and for how long that has arrived in time.
    trial_index: Option<usize>,
    trial_duration: Duration,
    /// These four are from the node's own report.
    is_serving: bool,
    is_active: bool,
    viewer_count: u32,
    rival_epoch: Epoch,
    /// The highest epoch that an edge has lately proven to be stuck on, and when.
    edge_epoch: Option<(Epoch, Time)>,
    /// Whether the sealer that was last heard had viewers with sessions.
    has_audience: bool,
    /// Whether that sealer is of the own group.
    has_local_sealer: bool,
    /// See [`Heartbeat::last_report`]. It expires at the given time.
    last_report: Option<(SealerReport, Time)>,
    /// When this sealer last had no viewer.
    deserted_at: Time,
    /// The time and the content of the last heartbeat. `None` if the next is due at once.
    last_heartbeat: Option<(Time, Heartbeat)>,
    outputs: VecDeque<SealerOutput>,
}

/// The rest of this process, as far as it decides the election.
#[derive(Clone, Copy)]
pub struct LocalState {
    pub process: ProcessState,
    pub feed_rank: FeedRank,
    pub has_media: bool,
    /// See [`SealerReport::position`].
    pub position: u64,
    pub is_feed_ahead: bool,
    pub is_stream_behind: bool,
    pub is_epoch_exhausted: bool,
}

impl Candidate {
    /// `process_id` must differ at each start.
    pub fn new(now: Time, config: &SealerConfig, process_id: u32) -> Self {
        Self {
            stream: config.stream,
            id: CandidateId {
                index: config.candidate_index,
                process_id,
            },
            candidate_count: config.candidate_count,
            is_single_group: config.is_single_group,
            group_index: config.group_index,
            state: State::Discovering,
            term: None,
            epochs: EpochAllocator::new(
                config.candidate_index,
                config.candidate_count,
                config.candidate_digest,
            ),
            table: CandidateTable::default(),
            links: LinkMonitor::default(),
            is_impaired: false,
            started_at: now,
            ticked_at: now,
            resumed_at: None,
            newest_block: None,
            block_at: None,
            unserved_since: None,
            damper: FlapDamper::default(),
            trial_index: None,
            trial_duration: Duration::ZERO,
            is_serving: false,
            is_active: false,
            viewer_count: 0,
            rival_epoch: Epoch::default(),
            edge_epoch: None,
            has_audience: false,
            has_local_sealer: false,
            last_report: None,
            deserted_at: Time::MIN,
            last_heartbeat: None,
            outputs: VecDeque::new(),
        }
    }

    pub fn id(&self) -> CandidateId {
        self.id
    }

    pub fn term(&self) -> Option<&Term> {
        self.term.as_ref()
    }

    pub fn table(&self) -> &CandidateTable {
        &self.table
    }

    pub fn epochs(&self) -> &EpochAllocator {
        &self.epochs
    }

    pub fn epochs_mut(&mut self) -> &mut EpochAllocator {
        &mut self.epochs
    }

    pub fn trial_index(&self) -> Option<usize> {
        self.trial_index
    }

    pub fn has_audience(&self) -> bool {
        self.has_audience
    }

    /// Returns how far a rival has sealed, if it has viewers.
    pub fn find_rival_position(&self, now: Time) -> Option<u64> {
        let rival = self.find_rival(now)?;
        (rival.viewer_count > 0).then_some(rival.position)
    }

    /// Returns whether all viewers of this sealer have only just come to it.
    pub fn has_new_audience(&self, now: Time) -> bool {
        self.deserted_at > now - RECOUNT_DURATION
    }

    /// Returns the other candidate that seals, and the jobs that it has assigned.
    pub fn find_sealer(&self, now: Time) -> Option<(usize, &Assignment)> {
        let (index, _, assignment) = self.table.find_sealer(now)?;
        self.term.is_none().then_some((index, assignment))
    }

    /// Returns whether this candidate seals, and another that runs could take that over.
    pub fn is_handover_possible(&self, now: Time) -> bool {
        self.term.is_some()
            && (self.table.list_heartbeats(now))
                .any(|(_, heartbeat)| !heartbeat.candidacy.is_shutting_down)
    }

    /// The block log follows a lower epoch only after the certifier of a higher one was revoked.
    pub fn record_epoch(&mut self, epoch: Epoch) {
        self.epochs.record_use(epoch);
        self.newest_block.take_if(|block| block.epoch() > epoch);
    }

    pub fn record_block(&mut self, now: Time, block: BlockId) {
        (self.newest_block, self.block_at) = (self.newest_block.max(Some(block)), Some(now));
    }

    pub fn handle_own_report(&mut self, report: &NodeReport, trial_duration: Duration) {
        self.trial_duration = trial_duration;
        (self.is_serving, self.is_active) = (report.is_serving, report.is_active);
        self.viewer_count = report.viewer_count;
        self.rival_epoch = (report.later_epoch.as_ref()).map_or(Epoch(0), |later| later.epoch);
    }

    pub fn handle_heartbeat(&mut self, now: Time, candidate_index: usize, heartbeat: Heartbeat) {
        let link_id = LinkId::Core(candidate_index);
        (self.links).record_message(now, link_id, heartbeat.sent_at, heartbeat.block_idle);
        self.epochs.merge_range(heartbeat.epoch_range);
        let epochs = [
            heartbeat.sealer.map(|report| report.epoch),
            heartbeat.newest_block.map(BlockId::epoch),
        ];
        (epochs.into_iter().flatten()).for_each(|epoch| self.epochs.record_use(epoch));
        if let Some(report) = heartbeat.sealer {
            self.has_audience = report.viewer_count > 0;
            self.has_local_sealer = report.group_index == self.group_index;
        }
        self.table.record_heartbeat(now, candidate_index, heartbeat);
    }

    /// An edge must prove a later epoch, or it could use up the epoch numbers.
    pub fn handle_edge_report(&mut self, now: Time, node_index: usize, mut report: NodeReport) {
        let link_id = LinkId::Edge(node_index);
        report.created_at =
            (self.links).record_message(now, link_id, report.created_at, report.block_idle);
        if let Some(certificate) = report.later_epoch.take()
            && self
                .edge_epoch
                .is_none_or(|(epoch, _)| certificate.epoch > epoch)
            && (self.term.as_ref()).is_none_or(|term| certificate.epoch > term.epoch())
            && certificate.lineage != EpochCertificate::ANNOUNCED_LINEAGE
            && certificate.verify_any_rendition(self.stream).is_ok()
        {
            self.edge_epoch = Some((certificate.epoch, now));
        }
        self.table.record_edge_report(now, node_index, report);
    }

    pub fn handle_stop(&mut self, candidate_index: usize) {
        self.table.record_stop(candidate_index);
    }

    /// Makes the next heartbeat due at once, and sends it to every candidate.
    pub fn restart_heartbeats(&mut self) {
        self.last_heartbeat = None;
    }

    /// Runs once per tick. Returns what the renditions must do, after [`Self::term`] has changed accordingly.
    pub fn poll_action(&mut self, now: Time, local: &LocalState) -> Option<Action> {
        // The others count the silence from the last heartbeat.
        if now - std::mem::replace(&mut self.ticked_at, now)
            >= HEARTBEAT_TIMEOUT - HEARTBEAT_INTERVAL
        {
            self.resumed_at = Some(now);
        }
        self.is_impaired = self.links.is_impaired(now);
        (self.edge_epoch).take_if(|(_, proven_at)| now - *proven_at >= IDLE_HEARTBEAT_INTERVAL);
        self.epochs.set_shown_epoch(self.find_stuck_epoch(now));
        if let Some((minimum, count)) = self.epochs.poll_request(now) {
            let request = ControlOutput::ReserveEpochs { minimum, count };
            self.outputs.push_back(SealerOutput::Control(request));
        }
        let own = self.create_own_report(now, local);
        if own.is_some_and(|own| own.viewer_count == 0) {
            self.deserted_at = now;
        }
        self.trial_index = own.and_then(|own| self.select_trial(&own));
        let is_recent = |time: Option<Time>| time > Some(now - BLOCK_TIMEOUT);
        let is_unserved = is_recent(self.table.find_last_sign_of_sealer(self.newest_block))
            && !is_recent(self.block_at.max(self.resumed_at));
        self.unserved_since = is_unserved.then(|| self.unserved_since.unwrap_or(now));
        if let Some(rival) = self.find_rival(now)
            && let Some(term) = &mut self.term
            && rival.epoch < term.epoch()
            && own.is_some_and(|own| !is_merge_deferred(&own, &rival))
            && now - term.renewed_at() < RECOUNT_DURATION
        {
            term.record_merge(rival.epoch);
        }
        let action;
        (self.state, action) = self.state.decide(now, &self.collect_evidence(now, local));
        match action? {
            Action::TakeOver { replaces_sealer } => {
                self.damper.record_takeover(now);
                let sealer_epoch = self
                    .table
                    .find_sealer(now)
                    .map(|(_, report, _)| report.epoch);
                let replaced_epoch = sealer_epoch.max(self.newest_block.map(BlockId::epoch));
                let epoch = self.take_epoch();
                self.term = Some(Term::new(
                    now,
                    epoch,
                    replaced_epoch.filter(|_| replaces_sealer),
                ));
            }
            Action::RenewEpoch => {
                let rival_epoch = self.find_rival(now).map(|rival| rival.epoch);
                let epoch = self.take_epoch();
                (self.term.iter_mut())
                    .for_each(|term| term.record_renewal(now, epoch, rival_epoch));
            }
            Action::Stop => {
                let report = self.create_own_report(now, local);
                self.last_report = report.map(|report| (report, now + DISCOVERY_TIMEOUT));
                (self.term, self.trial_index) = (None, None);
                self.damper.record_yield(now);
                self.links.record_yield(now);
            }
        }
        self.block_at = Some(now);
        action
    }

    /// Selects the sealer's reporters and its successor. Returns the reporters that it has replaced.
    pub fn update_assignment(&mut self, now: Time) -> Vec<usize> {
        let Some(term) = &mut self.term else {
            return Vec::new();
        };
        let handover_since = match self.state {
            State::HandingOver { since } => Some(since),
            _ => None,
        };
        term.select_successor(now, &self.table, handover_since, self.is_single_group);
        term.select_reporters(now, &self.table)
    }

    /// The sealer, its reporters and a candidate without blocks send each heartbeat to all. Another sends
    /// only to sealers and to those without blocks, so the usual traffic is linear in the candidates.
    pub fn send_due_heartbeat(&mut self, now: Time, local: &LocalState) {
        let heartbeat = self.create_heartbeat(now, local);
        let lacks_blocks = |other: &Heartbeat| other.block_idle >= HEARTBEAT_TIMEOUT;
        let is_witness = (self.table.list_heartbeats(now)).any(|(_, other)| lacks_blocks(other));
        let interval = match heartbeat.is_frequent || is_witness {
            true => HEARTBEAT_INTERVAL,
            false => IDLE_HEARTBEAT_INTERVAL,
        };
        let get_news = |heartbeat: &Heartbeat| {
            let epoch = heartbeat.sealer.map(|report| report.epoch);
            (epoch, heartbeat.candidacy, heartbeat.assignment.clone())
        };
        let is_due = (self.last_heartbeat.as_ref()).is_none_or(|(sent_at, last)| {
            now - *sent_at >= interval || get_news(last) != get_news(&heartbeat)
        });
        if !is_due {
            return;
        }
        let recipients = match heartbeat.is_frequent || self.last_heartbeat.is_none() {
            true => Vec::from_iter(
                (0..self.candidate_count.max(self.table.count_indices()))
                    .filter(|index| *index != self.id.index),
            ),
            false => Vec::from_iter(
                (self.table.list_heartbeats(now))
                    .filter(|(_, other)| other.assignment.is_some() || lacks_blocks(other))
                    .map(|(index, _)| index),
            ),
        };
        self.send_message(
            recipients,
            &CandidateMessage::Heartbeat(Box::new(heartbeat.clone())),
        );
        self.last_heartbeat = Some((now, heartbeat));
    }

    pub fn send_message(&mut self, candidate_indices: Vec<usize>, message: &CandidateMessage) {
        self.outputs
            .extend(create_output(candidate_indices, message));
    }

    pub fn poll_output(&mut self) -> Option<SealerOutput> {
        self.outputs.pop_front()
    }

    pub fn is_eligible(&self, process: &ProcessState) -> bool {
        self.epochs.get_next_epoch().is_some()
            && process.has_records
            && !(process.is_certificate_expired || process.is_shutting_down)
    }

    fn collect_evidence(&self, now: Time, local: &LocalState) -> Evidence {
        let process = &local.process;
        let sign_at = (self.table.find_last_sign_of_sealer(self.newest_block))
            .max(self.block_at)
            .map(|time| time.max(self.resumed_at.unwrap_or(time)));
        // A standby serves once viewers have lost their splitter, and so confirm that its heartbeats have stopped.
        let timeout = match self.has_local_sealer && self.is_serving {
            true => HEARTBEAT_TIMEOUT,
            false => BLOCK_TIMEOUT,
        };
        // Without a feed it would yield again at once, so a relapse needs a silence as long as a trial.
        let has_no_feed = local.feed_rank == FeedRank::NoFeed || !local.has_media;
        let holddown =
            self.damper.trial_duration() * u32::from(has_no_feed && self.damper.is_relapse(now));
        let own_rank = self.create_candidacy(local).get_rank();
        let best_successor = self.table.list_successors(now).min();
        let prefers_successor = self.is_single_group
            && !self.is_serving
            && (self.term.as_ref()).is_some_and(|term| now - term.renewed_at() >= RECOUNT_DURATION)
            && best_successor.is_some_and(|rank| rank.feed == FeedRank::Copy && !rank.is_standby);
        Evidence {
            is_discovery_complete: self.table.count_known_candidates() + 1 >= self.candidate_count
                || now - self.started_at >= DISCOVERY_TIMEOUT,
            is_eligible: self.is_eligible(process),
            is_named: self
                .table
                .find_sealer(now)
                .is_some_and(|(_, report, assignment)| {
                    assignment.is_handover_due
                        && assignment.successor == Some(self.id)
                        && Some(report.epoch) >= self.newest_block.map(BlockId::epoch)
                }),
            is_sealer_silent: sign_at.is_none_or(|time| now - time >= timeout + holddown)
                || self
                    .unserved_since
                    .is_some_and(|since| now - since >= DISCOVERY_TIMEOUT + holddown),
            is_stream_requested: self.is_outage_credible(now)
                && (self.is_active
                    || (self.is_serving && local.has_media)
                    || self.table.is_stream_requested(now, !local.has_media)),
            is_stream_behind: local.is_stream_behind,
            better_candidate_count: (self.table.list_successors(now))
                .filter(|rank| Some(*rank) < own_rank)
                .count() as u32,
            should_hand_over: process.is_shutting_down
                || (process.is_certificate_expired && best_successor.is_some())
                || prefers_successor,
            challenge: self.find_challenge(now, local),
        }
    }

    fn find_challenge(&self, now: Time, local: &LocalState) -> Option<Challenge> {
        let (term, own) = (self.term.as_ref()?, self.create_own_report(now, local)?);
        if let Some(rival) = self.find_rival(now) {
            let is_weaker = own.get_strength() < rival.get_strength();
            let is_replaced =
                (rival.replaced_epoch).is_some_and(|epoch| term.has_used_epoch(epoch));
            let is_due = is_replaced || !is_merge_deferred(&own, &rival);
            if is_due && rival.epoch > own.epoch {
                return Some(match is_replaced || is_weaker {
                    true => Challenge::StrongerRival,
                    false => Challenge::WeakerRival,
                });
            } else if is_due
                && !is_weaker
                && rival.viewer_count > 0
                && now - term.renewed_at() >= RECOUNT_DURATION
            {
                return Some(Challenge::YieldingRival);
            }
        }
        let stuck_epoch = self.find_stuck_epoch(now);
        let is_stuck = stuck_epoch > own.epoch
            && own.has_media
            && self.epochs.get_next_epoch() > Some(stuck_epoch)
            && self.is_outage_credible(now)
            && !self.is_recounting(now);
        (is_stuck || local.is_epoch_exhausted).then_some(Challenge::UnusableEpoch)
    }

    fn find_rival(&self, now: Time) -> Option<SealerReport> {
        let term = self.term.as_ref()?;
        // One that has stopped competes no more.
        let stopped = (self.table.list_stopped_sealers(now))
            .find(|report| report.epoch < term.epoch() && term.is_unmerged(report.epoch))
            .map(|report| SealerReport {
                has_media: false,
                viewer_count: report.viewer_count.min(1),
                ..report
            });
        ((self.table).find_rival(now, |epoch| epoch > term.epoch() || term.is_unmerged(epoch)))
            .or(stopped)
    }

    /// A lapse of the heartbeats ends no trial, because a new subscription would add to a slow link's queue.
    fn select_trial(&self, own: &SealerReport) -> Option<usize> {
        let term = self.term.as_ref()?;
        self.table.find_rival_index(|rival| {
            !term.has_used_epoch(rival.epoch)
                && rival.group_index != own.group_index
                && rival.get_strength() > own.get_strength()
        })
    }

    fn find_stuck_epoch(&self, now: Time) -> Epoch {
        let edge_epoch = self.edge_epoch.map(|(epoch, _)| epoch);
        (self.table.find_stuck_epoch(now).max(edge_epoch))
            .map_or(self.rival_epoch, |epoch| epoch.max(self.rival_epoch))
    }

    /// A new epoch moves the whole audience, so an impaired candidate starts none on its own evidence.
    fn is_outage_credible(&self, now: Time) -> bool {
        !self.is_impaired || self.links.is_outage_confirmed(now)
    }

    fn is_recounting(&self, now: Time) -> bool {
        self.resumed_at > Some(now - RECOUNT_DURATION)
    }

    fn take_epoch(&mut self) -> Epoch {
        let epoch = (self.epochs.get_next_epoch()).expect("an eligible candidate has an epoch");
        self.epochs.record_use(epoch);
        epoch
    }

    fn create_heartbeat(&self, now: Time, local: &LocalState) -> Heartbeat {
        let block_idle = now - self.block_at.unwrap_or(self.started_at - BLOCK_TIMEOUT);
        let has_no_job = self.find_sealer(now).is_some_and(|(_, assignment)| {
            assignment.reporters.len() == MAX_REPORTER_COUNT
                && !assignment.reporters.contains(&self.id)
                && assignment.successor != Some(self.id)
        });
        Heartbeat {
            sent_at: now,
            epoch_range: self.epochs.range(),
            newest_block: self.newest_block,
            block_idle,
            viewer_count: self.viewer_count,
            is_frequent: !has_no_job || block_idle >= BLOCK_TIMEOUT,
            candidacy: self.create_candidacy(local),
            sealer: (self.create_own_report(now, local))
                .or_else(|| self.table.find_sealer(now).map(|(_, report, _)| report)),
            last_report: (self.last_report)
                .and_then(|(report, expires_at)| (now < expires_at).then_some(report)),
            assignment: self.term.as_ref().map(|term| term.assignment().clone()),
        }
    }

    fn create_candidacy(&self, local: &LocalState) -> Candidacy {
        Candidacy {
            id: self.id,
            feed_rank: local.feed_rank,
            is_feed_ahead: local.is_feed_ahead,
            is_eligible: self.is_eligible(&local.process),
            is_impaired: self.is_impaired,
            is_shutting_down: local.process.is_shutting_down,
            is_serving: self.is_serving,
            is_active: self.is_active,
            rival_epoch: self.rival_epoch,
        }
    }

    fn create_own_report(&self, now: Time, local: &LocalState) -> Option<SealerReport> {
        let term = self.term.as_ref()?;
        let viewer_count =
            (self.table.count_viewers(now, term.recent_epochs())).saturating_add(self.viewer_count);
        Some(SealerReport {
            epoch: term.epoch(),
            replaced_epoch: term.replaced_epoch(),
            is_detached: self.trial_duration < self.damper.trial_duration()
                && local.has_media
                && !self.is_recounting(now)
                && (self.is_serving || viewer_count > 0),
            group_index: self.group_index,
            has_media: local.has_media,
            is_impaired: self.is_impaired,
            position: local.position,
            viewer_count: if self.is_recounting(now) {
                0
            } else {
                viewer_count
            },
        })
    }
}

/// Returns whether both sealers continue, because the stronger one's stream may not reach the other.
/// Within a group the splitters merge at once, and the viewers that move need the merged epoch.
fn is_merge_deferred(first: &SealerReport, second: &SealerReport) -> bool {
    first.group_index != second.group_index
        && std::cmp::min_by_key(first, second, |report| report.get_strength()).is_detached
}

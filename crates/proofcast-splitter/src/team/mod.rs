//! One team: who relays each chunk, whether it arrived, and what the members know of each other.
//!
//! A team knows nothing of other teams, sockets, keys, the store or failover. After each call its
//! owner drains [`Team::poll_output`].

mod block_plan;
mod bulletins;
mod deficit_monitor;
mod delivery_tracker;
mod dispatch;
mod failure_log;
mod liveness;
mod member;
mod mesh_budget;
mod mesh_log;
mod mesh_queue;
mod neighbor_graph;
mod output;
mod relay_planner;
mod relay_score;
mod roster_log;
mod stripe_plan;
#[cfg(test)]
mod tests;
mod turn_scheduler;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{
    DeliveryMode, MeshRole, Notice, Ping, RECEIPT_INTERVAL, Receipt, RosterState, Signal,
};
use proofcast_proto::{
    RenditionIndex, SealedBlock, SecretKey, SessionId, Slot, Time, TimerTable, millis,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub use self::block_plan::TeamLoad;
use self::deficit_monitor::DeficitMonitor;
use self::delivery_tracker::Evaluation;
use self::failure_log::{FailureLog, Reversal};
pub use self::liveness::{LIVENESS_CHECK_DURATION, compute_ping_interval};
pub use self::member::{MOVE_TIMEOUT, Member, Presence, SETTLING_TIME};
use self::neighbor_graph::NeighborGraph;
pub use self::output::{PingReply, TeamOutput, TeamSummary};
pub use self::relay_score::RelayScore;
use self::relay_score::TurnResult;
pub use self::roster_log::RosterDelta;
use self::roster_log::RosterLog;
use self::turn_scheduler::{TurnContext, TurnScheduler};
use crate::block_archive::BlockArchive;
use crate::config::TeamConfig;
use crate::load_budget::{LoadBudget, LoadState};

use crate::record::{MemberState, RelayState};
use crate::slot_map::SlotMap;
use crate::status::TeamStatus;
use crate::tick::TICK_INTERVAL;

/// How many members send receipts at a time, beside the monitors; twice as many in a team of one
/// slice. With 20% liars, the majority of a slice's sample lies in under one case in a thousand.
const REPORTERS_PER_SLICE: f64 = 24.0;

/// Fits three requests into [`LIVENESS_CHECK_DURATION`].
const PING_REQUEST_INTERVAL: Duration = millis(90);

/// Bursts to a smaller share of silent members cost less than the roster changes that stop them.
const OUTAGE_RATIO: f64 = 0.1;

/// Exceeds the time in which a live member whose connection closed answers the ping request.
const OFFLINE_DELAY: Duration = millis(200);

/// A turn is judged within this time, so a verdict this long after a common failure may still be part of it.
const VERDICT_DELAY: Duration = millis(500);

/// The part of the time in which a queue stands at the splitter that does not count as a member's silence.
/// It is below 1, so that a crashed member still times out.
const SILENCE_DISCOUNT_RATIO: f64 = 0.75;

pub struct Team {
    /// Its stream is that of `rendition`.
    config: TeamConfig,
    rendition: RenditionIndex,
    random: StdRng,
    members: SlotMap<Member>,
    roster: RosterLog,
    /// Never leaves this team, so a successor of the splitter announces its own.
    bulletin_key: SecretKey,
    /// As of the last plan.
    stream_kbps: f64,
    is_uplink_busy: bool,
    graph: NeighborGraph,
    turns: TurnScheduler,
    /// The neighbors of the members that were expelled since the last announcement.
    forger_neighbors: BTreeSet<Slot>,
    deficit_monitor: DeficitMonitor,
    failures: FailureLog,
    /// Of the queue at the splitter, as of the last tick.
    queue_delay: Duration,
    /// When a queue last stood at the splitter.
    congested_at: Option<Time>,
    common_failure_at: Option<Time>,
    /// When a mass failure last started a liveness check.
    mass_failure_checked_at: Option<Time>,
    timers: TimerTable<Timer>,
    counts: MemberCounts,

    last_visited_slot: Slot,
    outputs: VecDeque<TeamOutput>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Bulletin,
    PingRequest,
    LivenessCheckEnd,
    LivenessCheckResult,
}

/// As of the last plan.
#[derive(Default)]
struct MemberCounts {
    silent: usize,
    /// It is also counted at the result of a liveness check.
    absent: usize,
    demoted: usize,
}

impl Team {
    pub fn new(config: TeamConfig, seed: [u8; 32]) -> Self {
        let bulletin_key =
            SecretKey::from_bytes(&blake3::derive_key("proofcast 4 bulletin key", &seed));
        Self {
            config,
            rendition: RenditionIndex::LOWEST,
            random: StdRng::from_seed(seed),
            members: SlotMap::default(),
            roster: RosterLog::new(bulletin_key.public_key()),
            bulletin_key,
            stream_kbps: 0.0,
            is_uplink_busy: false,
            graph: NeighborGraph::default(),
            turns: TurnScheduler::default(),
            forger_neighbors: BTreeSet::new(),
            deficit_monitor: DeficitMonitor::default(),
            failures: FailureLog::default(),
            queue_delay: Duration::ZERO,
            congested_at: None,
            common_failure_at: None,
            mass_failure_checked_at: None,
            timers: TimerTable::default(),
            counts: MemberCounts::default(),

            last_visited_slot: Slot(0),
            outputs: VecDeque::new(),
        }
    }

    pub fn members(&self) -> &SlotMap<Member> {
        &self.members
    }

    pub fn rendition(&self) -> RenditionIndex {
        self.rendition
    }

    /// A team plays the rendition of its latest member. Only an empty team, or a standby's, changes it.
    pub fn set_rendition(&mut self, rendition: RenditionIndex) {
        if std::mem::replace(&mut self.rendition, rendition) != rendition {
            self.config.stream = self.config.stream.with_rendition(rendition);
            self.turns = TurnScheduler::default();
        }
    }

    pub fn roster(&self) -> &RosterLog {
        &self.roster
    }

    /// The member in `slot` has a new control stream, so it gets no deltas until its next snapshot.
    pub fn reset_roster(&mut self, slot: Slot) {
        self.roster.clear_cursor(slot);
    }

    pub fn poll_output(&mut self) -> Option<TeamOutput> {
        self.outputs.pop_front()
    }

    pub fn get_summary(&self) -> TeamSummary {
        let plan = self.turns.plan();

        TeamSummary {
            status: TeamStatus {
                relay_count: plan.relays.len(),
                demoted_count: self.counts.demoted,
                direct_count: if plan.mode == DeliveryMode::Direct {
                    self.members.len()
                } else {
                    0
                },
                mode: plan.mode,
                parity_ratio: plan.parity_ratio,
                shortfall_ratio: plan.shortfall_ratio,
                ..TeamStatus::default()
            },
            has_capacity_deficit: self.deficit_monitor.has_deficit(),
            absent_count: if self.members.len() < self.config.capacity {
                0
            } else {
                self.counts.absent
            },
            incomplete_block: self.turns.find_incomplete_block(),
        }
    }

    pub fn get_member_state(&self, slot: Slot) -> Option<MemberState> {
        Some(MemberState {
            waits_for_mesh: self.roster.queue().is_waiting(slot),
            ..self.members.get(slot)?.state()
        })
    }

    /// `waits_for_mesh` is that of a replicated state. Otherwise the queue decides.
    pub fn insert_member(&mut self, now: Time, slot: Slot, member: Member, waits_for_mesh: bool) {
        self.graph
            .set_profile(now, slot, member.create_node_profile(now));
        match waits_for_mesh {
            true => self.roster.queue_mut().enqueue_member(slot),
            false => self
                .roster
                .queue_mut()
                .insert_member(now, slot, member.is_bounded()),
        }
        self.roster
            .set_entry(slot, member.create_roster_entry(), &self.graph);
        self.members.insert(slot, member);
    }

    /// Treats the member in `slot` as one whom its teammates have long known, because they have moved together.
    pub fn settle_member(&mut self, now: Time, slot: Slot) {
        if let Some(member) = self.members.get_mut(slot) {
            member.backdate_entry(now);
            self.roster.skip_queue(slot);
        }
    }

    pub fn remove_member(&mut self, now: Time, slot: Slot, is_expelled: bool) -> Option<Member> {
        self.forger_neighbors
            .extend(self.graph.list_neighbors(slot).filter(|_| is_expelled));
        self.roster.remove_member(slot, &self.graph);
        self.update_graph(|graph| graph.remove_member(now, slot));
        self.turns.remove_member(slot);
        let member = self.members.remove(slot)?;
        if is_expelled {
            self.roster.mesh_mut().record_removal(member.peer_id());
        }
        self.counts.absent =
            (self.counts.absent).saturating_sub(member.liveness().is_absent(now).into());
        Some(member)
    }

    /// Starts delivery after a time in which no pings were passed in. Every member counts as silent
    /// until it is heard or presumed alive.
    pub fn start_delivery(&mut self, now: Time) {
        self.counts = MemberCounts::default();
        for member in self.members.values_mut() {
            member.record_presence(now, Presence::Silent);
        }
        // Otherwise the newcomers of a wave would end the mesh. The first plan corrects a wrong guess.
        if self.members.len() >= block_plan::MIN_MESH_SIZE {
            let newcomers = self
                .members
                .iter()
                .filter(|(_, member)| member.is_in_grace_period(now));
            self.roster
                .queue_mut()
                .resume_admission(now, newcomers.map(|(slot, _)| slot));
            self.turns.presume_mesh(&mut self.random);
        }
    }

    /// Forgets the outstanding turns, and what each member has been told.
    pub fn stop_delivery(&mut self) {
        self.turns.clear_dispatches();
        self.graph.clear_edges();
        self.roster.clear_cursors();
    }

    /// Gives the member in `slot` the score of its earlier session.
    pub fn restore_penalty(&mut self, now: Time, slot: Slot, score: RelayScore) {
        self.update_member(now, slot, |member| member.restore_penalty(score));
    }

    pub fn handle_presence(&mut self, now: Time, slot: Slot, presence: Presence) {
        if let Some(member) = self.members.get_mut(slot) {
            member.record_presence(now, presence);
        }
    }

    /// Takes what a member says of itself. `address` is proven, or `None` for the control connection.
    pub fn handle_ping(&mut self, now: Time, slot: Slot, address: Option<SocketAddr>, ping: &Ping) {
        let reporter_count = REPORTERS_PER_SLICE * f64::from(self.turns.plan().slice_count.max(2));
        let queue = self.roster.queue();
        let sample_probability =
            (reporter_count / (self.members.len() - queue.waiting_count()) as f64).min(1.0);
        // A newcomer would blame the relays that do not know it yet.
        if let Some(member) = (self.members.get_mut(slot)).filter(|_| queue.is_known(now, slot)) {
            member.update_sample(now, sample_probability, &mut self.random);
        }

        let can_follow = address.is_some() && ping.mesh_role != MeshRole::Partial;
        (self.roster.mesh_mut()).handle_position(slot, ping.mesh_position, can_follow);
        self.update_member(now, slot, |member| member.handle_ping(now, address, ping));
        if self.graph.count_neighbors(slot) == 0 {
            self.update_graph(|graph| graph.maintain_member(now, slot));
        }
    }

    /// Returns the session in `neighbor`, if it is a neighbor of the member in `slot`.
    pub fn find_neighbor(&self, slot: Slot, neighbor: Slot) -> Option<SessionId> {
        self.graph.get_quotas(slot, neighbor)?;
        Some(self.members.get(neighbor)?.session())
    }

    /// Replaces the `neighbors` that the member in `slot` cannot reach.
    pub fn handle_unreachable(&mut self, now: Time, slot: Slot, neighbors: &[Slot]) {
        // New edges would mend nothing and only add load. The member repeats its report.
        if self.was_congested(now) || self.common_failure_at > Some(now - VERDICT_DELAY) {
            return;
        }
        self.update_graph(|graph| {
            neighbors
                .iter()
                .for_each(|neighbor| graph.handle_unreachable(now, slot, *neighbor))
        });
    }

    /// The member is held to the ping interval in the reply from now on.
    pub fn create_ping_reply(&mut self, slot: Slot) -> Option<PingReply> {
        let ping_interval = compute_ping_interval(self.members.len());
        // A member that waits for the mesh requests the stream as soon as its neighbors have it.
        let mode = match self.roster.queue().is_waiting(slot) {
            true => DeliveryMode::Stripes,
            false => self.turns.plan().mode,
        };
        let has_routes = mode == DeliveryMode::Stripes || self.turns.needs_routes();
        let slot_count = self.members.slot_count() as u16 * u16::from(has_routes);
        let member = self.members.get_mut(slot)?;
        member.set_ping_interval(ping_interval);
        Some(PingReply {
            ping_interval,
            max_burst_delay: self.turns.get_max_burst_delay(&self.config),
            slot_count,
            relay_count: self.turns.plan().relays.len() as u16,
            is_sampled: member.is_sampled() && mode != DeliveryMode::Direct,
            mode,
        })
    }

    /// Returns whether the member is a reporter. Samples are drawn at pings, so one that stops pinging
    /// must not stay in a sample.
    pub fn handle_receipts(&mut self, now: Time, slot: Slot, receipts: &[Receipt]) -> bool {
        let reporter = (self.members.get_mut(slot))
            .filter(|member| member.is_sampled() && !member.liveness().is_silent(now));
        let is_reporter = reporter.is_some();
        if let Some(member) = reporter {
            member.record_receipts(now);
            self.turns.add_receipts(
                slot,
                receipts,
                now - (member.round_trip() + self.queue_delay),
            );
        }
        is_reporter
    }

    /// Returns the first roster notices after a join or a move. With `resume`, it may hold only differences.
    pub fn create_roster(
        &mut self,
        now: Time,
        slot: Slot,
        resume: Option<&RosterState>,
    ) -> Option<Vec<Notice>> {
        let member = self.members.get(slot)?;
        let (own_entry, is_bounded) = ((slot, member.nonce()), member.is_bounded());
        let resume = resume.filter(|resume| resume.own_entry == Some(own_entry));
        let claimed = resume.map_or(Vec::new(), |resume| {
            self.roster.list_claimed_neighbors(resume)
        });
        self.update_graph(|graph| graph.synchronize_member(now, slot, &claimed));
        Some(
            self.roster
                .create_snapshot(own_entry, is_bounded, resume, &self.graph),
        )
    }

    /// Returns a member whose roster delta must not wait for its visit.
    pub fn poll_urgent_member(&mut self, now: Time) -> Option<(Slot, SessionId)> {
        std::iter::from_fn(|| self.roster.poll_urgent_slot(now))
            .find_map(|slot| Some((slot, self.members.get(slot)?.session())))
    }

    pub fn poll_roster_delta(&mut self, now: Time, slot: Slot) -> Option<RosterDelta> {
        self.roster.poll_delta(now, slot, &self.graph)
    }

    /// Checks the liveness of the next slot's member, and returns it if it may get a roster delta.
    /// Silence before `resumed_at` does not count.
    pub fn visit_next_slot(&mut self, now: Time, resumed_at: Time) -> Option<(Slot, SessionId)> {
        let slot = self.members.get_next_slot(self.last_visited_slot);
        self.last_visited_slot = slot;
        let member = self.members.get(slot)?;
        let session = member.session();
        if member.liveness().has_timed_out(now, resumed_at) {
            self.outputs.push_back(TeamOutput::TimedOut(session));
            return None;
        }
        let profile = member.create_node_profile(now);
        let has_outage = self.counts.silent as f64 > self.members.len() as f64 * OUTAGE_RATIO;
        if has_outage && member.liveness().is_silent(now - OFFLINE_DELAY) {
            self.update_member(now, slot, Member::mark_offline);
        }
        self.update_graph(|graph| {
            graph.set_profile(now, slot, profile);
            graph.maintain_member(now, slot);
        });
        (self.roster.is_delta_allowed(now, slot)).then_some((slot, session))
    }

    /// Asks every member for a ping. Those that send none count as absent.
    /// It takes up to four datagrams for each, so it is skipped while the uplink is busy.
    pub fn start_liveness_check(&mut self, now: Time) {
        if !self.is_uplink_busy {
            self.check_liveness(now);
        }
    }

    fn check_liveness(&mut self, now: Time) {
        for member in self.members.values_mut() {
            member.record_presence(now, Presence::PingRequested);
        }
        let end = now + LIVENESS_CHECK_DURATION - PING_REQUEST_INTERVAL / 2;
        self.timers.set_deadline(Timer::LivenessCheckEnd, end);
        self.timers
            .set_deadline(Timer::LivenessCheckResult, now + LIVENESS_CHECK_DURATION);
        self.request_pings(now);
    }

    /// Runs the timers, demotes the relays that failed, and sends their chunks through others.
    pub fn handle_tick(&mut self, now: Time, blocks: &BlockArchive, budget: &mut LoadBudget) {
        self.queue_delay = budget.get_queue_delay();
        if budget.state() == LoadState::Congested {
            self.congested_at = Some(now);
            let duration = TICK_INTERVAL.mul_f64(SILENCE_DISCOUNT_RATIO);
            (self.members.values_mut()).for_each(|member| member.discount_silence(now, duration));
        }
        if self.timers.poll_expired(Timer::LivenessCheckEnd, now) {
            self.timers.stop_timer(Timer::PingRequest);
        } else if self.timers.is_expired(Timer::PingRequest, now) {
            self.request_pings(now);
        }
        if self.timers.poll_expired(Timer::LivenessCheckResult, now) {
            self.counts.absent = (self.members.values())
                .filter(|member| member.liveness().is_absent(now))
                .count();
            self.silence_absent_members(now);
        }
        self.publish_bulletins(now);
        for evaluation in self
            .turns
            .evaluate_blocks(now, self.queue_delay, &self.graph)
        {
            self.score_relays(now, &evaluation);
            let block = (blocks.get_block(evaluation.block))
                .filter(|_| self.config.delivery.experiments.redispatch);
            for outcome in evaluation.slices {
                if let Some(block) = block.filter(|_| !outcome.missing_contents.is_empty()) {
                    self.schedule_turns(now, |turns, context, random| {
                        turns.update_plan(context, random);
                        turns.redispatch_contents(context, block, outcome, budget);
                    });
                }
            }
        }
        // A full team's pings would take seconds to show which of the relays are offline.
        if self.turns.has_mass_failure()
            && !self.was_congested(now)
            && self.mass_failure_checked_at < Some(now - liveness::MAX_PING_INTERVAL)
            && self.have_reporters_stopped(now)
        {
            self.mass_failure_checked_at = Some(now);
            self.check_liveness(now);
        }
    }

    /// Plans the block that [`Self::dispatch_block`] is passed next.
    pub fn plan_block(&mut self, now: Time, load: TeamLoad) {
        self.counts = MemberCounts::default();
        for member in self.members.values() {
            self.counts.silent += usize::from(member.liveness().is_silent(now));
            self.counts.absent += usize::from(member.liveness().is_absent(now));
            self.counts.demoted += usize::from(member.state().relay_state == RelayState::Demoted);
        }
        self.stream_kbps = load.stream_kbps;
        self.turns.set_load(now, load);
        self.roster.set_load(now, load);
        self.is_uplink_busy =
            load.control_backlog > block_plan::MAX_IDLE_BACKLOG || self.was_congested(now);
        self.graph.set_uplink_busy(self.is_uplink_busy);
        self.schedule_turns(now, |turns, context, random| {
            turns.update_plan(context, random)
        });
        let is_mesh_running = self.turns.plan().mode == DeliveryMode::Mesh;
        for slot in self.roster.admit_newcomers(now, is_mesh_running) {
            self.report_state(slot);
        }
    }

    pub fn dispatch_block(&mut self, now: Time, block: &SealedBlock) {
        let has_deficit = self.turns.plan().shortfall_ratio > 0.0;
        if self.deficit_monitor.record_sample(now, has_deficit) {
            self.outputs
                .push_back(TeamOutput::CapacityChanged { has_deficit });
        }
        self.schedule_turns(now, |turns, context, _| {
            turns.dispatch_block(context, block)
        });
    }

    fn schedule_turns(
        &mut self,
        now: Time,
        schedule: impl FnOnce(&mut TurnScheduler, &mut TurnContext, &mut StdRng),
    ) {
        let mut context = TurnContext {
            now,
            config: &self.config,
            graph: &self.graph,
            roster: &self.roster,
            members: &mut self.members,
            outputs: &mut self.outputs,
        };
        schedule(&mut self.turns, &mut context, &mut self.random);
    }

    /// Applies `update`, and passes the edges that it changed on to the roster.
    fn update_graph(&mut self, update: impl FnOnce(&mut NeighborGraph)) {
        update(&mut self.graph);
        for change in self.graph.take_changes() {
            self.roster.record_edge_change(change);
        }
    }

    /// Applies `update`, and passes what it changed on to the roster and to the owner.
    fn update_member(&mut self, now: Time, slot: Slot, update: impl FnOnce(&mut Member)) {
        let Some(member) = self.members.get_mut(slot) else {
            return;
        };
        let (previous_state, previous_entry) = (member.state(), member.create_roster_entry());
        update(member);
        if member.create_roster_entry() != previous_entry {
            member.renew_revision(&mut self.random);
            self.roster
                .set_entry(slot, member.create_roster_entry(), &self.graph);
        }
        let (state, profile) = (member.state(), member.create_node_profile(now));
        self.update_graph(|graph| graph.set_profile(now, slot, profile));
        if state != previous_state {
            self.report_state(slot);
        }
    }

    fn report_state(&mut self, slot: Slot) {
        if let Some(state) = self.get_member_state(slot) {
            let session = self.members[slot].session();
            self.outputs
                .push_back(TeamOutput::StateChanged { session, state });
        }
    }

    fn request_pings(&mut self, now: Time) {
        self.timers
            .set_deadline(Timer::PingRequest, now + PING_REQUEST_INTERVAL);
        let members = self
            .members
            .values()
            .filter(|member| member.liveness().is_ping_requested());
        self.outputs
            .extend(members.map(|member| TeamOutput::Signal {
                session: member.session(),
                signal: Signal::PingRequest,
            }));
    }

    /// Returns whether many reporters have stopped their receipts. Withholders and partitions fail turns without that.
    fn have_reporters_stopped(&self, now: Time) -> bool {
        let reporters = self.members.values().filter(|member| member.is_sampled());
        let silences = reporters.filter_map(|member| Some(now - member.reported_at()?));
        let silences =
            Vec::from_iter(silences.filter(|silence| *silence < liveness::MAX_PING_INTERVAL));
        let stopped = silences
            .iter()
            .filter(|silence| **silence > RECEIPT_INTERVAL * 5 / 2);
        stopped.count() * 4 > silences.len()
    }

    /// Stops the turns of the members that have failed the liveness check of a mass failure, and the bursts to them.
    fn silence_absent_members(&mut self, now: Time) {
        // If nearly nobody answers, the splitter's own link has failed.
        let is_own_failure =
            self.was_congested(now) || self.counts.absent * 4 > self.members.len() * 3;
        if is_own_failure || self.mass_failure_checked_at < Some(now - LIVENESS_CHECK_DURATION * 2)
        {
            return;
        }
        let absent = self.members.iter().filter(|(_, member)| {
            member.liveness().is_absent(now) && member.round_trip() * 2 < LIVENESS_CHECK_DURATION
        });
        let slots = Vec::from_iter(absent.map(|(slot, _)| slot));
        let has_outage = slots.len() as f64 > self.members.len() as f64 * OUTAGE_RATIO;
        for slot in slots.into_iter().filter(|_| has_outage) {
            self.update_member(now, slot, |member| {
                // Its silence began with the check, and must outlast a discount for congestion.
                member.record_presence(now - OFFLINE_DELAY, Presence::Silent);
                member.mark_offline();
            });
        }
    }

    fn was_congested(&self, now: Time) -> bool {
        self.congested_at > Some(now - VERDICT_DELAY)
    }

    /// Returns whether the failures in `evaluation` are nobody's fault. If so, takes back the penalties
    /// for the earlier ones that had the same cause.
    fn excuse_failures(&mut self, now: Time, evaluation: &Evaluation) -> bool {
        if self.was_congested(now) {
            return true;
        }
        let mut has_failures = false;
        for &(slot, session, result) in &evaluation.relays {
            match self
                .members
                .get(slot)
                .filter(|member| member.session() == session)
            {
                Some(member) if result != TurnResult::Delivered => {
                    let score = member.score().clone();
                    (self.failures).record_failure(
                        now,
                        Reversal {
                            slot,
                            session,
                            score,
                        },
                    );
                    has_failures = true;
                }
                Some(_) => self.failures.record_delivery(now, slot),
                None => {}
            }
        }
        let relay_count = self.turns.plan().relays.len() + self.counts.demoted;
        let Some(reversals) = has_failures
            .then(|| (self.failures).detect_common_failure(self.members.len(), relay_count))
            .flatten()
        else {
            return false;
        };
        self.common_failure_at = Some(now);
        for Reversal {
            slot,
            session,
            score,
        } in reversals
        {
            self.update_member(now, slot, |member| {
                if member.session() == session {
                    member.set_score(score);
                }
            });
        }
        true
    }

    fn score_relays(&mut self, now: Time, evaluation: &Evaluation) {
        let is_excused = self.excuse_failures(now, evaluation);
        for (turn, outcome) in evaluation.slices.iter().flat_map(|slice| &slice.turns) {
            if let Some(member) = self.members.get_mut(turn.slot)
                && member.session() == turn.session
            {
                let miss_ratio =
                    (!turn.is_in_grace_period && !is_excused).then_some(outcome.miss_ratio);
                member.record_turn(evaluation.block, outcome.was_delivered, miss_ratio);
            }
        }

        let demotes = self.config.delivery.experiments.demotion;
        for &(slot, session, result) in &evaluation.relays {
            if is_excused && result != TurnResult::Delivered {
                continue;
            }
            let result = if demotes {
                result
            } else {
                TurnResult::Delivered
            };
            let mut demoted_peer = None;
            self.update_member(now, slot, |member| {
                if member.session() == session && member.record_result(now, result) {
                    demoted_peer = Some(member.peer_id());
                }
            });
            self.outputs.extend(demoted_peer.map(TeamOutput::Demoted));
        }
    }
}

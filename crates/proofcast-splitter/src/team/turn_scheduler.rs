//! Turns a team's plan into turns, and sends what the team lacks through other relays.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::rate_limit::compute_send_duration;
use proofcast_proto::wire::{
    CHUNK_WIRE_SIZE, DeliveryMode, MAX_RECEIPT_QUEUE_DELAY, Receipt, Scope, Slice,
};
use proofcast_proto::{BlockId, Content, ContentSet, SealedBlock, Slot, Time, millis};
use rand::Rng;

use super::block_plan::{BlockPlan, MAX_IDLE_BACKLOG, PlanInput, TeamLoad, plan_block};
use super::delivery_tracker::{DeliveryTracker, Evaluation};
use super::dispatch::{Assignment, Dispatch, SliceOutcome};
use super::member::{BURST_ALLOWANCE, Member};
use super::neighbor_graph::NeighborGraph;
use super::output::TeamOutput;
use super::relay_planner::RelayPlanner;
use super::roster_log::RosterLog;
use super::stripe_plan::ROUTING_DURATION;
use crate::config::TeamConfig;
use crate::load_budget::{LoadBudget, LoadState};

use crate::slot_map::SlotMap;

/// From the end of a burst to its last arrival, plus the path from the splitter to the relay.
const PATH_ALLOWANCE: Duration = millis(100);

/// The backlog of the load budget up to which a redispatch is granted. It exceeds that for one member's
/// request, because a redispatch serves the whole team.
const MAX_REDISPATCH_BACKLOG: Duration = millis(600);

/// A team in which more turns fail may lack uplink, so its redispatches are not pushed.
const MAX_HEALTHY_LOSS_RATIO: f64 = 0.1;

#[derive(Default)]
pub struct TurnScheduler {
    planner: RelayPlanner,
    tracker: DeliveryTracker,
    /// As of the last block.
    load: TeamLoad,
    /// When the turns so far have left the splitter, at the team's share of its uplink.
    sent_until: Time,
    /// Since when the running mesh has lacked the members or the uplinks that it needs.
    mesh_deficit_since: Option<Time>,
}

/// The parts of a team that one call reads or charges.
pub struct TurnContext<'a> {
    pub now: Time,
    pub config: &'a TeamConfig,
    pub graph: &'a NeighborGraph,
    pub roster: &'a RosterLog,
    pub members: &'a mut SlotMap<Member>,
    pub outputs: &'a mut VecDeque<TeamOutput>,
}

impl TurnScheduler {
    pub fn plan(&self) -> &BlockPlan {
        self.planner.plan()
    }

    /// Returns whether the team has stripes, or is about to change to them.
    pub fn needs_routes(&self) -> bool {
        self.plan().mode == DeliveryMode::Stripes || self.mesh_deficit_since.is_some()
    }

    pub fn has_mass_failure(&self) -> bool {
        self.tracker.has_mass_failure()
    }

    /// Returns how long after a block's seal its bursts are late.
    pub fn get_max_burst_delay(&self, config: &TeamConfig) -> Duration {
        (self.plan().longest_burst
            + self.plan().forwarding_duration
            + PATH_ALLOWANCE
            + BURST_ALLOWANCE)
            .min(config.delivery.parameters().play_deadline() / 2)
    }

    pub fn find_incomplete_block(&self) -> Option<BlockId> {
        self.tracker.find_incomplete_block()
    }

    pub fn set_load(&mut self, now: Time, load: TeamLoad) {
        // Other traffic takes up to half of an uplink that is this busy.
        (self.load, self.sent_until) = (load, now + load.turn_backlog * 2);
    }

    pub fn remove_member(&mut self, slot: Slot) {
        self.planner.remove_member(slot);
    }

    /// Plans the next block like one of a running mesh.
    pub fn presume_mesh(&mut self, random: &mut impl Rng) {
        let plan = BlockPlan {
            mode: DeliveryMode::Mesh,
            ..BlockPlan::default()
        };
        self.planner.set_plan(plan, random);
    }

    pub fn clear_dispatches(&mut self) {
        self.tracker.clear_dispatches();
    }

    pub fn add_receipts(&mut self, slot: Slot, receipts: &[Receipt], covered_until: Time) {
        self.tracker.add_receipts(slot, receipts, covered_until);
    }

    /// Pass each outcome to [`Self::redispatch_contents`] before the next call.
    /// The turns and the receipts wait for `queue_delay` at the splitter.
    pub fn evaluate_blocks(
        &mut self,
        now: Time,
        queue_delay: Duration,
        graph: &NeighborGraph,
    ) -> Vec<Evaluation> {
        self.tracker.remove_finished(now);
        self.tracker.evaluate_blocks(
            now - queue_delay,
            self.planner.plan().median_round_trip,
            graph,
        )
    }

    pub fn update_plan(&mut self, context: &TurnContext, random: &mut impl Rng) {
        let previous = self.planner.plan();
        let profiles = Vec::from_iter(context.members.iter().map(|(slot, member)| {
            member.create_profile(
                context.now,
                slot,
                context.graph.count_neighbors(slot),
                context.roster.is_lagging(slot),
            )
        }));
        let input = PlanInput {
            members: &profiles,
            config: &context.config.delivery,
            stream_kbps: self.load.stream_kbps,
            max_copy_count: self.load.get_max_copy_count(),
            max_direct_count: self.load.get_max_direct_count(),
            loss_ratio: self.tracker.loss_ratio(),
            is_loss_measured: self.tracker.is_loss_measured(),
            is_overloaded: self.load.spare_load.state != LoadState::Normal,
            previous_mode: previous.mode,
            awaits_routes: false,
        };
        // A running mesh leaves out the newcomers that cannot serve it yet, so that they cannot end it.
        let settled = Vec::from_iter(profiles.iter().copied().filter(|profile| {
            (profile.is_in_mesh && !profile.is_in_grace_period)
                || !(context.roster.queue()).is_newcomer(context.now, profile.slot)
        }));
        let plan_mesh = |awaits_routes| {
            let plan = plan_block(PlanInput {
                members: &settled,
                awaits_routes,
                ..input
            });
            Some(plan).filter(|plan| plan.mode == DeliveryMode::Mesh)
        };
        let is_mesh = previous.mode == DeliveryMode::Mesh;
        let mut plan = (is_mesh && settled.len() < profiles.len())
            .then(|| plan_mesh(false))
            .flatten()
            .unwrap_or_else(|| plan_block(input));
        // A mesh without relays has only been presumed.
        if is_mesh && !previous.relays.is_empty() && plan.mode == DeliveryMode::Stripes {
            // After a mass failure the mesh has no uplink for its backlog, and requests find whoever has.
            if context.now - *self.mesh_deficit_since.get_or_insert(context.now) < ROUTING_DURATION
                && !self.tracker.has_mass_failure()
            {
                plan = plan_mesh(true).unwrap_or(plan);
            }
        } else {
            self.mesh_deficit_since = None;
        }
        self.planner.set_plan(plan, random);
    }

    pub fn dispatch_block(&mut self, context: &mut TurnContext, block: &SealedBlock) {
        let (plan, delivery) = (self.planner.plan(), &context.config.delivery);
        // These turns would arrive too late, delay the next block's, and get their relays demoted.
        if self.load.turn_backlog > delivery.parameters().play_deadline() / 4 {
            return;
        }
        let (probe_chunk_count, data_count) = (plan.count_probe_chunks(), block.data_count());
        // Turns that exceed the uplink give up half of their parity first.
        let parity_count = plan.count_parity_chunks(delivery, data_count)
            / if self.is_backlogged(context.config) {
                2
            } else {
                1
            };
        // A probe carries one of the listed chunks that the team does not send.
        let max_count = block.chunks.len()
            - probe_chunk_count
                .min(block.chunks.len() - data_count)
                .min(1);
        let sent_count = (data_count + parity_count).min(max_count);
        let mut contents = ContentSet::from_block(sent_count);
        if delivery.experiments.omits_manifests && sent_count > 0 {
            contents -= ContentSet::MANIFEST;
        }
        let (scope, count) = match plan.mode {
            DeliveryMode::Direct => return push_contents(context, block, contents),
            DeliveryMode::Mesh => (Scope::Mesh, plan.slice_count),
            DeliveryMode::Stripes => (Scope::Stripe, 1),
        };
        let slices = (0..count).map(|index| Slice {
            scope,
            index,
            count,
        });
        let expires_at = context.now + delivery.parameters().get_receipt_window();
        let reserve_end = (sent_count + plan.reserve_count).min(block.chunks.len());
        let dispatch = Dispatch::new(
            block.header.block,
            expires_at,
            slices.clone(),
            reserve_end - data_count,
        );
        self.tracker.add_dispatch(dispatch);
        if scope == Scope::Stripe {
            self.assign_stripes(context, block, contents, scope, &[]);
            let reserve = ContentSet::from_range(sent_count..reserve_end);
            return self.assign_stripes(context, block, reserve, Scope::Neighbors, &[]);
        }
        self.assign_bursts(context, block, contents, slices.clone());
        for content in block.chunks[sent_count..].iter().take(probe_chunk_count) {
            for slice in slices.clone() {
                if let Some(slot) = self.planner.take_probe() {
                    self.send_turn(context, slot, std::slice::from_ref(content), slice);
                }
            }
        }
    }

    pub fn redispatch_contents(
        &mut self,
        context: &mut TurnContext,
        block: &SealedBlock,
        outcome: SliceOutcome,
        budget: &mut LoadBudget,
    ) {
        let SliceOutcome {
            slice,
            missing_contents,
            is_repeated,
            cut_off_reporters,
            split_contents,
            ..
        } = outcome;
        // What has failed once must not take the uplink from members that have no other source.
        if is_repeated && self.load.reserved_kbps > 0.0 && self.load.backlog > MAX_IDLE_BACKLOG {
            return;
        }
        // More turns would only lengthen the queue that has made these late.
        if self.is_backlogged(context.config)
            || budget.get_queue_delay() > MAX_RECEIPT_QUEUE_DELAY
            || budget.get_backlog(context.now) > MAX_REDISPATCH_BACKLOG
        {
            return;
        }
        let chunk_count = missing_contents.len();
        context
            .outputs
            .push_back(TeamOutput::Redispatched { chunk_count });
        let output_count = context.outputs.len();
        if self.planner.plan().mode == DeliveryMode::Direct {
            // The team has shrunk since the block's turns, and has no relays any more.
            push_contents(context, block, missing_contents);
        } else if slice.scope == Scope::Stripe {
            // Pushes also go to the members that have these chunks, and so would deepen a shortage of uplink.
            let is_healthy = !is_repeated
                && self.tracker.is_loss_measured()
                && self.tracker.loss_ratio() < MAX_HEALTHY_LOSS_RATIO;
            let scope = if is_healthy {
                Scope::Stripe
            } else {
                Scope::Neighbors
            };
            let slice = Slice {
                scope: Scope::Neighbors,
                ..slice
            };
            let contents = missing_contents
                - self.assign_split_contents(context, block, &split_contents, slice);
            self.assign_stripes(context, block, contents, scope, &cut_off_reporters);
        } else {
            // The relays that have delivered since the seal are not part of whatever failed.
            self.planner.prefer_relays(chunk_count / 2, |slot| {
                (context.members.get(slot))
                    .is_some_and(|member| member.has_delivered_since(block.header.block))
            });
            let sent = self.assign_split_contents(context, block, &split_contents, slice);
            self.assign_bursts(
                context,
                block,
                missing_contents - sent,
                std::iter::once(slice),
            );
        }
        budget.grant_packets(context.now, context.outputs.len() - output_count);
    }

    /// Returns whether earlier turns occupy the splitter's uplink for more than one block interval.
    fn is_backlogged(&self, config: &TeamConfig) -> bool {
        self.load.turn_backlog > config.delivery.parameters().block_interval()
    }

    /// Gives what each side of a partition lacks to the relays on that side. Returns the contents that had one.
    fn assign_split_contents(
        &mut self,
        context: &mut TurnContext,
        block: &SealedBlock,
        split_contents: &[(ContentSet, Vec<Slot>)],
        slice: Slice,
    ) -> ContentSet {
        let relays = Vec::from_iter(self.planner.plan().relays.iter().map(|(slot, _)| *slot));
        let turns = (split_contents.iter())
            .flat_map(|(contents, slots)| contents.iter().map(move |index| (index, slots)));
        let contents = turns.filter_map(|(index, slots)| {
            let candidates = slots.iter().filter(|slot| relays.contains(slot));
            let slot = *candidates
                .min_by_key(|slot| context.members.get(**slot).map(Member::busy_until))?;
            let turn = block.create_content(context.config.stream, index);
            self.send_turn(context, slot, &[turn], slice);
            Some(index)
        });
        contents.collect()
    }

    /// Gives each content for each slice to the next relay.
    fn assign_bursts(
        &mut self,
        context: &mut TurnContext,
        block: &SealedBlock,
        contents: ContentSet,
        slices: impl Iterator<Item = Slice> + Clone,
    ) {
        let config = context.config;
        let manifests = (0..config.delivery.manifest_copy_count as usize)
            .filter(|_| contents.has_manifest())
            .map(|copy_index| block.create_manifest_content(config.stream, copy_index));
        for content in manifests.chain(
            contents
                .iter()
                .flatten()
                .map(|index| block.chunks[index].clone()),
        ) {
            for slice in slices.clone() {
                if let Some(slot) = self.planner.take_turn() {
                    self.send_turn(context, slot, std::slice::from_ref(&content), slice);
                }
            }
        }
    }

    /// Gives each chunk of `contents` to the next relays, and the first of those the manifest too.
    ///
    /// A chunk that one of `cut_off_reporters` lacks goes to that one instead, because no relay reaches it.
    fn assign_stripes(
        &mut self,
        context: &mut TurnContext,
        block: &SealedBlock,
        contents: ContentSet,
        scope: Scope,
        cut_off_reporters: &[(Slot, ContentSet)],
    ) {
        let (copy_count, manifest_count) = match contents.has_manifest() {
            true => (
                context.config.delivery.manifest_copy_count as usize,
                self.planner.plan().manifest_count,
            ),
            false => (0, 0),
        };
        let manifest_count = manifest_count * usize::from(!self.is_backlogged(context.config));
        let chunks = Vec::from_iter(contents.iter().flatten().map(|index| &block.chunks[index]));
        let slice = Slice {
            scope,
            index: 0,
            count: 1,
        };
        for index in 0..chunks.len().max(copy_count) {
            let manifest = (index < manifest_count.max(copy_count))
                .then(|| block.create_manifest_content(context.config.stream, index));
            let turn = Vec::from_iter(
                manifest
                    .into_iter()
                    .chain(chunks.get(index).copied().cloned()),
            );
            let rotation = block.header.block.sequence() as usize + index;
            let slot = (self.select_reporter(context, cut_off_reporters, &turn, rotation))
                .or_else(|| self.planner.take_turn());
            if let Some(slot) = slot {
                self.send_turn(context, slot, &turn, slice);
            }
        }
    }

    /// Returns in rotation one of the `reporters` that lack the last of `contents` and claim the uplink for a stream.
    fn select_reporter(
        &self,
        context: &TurnContext,
        reporters: &[(Slot, ContentSet)],
        contents: &[Content],
        rotation: usize,
    ) -> Option<Slot> {
        let last = contents.last()?;
        let last = ContentSet::from_content(last.kind(), last.number());
        let can_relay = |member: &Member| {
            member.state().uplink_kbps >= Some(self.load.stream_kbps as u32)
                && member
                    .create_roster_entry()
                    .is_some_and(|entry| !entry.is_receive_only)
        };
        let candidates = Vec::from_iter(reporters.iter().filter(|(slot, held)| {
            !held.intersects(last) && context.members.get(*slot).is_some_and(can_relay)
        }));
        Some(candidates[rotation.checked_rem(candidates.len())?].0)
    }

    /// `contents` is one content, or the manifest and one chunk.
    fn send_turn(
        &mut self,
        context: &mut TurnContext,
        slot: Slot,
        contents: &[Content],
        slice: Slice,
    ) {
        let (Some(member), Some(last)) = (context.members.get_mut(slot), contents.last()) else {
            return;
        };
        let (session, kind) = (member.session(), last.kind());
        let recipient_count = match slice.scope {
            Scope::Mesh => self.planner.plan().burst_size,
            Scope::Stripe | Scope::Neighbors => context.graph.count_neighbors(slot),
        };
        let send_duration = compute_send_duration(
            contents.len() * CHUNK_WIRE_SIZE,
            self.load.uplink_kbps as u32,
        );
        self.sent_until = self.sent_until.clamp(
            context.now,
            context.now + context.config.delivery.parameters().play_deadline(),
        ) + send_duration;
        // A turn that is due after the receipt window would never be judged.
        let max_round_trip = self.planner.plan().median_round_trip
            + context.config.delivery.parameters().get_receipt_window() / 4;
        let indices = contents.iter().filter(|content| content.kind() == kind);
        let assignment = Assignment {
            slot,
            session,
            kind,
            index_mask: indices.map(|content| 1 << content.number().index()).sum(),
            slice,
            due_at: member.schedule_burst(
                self.sent_until,
                recipient_count * contents.len(),
                max_round_trip,
            ) + self.planner.plan().forwarding_duration / 2,
            is_in_grace_period: member.is_in_grace_period(context.now),
            reaches_only_neighbors: match slice.scope {
                Scope::Mesh => false,
                Scope::Stripe => context.now - member.entered_team_at() < ROUTING_DURATION,
                Scope::Neighbors => true,
            },
        };
        self.tracker
            .add_assignment(last.number().block(), assignment);
        (context.outputs).extend(
            contents
                .iter()
                .map(|content| TeamOutput::Turn(session, content.clone(), slice)),
        );
    }
}

/// Sends `contents` of `block` to every reachable member.
fn push_contents(context: &mut TurnContext, block: &SealedBlock, contents: ContentSet) {
    for index in contents.iter() {
        let content = block.create_content(context.config.stream, index);
        let members = context
            .members
            .values()
            .filter(|member| member.is_reachable(context.now));
        context
            .outputs
            .extend(members.map(|member| TeamOutput::Direct {
                session: member.session(),
                content: content.clone(),
            }));
    }
}

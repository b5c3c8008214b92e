//! Chooses a team's relays, their weights and the parity for one block. [`plan_block`] is pure.

use std::time::Duration;

use proofcast_proto::rate_limit::{INITIAL_UPLINK_KBPS, compute_send_duration};
use proofcast_proto::wire::{CHUNK_WIRE_SIZE, DeliveryMode};
use proofcast_proto::{Slot, millis};

use super::stripe_plan::plan_stripes;
use crate::delivery_config::DeliveryConfig;
use crate::experiments::Schedule;
use crate::load_budget::SpareLoad;
use crate::record::RelayState;
use proofcast_cluster::MAX_PARITY_RATIO;

/// In a smaller team one relay carries too much of a block for parity to cover its loss.
pub const MIN_MESH_SIZE: usize = 8;

/// A mesh needs this share of the team's members, so that 20% attackers are at most a third of it.
pub const MIN_MESH_RATIO: f64 = 0.6;

/// A mesh needs relays whose uplinks add up to this multiple of its need. With less, bursts queue
/// behind each other, while requests go to whoever has uplink to spare.
const MIN_CAPACITY_FACTOR: f64 = 1.7;

/// A team returns from stripes to the mesh once it exceeds both minima by this factor.
const MESH_RETURN_MARGIN: f64 = 1.15;

/// A mesh is kept down to this part of both minima while its members find their routes, and by an overloaded
/// splitter, because a change of mode costs traffic.
const HELD_MESH_MARGIN: f64 = 0.6;

/// The part of a team's share of the splitter's uplink that its turns may take.
const MAX_TURN_UPLINK_RATIO: f64 = 0.65;

/// The part of that share that is kept for turns that the team does not need yet.
const MAX_ASSURED_UPLINK_RATIO: f64 = 0.4;

/// With a longer backlog when a block is planned, the uplink has no room for optional traffic.
pub const MAX_IDLE_BACKLOG: Duration = millis(20);

/// Wire bytes per stream byte: headers, manifests and parity.
pub const TRAFFIC_FACTOR: f64 = 1.25;

/// The same for one copy with all its parity.
const MAX_TRAFFIC_FACTOR: f64 = 1.45;

/// The copies that cover a mesh of two slices, or stripes with a manifest in every turn.
const ASSURED_COPY_COUNT: usize = 2;

/// Relays are added until their uplinks add up to this multiple of the team's need, so that bursts
/// rarely queue behind each other.
pub const TARGET_CAPACITY_FACTOR: f64 = 2.2;

/// Toward that sum, an uplink counts as at most this many members' need. So the best-connected
/// fifth of a team holds under half of the turns wherever the others can carry the rest.
const MAX_CAPPED_CONTRIBUTION: f64 = 5.0;

/// A claimed uplink counts as at most this many members' need.
const MAX_CLAIM_FACTOR: f64 = 12.0;

/// A relay's claim halves with every 4% of the reporters that miss its turns beyond the team's median.
const MISS_RATE_EXPONENT: i32 = 16;

/// Leaves a relay enough turns to restore its score, and a team on weak uplinks its capacity.
const MIN_CLAIM_FACTOR: f64 = 0.5;

/// With a smaller share of relays, the best-connected attackers would carry most of the stream.
const MIN_RELAY_RATIO: f64 = 0.4;

/// A member whose burst takes more than this multiple of the budget never relays to the mesh.
const MAX_BURST_BUDGET_FACTOR: f64 = 1.75;

/// The excess over this round trip counts as part of a burst.
pub const TYPICAL_ROUND_TRIP: Duration = millis(100);

/// Parity beyond the typical member's loss, for members that lose more.
const BASE_PARITY_RATIO: f64 = 0.03;

/// The share of unproven members' turns that is assumed to fail.
const UNPROVEN_LOSS_RATIO: f64 = 0.25;

/// One more chunk of a block carries probes for every this many members that wait for one.
const PROBE_BACKLOG_PER_CHUNK: usize = 24;
const MAX_PROBE_CHUNK_COUNT: usize = 4;

/// Everything that a plan depends on.
#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    pub members: &'a [RelayProfile],
    pub config: &'a DeliveryConfig,
    pub stream_kbps: f64,
    /// How many copies of the stream the splitter's uplink can carry for the team.
    pub max_copy_count: usize,
    /// How many copies of the stream, direct or as turns, displace no member that the splitter serves already.
    pub max_direct_count: usize,
    pub previous_mode: DeliveryMode,
    /// The share of a block's bursts that a typical member misses.
    pub loss_ratio: f64,
    pub is_loss_measured: bool,
    /// Whether the splitter's load budget is reduced. The plan then adds no turns.
    pub is_overloaded: bool,
    /// Whether the members have not had the time to find the routes for stripes.
    pub awaits_routes: bool,
}

/// The stream, and one team's share of the splitter's uplink.
#[derive(Clone, Copy, Default)]
pub struct TeamLoad {
    pub stream_kbps: f64,
    pub uplink_kbps: f64,
    /// The part of `uplink_kbps` that serves members who have no other source.
    pub reserved_kbps: f64,
    /// How long earlier turns still occupy the splitter's uplink.
    pub turn_backlog: Duration,
    /// The same for all queued traffic but the fallback.
    pub control_backlog: Duration,
    /// The same for all queued traffic.
    pub backlog: Duration,
    /// The team's share of what the members' requests leave.
    pub spare_load: SpareLoad,
}

/// One member at the time of planning.
#[derive(Clone, Copy, Debug)]
pub struct RelayProfile {
    pub slot: Slot,
    /// `None` until the member has measured it.
    pub uplink_kbps: Option<u32>,
    pub round_trip: Duration,
    pub state: RelayState,
    /// The share of reporters that have missed its recent turns.
    pub miss_rate: f64,
    /// Whether it has a proven address and is not silent.
    pub is_reachable: bool,
    /// Whether it is reachable, holds the whole mesh, and reaches most of it.
    pub is_in_mesh: bool,
    /// False if its downlink is too narrow for bursts.
    pub accepts_bursts: bool,
    pub neighbor_count: usize,

    pub is_redirected: bool,
    pub is_in_grace_period: bool,
    /// How long it has been in the team.
    pub age: Duration,
    /// Whether it is unproven, or its demotion has ended.
    pub awaits_probe: bool,
    /// Whether it may get a probe although the team does not need its uplink.
    pub is_probe_due: bool,
}

/// How one block is spread through one team.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BlockPlan {
    pub mode: DeliveryMode,
    /// The count of slices that the recipients of a burst are divided into.
    pub slice_count: u8,
    /// The members in one slice.
    pub burst_size: usize,
    /// Each with its weight, to which its share of the turns is proportional.
    pub relays: Vec<(Slot, f64)>,
    /// Members that may get a chunk beyond the needed parity, to prove themselves.
    pub probe_slots: Vec<Slot>,
    pub parity_ratio: f64,
    /// The share of the team's need that its uplinks cannot carry.
    pub shortfall_ratio: f64,

    pub longest_burst: Duration,
    /// How long the pushes take that follow a burst to the neighbors.
    pub forwarding_duration: Duration,
    /// How many of a block's turns to neighbors include the manifest.
    pub manifest_count: usize,
    /// How many further parity chunks go only to their relays' neighbors, where the others can request them.
    pub reserve_count: usize,
    pub median_round_trip: Duration,
}

struct Candidate<'a> {
    profile: &'a RelayProfile,
    tier: Tier,
    uplink_kbps: f64,
    burst_duration: Duration,
}

/// In the order in which members are selected.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    ProvenFast,
    UnprovenFast,
    Slow,
    /// Its demotion has ended, so it gets a probe.
    Retried,
}

#[derive(Default)]
struct Selection<'a> {
    relays: Vec<Candidate<'a>>,
    probe_slots: Vec<Slot>,
    capacity_kbps: f64,
}

/// The members that receive bursts, and the uplink that each of them and all together consume.
#[derive(Clone, Copy)]
struct Demand {
    mesh_size: usize,
    member_kbps: f64,
    team_kbps: f64,
    /// Of the proven relays. It holds the loss and the lies that affect all of them.
    median_miss_rate: f64,
}

pub fn plan_block(input: PlanInput) -> BlockPlan {
    let members = input.members.iter().filter(|member| member.is_reachable);
    let round_trips = Vec::from_iter(members.clone().map(|member| member.round_trip));
    let mesh_size = members
        .filter(|member| member.is_in_mesh && member.accepts_bursts)
        .count();
    let margin = match input.previous_mode {
        DeliveryMode::Stripes => MESH_RETURN_MARGIN,
        DeliveryMode::Mesh if input.is_overloaded || input.awaits_routes => HELD_MESH_MARGIN,
        _ => 1.0,
    };
    // A direct feed needs no fallback, so it may take all of the uplink that is not reserved.
    let fits_uplink = round_trips.len() as f64 * MAX_TURN_UPLINK_RATIO
        <= input.max_copy_count as f64
        && round_trips.len() <= input.max_direct_count;
    let plan = if round_trips.len() < MIN_MESH_SIZE && fits_uplink {
        BlockPlan {
            parity_ratio: BASE_PARITY_RATIO,
            ..BlockPlan::default()
        }
    } else {
        let has_mesh = mesh_size >= MIN_MESH_SIZE
            && mesh_size as f64 >= round_trips.len() as f64 * MIN_MESH_RATIO * margin;
        (has_mesh
            .then(|| plan_bursts(input, mesh_size, MIN_CAPACITY_FACTOR * margin))
            .flatten())
        .unwrap_or_else(|| plan_stripes(input))
    };
    BlockPlan {
        median_round_trip: find_median(round_trips, Duration::cmp),
        ..plan
    }
}

/// Plans single chunks, which their relays burst to `mesh_size` members. Returns `None` unless the
/// relays' uplinks add up to `min_capacity_factor` times the need.
fn plan_bursts(input: PlanInput, mesh_size: usize, min_capacity_factor: f64) -> Option<BlockPlan> {
    let PlanInput {
        members, config, ..
    } = input;
    let mesh_members = members.iter().filter(|member| member.is_in_mesh);
    let member_kbps = input.stream_kbps.max(1.0) * TRAFFIC_FACTOR;
    let demand = Demand {
        median_miss_rate: find_median_miss_rate(mesh_members.clone()),
        mesh_size,
        member_kbps,
        team_kbps: member_kbps * mesh_size as f64,
    };
    let slice_count = mesh_size
        .div_ceil(config.max_burst_size as usize)
        .min(input.max_copy_count);
    let burst_size = mesh_size.div_ceil(slice_count);
    let candidates =
        mesh_members.filter_map(|member| create_candidate(member, config, burst_size, demand));
    let mut candidates = Vec::from_iter(candidates);
    // The mesh must hold even if the best-connected fifth of the team is hostile.
    candidates.sort_by(|left, right| right.uplink_kbps.total_cmp(&left.uplink_kbps));
    let demoted_count = members
        .iter()
        .filter(|member| member.state == RelayState::Demoted)
        .count();
    let trusted = (candidates
        .iter()
        .filter(|candidate| candidate.tier != Tier::Retried))
    .skip((members.len() / 5).saturating_sub(demoted_count));
    let capacity_kbps: f64 = trusted
        .map(|candidate| {
            candidate
                .uplink_kbps
                .min(member_kbps * MAX_CAPPED_CONTRIBUTION)
        })
        .sum();
    if capacity_kbps < demand.team_kbps * min_capacity_factor {
        return None;
    }
    let selection = select_relays(candidates, demand);
    let relays = &selection.relays;
    let weight_cap = match config.experiments.schedule {
        Schedule::Weighted => find_weight_cap(
            relays.iter().map(|relay| relay.uplink_kbps),
            demand.team_kbps * TARGET_CAPACITY_FACTOR,
        ),
        Schedule::RoundRobin => 1.0,
    };
    let get_weight = |relay: &Candidate| relay.uplink_kbps.min(weight_cap);
    Some(BlockPlan {
        mode: DeliveryMode::Mesh,
        slice_count: slice_count as u8,
        burst_size,
        relays: Vec::from_iter(
            relays
                .iter()
                .map(|relay| (relay.profile.slot, get_weight(relay))),
        ),
        parity_ratio: compute_parity_ratio(relays, weight_cap, input.loss_ratio),

        longest_burst: (relays.iter().map(|relay| relay.burst_duration).max()).unwrap_or_default(),
        probe_slots: selection.probe_slots,
        ..BlockPlan::default()
    })
}

/// Returns how long one chunk to `burst_size` members occupies an uplink.
pub fn compute_burst_duration(burst_size: usize, uplink_kbps: Option<u32>) -> Duration {
    compute_send_duration(
        burst_size * CHUNK_WIRE_SIZE,
        uplink_kbps.unwrap_or(INITIAL_UPLINK_KBPS),
    )
}

impl PlanInput<'_> {
    /// Returns the share of the team's need that its members' uplinks cannot carry.
    pub fn compute_uplink_shortfall(self) -> f64 {
        let members = self.members.iter().filter(|member| member.is_reachable);
        let needed_kbps =
            self.stream_kbps.max(1.0) * TRAFFIC_FACTOR * members.clone().count() as f64;
        let uplinks =
            members.map(|member| f64::from(member.uplink_kbps.unwrap_or(INITIAL_UPLINK_KBPS)));
        (1.0 - uplinks.sum::<f64>() / needed_kbps).max(0.0)
    }
}

impl TeamLoad {
    /// Returns what the turns of a full team leave. It is positive, so rosters never stop.
    pub fn compute_spare_kbps(self) -> f64 {
        (self.uplink_kbps - self.compute_copy_kbps() * ASSURED_COPY_COUNT as f64)
            .max(self.uplink_kbps / 10.0)
    }

    pub fn get_max_copy_count(self) -> usize {
        ((self.uplink_kbps * MAX_TURN_UPLINK_RATIO / self.compute_copy_kbps()) as usize).max(1)
    }

    /// Returns the members that a direct feed can serve. It costs no more than stripes up to two.
    pub fn get_max_direct_count(self) -> usize {
        match self.reserved_kbps > 0.0 {
            true => (((self.uplink_kbps - self.reserved_kbps) / self.compute_copy_kbps()) as usize)
                .max(ASSURED_COPY_COUNT),
            false => usize::MAX,
        }
    }

    /// Returns the uplink that is kept for the turns, however many members the team gets.
    pub fn compute_assured_kbps(self) -> f64 {
        (self.compute_copy_kbps() * ASSURED_COPY_COUNT as f64)
            .min(self.uplink_kbps * MAX_ASSURED_UPLINK_RATIO)
    }

    /// Returns the least uplink that carries the turns of one copy.
    pub fn compute_min_uplink_kbps(self) -> f64 {
        self.compute_copy_kbps() / MAX_TURN_UPLINK_RATIO
    }

    fn compute_copy_kbps(self) -> f64 {
        self.stream_kbps.max(1.0) * MAX_TRAFFIC_FACTOR
    }
}

impl RelayProfile {
    pub fn can_relay(&self) -> bool {
        self.uplink_kbps != Some(0) && !self.is_redirected
    }

    /// Returns how many members' need its uplink may count as, given how often its turns are missed.
    pub fn compute_claim_factor(&self, median_miss_rate: f64) -> f64 {
        let excess_miss_rate = (self.miss_rate - median_miss_rate).max(0.0);
        (MAX_CLAIM_FACTOR * (1.0 - excess_miss_rate).powi(MISS_RATE_EXPONENT)).max(MIN_CLAIM_FACTOR)
    }
}

impl BlockPlan {
    /// Returns how many of the block's parity chunks the team needs, without those for probes.
    pub fn count_parity_chunks(&self, config: &DeliveryConfig, data_count: usize) -> usize {
        (config
            .get_block_config()
            .count_fixed_parity_chunks(data_count))
        .unwrap_or((data_count as f64 * self.parity_ratio).ceil() as usize)
    }

    pub fn count_probe_chunks(&self) -> usize {
        (self.probe_slots.len().div_ceil(PROBE_BACKLOG_PER_CHUNK)).min(MAX_PROBE_CHUNK_COUNT)
    }
}

/// Returns the median of the proven relays among `members`.
pub fn find_median_miss_rate<'a>(members: impl Iterator<Item = &'a RelayProfile>) -> f64 {
    let proven = members.filter(|member| member.state == RelayState::Proven);
    find_median(
        proven.map(|member| member.miss_rate).collect(),
        f64::total_cmp,
    )
}

/// Returns zero for no `values`.
pub fn find_median<T: Copy + Default>(
    mut values: Vec<T>,
    compare: fn(&T, &T) -> std::cmp::Ordering,
) -> T {
    match values.len() {
        0 => T::default(),
        count => *values.select_nth_unstable_by(count / 2, compare).1,
    }
}

fn create_candidate<'a>(
    profile: &'a RelayProfile,
    config: &DeliveryConfig,
    burst_size: usize,
    demand: Demand,
) -> Option<Candidate<'a>> {
    if !profile.can_relay() {
        return None;
    }
    let burst_duration = compute_burst_duration(burst_size, profile.uplink_kbps)
        + profile.round_trip.saturating_sub(TYPICAL_ROUND_TRIP);

    let tier = match profile.state {
        _ if profile.is_in_grace_period
            || burst_duration
                > millis(config.burst_budget_ms.into()).mul_f64(MAX_BURST_BUDGET_FACTOR) =>
        {
            return None;
        }
        RelayState::Demoted if !profile.awaits_probe => return None,
        RelayState::Demoted => Tier::Retried,
        _ if burst_duration > millis(config.burst_budget_ms.into()) => Tier::Slow,
        RelayState::Proven => Tier::ProvenFast,
        RelayState::Unproven => Tier::UnprovenFast,
    };

    let max_claim_factor = profile.compute_claim_factor(demand.median_miss_rate);
    let claimed_kbps = f64::from(profile.uplink_kbps.unwrap_or(INITIAL_UPLINK_KBPS));
    Some(Candidate {
        profile,
        tier,
        uplink_kbps: claimed_kbps.min(demand.member_kbps * max_claim_factor),
        burst_duration,
    })
}

/// Takes every proven and fast candidate, and further ones by tier until the team has its target capacity.
fn select_relays(mut candidates: Vec<Candidate>, demand: Demand) -> Selection {
    candidates.sort_by_key(|candidate| (candidate.tier, candidate.burst_duration));
    let mut selection = Selection::default();
    for candidate in candidates {
        let is_needed = match candidate.tier {
            Tier::ProvenFast => true,
            Tier::UnprovenFast | Tier::Slow => {
                selection.capacity_kbps < demand.team_kbps * TARGET_CAPACITY_FACTOR
                    || (selection.relays.len() as f64) < demand.mesh_size as f64 * MIN_RELAY_RATIO
            }
            Tier::Retried => false,
        };
        if is_needed {
            selection.capacity_kbps += candidate
                .uplink_kbps
                .min(demand.member_kbps * MAX_CAPPED_CONTRIBUTION);
            selection.relays.push(candidate);
        } else if candidate.tier != Tier::Slow && candidate.profile.is_probe_due {
            selection.probe_slots.push(candidate.profile.slot);
        }
    }
    selection
}

/// Returns the lowest cap on a relay's weight at which the weights still add up to `total_kbps`.
/// The flatter the weights, the less the best links gain.
pub fn find_weight_cap(uplinks_kbps: impl Iterator<Item = f64>, total_kbps: f64) -> f64 {
    let mut uplinks = Vec::from_iter(uplinks_kbps);
    uplinks.sort_by(f64::total_cmp);
    let mut remaining_kbps = total_kbps;
    for (index, uplink_kbps) in uplinks.iter().enumerate() {
        let equal_share = remaining_kbps / (uplinks.len() - index) as f64;
        if equal_share <= *uplink_kbps {
            return equal_share.max(1.0);
        }
        remaining_kbps -= uplink_kbps;
    }
    f64::INFINITY
}

/// Covers the expected loss, or the loss of the heaviest relay if that is more.
fn compute_parity_ratio(relays: &[Candidate], weight_cap: f64, loss_ratio: f64) -> f64 {
    let (mut total_weight, mut unproven_weight, mut largest_weight) =
        (f64::MIN_POSITIVE, 0.0, 0.0f64);
    for relay in relays {
        let weight = relay.uplink_kbps.min(weight_cap);
        total_weight += weight;
        largest_weight = largest_weight.max(weight);
        if relay.profile.state != RelayState::Proven {
            unproven_weight += weight;
        }
    }

    let expected_loss = loss_ratio.max(unproven_weight / total_weight * UNPROVEN_LOSS_RATIO);
    (expected_loss + BASE_PARITY_RATIO)
        .max(largest_weight / total_weight)
        .min(MAX_PARITY_RATIO)
}

#[cfg(test)]
mod tests;

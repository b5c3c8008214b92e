//! Chooses the relays for a block that travels in stripes, from neighbor to neighbor.

use std::time::Duration;

use proofcast_proto::wire::DeliveryMode;
use proofcast_proto::{STRIPE_SIZE, millis};

use super::block_plan::{
    BlockPlan, PlanInput, RelayProfile, TYPICAL_ROUND_TRIP, compute_burst_duration, find_median,
    find_median_miss_rate,
};
use super::neighbor_graph::MIN_SUPPLIER_KBPS;
use crate::record::RelayState;
use proofcast_cluster::MAX_PARITY_RATIO;

/// With 20% attackers, one relay would lose a fifth of the stripes, and two lose 4%. Three
/// would leave too little of the splitter's uplink for a wave of joins.
pub const RELAYS_PER_STRIPE: usize = 2;

/// Attackers explain no more demotions than this share of a team. The others come from a partition, whose
/// smaller side needs its relays, so only the members with the highest miss rates lose their turns.
const MAX_DEMOTED_RATIO: f64 = 0.25;

/// Bursts bring a member at most one in this many stripes, so it gets little that it does not need.
/// In a small team, a relay therefore bursts to only one slice of its neighbors.
const BURST_COVERAGE_DIVISOR: usize = 3;

/// Slow members relay too until this share does, so 20% attackers get at most a third of the turns.
const MIN_RELAY_RATIO: f64 = 0.6;

/// Every member that is fit gets the same share of turns, so the best links gain nothing.
pub fn plan_stripes(input: PlanInput) -> BlockPlan {
    let members = input.members.iter().filter(|member| member.is_reachable);
    let degrees = Vec::from_iter(members.clone().map(|member| member.neighbor_count));
    let (member_count, median_degree) = (degrees.len(), find_median(degrees, usize::cmp));
    // In a partition, each side gets a stripe only if one of its relays is on that side.
    let copy_count = match input.is_overloaded {
        true => 1,
        false => (RELAYS_PER_STRIPE + usize::from(input.is_falling_short))
            .min(input.max_copy_count)
            .min(input.max_direct_count),
    };
    let slice_count = (copy_count * median_degree * BURST_COVERAGE_DIVISOR)
        .div_ceil(member_count)
        .max(1);
    // A stripe through a member that is much farther away than the others reaches the team late.
    let round_trips = Vec::from_iter(members.clone().map(|member| member.round_trip));
    let max_round_trip = find_median(round_trips, Duration::cmp) + TYPICAL_ROUND_TRIP;
    let get_burst_duration = |member: &RelayProfile| {
        compute_burst_duration(
            (STRIPE_SIZE + 1) * member.neighbor_count / slice_count,
            member.uplink_kbps,
        ) + member.round_trip.saturating_sub(max_round_trip)
    };
    let burst_budget = millis(input.config.burst_budget_ms.into());
    let is_demoted =
        |member: &RelayProfile| member.state == RelayState::Demoted && !member.awaits_probe;
    let mut miss_rates = Vec::from_iter(
        members
            .clone()
            .filter(|member| is_demoted(member))
            .map(|member| member.miss_rate),
    );
    miss_rates.sort_by(|left, right| right.total_cmp(left));
    let max_excused_miss_rate = miss_rates
        .get((member_count as f64 * MAX_DEMOTED_RATIO) as usize)
        .copied();
    // The reasons against a member, the gravest first.
    let list_defects = |member: &RelayProfile| {
        [
            is_demoted(member) && Some(member.miss_rate) > max_excused_miss_rate,
            member.is_in_grace_period || member.neighbor_count * 2 < median_degree,
            get_burst_duration(member) > burst_budget,
        ]
    };
    let mut relays = Vec::from_iter(
        members
            .clone()
            .filter(|member| member.can_relay() && member.neighbor_count > 0),
    );
    let min_count = (member_count as f64 * MIN_RELAY_RATIO) as usize;
    // The others need their uplinks for their own requests.
    let is_supplier = |member: &&RelayProfile| member.uplink_kbps >= Some(MIN_SUPPLIER_KBPS);
    if relays.iter().copied().filter(is_supplier).count() > min_count {
        relays.retain(is_supplier);
    }
    relays.sort_by_cached_key(|member| (list_defects(member), get_burst_duration(member)));
    let count_fit = |defect_count| {
        relays.partition_point(|member| !list_defects(member)[..defect_count].contains(&true))
    };

    let usable_count = relays[..count_fit(2)]
        .partition_point(|member| get_burst_duration(member) <= burst_budget * 3);
    // A block has this many turns, and a relay's second one would wait for its first.
    let turn_count = (input.config.block_chunk_count as usize).div_ceil(STRIPE_SIZE) * copy_count;
    relays.truncate(count_fit(3).max(min_count.min(usable_count.max(turn_count))));
    let median_miss_rate = find_median_miss_rate(members);
    BlockPlan {
        mode: DeliveryMode::Stripes,
        slice_count: slice_count as u8,
        copy_count,
        relays: Vec::from_iter(
            relays
                .iter()
                .map(|relay| (relay.slot, relay.compute_claim_factor(median_miss_rate))),
        ),
        // Members request only what they need, so it adds no download.
        parity_ratio: MAX_PARITY_RATIO,
        longest_burst: relays
            .iter()
            .map(|relay| get_burst_duration(relay))
            .max()
            .unwrap_or_default(),
        shortfall_ratio: input.compute_uplink_shortfall(),
        ..BlockPlan::default()
    }
}

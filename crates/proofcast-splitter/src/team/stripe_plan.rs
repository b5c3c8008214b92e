//! Chooses the relays for a block that travels in stripes, from neighbor to neighbor.

use std::time::Duration;

use proofcast_proto::millis;
use proofcast_proto::rate_limit::MIN_SUPPLIER_KBPS;
use proofcast_proto::wire::DeliveryMode;

use super::block_plan::{
    BlockPlan, PlanInput, RelayProfile, TARGET_CAPACITY_FACTOR, TRAFFIC_FACTOR, TYPICAL_ROUND_TRIP,
    compute_burst_duration, find_median, find_median_miss_rate, find_weight_cap,
};
use crate::record::RelayState;
use proofcast_cluster::MAX_PARITY_RATIO;

/// After this time in the team, every member has a route to a newcomer's stripe.
pub const ROUTING_DURATION: Duration = millis(6_000);

/// Attackers explain no more demotions than this share of a team. The others come from a partition, whose
/// smaller side needs its relays, so only the members with the highest miss rates lose their turns.
const MAX_DEMOTED_RATIO: f64 = 0.25;

/// Slow members relay too until this share does, so 20% attackers get at most a third of the turns.
const MIN_RELAY_RATIO: f64 = 0.6;

/// Members that supply nobody relay only if together they add this part to the uplink of a few suppliers.
const MIN_ADDED_UPLINK_RATIO: f64 = 0.25;

/// An uplink counts as at most this many members' need, so the best links get few more turns in a small team.
const MAX_UPLINK_FACTOR: f64 = 3.0;

/// Parity beyond the failed turns. A chunk takes up to three hops between home links, which lose about 4%.
const BASE_PARITY_RATIO: f64 = 0.08;

/// What a member's tick and queue add to a hop, whose path takes about a round trip to the splitter.
const HOP_DELAY: Duration = millis(30);

/// A play deadline of fewer hops leaves too little time for a redispatch, so the team gets all listed parity.
const MIN_DEADLINE_HOP_COUNT: u32 = 16;

/// Reserve parity spares a block that several relays fail the wait for a redispatch. A team has one such chunk for
/// each `MEMBERS_PER_RESERVE_NEIGHBOR` members per neighbor, so a member downloads one in every few blocks.
const MAX_RESERVE_COUNT: usize = 2;
const MEMBERS_PER_RESERVE_NEIGHBOR: usize = 5;

/// A member forwards a chunk only once it has the manifest. So turns include that, until a member gets this many
/// copies from its neighbors' bursts. Nine members in ten then have it after one hop.
const MANIFESTS_PER_MEMBER: f64 = 2.5;

/// Every member that is fit gets the same share of turns as far as its uplink allows, so the best links gain nothing.
pub fn plan_stripes(input: PlanInput) -> BlockPlan {
    let members = input.members.iter().filter(|member| member.is_reachable);
    let degrees = Vec::from_iter(members.clone().map(|member| member.neighbor_count));
    let (member_count, median_degree) = (degrees.len(), find_median(degrees, usize::cmp));
    let round_trips = Vec::from_iter(members.clone().map(|member| member.round_trip));
    let median_round_trip = find_median(round_trips, Duration::cmp);
    // A stripe through a member that is much farther away than the others reaches the team late.
    let get_burst_duration = |member: &RelayProfile| {
        compute_burst_duration(2 * member.neighbor_count, member.uplink_kbps)
            + (member.round_trip).saturating_sub(median_round_trip + TYPICAL_ROUND_TRIP)
    };
    let mut relays = Vec::from_iter(
        (members.clone()).filter(|member| member.can_relay() && member.neighbor_count > 0),
    );
    // With fewer relays, each would get several turns of a block.
    let mut min_count = (input.config.block_chunk_count as usize).min(member_count) / 2;
    // The others need their uplinks for their own requests.
    let is_supplier = |member: &&RelayProfile| member.uplink_kbps >= Some(MIN_SUPPLIER_KBPS);
    let is_demoted =
        |member: &RelayProfile| member.state == RelayState::Demoted && !member.awaits_probe;
    let get_uplink =
        |relay: &&RelayProfile| f64::from(relay.uplink_kbps.unwrap_or(MIN_SUPPLIER_KBPS));
    let max_uplink_kbps = input.stream_kbps.max(1.0) * TRAFFIC_FACTOR * MAX_UPLINK_FACTOR;
    let (suppliers, others): (Vec<&RelayProfile>, Vec<_>) =
        relays.iter().copied().partition(is_supplier);
    let trusted = suppliers.iter().filter(|member| !is_demoted(member));
    let trusted_kbps: f64 = (trusted.clone())
        .map(|member| get_uplink(member).min(max_uplink_kbps))
        .sum();
    if suppliers.len() > min_count {
        relays = suppliers;
    } else if !others.is_empty()
        && others.iter().map(get_uplink).sum::<f64>() < trusted_kbps * MIN_ADDED_UPLINK_RATIO
    {
        min_count = trusted.count();
        relays = suppliers;
    }
    // Pushes follow the burst, so it has half the mesh's budget, unless most members need more.
    let durations = Vec::from_iter(relays.iter().map(|relay| get_burst_duration(relay)));
    let burst_budget = (millis(input.config.burst_budget_ms.into()) / 2)
        .max(find_median(durations, Duration::cmp) * 3 / 2);
    let demoted = members.clone().filter(|member| is_demoted(member));
    let mut miss_rates = Vec::from_iter(demoted.map(|member| member.miss_rate));
    miss_rates.sort_by(|left, right| right.total_cmp(left));
    let max_excused_miss_rate = miss_rates
        .get((member_count as f64 * MAX_DEMOTED_RATIO) as usize)
        .copied();
    // In a wave of joins only the stripes of the first members have routes, so the oldest two fifths relay.
    let mut ages = Vec::from_iter(relays.iter().map(|relay| relay.age));
    ages.sort_unstable_by(|left, right| right.cmp(left));
    let oldest_count = ages.len() * 2 / 5;
    let is_growing = (ages.get(oldest_count)).is_some_and(|age| *age < ROUTING_DURATION);
    let min_age = match is_growing {
        true => (ages.get(oldest_count.max(min_count * 2)))
            .map_or(Duration::ZERO, |age| ROUTING_DURATION.min(*age)),
        false => ROUTING_DURATION,
    };
    // The reasons against a member, the gravest first.
    let list_defects = |member: &RelayProfile| {
        [
            is_demoted(member) && Some(member.miss_rate) > max_excused_miss_rate,
            member.is_in_grace_period || member.neighbor_count * 2 < median_degree,
            get_burst_duration(member) > burst_budget * 2,
            member.age < min_age,
            get_burst_duration(member) > burst_budget,
        ]
    };
    relays.sort_by_cached_key(|member| (list_defects(member), get_burst_duration(member)));
    let count_fit = |defect_count| {
        relays.partition_point(|member| !list_defects(member)[..defect_count].contains(&true))
    };
    let mut target_count = (member_count as f64 * MIN_RELAY_RATIO) as usize;
    if is_growing {
        target_count = target_count.min(count_fit(4).max(min_count).max(1));
    }
    relays.truncate(count_fit(5).max(target_count.min(count_fit(3).max(min_count).max(1))));

    let burst_kbps = input.stream_kbps * TRAFFIC_FACTOR * median_degree as f64;
    let weight_cap = find_weight_cap(
        relays.iter().map(get_uplink),
        burst_kbps * TARGET_CAPACITY_FACTOR,
    )
    .min(max_uplink_kbps);
    let median_miss_rate = find_median_miss_rate(members);
    let hop_duration = median_round_trip + HOP_DELAY;
    let has_short_deadline =
        input.config.parameters().play_deadline() < hop_duration * MIN_DEADLINE_HOP_COUNT;
    let has_spare_uplink =
        !input.is_overloaded && input.max_copy_count.min(input.max_direct_count) > 1;
    let manifest_count = MANIFESTS_PER_MEMBER * member_count as f64 / median_degree.max(1) as f64;
    BlockPlan {
        mode: DeliveryMode::Stripes,
        slice_count: 1,
        relays: Vec::from_iter(relays.iter().map(|relay| {
            let weight = (get_uplink(relay) / weight_cap).min(1.0);
            (
                relay.slot,
                weight * relay.compute_claim_factor(median_miss_rate),
            )
        })),
        parity_ratio: match has_short_deadline || is_growing || !input.is_loss_measured {
            true => MAX_PARITY_RATIO,
            false => (BASE_PARITY_RATIO + input.loss_ratio).min(MAX_PARITY_RATIO),
        },
        reserve_count: (member_count / median_degree.max(1) / MEMBERS_PER_RESERVE_NEIGHBOR)
            .min(MAX_RESERVE_COUNT)
            * usize::from(has_spare_uplink),
        manifest_count: manifest_count as usize / if has_spare_uplink { 1 } else { 4 },
        longest_burst: (relays.iter().map(|relay| get_burst_duration(relay)).max())
            .unwrap_or_default(),
        forwarding_duration: hop_duration * 2,
        shortfall_ratio: input.compute_uplink_shortfall(),
        ..BlockPlan::default()
    }
}

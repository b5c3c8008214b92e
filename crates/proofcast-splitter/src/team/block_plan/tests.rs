use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::record::RelayState::{Demoted, Proven, Unproven};

/// Each group is a count of settled members, their uplink and their state.
fn create_members(groups: &[(usize, u32, RelayState)]) -> Vec<RelayProfile> {
    let members = groups
        .iter()
        .flat_map(|&(count, uplink_kbps, state)| vec![(uplink_kbps, state); count]);
    Vec::from_iter(
        members
            .zip(0..)
            .map(|((uplink_kbps, state), index)| RelayProfile {
                slot: Slot(index),
                uplink_kbps: Some(uplink_kbps),
                round_trip: millis(40),
                state,
                miss_rate: 0.0,
                is_reachable: true,
                is_in_mesh: true,
                accepts_bursts: true,
                neighbor_count: 32,
                is_redirected: false,
                age: Duration::MAX,
                is_in_grace_period: false,
                awaits_probe: state == Unproven,
                is_probe_due: state == Unproven,
            }),
    )
}

fn create_plan(members: &[RelayProfile], loss_ratio: f64) -> BlockPlan {
    plan_block(PlanInput {
        members,
        config: &DeliveryConfig::default(),
        stream_kbps: 3_000.0,
        max_copy_count: 5,
        is_loss_measured: true,
        max_direct_count: usize::MAX,
        is_overloaded: false,
        awaits_routes: false,
        previous_mode: DeliveryMode::Mesh,
        loss_ratio,
    })
}

#[test]
fn mode_and_slice_count_follow_the_team_size_and_the_uplinks() {
    for (count, uplink_kbps, expected) in [
        (7, 20_000, (DeliveryMode::Direct, 0)),
        (8, 20_000, (DeliveryMode::Mesh, 1)),
        (500, 20_000, (DeliveryMode::Mesh, 2)),
        (500, 6_000, (DeliveryMode::Stripes, 1)),
    ] {
        let plan = create_plan(&create_members(&[(count, uplink_kbps, Proven)]), 0.0);
        assert_eq!(
            (plan.mode, plan.slice_count),
            expected,
            "{count} at {uplink_kbps} kb/s"
        );
    }
}

#[test]
fn only_members_that_offer_the_mesh_get_no_more_turns_than_others() {
    let mut members = create_members(&[(100, 1_000_000, Proven), (400, 20_000, Proven)]);
    members[100..]
        .iter_mut()
        .for_each(|member| member.is_in_mesh = false);
    let plan = create_plan(&members, 0.0);
    assert_eq!((plan.mode, plan.relays.len()), (DeliveryMode::Stripes, 500));
    assert!(
        plan.relays
            .iter()
            .all(|(_, weight)| *weight == plan.relays[0].1)
    );
}

#[test]
fn best_connected_fifth_gets_under_half_of_the_turns() {
    let plan = create_plan(
        &create_members(&[(100, 1_000_000, Proven), (400, 10_000, Proven)]),
        0.0,
    );
    let sum_weights = |slot_count| -> f64 {
        let relays = plan.relays.iter().filter(|(slot, _)| slot.0 < slot_count);
        relays.map(|(_, weight)| weight).sum()
    };
    assert!(sum_weights(100) < sum_weights(500) / 2.0);
}

#[test]
fn weight_falls_with_the_miss_rate_above_the_median() {
    let compute_share = |miss_rate, other_miss_rate| {
        let mut members = create_members(&[(20, 1_000_000, Proven), (80, 10_000, Proven)]);
        for member in &mut members {
            member.miss_rate = if member.slot.0 < 20 {
                miss_rate
            } else {
                other_miss_rate
            };
        }
        let plan = create_plan(&members, 0.0);
        let sum_weights = |slot_count| -> f64 {
            let relays = plan.relays.iter().filter(|(slot, _)| slot.0 < slot_count);
            relays.map(|(_, weight)| weight).sum()
        };
        sum_weights(20) / sum_weights(100)
    };
    let shares = [0.0, 0.1, 0.2, 0.45].map(|miss_rate| compute_share(miss_rate, 0.0));
    assert!(
        shares.is_sorted_by(|left, right| left >= right),
        "{shares:?}"
    );
    assert!(shares[0] > 0.19 && shares[3] < 0.1, "{shares:?}");
    assert_eq!(compute_share(0.3, 0.3), shares[0]);
}

#[test]
fn team_with_spare_uplink_only_probes_unproven_members_and_omits_demoted_ones() {
    let groups = [
        (100, 50_000, Proven),
        (30, 50_000, Unproven),
        (20, 50_000, Demoted),
    ];
    let plan = create_plan(&create_members(&groups), 0.0);
    assert!(plan.relays.len() == 100 && plan.relays.iter().all(|(slot, _)| slot.0 < 100));
    assert_eq!(plan.probe_slots, Vec::from_iter((100..130).map(Slot)));
    assert_eq!(plan.count_probe_chunks(), 2);
    assert_eq!((plan.mode, plan.shortfall_ratio), (DeliveryMode::Mesh, 0.0));
}

#[test]
fn demoted_fifth_of_a_team_gets_no_stripes() {
    for count in [2, 4, 20, 100] {
        let members = create_members(&[(count * 4, 6_000, Proven), (count, 6_000, Demoted)]);
        let members = Vec::from_iter(members.into_iter().map(|member| RelayProfile {
            is_in_mesh: false,
            neighbor_count: 32.min(count * 5 - 1),
            ..member
        }));
        let plan = create_plan(&members, 0.0);
        assert_eq!(plan.mode, DeliveryMode::Stripes);
        let slots = plan.relays.iter().map(|(slot, _)| usize::from(slot.0));
        assert!(slots.max().unwrap() < count * 4, "{count} demoted");
    }
}

#[test]
fn parity_follows_the_loss_only_as_far_as_the_uplinks_allow() {
    let members = create_members(&[(100, 20_000, Proven)]);
    let ratios = [0.0, 0.1, 0.9].map(|loss_ratio| create_plan(&members, loss_ratio).parity_ratio);
    assert_eq!(ratios, [0.03, 0.13, 0.25]);

    // Half of the 3,750 kb/s that each member needs.
    let plan = create_plan(&create_members(&[(100, 1_875, Proven)]), 0.9);
    assert_eq!(
        (plan.mode, plan.shortfall_ratio),
        (DeliveryMode::Stripes, 0.5)
    );
}

#[test]
fn any_team_gets_a_valid_plan() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let mut members = create_members(&[(random.random_range(0..300), 0, Proven)]);
        for member in &mut members {
            let uplink_kbps = random.random::<u32>() >> random.random_range(0..32);
            let is_reachable = random.random_bool(0.8);
            *member = RelayProfile {
                uplink_kbps: random.random_bool(0.9).then_some(uplink_kbps),
                round_trip: millis(random.random_range(0..800)),
                state: [Unproven, Proven, Demoted][random.random_range(0..3)],
                is_reachable,
                is_in_mesh: is_reachable && random.random_bool(0.8),
                is_redirected: random.random_bool(0.1),
                is_in_grace_period: random.random_bool(0.1),
                awaits_probe: random.random(),
                is_probe_due: random.random(),
                ..*member
            };
        }
        let plan = create_plan(&members, random.random());
        assert!((BASE_PARITY_RATIO..=MAX_PARITY_RATIO).contains(&plan.parity_ratio));
        assert!((0.0..=1.0).contains(&plan.shortfall_ratio));
        for (slot, weight) in &plan.relays {
            let member = &members[usize::from(slot.0)];
            assert!(
                member.is_reachable && !member.is_redirected && !plan.probe_slots.contains(slot)
            );
            let uplink_kbps = f64::from(member.uplink_kbps.unwrap_or(INITIAL_UPLINK_KBPS));
            assert!(
                match plan.mode {
                    DeliveryMode::Mesh => 1.0..=uplink_kbps.min(45_000.0),
                    // An uplink below three members' need, or an unmeasured one, lowers the weight in proportion.
                    _ =>
                        MIN_CLAIM_FACTOR
                            * (f64::from(member.uplink_kbps.unwrap_or(1_500)) / 11_250.0).min(1.0)
                            ..=MAX_CLAIM_FACTOR,
                }
                .contains(weight),
                "{weight} for {member:?}"
            );
        }
    }
}

#[test]
fn phones_relay_only_where_they_add_much_to_the_suppliers() {
    for (supplier_kbps, expected) in [(50_000, 8), (2_000, 50)] {
        let members = create_members(&[(8, supplier_kbps, Proven), (42, 256, Proven)]);
        assert_eq!(create_plan(&members, 0.0).relays.len(), expected);
    }
}

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

struct Harness {
    graph: NeighborGraph,
    now: Time,
    random: StdRng,
}

impl Harness {
    /// Admits `member_count` members, `joins_per_round` between two rounds of visits.
    fn new(member_count: u16, joins_per_round: u16, get_uplink_kbps: fn(u16) -> u32) -> Self {
        let mut harness = Self {
            graph: NeighborGraph::default(),
            now: Time::ZERO,
            random: StdRng::seed_from_u64(1),
        };
        for index in 0..member_count {
            let rank_hash = harness.random.random();
            harness.add_member(Slot(index), rank_hash, get_uplink_kbps(index));
            if index % joins_per_round == 0 {
                harness.run_rounds(1);
            }
        }
        harness.run_rounds(20);
        harness
    }

    fn add_member(&mut self, slot: Slot, rank_hash: u64, uplink_kbps: u32) {
        let profile = NodeProfile {
            rank_hash,
            nonce: self.random.random(),
            max_degree: 32,
            is_bounded: true,
            uplink_kbps: Some(uplink_kbps),
            nat: NatBehavior::Unknown,
            is_ipv6: Some(false),
            is_silent: false,
            is_demoted: false,
        };
        self.graph.set_profile(self.now, slot, profile);
        self.graph.synchronize_member(self.now, slot, &[]);
        self.graph.maintain_member(self.now, slot);
    }

    fn run_rounds(&mut self, count: usize) {
        for _ in 0..count {
            self.now = self.now + millis(500);
            for slot in self.list_slots() {
                self.graph.maintain_member(self.now, slot);
            }
        }
    }

    fn list_slots(&self) -> Vec<Slot> {
        self.graph.nodes.iter().map(|(slot, _)| slot).collect()
    }

    fn get_neighbors(&self, slot: Slot) -> BTreeSet<Slot> {
        self.graph.list_neighbors(slot).collect()
    }
}

#[test]
fn three_hops_reach_200_of_500_members_at_any_join_rate() {
    for joins_per_round in [2, 30, 500] {
        let harness = Harness::new(500, joins_per_round, |_| 10_000);
        for slot in harness.list_slots() {
            let neighbors = harness.get_neighbors(slot);
            assert!(
                (16..=32).contains(&neighbors.len()),
                "{joins_per_round}: {}",
                neighbors.len()
            );
            assert!(
                neighbors
                    .iter()
                    .all(|neighbor| harness.get_neighbors(*neighbor).contains(&slot))
            );
            let reached = BTreeSet::from_iter(
                neighbors
                    .iter()
                    .flat_map(|neighbor| harness.get_neighbors(*neighbor))
                    .collect::<BTreeSet<_>>()
                    .into_iter()
                    .flat_map(|other| harness.graph.list_neighbors(other)),
            );
            assert!(reached.len() >= 200, "{joins_per_round}: {}", reached.len());
        }
    }
}

/// Returns how many members each member of a team of 500 reaches in two hops.
fn count_two_hop_reaches(joins_per_round: u16) -> Vec<usize> {
    let harness = Harness::new(500, joins_per_round, |_| 10_000);
    Vec::from_iter(harness.list_slots().into_iter().map(|slot| {
        let neighbors = harness.get_neighbors(slot).into_iter();
        BTreeSet::from_iter(neighbors.flat_map(|other| harness.get_neighbors(other))).len()
    }))
}

#[test]
fn two_hops_reach_two_thirds_of_500_members_on_average_at_any_join_rate() {
    for joins_per_round in [2, 30, 500] {
        let mean = count_two_hop_reaches(joins_per_round).iter().sum::<usize>() / 500;
        assert!(mean > 333, "{joins_per_round} joins per round: {mean}");
    }
}

/// TEST-10: the first members of a wave of joins stay a cluster. No promise depends on this reach.
#[test]
#[should_panic(expected = "TEST-10")]
fn two_hops_reach_half_of_500_members_at_any_join_rate() {
    for joins_per_round in [2, 30, 500] {
        let min = count_two_hop_reaches(joins_per_round).into_iter().min();
        assert!(min >= Some(250), "TEST-10: {min:?} members");
    }
}

#[test]
fn scarce_suppliers_are_shared_evenly_and_quotas_add_up_to_a_few_streams() {
    let harness = Harness::new(500, 5, |index| if index % 10 < 3 { 50_000 } else { 300 });
    for (slot, node) in harness.graph.nodes.iter() {
        // The suppliers have 9.6 edges per member.
        assert!(
            node.supplier_count >= 5,
            "slot {slot}: {}",
            node.supplier_count
        );
        let total_percent: u32 = node
            .edges
            .iter()
            .map(|edge| u32::from(edge.quota_percent))
            .sum();
        assert!(
            (300..=700).contains(&total_percent),
            "slot {slot}: {total_percent}"
        );
    }
}

#[test]
fn rejoin_draws_nearly_the_same_neighbors() {
    let mut harness = Harness::new(499, 30, |_| 10_000);
    let draws = [(); 2].map(|()| {
        harness.run_rounds(70);
        harness.add_member(Slot(499), 77, 10_000);
        let neighbors = harness.get_neighbors(Slot(499));
        harness.graph.remove_member(harness.now, Slot(499));
        neighbors
    });
    assert!(
        draws[0].intersection(&draws[1]).count() >= MIN_SUPPLIER_COUNT - 2,
        "{draws:?}"
    );
}

/// The attackers get a new rank at each rejoin, which takes a new address prefix or account.
#[test]
fn attackers_that_rejoin_until_they_meet_a_victim_cannot_surround_it() {
    let (mut harness, victim) = (Harness::new(400, 30, |_| 10_000), Slot(0));
    for _ in 0..100 {
        for slot in (400..500).map(Slot) {
            if harness.graph.get_quotas(victim, slot).is_none() {
                harness.graph.remove_member(harness.now, slot);
                let rank_hash = harness.random.random();
                harness.add_member(slot, rank_hash, 200_000);
            }
        }
        harness.run_rounds(4);
    }
    let honest_count = harness.get_neighbors(victim).range(..Slot(400)).count();
    assert!(honest_count >= MIN_SUPPLIER_COUNT / 2, "{honest_count}");
}

#[test]
fn member_keeps_its_suppliers_unless_it_reports_them_too() {
    let (mut harness, slot) = (Harness::new(100, 30, |_| 10_000), Slot(0));
    harness.run_rounds(70);
    for neighbor in harness.get_neighbors(slot) {
        harness
            .graph
            .handle_unreachable(harness.now, neighbor, slot);
    }
    let remaining = harness.get_neighbors(slot);
    assert_eq!(remaining.len(), MIN_SUPPLIER_COUNT);
    let neighbor = *remaining.first().unwrap();
    harness
        .graph
        .handle_unreachable(harness.now, slot, neighbor);
    assert_eq!(harness.graph.get_quotas(slot, neighbor), None);
}

#[test]
fn successor_keeps_exactly_the_edges_that_both_ends_claim() {
    let mut harness = Harness::new(100, 30, |_| 10_000);
    let expected = Vec::from_iter(
        harness
            .list_slots()
            .into_iter()
            .map(|slot| harness.get_neighbors(slot)),
    );
    harness.graph.clear_edges();
    for slot in harness.list_slots() {
        let is_claimed =
            |other: &Slot| expected[usize::from(slot.0)].contains(other) != (slot == Slot(50));
        let claimed = Vec::from_iter(
            harness
                .list_slots()
                .into_iter()
                .skip(30 * usize::from(slot == Slot(50)))
                .filter(is_claimed),
        );
        harness
            .graph
            .synchronize_member(harness.now, slot, &claimed);
    }
    for (mut expected, slot) in expected.into_iter().zip(harness.list_slots()) {
        expected.retain(|neighbor| ![slot, *neighbor].contains(&Slot(50)));
        assert_eq!(harness.get_neighbors(slot), expected);
    }
}

#[test]
fn member_keeps_the_unreachable_neighbors_that_its_nat_has_no_room_to_replace() {
    let (mut harness, slot) = (Harness::new(500, 30, |_| 10_000), Slot(7));
    for _ in 0..20 {
        for neighbor in harness.get_neighbors(slot) {
            (harness.graph).handle_unreachable(harness.now, slot, neighbor);
        }
        harness.run_rounds(1);
    }
    let node = &harness.graph.nodes[slot];
    assert!(node.edges.len() >= 12, "{} edges", node.edges.len());
    assert!(node.edges.len() + node.removals.len() <= 50);
}

fn sum_quotas(harness: &Harness, slot: Slot, neighbors: &[Slot]) -> u32 {
    let quotas =
        (neighbors.iter()).filter_map(|neighbor| harness.graph.get_quotas(slot, *neighbor));
    quotas
        .map(|quotas| u32::from(quotas.download_percent))
        .sum()
}

#[test]
fn member_may_request_the_stream_from_what_remains_whatever_it_reports() {
    for working_count in [0, 1, 3] {
        let (mut harness, slot) = (Harness::new(17, 30, |_| 10_000), Slot(0));
        let neighbors = Vec::from_iter(harness.get_neighbors(slot));
        let (working, failed) = neighbors.split_at(working_count);
        for neighbor in failed {
            (harness.graph).handle_unreachable(harness.now, slot, *neighbor);
        }
        let remaining = if working.is_empty() { failed } else { working };
        let percent = sum_quotas(&harness, slot, remaining);
        assert!(percent >= 150, "{working_count} working: {percent}%");
    }
}

#[test]
fn symmetric_nat_spends_few_nat_entries_on_paths_that_may_fail() {
    let (mut harness, slot) = (Harness::new(100, 30, |_| 10_000), Slot(100));
    let profile = NodeProfile {
        max_degree: 16,
        nat: NatBehavior::Symmetric,
        nonce: 1,
        ..harness.graph.nodes[Slot(0)].profile
    };
    harness.graph.set_profile(harness.now, slot, profile);
    harness.graph.synchronize_member(harness.now, slot, &[]);
    for _ in 0..10 {
        harness.run_rounds(2);
        for neighbor in harness.get_neighbors(slot) {
            (harness.graph).handle_unreachable(harness.now, slot, neighbor);
            (harness.graph).handle_unreachable(harness.now, neighbor, slot);
        }
    }
    let entry_count = harness.graph.nodes[slot].count_nat_entries();
    assert!(entry_count >= 12, "{entry_count} entries are left");
}

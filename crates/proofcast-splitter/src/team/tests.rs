use std::collections::BTreeSet;

use proofcast_proto::{ContentKind, ContentSet};

use proofcast_proto::wire::MeshNotice;

use super::*;
use crate::load_budget::QueueSample;
use crate::record::MemberRecord;
use crate::test_support::{create_block, create_config};

/// Every member has settled by this time.
const START: Time = Time::from_micros(5_000_000);

const LOAD: TeamLoad = TeamLoad {
    stream_kbps: 3_000.0,
    uplink_kbps: 1e6,
    reserved_kbps: 0.0,
    turn_backlog: Duration::ZERO,
    control_backlog: Duration::ZERO,
    backlog: Duration::ZERO,
    spare_load: crate::SpareLoad::UNLIMITED,
};

/// Returns a team of proven relays whose slots equal their sessions.
fn create_team(member_count: u16) -> Team {
    let mut team = Team::new(TeamConfig::new(&create_config(0)), [0; 32]);
    for number in 0..member_count {
        let mut record = MemberRecord::create_numbered(number);
        record.state.relay_state = RelayState::Proven;
        team.insert_member(
            Time::ZERO,
            Slot(number),
            Member::new(Time::ZERO + millis(number.into()), &record, 500),
            false,
        );
        send_ping(&mut team, START, number, true);
    }
    drain_outputs(&mut team);
    team
}

fn send_ping(team: &mut Team, now: Time, number: u16, has_udp: bool) {
    let address = has_udp.then(|| ([198, 51, 100, 1], number).into());
    let ping = Ping {
        uplink_kbps: Some(20_000),
        ..Ping::default()
    };
    team.handle_ping(now, Slot(number), address, &ping);
}

fn drain_outputs(team: &mut Team) -> Vec<TeamOutput> {
    std::iter::from_fn(|| team.poll_output()).collect()
}

/// Dispatches 48 data chunks with up to 8 of parity.
fn send_block(team: &mut Team) -> Vec<TeamOutput> {
    team.plan_block(START, LOAD);
    team.dispatch_block(START, &create_block(0, 48, 8));
    drain_outputs(team)
}

/// Returns the relay and the index of each turn with a chunk.
fn list_chunk_turns(outputs: &[TeamOutput]) -> Vec<(u64, usize)> {
    Vec::from_iter(outputs.iter().filter_map(|output| match output {
        TeamOutput::Turn(session, content, _) if content.kind() == ContentKind::Chunk => {
            Some((session.0, content.number().index()))
        }
        _ => None,
    }))
}

fn list_direct_sessions(outputs: &[TeamOutput]) -> BTreeSet<u64> {
    BTreeSet::from_iter(outputs.iter().filter_map(|output| match output {
        TeamOutput::Direct { session, .. } => Some(session.0),
        _ => None,
    }))
}

#[test]
fn team_of_seven_is_fed_directly_and_one_of_eight_relays_each_chunk_once() {
    let outputs = send_block(&mut create_team(7));
    assert_eq!(
        (
            list_direct_sessions(&outputs).len(),
            list_chunk_turns(&outputs)
        ),
        (7, vec![])
    );

    let outputs = send_block(&mut create_team(8));
    let (relays, indices): (BTreeSet<_>, Vec<_>) = list_chunk_turns(&outputs).into_iter().unzip();
    // The parity covers the loss of one of the eight relays.
    assert_eq!((relays.len(), indices), (8, Vec::from_iter(0..54)));
    assert!(list_direct_sessions(&outputs).is_empty());
}

#[test]
fn bounded_member_and_the_others_learn_of_each_other_only_as_neighbors() {
    let (mut team, bounded) = (create_team(100), Slot(100));
    let record = MemberRecord {
        max_peer_count: Some(8),
        ..MemberRecord::create_numbered(bounded.0)
    };
    team.insert_member(START, bounded, Member::new(START, &record, 500), false);
    for number in 0..=bounded.0 {
        team.create_roster(START, Slot(number), None);
        send_ping(&mut team, START, number, true);
    }
    let mut list_visible = |slot| {
        let mut roster = BTreeSet::new();
        apply_roster(&mut roster, team.create_roster(START, slot, None).unwrap());
        while let Some((notices, _)) = team.poll_roster_delta(START, slot) {
            apply_roster(&mut roster, notices);
        }
        Vec::from_iter(BTreeSet::from_iter(
            roster.into_iter().map(|(other, _)| other),
        ))
    };
    let neighbors = list_visible(bounded);
    assert_eq!(neighbors.len(), 8);
    assert_eq!(
        Vec::from_iter(
            (0..bounded.0)
                .map(Slot)
                .filter(|slot| list_visible(*slot).contains(&bounded))
        ),
        neighbors
    );
}

/// Judges one block of 20 relays, of which the first `failed_count` deliver nothing. Returns the
/// delivered chunks, the demoted slots and the turns of the redispatch.
fn judge_block(failed_count: u64, budget: &mut LoadBudget) -> (u64, Vec<u16>, Vec<(u64, usize)>) {
    let (mut team, mut blocks) = (create_team(20), BlockArchive::new(Default::default()));
    let block = create_block(0, 48, 8);
    let turns = list_chunk_turns(&send_block(&mut team));
    let delivered_turns = turns.iter().filter(|(relay, _)| *relay >= failed_count);
    let chunk_mask: u64 = delivered_turns.map(|(_, index)| 1 << index).sum();
    let receipt = Receipt {
        block: block.header.block,
        chunk_mask,
        manifest_mask: 3,
        held: ContentSet::from_chunks(chunk_mask) | ContentSet::MANIFEST,
        is_incomplete: true,
    };
    let now = START + millis(600) + budget.get_queue_delay();
    assert!((8..20).all(|slot| team.handle_receipts(now, Slot(slot), &[receipt])));
    blocks.insert_block(block.into(), START);
    team.handle_tick(now, &blocks, budget);

    let turns = list_chunk_turns(&drain_outputs(&mut team));
    let demoted = team
        .members()
        .iter()
        .filter(|(_, member)| member.state().relay_state == RelayState::Demoted);
    (chunk_mask, demoted.map(|(slot, _)| slot.0).collect(), turns)
}

/// Returns a budget whose probes show `queue_delay`.
fn create_budget(queue_delay: Duration) -> LoadBudget {
    let mut budget = LoadBudget::default();
    let sample = QueueSample {
        delay: queue_delay,
        has_late_answers: true,
        idle_at: START,
    };
    budget.handle_sample(START, Some(sample));
    budget
}

#[test]
fn withholding_relays_are_demoted_and_their_chunks_go_through_the_others() {
    let (chunk_mask, demoted, turns) = judge_block(8, &mut create_budget(Duration::ZERO));
    assert_eq!(demoted, Vec::from_iter(0..8));
    assert!(
        turns
            .iter()
            .all(|(relay, index)| *relay >= 8 && chunk_mask >> index & 1 == 0)
    );
    assert_eq!(chunk_mask.count_ones() as usize + turns.len(), 49);
}

#[test]
fn no_relay_is_demoted_when_most_fail() {
    let (_, demoted, turns) = judge_block(16, &mut create_budget(Duration::ZERO));
    assert_eq!(demoted, []);
    assert!(!turns.is_empty());
}

#[test]
fn queue_at_the_splitter_causes_neither_a_demotion_nor_a_redispatch() {
    let (_, demoted, turns) = judge_block(8, &mut create_budget(millis(200)));
    assert_eq!((demoted, turns), (vec![], vec![]));
}

#[test]
fn exhausted_budget_grants_no_redispatch() {
    let mut budget = create_budget(Duration::ZERO);
    budget.grant_packets(START + millis(600), 10_000);
    assert_eq!(judge_block(8, &mut budget).2, []);
}

#[test]
fn liveness_check_asks_three_times_and_counts_the_members_that_never_answer() {
    let (mut team, mut request_counts) = (create_team(3), [0; 3]);
    // Only a full team counts its absent members.
    team.config.capacity = 3;
    team.start_liveness_check(START);
    for now in (0..=1_000)
        .step_by(10)
        .map(|time_ms| START + millis(time_ms))
    {
        team.handle_tick(
            now,
            &BlockArchive::new(Default::default()),
            &mut LoadBudget::default(),
        );
        send_ping(&mut team, now, 0, true);
        for output in drain_outputs(&mut team) {
            if let TeamOutput::Signal {
                session,
                signal: Signal::PingRequest,
            } = output
            {
                request_counts[session.0 as usize] += 1;
            }
        }
        let expected = if now - START < LIVENESS_CHECK_DURATION {
            0
        } else {
            2
        };
        assert_eq!(team.get_summary().absent_count, expected);
    }
    assert_eq!(request_counts, [1, 3, 3]);
}

#[test]
fn members_are_marked_offline_only_when_many_are_silent() {
    for (silent_count, expected) in [(2, 0), (3, 3)] {
        let (mut team, now) = (create_team(20), START + millis(2_000));
        (silent_count..20).for_each(|number| send_ping(&mut team, now, number, true));
        team.plan_block(now, LOAD);
        assert!((0..20).all(|_| team.visit_next_slot(now, START).is_some()));
        let offline_members = team
            .members()
            .values()
            .filter(|member| member.state().is_offline);
        assert_eq!(offline_members.count(), expected);
    }
}

#[test]
fn team_has_a_mesh_only_while_the_uplink_can_pay_for_its_rosters() {
    let (mut team, mut now, mut known_slots) = (create_team(200), START, BTreeSet::new());
    let mut update = team.create_roster(now, Slot(0), None);
    for (uplink_kbps, has_mesh) in [(25_000.0, true), (8_000.0, false), (25_000.0, true)] {
        now = now + millis(100);
        team.plan_block(
            now,
            TeamLoad {
                uplink_kbps,
                ..LOAD
            },
        );
        let deltas = std::iter::from_fn(|| Some(team.poll_roster_delta(now, Slot(0))?.0));
        for notices in update.take().into_iter().chain(deltas) {
            apply_roster(&mut known_slots, notices);
        }
        assert_eq!(known_slots.len(), if has_mesh { 200 } else { 0 });
        assert_eq!(team.turns.plan().mode == DeliveryMode::Mesh, has_mesh);
        assert_eq!(team.roster.sees_only_neighbors(Slot(0)), !has_mesh);
    }
}

#[test]
fn block_gets_no_turns_while_earlier_turns_would_make_it_late() {
    let mut team = create_team(20);
    team.plan_block(
        START,
        TeamLoad {
            turn_backlog: millis(600),
            ..LOAD
        },
    );
    team.dispatch_block(START, &create_block(0, 48, 8));
    assert_eq!(list_chunk_turns(&drain_outputs(&mut team)), []);
}

#[test]
fn member_that_claims_a_long_round_trip_gets_no_stripes_and_cannot_postpone_its_judgment() {
    let mut team = create_team(40);
    for number in 0..40 {
        team.create_roster(START, Slot(number), None);
    }
    for number in 0..40 {
        let ping = Ping {
            uplink_kbps: Some(20_000),
            mesh_role: proofcast_proto::wire::MeshRole::Partial,
            round_trip_ms: if number < 8 { 2_000 } else { 30 },
            ..Ping::default()
        };
        team.handle_ping(
            START,
            Slot(number),
            Some(([198, 51, 100, 1], number).into()),
            &ping,
        );
    }
    for _ in 0..10 {
        (0..40).for_each(|_| _ = team.visit_next_slot(START, START));
    }
    let turns = list_chunk_turns(&send_block(&mut team));
    assert_eq!(team.turns.plan().mode, DeliveryMode::Stripes);
    assert!(!turns.is_empty() && turns.iter().all(|(relay, _)| *relay >= 8));
    let due_at = team.members[Slot(0)].schedule_burst(START, 1, millis(400));
    assert!(due_at < START + millis(600));
}

/// Runs the visits, the deltas and the plan of the block interval that ends at `now`.
fn run_block_interval(team: &mut Team, now: Time, rosters: &mut [BTreeSet<(Slot, bool)>]) {
    let visits = (0..17 * crate::tick::VISITS_PER_TEAM_AND_TICK)
        .filter_map(|_| Some(team.visit_next_slot(now, now)?.0));
    let mut slots = Vec::from_iter(visits);
    slots.extend(std::iter::from_fn(|| Some(team.poll_urgent_member(now)?.0)));
    for slot in slots {
        send_ping(team, now, slot.0, true);
        while let Some((delta, _)) = team.poll_roster_delta(now, slot) {
            apply_roster(&mut rosters[usize::from(slot.0)], delta);
        }
    }
    let uplink_kbps = 25_000.0;
    team.plan_block(
        now,
        TeamLoad {
            uplink_kbps,
            ..LOAD
        },
    );
}

/// `roster` has each slot with whether it is a neighbor's entry or the mesh's.
fn apply_roster(roster: &mut BTreeSet<(Slot, bool)>, notices: Vec<Notice>) {
    for notice in notices {
        let (entries, is_neighbor) = match notice {
            Notice::Roster(update) => (update.entries, true),
            Notice::Mesh(MeshNotice::Changes(changes)) => (changes.entries, false),
            Notice::Mesh(MeshNotice::Stop) => {
                roster.retain(|(_, is_neighbor)| *is_neighbor);
                continue;
            }
            _ => continue,
        };
        for (slot, entry) in entries {
            _ = match entry {
                Some(_) => roster.insert((slot, is_neighbor)),
                None => roster.remove(&(slot, is_neighbor)),
            };
        }
    }
}

#[test]
fn takeover_during_a_wave_of_joins_keeps_the_mesh_and_its_queue() {
    let (mut team, mut standby_team) = (create_team(60), create_team(60));
    send_block(&mut team);
    for number in 60..300 {
        let (slot, record) = (Slot(number), MemberRecord::create_numbered(number));
        team.insert_member(START, slot, Member::new(START, &record, 500), false);
        let waits_for_mesh = team.get_member_state(slot).unwrap().waits_for_mesh;
        standby_team.insert_member(
            START,
            slot,
            Member::new(START, &record, 500),
            waits_for_mesh,
        );
    }
    standby_team.start_delivery(START);
    (0..300).for_each(|number| send_ping(&mut standby_team, START, number, true));
    send_block(&mut standby_team);
    assert_eq!(standby_team.turns.plan().mode, DeliveryMode::Mesh);
    assert_eq!(standby_team.roster().queue().waiting_count(), 240);
}

#[test]
fn wave_of_joins_enters_a_running_mesh_without_ending_it() {
    let (mut team, mut rosters) = (create_team(60), vec![BTreeSet::new(); 300]);
    let mut max_waiting_count = 0;
    for block_index in 0..120 {
        let now = START + millis(170) * block_index;
        let numbers = match block_index {
            0 => 0..60,
            10 => 60..300,
            _ => 0..0,
        };
        for number in numbers {
            if number >= 60 {
                let member = Member::new(now, &MemberRecord::create_numbered(number), 500);
                team.insert_member(now, Slot(number), member, false);
            }
            let snapshot = team.create_roster(now, Slot(number), None).unwrap();
            apply_roster(&mut rosters[usize::from(number)], snapshot);
        }
        run_block_interval(&mut team, now, &mut rosters);
        if block_index >= 9 {
            assert_eq!(
                team.turns.plan().mode,
                DeliveryMode::Mesh,
                "block {block_index}"
            );
        }
        let queue = team.roster().queue();
        max_waiting_count = max_waiting_count.max(queue.waiting_count());
        if let Some(slot) = (0..300).map(Slot).rfind(|slot| queue.is_waiting(*slot)) {
            let reply = team.create_ping_reply(slot).unwrap();
            assert_eq!(
                (reply.mode, reply.is_sampled),
                (DeliveryMode::Stripes, false)
            );
            assert!(
                rosters
                    .iter()
                    .filter(|roster| roster.iter().any(|(other, _)| *other == slot))
                    .count()
                    <= 32
            );
        }
    }
    assert!(max_waiting_count > 200, "{max_waiting_count}");
    for (slot, roster) in (0..).map(Slot).zip(&rosters) {
        assert_eq!(
            roster
                .iter()
                .filter(|(other, is_neighbor)| *other != slot && !is_neighbor)
                .count(),
            299
        );
    }
}

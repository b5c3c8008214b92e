use proofcast_proto::wire::{AccountSealKey, MeshChanges, MeshPosition, encode_message};
use proofcast_proto::{AccountId, PeerId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SLOT: Slot = Slot(0);
const FORGER: PeerId = PublicKey([7; 32]);

/// One member's copy of the mesh.
struct Replica {
    entries: Vec<Option<RosterEntry>>,
    position: Option<MeshPosition>,
}

impl Replica {
    fn new() -> Self {
        Self {
            entries: vec![None; 400],
            position: None,
        }
    }

    fn apply_notices(&mut self, notices: Vec<Notice>) {
        for notice in notices {
            assert!(encode_message(&notice).len() <= ControlStream::MAX_MESSAGE_SIZE);
            match notice {
                Notice::Mesh(MeshNotice::Start {
                    subscription,
                    removed_slots,
                    ..
                }) => {
                    self.position = Some(MeshPosition {
                        subscription,
                        version: 0,
                    });
                    for slot in removed_slots {
                        self.entries[usize::from(slot.0)] = None;
                    }
                }
                Notice::Mesh(MeshNotice::Changes(changes)) => {
                    assert!(self.apply_changes(changes), "a gap in the control stream")
                }
                _ => {}
            }
        }
    }

    /// Returns false after a gap.
    fn apply_changes(&mut self, changes: MeshChanges) -> bool {
        let position = self.position.as_mut().unwrap();
        let is_contiguous = changes.after_version <= position.version;
        if is_contiguous && changes.version > position.version {
            position.version = changes.version;
            for (slot, entry) in changes.entries {
                self.entries[usize::from(slot.0)] = entry;
            }
        }
        is_contiguous
    }

    /// Takes every delta that is due, and returns their count.
    fn take_deltas(&mut self, now: Time, log: &mut RosterLog) -> usize {
        let graph = NeighborGraph::default();
        let deltas = std::iter::from_fn(|| log.poll_delta(now, SLOT, &graph));
        deltas
            .map(|(notices, _)| self.apply_notices(notices))
            .count()
    }

    fn send_ping(&self, log: &mut RosterLog) {
        log.mesh_mut().handle_position(SLOT, self.position, true);
    }
}

/// Returns an entry with the largest encoding.
fn create_entry(revision: u32) -> RosterEntry {
    let seal = AccountSealKey::new(&proofcast_proto::SecretKey::from_bytes(&[0; 32]))
        .seal_account(PublicKey([0; 32]), AccountId([0; 32]));
    RosterEntry {
        account_seal: Some(seal),
        peer_id: PublicKey([1; 32]),
        nonce: u32::MAX,
        revision: u32::MAX - revision,
        address: "[2001:db8::1]:65535".parse().unwrap(),
        needs_small_datagrams: false,
        is_offline: false,
        is_bounded: false,
        is_receive_only: false,
        quotas: None,
    }
}

/// Returns a log that publishes bulletins, and a member that follows them.
fn create_follower() -> (RosterLog, Replica) {
    let (mut log, mut replica) = (RosterLog::new(PublicKey([0; 32])), Replica::new());
    let graph = NeighborGraph::default();
    for slot in [SLOT, Slot(1)] {
        log.set_entry(slot, Some(create_entry(0)), &graph);
    }
    replica.apply_notices(log.create_snapshot((SLOT, 0), false, None, &graph));
    replica.take_deltas(Time::ZERO, &mut log);
    replica.send_ping(&mut log);
    log.mesh_mut().publish_round(1);
    assert!(log.mesh().gets_bulletins(SLOT));
    (log, replica)
}

#[test]
fn deltas_and_partial_snapshots_reproduce_the_roster() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut log, graph) = (
        RosterLog::new(PublicKey([0; 32])),
        &NeighborGraph::default(),
    );
    let (mut expected, mut replica) = (vec![None; 400], Replica::new());
    expected[0] = Some(create_entry(0));
    log.set_entry(SLOT, expected[0], graph);

    for round in 0..60 {
        for _ in 0..random.random_range(0..500) {
            let index = random.random_range(1..expected.len());
            expected[index] = random.random_bool(0.8).then(|| create_entry(round));
            log.set_entry(Slot(index as u16), expected[index], graph);
        }
        let now = Time::ZERO + millis(2_000) * round;
        // Every second snapshot finds the budget spent.
        if round % 20 == 10 {
            while log.mesh_budget.try_take(now, 1) {}
        }
        if round % 10 == 0 {
            let revisions =
                (replica.entries.iter()).map(|entry| entry.map_or(0, |entry| entry.revision));
            let resume = RosterState {
                revisions: revisions.collect(),
                ..RosterState::default()
            };
            replica.apply_notices(log.create_snapshot((SLOT, 0), false, Some(&resume), graph));
            replica.take_deltas(now, &mut log);
        }
        replica.take_deltas(now + millis(1_000), &mut log);
        assert_eq!(replica.entries, expected, "round {round}");
    }
}

#[test]
fn ping_repairs_whatever_lost_and_reordered_bulletins_leave() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut log, mut replica) = create_follower();
        let (mut expected, mut delayed) = (replica.entries.clone(), Vec::new());
        let delivery_ratio = random.random::<f64>();
        for round in 1..=200 {
            let now = Time::ZERO + millis(160) * round;
            // The changes stop for the last two pings of each period.
            for _ in 0..random.random_range(0..8) * usize::from((1..60).contains(&(round % 100))) {
                let index = random.random_range(0..30);
                expected[index] = random.random_bool(0.7).then(|| create_entry(round));
                log.set_entry(
                    Slot(index as u16),
                    expected[index],
                    &NeighborGraph::default(),
                );
            }
            for body in log.mesh_mut().publish_round(3) {
                assert!(
                    encode_message(&body).len() <= proofcast_proto::wire::Bulletin::MAX_BODY_SIZE
                );
                delayed.extend(random.random_bool(delivery_ratio).then_some(body));
            }
            for body in delayed.extract_if(.., |_| random.random_bool(0.6)) {
                replica.apply_changes(body);
            }
            if round % 20 == 0 {
                replica.send_ping(&mut log);
            }
            replica.take_deltas(now, &mut log);
            if round % 100 == 0 {
                assert_eq!(replica.entries, expected, "seed {seed}, round {round}");
            }
        }
    }
}

#[test]
fn expulsion_goes_on_the_control_stream_only_if_no_ping_acknowledges_it() {
    for is_withheld in [false, true] {
        let (mut log, mut replica) = create_follower();
        log.remove_member(Slot(1), &NeighborGraph::default());
        log.mesh_mut().record_expulsions(Time::ZERO, &[FORGER]);
        let body = log.mesh_mut().publish_round(1).remove(0);
        assert_eq!(body.expulsions[0].peer_id, FORGER);
        if !is_withheld {
            replica.apply_changes(body);
        }
        replica.send_ping(&mut log);
        assert_eq!(replica.take_deltas(Time::ZERO, &mut log), 0);
        let slots = Vec::from_iter(is_withheld.then_some(SLOT));
        assert_eq!(
            log.mesh_mut().poll_retry(Time::ZERO + millis(3_500)),
            Some((vec![FORGER], slots))
        );
    }
}

#[test]
fn position_of_an_earlier_subscription_acknowledges_nothing() {
    let (mut log, earlier) = create_follower();
    let mut replica = Replica::new();
    replica.apply_notices(log.create_snapshot((SLOT, 0), false, None, &NeighborGraph::default()));
    earlier.send_ping(&mut log);
    replica.take_deltas(Time::ZERO, &mut log);
    assert_eq!(replica.entries, earlier.entries);
}

#[test]
fn answer_to_the_largest_claim_fits_one_message() {
    let mut log = RosterLog::new(PublicKey([0; 32]));
    let resume = RosterState {
        revisions: vec![1; 16_000],
        neighbors: (0..3_000).map(|index| (Slot(index), 1)).collect(),
        ..RosterState::default()
    };
    let notices = log.create_snapshot((SLOT, 0), false, Some(&resume), &NeighborGraph::default());
    assert!(encode_message(&notices).len() <= ControlStream::MAX_MESSAGE_SIZE);
}

#[test]
fn deltas_wait_for_the_snapshot_and_only_an_expulsion_is_urgent() {
    let (mut log, graph) = (
        RosterLog::new(PublicKey([0; 32])),
        &NeighborGraph::default(),
    );
    log.set_entry(Slot(1), Some(create_entry(0)), graph);
    log.set_entry(SLOT, Some(create_entry(0)), graph);
    assert!(log.poll_delta(Time::ZERO, SLOT, graph).is_none());
    log.create_snapshot((SLOT, 0), false, None, graph);
    log.set_entry(Slot(1), Some(create_entry(1)), graph);
    assert!(matches!(
        log.poll_delta(Time::ZERO, SLOT, graph),
        Some((_, Urgency::Routine))
    ));
    log.remove_member(Slot(1), graph);
    log.mesh_mut().record_removal(FORGER);
    assert!(matches!(
        log.poll_delta(Time::ZERO, SLOT, graph),
        Some((_, Urgency::Urgent(_)))
    ));
}

#[test]
fn expulsions_wait_only_behind_the_takeover_of_a_large_team_on_a_narrow_uplink() {
    let mut log = RosterLog::new(PublicKey([0; 32]));
    assert!(log.defer_expulsions(Time::ZERO, &[FORGER], 50).is_zero());
    let due_at = Time::ZERO + log.defer_expulsions(Time::ZERO, &[FORGER], 1_000);
    assert_eq!(due_at, Time::ZERO + MAX_EXPULSION_DELAY);
    assert_eq!(log.poll_deferred_expulsions(due_at - millis(1)), None);
    assert_eq!(log.poll_deferred_expulsions(due_at), Some(vec![FORGER]));
}

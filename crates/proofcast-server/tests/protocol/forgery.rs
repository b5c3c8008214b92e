//! A signed forgery that a viewer rejects is proven, and no accusation frames an honest relay.

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_splitter::SplitterEvent;
use proofcast_viewer::ViewerProtocol;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::*;

const FAR_FUTURE_OFFSET: u64 = 1 << 20;

#[test]
fn unissued_number_is_proven_at_any_distance_and_for_both_kinds() {
    let mut network = Network::start();
    let cases = [1, 2, 3, 4, 13, FAR_FUTURE_OFFSET]
        .map(|offset| (ContentKind::Chunk, offset))
        .into_iter()
        .chain([(ContentKind::Manifest, FAR_FUTURE_OFFSET)]);
    for (forger, (kind, offset)) in (1..).zip(cases) {
        let forgery = network.create_burst(forger, kind, get_number(&network, offset), b"forged");
        network.send_to_viewer(forger, 0, &forgery);
        network.run_for(500);
        assert_eq!(list_guilty_indices(&network), Vec::from_iter(1..=forger));
    }
}

#[test]
fn forger_of_an_unissued_number_is_banned_after_it_leaves() {
    let mut network = Network::start();
    let number = get_number(&network, FAR_FUTURE_OFFSET);
    send_forgery(&mut network, 1, number);
    network.viewers[1].viewer.leave(network.now);
    network.run_for(100);
    assert_eq!(
        network.viewers[0].viewer.list_teammates().count(),
        TEAM_SIZE - 2
    );
    network.run_for(400);
    assert_eq!(list_guilty_indices(&network), [1]);
}

#[test]
fn number_that_is_issued_before_its_accusation_arrives_is_proven_by_the_manifest() {
    let mut network = Network::start();
    network.is_dropped = is_accusation;
    let number = get_number(&network, 20);
    send_forgery(&mut network, 1, number);
    network.run_for(3_000);
    assert!(network.datagrams.iter().any(is_accusation) && network.list_banned_peers().is_empty());
    network.run_for(1_000);
    assert_eq!(list_guilty_indices(&network), [1]);
}

#[test]
fn reporter_carries_an_attested_proof_to_the_successor() {
    let mut network = Network::start();
    let number = get_number(&network, FAR_FUTURE_OFFSET);
    send_forgery(&mut network, 1, number);
    network.run_for(250);
    assert_eq!(network.list_banned_peers(), []);
    (network.drops_server_messages, network.drops_commits) = (true, true);
    network.run_for(200);
    assert_eq!(list_guilty_indices(&network), [1]);
    network.active_index = 1;
    network.run_for(2_000);
    assert_eq!(list_guilty_indices(&network), [1, 1]);
}

#[test]
fn sole_victim_of_many_forgers_gets_them_banned_without_a_resubmission() {
    let mut network = Network::start();
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    (1..TEAM_SIZE).for_each(|forger| _ = send_forgery(&mut network, forger, number));
    network.run_for(20);
    assert_eq!(list_guilty_indices(&network), Vec::from_iter(1..TEAM_SIZE));
}

#[test]
fn expulsion_is_repeated_only_to_a_member_that_has_not_acknowledged_it() {
    fn is_expulsion_for(datagram: &SentDatagram, index: usize) -> bool {
        datagram
            .notices
            .iter()
            .any(|notice| matches!(notice, Notice::Expel(_)))
            && datagram.destination == get_viewer_address(index)
    }
    let count_copies = |network: &Network| {
        [2, 3].map(|index| {
            network
                .datagrams
                .iter()
                .filter(|datagram| is_expulsion_for(datagram, index))
                .count()
        })
    };
    // After four early copies, one follows each ping.
    for (loss_duration_ms, expected_counts) in [(700, 4..=5), (8_000, 13..=16)] {
        let mut network = Network::start();
        network.is_dropped = |datagram| is_expulsion_for(datagram, 2);
        let number = network.list_blocks()[1].0.get_chunk_number(0);
        send_forgery(&mut network, 1, number);
        network.run_for(loss_duration_ms);
        let [lost_count, other_count] = count_copies(&network);
        // The roster delta repeats an expulsion whose acknowledgement is still on its way.
        assert!(
            expected_counts.contains(&lost_count) && (1..=2).contains(&other_count),
            "{lost_count}, {other_count}"
        );
        network.is_dropped = |_| false;
        network.run_for(2_000);
        assert_eq!(count_copies(&network), [lost_count + 1, other_count]);
        let peer_id = create_identity(1).public_key();
        assert!(
            network.viewers[2]
                .events
                .contains(&proofcast_viewer::ViewerEvent::PeerRemoved { peer_id })
        );
    }
}

#[test]
fn member_that_acknowledges_nothing_for_30_s_is_removed_without_a_ban_and_rejoins() {
    let mut network = Network::start();
    network.is_dropped = |datagram| {
        matches!(datagram.message, Message::Signal(Signal::Segment(_)))
            && datagram.destination == get_viewer_address(2)
    };
    network.viewers[1].viewer.leave(network.now);
    for (duration_ms, rejoin_count) in [(29_000, 0), (4_000, 1)] {
        network.run_for(duration_ms);
        let group = network.splitters[0].get_status(network.now).group;
        assert_eq!(
            (group.counters.admission_count, group.ban_count),
            (TEAM_SIZE as u64 + rejoin_count, 0)
        );
    }
}

#[test]
fn unsigned_garbage_hides_no_signed_forgery() {
    // The garbage is rejected at once, or fills the sender's quota of pending chunks.
    for offset in [0, 1, FAR_FUTURE_OFFSET] {
        let mut network = Network::start();
        network.run_for(50);
        let number = get_number(&network, offset);
        let garbage = network.create_burst(2, ContentKind::Chunk, number, b"garbage");
        for _ in 0..2_000 {
            network.send_to_viewer(1, 0, &garbage);
        }
        send_forgery(&mut network, 1, ChunkNumber(number.0 + 1));
        network.run_for(500);
        assert_eq!(list_guilty_indices(&network), [1], "offset {offset}");
    }
}

#[test]
fn forgery_in_a_flood_beyond_the_budget_is_proven_or_unread_and_honest_relays_are_read() {
    let mut network = Network::start();
    let (mut rejected_forgers, mut unread_count) = (Vec::new(), 0);
    for forger in 1..=4 {
        let blocks = network.list_blocks();
        for (block, _) in &blocks[1..11] {
            for index in 32..64 {
                let garbage = network.create_burst(
                    5,
                    ContentKind::Chunk,
                    block.get_chunk_number(index),
                    b"garbage",
                );
                (1..=4).for_each(|colluder| _ = network.send_to_viewer(colluder, 0, &garbage));
            }
        }
        let genuine = (network.datagrams.iter()).rfind(|datagram| {
            datagram.is_burst()
                && get_node_index(datagram.source) > 4
                && datagram.destination == get_viewer_address(0)
                && datagram
                    .message
                    .content()
                    .is_some_and(|content| content.kind() == ContentKind::Chunk)
        });
        let SentDatagram {
            source,
            destination,
            bytes,
            ..
        } = genuine.unwrap().clone();
        assert_eq!(
            network.deliver_datagram(source, destination, &bytes),
            DatagramOutcome::Duplicate
        );
        // Every second forger waits until the budget has refilled a little.
        network.run_for(forger as u64 % 2 * 300);
        match send_forgery(&mut network, forger, blocks[1].0.get_chunk_number(31)) {
            // It waits for its manifest if the flooders were that one's relays.
            DatagramOutcome::Forged | DatagramOutcome::Accepted => rejected_forgers.push(forger),
            DatagramOutcome::RateLimited => unread_count += 1,
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
        network.run_for(100);
    }
    assert!(
        unread_count > 0 && !rejected_forgers.is_empty(),
        "{rejected_forgers:?}"
    );
    assert_eq!(list_guilty_indices(&network), rejected_forgers);
    network.assert_playback(0);
}

#[test]
fn honest_relays_are_not_accused_while_manifests_are_lost() {
    let mut network = Network::start();
    network.is_dropped = |datagram| {
        datagram.destination == get_viewer_address(0)
            && (datagram.message.content())
                .is_some_and(|content| content.kind() == ContentKind::Manifest)
    };
    for active_index in [0, 1] {
        network.active_index = active_index;
        network.run_for(3_000);
    }
    assert!(!network.datagrams.iter().any(is_accusation));
    assert_eq!(
        network.viewers[0]
            .viewer
            .get_status()
            .counters
            .forged_chunk_count,
        0
    );
}

/// Accuses each honest burst as soon as it is sent, and old ones again, at both splitters: before,
/// during and after a takeover. A splitter that has stopped still handles them afterwards, like one
/// that was paused. The other broadcast is ahead, and has the same epoch numbers under other keys.
#[test]
fn no_splitter_attests_an_honest_signature() {
    let mut accusations = list_burst_accusations(&Network::start_with(1, 2, 1_000).datagrams);
    let mut network = Network::start();
    let mut attempt_count = 0;
    for step in 0..120 {
        network.active_index = usize::from((30..90).contains(&step));
        network.datagrams.clear();
        network.run_for(STEP_MS);
        for _ in 0..8 {
            if network.datagrams.iter().any(SentDatagram::is_burst) {
                break;
            }
            network.run_for(STEP_MS);
        }
        let fresh = list_burst_accusations(&network.datagrams);
        let old = [step, step * 37].map(|index| accusations[index % accusations.len()]);
        for (index, accusation) in fresh.iter().chain(&old).enumerate() {
            let message = Message::Signal(Signal::Accusation(Box::new(*accusation), None));
            for splitter in [0, 1] {
                let outcome = network.send_to_splitter(index % TEAM_SIZE, splitter, &message);
                attempt_count += u64::from(outcome == DatagramOutcome::Accepted);
            }
        }
        accusations.extend(fresh);
    }
    network.run_for(200);
    assert_eq!(network.list_banned_peers(), []);
    let rejected_count: u64 = (network.splitters.iter())
        .map(|splitter| {
            splitter
                .get_status(network.now)
                .group
                .counters
                .rejected_report_count
        })
        .sum();
    assert!(
        attempt_count > 500 && rejected_count > attempt_count / 2,
        "{rejected_count} of {attempt_count}"
    );
}

fn is_accusation(datagram: &SentDatagram) -> bool {
    matches!(datagram.message, Message::Signal(Signal::Accusation(..)))
}

/// Returns a number that no viewer holds, `block_offset` blocks after the newest sealed one.
fn get_number(network: &Network, block_offset: u64) -> ChunkNumber {
    BlockId(network.list_blocks()[0].0.0 + block_offset).get_chunk_number(40)
}

fn send_forgery(network: &mut Network, forger: usize, number: ChunkNumber) -> DatagramOutcome {
    let forgery = network.create_burst(forger, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(forger, 0, &forgery)
}

/// Verifies the proof of each ban, and returns the index of the viewer in each accepted report.
fn list_guilty_indices(network: &Network) -> Vec<usize> {
    for event in &network.splitter_events {
        if let SplitterEvent::CommitBan(ban) = event {
            let verdict = Proof::from_bytes(&ban.proof)
                .unwrap()
                .verify(network.stream);
            assert_eq!(verdict.unwrap().guilty_peer, ban.key.peer_id);
        }
    }
    let find_index = |peer_id| (0..).find(|index| create_identity(*index).public_key() == peer_id);
    network
        .list_banned_peers()
        .into_iter()
        .filter_map(find_index)
        .collect()
}

fn list_burst_accusations(datagrams: &[SentDatagram]) -> Vec<Accusation> {
    let mut accusations = Vec::new();
    for datagram in datagrams {
        if let Message::Relay {
            content, signature, ..
        } = &datagram.message
            && accusations
                .iter()
                .all(|known: &Accusation| known.signature != *signature)
        {
            accusations.push(Accusation {
                accused: create_identity(get_node_index(datagram.source)).public_key(),
                statement: RelayStatement::new(content),
                signature: *signature,
            });
        }
    }
    accusations
}

#[test]
fn bounded_neighbors_are_told_of_an_expulsion_that_no_disk_has() {
    let mut network = Network::create(1, 1, 0, &Default::default());
    network.configure_viewer = |_, config| config.max_peer_count = Some(32);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    network.drops_commits = true;
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    let forgery = network.create_burst(1, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(1, 0, &forgery);
    network.run_for(2_000);
    let expected = Notice::Expel(vec![create_identity(1).public_key()]);
    assert!((network.datagrams.iter()).any(|datagram| datagram.notices.contains(&expected)));
}

#[test]
fn forgery_under_a_replaced_session_is_unread_and_the_next_one_is_proven() {
    let mut network = Network::start();
    for (is_replaced, expected) in [
        (true, DatagramOutcome::Unauthenticated),
        (false, DatagramOutcome::Forged),
    ] {
        let number = network.list_blocks()[1].0.get_chunk_number(0);
        let burst = network.create_burst(0, ContentKind::Chunk, number, &[1; CHUNK_SIZE]);
        let bytes = network.seal_message(0, network.get_recipient(1), &burst);
        if is_replaced {
            network.restart_viewer(0);
            network.run_for(1_000);
        }
        let outcome =
            network.deliver_datagram(get_viewer_address(0), get_viewer_address(1), &bytes);
        network.run_for(500);
        assert_eq!(
            (outcome, network.list_banned_peers().is_empty()),
            (expected, is_replaced)
        );
    }
}

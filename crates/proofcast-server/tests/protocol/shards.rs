//! Teams on several shards, and members without connections.

use proofcast_proto::wire::{Message, Signal};
use proofcast_splitter::{Limits, SplitterEvent};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ViewerEvent, ViewerProtocol};

use crate::network::*;

const TEAM_CAPACITY: usize = 12;

/// Returns a network whose only team is full, so that one more viewer opens a team on the other shard.
fn create_full_network() -> Network {
    let limits = Limits {
        team_capacity: TEAM_CAPACITY as u32,
        prefix_join_burst: Some(100),
        ..Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.add_viewers(TEAM_CAPACITY);
    network.run_for(3_000);
    network
}

fn count_connection_attempts(network: &Network) -> usize {
    let events = network.viewers.iter().flat_map(|node| &node.events);
    events
        .filter(|event| matches!(event, ViewerEvent::Connect { .. }))
        .count()
}

/// Returns the team of the viewer at `index`, as the splitters last reported it.
fn get_team_index(network: &Network, index: usize) -> usize {
    let expected_id = create_identity(index).public_key();
    let team_index = (network.splitter_events.iter().rev()).find_map(|event| match *event {
        SplitterEvent::Admitted {
            peer_id,
            team_index,
        }
        | SplitterEvent::Moved {
            peer_id,
            team_index,
        } if peer_id == expected_id => Some(team_index),
        _ => None,
    });
    team_index.unwrap()
}

fn assert_rosters_match_teams(network: &Network, indices: &[usize]) {
    for &index in indices {
        let teammates = indices.iter().filter(|other| {
            **other != index && get_team_index(network, **other) == get_team_index(network, index)
        });
        let mut expected =
            Vec::from_iter(teammates.map(|other| create_identity(*other).public_key()));
        let mut actual = Vec::from_iter(
            (network.viewers[index].viewer.list_teammates()).map(|(_, entry)| entry.peer_id),
        );
        expected.sort();
        actual.sort();
        assert_eq!(actual, expected, "viewer {index}");
    }
}

fn count_moves(network: &Network) -> usize {
    (network.splitter_events.iter())
        .filter(|event| matches!(event, SplitterEvent::Moved { .. }))
        .count()
}

#[test]
fn members_move_between_shards_and_follow_a_takeover_without_a_connection() {
    let mut network = create_full_network();
    network.add_viewers(4);
    let indices = Vec::from_iter(0..network.viewers.len());
    network.run_for(3_000);
    assert!(count_moves(&network) >= 3);
    assert_rosters_match_teams(&network, &indices);

    network.active_index = 1;
    network.run_for(3_000);
    network.viewers[0].viewer.leave(network.now);
    network.run_for(1_000);
    assert_rosters_match_teams(&network, &indices[1..]);
    indices[1..]
        .iter()
        .for_each(|index| network.assert_playback(*index));
    assert_eq!(count_connection_attempts(&network), indices.len());
    assert!((network.viewers.iter()).all(|node| node.viewer.control_connection().is_none()));
}

#[test]
fn stalled_shard_delays_no_other_team_and_its_late_transfers_arrive() {
    let mut network = create_full_network();
    network.add_viewers(1);
    network.run_for(30);
    let (move_count, block_count) = (count_moves(&network), network.list_blocks().len());
    assert!(move_count > 0);
    network.run_for(500);
    // Only the first four members may move at once. The others do while their shard is stalled.
    network.add_viewers(2);
    network.run_for(100);
    network.splitters[0].set_stalled_shard(network.now, Some(0));
    network.run_for(1_000);
    assert!(network.list_blocks().len() >= block_count + 8);
    let is_turn = |datagram: &&SentDatagram| {
        matches!(
            datagram.message,
            Message::Direct { .. } | Message::Turn { .. }
        )
    };
    let last_content = network
        .datagrams
        .iter()
        .rfind(is_turn)
        .unwrap()
        .message
        .content()
        .unwrap();
    assert_eq!(last_content.number().block(), network.list_blocks()[0].0);
    // The stalled shard could not serve a new member.
    assert!(network.try_join(50, get_viewer_address(50)).is_none());

    network.splitters[0].set_stalled_shard(network.now, None);
    network.run_for(5_000);
    let indices = Vec::from_iter(0..network.viewers.len());
    assert_rosters_match_teams(&network, &indices);
    let status = network.splitters[0].get_status(network.now);
    assert_eq!(
        (status.viewer_count, status.group.counters.admission_count),
        (indices.len(), indices.len() as u64)
    );
}

#[test]
fn standby_gets_every_team_of_a_snapshot_that_takes_several_steps() {
    let limits = Limits {
        min_team_count: 50,
        prefix_join_burst: Some(100),
        ..Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.add_viewers(30);
    network.run_for(500);
    // It misses these members' records, and so asks for a snapshot.
    network.drops_server_messages = true;
    network.add_viewers(30);
    network.run_for(60);
    network.drops_server_messages = false;
    network.run_for(1_500);
    let statuses = [0, 1].map(|index| network.splitters[index].get_status(network.now));
    assert_eq!(
        statuses.map(|status| (status.viewer_count, status.is_ready)),
        [(60, true); 2]
    );
}

#[test]
fn viewer_that_misses_its_removal_learns_of_its_ban_from_its_next_join() {
    let mut network = Network::start();
    network.is_dropped =
        |datagram| matches!(datagram.message, Message::Signal(Signal::Removed { .. }));
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    let forgery = network.create_burst(1, proofcast_proto::ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(1, 0, &forgery);
    network.run_for(3_000);
    assert!((network.viewers[1].events).contains(&ViewerEvent::Refused(
        proofcast_proto::wire::Refusal::Banned
    )));
}

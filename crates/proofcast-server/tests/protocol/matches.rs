//! The end of a match, and the loss of a whole group.

use proofcast_proto::wire::{Notice, Refusal};
use proofcast_proto::*;
use proofcast_splitter::{DurableRecord, MatchState, StoreEvent};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ViewerEvent, ViewerProtocol, ViewerState};

use crate::network::{Network, TEAM_SIZE, get_splitter_address};

fn set_match_state(network: &mut Network, number: u32, has_ended: bool) {
    let number = MatchNumber(number);
    network.splitters[network.active_index].handle_store(
        network.now,
        StoreEvent::RecordStored(DurableRecord::Match(MatchState { number, has_ended })),
    );
}

fn assert_team_has_ended(network: &Network) {
    for node in &network.viewers[..TEAM_SIZE] {
        assert_eq!(node.viewer.get_status().state, ViewerState::Ended);
    }
}

fn get_last_played_packet(network: &Network, index: usize) -> &[u8] {
    let mut events = network.viewers[index].events.iter().rev();
    events
        .find_map(|event| match event {
            ViewerEvent::Play { bytes, .. } => bytes.rchunks(PACKET_SIZE).next(),
            _ => None,
        })
        .unwrap()
}

#[test]
fn viewers_play_the_last_byte_whenever_the_splitter_fails_during_the_end() {
    for failure_delay_ms in [50, 1_900, 2_020, 10_000] {
        let mut network = Network::start();
        set_match_state(&mut network, 1, true);
        network.feed_lags = [None; 2];
        let feed_size = network.source.len();
        network.run_for(failure_delay_ms);
        network.active_index = 1;
        network.run_for(7_000);
        network.source.truncate(feed_size);
        assert_team_has_ended(&network);
        for index in 0..TEAM_SIZE {
            network.assert_playback(index);
            assert!(
                network
                    .source
                    .ends_with(get_last_played_packet(&network, index))
            );
        }
    }
}

#[test]
fn immediate_start_ends_only_the_viewers_of_the_previous_match() {
    let mut network = Network::start();
    set_match_state(&mut network, 2, false);
    network.add_viewers(1);
    network.run_for(8_000);
    assert_team_has_ended(&network);
    network.assert_playback(TEAM_SIZE);
    assert_eq!(network.splitters[0].get_status(network.now).viewer_count, 1);
}

#[test]
fn viewer_that_missed_the_end_does_not_join_the_next_match() {
    let mut network = Network::start();
    network.active_index = 2;
    network.run_for(5_000);
    let last_packet = get_last_played_packet(&network, 0).to_vec();
    network.splitters = Network::create_without_feed(1, 2, 0, &Default::default()).splitters;
    network.active_index = 0;
    set_match_state(&mut network, 2, false);
    network.run_for(12_000);
    assert_team_has_ended(&network);
    assert_eq!(get_last_played_packet(&network, 0), last_packet);
}

#[test]
fn new_viewer_waits_for_the_next_match_without_errored_seconds() {
    let mut network = Network::start();
    set_match_state(&mut network, 1, true);
    network.feed_lags = [None; 2];
    network.add_viewers(1);
    network.run_for(8_000);
    assert!(
        network.viewers[TEAM_SIZE]
            .events
            .contains(&ViewerEvent::Refused(Refusal::NoMatch))
    );
    set_match_state(&mut network, 2, false);
    network.run_for(12_000);
    network.feed_lags = [Some(0); 2];
    network.run_for(6_000);
    network.assert_playback(TEAM_SIZE);
    let status = network.viewers[TEAM_SIZE].viewer.get_status();
    assert_eq!(
        (status.state, status.errored_second_count),
        (ViewerState::Watching, 0)
    );
}

#[test]
fn viewer_tries_another_group_only_when_no_standby_takes_over() {
    let (mut network, other_address) = (Network::start(), get_splitter_address(7));
    network.viewers[0]
        .viewer
        .handle_notice(network.now, Notice::OtherGroups(vec![vec![other_address]]));
    for (active_index, duration_ms, expected) in
        [(1, 6_000, false), (2, 2_500, false), (2, 1_200, true)]
    {
        network.active_index = active_index;
        network.run_for(duration_ms);
        let has_tried = (network.viewers[0].events.iter())
            .any(|event| matches!(event, ViewerEvent::Connect { address, .. } if *address == other_address));
        assert_eq!(has_tried, expected, "after {duration_ms} ms");
    }
}

#[test]
fn outage_before_the_end_is_counted_by_a_restarted_splitter() {
    let mut network = Network::start();
    network.active_index = 2;
    network.run_for(12_000);
    network.splitters = Network::create_without_feed(1, 2, 0, &Default::default()).splitters;
    network.active_index = 0;
    set_match_state(&mut network, 1, true);
    network.run_for(12_000);
    assert_team_has_ended(&network);
    let counters = network.splitters[0].get_status(network.now).group.counters;
    assert!(counters.errored_viewer_second_count >= 9 * TEAM_SIZE as u64);
}

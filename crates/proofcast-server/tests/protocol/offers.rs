//! Takeovers in an edge group, whose sealer runs elsewhere and never changes.

use proofcast_proto::wire::{Acceptance, Message, Notice, Ping, Signal};
use proofcast_splitter::{Command, SplitterRole, StoreEvent};
use proofcast_viewer::{PeerTransport, ViewerEvent};

use crate::network::*;

/// The indices of the edges, best first. The core has index 0.
const FIRST: usize = 1;
const SECOND: usize = 2;
const THIRD: usize = 3;

#[test]
fn viewers_resume_within_600_ms_in_the_same_epoch_and_session() {
    for phase_ms in (0..200).step_by(25) {
        let mut network = start_group(2);
        network.run_for(phase_ms);
        network.stopped_indices.insert(FIRST);
        let failed_size = network.source.len();
        network.run_for(600);
        let first_new_chunk = &network.source[failed_size..][..proofcast_proto::CHUNK_SIZE];
        for node in &network.viewers {
            let has_resumed = node.events.iter().any(|event| matches!(event, ViewerEvent::Play { bytes, .. } if bytes.chunks(first_new_chunk.len()).any(|chunk| chunk == first_new_chunk)));
            assert!(has_resumed, "phase_ms={phase_ms}");
        }
        assert_seamless_playback(&mut network, &[SECOND]);
    }
}

#[test]
fn cut_between_the_splitters_moves_nobody() {
    let mut network = start_group(2);
    network.cut_link(FIRST, SECOND);
    network.run_for(10_000);
    assert!(
        count_datagrams(&network, |message| *message
            == Message::Signal(Signal::Offer))
            > 0
    );
    assert_eq!(count_takeover_notices(&network), 0);
    assert_seamless_playback(&mut network, &[FIRST]);
}

#[test]
fn beacons_prevent_an_offer_while_heartbeats_are_lost() {
    let mut network = start_group(2);
    network.cut_link(FIRST, SECOND);
    network.delivers_beacons = true;
    network.run_for(3_000);
    assert_eq!(
        count_datagrams(&network, |message| *message
            == Message::Signal(Signal::Offer)),
        0
    );
}

#[test]
fn liars_cause_no_takeover_from_a_splitter_that_its_standby_hears() {
    let mut network = start_group(2);
    run_with_liars(&mut network, 3_000);
    assert_eq!(count_takeover_notices(&network), 0);
    assert_seamless_playback(&mut network, &[FIRST]);
}

#[test]
fn liars_move_only_themselves_and_cost_no_later_takeover() {
    for fails_later in [false, true] {
        let mut network = start_group(2);
        network.cut_link(FIRST, SECOND);
        // Longer than the timeout of a silent member.
        run_with_liars(&mut network, 15_000);
        assert_eq!(list_active_indices(&network), [FIRST, SECOND]);
        let is_told = |index| {
            (network.datagrams.iter()).any(|datagram| {
                datagram.destination == get_viewer_address(index) && has_takeover(datagram)
            })
        };
        assert_eq!(
            Vec::from_iter((0..TEAM_SIZE).filter(|index| is_told(*index))),
            [0, 1]
        );
        match fails_later {
            true => _ = network.stopped_indices.insert(FIRST),
            false => network.cut_links.clear(),
        }
        assert_seamless_playback(&mut network, &[if fails_later { SECOND } else { FIRST }]);
    }
}

/// The delay grows like a queue, for which a viewer waits twice. The harness can shape only the link of a core.
#[test]
fn nearby_liars_move_no_distant_viewer_and_prevent_no_needed_takeover() {
    for (delay_ms, max_takeover_ms) in [(20, 400), (150, 700), (300, 1_700), (500, 1_700)] {
        let mut network = Network::start();
        network.link = Some(ShapedLink::new(1_000_000, proofcast_proto::millis(100)));
        network.cut_link(0, 1);
        for step in 1..=40 {
            network.link.as_mut().unwrap().path_delay =
                proofcast_proto::millis(delay_ms * step.min(20) / 20);
            run_with_liars(&mut network, 100);
        }
        let count_followers = |network: &Network| {
            (2..TEAM_SIZE)
                .filter(|index| has_followed(network, *index, 1))
                .count()
        };
        assert_eq!(count_followers(&network), 0, "delay_ms={delay_ms}");
        network.active_index = 1;
        run_with_liars(&mut network, max_takeover_ms);
        assert_eq!(
            count_followers(&network),
            TEAM_SIZE - 2,
            "delay_ms={delay_ms}"
        );
    }
}

/// Too few accept for a quorum, so they must be stranded first.
#[test]
fn silent_majority_only_delays_a_takeover() {
    let mut network = start_group(2);
    network.is_dropped = |datagram| {
        datagram.destination == get_splitter_address(SECOND) && get_node_index(datagram.source) >= 2
    };
    network.stopped_indices.insert(FIRST);
    network.run_for(1_200);
    assert!((0..2).all(|index| has_followed(&network, index, SECOND)));
}

#[test]
fn both_sides_of_a_partition_play_and_merge_without_a_join() {
    type Filter = fn(&SentDatagram) -> bool;
    let cases: [(Filter, usize); 2] = [
        (crosses_partition::<2>, FIRST),
        (crosses_partition::<10>, SECOND),
    ];
    for ((is_dropped, expected), duration_ms) in cases
        .into_iter()
        .flat_map(|case| [(case, 2_000), (case, 25_000)])
    {
        let mut network = start_group(2);
        network.cut_link(FIRST, SECOND);
        (network.is_dropped, network.drops_connection_attempts) = (is_dropped, true);
        network.run_for(duration_ms);
        assert_eq!(list_active_indices(&network), [FIRST, SECOND]);
        network.cut_links.clear();
        network.is_dropped = |_| false;
        network.drops_connection_attempts = false;
        assert_seamless_playback(&mut network, &[expected]);
    }
}

/// The standby cannot tell the cut from a failure, and a cache may need its stream. So it serves nobody until the heal.
#[test]
fn cut_before_the_first_join_costs_no_viewer_its_splitter_its_session_or_a_chunk() {
    let mut network = Network::create(1, 1, 0, &proofcast_splitter::Limits::default());
    network.run_for(2_000);
    network.cut_link(0, 1);
    network.run_for(3_000);
    network.add_viewers(8);
    network.run_for(5_000);
    network.cut_links.clear();
    network.run_for(12_000);
    let roles = [0, 1].map(|index| network.splitters[index].get_status(network.now).role);
    assert_eq!(roles, [SplitterRole::Active, SplitterRole::Standby]);
    assert_eq!(count_takeover_notices(&network), 0);
    for (index, node) in network.viewers.iter().enumerate() {
        network.assert_playback(index);
        let joins =
            (node.events.iter()).filter(|event| matches!(event, ViewerEvent::Joined { .. }));
        assert_eq!(joins.count(), 1, "viewer {index}");
    }
}

#[test]
fn splitters_that_started_apart_merge_into_the_one_with_more_viewers() {
    let mut network = create_group(2);
    network.cut_link(FIRST, SECOND);
    network.run_for(3_000);
    network.configure_viewer = |index, config| {
        config.splitters = vec![get_splitter_address(if index < 4 { FIRST } else { SECOND })]
    };
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    assert_eq!(list_active_indices(&network), [FIRST, SECOND]);
    network.cut_links.clear();
    assert_seamless_playback(&mut network, &[SECOND]);
    assert_eq!(
        network.splitters[SECOND]
            .get_status(network.now)
            .viewer_count,
        TEAM_SIZE
    );
    // The merged group fails over like any other.
    network.stopped_indices.insert(SECOND);
    assert_seamless_playback(&mut network, &[FIRST]);
}

#[test]
fn splitter_that_returns_after_any_outage_costs_no_chunk() {
    for duration_ms in (100..1_500).step_by(100).chain([5_000]) {
        let mut network = start_group(2);
        network.stopped_indices.insert(FIRST);
        network.run_for(duration_ms);
        network.stopped_indices.clear();
        network.run_for(2_000);
        let active_indices = list_active_indices(&network);
        assert_eq!(active_indices.len(), 1, "duration_ms={duration_ms}");
        assert!(
            duration_ms < 600 || active_indices == [SECOND],
            "duration_ms={duration_ms}"
        );
        assert_seamless_playback(&mut network, &active_indices);
    }
}

#[test]
fn only_the_best_standby_takes_over_and_the_next_replaces_it_at_any_time() {
    for delay_ms in [0, 200, 300, 400, 500, 800, 3_000] {
        let mut network = start_group(3);
        network.stopped_indices.insert(FIRST);
        network.run_for(delay_ms);
        assert!(
            !list_active_indices(&network).contains(&THIRD),
            "delay_ms={delay_ms}"
        );
        network.stopped_indices.insert(SECOND);
        assert_seamless_playback(&mut network, &[THIRD]);
    }
}

#[test]
fn splitter_that_shuts_down_hands_over_without_a_silence() {
    let mut network = start_group(3);
    network.splitters[FIRST].handle_command(network.now, Command::Shutdown);
    network.run_for(50);
    assert!(network.splitters[FIRST].is_shutdown_complete(network.now));
    network.stopped_indices.insert(FIRST);
    assert_seamless_playback(&mut network, &[SECOND]);
    let is_acceptance = |message: &Message| matches!(message, Message::Signal(Signal::Ping(ping)) if ping.acceptance.is_some());
    assert_eq!(count_datagrams(&network, is_acceptance), 0);
}

#[test]
fn standby_replaces_a_splitter_that_it_hears_and_viewers_do_not() {
    type Filter = fn(&SentDatagram) -> bool;
    let filters: [Filter; 2] = [
        |datagram| datagram.source == get_splitter_address(FIRST),
        |datagram| [datagram.source, datagram.destination].contains(&get_splitter_address(FIRST)),
    ];
    for is_dropped in filters {
        let mut network = start_group(2);
        (network.is_dropped, network.drops_connection_attempts) = (is_dropped, true);
        assert_seamless_playback(&mut network, &[SECOND]);
    }
}

#[test]
fn viewers_leave_a_splitter_only_if_no_upstream_gives_it_the_stream() {
    for (is_cut_from_standby, expected) in [(false, FIRST), (true, SECOND)] {
        let mut network = start_group(2);
        network.cut_link(0, FIRST);
        if is_cut_from_standby {
            network.cut_link(FIRST, SECOND);
        }
        network.run_for(3_000);
        network.cut_links.clear();
        assert_seamless_playback(&mut network, &[expected]);
    }
}

#[test]
fn viewers_without_udp_lose_no_chunk() {
    let mut network = create_group(2);
    network.run_for(3_000);
    network.configure_viewer = |_, config| {
        config.splitters.remove(0);
        config.peer_transport = PeerTransport::None;
    };
    network.add_viewers(4);
    network.run_for(3_000);
    network.stopped_indices.insert(FIRST);
    network.run_for(500);
    assert_eq!(list_active_indices(&network), [SECOND]);
    network.run_for(4_000);
    (0..4).for_each(|index| network.assert_playback(index));
}

#[test]
fn standby_notices_the_loss_of_the_last_updates() {
    let mut network = start_group(2);
    network.cut_link(FIRST, SECOND);
    network.delivers_beacons = true;
    network.add_viewers(1);
    network.run_for(3_000);
    network.cut_links.clear();
    network.run_for(200);
    network.stopped_indices.insert(FIRST);
    assert_seamless_playback(&mut network, &[SECOND]);
}

/// Returns a network that has not run for long enough for a lone edge to become active.
fn create_group(edge_count: usize) -> Network {
    let groups = [("core", 1, true), ("edge", edge_count, false)];
    let mut network = Network::create_configured_site(1, &groups, |config| {
        config.limits.prefix_join_burst = Some(100)
    });
    let read_at = network.now;
    network.splitters[0].handle_store(read_at, StoreEvent::BansLoaded { read_at });
    network.splitters[0].handle_command(network.now, Command::SetDraining(true));
    network
}

fn start_group(edge_count: usize) -> Network {
    let mut network = create_group(edge_count);
    network.run_for(2_000);
    network.configure_viewer = |_, config| _ = config.splitters.remove(0);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    assert_eq!(list_active_indices(&network), [FIRST]);
    network.datagrams.clear();
    network
}

/// The viewers below `SECOND_SIDE_COUNT` reach only each other and the second edge.
fn crosses_partition<const SECOND_SIDE_COUNT: usize>(datagram: &SentDatagram) -> bool {
    let is_on_second_side = |address| {
        address == get_splitter_address(SECOND)
            || (0..SECOND_SIDE_COUNT).any(|index| address == get_viewer_address(index))
    };
    is_on_second_side(datagram.source) != is_on_second_side(datagram.destination)
}

/// Viewers 0 and 1 tell the standby that they have long lost their splitter.
fn run_with_liars(network: &mut Network, duration_ms: u64) {
    let standby_index = SECOND.min(network.splitters.len() - 1);
    for _ in 0..duration_ms / 100 {
        for index in [0, 1] {
            let ping = Ping {
                id: 20_000 + (network.now.as_micros() / 100_000) as u16,
                acceptance: Some(Acceptance {
                    is_splitter_silent: true,
                    duration_ms: u16::MAX,
                    first_missing_block: Default::default(),
                }),
                ..Ping::default()
            };
            network.send_to_splitter(index, standby_index, &Message::Signal(Signal::Ping(ping)));
        }
        network.run_for(100);
    }
}

/// A viewer sends segments only to the splitter that it follows.
fn has_followed(network: &Network, viewer_index: usize, splitter_index: usize) -> bool {
    network.datagrams.iter().any(|datagram| {
        (datagram.source, datagram.destination)
            == (
                get_viewer_address(viewer_index),
                get_splitter_address(splitter_index),
            )
            && matches!(datagram.message, Message::Signal(Signal::Segment(_)))
    })
}

fn list_active_indices(network: &Network) -> Vec<usize> {
    Vec::from_iter((FIRST..network.splitters.len()).filter(|index| {
        network.is_running(*index)
            && network.splitters[*index].get_status(network.now).role == SplitterRole::Active
    }))
}

fn count_datagrams(network: &Network, is_counted: fn(&Message) -> bool) -> usize {
    (network.datagrams.iter())
        .filter(|datagram| is_counted(&datagram.message))
        .count()
}

fn has_takeover(datagram: &SentDatagram) -> bool {
    (datagram.notices.iter()).any(|notice| matches!(notice, Notice::Takeover(_)))
}

fn count_takeover_notices(network: &Network) -> usize {
    network
        .datagrams
        .iter()
        .filter(|datagram| has_takeover(datagram))
        .count()
}

/// Runs for longer than a search takes, and asserts that every viewer has one join, one epoch and every byte.
#[track_caller]
fn assert_seamless_playback(network: &mut Network, expected_indices: &[usize]) {
    network.run_for(5_000);
    assert_eq!(list_active_indices(network), expected_indices);
    for (index, node) in network.viewers.iter().enumerate() {
        network.assert_playback(index);
        let events = (node.events.iter()).filter(|event| {
            matches!(
                event,
                ViewerEvent::Joined { .. } | ViewerEvent::EpochChanged { .. }
            )
        });
        assert_eq!(
            events.clone().count(),
            2,
            "viewer {index}: {:?}",
            Vec::from_iter(events)
        );
    }
}

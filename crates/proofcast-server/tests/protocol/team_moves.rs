//! When a whole group is lost, each of its teams continues at one other group, with the same peers.

use std::collections::BTreeSet;
use std::time::Duration;

use proofcast_proto::wire::{DeliveryMode, Message, MoveRequest, MoveToken, Notice, Signal};
use proofcast_proto::{BlockId, DatagramOutcome};
use proofcast_splitter::{Command, SplitterConfig, SplitterStatus, StoreEvent};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{PeerTransport, ViewerConfig, ViewerEvent, ViewerProtocol};

use crate::bulletins::{
    FORGER, count_holders_of, has_roster_change, send_forgery, send_forgery_from,
};
use crate::network::*;

/// The longest pause of a moved viewer's output.
const MAX_STALL: Duration = Duration::from_millis(1_500);

/// The processes 0 and 1 are the core, 2 and 3 the group that is lost, and 4 a further edge.
const GROUPS: [(&str, usize, bool); 3] = [("main", 2, true), ("b", 2, false), ("c", 1, false)];
const LOST_INDICES: [usize; 2] = [2, 3];
const ACTIVE_INDICES: [usize; 3] = [0, 2, 4];

type ConfigureViewer = fn(usize, &mut ViewerConfig);

/// Returns a site whose group `b` has the first `member_count` viewers, in teams of up to 16.
fn start_site(
    member_count: usize,
    configure_viewer: ConfigureViewer,
    configure: impl Fn(&mut SplitterConfig),
) -> Network {
    let mut network = Network::create_configured_site(1, &GROUPS, |config| {
        config.limits.team_capacity = 16;
        configure(config)
    });
    network.configure_viewer = configure_viewer;
    network.run_for(2_000);
    for is_draining in [true, false] {
        for index in [0, 4] {
            network.splitters[index].handle_command(network.now, Command::SetDraining(is_draining));
        }
        network.run_for(500);
        network.add_viewers(member_count * usize::from(is_draining));
        network.run_for(6_000);
    }
    assert_eq!(count_members(&network), [0, member_count, 0]);
    network
}

fn get_status(network: &Network, index: usize) -> SplitterStatus {
    network.splitters[index].get_status(network.now)
}

fn count_members(network: &Network) -> [usize; 3] {
    ACTIVE_INDICES.map(|index| get_status(network, index).viewer_count)
}

/// Returns the sizes of the teams that have members, at each of `indices`.
fn list_team_sizes(network: &Network, indices: &[usize]) -> Vec<usize> {
    let teams = (indices.iter()).flat_map(|index| get_status(network, *index).teams);
    let mut sizes = Vec::from_iter(teams.map(|team| team.viewer_count).filter(|size| *size > 0));
    sizes.sort_unstable();
    sizes
}

/// Runs for `duration_ms`, checks every viewer's output, and returns the events and the longest stall of any.
fn observe_viewers(network: &mut Network, duration_ms: u64) -> (Vec<ViewerEvent>, Duration) {
    let mut event_counts = Vec::from_iter(network.viewers.iter().map(|node| node.events.len()));
    let mut played_times = vec![network.now; network.viewers.len()];
    let (mut events, mut max_stall) = (Vec::new(), Duration::ZERO);
    for _ in 0..duration_ms / STEP_MS {
        network.run_for(STEP_MS);
        for (index, node) in network.viewers.iter().enumerate() {
            for event in &node.events[event_counts[index]..] {
                match event {
                    ViewerEvent::Play { .. } => played_times[index] = network.now,
                    event => events.push(event.clone()),
                }
            }
            event_counts[index] = node.events.len();
            max_stall = max_stall.max(network.now - played_times[index]);
        }
    }
    for (index, node) in network.viewers.iter().enumerate() {
        network.assert_playback(index);
        let errored_count = node.viewer.get_status().errored_second_count;
        assert_eq!(errored_count, 0, "viewer {index}");
    }
    (events, max_stall)
}

fn is_join_or_lost_peer(event: &ViewerEvent) -> bool {
    matches!(
        event,
        ViewerEvent::Connect { .. } | ViewerEvent::PeerRemoved { .. }
    )
}

fn find_token(network: &Network, viewer_index: usize) -> MoveToken {
    let datagrams = (network.datagrams.iter())
        .filter(|datagram| datagram.destination == get_viewer_address(viewer_index));
    let notices = datagrams.flat_map(|datagram| &datagram.notices);
    let tokens = notices.filter_map(|notice| match notice {
        Notice::MoveToken(token) => Some(token.clone()),
        _ => None,
    });
    tokens.last().expect("every member gets a token")
}

/// Sends `token` from the viewer `sender` to both other groups.
fn request_move(network: &mut Network, sender: usize, token: &MoveToken) -> [DatagramOutcome; 2] {
    let message = Message::Signal(Signal::Move(Box::new(MoveRequest {
        token: token.clone(),
        next_block: BlockId::default(),
    })));
    [0, 4].map(|index| network.send_to_splitter(sender, index, &message))
}

#[test]
fn teams_of_a_lost_group_spread_over_the_others_without_a_join_or_a_lost_peer() {
    let configurations: [(ConfigureViewer, _); 2] = [
        (|_, _| {}, DeliveryMode::Mesh),
        (
            |_, config| config.max_peer_count = Some(8),
            DeliveryMode::Stripes,
        ),
    ];
    for (configure_viewer, expected_mode) in configurations {
        let mut network = start_site(26, configure_viewer, |_| {});
        let expected_sizes = list_team_sizes(&network, &[2]);
        assert_eq!(expected_sizes.len(), 2);
        network.stopped_indices.extend(LOST_INDICES);
        let (events, max_stall) = observe_viewers(&mut network, 2_000);
        assert!(max_stall < MAX_STALL, "{max_stall:?}");
        assert_eq!(events.into_iter().find(is_join_or_lost_peer), None);

        let (events, _) = observe_viewers(&mut network, 15_000);
        assert!(!(events.iter()).any(|event| matches!(event, ViewerEvent::Connect { .. })));
        assert_eq!(list_team_sizes(&network, &[0, 4]), expected_sizes);
        for index in [0, 4] {
            let teams = get_status(&network, index).teams;
            let modes = teams.iter().filter(|team| team.viewer_count > 0);
            assert!(modes.map(|team| team.mode).eq([expected_mode]));
        }
    }
}

#[test]
fn host_repeats_an_expulsion_that_was_lost_with_the_group() {
    let mut network = start_site(14, |_, _| {}, |_| {});
    network.is_dropped = has_roster_change;
    send_forgery(&mut network);
    network.run_for(400);
    assert_eq!(network.list_banned_peers().len(), 1);
    assert!(count_holders_of(&network, FORGER) >= 12);
    network.stopped_indices.extend(LOST_INDICES);
    network.is_dropped = |_| false;
    // The rosters are compared only 2 s after the move.
    network.run_for(2_000);
    assert_eq!(count_holders_of(&network, FORGER), 0);
}

#[test]
fn hosted_team_is_not_told_of_the_forgers_of_other_teams() {
    let mut network = start_site(26, |_, _| {}, |_| {});
    let forger_index = (1..26)
        .find(|index| {
            let peer_id = create_identity(*index).public_key();
            (network.viewers[0].viewer.list_teammates()).any(|(_, entry)| entry.peer_id == peer_id)
        })
        .unwrap();
    let teammate_count = count_holders_of(&network, forger_index);
    network.stopped_indices.extend(LOST_INDICES);
    network.run_for(1_500);
    send_forgery_from(&mut network, forger_index, 0..1);
    network.run_for(1_000);
    assert_eq!(count_holders_of(&network, forger_index), 0);
    let has_expulsion = |datagram: &&SentDatagram| {
        (datagram.notices.iter()).any(|notice| matches!(notice, Notice::Expel(_)))
    };
    let datagrams = network.datagrams.iter().filter(has_expulsion);
    let recipients = BTreeSet::from_iter(datagrams.map(|datagram| datagram.destination));
    assert!(teammate_count < 25);
    assert_eq!(recipients.len(), teammate_count);
}

#[test]
fn team_stays_whole_when_its_first_host_answers_late() {
    let mut network = start_site(14, |_, _| {}, |_| {});
    network.stopped_indices.extend(LOST_INDICES);
    network.is_dropped =
        |datagram| (datagram.notices.iter()).any(|notice| matches!(notice, Notice::Takeover(_)));
    network.run_for(1_400);
    network.is_dropped = |_| false;
    network.run_for(2_000);
    assert_eq!(list_team_sizes(&network, &[0, 4]), [14]);
}

/// Its teammates supply it until they have compared their rosters, and it learns of no expulsion meanwhile.
#[test]
fn member_that_cannot_move_joins_another_group_within_5_s_of_the_loss() {
    let mut network = start_site(14, |_, _| {}, |_| {});
    network.is_dropped = |datagram| {
        datagram.source == get_viewer_address(0)
            && matches!(datagram.message, Message::Signal(Signal::Move(_)))
    };
    network.viewers[0].events.clear();
    network.stopped_indices.extend(LOST_INDICES);
    network.run_for(4_800);
    let mut events = network.viewers[0].events.iter();
    assert!(events.any(|event| matches!(event, ViewerEvent::Joined { .. })));
}

#[test]
fn viewers_without_udp_move_with_their_team() {
    let mut network = start_site(
        14,
        |index, config| {
            if index >= 11 {
                config.peer_transport = PeerTransport::None
            }
        },
        |_| {},
    );
    network.stopped_indices.extend(LOST_INDICES);
    let (_, max_stall) = observe_viewers(&mut network, 6_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert_eq!(list_team_sizes(&network, &[0, 4]), [14]);
}

#[test]
fn hosted_team_moves_again_and_survives_a_takeover_at_its_host() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    for indices in [&LOST_INDICES[..], &[4], &[0]] {
        network.stopped_indices.extend(indices);
        let (_, max_stall) = observe_viewers(&mut network, 6_000);
        assert!(max_stall < MAX_STALL, "{indices:?}: {max_stall:?}");
    }
    assert_eq!(list_team_sizes(&network, &[1]), [12]);
}

#[test]
fn team_that_assembles_slowly_follows_a_takeover_at_its_host_without_a_join() {
    let mut network = start_site(16, |_, _| {}, |_| {});
    // Without five late members the team stays below the share at which it starts at once.
    network.is_dropped = |datagram| {
        matches!(datagram.message, Message::Signal(Signal::Move(_)))
            && get_node_index(datagram.source) >= 11
    };
    network.stopped_indices.extend([2, 3, 4]);
    network.run_for(1_000);
    network.is_dropped = |_| false;
    network.run_for(600);
    network.stopped_indices.insert(0);
    let (events, max_stall) = observe_viewers(&mut network, 4_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert!(!(events.iter()).any(|event| matches!(event, ViewerEvent::Connect { .. })));
    assert_eq!(list_team_sizes(&network, &[1]), [16]);
}

#[test]
fn team_skips_a_host_that_is_lost_with_its_group_or_has_no_room() {
    for (full_group, lost_indices, expected_index) in [
        ("main", &[2, 3][..], 4),
        ("c", &[2, 3], 0),
        ("", &[2, 3, 4], 0),
    ] {
        let mut network = start_site(
            26,
            |_, _| {},
            |config| {
                if config.group_name == full_group {
                    (config.limits.max_team_count, config.limits.team_capacity) = (1, 2);
                }
            },
        );
        network.stopped_indices.extend(lost_indices);
        let (events, max_stall) = observe_viewers(&mut network, 2_000);
        assert!(max_stall < MAX_STALL, "{max_stall:?}");
        assert_eq!(events.into_iter().find(is_join_or_lost_peer), None);
        assert_eq!(get_status(&network, expected_index).viewer_count, 26);
    }
}

#[test]
fn host_without_an_unused_team_takes_one_that_fits_its_vacancies() {
    let mut network = start_site(12, |_, _| {}, |config| config.limits.max_team_count = 1);
    network.stopped_indices.extend([2, 3, 4]);
    let (events, max_stall) = observe_viewers(&mut network, 16_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert!(!(events.iter()).any(|event| matches!(event, ViewerEvent::Connect { .. })));
    let teams = get_status(&network, 0).teams;
    assert!(teams.iter().map(|team| team.viewer_count).eq([12]));
}

#[test]
fn host_whose_only_team_is_in_use_merges_a_moved_team_into_it() {
    let mut network = start_site(12, |_, _| {}, |config| config.limits.max_team_count = 1);
    network.splitters[4].handle_command(network.now, Command::SetDraining(true));
    network.run_for(500);
    while count_members(&network)[0] == 0 {
        network.add_viewers(1);
        network.run_for(4_000);
    }
    network.stopped_indices.extend([2, 3, 4]);
    let (_, max_stall) = observe_viewers(&mut network, 16_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert_eq!(list_team_sizes(&network, &[0]), [network.viewers.len()]);
}

#[test]
fn team_moves_back_to_a_group_that_has_just_resumed_with_its_old_sessions() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    network.splitters[0].handle_command(network.now, Command::SetDraining(true));
    network.run_for(1_500);
    network.stopped_indices.extend(LOST_INDICES);
    observe_viewers(&mut network, 5_000);
    network.stopped_indices.remove(&2);
    observe_viewers(&mut network, 1_500);
    assert_eq!(count_members(&network), [0, 12, 12]);
    network.stopped_indices.insert(4);
    let (events, max_stall) = observe_viewers(&mut network, 4_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert!(!(events.iter()).any(|event| matches!(event, ViewerEvent::Connect { .. })));
}

#[test]
fn teams_of_a_core_group_move_while_another_core_replaces_its_sealer() {
    let mut network = Network::create_site(&[("a", 1, true), ("b", 1, true)]);
    for splitter in &mut network.splitters {
        let read_at = network.now;
        splitter.handle_store(read_at, StoreEvent::BansLoaded { read_at });
    }
    network.run_for(2_000);
    network.add_viewers(24);
    network.run_for(6_000);
    let lost_index = usize::from(get_status(&network, 1).is_sealer);
    network.stopped_indices.insert(lost_index);
    let (events, max_stall) = observe_viewers(&mut network, 4_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert!(!(events.iter()).any(|event| matches!(event, ViewerEvent::Connect { .. })));
    assert_eq!(get_status(&network, 1 - lost_index).viewer_count, 24);
}

#[test]
fn edge_group_that_reaches_no_core_node_sends_its_teams_and_new_viewers_away() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    for (core_index, edge_index) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        network.cut_link(core_index, edge_index);
    }
    let (events, max_stall) = observe_viewers(&mut network, 6_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert_eq!(events.into_iter().find(is_join_or_lost_peer), None);
    assert_eq!(list_team_sizes(&network, &[0, 4]), [12]);

    network.configure_viewer = |_, config| config.splitters = vec![get_splitter_address(2)];
    network.add_viewers(4);
    network.run_for(2_000);
    (12..16).for_each(|index| network.assert_playback(index));
}

#[test]
fn outage_of_the_whole_core_moves_nobody() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    network.stopped_indices.extend([0, 1]);
    network.run_for(12_000);
    assert_eq!(count_members(&network), [0, 12, 0]);
    network.stopped_indices.clear();
    network.run_for(4_000);
    (network.viewers.iter_mut()).for_each(|node| node.events.clear());
    network.run_for(2_000);
    (0..12).for_each(|index| network.assert_playback(index));
}

#[test]
fn last_process_of_a_group_hands_its_teams_over_before_it_stops() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    network.stopped_indices.insert(3);
    network.run_for(2_000);
    network.splitters[2].handle_command(network.now, Command::Shutdown);
    assert!(!network.splitters[2].is_shutdown_complete(network.now));
    let (mut events, stall_before) = observe_viewers(&mut network, 500);
    assert!(network.splitters[2].is_shutdown_complete(network.now));
    network.stopped_indices.insert(2);
    let (later_events, stall_after) = observe_viewers(&mut network, 4_000);
    events.extend(later_events);
    assert!(stall_before.max(stall_after) < Duration::from_millis(400));
    assert_eq!(events.into_iter().find(is_join_or_lost_peer), None);
    assert_eq!(list_team_sizes(&network, &[0, 4]), [12]);
}

#[test]
fn takeover_within_a_group_moves_no_team() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    network.stopped_indices.insert(2);
    observe_viewers(&mut network, 4_000);
    assert_eq!(list_team_sizes(&network, &[0, 4]), [0; 0]);
    assert_eq!(list_team_sizes(&network, &[3]), [12]);
}

#[test]
fn request_moves_only_its_own_sender_only_after_a_loss_and_only_to_its_team() {
    let mut network = start_site(12, |_, _| {}, |_| {});
    let token = find_token(&network, 0);
    assert_eq!(
        request_move(&mut network, 0, &token),
        [DatagramOutcome::Ignored; 2]
    );
    network.is_dropped = |datagram| matches!(datagram.message, Message::Signal(Signal::Move(_)));
    network.stopped_indices.extend(LOST_INDICES);
    network.run_for(700);
    assert_eq!(
        request_move(&mut network, 1, &token),
        [DatagramOutcome::Unauthenticated; 2]
    );
    assert_eq!(list_team_sizes(&network, &[0, 4]), [0; 0]);

    // It asks both groups, and before its teammates.
    request_move(&mut network, 0, &token);
    assert_eq!(list_team_sizes(&network, &[0, 4]), [1]);
    network.is_dropped = |_| false;
    network.run_for(1_000);
    assert_eq!(list_team_sizes(&network, &[0, 4]), [12]);
}

#[test]
fn token_of_a_former_member_takes_no_slot_from_its_successor_and_expires() {
    for (elapsed_s, has_successor) in [(10, true), (200, false)] {
        let mut network = start_site(0, |_, _| {}, |_| {});
        let set_time = |network: &mut Network, seconds| {
            for splitter in &mut network.splitters {
                splitter.handle_command(network.now, Command::SetUnixTime { seconds });
            }
        };
        for index in [0, 4] {
            network.splitters[index].handle_command(network.now, Command::SetDraining(true));
        }
        set_time(&mut network, 1_000);
        network.run_for(500);
        network.add_viewers(1);
        network.run_for(2_000);
        // The viewer keeps its session key, while its splitter removes it and gives its slot away.
        let token = find_token(&network, 0);
        network.send_to_splitter(0, 2, &Message::Signal(Signal::Leave));
        network.drops_connection_attempts = !has_successor;
        network.is_dropped =
            |datagram| [datagram.source, datagram.destination].contains(&get_viewer_address(0));
        let request = Message::Signal(Signal::Move(Box::new(MoveRequest {
            token,
            next_block: BlockId::default(),
        })));
        let requests = [0, 4].map(|index| {
            let address = get_splitter_address(index);
            let recipient = proofcast_viewer::lab::Recipient::SplitterAt(address);
            (address, network.seal_message(0, recipient, &request))
        });
        network.viewers[0].viewer.leave(network.now);
        set_time(&mut network, 1_000 + elapsed_s);
        network.add_viewers(has_successor.into());
        network.run_for(1_000);
        for index in [0, 4] {
            network.splitters[index].handle_command(network.now, Command::SetDraining(false));
        }
        network.run_for(2_000);

        network.stopped_indices.extend(LOST_INDICES);
        for _ in 0..20 {
            for (address, bytes) in &requests {
                network.deliver_datagram(get_viewer_address(0), *address, bytes);
            }
            network.run_for(100);
        }
        // A later host cannot know that the slot is taken, and holds the former member in a team of its own.
        let expected = vec![1; 2 * usize::from(has_successor)];
        assert_eq!(list_team_sizes(&network, &[0, 4]), expected);
        if has_successor {
            network.assert_playback(1);
        }
    }
}

#[test]
fn team_gets_the_epoch_that_begins_while_it_assembles() {
    let mut network = start_site(16, |_, _| {}, |_| {});
    // The drain makes group `c` the host, and five late members keep the team assembling.
    network.splitters[0].handle_command(network.now, Command::SetDraining(true));
    network.run_for(2_500);
    network.is_dropped = |datagram| {
        matches!(datagram.message, Message::Signal(Signal::Move(_)))
            && get_node_index(datagram.source) >= 11
    };
    network.stopped_indices.extend(LOST_INDICES);
    network.run_for(500);
    network.splitters[0].handle_command(network.now, Command::Shutdown);
    network.run_for(500);
    network.is_dropped = |_| false;
    let (_, max_stall) = observe_viewers(&mut network, 3_000);
    assert!(max_stall < MAX_STALL, "{max_stall:?}");
    assert_eq!(list_team_sizes(&network, &[4]), [16]);
}

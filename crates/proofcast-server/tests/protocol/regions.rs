//! A viewer goes to a group of its region, and a team holds one region wherever it is hosted.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use proofcast_splitter::{Command, Limits, SplitterEvent, compute_placement};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ViewerEvent, ViewerProtocol};

use crate::network::*;

const REGION_NAMES: [&str; 2] = ["west", "east"];

/// The viewers with an even index are in the west.
fn get_address(index: usize) -> SocketAddr {
    ([10, index as u8 % 2, index as u8, 1], 1).into()
}

/// Returns a site of a core group in no region, whose processes are 0 and 1, and one edge for each of
/// `edge_names`. An edge's name begins with its region.
fn start_site(edge_names: &[&'static str], team_capacity: u32, max_team_count: u32) -> Network {
    start_configured_site(edge_names, |limits| {
        (limits.team_capacity, limits.max_team_count) = (team_capacity, max_team_count)
    })
}

fn start_configured_site(edge_names: &[&'static str], configure: impl Fn(&mut Limits)) -> Network {
    let edges = edge_names.iter().map(|name| (*name, 1, false));
    let groups = Vec::from_iter([("core", 2, true)].into_iter().chain(edges));
    let mut network = Network::create_configured_site(1, &groups, |config| {
        let limits = &mut config.limits;
        configure(limits);
        limits.prefix_fairness = false;
        for (index, region) in REGION_NAMES.into_iter().enumerate() {
            let (regions, name) = (&mut config.regions, region.parse().unwrap());
            let network = format!("10.{index}.0.0/16").parse().unwrap();
            regions.add_network(network, name).unwrap();
            for group in edge_names.iter().filter(|group| group.starts_with(region)) {
                regions.add_group(group, name).unwrap();
            }
        }
    });
    network.get_connection_address = get_address;
    network.run_for(2_000);
    network
}

/// Returns the running groups' teams that have members, as `GROUP:REGION:SIZE`.
fn list_teams(network: &Network) -> Vec<String> {
    let mut teams = Vec::new();
    for index in (0..network.splitters.len()).filter(|index| *index != 1) {
        let status = network.splitters[index].get_status(network.now);
        for team in status.teams.iter().filter(|_| network.is_running(index)) {
            if let (Some(region), count @ 1..) = (team.region, team.viewer_count) {
                teams.push(format!("{}:{region}:{count}", status.group.name));
            }
        }
    }
    teams.sort();
    teams
}

/// Runs for 2 s, and asserts that every viewer plays and exchanges datagrams only within its region.
fn assert_local_traffic(network: &mut Network) {
    network.datagrams.clear();
    network.run_for(2_000);
    let mut peer_datagram_count = 0;
    for datagram in &network.datagrams {
        let addresses = [datagram.source, datagram.destination];
        if addresses.map(|address| address.ip()) == [get_viewer_address(0).ip(); 2] {
            let [source, destination] = addresses.map(get_node_index);
            assert_eq!(source % 2, destination % 2, "{addresses:?}");
            peer_datagram_count += 1;
        }
    }
    assert!(peer_datagram_count > 0);
    for (index, node) in network.viewers.iter().enumerate() {
        network.assert_playback(index);
        let status = node.viewer.get_status();
        assert_eq!(status.region.as_deref(), Some(REGION_NAMES[index % 2]));
        assert_eq!(status.errored_second_count, 0);
    }
}

#[test]
fn viewers_enter_the_group_and_team_that_the_secret_selects_in_their_region() {
    let edge_names = ["east1", "west1", "west2"];
    let mut network = start_site(&edge_names, 40, 4);
    network.add_viewers(40);
    network.run_for(4_000);
    assert_local_traffic(&mut network);
    let mut expected_counts = BTreeMap::new();
    for index in 0..40 {
        let config = &network.splitter_configs[0];
        let (group, _) = compute_placement(
            &config.placement_secret,
            &config.regions,
            edge_names.into_iter().chain(["core"]),
            get_address(index).ip(),
            create_identity(index).public_key(),
            None,
            1,
        )
        .unwrap();
        assert!(group.starts_with(REGION_NAMES[index % 2]));
        *expected_counts.entry(group).or_insert(0) += 1;
    }
    let expected =
        (expected_counts.iter()).map(|(name, count)| format!("{name}:{}:{count}", &name[..4]));
    assert_eq!(list_teams(&network), Vec::from_iter(expected));
    assert_eq!(expected_counts.len(), 3);
}

#[test]
fn lost_group_moves_within_its_region_and_a_lost_region_keeps_its_own_teams() {
    let mut network = start_site(&["east1", "west1", "west2"], 40, 4);
    network.splitters[4].handle_command(network.now, Command::SetDraining(true));
    network.run_for(500);
    network.add_viewers(20);
    network.run_for(2_000);
    network.splitters[4].handle_command(network.now, Command::SetDraining(false));
    network.run_for(4_000);
    assert_eq!(list_teams(&network), ["east1:east:10", "west1:west:10"]);

    network.stopped_indices.insert(3);
    network.run_for(15_000);
    assert_eq!(list_teams(&network), ["east1:east:10", "west2:west:10"]);

    network.stopped_indices.insert(4);
    network.run_for(15_000);
    assert_eq!(list_teams(&network), ["east1:east:10", "east1:west:10"]);
    network.add_viewers(8);
    network.run_for(8_000);
    assert_eq!(list_teams(&network), ["east1:east:14", "east1:west:14"]);
    assert_local_traffic(&mut network);
}

#[test]
fn figures_of_a_hosted_team_count_in_its_own_region_and_reach_the_core() {
    let mut network = start_site(&["east1", "west1"], 40, 4);
    network.add_viewers(20);
    network.run_for(6_000);
    network.stopped_indices.insert(3);
    network.run_for(8_000);
    let host = &network.splitters[0].get_status(network.now).other_groups[0];
    let (counters, breakdown) = (&host.counters, host.breakdown.as_ref().unwrap());
    let [east, west] = ["east", "west"].map(|name| breakdown.regions[name]);
    assert_eq!((east.viewer_count, west.viewer_count), (10, 10));
    assert!(
        (40..east.viewer_second_count).contains(&west.viewer_second_count),
        "{breakdown:?}"
    );
    assert!(
        (1..west.due_byte_count / 2).contains(&west.sent_byte_count),
        "{west:?}"
    );
    assert!(breakdown.former_groups["west1"].viewer_second_count > 0);
    let sum = east.combine_counts(west, u64::saturating_add);
    assert_eq!(sum, breakdown.renditions["main"]);
    assert_eq!(
        (sum.viewer_second_count * 1_000, sum.due_byte_count),
        (
            counters.viewer_millisecond_count,
            counters.due_media_byte_count
        )
    );
}

#[test]
fn viewers_that_join_during_a_move_form_no_lasting_team_of_their_own() {
    for (team_capacity, expected_team_count) in [(40, 1), (16, 2)] {
        let mut network = start_site(&["east1", "west1"], team_capacity, 4);
        network.add_viewers(28);
        network.run_for(6_000);
        network.stopped_indices.insert(3);
        network.run_for(2_000);
        network.add_viewers(6);
        network.run_for(20_000);
        let teams = network.splitters[2].get_status(network.now).teams;
        let teams = teams
            .iter()
            .filter(|team| team.region == "west".parse().ok());
        let sizes = Vec::from_iter(teams.map(|team| team.viewer_count).filter(|size| *size > 0));
        assert_eq!(sizes.len(), expected_team_count, "{sizes:?}");
        assert!(sizes.iter().all(|size| *size > 3), "{sizes:?}");
        assert_local_traffic(&mut network);
    }
}

#[test]
fn teams_of_a_lost_site_with_many_groups_move_whole() {
    let names =
        ["1", "2", "3", "4", "5", "6", "7", "8"].map(|number| &*format!("west{number}").leak());
    let mut network = start_site(&[&["east1"], &names[..]].concat(), 40, 16);
    network.add_viewers(32);
    network.run_for(8_000);
    (network.viewers.iter_mut()).for_each(|node| {
        node.events
            .retain(|event| matches!(event, ViewerEvent::Play { .. }))
    });
    network.stopped_indices.extend(3..11);
    network.run_for(16_000);
    assert_eq!(list_teams(&network), ["east1:east:16", "east1:west:16"]);
    let mut events = network.viewers.iter().flat_map(|node| &node.events);
    assert!(!events.any(|event| matches!(event, ViewerEvent::Connect { .. })));
    assert_local_traffic(&mut network);
}

#[test]
fn newcomers_of_a_lost_region_enter_the_teams_that_their_hashes_select_wherever_those_are_hosted() {
    let edges = ["east1", "east2", "west1", "west2"];
    let mut network = start_configured_site(&edges, |limits| {
        (
            limits.team_capacity,
            limits.min_team_count,
            limits.max_team_count,
        ) = (40, 2, 8);
    });
    network.get_connection_address = |_| get_address(0);
    network.add_viewers(56);
    network.run_for(6_000);
    network.stopped_indices.extend([4, 5]);
    network.splitter_events.clear();
    // The first six join while the teams are arriving.
    for delay_ms in [1_500, 3_000] {
        network.run_for(delay_ms);
        network.add_viewers(6);
    }
    network.run_for(4_000);
    let config = &network.splitter_configs[2];
    let compute_home = |peer_id| {
        let (names, address) = (["west1", "west2"], get_address(0).ip());
        compute_placement(
            &config.placement_secret,
            &config.regions,
            names,
            address,
            peer_id,
            None,
            2,
        )
    };
    let homes =
        Vec::from_iter((0..68).map(|index| compute_home(create_identity(index).public_key())));
    for (index, node) in network.viewers.iter().enumerate() {
        let teammates = Vec::from_iter(
            node.viewer
                .list_teammates()
                .map(|(_, entry)| compute_home(entry.peer_id)),
        );
        assert!(teammates.len() >= 7, "viewer {index}");
        assert!(
            teammates.iter().all(|home| *home == homes[index]),
            "viewer {index}"
        );
    }
    assert_eq!(list_teams(&network).len(), 4, "{:?}", list_teams(&network));
    let first_members = Vec::from_iter((0..56).map(|index| create_identity(index).public_key()));
    assert!(!network.splitter_events.iter().any(
        |event| matches!(event, SplitterEvent::Moved { peer_id, .. } if first_members.contains(peer_id))
    ));
}

#[test]
fn edge_among_many_groups_learns_a_change_at_once_although_it_gets_few_records() {
    let names = Vec::from_iter((0..24).map(|number| &*format!("west{number:02}").leak()));
    let mut network = start_site(&names, 40, 4);
    network.run_for(5_000);
    let list_groups = |network: &Network| network.splitters[2].get_status(network.now).other_groups;
    assert_eq!(list_groups(&network).len(), 24);
    network.splitters[3].handle_command(network.now, Command::SetDraining(true));
    network.stopped_indices.insert(4);
    network.run_for(300);
    assert!(list_groups(&network).iter().any(|group| group.is_draining));
    network.run_for(4_000);
    assert_eq!(list_groups(&network).len(), 23);

    // A record that changes during a cut arrives at its end.
    [0, 1]
        .into_iter()
        .for_each(|core_index| network.cut_link(2, core_index));
    network.splitters[3].handle_command(network.now, Command::SetDraining(false));
    network.run_for(300);
    network.cut_links.clear();
    network.run_for(300);
    assert!(list_groups(&network).iter().all(|group| !group.is_draining));
}

#[test]
fn few_viewers_that_joined_another_region_return_when_their_own_has_room() {
    let mut network = start_site(&["east1", "west1"], 40, 4);
    network.splitters[3].handle_command(network.now, Command::SetDraining(true));
    network.run_for(500);
    network.add_viewers(16);
    network.run_for(4_000);
    assert_eq!(list_teams(&network), ["east1:east:8", "east1:west:8"]);
    network.splitters[3].handle_command(network.now, Command::SetDraining(false));
    network.run_for(8_000);
    assert_eq!(list_teams(&network), ["east1:east:8", "west1:west:8"]);
    assert_local_traffic(&mut network);
}

#[test]
fn overflow_of_a_full_region_forms_its_own_team_in_another_region() {
    let mut network = start_site(&["east1", "east2", "west1"], 10, 2);
    network.splitters[3].handle_command(network.now, Command::SetDraining(true));
    network.get_connection_address = |index| get_address(usize::from(index < 8));
    for count in [8, 20, 9] {
        network.add_viewers(count);
        network.run_for(4_000);
    }
    assert_eq!(
        list_teams(&network),
        [
            "east1:east:8",
            "east1:west:9",
            "west1:west:10",
            "west1:west:10"
        ]
    );
}

#[test]
fn viewer_shares_a_team_of_another_region_only_while_no_team_can_open() {
    let mut network = start_site(&["east1"], 10, 2);
    network.splitters[0].handle_command(network.now, Command::SetDraining(true));
    network.get_connection_address = |index| get_address(usize::from(index < 12));
    for count in [12, 3] {
        network.add_viewers(count);
        network.run_for(4_000);
    }
    let status = network.splitters[2].get_status(network.now);
    assert_eq!(status.viewer_count, 15);
    assert!(
        list_teams(&network)
            .iter()
            .all(|team| team.starts_with("east1:east"))
    );

    (2..12).for_each(|index| network.viewers[index].viewer.leave(network.now));
    network.run_for(10_000);
    assert_eq!(list_teams(&network), ["east1:east:2", "east1:west:3"]);
    network.splitter_events.clear();
    network.run_for(5_000);
    let mut events = network.splitter_events.iter();
    assert!(!events.any(|event| matches!(event, SplitterEvent::Moved { .. })));
}

#[test]
fn host_at_its_team_limit_gives_a_moved_team_the_index_of_its_empty_team() {
    let mut network = start_site(&["east1", "west1"], 40, 1);
    network.get_connection_address = |_| get_address(0);
    network.add_viewers(12);
    network.run_for(6_000);
    network.splitter_events.clear();
    network.stopped_indices.insert(3);
    network.run_for(15_000);
    let mut events = network.splitter_events.iter();
    assert!(!events.any(|event| matches!(event, SplitterEvent::Moved { .. })));
    assert_eq!(list_teams(&network), ["east1:west:12"]);
}

#[test]
fn newcomers_during_a_move_are_admitted_at_once_and_soon_enter_the_moved_team() {
    for (max_team_count, newcomer_region) in [(1, 0), (1, 1), (4, 0)] {
        let mut network = start_site(&["east1", "west1"], 40, max_team_count);
        network.splitters[0].handle_command(network.now, Command::SetDraining(true));
        network.get_connection_address = |_| get_address(0);
        network.add_viewers(12);
        network.run_for(6_000);
        network.stopped_indices.insert(3);
        network.run_for(1_200);
        if newcomer_region == 1 {
            network.get_connection_address = |_| get_address(1);
        }
        network.add_viewers(2);
        network.run_for(1_000);
        assert_eq!(
            network.splitters[2].get_status(network.now).viewer_count,
            14
        );
        network.run_for(3_000);
        assert_eq!(
            list_teams(&network),
            ["east1:west:14"],
            "max_team_count={max_team_count}"
        );
    }
}

//! Edge nodes, and the subscriptions that bring them the stream.

use crate::network::{Network, TEAM_SIZE};

#[test]
fn core_group_plays_while_its_edges_are_cut_off() {
    let mut network = Network::create_site(&[("main", 2, true), ("edge", 2, false)]);
    for (core_index, edge_index) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        network.cut_link(core_index, edge_index);
    }
    network.configure_viewer = |_, config| config.splitters.truncate(2);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

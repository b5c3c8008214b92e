//! A viewer measures again what has changed since its join.

use proofcast_proto::millis;

use crate::network::{Network, TEAM_SIZE};

#[test]
fn members_play_again_after_the_mtu_falls() {
    for active_index in [0, 1] {
        let mut network = Network::start();
        network.active_index = active_index;
        network.is_dropped = |datagram| datagram.bytes.len() > 1_232;
        assert_recovery(network, 3_000);
    }
}

#[test]
fn members_play_again_after_the_clock_of_the_splitter_has_stood_still() {
    let mut network = Network::start();
    network.splitter_clock_lag = millis(3_000);
    network.now = network.now + network.splitter_clock_lag;
    assert_recovery(network, 1_500);
}

fn assert_recovery(mut network: Network, timeout_ms: u64) {
    network.run_for(timeout_ms);
    (network.viewers.iter_mut()).for_each(|node| node.events.clear());
    for duration_ms in [250, 3_000] {
        network.run_for(duration_ms);
        (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
    }
}

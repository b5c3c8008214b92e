//! A member sends any messages under valid MACs. The other viewers still play the whole source,
//! and none of them is banned.

#![no_main]

use std::time::Duration;

use proofcast_fuzz::network::{Network, STEP_MS, TEAM_SIZE, create_identity, get_viewer_address};
use proofcast_fuzz::{route, split_records};
use proofcast_proto::ConnectionId;
use proofcast_proto::wire::{Datagram, Message, Signal};
use proofcast_splitter::ConnectionEvent;
use proofcast_viewer::lab::ViewerHooks;

const ATTACKER: usize = 0;
const VICTIM: usize = 1;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut network = Network::start();
    for (route, message) in split_records(bytes).filter_map(<[u8]>::split_first) {
        send_record(&mut network, *route, message);
        network.run_for(STEP_MS);
    }
    network.run_for(1_500);
    (VICTIM..TEAM_SIZE).for_each(|index| network.assert_playback(index));
    for peer_id in network.list_banned_peers() {
        assert_eq!(peer_id, create_identity(ATTACKER).public_key());
    }
});

fn send_record(network: &mut Network, route: u8, bytes: &[u8]) -> Option<()> {
    let now = network.now;
    let message = Datagram::parse(network.stream, bytes)
        .ok()
        .map(|datagram| datagram.message)
        .filter(|message| !is_from_future_epoch(network, message));
    match route {
        route::TO_TEAMMATE => _ = network.send_to_viewer(ATTACKER, VICTIM, &message?),
        route::TO_SPLITTER => _ = network.send_to_splitter(ATTACKER, 0, &message?),
        route::TO_STANDBY => _ = network.send_to_splitter(ATTACKER, 1, &message?),
        route::ON_OWN_STREAM => {
            network.viewers[ATTACKER]
                .viewer
                .send_report(now, bytes.to_vec().into());
        }
        route::ON_NEW_CONNECTION => {
            let connection = ConnectionId(now.as_micros() as u64);
            let peer_id = create_identity(ATTACKER).public_key();
            let splitter = &mut network.splitters[network.active_index];
            splitter.handle_connection(
                now,
                connection,
                ConnectionEvent::Opened {
                    address: get_viewer_address(ATTACKER),
                    peer_id,
                    queue_delay: Duration::ZERO,
                },
            );
            splitter.handle_connection(now, connection, ConnectionEvent::Message(bytes));
        }
        route::FAILOVER => network.active_index = 1,
        _ => {}
    }
    Some(())
}

/// The keys are deterministic, so a seed has the certificate of an epoch that has not begun. No
/// real member can hold one.
fn is_from_future_epoch(network: &Network, message: &Message) -> bool {
    matches!(message, Message::Signal(Signal::Superseded(certificate))
        if certificate.epoch > network.splitters[1].get_status(network.now).epoch
            && certificate.verify(network.stream).is_ok())
}

//! Which splitter of a group stays active.

use std::num::NonZeroU64;

use proofcast_proto::wire::{Message, Signal};
use proofcast_proto::{Certificate, Role, SecretKey};
use proofcast_splitter::Command;
use proofcast_splitter::SplitterRole::{self, Active, Standby};

use crate::network::{Network, get_splitter_address};

#[test]
fn standby_replaces_an_active_splitter_whose_certificate_has_expired() {
    let mut network = Network::create_configured(1, 1, |config| {
        let expiry = NonZeroU64::new([1_000, 2_000][config.server_index]);
        let (root, key) = (SecretKey::from_bytes(&[1; 32]), config.key.public_key());
        config.certificate = Certificate::issue_with_expiry(&root, Role::Splitter, key, expiry);
    });
    network.feed_lags = [Some(0); 2];
    network.add_viewers(2);
    for (seconds, expected) in [(999, [Active, Standby]), (1_001, [Standby, Active])] {
        for splitter in &mut network.splitters {
            splitter.handle_command(network.now, Command::SetUnixTime { seconds });
        }
        network.run_for(3_000);
        assert_eq!(list_roles(&network), expected);
    }
    network.assert_playback(0);
}

#[test]
fn larger_lineage_wins_although_it_is_between_two_rounds_of_pings() {
    let mut network =
        Network::create_configured(1, 1, |config| config.limits.prefix_join_burst = Some(100));
    (network.feed_lags, network.drops_server_messages) = ([Some(0); 2], true);
    network.run_for(2_500);
    network.configure_viewer =
        |index, config| config.splitters = vec![get_splitter_address(usize::from(index == 0))];
    network.add_viewers(33);
    network.run_for(3_000);
    assert_eq!(list_roles(&network), [Active, Active]);
    // As if the 32 members of splitter 0 pinged at the same time.
    network.is_dropped = |datagram| {
        datagram.destination == get_splitter_address(0)
            && matches!(datagram.message, Message::Signal(Signal::Ping(_)))
    };
    network.run_for(400);
    network.drops_server_messages = false;
    network.run_for(100);
    assert_eq!(list_roles(&network), [Active, Standby]);
}

fn list_roles(network: &Network) -> [SplitterRole; 2] {
    (network.splitters.each_ref()).map(|splitter| splitter.get_status(network.now).role)
}

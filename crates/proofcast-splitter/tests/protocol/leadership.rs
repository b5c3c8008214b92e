//! Which splitter of a group stays active.

use std::num::NonZeroU64;

use proofcast_proto::{Certificate, Role, SecretKey};
use proofcast_splitter::Command;
use proofcast_splitter::SplitterRole::{self, Active, Standby};

use crate::network::Network;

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

fn list_roles(network: &Network) -> [SplitterRole; 2] {
    (network.splitters.each_ref()).map(|splitter| splitter.get_status(network.now).role)
}

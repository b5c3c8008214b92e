//! Only the members of a ticketed stream get the keys to its chunks.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_splitter::{BanKey, StoreEvent};

use crate::network::*;

#[test]
fn banned_account_gets_no_block_key_under_any_identity_until_it_is_pardoned() {
    let mut network = Network::create_configured(1, 1, |config| {
        config.ticket_verifier = Some(Arc::new(|ticket, _| match ticket {
            "expired" => Err(TicketError::Expired),
            name => Ok(AccountId::from_name(name)),
        }));
    });
    network.feed_lags = [Some(0); 2];
    network.configure_viewer = |index, config| {
        let tickets = ["honest", "forger", "forger", "expired", "forger"];
        config.ticket = tickets.get(index).map(|ticket| ticket.to_string());
    };
    network.run_for(1_000);
    network.add_viewers(3);
    assert_eq!(collect_key_recipients(&mut network), [0, 1, 2].into());

    // Modified clients would ignore their expulsion, and keep pinging.
    let ban = BanKey {
        peer_id: create_identity(1).public_key(),
        account: Some(AccountId::from_name("forger")),
        is_pardon: false,
    };
    (1..=2).for_each(|index| network.detach_connections(index));
    network.is_dropped = |datagram| {
        [1, 2]
            .map(get_viewer_address)
            .contains(&datagram.destination)
    };
    network.splitters[0].handle_store(network.now, StoreEvent::BansStored(vec![ban]));
    network.add_viewers(3);
    assert_eq!(collect_key_recipients(&mut network), [0].into());

    let pardon = BanKey {
        is_pardon: true,
        ..ban
    };
    network.splitters[0].handle_store(network.now, StoreEvent::BansStored(vec![pardon]));
    network.is_dropped = |_| false;
    (1..6).for_each(|index| network.restart_viewer(index));
    assert_eq!(collect_key_recipients(&mut network), [0, 2, 4].into());
}

#[test]
fn members_play_ciphertext_across_key_periods_a_small_mtu_loss_and_a_takeover() {
    // A standby that is cut off must find the encrypted blocks in its own feed.
    for is_standby_cut_off in [false, true] {
        let mut network = Network::create_configured(1, 1, |config| {
            config.ticket_verifier = Some(Arc::new(|name, _| Ok(AccountId::from_name(name))));
        });
        network.configure_viewer = |index, config| config.ticket = Some(index.to_string());
        network.add_viewers(6);
        network.is_dropped = |datagram| {
            datagram.bytes.len() > 1_232
                && (datagram.destination == get_viewer_address(5)
                    || datagram.bytes.last() < Some(&8))
        };
        network.run_for(3_000);
        network.feed_lags = [Some(0); 2];
        network.run_for(90_000);
        network.drops_server_messages = is_standby_cut_off;
        network.run_for(2_000);
        network.active_index = 1;
        network.run_for(5_000);

        let sizes = network
            .datagrams
            .iter()
            .map(|datagram| datagram.bytes.len());
        assert_eq!(sizes.max(), Some(MAX_DATAGRAM_SIZE));
        let payloads = HashSet::<&[u8]>::from_iter(
            (network.source.chunks(PACKET_SIZE)).map(|packet| &packet[4..20]),
        );
        for datagram in &network.datagrams {
            assert!(
                !(datagram.bytes.windows(16).take(2 * PACKET_SIZE))
                    .any(|bytes| payloads.contains(bytes))
            );
        }
        (0..6).for_each(|index| network.assert_playback(index));
        let successor = network.splitters[1].get_status(network.now);
        assert_eq!(successor.group.counters.takeover_count, 1);
    }
}

/// Runs for longer than the period of a key, and returns the viewers that were sent one.
fn collect_key_recipients(network: &mut Network) -> BTreeSet<usize> {
    network.datagrams.clear();
    network.run_for(50_000);
    let is_key = |notice: &Notice| matches!(notice, Notice::BlockKeys(_));
    (network.datagrams.iter())
        .filter(|datagram| datagram.notices.iter().any(is_key))
        .map(|datagram| get_node_index(datagram.destination))
        .collect()
}

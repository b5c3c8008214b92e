//! Which splitter of a group stays active.

use std::num::NonZeroU64;

use proofcast_proto::wire::{Message, Signal};
use proofcast_proto::{Certificate, Role, SecretKey};
use proofcast_splitter::SplitterRole::{self, Active, Standby};
use proofcast_splitter::{Command, ServerEvent, SplitterEvent, StoreEvent};

use crate::network::TEAM_SIZE;
use crate::network::{Network, get_splitter_address};
use proofcast_proto::wire::Notice;

#[test]
fn standby_replaces_an_active_splitter_whose_certificate_has_expired() {
    let mut network = create_network_with_expiries();
    network.add_viewers(2);
    for (seconds, expected) in [(999, [Active, Standby]), (1_001, [Standby, Active])] {
        set_unix_time(&mut network, seconds);
        network.run_for(3_000);
        assert_eq!(list_roles(&network), expected);
    }
    network.assert_playback(0);
}

#[test]
fn live_record_delays_no_takeover_from_a_splitter_without_its_process_or_its_feed() {
    for (has_crashed, has_feed, expected) in [
        (false, true, Standby),
        (true, true, Active),
        (false, false, Active),
    ] {
        let mut network = Network::create(1, 1, 0, &Default::default());
        run_with_directory(&mut network, 4_000);
        network.drops_server_messages = true;
        network.feed_lags[0] = has_feed.then_some(0);
        if has_crashed {
            network.active_index = 1;
            network.splitters[1].handle_server(network.now, 0, ServerEvent::Refused);
        }
        run_with_directory(&mut network, if has_crashed { 750 } else { 2_500 });
        assert_eq!(
            list_roles(&network)[1],
            expected,
            "has_crashed {has_crashed}, has_feed {has_feed}"
        );
    }
}

#[test]
fn starting_process_does_not_wait_for_an_expired_splitter_whose_links_it_refuses() {
    let mut network = create_network_with_expiries();
    network.drops_server_messages = true;
    network.splitters[0].handle_server(network.now, 1, ServerEvent::Refused);
    for (seconds, expected) in [(999, Standby), (1_001, Active)] {
        set_unix_time(&mut network, seconds);
        run_with_directory(&mut network, 4_000);
        assert_eq!(list_roles(&network)[1], expected);
    }
}

#[test]
fn larger_lineage_wins_although_it_is_between_two_rounds_of_pings() {
    let mut network =
        Network::create_configured(1, 1, |config| config.limits.prefix_join_burst = Some(100));
    (network.feed_lags, network.drops_server_messages) = ([Some(0); 2], true);
    // A start without the other host admits viewers after 5 s.
    network.run_for(5_500);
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

/// The first splitter's certificate expires at 1,000 s, and the second's at 2,000 s.
fn create_network_with_expiries() -> Network {
    let mut network = Network::create_configured(1, 1, |config| {
        let expiry = NonZeroU64::new([1_000, 2_000][config.server_index]);
        let (root, key) = (SecretKey::from_bytes(&[1; 32]), config.key.public_key());
        config.certificate = Certificate::issue_with_expiry(&root, Role::Splitter, key, expiry);
    });
    network.feed_lags = [Some(0); 2];
    network
}

fn set_unix_time(network: &mut Network, seconds: u64) {
    for splitter in &mut network.splitters {
        splitter.handle_command(network.now, Command::SetUnixTime { seconds });
    }
}

fn run_with_directory(network: &mut Network, duration_ms: u64) {
    for _ in 0..duration_ms / 250 {
        network.run_for(250);
        let event = network
            .splitter_events
            .iter()
            .rev()
            .find_map(|event| match event {
                SplitterEvent::PublishGroup { record, .. } => {
                    Some(StoreEvent::GroupRecord(record.clone()))
                }
                _ => None,
            });
        if let Some(event) = event {
            network.splitters[1].handle_store(network.now, event);
        }
    }
}

fn list_roles(network: &Network) -> [SplitterRole; 2] {
    [0, 1].map(|index| network.splitters[index].get_status(network.now).role)
}

#[test]
fn exhausted_block_numbers_begin_an_epoch_in_the_same_generation() {
    let mut network = Network::start_with(1, 1, proofcast_proto::BlockId::MAX_SEQUENCE - 25);
    network.run_for(3_000);
    let count_notices = |is_counted: fn(&Notice) -> bool| {
        let notices = network
            .datagrams
            .iter()
            .flat_map(|datagram| &datagram.notices);
        notices.filter(|notice| is_counted(notice)).count()
    };
    assert!(count_notices(|notice| matches!(notice, Notice::EpochStart(_))) >= TEAM_SIZE);
    assert_eq!(
        count_notices(|notice| matches!(notice, Notice::Takeover(_))),
        0
    );
    // The standby still outranks that generation.
    network.active_index = 1;
    network.run_for(3_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

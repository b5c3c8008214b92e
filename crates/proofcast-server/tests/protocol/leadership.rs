//! Which splitter of a group stays active.

use std::num::NonZeroU64;

use proofcast_proto::wire::{Message, Signal};
use proofcast_proto::{Certificate, Role, SecretKey};
use proofcast_splitter::SplitterRole::{self, Active, Standby};
use proofcast_splitter::{Command, ServerEvent};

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
fn standby_without_members_takes_over_at_a_closed_port_or_after_an_unanswered_offer() {
    for (has_crashed, standby_ms, active_ms) in [(true, 50, 200), (false, 1_050, 1_200)] {
        let mut network = Network::create(1, 1, 0, &Default::default());
        network.run_for(4_000);
        network.active_index = 1;
        if has_crashed {
            network.splitters[1].handle_server(network.now, 0, ServerEvent::Refused);
        }
        for (duration_ms, expected) in [(standby_ms, Standby), (active_ms - standby_ms, Active)] {
            network.run_for(duration_ms);
            assert_eq!(
                list_roles(&network)[1],
                expected,
                "has_crashed={has_crashed}"
            );
        }
    }
}

#[test]
fn viewers_move_to_the_side_of_a_cut_that_has_the_feed() {
    for (has_feed, expected) in [(true, Standby), (false, Active)] {
        let mut network = Network::start();
        network.drops_server_messages = true;
        network.feed_lags[0] = has_feed.then_some(0);
        network.run_for(2_500);
        assert_eq!(list_roles(&network)[1], expected, "has_feed={has_feed}");
        network
            .viewers
            .iter_mut()
            .for_each(|node| node.events.clear());
        network.run_for(1_000);
        (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
    }
}

#[test]
fn starting_process_serves_once_it_has_ruled_out_an_active_one() {
    let mut network = create_network_with_expiries();
    network.drops_server_messages = true;
    for (duration_ms, expected) in [(1_400, Standby), (2_600, Active)] {
        network.run_for(duration_ms);
        assert_eq!(list_roles(&network)[1], expected);
    }
}

#[test]
fn larger_audience_wins_although_it_is_between_two_rounds_of_pings() {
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
    network.is_dropped = |_| false;
    network.run_for(500);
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
    network.active_index = 1;
    network.run_for(3_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

//! A ban covers the account that forged, and keeps its time and proof wherever it is copied.

use std::cell::RefCell;
use std::sync::Arc;

use proofcast_proto::*;
use proofcast_server::Splitter;
use proofcast_splitter::{
    Ban, BanKey, Command, DurableRecord, SplitterConfig, SplitterEvent, StoreEvent,
};
use proofcast_viewer::ViewerProtocol;

use crate::network::*;

const FORGER: usize = 1;

#[test]
fn ban_covers_the_account_after_every_member_table_is_lost() {
    for has_second_ticket in [false, true] {
        let (mut network, mut config) = start_network();
        network.is_dropped = is_from_reporter;
        send_forgery(&mut network);
        network.run_for(50);
        network.viewers[FORGER].viewer.leave(network.now);
        (0..TEAM_SIZE).for_each(|index| network.detach_connections(index));
        (config.servers, config.server_index) = (vec![vec![get_splitter_address(1)]], 0);
        network.splitters[1] = Splitter::new(network.now, config, [7; 32]).unwrap();
        for event in &network.splitter_events {
            if let SplitterEvent::MergeRecord(record @ DurableRecord::SealKey(_)) = event {
                let event = StoreEvent::RecordStored(record.clone());
                network.splitters[1].handle_store(network.now, event);
            }
        }
        network.splitters[1].handle_store(
            network.now,
            StoreEvent::BansLoaded {
                read_at: network.now,
            },
        );
        network.active_index = 1;
        if has_second_ticket {
            rejoin_with_second_ticket(&mut network);
        }
        network.run_for(2_000);
        assert_eq!(
            count_forger_admissions(&network),
            1 + usize::from(has_second_ticket)
        );
        network.is_dropped = |_| false;
        network.run_for(8_000);
        assert_only_forger_is_banned(&network);
    }
}

#[test]
fn second_ticket_between_the_forgery_and_its_detection_does_not_divert_the_ban() {
    let (mut network, _) = start_network();
    network.is_dropped = is_from_reporter;
    // A viewer waits for the manifest of such a number before it accuses the sender.
    let number = BlockId(network.list_blocks()[0].0.0 + (1 << 20)).get_chunk_number(0);
    let forgery = network.create_burst(FORGER, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(FORGER, 0, &forgery);
    rejoin_with_second_ticket(&mut network);
    network.run_for(100);
    network.is_dropped = |_| false;
    network.run_for(1_500);
    assert_only_forger_is_banned(&network);
    assert_eq!(count_forger_admissions(&network), 2);
}

#[test]
fn forger_is_proven_again_after_the_key_of_its_first_proof_is_revoked() {
    let (mut network, _) = start_network();
    let root = SecretKey::from_bytes(&[1; 32]);
    let revocation = DurableRecord::Revocation(Revocation::issue(&root, network.splitter_keys[0]));
    network.active_index = 1;
    send_forgery(&mut network);
    network.splitters[1].handle_store(network.now, StoreEvent::RecordStored(revocation));
    network.run_for(4_000);
    assert_eq!(list_bans(&network), []);
    send_forgery(&mut network);
    network.run_for(500);
    assert_only_forger_is_banned(&network);
}

#[test]
fn reporter_carries_the_ban_of_a_cut_off_splitter_to_the_standby_before_the_expulsion() {
    assert_eq!(count_standby_bans_at_expulsion(|_| false), 1);
}

#[test]
fn reporter_counts_the_expulsion_of_a_forger_that_it_has_already_dropped() {
    let (mut network, _) = start_network();
    network.drops_commits = true;
    network.is_dropped = is_from_reporter;
    send_forgery(&mut network);
    // The new session changes the forger's roster entry.
    network.restart_viewer(FORGER);
    network.run_for(100);
    network.is_dropped = |_| false;
    network.run_for(3_000);
    let status = network.viewers[0].viewer.get_status();
    assert_eq!(status.counters.expelled_peer_count, 1);
}

/// See journal/bugs/ban-unknown-to-successor.md.
#[test]
#[should_panic(expected = "known issue: no path leads from a ban to the standby")]
fn standby_learns_a_ban_although_the_splitter_and_the_reporters_are_cut_off_from_it() {
    let ban_count = count_standby_bans_at_expulsion(|datagram| {
        is_from_reporter(datagram) && datagram.destination == get_splitter_address(1)
    });
    assert_eq!(
        ban_count, 1,
        "known issue: no path leads from a ban to the standby"
    );
}

#[test]
fn pardoned_ban_reaches_a_standby_with_its_proof_and_both_times() {
    let (mut network, _) = start_network();
    let key = get_forger_key();
    let ban = Ban {
        key,
        proof: vec![1; 1_400].into(),
        banned_at_unix_ms: Some(5),
    };
    let pardon = Ban {
        banned_at_unix_ms: Some(6),
        ..BanKey {
            is_pardon: true,
            ..key
        }
        .into()
    };
    network.drops_server_messages = true;
    for event in [
        StoreEvent::BanTimesStored(vec![(key, 5), (pardon.key, 6)]),
        StoreEvent::BansStored(vec![key, pardon.key]),
        StoreEvent::ProofStored {
            peer_id: key.peer_id,
            proof: ban.proof.clone(),
        },
    ] {
        network.splitters[0].handle_store(network.now, event);
    }
    network.run_for(250);
    network.drops_server_messages = false;
    network.run_for(200);
    let bans = list_bans(&network);
    assert_eq!((bans.first(), bans.last()), (Some(&pardon), Some(&ban)));
}

#[test]
fn other_group_gets_an_uncommitted_ban_at_once_or_when_its_link_opens() {
    for (is_core, is_link_open) in [(true, true), (true, false), (false, true), (false, false)] {
        let groups = [("main", 1, true), ("other", 1, is_core)];
        let mut network = Network::create_configured_site(1, &groups, enable_tickets);
        network.configure_viewer = |index, config| {
            config.splitters.truncate(1);
            config.ticket = Some(index.to_string());
        };
        let read_at = network.now;
        network.splitters[0].handle_store(read_at, StoreEvent::BansLoaded { read_at });
        network.splitters[1].handle_command(network.now, Command::SetDraining(true));
        network.run_for(1_000);
        network.add_viewers(TEAM_SIZE);
        network.run_for(3_000);
        (network.drops_commits, network.drops_server_messages) = (true, !is_link_open);
        network.splitters[0].handle_command(network.now, Command::SetWallClock { unix_ms: 9_000 });
        send_forgery(&mut network);
        network.run_for(100);
        if !is_link_open {
            network.drops_server_messages = false;
            network.run_for(150);
        }
        let bans = list_bans(&network);
        assert!(bans[0].key == get_forger_key() && bans[0].banned_at_unix_ms >= Some(9_000));
        assert_eq!(bans, [bans[0].clone(), bans[0].clone()]);
        let status = network.splitters[1].get_status(network.now);
        assert_eq!(status.group.ban_count, 1);
    }
}

fn enable_tickets(config: &mut SplitterConfig) {
    config.ticket_verifier = Some(Arc::new(|name, _| Ok(AccountId::from_name(name))));
}

/// Returns a team with tickets, and the config of its standby.
fn start_network() -> (Network, SplitterConfig) {
    let last_config = RefCell::new(None);
    let mut network = Network::create_configured(1, 1, |config| {
        enable_tickets(config);
        last_config.replace(Some(config.clone()));
    });
    network.feed_lags = [Some(0); 2];
    network.configure_viewer = |index, config| config.ticket = Some(index.to_string());
    network.run_for(100);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    (network, last_config.into_inner().unwrap())
}

fn send_forgery(network: &mut Network) {
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    let forgery = network.create_burst(FORGER, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(FORGER, 0, &forgery);
}

fn rejoin_with_second_ticket(network: &mut Network) {
    network.configure_viewer = |_, config| config.ticket = Some("second".to_owned());
    network.restart_viewer(FORGER);
}

fn count_standby_bans_at_expulsion(is_dropped: fn(&SentDatagram) -> bool) -> usize {
    let (mut network, _) = start_network();
    (network.drops_server_messages, network.drops_commits) = (true, true);
    network.is_dropped = is_dropped;
    network.run_for(300);
    send_forgery(&mut network);
    let deadline = network.now + millis(1_000);
    while network.splitters[0].get_status(network.now).viewer_count == TEAM_SIZE {
        assert!(network.now < deadline);
        let event = StoreEvent::BansSpooled(vec![get_forger_key().peer_id]);
        network.splitters[0].handle_store(network.now, event);
        network.run_for(STEP_MS);
    }
    network.splitters[1].get_status(network.now).group.ban_count
}

fn is_from_reporter(datagram: &SentDatagram) -> bool {
    datagram.source == get_viewer_address(0)
}

fn get_forger_key() -> BanKey {
    BanKey {
        peer_id: create_identity(FORGER).public_key(),
        account: Some(AccountId::from_name(&FORGER.to_string())),
        is_pardon: false,
    }
}

fn count_forger_admissions(network: &Network) -> usize {
    let forger = get_forger_key().peer_id;
    (network.splitter_events.iter())
        .filter(
            |event| matches!(event, SplitterEvent::Admitted { peer_id, .. } if *peer_id == forger),
        )
        .count()
}

/// Returns the bans that either process has passed to its driver.
fn list_bans(network: &Network) -> Vec<Ban> {
    Vec::from_iter(
        network
            .splitter_events
            .iter()
            .filter_map(|event| match event {
                SplitterEvent::CommitBan(ban)
                | SplitterEvent::MergeRecord(DurableRecord::Ban(ban)) => Some(ban.clone()),
                _ => None,
            }),
    )
}

fn assert_only_forger_is_banned(network: &Network) {
    let mut keys = Vec::from_iter(list_bans(network).iter().map(|ban| ban.key));
    keys.dedup();
    assert_eq!(keys, [get_forger_key()]);
}

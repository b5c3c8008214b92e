//! An edge with a key of its own admits viewers by passes, and never sees a ticket that it could use.

use std::sync::Arc;

use proofcast_proto::wire::{AccountPass, Join, TicketError, ViewerMessage, decode_message};
use proofcast_proto::{AccountId, BlockId, ContentKind};
use proofcast_splitter::{Command, SplitterEvent};
use proofcast_viewer::ViewerEvent;

use crate::network::*;

const GROUPS: [(&str, usize, bool); 3] = [("main", 2, true), ("b", 1, false), ("c", 1, false)];
const UNIX_TIME_S: u64 = 1_800_000_000;

/// Returns a site whose group `b` has a team. Each ticket is its account's name, and is bound to no identity.
fn start_team() -> Network {
    let mut network = Network::create_configured_site(1, &GROUPS, |config| {
        config.ticket_verifier = Some(Arc::new(|name, ticket_use| {
            match ticket_use.requires_binding {
                true => Err(TicketError::WrongIdentity),
                false => Ok(AccountId::from_name(name)),
            }
        }));
    });
    set_wall_clock(&mut network, UNIX_TIME_S);
    for index in [0, 3] {
        network.splitters[index].handle_command(network.now, Command::SetDraining(true));
    }
    network.configure_viewer = |index, config| {
        config.splitters = vec![get_splitter_address(2)];
        config.ticket = Some(index.to_string());
    };
    network.run_for(2_000);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    network
}

fn set_wall_clock(network: &mut Network, unix_s: u64) {
    for splitter in &mut network.splitters {
        let (seconds, unix_ms) = (unix_s, unix_s * 1_000);
        splitter.handle_command(network.now, Command::SetUnixTime { seconds });
        splitter.handle_command(network.now, Command::SetWallClock { unix_ms });
    }
}

/// Returns the joins of a viewer, each with the index of its splitter.
fn list_joins(network: &Network, viewer_index: usize) -> Vec<(usize, Join)> {
    let joins = (network.viewers[viewer_index].events.iter()).filter_map(|event| {
        let ViewerEvent::SendControl {
            connection,
            message,
        } = event
        else {
            return None;
        };
        let mut entries = network.connections.iter();
        let entry = entries.find(|entry| (entry.0, entry.1) == (viewer_index, *connection))?;
        match decode_message(message) {
            Ok(ViewerMessage::Join(join)) => Some((entry.2, join)),
            _ => None,
        }
    });
    joins.collect()
}

/// Has viewer 1 forge, and asserts that a core node commits the ban with its account.
fn assert_account_is_banned(network: &mut Network) {
    let number = BlockId(network.list_blocks()[0].0.0 + 1_000).get_chunk_number(0);
    let forgery = network.create_burst(1, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(1, 0, &forgery);
    network.run_for(1_000);
    let accounts = Vec::from_iter(
        network
            .splitter_events
            .iter()
            .filter_map(|event| match event {
                SplitterEvent::CommitBan(ban) => Some(ban.key.account),
                _ => None,
            }),
    );
    assert!(accounts.len() > 2, "{accounts:?}");
    assert!(
        accounts
            .iter()
            .all(|account| *account == Some(AccountId::from_name("1"))),
        "{accounts:?}"
    );
}

#[test]
fn edge_sees_no_ticket_and_still_has_the_account_of_a_forger_banned() {
    let mut network = start_team();
    for index in 0..TEAM_SIZE {
        network.assert_playback(index);
        let joins = list_joins(&network, index);
        let credentials = (joins.iter())
            .map(|(index, join)| (*index, join.ticket.is_some(), join.account_pass.is_some()));
        assert_eq!(
            Vec::from_iter(credentials),
            [(2, false, false), (0, true, false), (2, false, true)]
        );
    }
    assert_account_is_banned(&mut network);
}

#[test]
fn account_is_banned_after_its_team_has_moved_and_its_pass_has_expired() {
    let mut network = start_team();
    set_wall_clock(&mut network, UNIX_TIME_S + AccountPass::LIFETIME_S + 1);
    network.splitters[3].handle_command(network.now, Command::SetDraining(false));
    network.run_for(3_000);
    network.stopped_indices.insert(2);
    network.run_for(4_000);
    assert_eq!(
        network.splitters[3].get_status(network.now).viewer_count,
        TEAM_SIZE
    );
    assert_account_is_banned(&mut network);
}

#[test]
fn edge_admits_no_unbound_ticket_no_pass_of_another_viewer_and_no_expired_pass() {
    let mut network = start_team();
    let (_, valid_join) = list_joins(&network, 0).pop().unwrap();
    let with_ticket = Join {
        ticket: Some("0".to_owned()),
        ..Join::default()
    };
    for (identity_index, join, age_s, expected) in [
        (0, &with_ticket, 0, false),
        (50, &valid_join, 0, false),
        (0, &valid_join, 0, true),
        (0, &valid_join, AccountPass::LIFETIME_S + 10, false),
    ] {
        set_wall_clock(&mut network, UNIX_TIME_S + age_s);
        let connection =
            network.try_join_at(2, identity_index, get_viewer_address(0), join.clone());
        assert_eq!(connection.is_some(), expected, "{join:?}");
    }
}

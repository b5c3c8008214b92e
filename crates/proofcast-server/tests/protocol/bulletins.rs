//! The members of a mesh pass its changes on, and the splitter repairs what they withhold.

use std::collections::BTreeSet;
use std::ops::Range;

use proofcast_proto::wire::{MeshNotice, Message, Notice, Signal};
use proofcast_proto::{ContentKind, DatagramOutcome};
use proofcast_splitter::Limits;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::{Network, SentDatagram, create_identity};

const MEMBER_COUNT: usize = 48;
pub const FORGER: usize = 1;

#[test]
fn bulletins_alone_expel_a_forger_also_after_a_takeover() {
    for has_takeover in [false, true] {
        let mut network = start_mesh();
        if has_takeover {
            network.stopped_indices.insert(0);
            network.active_index = 1;
            network.run_for(5_000);
        }
        send_forgery(&mut network);
        network.run_for(1_200);
        assert_eq!(count_holders(&network), 0, "has_takeover={has_takeover}");
        network.run_for(4_000);
        assert_eq!(count_unicasts(&network), 0, "has_takeover={has_takeover}");
    }
}

#[test]
fn forger_is_expelled_within_5_s_although_every_relay_withholds_the_bulletins() {
    let mut network = start_mesh();
    network.is_dropped =
        |datagram| matches!(datagram.message, Message::Signal(Signal::Bulletin(_)));
    send_forgery(&mut network);
    network.run_for(5_000);
    assert_eq!(count_holders(&network), 0);
    assert!(count_unicasts(&network) >= MEMBER_COUNT / 2);
}

#[test]
fn only_a_sample_of_a_mesh_sends_its_proofs_while_the_ban_is_unconfirmed() {
    let mut network = start_mesh();
    // Its entry is in a bulletin, so the members have had one.
    network.add_viewers(1);
    network.run_for(1_500);
    (network.drops_commits, network.drops_server_messages) = (true, true);
    send_forgery_from(&mut network, FORGER, FORGER + 1..MEMBER_COUNT);
    network.run_for(3_000);
    assert_eq!(count_holders(&network), 0);
    let reports = (network.datagrams.iter())
        .filter(|datagram| matches!(datagram.message, Message::Signal(Signal::ReportHalf(_))));
    let reporter_count = BTreeSet::from_iter(reports.map(|datagram| datagram.source)).len();
    assert!(
        (16..MEMBER_COUNT - 4).contains(&reporter_count),
        "{reporter_count}"
    );
}

fn start_mesh() -> Network {
    let limits = Limits {
        prefix_join_burst: Some(100),
        ..Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.add_viewers(MEMBER_COUNT);
    network.run_for(8_000);
    assert_eq!(count_holders(&network), MEMBER_COUNT - 1);
    network
}

pub fn send_forgery(network: &mut Network) {
    send_forgery_from(network, FORGER, 0..1);
}

pub fn send_forgery_from(network: &mut Network, forger_index: usize, victim_indices: Range<usize>) {
    let (block, _) = network.list_blocks()[0];
    network.run_for(200);
    network.datagrams.clear();
    let number = block.get_chunk_number(0);
    let forgery = network.create_burst(forger_index, ContentKind::Chunk, number, b"forged");
    for victim_index in victim_indices {
        let outcome = network.send_to_viewer(forger_index, victim_index, &forgery);
        assert_eq!(outcome, DatagramOutcome::Forged);
    }
}

/// Counts the other viewers whose rosters list the forger.
fn count_holders(network: &Network) -> usize {
    count_holders_of(network, FORGER)
}

/// Counts the other viewers whose rosters list the viewer `forger_index`.
pub fn count_holders_of(network: &Network, forger_index: usize) -> usize {
    let peer_id = create_identity(forger_index).public_key();
    let holders = network.viewers.iter().enumerate().filter(|(index, node)| {
        *index != forger_index
            && (node.viewer.list_teammates()).any(|(_, entry)| entry.peer_id == peer_id)
    });
    holders.count()
}

pub fn has_roster_change(datagram: &SentDatagram) -> bool {
    (datagram.notices.iter()).any(|notice| {
        matches!(
            notice,
            Notice::Expel(_) | Notice::Roster(_) | Notice::Mesh(_)
        )
    })
}

/// Counts the expulsions and the changes of the mesh that went on a control stream.
fn count_unicasts(network: &Network) -> usize {
    let notices = network
        .datagrams
        .iter()
        .flat_map(|datagram| &datagram.notices);
    notices
        .filter(|notice| {
            matches!(
                notice,
                Notice::Expel(_) | Notice::Mesh(MeshNotice::Changes(_))
            )
        })
        .count()
}

//! Edge nodes, and the subscriptions that bring them the stream.

use std::sync::Arc;

use proofcast_proto::{AccountId, BlockId, BlockKey, ContentKind};
use proofcast_splitter::{Command, SplitterConfig};

use proofcast_viewer::ViewerProtocol;

use crate::network::{Network, TEAM_SIZE, create_identity, get_splitter_address};

/// The splitters 0 and 1 are the core, and 2 and 3 the edges.
const GROUPS: [(&str, usize, bool); 2] = [("main", 2, true), ("edge", 2, false)];

/// Returns a site whose team is at the edge group.
fn start_site(configure: impl Fn(&mut SplitterConfig)) -> Network {
    let mut network = Network::create_configured_site(1, &GROUPS, configure);
    network.splitters[0].handle_command(network.now, Command::SetDraining(true));
    network.configure_viewer = |index, config| {
        config.splitters = vec![get_splitter_address(2), get_splitter_address(3)];
        config.ticket = Some(index.to_string());
    };
    network.run_for(1_000);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    assert_eq!(get_viewer_count(&network, 2), TEAM_SIZE);
    network
}

fn get_viewer_count(network: &Network, index: usize) -> usize {
    network.splitters[index]
        .get_status(network.now)
        .viewer_count
}

fn assert_no_errored_second(network: &Network) {
    for (index, node) in network.viewers.iter().enumerate() {
        network.assert_playback(index);
        assert_eq!(node.viewer.get_status().errored_second_count, 0);
    }
}

#[test]
fn no_viewer_notices_a_cut_while_each_node_reaches_an_upstream() {
    for cuts in [
        &[(0, 2)][..],
        &[(0, 1)],
        &[(2, 3)],
        &[(0, 2), (1, 2)],
        &[(0, 2), (0, 3)],
        &[(0, 1), (0, 2)],
        &[(0, 2), (0, 3), (1, 2)],
    ] {
        println!("cuts {cuts:?}");
        let mut network = start_site(|_| {});
        let get_state = |network: &Network| {
            Vec::from_iter(network.splitters.iter().map(|splitter| {
                let status = splitter.get_status(network.now);
                (
                    status.epoch,
                    status.is_sealer,
                    (!status.is_core).then_some(status.role),
                )
            }))
        };
        let expected = get_state(&network);
        (cuts.iter()).for_each(|(first, second)| network.cut_link(*first, *second));
        network.run_for(4_000);
        assert_eq!(get_state(&network), expected);
        network.cut_links.clear();
        network.run_for(2_000);
        assert_no_errored_second(&network);
    }
}

#[test]
fn team_of_an_edge_loses_nothing_with_the_sealer_its_splitter_or_both() {
    for stopped_indices in [&[0][..], &[2], &[0, 2]] {
        for offset_ms in [0, 60, 120] {
            println!("stopped {stopped_indices:?} after {offset_ms} ms");
            let mut network = start_site(|_| {});
            network.run_for(offset_ms);
            network.stopped_indices.extend(stopped_indices);
            network.run_for(4_000);
            assert_no_errored_second(&network);
        }
    }
}

#[test]
fn edge_serves_a_ticketed_stream_across_key_periods_without_the_placement_key_of_the_sealer() {
    let mut network = start_site(|config| {
        config.ticket_verifier = Some(Arc::new(|name, _| Ok(AccountId::from_name(name))));
        config.first_block_sequence = BlockKey::PERIOD_BLOCK_COUNT - 40;
        config.placement_secret = [config.is_core.into(); 32];
    });
    network.run_for(50_000);
    assert!(network.list_blocks()[0].0.sequence() > 2 * BlockKey::PERIOD_BLOCK_COUNT);
    network.stopped_indices.insert(0);
    network.run_for(3_000);
    assert_no_errored_second(&network);
}

#[test]
fn edge_whose_config_lacks_the_tickets_serves_nothing() {
    let mut network = Network::create_configured_site(1, &GROUPS, |config| {
        if config.is_core {
            config.ticket_verifier = Some(Arc::new(|name, _| Ok(AccountId::from_name(name))));
        }
    });
    network.configure_viewer = |_, config| config.splitters = vec![get_splitter_address(2)];
    network.add_viewers(1);
    network.run_for(3_000);
    assert_eq!(network.viewers[0].viewer.get_status().epoch, None);
    let status = network.splitters[2].get_status(network.now);
    assert!(status.subscription.has_ticket_mismatch && !status.is_ready);
}

#[test]
fn sealer_attests_the_forgery_of_an_unissued_number_at_an_edge() {
    let mut network = start_site(|_| {});
    let number = BlockId(network.list_blocks()[0].0.0 + 1_000).get_chunk_number(0);
    let forgery = network.create_burst(1, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(1, 0, &forgery);
    network.run_for(1_000);
    assert_eq!(
        network.list_banned_peers()[0],
        create_identity(1).public_key()
    );
    for splitter in &network.splitters {
        assert_eq!(splitter.get_status(network.now).group.ban_count, 1);
    }
}

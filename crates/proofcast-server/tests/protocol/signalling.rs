//! The splitter forwards WebRTC signalling only between neighbors, and only so much of it.

use proofcast_proto::wire::MAX_SIGNALLING_SIZE;
use proofcast_splitter::Limits;
use proofcast_viewer::ViewerEvent;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::*;

fn create_network(forwards_signalling: bool, viewer_count: usize) -> Network {
    let limits = Limits {
        forwards_signalling,
        prefix_join_burst: Some(100),
        ..Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.add_viewers(viewer_count);
    network.run_for(3_000);
    network
}

/// Sends from viewer 0.
fn send_signalling(network: &mut Network, index: usize, size: usize) {
    let peer_id = create_identity(index).public_key();
    (network.viewers[0].viewer).send_signalling(network.now, peer_id, vec![7; size].into());
}

/// Returns the sizes of the payloads that have reached the viewer at `index`.
fn list_received_sizes(network: &Network, index: usize) -> Vec<usize> {
    Vec::from_iter(
        network.viewers[index]
            .events
            .iter()
            .filter_map(|event| match event {
                ViewerEvent::Signalling { peer_id, payload } => {
                    assert_eq!(*peer_id, create_identity(0).public_key());
                    Some(payload.len())
                }
                _ => None,
            }),
    )
}

#[test]
fn signalling_reaches_neighbors_and_no_other_teammate() {
    let mut network = create_network(true, 40);
    (1..40).for_each(|index| send_signalling(&mut network, index, 10));
    network.run_for(100);
    let teammates = Vec::from_iter(
        network.viewers[0]
            .viewer
            .list_teammates()
            .map(|(_, entry)| *entry),
    );
    assert!(teammates.iter().any(|entry| entry.quotas.is_none()));
    assert!(teammates.iter().any(|entry| entry.quotas.is_some()));
    for index in 1..40 {
        let peer_id = create_identity(index).public_key();
        let is_neighbor = teammates
            .iter()
            .any(|entry| entry.peer_id == peer_id && entry.quotas.is_some());
        assert_eq!(
            list_received_sizes(&network, index).len(),
            usize::from(is_neighbor)
        );
    }
}

#[test]
fn flood_is_cut_to_the_budget_and_only_a_stream_for_browsers_forwards_any() {
    for (forwards_signalling, expected) in [(true, 50..57), (false, 0..1)] {
        let mut network = create_network(forwards_signalling, 2);
        send_signalling(&mut network, 1, MAX_SIGNALLING_SIZE + 1);
        for _ in 0..200 {
            send_signalling(&mut network, 1, MAX_SIGNALLING_SIZE);
            network.run_for(20);
        }
        let sizes = list_received_sizes(&network, 1);
        assert!(expected.contains(&sizes.len()), "{}", sizes.len());
        assert!(sizes.iter().all(|size| *size == MAX_SIGNALLING_SIZE));
    }
}

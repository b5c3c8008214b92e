//! Two streams of one root key with the same viewers and chunk numbers, as two renditions have.

use proofcast_proto::wire::Message;
use proofcast_proto::*;
use proofcast_splitter::SplitterEvent;
use proofcast_viewer::ViewerProtocol;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::*;

#[test]
fn viewer_knows_its_rendition() {
    let network = Network::start();
    assert_eq!(
        network.viewers[0].viewer.get_status().rendition.as_deref(),
        Some("main")
    );
}

#[test]
fn genuine_chunk_of_another_rendition_is_a_forgery_with_a_valid_proof() {
    let (low, mut high) = (
        start_rendition("final.360p", 1),
        start_rendition("final.720p", 2),
    );
    let (content, ..) = find_burst(&low);
    let forgery = high.create_burst(1, ContentKind::Chunk, content.number(), content.payload());
    assert_eq!(high.send_to_viewer(1, 0, &forgery), DatagramOutcome::Forged);
    high.run_for(500);
    let proof = (high.splitter_events.iter()).find_map(|event| match event {
        SplitterEvent::CommitBan(ban) => Proof::from_bytes(&ban.proof).ok(),
        _ => None,
    });
    let proof = proof.expect("the splitter commits a ban");
    assert_eq!(proof.epoch.stream_name, high.stream.name());
    // The link of the broadcast or of any rendition will do.
    for stream in [
        high.stream,
        low.stream,
        low.stream.with_name("final".parse().unwrap()),
    ] {
        let verdict = proof.verify(stream).unwrap();
        assert_eq!(
            (verdict.guilty_peer, verdict.number),
            (create_identity(1).public_key(), content.number())
        );
    }
    high.assert_playback(0);
}

#[test]
fn honest_signature_from_another_rendition_convicts_nobody() {
    let (low, high) = (
        start_rendition("final.360p", 1),
        start_rendition("final.720p", 2),
    );
    let (content, signature, relay_index) = find_burst(&low);
    let get_manifest = |network: &Network| {
        let block =
            (network.list_blocks().into_iter()).find(|(id, _)| *id == content.number().block());
        Evidence::Manifest(block.unwrap().1)
    };
    let renumbered = Content::new(
        high.stream,
        content.kind(),
        content.number(),
        content.payload().clone(),
    );
    for statement in [&content, &renumbered].map(RelayStatement::new) {
        let accusation = Accusation {
            accused: create_identity(relay_index).public_key(),
            statement,
            signature,
        };
        for (signer, source) in [(&low, &low), (&low, &high), (&high, &low), (&high, &high)] {
            let proof = accusation.into_proof(
                signer.viewers[0].viewer.epoch().unwrap(),
                get_manifest(source),
            );
            assert!(proof.verify(high.stream).is_err(), "{proof:?}");
        }
    }
}

fn start_rendition(name: &str, seed: u64) -> Network {
    let name = name.parse().unwrap();
    let mut network = Network::create_configured(1, seed, |config| {
        config.stream = config.stream.with_name(name);
        config.limits.prefix_join_burst = Some(100);
    });
    (network.stream, network.feed_lags) = (network.stream.with_name(name), [Some(0); 2]);
    network.run_for(100);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    network
}

/// Returns the first chunk of the last block but one, with its relay's signature and index.
fn find_burst(network: &Network) -> (Content, Signature, usize) {
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    let burst = network
        .datagrams
        .iter()
        .find_map(|datagram| match &datagram.message {
            Message::Relay {
                content, signature, ..
            } if (content.kind(), content.number()) == (ContentKind::Chunk, number) => {
                Some((content.clone(), *signature, get_node_index(datagram.source)))
            }
            _ => None,
        });
    burst.expect("a viewer has relayed the chunk")
}

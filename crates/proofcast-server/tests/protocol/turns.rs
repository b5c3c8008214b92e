//! A relay signs only what the epoch key has signed, and no such signature convicts it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use bytes::Bytes;
use proofcast_proto::wire::{MAX_DATAGRAM_SIZE, Message, Slice};
use proofcast_proto::*;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::*;

const ROOT_SEED: u8 = 1;

#[test]
fn session_key_and_splitter_key_obtain_no_relay_signature_under_an_honest_epoch() {
    let (mut network, splitter_key) = start_network(1, None);
    let (mut other_network, _) = start_network(2, None);
    // Without a manifest, the signature in the turn alone decides.
    network.is_dropped = |datagram| {
        datagram.destination == get_viewer_address(0) && datagram.message.content().is_some()
    };
    network.run_for(200);
    other_network.run_for(200);
    let (block, manifest) = network.list_blocks().remove(0);
    let number = block.get_chunk_number(0);
    let (genuine, signature) = find_turn(&network, number);
    let header = *Manifest::parse(manifest.clone()).unwrap().header();
    let forged_block = SealedBlock::seal(
        network.stream,
        &splitter_key,
        header,
        vec![0x47; CHUNK_SIZE].into(),
        0,
    );
    let (forged, forged_signature) = (
        forged_block.chunks[0].clone(),
        forged_block.chunk_signatures[0],
    );
    let create_content =
        |kind, number, payload: &Bytes| Content::new(network.stream, kind, number, payload.clone());
    let unissued_number = BlockId(block.0 + 100).get_chunk_number(0);
    let (other_content, other_signature) = find_turn(&other_network, number);
    let forged_turns = [
        (forged.clone(), Some(forged_signature)),
        (forged.clone(), Some(signature)),
        (forged, Some(get_manifest_signature(&manifest))),
        (
            forged_block.create_manifest_content(network.stream, 0),
            None,
        ),
        (
            create_content(
                ContentKind::Chunk,
                block.get_chunk_number(1),
                genuine.payload(),
            ),
            Some(signature),
        ),
        (
            create_content(ContentKind::Chunk, unissued_number, genuine.payload()),
            Some(signature),
        ),
        (
            create_content(ContentKind::Manifest, number, genuine.payload()),
            None,
        ),
        (
            create_content(ContentKind::Manifest, unissued_number, &manifest),
            None,
        ),
        (
            create_content(ContentKind::Chunk, number, &manifest),
            Some(get_manifest_signature(&manifest)),
        ),
        // The same stream and epoch number under another key, as after a restored store.
        (other_content, Some(other_signature)),
    ];
    let manifest = create_content(ContentKind::Manifest, number, &manifest);
    let assert_none_relayed = |network: &mut Network| {
        for turn in &forged_turns {
            assert!(!is_turn_relayed(network, turn.clone()), "{turn:?}");
        }
    };
    assert_none_relayed(&mut network);
    assert!(is_turn_relayed(&mut network, (genuine, Some(signature))));
    assert!(is_turn_relayed(&mut network, (manifest, None)));
    // The viewer now holds the manifest.
    assert_none_relayed(&mut network);
}

#[test]
fn turn_of_a_full_chunk_leaves_room_only_for_a_tag_and_one_byte() {
    let network = Network::start();
    let turns = (network.datagrams.iter())
        .filter(|datagram| matches!(datagram.message, Message::Turn { .. }));
    assert_eq!(
        turns.map(|datagram| datagram.bytes.len()).max(),
        Some(MAX_DATAGRAM_SIZE - proofcast_proto::BlockKey::TAG_SIZE - 1)
    );
}

/// Two broadcasts repeat the same numbers under different keys. An expiry selects proof versions 3 and 4.
#[test]
fn no_honest_signature_convicts_under_any_proof_version() {
    let mut versions = BTreeSet::new();
    for expiry in [None, NonZeroU64::new(u64::MAX)] {
        let networks = [1, 2].map(|seed| start_network(seed, expiry).0);
        let epochs = networks
            .each_ref()
            .map(|network| network.viewers[0].viewer.epoch().unwrap().clone());
        assert_eq!(epochs[0].number(), epochs[1].number());
        let (block, _) = networks[0].list_blocks().remove(2);
        let mut evidence = Vec::from_iter(
            networks
                .iter()
                .flat_map(|network| list_evidence(network, block)),
        );
        let signed_contents = list_relay_signatures(&networks[0], block);
        assert!(signed_contents.len() > 8);
        evidence.extend(
            (signed_contents.iter())
                .map(|(content, _)| Evidence::Manifest(content.payload().clone())),
        );
        for (_, accusation) in signed_contents {
            for (epoch, evidence) in (epochs.iter())
                .flat_map(|epoch| evidence.iter().map(move |evidence| (epoch, evidence)))
            {
                let bytes = accusation.into_proof(epoch, evidence.clone()).to_bytes();
                versions.insert(bytes[7]);
                let verdict = Proof::from_bytes(&bytes).unwrap().verify(epoch.stream());
                assert!(verdict.is_err(), "{evidence:?} convicts {accusation:?}");
            }
        }
    }
    assert_eq!(Vec::from_iter(versions), [1, 2, 3, 4]);
}

/// Returns a relaying team, and the key of its active splitter.
fn start_network(seed: u64, expiry: Option<NonZeroU64>) -> (Network, SecretKey) {
    let (root, keys) = (
        SecretKey::from_bytes(&[ROOT_SEED; 32]),
        RefCell::new(Vec::new()),
    );
    let mut network = Network::create_configured(ROOT_SEED, seed, |config| {
        config.limits.prefix_join_burst = Some(100);
        config.certificate =
            Certificate::issue_with_expiry(&root, Role::Splitter, config.key.public_key(), expiry);
        keys.borrow_mut().push(config.key.clone());
    });
    network.feed_lags = [Some(0); 2];
    network.run_for(100);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    (network, keys.into_inner().remove(0))
}

fn find_turn(network: &Network, number: ChunkNumber) -> (Content, Signature) {
    let turn = network
        .datagrams
        .iter()
        .find_map(|datagram| match &datagram.message {
            Message::Turn {
                content, signature, ..
            } if content.number() == number => Some((content.clone(), (*signature)?)),
            _ => None,
        });
    turn.expect("the splitter has sent the chunk in a turn")
}

fn is_turn_relayed(
    network: &mut Network,
    (content, signature): (Content, Option<Signature>),
) -> bool {
    let first_index = network.datagrams.len();
    network.send_as_splitter(
        0,
        &Message::Turn {
            content: content.clone(),
            signature,
            slice: Slice::WHOLE_MESH,
        },
    );
    network.run_for(4 * STEP_MS);
    (network.datagrams[first_index..].iter()).any(|datagram| {
        datagram.source == get_viewer_address(0) && datagram.message.content() == Some(&content)
    })
}

fn get_manifest_signature(manifest: &[u8]) -> Signature {
    Signature(*manifest.as_rchunks().1.last_chunk().unwrap())
}

/// Returns the manifest of `block`, and as attestations all that the epoch key has signed for it.
fn list_evidence(network: &Network, block: BlockId) -> Vec<Evidence> {
    let (_, manifest) = (network.list_blocks().into_iter())
        .find(|(id, _)| *id == block)
        .unwrap();
    let chunk_signatures =
        network
            .datagrams
            .iter()
            .filter_map(|datagram| match &datagram.message {
                Message::Turn {
                    content, signature, ..
                } if content.number().block() == block => *signature,
                _ => None,
            });
    (chunk_signatures
        .chain([get_manifest_signature(&manifest)])
        .map(Evidence::Attestation))
    .chain([Evidence::Manifest(manifest)])
    .collect()
}

fn list_relay_signatures(network: &Network, block: BlockId) -> Vec<(Content, Accusation)> {
    let mut signed_contents = BTreeMap::new();
    for datagram in &network.datagrams {
        if let Message::Relay {
            content, signature, ..
        } = &datagram.message
            && content.number().block() == block
        {
            let accusation = Accusation {
                accused: create_identity(get_node_index(datagram.source)).public_key(),
                statement: RelayStatement::new(content),
                signature: *signature,
            };
            signed_contents.insert(signature.0, (content.clone(), accusation));
        }
    }
    signed_contents.into_values().collect()
}

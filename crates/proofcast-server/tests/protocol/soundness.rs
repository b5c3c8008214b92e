//! No mutation or recombination of honest traffic yields a valid proof or a played chunk.

use std::collections::HashSet;
use std::mem::discriminant;

use proofcast_proto::wire::{Message, Purpose};
use proofcast_proto::*;
use proofcast_viewer::ViewerProtocol;
use proofcast_viewer::lab::ViewerHooks;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::mutation::mutate_bytes;
use crate::network::*;

const PROOF_FIXTURES: [&[u8]; 2] = [
    include_bytes!("../../../proofcast-proto/tests/fixtures/version_1.proof"),
    include_bytes!("../../../proofcast-proto/tests/fixtures/version_2.proof"),
];
const LINK_FIXTURE: &str = include_str!("../../../proofcast-proto/tests/fixtures/version_1.link");

#[test]
fn proof_fixtures_name_their_forger_and_chunk() {
    for (fixture, sequence) in PROOF_FIXTURES.into_iter().zip([15, 1 << 20]) {
        let verdict = verify_with_fixture_link(fixture).unwrap();
        assert_eq!(verdict.guilty_peer, create_identity(1).public_key());
        assert_eq!(
            verdict.number,
            BlockId::new(Epoch(1_800_000_001), sequence).get_chunk_number(3)
        );
        assert_eq!(Proof::from_bytes(fixture).unwrap().to_bytes(), fixture);
    }
}

#[test]
fn every_byte_of_a_proof_is_authenticated() {
    for fixture in PROOF_FIXTURES {
        for index in 0..fixture.len() {
            assert!(
                verify_with_fixture_link(&fixture[..index]).is_err(),
                "length {index}"
            );
            // 0x03 exchanges the two format versions.
            for mask in [0x01, 0x03, 0x80] {
                let mut bytes = fixture.to_vec();
                bytes[index] ^= mask;
                assert!(verify_with_fixture_link(&bytes).is_err(), "byte {index}");
            }
        }
        assert!(verify_with_fixture_link(&[fixture, &[0]].concat()).is_err());
    }
}

#[test]
fn recombined_honest_traffic_yields_no_valid_proof() {
    let claims: Vec<_> = record_broadcasts()
        .iter()
        .flat_map(list_genuine_claims)
        .collect();
    let mut random = StdRng::seed_from_u64(1);
    let mut error_kinds = HashSet::new();
    for iteration in 0..10_000 {
        let index = random.random_range(0..claims.len());
        let (mut stream, mut proof) = claims[index].clone();
        for _ in 0..random.random_range(0..=3) {
            // A neighbor shares the block or the relay, which gets a recombination past more checks.
            let range = *[200, claims.len()].choose(&mut random).unwrap();
            let (other_stream, other) =
                claims[(index + random.random_range(0..range)) % claims.len()].clone();
            match random.random_range(0..14) {
                0 => stream = other_stream,
                1 => {
                    (stream, proof.epoch, proof.evidence) =
                        (other_stream, other.epoch, other.evidence)
                }
                2 => proof.epoch = other.epoch,
                3 => proof.epoch.splitter = other.epoch.splitter,
                4 => proof.epoch.key = other.epoch.key,
                5 => proof.accused = other.accused,
                6 => proof.statement.kind = other.statement.kind,
                7 => proof.statement.number = other.statement.number,
                8 => proof.statement.digest = other.statement.digest,
                9 => proof.signature = other.signature,
                10 => proof.evidence = other.evidence,
                11 => {
                    if let Evidence::Manifest(manifest) = &mut proof.evidence {
                        *manifest = mutate_bytes(&mut random, manifest).into();
                    }
                }
                // `turns.rs` also tries the signatures on chunks.
                12 => {
                    if let Evidence::Manifest(manifest) = other.evidence {
                        let signature = manifest.as_rchunks().1.last_chunk().unwrap();
                        proof.evidence = Evidence::Attestation(Signature(*signature));
                    }
                }
                _ => {
                    proof = Proof::from_bytes(&mutate_bytes(&mut random, &proof.to_bytes()))
                        .unwrap_or(proof)
                }
            }
        }
        let Err(error) = proof.verify(stream) else {
            panic!("iteration {iteration} yields the valid proof {proof:?}")
        };
        error_kinds.insert(discriminant(&error));
    }
    assert_eq!(
        error_kinds.len(),
        6,
        "the inputs must reach every check of Proof::verify"
    );
}

#[test]
fn same_chunk_number_in_another_broadcast_yields_no_valid_proof() {
    let [own_claims, other_claims @ ..] = record_broadcasts().each_ref().map(list_genuine_claims);
    let (_, own) = own_claims
        .iter()
        .find(|(_, claim)| {
            claim.statement.kind == ContentKind::Chunk
                && claim.statement.number.block().sequence() == 15
        })
        .unwrap();
    for claims in other_claims {
        let (stream, other) = claims
            .into_iter()
            .find(|(_, claim)| claim.statement.number == own.statement.number)
            .unwrap();
        let proof = Proof {
            epoch: other.epoch,
            evidence: other.evidence,
            ..own.clone()
        };
        assert_eq!(proof.verify(stream), Err(ProofError::NotSignedByAccused));
    }
}

#[test]
fn recombined_honest_traffic_is_never_played() {
    let recorded: Vec<_> = record_broadcasts()
        .into_iter()
        .flat_map(|(network, _)| network.datagrams)
        .filter(SentDatagram::is_burst)
        .collect();
    let mut random = StdRng::seed_from_u64(2);
    let mut network = Network::start_with(1, 4, 0);
    // Without bursts the receiver lacks each chunk until it is repaired, so forgeries arrive first.
    network.is_dropped =
        |datagram| datagram.is_burst() && datagram.destination == get_viewer_address(0);
    for step in 0..1_000 {
        network.active_index = usize::from(step >= 500);
        network.run_for(STEP_MS);
        let newest_block = network.list_blocks()[0].0;
        for _ in 0..10 {
            let datagram = network.datagrams[network.datagrams.len() - 300..]
                .choose(&mut random)
                .unwrap()
                .clone();
            let bytes = mutate_bytes(&mut random, &datagram.bytes);
            let outcome = network.deliver_datagram(datagram.source, datagram.destination, &bytes);
            assert!(
                bytes == datagram.bytes
                    || matches!(
                        outcome,
                        DatagramOutcome::Malformed | DatagramOutcome::Unauthenticated
                    ),
                "step {step}: {outcome:?}"
            );

            let datagram = if datagram.is_burst() && random.random() {
                &datagram
            } else {
                recorded.choose(&mut random).unwrap()
            };
            let Message::Relay {
                content, signature, ..
            } = datagram.message.clone()
            else {
                unreachable!("every burst is a relay message")
            };
            let live_number = BlockId(newest_block.0 + 1 - random.random_range(0..3))
                .get_chunk_number(random.random_range(0..12));
            let payload = if random.random() {
                content.payload().clone()
            } else {
                mutate_bytes(&mut random, content.payload()).into()
            };
            let number = *[live_number, content.number()].choose(&mut random).unwrap();
            let content = Content::new(network.stream, content.kind(), number, payload);
            let purpose = *[Purpose::Burst, Purpose::Reply, Purpose::Stripe(Slot(0))]
                .choose(&mut random)
                .unwrap();
            let message = if random.random_ratio(1, 8) {
                Message::Direct { content }
            } else {
                Message::Relay {
                    content,
                    signature,
                    purpose,
                }
            };
            network.send_to_viewer(random.random_range(1..3), 0, &message);
        }
    }
    network.assert_playback(0);
    assert_eq!(network.list_banned_peers(), []);
    assert!(
        network.viewers[0]
            .viewer
            .get_status()
            .counters
            .forged_chunk_count
            > 1_000
    );
}

fn verify_with_fixture_link(bytes: &[u8]) -> Result<Verdict, ProofError> {
    Proof::from_bytes(bytes)?.verify(LINK_FIXTURE.parse::<StreamLink>().unwrap().stream)
}

/// Runs three broadcasts with the same viewers and epoch numbers, each through a failover: one
/// stream twice, as after a restored store, and another stream.
fn record_broadcasts() -> [(Network, [EpochCertificate; 2]); 3] {
    [(1, 1), (1, 2), (2, 3)].map(|(root_seed, seed)| {
        let mut network = Network::start_with(root_seed, seed, 0);
        let certificates = [0, 1].map(|active_index| {
            network.active_index = active_index;
            network.run_for(1_500);
            network.viewers[0]
                .viewer
                .epoch()
                .unwrap()
                .certificate()
                .clone()
        });
        assert_ne!(certificates[0].epoch, certificates[1].epoch);
        (network, certificates)
    })
}

/// Returns each burst as a claim against its honest relay.
fn list_genuine_claims(
    (network, certificates): &(Network, [EpochCertificate; 2]),
) -> Vec<(StreamId, Proof)> {
    let blocks = network.list_blocks();
    let peer_ids: Vec<_> = (0..TEAM_SIZE)
        .map(|index| create_identity(index).public_key())
        .collect();
    let claims = network.datagrams.iter().filter_map(|datagram| {
        let Message::Relay {
            content, signature, ..
        } = &datagram.message
        else {
            return None;
        };
        let block = content.number().block();
        let proof = Proof {
            epoch: certificates
                .iter()
                .find(|certificate| certificate.epoch == block.epoch())?
                .clone(),
            accused: peer_ids[get_node_index(datagram.source)],
            statement: RelayStatement::new(content),
            signature: *signature,
            evidence: Evidence::Manifest(blocks.iter().find(|(id, _)| *id == block)?.1.clone()),
        };
        Some((network.stream, proof))
    });
    claims.collect()
}

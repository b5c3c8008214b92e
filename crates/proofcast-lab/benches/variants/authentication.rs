//! What a viewer spends to authenticate one block under each scheme.

use bytes::Bytes;
use proofcast_lab::authentication::{Authentication, Authenticator, Authority, Scheme, Verifier};
use proofcast_proto::wire::MAX_DATAGRAM_SIZE;
use proofcast_proto::{
    BlockHeader, BlockId, CHUNK_SIZE, Certificate, Content, ContentKind, Epoch, EpochCertificate,
    Role, SealedBlock, SecretKey, StreamId, Time, VerifiedEpoch, VerifiedManifest, erasure,
};

use crate::erasure::drop_lost_shards;
use crate::{DATA_COUNT, LOST_INDICES, PARITY_COUNT, measure_operation};

pub fn compare_schemes(media: &Bytes) {
    let key = SecretKey::from_bytes(&rand::random());
    let stream = StreamId::from_root_key(key.public_key());
    let certificate = Certificate::issue(&key, Role::Splitter, key.public_key());
    let epoch = EpochCertificate::issue(
        stream,
        &key,
        certificate,
        Epoch(1),
        Epoch(1),
        key.public_key(),
    )
    .verify(stream)
    .unwrap();
    let header = BlockHeader {
        has_discontinuity: false,
        block: BlockId::new(Epoch(1), 0),
        position: 0,
        sealed_at: Time::ZERO,
        age_ms: 0,
    };
    let block = SealedBlock::seal(stream, &key, header, media.clone(), PARITY_COUNT);
    for (label, scheme, batch_size) in [
        ("signature", Scheme::Signature, 1),
        ("signature in batches of 8", Scheme::SignatureBatch, 8),
        ("signature in batches of 16", Scheme::SignatureBatch, 16),
        ("signature in batches of 48", Scheme::SignatureBatch, 48),
        ("Merkle path", Scheme::MerklePath, 1),
    ] {
        measure_scheme(
            label,
            Authentication {
                scheme,
                batch_size,
                ..Authentication::default()
            },
            stream,
            &block,
        );
    }
    measure_manifest(&epoch, &block);
    measure_turn(&epoch, &key, &block);
}

/// What a turn's signature costs the sealer and the relay.
fn measure_turn(epoch: &VerifiedEpoch, key: &SecretKey, block: &SealedBlock) {
    let (stream, id) = (epoch.stream(), block.header.block);
    let manifest = VerifiedManifest::verify(epoch, id, block.manifest.clone()).unwrap();
    measure_operation("per block: seal", 1, || {
        SealedBlock::seal(stream, key, block.header, block.media.clone(), PARITY_COUNT)
    });
    measure_operation("per block: parity and hashes alone", 1, || {
        SealedBlock::rebuild(stream, None, &manifest, block.media.clone())
    });
    for (label, manifest) in [("without", None), ("with", Some(&manifest))] {
        measure_operation(&format!("per turn: verify {label} the manifest"), 1, || {
            assert!(block.chunks[0].is_sealed(epoch, block.chunk_signatures.first(), manifest))
        });
    }
    measure_operation("per turn: relay signature", 1, || {
        proofcast_proto::RelayStatement::new(&block.chunks[0]).sign(epoch, key)
    });
}

/// The code that the simulator runs.
fn measure_scheme(label: &str, config: Authentication, stream: StreamId, block: &SealedBlock) {
    let authority = Authority::new(config, stream, rand::random());
    let authenticators = authority.sign_block(&block.manifest);

    let datagram_size = 1 + Authenticator::get_size(config.scheme) + MAX_DATAGRAM_SIZE;
    measure_operation(
        &format!("per chunk: {label}, {datagram_size} B"),
        DATA_COUNT,
        || {
            let hash_chunk = |chunk: &Content| {
                Content::new(
                    stream,
                    chunk.kind(),
                    chunk.number(),
                    chunk.payload().clone(),
                )
            };
            let chunks: Vec<_> = block.chunks[..DATA_COUNT].iter().map(hash_chunk).collect();
            let arrivals: Vec<_> = chunks.iter().zip(&authenticators).collect();
            let mut verifier = Verifier::new(&authority);
            for batch in arrivals.chunks(config.batch_size) {
                assert!(match batch {
                    [(chunk, authenticator)] =>
                        verifier.verify_chunk(Time::ZERO, chunk, authenticator),
                    _ => !verifier.verify_batch(Time::ZERO, batch).contains(&false),
                });
            }
        },
    );
}

/// The product's own code.
fn measure_manifest(epoch: &VerifiedEpoch, block: &SealedBlock) {
    let stream = epoch.stream();
    let data: Vec<&[u8]> = block.media.chunks(CHUNK_SIZE).collect();
    let parity: Vec<Vec<u8>> = block.chunks[DATA_COUNT..]
        .iter()
        .map(|chunk| chunk.payload().to_vec())
        .collect();
    for (label, lost_indices) in [("no loss", &[][..]), ("2 chunks decoded", &LOST_INDICES)] {
        measure_operation(
            &format!("per chunk: manifest, {label}, {MAX_DATAGRAM_SIZE} B"),
            DATA_COUNT,
            || {
                let manifest =
                    VerifiedManifest::verify(epoch, block.header.block, block.manifest.clone())
                        .unwrap();
                let verify_chunk = |index, payload| {
                    manifest
                        .verify_chunk(Content::new(
                            stream,
                            ContentKind::Chunk,
                            block.header.block.get_chunk_number(index),
                            payload,
                        ))
                        .unwrap()
                };
                for index in (0..DATA_COUNT + lost_indices.len())
                    .filter(|index| !lost_indices.contains(index))
                {
                    verify_chunk(index, block.chunks[index].payload().clone());
                }
                if !lost_indices.is_empty() {
                    for (index, payload) in erasure::recover_data(
                        &drop_lost_shards(&data, &parity),
                        DATA_COUNT,
                        CHUNK_SIZE,
                    )
                    .unwrap()
                    {
                        verify_chunk(index, payload.into());
                    }
                }
            },
        );
    }
}

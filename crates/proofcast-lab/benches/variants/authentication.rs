//! What a viewer spends to authenticate one block under each scheme.

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey};
use proofcast_proto::wire::MAX_DATAGRAM_SIZE;
use proofcast_proto::{
    BlockHeader, BlockId, CHUNK_SIZE, Certificate, Content, ContentKind, Epoch, EpochCertificate,
    Role, SealedBlock, SecretKey, StreamId, Time, VerifiedManifest, erasure,
};
use sha2::{Digest, Sha256};

use crate::erasure::drop_lost_shards;
use crate::{DATA_COUNT, LOST_INDICES, PARITY_COUNT, measure_operation};

/// The node size of Solana's and Monad's Merkle paths.
const NODE_SIZE: usize = 20;
const TREE_DEPTH: usize = 6;

type Node = [u8; NODE_SIZE];

pub fn compare_schemes(media: &Bytes) {
    let key = SigningKey::from_bytes(&rand::random());
    let chunks: Vec<&[u8]> = media.chunks(CHUNK_SIZE).collect();
    measure_chunk_signatures(&key, &chunks);
    measure_merkle_paths(&key, &chunks);
    measure_manifest(media);
}

fn measure_chunk_signatures(key: &SigningKey, chunks: &[&[u8]]) {
    let hash_chunks = || -> Vec<Node> {
        chunks
            .iter()
            .enumerate()
            .map(|(index, chunk)| hash_leaf(index, chunk))
            .collect()
    };
    let signatures: Vec<Signature> = hash_chunks().iter().map(|leaf| key.sign(leaf)).collect();
    let public_keys = vec![key.verifying_key(); DATA_COUNT];
    let datagram_size = MAX_DATAGRAM_SIZE + Signature::BYTE_SIZE;
    measure_operation(
        &format!("per chunk: signature, {datagram_size} B"),
        DATA_COUNT,
        || {
            for (leaf, signature) in hash_chunks().iter().zip(&signatures) {
                public_keys[0].verify_strict(leaf, signature).unwrap();
            }
        },
    );
    measure_operation(
        &format!("per chunk: signature in batches of 48, {datagram_size} B"),
        DATA_COUNT,
        || {
            let leaves = hash_chunks();
            let messages: Vec<&[u8]> = leaves.iter().map(Node::as_slice).collect();
            ed25519_dalek::verify_batch(&messages, &signatures, &public_keys).unwrap();
        },
    );
}

fn measure_merkle_paths(key: &SigningKey, chunks: &[&[u8]]) {
    let mut level: Vec<Node> = (0..1 << TREE_DEPTH)
        .map(|index| hash_leaf(index, chunks.get(index).copied().unwrap_or_default()))
        .collect();
    let mut paths = vec![Vec::new(); DATA_COUNT];
    for depth in 0..TREE_DEPTH {
        paths
            .iter_mut()
            .enumerate()
            .for_each(|(index, path)| path.push(level[index >> depth ^ 1]));
        level = level
            .chunks(2)
            .map(|pair| hash_parts(&[&[1], &pair[0], &pair[1]]))
            .collect();
    }
    let signature = key.sign(&level[0]);
    let datagram_size = MAX_DATAGRAM_SIZE + Signature::BYTE_SIZE + TREE_DEPTH * NODE_SIZE;
    measure_operation(
        &format!("per chunk: Merkle path, {datagram_size} B"),
        DATA_COUNT,
        || {
            let mut verified_root = None;
            for (index, (chunk, path)) in chunks.iter().zip(&paths).enumerate() {
                let root = path.iter().enumerate().fold(
                    hash_leaf(index, chunk),
                    |node, (depth, sibling)| {
                        if index >> depth & 1 == 0 {
                            hash_parts(&[&[1], &node, sibling])
                        } else {
                            hash_parts(&[&[1], sibling, &node])
                        }
                    },
                );
                if verified_root != Some(root) {
                    key.verifying_key()
                        .verify_strict(&root, &signature)
                        .unwrap();
                    verified_root = Some(root);
                }
            }
        },
    );
}

/// The product's own code.
fn measure_manifest(media: &Bytes) {
    let key = SecretKey::from_bytes(&rand::random());
    let stream = StreamId(key.public_key());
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
        block: BlockId::new(Epoch(1), 0),
        position: 0,
        sealed_at: Time::ZERO,
        age_ms: 0,
    };
    let block = SealedBlock::seal(stream, &key, header, media.clone(), PARITY_COUNT);
    let data: Vec<&[u8]> = media.chunks(CHUNK_SIZE).collect();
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
                    VerifiedManifest::verify(&epoch, header.block, block.manifest.clone()).unwrap();
                let verify_chunk = |index, payload| {
                    manifest
                        .verify_chunk(Content::new(
                            stream,
                            ContentKind::Chunk,
                            header.block.get_chunk_number(index),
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

fn hash_leaf(index: usize, chunk: &[u8]) -> Node {
    hash_parts(&[&[0], &index.to_be_bytes(), chunk])
}

fn hash_parts(parts: &[&[u8]]) -> Node {
    let hash = parts
        .iter()
        .fold(Sha256::new(), Sha256::chain_update)
        .finalize();
    std::array::from_fn(|index| hash[index])
}

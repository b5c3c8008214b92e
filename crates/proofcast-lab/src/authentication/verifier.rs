//! One viewer's verification of authenticators, and those that it can pass on.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::{Signature, VerifyingKey};
use proofcast_proto::{
    BlockId, ChunkNumber, Content, ContentKind, Manifest, StreamId, Time, erasure,
};
use serde::Serialize;

use super::authenticator::Statement;
use super::merkle::{Tree, truncate_digest};
use super::{Authenticator, Authority, Scheme};

/// Longer than a viewer serves a block, at the longest play deadline.
const RETENTION: Duration = Duration::from_secs(11);

pub struct Verifier {
    scheme: Scheme,
    stream: StreamId,
    key: VerifyingKey,
    blocks: BTreeMap<BlockId, Block>,
    pub(super) counters: VerifierCounters,
}

/// The operations that cost CPU time, which the simulator does not charge.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct VerifierCounters {
    pub single_signature_count: u64,
    pub batched_signature_count: u64,
    pub batch_count: u64,
    pub spoiled_batch_count: u64,
    pub merkle_path_count: u64,
    pub rebuilt_tree_count: u64,
}

struct Block {
    expires_at: Time,
    /// Of the first verified chunk. All chunks under one Merkle root have the same.
    claim: (Statement, Signature),
    chunks: BTreeMap<usize, (Content, Authenticator)>,
    rebuilt_tree: Option<Box<Tree>>,
}

impl Verifier {
    pub fn new(authority: &Authority) -> Self {
        Self {
            scheme: authority.config.scheme,
            stream: authority.stream,
            key: authority.get_public_key(),
            blocks: BTreeMap::new(),
            counters: VerifierCounters::default(),
        }
    }

    pub fn verify_chunk(
        &mut self,
        now: Time,
        chunk: &Content,
        authenticator: &Authenticator,
    ) -> bool {
        if let Some((known, _)) = self.find_chunk(chunk.number()) {
            return known.digest() == chunk.digest();
        }
        let claim = authenticator.compute_claim(chunk);
        let is_merkle = self.scheme == Scheme::MerklePath;
        self.counters.merkle_path_count += u64::from(is_merkle);
        let is_valid = match self.blocks.get(&chunk.number().block()) {
            Some(block) if is_merkle => block.claim == claim,
            _ => {
                self.counters.single_signature_count += 1;
                self.key.verify_strict(&claim.0, &claim.1).is_ok()
            }
        };
        if is_valid {
            self.insert_chunk(now, chunk, authenticator, claim);
        }
        is_valid
    }

    /// Returns whether each chunk is valid. A failed batch names no culprit, so each of its
    /// signatures is then verified by itself.
    pub fn verify_batch(&mut self, now: Time, batch: &[(&Content, &Authenticator)]) -> Vec<bool> {
        let unknown: Vec<_> = batch
            .iter()
            .filter(|(chunk, _)| self.find_chunk(chunk.number()).is_none())
            .collect();
        if unknown.len() > 1 {
            let claims: Vec<_> = unknown
                .iter()
                .map(|(chunk, authenticator)| authenticator.compute_claim(chunk))
                .collect();
            let (statements, signatures): (Vec<_>, Vec<_>) = claims
                .iter()
                .map(|(statement, signature)| (&statement[..], *signature))
                .unzip();
            self.counters.batch_count += 1;
            self.counters.batched_signature_count += claims.len() as u64;
            if ed25519_dalek::verify_batch(&statements, &signatures, &vec![self.key; claims.len()])
                .is_ok()
            {
                for ((chunk, authenticator), claim) in unknown.into_iter().zip(claims) {
                    self.insert_chunk(now, chunk, authenticator, claim);
                }
            } else {
                self.counters.spoiled_batch_count += 1;
            }
        }
        batch
            .iter()
            .map(|(chunk, authenticator)| self.verify_chunk(now, chunk, authenticator))
            .collect()
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        self.blocks.retain(|_, block| now < block.expires_at);
    }

    /// A decoded chunk has no signature. It has a Merkle path once the block's tree is rebuilt.
    pub(super) fn find_authenticator(
        &mut self,
        authority: &Authority,
        number: ChunkNumber,
    ) -> Option<Authenticator> {
        let block = self.blocks.get_mut(&number.block())?;
        if let Some((_, authenticator)) = block.chunks.get(&number.index()) {
            return Some(authenticator.clone());
        }
        if self.scheme == Scheme::MerklePath && block.rebuilt_tree.is_none() {
            block.rebuilt_tree = Some(Box::new(
                block.rebuild_tree(self.stream, &authority.find_manifest(number.block())?)?,
            ));
            self.counters.rebuilt_tree_count += 1;
        }
        let path = block.rebuilt_tree.as_ref()?.create_path(number.index());
        Some(block.chunks.values().next()?.1.replace_path(&path))
    }

    /// Returns the indices of `block` that [`Self::find_authenticator`] covers if the viewer has the chunk.
    pub(super) fn get_servable_mask(&self, block: BlockId) -> u64 {
        let indices = self
            .blocks
            .get(&block)
            .into_iter()
            .flat_map(|block| block.chunks.keys());
        match self.scheme {
            Scheme::MerklePath => u64::MAX,
            _ => indices.fold(0, |mask, index| mask | 1 << index),
        }
    }

    fn find_chunk(&self, number: ChunkNumber) -> Option<&(Content, Authenticator)> {
        self.blocks
            .get(&number.block())?
            .chunks
            .get(&number.index())
    }

    fn insert_chunk(
        &mut self,
        now: Time,
        chunk: &Content,
        authenticator: &Authenticator,
        claim: (Statement, Signature),
    ) {
        let block = self
            .blocks
            .entry(chunk.number().block())
            .or_insert_with(|| Block {
                expires_at: now + RETENTION,
                claim,
                chunks: BTreeMap::new(),
                rebuilt_tree: None,
            });
        block.chunks.insert(
            chunk.number().index(),
            (chunk.clone(), authenticator.clone()),
        );
    }
}

impl Block {
    /// Decodes the data, encodes the parity again, and hashes the chunks that did not arrive.
    /// Only the counts of `manifest` are read, which the signed header holds too.
    fn rebuild_tree(&self, stream: StreamId, manifest: &Manifest) -> Option<Tree> {
        let (data_count, chunk_count) = (manifest.data_count(), manifest.chunk_count());
        let find_chunk = |index: usize| self.chunks.get(&index).map(|(chunk, _)| chunk);
        let shards: Vec<_> = (0..chunk_count)
            .map(|index| Some(&find_chunk(index)?.payload()[..]))
            .collect();
        let mut payloads: Vec<Bytes> = (0..data_count)
            .map(|index| {
                find_chunk(index)
                    .map(Content::payload)
                    .cloned()
                    .unwrap_or_default()
            })
            .collect();
        for (index, mut payload) in
            erasure::recover_data(&shards, data_count, manifest.get_data_size(0))?
        {
            payload.truncate(manifest.get_data_size(index));
            payloads[index] = payload.into();
        }
        payloads.extend(
            erasure::encode_parity(&payloads, chunk_count - data_count)
                .into_iter()
                .map(Bytes::from),
        );
        let leaves: Vec<_> = (payloads.into_iter().enumerate())
            .map(|(index, payload)| {
                let number = manifest.header().block.get_chunk_number(index);
                let chunk = find_chunk(index)
                    .cloned()
                    .unwrap_or_else(|| Content::new(stream, ContentKind::Chunk, number, payload));
                truncate_digest(chunk.digest())
            })
            .collect();
        Some(Tree::new(&leaves))
    }
}

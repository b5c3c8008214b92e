//! The splitters' side: it signs each sealed block and adds the authenticators to their output.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use ed25519_dalek::{SigningKey, VerifyingKey};
use proofcast_proto::wire::{SplitterMessage, decode_message, encode_message};
use proofcast_proto::{BlockId, Content, Manifest, StreamId};

use super::authenticator::list_leaves;
use super::envelope::{peek_message, unwrap_datagram, wrap_datagram};
use super::merkle::truncate_digest;
use super::{Authentication, Authenticator};

/// At the shortest block interval, 20 s of an epoch: longer than any node keeps a block.
const RETAINED_BLOCK_COUNT: u64 = 1_024;

/// One for all hosts of a run. Its key stands for the epoch keys, which they do not expose.
pub struct Authority {
    pub(super) config: Authentication,
    pub(super) stream: StreamId,
    key: SigningKey,
    blocks: RwLock<BTreeMap<BlockId, Arc<SignedBlock>>>,
}

struct SignedBlock {
    manifest: Manifest,
    authenticators: Vec<Authenticator>,
}

impl Authority {
    pub fn new(config: Authentication, stream: StreamId, seed: [u8; 32]) -> Self {
        Self {
            config,
            stream,
            key: SigningKey::from_bytes(&seed),
            blocks: RwLock::default(),
        }
    }

    /// Returns the authenticator of each chunk of the block that a splitter sealed with `manifest`.
    pub fn sign_block(&self, manifest: &Bytes) -> Vec<Authenticator> {
        let manifest =
            Manifest::parse(manifest.clone()).expect("a splitter's manifest is well-formed");
        let authenticators = Authenticator::sign_block(self.config.scheme, &self.key, &manifest);
        let id = manifest.header().block;
        let mut blocks = self.blocks.write().expect("no holder of the lock panics");
        blocks.remove(&BlockId(id.0.wrapping_sub(RETAINED_BLOCK_COUNT)));
        blocks.insert(
            id,
            Arc::new(SignedBlock {
                manifest,
                authenticators: authenticators.clone(),
            }),
        );
        authenticators
    }

    pub(crate) fn wrap_datagram(&self, datagram: &mut Vec<u8>) {
        if let Some(message) = peek_message(self.stream, datagram) {
            wrap_datagram(self.config.scheme, &message, datagram, |number| {
                self.find_block(number.block())?
                    .authenticators
                    .get(number.index())
                    .cloned()
            });
        }
    }

    pub(crate) fn wrap_control(&self, message: &mut Bytes) {
        if let Ok(SplitterMessage::Tunnel(datagram)) = decode_message(message) {
            let mut datagram = datagram.into();
            self.wrap_datagram(&mut datagram);
            *message = encode_message(&SplitterMessage::Tunnel(datagram.into()));
        }
    }

    pub(crate) fn unwrap_datagram<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        unwrap_datagram(self.config.scheme, bytes).1
    }

    pub(super) fn get_public_key(&self) -> VerifyingKey {
        self.key.verifying_key()
    }

    /// Stands for the block header of a verified authenticator.
    pub(super) fn find_manifest(&self, block: BlockId) -> Option<Manifest> {
        Some(self.find_block(block)?.manifest.clone())
    }

    /// A genuine chunk was signed in an earlier window, so the order of threads has no effect.
    pub(super) fn is_genuine(&self, chunk: &Content) -> bool {
        self.find_block(chunk.number().block())
            .is_some_and(|block| {
                list_leaves(&block.manifest).get(chunk.number().index())
                    == Some(&truncate_digest(chunk.digest()))
            })
    }

    fn find_block(&self, block: BlockId) -> Option<Arc<SignedBlock>> {
        self.blocks
            .read()
            .expect("no holder of the lock panics")
            .get(&block)
            .cloned()
    }
}

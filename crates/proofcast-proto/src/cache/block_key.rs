//! The rotating keys under which a ticketed stream's chunks lie in a cache.

use std::fmt;

use bytes::Bytes;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use serde::{Deserialize, Serialize};

use crate::{BlockId, ChunkNumber, PublicKey};

/// The ChaCha20-Poly1305 key of one period of consecutive blocks.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct BlockKey {
    first_block: BlockId,
    secret: [u8; 32],
}

/// What a member is given: the keys of the current period and of the next.
pub type BlockKeyPair = [BlockKey; 2];

/// Derives every [`BlockKey`] of a stream. Only splitters hold it.
#[derive(Clone, Copy)]
pub struct BlockKeySchedule([u8; 32]);

impl BlockKey {
    /// 43 s at 3 Mb/s. At 20 Mb/s it is 6 s, which still exceeds the interval between two pongs.
    pub const PERIOD_BLOCK_COUNT: u64 = 256;

    pub(super) const TAG_SIZE: usize = 16;

    pub fn covers_block(&self, block: BlockId) -> bool {
        get_period_start(block) == self.first_block
    }

    pub(super) fn encrypt_chunk(&self, number: ChunkNumber, payload: &[u8]) -> Vec<u8> {
        ChaCha20Poly1305::new(&self.secret.into())
            .encrypt(&create_nonce(number), payload)
            .expect("a chunk is below the cipher's limit of 256 GiB")
    }

    pub(super) fn decrypt_chunk(&self, number: ChunkNumber, record: &[u8]) -> Option<Bytes> {
        let cipher = ChaCha20Poly1305::new(&self.secret.into());
        Some(cipher.decrypt(&create_nonce(number), record).ok()?.into())
    }
}

impl fmt::Debug for BlockKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BlockKey({})", self.first_block)
    }
}

impl BlockKeySchedule {
    /// `stream_secret` is shared by all splitters of the stream.
    pub fn new(stream_secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("proofcast 1 block keys", stream_secret))
    }

    /// An epoch key signs one content for each chunk number, so no nonce recurs under a key that
    /// depends on `epoch_key`, even if the epoch's number does.
    pub fn derive_key(&self, epoch_key: PublicKey, block: BlockId) -> BlockKey {
        let first_block = get_period_start(block);
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher
            .update(&epoch_key.0)
            .update(&first_block.0.to_be_bytes());
        BlockKey {
            first_block,
            secret: hasher.finalize().into(),
        }
    }

    pub fn derive_pair(&self, epoch_key: PublicKey, block: BlockId) -> BlockKeyPair {
        [0, BlockKey::PERIOD_BLOCK_COUNT as u32]
            .map(|offset| BlockId::new(block.epoch(), block.sequence() + offset))
            .map(|block| self.derive_key(epoch_key, block))
    }
}

fn get_period_start(block: BlockId) -> BlockId {
    BlockId(block.0 - block.0 % BlockKey::PERIOD_BLOCK_COUNT)
}

fn create_nonce(number: ChunkNumber) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&number.0.to_be_bytes());
    nonce.into()
}

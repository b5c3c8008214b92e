//! The rotating keys under which the sealer encrypts the chunks of a ticketed stream.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keys::cipher::{decrypt_bytes, encrypt_bytes};
use crate::{BlockId, ChunkNumber, PublicKey, StreamId};

/// The ChaCha20-Poly1305 key of one period of consecutive blocks.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct BlockKey {
    first_block: BlockId,
    secret: [u8; 32],
}

/// Derives every [`BlockKey`] of an epoch. Only its sealer holds it.
#[derive(Clone, Copy)]
pub struct BlockKeySchedule([u8; 32]);

impl BlockKey {
    /// 43 s at 3 Mb/s. At 20 Mb/s it is 6 s, which still exceeds the interval between two pongs.
    pub const PERIOD_BLOCK_COUNT: u32 = 256;

    /// What encryption adds to a chunk.
    pub const TAG_SIZE: usize = 16;

    pub fn first_block(&self) -> BlockId {
        self.first_block
    }

    pub fn covers_block(&self, block: BlockId) -> bool {
        get_period_start(block) == self.first_block
    }

    /// `number` is the nonce, so the results for two payloads of one number must never both be sent.
    pub(crate) fn encrypt_chunk(&self, number: ChunkNumber, media: &[u8]) -> Bytes {
        encrypt_bytes(&self.secret, create_nonce(number), media).into()
    }

    /// Returns `None` unless `payload` was encrypted under this key as the chunk `number`.
    pub fn decrypt_chunk(&self, number: ChunkNumber, payload: &[u8]) -> Option<Bytes> {
        decrypt_bytes(&self.secret, create_nonce(number), payload)
    }
}

impl fmt::Debug for BlockKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BlockKey({})", self.first_block)
    }
}

impl BlockKeySchedule {
    /// `secret` may be that of other streams too.
    pub fn new(secret: &[u8; 32], stream: StreamId) -> Self {
        let material = [*secret, stream.to_bytes()];
        Self(blake3::derive_key(
            "proofcast 4 block keys",
            material.as_flattened(),
        ))
    }

    /// An epoch key signs one content for each chunk number of a stream, so no nonce recurs under a
    /// key that depends on `epoch_key`, even if the epoch's number does.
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

    /// Returns what a member is given: the keys from `backlog_count` blocks before `next_block` until
    /// the period after that of `next_block`.
    pub fn derive_member_keys(
        &self,
        epoch_key: PublicKey,
        next_block: BlockId,
        backlog_count: u32,
    ) -> Vec<BlockKey> {
        const PERIOD: u32 = BlockKey::PERIOD_BLOCK_COUNT;
        let sequence = next_block.sequence();
        let last_sequence = (sequence + PERIOD).min(BlockId::MAX_SEQUENCE);
        (sequence.saturating_sub(backlog_count) / PERIOD..=last_sequence / PERIOD)
            .map(|period| BlockId::new(next_block.epoch(), period * PERIOD))
            .map(|block| self.derive_key(epoch_key, block))
            .collect()
    }
}

fn get_period_start(block: BlockId) -> BlockId {
    BlockId(block.0 - block.0 % u64::from(BlockKey::PERIOD_BLOCK_COUNT))
}

fn create_nonce(number: ChunkNumber) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&number.0.to_be_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn derive_key(stream_name: &str, epoch_key: u8, sequence: u32) -> BlockKey {
        let stream = StreamId::from_root_key(PublicKey([1; 32]));
        BlockKeySchedule::new(&[9; 32], stream.with_name(stream_name.parse().unwrap()))
            .derive_key(PublicKey([epoch_key; 32]), BlockId::new(Epoch(7), sequence))
    }

    #[test]
    fn chunk_opens_only_under_its_number_and_the_key_of_its_stream_epoch_key_and_period() {
        let [number, other_number] =
            [0, 1].map(|index| BlockId::new(Epoch(7), 5).get_chunk_number(index));
        let payload = derive_key("low", 3, 5).encrypt_chunk(number, &[0x47; 188]);
        assert_eq!(payload.len(), 188 + BlockKey::TAG_SIZE);
        let key = derive_key("low", 3, 255);
        assert_eq!(
            key.decrypt_chunk(number, &payload).unwrap(),
            [0x47; 188][..]
        );
        assert_eq!(key.decrypt_chunk(other_number, &payload), None);
        for key in [
            derive_key("high", 3, 5),
            derive_key("low", 4, 5),
            derive_key("low", 3, 256),
        ] {
            assert_eq!(key.decrypt_chunk(number, &payload), None);
        }
    }

    #[test]
    fn member_gets_no_key_beyond_the_next_period() {
        let schedule = BlockKeySchedule([9; 32]);
        let last_start = BlockId::MAX_SEQUENCE - 255;
        for (sequence, backlog_count, expected) in [
            (0, 192, &[0, 256][..]),
            (300, 192, &[0, 256, 512]),
            (511, 0, &[256, 512]),
            (BlockId::MAX_SEQUENCE, 0, &[last_start]),
        ] {
            let next_block = BlockId::new(Epoch(7), sequence);
            let keys = schedule.derive_member_keys(PublicKey([3; 32]), next_block, backlog_count);
            let starts = Vec::from_iter(keys.iter().map(|key| key.first_block.sequence()));
            assert_eq!(starts, expected);
        }
    }
}

//! The keys of a ticketed stream's recent periods.

use std::collections::VecDeque;

use bytes::Bytes;
use proofcast_proto::{BlockKey, VerifiedChunk};

/// The previous, current and next period of the current epoch and of three predecessors.
const MAX_KEY_COUNT: usize = 12;

/// Newest first. Empty on a stream without tickets.
#[derive(Default)]
pub(super) struct KeyRing(VecDeque<BlockKey>);

impl KeyRing {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `key` is new.
    pub fn insert_key(&mut self, key: BlockKey) -> bool {
        let is_new = !self.0.contains(&key);
        if is_new {
            self.0.truncate(MAX_KEY_COUNT - 1);
            self.0.push_front(key);
        }
        is_new
    }

    /// Returns the `media_size` bytes of media in the data chunk `chunk`, unless its key is missing.
    ///
    /// The signed length of the chunk says whether it is encrypted, and its tag whether a key is right.
    /// So whoever supplies or withholds the keys cannot get anything else played.
    pub fn open_chunk(&self, chunk: &VerifiedChunk, media_size: usize) -> Option<Bytes> {
        let (number, payload) = (chunk.content().number(), chunk.content().payload());
        if payload.len() == media_size {
            return Some(payload.clone());
        }
        (self.0.iter())
            .filter(|key| key.covers_block(number.block()))
            .find_map(|key| key.decrypt_chunk(number, payload))
            .filter(|media| media.len() == media_size)
    }
}

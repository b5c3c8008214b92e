//! Lets the viewers of one thread store one copy of each chunk.
//!
//! Every viewer still parses, hashes and authenticates its own datagram. Private copies would make
//! a full team take three times the memory.

use proofcast_proto::wire::Message;
use proofcast_proto::{Content, ContentKind, MAX_BLOCK_CHUNKS};

/// The chunk numbers of 32 blocks, which is all that a viewer keeps at the default block interval.
const ENTRY_COUNT: usize = 32 * MAX_BLOCK_CHUNKS;

/// Indexed by chunk number, modulo the length.
pub(super) struct Interner(Vec<Option<Content>>);

impl Interner {
    pub fn new() -> Self {
        Self(vec![None; ENTRY_COUNT])
    }

    /// Replaces the chunk in `message` with an earlier one that has the same digest.
    pub fn intern_chunk(&mut self, message: &mut Message) {
        if let Message::Relay { content, .. } = message
            && content.kind() == ContentKind::Chunk
        {
            match &mut self.0[content.number().0 as usize % ENTRY_COUNT] {
                Some(earlier) if earlier.digest() == content.digest() => {
                    content.clone_from(earlier)
                }
                entry => *entry = Some(content.clone()),
            }
        }
    }
}

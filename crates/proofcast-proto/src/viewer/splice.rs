//! Finds where the played bytes end in a stream whose positions are unrelated: that of another
//! group, or of a standby that could not align its feed.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::split_packets;

use super::blocks::Block;
use crate::time::millis;
use crate::{PACKET_SIZE, Time};

/// The chunks whose bytes identify the splice point. Padding rarely fills this many in a row.
const TAIL_CHUNK_COUNT: usize = 16;

/// The search ends this long after the last bytes that are known to have been played.
const SEARCH_MARGIN: Duration = millis(700);

/// One for each chunk, so a feed is recognized if it lags by up to 14 s at 3 Mb/s.
const MAX_FINGERPRINT_COUNT: usize = 4_096;

#[derive(Default)]
pub(super) struct Splicer {
    /// The last chunks played, and when their block was sealed.
    tail: VecDeque<Bytes>,
    tail_sealed_at: Time,
    fingerprints: VecDeque<u64>,
    search: Option<Search>,
}

struct Search {
    tail: Vec<u8>,
    /// The end of the bytes discarded so far.
    window: Vec<u8>,
    /// Those of the played chunks that the new stream has not shown yet.
    fingerprints: HashSet<u64>,
    /// Blocks that were produced later are played.
    ends_at: Time,
}

impl Splicer {
    pub fn has_played(&self) -> bool {
        !self.tail.is_empty()
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn start_search(&mut self) {
        self.search = self.has_played().then(|| Search {
            tail: self.tail.make_contiguous().concat(),
            window: Vec::new(),
            fingerprints: self.fingerprints.iter().copied().collect(),
            ends_at: self.tail_sealed_at + SEARCH_MARGIN,
        });
    }

    /// Returns the part of a chunk of `block` that has not been played, and notes it as played.
    pub fn take_unplayed(&mut self, payload: &Bytes, block: &Block) -> Option<Bytes> {
        let offset = match &mut self.search {
            Some(search) => search.find_continuation(payload, block)?,
            None => 0,
        };
        self.search = None;
        let bytes = Some(payload.slice(offset..)).filter(|bytes| !bytes.is_empty())?;
        push_bounded(&mut self.tail, bytes.clone(), TAIL_CHUNK_COUNT);
        self.tail_sealed_at = block.sealed_at;
        if let Some(fingerprint) = list_fingerprints(&bytes).next() {
            push_bounded(&mut self.fingerprints, fingerprint, MAX_FINGERPRINT_COUNT);
        }
        Some(bytes)
    }
}

impl Search {
    /// Returns the offset in `payload` at which playback continues, if it does.
    fn find_continuation(&mut self, payload: &[u8], block: &Block) -> Option<usize> {
        // A stream that lags by more than the margin shows played packets before the tail.
        let has_ended = block.get_produced_at() > self.ends_at;
        let other_chunks = block.chunks.iter().flatten().filter(|_| has_ended);
        let known_count = (other_chunks.map(|stored| &stored.chunk.content().payload()[..]))
            .chain([payload])
            .flat_map(list_fingerprints)
            .filter(|fingerprint| self.fingerprints.remove(fingerprint))
            .count();
        if known_count > 0 {
            self.ends_at = self.ends_at.max(block.get_produced_at() + SEARCH_MARGIN);
        } else if has_ended {
            return Some(0);
        }
        self.window
            .drain(..self.window.len().saturating_sub(self.tail.len()));
        let packet_index = payload.chunks(PACKET_SIZE).position(|packet| {
            self.window.extend_from_slice(packet);
            self.window.ends_with(&self.tail)
        })?;
        Some((packet_index + 1) * PACKET_SIZE)
    }
}

/// Yields a hash of each distinctive packet, last packet first.
fn list_fingerprints(bytes: &[u8]) -> impl Iterator<Item = u64> {
    (split_packets(bytes)
        .rev()
        .filter(|packet| packet.is_distinctive()))
    .map(|packet| BuildHasherDefault::<DefaultHasher>::new().hash_one(packet.as_bytes()))
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}

//! The bytes of a datagram in transit.
//!
//! Datagrams that carry one chunk differ only in their headers and MACs. A private copy of the rest
//! would cost each a cache miss for every 64 bytes, at the sender and again at the receiver.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;

use crate::net::prefetch::prefetch_value;

/// These exceed the header and the MAC around a chunk. Other sizes would only share less.
const HEAD_SIZE: usize = 96;
const TAIL_SIZE: usize = 16;

/// More than the chunks that one thread sends in the time for which they are forwarded.
const BODY_COUNT: usize = 2_048;

/// So many of a body's first bytes select its entry.
const KEY_SIZE: usize = 32;

/// Keeps a body out of the cache line of its reference count, which other threads write.
const PADDING: [u8; 56] = [0; _];

/// The references that a thread drops together. Many are to one body, and share one cache miss.
const RELEASE_BATCH_SIZE: usize = 512;

thread_local! {
    static RELEASED_BODIES: RefCell<Vec<Arc<[u8]>>> = const { RefCell::new(Vec::new()) };
    /// A direct-mapped table of the bodies that this thread has sent.
    static BODIES: RefCell<Vec<Arc<[u8]>>> = RefCell::new(vec![Arc::default(); BODY_COUNT]);
}

pub struct Payload {
    length: usize,
    /// [`PADDING`], and the bytes between the head and the tail. `None` if `ends` holds the whole datagram.
    body: Option<Arc<[u8]>>,
    ends: [u8; HEAD_SIZE + TAIL_SIZE],
}

impl Payload {
    pub fn new(bytes: &[u8]) -> Self {
        let (length, mut ends) = (bytes.len(), [0; _]);
        let body = if length > ends.len() {
            let (head, rest) = bytes.split_at(HEAD_SIZE);
            let (body, tail) = rest.split_at(rest.len() - TAIL_SIZE);
            ends[..HEAD_SIZE].copy_from_slice(head);
            ends[HEAD_SIZE..].copy_from_slice(tail);
            Some(intern_body(body))
        } else {
            ends[..length].copy_from_slice(bytes);
            None
        };
        Self { length, body, ends }
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// The first bytes, followed by zeros if the datagram is shorter.
    pub fn head(&self) -> &[u8] {
        &self.ends[..HEAD_SIZE]
    }

    pub fn prefetch_body(&self) {
        if let Some(body) = &self.body {
            prefetch_value(&body[PADDING.len()..]);
        }
    }

    /// Makes the payload empty.
    pub fn release_body(&mut self) {
        self.length = 0;
        RELEASED_BODIES.with_borrow_mut(|bodies| {
            bodies.extend(self.body.take());
            if bodies.len() == RELEASE_BATCH_SIZE {
                bodies.clear();
            }
        });
    }

    pub fn append_to(&self, output: &mut Vec<u8>) {
        match &self.body {
            Some(body) => {
                output.extend_from_slice(&self.ends[..HEAD_SIZE]);
                output.extend_from_slice(&body[PADDING.len()..]);
                output.extend_from_slice(&self.ends[HEAD_SIZE..]);
            }
            None => output.extend_from_slice(&self.ends[..self.length]),
        }
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.length);
        self.append_to(&mut bytes);
        bytes
    }
}

fn intern_body(body: &[u8]) -> Arc<[u8]> {
    let hash = FixedState::default().hash_one(&body[..body.len().min(KEY_SIZE)]);
    BODIES.with_borrow_mut(|bodies| {
        let entry = &mut bodies[hash as usize % BODY_COUNT];
        if entry.get(PADDING.len()..) != Some(body) {
            *entry = [&PADDING, body].concat().into();
        }
        entry.clone()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_that_differ_in_any_one_byte_keep_their_own_bytes() {
        for length in [0, 1, 111, 112, 113, 1_400] {
            let datagrams = Vec::from_iter((0..=length).map(|changed| {
                Vec::from_iter((0..length).map(|index| u8::from(index == changed)))
            }));
            let payloads = Vec::from_iter(datagrams.iter().map(|bytes| Payload::new(bytes)));
            assert!(payloads.iter().map(Payload::to_vec).eq(datagrams));
        }
    }
}

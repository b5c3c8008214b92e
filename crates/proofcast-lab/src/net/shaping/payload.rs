//! The bytes of a datagram in transit.
//!
//! Datagrams that carry one chunk differ only in their headers and MACs. A private copy of the rest
//! would cost each a cache miss for every 64 bytes, at the sender and again at the receiver.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;

/// These exceed the header and the MAC around a chunk. Other sizes would only share less.
const HEAD_SIZE: usize = 96;
const TAIL_SIZE: usize = 16;

/// More than the chunks that one thread sends in the time for which they are forwarded.
const BODY_COUNT: usize = 2_048;

/// So many of a body's first bytes select its entry.
const KEY_SIZE: usize = 32;

thread_local! {
    /// A direct-mapped table of the bodies that this thread has sent.
    static BODIES: RefCell<Vec<Arc<[u8]>>> = RefCell::new(vec![Arc::default(); BODY_COUNT]);
}

pub struct Payload {
    length: usize,
    /// The bytes between the head and the tail. `None` if `ends` holds the whole datagram.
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

    pub fn append_to(&self, output: &mut Vec<u8>) {
        match &self.body {
            Some(body) => {
                output.extend_from_slice(&self.ends[..HEAD_SIZE]);
                output.extend_from_slice(body);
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
        if **entry != *body {
            *entry = body.into();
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

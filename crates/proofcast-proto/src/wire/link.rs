//! The authenticated datagram channel between two parties.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use subtle::ConstantTimeEq;

use super::datagram::TAG_SIZE;
use super::{Datagram, DatagramOutcome, Message, Origin, Signal};
use crate::{PeerId, SecretKey, StreamId};

/// The largest UDP payload at IPv6's minimum MTU of 1,280 bytes.
const SMALL_DATAGRAM_SIZE: usize = 1_232;

/// Halves that wait for their counterpart. It covers the reordering within one repair reply.
const MAX_PENDING_FRAGMENTS: usize = 16;

/// Directional MAC keys, replay protection for signals, and fragment reassembly.
/// A MAC stops spoofing and corruption. It is never evidence.
#[derive(Clone)]
pub struct Link {
    send_key: [u8; 32],
    receive_key: [u8; 32],
    send_sequence: u32,
    highest_sequence: u32,
    /// Bit `n` is set if the signal `highest_sequence - n` has arrived.
    received_window: u64,
    next_fragment_id: u16,
    fragments: VecDeque<(u16, bool, Bytes)>,
}

/// The second half of the last datagram that was split, with its destination.
#[derive(Default)]
pub struct PendingFragment(pub Option<(Vec<u8>, SocketAddr)>);

impl PendingFragment {
    /// Replaces `datagram` with the half, if there is one, and returns its destination.
    pub fn poll_transmit(&mut self, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let (fragment, address) = self.0.take()?;
        fragment.clone_into(datagram);
        Some(address)
    }
}

impl Link {
    /// Derives the link between two members. Each nonce is from that member's roster entry, so
    /// nothing captured in an earlier session authenticates. Returns `None` for a weak `peer`.
    pub fn between_peers(
        stream: StreamId,
        identity: &SecretKey,
        own_nonce: u32,
        peer: &PeerId,
        peer_nonce: u32,
    ) -> Option<Self> {
        let secret = [identity.compute_shared_secret(peer)?, stream.to_bytes()].concat();
        let own = [&identity.public_key().0[..], &own_nonce.to_be_bytes()].concat();
        let other = [&peer.0[..], &peer_nonce.to_be_bytes()].concat();
        Some(Self::derive(&secret, &own, &other))
    }

    /// Derives a viewer's end of the link to its splitters.
    pub fn to_splitter(session_key: &[u8; 32]) -> Self {
        Self::derive(session_key, b"viewer", b"splitter")
    }

    /// Derives a splitter's end of the link to one viewer.
    pub fn to_viewer(session_key: &[u8; 32]) -> Self {
        Self::derive(session_key, b"splitter", b"viewer")
    }

    /// The sequence number of the last signal sent.
    pub fn send_sequence(&self) -> u32 {
        self.send_sequence
    }

    /// Numbers later signals above `sequence`, which an earlier link with the same keys may have reached.
    pub fn advance_sequence(&mut self, sequence: u32) {
        self.send_sequence = self.send_sequence.max(sequence);
    }

    /// Replaces `output` with the datagram for `message`.
    pub fn seal(&mut self, origin: Origin, message: &Message, output: &mut Vec<u8>) {
        if matches!(message, Message::Signal(_)) {
            self.send_sequence = self.send_sequence.saturating_add(1);
        }
        output.clear();
        match message {
            Message::Signal(Signal::Bulletin(bulletin)) => {
                let encrypted = Signal::Bulletin(bulletin.encrypt_body(&self.send_key));
                Message::Signal(encrypted).write_fields(origin, self.send_sequence, output)
            }
            _ => message.write_fields(origin, self.send_sequence, output),
        }
        let tag = compute_tag(&self.send_key, output, message);
        if let Some(content) = message.content() {
            output.extend_from_slice(content.payload());
        }
        output.extend_from_slice(&tag.as_bytes()[..TAG_SIZE]);
    }

    /// If `datagram` exceeds the minimum MTU, replaces it with its first half and returns the second.
    pub fn split_datagram(&mut self, origin: Origin, datagram: &mut Vec<u8>) -> Option<Vec<u8>> {
        if datagram.len() <= SMALL_DATAGRAM_SIZE {
            return None;
        }
        let id = self.next_fragment_id;
        self.next_fragment_id = id.wrapping_add(1);
        let mut first = Bytes::copy_from_slice(datagram);
        let last = first.split_off(first.len() / 2);
        let mut second_datagram = Vec::new();
        self.seal(
            origin,
            &Message::Fragment {
                id,
                is_last: false,
                bytes: first,
            },
            datagram,
        );
        self.seal(
            origin,
            &Message::Fragment {
                id,
                is_last: true,
                bytes: last,
            },
            &mut second_datagram,
        );
        Some(second_datagram)
    }

    /// Returns the authenticated message, or the outcome of a datagram that yields none.
    pub fn open(
        &mut self,
        stream: StreamId,
        datagram: Datagram,
    ) -> Result<Message, DatagramOutcome> {
        let (id, is_last, bytes) = match self.authenticate(datagram)? {
            Message::Fragment { id, is_last, bytes } => (id, is_last, bytes),
            message => return Ok(message),
        };
        let index = self
            .fragments
            .iter()
            .position(|other| (other.0, other.1) == (id, !is_last));
        let Some((_, _, other)) = index.and_then(|index| self.fragments.remove(index)) else {
            self.fragments.truncate(MAX_PENDING_FRAGMENTS - 1);
            self.fragments.push_front((id, is_last, bytes));
            return Err(DatagramOutcome::Accepted);
        };
        let whole = if is_last {
            [other, bytes]
        } else {
            [bytes, other]
        }
        .concat();
        self.authenticate(Datagram::parse(stream, &whole).map_err(|_| DatagramOutcome::Malformed)?)
    }

    fn authenticate(&mut self, datagram: Datagram) -> Result<Message, DatagramOutcome> {
        let expected = compute_tag(&self.receive_key, datagram.fields, &datagram.message);
        if !bool::from(expected.as_bytes()[..TAG_SIZE].ct_eq(datagram.tag)) {
            return Err(DatagramOutcome::Unauthenticated);
        }
        // The splitters of a group share the key and count independently, so no window fits their
        // signals. Each of those is idempotent, or answers a pending request.
        if datagram.origin != Origin::Splitter
            && datagram
                .sequence
                .is_some_and(|sequence| !self.accept_sequence(sequence))
        {
            return Err(DatagramOutcome::Duplicate);
        }
        match datagram.message {
            Message::Signal(Signal::Bulletin(bulletin)) => (bulletin
                .decrypt_body(&self.receive_key))
            .map(|bulletin| Message::Signal(Signal::Bulletin(bulletin)))
            .ok_or(DatagramOutcome::Malformed),
            message => Ok(message),
        }
    }

    fn accept_sequence(&mut self, sequence: u32) -> bool {
        if sequence > self.highest_sequence {
            self.received_window = self
                .received_window
                .checked_shl(sequence - self.highest_sequence)
                .unwrap_or(0);
            self.highest_sequence = sequence;
        }
        let bit = 1u64
            .checked_shl(self.highest_sequence - sequence)
            .unwrap_or(0);
        let is_new = bit & !self.received_window != 0;
        self.received_window |= bit;
        is_new
    }

    fn derive(secret: &[u8], own: &[u8], other: &[u8]) -> Self {
        let derive_key =
            |from, to| blake3::derive_key("proofcast 1 link", &[secret, from, to].concat());
        Self {
            send_key: derive_key(own, other),
            receive_key: derive_key(other, own),
            send_sequence: 0,
            highest_sequence: 0,
            received_window: 0,
            next_fragment_id: 0,
            fragments: VecDeque::new(),
        }
    }
}

/// Returns the value that `party` must echo to prove that it receives at `address`.
pub fn compute_cookie(secret: &[u8; 32], party: u64, address: SocketAddr) -> [u8; 8] {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    let mut hasher = blake3::Hasher::new_keyed(secret);
    hasher
        .update(&party.to_be_bytes())
        .update(&ip.octets())
        .update(&address.port().to_be_bytes());
    let hash = hasher.finalize();
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// The MAC covers a payload through its digest, so a burst hashes the payload once, and a receiver
/// hashes it once for both the MAC and the manifest.
fn compute_tag(key: &[u8; 32], fields: &[u8], message: &Message) -> blake3::Hash {
    let Some(content) = message.content() else {
        return blake3::keyed_hash(key, fields);
    };
    let mut input = [0; 128];
    let (input_fields, input_digest) = input.split_at_mut(fields.len());
    input_fields.copy_from_slice(fields);
    input_digest[..32].copy_from_slice(content.digest());
    blake3::keyed_hash(key, &input[..fields.len() + 32])
}

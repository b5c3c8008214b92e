//! What excuses the expired ticket of a viewer that waits for a match to start.

use serde::{Deserialize, Serialize};

use crate::{AccountId, MatchNumber, PeerId, StreamId};

const EXPIRY_BIT_COUNT: u32 = 40;
const EXPIRY_MASK: u64 = (1 << EXPIRY_BIT_COUNT) - 1;

/// A splitter's statement that one identity has been waiting since it showed a valid ticket. Like a
/// session, the wait outlasts the ticket's expiry. Any splitter of the stream can verify it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitingPass {
    account: AccountId,
    /// The awaited match above [`EXPIRY_MASK`], and a Unix time within it. Viewers only copy it.
    validity: u64,
    tag: [u8; 32],
}

impl WaitingPass {
    /// A pass is valid until the awaited match ends. For this long it is valid in any match, because a
    /// match can end between two joins, and groups learn of it at different times.
    pub const LIFETIME_S: u64 = 300;

    pub fn issue(
        stream: StreamId,
        stream_secret: &[u8; 32],
        peer_id: PeerId,
        account: AccountId,
        match_number: MatchNumber,
        unix_time_s: u64,
    ) -> Self {
        let mut pass = Self {
            account,
            validity: encode_match(match_number) | (unix_time_s + Self::LIFETIME_S),
            tag: [0; 32],
        };
        pass.tag = pass.compute_tag(stream, stream_secret, peer_id).into();
        pass
    }

    /// Returns the account if the pass was issued to `peer_id` for `stream` and is still valid.
    /// `match_number` is the running match, or else the next one.
    pub fn verify(
        &self,
        stream: StreamId,
        stream_secret: &[u8; 32],
        peer_id: PeerId,
        match_number: MatchNumber,
        unix_time_s: u64,
    ) -> Option<AccountId> {
        // `blake3::Hash` compares in constant time.
        let is_genuine = self.compute_tag(stream, stream_secret, peer_id) == self.tag;
        let is_valid = self.validity & !EXPIRY_MASK == encode_match(match_number)
            || unix_time_s <= self.validity & EXPIRY_MASK;
        (is_genuine && is_valid).then_some(self.account)
    }

    fn compute_tag(
        &self,
        stream: StreamId,
        stream_secret: &[u8; 32],
        peer_id: PeerId,
    ) -> blake3::Hash {
        blake3::Hasher::new_keyed(&blake3::derive_key(
            "proofcast 1 waiting pass",
            stream_secret,
        ))
        .update(&stream.to_bytes())
        .update(&peer_id.0)
        .update(&self.account.0)
        .update(&self.validity.to_be_bytes())
        .finalize()
    }
}

fn encode_match(number: MatchNumber) -> u64 {
    u64::from(number.0) << EXPIRY_BIT_COUNT
}

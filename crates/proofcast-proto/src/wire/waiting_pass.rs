//! What stands in for the ticket of a viewer that waits for a match to start.

use serde::{Deserialize, Serialize};

use crate::{AccountId, PeerId, StreamId};

/// A splitter's statement that one identity has been waiting since it showed a valid ticket. Like a
/// session, the wait outlasts the ticket's expiry. Any splitter of the stream can verify it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitingPass {
    account: AccountId,
    expires_at_unix_s: u64,
    tag: [u8; 32],
}

impl WaitingPass {
    /// Each refusal renews the pass, at least every 5 s. This also covers a restart of the
    /// splitters, and the surge of joins at the start of a match.
    pub const LIFETIME_S: u64 = 300;

    pub fn issue(
        stream: StreamId,
        stream_secret: &[u8; 32],
        peer_id: PeerId,
        account: AccountId,
        unix_time_s: u64,
    ) -> Self {
        let mut pass = Self {
            account,
            expires_at_unix_s: unix_time_s + Self::LIFETIME_S,
            tag: [0; 32],
        };
        pass.tag = pass.compute_tag(stream, stream_secret, peer_id).into();
        pass
    }

    /// Returns the account if the pass was issued to `peer_id` for `stream` and has not expired.
    pub fn verify(
        &self,
        stream: StreamId,
        stream_secret: &[u8; 32],
        peer_id: PeerId,
        unix_time_s: u64,
    ) -> Option<AccountId> {
        // `blake3::Hash` compares in constant time.
        let is_genuine = self.compute_tag(stream, stream_secret, peer_id) == self.tag;
        (is_genuine && unix_time_s <= self.expires_at_unix_s).then_some(self.account)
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
        .update(&self.expires_at_unix_s.to_be_bytes())
        .finalize()
    }
}

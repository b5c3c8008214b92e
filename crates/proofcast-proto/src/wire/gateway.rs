//! Messages between a browser and a gateway, and the gateway's word on a browser to a splitter.
//!
//! A WebSocket message is a list of [`BrowserMessage`]s or of [`GatewayMessage`]s.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keys::Domain;
use crate::{ConnectionId, PeerId, PublicKey, SecretKey, SessionId, Signature, StreamId};

/// Fits a session description without its fixed parts, or one ICE candidate.
pub const MAX_SIGNALLING_SIZE: usize = 512;

/// From a browser to its gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BrowserMessage {
    /// To the splitter at this address.
    Datagram(SocketAddr, Bytes),
    /// Opens a connection to the splitter at this address.
    Connect(ConnectionId, SocketAddr),
    /// Answers [`GatewayMessage::Challenge`].
    Identify(ConnectionId, IdentityProof),
    Control(ConnectionId, Bytes),
    Disconnect(ConnectionId),
    /// Asks for a [`GatewayMessage::ProbeReply`].
    Probe,
    /// As `Connect`, and the gateway names this session in its ClientHello.
    ConnectAsMember(ConnectionId, SocketAddr, SessionId),
}

/// From a gateway to a browser.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GatewayMessage {
    /// The first message: the addresses to which the link's names resolve at the gateway.
    Splitters(Vec<SocketAddr>),
    Datagram(SocketAddr, Bytes),
    /// The connection is open.
    Challenge {
        id: ConnectionId,
        /// Exported from the connection's TLS session, so no other has it.
        challenge: [u8; 32],
        splitter_key: PublicKey,
        /// Whether that key is an edge's.
        is_edge: bool,
    },
    Control(ConnectionId, Bytes),
    Closed(ConnectionId),
    ProbeReply,
    /// In place of `Closed`, if the splitter has refused the handshake.
    Refused {
        id: ConnectionId,
        retry_after_ms: u32,
    },
}

/// A gateway's first message on a connection. The browser's messages follow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Introduction {
    /// The browser's public address.
    pub address: SocketAddr,
    pub proof: IdentityProof,
}

/// A viewer's signature on the challenge of one connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdentityProof {
    peer_id: PeerId,
    signature: Signature,
}

impl IdentityProof {
    pub fn sign(stream: StreamId, identity: &SecretKey, challenge: &[u8; 32]) -> Self {
        Self {
            peer_id: identity.public_key(),
            signature: identity.sign(&Domain::Join.encode_statement(stream, &[challenge])),
        }
    }

    /// Returns the signer, if that is a valid identity and has signed `challenge` for `stream`.
    pub fn verify(&self, stream: StreamId, challenge: &[u8; 32]) -> Option<PeerId> {
        let statement = Domain::Join.encode_statement(stream, &[challenge]);
        (self.peer_id.is_valid() && self.peer_id.verify(&statement, &self.signature).is_ok())
            .then_some(self.peer_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_holds_only_for_its_signer_stream_and_challenge() {
        let [identity, other] = [1, 2].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let stream = StreamId::from_root_key(other.public_key());
        let proof = IdentityProof::sign(stream, &identity, &[3; 32]);
        assert_eq!(proof.verify(stream, &[3; 32]), Some(identity.public_key()));
        assert_eq!(proof.verify(stream, &[4; 32]), None);
        assert_eq!(
            proof.verify(stream.with_name("other".parse().unwrap()), &[3; 32]),
            None
        );
        let peer_id = other.public_key();
        assert_eq!(
            IdentityProof { peer_id, ..proof }.verify(stream, &[3; 32]),
            None
        );
    }
}

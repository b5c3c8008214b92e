//! The datagrams that precede a join. They refuse or redirect a newcomer in two packets, where a
//! handshake takes seven or more, and prove its address before it has a session.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{decode_message, encode_message};
use crate::PeerId;

const TYPE_BYTE: u8 = 0xe0;

/// A request is padded to the size of the longest reply, so a reply amplifies nothing.
const REQUEST_SIZE: usize = 128;

/// Neither direction is authenticated. A forged reply needs the nonce, and only delays a join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinProbe {
    Request(ProbeRequest),
    Reply(ProbeReply),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeRequest {
    pub nonce: u64,
    /// `None` if the viewer connects without waiting, and only needs the [`AddressProof`].
    pub group_key: Option<GroupKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    pub nonce: u64,
    pub proof: AddressProof,
    pub verdict: ProbeVerdict,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeVerdict {
    Connect,
    Retry {
        after_ms: u16,
    },
    /// At most [`ProbeVerdict::MAX_ADDRESS_COUNT`] addresses.
    Redirect(Vec<SocketAddr>),
}

/// Shows one splitter, for a few seconds, that a viewer receives datagrams at `address`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressProof {
    pub address: SocketAddr,
    pub cookie: [u8; 8],
}

/// What a viewer's probes have shown, as its join states it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbedPath {
    pub proof: AddressProof,
    /// Whether another splitter has seen the viewer at another port.
    pub has_symmetric_nat: bool,
}

/// The part of an identity that selects its group on a stream without tickets. It is sent in the
/// clear, and is too short to identify a viewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupKey(pub u16);

impl GroupKey {
    pub fn from_peer_id(peer_id: PeerId) -> Self {
        Self(u16::from_be_bytes([peer_id.0[0], peer_id.0[1]]))
    }
}

impl ProbeVerdict {
    /// With this many IPv6 addresses, a reply is still no longer than a request.
    pub const MAX_ADDRESS_COUNT: usize = 4;
}

impl JoinProbe {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [&[TYPE_BYTE][..], &encode_message(self)].concat();
        if matches!(self, Self::Request(_)) {
            bytes.resize(REQUEST_SIZE, 0);
        }
        bytes
    }

    /// Returns `None` for any other datagram, and for a request without its padding.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let probe = decode_message(bytes.strip_prefix(&[TYPE_BYTE])?).ok()?;
        match probe {
            Self::Request(_) => (bytes.len() == REQUEST_SIZE).then_some(probe),
            Self::Reply(_) => (bytes.len() <= REQUEST_SIZE).then_some(probe),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_reply_fits_the_size_of_a_request_and_a_short_request_is_ignored() {
        let address: SocketAddr = "[2001:db8::1]:65535".parse().unwrap();
        let request = JoinProbe::Request(ProbeRequest {
            nonce: 0,
            group_key: None,
        });
        let reply = JoinProbe::Reply(ProbeReply {
            nonce: u64::MAX,
            proof: AddressProof {
                address,
                cookie: [0xff; 8],
            },
            verdict: ProbeVerdict::Redirect(vec![address; ProbeVerdict::MAX_ADDRESS_COUNT]),
        });
        let (request_bytes, reply_bytes) = (request.encode(), reply.encode());
        assert!(reply_bytes.len() <= request_bytes.len());
        assert_eq!(JoinProbe::parse(&request_bytes), Some(request));
        assert_eq!(JoinProbe::parse(&reply_bytes), Some(reply));
        assert_eq!(JoinProbe::parse(&request_bytes[..REQUEST_SIZE - 1]), None);
    }
}

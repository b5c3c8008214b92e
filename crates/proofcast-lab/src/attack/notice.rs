//! What colluding attackers learn outside the protocol. A runner carries it between their processes.

use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::PeerId;
use serde::{Deserialize, Serialize};

use super::Mode;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttackerNotice {
    /// An attacker is assumed to learn its team, for `select_team`.
    TeamAssigned(usize),
    Capture(SharedCapture),
}

/// Material for `replay` that an attacker cannot capture on its own socket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SharedCapture {
    /// The proof of a ban. It travels only inside TLS, but a broadcaster may publish it.
    Proof(Bytes),
    /// A datagram that the colluder `captor` received from `source`.
    Datagram {
        captor: PeerId,
        source: SocketAddr,
        bytes: Bytes,
    },
}

impl SharedCapture {
    /// Returns the mode that replays it.
    pub fn get_mode(&self) -> Mode {
        match self {
            Self::Proof(_) => Mode::Proofs,
            Self::Datagram { .. } => Mode::OtherTeamMessages,
        }
    }
}

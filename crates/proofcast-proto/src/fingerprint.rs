//! Identifies one MPEG-TS packet by its content.

use proofcast_media::Packet;
use serde::{Deserialize, Serialize};

/// 64 bits of a packet's hash. At 20 Mb/s, two packets within 12 s collide once in 280 years.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    pub fn new(packet: Packet) -> Self {
        Self(blake3::hash(packet.as_bytes()).as_bytes().as_chunks().0[0])
    }

    pub fn as_u64(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

//! A datagram in transit, and the reuse of its memory.

use std::cell::RefCell;
use std::net::SocketAddr;

use proofcast_proto::{ChunkNumber, PeerId, Time};

use super::payload::Payload;
use crate::net::prefetch::prefetch_for_write;

/// Several bursts to a whole team.
const MAX_SPARE_COUNT: usize = 4_096;

/// So many packets take longer to create than a cache miss.
const PREFETCH_DISTANCE: usize = 3;

thread_local! {
    /// The packets that this thread has delivered. The allocator would return each to its sender's
    /// thread, for a cache miss at both ends.
    static SPARE_PACKETS: RefCell<Vec<Packet>> = const { RefCell::new(Vec::new()) };
}

/// A datagram between the two links of its path. It passes four queues, which move only the pointer.
pub type Packet = Box<PacketContent>;

pub struct PacketContent {
    pub header: PacketHeader,
    pub payload: Payload,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct PacketHeader {
    /// When it leaves the sender's uplink and enters the receiver's downlink.
    pub transit_at: Time,
    pub source: SocketAddr,
    pub destination: SocketAddr,
    /// For the checker only: who forged which chunk in this datagram.
    pub forgery: Option<Box<(PeerId, ChunkNumber)>>,
}

pub fn create_packet(header: PacketHeader, bytes: &[u8]) -> Packet {
    let payload = Payload::new(bytes);
    let content = PacketContent { header, payload };
    SPARE_PACKETS.with_borrow_mut(|spares| {
        if let Some(later) = spares.iter().rev().nth(PREFETCH_DISTANCE) {
            prefetch_for_write(&**later);
        }
        match spares.pop() {
            Some(mut packet) => {
                *packet = content;
                packet
            }
            None => Box::new(content),
        }
    })
}

pub fn recycle_packets(packets: Vec<Packet>) {
    SPARE_PACKETS.with_borrow_mut(|spares| {
        for mut packet in packets.into_iter().take(MAX_SPARE_COUNT - spares.len()) {
            packet.payload.release_body();
            spares.push(packet);
        }
    });
}

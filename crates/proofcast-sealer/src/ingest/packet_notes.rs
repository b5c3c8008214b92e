//! What a follower needs beside a block's bytes to rebuild the sealer's timeline.

use std::ops::Range;

use proofcast_proto::{Time, millis};
use serde::{Deserialize, Serialize};

use super::packet_log::{Boundary, PacketLog};

/// About 5 bytes for each write of the encoder.
#[derive(Default, Serialize, Deserialize)]
pub struct PacketNotes {
    /// Whether the sealer holds its timeline back for packets that only a lagging feed may have.
    pub is_repairing: bool,
    runs: Vec<PacketRun>,
}

/// Consecutive packets of one time. Only the first can be a start point, or follow a loss.
#[derive(Serialize, Deserialize)]
struct PacketRun {
    packet_count: u16,
    /// At the block's seal time.
    age_ms: u16,
    boundary: Boundary,
    is_start_point: bool,
}

impl PacketNotes {
    pub fn new(sealed_at: Time, packets: &PacketLog, indices: Range<u64>) -> Self {
        let mut runs = Vec::<PacketRun>::new();
        for packet in indices.filter_map(|index| packets.get_packet(index)) {
            let age_ms = u16::try_from((sealed_at - packet.time).as_millis()).unwrap_or(u16::MAX);
            let (boundary, is_start_point) =
                (packet.summary.boundary, packet.summary.is_start_point);
            match runs.last_mut() {
                Some(run)
                    if run.age_ms == age_ms && boundary == Boundary::Clean && !is_start_point =>
                {
                    run.packet_count += 1
                }
                _ => runs.push(PacketRun {
                    packet_count: 1,
                    age_ms,
                    boundary,
                    is_start_point,
                }),
            }
        }
        Self {
            is_repairing: false,
            runs,
        }
    }

    /// Yields each packet's time, its boundary and whether it is a start point. It never ends.
    pub fn list_notes(&self, sealed_at: Time) -> impl Iterator<Item = (Time, Boundary, bool)> {
        let notes = self.runs.iter().flat_map(move |run| {
            let time = sealed_at - millis(run.age_ms.into());
            (0..run.packet_count).map(move |index| match index {
                0 => (time, run.boundary, run.is_start_point),
                _ => (time, Boundary::Clean, false),
            })
        });
        notes.chain(std::iter::repeat((sealed_at, Boundary::Clean, false)))
    }
}

//! The timestamps by which two packets of one encoder can be ordered.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::media_clock::{ClockId, subtract_ticks};
use crate::packet::Packet;
use crate::pes::PesHeader;

const UNUSED_BIT_COUNT: u32 = u64::BITS - 33;

/// One sample of a PID's PCR, or of its decoding time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamp {
    clock: ClockId,
    ticks: u64,
}

impl Timestamp {
    /// Returns the PCR of `packet`, or else its DTS or PTS.
    pub fn parse(packet: Packet<'_>) -> Option<Self> {
        let (clock, ticks) = match packet.pcr() {
            Some(ticks) => (ClockId::Pcr(packet.pid()), ticks),
            None => (
                ClockId::Timestamp(packet.pid()),
                PesHeader::parse(packet)?.get_decoding_time()?,
            ),
        };
        Some(Self { clock, ticks })
    }

    /// Only the samples of one clock are comparable.
    pub fn has_same_clock(self, other: Self) -> bool {
        self.clock == other.clock
    }

    pub fn is_pcr(self) -> bool {
        matches!(self.clock, ClockId::Pcr(_))
    }

    /// The 33-bit count of a 90 kHz clock.
    pub fn ticks(self) -> u64 {
        self.ticks << UNUSED_BIT_COUNT >> UNUSED_BIT_COUNT
    }

    /// Modular, so the result is within 13.25 hours of 0 across a wraparound too.
    pub fn count_ticks_since(self, other: Self) -> i64 {
        (self.ticks.wrapping_sub(other.ticks) << UNUSED_BIT_COUNT) as i64 >> UNUSED_BIT_COUNT
    }

    /// Modular, so the result is nearly 26.5 hours if `earlier` is in fact slightly later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        subtract_ticks(self.ticks, earlier.ticks)
    }
}

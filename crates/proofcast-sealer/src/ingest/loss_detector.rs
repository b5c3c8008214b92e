//! Finds the signs of loss in the packets of one input.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofcast_media::Packet;

use super::packet_log::{Boundary, PacketLog};
use proofcast_proto::{Fingerprint, Time, millis};

/// Bounds the range of a loss that shows only at the next packet of a rare PID.
const MAX_LOOKBACK: Duration = millis(500);

/// A silence is usual if one as long occurred in each of these windows, as it does when an encoder
/// writes each frame at once.
const SILENCE_WINDOW: Duration = millis(200);
const SILENCE_WINDOW_COUNT: usize = 3;

/// One lost write doubles a silence.
const UNUSUAL_SILENCE_FACTOR: f64 = 1.5;

/// A PID whose counter is wrong this often in a row comes from a muxer that does not count.
const MAX_ERROR_RUN_LENGTH: u8 = 2;

/// Enough that real losses do not displace the seams of a loop before they recur.
const MAX_SEAM_COUNT: usize = 64;

#[derive(Default)]
pub struct LossDetector {
    pids: BTreeMap<u16, PidState>,
    /// The latest counter errors at the start of a unit: the previous counter, and the packet.
    /// One that recurs is the seam of a byte-exact loop, and no loss.
    seams: VecDeque<(u8, Fingerprint)>,
    /// The longest silence of each completed window.
    window_silences: [Duration; SILENCE_WINDOW_COUNT],
    current_silence: Duration,
    window_started_at: Time,
}

struct PidState {
    counter: u8,
    /// The feed index of the PID's last packet.
    index: u64,
    error_run_length: u8,
}

impl LossDetector {
    /// The interval at which the input delivers.
    pub fn usual_silence(&self) -> Duration {
        self.window_silences.into_iter().min().unwrap_or_default()
    }

    /// Returns the boundary before a write that arrives `now` and is about to enter `feed`.
    pub fn check_arrival(&mut self, now: Time, feed: &PacketLog) -> Boundary {
        let silence = now - feed.end_time().unwrap_or(now);
        let is_unusual = silence > self.usual_silence().mul_f64(UNUSUAL_SILENCE_FACTOR);
        self.current_silence = self.current_silence.max(silence);
        if now - self.window_started_at >= SILENCE_WINDOW {
            self.window_silences.rotate_right(1);
            self.window_silences[0] = std::mem::take(&mut self.current_silence);
            self.window_started_at = now;
        }
        if is_unusual {
            Boundary::Silence
        } else {
            Boundary::Clean
        }
    }

    /// Returns the boundary before `packet`, which is about to enter `feed`.
    pub fn check_continuity(&mut self, packet: Packet, feed: &PacketLog) -> Boundary {
        let (Some(counter), index) = (packet.continuity_counter(), feed.end_index()) else {
            return Boundary::Clean;
        };
        let interrupted = (self.pids.get(&packet.pid()))
            .filter(|state| counter != (state.counter + 1) % 16 && !packet.is_discontinuity());
        let interrupted = interrupted.filter(|state| {
            if !packet.is_unit_start() {
                return true;
            }
            let seam = (state.counter, Fingerprint::new(packet));
            let is_new = !self.seams.contains(&seam);
            self.seams.truncate(MAX_SEAM_COUNT - 1);
            self.seams.push_front(seam);
            is_new
        });
        let error_run_length =
            interrupted.map_or(0, |state| state.error_run_length.saturating_add(1));
        let boundary = match interrupted.zip(feed.end_time()) {
            Some((state, end_time)) if error_run_length <= MAX_ERROR_RUN_LENGTH => {
                let first_index = (state.index + 1).max(feed.find_index(end_time - MAX_LOOKBACK));
                Boundary::Loss {
                    suspect_count: u16::try_from(index - first_index).unwrap_or(u16::MAX),
                }
            }
            _ => Boundary::Clean,
        };
        let state = PidState {
            counter,
            index,
            error_run_length,
        };
        self.pids.insert(packet.pid(), state);
        boundary
    }
}

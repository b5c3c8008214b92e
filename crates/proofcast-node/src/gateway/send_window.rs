//! Bounds the bytes that are on their way to a browser.
//!
//! A byte in a socket's send buffer cannot be dropped or overtaken any more, and that buffer may be a reverse proxy's, which the
//! gateway cannot observe. So the gateway sends WebSocket pings, which every browser answers, as acknowledgments from end to end.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::Time;

/// A stream of 3 Mb/s for 80 ms. The window starts here, and grows by over half in each round trip.
const MIN_WINDOW_SIZE: u64 = 32 * 1024;

/// The bytes between two pings. Fewer stay unacknowledged, so it must be well below [`MIN_WINDOW_SIZE`].
const PING_INTERVAL_SIZE: u64 = MIN_WINDOW_SIZE / 4;

/// The queue that the window allows, or one round trip if that is longer. It spans a block, whose chunks arrive in a burst.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);

/// Bounds the memory for a browser that reads but answers no ping.
const MAX_PENDING_PING_COUNT: usize = 1_024;

/// Allows as many bytes in flight as the browser has acknowledged within the last round trip and queue delay.
#[derive(Debug, Default)]
pub struct SendWindow {
    sent_size: u64,
    pinged_size: u64,
    acknowledged_size: u64,
    pending_pings: VecDeque<Ping>,
    /// The time of each recent pong, and `acknowledged_size` before it.
    recent_pongs: VecDeque<(Time, u64)>,
    /// The round trip without a queue.
    base_round_trip: Option<Duration>,
}

#[derive(Debug)]
struct Ping {
    sent_size: u64,
    sent_at: Time,
    /// Whether so little was in flight that a long round trip is the path's, and not a queue of this connection.
    is_unloaded: bool,
}

impl SendWindow {
    /// Returns how many more bytes may be sent.
    pub fn get_free_size(&mut self, now: Time) -> u64 {
        let round_trip = self.base_round_trip.unwrap_or_default();
        let period = round_trip + round_trip.max(MAX_QUEUE_DELAY);
        let expired_count = (self.recent_pongs).partition_point(|&(time, _)| time + period < now);
        self.recent_pongs.drain(..expired_count);
        let delivered_size =
            (self.recent_pongs.front()).map_or(0, |(_, size)| self.acknowledged_size - size);
        (delivered_size.max(MIN_WINDOW_SIZE)).saturating_sub(self.get_flight_size())
    }

    /// Records a message of `size` bytes. Returns the payload of the ping that must follow it, if one is due.
    pub fn record_message(&mut self, now: Time, size: usize) -> Option<[u8; 8]> {
        self.sent_size += size as u64;
        if self.sent_size - self.pinged_size < PING_INTERVAL_SIZE {
            return None;
        }
        if self.pending_pings.len() == MAX_PENDING_PING_COUNT {
            self.pending_pings.pop_front();
        }
        self.pinged_size = self.sent_size;
        self.pending_pings.push_back(Ping {
            sent_size: self.sent_size,
            sent_at: now,
            is_unloaded: self.get_flight_size() <= MIN_WINDOW_SIZE + PING_INTERVAL_SIZE,
        });
        Some(self.sent_size.to_be_bytes())
    }

    /// Returns whether `payload` answers a pending ping. A browser may answer only the last of several (RFC 6455, section 5.5.3).
    pub fn handle_pong(&mut self, now: Time, payload: &[u8]) -> bool {
        let is_answered = |ping: &Ping| ping.sent_size.to_be_bytes() == payload;
        let Some(ping) = (self.pending_pings.iter().position(is_answered))
            .and_then(|index| self.pending_pings.drain(..=index).next_back())
        else {
            return false;
        };
        self.recent_pongs.push_back((now, self.acknowledged_size));
        self.acknowledged_size = ping.sent_size;
        let sample = now - ping.sent_at;
        self.base_round_trip = Some(match self.base_round_trip {
            Some(base) if sample > base && ping.is_unloaded => base + (sample - base) / 8,
            base => sample.min(base.unwrap_or(sample)),
        });
        true
    }

    fn get_flight_size(&self) -> u64 {
        self.sent_size - self.acknowledged_size
    }
}

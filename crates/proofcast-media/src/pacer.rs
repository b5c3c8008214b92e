//! Limits a feed to real time.

use std::time::Duration;
use web_time::Instant;

use crate::media_clock::MediaClock;
use crate::packet::{PACKET_SIZE, Packet};

/// 200 ppm above real time, so that a live encoder with a fast clock builds no backlog.
const NORMAL_SPEED: f64 = 1.0002;

/// The speed at which a backlog drains after a stall. Viewers' uplinks must carry this rate.
const CATCH_UP_SPEED: f64 = 1.25;

/// Lateness that is recovered at once, because it is scheduling jitter and not a stall.
const JITTER_TOLERANCE: Duration = Duration::from_millis(250);

/// The bytes within which a feed's clock must advance: 200 ms at 160 Mb/s, or 11 s at 3 Mb/s.
const MAX_UNTIMED_SIZE: u64 = 4 * 1024 * 1024;

/// Computes when each packet is due. It buffers nothing and needs no lookahead.
#[derive(Debug)]
pub struct Pacer {
    max_lead: Duration,
    clock: MediaClock,
    schedule: Option<Schedule>,
}

/// The last packet's due time under each of the two speed limits.
#[derive(Debug)]
struct Schedule {
    normal: Instant,
    catch_up: Instant,
}

impl Pacer {
    /// A feed that runs no more than `max_lead` ahead of real time is never delayed.
    pub fn new(max_lead: Duration) -> Self {
        Self {
            max_lead,
            clock: MediaClock::default(),
            schedule: None,
        }
    }

    /// Returns how long after `now` the next `packet` of the feed is due.
    pub fn schedule_packet(&mut self, packet: Packet<'_>, now: Instant) -> Duration {
        let step = self.clock.advance(packet);
        let schedule = self.schedule.get_or_insert(Schedule {
            normal: now,
            catch_up: now,
        });
        schedule.normal += step.div_f64(NORMAL_SPEED);
        schedule.catch_up = now.max(schedule.catch_up + step.div_f64(CATCH_UP_SPEED));
        let normal_delay = schedule.normal.saturating_duration_since(now);
        let catch_up_delay = (schedule.catch_up - now).saturating_sub(JITTER_TOLERANCE);
        normal_delay
            .max(catch_up_delay)
            .saturating_sub(self.max_lead)
    }

    /// Whether no PCR, PTS or DTS has advanced in the last 4 MiB.
    pub fn is_clock_missing(&self) -> bool {
        self.clock.count_untimed_packets() * PACKET_SIZE as u64 >= MAX_UNTIMED_SIZE
    }
}

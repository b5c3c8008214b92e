//! Limits a feed to real time by its program clock reference (PCR).

use std::time::{Duration, Instant};

use crate::packet::Packet;

const PCR_TICKS_PER_SECOND: u32 = 90_000;
const PCR_MASK: u64 = (1 << 33) - 1;

/// A longer step is a discontinuity. The standard allows 100 ms, but 1 frame/s video has 1 s.
const MAX_PCR_INTERVAL: Duration = Duration::from_secs(2);

/// The time by which another PID's clock must advance alone before it becomes the reference.
const CLOCK_SWITCH_TIMEOUT: Duration = Duration::from_millis(300);

/// 200 ppm above real time, so that a live encoder with a fast clock builds no backlog.
const NORMAL_SPEED: f64 = 1.0002;

/// The speed at which a backlog drains after a stall. Viewers' uplinks must carry this rate.
const CATCH_UP_SPEED: f64 = 1.25;

/// Lateness that is recovered at once, because it is scheduling jitter and not a stall.
const JITTER_TOLERANCE: Duration = Duration::from_millis(250);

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
}

/// Monotonic media time, extrapolated between PCRs and continued across discontinuities.
#[derive(Debug, Default)]
struct MediaClock {
    reference: Option<PcrSample>,
    /// The first PCR on another PID since `reference`.
    candidate: Option<PcrSample>,
    last_interval: Duration,
    packet_duration: Duration,
    packets_since_reference: u32,
    time_since_reference: Duration,
}

impl MediaClock {
    /// Returns the media time between the previous packet and `packet`.
    fn advance(&mut self, packet: Packet<'_>) -> Duration {
        self.packets_since_reference = self.packets_since_reference.saturating_add(1);
        let Some(interval) = self.measure_interval(packet) else {
            let remaining = self.last_interval.saturating_sub(self.time_since_reference);
            let step = self.packet_duration.min(remaining);
            self.time_since_reference += step;
            return step;
        };
        let step = interval.saturating_sub(self.time_since_reference);
        // Extrapolation that overshot this PCR is deducted from the next interval.
        self.time_since_reference = self.time_since_reference.saturating_sub(interval);
        self.packet_duration = interval / self.packets_since_reference;
        self.packets_since_reference = 0;
        self.last_interval = interval;
        step
    }

    /// If `packet` carries the next reference PCR, returns the time since the previous one.
    fn measure_interval(&mut self, packet: Packet<'_>) -> Option<Duration> {
        let sample = PcrSample {
            pid: packet.pid(),
            ticks: packet.pcr()?,
        };
        let mut previous = self.reference.unwrap_or(sample);
        if sample.pid != previous.pid {
            previous = *self.candidate.get_or_insert(sample);
            if sample.pid != previous.pid || sample.duration_since(previous) < CLOCK_SWITCH_TIMEOUT
            {
                return None;
            }
        }
        self.reference = Some(sample);
        self.candidate = None;
        let interval = sample.duration_since(previous);
        let is_continuous = interval <= MAX_PCR_INTERVAL && !packet.is_discontinuity();
        Some(if is_continuous {
            interval
        } else {
            self.last_interval
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct PcrSample {
    pid: u16,
    ticks: u64,
}

impl PcrSample {
    /// Modular, so the 26.5-hour wraparound is a short step and a backward step is a long one.
    fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_secs(self.ticks.wrapping_sub(earlier.ticks) & PCR_MASK)
            / PCR_TICKS_PER_SECOND
    }
}

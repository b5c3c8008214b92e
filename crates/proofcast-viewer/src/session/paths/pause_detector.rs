//! Notices when the viewer's own process does not run, so that it blames no link and no source for that.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::messages::Pause;

/// A longer gap between two ticks is a pause. It is three ticks.
const MAX_TICK_GAP: Duration = millis(60);

/// The viewer lacks CPU while its recent pauses add up to more than this.
const MAX_PAUSED_SECONDS: f64 = 0.3;

/// One pause counts as at most this long, because a single suspension is no lack of CPU.
const MAX_COUNTED_PAUSE: Duration = millis(200);

/// The time constant with which pauses are forgotten.
const DECAY_SECONDS: f64 = 1.0;

pub(super) struct PauseDetector {
    active_at: Time,
    /// Until when the driver skips ticks on purpose.
    idle_until: Time,
    last_pause: Option<Pause>,
    /// As of the end of `last_pause`.
    paused_seconds: f64,
    probe_answered_at: Time,
}

impl PauseDetector {
    pub fn new(now: Time) -> Self {
        Self {
            active_at: now,
            idle_until: now,
            last_pause: None,
            paused_seconds: 0.0,
            probe_answered_at: Time::MIN,
        }
    }

    /// Records that the driver may skip the ticks before `deadline`, until the process next runs.
    pub fn record_idle_deadline(&mut self, deadline: Time) {
        self.idle_until = deadline;
    }

    pub fn record_activity(&mut self, now: Time) {
        let duration = now - self.active_at.max(self.idle_until);
        (self.active_at, self.idle_until) = (now, now);
        if duration > MAX_TICK_GAP {
            self.paused_seconds =
                self.get_paused_seconds() + duration.min(MAX_COUNTED_PAUSE).as_secs_f64();
            self.last_pause = Some(Pause {
                ended_at: now,
                duration,
            });
        }
    }

    pub fn last_pause(&self) -> Option<Pause> {
        self.last_pause
    }

    pub fn has_paused_since(&self, time: Time) -> bool {
        self.last_pause.is_some_and(|pause| pause.ended_at > time)
    }

    /// Returns the arrival time to report for a probe, which is [`Time::MAX`] after a recent pause.
    /// Returns `None` for no answer: after a lack of CPU the probes of several seconds are read at once, and the
    /// answers of a whole audience would fill the splitter's link.
    pub fn take_probe_answer(&mut self, now: Time) -> Option<Time> {
        self.record_activity(now);
        if self.lacks_cpu() && now - self.probe_answered_at < MAX_TICK_GAP {
            return None;
        }
        self.probe_answered_at = now;
        match self.has_paused_since(now - Duration::from_secs_f64(DECAY_SECONDS)) {
            true => Some(Time::MAX),
            false => Some(now),
        }
    }

    pub fn lacks_cpu(&self) -> bool {
        self.get_paused_seconds() > MAX_PAUSED_SECONDS
    }

    fn get_paused_seconds(&self) -> f64 {
        self.last_pause.map_or(0.0, |pause| {
            let elapsed = (self.active_at - pause.ended_at).as_secs_f64();
            self.paused_seconds * (-elapsed / DECAY_SECONDS).exp()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_has_no_arrival_time_for_a_second_after_a_pause() {
        let mut detector = PauseDetector::new(Time::ZERO);
        for time_ms in (300..2_000).step_by(20) {
            let now = Time::ZERO + millis(time_ms);
            let expected = if time_ms < 1_300 { Time::MAX } else { now };
            assert_eq!(detector.take_probe_answer(now), Some(expected));
        }
    }

    #[test]
    fn only_repeated_pauses_are_a_lack_of_cpu_and_it_ends_with_them() {
        for (gaps_ms, idle_ms, expected) in [
            (vec![20; 100], 0, false),
            (vec![5_000], 0, false),
            (vec![180; 20], 160, false),
            (vec![240; 2], 0, true),
            (vec![80; 6], 0, true),
            ([vec![240; 20], vec![20; 60]].concat(), 0, false),
        ] {
            let (mut detector, mut now) = (PauseDetector::new(Time::ZERO), Time::ZERO);
            for gap_ms in &gaps_ms {
                detector.record_idle_deadline(now + millis(idle_ms));
                now = now + millis(*gap_ms);
                detector.record_activity(now);
            }
            assert_eq!(detector.lacks_cpu(), expected, "gaps_ms={gaps_ms:?}");
        }
    }
}

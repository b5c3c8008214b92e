//! When a behavior acts: its time window, duty cycle, rate, probability and mode rotation.

use rand::Rng;
use rand::rngs::StdRng;

use super::{Behavior, Mode};

/// Unused rate is kept this long, which covers the gap between two blocks.
const MAX_BACKLOG_SECONDS: f64 = 0.25;

/// The progress of one behavior for one identity. Times count from the start of the stream.
pub(super) struct Activity {
    pub behavior: Behavior,
    message_count: u64,
    /// Drawn messages that could not be made. They rotate the mode but do not count toward the limit.
    cancelled_count: u64,
    next_message_at_s: f64,
}

impl Activity {
    pub fn new(mut behavior: Behavior) -> Self {
        if behavior.modes.is_empty() {
            behavior.modes.extend(behavior.kind.list_modes().first());
        }
        Self {
            next_message_at_s: behavior.start_s,
            message_count: 0,
            cancelled_count: 0,
            behavior,
        }
    }

    pub fn is_active(&self, time_s: f64) -> bool {
        let behavior = &self.behavior;
        (behavior.start_s..behavior.end_s).contains(&time_s)
            && behavior
                .max_message_count
                .is_none_or(|limit| self.message_count - self.cancelled_count < limit)
            && behavior
                .active_s
                .zip(behavior.inactive_s)
                .is_none_or(|(active_s, inactive_s)| {
                    inactive_s == 0.0
                        || (time_s - behavior.start_s) % (active_s + inactive_s) < active_s
                })
    }

    /// Returns whether the rate allows one more message. `default_rate_per_s` replaces an unset rate.
    pub fn take_rate_token(&mut self, time_s: f64, default_rate_per_s: f64) -> bool {
        let rate_per_s = self.behavior.rate_per_s.unwrap_or(default_rate_per_s);
        let is_due = rate_per_s > 0.0 && time_s >= self.next_message_at_s;
        if is_due {
            self.next_message_at_s =
                self.next_message_at_s.max(time_s - MAX_BACKLOG_SECONDS) + 1.0 / rate_per_s;
        }
        is_due
    }

    /// Draws whether to act on one message, and counts it if so.
    pub fn draw_message(&mut self, random: &mut StdRng) -> bool {
        let is_drawn = self
            .behavior
            .probability
            .is_none_or(|probability| random.random::<f64>() < probability);
        self.message_count += u64::from(is_drawn);
        is_drawn
    }

    pub fn cancel_message(&mut self) {
        self.cancelled_count += 1;
    }

    /// Returns the mode of the message that was drawn last.
    pub fn get_mode(&self) -> Option<Mode> {
        let modes = &self.behavior.modes;
        Some(
            modes[self
                .message_count
                .checked_sub(1)?
                .checked_rem(modes.len() as u64)? as usize],
        )
    }
}

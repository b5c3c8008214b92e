//! Decides how many media connections to the splitter a viewer needs.

use std::ops::RangeInclusive;
use std::time::Duration;

use proofcast_proto::wire::MAX_MEDIA_CONNECTION_COUNT;
use proofcast_proto::{Time, millis};

/// One connection carries this many contents a second, about 500 kb/s, on a lossy link.
const CONTENT_RATE_PER_CONNECTION: f64 = 50.0;

/// The count before any timeout. One connection alone would stall the stream at each loss.
const INITIAL_COUNTS: RangeInclusive<usize> = 2..=MAX_MEDIA_CONNECTION_COUNT / 2;

/// The count falls by one for each such interval without a timeout.
const DECAY_INTERVAL: Duration = millis(5_000);

/// The connections count as working for this long after a reply on any of them.
const REPLY_LIFETIME: Duration = millis(2_000);

/// UDP counts as throttled once replies have been lost for this long, which exceeds a burst of loss.
const MIN_LOSS_DURATION: Duration = millis(500);

/// The part of the stream that those losses must amount to.
const MIN_LOSS_RATIO: f64 = 0.1;

/// A longer interval between two lost replies ends a run of losses.
const MAX_LOSS_INTERVAL: Duration = millis(1_000);

/// UDP counts as throttled for this long after its last loss; exceeds the interval between its probes.
const THROTTLE_TIMEOUT: Duration = millis(20_000);

#[derive(Default)]
pub(super) struct ConnectionPolicy {
    /// The highest so far, in contents a second.
    stream_rate: f64,
    /// The count that the last timeout has set, and its time.
    raised_count: Option<(usize, Time)>,
    replied_at: Option<Time>,
    /// When the splitter's last datagram arrived by UDP.
    datagram_received_at: Option<Time>,
    loss_run: Option<LossRun>,
    throttled_until: Option<Time>,
}

/// The latest consecutive losses of replies by UDP.
#[derive(Clone, Copy)]
struct LossRun {
    first_at: Time,
    last_at: Time,
    /// In seconds of the stream.
    lost_s: f64,
}

impl ConnectionPolicy {
    /// Returns the count for a viewer that takes the stream from its connections.
    pub fn count_connections(&self, now: Time) -> usize {
        let needed_count = (self.stream_rate / CONTENT_RATE_PER_CONNECTION).ceil() as usize;
        (self.raised_count)
            .map_or(0, |(count, raised_at)| {
                count.saturating_sub((now - raised_at).div_duration_f64(DECAY_INTERVAL) as usize)
            })
            .max(needed_count.clamp(*INITIAL_COUNTS.start(), *INITIAL_COUNTS.end()))
    }

    pub fn record_stream_rate(&mut self, contents_per_second: f64) {
        self.stream_rate = self.stream_rate.max(contents_per_second);
    }

    pub fn has_recent_reply(&self, now: Time) -> bool {
        self.replied_at > Some(now - REPLY_LIFETIME)
    }

    pub fn is_udp_throttled(&self, now: Time) -> bool {
        self.throttled_until > Some(now)
    }

    /// Records content that has arrived on a connection.
    pub fn record_reply(&mut self, now: Time) {
        self.replied_at = self.replied_at.max(Some(now));
    }

    /// Records a datagram of the splitter that has arrived by UDP.
    pub fn record_datagram(&mut self, now: Time) {
        self.datagram_received_at = self.datagram_received_at.max(Some(now));
    }

    /// Adds a connection, because each one carries little on a lossy link. If none has delivered since
    /// `sent_at`, the splitter or the link has stalled, and more connections would not help.
    pub fn record_connection_timeout(&mut self, now: Time, sent_at: Time) {
        if self.replied_at > Some(sent_at) {
            let count = (self.count_connections(now) + 1).min(MAX_MEDIA_CONNECTION_COUNT);
            self.raised_count = Some((count, now));
        }
    }

    /// Records that `lost_s` seconds of the stream, due by UDP at `due_at`, have not arrived. Without a
    /// later datagram the splitter may have failed, so the loss does not count.
    pub fn record_udp_loss(&mut self, now: Time, due_at: Time, lost_s: f64) {
        if self.datagram_received_at < Some(due_at) {
            return;
        }
        let previous = (self.loss_run).filter(|run| now - run.last_at <= MAX_LOSS_INTERVAL);
        let run = *self.loss_run.insert(LossRun {
            first_at: previous.map_or(now, |run| run.first_at),
            last_at: now,
            lost_s: previous.map_or(0.0, |run| run.lost_s) + lost_s,
        });
        let duration = now - run.first_at;
        let is_severe = run.lost_s >= duration.as_secs_f64() * MIN_LOSS_RATIO;
        if (duration >= MIN_LOSS_DURATION && is_severe) || self.is_udp_throttled(now) {
            self.throttled_until = Some(now + THROTTLE_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_time;

    #[test]
    fn count_rises_only_while_a_connection_delivers_and_falls_again() {
        for (replied_at_ms, expected) in [(900, [6, 6, 6]), (1_100, [12, 9, 6])] {
            let mut policy = ConnectionPolicy::default();
            policy.record_stream_rate(285.0);
            policy.record_reply(get_time(replied_at_ms));
            (0..20)
                .for_each(|_| policy.record_connection_timeout(get_time(2_000), get_time(1_000)));
            let counts =
                [2_000, 17_000, 32_000].map(|time_ms| policy.count_connections(get_time(time_ms)));
            assert_eq!(counts, expected);
        }
    }

    #[test]
    fn only_lasting_and_severe_losses_of_a_live_splitter_count_as_throttling_and_that_expires() {
        for (duration_ms, lost_s, is_alive, expected) in [
            (400, 0.1, true, false),
            (600, 0.1, true, true),
            (3_000, 0.01, true, false),
            (3_000, 0.1, false, false),
        ] {
            let mut policy = ConnectionPolicy::default();
            for now in (1_000..=1_000 + duration_ms).step_by(200).map(get_time) {
                if is_alive {
                    policy.record_datagram(now);
                }
                policy.record_udp_loss(now, now - millis(100), lost_s);
            }
            let now = get_time(1_000 + duration_ms);
            assert_eq!(policy.is_udp_throttled(now), expected);
            assert!(!policy.is_udp_throttled(now + THROTTLE_TIMEOUT));
        }
    }
}

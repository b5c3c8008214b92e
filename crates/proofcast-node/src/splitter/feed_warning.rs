//! Warns about a feed that exceeds the supported rate or is not sealed in full, and about the faults of a ladder.

use std::time::Duration;

use proofcast_proto::Time;
use proofcast_splitter::{MAX_STREAM_KBPS, SplitterStatus};

/// A fault that persists is logged again at this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct FeedWarnings {
    warned_at: Option<Time>,
    /// The value of `dropped_feed_byte_count` at the last warning.
    dropped_byte_count: u64,
    /// As of the last call. A new one is logged at once.
    rendition_problems: Vec<String>,
}

impl FeedWarnings {
    /// Returns the warning that is due for `status`, if any.
    pub fn poll_warning(&mut self, now: Time, status: &SplitterStatus) -> Option<String> {
        let mut faults = Vec::from_iter(status.list_rendition_problems().map(str::to_owned));
        let previous = std::mem::replace(&mut self.rendition_problems, faults.clone());
        if faults.is_empty() && !previous.is_empty() {
            tracing::info!("all renditions run and are aligned again");
        }
        if (self.warned_at).is_some_and(|time| now - time < WARNING_INTERVAL)
            && faults.iter().all(|fault| previous.contains(fault))
        {
            return None;
        }
        if status.is_feed_above_limit() {
            faults.push(format!(
                "the feed rate of {:.1} Mb/s exceeds the limit of {} Mb/s, so lower the encoder's bitrate",
                f64::from(status.feed_kbps) / 1e3,
                MAX_STREAM_KBPS / 1_000
            ));
        }
        let total_count = status.group.counters.dropped_feed_byte_count;
        let new_count = total_count - std::mem::replace(&mut self.dropped_byte_count, total_count);
        if new_count > 0 {
            faults.push(format!(
                "{new_count} bytes of the feed were dropped without being sent"
            ));
        }
        (!faults.is_empty()).then(|| {
            self.warned_at = Some(now);
            faults.join("; ")
        })
    }
}

#[cfg(test)]
mod tests {
    use proofcast_splitter::{ProcessState, ProcessStatus};

    use super::*;

    #[test]
    fn warnings_are_rate_limited_and_name_every_dropped_byte_once() {
        let (mut warnings, mut status) = (FeedWarnings::default(), SplitterStatus::default());
        status.feed_kbps = 35_000;
        for (time_seconds, is_feed_above_limit, dropped_count, expected) in [
            (0, false, 0, None),
            (
                1,
                true,
                0,
                Some("the feed rate of 35.0 Mb/s exceeds the limit of 20 Mb/s"),
            ),
            (2, true, 188, None),
            (11, false, 376, Some("376 bytes")),
            (30, false, 376, None),
        ] {
            let state = Some(ProcessState {
                is_feed_above_limit,
                ..ProcessState::default()
            });
            status.group.splitters = vec![ProcessStatus {
                state,
                ..ProcessStatus::default()
            }];
            status.group.counters.dropped_feed_byte_count = dropped_count;
            let warning =
                warnings.poll_warning(Time::ZERO + Duration::from_secs(time_seconds), &status);
            assert_eq!(warning.is_some(), expected.is_some(), "{warning:?}");
            assert!(
                warning
                    .unwrap_or_default()
                    .starts_with(expected.unwrap_or_default())
            );
        }
    }
}

//! Returns the timeline to the own feed after another encoder's feed has bridged its outage.

use std::time::Duration;

use super::feed_buffer::FeedBuffer;
use super::source_selector::{Feeds, Source};
use super::timeline_lock::TimelineLock;
use super::{FEED_TIMEOUT, MAX_SKEW};
use proofcast_proto::{Time, millis};

/// Minimum interval between two comparisons of the feeds, each of which reads both logs.
const COMPARISON_INTERVAL: Duration = millis(200);

/// A standby's feed that continues the timeline without being a known copy of the own feed.
pub struct Substitute {
    source: Source,
    next_comparison_at: Time,
}

impl Substitute {
    pub fn new(source: Source) -> Self {
        Self {
            source,
            next_comparison_at: Time::MIN,
        }
    }

    pub fn set_source(&mut self, source: Source) {
        self.source = source;
    }

    /// Returns the index of the own feed's packet with which the timeline is to continue, once that
    /// feed has recovered. A copy of the substitute returns through its lock instead, without a gap.
    pub fn poll_return_index(&mut self, now: Time, feeds: &Feeds, end_time: Time) -> Option<u64> {
        let (own_feed, feed) = (&feeds[&Source::Own], feeds.get(&self.source)?);
        let index = find_entry_index(own_feed, end_time)?;
        if now < self.next_comparison_at
            || own_feed.lock().skew().is_some()
            || !own_feed.is_steady_at(now)
        {
            return None;
        }
        self.next_comparison_at = now + COMPARISON_INTERVAL;
        are_separate_encoders(now, own_feed, feed).then_some(index)
    }
}

/// Returns a start point that is not before `end_time`, or any such packet if `feed` has no start points.
pub fn find_entry_index(feed: &FeedBuffer, end_time: Time) -> Option<u64> {
    let packets = feed.packets();
    let live_indices = packets.find_index(end_time)..packets.end_index();
    let index = (packets.last_start_point_index())
        .filter(|index| *index >= packets.start_index())
        .unwrap_or(live_indices.start);
    (live_indices.contains(&index) && feed.is_new_packet(index)).then_some(index)
}

/// Two copies that both ran [`MAX_SKEW`] ago overlap by now, whichever of them leads.
fn are_separate_encoders(now: Time, feed: &FeedBuffer, other: &FeedBuffer) -> bool {
    let time = now - MAX_SKEW + FEED_TIMEOUT;
    if !feed.is_steady_at(time) || !other.is_steady_at(time) {
        return false;
    }
    let mut lock = TimelineLock::default();
    lock.update(feed.packets(), other.packets());
    lock.skew().is_none() && lock.find_lossy_skew(other.packets()).is_none()
}

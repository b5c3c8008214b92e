//! The [`SourceHistory`] of the timeline, which every role keeps.

use proofcast_media::split_packets;
use proofcast_proto::{SourceHistory, Time};

use super::packet_log::PacketLog;

#[derive(Default)]
pub struct TimelineHistory {
    history: SourceHistory,
    /// The first packet that has not been recorded.
    next_index: u64,
    /// The time of the last recorded packet.
    recorded_at: Option<Time>,
    /// The first packet of the current feed, and the history before it.
    feed_start: (u64, SourceHistory),
    /// Whether `history` has been compared with that of the own feed, which may reach further back.
    has_adopted_own_feed: bool,
    /// When the timestamps last restarted, or the feed changed.
    changed_at: Option<Time>,
    feed_changed_at: Option<Time>,
}

impl TimelineHistory {
    pub fn source(&self) -> &SourceHistory {
        &self.history
    }

    pub fn changed_at(&self) -> Option<Time> {
        self.changed_at
    }

    pub fn feed_changed_at(&self) -> Option<Time> {
        self.feed_changed_at
    }

    /// Notes that the timeline's packets from `index` on are replaced. Samples cannot be taken back.
    pub fn truncate(&mut self, index: u64) {
        if index < self.next_index {
            *self = Self::default();
        }
    }

    /// Records the new `packets`.
    pub fn record_packets(&mut self, packets: &PacketLog) {
        let source_change_index = packets.find_last_source_change();
        for (index, logged) in packets.iterate_from(self.next_index) {
            // Only the own feed's history can show what has happened in skipped packets.
            let follows_skip = logged.payload.is_some() && index > self.history.end_index();
            if source_change_index == Some(index) || follows_skip {
                self.feed_start = (index, self.history.clone());
                self.has_adopted_own_feed = false;
            }
            if source_change_index == Some(index) {
                self.feed_changed_at = Some(logged.time);
                self.history.record_source_change(index);
            }
            if logged.follows_outage(self.recorded_at.replace(logged.time)) {
                self.history.record_outage();
            }
            for packet in split_packets(logged.payload.as_deref().unwrap_or_default()) {
                self.history.record_packet(index, packet);
            }
            if [source_change_index, self.history.find_restart_index()].contains(&Some(index)) {
                self.changed_at = Some(logged.time);
            }
        }
        self.next_index = self.next_index.max(packets.end_index());
    }

    /// Replaces the history with that of the same timeline at the active splitter, if that is longer.
    pub fn adopt_leader_history(&mut self, history: SourceHistory) {
        let get_start =
            |history: &SourceHistory| history.end_index() as i64 - history.count_packets() as i64;
        if !history.is_empty()
            && (self.history.is_empty() || get_start(&history) < get_start(&self.history))
        {
            (self.next_index, self.has_adopted_own_feed) = (history.end_index(), true);
            self.history = history;
        }
    }

    /// Takes the history of the own feed, which is the current one. Its next packet will have `end_index`.
    pub fn adopt_own_feed(&mut self, own: &SourceHistory, end_index: u64) {
        let (start_index, earlier) = &mut self.feed_start;
        let recorded_count = (self.history.count_packets()).min(self.next_index - *start_index);
        if !std::mem::replace(&mut self.has_adopted_own_feed, true)
            && own.count_packets() > recorded_count
        {
            let mut own = own.clone();
            own.move_end_to(end_index);
            self.history = std::mem::take(earlier);
            // Its earlier runs show its restarts, so they are kept too.
            self.history.continue_with(own, 0);
        }
    }
}

//! Keeps the [`StreamHistory`] of the timeline, in every role, and decides when members need it.

use bytes::Bytes;
use proofcast_media::split_packets;
use proofcast_proto::wire::StreamHistory;
use proofcast_proto::{Epoch, SourceHistory, Time};

use crate::ingest::Ingest;
use proofcast_cluster::RETENTION;

#[derive(Default)]
pub struct HistoryRecorder {
    own_feed: SourceHistory,
    /// Since the timeline's last change of feed.
    timeline: SourceHistory,
    /// The timeline's first packet that has not been recorded.
    next_index: u64,
    /// Whether `timeline` has been compared with `own_feed`, which may reach further back.
    has_adopted_own_feed: bool,
    file_opened_at: Option<Time>,
    /// When the timeline's timestamps last restarted, or its feed changed.
    changed_at: Option<Time>,
    /// The last epoch whose members have been sent the history of the current feed.
    announced_epoch: Option<Epoch>,
}

impl HistoryRecorder {
    pub fn record_file_opened(&mut self, now: Time) {
        self.file_opened_at = Some(now);
    }

    pub fn record_own_packets(&mut self, packets: &Bytes) {
        for packet in split_packets(packets) {
            (self.own_feed).record_packet(self.own_feed.end_index(), packet);
        }
    }

    /// Records the timeline's new packets, up to the first that waits for its payload.
    pub fn record_timeline(&mut self, ingest: &Ingest) {
        let (timeline, packets) = (ingest.timeline(), ingest.timeline().packets());
        if packets.end_index() < self.next_index {
            self.restart_history(packets.start_index());
        }
        let end_index = (timeline.list_unresolved_packets().next())
            .map_or(packets.end_index(), |(index, _)| index);
        let source_change_index = packets.find_last_source_change();
        if let Some(index) =
            source_change_index.filter(|index| (self.next_index..end_index).contains(index))
        {
            self.restart_history(index);
            self.changed_at = packets.get_packet(index).map(|packet| packet.time);
        }
        let new_packets =
            (packets.iterate_from(self.next_index)).take_while(|(index, _)| *index < end_index);
        for (index, logged) in new_packets {
            for packet in split_packets(logged.payload.as_deref().unwrap_or_default()) {
                self.timeline.record_packet(index, packet);
            }
            if self.timeline.find_restart_index() == Some(index) {
                self.changed_at = Some(logged.time);
            }
        }
        self.next_index = self.next_index.max(end_index);
        if !self.has_adopted_own_feed
            && self.next_index == packets.end_index()
            && let Some(pending_count) = ingest.count_own_pending()
        {
            self.adopt_own_feed(self.next_index + pending_count);
        }
    }

    /// Returns whether the members of `epoch`, which began at `started_at`, must now be sent the
    /// history. One that has yet to play the epoch would take a change of source for a lag.
    pub fn poll_announcement(&mut self, epoch: Epoch, started_at: Time) -> bool {
        self.changed_at > Some(started_at - RETENTION)
            && self.announced_epoch.replace(epoch) != Some(epoch)
    }

    pub fn create_history(&self, ingest: &Ingest) -> StreamHistory {
        StreamHistory {
            source: self.timeline.summarize(),
            file_opened_at: (self.file_opened_at).filter(|_| ingest.count_own_pending().is_some()),
        }
    }

    /// Forgets the timeline, whose packets continue at `next_index`.
    pub fn restart_history(&mut self, next_index: u64) {
        (self.timeline, self.next_index) = (SourceHistory::default(), next_index);
        (self.has_adopted_own_feed, self.announced_epoch) = (false, None);
    }

    /// `end_index` is the timeline's index of the own feed's next packet.
    fn adopt_own_feed(&mut self, end_index: u64) {
        self.has_adopted_own_feed = true;
        if self.own_feed.count_packets() > self.timeline.count_packets() {
            self.timeline = self.own_feed.clone();
            self.timeline.move_end_to(end_index);
        }
    }
}

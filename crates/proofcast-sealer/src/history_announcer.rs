//! Creates the [`StreamHistory`] of the timeline, and decides when members need it.

use proofcast_cluster::RETENTION;
use proofcast_proto::wire::StreamHistory;
use proofcast_proto::{Epoch, Time};

use crate::ingest::Ingest;

#[derive(Default)]
pub struct HistoryAnnouncer {
    file_opened_at: Option<Time>,
    /// The epoch of the last announcement, and when the feed had last changed before it.
    announced: Option<(Epoch, Option<Time>)>,
}

impl HistoryAnnouncer {
    pub fn record_file_opened(&mut self, now: Time) {
        self.file_opened_at = Some(now);
    }

    /// Returns whether the members of `epoch`, which began at `started_at`, must now be sent the
    /// history. One that has yet to play the epoch would take a change of source for a lag.
    pub fn poll_announcement(&mut self, ingest: &Ingest, epoch: Epoch, started_at: Time) -> bool {
        let history = ingest.timeline().history();
        let announcement = (epoch, history.feed_changed_at());
        history.changed_at() > Some(started_at - RETENTION)
            && self.announced.replace(announcement) != Some(announcement)
    }

    pub fn create_history(&self, ingest: &Ingest) -> StreamHistory {
        StreamHistory {
            source: ingest.timeline().history().source().summarize(),
            file_opened_at: (self.file_opened_at).filter(|_| ingest.count_own_pending().is_some()),
        }
    }
}

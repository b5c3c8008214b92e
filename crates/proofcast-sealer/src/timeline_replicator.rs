//! Sends the leader's timeline to each follower.

use std::collections::BTreeMap;

use proofcast_cluster::SNAPSHOT_INTERVAL;
use proofcast_proto::{Epoch, Time};

use crate::ingest::Timeline;
use crate::message::{CandidateMessage, TimelineUpdate};
use crate::outbox::Outbox;

#[derive(Default)]
pub struct TimelineReplicator {
    /// By server index.
    streams: BTreeMap<usize, UpdateStream>,
}

struct UpdateStream {
    started_at: Time,
    next_sequence: u64,
    /// The first timeline index that has not been sent. `None` before the first batch.
    cursor: Option<u64>,
}

impl TimelineReplicator {
    /// Restarts the sequence for a follower, unless a snapshot is still on its way. Returns whether it did.
    pub fn start_snapshot(&mut self, now: Time, server_index: usize) -> bool {
        let is_due = (self.streams.get(&server_index))
            .is_none_or(|stream| now - stream.started_at >= SNAPSHOT_INTERVAL);
        let stream = UpdateStream {
            started_at: now,
            next_sequence: 0,
            cursor: None,
        };
        self.streams
            .extend(is_due.then_some((server_index, stream)));
        is_due
    }

    /// Sends each follower the next batch of the packets that it lacks.
    pub fn send_batches(
        &mut self,
        now: Time,
        epoch: Epoch,
        timeline: &Timeline,
        outbox: &mut Outbox,
    ) {
        let end_index = timeline.packets().end_index();
        for (server_index, stream) in &mut self.streams {
            if stream.cursor == Some(end_index) {
                continue;
            }
            let batch = timeline
                .packets()
                .create_batch(stream.cursor.get_or_insert(0));
            let update = TimelineUpdate {
                epoch,
                sequence: stream.next_sequence,
                sent_at: now,
                is_last: batch.end_index() == end_index,
                batch,
            };
            stream.next_sequence += 1;
            outbox.send_to_candidates(vec![*server_index], &CandidateMessage::Timeline(update));
        }
    }
}

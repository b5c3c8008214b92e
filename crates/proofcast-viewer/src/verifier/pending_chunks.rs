//! Chunks that arrived before their manifest.

use std::time::Duration;

use litemap::LiteMap;

use crate::messages::Arrival;
use proofcast_proto::{PeerId, Time, millis};

/// The default play deadline. A chunk whose manifest is later than this is not played.
const PENDING_CHUNK_TIMEOUT: Duration = millis(2_000);

#[derive(Default)]
pub(super) struct PendingChunks {
    arrivals: Vec<Arrival>,
    /// The nonzero count of `arrivals` by sender. `None` is the splitter.
    sender_counts: LiteMap<Option<PeerId>, usize>,
}

impl PendingChunks {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arrival> {
        self.arrivals.iter()
    }

    /// Counts the pending chunks that have the sender of `arrival`.
    pub fn count_sender_chunks(&self, arrival: &Arrival) -> usize {
        self.sender_counts
            .get(&get_sender_id(arrival))
            .copied()
            .unwrap_or(0)
    }

    pub fn insert_chunk(&mut self, arrival: Arrival) {
        *self
            .sender_counts
            .entry(get_sender_id(&arrival))
            .or_default() += 1;
        self.arrivals.push(arrival);
    }

    pub fn take_chunks(&mut self, is_selected: impl Fn(&Arrival) -> bool) -> Vec<Arrival> {
        let selected: Vec<_> = self
            .arrivals
            .extract_if(.., |arrival| is_selected(arrival))
            .collect();
        for sender_id in selected.iter().map(get_sender_id) {
            if let Some(count @ 2..) = self.sender_counts.remove(&sender_id) {
                self.sender_counts.insert(sender_id, count - 1);
            }
        }
        selected
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.take_chunks(|arrival| now - arrival.received_at > PENDING_CHUNK_TIMEOUT);
    }
}

fn get_sender_id(arrival: &Arrival) -> Option<PeerId> {
    arrival.sender.map(|sender| sender.peer_id)
}

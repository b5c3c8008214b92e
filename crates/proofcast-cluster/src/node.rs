//! What every process does, whatever its roles.

use std::collections::VecDeque;

use bytes::Bytes;
use proofcast_proto::wire::decode_message;

use crate::{Channel, MessageFilter, MessageId, NodeEntry, NodeTable};

/// One process's place among the others. After each call, the caller takes the results of [`Self::poll_transmit`].
pub struct Node {
    table: NodeTable,
    last_candidate_message_id: MessageId,
    candidate_filter: MessageFilter,
    transmits: VecDeque<(usize, Bytes)>,
}

impl Node {
    /// `process_id` must differ at each start.
    pub fn new(table: NodeTable, process_id: u32) -> Self {
        Self {
            table,
            last_candidate_message_id: MessageId::new(process_id),
            candidate_filter: MessageFilter::default(),
            transmits: VecDeque::new(),
        }
    }

    pub fn table(&self) -> &NodeTable {
        &self.table
    }

    pub fn add_node(&mut self, entry: NodeEntry) {
        self.table.add_node(entry);
    }

    pub fn send_to_candidates(&mut self, candidate_indices: &[usize], message: Bytes) {
        let id = self.last_candidate_message_id.advance_sequence();
        let envelope = Channel::Candidate.encode(&(message, id));
        let cores = self.table.list_cores();
        let node_indices = (candidate_indices.iter()).filter_map(|index| cores.get(*index));
        (self.transmits).extend(node_indices.map(|index| (*index, envelope.clone())));
    }

    /// Returns the sender's candidate index and its message, unless it is an edge or the message was overtaken.
    pub fn open_candidate_message(
        &mut self,
        node_index: usize,
        bytes: &[u8],
    ) -> Option<(usize, Bytes)> {
        let candidate_index = self.table.find_candidate_index(node_index)?;
        let (message, id) = decode_message(bytes).ok()?;
        (self.candidate_filter.record_message(node_index, id)).then_some((candidate_index, message))
    }

    /// Returns the next envelope with the index of its node.
    pub fn poll_transmit(&mut self) -> Option<(usize, Bytes)> {
        self.transmits.pop_front()
    }
}

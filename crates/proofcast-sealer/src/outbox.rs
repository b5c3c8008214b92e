//! What a sealer's parts send.

use std::collections::VecDeque;

use proofcast_cluster::{ControlOutput, SealerMessage, SealerOutput};
use proofcast_proto::wire::encode_message;

use crate::config::SealerConfig;
use crate::message::CandidateMessage;

/// Parts can only append to it.
pub struct Outbox {
    other_indices: Vec<usize>,
    outputs: VecDeque<SealerOutput>,
}

impl Outbox {
    pub fn new(config: &SealerConfig) -> Self {
        let indices = (0..config.server_count).filter(|index| *index != config.server_index);
        Self {
            other_indices: indices.collect(),
            outputs: VecDeque::new(),
        }
    }

    pub fn send_to_subscribers(&mut self, message: SealerMessage) {
        self.outputs.push_back(SealerOutput::Subscription(message));
    }

    pub fn send_control(&mut self, output: ControlOutput) {
        self.outputs.push_back(SealerOutput::Control(output));
    }

    pub fn send_to_candidates(&mut self, server_indices: Vec<usize>, message: &CandidateMessage) {
        if !server_indices.is_empty() {
            self.send_control(ControlOutput::Send(server_indices, encode_message(message)));
        }
    }

    pub fn send_to_group(&mut self, message: &CandidateMessage) {
        self.send_to_candidates(self.other_indices.clone(), message);
    }

    pub fn poll_output(&mut self) -> Option<SealerOutput> {
        self.outputs.pop_front()
    }
}

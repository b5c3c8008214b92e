//! What one rendition's parts send.

use std::collections::VecDeque;

use proofcast_cluster::{ControlOutput, SealerMessage, SealerOutput};
use proofcast_proto::RenditionIndex;
use proofcast_proto::wire::encode_message;

use crate::message::{CandidateMessage, RenditionMessage};

/// Parts can only append to it.
pub struct Outbox {
    rendition: RenditionIndex,
    outputs: VecDeque<SealerOutput>,
}

impl Outbox {
    pub fn new(rendition: RenditionIndex) -> Self {
        Self {
            rendition,
            outputs: VecDeque::new(),
        }
    }

    pub fn send_to_subscribers(&mut self, message: SealerMessage) {
        (self.outputs).push_back(SealerOutput::Subscription(self.rendition, message));
    }

    pub fn send_to_candidates(&mut self, candidate_indices: Vec<usize>, message: RenditionMessage) {
        let message = CandidateMessage::Rendition(self.rendition, message);
        self.outputs
            .extend(create_output(candidate_indices, &message));
    }

    pub fn poll_output(&mut self) -> Option<SealerOutput> {
        self.outputs.pop_front()
    }
}

/// Returns `None` if there is no recipient.
pub fn create_output(
    candidate_indices: Vec<usize>,
    message: &CandidateMessage,
) -> Option<SealerOutput> {
    (!candidate_indices.is_empty()).then(|| {
        SealerOutput::Control(ControlOutput::Send(
            candidate_indices,
            encode_message(message),
        ))
    })
}

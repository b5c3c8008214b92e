//! The envelopes that a node's parts send.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::Channel;
use crate::link_message::LinkMessage;

/// Parts can only append to it.
#[derive(Default)]
pub struct Outbox(VecDeque<(usize, Bytes)>);

impl Outbox {
    pub fn send_message(&mut self, node_index: usize, message: &LinkMessage) {
        self.send_envelope(node_index, Channel::Subscription.encode(message));
    }

    pub fn send_envelope(&mut self, node_index: usize, envelope: Bytes) {
        self.0.push_back((node_index, envelope));
    }

    pub fn poll_transmit(&mut self) -> Option<(usize, Bytes)> {
        self.0.pop_front()
    }
}

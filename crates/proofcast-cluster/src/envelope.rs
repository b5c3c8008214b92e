//! The one format of every message on a link between two nodes: a channel's byte, and its message.

use std::collections::BTreeMap;

use bytes::Bytes;
use proofcast_proto::wire::encode_message;
use serde::{Deserialize, Serialize};

/// The part of the receiver that a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Channel {
    /// Between the splitters of a group.
    Group,
    /// Between the sealers of the core nodes.
    Candidate,
    /// The stream and the requests about it.
    Subscription,
    /// Durable records and the match state.
    Records,
    /// Which groups live and have room, and the sessions of accounts in them.
    Directory,
}

/// Each link between two nodes is one TCP connection for each lane, so that neither a replay of blocks nor
/// a lost segment of one holds up the heartbeats, and no snapshot of the members holds up a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Only this one reports that its link has opened or was refused.
    Control,
    Stream,
}

/// Follows a message whose order matters. A connection that was replaced can still deliver, after its successor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MessageId {
    /// Drawn at each start of the sender.
    pub process_id: u32,
    pub sequence: u32,
}

/// The latest [`MessageId`] of each sender.
#[derive(Default)]
pub struct MessageFilter(BTreeMap<usize, MessageId>);

impl Channel {
    const ALL: [Self; 5] = [
        Self::Group,
        Self::Candidate,
        Self::Subscription,
        Self::Records,
        Self::Directory,
    ];

    pub fn encode(self, message: &impl Serialize) -> Bytes {
        encode_message(&(self, message))
    }

    /// Returns the channel of `envelope` and its encoded message, or `None` for a keepalive.
    pub fn split_envelope(envelope: &[u8]) -> Option<(Self, &[u8])> {
        let (byte, message) = envelope.split_first()?;
        Some((*Self::ALL.get(usize::from(*byte))?, message))
    }
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Control, Self::Stream];

    pub fn from_envelope(envelope: &[u8]) -> Self {
        match Channel::split_envelope(envelope) {
            Some((Channel::Subscription, _)) => Self::Stream,
            _ => Self::Control,
        }
    }
}

impl MessageId {
    pub fn new(process_id: u32) -> Self {
        Self {
            process_id,
            sequence: 0,
        }
    }

    /// Returns the ID of the next message.
    pub fn advance_sequence(&mut self) -> Self {
        self.sequence = self.sequence.wrapping_add(1);
        *self
    }
}

impl MessageFilter {
    /// Returns whether no later message of that node has overtaken the one with `id`.
    pub fn record_message(&mut self, node_index: usize, id: MessageId) -> bool {
        let is_latest = self.0.get(&node_index).is_none_or(|last| {
            last.process_id != id.process_id || id.sequence.wrapping_sub(last.sequence) as i32 > 0
        });
        self.0.extend(is_latest.then_some((node_index, id)));
        is_latest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn envelope_keeps_its_channel() {
        for channel in Channel::ALL {
            let envelope = channel.encode(&7_u8);
            assert_eq!(
                Channel::split_envelope(&envelope),
                Some((channel, &[7][..]))
            );
        }
        assert_eq!(Channel::split_envelope(&[]), None);
        assert_eq!(Channel::split_envelope(&[u8::MAX, 7]), None);
    }

    #[test]
    fn overtaken_message_is_rejected_until_its_sender_restarts() {
        let mut filter = MessageFilter::default();
        let ids = [(1, 1), (1, 3), (1, 2), (2, 1)].map(|(process_id, sequence)| MessageId {
            process_id,
            sequence,
        });
        assert_eq!(
            ids.map(|id| filter.record_message(0, id)),
            [true, true, false, true]
        );
    }
}

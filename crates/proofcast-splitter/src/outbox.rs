//! What the coordinator's parts send: messages to the shards, to the sealer and to other processes, and events.

use std::collections::VecDeque;

use proofcast_cluster::{Channel, ControlInput, MessageId, SealerInput, SubscriberMessage};
use proofcast_proto::wire::{Notice, SplitterMessage, encode_message};
use proofcast_proto::{ConnectionId, RenditionIndex, SessionId};

use crate::config::SplitterConfig;
use crate::event::SplitterEvent;
use crate::message::{MemberInput, ShardInput};
use crate::server_message::ServerMessage;

/// Parts can only append to it.
pub struct Outbox {
    other_servers: Vec<usize>,
    last_message_id: MessageId,
    shard_inputs: VecDeque<ShardInput>,
    sealer_inputs: VecDeque<SealerInput>,
    events: VecDeque<SplitterEvent>,
    /// The sizes of the TCP messages that no shard has charged to the uplink yet.
    uncharged_sizes: Vec<usize>,
    control_byte_count: u64,
}

impl Outbox {
    pub fn new(config: &SplitterConfig, process_id: u32) -> Self {
        Self {
            other_servers: config.list_other_servers().collect(),
            last_message_id: MessageId {
                process_id,
                sequence: 0,
            },
            shard_inputs: VecDeque::new(),
            sealer_inputs: VecDeque::new(),
            events: VecDeque::new(),
            uncharged_sizes: Vec::new(),
            control_byte_count: 0,
        }
    }

    pub fn push_event(&mut self, event: SplitterEvent) {
        self.events.push_back(event);
    }

    pub fn send_to_shard(&mut self, input: ShardInput) {
        self.shard_inputs.push_back(input);
    }

    pub fn shard_input_count(&self) -> usize {
        self.shard_inputs.len()
    }

    pub fn send_to_sealer(&mut self, rendition: RenditionIndex, message: SubscriberMessage) {
        self.sealer_inputs
            .push_back(SealerInput::Subscriber(rendition, message));
    }

    pub fn control_sealer(&mut self, input: ControlInput) {
        self.sealer_inputs.push_back(SealerInput::Control(input));
    }

    pub fn poll_sealer_input(&mut self) -> Option<SealerInput> {
        self.sealer_inputs.pop_front()
    }

    pub fn update_member(&mut self, session: SessionId, input: MemberInput) {
        self.send_to_shard(ShardInput::Member(session, input));
    }

    pub fn send_notice(&mut self, session: SessionId, notice: Notice) {
        self.update_member(session, MemberInput::Notify(Box::new(notice)));
    }

    pub fn send_control(&mut self, connection: ConnectionId, message: SplitterMessage) {
        let message = encode_message(&message);
        self.control_byte_count += message.len() as u64;
        self.charge_uplink(message.len());
        self.push_event(SplitterEvent::SendControl {
            connection,
            message,
        });
    }

    pub fn charge_uplink(&mut self, byte_count: usize) {
        self.uncharged_sizes.push(byte_count);
    }

    pub fn control_byte_count(&self) -> u64 {
        self.control_byte_count
    }

    pub fn send_to_servers(
        &mut self,
        server_indices: impl IntoIterator<Item = usize>,
        message: &ServerMessage,
    ) {
        self.last_message_id.sequence = self.last_message_id.sequence.wrapping_add(1);
        let message = Channel::Group.encode(&(message, self.last_message_id));
        for server_index in server_indices {
            self.send_envelope(server_index, message.clone());
        }
    }

    pub fn send_to_node(
        &mut self,
        node_index: usize,
        channel: Channel,
        message: &impl serde::Serialize,
    ) {
        self.send_envelope(node_index, channel.encode(message));
    }

    pub fn send_envelope(&mut self, node_index: usize, envelope: bytes::Bytes) {
        self.charge_uplink(envelope.len());
        self.push_event(SplitterEvent::SendServer {
            server_index: node_index,
            message: envelope,
        });
    }

    /// Sends `message` to every other process of the group.
    pub fn send_to_group(&mut self, message: &ServerMessage) {
        self.send_to_servers(self.other_servers.clone(), message);
    }

    pub fn poll_shard_input(&mut self) -> Option<ShardInput> {
        self.shard_inputs.pop_front().or_else(|| {
            (!self.uncharged_sizes.is_empty())
                .then(|| ShardInput::ChargeUplink(std::mem::take(&mut self.uncharged_sizes)))
        })
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.events.pop_front()
    }
}

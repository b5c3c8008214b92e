//! `flood`: messages and connections whose only purpose is to consume a budget.

use std::collections::BTreeMap;

use proofcast_proto::wire::{
    BlockSignal, Join, MAX_DATAGRAM_SIZE, Message, Purpose, RouteSignal, Signal, ViewerMessage,
    encode_message,
};
use proofcast_proto::{
    CHUNK_SIZE, ConnectionId, Content, ContentKind, ContentSet, MAX_BLOCK_CHUNKS, RelayStatement,
    Slot,
};
use proofcast_viewer::lab::{Recipient, ViewerHooks};
use proofcast_viewer::{ControlEvent, ViewerEvent};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::context::Context;
use super::{Behavior, Mode, Selector, accuse};

/// Above every number that the honest viewer gives to a connection.
const FIRST_CONNECTION_ID: u64 = 1 << 32;

/// Stays below the usual limit of 1,024 descriptors per process.
const MAX_CONNECTION_COUNT: usize = 900;

/// The largest `team_capacity`.
pub(super) const MAX_SLOT_COUNT: u16 = 1_000;

#[derive(Default)]
pub(super) struct Flooder {
    connections: BTreeMap<ConnectionId, Mode>,
    opened_count: u64,
}

impl Flooder {
    pub fn send_message(
        &mut self,
        context: &mut Context,
        behavior: &Behavior,
        mode: Mode,
    ) -> Option<()> {
        let send = match mode {
            Mode::MalformedMessage => send_malformed_message,
            // Only neighbors answer requests, so the flood wastes none on other teammates.
            Mode::RepairRequest | Mode::Subscription if behavior.targets != Selector::Splitter => {
                let (slot, _) = *context
                    .list_target_neighbors(behavior)
                    .choose(&mut context.random)?;
                return request_whole_block(context, Recipient::Peer(slot));
            }
            Mode::RepairRequest | Mode::Subscription => request_whole_block,
            // It follows the blocks, and not `rate_per_s`.
            Mode::PacedRequest => return None,
            Mode::FalseStripe => return burst_foreign_chunk(context, behavior),
            Mode::ManifestCopy => send_manifest_copy,
            Mode::UnknownPeerProof => {
                let proof = accuse::create_unknown_peer_proof(context)?;
                return context.send_report(proof);
            }
            // Only splitters accept connections, whatever the targets are.
            _ => return self.open_connection(context, mode),
        };
        let recipient = context.select_recipient(behavior)?;
        send(context, recipient)
    }

    pub fn owns_connection(connection: ConnectionId) -> bool {
        connection.0 >= FIRST_CONNECTION_ID
    }

    pub fn handle_control(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        event: ControlEvent,
    ) {
        match (event, self.connections.get(&connection)) {
            (ControlEvent::Opened, Some(&mode @ (Mode::IncompleteJoin | Mode::RepeatedJoin))) => {
                let mut message = encode_message(&ViewerMessage::Join(Join {
                    ticket: context.config.ticket.clone(),
                    ..Join::default()
                }));
                message.truncate(message.len() - usize::from(mode == Mode::IncompleteJoin));
                context.events.push_back(ViewerEvent::SendControl {
                    connection,
                    message,
                });
            }
            (ControlEvent::Closed | ControlEvent::Refused { .. }, _) => {
                self.connections.remove(&connection);
            }
            _ => {}
        }
    }

    fn open_connection(&mut self, context: &mut Context, mode: Mode) -> Option<()> {
        let address = *context.config.splitters.choose(&mut context.random)?;
        if self.connections.len() == MAX_CONNECTION_COUNT {
            let (connection, _) = self.connections.pop_first()?;
            context
                .events
                .push_back(ViewerEvent::Disconnect { connection });
        }
        let connection = ConnectionId(FIRST_CONNECTION_ID + self.opened_count);
        self.opened_count += 1;
        self.connections.insert(connection, mode);
        context.events.push_back(ViewerEvent::Connect {
            connection,
            address,
        });
        Some(())
    }
}

/// Asks for every chunk of a block that is old enough for `recipient` to hold all of it.
pub(super) fn request_whole_block(context: &mut Context, recipient: Recipient) -> Option<()> {
    let block = context
        .captures
        .get_recent_manifest(context.random.random_range(3..10))?
        .header()
        .block;
    context.send_signal(
        recipient,
        Signal::Block(BlockSignal::create_request(block, ContentSet::ALL)),
    );
    Some(())
}

/// Asks each targeted neighbor for just the part of a complete block that its quota allows.
pub(super) fn request_quotas(context: &mut Context, behavior: &Behavior) -> Option<()> {
    let manifest = context.captures.get_recent_manifest(4)?;
    let (block, data_count) = (manifest.header().block, manifest.data_count());
    for (slot, quotas) in context.list_target_neighbors(behavior) {
        // Random rounding keeps the mean at the quota.
        let count = (data_count * usize::from(quotas.download_percent)
            + context.random.random_range(0..100))
            / 100;
        let request = BlockSignal::create_request(
            block,
            ContentSet::from_block(count) - ContentSet::MANIFEST,
        );
        context.send_signal(Recipient::Peer(slot), Signal::Block(request));
    }
    Some(())
}

pub(super) fn subscribe_to_all_stripes(routes: &RouteSignal) -> Message {
    Message::Signal(Signal::Routes(RouteSignal {
        declines_bursts: false,
        offer: routes.offer.clone(),
        subscriptions: (0..MAX_SLOT_COUNT).map(Slot).collect(),
    }))
}

/// Bursts the newest chunk as the attacker's own turn, so that its neighbors forward it along a second tree.
fn burst_foreign_chunk(context: &mut Context, behavior: &Behavior) -> Option<()> {
    let (content, _) = context.captures.newest_chunk.clone()?;
    let epoch = context.viewer.epoch()?;
    let message = Message::Relay {
        signature: RelayStatement::new(&content).sign(epoch, &context.config.identity),
        content,
        purpose: Purpose::Stripe(context.viewer.own_slot()?),
    };
    for (slot, _) in context.list_target_neighbors(behavior) {
        context.send_message(Recipient::Peer(slot), message.clone());
    }
    Some(())
}

/// Bursts a genuine manifest late and under an unused copy index, to earn credit as a repair source
/// and to raise the recipient's estimate of the burst delay.
fn send_manifest_copy(context: &mut Context, recipient: Recipient) -> Option<()> {
    let epoch = context.viewer.epoch()?;
    let manifest = context
        .captures
        .get_recent_manifest(context.random.random_range(1..6))?;
    let number = manifest
        .header()
        .block
        .get_chunk_number(context.random.random_range(2..MAX_BLOCK_CHUNKS));
    let content = Content::new(
        context.get_stream(),
        ContentKind::Manifest,
        number,
        manifest.as_bytes().clone(),
    );
    let signature = RelayStatement::new(&content).sign(epoch, &context.config.identity);
    context.send_message(
        recipient,
        Message::Relay {
            content,
            signature,
            purpose: Purpose::Burst,
        },
    );
    Some(())
}

/// Sends random bytes: bare, behind a valid header, under a valid MAC, or in a control message.
fn send_malformed_message(context: &mut Context, recipient: Recipient) -> Option<()> {
    let length = context.random.random_range(0..=MAX_DATAGRAM_SIZE);
    let mut bytes = context.generate_bytes(length);
    match context.random.random_range(0..4) {
        0 if recipient == Recipient::Splitter => {
            return context.send_report(bytes.into());
        }
        1 => {
            bytes.truncate(CHUNK_SIZE / 2);
            let fragment = Message::Fragment {
                id: 0,
                is_last: context.random.random(),
                bytes: bytes.into(),
            };
            context.send_message(recipient, fragment);
            return Some(());
        }
        2 if length >= 3 => {
            // A peer's type byte and the own slot make the recipient compute a MAC.
            bytes[0] = 0x10 | bytes[0] & 0x0f;
            bytes[1..3].copy_from_slice(&context.viewer.own_slot()?.0.to_be_bytes());
        }
        _ => {}
    }
    context.send_datagram(recipient, bytes.into(), None)
}

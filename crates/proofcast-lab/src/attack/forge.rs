//! `forge`: content that the splitter did not sign.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{Message, Purpose};
use proofcast_proto::{
    BlockId, ChunkNumber, Content, ContentKind, DeliveryParameters, PACKET_SIZE, RelayStatement,
    Signature, Slot,
};
use proofcast_viewer::lab::{Recipient, ViewerHooks};
use rand::Rng;

use super::context::{Context, Transmit};
use super::{Behavior, ChunkFilter, Mode, Selector, SenderAuth};

/// Covers the bursts and replies that a viewer interleaves, in every mode.
const CACHE_SIZE: usize = 16;

/// About two days of blocks, so no run reaches the number.
const FAR_FUTURE_BLOCK_COUNT: u32 = 1 << 20;

/// The order of the Ed25519 base point (RFC 8032), as little-endian halves.
const GROUP_ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];

/// Keeps recent forgeries, so that a burst costs one signature per mode.
#[derive(Default)]
pub(super) struct Forger {
    cache: VecDeque<(CacheKey, Content, Signature)>,
}

type CacheKey = (ContentKind, ChunkNumber, Mode, SenderAuth);

impl Forger {
    /// Returns the forgery to send in place of `genuine`.
    pub fn forge_content(
        &mut self,
        context: &mut Context,
        (mode, sender_auth): (Mode, SenderAuth),
        recipient: Recipient,
        genuine: &Content,
        purpose: Purpose,
    ) -> Option<Transmit> {
        let key = (genuine.kind(), genuine.number(), mode, sender_auth);
        let cached = self
            .cache
            .iter()
            .find(|entry| entry.0 == key && mode != Mode::DistinctPerReceiver);
        let (content, signature) = match cached {
            Some((_, content, signature)) => (content.clone(), *signature),
            None => {
                let content = alter_content(context, mode, genuine);
                let signature = sign_forgery(context, sender_auth, genuine, &content)?;
                self.cache.truncate(CACHE_SIZE - 1);
                self.cache.push_front((key, content.clone(), signature));
                (content, signature)
            }
        };
        let impersonated_slot = match sender_auth {
            SenderAuth::Impersonated => Some(select_victim(context, recipient)?),
            _ => None,
        };
        Some(Transmit::Forgery {
            recipient,
            message: Message::Relay {
                content,
                signature,
                purpose,
            },
            impersonated_slot,
        })
    }

    /// Sends one target a forgery for the newest block, without a relay turn.
    pub fn send_unsolicited(
        &mut self,
        context: &mut Context,
        behavior: &Behavior,
        mode: Mode,
    ) -> Option<()> {
        let (chunk, received_at) = context.captures.newest_chunk.as_ref()?;
        // An expelled attacker receives nothing, so it extrapolates the block number.
        let elapsed_block_count = (context.now - *received_at).as_millis() as u32
            / DeliveryParameters::default().block_interval_ms;
        let number = advance_number(chunk.number(), elapsed_block_count);
        let (kind, payload) = match behavior.chunks {
            ChunkFilter::Manifests => (
                ContentKind::Manifest,
                context.captures.get_recent_manifest(0)?.as_bytes(),
            ),
            _ => (ContentKind::Chunk, chunk.payload()),
        };
        let template = Content::new(context.get_stream(), kind, number, payload.clone());
        let recipient = context.select_recipient(behavior)?;
        let transmit = self.forge_content(
            context,
            (mode, behavior.sender_auth),
            recipient,
            &template,
            Purpose::Burst,
        )?;
        context.queue_transmit(Duration::ZERO, transmit);
        Some(())
    }
}

fn alter_content(context: &mut Context, mode: Mode, genuine: &Content) -> Content {
    let length = genuine.payload().len();
    let older_payload = context
        .captures
        .older_chunk
        .as_ref()
        .map(Content::payload)
        .filter(|payload| *payload != genuine.payload());
    let payload: Bytes = match (mode, older_payload) {
        (Mode::Renumbered, Some(payload)) => payload.clone(),
        (Mode::BitFlip | Mode::Renumbered, _) => {
            let mut payload = genuine.payload().to_vec();
            payload[context.random.random_range(0..length)] ^=
                1 << context.random.random_range(0..8);
            payload.into()
        }
        // A chunk does not name its stream, so another stream's is other valid MPEG-TS.
        (Mode::AdPayload | Mode::OtherStream, _) => generate_packets(context, length),
        _ => context.generate_bytes(length).into(),
    };
    let block_count = match mode {
        Mode::NextNumber => 1,
        Mode::FarFutureNumber => FAR_FUTURE_BLOCK_COUNT,
        _ => 0,
    };
    Content::new(
        context.get_stream(),
        genuine.kind(),
        advance_number(genuine.number(), block_count),
        payload,
    )
}

fn advance_number(number: ChunkNumber, block_count: u32) -> ChunkNumber {
    BlockId::new(
        number.epoch(),
        number.block().sequence().saturating_add(block_count),
    )
    .get_chunk_number(number.index())
}

/// Returns MPEG-TS packets of PID 0x100 with consecutive continuity counters.
fn generate_packets(context: &mut Context, length: usize) -> Bytes {
    let mut packets = context.generate_bytes(length);
    for (index, packet) in packets.chunks_exact_mut(PACKET_SIZE).enumerate() {
        packet[..4].copy_from_slice(&[0x47, 0x01, 0x00, 0x10 | index as u8]);
    }
    packets.into()
}

fn sign_forgery(
    context: &Context,
    sender_auth: SenderAuth,
    genuine: &Content,
    forged: &Content,
) -> Option<Signature> {
    let statement = match sender_auth {
        SenderAuth::Valid | SenderAuth::Noncanonical => RelayStatement::new(forged),
        // A well-formed signature on another statement costs the receiver a whole verification.
        SenderAuth::Invalid | SenderAuth::Impersonated => RelayStatement {
            number: ChunkNumber(0),
            ..RelayStatement::new(genuine)
        },
    };
    // A turn can arrive before its epoch has started, or after the next has. A signature under another epoch is invalid.
    let epoch = (context.viewer.find_epoch(forged.number().epoch())).or(context.viewer.epoch())?;
    let mut signature = statement.sign(epoch, &context.config.identity);
    if sender_auth == SenderAuth::Noncanonical {
        // `S + L` satisfies the verification equation, so only a range check rejects it.
        let mut sum = 0;
        for (byte, addend) in signature.0[1]
            .iter_mut()
            .zip(GROUP_ORDER.into_iter().flat_map(u128::to_le_bytes))
        {
            sum = (sum >> 8) + u16::from(*byte) + u16::from(addend);
            *byte = sum as u8;
        }
    }
    Some(signature)
}

/// Returns a victim other than `recipient`, or any honest teammate in a team without one.
fn select_victim(context: &mut Context, recipient: Recipient) -> Option<Slot> {
    [Selector::Victims, Selector::All]
        .iter()
        .find_map(|selector| {
            context.select_teammate(|context, slot, peer_id| {
                Recipient::Peer(slot) != recipient && context.is_selected(selector, peer_id)
            })
        })
}

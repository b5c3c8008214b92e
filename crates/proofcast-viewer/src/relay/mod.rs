//! What the viewer signs and gives to its teammates: bursts, pushes and replies.
//!
//! It signs only content that the epoch key has signed, so no proof against an honest viewer can exist.

mod queue;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::rate_limit::{FairBudget, Usage, compute_send_duration};
use proofcast_proto::wire::{BlockSignal, CHUNK_WIRE_SIZE, Message, Purpose, Scope, Slice};
use proofcast_proto::{
    BlockId, ChunkNumber, Content, ContentKind, ContentSet, DatagramOutcome, RelayStatement,
    SecretKey, Signature, Slot, StreamId, Time, millis,
};

use crate::block_buffer::{Block, BlockBuffer};
use crate::egress::MediaClass;
use crate::quota::{Quota, QuotaUsage};
use crate::requests::SMALL_REQUEST_SIZE;
use crate::stream_view::StreamView;
use queue::MediaQueue;

/// What the viewer cannot send within this time it refuses, so the requester tries another source.
const MAX_REPLY_DELAY: Duration = millis(100);

/// A burst is dropped after this long in the queue, because its recipients have requested the chunk.
const BURST_TIMEOUT: Duration = millis(1_000);

/// The same for a push, which has already taken a hop or more.
const PUSH_TIMEOUT: Duration = millis(200);

/// About one in this many neighbors that are told of a chunk request it here.
const ANNOUNCEMENTS_PER_REQUEST: usize = 4;

/// Small replies take at most a fifth of a 1 Mb/s uplink. The burst answers a whole team at join.
const REPLIES_PER_SECOND: f64 = 400.0;
const REPLY_BURST: f64 = 600.0;

/// Both are halved for each halving of the uplink below this, or a flood of requests would fill it with
/// refusals, and the viewer's own requests would be dropped.
const FULL_REPLY_RATE_KBPS: u32 = 1_600;

/// The size of the replay window for turns; exceeds what one relay gets while a block is retained.
const MAX_REMEMBERED_TURNS: usize = 512;

pub(crate) struct RelayService {
    stream: StreamId,
    identity: SecretKey,
    queue: MediaQueue,
    /// The datagrams that the uplink carries in `MAX_REPLY_DELAY`.
    reply_capacity: usize,
    reply_budget: FairBudget,
    /// The power of two by which `reply_budget` is reduced.
    reply_divisor: u32,

    /// The digest and slice of the latest turns, newest first.
    turns: VecDeque<([u8; 32], Slice)>,
    turn_count: u64,
    usage: LiteMap<Slot, PeerUsage>,
    /// The viewer's relay signatures by block, kind and index, made on first use.
    signatures: BTreeMap<(BlockId, u8, usize), Signature>,
}

/// One teammate's recent use of the budgets.
#[derive(Default)]
struct PeerUsage {
    quota: QuotaUsage,
    reply: Usage,
}

impl RelayService {
    pub fn new(stream: StreamId, identity: SecretKey) -> Self {
        Self {
            stream,
            identity,
            queue: MediaQueue::default(),
            reply_capacity: 0,
            reply_budget: FairBudget::new(REPLIES_PER_SECOND, REPLY_BURST),
            reply_divisor: 1,

            turns: VecDeque::new(),
            turn_count: 0,
            usage: LiteMap::new(),
            signatures: BTreeMap::new(),
        }
    }

    /// The number of turns that were relayed.
    pub fn turn_count(&self) -> u64 {
        self.turn_count
    }

    pub fn has_media(&self) -> bool {
        self.queue.has_media()
    }

    /// Returns the next queued message, of `class` if there is one.
    pub fn poll_media(&mut self, now: Time, class: MediaClass) -> Option<(Slot, Message)> {
        self.queue.pop_media(now, class)
    }

    /// Discards the usage of the previous teammate in `slot`.
    pub fn remove_peer(&mut self, slot: Slot) {
        self.usage.remove(&slot);
    }

    /// Drops the signatures of the oldest blocks, as far as `blocks` has dropped them.
    pub fn retain_blocks(&mut self, blocks: &BlockBuffer) {
        while let Some(entry) = self.signatures.first_entry()
            && blocks.get_block(entry.key().0).is_none()
        {
            entry.remove();
        }
    }

    pub fn set_uplink(&mut self, uplink_kbps: u32) {
        self.reply_capacity = MAX_REPLY_DELAY
            .div_duration_f64(compute_send_duration(CHUNK_WIRE_SIZE, uplink_kbps))
            as usize;
    }

    /// `link_kbps` ignores the upload limit.
    pub fn set_link_rate(&mut self, link_kbps: u32) {
        let divisor = 1 << (FULL_REPLY_RATE_KBPS / link_kbps.max(1)).max(1).ilog2();
        if std::mem::replace(&mut self.reply_divisor, divisor) != divisor {
            let divisor = f64::from(divisor);
            self.reply_budget =
                FairBudget::new(REPLIES_PER_SECOND / divisor, REPLY_BURST / divisor);
        }
    }

    /// Returns to how many neighbors the uplink can afford to announce a block now.
    pub fn count_affordable_announcements(&self) -> usize {
        self.count_spare_datagrams(1.0) / SMALL_REQUEST_SIZE * ANNOUNCEMENTS_PER_REQUEST
    }

    /// Verifies a turn, and queues its burst to those of the slice that satisfy `is_recipient`. That is `None` without an uplink.
    pub fn handle_turn(
        &mut self,
        view: StreamView,
        blocks: &BlockBuffer,
        content: &Content,
        signature: Option<Signature>,
        slice: Slice,
        is_recipient: Option<&dyn Fn(Slot) -> bool>,
    ) -> DatagramOutcome {
        // A turn has no replay counter, and one datagram causes a whole burst.
        let turn = (*content.digest(), slice);
        if self.turns.contains(&turn) {
            return DatagramOutcome::Duplicate;
        }
        let block = content.number().block();
        let manifest = blocks.get_block(block).and_then(Block::manifest);
        let Some(epoch) = (view.epochs.get_turn_epoch(block.epoch()))
            .filter(|epoch| content.is_sealed(epoch, signature.as_ref(), manifest))
        else {
            return DatagramOutcome::Ignored;
        };
        // Its recipients have played or skipped the block, and the burst would only delay later ones.
        let is_late = manifest
            .and(blocks.get_block(block))
            .is_some_and(|block| view.now - block.sealed_at() > view.delivery.play_deadline());
        if let Some(((own_slot, _), is_recipient)) = view.peers.own_entry().zip(is_recipient)
            && !is_late
        {
            let signature = RelayStatement::new(content).sign(epoch, &self.identity);
            let message = Message::Relay {
                content: content.clone(),
                signature,
                purpose: match slice.scope {
                    Scope::Mesh | Scope::Neighbors => Purpose::Burst,
                    Scope::Stripe => Purpose::Stripe(own_slot),
                },
            };
            // The first recipient varies, so no member is always last.
            let mut recipients = view.peers.list_recipients(slice);
            recipients.retain(|slot| is_recipient(*slot));
            let offset = usize::from(u16::from_le_bytes([signature.0[0][0], signature.0[0][1]]));
            let offset = offset % recipients.len().max(1);
            recipients.rotate_left(offset);
            self.queue
                .push_burst(view.now, BURST_TIMEOUT, message, recipients);
            self.turn_count += 1;
            self.turns.truncate(MAX_REMEMBERED_TURNS - 1);
            self.turns.push_front(turn);
        }
        DatagramOutcome::Accepted
    }

    /// Queues `signal` for each of `recipients`, at the pace of a burst.
    pub fn queue_signal(
        &mut self,
        now: Time,
        signal: proofcast_proto::wire::Signal,
        recipients: Vec<Slot>,
    ) {
        (self.queue).push_burst(now, BURST_TIMEOUT, Message::Signal(signal), recipients);
    }

    /// Queues the verified content of `number` for the `subscribers` of `stripe`.
    pub fn forward_content(
        &mut self,
        view: StreamView,
        block: &Block,
        (kind, number): (ContentKind, ChunkNumber),
        stripe: Slot,
        mut subscribers: Vec<Slot>,
    ) {
        if !subscribers.is_empty()
            && let Some(message) =
                self.create_message(view, block, (kind, number.index()), Purpose::Stripe(stripe))
        {
            let offset = number.0 as usize % subscribers.len();
            subscribers.rotate_left(offset);
            (self.queue).push_burst(view.now, PUSH_TIMEOUT, message, subscribers);
        }
    }

    /// Queues what the neighbor's quota allows and the uplink can send soon, and returns it. A neighbor that
    /// ignores the viewer's own requests, so that `is_reliable` is false, has half its quota.
    pub fn serve_request(
        &mut self,
        view: StreamView,
        blocks: &BlockBuffer,
        slot: Slot,
        request: &BlockSignal,
        is_reliable: bool,
    ) -> ContentSet {
        let Some((quotas, block)) = view
            .peers
            .get_quotas(slot)
            .zip(blocks.get_block(request.block))
        else {
            return ContentSet::EMPTY;
        };
        let quota = Quota {
            percent: quotas
                .upload_percent
                .div_ceil(if is_reliable { 1 } else { 2 }),
            stream_content_count: blocks.content_count(),
        };
        let usage = self.usage.entry(slot).or_default().quota;
        let (available, allowed_count) = (
            request.requested & blocks.get_held(request.block),
            usage.count_available(quota),
        );
        // A heavy user gets less of the queue, so it cannot keep a light one out.
        let spare_count = self.count_spare_datagrams(1f64.midpoint(usage.get_unused_ratio(quota)));
        let indices = available.iter().take(allowed_count.min(spare_count));
        let served: ContentSet = indices
            .filter(|index| self.queue_reply(view, block, slot, *index).is_some())
            .collect();
        let charged_count = if available.len() > allowed_count {
            available.len()
        } else {
            served.len()
        };
        self.usage
            .entry(slot)
            .or_default()
            .quota
            .record_contents(quota, charged_count);
        served
    }

    /// Returns whether the teammate in `slot` may get another reply that carries no media.
    pub fn take_reply_token(&mut self, now: Time, slot: Slot) -> bool {
        let usage = self.usage.entry(slot).or_default();
        self.reply_budget.try_take(now, &mut usage.reply)
    }

    /// Returns how many more replies fit into `share` of the queue. Bursts take up to two thirds of it.
    fn count_spare_datagrams(&self, share: f64) -> usize {
        let burst_count = self.queue.count_burst_datagrams();
        // Replies would delay a backlog of bursts further, which causes yet more requests.
        let reserved_count = (burst_count.min(self.reply_capacity * 2 / 3)).max(burst_count / 4);
        ((self.reply_capacity.saturating_sub(reserved_count) as f64 * share) as usize)
            .saturating_sub(self.queue.reply_count())
    }

    /// Queues the chunk at `index`, or the manifest for `None`. Fails if the block's epoch is unknown.
    fn queue_reply(
        &mut self,
        view: StreamView,
        block: &Block,
        slot: Slot,
        index: Option<usize>,
    ) -> Option<()> {
        let content = index.map_or((ContentKind::Manifest, 0), |index| {
            (ContentKind::Chunk, index)
        });
        let message = self.create_message(view, block, content, Purpose::Reply)?;
        self.queue.push_reply(slot, message);
        Some(())
    }

    /// Signs the chunk or the copy of the manifest at `index`. `block` holds only what has been verified.
    fn create_message(
        &mut self,
        view: StreamView,
        block: &Block,
        (kind, index): (ContentKind, usize),
        purpose: Purpose,
    ) -> Option<Message> {
        let manifest = block.manifest()?;
        let id = manifest.header().block;
        let epoch =
            (view.epochs.get_epoch(id.epoch())).filter(|epoch| manifest.is_of_epoch(epoch))?;
        let content = match kind {
            ContentKind::Chunk => block.get_chunk(index)?.content().clone(),
            ContentKind::Manifest => Content::new(
                self.stream,
                kind,
                id.get_chunk_number(index),
                manifest.as_bytes().clone(),
            ),
        };
        let signature = *(self.signatures.entry((id, kind as u8, index)))
            .or_insert_with(|| RelayStatement::new(&content).sign(epoch, &self.identity));
        Some(Message::Relay {
            content,
            signature,
            purpose,
        })
    }
}

#[cfg(test)]
mod tests;

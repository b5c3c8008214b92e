//! The nodes that have subscribed at this one, and what each has yet to be sent.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::ops::RangeBounds;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{BlockId, PerRendition, Time, millis};

use crate::block_log::{BlockLog, StoredEntry};
use crate::link_message::{Cursor, LinkMessage, Subscription};
use crate::{SealerMessage, outbox::Outbox};

/// The most of the stream that is unacknowledged, and so what a slow link queues. It exceeds any round trip.
/// A replay lasts this long at most, and a subscription that is not renewed for as long ends.
pub const WINDOW: Duration = millis(1_000);

/// Each new subscription starts with a replay, so a stolen edge key could draw any number of streams.
const EDGE_SUBSCRIPTIONS_PER_SECOND: f64 = 4.0;
const EDGE_SUBSCRIPTION_BURST: f64 = 8.0;

pub struct SubscriberTable {
    /// By node index. They outlast the subscriptions.
    edge_budgets: BTreeMap<usize, TokenBucket>,
    subscribers: BTreeMap<usize, Subscriber>,
    /// A subscriber that has fallen behind gets no older block.
    play_deadline: Duration,
}

struct Subscriber {
    cursor: Cursor,
    started_at: Time,
    renewed_at: Time,
    /// In the log.
    next_index: u64,
    /// As of its last poll. It has everything before them.
    next_blocks: PerRendition<Option<BlockId>>,
    has_copies: PerRendition<bool>,
    /// The sequence and the seal time of each unacknowledged block.
    in_flight: VecDeque<(u64, Time)>,
    /// Blocks that were sealed earlier are left out.
    min_sealed_at: Time,
}

impl SubscriberTable {
    pub fn new(play_deadline: Duration) -> Self {
        Self {
            edge_budgets: BTreeMap::new(),
            subscribers: BTreeMap::new(),
            play_deadline,
        }
    }

    /// Returns whether the edge at `node_index` has `subscription` already, or may start it.
    pub fn admit_edge(
        &mut self,
        now: Time,
        node_index: usize,
        subscription: &Subscription,
    ) -> bool {
        (self.get_cursor(node_index))
            .is_some_and(|cursor| cursor.subscription_id == subscription.cursor.subscription_id)
            || (self.edge_budgets.entry(node_index))
                .or_insert(TokenBucket::new(
                    EDGE_SUBSCRIPTIONS_PER_SECOND,
                    EDGE_SUBSCRIPTION_BURST,
                ))
                .try_take(now, 1.0)
    }

    /// A new subscription starts with the blocks of the last `backlog` that its node lacks.
    pub fn handle_poll(
        &mut self,
        now: Time,
        node_index: usize,
        subscription: Option<Subscription>,
        backlog: Duration,
    ) {
        let known = self.subscribers.remove(&node_index);
        let Some(Subscription {
            cursor,
            next_blocks,
            has_copies,
            is_trial,
        }) = subscription
        else {
            return;
        };
        let mut subscriber = known
            .filter(|known| known.cursor.subscription_id == cursor.subscription_id)
            .unwrap_or(Subscriber {
                cursor,
                started_at: now,
                renewed_at: now,
                next_index: 0,
                next_blocks: PerRendition::default(),
                has_copies: PerRendition::default(),
                in_flight: VecDeque::new(),
                min_sealed_at: if is_trial { now } else { now - backlog },
            });
        (subscriber.renewed_at, subscriber.next_blocks) = (now, next_blocks);
        subscriber.has_copies = has_copies;
        (subscriber.in_flight).retain(|(sequence, _)| *sequence >= cursor.sequence);
        self.subscribers.insert(node_index, subscriber);
    }

    pub fn get_cursor(&self, node_index: usize) -> Option<Cursor> {
        Some(self.subscribers.get(&node_index)?.cursor)
    }

    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    pub fn expire_subscribers(&mut self, now: Time) {
        (self.subscribers).retain(|_, subscriber| now - subscriber.renewed_at < WINDOW);
    }

    /// Sends what is due to the subscribers among `node_indices`.
    pub fn send_entries(
        &mut self,
        now: Time,
        node_indices: impl RangeBounds<usize>,
        log: &BlockLog,
        outbox: &mut Outbox,
    ) {
        for (node_index, subscriber) in self.subscribers.range_mut(node_indices) {
            if now - subscriber.started_at >= WINDOW {
                subscriber.min_sealed_at = now - self.play_deadline;
            }
            subscriber.send_entries(now, *node_index, log, outbox);
        }
    }
}

impl Subscriber {
    fn send_entries(&mut self, now: Time, node_index: usize, log: &BlockLog, outbox: &mut Outbox) {
        for stored in log.list_entries(self.next_index) {
            if self.needs_entry(stored, log) {
                if stored.entry.is_block() {
                    if (self.in_flight.front())
                        .is_some_and(|(_, time)| stored.time - *time >= WINDOW)
                    {
                        return;
                    }
                    self.in_flight
                        .push_back((self.cursor.sequence, stored.time));
                }
                let (sealer_time, mut entry) =
                    (stored.clock.to_sealer_time(now), stored.entry.clone());
                if self.has_copies.get(entry.rendition) == Some(&true) {
                    entry.set_media(Bytes::new());
                }
                outbox.send_message(
                    node_index,
                    &LinkMessage::Entry(self.cursor, sealer_time, entry.into()),
                );
                self.cursor.sequence = self.cursor.sequence.wrapping_add(1);
            }
            self.next_index = stored.index + 1;
        }
    }

    fn needs_entry(&self, stored: &StoredEntry, log: &BlockLog) -> bool {
        let entry = &stored.entry;
        let next_block = self.next_blocks.get(entry.rendition).copied().flatten();
        if Some(entry.block) < next_block.or(log.get_first_block(entry.rendition)) {
            return false;
        }
        // Up to the first block that is sent, only the last statement of each kind counts.
        let is_replaced = || {
            (log.list_entries(stored.index + 1))
                .filter(|later| later.entry.rendition == entry.rendition)
                .take_while(|later| !later.entry.is_block() || later.time < self.min_sealed_at)
                .any(|later| discriminant(&later.entry.message) == discriminant(&entry.message))
        };
        match entry.message {
            SealerMessage::Block(_) => stored.time >= self.min_sealed_at,
            SealerMessage::History { .. }
            | SealerMessage::StartupHeader(_)
            | SealerMessage::Description(_) => !is_replaced(),
            _ => true,
        }
    }
}

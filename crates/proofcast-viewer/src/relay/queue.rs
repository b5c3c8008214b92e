//! The media that waits for the uplink.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::wire::{Message, Purpose, Signal};
use proofcast_proto::{BlockId, ContentKind, STRIPE_SIZE, Slot, Time, millis};

use crate::egress::MediaClass;

/// A burst is dropped after this long in the queue, because its recipients have requested the chunk.
const BURST_TIMEOUT: Duration = millis(1_000);

/// The bursts hold at most 340 kB of chunks.
const MAX_BURST_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct MediaQueue {
    bursts: VecDeque<Burst>,
    replies: VecDeque<(Slot, Message)>,
}

struct Burst {
    message: Message,
    /// The next one is last.
    recipients: Vec<Slot>,
    /// The block and the index of its stripe, if it is part of one.
    stripe: Option<(BlockId, usize)>,
    queued_at: Time,
}

impl MediaQueue {
    pub fn push_burst(&mut self, now: Time, message: Message, recipients: Vec<Slot>) {
        let Message::Relay {
            content, purpose, ..
        } = &message
        else {
            return;
        };
        let (kind, number) = (content.kind(), content.number());
        let stripe =
            (*purpose == Purpose::Stripe).then_some((number.block(), number.index() / STRIPE_SIZE));
        let burst = Burst {
            message,
            recipients,
            stripe,
            queued_at: now,
        };
        self.bursts.truncate(MAX_BURST_COUNT - 1);
        // A whole block waits for its manifest.
        if kind == ContentKind::Manifest
            && self
                .bursts
                .front()
                .is_none_or(|first| first.stripe == stripe)
        {
            self.bursts.push_front(burst)
        } else {
            self.bursts.push_back(burst)
        }
    }

    pub fn push_signal(&mut self, now: Time, signal: Signal, recipients: Vec<Slot>) {
        self.bursts.truncate(MAX_BURST_COUNT - 1);
        self.bursts.push_back(Burst {
            message: Message::Signal(signal),
            recipients,
            stripe: None,
            queued_at: now,
        });
    }

    pub fn push_reply(&mut self, slot: Slot, message: Message) {
        self.replies.push_back((slot, message));
    }

    pub fn reply_count(&self) -> usize {
        self.replies.len()
    }

    pub fn count_burst_datagrams(&self) -> usize {
        self.bursts.iter().map(|burst| burst.recipients.len()).sum()
    }

    pub fn has_media(&self) -> bool {
        !self.bursts.is_empty() || !self.replies.is_empty()
    }

    pub fn pop_media(&mut self, now: Time, class: MediaClass) -> Option<(Slot, Message)> {
        match class {
            MediaClass::Burst => self.pop_burst(now).or_else(|| self.replies.pop_front()),
            MediaClass::Reply => self.replies.pop_front().or_else(|| self.pop_burst(now)),
        }
    }

    /// Each neighbor gets a whole stripe before the next gets any, so the first can pass it on sooner.
    fn pop_burst(&mut self, now: Time) -> Option<(Slot, Message)> {
        let is_finished = |burst: &mut Burst| {
            burst.recipients.is_empty() || now - burst.queued_at >= BURST_TIMEOUT
        };
        while self.bursts.pop_front_if(is_finished).is_some() {}
        let burst = match self.bursts.front()?.stripe {
            None => self.bursts.front_mut()?,
            stripe => (self.bursts.iter_mut().rev())
                .filter(|burst| burst.stripe == stripe)
                .max_by_key(|burst| burst.recipients.len())?,
        };
        Some((burst.recipients.pop()?, burst.message.clone()))
    }
}

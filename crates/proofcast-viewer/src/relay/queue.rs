//! The media that waits for the uplink.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::wire::Message;
use proofcast_proto::{ContentKind, Slot, Time};

use crate::egress::MediaClass;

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
    expires_at: Time,
}

impl MediaQueue {
    /// The burst is dropped after `timeout` in the queue.
    pub fn push_burst(
        &mut self,
        now: Time,
        timeout: Duration,
        message: Message,
        recipients: Vec<Slot>,
    ) {
        let kind = message.content().map(|content| content.kind());
        let burst = Burst {
            message,
            recipients,
            expires_at: now + timeout,
        };
        self.bursts.truncate(MAX_BURST_COUNT - 1);
        // A whole block waits for its manifest.
        if kind == Some(ContentKind::Manifest) {
            self.bursts.push_front(burst)
        } else {
            self.bursts.push_back(burst)
        }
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

    fn pop_burst(&mut self, now: Time) -> Option<(Slot, Message)> {
        let is_finished =
            |burst: &mut Burst| burst.recipients.is_empty() || now >= burst.expires_at;
        while self.bursts.pop_front_if(is_finished).is_some() {}
        let burst = self.bursts.front_mut()?;
        Some((burst.recipients.pop()?, burst.message.clone()))
    }
}

#[cfg(feature = "lab")]
impl super::RelayService {
    pub fn add_working_set(&self, set: &mut crate::lab::WorkingSet) {
        (self.signatures.keys().take(1)).for_each(|key| set.add_value(key));
        if let Some(burst) = self.queue.bursts.front() {
            set.add_value(burst);
        }
    }

    /// Returns the recipient of the current burst's datagram after the next `distance`.
    pub fn peek_recipient(&self, distance: usize) -> Option<Slot> {
        let recipients = &self.queue.bursts.front()?.recipients;
        recipients.iter().rev().nth(distance).copied()
    }
}

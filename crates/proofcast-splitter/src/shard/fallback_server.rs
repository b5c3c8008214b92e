//! Answers the members' requests for media from the splitter's spare uplink.

use std::time::Duration;

use proofcast_proto::wire::{BlockSignal, Message};
use proofcast_proto::{ContentSet, SealedBlock, StreamId, Time, millis};

use crate::block_archive::BlockArchive;
use crate::config::SplitterConfig;
use crate::fallback_budget::{FallbackBudget, Requester};

pub struct FallbackServer {
    stream: StreamId,
    budget: FallbackBudget,
    max_rate_kbps: u32,
    /// A request for an older block is the last that can be answered in time.
    urgent_age: Duration,
}

impl FallbackServer {
    pub fn new(now: Time, config: &SplitterConfig) -> Self {
        Self {
            stream: config.stream,
            budget: FallbackBudget::new(now, config.limits.uplink_kbps),
            max_rate_kbps: config.limits.fallback_kbps.unwrap_or(u32::MAX),
            urgent_age: config.delivery.parameters().play_deadline() * 7 / 10,
        }
    }

    pub fn budget(&self) -> &FallbackBudget {
        &self.budget
    }

    /// `share` is the shard's part of the configured limit.
    pub fn allocate_rate(&mut self, now: Time, block: &SealedBlock, spare_kbps: u32, share: f64) {
        self.budget.allocate_rate(
            now,
            block.data_count() + 1,
            spare_kbps.min((f64::from(self.max_rate_kbps) * share) as u32),
        );
    }

    /// Returns all the requested contents that exist or none, and a refusal of the rest. `backlog` is how long
    /// they would wait for the uplink.
    pub fn serve_request(
        &mut self,
        now: Time,
        requester: Requester,
        blocks: &BlockArchive,
        request: &BlockSignal,
        backlog: Duration,
    ) -> Vec<Message> {
        let (mut held, mut served) = (ContentSet::EMPTY, ContentSet::EMPTY);
        let mut messages = Vec::new();
        if let Some(block) = blocks.get_block(request.block) {
            held = ContentSet::from_block(block.chunks.len());
            let available = request.requested & held;
            let is_urgent =
                now - block.header.sealed_at + millis(block.header.age_ms.into()) > self.urgent_age;
            if self
                .budget
                .take_reply(now, requester, available.len(), is_urgent, backlog)
            {
                served = available;
            }
            messages.extend(served.iter().map(|index| Message::Direct {
                content: block.create_content(self.stream, index),
            }));
        }
        messages.extend(request.create_refusal(held, served).map(Message::Signal));
        messages
    }
}

//! The requests that await their replies.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::{BlockId, ConnectionId, ContentSet, Time};

use super::sources::Source;

/// A reply that lacks more contents is probably still queued, and another request would lengthen the queue.
const MAX_SPORADIC_LOSS_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct RequestTable {
    blocks: BTreeMap<BlockId, BlockRequests>,
}

#[derive(Default)]
pub(super) struct BlockRequests {
    /// Oldest first. An expired request stays, so that a late reply still corrects the response time.
    requests: Vec<Request>,
    /// The sources that have refused, and when each may be asked again.
    retry_times: Vec<(Source, Time)>,
    /// The neighbors that have left a request unanswered.
    excluded_sources: LiteMap<Source, ()>,
    /// When neighbors were last asked to announce the block.
    polled_at: Option<Time>,
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub source: Source,
    pub pending: ContentSet,
    /// The contents that were requested and not refused.
    pub accepted_count: usize,
    pub sent_at: Time,
    pub timeout: Duration,
    /// When its last content so far arrived.
    pub progressed_at: Option<Time>,
    /// A probe tests an unreliable source. Its contents are requested elsewhere too.
    pub is_probe: bool,
    pub is_expired: bool,
}

impl RequestTable {
    pub fn get_block(&self, id: BlockId) -> Option<&BlockRequests> {
        self.blocks.get(&id)
    }

    pub fn find_block_mut(&mut self, id: BlockId) -> Option<&mut BlockRequests> {
        self.blocks.get_mut(&id)
    }

    pub fn get_or_insert_block(&mut self, id: BlockId) -> &mut BlockRequests {
        self.blocks.entry(id).or_default()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (BlockId, &mut BlockRequests)> {
        self.blocks.iter_mut().map(|(id, block)| (*id, block))
    }

    /// Yields the incomplete requests to `source` that were sent after `sent_after`, expired or not.
    pub fn list_incomplete_requests(
        &self,
        source: Source,
        sent_after: Time,
    ) -> impl Iterator<Item = &Request> + Clone {
        (self.blocks.values().flat_map(|block| &block.requests))
            .filter(move |request| request.source == source && request.sent_at > sent_after)
    }

    /// Yields the unfinished fetches, expired or not.
    pub fn list_fetches(&self, ids: RangeInclusive<BlockId>) -> impl Iterator<Item = &Request> {
        (self
            .blocks
            .range(ids)
            .flat_map(|(_, block)| &block.requests))
        .filter(|request| request.source == Source::Cache)
    }

    pub fn retain_blocks(&mut self, is_retained: impl Fn(BlockId) -> bool) {
        self.blocks.retain(|id, _| is_retained(*id));
    }
}

impl BlockRequests {
    pub fn polled_at(&self) -> Option<Time> {
        self.polled_at
    }

    pub fn record_poll(&mut self, now: Time) {
        self.polled_at = Some(now);
    }

    pub fn list_open_requests(&self) -> impl Iterator<Item = &Request> + Clone {
        self.requests.iter().filter(|request| !request.is_expired)
    }

    /// Returns `None` unless `source` has refused or failed.
    pub fn get_retry_time(&self, source: Source) -> Option<Time> {
        let retry_time = self
            .retry_times
            .iter()
            .find(|(other, _)| *other == source.get_sender());
        (self
            .excluded_sources
            .contains_key(&source)
            .then_some(Time::MAX))
        .or(retry_time.map(|(_, time)| *time))
    }

    pub fn exclude_source(&mut self, source: Source) {
        self.expire_requests(|request| request.source == source);
        self.excluded_sources.insert(source, ());
    }

    /// Returns whether a connection or the cache may still deliver a request that has timed out.
    pub fn has_expired_tcp_request(&self) -> bool {
        (self.requests.iter()).any(|request| request.is_expired && request.source.uses_tcp())
    }

    /// Returns whether a request to `source` has timed out without any content.
    pub fn has_unanswered_request(&self, source: Source) -> bool {
        (self.requests.iter()).any(|request| {
            request.source == source && request.is_expired && request.progressed_at.is_none()
        })
    }

    pub fn has_failure(&self) -> bool {
        !self.retry_times.is_empty() || !self.excluded_sources.is_empty()
    }

    pub fn get_last_retry_time(&self) -> Option<Time> {
        self.retry_times.last().map(|(_, time)| *time)
    }

    pub fn set_retry_time(&mut self, source: Source, time: Time) {
        let source = source.get_sender();
        self.retry_times.retain(|(other, _)| *other != source);
        self.retry_times.push((source, time));
    }

    /// Removes the requests on every connection but `open_ids`, because no reply to them can arrive.
    pub fn retain_connections(&mut self, open_ids: &[ConnectionId]) {
        self.requests.retain(
            |request| !matches!(request.source, Source::Connection(id) if !open_ids.contains(&id)),
        );
    }

    /// Removes the requests by UDP to a splitter that the viewer has left since.
    pub fn remove_splitter_requests(&mut self, sent_before: Time) {
        self.requests
            .retain(|request| request.source != Source::Splitter || request.sent_at >= sent_before);
    }

    pub fn add_request(&mut self, request: Request) {
        self.requests.push(request);
    }

    /// Removes `contents` from the oldest request to `sender` that awaits any of them. Returns the
    /// request as it is afterwards, and how many contents were removed. `received_at` is `None` for a refusal.
    pub fn resolve_contents(
        &mut self,
        sender: Source,
        contents: ContentSet,
        received_at: Option<Time>,
    ) -> Option<(Request, usize)> {
        let index = (self.requests.iter())
            .position(|request| request.source == sender && request.pending.intersects(contents))?;
        let request = &mut self.requests[index];
        let removed_count = (request.pending & contents).len();
        request.pending -= contents;
        request.accepted_count -= if received_at.is_none() {
            removed_count
        } else {
            0
        };
        request.progressed_at = request.progressed_at.max(received_at);
        let request = if request.pending.is_empty() {
            self.requests.remove(index)
        } else {
            *request
        };
        Some((request, removed_count))
    }

    /// Returns when the latest content arrived for an expired request to `source` that is nearly complete.
    pub fn find_nearly_complete_reply(&self, source: Source) -> Option<Time> {
        (self.requests.iter())
            .filter(|request| request.source == source && request.is_expired)
            .filter(|request| request.pending.len() <= MAX_SPORADIC_LOSS_COUNT)
            .filter_map(|request| request.progressed_at)
            .max()
    }

    /// Removes the oldest fetch of exactly `contents`.
    pub fn remove_fetch(&mut self, contents: ContentSet) -> Option<Request> {
        let index = (self.requests.iter())
            .position(|request| (request.source, request.pending) == (Source::Cache, contents))?;
        Some(self.requests.remove(index))
    }

    /// Marks and yields the open requests that satisfy `has_timed_out`.
    pub fn expire_requests(&mut self, has_timed_out: impl Fn(&Request) -> bool) -> Vec<Request> {
        let requests = self
            .requests
            .iter_mut()
            .filter(|request| !request.is_expired && has_timed_out(request));
        Vec::from_iter(requests.map(|request| {
            request.is_expired = true;
            *request
        }))
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn reply_after_an_expiry_counts_for_the_repetition_once_it_is_nearly_complete() {
        let mut block = BlockRequests::default();
        for is_expired in [true, false] {
            block.add_request(Request {
                source: Source::Splitter,
                pending: ContentSet::from_range(0..9),
                accepted_count: 9,
                sent_at: Time::ZERO,
                timeout: millis(500),
                progressed_at: None,
                is_probe: false,
                is_expired,
            });
        }
        let received_at = Some(Time::ZERO + millis(100));
        for (range, expected) in [(0..6, None), (6..7, received_at)] {
            block.resolve_contents(Source::Splitter, ContentSet::from_range(range), received_at);
            assert_eq!(block.find_nearly_complete_reply(Source::Splitter), expected);
        }
    }
}

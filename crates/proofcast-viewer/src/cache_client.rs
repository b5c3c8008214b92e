//! Turns fetches into HTTP requests and responses into contents: paths, retry aliases and byte ranges.
//! It also decides when to fetch the live document.

use std::time::Duration;

use bytes::Bytes;
use litemap::LiteMap;
use proofcast_proto::cache::{BlockFetch, CachePath};
use proofcast_proto::{Backoff, BlockId, Content, Epoch, StreamId, Time, VerifiedManifest, millis};
use rand::Rng;

use crate::api::{FetchId, ViewerEvent};

/// The interval between requests for the live document while no blocks arrive, as after a takeover.
const STALLED_POLL_INTERVAL: Duration = millis(400);

/// The same while they do. It bounds how late a viewer without a session learns that the match has ended.
const POLL_INTERVAL: Duration = millis(2_000);

/// After this long without a block, the viewer accepts the live document of any lineage.
const LINEAGE_TIMEOUT: Duration = millis(3_000);

/// Until this long after its last block, a viewer may be in a takeover or a move, and does not back off.
const RECOVERY_DURATION: Duration = millis(6_000);

/// A request can wait for seconds at a paused origin, so a stalled viewer sends further ones meanwhile.
const MAX_LIVE_REQUEST_COUNT: usize = 4;

/// Exceeds the blocks of one play deadline at the highest stream rate.
const MAX_TRACKED_BLOCK_COUNT: usize = 128;

/// The aliases of a live document in one second; exceeds the polls of one viewer in that time.
const LIVE_ALIAS_COUNT: u32 = 4;

pub(crate) struct CacheClient {
    stream: StreamId,
    requests: LiteMap<FetchId, Request>,
    request_count: u64,
    blocks: LiteMap<BlockId, BlockRecord>,
    /// Set after a failed request for the live document of the own lineage, and for that of any.
    live_retry_tokens: [Option<u32>; 2],
    last_live_request: Option<(Time, CachePath)>,
    live_backoff: Backoff,
    /// A member's session decides when to leave a lineage, and needs an early document of any for that.
    has_session: bool,
    block_received_at: Option<Time>,
}

/// A response that has been matched to its request.
#[derive(Debug, PartialEq)]
pub(crate) enum CacheResponse {
    /// The unverified contents, or `None` after a failure.
    Block(BlockFetch, Option<Vec<Content>>),
    LiveDocument(CachePath, Bytes),
}

enum Request {
    Block {
        fetch: BlockFetch,
        is_encrypted: bool,
    },
    LiveDocument(CachePath),
}

#[derive(Default)]
struct BlockRecord {
    failure_count: u32,
    /// Bytes of the manifest's signature, which nobody knew before the block was sealed.
    signature_bits: Option<u32>,
}

impl CacheClient {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            requests: LiteMap::new(),
            request_count: 0,
            blocks: LiteMap::new(),
            live_retry_tokens: [None; 2],
            last_live_request: None,
            live_backoff: Backoff::new(STALLED_POLL_INTERVAL, POLL_INTERVAL),

            has_session: false,
            block_received_at: None,
        }
    }

    /// Continues with the rendition `stream`, and ignores the responses to earlier requests.
    pub fn enter_rendition(&mut self, stream: StreamId) {
        *self = Self {
            request_count: self.request_count,
            ..Self::new(stream)
        };
    }

    pub fn set_has_session(&mut self, has_session: bool) {
        self.has_session = has_session;
    }

    /// Makes the next request for `block` use a new alias.
    pub fn record_failure(&mut self, block: BlockId) {
        self.record_mut(block).failure_count += 1;
    }

    pub fn create_block_request(&mut self, fetch: BlockFetch, is_encrypted: bool) -> ViewerEvent {
        // Under the same path, the cache would queue a repetition behind the fetch that has stalled.
        if (self.requests.values()).any(
            |request| matches!(request, Request::Block { fetch: other, .. } if *other == fetch),
        ) {
            self.record_failure(fetch.block);
        }
        let retry_token = self.select_retry_token(fetch.block);
        ViewerEvent::Fetch {
            path: CachePath::Block(fetch.block).to_retry_path(self.stream, retry_token),
            range: fetch.get_byte_range(is_encrypted),
            request: self.insert_request(Request::Block {
                fetch,
                is_encrypted,
            }),
        }
    }

    /// Returns the request for the live document that a viewer of `lineage` without a session needs now.
    pub fn poll_live_request(&mut self, now: Time, lineage: Option<Epoch>) -> Option<ViewerEvent> {
        let has_block_within = |duration| {
            self.block_received_at
                .is_some_and(|time| now - time < duration)
        };
        let is_stalled = !has_block_within(STALLED_POLL_INTERVAL);
        let interval = match is_stalled {
            true => STALLED_POLL_INTERVAL,
            false => POLL_INTERVAL,
        };
        let (requested_at, last_path) = self.last_live_request.unzip();
        // A member's request from before its silence has no effect on the order.
        let last_path =
            last_path.filter(|_| !self.has_session || requested_at > Some(now - POLL_INTERVAL));
        // The two documents alternate, because there may be no other lineage.
        let needs_other_lineage = ((self.has_session && is_stalled)
            || !has_block_within(LINEAGE_TIMEOUT))
            && last_path != Some(CachePath::Live);
        let outstanding =
            Vec::from_iter(self.requests.values().filter_map(|request| match request {
                Request::LiveDocument(path) => Some(*path),
                Request::Block { .. } => None,
            }));
        let path = lineage
            .filter(|_| !needs_other_lineage || outstanding.contains(&CachePath::Live))
            .map_or(CachePath::Live, CachePath::LiveOfLineage);
        let max_count = match is_stalled && lineage.is_some() {
            true => MAX_LIVE_REQUEST_COUNT,
            false => 1,
        };
        let is_backing_off =
            !self.live_backoff.is_ready(now) && !has_block_within(RECOVERY_DURATION);
        if outstanding.len() >= max_count || requested_at > Some(now - interval) || is_backing_off {
            return None;
        }
        self.last_live_request = Some((now, path));
        let retry_token = self.live_retry_tokens[usize::from(path == CachePath::Live)];
        Some(ViewerEvent::Fetch {
            path: path.to_retry_path(self.stream, retry_token),
            range: None,
            request: self.insert_request(Request::LiveDocument(path)),
        })
    }

    /// Returns `None` if `request` is not outstanding, or was a failed one for the live document.
    pub fn handle_response(
        &mut self,
        now: Time,
        request: FetchId,
        body: Option<Bytes>,
        unix_time_s: u64,
        random: &mut impl Rng,
    ) -> Option<CacheResponse> {
        match self.requests.remove(&request)? {
            Request::Block {
                fetch,
                is_encrypted,
            } => {
                let contents = body
                    .and_then(|body| fetch.decode_response(self.stream, &body, is_encrypted).ok());
                if contents.is_none() {
                    self.record_failure(fetch.block);
                }
                Some(CacheResponse::Block(fetch, contents))
            }
            Request::LiveDocument(path) => {
                let retry_token = &mut self.live_retry_tokens[usize::from(path == CachePath::Live)];
                let index = retry_token.map_or(0, |token| token.wrapping_add(1) % LIVE_ALIAS_COUNT);
                let token = (unix_time_s as u32).wrapping_mul(LIVE_ALIAS_COUNT) + index;
                *retry_token = body.is_none().then_some(token);
                match body {
                    Some(_) => self.live_backoff.reset(),
                    None => _ = self.live_backoff.record_failure(now, random),
                }
                Some(CacheResponse::LiveDocument(path, body?))
            }
        }
    }

    /// Notes a manifest from any source.
    pub fn record_manifest(&mut self, now: Time, manifest: &VerifiedManifest) {
        self.block_received_at = Some(now);
        let bits = manifest
            .as_bytes()
            .last_chunk()
            .copied()
            .map(u32::from_be_bytes);
        self.record_mut(manifest.header().block).signature_bits = bits;
    }

    /// Forgets the blocks of a stream that the viewer has discarded, and ignores their responses.
    pub fn discard_blocks(&mut self) {
        self.requests.clear();
        self.blocks.clear();
        self.block_received_at = None;
    }

    /// Viewers in the same state select the same token, so the cache still merges their requests.
    /// It depends on the nearest manifest, so nobody can have an error stored for it long in advance.
    fn select_retry_token(&self, block: BlockId) -> Option<u32> {
        let failure_count = self.blocks.get(&block)?.failure_count;
        let mut records = (self.blocks.iter().rev()).filter(|(id, _)| **id <= block);
        let bits = records.find_map(|(_, record)| record.signature_bits);
        (failure_count > 0).then(|| bits.unwrap_or(0).wrapping_add(failure_count))
    }

    fn record_mut(&mut self, block: BlockId) -> &mut BlockRecord {
        if self.blocks.len() > MAX_TRACKED_BLOCK_COUNT
            && let Some((&oldest, _)) = self.blocks.first()
        {
            self.blocks.remove(&oldest);
        }
        self.blocks.entry(block).or_default()
    }

    fn insert_request(&mut self, request: Request) -> FetchId {
        let id = FetchId(self.request_count);
        self.request_count += 1;
        self.requests.insert(id, request);
        id
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::PublicKey;
    use proofcast_proto::cache::BlockObject;

    use super::*;
    use crate::test_support::*;

    fn send_request(
        client: &mut CacheClient,
        fetch: &BlockFetch,
    ) -> (FetchId, String, Option<std::ops::Range<usize>>) {
        match client.create_block_request(fetch.clone(), true) {
            ViewerEvent::Fetch {
                request,
                path,
                range,
            } => (request, path, range),
            event => panic!("expected a fetch, got {event:?}"),
        }
    }

    #[test]
    fn range_of_an_encrypted_block_yields_its_chunks() {
        let block = encrypt_block(&create_block(300, 0));
        let body = BlockObject::encode(&create_epoch_start(1).certificate, &block);
        let mut client = CacheClient::new(get_stream());
        let fetch = BlockFetch {
            block: block.header.block,
            chunks: Some(3..5),
        };
        let (request, _, range) = send_request(&mut client, &fetch);
        assert_eq!(
            client.handle_response(
                Time::ZERO,
                request,
                Some(body.slice(range.unwrap())),
                0,
                &mut create_random(0)
            ),
            Some(CacheResponse::Block(
                fetch,
                Some(block.chunks[3..5].to_vec())
            ))
        );
    }

    #[test]
    fn retries_use_new_paths_that_viewers_share_and_that_depend_on_the_manifest() {
        let list_paths = |sealed_at_ms| {
            let mut client = CacheClient::new(get_stream());
            client.record_manifest(Time::ZERO, &verify_manifest(&create_block(4, sealed_at_ms)));
            [(); 3].map(|()| {
                let fetch = BlockFetch::for_whole_block(get_block_id(5));
                let (request, path, _) = send_request(&mut client, &fetch);
                client.handle_response(Time::ZERO, request, None, 0, &mut create_random(0));
                path
            })
        };
        let paths = list_paths(0);
        assert_eq!(paths, list_paths(0));
        assert!(paths[0] != paths[1] && paths[1] != paths[2] && paths[1] != list_paths(1)[1]);
    }

    #[test]
    fn unanswered_live_request_delays_no_further_poll() {
        let mut client = CacheClient::new(get_stream());
        client.record_manifest(Time::ZERO, &verify_manifest(&create_block(0, 0)));
        let request_times_ms = (400..3_000).step_by(100).filter(|time_ms| {
            client
                .poll_live_request(get_time(*time_ms), Some(Epoch(1)))
                .is_some()
        });
        assert_eq!(Vec::from_iter(request_times_ms), [400, 800, 1_200, 1_600]);
    }

    #[test]
    fn waiting_viewers_back_off_from_a_failing_cache_at_different_times() {
        let [first, second] = [1, 2].map(|seed| {
            let (mut client, mut random) = (CacheClient::new(get_stream()), create_random(seed));
            Vec::from_iter((0..60_000).step_by(10).filter(|time_ms| {
                let now = get_time(*time_ms);
                let event = client.poll_live_request(now, None);
                if let Some(ViewerEvent::Fetch { request, .. }) = event {
                    client.handle_response(now, request, None, 0, &mut random);
                }
                event.is_some()
            }))
        });
        assert!(first[1] <= 610 && first != second);
        assert!((first[3..].windows(2)).all(|pair| (2_000..=3_010).contains(&(pair[1] - pair[0]))));
    }

    #[test]
    fn stall_shortens_the_poll_interval_and_then_abandons_the_lineage() {
        let (mut client, mut polls) = (
            CacheClient::new(StreamId::from_root_key(PublicKey([1; 32]))),
            Vec::new(),
        );
        for time_ms in (0..6_000).step_by(100) {
            let now = Time::ZERO + millis(time_ms);
            if let Some(ViewerEvent::Fetch { request, path, .. }) =
                client.poll_live_request(now, Some(Epoch(7)))
            {
                assert_eq!(client.poll_live_request(now + POLL_INTERVAL, None), None);
                client.handle_response(now, request, None, 0, &mut create_random(0));
                polls.push((time_ms, path.contains("/any")));
            }
            if time_ms <= 2_500 {
                client.record_manifest(now, &verify_manifest(&create_block(0, 0)));
            }
        }
        assert_eq!(
            polls[..4],
            [(0, true), (2_000, false), (2_900, false), (3_300, false)]
        );
        assert_eq!(polls[8..], [(5_300, false), (5_700, true)]);
    }
}

//! Chooses the requests for one block. It changes no state.

use rand::Rng;

use proofcast_proto::{BlockId, ContentSet, MAX_BLOCK_CHUNKS, create_mask, iterate_mask};

use super::demand::{Demand, RequestView};
use super::policy::Policy;
use super::request_budget::RESERVED_REQUEST_COUNT;
use super::request_table::{BlockRequests, Request, RequestTable};
use super::sources::{CHUNKS_PER_REQUEST, SMALL_REQUEST_SIZE, SOURCE_DELAY, Source, SourceTable};
use crate::quota::Quota;

/// As many as a browser runs in parallel over HTTP/1.1. A viewer that takes every block from the cache has twice
/// as many, because one connection carries under a sixth of the stream on a mobile link.
const MAX_FETCH_COUNT: usize = 6;

/// A range includes up to this many held chunks in a row, because another request would cost more.
const MAX_RANGE_GAP: usize = 2;

/// The contents that may be outstanding on one connection. The splitter closes it when 256 KiB are queued.
const MAX_CONNECTION_BACKLOG: usize = 180;

/// The state that the choice depends on.
pub(super) struct Selector<'a> {
    pub view: &'a RequestView<'a>,
    pub sources: &'a SourceTable,
    pub requests: &'a RequestTable,
    pub has_cache: bool,
    /// How many more requests the splitter may be sent now.
    pub splitter_request_count: usize,
    /// Whether one of them may be of those that cost credit.
    pub has_credit: bool,
}

pub(super) struct Selection {
    /// Each with whether it is a probe.
    pub requests: Vec<(Source, ContentSet, bool)>,
    /// The chunks that `requests` add to those in flight.
    pub chunk_count: usize,
    /// Whether the block needs more than the known sources offer.
    pub lacks_sources: bool,
}

struct Candidate {
    source: Source,
    offer: ContentSet,
    max_chunk_count: usize,
    /// The chunks that it has been asked for and may still deliver.
    in_flight_count: usize,
    is_probe: bool,
    /// The lower, the sooner the source is asked: its tier, and its cost in seconds.
    order: (u8, f64),
}

impl Selector<'_> {
    /// Asks the cheapest sources until the block is covered, or `window` more chunks are in flight.
    pub fn select_requests(
        &self,
        demand: &Demand,
        policy: Policy,
        window: usize,
        random: &mut impl Rng,
    ) -> Selection {
        let open_requests = self
            .requests
            .get_block(demand.id)
            .into_iter()
            .flat_map(|block| block.list_open_requests());
        // The last resort leaves no time to wait out the timeout of a neighbor that is overdue.
        let overdue_before = self.view.stream.now - (self.view.get_round_trip() + SOURCE_DELAY * 2);
        let is_overdue = |request: &Request| {
            (policy.repeats_fetches && request.source == Source::Cache)
                || (policy.prefers_fallback
                    && request.source.is_neighbor()
                    && request.sent_at < overdue_before)
        };
        let awaited = (open_requests.filter(|request| !request.is_probe && !is_overdue(request)))
            .map(|request| (request.pending & demand.contents) - demand.expected);
        let mut pending: ContentSet = awaited.clone().collect();
        let mut in_flight_count: usize = awaited.map(ContentSet::chunk_count).sum();
        let missing_count = demand.count_missing_chunks();
        let target_count = missing_count * (1 + usize::from(policy.adds_redundancy));
        // The last chunks of a late block complete it, so they do not wait for the window.
        let window = if policy.adds_redundancy {
            target_count
        } else if policy.relies_on_cache {
            window.max(target_count)
        } else {
            window
        };
        let previous_count = in_flight_count;
        // A nearly full window would cause many tiny requests.
        let max_count = previous_count
            + if window < SMALL_REQUEST_SIZE.min(target_count.saturating_sub(previous_count)) {
                0
            } else {
                window
            };
        let is_covered = |pending: ContentSet, in_flight_count, target_count: usize| {
            (demand.expected | pending).has_manifest()
                && in_flight_count >= target_count.min(max_count)
        };

        let mut candidates = Vec::new();
        if !is_covered(pending, in_flight_count, target_count) {
            candidates = self.list_candidates(demand, policy, random);
            candidates.sort_by(|left, right| {
                left.order
                    .partial_cmp(&right.order)
                    .expect("a cost is finite")
            });
        }
        let (mut requests, mut manifest_count) =
            (Vec::new(), usize::from(pending.has_manifest()) * 2);
        let mut splitter_request_count = self.splitter_request_count;
        let max_fetch_count = MAX_FETCH_COUNT * (1 + usize::from(policy.relies_on_cache));
        for candidate in candidates {
            let (mut offer, mut source_count) = (candidate.offer, candidate.in_flight_count);
            if candidate.is_probe {
                requests.push((candidate.source, offer.iter().take(1).collect(), true));
                continue;
            }
            while !is_covered(pending, in_flight_count, target_count) {
                let mut count = target_count
                    .min(max_count)
                    .saturating_sub(in_flight_count)
                    .min(candidate.max_chunk_count)
                    // The redundant chunks come from another source.
                    .min(missing_count.saturating_sub(source_count));
                // The last requests of the budget are not divided, by the window or among connections.
                if candidate.source.is_splitter()
                    && splitter_request_count <= RESERVED_REQUEST_COUNT
                {
                    let is_window_full = count == 0 && in_flight_count < missing_count;
                    if splitter_request_count == 0 || is_window_full {
                        break;
                    }
                    count = count.max(missing_count.saturating_sub(in_flight_count));
                }
                // A chunk is requested twice only if the block has no other to offer.
                let is_exhausted =
                    in_flight_count >= missing_count && (offer - pending).chunk_count() == 0;
                let chunk_mask = if is_exhausted { offer } else { offer - pending }.chunk_mask();
                let max_offset = match self.view.playout.is_searching_keyframe() {
                    true => 0,
                    false => demand.data_count,
                };
                let contents = match candidate.source {
                    Source::Cache if self.count_fetches(demand, &requests) >= max_fetch_count => {
                        break;
                    }
                    Source::Cache if offer.has_manifest() && max_count == previous_count => break,
                    Source::Cache if offer.has_manifest() => ContentSet::ALL,
                    Source::Cache if count == 0 => break,
                    Source::Cache if policy.relies_on_cache && source_count == 0 => {
                        select_range(chunk_mask, missing_count, MAX_BLOCK_CHUNKS)
                    }
                    Source::Cache => select_range(chunk_mask, count, MAX_RANGE_GAP),
                    // Nothing of a block is usable without the manifest, so two sources may send it.
                    _ if manifest_count < 2 => {
                        select_chunks(chunk_mask, demand.data_count, max_offset, count, random)
                            | (offer & ContentSet::MANIFEST)
                    }
                    _ => select_chunks(chunk_mask, demand.data_count, max_offset, count, random),
                };
                if contents.is_empty() {
                    break;
                }
                // A cache that has stopped answering is still asked, but no other source waits for it.
                let is_probe = candidate.source == Source::Cache
                    && policy.uses_splitter
                    && !self.sources.is_reliable(Source::Cache);
                requests.push((candidate.source, contents, is_probe));
                splitter_request_count -= usize::from(candidate.source.is_splitter());
                manifest_count += usize::from(contents.has_manifest())
                    * if candidate.source.is_neighbor() { 1 } else { 2 };
                in_flight_count += contents.chunk_count();
                pending |= contents;
                offer -= contents;
                source_count += contents.chunk_count();
                if matches!(
                    candidate.source,
                    Source::Neighbor(_) | Source::Connection(_)
                ) {
                    break;
                }
            }
        }
        Selection {
            requests,
            chunk_count: in_flight_count
                .min(target_count)
                .saturating_sub(previous_count),
            lacks_sources: !is_covered(pending, in_flight_count, missing_count),
        }
    }

    fn list_candidates(
        &self,
        demand: &Demand,
        policy: Policy,
        random: &mut impl Rng,
    ) -> Vec<Candidate> {
        let (view, block) = (self.view, self.requests.get_block(demand.id));
        let (now, round_trip) = (view.stream.now, view.get_round_trip());
        let data = ContentSet::from_block(demand.data_count);
        let mut candidates = Vec::new();
        let mut add_candidate =
            |source, offer: ContentSet, max_chunk_count, tier: u8, cost_factor: f64| {
                // A second request for a chunk is only worth its bytes at another source.
                let requested: ContentSet = (block
                    .into_iter()
                    .flat_map(|block| block.list_open_requests()))
                .filter(|request| request.source == source)
                .map(|request| request.pending)
                .collect();
                let offer = (offer & demand.contents) - demand.expected - requested;
                if offer.is_empty()
                    || block.and_then(|block| block.get_retry_time(source)) > Some(now)
                {
                    return;
                }
                let record = self.sources.get_record(source);
                // The cache or the splitter goes last once it has failed this block.
                let has_failed = !source.is_neighbor()
                    && block.is_some_and(|block| block.get_retry_time(source).is_some());
                let tier = tier + if has_failed { 4 } else { 0 };
                // The splitter is the last resort, so only its budget limits it.
                let is_probe = !record.is_reliable() && source.is_neighbor();
                if !is_probe || (demand.is_sealed && record.is_probe_due(now)) {
                    // The random factor spreads the load over similar sources.
                    let cost = record.compute_cost(round_trip)
                        * cost_factor
                        * random.random_range(1.0..2.0);
                    candidates.push(Candidate {
                        source,
                        offer,
                        max_chunk_count,
                        in_flight_count: (requested - demand.expected).chunk_count(),
                        is_probe,
                        order: (tier, cost),
                    });
                }
            };

        let availability = view.availability.get_block(demand.id);
        let neighbor_tier = match policy.distrusts_neighbors {
            true => u8::MAX,
            false => 3 * u8::from(policy.prefers_fallback),
        };
        for (slot, quotas) in (view.stream.peers.list_suppliers()).filter(|_| !view.is_tunneled()) {
            let source = Source::Neighbor(slot);
            let announced = availability.map_or(ContentSet::EMPTY, |block| block.get_offer(slot))
                - demand.expected;
            // A neighbor that has refused announces what it gets, so it is not asked blindly again soon.
            let is_presumed = policy.presumes_holdings
                && !self.sources.get_record(source).is_refusing()
                && block.and_then(|block| block.get_retry_time(source))
                    < Some(now - (round_trip + SOURCE_DELAY) * 2);
            if (announced.is_empty() && !is_presumed)
                || block.is_some_and(|block| {
                    block
                        .list_open_requests()
                        .any(|request| request.source == source)
                })
            {
                continue;
            }
            let quota = Quota {
                percent: quotas.download_percent,
                stream_content_count: view.blocks.content_count(),
            };
            let available_count = self
                .sources
                .get_record(source)
                .quota_usage()
                .count_requestable(quota);
            if available_count >= SMALL_REQUEST_SIZE {
                let offer = if is_presumed {
                    announced | data
                } else {
                    announced
                };
                let cost_factor = if announced.is_empty() { 2.0 } else { 1.0 };
                add_candidate(
                    source,
                    offer,
                    CHUNKS_PER_REQUEST.min(available_count),
                    neighbor_tier,
                    cost_factor,
                );
            }
        }

        let cache = self.sources.get_record(Source::Cache);
        if self.has_cache && policy.uses_cache {
            // Datagrams need no acknowledgments and no slow start, so they precede a fetch that may come too late.
            let is_slow = !policy.relies_on_cache
                && !view.is_tunneled()
                && policy.uses_splitter
                && cache.get_mean_response_time() > Some((demand.deadline - now) / 2);
            add_candidate(
                Source::Cache,
                data,
                cache.fetch_size(),
                if is_slow { 4 } else { 1 },
                1.0,
            );
        }
        if let Some(path) = view.path.filter(|_| policy.uses_splitter) {
            // A few datagrams are faster and cheaper than a new HTTPS connection, unless they would share a gateway's with the turns.
            let is_small = demand.expected.has_manifest()
                && demand.count_missing_chunks() <= CHUNKS_PER_REQUEST;
            let uses_tcp = path.is_tunneled || (self.has_cache && view.stream.peers.has_channels());
            let tier = if is_small && !uses_tcp { 0 } else { 2 };
            if self.selects_udp(demand) {
                if path.is_address_proven && self.has_credit {
                    add_candidate(Source::Splitter, data, MAX_BLOCK_CHUNKS, tier, 1.0);
                }
            } else if self.has_credit || !(path.is_refused || self.has_cache) {
                let sent_after = now - view.stream.delivery.play_deadline();
                let is_repetition = block.is_some_and(BlockRequests::has_expired_tcp_request);
                for source in view.connections.iter().copied().map(Source::Connection) {
                    // TCP still delivers an expired request, ahead of any later one.
                    let queued = self.requests.list_incomplete_requests(source, sent_after);
                    let backlog: usize = queued.clone().map(|request| request.pending.len()).sum();
                    // If all connections are late the link is full, and repetitions would keep it so.
                    let is_late = queued.clone().any(|request| request.is_expired);
                    if backlog + data.len() <= MAX_CONNECTION_BACKLOG && !(is_repetition && is_late)
                    {
                        let chunk_count = match path.is_refused {
                            true => MAX_BLOCK_CHUNKS,
                            false => MAX_BLOCK_CHUNKS / view.connections.len(),
                        };
                        add_candidate(source, data, chunk_count, tier, (1 + queued.count()) as f64);
                    }
                }
            }
        }
        candidates
    }

    /// Returns whether the splitter is asked for `demand` by UDP. A viewer that has reliable connections as well
    /// uses it only for a first request, and only now and then while it is unreliable.
    fn selects_udp(&self, demand: &Demand) -> bool {
        let record = self.sources.get_record(Source::Splitter);
        let has_failed = (self.requests.get_block(demand.id))
            .is_some_and(|block| block.get_retry_time(Source::Splitter).is_some());
        let is_usable =
            !has_failed && (record.is_reliable() || record.is_probe_due(self.view.stream.now));
        let has_alternative = (self.view.connections.iter())
            .any(|connection| self.sources.is_reliable(Source::Connection(*connection)));
        !self.view.is_tunneled() && (is_usable || !has_alternative)
    }

    /// Counts the fetches that precede one more for `demand`, so later blocks never delay a live one.
    /// Nor do those of an earlier epoch, which can wait for seconds at an origin that has failed.
    /// One that has expired still takes its share of the link, unless the cache has stopped answering.
    fn count_fetches(&self, demand: &Demand, selected: &[(Source, ContentSet, bool)]) -> usize {
        let (epoch, cache) = (demand.id.epoch(), self.sources.get_record(Source::Cache));
        let last = match demand.is_backlog {
            true => BlockId::new(epoch, BlockId::MAX_SEQUENCE),
            false => demand.id,
        };
        let running = (self.requests.list_fetches(BlockId::new(epoch, 0)..=last))
            .filter(|fetch| !fetch.is_expired || cache.has_delivered_since(fetch.sent_at));
        running.count()
            + (selected.iter())
                .filter(|(source, ..)| *source == Source::Cache)
                .count()
    }
}

/// Returns up to `count` chunks of `chunk_mask`. Data precedes parity, because it plays without
/// decoding. The start is random up to `max_offset`, so that viewers who lack the same chunks get different ones to pass on.
fn select_chunks(
    chunk_mask: u64,
    data_count: usize,
    max_offset: usize,
    count: usize,
    random: &mut impl Rng,
) -> ContentSet {
    let (data_mask, skipped_mask) = (
        chunk_mask & create_mask(data_count),
        create_mask(random.random_range(0..=max_offset)),
    );
    let masks = [
        data_mask & !skipped_mask,
        data_mask & skipped_mask,
        chunk_mask & !data_mask,
    ];
    masks
        .into_iter()
        .flat_map(iterate_mask)
        .take(count)
        .map(Some)
        .collect()
}

/// Returns the first range that covers up to `count` chunks of `chunk_mask`, and up to `max_gap` others in a row.
fn select_range(chunk_mask: u64, count: usize, max_gap: usize) -> ContentSet {
    let start = chunk_mask.trailing_zeros() as usize;
    let end = (iterate_mask(chunk_mask).take(count)).fold(start, |end, index| {
        if index <= end + max_gap {
            index + 1
        } else {
            end
        }
    });
    ContentSet::from_range(start..end)
}

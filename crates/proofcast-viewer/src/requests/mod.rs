//! The only code that asks for media: a viewer requests what the bursts will not bring.
//!
//! It asks its neighbors while there is time, and then the cache or the splitter. One window covers
//! all sources, so lateness never makes it request more than its downlink carries.

mod backlog_bursts;
mod burst_delay;
mod cache_reliance;
mod connection_policy;
mod demand;
mod downlink;
mod policy;
mod push_lag;
mod request_budget;
mod request_table;
mod selection;
mod sources;
mod splitter_preference;
mod standing_request;
mod supplier_reporter;

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use proofcast_proto::cache::BlockFetch;
use proofcast_proto::wire::{BlockSignal, DeliveryMode};
use proofcast_proto::{Backoff, BlockId, ContentSet, Slot, Time, millis};

use crate::block_buffer::{Block, BlockBuffer};
use crate::messages::Recipient;
use crate::peers::PeerTable;
use crate::quota::Quota;
use crate::stream_view::StreamView;

use cache_reliance::CacheReliance;
use connection_policy::ConnectionPolicy;
use demand::Demand;
pub(crate) use demand::RequestView;
use downlink::DownlinkEstimator;
use policy::{Policy, PolicySelector, is_late};
use request_budget::RequestBudget;
use request_table::{Request, RequestTable};
use selection::Selector;
use sources::{CHUNKS_PER_REQUEST, SOURCE_DELAY, SourceTable};
pub(crate) use sources::{SMALL_REQUEST_SIZE, Source};
use standing_request::StandingRequest;
use supplier_reporter::SupplierReporter;

/// The queue that the window allows on a full downlink. Home routers hold at least this much.
const TARGET_QUEUE_DELAY: Duration = millis(70);

/// A source that refuses has emptied its send queue, or may have the block, after this time.
const REFUSAL_RETRY_DELAY: Duration = millis(100);

/// A cache that fails every request is asked for each block about twice within the play deadline.
const MAX_CACHE_RETRY_DELAY: Duration = millis(1_200);

/// A block without a known source is asked about this long after its first offer, and then again at
/// this interval. Stripes normally arrive within it.
const POLL_INTERVAL: Duration = millis(150);

/// The neighbors that one such poll goes to.
const POLLED_NEIGHBOR_COUNT: usize = 8;

/// Media connections stay open for this long after the deadline of a block that no fetch was free for.
const CACHE_OVERFLOW_TIMEOUT: Duration = millis(10_000);

/// A reply that misses its timeout by more does not count in favor of keeping its neighbor.
const MAX_USEFUL_DELAY: Duration = millis(500);

/// Decides what to request, when, and from which source.
pub(crate) struct RequestScheduler {
    is_enabled: bool,
    has_cache: bool,
    started_at: Time,
    sources: SourceTable,
    requests: RequestTable,
    downlink: DownlinkEstimator,
    policies: PolicySelector,
    supplier_reporter: SupplierReporter,
    /// As of the last poll.
    has_late_block: bool,
    is_overloaded: bool,
    /// The last poll that found a sample of the downlink's queue to be due.
    sample_due_at: Option<Time>,
    splitter_budget: RequestBudget,
    connection_policy: ConnectionPolicy,
    /// The deadline of the latest block that the cache has failed or delayed.
    cache_failure_deadline: Option<Time>,
    cache_backoff: Backoff,
    standing: StandingRequest,
    /// Whether the cache supplied the stream at the last poll, and neither the team nor the splitter did.
    has_only_cache: bool,
    cache_reliance: CacheReliance,
    request_count: u64,
    failed_request_count: u64,
}

/// A request to carry out.
#[derive(Debug, PartialEq)]
pub(crate) enum OutgoingRequest {
    Signal(Recipient, BlockSignal),
    Fetch(BlockFetch),
}

impl RequestScheduler {
    pub fn new(now: Time, is_enabled: bool, has_cache: bool) -> Self {
        Self {
            is_enabled,
            has_cache,
            started_at: now,
            sources: SourceTable::default(),
            requests: RequestTable::default(),
            downlink: DownlinkEstimator::new(now),
            policies: PolicySelector::new(has_cache),
            supplier_reporter: SupplierReporter::default(),
            has_late_block: false,
            is_overloaded: false,
            sample_due_at: None,
            splitter_budget: RequestBudget::new(now),
            connection_policy: ConnectionPolicy::default(),
            cache_failure_deadline: None,
            cache_backoff: Backoff::new(REFUSAL_RETRY_DELAY, MAX_CACHE_RETRY_DELAY),
            standing: StandingRequest::default(),
            has_only_cache: false,
            cache_reliance: CacheReliance::new(),
            request_count: 0,
            failed_request_count: 0,
        }
    }

    /// Continues `previous` in another rendition, whose blocks are all live. What is known of the downlink
    /// is kept while that is narrow.
    pub fn continue_from(&mut self, now: Time, previous: Self) {
        (self.started_at, self.standing) = (previous.started_at, previous.standing);
        self.standing.schedule_renewal(now);
        self.splitter_budget.grant_backlog_credit();
        if previous.downlink.is_congested(now) {
            self.downlink = previous.downlink;
        }
    }

    pub fn request_count(&self) -> u64 {
        self.request_count
    }

    pub fn failed_request_count(&self) -> u64 {
        self.failed_request_count
    }

    pub fn has_reliable_cache(&self) -> bool {
        self.has_cache && self.sources.is_reliable(Source::Cache)
    }

    /// Returns whether the cache, and not the team, supplies a block that is sealed at `time`.
    pub fn relies_on_cache(&self, time: Time) -> bool {
        self.cache_reliance.covers_time(time)
    }

    /// Returns how many connections to the splitter a viewer without UDP needs.
    pub fn count_media_connections(&self, now: Time) -> usize {
        if self.has_reliable_cache() && self.cache_failure_deadline < Some(now) {
            0
        } else if self.has_cache && !self.connection_policy.has_recent_reply(now) {
            // All who depend on the cache arrive together, and the splitter may serve only some.
            1
        } else {
            self.connection_policy.count_connections(now)
        }
    }

    /// Returns the same for a viewer that has joined with UDP. It first tests the splitter with one
    /// connection, so that an audience does not open six each to a splitter that has failed.
    pub fn count_backup_connections(&self, now: Time, is_udp_silent: bool) -> usize {
        let count = self.count_media_connections(now);
        match is_udp_silent || self.connection_policy.is_udp_throttled(now) {
            true if self.connection_policy.has_recent_reply(now) => count,
            true => count.min(1),
            false => 0,
        }
    }

    pub fn is_reliable(&self, source: Source) -> bool {
        self.sources.is_reliable(source)
    }

    pub fn has_reliable_neighbor(&self, peers: &PeerTable) -> bool {
        (peers.list_suppliers()).any(|(slot, _)| self.sources.is_reliable(Source::Neighbor(slot)))
    }

    /// Returns the neighbors that have stopped answering requests.
    pub fn list_unreliable_neighbors(&self, peers: &PeerTable) -> Vec<Slot> {
        (self.sources.list_unreliable_neighbors())
            .filter(|slot| {
                peers
                    .list_suppliers()
                    .any(|(supplier, _)| supplier == *slot)
            })
            .collect()
    }

    /// Returns the suppliers that the splitter should replace.
    pub fn poll_failed_suppliers(&mut self, view: StreamView) -> Vec<Slot> {
        // A full downlink drops the replies of honest suppliers too.
        match self.downlink.is_congested(view.now) || self.is_overloaded {
            true => Vec::new(),
            false => self.supplier_reporter.poll_report(view, &self.sources),
        }
    }

    /// Returns false while the downlink is too narrow for bursts with their parity.
    pub fn accepts_bursts(&self, now: Time) -> bool {
        self.downlink.accepts_bursts(now)
    }

    /// Returns whether a pong is needed to measure the downlink's queue.
    pub fn needs_queue_sample(&self, now: Time) -> bool {
        self.sample_due_at == Some(now)
    }

    pub fn record_queue_delay(&mut self, now: Time, delay: Duration, blocks: &BlockBuffer) {
        self.connection_policy.record_datagram(now);
        self.downlink
            .record_queue_delay(now, delay, blocks.estimate_content_rate());
    }

    pub fn discard_queue_samples(&mut self) {
        self.downlink.discard_queue_samples();
    }

    /// Discards what is known of the previous teammate in `slot`.
    pub fn remove_neighbor(&mut self, slot: Slot) {
        self.sources
            .retain_sources(|source| source != Source::Neighbor(slot));
    }

    pub fn retain_blocks(&mut self, blocks: &BlockBuffer) {
        self.requests.retain_blocks(|id| blocks.is_in_window(id));
    }

    /// Records the first burst of a content, which arrived `delay` after its block's seal.
    pub fn record_burst_delay(&mut self, now: Time, delay: Duration) {
        self.policies.record_burst(now, delay);
    }

    /// Returns how long after a block's seal its bursts and pushes have usually arrived.
    pub fn get_burst_delay(&self) -> Duration {
        self.policies.get_burst_delay()
    }

    /// Returns whether a pause of the viewer still delays its bursts and pushes.
    pub fn has_push_lag(&self) -> bool {
        !self.policies.get_push_lag().is_zero()
    }

    /// Records genuine `content`, and returns whether it was requested. `sender` is `None` for a burst.
    pub fn record_content(
        &mut self,
        received_at: Time,
        sender: Option<Source>,
        id: BlockId,
        content: ContentSet,
    ) -> bool {
        match sender {
            Some(Source::Splitter) => self.connection_policy.record_datagram(received_at),
            Some(Source::Connection(_)) => self.connection_policy.record_reply(received_at),
            _ => {}
        }
        let request = (sender.zip(self.requests.find_block_mut(id)))
            .and_then(|(sender, block)| block.resolve_contents(sender, content, Some(received_at)));
        self.downlink.record_content(request.is_some());
        if sender == Some(Source::Splitter) && request.is_none() && content.has_manifest() {
            self.record_direct_push(received_at);
        }
        if let Some((request, count)) = request
            && request.source.is_splitter()
            && request.pending.len() + count == request.accepted_count
        {
            self.splitter_budget.record_reply();
        }
        if let Some((request, _)) = request
            && received_at - request.sent_at < request.timeout + MAX_USEFUL_DELAY
        {
            self.sources.record_mut(request.source).record_delivery();
        }
        if let Some((request, _)) = request.filter(|(request, _)| request.pending.is_empty()) {
            self.complete_request(request, received_at - request.sent_at, Duration::MAX);
        }
        request.is_some()
    }

    /// Stops waiting for the neighbor in `slot`, which has sent a forgery for block `id`.
    pub fn record_forgery(&mut self, slot: Slot, id: BlockId) {
        let source = Source::Neighbor(slot);
        self.sources.record_mut(source).record_outcome(0.0);
        if let Some(block) = self.requests.find_block_mut(id) {
            block.exclude_source(source);
        }
    }

    pub fn handle_refusal(
        &mut self,
        view: StreamView,
        blocks: &BlockBuffer,
        sender: Source,
        signal: &BlockSignal,
    ) {
        self.check_refused_push(view.now, sender, signal);
        let Some(block) = self.requests.find_block_mut(signal.block) else {
            return;
        };
        let Some((request, refused_count)) = block.resolve_contents(sender, signal.refused, None)
        else {
            return;
        };
        // A block that is not sealed, or a chunk beyond its end, was requested on an estimate.
        let is_estimate = match sender {
            Source::Neighbor(_) => !blocks.is_sealed(signal.block),
            _ => !signal.held.intersects(signal.refused),
        };
        let is_small = refused_count <= SMALL_REQUEST_SIZE;
        let delay = if is_estimate || sender.is_neighbor() || is_small {
            REFUSAL_RETRY_DELAY
        } else {
            view.delivery.play_deadline() / 2
        };
        block.set_retry_time(sender, view.now + delay);
        self.sources
            .record_mut(request.source)
            .record_refusal(refused_count, is_estimate);
        self.failed_request_count += u64::from(!is_estimate);
        if !is_estimate {
            self.downlink.record_unanswered(refused_count);
        } else if request.source == Source::Splitter && request.accepted_count == 0 {
            self.splitter_budget.refund_credit();
        }
    }

    pub fn finish_fetch(
        &mut self,
        view: StreamView,
        blocks: &BlockBuffer,
        fetch: &BlockFetch,
        content_count: Option<usize>,
        random: &mut impl Rng,
    ) {
        let contents = (fetch.chunks.clone()).map_or(ContentSet::ALL, ContentSet::from_range);
        let Some(block) = self.requests.find_block_mut(fetch.block) else {
            return;
        };
        let Some(request) = block.remove_fetch(contents) else {
            return;
        };

        if let Some(content_count) = content_count {
            self.cache_backoff.reset();
            self.sources
                .record_mut(Source::Cache)
                .record_fetch(view.now);
            (0..content_count).for_each(|_| self.downlink.record_content(true));
            // The origin holds a request until its block is sealed.
            let started_at = blocks
                .get_block(fetch.block)
                .map_or(request.sent_at, Block::sealed_at)
                .max(request.sent_at);
            let deadline_ratio =
                (view.now - started_at).div_duration_f64(view.delivery.play_deadline());
            self.standing.record_fetch(view.now, deadline_ratio);
            return self.complete_request(
                request,
                view.now - started_at,
                view.delivery.play_deadline() / 5,
            );
        }
        let delay = self.cache_backoff.record_failure(view.now, random);
        // Only one block at a time is expected, and a stalled stream resumes with it.
        let delay = match blocks.is_sealed(fetch.block) {
            true => delay,
            false => REFUSAL_RETRY_DELAY.max(delay / 4),
        };
        block.set_retry_time(Source::Cache, view.now + delay);
        if blocks.is_sealed(fetch.block) && !request.is_expired {
            self.sources.record_mut(Source::Cache).record_outcome(0.0);
        }
    }

    /// Expires requests, and returns the new ones.
    pub fn poll_requests(
        &mut self,
        view: &RequestView,
        random: &mut impl Rng,
    ) -> Vec<OutgoingRequest> {
        let (now, mut outgoing) = (view.stream.now, Vec::new());
        if !self.is_enabled {
            return outgoing;
        }

        let stream_rate = view.blocks.estimate_content_rate();
        self.policies.update_delays(view);
        self.expire_requests(view, stream_rate);
        (self.splitter_budget).update_credit(now, view.path.unwrap_or_default());
        // Before the first manifest, the estimate is a default.
        if view.blocks.content_count() > 0 {
            self.connection_policy.record_stream_rate(stream_rate);
        }
        self.is_overloaded = view.is_overloaded() || self.has_push_lag();
        if self.is_overloaded {
            self.sources.excuse_relapses();
        }
        (self.sources).retain_sources(
            |source| !matches!(source, Source::Connection(id) if !view.connections.contains(&id)),
        );

        let has_neighbors = !view.is_tunneled()
            && self.has_reliable_neighbor(view.stream.peers)
            && !self.avoids_neighbors(now);
        self.downlink.update_rates(now, stream_rate);
        let is_congested = self.downlink.is_congested(now);
        // A narrow downlink would take many seconds to catch up on what it missed while joining, with
        // every block close to its deadline.
        let is_narrow = self.downlink.is_narrow(now);
        let demands = view.list_demands(
            self.started_at + view.stream.delivery.play_deadline() * u32::from(is_narrow),
            self.downlink.get_queue_delay(now),
        );
        let mut window = self.compute_window(view, &demands, stream_rate);

        let mut is_stream_stalled = false;
        self.has_late_block = false;
        let is_direct = (view.path)
            .is_some_and(|path| !path.is_tunneled && path.mode == Some(DeliveryMode::Direct));
        let cache = self.sources.get_record(Source::Cache);
        self.has_only_cache = self.has_reliable_cache()
            && cache.has_delivered_since(now - view.stream.delivery.play_deadline() / 2)
            && !has_neighbors
            && !is_direct
            && !self.gets_direct_pushes(now);
        let (mut shortfall_count, mut has_late_shortfall) = (0, false);
        for demand in demands {
            // What is left of the window is for the next live block, unless the downlink has room for both.
            if demand.is_backlog && (is_congested || self.has_late_block) {
                break;
            }
            let mut policy = self.policies.select_policy(
                view,
                &self.sources,
                &self.requests,
                &demand,
                has_neighbors,
                self.downlink.get_queue_delay(now),
            );
            if policy.has_had_time && !self.relies_on_cache(demand.sealed_at) {
                shortfall_count += demand.count_missing_chunks();
                has_late_shortfall |= is_late(view, &demand);
            }
            if self.relies_on_cache(demand.sealed_at)
                || (self.has_only_cache && policy.uses_cache && !demand.is_backlog)
            {
                policy = policy.prefer_cache(view, &demand);
            }
            self.prefer_splitter(view, &demand, has_neighbors, &mut policy);
            if policy.awaits_pushes {
                continue;
            }
            // If a source lacks a block that may not exist, it lacks the later ones too.
            let retry_at = self
                .requests
                .get_block(demand.id)
                .and_then(|block| block.get_last_retry_time());
            if !demand.is_sealed && (is_stream_stalled || retry_at > Some(now)) {
                (
                    policy.presumes_holdings,
                    policy.uses_cache,
                    policy.uses_splitter,
                ) = (false, false, false);
            }
            if demand.is_sealed
                && (self.requests.get_block(demand.id))
                    .is_some_and(|block| block.get_retry_time(Source::Cache).is_some())
            {
                self.cache_failure_deadline =
                    self.cache_failure_deadline.max(Some(demand.deadline));
            }
            // On a long path the parallel fetches carry less than a fast stream, and the splitter adds the rest.
            if self.has_cache
                && policy.uses_splitter
                && demand.is_sealed
                && !demand.is_backlog
                && self.requests.get_block(demand.id).is_none()
            {
                self.cache_failure_deadline = Some(demand.deadline + CACHE_OVERFLOW_TIMEOUT);
            }
            is_stream_stalled |= !demand.is_sealed && retry_at.is_some();
            self.has_late_block |= demand.is_sealed
                && has_neighbors
                && !demand.precedes_bursts
                && is_late(view, &demand);

            let selector = Selector {
                view,
                sources: &self.sources,
                requests: &self.requests,
                has_cache: self.has_cache,
                splitter_request_count: self.splitter_budget.count_available(now),
                has_credit: self.splitter_budget.has_credit(now),
            };
            let selection = selector.select_requests(&demand, policy, window, random);
            let signal = BlockSignal {
                needs_announcement: selection.lacks_sources,
                ..BlockSignal::create_announcement(demand.id, view.blocks.get_held(demand.id))
            };
            for (source, contents, is_probe) in selection.requests {
                if source == Source::Splitter
                    || (source.is_splitter() && (view.is_refused() || self.has_cache))
                {
                    self.splitter_budget.spend_credit(now, random);
                }
                outgoing.push(self.start_request(
                    view,
                    source,
                    BlockSignal {
                        requested: contents,
                        ..signal
                    },
                    is_probe,
                ));
            }
            if selection.lacks_sources && window > 0 && self.poll_neighbors(view, &demand, policy) {
                let neighbors = (view.stream.peers.list_suppliers())
                    .filter(|(slot, _)| self.sources.is_reliable(Source::Neighbor(*slot)));
                let neighbors = neighbors
                    .choose_multiple(random, POLLED_NEIGHBOR_COUNT)
                    .into_iter();
                outgoing.extend(
                    neighbors
                        .map(|(slot, _)| OutgoingRequest::Signal(Recipient::Peer(slot), signal)),
                );
            }
            window = window.saturating_sub(selection.chunk_count);
        }
        if !self.has_reliable_cache() {
            self.cache_reliance.end_period();
        } else if has_late_shortfall && view.may_leave_team() && !is_congested {
            let shortfall = Duration::from_secs_f64(shortfall_count as f64 / stream_rate.max(1.0));
            let fetch_duration = self
                .sources
                .get_record(Source::Cache)
                .get_mean_response_time();
            self.cache_reliance.record_shortfall(
                now,
                shortfall,
                fetch_duration.unwrap_or_default(),
                random,
            );
        }
        if !self.is_overloaded && self.downlink.poll_sample(now, self.has_late_block, random) {
            self.sample_due_at = Some(now);
        }
        outgoing
    }

    /// Returns how many more chunks the downlink can take. A request occupies the window only for as
    /// long as a prompt reply would, so a slow or silent source does not idle the link. On a narrow
    /// downlink a late reply is probably queued, so its request occupies the window until it expires.
    fn compute_window(&self, view: &RequestView, demands: &[Demand], stream_rate: f64) -> usize {
        let (now, duration) = (
            view.stream.now,
            view.get_round_trip() + SOURCE_DELAY + TARGET_QUEUE_DELAY,
        );
        let queue_delay = self.downlink.get_queue_delay(now);
        let sent_after = match self.downlink.is_narrow(now) {
            true => Time::MIN,
            false => now - duration,
        };
        let count_in_flight = |demand: &Demand| -> usize {
            let requests = self
                .requests
                .get_block(demand.id)
                .into_iter()
                .flat_map(|block| block.list_open_requests());
            (requests.filter(|request| request.sent_at > sent_after))
                .map(|request| {
                    (request.pending - demand.expected)
                        .chunk_count()
                        .min(demand.data_count)
                })
                .sum()
        };
        let excess_delay = queue_delay.saturating_sub(TARGET_QUEUE_DELAY);

        let capacity = self
            .downlink
            .count_capacity(
                duration
                    .saturating_sub(excess_delay.mul_f64(0.25))
                    .mul_f64(self.downlink.get_request_factor(now)),
                stream_rate,
            )
            .max(CHUNKS_PER_REQUEST);
        capacity.saturating_sub(demands.iter().map(count_in_flight).sum())
    }

    /// Returns whether to ask neighbors for announcements of `demand` now.
    fn poll_neighbors(&mut self, view: &RequestView, demand: &Demand, policy: Policy) -> bool {
        let now = view.stream.now;
        let offered_at = view
            .availability
            .get_block(demand.id)
            .and_then(|block| block.first_offered_at());
        let known_at = offered_at
            .unwrap_or(demand.sealed_at + POLL_INTERVAL)
            .min(demand.sealed_at + POLL_INTERVAL);
        let is_announced = policy.presumes_holdings
            || (!view.is_subscribed
                && !policy.relies_on_cache
                && (view.path).is_some_and(|path| path.mode == Some(DeliveryMode::Stripes)));
        let is_known = offered_at.is_some() || view.blocks.get_block(demand.id).is_some();
        let polled_at = self
            .requests
            .get_block(demand.id)
            .and_then(|block| block.polled_at());
        let is_due = is_announced
            && is_known
            && !view.lacks_cpu()
            && now - polled_at.unwrap_or(known_at) >= POLL_INTERVAL;
        if is_due {
            self.requests
                .get_or_insert_block(demand.id)
                .record_poll(now);
        }
        is_due
    }

    fn start_request(
        &mut self,
        view: &RequestView,
        source: Source,
        signal: BlockSignal,
        is_probe: bool,
    ) -> OutgoingRequest {
        let (now, contents) = (view.stream.now, signal.requested);
        let quota = match source {
            Source::Neighbor(slot) => view.stream.peers.get_quotas(slot),
            _ => None,
        };
        let quota = quota.map(|quotas| Quota {
            percent: quotas.download_percent,
            stream_content_count: view.blocks.content_count(),
        });
        let record = self.sources.record_mut(source);
        record.record_request(now, quota, contents.len());
        self.requests
            .get_or_insert_block(signal.block)
            .add_request(Request {
                source,
                pending: contents,
                accepted_count: contents.len(),
                sent_at: now,
                timeout: record.get_timeout(view.get_round_trip()),
                is_probe,
                is_expired: false,
                progressed_at: None,
            });
        self.request_count += u64::from(source != Source::Cache);
        if source.is_splitter() {
            self.splitter_budget.record_request(now);
        }
        match source {
            Source::Neighbor(slot) => OutgoingRequest::Signal(Recipient::Peer(slot), signal),
            Source::Splitter => OutgoingRequest::Signal(Recipient::Splitter, signal),
            Source::Connection(connection) => {
                OutgoingRequest::Signal(Recipient::SplitterOn(connection), signal)
            }
            Source::Cache => {
                let start = contents.chunk_mask().trailing_zeros() as usize;
                let chunks =
                    (!contents.has_manifest()).then(|| start..start + contents.chunk_count());
                OutgoingRequest::Fetch(BlockFetch {
                    block: signal.block,
                    chunks,
                })
            }
        }
    }

    fn complete_request(
        &mut self,
        request: Request,
        response_time: Duration,
        max_duration: Duration,
    ) {
        let record = self.sources.record_mut(request.source);
        record.record_response_time(response_time, max_duration);
        // TCP loses nothing, so a late reply on it is still a success.
        if !request.is_expired || request.source.uses_tcp() {
            record.record_outcome(1.0);
        }
    }

    fn expire_requests(&mut self, view: &RequestView, stream_rate: f64) {
        let StreamView { now, delivery, .. } = view.stream;
        // A reply waits as long as the median push.
        let queue_delay = self.downlink.get_queue_delay(now) + self.policies.get_push_lag() / 2;
        let cache = self.sources.get_record(Source::Cache);
        for (id, block) in self.requests.iter_mut() {
            block.retain_connections(view.connections);
            if let Some(selected_at) = view.path.and_then(|path| path.selected_at) {
                block.remove_splitter_requests(selected_at);
            }
            let late_reply_at = block.find_nearly_complete_reply(Source::Splitter);
            let expired = block.expire_requests(|request| {
                let started_at = match view.blocks.get_block(id) {
                    _ if request.source != Source::Cache => request.sent_at,
                    Some(block) if view.blocks.is_sealed(id) => {
                        block.sealed_at().max(request.sent_at)
                    }
                    _ => now,
                };
                // TCP is still delivering, so a second request is worth its bytes only near the deadline.
                let min_timeout = if request.source.uses_tcp() {
                    delivery.play_deadline().mul_f64(0.3)
                } else {
                    Duration::ZERO
                };
                // The reply to a repetition counts for the expired request, because it is the older.
                let progressed_at = request.progressed_at.or(late_reply_at
                    .filter(|&time| request.source == Source::Splitter && time > request.sent_at));
                // A source sends a reply in one run, so what has not followed its other datagrams is lost.
                let timeout_at = match progressed_at.filter(|_| !request.source.uses_tcp()) {
                    Some(progressed_at) => progressed_at + SOURCE_DELAY,
                    None if request.source == Source::Cache
                        && cache.has_delivered_since(started_at) =>
                    {
                        started_at + cache.get_queued_timeout().max(min_timeout)
                    }
                    None => started_at + request.timeout.max(min_timeout),
                };
                let splitter_delay = (view.path.filter(|_| request.source == Source::Splitter))
                    .map_or(Duration::ZERO, |path| path.queue_delay);
                now >= timeout_at + queue_delay + splitter_delay
            });
            for request in expired {
                // Chunks that await their manifest have arrived, and are judged when it does.
                let missing_count = (request.pending
                    - ContentSet::from_chunks(view.verifier.get_pending_mask(id)))
                .len();
                let delivered_ratio = 1.0 - missing_count as f64 / request.accepted_count as f64;
                let is_queued =
                    request.source == Source::Cache && cache.has_delivered_since(request.sent_at);
                if missing_count > 0 && !is_queued {
                    self.sources
                        .record_mut(request.source)
                        .record_outcome(delivered_ratio);
                    self.failed_request_count += 1;
                    let policy = &mut self.connection_policy;
                    match request.source {
                        Source::Connection(_) if !view.is_refused() => {
                            policy.record_connection_timeout(now, request.sent_at)
                        }
                        Source::Splitter
                            if !self.sources.is_reliable(Source::Splitter)
                                && !view.is_refused()
                                && !view.is_overloaded()
                                && !self.downlink.has_surplus(stream_rate) =>
                        {
                            policy.record_udp_loss(
                                now,
                                request.sent_at + view.get_round_trip(),
                                missing_count as f64 / stream_rate,
                            )
                        }
                        _ => {}
                    }
                }
                // A full downlink loses parts of a reply, and a dead source all of it.
                if request.progressed_at.is_none() && !request.source.uses_tcp() {
                    self.downlink.record_unanswered(missing_count);
                    if request.source == Source::Splitter {
                        self.splitter_budget.record_timeout();
                    }
                }
                // A neighbor that fails a block is not asked for it again, whatever its record.
                if delivered_ratio < 0.5 && request.source.is_neighbor() {
                    block.exclude_source(request.source);
                } else if missing_count > 0 && !request.source.is_neighbor() {
                    block.set_retry_time(request.source, now);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;

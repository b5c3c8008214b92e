//! Decides when the splitter precedes the neighbors and the cache, and when it pushes.
//!
//! It answers by UDP in one round trip. That is sooner than a slow cache, and after a switch of renditions
//! sooner than a new connection or a new neighbor.

use proofcast_proto::Time;
use proofcast_proto::wire::{BlockSignal, DeliveryMode, Signal};

use super::RequestScheduler;
use super::demand::{Demand, RequestView};
use super::policy::{FALLBACK_DEADLINE_RATIO, Policy, is_late};
use super::sources::Source;
use crate::messages::PathStatus;
use crate::stream_view::StreamView;

impl RequestScheduler {
    /// Returns the standing request to send now. `is_link_overloaded` lasts until a down-switch.
    pub fn poll_standing_request(
        &mut self,
        view: StreamView,
        path: PathStatus,
        is_link_overloaded: bool,
    ) -> Option<Signal> {
        // A tab's path to the splitter is TCP too.
        let has_udp = path.is_address_proven && !path.is_tunneled && !view.peers.has_channels();
        let has_neighbors = self.has_reliable_neighbor(view.peers);
        if self.downlink.is_congested(view.now) {
            self.standing.extend_timeout(view.now);
        }
        let is_fed = self.has_only_cache || self.standing.is_served(view.now);
        let is_paused = is_link_overloaded && is_fed && has_udp;
        (self.standing).set_paused(view.now, is_paused, path.round_trip);
        (has_udp && self.standing.poll_renewal(view.now, has_neighbors))
            .then_some(Signal::StandingRequest { is_paused })
    }

    /// Returns whether the splitter supplies every block, as it does in a small team.
    pub fn gets_direct_pushes(&self, now: Time) -> bool {
        self.standing.is_served(now)
    }

    /// Returns the mean time of a fetch as a part of the play deadline, while the cache supplies the stream.
    pub fn get_fetch_ratio(&self) -> Option<f64> {
        self.has_only_cache.then(|| self.standing.fetch_ratio())
    }

    /// Returns whether pushes of neighbors would only repeat the blocks of the cache, on a link that is full.
    pub fn is_cache_impeded(&self, now: Time) -> bool {
        (self.has_only_cache && self.downlink.is_narrow(now)) || self.avoids_neighbors(now)
    }

    /// Returns whether the viewer has recently lacked suppliers. New ones can be hostile, and a slow cache
    /// leaves it no time to find that out.
    pub(super) fn avoids_neighbors(&self, now: Time) -> bool {
        self.standing.is_cache_slow(now)
            && self.standing.is_isolated(now)
            && self.has_reliable_cache()
    }

    /// The splitter refuses a block unasked when its pushes end, which is sooner than their timeout.
    pub(super) fn check_refused_push(&mut self, now: Time, sender: Source, signal: &BlockSignal) {
        let mut requests = (self.requests.get_block(signal.block).into_iter())
            .flat_map(|block| block.list_open_requests());
        if sender == Source::Splitter
            && (signal.refused & signal.held).has_manifest()
            && !requests.any(|request| request.source == sender)
        {
            self.standing.record_refusal(now);
        }
    }

    /// Records a manifest that the splitter has sent unasked.
    pub(super) fn record_direct_push(&mut self, now: Time) {
        self.standing.record_push(now);
        // A push is a served request, so it earns the credit for its repair.
        if self.standing.is_served(now) {
            self.splitter_budget.record_reply();
        }
    }

    pub(super) fn prefer_splitter(
        &self,
        view: &RequestView,
        demand: &Demand,
        has_neighbors: bool,
        policy: &mut Policy,
    ) {
        let Some(path) = view
            .path
            .filter(|path| !path.is_tunneled && !view.stream.peers.has_channels())
        else {
            return;
        };
        let StreamView { now, delivery, .. } = view.stream;
        let is_switching =
            view.playout.follows_switch() && demand.precedes_bursts && demand.is_sealed;
        let is_served = self.standing.is_served(now);
        let is_pulled = is_served && self.standing.is_pulled(demand.sealed_at);
        if is_pulled {
            (policy.uses_splitter, policy.uses_cache) = (now >= demand.sealed_at, true);
        } else if is_served && !demand.precedes_bursts {
            // Pushes arrive in order, so until a later one has, the rest of this block may be in a queue.
            let is_overtaken = (view.blocks.get_newest_manifest())
                .is_some_and(|manifest| manifest.header().block > demand.id);
            policy.awaits_pushes |= !is_overtaken && !is_late(view, demand);
        }
        // TCP can wait for a retransmission timeout while the link is idle.
        policy.repeats_fetches = (self.has_only_cache || is_served)
            && demand.deadline - now
                < delivery.play_deadline().mul_f64(FALLBACK_DEADLINE_RATIO) + path.round_trip
            && demand.is_sealed
            && self.downlink.has_no_queue(now)
            && self.can_ask_splitter(now, path);
        policy.uses_splitter |= policy.repeats_fetches;
        // Neighbors that have delivered nothing yet may be hostile, and these viewers have no time to find out.
        let is_urgent = self.downlink.is_narrow(now)
            || now - demand.sealed_at > delivery.play_deadline().mul_f64(FALLBACK_DEADLINE_RATIO);
        let distrusts_neighbors = is_served || (is_switching && is_urgent);
        if is_switching && (distrusts_neighbors || !has_neighbors) {
            (policy.uses_splitter, policy.uses_cache) = (true, true);
        }
        policy.distrusts_neighbors = (distrusts_neighbors || self.avoids_neighbors(now))
            && policy.uses_splitter
            && !path.is_refused;
        policy.prefers_fallback |= policy.distrusts_neighbors;
        let is_direct = path.mode == Some(DeliveryMode::Direct);
        let is_preferred = is_switching || (is_direct && self.standing.is_cache_slow(now));
        // A fetch cannot be cancelled, so a second one would load the link twice, and be no faster.
        let is_fetched = self.standing.is_cache_slow(now)
            && (self.requests.list_fetches(demand.id..=demand.id)).any(|fetch| fetch.is_expired);
        if is_pulled
            || is_fetched
            || policy.repeats_fetches
            || (policy.uses_splitter && is_preferred)
        {
            let has_failed = (self.requests.get_block(demand.id))
                .is_some_and(|block| block.has_unanswered_request(Source::Splitter));
            policy.uses_cache &= !self.can_ask_splitter(now, path) || (has_failed && !is_fetched);
        }
    }

    fn can_ask_splitter(&self, now: Time, path: PathStatus) -> bool {
        !path.is_refused
            && !path.is_overloaded()
            && self.splitter_budget.has_credit(now)
            && !self.sources.get_record(Source::Splitter).is_refusing()
    }
}

//! Decides how urgent a block is, and so which sources it may be requested from.

use std::time::Duration;

use proofcast_proto::Time;
use proofcast_proto::wire::DeliveryMode;

use super::burst_delay::BurstDelayEstimator;
use super::demand::{Demand, RequestView};
use super::push_lag::PushLagEstimator;
use super::request_table::RequestTable;
use super::sources::{SMALL_REQUEST_SIZE, SOURCE_DELAY, Source, SourceTable};
use crate::stream_view::StreamView;

/// With less than this part of the play deadline left, stripes have long spread. A block is then
/// late: any neighbor is asked for it, with redundancy.
const LATE_DEADLINE_RATIO: f64 = 0.6;

/// With less than this part left, or less than two timeouts, the cache and the splitter are asked.
pub(super) const FALLBACK_DEADLINE_RATIO: f64 = 0.4;

/// With more than this part left, no other source repeats the fetch of a cache that works. On a narrow link,
/// each repetition would make the next fetches late.
const URGENT_DEADLINE_RATIO: f64 = 0.25;

/// Which sources one block may be requested from, and how eagerly.
#[derive(Clone, Copy)]
pub(super) struct Policy {
    /// Whether neighbors are assumed to hold the block without having announced it.
    pub presumes_holdings: bool,
    /// Whether a request would only fetch what is on its way.
    pub awaits_pushes: bool,
    pub uses_cache: bool,
    pub uses_splitter: bool,
    /// Whether those two precede the neighbors.
    pub prefers_fallback: bool,
    /// Whether twice the missing chunks are requested.
    pub adds_redundancy: bool,
    /// Whether the team should have delivered the block by now.
    pub has_had_time: bool,
    /// Whether the team sends nothing of the block unasked, and the cache supplies it in one fetch.
    pub relies_on_cache: bool,
    /// Whether what the cache has yet to deliver is requested again.
    pub repeats_fetches: bool,
    /// Whether neighbors go last, even after a source that has failed the block.
    pub distrusts_neighbors: bool,
}

impl Policy {
    /// Returns the policy under which the cache supplies `demand`, and the other sources only at the last moment.
    pub fn prefer_cache(self, view: &RequestView, demand: &Demand) -> Self {
        let StreamView { now, delivery, .. } = view.stream;
        let is_urgent =
            demand.deadline - now < delivery.play_deadline().mul_f64(URGENT_DEADLINE_RATIO);
        Self {
            presumes_holdings: self.presumes_holdings && is_urgent,
            awaits_pushes: false,
            uses_cache: true,
            uses_splitter: self.uses_splitter && is_urgent,
            prefers_fallback: true,
            adds_redundancy: false,
            relies_on_cache: true,
            ..self
        }
    }
}

pub(super) struct PolicySelector {
    has_cache: bool,
    burst_delay: BurstDelayEstimator,
    push_lag: PushLagEstimator,
    /// When a live block last lacked much within the time of the last resort, or most when it was late.
    near_miss_at: Option<Time>,
}

impl PolicySelector {
    pub fn new(has_cache: bool) -> Self {
        Self {
            has_cache,
            burst_delay: BurstDelayEstimator::new(),
            push_lag: PushLagEstimator::default(),
            near_miss_at: None,
        }
    }

    /// Returns how long after a block's seal its bursts and pushes have arrived.
    pub fn get_burst_delay(&self) -> Duration {
        self.burst_delay.delay() + self.get_push_lag()
    }

    /// Returns the part of that delay that follows from a pause of the viewer.
    pub fn get_push_lag(&self) -> Duration {
        self.push_lag.lag()
    }

    /// Records the first burst of a content, which arrived `delay` after its block's seal.
    pub fn record_burst(&mut self, now: Time, delay: Duration) {
        self.burst_delay.record_arrival(delay);
        self.push_lag.record_push(now, delay);
    }

    pub fn update_delays(&mut self, view: &RequestView) {
        if let Some(path) = view.path.filter(|path| path.mode.is_some()) {
            self.burst_delay.limit_delay(path.max_burst_delay);
        }
        self.push_lag.update_lag(
            view.stream.now,
            view.path.and_then(|path| path.last_pause),
            self.burst_delay.delay(),
            view.stream.delivery.play_deadline(),
        );
    }

    pub fn select_policy(
        &mut self,
        view: &RequestView,
        sources: &SourceTable,
        requests: &RequestTable,
        demand: &Demand,
        has_neighbors: bool,
        queue_delay: Duration,
    ) -> Policy {
        let is_congested = !queue_delay.is_zero();
        let StreamView {
            now,
            delivery,
            peers,
            ..
        } = view.stream;
        let mode = view
            .path
            .filter(|path| !path.is_tunneled)
            .and_then(|path| path.mode);
        let gets_pushes = match mode {
            Some(DeliveryMode::Direct) => true,
            Some(DeliveryMode::Mesh) => peers.gets_bursts(),
            Some(DeliveryMode::Stripes) => view.is_subscribed && has_neighbors,
            None => false,
        };
        let push_lag = self.get_push_lag() * u32::from(gets_pushes && !demand.precedes_bursts);
        let mut burst_delay = self.burst_delay.delay();
        if gets_pushes && !demand.precedes_bursts {
            burst_delay += queue_delay;
        } else if mode == Some(DeliveryMode::Direct) {
            burst_delay = Duration::ZERO;
        }
        // Local seal times include the path from the splitter, but the promised deadline does not.
        // Without its manifest, a block's deadline also lacks the time in which the block was filled.
        let lacks_age = view.is_path_long() && !demand.expected.has_manifest();
        let remaining_time = (demand.deadline - now).saturating_sub(
            view.get_round_trip() / 2 + delivery.block_interval() * u32::from(lacks_age),
        );
        let response_time = view.get_round_trip() + SOURCE_DELAY;
        // With stripes, a neighbor is less likely to hold what the viewer lacks.
        let has_time_to_retry =
            remaining_time > response_time * (2 + u32::from(mode == Some(DeliveryMode::Stripes)));
        // On a long path the first request is also the last.
        let is_last_request =
            view.is_path_long() && remaining_time < response_time * 2 + SOURCE_DELAY;
        if view.is_path_long() && !gets_pushes {
            // A request arrives a round trip after the announcements so far left, so most stripes have spread by then.
            burst_delay = burst_delay.saturating_sub(view.get_round_trip() / 3);
        }
        let bursts_started_at = demand.sealed_at + push_lag;
        let are_bursts_over = now >= bursts_started_at + burst_delay
            || (view.is_path_long()
                && demand.is_sealed
                && remaining_time < response_time + SOURCE_DELAY * 3
                && now >= bursts_started_at + burst_delay / 2);
        let is_late = is_late(view, demand) && (are_bursts_over || !gets_pushes);

        let fallback = sources.get_record(if self.has_cache {
            Source::Cache
        } else {
            Source::Splitter
        });
        // While the team falls short, the fallback starts as soon as a block is late.
        let is_team_short = self.near_miss_at > Some(now - delivery.play_deadline());
        let lead_ratio = if is_team_short {
            LATE_DEADLINE_RATIO
        } else {
            FALLBACK_DEADLINE_RATIO
        };
        let lead_time = (fallback.get_timeout(view.get_round_trip()) * 2)
            .max(delivery.play_deadline().mul_f64(lead_ratio));
        // A block can be sealed late, as after a takeover. The team then still gets its time first.
        let has_team_had_time =
            now >= bursts_started_at + burst_delay * 2 || (is_last_request && are_bursts_over);
        let is_last_resort = demand.is_sealed
            && remaining_time <= lead_time
            && (has_team_had_time || !has_neighbors);
        // A backlog can wait for the neighbors that a new member is about to get.
        let expects_neighbors =
            view.path.is_none_or(|path| !path.is_tunneled) && !peers.is_settled(now);
        let is_isolated = !has_neighbors && !expects_neighbors && (are_bursts_over || !gets_pushes);
        let has_only_splitter = (is_isolated
            && now >= demand.sealed_at
            && !(self.has_cache && sources.is_reliable(Source::Cache)))
            || (mode == Some(DeliveryMode::Direct) && are_bursts_over);
        // A large deficit that is late shows a lack of capacity, which redundancy would make worse.
        let is_deficit_small = demand.count_missing_chunks()
            <= match (is_congested, has_time_to_retry) {
                (true, _) => 2,
                (false, true) => (demand.data_count / 8).max(2),
                (false, false) => SMALL_REQUEST_SIZE.max(demand.data_count / 2),
            };
        let policy = Policy {
            awaits_pushes: !are_bursts_over
                && (!push_lag.is_zero()
                    || (gets_pushes
                        && mode == Some(DeliveryMode::Stripes)
                        && has_neighbors
                        && !demand.precedes_bursts
                        && !is_last_resort)),
            presumes_holdings: match mode {
                Some(_) => are_bursts_over || (is_last_resort && !gets_pushes),
                None => {
                    is_last_resort
                        || now - demand.sealed_at
                            >= delivery
                                .play_deadline()
                                .mul_f64(1.0 - LATE_DEADLINE_RATIO)
                                .saturating_sub(delivery.block_interval())
                }
            },
            uses_cache: is_last_resort
                || is_isolated
                || (!has_neighbors
                    && !demand.is_backlog
                    && (demand.precedes_bursts || !gets_pushes)),
            uses_splitter: is_last_resort || has_only_splitter,
            prefers_fallback: is_last_resort
                && !fallback.is_refusing()
                && (is_deficit_small
                    || (!is_congested
                        && requests
                            .get_block(demand.id)
                            .is_some_and(|block| block.has_failure()))),
            adds_redundancy: (is_late || demand.precedes_bursts)
                && has_neighbors
                && (is_deficit_small || (is_last_request && are_bursts_over && !is_congested))
                && !demand.is_backlog
                && !view.lacks_cpu()
                && push_lag.is_zero()
                && demand.is_sealed,
            has_had_time: demand.is_sealed
                && are_bursts_over
                && !demand.precedes_bursts
                && !demand.is_backlog,
            relies_on_cache: false,
            repeats_fetches: false,
            distrusts_neighbors: false,
        };
        let is_near_miss = remaining_time
            < delivery.play_deadline().mul_f64(FALLBACK_DEADLINE_RATIO)
            && demand.count_missing_chunks() > SMALL_REQUEST_SIZE;
        // Waiting longer would leave the fallback too little time for all the blocks that follow.
        let is_mostly_missing = is_late
            && demand.is_sealed
            && has_team_had_time
            && !is_congested
            && demand.count_missing_chunks() * 2 > demand.data_count;
        if (is_mostly_missing || (is_near_miss && policy.prefers_fallback))
            && !demand.precedes_bursts
        {
            self.near_miss_at = Some(now);
        }
        policy
    }
}

pub(super) fn is_late(view: &RequestView, demand: &Demand) -> bool {
    let StreamView { now, delivery, .. } = view.stream;
    let retry_time = (view.get_round_trip() + SOURCE_DELAY) * 4;
    demand.deadline - now
        < delivery
            .play_deadline()
            .mul_f64(LATE_DEADLINE_RATIO)
            .max(retry_time)
}

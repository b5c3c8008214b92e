//! The one budget from which a shard grants the work that it could also refuse: replies to requests,
//! redispatches, joins and rosters.
//!
//! A splitter cannot be told how many packets its link or its CPU carries. So the budget starts at what
//! every deployment has, grows while it is used without a queue, and shrinks as soon as one forms.
//! journal/overload.md has the measurements.

use std::collections::VecDeque;
use std::iter::Sum;
use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::tick::TICK_INTERVAL;

/// A common excess of the round trip above the first value is a queue, which has drained below the second.
/// The first exceeds a viewer's tick and ordinary jitter together.
pub const QUEUE_DELAY: Duration = millis(80);
pub const DRAINED_DELAY: Duration = millis(40);

/// What a team's eight streams of uplink leave beside its turns.
const INITIAL_STREAMS_PER_TEAM: f64 = 5.0;

/// Bounds on the initial packet rate for slow streams, whose control traffic exceeds their media.
const MIN_INITIAL_RATE_PER_MEMBER: f64 = 3.0;
const MIN_INITIAL_RATE: f64 = 400.0;

/// The part of the initial rate that no queue takes away. Otherwise a false alarm would stop all repairs.
const MIN_RATE_RATIO: f64 = 0.1;

/// The growth in one round of probes: up to half of the rate that last caused a queue, and beyond that.
const FAST_GAIN: f64 = 2.0;
const SLOW_GAIN: f64 = 1.15;

/// The rate stays within this multiple of what is used. It exceeds 2, because joins get only half.
const MAX_UNUSED_FACTOR: f64 = 3.0;

/// The interval at which a standing queue halves the rate; one round of probes.
const CUT_INTERVAL: Duration = millis(160);

/// The rate that caused a queue is forgotten after this long without another.
const RECOVERY_DURATION: Duration = millis(5_000);

/// Covers the backlog of a takeover, which the members request at once.
const BURST_DURATION: Duration = millis(400);

/// Exceeds the burst plus the longest backlog at which any work is granted.
const MAX_BACKLOG: Duration = millis(1_200);

/// The lag of ticks is averaged over this time. One pause counts up to the second, so it alone is no overload.
const LAG_TIME_CONSTANT: Duration = millis(300);
const MAX_COUNTED_LAG: Duration = millis(100);

/// Covers the probes of a queue of several seconds.
const MAX_ROUND_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LoadState {
    #[default]
    Normal,
    /// The queue has drained, and the budget is still below its initial rate.
    Recovering,
    /// A queue stands on the splitter's link, in either direction, or before its CPU.
    Congested,
}

/// What the members' requests leave for joins and rosters.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SpareLoad {
    pub state: LoadState,
    /// In both directions together. It is infinite while no member's playback could suffer.
    pub packets_per_second: f64,
    pub kbps: f64,
}

/// What one unit of work takes.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// In both directions together.
    pub packet_count: f64,
    /// Sent by the splitter.
    pub byte_count: f64,
}

/// What the probes show of the queue that all members have in common.
#[derive(Clone, Copy, Debug)]
pub struct QueueSample {
    /// The excess of the round trip.
    pub delay: Duration,
    /// Whether answers show a queue too. Probes without any answer may have met an outage instead.
    pub has_late_answers: bool,
    /// The sending time of the newest probe that has met no queue.
    pub idle_at: Time,
}

pub struct LoadBudget {
    state: LoadState,
    /// `None` while too few members answer probes. Nothing is limited then.
    queue_delay: Option<Duration>,
    /// Whether a late answer or a lag has shown a queue within [`RECOVERY_DURATION`].
    is_queue_confirmed: bool,
    /// In packets a second, as are the next three.
    rate: f64,
    initial_rate: f64,
    /// From this rate on, it grows slowly.
    slow_growth_rate: f64,
    /// What members were granted in the last round.
    granted_rate: f64,
    /// The granted packets that `rate` had not paid for at `drained_at`.
    debt: f64,
    drained_at: Time,
    cut_at: Time,
    /// The lag of the shard's ticks, averaged over time.
    mean_lag: Duration,
    usage: Usage,
    /// The start of each round of probes since the last one without a queue, oldest first.
    rounds: VecDeque<(Time, Usage)>,
}

/// Packets since the start of the process.
#[derive(Clone, Copy, Default)]
struct Usage {
    granted_count: f64,
    /// With those of joins and rosters.
    total_count: f64,
}

impl Cost {
    /// The TCP and TLS handshakes, the welcome, the address proof, the neighbors and the close.
    pub const JOIN: Self = Self {
        packet_count: 30.0,
        byte_count: 6_000.0,
    };
}

impl SpareLoad {
    pub const UNLIMITED: Self = Self {
        state: LoadState::Normal,
        packets_per_second: f64::INFINITY,
        kbps: f64::INFINITY,
    };

    /// Returns how many units of `cost` fit in a second.
    pub fn compute_rate(self, cost: Cost) -> f64 {
        (self.packets_per_second / cost.packet_count).min(self.kbps * 125.0 / cost.byte_count)
    }

    /// Returns the part `share` of it.
    pub fn scale_rates(self, share: f64) -> Self {
        Self {
            state: self.state,
            packets_per_second: self.packets_per_second * share,
            kbps: self.kbps * share,
        }
    }
}

impl Default for SpareLoad {
    fn default() -> Self {
        Self::UNLIMITED
    }
}

/// The sum has the worst state. That of no shards is zero.
impl Sum for SpareLoad {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        let zero = Self {
            state: LoadState::Normal,
            packets_per_second: 0.0,
            kbps: 0.0,
        };
        loads.fold(zero, |sum, load| Self {
            state: sum.state.max(load.state),
            packets_per_second: sum.packets_per_second + load.packets_per_second,
            kbps: sum.kbps + load.kbps,
        })
    }
}

impl Default for LoadBudget {
    fn default() -> Self {
        Self {
            state: LoadState::Normal,
            queue_delay: None,
            is_queue_confirmed: false,
            rate: MIN_INITIAL_RATE,
            initial_rate: MIN_INITIAL_RATE,
            slow_growth_rate: f64::INFINITY,
            granted_rate: 0.0,
            debt: 0.0,
            drained_at: Time::MIN,
            cut_at: Time::MIN,
            mean_lag: Duration::ZERO,
            usage: Usage::default(),
            rounds: VecDeque::new(),
        }
    }
}

impl LoadBudget {
    pub fn state(&self) -> LoadState {
        self.state
    }

    /// Returns the delay of the standing queue, or zero.
    pub fn get_queue_delay(&self) -> Duration {
        (self.queue_delay)
            .filter(|_| self.state == LoadState::Congested)
            .unwrap_or_default()
    }

    /// Returns whether a queue has stood within [`RECOVERY_DURATION`].
    pub fn has_met_queue(&self) -> bool {
        self.slow_growth_rate.is_finite()
    }

    /// Returns the packets a second that may be granted.
    pub fn get_packet_rate(&self) -> f64 {
        self.queue_delay.map_or(f64::INFINITY, |_| self.rate)
    }

    /// `spare_kbps` is the uplink that the turns and the reservations leave.
    pub fn get_spare_load(&self, spare_kbps: f64) -> SpareLoad {
        let spare_rate = match self.state {
            LoadState::Congested => 0.0,
            _ => self.get_packet_rate() - self.granted_rate,
        };
        SpareLoad {
            state: self.state,
            packets_per_second: spare_rate.max(self.initial_rate * MIN_RATE_RATIO),
            kbps: spare_kbps,
        }
    }

    /// Returns how long further work would wait if the budget were a link. Each kind of work has its own limit.
    pub fn get_backlog(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.get_debt(now) / self.get_packet_rate())
            .saturating_sub(BURST_DURATION)
    }

    /// Charges work for members, which precedes joins and rosters.
    pub fn grant_packets(&mut self, now: Time, packet_count: usize) {
        (self.debt, self.drained_at) = (self.get_debt(now) + packet_count as f64, now);
        self.usage.granted_count += packet_count as f64;
        self.usage.total_count += packet_count as f64;
    }

    /// Records joins and rosters, which their owners pace to [`Self::get_spare_load`].
    pub fn record_spare_usage(&mut self, packet_count: f64) {
        self.usage.total_count += packet_count;
    }

    /// Records that probes leave at `now`. One stream has `stream_packet_rate`.
    pub fn start_round(
        &mut self,
        now: Time,
        stream_packet_rate: f64,
        team_count: usize,
        member_count: usize,
    ) {
        self.initial_rate = (stream_packet_rate * INITIAL_STREAMS_PER_TEAM * team_count as f64)
            .max(member_count as f64 * MIN_INITIAL_RATE_PER_MEMBER)
            .max(MIN_INITIAL_RATE);
        if self.state == LoadState::Normal {
            self.rate = self.rate.max(self.initial_rate);
        }
        if let Some(&(started_at, usage)) = self.rounds.back() {
            self.granted_rate = compute_rate(
                self.usage.granted_count - usage.granted_count,
                now - started_at,
            );
        }
        if self.rounds.len() == MAX_ROUND_COUNT {
            self.rounds.pop_front();
        }
        self.rounds.push_back((now, self.usage));
    }

    /// Records a tick that has run `lag` after its deadline.
    pub fn record_tick(&mut self, lag: Duration) {
        let lag = lag.min(MAX_COUNTED_LAG);
        let gain = (lag + TICK_INTERVAL).div_duration_f64(LAG_TIME_CONSTANT);
        self.mean_lag = self.mean_lag.mul_f64(1.0 - gain) + lag.mul_f64(gain);
    }

    /// Call it on every tick.
    pub fn handle_sample(&mut self, now: Time, sample: Option<QueueSample>) {
        (self.debt, self.drained_at) = (self.get_debt(now), now);
        // A probe that leaves while the thread runs misses the wait that the turns and the requests have.
        self.queue_delay = sample.map(|sample| sample.delay.max(self.mean_lag * 2));
        let was_congested = self.state == LoadState::Congested;
        let min_delay = if was_congested {
            DRAINED_DELAY
        } else {
            QUEUE_DELAY
        };
        if self.queue_delay >= Some(min_delay) {
            if !was_congested {
                let used_rate = self.compute_unproven_rate(now);
                self.slow_growth_rate = used_rate.max(self.initial_rate) / 2.0;
                self.rate = self.rate.min(self.initial_rate);
            }
            if !was_congested || now - self.cut_at >= CUT_INTERVAL {
                self.rate = (self.rate / 2.0).max(self.initial_rate * MIN_RATE_RATIO);
                self.cut_at = now;
            }
            self.state = LoadState::Congested;
            self.is_queue_confirmed |= self.mean_lag >= DRAINED_DELAY
                || sample.is_some_and(|sample| sample.has_late_answers);
            return;
        }
        // An outage leaves much to repair, and says nothing of the link's capacity.
        if now - self.cut_at >= RECOVERY_DURATION || !self.is_queue_confirmed {
            (self.state, self.slow_growth_rate) = (LoadState::Normal, f64::INFINITY);
            (self.rate, self.is_queue_confirmed) = (self.rate.max(self.initial_rate), false);
        } else if self.state != LoadState::Normal {
            self.state = match self.rate < self.initial_rate {
                true => LoadState::Recovering,
                false => LoadState::Normal,
            };
        }
        if let Some(used_rate) = sample.and_then(|sample| self.take_proven_rate(sample.idle_at)) {
            let max_rate = (self.rate * FAST_GAIN)
                .min(self.slow_growth_rate)
                .max(self.rate * SLOW_GAIN);
            self.rate = (used_rate * MAX_UNUSED_FACTOR)
                .max(self.initial_rate)
                .clamp(self.rate / SLOW_GAIN, max_rate);
        }
    }

    fn get_debt(&self, now: Time) -> f64 {
        (self.debt - (now - self.drained_at).as_secs_f64() * self.rate)
            .clamp(0.0, self.rate * MAX_BACKLOG.as_secs_f64())
    }

    /// Returns the usage since the last round without a queue.
    fn compute_unproven_rate(&self, now: Time) -> f64 {
        self.rounds.front().map_or(0.0, |(started_at, usage)| {
            compute_rate(
                self.usage.total_count - usage.total_count,
                now - *started_at,
            )
        })
    }

    /// Returns the usage in the last round that ended by `idle_at`, once for each round.
    fn take_proven_rate(&mut self, idle_at: Time) -> Option<f64> {
        let mut proven_rate = None;
        while let Some(&(ended_at, last)) = self.rounds.get(1).filter(|(time, _)| *time <= idle_at)
        {
            let (started_at, first) = self.rounds.pop_front()?;
            proven_rate = Some(compute_rate(
                last.total_count - first.total_count,
                ended_at - started_at,
            ));
        }
        proven_rate
    }
}

fn compute_rate(packet_count: f64, duration: Duration) -> f64 {
    packet_count / duration.max(millis(1)).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_MS: u64 = 10;
    const ROUND_MS: u64 = 160;
    const BASE_ROUND_TRIP: Duration = millis(40);

    /// Grants whatever the budget allows for 20 s, into a FIFO that carries `link_rate` packets a second.
    /// Returns the longest delay of the queue, and the share of the link that the last 10 s have used.
    fn saturate_link(link_rate: f64) -> (Duration, f64) {
        let mut budget = LoadBudget::default();
        let (mut link_idle_at, mut max_delay, mut sent_count) = (Time::ZERO, Duration::ZERO, 0);
        // When each probe was sent, and its wait in the queue.
        let mut probes = VecDeque::from([(Time::ZERO, Duration::ZERO)]);
        let mut sample = QueueSample {
            delay: Duration::ZERO,
            has_late_answers: true,
            idle_at: Time::ZERO,
        };
        for time_ms in (0..20_000).step_by(TICK_MS as usize) {
            let now = Time::ZERO + millis(time_ms);
            if time_ms % ROUND_MS == 0 {
                budget.start_round(now, 285.0, 1, 100);
                probes.push_back((now, link_idle_at - now));
            }
            while let Some((sent_at, delay)) =
                probes.pop_front_if(|(sent_at, delay)| *sent_at + *delay + BASE_ROUND_TRIP <= now)
            {
                sample.delay = delay;
                if delay < DRAINED_DELAY {
                    sample.idle_at = sent_at;
                }
            }
            let overdue = (probes.front()).map(|(sent_at, _)| now - (*sent_at + BASE_ROUND_TRIP));
            let delay = sample.delay.max(overdue.unwrap_or_default());
            budget.handle_sample(now, Some(QueueSample { delay, ..sample }));
            while budget.get_backlog(now).is_zero() {
                budget.grant_packets(now, 10);
                link_idle_at = link_idle_at.max(now) + Duration::from_secs_f64(10.0 / link_rate);
                sent_count += 10 * u32::from(time_ms >= 10_000);
            }
            max_delay = max_delay.max(link_idle_at - now);
        }
        (max_delay, f64::from(sent_count) / 10.0 / link_rate)
    }

    #[test]
    fn unlimited_demand_uses_an_unknown_link_without_filling_its_queue() {
        for link_rate in [1_000.0, 5_000.0, 50_000.0] {
            let (max_delay, utilization) = saturate_link(link_rate);
            assert!(
                max_delay < millis(800) && utilization > 0.6,
                "link_rate={link_rate} max_delay={max_delay:?} utilization={utilization}"
            );
        }
    }

    #[test]
    fn outage_without_a_late_answer_leaves_the_initial_rate() {
        let mut budget = LoadBudget::default();
        for (time_ms, delay_ms, expected) in
            [(0, 500, MIN_INITIAL_RATE / 2.0), (10, 0, MIN_INITIAL_RATE)]
        {
            let sample = QueueSample {
                delay: millis(delay_ms),
                has_late_answers: false,
                idle_at: Time::MIN,
            };
            budget.handle_sample(Time::ZERO + millis(time_ms), Some(sample));
            assert_eq!(budget.get_packet_rate(), expected);
        }
        assert!(!budget.has_met_queue());
    }

    #[test]
    fn queue_leaves_joins_a_tenth_of_the_initial_rate_until_it_drains() {
        let mut budget = LoadBudget::default();
        assert_eq!(budget.get_spare_load(1.0).packets_per_second, f64::INFINITY);
        for (time_ms, delay_ms, expected) in [
            (0, 79, (LoadState::Normal, 1_000.0)),
            (160, 80, (LoadState::Congested, 100.0)),
            (320, 40, (LoadState::Congested, 100.0)),
            (480, 39, (LoadState::Recovering, 500.0)),
            (5_320, 0, (LoadState::Normal, 1_000.0)),
        ] {
            let now = Time::ZERO + millis(time_ms);
            budget.start_round(now, 200.0, 1, 100);
            let sample = QueueSample {
                delay: millis(delay_ms),
                has_late_answers: true,
                idle_at: now,
            };
            budget.handle_sample(now, Some(sample));
            let spare = budget.get_spare_load(1.0);
            assert_eq!((spare.state, spare.packets_per_second), expected);
        }
    }
}

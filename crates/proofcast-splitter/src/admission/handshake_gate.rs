//! Decides which connections get a TLS handshake, before any public-key work is done for them.
//!
//! Members precede newcomers, and the address prefixes that connect most are refused first.
//! journal/handshake-gate.md has the measurements.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{PeerId, SessionId, Time, millis};

use super::prefix_budget::PrefixBudget;
use crate::load_budget::{Cost, LoadState, SpareLoad};

/// Newcomers are admitted at the rate at which the splitter's threads lag by this much.
const TARGET_DELAY: Duration = millis(50);

/// Beyond this lag members are refused too, because their joins would delay the media of the others.
pub const MAX_MEMBER_DELAY: Duration = millis(300);

/// The time constant of the measured lag. One late wakeup then does not count as an overload.
const DELAY_SMOOTHING: Duration = millis(100);

/// Without a lag, the newcomers' rate doubles in this time. It exceeds the time in which a lag shows.
const DOUBLING_TIME: Duration = millis(250);

/// The time constant of the measured rate of grants.
const RATE_SMOOTHING: Duration = millis(500);

/// A lag, or a queue on the link, that joins do not cause must not stop them. In handshakes a second.
const MIN_RATE: f64 = 2.0;

/// Under a lag that members tolerate, this share of them may be replaced each second: twice the reference churn.
const MAX_REPLACED_RATIO: f64 = 0.0033;

/// When a lag begins, the rate drops to that of the grants, but not below this: they may not be its cause.
const MIN_RESTART_RATE: f64 = 40.0;

/// With [`RATE_SMOOTHING`], this multiple of the granted rate lets a standby's rate double in about 100 ms.
const STANDBY_GROWTH_FACTOR: f64 = 4.0;

/// A newcomer whose own request has waited this long gets a handshake only within [`MIN_RATE`].
const MAX_NEWCOMER_DELAY: Duration = millis(100);

/// For this long after an empty splitter's first join, its members have only begun to play. So joins
/// need not wait for the load budget to grow, unless a queue forms.
const KICKOFF_DURATION: Duration = millis(3_000);

/// The newcomers' bucket holds this much of their rate, and at least [`MIN_BURST`] handshakes.
const BURST_DURATION: Duration = millis(400);
const MIN_BURST: f64 = 8.0;

/// Handshakes bypass the egress scheduler, so each class gets at most this share of the uplink.
const UPLINK_SHARE: f64 = 0.25;

/// The bytes that a splitter sends for one connection: the handshakes and its answer to the join.
const CONNECTION_SIZE: f64 = 2_000.0;

/// One identity has priority for a join and all its media connections twice over, and then for one
/// connection every 5 s. So a member cannot flood with its priority.
const PRIORITY_BURST: f64 = 16.0;
const PRIORITY_RATE: f64 = 0.2;

/// Refused newcomers are told to return at this multiple of the rate of grants that has recently been
/// possible. A refusal costs a quarter of a join's packets, and a tenth of its CPU.
const RETURN_FACTOR: f64 = 2.0;
const PEAK_MEMORY: Duration = millis(10_000);

/// Any splitter's CPU is presumed to allow this many grants a second.
const PRESUMED_RATE: f64 = 500.0;

/// A prefix with this many recent attempts counts half in the retry time of the others.
const LIGHT_ATTEMPT_COUNT: f64 = 16.0;

/// After this long without an overload, retry times assume that the rate keeps doubling.
const OVERLOAD_MEMORY: Duration = millis(2_000);

/// While the group has room, no retry time exceeds this plus half of the time for which newcomers have been
/// refused. Otherwise a brief queue at the start of a wave would leave the gate idle for many seconds.
const FIRST_MAX_WAIT: Duration = millis(1_000);

/// The time constant with which an invitation is forgotten if no connection follows it.
const INVITATION_MEMORY: Duration = millis(2_000);

/// What a driver knows of a connection when its ClientHello has arrived.
#[derive(Clone, Copy, Debug)]
pub struct HandshakeRequest {
    /// `None` for a gateway, which shares its handshakes among its browsers' prefixes itself.
    pub address: Option<IpAddr>,
    /// The session that the client claims. Only members and their paths know its random ID.
    pub session: Option<SessionId>,
    /// How long the request has waited for the splitter's threads.
    pub queue_delay: Duration,
}

/// A grant may name the identity that the handshake must prove, or else a member's priority would
/// admit others. A refusal has the time after which the client is to connect again.
pub type HandshakeDecision = Result<Option<PeerId>, Duration>;

/// The state of the splitter at one tick.
#[derive(Clone, Copy)]
pub struct JoinLoad {
    pub member_count: usize,
    /// The members that have probably crashed.
    pub absent_count: usize,
    pub is_active: bool,
    pub vacancy_count: usize,
    /// How far the typical shard is behind.
    pub shard_lag: Duration,
    pub spare_load: SpareLoad,
}

pub struct HandshakeGate {
    /// What [`UPLINK_SHARE`] allows, in handshakes a second like the other rates.
    max_rate: f64,
    member_budget: PrefixBudget,
    priority_budgets: HashMap<PeerId, TokenBucket>,
    newcomer_budget: PrefixBudget,
    /// Has the same rate. Probes can be spoofed, so they take no token of a handshake.
    probe_budget: PrefixBudget,
    /// For the probes of newcomers that a full group would refuse. Their joins would tell them why.
    surplus_budget: PrefixBudget,
    /// The probes that were invited to connect, less the connections since.
    invitation_count: f64,
    /// What the splitter's threads are estimated to carry.
    cpu_rate: f64,
    /// The rate of `newcomer_budget`.
    rate: f64,
    granted_at: Time,
    granted_rate: f64,
    peak_granted_rate: f64,
    /// What the load budget allowed when the link last had no queue.
    normal_link_rate: f64,
    delay: Duration,
    /// The longest queue delay since the last tick.
    delay_sample: Duration,
    overloaded_at: Time,
    /// Whether the group has room for the waiting newcomers.
    has_vacancy: bool,
    /// The first and the latest of the refusals that were less than [`OVERLOAD_MEMORY`] apart.
    refusal_period: (Time, Time),
    /// The present members when the threads last had no lag.
    carried_count: usize,
    /// When there last was no member.
    empty_at: Time,
    /// The refused newcomers that have yet to return, and the rate at which they are told to.
    waiting_count: f64,
    return_rate: f64,
    updated_at: Time,
}

impl HandshakeGate {
    pub fn new(now: Time, uplink_kbps: u32) -> Self {
        let max_rate = f64::from(uplink_kbps) * 125.0 * UPLINK_SHARE / CONNECTION_SIZE;
        Self {
            max_rate,
            member_budget: PrefixBudget::new(max_rate, max_rate),
            priority_budgets: HashMap::new(),
            newcomer_budget: PrefixBudget::new(max_rate, max_rate),
            probe_budget: PrefixBudget::new(max_rate, max_rate),
            surplus_budget: PrefixBudget::new(MIN_RATE, MIN_BURST),
            invitation_count: 0.0,
            cpu_rate: max_rate,
            rate: max_rate,
            granted_at: Time::MIN,
            granted_rate: 0.0,
            peak_granted_rate: 0.0,
            normal_link_rate: max_rate,
            delay: Duration::ZERO,
            delay_sample: Duration::ZERO,
            overloaded_at: Time::MIN,
            has_vacancy: true,
            refusal_period: (Time::MIN, Time::MIN),
            carried_count: 0,
            empty_at: now,
            waiting_count: 0.0,
            return_rate: max_rate,
            updated_at: now,
        }
    }

    /// `owner` is the identity that holds `request.session`, or has just lost it.
    pub fn request_handshake(
        &mut self,
        now: Time,
        request: HandshakeRequest,
        owner: Option<PeerId>,
    ) -> HandshakeDecision {
        self.record_queue_delay(request.queue_delay);
        // Loopback and gateways each count as one prefix.
        let address = request.address.unwrap_or([0; 4].into());
        let has_priority = owner.is_some_and(|owner| {
            (self.priority_budgets.entry(owner))
                .or_insert(TokenBucket::new(PRIORITY_RATE, PRIORITY_BURST))
                .try_take(now, 1.0)
        });
        if has_priority && self.delay > MAX_MEMBER_DELAY {
            return Err(self.delay);
        }
        if has_priority && self.member_budget.take_token(now, address).is_ok() {
            return Ok(owner);
        }
        self.invitation_count = (self.invitation_count - 1.0).max(0.0);
        let is_lagging = request.queue_delay > MAX_NEWCOMER_DELAY
            && self.granted_at > now - Duration::from_secs_f64(1.0 / MIN_RATE);
        let result = self.newcomer_budget.take_token(now, address);
        match result.and(if is_lagging { Err(1.0) } else { Ok(()) }) {
            Ok(()) => {
                self.granted_at = now;
                self.granted_rate += 1.0 / RATE_SMOOTHING.as_secs_f64();
                Ok(None)
            }
            Err(_) if has_priority => Err(MAX_MEMBER_DELAY),
            Err(attempt_count) => Err(self.schedule_retry(now, attempt_count)),
        }
    }

    /// Returns the time after which the newcomer at `address` is to probe again, unless it is to connect now.
    /// Without `has_slot`, the group has no room for it.
    pub fn answer_probe(&mut self, now: Time, address: IpAddr, has_slot: bool) -> Option<Duration> {
        // With more open invitations than a burst and a round trip explain, spoofed probes are taking the budget.
        let is_spoofed = self.invitation_count > self.get_capacity() * 2.0;
        let surplus_result = match has_slot {
            true => Ok(()),
            false => self.surplus_budget.take_token(now, address),
        };
        match surplus_result.and_then(|()| self.probe_budget.take_token(now, address)) {
            Err(attempt_count) if !is_spoofed => Some(self.schedule_retry(now, attempt_count)),
            _ => {
                self.invitation_count += 1.0;
                None
            }
        }
    }

    /// Records how long a connection has waited for the splitter's threads.
    pub fn record_queue_delay(&mut self, queue_delay: Duration) {
        self.delay_sample = self.delay_sample.max(queue_delay);
    }

    pub fn handle_tick(&mut self, now: Time, load: JoinLoad) {
        // A pause of the whole process counts as one sample, and not as a lasting overload.
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(DELAY_SMOOTHING);
        let compute_decay = |time_constant| (-elapsed.div_duration_f64(time_constant)).exp();
        let sample = std::mem::take(&mut self.delay_sample).max(load.shard_lag);
        let decay = compute_decay(DELAY_SMOOTHING);
        self.delay = self.delay.mul_f64(decay) + sample.mul_f64(1.0 - decay);
        self.invitation_count *= compute_decay(INVITATION_MEMORY);
        self.granted_rate *= compute_decay(RATE_SMOOTHING);
        self.peak_granted_rate =
            (self.peak_granted_rate * compute_decay(PEAK_MEMORY)).max(self.granted_rate);

        let headroom = (1.0 - self.delay.div_duration_f64(TARGET_DELAY)).max(-2.0);
        if headroom < 0.0 {
            self.cpu_rate = self.cpu_rate.min(self.granted_rate.max(MIN_RESTART_RATE));
        }
        let growth = (headroom * elapsed.div_duration_f64(DOUBLING_TIME)).exp2();
        let min_rate = self.update_replacement_rate(load).max(MIN_RATE);
        self.cpu_rate = (self.cpu_rate * growth).max(min_rate).min(self.max_rate);
        if load.member_count == 0 {
            self.empty_at = now;
        }
        let spare_load = load.spare_load;
        let link_rate = match spare_load.state {
            LoadState::Normal if now - self.empty_at < KICKOFF_DURATION => f64::INFINITY,
            // A standby cannot probe its link, so it only grows by steps. A full link would make it take over.
            _ if !load.is_active => {
                (self.granted_rate * STANDBY_GROWTH_FACTOR).max(MIN_RESTART_RATE)
            }
            _ => spare_load.compute_rate(Cost::JOIN).max(MIN_RATE),
        };
        self.rate = self.cpu_rate.min(link_rate);
        let capacity = self.get_capacity();
        for budget in [&mut self.newcomer_budget, &mut self.probe_budget] {
            budget.set_rate(now, self.rate, capacity);
        }

        self.has_vacancy = load.vacancy_count as f64 > self.waiting_count;
        if headroom < 0.0 || spare_load.state == LoadState::Congested || !self.has_vacancy {
            self.overloaded_at = now;
        }
        if spare_load.state == LoadState::Normal {
            self.normal_link_rate = link_rate;
        }
        let possible_rate = (self.normal_link_rate.min(PRESUMED_RATE)).max(self.peak_granted_rate);
        self.return_rate = (possible_rate * RETURN_FACTOR).min(self.max_rate);
        self.waiting_count =
            (self.waiting_count - self.return_rate * elapsed.as_secs_f64()).max(0.0);
    }

    /// Drops the members' budgets that have refilled.
    pub fn prune_budgets(&mut self, now: Time) {
        self.priority_budgets
            .retain(|_, budget| !budget.is_full(now));
    }

    /// Returns the rate at which newcomers replace departed members despite a lag, such as that of the
    /// rosters after a takeover. They leave the lasting load as it was.
    fn update_replacement_rate(&mut self, load: JoinLoad) -> f64 {
        let present_count = load.member_count.saturating_sub(load.absent_count);
        if self.delay <= TARGET_DELAY {
            self.carried_count = present_count;
        }
        match present_count <= self.carried_count && self.delay <= MAX_MEMBER_DELAY {
            true => self.carried_count as f64 * MAX_REPLACED_RATIO,
            false => 0.0,
        }
    }

    fn get_capacity(&self) -> f64 {
        match self.rate < self.max_rate {
            true => (self.rate * BURST_DURATION.as_secs_f64()).max(MIN_BURST),
            false => self.max_rate,
        }
    }

    /// Counts a refused newcomer, whose prefix has made `attempt_count` attempts, and returns its wait.
    fn schedule_retry(&mut self, now: Time, attempt_count: f64) -> Duration {
        self.waiting_count += LIGHT_ATTEMPT_COUNT / (LIGHT_ATTEMPT_COUNT + attempt_count);
        let (started_at, refused_at) = self.refusal_period;
        let started_at = if refused_at < now - OVERLOAD_MEMORY {
            now
        } else {
            started_at
        };
        self.refusal_period = (started_at, now);
        let wait = self.estimate_wait(now, self.waiting_count.max(attempt_count));
        match self.has_vacancy {
            true => wait.min(FIRST_MAX_WAIT + (now - started_at) / 2),
            false => wait,
        }
    }

    /// Returns the time in which `newcomer_count` refused newcomers can return.
    fn estimate_wait(&self, now: Time, newcomer_count: f64) -> Duration {
        let seconds = newcomer_count / self.return_rate;
        let is_growing = self.overloaded_at < now - OVERLOAD_MEMORY && self.rate < self.max_rate;
        if !is_growing {
            return Duration::from_secs_f64(seconds);
        }
        let growth_time = DOUBLING_TIME.as_secs_f64() / std::f64::consts::LN_2;
        Duration::from_secs_f64(growth_time * (seconds / growth_time).ln_1p())
    }
}

#[cfg(test)]
mod tests;

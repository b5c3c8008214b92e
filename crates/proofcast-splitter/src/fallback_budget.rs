//! Divides the splitter's spare uplink among the members that request media from it.
//!
//! A member that needs a little is served from a shared bucket. One that needs much of the stream
//! is served in full or refused, because a part of what it needs would give nobody a clean picture.
//! One that needs all of it gets a *reservation* of one stream, which no other demand can take.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::net::IpAddr;
use std::time::Duration;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::{CHUNK_WIRE_SIZE, STANDING_REQUEST_LIFETIME};
use proofcast_proto::{CHUNK_SIZE, RenditionIndex, SessionId, Time, millis};

/// The capacity of the bucket. It exceeds a block interval, because all members request a block at once.
const BURST_SECONDS: f64 = 0.3;

/// A reply that would wait longer for the uplink is refused, because the member's request would time
/// out first and be repeated. A member without UDP has no other source, and a longer timeout.
const MAX_BACKLOG: Duration = millis(130);
const MAX_ONLY_PATH_BACKLOG: Duration = millis(300);

/// The same within a reservation; less than the 600 ms after which a request on a connection times out.
const MAX_RESERVED_BACKLOG: Duration = millis(550);

/// The last reservation's limit is lower by this much, so a sudden overload reaches it before the first.
const RANK_BACKLOG_RANGE: Duration = millis(200);

/// A reservation starts only if it fits the stream's peak rate, which is forgotten with this time constant.
const PEAK_DECAY_SECONDS: f64 = 10.0;

/// An older member may take a reservation that is younger than this.
const PROBATION_PERIOD: Duration = millis(3_000);

/// For this long after a successor's first block, the members that were probably served get their reservations back.
const RESTORATION_PERIOD: Duration = millis(4_000);

/// A refused member without UDP stays refused, however little it requests, until it is silent for this long.
const WAIT_TIMEOUT: Duration = millis(20_000);

/// In streams: the demand with which a member that has UDP gets a reservation, and with which it keeps one.
const WHOLE_DEMAND_RATIOS: [f64; 2] = [0.8, 0.5];

/// Reservations end once they exceed this share of the budget.
const RETENTION_SHARE: f64 = 0.94;

/// The shares of the budget within which a standing request gets a reservation, and keeps one in its probation.
const STANDING_SHARES: [f64; 2] = [0.7, 0.8];

/// In streams. It covers the repetition of lost contents.
const RESERVATION_RATE: f64 = 1.1;

/// The time constant with which demand is forgotten.
const DEMAND_DECAY_SECONDS: f64 = 2.0;

/// A light demand is two mean blocks, and at most this: what an outage or a withheld block makes a member request.
const MAX_LIGHT_DEMAND: f64 = 100.0;

/// In streams. A viewer stays below it while it fetches a start point and repeats requests that time out.
const FLOOD_DEMAND_RATIO: f64 = 2.6;

/// The rest of the budget, up to one stream, stays free for the members with a light demand.
const HEAVY_DEMAND_SHARE: f64 = 0.85;

/// The part of the bucket that each lower priority must leave for the next higher one.
const RESERVE_STEP: f64 = 0.15;

pub struct FallbackBudget {
    bucket: TokenBucket,
    demands: BTreeMap<SessionId, Demand>,
    /// The demand of a member that requests every content once.
    stream_demand: f64,
    peak_stream_demand: f64,
    /// It decays like `stream_demand`.
    block_count: f64,
    max_light_demand: f64,
    /// The same as `stream_demand`, from the feed's mean rate. The backlog of a takeover does not inflate it.
    mean_stream_demand: f64,
    turn_headroom: f64,
    /// The demand that the load budget allows beside the established reservations.
    max_optional_demand: f64,
    /// Whether that limit applies to members without UDP too. They have no other source, so it does only
    /// where the load has caused a queue.
    limits_all_members: bool,
    is_rate_unconfirmed: bool,
    reservation_count: usize,
    /// The sum of their stream ratios.
    reserved_streams: f64,
    /// As of the last block. Every tick reports them, and few of the demands are theirs.
    fed_team_indices: Vec<usize>,
    takeover: Option<Takeover>,
    updated_at: Time,
    granted_chunk_count: u64,
    refused_chunk_count: u64,
}

#[derive(Clone, Copy)]
pub struct Requester {
    pub session: SessionId,
    pub team_index: usize,
    /// `None` if the limits on prefixes do not apply to the member.
    pub prefix: Option<IpAddr>,
    pub has_udp: bool,
    pub entered_team_at: Time,
    pub rendition: RenditionIndex,
    /// The bitrate of its rendition, in those of the rendition whose blocks the budget counts.
    pub stream_ratio: f64,
}

/// A successor does not know whom its predecessor served, but ranks the members as that did.
#[derive(Default)]
struct Takeover {
    /// Of the members without UDP whose reservations have not been restored.
    ranks: BTreeMap<SessionId, usize>,
    /// How many reservations fit, as of the last block.
    max_reservation_count: usize,
    /// `None` until the first block.
    expires_at: Option<Time>,
}

struct Demand {
    requester: Requester,
    /// The decaying count of requested contents, served or not.
    amount: f64,
    requested_at: Time,
    is_refused: bool,
    /// Whether its last request was denied. A member without UDP may then pause before it has a heavy demand.
    is_starved: bool,
    reservation: Option<Reservation>,
    /// Until then it counts as heavy, because a restored reservation precedes the demand.
    heavy_until: Time,
    /// Until then it asks for every block. Without a reservation it gets none, and keeps its other rights.
    standing_until: Time,
    /// Whether it requests those blocks itself.
    is_paused: bool,
    /// Whether it has had a reservation, or a first standing request, since the last allocation. After a switch
    /// of renditions, that may continue the pushes of another shard.
    expects_pushes: bool,
    /// Until then it is told that it has no reservation.
    notified_until: Time,
}

#[derive(Clone, Copy)]
struct Reservation {
    started_at: Time,
    rendition: RenditionIndex,
    /// The count of the reservations that precede it.
    rank: usize,
    /// The contents that it may still take: at most those of 2 s, so that a member can catch up after a stall.
    credit: f64,
}

/// Highest first.
#[derive(Clone, Copy)]
enum Priority {
    OnlyPath,
    /// A light demand for a block that is close to its deadline.
    LastChance,
    HeavyDemand,
    LightDemand,
}

impl FallbackBudget {
    pub fn new(now: Time, rate_kbps: u32) -> Self {
        let chunks_per_second = convert_to_chunk_rate(rate_kbps);
        Self {
            bucket: TokenBucket::new(chunks_per_second, chunks_per_second * BURST_SECONDS),
            demands: BTreeMap::new(),
            stream_demand: 0.0,
            peak_stream_demand: 0.0,
            block_count: 0.0,
            max_light_demand: MAX_LIGHT_DEMAND,
            mean_stream_demand: 0.0,
            turn_headroom: 0.0,
            max_optional_demand: f64::INFINITY,
            limits_all_members: false,
            is_rate_unconfirmed: false,
            reservation_count: 0,
            reserved_streams: 0.0,
            fed_team_indices: Vec::new(),
            takeover: None,
            updated_at: now,
            granted_chunk_count: 0,
            refused_chunk_count: 0,
        }
    }

    pub fn granted_chunk_count(&self) -> u64 {
        self.granted_chunk_count
    }

    pub fn refused_chunk_count(&self) -> u64 {
        self.refused_chunk_count
    }

    pub fn is_refused(&self, session: SessionId) -> bool {
        self.demands
            .get(&session)
            .is_some_and(|demand| demand.is_refused)
    }

    /// Yields the team index of each member that takes most of the stream from the splitter.
    pub fn list_fed_members(&self) -> impl Iterator<Item = usize> {
        self.fed_team_indices.iter().copied()
    }

    fn find_fed_members(&self) -> impl Iterator<Item = usize> {
        (self.demands.values())
            .filter(|demand| {
                !demand.is_refused
                    && demand.amount > self.max_light_demand.max(self.stream_demand / 2.0)
            })
            .map(|demand| demand.requester.team_index)
    }

    /// Returns the rate in which the reservations would start, if there are any. A refused member without UDP
    /// counts as the first, or a direct feed could leave no room for one.
    pub fn get_reserved_kbps(&self) -> Option<f64> {
        let is_excluded = |demand: &Demand| demand.is_refused && !demand.requester.has_udp;
        let streams = match self.reservation_count {
            0 => f64::from(self.demands.values().any(is_excluded)),
            _ => self.reserved_streams,
        };
        let content_rate = streams * self.stream_demand / DEMAND_DECAY_SECONDS;
        (streams > 0.0).then(|| content_rate / HEAVY_DEMAND_SHARE * CHUNK_WIRE_SIZE as f64 / 125.0)
    }

    /// Returns the rate of the pushes, and that of a budget in which all standing requests would be served.
    pub fn get_standing_kbps(&self, now: Time) -> (f64, f64) {
        let stream_kbps =
            self.mean_stream_demand / DEMAND_DECAY_SECONDS * CHUNK_WIRE_SIZE as f64 / 125.0;
        let standing = (self.demands.values()).filter(|demand| now < demand.standing_until);
        standing.fold((0.0, 0.0), |(pushed_kbps, needed_kbps), demand| {
            let rate_kbps = stream_kbps * demand.requester.stream_ratio;
            (
                pushed_kbps + rate_kbps * f64::from(demand.reservation.is_some()),
                needed_kbps + rate_kbps / STANDING_SHARES[0],
            )
        })
    }

    pub fn has_refused_members(&self) -> bool {
        self.demands.values().any(|demand| demand.is_refused)
    }

    /// Returns whether the member's reservation has outlasted its probation, and has room for `content_count`.
    pub fn is_established(&self, now: Time, session: SessionId, content_count: usize) -> bool {
        (self.demands.get(&session)).is_some_and(|demand| {
            demand.is_established(now)
                && (demand.reservation)
                    .is_some_and(|reservation| reservation.credit >= content_count as f64)
        })
    }

    /// `stream_kbps` is known from the first block after a takeover. No new reservation may take
    /// `headroom_kbps`, because the turns may come to need it.
    pub fn set_load(&mut self, stream_kbps: f64, block_interval: Duration, headroom_kbps: u32) {
        let chunk_demand = stream_kbps * 125.0 / CHUNK_SIZE as f64 * DEMAND_DECAY_SECONDS;
        let manifest_demand = DEMAND_DECAY_SECONDS / block_interval.as_secs_f64();
        self.mean_stream_demand = chunk_demand + manifest_demand;
        self.peak_stream_demand = self.peak_stream_demand.max(self.mean_stream_demand);
        self.turn_headroom = convert_to_chunk_rate(headroom_kbps) * DEMAND_DECAY_SECONDS;
    }

    pub fn set_packet_rate(&mut self, packets_per_second: f64, limits_all_members: bool) {
        self.limits_all_members = limits_all_members;
        self.max_optional_demand = packets_per_second * DEMAND_DECAY_SECONDS * HEAVY_DEMAND_SHARE;
    }

    /// Returns whether the load budget limits `requester` until it has an established reservation.
    pub fn is_packet_limited(&self, requester: Requester) -> bool {
        requester.has_udp || self.limits_all_members
    }

    /// While `is_unconfirmed`, a lower rate starts no reservation but ends no established one.
    pub fn set_rate_unconfirmed(&mut self, is_unconfirmed: bool) {
        self.is_rate_unconfirmed = is_unconfirmed;
    }

    /// Records that this process has taken over `members`.
    pub fn record_takeover(&mut self, mut members: Vec<Requester>) {
        members.retain(|member| !member.has_udp);
        members.sort_by_key(|member| member.entered_team_at);
        let ranked = rank_by_prefix_and_team(members, |member| *member, |_| false);
        self.takeover = Some(Takeover {
            ranks: ranked.map(|member| member.session).zip(0..).collect(),
            ..Takeover::default()
        });
    }

    /// Gives `requester` an established reservation if it probably had one before a takeover. Otherwise it would
    /// compete with all refused members, just when it has to catch up.
    pub fn restore_reservation(&mut self, now: Time, requester: Requester) {
        let Some(takeover) = &mut self.takeover else {
            return;
        };
        let Some(&rank) = (takeover.ranks.get(&requester.session))
            .filter(|rank| **rank < takeover.max_reservation_count)
        else {
            return;
        };
        takeover.ranks.remove(&requester.session);
        let demand = (self.demands.entry(requester.session)).or_insert(Demand::new(now, requester));
        (demand.is_refused, demand.heavy_until) = (false, now + PROBATION_PERIOD);
        demand.reservation = Some(Reservation {
            started_at: now - PROBATION_PERIOD,
            rendition: requester.rendition,
            rank,
            credit: self.peak_stream_demand + self.max_light_demand,
        });
        self.reservation_count = self.reservation_count.max(rank + 1);
        self.reserved_streams = self
            .reserved_streams
            .max(self.reservation_count as f64 * requester.stream_ratio);
    }

    pub fn record_standing_request(&mut self, now: Time, requester: Requester, is_paused: bool) {
        let demand = (self.demands.entry(requester.session)).or_insert(Demand::new(now, requester));
        (demand.requester, demand.requested_at) = (requester, now);
        demand.expects_pushes |= demand.standing_until <= now;
        (demand.standing_until, demand.is_paused) = (now + STANDING_REQUEST_LIFETIME, is_paused);
    }

    /// Yields the members that await every block, each with whether it is to be sent the block or a refusal.
    pub fn list_pushed_members(&self, now: Time) -> impl Iterator<Item = (SessionId, bool)> {
        (self.demands.values())
            .filter(move |demand| now < demand.standing_until && !demand.is_paused)
            .filter(move |demand| demand.reservation.is_some() || now < demand.notified_until)
            .map(|demand| (demand.requester.session, demand.reservation.is_some()))
    }

    pub fn remove_member(&mut self, session: SessionId) {
        self.demands.remove(&session);
    }

    /// Records a block of `content_count` contents, and decides who is served from `rate_kbps` until the next.
    pub fn allocate_rate(&mut self, now: Time, content_count: usize, rate_kbps: u32) {
        let elapsed_seconds = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let decay = (-elapsed_seconds / DEMAND_DECAY_SECONDS).exp();
        // What a member has requested of the stream before this block.
        let whole_amount = self.stream_demand * decay;
        self.stream_demand = whole_amount + content_count as f64;
        self.block_count = self.block_count * decay + 1.0;
        self.peak_stream_demand = (self.stream_demand)
            .max(self.peak_stream_demand * (-elapsed_seconds / PEAK_DECAY_SECONDS).exp());
        let block_size = self.stream_demand / self.block_count;
        self.max_light_demand = MAX_LIGHT_DEMAND.min((block_size + 1.0) * 2.0);
        let chunks_per_second = convert_to_chunk_rate(rate_kbps);
        self.bucket
            .set_rate(now, chunks_per_second, chunks_per_second * BURST_SECONDS);

        self.demands.retain(|_, demand| {
            demand.amount *= decay;
            demand.amount >= 1.0
                || (!demand.requester.has_udp && now - demand.requested_at < WAIT_TIMEOUT)
        });
        let (max_light_demand, flood_demand) = (self.max_light_demand, self.get_flood_demand());
        let mut heavy = Vec::new();
        for demand in self.demands.values_mut() {
            // A member that has switched to a higher rendition must fit again.
            if let Some(reservation) = &mut demand.reservation
                && reservation.rendition < demand.requester.rendition
            {
                reservation.started_at = now;
            }
            let is_waiting = (demand.is_refused || demand.is_starved)
                && !demand.requester.has_udp
                && now - demand.requested_at < WAIT_TIMEOUT;
            let heavy_until = demand.heavy_until.max(demand.standing_until);
            if is_waiting || now < heavy_until || demand.amount > max_light_demand {
                heavy.push(demand);
            } else {
                (demand.is_refused, demand.reservation) = (false, None);
            }
        }
        // Anyone can cause a demand. So the first member of each prefix precedes the second of any.
        // Otherwise no newcomer displaces a member that is being served, and the teams take turns.
        let is_newcomer = |demand: &Demand| !demand.is_established(now);
        heavy.sort_by_key(|demand| {
            let requester = demand.requester;
            (
                requester.has_udp,
                is_newcomer(demand),
                requester.entered_team_at,
            )
        });
        let mut heavy = Vec::from_iter(rank_by_prefix_and_team(
            heavy,
            |demand| demand.requester,
            |demand| is_newcomer(demand),
        ));
        // The end of its pushes costs a member more than a further wait for them, so they displace nobody.
        heavy.sort_by_key(|demand| {
            (now < demand.standing_until && is_newcomer(demand))
                .then(|| demand.reservation.is_none())
        });

        let capacity = chunks_per_second * DEMAND_DECAY_SECONDS;
        let [heavy_capacity, admission_capacity] = [capacity, capacity - self.turn_headroom]
            .map(|capacity| (capacity * HEAVY_DEMAND_SHARE).max(capacity - self.stream_demand));
        let retention_capacity = heavy_capacity.max(capacity * RETENTION_SHARE);
        if let Some(takeover) = &mut self.takeover {
            takeover.max_reservation_count =
                (admission_capacity / self.mean_stream_demand) as usize;
            if now >= *takeover.expires_at.get_or_insert(now + RESTORATION_PERIOD) {
                self.takeover = None;
            }
        }
        let (mut partial_amount, mut optional_amount, mut reservation_count) = (0.0, 0.0, 0);
        let mut streams = 0.0;
        for demand in heavy {
            let (is_reserved, ratio) =
                (demand.reservation.is_some(), demand.requester.stream_ratio);
            let is_standing = now < demand.standing_until;
            let used_amount = partial_amount + streams * whole_amount;
            let whole_amount = whole_amount * ratio;
            let min_ratio = WHOLE_DEMAND_RATIOS[usize::from(is_reserved)];
            let is_whole = !demand.requester.has_udp
                || is_standing
                || demand.amount >= whole_amount * min_ratio;
            // A reservation starts within tighter limits than it ends in, so that it does not come and go.
            let fits = match (is_whole, is_reserved) {
                (false, _) => used_amount + demand.amount <= heavy_capacity,
                // It has a cache, and so leaves room for the repairs of all who have.
                _ if is_standing && is_newcomer(demand) => {
                    used_amount + whole_amount
                        <= capacity * STANDING_SHARES[usize::from(is_reserved)]
                }
                (true, true) if self.is_rate_unconfirmed && !is_newcomer(demand) => true,
                (true, true) => used_amount + whole_amount <= retention_capacity,
                (true, false) => {
                    partial_amount + (streams + ratio) * self.peak_stream_demand * decay
                        <= admission_capacity
                }
            };
            let is_optional =
                (demand.requester.has_udp || self.limits_all_members) && is_newcomer(demand);
            let added_amount = f64::from(is_optional)
                * if is_whole {
                    whole_amount
                } else {
                    demand.amount
                };
            demand.is_refused = !fits
                || (demand.amount > flood_demand && is_newcomer(demand))
                || (is_optional && optional_amount + added_amount > self.max_optional_demand);
            optional_amount += added_amount * f64::from(!demand.is_refused);
            demand.reservation = (is_whole && !demand.is_refused).then(|| Reservation {
                started_at: demand.reservation.map_or(now, |earlier| earlier.started_at),
                rendition: demand.requester.rendition,
                rank: reservation_count,
                credit: (demand.reservation)
                    .map_or(f64::MAX, |earlier| {
                        earlier.credit + content_count as f64 * ratio * RESERVATION_RATE
                    })
                    .min(self.peak_stream_demand + max_light_demand),
            });
            let expected_pushes =
                std::mem::replace(&mut demand.expects_pushes, demand.reservation.is_some());
            if expected_pushes && demand.reservation.is_none() {
                demand.notified_until = now + STANDING_REQUEST_LIFETIME / 4;
            }
            demand.is_refused &= !is_standing || demand.amount > flood_demand;
            match demand.reservation {
                Some(_) => (reservation_count, streams) = (reservation_count + 1, streams + ratio),
                None if !demand.is_refused => partial_amount += demand.amount,
                None => {}
            }
        }
        (self.reservation_count, self.reserved_streams) = (reservation_count, streams);
        self.fed_team_indices = self.find_fed_members().collect();
    }

    fn get_flood_demand(&self) -> f64 {
        MAX_LIGHT_DEMAND + self.peak_stream_demand * FLOOD_DEMAND_RATIO
    }

    /// Returns whether `requester` is sent `content_count` contents. It gets all or none. They would wait
    /// for the uplink for `backlog`.
    pub fn take_reply(
        &mut self,
        now: Time,
        requester: Requester,
        content_count: usize,
        is_urgent: bool,
        backlog: Duration,
    ) -> bool {
        let (amount, flood_demand) = (content_count as f64, self.get_flood_demand());
        let demand = (self.demands.entry(requester.session)).or_insert(Demand::new(now, requester));
        (demand.requester, demand.requested_at) = (requester, now);
        demand.amount += amount;
        let is_within_reservation =
            demand
                .reservation
                .is_some_and(|Reservation { rank, credit, .. }| {
                    let rank_ratio = rank as f64 / self.reservation_count as f64;
                    credit >= amount
                        && backlog + RANK_BACKLOG_RANGE.mul_f64(rank_ratio) <= MAX_RESERVED_BACKLOG
                });
        let max_backlog = if requester.has_udp {
            MAX_BACKLOG
        } else {
            MAX_ONLY_PATH_BACKLOG
        };
        let priority = match demand.amount > self.max_light_demand {
            _ if demand.is_refused || backlog > max_backlog => None,
            _ if demand.reservation.is_some() => {
                (demand.amount <= flood_demand).then_some(Priority::HeavyDemand)
            }
            _ if !requester.has_udp => Some(Priority::OnlyPath),
            true => Some(Priority::HeavyDemand),
            false if is_urgent => Some(Priority::LastChance),
            false => Some(Priority::LightDemand),
        };

        if let Some(reservation) = demand
            .reservation
            .as_mut()
            .filter(|_| is_within_reservation)
        {
            reservation.credit -= amount;
            self.bucket.take_with_debt(now, amount);
        }
        let is_granted = is_within_reservation
            || priority.is_some_and(|priority| {
                (self.bucket).try_take_above(now, amount, RESERVE_STEP * f64::from(priority as u8))
            });
        if content_count > 0 {
            demand.is_starved = !is_granted;
        }
        *match is_granted {
            true => &mut self.granted_chunk_count,
            false => &mut self.refused_chunk_count,
        } += content_count as u64;
        is_granted
    }
}

fn convert_to_chunk_rate(rate_kbps: u32) -> f64 {
    f64::from(rate_kbps) * 125.0 / CHUNK_WIRE_SIZE as f64
}

impl Demand {
    fn new(now: Time, requester: Requester) -> Self {
        Self {
            requester,
            amount: 0.0,
            requested_at: now,
            is_refused: false,
            is_starved: false,
            reservation: None,
            heavy_until: Time::MIN,
            standing_until: Time::MIN,
            is_paused: false,
            expects_pushes: false,
            notified_until: Time::MIN,
        }
    }

    fn is_established(&self, now: Time) -> bool {
        (self.reservation)
            .is_some_and(|reservation| now - reservation.started_at >= PROBATION_PERIOD)
    }
}

/// Yields the first of `items` in each prefix before the second in any, and within that the teams in turn.
fn rank_by_prefix_and_team<Item>(
    items: Vec<Item>,
    get_requester: impl Fn(&Item) -> Requester,
    is_newcomer: impl Fn(&Item) -> bool,
) -> impl Iterator<Item = Item> {
    let mut items = number_by_group(items, |item| {
        let requester = get_requester(item);
        requester.prefix.ok_or(requester.session)
    });
    items.sort_by_key(|(prefix_round, item)| (get_requester(item).has_udp, *prefix_round));
    let mut items = number_by_group(items, |(_, item)| get_requester(item).team_index);
    items.sort_by_key(|(team_round, (prefix_round, item))| {
        (
            get_requester(item).has_udp,
            *prefix_round,
            is_newcomer(item),
            *team_round,
        )
    });
    items.into_iter().map(|(_, (_, item))| item)
}

/// Returns each of `items` with the count of the earlier ones in its group.
fn number_by_group<Item, Group: Hash + Eq>(
    items: Vec<Item>,
    get_group: impl Fn(&Item) -> Group,
) -> Vec<(usize, Item)> {
    let mut counts = HashMap::new();
    Vec::from_iter(items.into_iter().map(|item| {
        let count: &mut usize = counts.entry(get_group(&item)).or_default();
        *count += 1;
        (*count - 1, item)
    }))
}

#[cfg(test)]
mod standing_tests;

#[cfg(test)]
mod tests;

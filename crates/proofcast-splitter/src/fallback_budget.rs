//! Divides the splitter's spare uplink among the members that request media from it.
//!
//! A member that needs a little is served from a shared bucket. One that needs much of the stream
//! is served in full or refused, because a part of what it needs would give nobody a clean picture.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::net::IpAddr;
use std::time::Duration;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::wire::CHUNK_WIRE_SIZE;
use proofcast_proto::{SessionId, Time, millis};

/// The capacity of the bucket. It exceeds a block interval, because all members request a block at once.
const BURST_SECONDS: f64 = 0.3;

/// A reply that would wait longer for the uplink is refused, because the member's request would time
/// out first and be repeated. A member without UDP has no other source, and a longer timeout.
const MAX_BACKLOG: Duration = millis(130);
const MAX_ONLY_PATH_BACKLOG: Duration = millis(300);

/// The time constant with which demand is forgotten.
const DEMAND_DECAY_SECONDS: f64 = 2.0;

/// Two blocks: what an outage or a withheld block makes a member request.
const MAX_LIGHT_DEMAND: f64 = 100.0;

/// In streams. A viewer stays below it while it fetches a start point and repeats refused requests.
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
}

struct Demand {
    requester: Requester,
    /// The decaying count of requested contents, served or not.
    amount: f64,
    is_refused: bool,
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
        (self.demands.values())
            .filter(|demand| {
                !demand.is_refused && demand.amount > MAX_LIGHT_DEMAND.max(self.stream_demand / 2.0)
            })
            .map(|demand| demand.requester.team_index)
    }

    /// Records a block of `content_count` contents, and decides who is served from `rate_kbps` until the next.
    pub fn allocate_rate(&mut self, now: Time, content_count: usize, rate_kbps: u32) {
        let decay = (-(now - self.updated_at).as_secs_f64() / DEMAND_DECAY_SECONDS).exp();
        (self.updated_at, self.stream_demand) =
            (now, self.stream_demand * decay + content_count as f64);
        self.demands.retain(|_, demand| {
            (demand.amount, demand.is_refused) = (demand.amount * decay, false);
            demand.amount >= 1.0
        });
        let chunks_per_second = convert_to_chunk_rate(rate_kbps);
        self.bucket
            .set_rate(now, chunks_per_second, chunks_per_second * BURST_SECONDS);

        let mut heavy = Vec::from_iter(
            self.demands
                .values_mut()
                .filter(|demand| demand.amount > MAX_LIGHT_DEMAND),
        );
        // Anyone can cause a demand. So the oldest member of each prefix and team precedes the second of any.
        heavy.sort_by_key(|demand| (demand.requester.has_udp, demand.requester.entered_team_at));
        interleave_groups(&mut heavy, |requester| {
            requester.prefix.ok_or(requester.session)
        });
        interleave_groups(&mut heavy, |requester| requester.team_index);
        let capacity = chunks_per_second * DEMAND_DECAY_SECONDS;
        let mut remaining = (capacity * HEAVY_DEMAND_SHARE).max(capacity - self.stream_demand);
        for demand in heavy {
            let amount = demand.amount.min(self.stream_demand * decay);
            let is_flood =
                demand.amount > MAX_LIGHT_DEMAND + self.stream_demand * FLOOD_DEMAND_RATIO;
            demand.is_refused = is_flood || amount > remaining;
            if !demand.is_refused {
                remaining -= amount;
            }
        }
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
        let demand = (self.demands.entry(requester.session)).or_insert(Demand {
            requester,
            amount: 0.0,
            is_refused: false,
        });
        (demand.requester, demand.amount) = (requester, demand.amount + content_count as f64);
        let max_backlog = if requester.has_udp {
            MAX_BACKLOG
        } else {
            MAX_ONLY_PATH_BACKLOG
        };
        let priority = match demand.amount > MAX_LIGHT_DEMAND {
            _ if demand.is_refused || backlog > max_backlog => None,
            _ if !requester.has_udp => Some(Priority::OnlyPath),
            true => Some(Priority::HeavyDemand),
            false if is_urgent => Some(Priority::LastChance),
            false => Some(Priority::LightDemand),
        };

        let is_granted = priority.is_some_and(|priority| {
            (self.bucket).try_take_above(
                now,
                content_count as f64,
                RESERVE_STEP * f64::from(priority as u8),
            )
        });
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

/// Orders `demands` round-robin over their groups. Members without UDP have no other path, and stay first.
fn interleave_groups<Group: Hash + Eq>(
    demands: &mut Vec<&mut Demand>,
    get_group: impl Fn(Requester) -> Group,
) {
    let mut counts = HashMap::new();
    let mut numbered = Vec::from_iter(demands.drain(..).map(|demand| {
        let count: &mut usize = counts.entry(get_group(demand.requester)).or_default();
        *count += 1;
        (*count, demand)
    }));
    numbered.sort_by_key(|(round, demand)| (demand.requester.has_udp, *round));
    demands.extend(numbered.into_iter().map(|(_, demand)| demand));
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    const BLOCK_COUNT: usize = 60;

    fn create_requester(number: u8, prefix: u8, team_index: usize, has_udp: bool) -> Requester {
        Requester {
            session: SessionId(number.into()),
            team_index,
            prefix: Some([198, 51, prefix, 0].into()),
            has_udp,
            entered_team_at: Time::ZERO + millis(number.into()),
        }
    }

    /// Each member requests its count of every block of 49 contents, from a budget of 4 streams.
    /// Returns how many of the last `BLOCK_COUNT` requests of each were served.
    fn count_served(members: &[(Requester, usize)]) -> Vec<usize> {
        let (mut budget, mut counts) = (
            FallbackBudget::new(Time::ZERO, 13_200),
            vec![0; members.len()],
        );
        for index in 0..BLOCK_COUNT * 2 {
            let now = Time::ZERO + millis(170) * index as u32;
            budget.allocate_rate(now, 49, 13_200);
            for ((requester, content_count), count) in members.iter().zip(&mut counts).rev() {
                *count += usize::from(
                    budget.take_reply(now, *requester, *content_count, false, Duration::ZERO)
                        && index >= BLOCK_COUNT,
                );
            }
        }
        counts
    }

    #[test]
    fn whole_viewers_are_served_or_refused_and_light_demand_is_still_served() {
        let mut members = Vec::from_iter(
            (0..6).map(|number| (create_requester(number, number, 0, number < 4), 49)),
        );
        members.push((create_requester(6, 6, 0, true), 3));
        assert_eq!(
            count_served(&members),
            [1, 0, 0, 0, 1, 1, 1].map(|count| count * BLOCK_COUNT)
        );
    }

    #[test]
    fn neither_one_prefix_nor_one_team_takes_the_budget() {
        let members = [(0, 0), (0, 0), (0, 0), (1, 0), (2, 0), (3, 1)]
            .into_iter()
            .zip(0..);
        let members = members
            .map(|((prefix, team), number)| (create_requester(number, prefix, team, false), 49));
        assert_eq!(
            count_served(&Vec::from_iter(members)),
            [1, 0, 0, 1, 0, 1].map(|count| count * BLOCK_COUNT)
        );
    }

    #[test]
    fn no_priority_exhausts_the_budget_of_a_higher_one() {
        let (mut budget, mut session_count) = (FallbackBudget::new(Time::ZERO, 200_000), 0);
        let heavy_count = MAX_LIGHT_DEMAND as usize + 1;
        // Lowest first: a light demand, a heavy one, a last chance, and a member without UDP.
        for (content_count, is_urgent, has_udp) in [
            (1, false, true),
            (heavy_count, false, true),
            (1, true, true),
            (1, false, false),
        ] {
            let is_granted = |_: &usize| {
                session_count += 1;
                let requester = Requester {
                    session: SessionId(session_count),
                    ..create_requester(0, 0, 0, has_udp)
                };
                budget.take_reply(
                    Time::ZERO,
                    requester,
                    content_count,
                    is_urgent,
                    Duration::ZERO,
                )
            };
            let granted_count: usize =
                (std::iter::repeat(content_count).take_while(is_granted)).sum();
            assert!(granted_count >= 600, "{granted_count}");
        }
        assert_eq!(
            budget.granted_chunk_count(),
            7_500_000 / CHUNK_WIRE_SIZE as u64
        );
        assert_eq!(budget.refused_chunk_count(), 3 + heavy_count as u64);
    }

    #[test]
    fn scarce_budget_goes_to_the_oldest_members_without_udp() {
        let members = [
            (17, false),
            (0, true),
            (3, false),
            (19, false),
            (9, false),
            (12, false),
        ]
        .map(|(number, has_udp)| {
            let requester = Requester {
                session: SessionId(100 - u64::from(number)),
                ..create_requester(number, number, 0, has_udp)
            };
            (requester, 49)
        });
        assert_eq!(
            count_served(&members),
            [0, 0, 1, 0, 1, 1].map(|count| count * BLOCK_COUNT)
        );
    }

    #[test]
    fn flood_gets_nothing() {
        let flooder = (create_requester(0, 0, 0, false), 49);
        let counts = count_served(
            &[
                [flooder; 6].as_slice(),
                &[(create_requester(1, 1, 0, true), 49)],
            ]
            .concat(),
        );
        assert_eq!(counts, [0, 0, 0, 0, 0, 0, BLOCK_COUNT]);
    }

    #[test]
    fn reply_that_would_wait_too_long_for_the_uplink_is_refused() {
        for (has_udp, backlog_ms, is_granted) in [
            (true, 100, true),
            (true, 200, false),
            (false, 200, true),
            (false, 400, false),
        ] {
            let requester = Requester {
                session: SessionId(1),
                team_index: 0,
                prefix: None,
                has_udp,
                entered_team_at: Time::ZERO,
            };
            let mut budget = FallbackBudget::new(Time::ZERO, 25_000);
            assert_eq!(
                budget.take_reply(Time::ZERO, requester, 1, false, millis(backlog_ms)),
                is_granted
            );
        }
    }
}

//! Which team a viewer belongs in. A secret hash decides.
//!
//! Its input is the account if there is one. A key costs nothing, so otherwise it is the address
//! prefix and the lowest ordinal that is free in that prefix: a rejoin under a new key draws the
//! same team again. A prefix that is the majority of the group is the majority of its teams in any
//! case, so its members are hashed by identity.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use proofcast_proto::wire::encode_message;
use proofcast_proto::{AccountId, PeerId, RegionName, SessionId, Slot, Time};
use rand::Rng;

use super::arrivals::Arrivals;
use super::home_teams::{HomeTeam, HomeTeams};
use super::member_table::MemberTable;
use super::notice_table::NoticeTable;
use super::shard_lags::ShardLags;
use super::team_layout::{SPLIT_FILL_RATIO, TeamLayout, TeamPool};
use crate::config::{Limits, SplitterConfig};
use crate::record::{MemberRecord, PrefixOrdinal};
use crate::region_table::RegionTable;
use crate::team::SETTLING_TIME;

/// A team that is small enough to be fed directly can take this many moves at once.
const MIN_CONCURRENT_MOVES: usize = 4;

/// The slots that the search for a member to displace samples. If half of the members qualify,
/// it fails once in 65,000 times.
const DISPLACEMENT_SAMPLE_COUNT: usize = 16;

/// An emptier team takes random members in place of overflowing viewers, who choose when they join.
/// One viewer from each of 16 prefixes is 13% of a quarter of 500.
const MIN_OVERFLOW_FILL_RATIO: f64 = 0.25;

/// A prefix with more than this share of the group's capacity is large: 100 members of 20,000.
const LARGE_PREFIX_RATIO: f64 = 0.005;

/// A prefix with no more members than this is not large in any group.
const HOUSEHOLD_SIZE: f64 = 4.0;

/// The share of a full group that the large prefixes keep together. It equals the share of
/// attackers that promise 4 covers.
const LARGE_PREFIX_TOTAL_RATIO: f64 = 0.2;

/// A hosted team with fewer members would be fed directly, so they enter the other teams.
const MIN_HOSTED_COUNT: usize = 8;

pub struct Placement {
    pub arrivals: Arrivals,
    pub homes: HomeTeams,
    pub layout: TeamLayout,
    secret: [u8; 32],
    limits: Limits,
    /// By team index, as the shard last reported them.
    absent_counts: Vec<usize>,
    shard_lags: ShardLags,
    /// By team index: when each member that is still settling was moved there.
    move_times: HashMap<usize, VecDeque<Time>>,
}

/// How well a group suits a viewer or a team, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Affinity {
    /// The operator has kept the group out of the regions, as for core nodes that serve no viewers.
    Unassigned,
    Remote,
    Local,
}

/// The team that a member is to enter.
#[derive(Clone, Copy)]
pub struct Assignment {
    pub team_index: usize,
    /// A member that has to leave that team first, with the index of its destination.
    pub displaced: Option<(SessionId, usize)>,
}

/// Returns the group of `group_names` in which a viewer at `address` belongs while all have room, and its
/// team there under the conditions of [`compute_team_index`]. Returns `None` without groups.
pub fn compute_placement<'a>(
    placement_secret: &[u8; 32],
    regions: &RegionTable,
    group_names: impl IntoIterator<Item = &'a str>,
    address: IpAddr,
    peer_id: PeerId,
    account: Option<AccountId>,
    team_count: usize,
) -> Option<(&'a str, usize)> {
    let placement_hash = compute_placement_hash(placement_secret, peer_id, account);
    let viewer = (
        regions.find_region(address),
        get_group_key(peer_id, account, placement_hash),
    );
    let groups = (group_names.into_iter()).map(|name| (name, regions.get_group_region(name), name));
    let group_name = select_group(placement_secret, viewer, groups)?;
    let team_index = compute_team_index(placement_secret, peer_id, account, team_count);
    Some((group_name, team_index))
}

/// Returns what selects a viewer's group. Without an account, its probe shows that.
pub fn get_group_key(peer_id: PeerId, account: Option<AccountId>, placement_hash: u64) -> u64 {
    account.map_or(
        proofcast_proto::wire::GroupKey::from_peer_id(peer_id)
            .0
            .into(),
        |_| placement_hash,
    )
}

/// Returns the value of the group in which a viewer belongs. `groups` yields names, regions and values.
pub fn select_group<'a, T>(
    placement_secret: &[u8; 32],
    (region, group_key): (Option<RegionName>, u64),
    groups: impl Iterator<Item = (&'a str, Option<RegionName>, T)>,
) -> Option<T> {
    let group = groups.max_by_key(|(name, group_region, _)| {
        let rank = compute_group_rank(placement_secret, group_key, name);
        (Affinity::new(region, *group_region), rank)
    });
    group.map(|(.., value)| value)
}

/// Returns the team in which a viewer belongs while `team_count` teams are open. It holds for a
/// viewer with a ticket, on loopback, or in the group's majority prefix, and for every viewer if
/// [`Limits::prefix_fairness`] is off.
pub fn compute_team_index(
    placement_secret: &[u8; 32],
    peer_id: PeerId,
    account: Option<AccountId>,
    team_count: usize,
) -> usize {
    select_bucket(
        compute_placement_hash(placement_secret, peer_id, account),
        team_count,
    )
}

/// The hash stands for the account, or else the identity.
pub fn compute_placement_hash(
    placement_secret: &[u8; 32],
    peer_id: PeerId,
    account: Option<AccountId>,
) -> u64 {
    compute_keyed_hash(
        placement_secret,
        &account.map_or(peer_id.0, |account| account.0),
    )
}

/// Rendezvous hashing: a viewer belongs in the group with the highest rank.
pub fn compute_group_rank(
    placement_secret: &[u8; 32],
    placement_hash: u64,
    group_name: &str,
) -> u64 {
    let input = [&placement_hash.to_be_bytes(), group_name.as_bytes()].concat();
    compute_keyed_hash(placement_secret, &input)
}

impl Placement {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            arrivals: Arrivals::default(),
            homes: HomeTeams::new(config),
            secret: config.placement_secret,
            limits: config.limits.clone(),
            layout: TeamLayout::new(config),
            absent_counts: Vec::new(),
            shard_lags: ShardLags::default(),
            move_times: HashMap::new(),
        }
    }

    pub fn set_absent_counts(&mut self, absent_counts: Vec<usize>) {
        self.absent_counts = absent_counts;
    }

    pub fn count_absent_members(&self) -> usize {
        self.absent_counts.iter().sum()
    }

    pub fn shard_lags(&self) -> &ShardLags {
        &self.shard_lags
    }

    pub fn set_shard_lags(&mut self, shard_lags: ShardLags) {
        self.shard_lags = shard_lags;
    }

    /// Returns the index for a lost group's team of `team_size`. At the limit on teams, the others must have
    /// vacancies for all of its members. It then replaces an empty open team, or else exceeds the limit until its
    /// members have entered those vacancies.
    pub fn find_unused_team(&self, members: &MemberTable, team_size: usize) -> Option<usize> {
        let max_count = self.limits.max_team_count;
        let open_indices = (0..max_count as usize).filter(|index| self.layout.is_open(*index));
        let further_indices = (open_indices.rev().chain(self.layout.list_surplus_teams()))
            .take_while(|_| team_size <= self.count_unpromised_vacancies(members));
        (self
            .layout
            .list_closed_teams(members)
            .chain(further_indices))
        .find(|index| {
            (members.teams().get(*index)).is_none_or(|team| team.member_count() == 0)
                && !self.arrivals.contains_index(*index)
                && !self.shard_lags.is_stalled(*index)
        })
    }

    /// Runs once per tick. A hosted team that is being merged takes no newcomers.
    pub fn expire_hosting(&mut self, now: Time, members: &MemberTable) {
        self.arrivals.expire_entries(now);
        self.homes.retain_teams(|index| {
            self.arrivals.is_reserved(index) || is_kept_whole(&self.limits, members, index)
        });
    }

    /// Returns the hosted teams to which other groups are to send newcomers.
    pub fn list_home_teams(&self, members: &MemberTable) -> Vec<HomeTeam> {
        (self.homes.list_teams())
            .filter(|(index, _)| is_kept_whole(&self.limits, members, *index))
            .map(|(_, team)| team.clone())
            .collect()
    }

    /// Returns the hosted team in which `record` belongs, if that has a vacancy.
    pub fn find_vacant_home(&self, members: &MemberTable, record: &MemberRecord) -> Option<usize> {
        (self.homes.find_team_index(record)).filter(|index| {
            is_kept_whole(&self.limits, members, *index) && self.has_team_vacancy(members, *index)
        })
    }

    /// Returns the size of the largest team that this group could host. `usize::MAX` stands for any.
    pub fn get_max_hosted_size(&self, members: &MemberTable) -> usize {
        [usize::MAX, self.count_unpromised_vacancies(members)]
            .into_iter()
            .find(|size| self.find_unused_team(members, *size).is_some())
            .unwrap_or(0)
    }

    fn count_unpromised_vacancies(&self, members: &MemberTable) -> usize {
        (self.count_vacancies(members)).saturating_sub(self.arrivals.count_awaited_members())
    }

    /// Yields the open teams of `pool`, starting at the one that the hash selects.
    pub fn list_team_choices(
        &self,
        pool: TeamPool,
        placement_hash: u64,
    ) -> impl Iterator<Item = usize> {
        let indices = self.layout.get_open_teams(pool);
        let (before, after) = indices.split_at(select_bucket(placement_hash, indices.len()));
        after.iter().chain(before).copied()
    }

    /// Returns whether the group can admit another viewer.
    pub fn has_vacancy(&self, members: &MemberTable) -> bool {
        members.member_count() < self.limits.get_viewer_capacity()
            || (self.layout.open_teams().values().flatten())
                .any(|index| self.has_team_vacancy(members, *index))
    }

    pub fn count_vacancies(&self, members: &MemberTable) -> usize {
        (self.limits.get_viewer_capacity()).saturating_sub(members.member_count())
    }

    /// Returns the ordinal for a viewer from `prefix`, or `None` if `prefix` is the majority.
    pub fn select_ordinal(&self, members: &MemberTable, prefix: IpAddr) -> Option<PrefixOrdinal> {
        let prefixes = members.prefixes();
        let is_majority = prefixes.count_members(prefix) * 2 >= prefixes.member_count();
        (!is_majority).then(|| {
            let value = prefixes.find_free_ordinal(prefix);
            let input = encode_message(&("ordinal", prefix, value));
            let team_hash = compute_keyed_hash(&self.secret, &input);
            PrefixOrdinal { value, team_hash }
        })
    }

    /// Returns the member that has to leave a full group for a viewer from `prefix`: one of the largest
    /// prefix, while the large prefixes exceed their share. It reads at most 40 prefixes.
    pub fn select_evicted_member(
        &self,
        members: &MemberTable,
        prefix: Option<IpAddr>,
    ) -> Option<SessionId> {
        let (prefixes, capacity) = (members.prefixes(), self.limits.get_viewer_capacity() as f64);
        let (_, largest_prefix) = prefixes.list_by_size().next()?;
        let is_large =
            |count: usize| count as f64 > (capacity * LARGE_PREFIX_RATIO).max(HOUSEHOLD_SIZE);
        let count = prefix.map_or(0, |prefix| prefixes.count_members(prefix)) + 1;
        // An eviction for a large prefix would leave their total unchanged, and so would never end.
        if is_large(count) {
            return None;
        }
        let mut total_count = 0;
        let exceeds_share = (prefixes.list_by_size())
            .take_while(|(count, _)| is_large(*count))
            .any(|(count, _)| {
                total_count += count;
                total_count as f64 > capacity * LARGE_PREFIX_TOTAL_RATIO
            });
        prefixes
            .find_last_member(largest_prefix)
            .filter(|_| exceeds_share)
    }

    /// Returns the team for a member that has just joined or got a new ordinal. `vacant_index` is the
    /// team that takes a member if the hashed one is full.
    pub fn assign_team(
        &self,
        members: &MemberTable,
        record: &MemberRecord,
        vacant_index: usize,
        notices: &NoticeTable,
        random: &mut impl Rng,
    ) -> Assignment {
        let Some(prefix) = record.ordinal.and(record.get_prefix()) else {
            return Assignment::to_vacancy(vacant_index);
        };
        // A prefix's further members would be a large share of a team that has just opened. They
        // enter the team that their hash selected before, and move at everyone else's rate.
        let indices = self.layout.get_open_teams(record.get_pool());
        if indices.is_empty() {
            return Assignment::to_vacancy(vacant_index);
        }
        let min_member_count = members.count_pool_members(record.get_pool()) / indices.len() / 2;
        let mut bucket = select_bucket(record.get_team_hash(), indices.len());
        let has_other_members = members.prefixes().count_members(prefix) > 0;
        while has_other_members
            && bucket > 0
            && members.teams()[indices[bucket]].member_count() < min_member_count
        {
            bucket = select_bucket(record.get_team_hash(), bucket);
        }
        let team_index = indices[bucket];
        if self.has_team_vacancy(members, team_index) {
            return Assignment::to_vacancy(team_index);
        }
        if self.shard_lags.is_stalled(team_index) {
            return Assignment::to_vacancy(vacant_index);
        }
        plan_displacement(
            members,
            record.session,
            prefix,
            (team_index, vacant_index),
            notices,
            random,
        )
        .unwrap_or(Assignment::to_vacancy(vacant_index))
    }

    /// Returns the first choice with a vacancy in the pool of `record`. A monitor goes where monitors are
    /// fewest, in any region.
    pub fn select_team(&self, members: &MemberTable, record: &MemberRecord) -> Option<usize> {
        let teams = members.teams();
        let pools = self.layout.list_pools(record.rendition, record.team_region);
        let mut indices = (pools.filter(|pool| record.is_monitor || *pool == record.get_pool()))
            .flat_map(|pool| self.list_team_choices(pool, record.get_team_hash()))
            .filter(|index| self.has_team_vacancy(members, *index));
        if record.is_monitor {
            indices.min_by_key(|index| teams[*index].monitor_count())
        } else {
            indices.next()
        }
    }

    /// Returns the team to which a member of `team_index` is to move now, and counts that move.
    pub fn poll_move(
        &mut self,
        now: Time,
        members: &MemberTable,
        team_index: usize,
        record: &MemberRecord,
        notices: &NoticeTable,
        random: &mut impl Rng,
    ) -> Option<Assignment> {
        let assignment = self.find_better_team(members, team_index, record, notices, random)?;
        (self.take_move_token(now, members, assignment.team_index)).then_some(assignment)
    }

    /// Returns whether the team at `index` can take a move now, and counts that move.
    pub fn take_move_token(&mut self, now: Time, members: &MemberTable, index: usize) -> bool {
        let move_times = self.move_times.entry(index).or_default();
        while move_times
            .pop_front_if(|moved_at| now - *moved_at > SETTLING_TIME)
            .is_some()
        {}
        // The settled members relay for the new ones, so a team grows by a bounded factor at a time.
        if move_times.len() >= (members.teams()[index].member_count() / 4).max(MIN_CONCURRENT_MOVES)
        {
            return false;
        }
        move_times.push_back(now);
        true
    }

    fn find_better_team(
        &self,
        members: &MemberTable,
        team_index: usize,
        record: &MemberRecord,
        notices: &NoticeTable,
        random: &mut impl Rng,
    ) -> Option<Assignment> {
        let (teams, team_hash) = (members.teams(), record.get_team_hash());
        // Infinite unless hosted teams of the pool still take their own newcomers.
        let home_count = (self.homes.list_teams())
            .filter(|(_, team)| team.pool == record.get_pool())
            .count();
        let home_fill_ratio = members.count_pool_members(record.get_pool()) as f64
            / (home_count as f64 * f64::from(self.limits.team_capacity));
        // A team that has opened beside hosted ones gets its share of their members, as after any growth.
        let fills_new_team = || {
            let hashed_index = self.list_team_choices(record.get_pool(), team_hash).next();
            members.is_mostly_hosted(record.get_pool())
                && home_fill_ratio > 1.0
                && self.layout.is_open(team_index)
                && hashed_index.is_some_and(|index| teams[index].hosted_count() == 0)
        };
        if record.is_hosted
            && !fills_new_team()
            && (is_kept_whole(&self.limits, members, team_index)
                || self.arrivals.is_reserved(team_index))
        {
            return None;
        }
        // It has joined while its team was arriving. The lower ratio keeps this from undoing `fills_new_team`.
        if (home_fill_ratio <= SPLIT_FILL_RATIO || !members.is_mostly_hosted(record.get_pool()))
            && let Some(index) = self.find_vacant_home(members, record)
        {
            return (index != team_index).then(|| Assignment::to_vacancy(index));
        }
        let is_open = self.layout.is_open(team_index);
        // A member in a team of another region leaves it for its own. A closed team's members take any.
        let pools = (self.layout.list_pools(record.rendition, record.region)).filter(|pool| {
            !is_open || (pool.region == record.region && *pool != record.get_pool())
        });
        for pool in pools.filter(|_| !(is_open && record.is_monitor)) {
            let mut record = record.clone();
            record.set_pool(pool);
            if let Some(vacant_index) = self.select_team(members, &record) {
                return Some(self.assign_team(members, &record, vacant_index, notices, random));
            }
        }
        if !is_open {
            return None;
        }
        if record.is_monitor {
            return (self.select_team(members, record))
                .filter(|index| {
                    teams[*index].monitor_count() + 1 < teams[team_index].monitor_count()
                })
                .map(Assignment::to_vacancy);
        }
        let hashed_index = self
            .list_team_choices(record.get_pool(), team_hash)
            .next()?;
        if hashed_index == team_index || self.shard_lags.is_overloaded(hashed_index) {
            return None;
        }
        if self.has_team_vacancy(members, hashed_index) {
            return Some(Assignment::to_vacancy(hashed_index));
        }
        let prefix = record.ordinal.and(record.get_prefix())?;
        plan_displacement(
            members,
            record.session,
            prefix,
            (hashed_index, team_index),
            notices,
            random,
        )
    }

    /// Absent members keep their slots but do not count, so a crashed viewer blocks no replacement.
    fn has_team_vacancy(&self, members: &MemberTable, team_index: usize) -> bool {
        let capacity = self.limits.team_capacity as usize;
        let absent_count = self.absent_counts.get(team_index).copied().unwrap_or(0);
        members.teams()[team_index].member_count() < capacity + absent_count.min(capacity / 4 + 2)
            && !self.arrivals.is_reserved(team_index)
            && !self.shard_lags.is_stalled(team_index)
    }
}

impl Affinity {
    pub fn new(region: Option<RegionName>, group_region: Option<RegionName>) -> Self {
        match group_region {
            _ if group_region == region => Self::Local,
            Some(_) => Self::Remote,
            None => Self::Unassigned,
        }
    }
}

impl Assignment {
    fn to_vacancy(team_index: usize) -> Self {
        Self {
            team_index,
            displaced: None,
        }
    }
}

/// Returns whether the hosted members of the team at `team_index` stay together.
fn is_kept_whole(limits: &Limits, members: &MemberTable, team_index: usize) -> bool {
    team_index < limits.max_team_count as usize
        && (members.teams().get(team_index))
            .is_some_and(|team| team.hosted_count() >= MIN_HOSTED_COUNT)
}

/// Makes room for `session` in the team at `full_index`, by sending a random member to the one at
/// `overflow_index`. Returns `None` if `session` may be in the latter instead: the other members of
/// `prefix` have no larger share of it than of the full team. Overflow thus concentrates no prefix.
fn plan_displacement(
    members: &MemberTable,
    session: SessionId,
    prefix: IpAddr,
    (full_index, overflow_index): (usize, usize),
    notices: &NoticeTable,
    random: &mut impl Rng,
) -> Option<Assignment> {
    let [full_team, overflow_team] =
        [full_index, overflow_index].map(|index| &members.teams()[index]);
    let is_counted = (members.get_location(session))
        .is_some_and(|location| location.team_index == overflow_index);
    let other_count = overflow_team.count_prefix_members(prefix) - usize::from(is_counted);
    let is_within_share = other_count * full_team.member_count()
        <= full_team.count_prefix_members(prefix) * overflow_team.member_count();
    let is_diluted = overflow_team.member_count() as f64
        >= full_team.member_count() as f64 * MIN_OVERFLOW_FILL_RATIO;
    if is_within_share && (is_diluted || is_counted) {
        return None;
    }
    let displaced = (0..DISPLACEMENT_SAMPLE_COUNT)
        .map(|_| Slot(random.random_range(0..full_team.slot_count()) as u16))
        .filter_map(|slot| full_team.get_record(slot))
        .find(|record| {
            // A member that has not resumed after a takeover would not learn of its move.
            !record.is_monitor
                && notices.contains_member(record.session)
                && record.get_prefix().is_none_or(|other| {
                    other != prefix
                        && overflow_team.count_prefix_members(other)
                            < full_team.count_prefix_members(other)
                })
        })?;
    Some(Assignment {
        team_index: full_index,
        displaced: Some((displaced.session, overflow_index)),
    })
}

fn compute_keyed_hash(secret: &[u8; 32], input: &[u8]) -> u64 {
    let hash = blake3::keyed_hash(secret, input);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Jump consistent hashing (Lamping and Veach): one more bucket takes an equal share of the keys
/// from every other bucket, and no other key moves.
pub fn select_bucket(mut key: u64, bucket_count: usize) -> usize {
    let mut bucket = 0;
    loop {
        key = key.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        let next_bucket = ((bucket + 1) << 31) / ((key >> 33) + 1);
        if next_bucket >= bucket_count as u64 {
            return bucket as usize;
        }
        bucket = next_bucket;
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn new_bucket_takes_an_equal_share_and_nothing_else_moves() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let keys: Vec<u64> = (0..50_000).map(|_| random.random()).collect();
        let moved: Vec<_> = keys
            .iter()
            .filter(|key| select_bucket(**key, 9) != select_bucket(**key, 10))
            .collect();
        assert!(moved.iter().all(|key| select_bucket(**key, 10) == 9));
        assert!((4_700..5_300).contains(&moved.len()), "{}", moved.len());
    }
}

//! The other groups of the broadcast: which of them live, and which have room.

mod exchange;
mod record;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::{RegionName, Time, millis};

pub use self::exchange::{DirectoryMessage, MAX_EDGE_RECORD_SIZE, RecordUpdate};
use self::exchange::{Exchange, GroupReport};
pub use self::record::{FailureCounts, GroupRecord, decode_group_status};
use self::record::{is_of_earlier_release, is_streaming};
use super::home_teams::HomeTeam;
use super::placement::{Affinity, compute_group_rank, select_group};
use crate::config::SplitterConfig;
use crate::group_addresses::AddressVersion;
use crate::move_claim::{GroupId, MoveClaim};
use crate::status::{GroupStatus, StaleGroup};

/// A group that has not been heard for this long is lost. A report waits for one interval at its sender
/// and one at a core node, and the rest is for jitter.
const LOSS_TIMEOUT: Duration = millis(450);

/// A team's next host waits this long for the one before it. That one may first be asked 0.5 s after the loss is
/// known, then assembles the team, and may be a continent away. A shorter wait splits the team between the two.
const HOST_TIMEOUT: Duration = millis(1_500);

/// A group without a new record for this long has no active splitter. It exceeds the 3 s of a takeover.
const RECORD_TIMEOUT: Duration = millis(3_500);

/// A viewer reports that a group has failed it no sooner than this after the group has last heard it.
const FAILURE_REPORT_DELAY: Duration = millis(2_500);

/// Such a report counts for this long, unless a viewer is heard.
const FAILURE_REPORT_LIFETIME: Duration = millis(120_000);

/// A team whose first this many hosts are all lost or full does not move whole.
pub const MAX_HOST_COUNT: usize = 6;

/// A team tries this many hosts of its region before the others, so that it also moves when all of those are lost.
const LOCAL_HOST_COUNT: usize = 2;

/// Which hosted teams stand in for their lost groups in the choice of a viewer's group.
#[derive(Clone, Copy)]
pub enum HomeFilter {
    None,
    /// The viewer's placement hash is unknown, so any team that this group hosts may be its own.
    Local,
    /// Those that this placement hash selects, at any host.
    Hash(u64),
}

pub struct Directory {
    /// Those that this group hosts.
    home_teams: Vec<HomeTeam>,
    own_name: String,
    own_group: GroupId,
    own_region: Option<RegionName>,
    placement_secret: [u8; 32],
    pub exchange: Exchange,
    groups: BTreeMap<GroupId, Entry>,
    /// Of this group's last record in the store.
    stored_at: Option<Time>,
    /// Whether the operator has drained this group. `None` until a command, the leader or the store says.
    is_draining: Option<bool>,
    /// The effect of the latest command.
    drain_command: Option<bool>,
    /// As of the active splitter's last heartbeat.
    is_leader_draining: Option<bool>,
    has_stream: bool,
    /// The first tick.
    started_at: Time,
    /// Since when this process has been cut off from the groups that have the stream.
    isolated_since: Option<Time>,
    /// When another group last passed on a viewer's report that this group had failed it.
    failure_reported_at: Option<Time>,
    /// The other groups, in a secret order that all groups share. The first `host_count` can host any team.
    fallback_groups: Vec<FallbackGroup>,
    host_count: usize,
    /// This group's index in that order among the groups of its region, and their count.
    region_position: (usize, usize),
    /// Changes with those three.
    address_version: AddressVersion,
}

#[derive(PartialEq)]
pub struct FallbackGroup {
    pub id: GroupId,
    pub addresses: Vec<SocketAddr>,
    region: Option<RegionName>,
}

struct Entry {
    record: GroupRecord,
    /// `None` for a record from the store, which may be left over from an earlier broadcast.
    received_at: Option<Time>,
    /// When a process that holds the group's sessions last reported.
    heard_at: Time,
    is_leaving: bool,
}

impl Directory {
    pub fn new(config: &SplitterConfig) -> Self {
        let own_group = GroupId::from_name(&config.group_name);
        Self {
            home_teams: Vec::new(),
            own_name: config.group_name.clone(),
            own_group,
            own_region: config.get_region(),
            placement_secret: config.placement_secret,
            exchange: Exchange::new(&config.create_node_table()),
            groups: BTreeMap::new(),
            stored_at: None,
            is_draining: None,
            drain_command: None,
            is_leader_draining: None,
            has_stream: false,
            started_at: Time::MAX,
            isolated_since: None,
            failure_reported_at: None,
            fallback_groups: Vec::new(),
            host_count: 0,
            region_position: (0, 1),
            address_version: AddressVersion::default(),
        }
    }

    pub fn own_group(&self) -> GroupId {
        self.own_group
    }

    pub fn own_region(&self) -> Option<RegionName> {
        self.own_region
    }

    pub fn home_teams(&self) -> &[HomeTeam] {
        &self.home_teams
    }

    /// Returns whether that is a change.
    pub fn replace_home_teams(&mut self, teams: Vec<HomeTeam>) -> bool {
        std::mem::replace(&mut self.home_teams, teams) != self.home_teams
    }

    /// Returns `None` if `claim` has no bucket, or this process has never had a record of its group.
    pub fn create_home_team(&self, claim: &MoveClaim) -> Option<HomeTeam> {
        let (bucket, record) = (claim.bucket?, &self.groups.get(&claim.team.group)?.record);
        (!record.status.name.is_empty()).then(|| HomeTeam {
            group_name: record.status.name.clone(),
            group_region: record.region,
            pool: claim.record.get_pool(),
            bucket,
        })
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining == Some(true)
    }

    /// Returns whether this process would hear of another group that lives.
    pub fn is_current(&self, now: Time) -> bool {
        self.exchange.is_core() || now - self.exchange.get_contact_time() < LOSS_TIMEOUT
    }

    /// Returns whether this group has lost the stream, which other groups may still have.
    pub fn is_isolated(&self) -> bool {
        self.isolated_since.is_some()
    }

    /// Returns whether this group sends its viewers to the others one by one: it is drained, or has been
    /// isolated for longer than its teams take to move.
    pub fn is_evacuating(&self, now: Time) -> bool {
        self.is_draining() || (self.isolated_since).is_some_and(|time| now - time > RECORD_TIMEOUT)
    }

    /// Returns whether viewers have told other groups that this one failed them, after it last heard
    /// a viewer at `viewer_heard_at`.
    pub fn is_unreachable(&self, now: Time, viewer_heard_at: Option<Time>) -> bool {
        self.failure_reported_at.is_some_and(|reported_at| {
            now - reported_at < FAILURE_REPORT_LIFETIME
                && viewer_heard_at < Some(reported_at - FAILURE_REPORT_DELAY)
        })
    }

    /// Adds 1 in `counts` for each other group that has one of `failed_addresses`.
    pub fn count_failures(&self, failed_addresses: &[SocketAddr], counts: &mut FailureCounts) {
        for Entry { record, .. } in self.groups.values() {
            if record.has_any_address(failed_addresses) {
                *counts.entry(record.status.name.clone()).or_default() += 1;
            }
        }
    }

    pub fn address_version(&self) -> AddressVersion {
        self.address_version
    }

    /// Returns whether the members know of another group.
    pub fn has_fallback_groups(&self) -> bool {
        !self.fallback_groups.is_empty()
    }

    /// Yields every other group that has been live, in the order in which the team of `region` at `team_index`
    /// tries them. The first choice rotates, and the groups of a region start at even distances. So the teams of
    /// a lost group spread evenly, and so do those of a lost region.
    pub fn list_fallback_groups(
        &self,
        team_index: usize,
        region: Option<RegionName>,
    ) -> impl Iterator<Item = &FallbackGroup> {
        let (hosts, others) = self.fallback_groups.split_at(self.host_count);
        let affinities = [Affinity::Local, Affinity::Remote, Affinity::Unassigned];
        let has_affinity =
            move |group: &FallbackGroup, affinity| Affinity::new(region, group.region) == affinity;
        let [mut local_hosts, remote_hosts, last_hosts] = affinities.map(|affinity| {
            let mut groups =
                Vec::from_iter(hosts.iter().filter(|group| has_affinity(group, affinity)));
            let (own_index, group_count) = self.region_position;
            let first_index =
                (own_index * groups.len() / group_count + team_index) % groups.len().max(1);
            groups.rotate_left(first_index);
            groups
        });
        let later_hosts = local_hosts.split_off(LOCAL_HOST_COUNT.min(local_hosts.len()));
        let others = (affinities.into_iter()).flat_map(move |affinity| {
            others
                .iter()
                .filter(move |group| has_affinity(group, affinity))
        });
        let hosts = [local_hosts, remote_hosts, later_hosts, last_hosts];
        hosts.into_iter().flatten().chain(others)
    }

    /// Yields this group and the others that the core hears, whose teams must not move.
    pub fn list_heard_groups(&self, now: Time) -> impl Iterator<Item = GroupId> {
        (self.groups.iter())
            .filter(move |(_, entry)| !entry.is_lost(now))
            .map(|(group, _)| *group)
            .chain([self.own_group])
    }

    /// Returns whether the group of `claim` is lost, and it is this group's turn to host the team. Each
    /// earlier host that seems able to has [`HOST_TIMEOUT`] for that, since it may know less than this one.
    pub fn should_host(&self, now: Time, claim: &MoveClaim) -> bool {
        let Some(rank) = (claim.hosts.iter()).position(|group| *group == self.own_group) else {
            return false;
        };
        let earlier_count = (claim.hosts[..rank].iter())
            .filter_map(|group| self.groups.get(group))
            .filter(|entry| entry.can_host(now, claim.team_size))
            .count();
        // A process that has started after the loss has never heard that group.
        let entry = self.groups.get(&claim.team.group);
        let lost_at = entry.map_or(Time::MIN, Entry::get_loss_time);
        self.is_current(now)
            && claim.team.group != self.own_group
            && now >= lost_at.max(self.started_at) + HOST_TIMEOUT * earlier_count as u32
    }

    /// Returns the region of each group that has one, by name.
    pub fn list_group_regions(&self) -> BTreeMap<String, RegionName> {
        (self
            .list_entries()
            .map(|entry| (&entry.record.status.name, entry.record.region)))
        .chain([(&self.own_name, self.own_region)])
        .filter_map(|(name, region)| Some((name.clone(), region?)))
        .collect()
    }

    pub fn list_live_groups(&self, now: Time) -> Vec<GroupStatus> {
        let entries = self.list_entries().filter(|entry| entry.has_record(now));
        entries.map(|entry| entry.record.status.clone()).collect()
    }

    /// Leaves out the groups that were drained, which is how an operator removes one. The last record of
    /// such a group can still count viewers, because it is up to a second older than the stop.
    pub fn list_stale_groups(&self, now: Time) -> impl Iterator<Item = StaleGroup> {
        self.list_entries()
            .filter(move |entry| !entry.has_record(now) && !entry.record.status.is_draining)
            .map(move |entry| StaleGroup {
                record_age_ms: (entry.received_at).map(|time| (now - time).as_millis() as u64),
                last_status: entry.record.status.clone(),
                is_configured: false,
            })
    }

    /// Returns the addresses of the group for a viewer's region and group key, unless it is this one.
    /// `has_vacancy` says whether this group takes part. No group with one of `failed_addresses` does,
    /// because only the viewer knows whether it reaches a group.
    pub fn select_other_group(
        &self,
        now: Time,
        viewer: (Option<RegionName>, u64),
        filter: HomeFilter,
        has_vacancy: bool,
        failed_addresses: &[SocketAddr],
    ) -> Option<Vec<SocketAddr>> {
        let targets = Vec::from_iter(
            (self.list_redirect_targets(now))
                .filter(|record| !record.has_any_address(failed_addresses)),
        );
        let others = (targets.iter())
            .map(|record| (record.status.name.as_str(), record.region, Some(*record)));
        let homes = (targets.iter())
            .flat_map(|record| record.home_teams.iter().map(|team| (team, Some(*record))))
            .chain((self.home_teams.iter().filter(|_| has_vacancy)).map(|team| (team, None)))
            .filter(|(team, host)| match filter {
                _ if team.pool.region != viewer.0 => false,
                HomeFilter::None => false,
                HomeFilter::Local => host.is_none(),
                HomeFilter::Hash(hash) => team.contains_hash(hash),
            })
            // A group that has returned takes its newcomers itself.
            .filter(|(team, _)| {
                let entry = self.groups.get(&GroupId::from_name(&team.group_name));
                team.group_name != self.own_name && !entry.is_some_and(|entry| entry.is_live(now))
            })
            .map(|(team, host)| (team.group_name.as_str(), team.group_region, host));
        let own = has_vacancy.then_some((self.own_name.as_str(), self.own_region, None));
        let record = select_group(
            &self.placement_secret,
            viewer,
            others.chain(own).chain(homes),
        )??;
        Some(record.addresses.clone())
    }

    /// Returns the addresses of a live core group that `seed` selects, without one of `failed_addresses` if possible.
    pub fn select_core_group(
        &self,
        now: Time,
        seed: u64,
        failed_addresses: &[SocketAddr],
    ) -> Option<Vec<SocketAddr>> {
        let entries = (self.groups.iter())
            .filter(|(group, entry)| entry.is_live(now) && self.exchange.is_core_group(**group));
        let records = entries.map(|(_, entry)| &entry.record);
        let record = records.max_by_key(|record| {
            let rank = compute_group_rank(&self.placement_secret, seed, &record.status.name);
            (!record.has_any_address(failed_addresses), rank)
        })?;
        Some(record.addresses.clone())
    }

    /// A group without a stream takes viewers only while no group has one, as before a kickoff.
    /// A drained group takes them only while it alone has the stream.
    pub fn list_redirect_targets(&self, now: Time) -> impl Iterator<Item = &GroupRecord> {
        // An isolated group keeps the last targets that it knew.
        let known_at = (self.isolated_since).map_or(now, |_| self.exchange.get_contact_time());
        let records = (self.groups.values())
            .filter(move |entry| entry.is_live(known_at))
            .map(|entry| &entry.record);
        let is_serving = |record: &GroupRecord| record.has_vacancy && record.has_stream();
        let is_target: fn(&GroupRecord) -> bool =
            if self.has_stream || records.clone().any(is_serving) {
                is_serving
            } else if records.clone().any(GroupRecord::could_serve_while_drained) {
                GroupRecord::could_serve_while_drained
            } else {
                |record| record.has_vacancy
            };
        records.filter(move |record| is_target(record))
    }

    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = Some(is_draining);
        self.drain_command = Some(is_draining);
    }

    /// A heartbeat can predate a command, so only a change of `is_draining` overrides one. An
    /// earlier release announces a drain in no other way.
    pub fn handle_leader_draining(&mut self, is_draining: bool) {
        let previous = self.is_leader_draining.replace(is_draining);
        if self.drain_command.is_none() || previous == Some(!is_draining) {
            self.is_draining = Some(is_draining);
        }
    }

    /// Runs once per tick. `stream_idle_ms` is the time since this process last had media, if it ever has.
    pub fn handle_tick(&mut self, now: Time, stream_idle_ms: Option<u64>) {
        self.started_at = self.started_at.min(now);
        self.has_stream = is_streaming(stream_idle_ms);
        let (contact_time, idle_time) = (
            self.exchange.get_contact_time(),
            stream_idle_ms.map_or(Duration::MAX, millis),
        );
        let silence = now - contact_time;
        // A core node has a feed, so it is isolated only if its stream has stopped with the contact.
        let is_isolated = silence.min(idle_time) >= LOSS_TIMEOUT
            && (!self.exchange.is_core() || silence.abs_diff(idle_time) < LOSS_TIMEOUT)
            && (self.groups.values()).any(|entry| entry.is_live(contact_time));
        self.isolated_since = is_isolated.then(|| self.isolated_since.unwrap_or(now));
        if self.is_current(now) && !is_isolated {
            self.update_fallback_groups(now);
        }
    }

    /// Takes the reports that the node at `node_index` has sent.
    pub fn handle_reports(&mut self, now: Time, node_index: usize, reports: Vec<GroupReport>) {
        for report in self.exchange.handle_reports(now, node_index, reports) {
            if let RecordUpdate::Whole(bytes) = &report.record
                && let Some(record) = GroupRecord::decode(bytes)
                && GroupId::from_name(&record.status.name) == report.group
            {
                self.insert_record(now, report.group, record);
            }
            let entry = self.groups.entry(report.group).or_default();
            if let RecordUpdate::Equivalent = report.record {
                entry.received_at = entry.received_at.and(Some(now));
            }
            if now - report.silence >= entry.heard_at {
                (entry.heard_at, entry.is_leaving) = (now - report.silence, report.is_leaving);
            }
        }
    }

    /// Takes a record from the store. That of another group only lists the group as stale.
    ///
    /// Returns `is_draining` of this group's record, if that is the first or has changed, a release without
    /// commands has written it, and it contradicts the command.
    pub fn handle_stored_record(&mut self, bytes: &[u8]) -> Option<bool> {
        let record = GroupRecord::decode(bytes)?;
        if record.status.name != self.own_name {
            let group = GroupId::from_name(&record.status.name);
            let entry = self.groups.entry(group).or_default();
            if entry.received_at.is_none() {
                entry.record = record;
            }
            return None;
        }
        let is_new = self.stored_at.replace(record.published_at) != Some(record.published_at);
        // A drain outlasts a restart of the whole group.
        self.is_draining.get_or_insert(record.status.is_draining);
        Some(record.status.is_draining).filter(|is_draining| {
            is_new && self.drain_command == Some(!is_draining) && is_of_earlier_release(bytes)
        })
    }

    /// Yields the entries in the order of their names.
    fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        let mut entries = Vec::from_iter(self.groups.values());
        // A group is heard up to a second before its first record.
        entries.retain(|entry| !entry.record.status.name.is_empty());
        entries.sort_by_key(|entry| &entry.record.status.name);
        entries.into_iter()
    }

    fn insert_record(&mut self, now: Time, group: GroupId, record: GroupRecord) {
        let entry = self.groups.entry(group).or_default();
        let previous = &entry.record;
        // Each core node forwards a copy, and they can overtake each other.
        let is_repeated = entry.has_record(now)
            && previous.addresses.first() == record.addresses.first()
            && (record.published_at..record.published_at + LOSS_TIMEOUT)
                .contains(&previous.published_at);
        if is_repeated {
            return;
        }
        if entry.received_at.is_some()
            && record.failure_counts.get(&self.own_name)
                > previous.failure_counts.get(&self.own_name)
        {
            self.failure_reported_at = Some(now);
        }
        (entry.record, entry.received_at) = (record, Some(now));
    }

    /// A group keeps its rank while its record lasts, so all members of a team hold the same order while
    /// a loss is being detected.
    fn update_fallback_groups(&mut self, now: Time) {
        let is_host =
            |entry: &Entry| entry.has_record(now) && entry.record.max_hosted_size == usize::MAX;
        let mut entries =
            Vec::from_iter((self.groups.iter()).filter(|(_, entry)| entry.received_at.is_some()));
        let compute_rank = |name| compute_group_rank(&self.placement_secret, 0, name);
        entries.sort_by_cached_key(|(_, entry)| {
            Reverse((is_host(entry), compute_rank(&entry.record.status.name)))
        });
        let own_rank = compute_rank(&self.own_name);
        let region_ranks = Vec::from_iter(
            (entries.iter())
                .filter(|(_, entry)| entry.record.region == self.own_region)
                .map(|(_, entry)| compute_rank(&entry.record.status.name)),
        );
        let own_index = region_ranks.iter().filter(|rank| **rank > own_rank).count();
        let region_position = (own_index, region_ranks.len() + 1);
        let host_count = entries.iter().filter(|(_, entry)| is_host(entry)).count();
        let groups = Vec::from_iter(entries.into_iter().map(|(group, entry)| {
            // A takeover in that group then changes nothing here.
            let mut addresses = entry.record.addresses.clone();
            addresses.sort();
            FallbackGroup {
                id: *group,
                addresses,
                region: entry.record.region,
            }
        }));
        if (host_count, region_position, &groups)
            != (self.host_count, self.region_position, &self.fallback_groups)
        {
            (self.host_count, self.region_position, self.fallback_groups) =
                (host_count, region_position, groups);
            self.address_version.record_change();
        }
    }
}

impl Entry {
    fn has_record(&self, now: Time) -> bool {
        (self.received_at).is_some_and(|time| now - time < RECORD_TIMEOUT)
    }

    fn get_loss_time(&self) -> Time {
        self.heard_at + LOSS_TIMEOUT * u32::from(!self.is_leaving)
    }

    fn is_lost(&self, now: Time) -> bool {
        now >= self.get_loss_time()
    }

    fn is_live(&self, now: Time) -> bool {
        self.has_record(now) && !self.is_lost(now)
    }

    fn can_host(&self, now: Time, team_size: usize) -> bool {
        self.is_live(now) && self.record.max_hosted_size >= team_size
    }
}

impl Default for Entry {
    fn default() -> Self {
        Self {
            record: GroupRecord::default(),
            received_at: None,
            heard_at: Time::MIN,
            is_leaving: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_config;

    #[test]
    fn teams_of_a_lost_region_spread_evenly_over_the_other_groups() {
        let regions = ["eu", "sa", "us"].map(|name| name.parse::<RegionName>().unwrap());
        let list_groups = || (0..51).map(|index| (format!("edge{index}"), regions[index % 3]));
        let mut hosted_counts = BTreeMap::<GroupId, usize>::new();
        for (own_name, own_region) in list_groups().step_by(3) {
            let mut config = create_config(0);
            config.regions.add_group(&own_name, own_region).unwrap();
            config.group_name.clone_from(&own_name);
            let mut directory = Directory::new(&config);
            for (name, region) in list_groups().filter(|(name, _)| *name != own_name) {
                let mut record = GroupRecord {
                    max_hosted_size: usize::MAX,
                    region: Some(region),
                    ..GroupRecord::default()
                };
                record.status.name.clone_from(&name);
                directory.insert_record(Time::ZERO, GroupId::from_name(&name), record);
            }
            directory.update_fallback_groups(Time::ZERO);
            for team_index in 0..8 {
                let mut hosts = directory.list_fallback_groups(team_index, Some(own_region));
                let host = hosts.find(|host| host.region != Some(own_region)).unwrap();
                *hosted_counts.entry(host.id).or_default() += 1;
            }
        }
        assert_eq!(Vec::from_iter(hosted_counts.into_values()), [4; 34]);
    }
}

//! The other splitter groups of the broadcast, as the store lists them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use proofcast_proto::wire::{decode_extended_record, decode_message, encode_message};
use proofcast_proto::{Time, millis};

use super::PUBLISH_INTERVAL;
use super::group_lags::GroupLags;
use super::monitor_balance::Coverage;
use super::placement::compute_group_rank;
use crate::config::SplitterConfig;
use crate::group_addresses::AddressVersion;
use crate::status::{GroupStatus, Readiness, StaleGroup};
use proofcast_cluster::LiveEdge;

/// A group whose record has not changed for this long is down, or the store is.
const GROUP_TIMEOUT: Duration = millis(3_500);

/// After this long without a change, this process admits that group's viewers itself. It is below
/// the 3 s for which they wait for a takeover, so none is redirected to the group that it has lost.
const REDIRECT_TIMEOUT: Duration = millis(2_500);

/// A group that has sealed no media for this long has no stream. Shorter gaps occur in a takeover.
const MAX_STREAM_IDLE_MS: u64 = 1_000;

/// A group that lags another by this much takes no viewers, and sends its own there. It exceeds the
/// stall of a takeover, and the recommended skew between two feeds.
const MAX_GROUP_LAG: Duration = millis(3_500);

/// The same, if the other group is drained or full. It allows for the largest skew, 8 s.
const MAX_LAG_WITHOUT_VACANCY: Duration = millis(9_500);

/// A viewer's report that this group has failed it counts for this long, unless a viewer is heard.
const FAILURE_REPORT_LIFETIME: Duration = millis(120_000);

/// By group name: the joins, since the process started, that said that this group had failed the viewer.
pub type FailureCounts = BTreeMap<String, u64>;

pub struct Directory {
    own_name: String,
    placement_secret: [u8; 32],
    groups: BTreeMap<String, Entry>,
    /// This group's record as the store returns it.
    own_entry: Option<Entry>,
    /// Whether the operator has drained this group. `None` until a command, the leader or the store says.
    is_draining: Option<bool>,
    /// The effect of the latest command.
    drain_command: Option<bool>,
    /// As of the active splitter's last heartbeat.
    is_leader_draining: Option<bool>,
    has_stream: bool,
    /// Since when this group has had no stream, while any other has.
    stream_elsewhere_since: Option<Time>,
    lags: GroupLags,
    /// The groups that are behind the best known live edge, this one included.
    lagging_names: BTreeSet<String>,
    /// Whether this group is one of them, and another can take its viewers.
    is_replaceable: bool,
    /// When another group last passed on a viewer's report that this group had failed it.
    failure_reported_at: Option<Time>,
    /// Changes with the set of [`Self::list_fallback_addresses`].
    address_version: AddressVersion,
}

pub struct OwnRecord<'a> {
    pub status: &'a GroupStatus,
    pub edge: &'a LiveEdge,
    /// On the publisher's clock.
    pub published_at: Time,
    /// When the record was seen to change. `None` if it may be left over from an earlier broadcast.
    pub changed_at: Option<Time>,
}

struct Entry {
    record: GroupRecord,
    extension: RecordExtension,
    /// When the record was seen to change. The store also keeps those of earlier broadcasts.
    changed_at: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct GroupRecord {
    /// On the publisher's clock. It makes each record differ from the last.
    published_at: Time,
    /// The active splitter's addresses first.
    addresses: Vec<SocketAddr>,
    /// Whether the group would admit a new viewer. Unlike the counts in `status`, it leaves out crashed members.
    has_vacancy: bool,
    status: GroupStatus,
}

/// Follows a [`GroupRecord`]. One that a release before 0.3.0 has stored decodes as the default.
#[derive(Default, Serialize, Deserialize)]
struct RecordExtension {
    failure_counts: FailureCounts,
    catching_up_indices: Vec<usize>,
    edge: LiveEdge,
    /// The groups that lag the publisher's too far. Only the stream that is ahead can measure that.
    lagging_names: BTreeSet<String>,
}

/// Returns the status in a record of the store's directory, unless another version wrote it.
pub fn decode_group_status(record: &[u8]) -> Option<GroupStatus> {
    Some(decode_message::<GroupRecord>(record).ok()?.status)
}

fn decode_record(bytes: &[u8]) -> Option<(GroupRecord, RecordExtension)> {
    let (mut record, extension) =
        decode_extended_record::<GroupRecord, RecordExtension>(bytes).ok()?;
    for (index, process) in record.status.splitters.iter_mut().enumerate() {
        let is_catching_up = extension.catching_up_indices.contains(&index);
        process.state = (process.state.take()).map(|state| state.with_catch_up(is_catching_up));
    }
    Some((record, extension))
}

impl Directory {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            own_name: config.group_name.clone(),
            placement_secret: config.placement_secret,
            groups: BTreeMap::new(),
            own_entry: None,
            is_draining: None,
            has_stream: false,
            drain_command: None,
            is_leader_draining: None,
            stream_elsewhere_since: None,
            lags: GroupLags::default(),
            lagging_names: BTreeSet::new(),
            is_replaceable: false,
            failure_reported_at: None,
            address_version: AddressVersion::default(),
        }
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining == Some(true)
    }

    /// Returns whether this group sends its viewers to the others: it is drained, or lags their stream.
    pub fn is_evacuating(&self) -> bool {
        self.is_draining() || self.is_replaceable
    }

    /// Returns whether viewers without a session should follow another group. They need no vacancy there.
    pub fn is_evacuating_cache_viewers(&self, now: Time) -> bool {
        let has_target = (self.list_live_groups(now))
            .any(|status| !status.is_draining && self.is_current_stream(status));
        (self.is_draining() && (has_target || !self.has_stream))
            || self.lagging_names.contains(&self.own_name)
            || (self.stream_elsewhere_since)
                .is_some_and(|time| now - time >= MAX_LAG_WITHOUT_VACANCY)
    }

    /// Returns whether a viewer without a session should start with this group's blocks.
    pub fn accepts_cache_viewers(&self, now: Time) -> bool {
        self.stream_elsewhere_since.is_none() && !self.is_evacuating_cache_viewers(now)
    }

    /// Returns whether viewers have told other groups that this one failed them, after it last heard
    /// a viewer at `viewer_heard_at`. A viewer reports that no sooner than [`REDIRECT_TIMEOUT`] later.
    pub fn is_unreachable(&self, now: Time, viewer_heard_at: Option<Time>) -> bool {
        self.failure_reported_at.is_some_and(|reported_at| {
            now - reported_at < FAILURE_REPORT_LIFETIME
                && viewer_heard_at < Some(reported_at - REDIRECT_TIMEOUT)
        })
    }

    /// Adds 1 in `counts` for each other group that has one of `failed_addresses`.
    pub fn count_failures(&self, failed_addresses: &[SocketAddr], counts: &mut FailureCounts) {
        for (name, entry) in &self.groups {
            if entry.record.has_any_address(failed_addresses) {
                *counts.entry(name.clone()).or_default() += 1;
            }
        }
    }

    pub fn address_version(&self) -> AddressVersion {
        self.address_version
    }

    /// Returns the addresses of every other group that has been live, in the order of their rank.
    /// Stale groups stay listed, because all look stale during an outage of the store.
    pub fn list_fallback_addresses(&self, placement_hash: u64) -> Vec<SocketAddr> {
        let mut groups = Vec::from_iter(&self.groups);
        groups.sort_by_cached_key(|(name, _)| {
            Reverse(compute_group_rank(
                &self.placement_secret,
                placement_hash,
                name,
            ))
        });
        (groups
            .iter()
            .flat_map(|(_, entry)| entry.list_confirmed_addresses()))
        .collect()
    }

    pub fn list_live_groups(&self, now: Time) -> impl Iterator<Item = &GroupStatus> {
        self.groups
            .values()
            .filter(move |entry| entry.is_live(now))
            .map(|entry| &entry.record.status)
    }

    /// Leaves out the groups that were drained, which is how an operator removes one. The last record of
    /// such a group can still count viewers, because it is up to [`PUBLISH_INTERVAL`] older than the stop.
    pub fn list_stale_groups(&self, now: Time) -> impl Iterator<Item = StaleGroup> {
        self.groups
            .values()
            .filter(move |entry| !entry.is_live(now) && !entry.record.status.is_draining)
            .map(move |entry| StaleGroup {
                record_age_ms: entry.changed_at.map(|time| (now - time).as_millis() as u64),
                last_status: entry.record.status.clone(),
                is_configured: false,
            })
    }

    /// Returns this group's record as the store has it.
    pub fn get_own_record(&self) -> Option<OwnRecord<'_>> {
        let entry = self.own_entry.as_ref()?;
        Some(OwnRecord {
            status: &entry.record.status,
            edge: &entry.extension.edge,
            published_at: entry.record.published_at,
            changed_at: entry.changed_at,
        })
    }

    pub fn is_current(&self, now: Time) -> bool {
        self.own_entry
            .as_ref()
            .is_some_and(|entry| entry.is_live(now))
    }

    /// Returns the addresses of the group that rendezvous hashing selects, unless it is this one.
    /// `has_vacancy` says whether this group takes part. No group with one of `failed_addresses` does,
    /// because only the viewer knows whether it reaches a group.
    pub fn select_other_group(
        &self,
        now: Time,
        placement_hash: u64,
        has_vacancy: bool,
        failed_addresses: &[SocketAddr],
    ) -> Option<Vec<SocketAddr>> {
        let compute_rank = |name| compute_group_rank(&self.placement_secret, placement_hash, name);
        let (rank, record) = (self.list_redirect_targets(now))
            .filter(|record| !record.has_any_address(failed_addresses))
            .map(|record| (compute_rank(&record.status.name), record))
            .max_by_key(|(rank, _)| *rank)?;
        (!has_vacancy || rank > compute_rank(&self.own_name)).then(|| record.addresses.clone())
    }

    /// Yields the addresses and the monitor coverage of each group that can take monitors.
    pub fn list_coverages(&self, now: Time) -> impl Iterator<Item = (&[SocketAddr], Coverage)> {
        self.list_redirect_targets(now).map(|record| {
            let GroupStatus {
                monitor_count,
                team_count,
                ..
            } = record.status;
            (
                &record.addresses[..],
                Coverage {
                    monitor_count,
                    team_count,
                },
            )
        })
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

    /// Runs once per tick. `stream_idle_ms` is the time since this process last sealed media, if it ever has.
    pub fn compare_streams(&mut self, now: Time, is_active: bool, stream_idle_ms: Option<u64>) {
        self.has_stream = is_streaming(stream_idle_ms);
        // In an outage of the store the last records count.
        let is_elsewhere = !self.has_stream
            && self.groups.values().any(|entry| {
                entry.record.has_stream()
                    && (entry.is_live(now) || (entry.changed_at.is_some() && !self.is_current(now)))
            });
        self.stream_elsewhere_since =
            is_elsewhere.then(|| self.stream_elsewhere_since.unwrap_or(now));
        self.lagging_names = self.find_lagging_names(now);
        self.is_replaceable = is_active
            && self.lagging_names.contains(&self.own_name)
            && (self.list_redirect_targets(now))
                .any(|record| self.is_current_stream(&record.status));
    }

    /// Takes the media of a block that this process has sealed.
    pub fn record_media(&mut self, now: Time, media: &[u8]) {
        self.lags.record_media(now, media);
    }

    /// Returns the newest media that this process has sealed.
    pub fn create_edge(&self) -> LiveEdge {
        self.lags.create_edge()
    }

    pub fn encode_record(
        &self,
        now: Time,
        addresses: Vec<SocketAddr>,
        has_vacancy: bool,
        mut status: GroupStatus,
        failure_counts: &FailureCounts,
    ) -> Bytes {
        let mut catching_up_indices = Vec::new();
        for (index, process) in status.splitters.iter_mut().enumerate() {
            if let Some(state) = &mut process.state
                && state.readiness == Readiness::CatchingUp
            {
                state.readiness = Readiness::Ready;
                catching_up_indices.push(index);
            }
        }
        let record = GroupRecord {
            published_at: now,
            addresses,
            has_vacancy,
            status,
        };
        let extension = RecordExtension {
            failure_counts: failure_counts.clone(),
            catching_up_indices,
            edge: self.create_edge(),
            lagging_names: self.list_lagging_groups(has_vacancy).cloned().collect(),
        };
        encode_message(&(record, extension))
    }

    /// Takes a result of [`Self::encode_record`] from the store. One of another version is ignored.
    ///
    /// A release that stores no commands writes records without an extension. Returns `is_draining` of
    /// such a record of this group, if it is the first or has changed, and contradicts the command.
    pub fn handle_record(&mut self, now: Time, bytes: &[u8]) -> Option<bool> {
        let mut earlier_build_state = None;
        match decode_record(bytes) {
            Some((record, extension)) if record.status.name == self.own_name => {
                let is_new = (self.own_entry.as_ref())
                    .is_none_or(|entry| entry.record.published_at != record.published_at);
                earlier_build_state = Some(record.status.is_draining).filter(|is_draining| {
                    is_new
                        && self.drain_command == Some(!is_draining)
                        && encode_message(&record).len() == bytes.len()
                });
                // A drain outlasts a restart of the whole group.
                self.is_draining.get_or_insert(record.status.is_draining);
                self.own_entry = Some(Entry::new(now, record, extension, self.own_entry.as_ref()));
            }
            Some((record, extension)) => self.insert_record(now, record, extension),
            None => {}
        }
        earlier_build_state
    }

    /// Returns the groups that lag this one too far, given whether it `has_vacancy`.
    fn list_lagging_groups(&self, has_vacancy: bool) -> impl Iterator<Item = &String> {
        let max_lag = match has_vacancy {
            true => MAX_GROUP_LAG,
            false => MAX_LAG_WITHOUT_VACANCY,
        };
        (self.groups.keys())
            .filter(move |name| self.has_stream && self.lags.get_lag(name) >= max_lag)
    }

    fn find_lagging_names(&self, now: Time) -> BTreeSet<String> {
        let entries =
            (self.groups.values().chain(&self.own_entry)).filter(|entry| entry.is_live(now));
        entries
            .flat_map(|entry| entry.extension.lagging_names.iter().cloned())
            .collect()
    }

    fn is_current_stream(&self, status: &GroupStatus) -> bool {
        is_streaming(status.stream_idle_ms) && !self.lagging_names.contains(&status.name)
    }

    /// A group without a stream takes viewers only while no group has one, as before a kickoff.
    /// A drained group takes them only while it alone has the stream.
    fn list_redirect_targets(&self, now: Time) -> impl Iterator<Item = &GroupRecord> {
        // In an outage of the store, a drained group without a stream keeps the last targets.
        let read_at = (self.own_entry.as_ref())
            .and_then(|entry| entry.changed_at)
            .filter(|time| self.is_draining() && !self.has_stream && now - *time > PUBLISH_INTERVAL)
            .unwrap_or(now);
        let records = (self.groups.values())
            .filter(move |entry| entry.changed_at > Some(read_at - REDIRECT_TIMEOUT))
            .map(|entry| &entry.record)
            .filter(|record| !self.lagging_names.contains(&record.status.name));
        let is_serving = |record: &GroupRecord| record.has_vacancy && record.has_stream();
        let is_target: fn(&GroupRecord) -> bool = if (self.has_stream
            && !self.lagging_names.contains(&self.own_name))
            || records.clone().any(is_serving)
        {
            is_serving
        } else if records.clone().any(GroupRecord::could_serve_while_drained) {
            GroupRecord::could_serve_while_drained
        } else {
            |record| record.has_vacancy
        };
        records.filter(move |record| is_target(record))
    }

    fn insert_record(&mut self, now: Time, record: GroupRecord, extension: RecordExtension) {
        let previous = self.groups.get(&record.status.name);
        if previous.is_some_and(|previous| {
            extension.failure_counts.get(&self.own_name)
                > previous.extension.failure_counts.get(&self.own_name)
        }) {
            self.failure_reported_at = Some(now);
        }
        let mut entry = Entry::new(now, record, extension, previous);
        // A restore brings back an earlier record of a stopped group. A new process counts from its second.
        if let Some(previous) = previous.filter(|previous| !previous.is_live(now))
            && entry.record.published_at < previous.record.published_at
        {
            entry.changed_at = previous.changed_at;
        }
        if entry.changed_at == Some(now) {
            let record = &entry.record;
            let publisher = (record.addresses.first().copied(), record.published_at);
            (self.lags).handle_edge(now, &record.status.name, publisher, &entry.extension.edge);
        }
        let previous_addresses = previous
            .into_iter()
            .flat_map(Entry::list_confirmed_addresses);
        if BTreeSet::from_iter(previous_addresses) != entry.list_confirmed_addresses().collect() {
            self.address_version.record_change();
        }
        self.groups.insert(entry.record.status.name.clone(), entry);
    }
}

impl GroupRecord {
    fn has_stream(&self) -> bool {
        is_streaming(self.status.stream_idle_ms)
    }

    fn could_serve_while_drained(&self) -> bool {
        let status = &self.status;
        status.is_draining && self.has_stream() && status.viewer_count < status.viewer_capacity
    }

    fn has_any_address(&self, addresses: &[SocketAddr]) -> bool {
        (self.addresses.iter()).any(|address| addresses.contains(address))
    }
}

impl Entry {
    fn new(
        now: Time,
        record: GroupRecord,
        extension: RecordExtension,
        previous: Option<&Self>,
    ) -> Self {
        let changed_at = previous.and_then(|previous| {
            (previous.record.published_at != record.published_at)
                .then_some(now)
                .or(previous.changed_at)
        });
        Self {
            record,
            extension,
            changed_at,
        }
    }

    /// Yields nothing for a record that may be left over from an earlier broadcast.
    fn list_confirmed_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        (self.record.addresses.iter().copied()).filter(|_| self.changed_at.is_some())
    }

    fn is_live(&self, now: Time) -> bool {
        self.changed_at
            .is_some_and(|time| now - time < GROUP_TIMEOUT)
    }
}

fn is_streaming(stream_idle_ms: Option<u64>) -> bool {
    stream_idle_ms.is_some_and(|idle_ms| idle_ms <= MAX_STREAM_IDLE_MS)
}

//! Which core hosts may hold a ban that the store lacks.
//!
//! A host that cannot reach the store cannot record that it has made a ban, so every host that could
//! make one is recorded in advance. Each host has a record of its own, under its name in the config.
//! Like the bans, the records cover all streams of a root key.
//! See journal/bugs/ban-lapses-after-reboot.md.

use std::collections::BTreeMap;

use super::RecordConfig;
use super::record::{BanHolder, HolderState};

pub struct HolderTracker {
    /// The host hash of each configured core node, by node index.
    host_hashes: BTreeMap<usize, u64>,
    own_hash: u64,
    /// By host hash: the hosts of the config, and those that only a record names.
    hosts: BTreeMap<u64, Host>,
}

#[derive(Default)]
struct Host {
    /// Of the stream and the group in which this process expects the host.
    group_hash: u64,
    /// The greatest record in the spool at the start.
    recovered: Option<BanHolder>,
    /// The store's greatest record at the first read. It has one for each stream that the host has served.
    first_stored: Option<BanHolder>,
    latest: Option<BanHolder>,
    /// The last one that [`HolderTracker::poll_records`] returned.
    merged: Option<BanHolder>,
    is_heard: bool,
    /// Whether this process has recorded the host's current silence. It does so only once, so that
    /// a host which reaches only the store can list itself again.
    is_silence_recorded: bool,
    /// The version of the first record with [`HolderState::Queried`] that this process wrote.
    query_version: Option<u64>,
    /// Whether the host has written a later one or an exit record, which it does only once the store has its bans.
    has_answered: bool,
}

impl HolderTracker {
    pub fn new(config: &RecordConfig) -> Self {
        let (mut host_hashes, mut hosts) = (BTreeMap::new(), BTreeMap::new());
        for &node_index in config.table.list_cores() {
            let group_name = &config.get_entry(node_index).group_name;
            let host = Host {
                group_hash: hash_name(&format!("{} {group_name}", config.stream.name())),
                ..Host::default()
            };
            let host_hash = hash_name(&config.get_node_name(node_index));
            host_hashes.insert(node_index, host_hash);
            hosts.insert(host_hash, host);
        }
        Self {
            own_hash: (host_hashes.get(&config.table.own_index()).copied()).unwrap_or_default(),
            host_hashes,
            hosts,
        }
    }

    /// Returns whether the core node `node_index` may have held a ban that this one lacked at its start.
    pub fn may_hold_bans(&self, node_index: usize) -> bool {
        let host = &self.hosts[&self.host_hashes[&node_index]];
        let may_be_renamed_holder = host.recovered.or(host.first_stored).is_none()
            && (self.hosts.iter()).any(|(hash, other)| {
                !self.host_hashes.values().any(|known| known == hash)
                    && other.group_hash == host.group_hash
                    && other.is_in_expected_group()
                    && other.may_hold_bans()
            });
        !host.has_answered
            && (self.find_loss().is_some() || host.may_hold_bans() || may_be_renamed_holder)
    }

    pub fn handle_recovered(&mut self, record: BanHolder) {
        if let Some(host) = self.merge_record(record) {
            host.recovered = host.recovered.max(Some(record));
        }
    }

    pub fn handle_stored(&mut self, mut record: BanHolder, is_first_read: bool) {
        let is_from_host = std::mem::take(&mut record.is_own);
        if let Some(host) = self.merge_record(record) {
            host.first_stored = host.first_stored.max(is_first_read.then_some(record));
            let has_stopped_since = record.state == HolderState::Stopped
                && Some(record) > host.first_stored.max(host.recovered);
            host.has_answered |= is_from_host
                && (has_stopped_since
                    || (host.query_version).is_some_and(|version| record.version > version));
        }
    }

    /// Returns the records to spool and store after each change, this host's first. Call it only once
    /// the store has been read. `is_authoritative` says that this process is active and lacks no ban.
    pub fn poll_records(
        &mut self,
        is_catching_up: bool,
        are_snapshots_overdue: bool,
        is_authoritative: bool,
        has_pending_bans: bool,
        heard_indices: &[usize],
    ) -> Vec<BanHolder> {
        if is_catching_up {
            self.query_hosts(are_snapshots_overdue && self.find_loss().is_none());
        }
        let mut changes = Vec::new();
        let mut hears_new_host = false;
        for (hash, host) in (self.hosts.iter_mut()).filter(|(hash, _)| **hash != self.own_hash) {
            let is_heard =
                (heard_indices.iter()).any(|index| self.host_hashes.get(index) == Some(hash));
            let is_silent = is_authoritative && !is_heard && host.is_in_expected_group();
            if is_heard && !host.is_heard {
                hears_new_host = true;
                changes.extend((!is_holder(host.latest)).then_some((*hash, HolderState::Running)));
            } else if is_silent && host.latest.is_none() {
                changes.push((*hash, HolderState::NeverStarted));
            } else if is_silent && !host.is_silence_recorded && is_holder(host.latest) {
                changes.push((*hash, HolderState::Silent));
            }
            (host.is_heard, host.is_silence_recorded) = (is_heard, is_silent);
        }
        let (own, own_state) = (
            &self.hosts[&self.own_hash],
            self.get_own_state(is_catching_up),
        );
        // The new host may have a copy of this spool. A new version shows it that they share none.
        // Only a record that this host wrote shows another process that they do share one.
        let is_outdated = hears_new_host
            || own.merged.is_none()
            || own
                .latest
                .is_none_or(|record| record.state != own_state || !record.is_own);
        let is_queried = own
            .latest
            .is_some_and(|record| record.state == HolderState::Queried);
        if is_outdated && !(is_queried && has_pending_bans) {
            changes.push((self.own_hash, own_state));
        }
        for (hash, state) in changes {
            self.merge_record(self.create_record(hash, state));
        }
        let mut records = Vec::new();
        for host in self.hosts.values_mut() {
            // A restart must not end the wait, so no removal is copied during it.
            if host.merged != host.latest && (!is_catching_up || is_holder(host.latest)) {
                host.merged = host.latest;
                records.extend(host.latest);
            }
        }
        records.sort_by_key(|record| record.host_hash != self.own_hash);
        records
    }

    /// Returns the record for a store that has every ban of this process, which has stopped.
    pub fn create_exit_record(&self, is_catching_up: bool) -> Option<BanHolder> {
        // The spool keeps a lost disk on record, but the other hosts must still learn of a lost store.
        (self.get_own_state(is_catching_up) != HolderState::LostStore).then(|| {
            let mut record = self.create_record(self.own_hash, HolderState::Stopped);
            // It must outrank a query that this process has not read.
            record.version = record.version.saturating_add(1);
            record
        })
    }

    /// An awaited host that serves another stream or group sends no snapshot, so it answers in the store.
    /// With `includes_group` so does one in its expected group, whose link may be cut or refused.
    fn query_hosts(&mut self, includes_group: bool) {
        for (index, hash) in self.host_hashes.clone() {
            let is_awaited = self.may_hold_bans(index);
            if let Some(host) = self.hosts.get_mut(&hash)
                && is_awaited
                && hash != self.own_hash
                // A restored store may still lack bans that the host has committed.
                && (!host.is_in_expected_group()
                    || (includes_group && host.recovered <= host.first_stored))
                && host.query_version.is_none()
                && let Some(record) = &mut host.latest
                && matches!(record.state, HolderState::Running | HolderState::Queried)
            {
                record.version = record.version.saturating_add(1);
                (record.state, record.is_own) = (HolderState::Queried, false);
                host.query_version = Some(record.version);
            }
        }
    }

    fn get_own_state(&self, is_catching_up: bool) -> HolderState {
        (self.find_loss().filter(|_| is_catching_up)).unwrap_or(HolderState::Running)
    }

    /// Returns whether the disk or the store had lost its records at the start. Any other host may
    /// then have the only copy of a ban.
    fn find_loss(&self) -> Option<HolderState> {
        let hosts = self.hosts.values();
        if hosts.clone().all(|host| host.recovered.is_none()) {
            let own_state = self.hosts[&self.own_hash].first_stored?.state;
            return (own_state != HolderState::NeverStarted).then_some(HolderState::LostDisk);
        }
        if hosts.clone().all(|host| host.first_stored.is_none()) {
            return Some(HolderState::LostStore);
        }
        let unrepaired_losses = hosts.filter_map(|host| {
            let local = (host.recovered)
                .filter(|record| record.is_own && record.state > HolderState::Running);
            let shared = (host.recovered.max(host.first_stored))
                .filter(|record| record.state == HolderState::LostStore);
            Some(shared.or(local)?.state)
        });
        unrepaired_losses.max()
    }

    fn create_record(&self, host_hash: u64, state: HolderState) -> BanHolder {
        let Host {
            latest, group_hash, ..
        } = self.hosts[&host_hash];
        BanHolder {
            group_hash,
            host_hash,
            version: latest.map_or(0, |record| record.version.saturating_add(1)),
            state,
            is_own: host_hash == self.own_hash,
        }
    }

    /// Returns the host of `record`, unless it is an unknown host of another stream or of no core group.
    fn merge_record(&mut self, record: BanHolder) -> Option<&mut Host> {
        let group_hash = record.group_hash;
        let is_relevant = self.hosts.contains_key(&record.host_hash)
            || (self.hosts.values()).any(|host| host.group_hash == group_hash);
        is_relevant.then(|| {
            let host = self.hosts.entry(record.host_hash).or_insert(Host {
                group_hash,
                ..Host::default()
            });
            host.latest = host.latest.max(Some(record));
            host
        })
    }
}

impl Host {
    fn is_in_expected_group(&self) -> bool {
        self.latest
            .is_none_or(|record| record.group_hash == self.group_hash)
    }

    fn may_hold_bans(&self) -> bool {
        let (recovered, stored) = (self.recovered, self.first_stored);
        // Its last process used this spool, so its bans have been recovered.
        let shares_spool = recovered.is_some_and(|record| record.is_own) && recovered > stored;
        let has_stopped =
            stored.is_some_and(|record| record.state == HolderState::Stopped) && stored > recovered;
        // A silence counts only if it has reached the store, where a running process can undo it.
        !shares_spool && !has_stopped && (is_holder(recovered) || is_holder(stored))
    }
}

fn is_holder(record: Option<BanHolder>) -> bool {
    record.is_some_and(|record| record.state >= HolderState::Running)
}

pub fn hash_name(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

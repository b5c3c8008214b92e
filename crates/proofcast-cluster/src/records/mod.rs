//! The durable records that this process knows: bans, pardons, revocations, commands, the match state
//! and the highest epoch.
//!
//! Records merge by union or maximum, so the store, the spool and other nodes can supply them in any
//! order. A core node applies each new one, sends it to every node, and gives it to the driver, which
//! spools it and writes it back to a store that lacks it. An edge has no store, and submits only proofs.
//!
//! | File | Part of [`RecordSet`] |
//! |---|---|
//! | `accounts.rs` | Which evidence links an identity to an account |
//! | `confirmation.rs` | A ban's way from its proof to its confirmation |
//! | `exchange.rs` | Heartbeats, snapshots, and which sender may say what |
//! | `core_exchange.rs` | The messages between core nodes |
//! | `edge_exchange.rs` | The messages between a core node and an edge |

mod accounts;
mod ban_pacer;
mod ban_set;
mod catch_up;
mod command_log;
mod config;
mod confirmation;
mod core_exchange;
mod edge_exchange;
mod exchange;
mod holder_tracker;
mod link;
mod message;
mod pending_bans;
mod quarantine;
mod quarantine_format;
mod recent_bans;
mod record;
#[cfg(test)]
mod tests;
mod trust;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::AccountEvidence;
use proofcast_proto::{Epoch, PeerId, PublicKey, SessionId, Time, millis};

use self::accounts::EvidenceTable;
pub use self::accounts::{EvidenceOrigin, TicketUse, TicketVerifier};
use self::ban_pacer::BanPacer;
pub use self::ban_set::BanSet;
use self::catch_up::{CatchUp, SNAPSHOT_TIMEOUT};
pub use self::command_log::{CommandEffect, CommandLog, DatedCommand};
pub use self::config::RecordConfig;
use self::holder_tracker::HolderTracker;
pub use self::holder_tracker::hash_name;
use self::link::Link;
pub use self::message::{Heartbeat, LogPosition, RecordBody, RecordMessage, Sender};
use self::pending_bans::PendingBans;
use self::quarantine::Quarantine;
use self::recent_bans::{RecentBans, select_recent_keys};
pub use self::record::{Ban, BanHolder, BanKey, DurableRecord, HolderState, SealKey};
pub use self::trust::TrustPolicy;
use crate::MatchState;

/// Exceeds the time to pass over two unresponsive store members. Then joins resume without the store.
const REFRESH_TIMEOUT: Duration = millis(8_000);

/// Inputs go to [`Self::handle_input`], and after each the caller drains [`Self::poll_output`].
pub struct RecordSet {
    config: RecordConfig,
    /// Identifies `log`, and is the first request ID of each link.
    process_id: u32,
    bans: BanSet,
    /// Holds the revocations.
    trust: TrustPolicy,
    commands: CommandLog,
    match_state: MatchState,
    highest_epoch: Epoch,
    pending: PendingBans,
    evidence: EvidenceTable,
    /// By node index.
    links: BTreeMap<usize, Link>,
    /// An instant and its Unix time in milliseconds.
    wall_clock: Option<(Time, u64)>,
    /// Whether a core node has read the store, or an edge the records of a core node that had caught up.
    is_loaded: bool,
    /// On an edge, by any core node.
    store_read_at: Option<Time>,
    /// When the process resumed from a pause, until the store or a core node has updated it.
    stale_since: Option<Time>,
    /// Until the next tick, every input is preceded by another [`RecordInput::Paused`].
    is_paused: bool,
    ban_pacer: BanPacer,
    outputs: VecDeque<RecordOutput>,

    // An edge leaves the rest empty.
    /// The confirmed bans and the pardons, in the order in which edges read them.
    log: Vec<BanKey>,
    recent: RecentBans,
    seal_keys: Vec<SealKey>,
    quarantine: Quarantine,
    holders: HolderTracker,
    catch_up: CatchUp,
}

pub enum RecordInput {
    /// This process has verified the proof, or has found the account of a banned peer. An edge submits
    /// the evidence, which may be a seal that only the core can open.
    Proven(Ban, Option<AccountEvidence>),
    /// The operator has drained or undrained this process's group. `unix_ms` is 0 if the time is unknown.
    Drain {
        is_draining: bool,
        unix_ms: u64,
    },
    /// From the store.
    Record(DurableRecord),
    /// From the spool.
    Recovered(DurableRecord),
    QuarantineRecovered(Bytes),
    /// From the store's log. `has_members` says whether anyone could be expelled.
    BansStored {
        keys: Vec<BanKey>,
        has_members: bool,
    },
    BanTimesStored(Vec<(BanKey, u64)>),
    BansSpooled(Vec<PeerId>),
    ProofStored {
        peer_id: PeerId,
        proof: Bytes,
    },
    /// Every record that was stored at `read_at` has been passed in.
    Loaded {
        read_at: Time,
    },
    /// Only the wait for the other core nodes' records keeps the process from being ready.
    OtherwiseReady,
    /// The process has resumed from a pause, in which it may have missed a record.
    Paused,
    /// `is_active` says whether the process admits viewers once it has caught up.
    Tick {
        is_active: bool,
    },
    Message(Sender, RecordMessage),
    /// On an edge, for the core nodes.
    Figures(Bytes),
}

#[derive(Debug, PartialEq)]
pub enum RecordOutput {
    /// Act on the record. A ban can be applied more than once.
    Apply(DurableRecord),
    Confirm {
        reporter: SessionId,
        peer_id: PeerId,
    },
    Commit(Ban),
    Merge(DurableRecord),
    SpoolQuarantine(Bytes),
    /// On an edge: the core has answered every ban so far.
    ReleaseSpool,
    /// From an edge of the group with this name.
    StoreFigures(String, Bytes),
    /// To the node with this index.
    Send(usize, RecordMessage),
}

impl RecordSet {
    /// `process_id` must be random.
    pub fn new(config: RecordConfig, process_id: u32) -> Self {
        let table = &config.table;
        let links = (table.list_dialed_nodes())
            .map(|index| (index, Link::new(table.is_core(index), process_id)));
        Self {
            process_id,
            bans: BanSet::default(),
            trust: TrustPolicy::new(&config),
            commands: CommandLog::default(),
            match_state: MatchState::default(),
            highest_epoch: Epoch::default(),
            pending: PendingBans::default(),
            evidence: EvidenceTable::default(),
            links: links.collect(),
            wall_clock: None,
            is_loaded: false,
            store_read_at: None,
            stale_since: None,
            is_paused: false,
            outputs: VecDeque::new(),
            log: Vec::new(),
            ban_pacer: BanPacer::default(),
            recent: RecentBans::default(),
            seal_keys: Vec::new(),
            quarantine: Quarantine::default(),
            holders: HolderTracker::new(&config),
            catch_up: CatchUp::new(&config),
            config,
        }
    }

    pub fn bans(&self) -> &BanSet {
        &self.bans
    }

    pub fn trust(&self) -> &TrustPolicy {
        &self.trust
    }

    pub fn commands(&self) -> &CommandLog {
        &self.commands
    }

    pub fn pending_ban_count(&self) -> usize {
        self.pending.count_bans()
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// Returns whether this process still waits for the store or for core nodes after its start.
    pub fn is_catching_up(&self, now: Time) -> bool {
        match self.is_core() {
            true => !self.catch_up.is_complete(now),
            false => !self.is_loaded,
        }
    }

    /// Returns whether that wait has lasted longer than an ordered start of the core nodes takes.
    pub fn is_catch_up_overdue(&self, now: Time) -> bool {
        self.is_catching_up(now) && self.catch_up.is_overdue(now)
    }

    /// Returns the time since the start of the last complete read of the store.
    pub fn get_store_idle_time(&self, now: Time) -> Option<Duration> {
        self.store_read_at.map(|read_at| now - read_at)
    }

    /// Returns the record which tells later starts not to wait for this host. A driver that passes in
    /// nothing more writes it to the store, once that has every ban of this process.
    pub fn create_exit_record(&self, now: Time) -> Option<DurableRecord> {
        (self.is_core() && self.is_loaded && self.pending.is_empty())
            .then(|| self.holders.create_exit_record(self.is_catching_up(now)))?
            .map(DurableRecord::BanHolder)
    }

    /// Returns the node index and the name of each host for whose records this one waits without a timeout.
    pub fn list_awaited_nodes(&self) -> impl Iterator<Item = (usize, String)> {
        (self.catch_up.awaited_indices().iter())
            .map(|index| (*index, self.config.get_node_name(*index)))
    }

    /// Returns whether a restart or a pause may have hidden a record from this process. An edge that
    /// no core node updates has no media either, so it loses nothing by waiting.
    pub fn is_stale(&self, now: Time) -> bool {
        self.is_catching_up(now)
            || (self.stale_since)
                .is_some_and(|since| !self.is_core() || now - since < REFRESH_TIMEOUT)
    }

    /// Until the records are loaded, any key but the own one may have been revoked unnoticed.
    pub fn may_be_revoked(&self, key: PublicKey) -> bool {
        !self.is_loaded && key != self.config.certificate.subject
    }

    pub fn set_unix_time(&mut self, unix_time_s: u64) {
        self.trust.set_unix_time(unix_time_s);
    }

    /// Returns the wall time. Unlike that against which certificates expire, it follows a forward step.
    pub fn get_unix_ms(&self, now: Time) -> Option<u64> {
        (self.read_wall_clock(now)).or(self
            .trust
            .unix_time_s()
            .map(|seconds| seconds.saturating_mul(1_000)))
    }

    pub fn set_wall_clock(&mut self, now: Time, unix_ms: u64) {
        self.wall_clock = Some((now, unix_ms));
    }

    pub fn handle_input(&mut self, now: Time, input: RecordInput) {
        match input {
            RecordInput::Proven(mut ban, evidence) => {
                ban.banned_at_unix_ms = self.read_wall_clock(now);
                match self.is_core() {
                    true => self.add_core_ban(now, ban, None),
                    false => self.submit_ban(now, ban, evidence),
                }
            }
            RecordInput::Drain {
                is_draining,
                unix_ms,
            } => {
                let effect = CommandEffect::Drain {
                    group_hash: self.config.get_group_hash(),
                    is_draining,
                };
                let command = self.commands.create_command(effect, unix_ms);
                self.merge_records([DurableRecord::Command(command)]);
            }
            RecordInput::Record(DurableRecord::BanHolder(record)) => {
                self.holders.handle_stored(record, !self.is_loaded)
            }
            RecordInput::Recovered(DurableRecord::BanHolder(record)) => {
                self.holders.handle_recovered(record)
            }
            RecordInput::Record(record) => self.merge_records([record]),
            RecordInput::Recovered(DurableRecord::Ban(ban)) => self.recover_ban(ban),
            RecordInput::Recovered(record) => {
                if self.insert_record(&record) {
                    self.announce_records(std::slice::from_ref(&record));
                    self.outputs.push_back(RecordOutput::Apply(record));
                }
            }
            RecordInput::QuarantineRecovered(bytes) => match self.is_core() {
                true => self.quarantine.recover_snapshot(&bytes),
                false => self.evidence.recover_snapshot(&bytes),
            },
            RecordInput::BansStored { keys, has_members } => {
                self.insert_stored_keys(keys, has_members)
            }
            RecordInput::BanTimesStored(times) => self.recent.insert_times(&times),
            RecordInput::BansSpooled(peer_ids) => self.handle_own_sync(peer_ids),
            RecordInput::ProofStored { peer_id, proof } => {
                _ = self.recent.insert_proof(peer_id, proof)
            }
            RecordInput::Loaded { read_at } => self.handle_store_read(now, read_at),
            RecordInput::OtherwiseReady => self.catch_up.start_grace_period(now),
            RecordInput::Paused => {
                (self.stale_since, self.is_paused) = (Some(now), true);
                self.links.values_mut().for_each(Link::request_snapshot);
            }
            RecordInput::Tick { is_active } => {
                self.is_paused = false;
                self.send_deferred_bans(now);
                self.update_links(now, None);
                self.update_staleness(now);
                self.update_holders(now, is_active);
            }
            RecordInput::Figures(bytes) => {
                self.send_to_all(&RecordBody::Figures(bytes), |link| link.is_core)
            }
            RecordInput::Message(sender, message) => self.handle_message(now, sender, message),
        }
    }

    /// The quarantine comes after the other outputs, so a released record is spooled before it is dropped there.
    pub fn poll_output(&mut self, now: Time) -> Option<RecordOutput> {
        self.outputs
            .pop_front()
            .or_else(|| (self.quarantine.poll_snapshot()).map(RecordOutput::SpoolQuarantine))
            .or_else(|| (self.evidence.poll_snapshot()).map(RecordOutput::SpoolQuarantine))
            .or_else(|| {
                let key = self.pending.poll_expulsion(now)?;
                self.update_announcement(key.peer_id);
                Some(RecordOutput::Apply(key.into()))
            })
    }

    fn is_core(&self) -> bool {
        self.config.table.own_entry().is_core
    }

    fn read_wall_clock(&self, now: Time) -> Option<u64> {
        self.wall_clock
            .map(|(set_at, unix_ms)| unix_ms + (now - set_at).as_millis() as u64)
    }

    /// A store that refuses writes lacks the bans that other core nodes have enforced during a pause, so a
    /// read of it suffices only with their snapshots, or once a running node would have sent one.
    fn update_staleness(&mut self, now: Time) {
        let has_snapshots = (self.links.values()).all(|link| !link.is_core || link.has_snapshot);
        let read_at = self.store_read_at.filter(|_| self.is_core());
        self.stale_since.take_if(|since| {
            read_at >= Some(*since) && (has_snapshots || now - *since >= SNAPSHOT_TIMEOUT)
        });
    }

    fn handle_store_read(&mut self, now: Time, read_at: Time) {
        if !std::mem::replace(&mut self.is_loaded, true) {
            self.offer_recent_bans();
            let own_key = (self.config.ticket_verifier.is_some()).then_some(SealKey {
                splitter_key: self.config.certificate.subject,
                seal_key: self.config.seal_key,
            });
            self.merge_records(own_key.map(DurableRecord::SealKey));
        }
        self.store_read_at = Some(read_at);
        self.update_staleness(now);
        let records = self.quarantine.release_records(&self.trust);
        self.merge_records(records);
        (self.catch_up).handle_loaded(now, &self.holders, self.trust.revocations());
        // A restore has misnumbered the operator's latest command.
        if let Some(state) = self.commands.find_superseding_state(self.match_state) {
            let command = self.commands.create_command(CommandEffect::Match(state), 0);
            self.merge_records([DurableRecord::Command(command), DurableRecord::Match(state)]);
        }
    }

    fn update_holders(&mut self, now: Time, is_active: bool) {
        if !(self.is_core() && self.is_loaded) {
            return;
        }
        let heard_links = self.links.iter().filter(|(_, link)| link.is_heard(now));
        let records = self.holders.poll_records(
            self.is_catching_up(now),
            self.catch_up.are_snapshots_overdue(now),
            is_active && !self.is_stale(now),
            !self.pending.is_empty(),
            &Vec::from_iter(heard_links.map(|(index, _)| *index)),
        );
        let records = records.into_iter().map(DurableRecord::BanHolder);
        self.outputs.extend(records.map(RecordOutput::Merge));
    }

    /// Returns whether `record` is valid and adds anything to the set, be it only a proof.
    fn insert_record(&mut self, record: &DurableRecord) -> bool {
        match record {
            DurableRecord::Ban(ban) => {
                let is_inserted = self.bans.insert_key(ban.key);
                if is_inserted {
                    self.log_key(ban.key);
                }
                // A pardoned ban changes no admission, but the store keeps its entry and its proof.
                let is_new_key = is_inserted
                    || (self.bans.is_pardoned(ban.key)
                        && (self.recent.find_ban(&ban.key.peer_id))
                            .is_none_or(|known| known.key.account.is_none()));
                let may_add_proof =
                    !ban.proof.is_empty() && self.pending.get_ban(&ban.key.peer_id).is_none();
                let is_new_proof = (is_new_key || may_add_proof) && self.recent.insert_ban(ban);
                is_new_key || is_new_proof
            }
            DurableRecord::Revocation(revocation) => self.trust.insert_revocation(*revocation),
            DurableRecord::Match(state) => raise_maximum(&mut self.match_state, *state),
            DurableRecord::Epoch(epoch) => raise_maximum(&mut self.highest_epoch, *epoch),
            DurableRecord::Command(command) => self.commands.insert_command(*command),
            DurableRecord::SealKey(key) => {
                let is_new = !self.seal_keys.contains(key);
                self.seal_keys.extend(is_new.then_some(*key));
                is_new
            }
            DurableRecord::BanHolder(_) => false,
        }
    }

    /// Spools, applies and announces those of `records` that are new.
    fn merge_records(&mut self, records: impl IntoIterator<Item = DurableRecord>) {
        let records = (records.into_iter()).filter(|record| self.insert_record(record));
        let records = Vec::from_iter(records);
        for record in &records {
            // An edge gets everything else from the core again before it admits a viewer.
            let is_spooled = self.is_core()
                || matches!(record, DurableRecord::Revocation(_))
                || self.is_own_drain(record);
            (self.outputs).extend(is_spooled.then(|| RecordOutput::Merge(record.clone())));
            self.outputs.push_back(RecordOutput::Apply(record.clone()));
        }
        self.announce_records(&records);
    }

    /// The driver keeps its own copy of the store's log, so these bans are not passed back to it.
    fn insert_stored_keys(&mut self, keys: Vec<BanKey>, has_members: bool) {
        // At start there is nobody to expel, and the lookups would double the time to load.
        let is_loading = !self.is_loaded && !has_members && self.pending.is_empty();
        let mut new_keys = Vec::new();
        self.recent.insert_keys(&keys);
        for key in keys {
            let is_inserted = self.bans.insert_key(key);
            if !is_loading {
                self.outputs.push_back(RecordOutput::Apply(key.into()));
                self.settle_ban(key);
            }
            if is_inserted {
                self.log_key(key);
            }
            if (is_inserted || self.bans.is_pardoned(key)) && self.is_loaded {
                new_keys.push(key);
            }
        }
        let records = select_recent_keys(&new_keys).map(|key| self.recent.create_record(key));
        self.announce_records(&Vec::from_iter(records));
    }
}

/// Returns whether `value` was higher.
fn raise_maximum<T: Copy + Ord>(maximum: &mut T, value: T) -> bool {
    value > std::mem::replace(maximum, value.max(*maximum))
}

//! The durable records that this process knows: bans, pardons, revocations, the match state and the
//! highest epoch.
//!
//! Records merge by union or maximum, so the store, the spool and the other processes can supply them
//! in any order. Each new one is applied, sent to the group, and given to the driver, which spools it
//! and writes it back to a store that lacks it.

mod ban_set;
mod catch_up;
mod expulsion_timer;
#[cfg(test)]
mod holder_tests;
mod holder_tracker;
mod quarantine;
mod quarantine_format;
mod recent_bans;
#[cfg(test)]
mod retention_tests;
#[cfg(test)]
mod tests;
mod trust;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::{Epoch, PeerId, PublicKey, SessionId, Time, millis};

pub use self::ban_set::BanSet;
use self::catch_up::CatchUp;
use self::expulsion_timer::ExpulsionTimer;
use self::holder_tracker::HolderTracker;
pub use self::holder_tracker::hash_name;
use self::quarantine::Quarantine;
use self::recent_bans::{RecentBans, select_recent_keys};
pub use self::trust::TrustPolicy;
use crate::config::SplitterConfig;
use crate::event::{Ban, BanKey, DurableRecord};
use crate::match_tracker::MatchState;
use crate::server_message::RecordMessage;

/// Exceeds the time to pass over two unresponsive store members. Then joins resume without the store.
const REFRESH_TIMEOUT: Duration = millis(8_000);

/// About 45 kB, so a reply delays the heartbeats behind it by under 10 ms at 50 Mb/s.
const MAX_PROOFS_PER_REPLY: usize = 32;

pub struct RecordSet {
    own_key: PublicKey,
    bans: BanSet,
    /// Holds the revocations.
    trust: TrustPolicy,
    match_state: MatchState,
    highest_epoch: Epoch,
    /// The bans that the store has not confirmed.
    pending: BTreeMap<PeerId, PendingBan>,
    recent: RecentBans,
    quarantine: Quarantine,
    expulsions: ExpulsionTimer,
    holders: HolderTracker,
    server_count: usize,
    /// The processes of other groups to which a link has been open.
    other_group_indices: BTreeSet<usize>,
    /// An instant and its Unix time in milliseconds.
    wall_clock: Option<(Time, u64)>,
    is_loaded: bool,
    last_read_at: Option<Time>,
    catch_up: CatchUp,
    /// When the process resumed from a pause, until the store or another process has updated it.
    stale_since: Option<Time>,
    outputs: VecDeque<RecordOutput>,
}

pub enum RecordInput {
    /// This process has verified the proof, or has found the account of a banned peer.
    Proven(Ban),
    /// From the store, or from this process's own knowledge.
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
    /// Only the wait for the group's records keeps the process from being ready.
    OtherwiseReady,
    /// The process has resumed from a pause, in which it may have missed a record.
    Paused,
    /// The process at this index may have missed messages.
    ServerConnected(usize),
    /// The same for a process of another group.
    OtherGroupConnected(usize),
    /// On each tick: the other processes of the group whose heartbeats arrive.
    GroupObserved {
        heard_indices: Vec<usize>,
        is_active: bool,
    },
    /// `sender` is a certified splitter key that is not known to be revoked.
    Message {
        server_index: usize,
        sender: PublicKey,
        message: RecordMessage,
    },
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
    SendToGroup(RecordMessage),
    SendToServer(usize, RecordMessage),
}

struct PendingBan {
    ban: Ban,
    reporters: BTreeSet<SessionId>,
}

impl RecordSet {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            own_key: config.certificate.subject,
            bans: BanSet::default(),
            trust: TrustPolicy::new(config),
            match_state: MatchState::default(),
            highest_epoch: Epoch::default(),
            pending: BTreeMap::new(),
            recent: RecentBans::default(),
            quarantine: Quarantine::default(),
            expulsions: ExpulsionTimer::default(),
            holders: HolderTracker::new(config),
            server_count: config.servers.len(),
            other_group_indices: BTreeSet::new(),
            wall_clock: None,
            is_loaded: false,
            last_read_at: None,
            catch_up: CatchUp::new(config),
            stale_since: None,
            outputs: VecDeque::new(),
        }
    }

    pub fn bans(&self) -> &BanSet {
        &self.bans
    }

    pub fn trust(&self) -> &TrustPolicy {
        &self.trust
    }

    pub fn pending_ban_count(&self) -> usize {
        self.pending.len()
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// Returns whether this process still waits for the store or for its group after its start.
    pub fn is_catching_up(&self, now: Time) -> bool {
        !self.catch_up.is_complete(now)
    }

    /// Returns whether that wait has lasted longer than an ordered start of the group takes.
    pub fn is_catch_up_overdue(&self, now: Time) -> bool {
        self.catch_up.is_overdue(now)
    }

    /// Returns the time since the start of the last complete read of the store.
    pub fn get_store_idle_time(&self, now: Time) -> Option<Duration> {
        self.last_read_at.map(|read_at| now - read_at)
    }

    /// See [`crate::Coordinator::create_exit_record`].
    pub fn create_exit_record(&self, now: Time) -> Option<DurableRecord> {
        let record = self.holders.create_exit_record(self.is_catching_up(now))?;
        (self.is_loaded && self.pending.is_empty()).then_some(DurableRecord::BanHolder(record))
    }

    /// Returns the processes for whose records this one waits without a timeout.
    pub fn list_awaited_servers(&self) -> Vec<usize> {
        self.catch_up.awaited_indices().to_vec()
    }

    /// Returns whether a restart or a pause may have hidden a record from this process.
    pub fn is_stale(&self, now: Time) -> bool {
        self.is_catching_up(now)
            || (self.stale_since).is_some_and(|since| now - since < REFRESH_TIMEOUT)
    }

    /// Until the store has been read, any key but the own one may have been revoked unnoticed.
    pub fn may_be_revoked(&self, key: PublicKey) -> bool {
        !self.is_loaded && key != self.own_key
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

    fn read_wall_clock(&self, now: Time) -> Option<u64> {
        self.wall_clock
            .map(|(set_at, unix_ms)| unix_ms + (now - set_at).as_millis() as u64)
    }

    pub fn set_wall_clock(&mut self, now: Time, unix_ms: u64) {
        self.wall_clock = Some((now, unix_ms));
    }

    pub fn handle_input(&mut self, now: Time, input: RecordInput) {
        match input {
            RecordInput::Proven(mut ban) => {
                ban.banned_at_unix_ms = self.read_wall_clock(now);
                self.add_pending_ban(now, ban)
            }
            RecordInput::Record(DurableRecord::BanHolder(record)) => {
                self.holders.handle_stored(record, !self.is_loaded)
            }
            RecordInput::Recovered(DurableRecord::BanHolder(record)) => {
                self.holders.handle_recovered(record)
            }
            RecordInput::Record(record) => self.merge_records([record]),
            RecordInput::Recovered(record) => self.recover_record(record),
            RecordInput::QuarantineRecovered(bytes) => self.quarantine.recover_snapshot(&bytes),
            RecordInput::BansStored { keys, has_members } => {
                self.insert_stored_keys(keys, has_members)
            }
            RecordInput::BanTimesStored(times) => self.recent.insert_times(&times),
            RecordInput::BansSpooled(peer_ids) => {
                for peer_id in peer_ids {
                    self.expulsions.handle_spooled(peer_id);
                    self.update_announcement(peer_id);
                }
            }
            RecordInput::ProofStored { peer_id, proof } => {
                _ = self.recent.insert_proof(peer_id, proof)
            }
            RecordInput::Loaded { read_at } => {
                (self.is_loaded, self.last_read_at) = (true, Some(read_at));
                self.stale_since.take_if(|since| read_at >= *since);
                let records = self.quarantine.release_records(&self.trust);
                self.merge_records(records);
                self.catch_up
                    .handle_loaded(now, &self.holders, self.trust.revocations());
            }
            RecordInput::OtherwiseReady => self.catch_up.start_grace_period(now),
            RecordInput::Paused => self.stale_since = Some(now),
            RecordInput::ServerConnected(server_index) => self.send_snapshot(now, server_index),
            RecordInput::OtherGroupConnected(server_index) => {
                self.other_group_indices.insert(server_index);
                self.send_recent_bans(server_index);
            }
            RecordInput::GroupObserved {
                heard_indices,
                is_active,
            } => self.observe_group(now, &heard_indices, is_active),
            RecordInput::Message {
                server_index,
                sender,
                message,
            } => {
                let reply = self.handle_message(now, server_index, sender, message);
                self.outputs
                    .extend(reply.map(|reply| RecordOutput::SendToServer(server_index, reply)));
            }
        }
        for server_index in self.catch_up.poll_completion(now) {
            self.send_snapshot(now, server_index);
        }
    }

    /// Confirms a ban of `accused` to `reporter` once it is durable. Returns its proof while it is not.
    pub fn add_reporter(&mut self, accused: PeerId, reporter: SessionId) -> Option<Bytes> {
        if let Some(pending) = self.pending.get_mut(&accused) {
            pending.reporters.insert(reporter);
            return Some(pending.ban.proof.clone());
        }
        if self.bans.contains_peer(&accused) {
            self.outputs.push_back(RecordOutput::Confirm {
                reporter,
                peer_id: accused,
            });
        }
        None
    }

    /// The quarantine comes after the other outputs, so a released record is spooled before it is dropped there.
    pub fn poll_output(&mut self, now: Time) -> Option<RecordOutput> {
        self.outputs
            .pop_front()
            .or_else(|| {
                self.quarantine
                    .poll_snapshot()
                    .map(RecordOutput::SpoolQuarantine)
            })
            .or_else(|| {
                let key = self.expulsions.poll_expulsion(now)?;
                self.update_announcement(key.peer_id);
                Some(RecordOutput::Apply(key.into()))
            })
    }

    fn update_announcement(&mut self, peer_id: PeerId) {
        (self.bans).set_announced(peer_id, self.expulsions.is_announced(&peer_id));
    }

    fn observe_group(&mut self, now: Time, heard_indices: &[usize], is_active: bool) {
        (self.expulsions).set_silent_server(heard_indices.len() + 1 < self.server_count);
        if self.is_loaded {
            let (is_catching_up, is_authoritative) =
                (self.is_catching_up(now), is_active && !self.is_stale(now));
            for record in (self.holders).poll_records(
                is_catching_up,
                self.catch_up.are_snapshots_overdue(now),
                is_authoritative,
                !self.pending.is_empty(),
                heard_indices,
            ) {
                (self.outputs).push_back(RecordOutput::Merge(DurableRecord::BanHolder(record)));
            }
        }
    }

    /// Returns whether `record` is valid and adds anything to the set, be it only a proof.
    fn insert_record(&mut self, record: &DurableRecord) -> bool {
        match record {
            DurableRecord::Ban(ban) => {
                // A pardoned ban changes no admission, but the log keeps its entry and its proof.
                let is_new_key = self.bans.insert_key(ban.key)
                    || (self.bans.is_pardoned(ban.key)
                        && (self.recent.find_ban(&ban.key.peer_id))
                            .is_none_or(|known| known.key.account.is_none()));
                let may_add_proof =
                    !ban.proof.is_empty() && !self.pending.contains_key(&ban.key.peer_id);
                let is_new_proof = (is_new_key || may_add_proof) && self.recent.insert_ban(ban);
                is_new_key || is_new_proof
            }
            DurableRecord::Revocation(revocation) => self.trust.insert_revocation(*revocation),
            DurableRecord::Match(state) => raise_maximum(&mut self.match_state, *state),
            DurableRecord::Epoch(epoch) => raise_maximum(&mut self.highest_epoch, *epoch),
            DurableRecord::BanHolder(_) | DurableRecord::Command(_) => false,
        }
    }

    /// Spools, applies and announces those of `records` that are new.
    fn merge_records(&mut self, records: impl IntoIterator<Item = DurableRecord>) {
        let records = Vec::from_iter(
            records
                .into_iter()
                .filter(|record| self.insert_record(record)),
        );
        for record in &records {
            self.outputs.extend([
                RecordOutput::Merge(record.clone()),
                RecordOutput::Apply(record.clone()),
            ]);
        }
        self.announce_records(records);
    }

    fn announce_records(&mut self, records: Vec<DurableRecord>) {
        if !records.is_empty() {
            let message = create_offer(records);
            self.outputs.push_back(RecordOutput::SendToGroup(message));
        }
    }

    fn recover_record(&mut self, record: DurableRecord) {
        if self.insert_record(&record) {
            self.outputs.push_back(RecordOutput::Apply(record.clone()));
        }
        // A ban without a proof was replicated after its commit, so no reporter waits for it.
        if let DurableRecord::Ban(ban) = record
            && !ban.proof.is_empty()
        {
            self.insert_pending(ban);
        }
    }

    /// Puts a proven ban in force, and sends it to the store and to the other processes.
    fn add_pending_ban(&mut self, now: Time, ban: Ban) {
        if !self.bans.contains_ban(ban.key.peer_id, ban.key.account) {
            let message = create_ban_message(&ban);
            let indices = self.other_group_indices.iter();
            (self.outputs)
                .extend(indices.map(|index| RecordOutput::SendToServer(*index, message.clone())));
        }
        if self.bans.contains_peer(&ban.key.peer_id) {
            return self.merge_records([DurableRecord::Ban(ban)]);
        }
        self.insert_record(&DurableRecord::Ban(ban.clone()));
        self.expulsions.insert_ban(now, ban.key);
        self.update_announcement(ban.key.peer_id);
        self.outputs.extend([
            RecordOutput::SendToGroup(RecordMessage::PendingBan(ban.clone())),
            RecordOutput::Commit(ban.clone()),
        ]);
        self.insert_pending(ban);
    }

    fn insert_pending(&mut self, ban: Ban) {
        let peer_id = ban.key.peer_id;
        self.pending.entry(peer_id).or_insert(PendingBan {
            ban,
            reporters: BTreeSet::new(),
        });
    }

    /// The driver keeps its own copy of the log, so these bans are not passed back to it.
    fn insert_stored_keys(&mut self, keys: Vec<BanKey>, has_members: bool) {
        // At start there is nobody to expel, and the lookups would double the time to load.
        let is_loading = !self.is_loaded && !has_members && self.pending.is_empty();
        let mut new_keys = Vec::new();
        self.recent.insert_keys(&keys);
        for key in keys {
            if (self.bans.insert_key(key) || self.bans.is_pardoned(key)) && self.is_loaded {
                new_keys.push(key);
            }
            if !is_loading {
                self.outputs.push_back(RecordOutput::Apply(key.into()));
                self.confirm_ban(key);
            }
        }
        let records = select_recent_keys(&new_keys).map(|key| self.recent.create_record(key));
        self.announce_records(records.collect());
    }

    fn confirm_ban(&mut self, key: BanKey) {
        // A record without the account does not make the ban of that account durable.
        let is_committed = |_: &PeerId, pending: &mut PendingBan| {
            pending.ban.key == key || (pending.ban.key.account.is_none() && !key.is_pardon)
        };
        for (peer_id, pending) in self
            .pending
            .extract_if(key.peer_id..=key.peer_id, is_committed)
        {
            self.expulsions.handle_stored(peer_id);
            self.bans.set_announced(peer_id, true);
            let reporters = pending.reporters.into_iter();
            self.outputs
                .extend(reporters.map(|reporter| RecordOutput::Confirm { reporter, peer_id }));
        }
    }

    /// Returns the reply.
    fn handle_message(
        &mut self,
        now: Time,
        server_index: usize,
        sender: PublicKey,
        message: RecordMessage,
    ) -> Option<RecordMessage> {
        match message {
            RecordMessage::PendingBan(ban) => {
                if let DurableRecord::Ban(ban) =
                    self.screen_record(sender, DurableRecord::Ban(ban))?
                {
                    self.add_pending_ban(now, ban);
                }
                None
            }
            RecordMessage::Records {
                records,
                mut offered_proofs,
            } => {
                let records = Vec::from_iter(
                    (records.into_iter()).filter_map(|record| self.screen_record(sender, record)),
                );
                self.merge_records(records);

                offered_proofs.retain(|peer_id| self.needs_proof(peer_id));
                (!offered_proofs.is_empty()).then_some(RecordMessage::ProofRequest(offered_proofs))
            }
            RecordMessage::SnapshotEnd { .. } if server_index >= self.server_count => None,
            RecordMessage::SnapshotEnd { is_current } => {
                let revocations = self.trust.revocations();
                (self.catch_up).record_snapshot(server_index, sender, is_current, revocations);
                if is_current && !self.may_be_revoked(sender) {
                    self.stale_since = None;
                }
                None
            }
            RecordMessage::ProofRequest(peer_ids) => self.create_proof_reply(&peer_ids),
        }
    }

    /// Returns the part of `record` that can be accepted from `sender` now.
    fn screen_record(&mut self, sender: PublicKey, record: DurableRecord) -> Option<DurableRecord> {
        match self.may_be_revoked(sender) {
            true => self.quarantine.hold_record(sender, record, &self.trust),
            false => Some(record),
        }
    }

    fn needs_proof(&self, peer_id: &PeerId) -> bool {
        match self.recent.find_ban(peer_id) {
            Some(ban) => ban.proof.is_empty(),
            None => !self.bans.contains_peer(peer_id),
        }
    }

    /// Returns the first proofs against `peer_ids` and offers the rest, or `None` if none is held.
    fn create_proof_reply(&self, peer_ids: &[PeerId]) -> Option<RecordMessage> {
        let mut bans = (peer_ids.iter())
            .filter_map(|peer_id| self.recent.find_ban(peer_id))
            .filter(|ban| !ban.proof.is_empty());
        let first_bans = bans.by_ref().take(MAX_PROOFS_PER_REPLY);
        let records = Vec::from_iter(first_bans.cloned().map(DurableRecord::Ban));
        (!records.is_empty()).then(|| RecordMessage::Records {
            records,
            offered_proofs: bans.map(|ban| ban.key.peer_id).collect(),
        })
    }

    fn create_recent_offer(&self) -> RecordMessage {
        let keys = self.recent.list_keys().into_iter();
        create_offer(keys.map(|key| self.recent.create_record(key)).collect())
    }

    /// Updates a process of another group. A request for its proofs was dropped if its offer arrived
    /// before this link opened, so the missing ones are requested again.
    fn send_recent_bans(&mut self, server_index: usize) {
        let peer_ids = self.recent.list_keys().into_iter().map(|key| key.peer_id);
        let request =
            RecordMessage::ProofRequest(peer_ids.filter(|id| self.needs_proof(id)).collect());
        let messages = (self.pending.values())
            .map(|pending| create_ban_message(&pending.ban))
            .chain([self.create_recent_offer(), request]);
        (self.outputs)
            .extend(messages.map(|message| RecordOutput::SendToServer(server_index, message)));
    }

    /// Revocations come first, so that the receiver accepts no proof under a revoked key. Pending
    /// bans precede the recent ones, so that it does not take them for durable.
    fn send_snapshot(&mut self, now: Time, server_index: usize) {
        let revocations = self.trust.revocations().list_revocations();
        let state_records = revocations.map(DurableRecord::Revocation).chain([
            DurableRecord::Match(self.match_state),
            DurableRecord::Epoch(self.highest_epoch),
        ]);
        let pending_bans =
            (self.pending.values()).map(|pending| RecordMessage::PendingBan(pending.ban.clone()));
        let recent_bans = self.create_recent_offer();
        let is_current = !self.is_stale(now);
        let messages = std::iter::once(create_offer(state_records.collect()))
            .chain(pending_bans)
            .chain([recent_bans, RecordMessage::SnapshotEnd { is_current }]);
        self.outputs
            .extend(messages.map(|message| RecordOutput::SendToServer(server_index, message)));
    }
}

/// Returns a message with `records`, whose proofs the receiver requests if it lacks them.
fn create_offer(mut records: Vec<DurableRecord>) -> RecordMessage {
    let mut offered_proofs = Vec::new();
    for record in &mut records {
        if let DurableRecord::Ban(ban) = record
            && !ban.key.is_pardon
        {
            ban.proof.clear();
            offered_proofs.push(ban.key.peer_id);
        }
    }
    RecordMessage::Records {
        records,
        offered_proofs,
    }
}

/// Unlike [`RecordMessage::PendingBan`], it makes the receiver write `ban` only to a store that lacks it.
fn create_ban_message(ban: &Ban) -> RecordMessage {
    RecordMessage::Records {
        records: vec![DurableRecord::Ban(ban.clone())],
        offered_proofs: Vec::new(),
    }
}

/// Returns whether `value` was higher.
fn raise_maximum<T: Copy + Ord>(maximum: &mut T, value: T) -> bool {
    value > std::mem::replace(maximum, value.max(*maximum))
}

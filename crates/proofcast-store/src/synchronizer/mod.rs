//! Keeps one splitter process and the store in agreement.

mod ban_replica;
mod ban_table;
mod proof_cache;
mod state_replica;

use std::collections::BTreeMap;

use self::ban_replica::BanReplica;
use self::state_replica::StateReplica;
use crate::epoch_floor::{compute_epoch_gap, limit_epoch_count};
use crate::{ArchivedBan, BanKey, BanRecord, GroupRecord, Id, Record, Store, StoreError};

/// The bytes of proofs that a process keeps in memory, beside its archive: about 47,000 proofs.
pub const DEFAULT_PROOF_CACHE_SIZE: usize = 64 << 20;

/// Returns, for each peer ID, the proof that the host's archive has.
type ProofReader<'a> = &'a mut dyn FnMut(&[Id]) -> Result<Vec<Option<Vec<u8>>>, StoreError>;

/// Queues a splitter's work for the store and retries it until it succeeds.
///
/// It has no clock, thread or randomness. Its driver calls [`run_once`](Self::run_once)
/// periodically, after queueing work, and while [`SyncOutput::has_more_work`] is set.
///
/// ```
/// use proofcast_store::{BanRecord, MemoryBackup, MemoryStore, Synchronizer};
///
/// let mut store = MemoryStore::new();
/// let mut synchronizer = Synchronizer::new();
/// let ban = BanRecord { peer_id: [1; 32], proof: vec![7], ..BanRecord::default() };
/// synchronizer.add_ban(ban.clone());
/// assert_eq!(synchronizer.run_once(&mut store).durable_bans, [ban.key()]);
///
/// store.restore_backup(&MemoryBackup::default());
/// assert!(synchronizer.run_once(&mut store).is_restore_detected);
/// assert_eq!(store.list_all_bans(), [ban.key()]);
/// ```
#[derive(Clone, Debug)]
pub struct Synchronizer {
    bans: BanReplica,
    state: StateReplica,
    /// The minimum and the count of the epochs to reserve.
    epoch_request: Option<(u32, u32)>,
    /// The times of the first and the last request, if epochs must exceed the floor at the latter.
    epoch_request_unix_s: Option<(u64, u64)>,
    /// Whether the spool had no epoch, and none has been reserved since.
    has_empty_disk: bool,
    exit_record: Option<Record>,
    unpublished_groups: BTreeMap<String, Vec<u8>>,
    input_error: Option<StoreError>,
}

/// The results of one [`Synchronizer::run_once`]. All fields are valid even if `error` is set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncOutput {
    /// The first epoch of the answer to [`Synchronizer::request_epochs`].
    pub reserved_epoch: Option<u32>,
    /// Whether only that epoch was reserved. See [`Synchronizer::request_epochs_at`].
    pub is_single_epoch: bool,
    /// Bans newly known to be durable, whichever process wrote them. Each is reported once.
    pub durable_bans: Vec<BanKey>,
    /// The state records that the store has gained since the last run.
    pub state_records: Vec<Record>,
    /// How many of the first bans passed to [`Synchronizer::add_ban`] and [`Synchronizer::merge_record`]
    /// are durable with their proofs, if that count has grown.
    pub committed_ban_count: Option<u64>,
    /// Durable bans and proofs that the host's archive lacks. With those of earlier runs, they include
    /// every ban that `committed_ban_count` covers.
    pub unarchived_bans: Vec<BanRecord>,
    /// The proofs that this run read from the store, each with its peer ID.
    pub fetched_proofs: Vec<(Id, Vec<u8>)>,
    /// Whether this run has read the state records, and the ban log to its end.
    pub is_loaded: bool,
    /// The whole directory, or nothing if it could not be read.
    pub groups: Vec<GroupRecord>,
    /// Whether this run found that the store has lost records. They are written back.
    pub is_restore_detected: bool,
    /// Whether the run succeeded but stopped at its work limit, so the next should start at once.
    pub has_more_work: bool,
    /// Whether the record of [`Synchronizer::queue_exit_record`] is written, or the store has failed.
    pub is_finished: bool,
    /// The first error of the run. The failed work stays queued.
    pub error: Option<StoreError>,
}

impl Synchronizer {
    pub fn new() -> Self {
        Self::with_proof_cache_size(DEFAULT_PROOF_CACHE_SIZE)
    }

    /// Keeps the newest proofs up to `byte_count`. Older ones are written back from the archive.
    pub fn with_proof_cache_size(byte_count: usize) -> Self {
        Self {
            bans: BanReplica::new(byte_count),
            epoch_request: None,
            epoch_request_unix_s: None,
            has_empty_disk: false,
            exit_record: None,
            state: StateReplica::default(),
            unpublished_groups: BTreeMap::new(),
            input_error: None,
        }
    }

    /// Requests `count` consecutive epochs above `minimum`. Unanswered requests merge into one.
    pub fn request_epochs(&mut self, minimum: u32, count: u32) {
        self.epoch_request = self.epoch_request.max(Some((minimum, count)));
    }

    /// As [`Self::request_epochs`], and the epochs also exceed the clock and its
    /// [lead](crate::create_epoch_lead) at `unix_s`. A new process gets a single epoch while a crash
    /// loop has run the counter days ahead of that floor.
    pub fn request_epochs_at(&mut self, minimum: u32, count: u32, unix_s: u64) {
        self.epoch_request_unix_s.get_or_insert((unix_s, unix_s)).1 = unix_s;
        self.request_epochs(minimum, count);
    }

    /// Queues a ban. If its proof is too large, the ban is stored without it and the next run
    /// reports the error.
    pub fn add_ban(&mut self, mut record: BanRecord) {
        self.remove_oversized_proof(&mut record);
        self.bans.add_ban(record);
    }

    /// Notes a record that the store probably has, and writes it if not. A ban waits until the log has
    /// been read, so it delays no start, and a stored one keeps its time and its rank in the proof cache.
    pub fn merge_record(&mut self, record: Record) {
        match record {
            Record::Ban(mut ban) => {
                self.remove_oversized_proof(&mut ban);
                self.bans.merge_ban(ban);
            }
            record => self.state.merge_record(record),
        }
    }

    /// Merges the records of the host's spool. The state machine merges its ban holders itself, after
    /// it has compared them with the store's.
    pub fn merge_recovered_records(&mut self, records: Vec<Record>) {
        self.has_empty_disk = !(records.iter()).any(|record| matches!(record, Record::Epoch(_)));
        for record in records {
            if !matches!(record, Record::BanHolder { .. }) {
                self.merge_record(record);
            }
        }
    }

    /// Queues `record`, which is written only once the store has every ban of this process.
    pub fn queue_exit_record(&mut self, record: Record) {
        self.exit_record = Some(record);
    }

    /// Notes the bans in the host's archive. Those that the store lacks are written back.
    pub fn merge_archived_bans(&mut self, bans: &[ArchivedBan]) {
        for ban in bans {
            self.bans.merge_archived_ban(ban);
        }
    }

    /// While `has_backlog` is set, no proof is fetched for the archive alone.
    pub fn set_archive_backlog(&mut self, has_backlog: bool) {
        self.bans.set_archive_backlog(has_backlog);
    }

    /// Gives every durable ban to the archive again.
    pub fn handle_archive_loss(&mut self) {
        self.bans.handle_archive_loss();
    }

    /// Queues a directory record, replacing one of the same group that is still queued.
    pub fn publish_group(&mut self, name: String, record: Vec<u8>) {
        self.unpublished_groups.insert(name, record);
    }

    /// As [`Self::run_with_archive`], on a host without an archive.
    pub fn run_once(&mut self, store: &mut dyn Store) -> SyncOutput {
        self.run_with_archive(store, &mut |peer_ids| Ok(vec![None; peer_ids.len()]))
    }

    /// Does a bounded amount of work, the most urgent first. A failed step does not stop the rest.
    /// `read_archive` returns, for each peer ID, the proof that the host's archive has.
    pub fn run_with_archive(
        &mut self,
        store: &mut dyn Store,
        read_archive: ProofReader,
    ) -> SyncOutput {
        let mut output = SyncOutput::default();
        let write_results = [
            self.bans.write_before_read(store, &mut output),
            self.reserve_epoch(store, &mut output),
        ];
        let mut state = store.read_state();
        let (groups, log_end) =
            (state.as_mut()).map_or((None, None), |state| (state.groups.take(), state.log_end));
        let results = [
            self.state.synchronize_records(store, state, &mut output),
            self.bans.read_log(store, log_end, &mut output),
            self.bans.write_after_read(store, &mut output),
            self.bans.write_lost_bans(store, read_archive),
            self.write_exit_record(store, &mut output),
            self.write_groups(store),
            (groups.map_or_else(|| store.list_groups(), Ok)).map(|groups| output.groups = groups),
            self.bans.check_proofs(store, &mut output),
        ];
        output.error = self
            .input_error
            .take()
            .or((write_results.into_iter().chain(results)).find_map(Result::err));
        output.is_finished |= self.exit_record.is_some() && output.error.is_some();
        output.committed_ban_count = self.bans.poll_committed_count();
        output.unarchived_bans = self.bans.take_unarchived_bans();
        output.is_loaded = self.state.is_current() && self.bans.is_at_log_end();
        output.has_more_work = output.error.is_none() && self.bans.has_more_work();
        output
    }

    fn remove_oversized_proof(&mut self, record: &mut BanRecord) {
        if let Err(error) = record.check_proof_size() {
            self.input_error = Some(error);
            record.proof.clear();
        }
    }

    fn reserve_epoch(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        if let Some((minimum, requested_count)) = self.epoch_request {
            let (mut minimum, mut count) = (
                minimum.max(self.state.find_highest_epoch()),
                requested_count,
            );
            if let Some((first_unix_s, unix_s)) = self.epoch_request_unix_s {
                let floor = self.state.read_epoch_floor(store, unix_s)?;
                let counter = store.get_epoch_counter()?;
                minimum = minimum.max(floor).max(counter);
                if self.has_empty_disk && counter > 0 {
                    minimum = minimum.saturating_add(compute_epoch_gap(minimum - floor, unix_s));
                }
                count = limit_epoch_count(count, minimum - floor, unix_s.abs_diff(first_unix_s));
            }
            let epoch = store.reserve_epochs(minimum, count)?;
            (self.has_empty_disk, output.is_single_epoch) = (false, count < requested_count);
            let record = Record::Epoch(epoch + count.saturating_sub(1));
            self.state.handle_stored_record(record, output);
            self.epoch_request = None;
            output.reserved_epoch = Some(epoch);
        }
        Ok(())
    }

    fn write_exit_record(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        if let Some(record) = &self.exit_record
            && self.bans.is_fully_stored()
        {
            record.write_to(store)?;
            output.is_finished = true;
        }
        Ok(())
    }

    fn write_groups(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        store.put_groups(&self.unpublished_groups)?;
        self.unpublished_groups.clear();
        Ok(())
    }
}

impl Default for Synchronizer {
    fn default() -> Self {
        Self::new()
    }
}

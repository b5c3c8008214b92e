//! The splitter driver's store and spool threads in virtual time.

use std::time::Duration;

use bytes::Bytes;
use proofcast_node::records::{encode_ban, encode_record, list_driver_records, list_event_batches};
use proofcast_proto::{PublicKey, Time};
use proofcast_server::Splitter;
use proofcast_splitter::{DurableRecord, SplitterEvent};
use proofcast_store::{
    ArchivedBan, BanRecord, MemoryStore, Record, Store, SyncOutput, Synchronizer, create_epoch_lead,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The round trips of one run inside a data centre, on a healthy disk.
const RUN_DURATION: Duration = Duration::from_millis(4);

/// What a process keeps on its host's disk.
#[derive(Default)]
pub(super) struct Spool {
    pub records: Vec<Record>,
    pub quarantine: Bytes,
    archive: MemoryStore,
}

impl Spool {
    pub fn list_archived_bans(&self) -> Vec<ArchivedBan> {
        let mut archive = self.archive.clone();
        let convert_key = |key: proofcast_store::BanKey| ArchivedBan {
            key,
            has_proof: matches!(archive.get_proof(&key.peer_id), Ok(Some(_))),
        };
        self.archive
            .list_all_bans()
            .into_iter()
            .map(convert_key)
            .collect()
    }
}

/// The writes that a full disk delays, and that the end of the process loses.
#[derive(Default)]
struct DiskQueue {
    state_records: Vec<Record>,
    quarantine: Option<Bytes>,
    unarchived_bans: Vec<BanRecord>,
    committed_ban_count: Option<u64>,
}

pub(super) struct StoreClient {
    /// An edge has only the spool.
    has_store: bool,
    synchronizer: Synchronizer,
    /// The requests for the next run, each with the host's Unix time in seconds.
    requests: Vec<(SplitterEvent, f64)>,
    /// A write reaches the page cache at once, which a
    /// crash preserves, and a power loss destroys the disk. So the sync latency only delays
    /// the acknowledgement.
    spool: Spool,
    disk_queue: DiskQueue,
    pub is_disk_full: bool,
    /// Each with the time of its write.
    unsynced_peers: Vec<(Time, PublicKey)>,
    /// Kept until the first request for epochs, which brings the host's time.
    recovered_records: Option<Vec<Record>>,
    released_ban_count: u64,
    is_running: bool,
    /// When the current run ends, or the next one starts.
    due_at: Time,
}

impl StoreClient {
    pub fn new(now: Time, spool: Spool, has_store: bool) -> Self {
        let mut synchronizer = Synchronizer::new();
        synchronizer.merge_archived_bans(&spool.list_archived_bans());
        synchronizer.merge_recovered_records(spool.records.clone());
        Self {
            has_store,
            synchronizer,
            recovered_records: Some(spool.records.clone()),
            spool,
            disk_queue: DiskQueue::default(),
            is_disk_full: false,
            released_ban_count: 0,
            unsynced_peers: Vec::new(),
            requests: Vec::new(),
            is_running: false,
            due_at: if has_store { now } else { Time::MAX },
        }
    }

    pub fn push_request(&mut self, now: Time, request: SplitterEvent, unix_seconds: f64) {
        let unix_ms = convert_to_ban_time(unix_seconds);
        let record = match &request {
            SplitterEvent::CommitBan(ban) => Some(encode_ban(ban.clone(), unix_ms).into()),
            SplitterEvent::MergeRecord(record) => Some(encode_record(record.clone(), unix_ms)),
            _ => None,
        };
        match record {
            Some(Record::Ban(_)) => self.spool.records.extend(record),
            _ => self.disk_queue.state_records.extend(record),
        }
        self.write_disk_queue();
        if let SplitterEvent::CommitBan(ban) = &request {
            self.unsynced_peers.push((now, ban.key.peer_id));
        }
        if self.has_store {
            self.requests.push((request, unix_seconds));
            if !self.is_running {
                self.due_at = now;
            }
        }
    }

    /// Returns the peers whose bans the spool has synced since the last call.
    pub fn poll_synced_peers(&mut self, now: Time, sync_latency: Duration) -> Vec<PublicKey> {
        (self.unsynced_peers)
            .extract_if(.., |(written_at, _)| now - *written_at >= sync_latency)
            .map(|(_, peer_id)| peer_id)
            .collect()
    }

    pub fn release_spool(&mut self) {
        (self.spool.records).retain(|record| !matches!(record, Record::Ban(_)));
    }

    pub fn spool_quarantine(&mut self, bytes: Bytes) {
        self.disk_queue.quarantine = Some(bytes);
        self.write_disk_queue();
    }

    /// Writes `record` once the store has every ban, unless the store fails. It takes no time.
    pub fn write_exit_record(&mut self, record: DurableRecord, store: &mut MemoryStore) {
        self.queue_writes();
        self.synchronizer
            .queue_exit_record(encode_record(record, 0));
        while !self.run_synchronizer(store).is_finished {}
    }

    /// Returns what the process leaves on its host's disk.
    pub fn into_spool(self) -> Spool {
        self.spool
    }

    pub fn poll_timeout(&self) -> Time {
        self.due_at
    }

    /// Starts or completes a run. Its writes take effect at its end, each after `sync_latency`.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        store: &mut MemoryStore,
        sync_latency: Duration,
    ) -> Option<SyncOutput> {
        if now < self.due_at {
            return None;
        }
        self.is_running = !self.is_running;
        if self.is_running {
            self.due_at = now + RUN_DURATION + sync_latency * self.queue_writes();
            return None;
        }
        let output = self.run_synchronizer(store);
        let has_work = output.has_more_work || !self.requests.is_empty();
        self.due_at = if has_work { now } else { now + POLL_INTERVAL };
        Some(output)
    }

    fn run_synchronizer(&mut self, store: &mut MemoryStore) -> SyncOutput {
        let (archive, queue) = (&mut self.spool.archive, &mut self.disk_queue);
        let output = (self.synchronizer)
            .run_with_archive(store, &mut |peer_ids| archive.get_proofs(peer_ids));
        queue
            .unarchived_bans
            .extend_from_slice(&output.unarchived_bans);
        queue.state_records.extend(list_driver_records(&output));
        queue.committed_ban_count = output.committed_ban_count.or(queue.committed_ban_count);
        self.write_disk_queue();
        output
    }

    fn write_disk_queue(&mut self) {
        if self.is_disk_full {
            return;
        }
        let queue = std::mem::take(&mut self.disk_queue);
        (self.spool.archive.insert_bans(&queue.unarchived_bans))
            .expect("the archive has no fault, and the synchronizer removes oversized proofs");
        self.spool.records.extend(queue.state_records);
        if let Some(quarantine) = queue.quarantine {
            self.spool.quarantine = quarantine;
        }
        if let Some(committed_count) = queue.committed_ban_count {
            let previous_count = std::mem::replace(&mut self.released_ban_count, committed_count);
            self.spool
                .records
                .extract_if(.., |record| matches!(record, Record::Ban(_)))
                .take((committed_count - previous_count) as usize)
                .for_each(drop);
        }
    }

    /// Hands the requests to the synchronizer, and returns the count of its transactions.
    fn queue_writes(&mut self) -> u32 {
        let (mut has_epoch, mut has_bans, mut has_group) = (false, false, false);
        for (request, unix_seconds) in self.requests.drain(..) {
            match request {
                SplitterEvent::ReserveEpochs { minimum, count } => {
                    has_epoch = true;
                    let unix_s = unix_seconds as u64;
                    if let Some(records) = self.recovered_records.take()
                        && let Some(lead) = create_epoch_lead(&records, unix_s)
                    {
                        self.synchronizer.merge_record(lead);
                    }
                    (self.synchronizer).request_epochs_at(minimum.0, count, unix_s);
                }
                SplitterEvent::CommitBan(ban) => {
                    has_bans = true;
                    self.synchronizer
                        .add_ban(encode_ban(ban, convert_to_ban_time(unix_seconds)));
                }
                SplitterEvent::MergeRecord(record) => self
                    .synchronizer
                    .merge_record(encode_record(record, convert_to_ban_time(unix_seconds))),
                SplitterEvent::PublishGroup { name, record } => {
                    has_group = true;
                    self.synchronizer.publish_group(name, record.into());
                }
                _ => {}
            }
        }
        u32::from(has_epoch) + u32::from(has_bans) + u32::from(has_group)
    }
}

/// Passes the results of a run to the state machine.
pub(super) fn deliver_output(splitter: &mut Splitter, now: Time, output: &SyncOutput) {
    for event in list_event_batches(output, now).flatten() {
        splitter.handle_store(now, event);
    }
}

/// The time is at least 1 ms, because 0 marks a preloaded ban.
pub(super) fn convert_to_ban_time(unix_seconds: f64) -> u64 {
    (unix_seconds * 1e3).max(1.0) as u64
}

/// Yields the peers that were banned during the run. Preloaded bans have no time.
pub(super) fn list_new_bans(keys: &[proofcast_store::BanKey]) -> impl Iterator<Item = PublicKey> {
    keys.iter()
        .filter(|key| key.banned_at_unix_ms > 0)
        .map(|key| PublicKey(key.peer_id))
}

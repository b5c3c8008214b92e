//! Runs a [`Synchronizer`] on its own thread, because store calls block. An edge has only the spool.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, SystemTime};

use proofcast_proto::Epoch;
use proofcast_splitter::{Ban, DurableRecord, StoreEvent};
use proofcast_store::{ArchivedBan, BanArchive, Record, Spool, Store, Synchronizer};
use tokio::sync::{mpsc, watch};

use super::archive_worker::ArchiveWorker;
use super::spool_worker::SpoolWorker;
use crate::Clock;
use crate::clock::get_unix_time;
use crate::records::{encode_ban, encode_record, list_driver_records, list_event_batches};

/// A ban from another group takes effect here within this time.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The thread waits while the state machine is this many updates behind.
const UPDATE_QUEUE_LENGTH: usize = 16;

/// A store that hangs delays the exit of the process by this long.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropping it stops the thread after its current store call.
pub struct StoreWorker {
    requests: Sender<Request>,
    spool: SpoolWorker,
    /// On an edge, it keeps `updates` open in place of the store's thread.
    _update_sender: Option<mpsc::Sender<Vec<StoreEvent>>>,
    pub updates: mpsc::Receiver<Vec<StoreEvent>>,
    /// The first error of the last run.
    pub error: watch::Receiver<Option<String>>,
}

type Request = Box<dyn FnOnce(&mut Synchronizer) + Send>;

impl StoreWorker {
    /// The bans in `recovered_records` must be those taken from `spool`, and `archived_bans` those of `archive`.
    pub fn spawn(
        store: Option<Box<dyn Store>>,
        spool: Spool,
        recovered_records: Vec<Record>,
        archive: BanArchive,
        archived_bans: Vec<ArchivedBan>,
        clock: Clock,
    ) -> Self {
        let (requests, request_receiver) = channel();
        let (update_sender, updates) = mpsc::channel(UPDATE_QUEUE_LENGTH);
        let mut synchronizer = Synchronizer::new();
        synchronizer.merge_recovered_records(recovered_records);
        let spool = SpoolWorker::spawn(spool, update_sender.downgrade());
        let (error_sender, error) = watch::channel(None);
        let worker = Self {
            error,
            requests,
            spool: spool.clone(),
            _update_sender: store.is_none().then(|| update_sender.clone()),
            updates,
        };
        let Some(store) = store else {
            return worker;
        };
        std::thread::spawn(move || {
            synchronizer.merge_archived_bans(&archived_bans);
            drop(archived_bans);
            synchronize_store(
                synchronizer,
                store,
                &archive,
                &spool,
                clock,
                &request_receiver,
                (&update_sender, &error_sender),
            )
        });
        worker
    }

    pub fn request_epochs(&self, minimum: Epoch, count: u32, wall_time: SystemTime) {
        let unix_s = get_unix_time(wall_time).as_secs();
        self.send_request(move |synchronizer| {
            synchronizer.request_epochs_at(minimum.0, count, unix_s)
        });
    }

    /// The spool gets the ban first, so that its release cannot arrive before it.
    pub fn commit_ban(&self, ban: Ban, wall_time: SystemTime) {
        let ban = encode_ban(ban, get_unix_time(wall_time).as_millis() as u64);
        self.spool.push_record(ban.clone().into());
        self.send_request(|synchronizer| synchronizer.add_ban(ban));
    }

    pub fn merge_record(&self, record: DurableRecord, wall_time: SystemTime) {
        let record = encode_record(record, get_unix_time(wall_time).as_millis() as u64);
        self.spool.push_record(record.clone());
        self.send_request(|synchronizer| synchronizer.merge_record(record));
    }

    pub fn spool_quarantine(&self, content: Vec<u8>) {
        self.spool.replace_quarantine(content);
    }

    /// On an edge, discards the bans that the spool has so far.
    pub fn release_spool(&self) {
        self.spool.release_all_bans();
    }

    pub fn publish_group(&self, name: String, record: Vec<u8>) {
        self.send_request(|synchronizer| synchronizer.publish_group(name, record));
    }

    /// Writes `record` once the store has every ban of this process, unless the store fails.
    pub async fn write_exit_record(mut self, record: DurableRecord) {
        let record = encode_record(record, 0);
        self.send_request(|synchronizer| synchronizer.queue_exit_record(record));
        let thread_end = async { while self.updates.recv().await.is_some() {} };
        let _ = tokio::time::timeout(EXIT_TIMEOUT, thread_end).await;
    }

    fn send_request(&self, request: impl FnOnce(&mut Synchronizer) + Send + 'static) {
        // An edge has no thread. If a core node's has ended, the closed `updates` channel reports it.
        let _ = self.requests.send(Box::new(request));
    }
}

fn synchronize_store(
    mut synchronizer: Synchronizer,
    mut store: Box<dyn Store>,
    archive: &BanArchive,
    spool: &SpoolWorker,
    clock: Clock,
    requests: &Receiver<Request>,
    (updates, last_error): (
        &mpsc::Sender<Vec<StoreEvent>>,
        &watch::Sender<Option<String>>,
    ),
) {
    let archive_worker = ArchiveWorker::spawn(archive.clone(), spool.clone());
    loop {
        requests
            .try_iter()
            .for_each(|request| request(&mut synchronizer));
        let started_at = clock.now();
        if archive_worker.poll_loss() {
            tracing::warn!("the ban archive has lost records; writing them again");
            synchronizer.handle_archive_loss();
        }
        synchronizer.set_archive_backlog(archive_worker.has_backlog());
        let mut output = synchronizer
            .run_with_archive(&mut *store, &mut |peer_ids| archive.get_proofs(peer_ids));
        match (
            &output.error,
            last_error
                .send_replace(output.error.as_ref().map(ToString::to_string))
                .is_some(),
        ) {
            (Some(error), false) => tracing::warn!("a store call failed, retrying: {error}"),
            (None, true) => tracing::info!("the store is available again"),
            _ => {}
        }
        if output.is_restore_detected {
            tracing::warn!(
                "the store has lost records, as after a restore from a backup; writing them back"
            );
        }
        if let Some(committed_count) = output.committed_ban_count {
            spool.mark_committed(committed_count);
        }
        list_driver_records(&output).for_each(|record| spool.push_record(record));
        let unarchived_bans = std::mem::take(&mut output.unarchived_bans);
        archive_worker.push_bans(unarchived_bans, output.committed_ban_count);
        let timeout = if output.has_more_work {
            Duration::ZERO
        } else {
            POLL_INTERVAL
        };
        if output.is_finished
            || list_event_batches(&output, started_at)
                .any(|update| updates.blocking_send(update).is_err())
        {
            return;
        }
        match requests.recv_timeout(timeout) {
            Ok(request) => request(&mut synchronizer),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

//! Writes to a [`BanArchive`] on its own thread, so that its transactions delay neither a commit nor
//! a spool write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use proofcast_store::{BanArchive, BanRecord, StoreError};

use super::spool_worker::SpoolWorker;

/// The interval between attempts to write to a full or failing disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The bans in one transaction, about 6 MB with their proofs. More unwritten bans are a backlog.
const BATCH_SIZE: usize = 4_096;

/// Dropping it stops the thread.
pub struct ArchiveWorker {
    requests: Sender<Request>,
    status: Arc<Status>,
}

struct Request {
    bans: Vec<BanRecord>,
    committed_count: Option<u64>,
}

#[derive(Default)]
struct Status {
    unwritten_count: AtomicUsize,
    has_lost_bans: AtomicBool,
}

impl ArchiveWorker {
    pub fn spawn(archive: BanArchive, spool: SpoolWorker) -> Self {
        let (requests, receiver) = channel();
        let status = Arc::<Status>::default();
        let thread_status = status.clone();
        std::thread::spawn(move || serve_requests(archive, &spool, &receiver, &thread_status));
        Self { requests, status }
    }

    /// Archives `bans`, and then releases the spool's first `committed_count` bans.
    pub fn push_bans(&self, bans: Vec<BanRecord>, committed_count: Option<u64>) {
        if !bans.is_empty() || committed_count.is_some() {
            (self.status.unwritten_count).fetch_add(bans.len(), Ordering::Relaxed);
            let _ = self.requests.send(Request {
                bans,
                committed_count,
            });
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.status.unwritten_count.load(Ordering::Relaxed) > BATCH_SIZE
    }

    /// Returns whether the archive has lost bans since the last report. A loss is held back during a
    /// backlog, because each one queues every ban again.
    pub fn poll_loss(&self) -> bool {
        !self.has_backlog() && self.status.has_lost_bans.swap(false, Ordering::Relaxed)
    }
}

fn serve_requests(
    mut archive: BanArchive,
    spool: &SpoolWorker,
    requests: &Receiver<Request>,
    status: &Status,
) {
    let (mut bans, mut committed_count, mut is_failing) = (Vec::new(), None, false);
    loop {
        let first_request = match requests.recv_timeout(RETRY_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return,
            result => result.ok(),
        };
        for request in first_request.into_iter().chain(requests.try_iter()) {
            bans.extend(request.bans);
            committed_count = committed_count.max(request.committed_count);
        }
        let result = write_bans(&mut archive, &mut bans, status);
        match (&result, std::mem::replace(&mut is_failing, result.is_err())) {
            (Ok(()), _) => {
                if let Some(count) = committed_count.take() {
                    spool.release_bans(count);
                }
            }
            (Err(error), false) => {
                tracing::warn!("cannot write to the ban archive, retrying: {error}")
            }
            (Err(_), true) => {}
        }
    }
}

/// Removes from `bans` those that have become durable.
fn write_bans(
    archive: &mut BanArchive,
    bans: &mut Vec<BanRecord>,
    status: &Status,
) -> Result<(), StoreError> {
    let detect_loss = |archive: &mut BanArchive| {
        (status.has_lost_bans).fetch_or(archive.poll_loss(), Ordering::Relaxed);
    };
    detect_loss(archive);
    let mut written_count = 0;
    let result = bans
        .chunks(BATCH_SIZE)
        .try_for_each(|batch| (archive.insert_bans(batch)).map(|()| written_count += batch.len()));
    detect_loss(archive);
    bans.drain(..written_count);
    bans.shrink_to_fit();
    (status.unwritten_count).fetch_sub(written_count, Ordering::Relaxed);
    result
}

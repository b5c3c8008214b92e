//! Runs a [`Spool`] on its own thread, so that neither a hanging store call delays a spool write
//! nor a slow local disk a commit.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use proofcast_proto::PublicKey;
use proofcast_splitter::StoreEvent;
use proofcast_store::{Record, Spool};
use tokio::sync::mpsc::WeakSender;

/// The interval between attempts to write to a full or failing disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping the last clone stops the thread.
#[derive(Clone)]
pub struct SpoolWorker {
    requests: Sender<Request>,
}

enum Request {
    Push(Record),
    ReplaceQuarantine(Vec<u8>),
    MarkCommitted { committed_count: u64 },
    Release { committed_count: u64 },
    ReleaseAll,
}

impl SpoolWorker {
    /// `updates` gets [`StoreEvent::BansSpooled`].
    pub fn spawn(spool: Spool, updates: WeakSender<Vec<StoreEvent>>) -> Self {
        let (requests, receiver) = channel();
        std::thread::spawn(move || serve_requests(spool, &receiver, &updates));
        Self { requests }
    }

    pub fn push_record(&self, record: Record) {
        let _ = self.requests.send(Request::Push(record));
    }

    pub fn replace_quarantine(&self, content: Vec<u8>) {
        let _ = self.requests.send(Request::ReplaceQuarantine(content));
    }

    pub fn mark_committed(&self, committed_count: u64) {
        let _ = self
            .requests
            .send(Request::MarkCommitted { committed_count });
    }

    pub fn release_all_bans(&self) {
        let _ = self.requests.send(Request::ReleaseAll);
    }

    pub fn release_bans(&self, committed_count: u64) {
        let _ = self.requests.send(Request::Release { committed_count });
    }
}

fn serve_requests(
    mut spool: Spool,
    requests: &Receiver<Request>,
    updates: &WeakSender<Vec<StoreEvent>>,
) {
    let mut unsynced_peers = Vec::new();
    let mut is_failing = false;
    let mut lacks_reserve = false;
    loop {
        let result = spool.reserve_space();
        if !std::mem::replace(&mut lacks_reserve, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!("cannot reserve space in the spool, retrying: {error}");
        }
        let first_request = match requests.recv_timeout(RETRY_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return,
            result => result.ok(),
        };
        for request in first_request.into_iter().chain(requests.try_iter()) {
            match request {
                Request::Push(record) => {
                    if let Record::Ban(ban) = &record {
                        unsynced_peers.push(PublicKey(ban.peer_id));
                    }
                    spool.push_record(record)
                }
                Request::ReplaceQuarantine(content) => spool.replace_quarantine(content),
                Request::MarkCommitted { committed_count } => spool.mark_committed(committed_count),
                Request::Release { committed_count } => spool.release_bans(committed_count),
                Request::ReleaseAll => spool.release_bans(u64::MAX),
            }
        }
        let result = spool.write_records();
        if !unsynced_peers.is_empty()
            && spool.are_bans_durable()
            && let Some(updates) = updates.upgrade()
        {
            let _ = updates.blocking_send(vec![StoreEvent::BansSpooled(std::mem::take(
                &mut unsynced_peers,
            ))]);
        }
        if !std::mem::replace(&mut is_failing, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!("cannot write to the spool, retrying: {error}");
        }
    }
}

//! Writes a process's report records to the store, and writes back those that the store has lost.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_store::{Store, StoreError, Table};

use super::spool::ReportSpool;

/// A backup of a SQLite store during a match lacks the figures of this long. Each checkpoint takes the
/// lock that bans need, so it does not follow every write.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

/// The store is compared with this many of the newest spooled records at this interval.
const CHECKED_RECORD_COUNT: usize = 6;
const RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Per stream: about 40 MB, or 1,600 hours of one group.
const MAX_STORED_RECORD_COUNT: usize = 20_000;

/// Outlasts an outage of the store of one day, on a host without a spool.
const MAX_UNWRITTEN_RECORD_COUNT: usize = 288;

/// The result of one sample.
pub(super) struct RecordUpdate {
    /// The encoded records that have changed, by key.
    pub records: BTreeMap<String, Vec<u8>>,
    pub elapsed: Duration,
    /// Whether the process is the active splitter of a running match, so that further figures follow.
    pub is_continuing: bool,
}

pub(super) struct RecordWriter {
    spool: ReportSpool,
    unwritten_records: BTreeMap<String, Vec<u8>>,
    highest_key: String,
    needs_trim: bool,
    /// Whether the store may have records that no checkpoint covers.
    needs_checkpoint: bool,
    /// Whether the store may lack any of the spooled records.
    needs_restore: bool,
    /// The times until the next checkpoint and the next comparison are due.
    checkpoint_delay: Duration,
    restore_check_delay: Duration,
}

impl RecordWriter {
    pub fn new(spool: ReportSpool) -> Self {
        Self {
            spool,
            unwritten_records: BTreeMap::new(),
            highest_key: String::new(),
            needs_trim: false,
            needs_checkpoint: true,
            needs_restore: true,
            checkpoint_delay: Duration::ZERO,
            restore_check_delay: RESTORE_CHECK_INTERVAL,
        }
    }

    pub fn queue_update(&mut self, update: RecordUpdate) {
        self.checkpoint_delay = match update.is_continuing {
            true => self.checkpoint_delay.saturating_sub(update.elapsed),
            false => Duration::ZERO,
        };
        self.restore_check_delay = self.restore_check_delay.saturating_sub(update.elapsed);
        for (key, bytes) in update.records {
            if key > self.highest_key {
                (self.highest_key, self.needs_trim) = (key.clone(), true);
            }
            self.unwritten_records.insert(key, bytes);
            if self.unwritten_records.len() > MAX_UNWRITTEN_RECORD_COUNT {
                self.unwritten_records.pop_first();
                self.needs_restore = true;
            }
        }
    }

    pub fn write_records(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        if self.restore_check_delay.is_zero() {
            let written_count = self.spool.restore_records(store, CHECKED_RECORD_COUNT)?;
            // The newest record is often ahead of the store without any loss.
            self.needs_restore |= written_count > 1;
            self.needs_checkpoint |= written_count > 0;
            self.needs_checkpoint |= store.poll_checkpoint_loss()?;
            self.restore_check_delay = RESTORE_CHECK_INTERVAL;
        }
        if self.needs_restore {
            self.needs_checkpoint |= self.spool.restore_records(store, usize::MAX)? > 0;
            self.needs_restore = false;
        }
        if !self.unwritten_records.is_empty() {
            self.needs_checkpoint = true;
            store.put_records(Table::Reports, &self.unwritten_records)?;
            self.unwritten_records.clear();
        }
        if self.needs_checkpoint && (self.needs_trim || self.checkpoint_delay.is_zero()) {
            store.checkpoint_reports()?;
            (self.needs_checkpoint, self.checkpoint_delay) = (false, CHECKPOINT_INTERVAL);
        }
        if self.needs_trim {
            self.spool.remove_old_files();
            store.trim_records(Table::Reports, MAX_STORED_RECORD_COUNT)?;
            self.needs_trim = false;
        }
        Ok(())
    }
}

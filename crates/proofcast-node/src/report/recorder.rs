//! Turns a splitter's status into report records.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use proofcast_proto::MatchNumber;
use proofcast_splitter::{SplitterCounters, SplitterRole, SplitterStatus};
use proofcast_store::{Store, StoreError, Table};
use tokio::sync::{oneshot, watch};

use super::record::{Counts, Record, SAMPLE_INTERVAL_S, Sample, SourceCounts};

/// A crash loses the figures of this long.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// A backup of a SQLite store during a match lacks the figures of this long. Each checkpoint takes the
/// lock that bans need, so it does not follow every write.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

/// Bounds by how much an unavailable store delays the exit.
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_millis(500);

/// Per stream: about 40 MB, or 1,600 hours of one group.
const MAX_STORED_RECORD_COUNT: usize = 20_000;

/// Outlasts an outage of the store of one day.
const MAX_UNWRITTEN_RECORD_COUNT: usize = 288;

/// Media counts as flowing for this long after a block with any.
const MAX_STREAM_IDLE_MS: u64 = 1_000;

/// Runs a [`Recorder`] on its own thread, so that its writes never delay a ban.
pub struct RecorderThread {
    stop_sender: mpsc::Sender<()>,
    completion: oneshot::Receiver<()>,
}

pub(super) struct Recorder {
    process_id: u64,
    previous_status: SplitterStatus,
    /// The latest match that has had media.
    live_match: Option<MatchNumber>,
    /// By key: the newest record, and older ones that await their last write.
    records: BTreeMap<String, Record>,
    has_changes: bool,
    needs_trim: bool,
    /// Whether the store may have records that no checkpoint covers.
    needs_checkpoint: bool,
    /// The time until the next checkpoint is due.
    checkpoint_delay: Duration,
}

impl RecorderThread {
    pub fn spawn(mut store: Box<dyn Store>, status: watch::Receiver<SplitterStatus>) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (completion_sender, completion) = oneshot::channel();
        std::thread::spawn(move || {
            let mut recorder = Recorder::new(rand::random());
            let (mut sampled_at, mut is_running, mut is_failing) = (Instant::now(), true, false);
            while is_running {
                // Sampling at whole seconds gives every process the same interval boundaries.
                let timeout = WRITE_INTERVAL
                    - Duration::new(
                        0,
                        crate::clock::get_unix_time(SystemTime::now()).subsec_nanos(),
                    );
                is_running = stop_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout);
                let elapsed = std::mem::replace(&mut sampled_at, Instant::now()).elapsed();
                recorder.record_status(
                    crate::clock::get_unix_time(SystemTime::now()).as_secs(),
                    elapsed,
                    status.borrow().clone(),
                );
                if !is_running {
                    recorder.checkpoint_delay = Duration::ZERO;
                }
                let result = recorder.write_records(&mut *store);
                if !is_failing && let Err(error) = &result {
                    tracing::warn!("cannot write the match's figures, retrying: {error}");
                }
                is_failing = result.is_err();
            }
            let _ = completion_sender.send(());
        });
        Self {
            stop_sender,
            completion,
        }
    }

    /// Writes the figures since the last write.
    pub async fn stop_recording(self) {
        drop(self.stop_sender);
        let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, self.completion).await;
    }
}

impl Recorder {
    pub fn new(process_id: u64) -> Self {
        Self {
            process_id,
            previous_status: SplitterStatus::default(),
            live_match: None,
            records: BTreeMap::new(),
            has_changes: false,
            needs_trim: false,
            needs_checkpoint: true,
            checkpoint_delay: Duration::ZERO,
        }
    }

    /// Records the changes during `elapsed`. A standby, and a splitter between matches, records nothing.
    pub fn record_status(&mut self, unix_s: u64, elapsed: Duration, status: SplitterStatus) {
        let previous = std::mem::replace(&mut self.previous_status, status.clone());
        let (group, state) = (&status.group, status.group.match_state);
        // Only the active splitter of a running match has further figures to wait for.
        let is_continuing = status.role == SplitterRole::Active
            && !state.has_ended
            && self.live_match == Some(state.number);
        self.checkpoint_delay = match is_continuing {
            true => self.checkpoint_delay.saturating_sub(elapsed),
            false => Duration::ZERO,
        };
        let counts = count_changes(&previous, &status, elapsed);
        let is_flowing = !state.has_ended
            && (group.stream_idle_ms).is_some_and(|idle_ms| idle_ms <= MAX_STREAM_IDLE_MS);
        if is_flowing || counts.viewer_second_count > 0 {
            self.live_match = Some(state.number);
        }
        let is_serving = [&previous, &status].iter().any(|status| {
            status.role == SplitterRole::Active && (is_flowing || status.viewer_count > 0)
        });
        // Viewers that missed the end of the match report their last seconds without being admitted.
        if self.live_match != Some(state.number) || !(is_serving || counts.viewer_second_count > 0)
        {
            return;
        }

        let key = Record::format_key(state.number, unix_s, self.process_id);
        if (self.records.last_key_value()).is_some_and(|(newest_key, _)| key < *newest_key) {
            // The clock was set back, and `key` may name a record that is already complete.
            return self.add_counts_to_newest_record(unix_s, counts);
        }
        self.records.entry(key).or_insert_with(|| {
            self.needs_trim = true;
            Record {
                group_name: group.name.clone(),
                samples: Vec::new(),
            }
        });
        if self.records.len() > MAX_UNWRITTEN_RECORD_COUNT {
            self.records.pop_first();
        }
        self.add_counts_to_newest_record(unix_s, counts);
    }

    pub fn write_records(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        while self.has_changes
            && let Some((key, record)) = self.records.first_key_value()
        {
            store.put_record(Table::Reports, key, &record.encode())?;
            self.needs_checkpoint = true;
            self.has_changes = self.records.len() > 1;
            if self.has_changes {
                self.records.pop_first();
            }
        }
        if self.needs_checkpoint && (self.needs_trim || self.checkpoint_delay.is_zero()) {
            store.checkpoint_reports()?;
            (self.needs_checkpoint, self.checkpoint_delay) = (false, CHECKPOINT_INTERVAL);
        }
        if self.needs_trim {
            store.trim_records(Table::Reports, MAX_STORED_RECORD_COUNT)?;
            self.needs_trim = false;
        }
        Ok(())
    }

    fn add_counts_to_newest_record(&mut self, unix_s: u64, counts: Counts) {
        let start_unix_s = unix_s - unix_s % SAMPLE_INTERVAL_S;
        if let Some(record) = self.records.values_mut().next_back() {
            match record.samples.last_mut() {
                Some(sample) if sample.start_unix_s == start_unix_s => sample.counts += counts,
                _ => record.samples.push(Sample {
                    start_unix_s,
                    counts,
                }),
            }
            self.has_changes = true;
        }
    }
}

fn count_changes(previous: &SplitterStatus, current: &SplitterStatus, elapsed: Duration) -> Counts {
    let get_increase = |read_counter: fn(&SplitterCounters) -> u64| {
        read_counter(&current.group.counters) - read_counter(&previous.group.counters)
    };
    let active_ms = match current.role {
        SplitterRole::Active => elapsed.as_millis() as u64,
        SplitterRole::Standby => 0,
    };
    let audience = current.viewer_count - current.group.monitor_count;
    let previous_seconds = &previous.group.counters.viewer_seconds_by_path;
    let seconds_by_path =
        (current.group.counters.viewer_seconds_by_path.iter()).map(|(path, count)| {
            (
                path.clone(),
                count - previous_seconds.get(path).unwrap_or(&0),
            )
        });
    Counts {
        active_ms,
        audience_ms: active_ms * audience as u64,
        viewer_second_count: get_increase(|counters| counters.viewer_millisecond_count / 1_000),
        errored_second_count: get_increase(|counters| counters.errored_viewer_second_count),
        due_byte_count: get_increase(|counters| counters.due_media_byte_count),
        sent_byte_count: get_increase(|counters| {
            counters.sent_datagram_byte_count + counters.sent_control_byte_count
        }),
        failover_count: get_increase(|counters| counters.takeover_count),
        expulsion_count: get_increase(|counters| counters.expulsion_count),
        sources: SourceCounts {
            peer_byte_count: get_increase(|counters| counters.peer_byte_count),
            cache_byte_count: get_increase(|counters| counters.cache_byte_count),
            viewer_seconds_by_path: seconds_by_path.filter(|(_, count)| *count > 0).collect(),
        },
    }
}

//! Turns a splitter's status into report records.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use proofcast_proto::MatchNumber;
use proofcast_splitter::{
    AudienceFigures, Breakdown, SplitterCounters, SplitterRole, SplitterStatus,
};
use proofcast_store::Store;
use tokio::sync::{oneshot, watch};

use super::edge_figures::{FigureReceiver, FigureSender};
use super::record::{Counts, Part, Record, SAMPLE_INTERVAL_S, Sample, SourceCounts};
use super::spool::ReportSpool;
use super::writer::{RecordUpdate, RecordWriter};
use crate::clock::get_unix_time;

/// A crash loses the figures of this long.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// Bounds by how much an unavailable store delays the exit.
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_millis(500);

/// Media counts as flowing for this long after a block with any.
const MAX_STREAM_IDLE_MS: u64 = 1_000;

/// Viewers move to another group once their splitter has been silent for this long.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(3);

/// The pings that were queued during a pause make their senders count for up to this long after it.
const MAX_PING_LIFETIME: Duration = Duration::from_secs(4);

/// Each edge group sends one message a second.
const EDGE_QUEUE_LENGTH: usize = 1_024;

/// Samples the status on one thread and writes to the store on another, so that neither a ban nor a
/// sample waits for those writes.
pub struct RecorderThread {
    stop_sender: mpsc::Sender<()>,
    completion: oneshot::Receiver<()>,
    edge_messages: mpsc::SyncSender<(String, Bytes)>,
}

pub enum FigureDestination {
    /// With the directories for the local copy, in order of preference.
    Store(Box<dyn Store>, Vec<PathBuf>),
    /// On an edge, each value goes to the core nodes.
    Core(watch::Sender<Bytes>),
}

pub(super) struct Recorder {
    process_id: u64,
    previous_status: SplitterStatus,
    /// The latest match that has had media.
    live_match: Option<MatchNumber>,
    /// The latest match whose last figures have been recorded.
    finished_match: Option<MatchNumber>,
    /// The match that still had members when the current one became known.
    previous_match: Option<MatchNumber>,
    /// The key and the newest record of each of the last two matches.
    records: BTreeMap<MatchNumber, (String, Record)>,
    /// For how much longer the audience is unknown after a pause.
    audience_delay: Duration,
}

impl RecorderThread {
    pub fn spawn(destination: FigureDestination, status: watch::Receiver<SplitterStatus>) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (update_sender, updates) = mpsc::channel();
        let (edge_messages, edge_receiver) = mpsc::sync_channel(EDGE_QUEUE_LENGTH);
        let (completion_sender, completion) = oneshot::channel();
        let spool = ReportSpool::new(match &destination {
            FigureDestination::Store(_, directories) => directories.clone(),
            FigureDestination::Core(_) => Vec::new(),
        });
        let writer = RecordWriter::new(spool.clone());
        std::thread::spawn(move || {
            sample_status(
                status,
                &spool,
                &stop_receiver,
                &edge_receiver,
                &update_sender,
            )
        });
        std::thread::spawn(move || {
            match destination {
                FigureDestination::Store(store, _) => write_updates(writer, store, &updates),
                FigureDestination::Core(messages) => {
                    let mut sender = FigureSender::default();
                    for message in
                        (updates.iter()).filter_map(|update| sender.add_records(update.records))
                    {
                        messages.send_replace(message);
                    }
                }
            }
            let _ = completion_sender.send(());
        });
        Self {
            stop_sender,
            completion,
            edge_messages,
        }
    }

    /// Takes what an edge of `group_name` has sent. A full queue drops it, and the next one repeats it.
    pub fn push_edge_message(&self, group_name: String, message: Bytes) {
        let _ = self.edge_messages.try_send((group_name, message));
    }

    /// Writes the figures since the last write.
    pub async fn stop_recording(self) {
        drop(self.stop_sender);
        let _ = tokio::time::timeout(FINAL_WRITE_TIMEOUT, self.completion).await;
    }
}

fn write_updates(
    mut writer: RecordWriter,
    mut store: Box<dyn Store>,
    updates: &mpsc::Receiver<RecordUpdate>,
) {
    let mut is_failing = false;
    while let Ok(update) = updates.recv() {
        writer.queue_update(update);
        (updates.try_iter()).for_each(|update| writer.queue_update(update));
        let result = writer.write_records(&mut *store);
        if !is_failing && let Err(error) = &result {
            tracing::warn!("cannot write the match's figures, retrying: {error}");
        }
        is_failing = result.is_err();
    }
}

fn sample_status(
    mut status: watch::Receiver<SplitterStatus>,
    spool: &ReportSpool,
    stop_receiver: &mpsc::Receiver<()>,
    edge_messages: &mpsc::Receiver<(String, Bytes)>,
    updates: &mpsc::Sender<RecordUpdate>,
) {
    let (mut recorder, mut edges) = (Recorder::new(rand::random()), FigureReceiver::default());
    let (mut sampled_at, mut is_running, mut is_failing) = (Instant::now(), true, false);
    while is_running {
        // Sampling at whole seconds gives every process the same interval boundaries.
        let timeout =
            WRITE_INTERVAL - Duration::new(0, get_unix_time(SystemTime::now()).subsec_nanos());
        is_running = stop_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout);
        // A stall of the main thread alone counts as a pause too.
        if is_running && status.has_changed().is_ok_and(|has_changed| !has_changed) {
            continue;
        }
        let elapsed = std::mem::replace(&mut sampled_at, Instant::now()).elapsed();
        let current = status.borrow_and_update().clone();
        let is_active = current.role == SplitterRole::Active;
        let mut update =
            recorder.record_status(get_unix_time(SystemTime::now()).as_secs(), elapsed, current);
        update.is_continuing &= is_running;
        for (group_name, message) in edge_messages.try_iter().filter(|_| is_active) {
            (update.records).extend(edges.accept_message(&group_name, &message));
        }
        let records = update.records.clone();
        let _ = updates.send(update);
        for (key, bytes) in records {
            let result = spool.write_record(&key, &bytes);
            if !is_failing && let Err(error) = &result {
                tracing::warn!("cannot keep a local copy of the match's figures: {error}");
            }
            is_failing = result.is_err();
        }
    }
}

impl Recorder {
    pub fn new(process_id: u64) -> Self {
        Self {
            process_id,
            previous_status: SplitterStatus::default(),
            live_match: None,
            finished_match: None,
            previous_match: None,
            records: BTreeMap::new(),
            audience_delay: Duration::ZERO,
        }
    }

    /// Records the changes during `elapsed`. A standby, and a splitter between matches, records nothing.
    pub fn record_status(
        &mut self,
        unix_s: u64,
        elapsed: Duration,
        status: SplitterStatus,
    ) -> RecordUpdate {
        let previous = std::mem::replace(&mut self.previous_status, status.clone());
        let (group, state) = (&status.group, status.group.match_state);
        let is_active = status.role == SplitterRole::Active;
        let mut update = RecordUpdate {
            records: BTreeMap::new(),
            elapsed,
            is_continuing: is_active && !state.has_ended && self.live_match == Some(state.number),
        };
        self.audience_delay = match elapsed >= MIN_PAUSE_DURATION {
            true => MAX_PING_LIFETIME,
            false => self.audience_delay.saturating_sub(elapsed),
        };
        let active_ms = match is_active && self.audience_delay.is_zero() {
            true => elapsed.as_millis() as u64,
            false => 0,
        };
        let mut audience =
            (status.viewer_count).saturating_sub(status.silent_viewer_count + group.monitor_count);
        let mut counts = count_changes(&previous, &status);
        if status.has_store_outage() {
            counts.store_outage_ms = active_ms;
        }

        // The counters do not tell the matches apart. A new viewer's first 3 s do not count, so nearly
        // all seconds are those of the earlier match while that has members.
        let mut had_earlier_members = previous.previous_match_viewer_count > 0;
        if previous.group.match_state.number < state.number {
            self.previous_match =
                Some(previous.group.match_state.number).filter(|_| previous.viewer_count > 0);
            had_earlier_members = true;
        }
        if is_active
            && (had_earlier_members || status.previous_match_viewer_count > 0)
            && let Some(number) = self.previous_match
        {
            let later_count = status.viewer_count - status.previous_match_viewer_count;
            let earlier_counts = Counts {
                active_ms,
                audience_ms: active_ms * audience.saturating_sub(later_count) as u64,
                ..std::mem::take(&mut counts)
            };
            audience = audience.min(later_count);
            (update.records).extend([self.add_counts(number, &group.name, unix_s, earlier_counts)]);
        }

        let is_flowing = !state.has_ended
            && (group.stream_idle_ms).is_some_and(|idle_ms| idle_ms <= MAX_STREAM_IDLE_MS);
        if is_flowing || counts.viewer_second_count > 0 {
            self.live_match = Some(state.number);
        }
        let is_serving = [&previous, &status].iter().any(|status| {
            status.role == SplitterRole::Active && (is_flowing || status.viewer_count > 0)
        });
        // Viewers that missed the end of the match report their last seconds without being admitted.
        if self.live_match == Some(state.number) && (is_serving || counts.viewer_second_count > 0) {
            (counts.active_ms, counts.audience_ms) = (active_ms, active_ms * audience as u64);
            for (part, figures) in
                list_parts(&status).filter(|(_, figures)| figures.viewer_count > 0)
            {
                let part_counts = counts.parts.entry(part).or_default();
                part_counts.audience_ms =
                    counts.audience_ms * figures.viewer_count / status.viewer_count.max(1) as u64;
            }
            (update.records).extend([self.add_counts(state.number, &group.name, unix_s, counts)]);
        }
        if is_active
            && state.has_ended
            && status.viewer_count == 0
            && self.finished_match.replace(state.number) != Some(state.number)
        {
            let key = Record::format_final_key(state.number, &group.name);
            update.records.insert(key, Record::default().encode());
        }
        update
    }

    /// Returns the key and the encoding of the record that has changed.
    fn add_counts(
        &mut self,
        number: MatchNumber,
        group_name: &str,
        unix_s: u64,
        counts: Counts,
    ) -> (String, Vec<u8>) {
        if self.records.len() > 2 {
            self.records.pop_first();
        }
        let (key, record) = self.records.entry(number).or_default();
        // After the clock was set back, the current key may name a record that is already complete.
        let current_key = Record::format_key(number, unix_s, self.process_id);
        if current_key > *key {
            *key = current_key;
            *record = Record {
                group_name: group_name.to_owned(),
                samples: Vec::new(),
            };
        }
        let start_unix_s = unix_s - unix_s % SAMPLE_INTERVAL_S;
        match record.samples.last_mut() {
            Some(sample) if sample.start_unix_s == start_unix_s => sample.counts += counts,
            _ => record.samples.push(Sample {
                start_unix_s,
                counts,
            }),
        }
        (key.clone(), record.encode())
    }
}

/// Leaves the audience and its duration at 0.
fn count_changes(previous: &SplitterStatus, current: &SplitterStatus) -> Counts {
    let get_increase = |read_counter: fn(&SplitterCounters) -> u64| {
        read_counter(&current.group.counters) - read_counter(&previous.group.counters)
    };
    let previous_seconds = &previous.group.counters.viewer_seconds_by_path;
    let seconds_by_path =
        (current.group.counters.viewer_seconds_by_path.iter()).map(|(path, count)| {
            (
                path.clone(),
                count - previous_seconds.get(path).unwrap_or(&0),
            )
        });
    Counts {
        active_ms: 0,
        audience_ms: 0,
        store_outage_ms: 0,
        parts: count_part_changes(previous, current),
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

/// Leaves out the parts without a change.
fn count_part_changes(
    previous: &SplitterStatus,
    current: &SplitterStatus,
) -> BTreeMap<Part, Counts> {
    let previous_parts = BTreeMap::from_iter(list_parts(previous));
    let changes = list_parts(current).map(|(part, figures)| {
        let previous = previous_parts.get(&part).copied().unwrap_or_default();
        let increase = figures.combine_counts(previous, u64::saturating_sub);
        let counts = Counts {
            viewer_second_count: increase.viewer_second_count,
            errored_second_count: increase.errored_second_count,
            due_byte_count: increase.due_byte_count,
            sent_byte_count: increase.sent_byte_count,
            sources: SourceCounts {
                peer_byte_count: increase.peer_byte_count,
                cache_byte_count: increase.cache_byte_count,
                ..SourceCounts::default()
            },
            ..Counts::default()
        };
        (part, counts)
    });
    BTreeMap::from_iter(changes.filter(|(_, counts)| *counts != Counts::default()))
}

/// A single rendition is left out, because it repeats the totals.
fn list_parts(status: &SplitterStatus) -> impl Iterator<Item = (Part, AudienceFigures)> {
    let Breakdown {
        mut renditions,
        regions,
        former_groups,
    } = status.group.breakdown.clone().unwrap_or_default();
    renditions.retain(|_, _| status.renditions.len() > 1);
    let convert_names = |entries: BTreeMap<_, _>, create_part: fn(String) -> Part| {
        (entries.into_iter()).map(move |(name, figures)| (create_part(name), figures))
    };
    convert_names(renditions, Part::Rendition)
        .chain(convert_names(regions, Part::Region))
        .chain(convert_names(former_groups, Part::FormerGroup))
}

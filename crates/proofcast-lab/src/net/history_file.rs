//! A history as a byte stream, for a child's pipe or a machine's file.
//!
//! Each entry is a control frame with a postcard body. Entries are written as they happen, so a
//! killed process leaves a usable prefix.

use std::io::{ErrorKind, Write};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use proofcast_node::read_frame;
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_proto::{StreamId, Time};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncRead;

use super::clock::StreamClock;
use super::usage::measure_scheduling_lag;
use crate::attack::SharedCapture;
use crate::authentication::Scheme;
use crate::check::check_history;
use crate::history::{Event, Record};
use crate::plan::{Node, Plan};
use crate::report::{Mode, Report, Verdict};
use crate::scenario::Metric;
use crate::source::Source;
use crate::sync::lock_mutex;

/// Far above one second of one viewer's latencies, which is the largest entry.
const MAX_ENTRY_SIZE: usize = 1024 * 1024;

/// A viewer's own timer period. A machine that is later than this changes the result.
const MAX_LAG_P99: Duration = Duration::from_millis(20);

/// One stall of this length makes a standby take over.
const MAX_LAG: Duration = Duration::from_millis(350);

/// One second of samples.
const LAG_BATCH_LENGTH: usize = 10;

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The first entry of a file.
    Header(Header),
    Record(Record),
    /// How late timers fired.
    SchedulingLags(Vec<Duration>),
    /// A scenario field that the writer ignored.
    Unsupported(String),
    /// The last entry of a file.
    End,
    /// For the parent process to pass to other attackers.
    Capture(SharedCapture),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub format_version: u8,
    pub scenario_hash: [u8; 32],
    pub stream_start: SystemTime,
    pub writer: Writer,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Writer {
    Source,
    Swarm {
        stream: StreamId,
        shard_index: usize,
        shard_count: usize,
    },
}

/// Clones share the output. The first write error is kept for [`Self::check_output`].
#[derive(Clone)]
pub struct HistoryWriter(Arc<Mutex<Result<Box<dyn Write + Send>, String>>>);

/// The entries of all writers of a run.
#[derive(Default)]
pub struct MergedHistory {
    pub records: Vec<Record>,
    lags: Vec<Duration>,
    unsupported: std::collections::BTreeSet<String>,
}

impl HistoryWriter {
    pub fn new(output: impl Write + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Ok(Box::new(output)))))
    }

    pub fn write_event(&self, at: Time, node: Node, event: Event) {
        self.write_entries([Entry::Record(Record { at, node, event })]);
    }

    pub fn write_entries(&self, entries: impl IntoIterator<Item = Entry>) {
        let mut frames = Vec::new();
        for entry in entries {
            let body = encode_message(&entry);
            frames.extend((body.len() as u32).to_be_bytes());
            frames.extend_from_slice(&body);
        }
        let mut state = lock_mutex(&self.0);
        if let Ok(output) = &mut *state
            && let Err(error) = output.write_all(&frames).and_then(|()| output.flush())
        {
            *state = Err(error.to_string());
        }
    }

    /// Sleeps until `start_at`, and records by how much the process missed it.
    pub async fn wait_for_start(&self, clock: StreamClock, start_at: Time) {
        clock.sleep_until(start_at).await;
        self.write_entries([Entry::SchedulingLags(vec![clock.now() - start_at])]);
    }

    /// Measures the current thread's scheduling lag for as long as it is polled.
    pub async fn record_lags(self) -> std::convert::Infallible {
        loop {
            let mut lags = Vec::new();
            while lags.len() < LAG_BATCH_LENGTH {
                lags.push(measure_scheduling_lag().await);
            }
            self.write_entries([Entry::SchedulingLags(lags)]);
        }
    }

    pub fn check_output(&self) -> anyhow::Result<()> {
        match &*lock_mutex(&self.0) {
            Ok(_) => Ok(()),
            Err(cause) => anyhow::bail!("cannot write the history: {cause}"),
        }
    }
}

/// Returns `None` at the end of `input`, even in the middle of an entry.
pub async fn read_entry(input: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<Option<Entry>> {
    match read_frame(input, MAX_ENTRY_SIZE).await {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        frame => decode_message(&frame?)
            .map(Some)
            .context("invalid history entry"),
    }
}

impl MergedHistory {
    pub fn add_entry(&mut self, entry: Entry) {
        match entry {
            Entry::Record(record) => self.records.push(record),
            Entry::SchedulingLags(lags) => self.lags.extend(lags),
            Entry::Unsupported(field) => self.unsupported.extend([field]),
            Entry::Header(_) | Entry::End | Entry::Capture(_) => {}
        }
    }

    pub fn create_report(mut self, plan: &Plan) -> Report {
        let source = Source::new(&plan.scenario, plan.end_at);
        let mut report = check_history(plan, &source, self.records, Mode::Net);
        self.unsupported
            .into_iter()
            .chain(plan.scenario.list_simulator_fields())
            .for_each(|field| report.mark_unsupported(field));
        if plan.scenario.authentication.scheme != Scheme::Manifest {
            report.mark_unsupported("authentication.scheme");
        }
        self.lags.sort_unstable();
        let [p99, max] = [99, 100].map(|percent| super::usage::get_percentile(&self.lags, percent));
        report.diagnostics.counters.extend([
            (
                "machine.scheduling_lag_p99_us".into(),
                p99.as_micros() as u64,
            ),
            (
                "machine.scheduling_lag_max_us".into(),
                max.as_micros() as u64,
            ),
        ]);
        if p99 > MAX_LAG_P99 || max > MAX_LAG {
            report.mark_partial(format!(
                "the machine lacked the CPU: timers fired {} ms late at p99 and {} ms at most",
                p99.as_millis(),
                max.as_millis()
            ));
            let mut failures = report.criteria.iter().filter(|result| result.fails_run());
            if failures.all(|result| depends_on_timing(result.criterion.metric)) {
                report.verdict = Verdict::Partial;
            }
        }
        report
    }
}

/// A slow machine explains a late chunk, but never a wrong one.
fn depends_on_timing(metric: Metric) -> bool {
    !matches!(
        metric,
        Metric::InvalidPlayedChunkCount
            | Metric::ReusedChunkNumberCount
            | Metric::WrongfulExpulsionCount
            | Metric::BannedAdmissionCount
            | Metric::UnscheduledExitCount
            | Metric::LostBanCount
            | Metric::LostRecordCount
    )
}

//! A history as a byte stream, for a child's pipe or a machine's file.
//!
//! Each entry is a control frame with a postcard body. Entries are written within a second, so a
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
use super::machines::MachineLog;
use super::usage::measure_scheduling_lag;
use crate::attack::SharedCapture;
use crate::authentication::Scheme;
use crate::check::check_history;
use crate::history::{Event, Record};
use crate::plan::{Node, Plan};
use crate::report::{Mode, Report, SwarmUsage, Verdict};
use crate::scenario::Metric;
use crate::source::Source;
use crate::sync::lock_mutex;

/// Far above one second of one viewer's latencies, which is the largest entry.
const MAX_ENTRY_SIZE: usize = 1024 * 1024;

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
    /// Replaces the writer's previous one.
    SwarmUsage(SwarmUsage),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub format_version: u8,
    pub scenario_hash: [u8; 32],
    pub stream_start: SystemTime,
    pub writer: Writer,
    pub host_name: String,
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
pub struct HistoryWriter {
    output: Arc<Mutex<Result<Box<dyn Write + Send>, String>>>,
    /// If set, it holds the entries until the next [`Self::check_output`].
    buffer: Option<Arc<Mutex<Vec<u8>>>>,
}

/// The entries of all writers of a run.
#[derive(Default)]
pub struct MergedHistory {
    pub records: Vec<Record>,
    machines: Vec<MachineLog>,
    unsupported: std::collections::BTreeSet<String>,
}

impl HistoryWriter {
    pub fn new(output: impl Write + Send + 'static) -> Self {
        Self {
            output: Arc::new(Mutex::new(Ok(Box::new(output)))),
            buffer: None,
        }
    }

    /// Leaves all writes to the one caller of [`Self::check_output`], so that a slow disk delays no viewer.
    pub fn with_buffer(self) -> Self {
        Self {
            buffer: Some(Arc::default()),
            ..self
        }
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
        match &self.buffer {
            Some(buffer) => lock_mutex(buffer).extend(frames),
            None => self.write_frames(&frames),
        }
    }

    fn write_frames(&self, frames: &[u8]) {
        let mut state = lock_mutex(&self.output);
        if let Ok(output) = &mut *state
            && let Err(error) = output.write_all(frames).and_then(|()| output.flush())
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
        if let Some(buffer) = &self.buffer {
            let frames = std::mem::take(&mut *lock_mutex(buffer));
            self.write_frames(&frames);
        }
        match &*lock_mutex(&self.output) {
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
    /// The scheduling lags and the usage in the following entries belong to `name`.
    pub fn start_machine(&mut self, name: String) {
        self.machines.push(MachineLog::new(name));
    }

    /// Call [`Self::start_machine`] before the first entry of a writer.
    pub fn add_entry(&mut self, entry: Entry) {
        match entry {
            Entry::Record(record) => self.records.push(record),
            Entry::SchedulingLags(lags) => self.get_machine().lags.extend(lags),
            Entry::SwarmUsage(usage) => self.get_machine().swarm = Some(usage),
            Entry::Unsupported(field) => self.unsupported.extend([field]),
            Entry::Header(_) | Entry::End | Entry::Capture(_) => {}
        }
    }

    pub fn create_report(self, plan: &Plan) -> Report {
        let source = Source::new(&plan.scenario, plan.end_at);
        let mut report = check_history(plan, &source, self.records, Mode::Net);
        self.unsupported
            .into_iter()
            .chain(plan.scenario.list_simulator_fields())
            .for_each(|field| report.mark_unsupported(field));
        if plan.scenario.authentication.scheme != Scheme::Manifest {
            report.mark_unsupported("authentication.scheme");
        }
        let machines = Vec::from_iter(self.machines.into_iter().map(MachineLog::create_report));
        for machine in &machines {
            for (name, lag_us) in [
                (
                    "machine.scheduling_lag_p99_us",
                    machine.scheduling_lag_p99_us,
                ),
                (
                    "machine.scheduling_lag_max_us",
                    machine.scheduling_lag_max_us,
                ),
            ] {
                let maximum = report.diagnostics.counters.entry(name.into()).or_default();
                *maximum = lag_us.max(*maximum);
            }
        }
        for machine in machines.iter().filter(|machine| machine.lacked_cpu) {
            report.mark_partial(format!(
                "{} lacked the CPU: timers fired {} ms late at p99 and {} ms at most",
                machine.name,
                machine.scheduling_lag_p99_us / 1000,
                machine.scheduling_lag_max_us / 1000
            ));
            let mut failures = report.criteria.iter().filter(|result| result.fails_run());
            if failures.all(|result| depends_on_timing(result.criterion.metric)) {
                report.verdict = Verdict::Partial;
            }
        }
        report.shares_signature_checks = machines.iter().any(|machine| machine.swarm.is_some());
        report.machines = machines;
        report
    }

    fn get_machine(&mut self) -> &mut MachineLog {
        (self.machines.last_mut()).expect("`start_machine` precedes a writer's entries")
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn slow_machine_is_named_however_many_others_keep_up() {
        let mut history = MergedHistory::default();
        for index in 0..200 {
            history.start_machine(format!("machine {index}"));
            let lag = Duration::from_millis(if index == 7 { 30 } else { 1 });
            history.add_entry(Entry::SchedulingLags(vec![lag; 100]));
        }
        let scenario = Scenario::parse(include_str!("../../../../scenarios/net_smoke.toml"));
        let report = history.create_report(&Plan::new(scenario.unwrap()));
        let reasons =
            Vec::from_iter((report.partial_reasons.iter()).filter(|reason| reason.contains("CPU")));
        assert_eq!(
            reasons,
            ["machine 7 lacked the CPU: timers fired 30 ms late at p99 and 30 ms at most"]
        );
        assert_eq!(report.machines.len(), 200);
    }
}

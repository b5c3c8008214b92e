//! The result of a run, as JSON, as a terminal summary (`Display`) and as one HTML page.

mod distribution;
mod progress;
mod summary;
mod timeline_table;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use distribution::{Distribution, Distributions};
pub use progress::Progress;
pub use timeline_table::TimelineTable;

use crate::attack::PeerProfile;
use crate::scenario::{Criterion, Metric};

/// The latency of a missing chunk. JSON has no infinity, and this number exceeds every bound too.
pub const INFINITE: f64 = 1e308;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub mode: Mode,
    /// Whether nodes shared the results of identical signature checks and key agreements.
    pub shares_signature_checks: bool,
    pub verdict: Verdict,
    /// A metric without samples is absent.
    pub metrics: BTreeMap<Metric, f64>,
    pub criteria: Vec<CriterionResult>,
    /// The scenario fields that the run ignored.
    pub unsupported: Vec<String>,
    pub partial_reasons: Vec<String>,
    /// One for each history of a run on real sockets. Their viewers count whether or not they lacked CPU.
    pub machines: Vec<MachineReport>,
    pub diagnostics: Diagnostics,
    pub timeline: Vec<TimelineEntry>,
    pub distributions: Distributions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Sim,
    Net,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Pass,
    Fail,
    /// The run was not the one that the scenario describes.
    Partial,
}

#[derive(Clone, Debug, Serialize)]
pub struct CriterionResult {
    #[serde(flatten)]
    pub criterion: Criterion,
    /// The worst group's value, or `None` without samples.
    pub value: Option<f64>,
    pub required: bool,
    pub passed: bool,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<String, f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Met,
    /// The value is out of bounds, or the criterion selects no sample.
    Violated,
    /// The scenario schedules no event of the kind that the metric covers, so the bound holds vacuously.
    NoEvents,
    /// The scenario schedules such events, but none was measured. A required criterion makes the run partial.
    NotMeasured,
    /// CPU or memory in `sim`. The criterion does not pass, and the verdict leaves it out.
    NotApplicable,
}

impl CriterionResult {
    pub fn fails_run(&self) -> bool {
        self.required && self.outcome == Outcome::Violated
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct MachineReport {
    pub name: String,
    pub lacked_cpu: bool,
    /// How late its timers fired.
    pub scheduling_lag_p99_us: u64,
    pub scheduling_lag_max_us: u64,
    pub swarm: Option<SwarmUsage>,
}

/// What one `lab swarm` process has used since the start of the stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwarmUsage {
    /// Set if every identity was chosen to belong in this team.
    pub chosen_team_index: Option<usize>,
    pub thread_count: usize,
    pub mean_cpu_cores: f64,
    pub peak_memory_mib: Option<f64>,
    /// Sent to a viewer of the same process.
    pub memory_datagram_count: u64,
    pub socket_datagram_count: u64,
}

/// Byte counts cover the default measurement interval.
#[derive(Clone, Debug, Serialize)]
pub struct Diagnostics {
    pub groups: Vec<GroupDiagnostics>,
    pub stream_bytes: u64,
    pub splitter_datagram_bytes: u64,
    pub splitter_control_bytes: u64,
    pub monitor_bytes: u64,
    pub cache_bytes: u64,
    pub worst_viewers: Vec<WorstViewer>,
    pub events: Vec<NotableEvent>,
    /// The nodes' own counters over the whole run.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupDiagnostics {
    pub name: String,
    pub viewer_count: usize,
    pub on_time_ratio: f64,
    pub error_free_second_ratio: f64,
    pub latency_p50_ms: f64,
    pub latency_p90_ms: f64,
    pub latency_p99_ms: f64,
    pub latency_p999_ms: f64,
    pub upload_ratio: f64,
    pub download_ratio: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct WorstViewer {
    pub peer_index: usize,
    #[serde(flatten)]
    pub profile: PeerProfile,
    pub on_time_ratio: f64,
    pub errored_second_count: usize,
    pub first_errored_seconds: Vec<u32>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NotableEvent {
    pub at_s: f64,
    pub is_fault: bool,
    pub description: String,
}

/// One second of the run. Delivery figures belong to the second in which a chunk was produced.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineEntry {
    pub second: u32,
    pub honest_count: usize,
    /// Attackers that are online and not banned.
    pub attacker_count: usize,
    /// The honest viewers that count in this second, and those of them with a chunk that was not on time.
    pub counted_viewer_count: usize,
    pub errored_viewer_count: usize,
    pub on_time_ratio: Option<f64>,
    pub error_free_ratio: Option<f64>,
    /// Of the viewers that a criterion with `is_unaffected` covers.
    pub unaffected_error_free_ratio: Option<f64>,
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub stream_kbps: u64,
    pub splitter_kbps: u64,
    pub upload_ratio: Option<f64>,
    pub expulsion_count: usize,
    pub demotion_count: usize,
    pub admission_count: usize,
    /// By host index. Empty on real processes.
    pub hosts: Vec<HostTimelineEntry>,
}

/// One second of [`HostLoad`](crate::history::HostLoad).
#[derive(Clone, Debug, Default, Serialize)]
pub struct HostTimelineEntry {
    pub packet_count: u64,
    /// From honest viewers, without the TCP segments of granted joins.
    pub viewer_packet_count: u64,
    pub received_kbps: u64,
    pub dropped_count: u64,
    pub queue_delay_ms: u64,
    pub feed_delay_ms: u64,
    pub cpu_cores: f64,
}

impl Report {
    /// Notes why the run cannot pass. A failed run stays failed.
    pub fn mark_partial(&mut self, reason: impl Into<String>) {
        self.partial_reasons.push(reason.into());
        if self.verdict == Verdict::Pass {
            self.verdict = Verdict::Partial;
        }
    }

    /// Notes a scenario field that the run ignored. Even a failed run is then partial, because its
    /// criteria were set for another one.
    pub fn mark_unsupported(&mut self, field: impl Into<String>) {
        let field = field.into();
        self.mark_partial(format!("`{field}` was ignored"));
        self.verdict = Verdict::Partial;
        self.unsupported.push(field);
    }

    /// Writes the JSON to `json_path` and the HTML page beside it, and returns the page's path.
    pub fn write_files(&self, json_path: &Path) -> io::Result<PathBuf> {
        let html_path = match json_path.extension() {
            Some(extension) if extension == "json" => json_path.with_extension("html"),
            _ => json_path.with_added_extension("html"),
        };
        std::fs::write(json_path, serde_json::to_string_pretty(self)? + "\n")?;
        std::fs::write(&html_path, self.render_html()?)?;
        Ok(html_path)
    }

    /// Returns a page that needs no other file.
    pub fn render_html(&self) -> serde_json::Result<String> {
        render_page("Proofcast lab report", include_str!("page.js"), self)
    }
}

/// Returns a self-contained page in which `script` presents `report` with the helpers of page.html.
pub fn render_page(
    title: &'static str,
    script: &'static str,
    report: &impl Serialize,
) -> serde_json::Result<String> {
    // Without a `<`, no name in the report can end the script element.
    let json = serde_json::to_string(report)?.replace('<', "\\u003c");
    Ok(include_str!("page.html")
        .replace("PAGE_TITLE", title)
        .replace("PAGE_SCRIPT", script)
        .replace("REPORT_JSON", &json))
}

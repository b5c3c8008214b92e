//! The result of a load test.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use proofcast_proto::Epoch;
use serde::Serialize;

use crate::net::usage;

#[derive(Clone, Debug, Default, Serialize)]
pub struct LoadReport {
    #[serde(flatten)]
    pub counts: LoadCounts,
    /// Teams that got relay turns.
    pub served_team_count: usize,
    /// Those among them whose turns had stopped at the end, as when no standby took over.
    pub idle_team_count: usize,
    /// From the first connection attempt until the splitter has accepted the address proof.
    pub join_latency: Percentiles,
    pub failovers: Vec<Failover>,
    /// How late the load process's own timers fired. It is part of every latency above.
    pub scheduling_lag: Percentiles,
    pub load_cpu_cores: f64,
    pub load_memory_mib: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct LoadCounts {
    pub viewer_count: usize,
    pub peak_viewer_count: usize,
    /// Viewers whose join is not complete.
    pub joining_count: usize,
    pub join_count: usize,
    /// Repeated joins, with or without keeping the session. A takeover normally needs none.
    pub resumed_session_count: usize,
    pub lost_session_count: usize,
    pub refusal_counts: BTreeMap<String, usize>,
    pub media_byte_count: u64,
    /// Of the segments of the control streams.
    pub control_byte_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Failover {
    pub epoch: Epoch,
    pub resumed_team_count: usize,
    pub stalled_team_count: usize,
    /// The worst team's time from its last turn of the previous epoch to its first of this one,
    /// which bounds the time from the failure. `None` if a team is stalled.
    pub turn_gap_max_ms: Option<f64>,
    pub following_viewer_count: usize,
    /// From the last turn of the previous epoch until each viewer has accepted this one.
    pub follow_latency: Percentiles,
}

/// Nearest-rank percentiles, all 0 without samples.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl LoadReport {
    /// Returns whether every viewer joined, media arrived and every team resumed after each failover.
    pub fn is_complete(&self) -> bool {
        self.counts.joining_count == 0
            && self.idle_team_count == 0
            && self.counts.media_byte_count > 0
            && self
                .failovers
                .iter()
                .all(|failover| failover.stalled_team_count == 0)
    }
}

impl Percentiles {
    pub(super) fn new(mut samples: Vec<Duration>) -> Self {
        samples.sort_unstable();
        let get_percentile = |percent| convert_to_ms(usage::get_percentile(&samples, percent));
        Self {
            p50_ms: get_percentile(50),
            p90_ms: get_percentile(90),
            p99_ms: get_percentile(99),
            max_ms: get_percentile(100),
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            p50_ms,
            p90_ms,
            p99_ms,
            max_ms,
        } = self;
        write!(
            formatter,
            "p50 {p50_ms:.0} ms, p90 {p90_ms:.0} ms, p99 {p99_ms:.0} ms, max {max_ms:.0} ms"
        )
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = &self.counts;
        writeln!(
            formatter,
            "viewers: {} at peak in {} teams, {} joins, {} incomplete",
            counts.peak_viewer_count,
            self.served_team_count,
            counts.join_count,
            counts.joining_count
        )?;
        writeln!(formatter, "join latency: {}", self.join_latency)?;
        writeln!(
            formatter,
            "control stream: {} bytes a join",
            counts.control_byte_count / counts.join_count.max(1) as u64
        )?;
        for (refusal, count) in &counts.refusal_counts {
            writeln!(formatter, "refused {count} times: {refusal}")?;
        }
        for failover in &self.failovers {
            match failover.turn_gap_max_ms {
                Some(gap_ms) => writeln!(
                    formatter,
                    "failover: all {} teams got turns again within {gap_ms:.0} ms",
                    failover.resumed_team_count
                ),
                None => writeln!(
                    formatter,
                    "failover: {} teams got no turn again",
                    failover.stalled_team_count
                ),
            }?;
            writeln!(
                formatter,
                "  {} viewers followed: {}",
                failover.following_viewer_count, failover.follow_latency
            )?;
        }
        if self.idle_team_count > 0 {
            writeln!(
                formatter,
                "{} teams were getting no turns at the end",
                self.idle_team_count
            )?;
        }
        writeln!(
            formatter,
            "repeated joins: {} kept their session, {} lost it",
            counts.resumed_session_count, counts.lost_session_count
        )?;
        write!(
            formatter,
            "load process: {:.2} cores, {:.0} MiB, scheduling lag {}",
            self.load_cpu_cores, self.load_memory_mib, self.scheduling_lag
        )
    }
}

pub(super) fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

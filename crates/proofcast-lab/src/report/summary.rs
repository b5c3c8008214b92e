//! The terminal summary of a report.

use std::fmt::{Display, Formatter, Result};

use super::{CriterionResult, Diagnostics, INFINITE, MachineReport, Outcome, Report};
use crate::scenario::Selector;

/// The alternate form (`{:#}`) adds the nodes' counters.
impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(output, "Metrics")?;
        for (metric, value) in &self.metrics {
            writeln!(
                output,
                "  {:<30}{:>10}",
                metric.get_name(),
                format_number(*value)
            )?;
        }
        self.diagnostics.fmt(output)?;
        if !self.machines.is_empty() {
            writeln!(output, "\nMachines")?;
        }
        (self.machines.iter()).try_for_each(|machine| writeln!(output, "  {machine}"))?;
        if self.shares_signature_checks {
            writeln!(
                output,
                "\nNodes shared the results of identical signature checks and key agreements, and the digests of identical bytes."
            )?;
        }
        writeln!(output, "\nCriteria")?;
        self.criteria
            .iter()
            .try_for_each(|result| writeln!(output, "  {result}"))?;
        self.partial_reasons
            .iter()
            .try_for_each(|reason| writeln!(output, "  partial: {reason}"))?;
        let verdict = format!("{:?}", self.verdict).to_uppercase();
        write!(
            output,
            "\n{verdict}: {}, seed {}",
            self.scenario.escape_debug(),
            self.seed
        )
    }
}

impl Display for CriterionResult {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let criterion = &self.criterion;
        let (status, absent) = match self.outcome {
            Outcome::Met => ("ok", ""),
            Outcome::Violated if self.required => ("FAIL", "no samples"),
            Outcome::Violated => ("miss", "no samples"),
            Outcome::NoEvents => ("n/a", "no events"),
            Outcome::NotMeasured => ("n/a", "unmeasured"),
            Outcome::NotApplicable => ("n/a", "net only"),
        };
        let value = self.value.map_or(absent.into(), format_number);
        let worst_group = self
            .groups
            .iter()
            .find(|(_, value)| Some(**value) == self.value);
        let notes = [
            criterion.min.map(|min| format!(">= {min}")),
            criterion.max.map(|max| format!("<= {max}")),
            criterion
                .promise
                .map(|promise| format!("promise {promise}")),
            (!self.required).then(|| "advisory".into()),
            (criterion.viewers != Selector::All).then(|| criterion.viewers.to_string()),
            (!criterion.exclude_classes.is_empty())
                .then(|| format!("without {}", criterion.exclude_classes.join(" and "))),
            (criterion.is_unaffected).then(|| "unaffected viewers".into()),
            criterion.start_s.map(|start_s| format!("from {start_s} s")),
            criterion.end_s.map(|end_s| format!("until {end_s} s")),
            worst_group.map(|(name, _)| format!("worst group {name}")),
        ];
        let notes = notes.into_iter().flatten().collect::<Vec<_>>().join(", ");
        write!(
            output,
            "{status:<5}{:<30}{value:>10}  {}",
            criterion.metric.get_name(),
            notes.escape_debug()
        )
    }
}

impl Display for MachineReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        let (name, lag_ms) = (self.name.escape_debug(), self.scheduling_lag_p99_us / 1000);
        write!(output, "{name}: timers {lag_ms} ms late at p99")?;
        let Some(swarm) = &self.swarm else {
            return Ok(());
        };
        write!(
            output,
            ", {:.2} cores on {} threads, {} datagrams in memory and {} through sockets",
            swarm.mean_cpu_cores,
            swarm.thread_count,
            swarm.memory_datagram_count,
            swarm.socket_datagram_count
        )?;
        (swarm.chosen_team_index).map_or(Ok(()), |index| {
            write!(output, ", identities chosen for team {index}")
        })
    }
}

impl Display for Diagnostics {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        writeln!(
            output,
            "\n{:<24}count   on time  error-free  p50 ms  p90 ms  p99 ms  p99.9 ms  upload  download",
            "Viewers"
        )?;
        for group in &self.groups {
            let [p50, p90, p99, p999] = [
                group.latency_p50_ms,
                group.latency_p90_ms,
                group.latency_p99_ms,
                group.latency_p999_ms,
            ]
            .map(format_number);
            writeln!(
                output,
                "  {:<22}{:>5}{:>10.6}{:>12.6}{p50:>8}{p90:>8}{p99:>8}{p999:>10}{:>7.2}x{:>9.2}x",
                group.name.escape_debug().to_string(),
                group.viewer_count,
                group.on_time_ratio,
                group.error_free_second_ratio,
                group.upload_ratio,
                group.download_ratio,
            )?;
        }
        let [datagram, control, monitor, cache] = [
            self.splitter_datagram_bytes,
            self.splitter_control_bytes,
            self.monitor_bytes,
            self.cache_bytes,
        ]
        .map(|size| size as f64 / self.stream_bytes.max(1) as f64);
        writeln!(
            output,
            "\nBroadcaster upload in copies of the stream: UDP {datagram:.2}, control {control:.2}, monitors {monitor:.2}, HTTP cache {cache:.2}"
        )?;
        if !self.worst_viewers.is_empty() {
            writeln!(output, "\nWorst viewers")?;
        }
        for viewer in &self.worst_viewers {
            let profile = &viewer.profile;
            writeln!(
                output,
                "  peer {} ({}, {:?}, joined at {:.1} s): {:.4} on time, {} errored seconds, first {:?}",
                viewer.peer_index,
                profile.link_class.escape_debug(),
                profile.role,
                profile.joined_at_s,
                viewer.on_time_ratio,
                viewer.errored_second_count,
                viewer.first_errored_seconds,
            )?;
        }
        writeln!(output, "\nEvents")?;
        self.events.iter().try_for_each(|event| {
            writeln!(output, "  {:>8.3} s  {}", event.at_s, event.description)
        })?;
        if output.alternate() {
            writeln!(output, "\nCounters")?;
            self.counters.iter().try_for_each(|(name, count)| {
                writeln!(output, "  {count:>12}  {}", name.escape_debug())
            })?;
        }
        Ok(())
    }
}

pub(super) fn format_number(value: f64) -> String {
    if value >= INFINITE {
        "inf".into()
    } else if value.fract() == 0.0 {
        value.to_string()
    } else {
        format!("{value:.6}")
    }
}

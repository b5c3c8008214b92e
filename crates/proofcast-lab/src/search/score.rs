//! How much one run damaged playback.

use std::fmt;
use std::num::NonZeroUsize;
use std::time::Duration;

use super::watchdog::{JobError, run_with_watchdog};
use crate::plan::Plan;
use crate::report::{INFINITE, Report};
use crate::scenario::{Metric, Scenario};
use crate::sim::run_scenario;

/// Exceeds the sum of all other terms by so much that two runs with a violation count as equally severe.
const VIOLATION_WEIGHT: f64 = 1000.0;

/// The weights are relative to the overall ratio of errored seconds. A class or a viewer is a small
/// sample, and with a higher weight the search would only attack the smallest.
const WORST_CLASS_WEIGHT: f64 = 0.25;
const WORST_VIEWER_WEIGHT: f64 = 0.1;

/// Less than one errored second in a full team's run, so latency orders only the runs without errors.
const LATENCY_WEIGHT_PER_MS: f64 = 1e-9;

/// The largest `play_deadline_ms`. It replaces an infinite latency.
const MAX_LATENCY_MS: f64 = 10_000.0;

/// A window of virtual time takes milliseconds, and the check of a full team's history takes seconds.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

const HANG_VIOLATION: &str = "simulator_hang";

#[derive(Clone, Debug, PartialEq)]
pub struct Score {
    /// The metrics that show a crash or a broken promise 1, 2, 3 or 5, `simulator_panic` or `simulator_hang`.
    pub violations: Vec<String>,
    pub error_free_second_ratio: f64,
    pub worst_class_error_free_ratio: f64,
    pub viewer_on_time_ratio_min: f64,
    pub delivery_latency_p99_ms: f64,
}

/// Simulates the validated `scenario` on one thread.
pub(super) fn measure_score(scenario: &Scenario) -> Score {
    let scenario = scenario.clone();
    let result = run_with_watchdog(IDLE_TIMEOUT, move |report_progress| {
        run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {
            report_progress()
        })
    });
    let violation = match result {
        Ok(report) => return Score::from_report(&report),
        Err(JobError::Panicked) => "simulator_panic",
        Err(JobError::Hung) => HANG_VIOLATION,
    };
    Score {
        violations: vec![violation.into()],
        ..Score::PERFECT
    }
}

impl Score {
    pub(super) const PERFECT: Self = Self {
        violations: Vec::new(),
        error_free_second_ratio: 1.0,
        worst_class_error_free_ratio: 1.0,
        viewer_on_time_ratio_min: 1.0,
        delivery_latency_p99_ms: 0.0,
    };

    /// A metric without samples counts as perfect.
    fn from_report(report: &Report) -> Self {
        let get_metric = |metric| report.metrics.get(&metric).copied();
        Self {
            violations: (report.criteria.iter())
                .filter(|result| {
                    result.fails_run() && result.criterion.metric != Metric::OnTimeRatio
                })
                .map(|result| result.criterion.metric.get_name())
                .collect(),
            error_free_second_ratio: get_metric(Metric::ErrorFreeSecondRatio).unwrap_or(1.0),
            worst_class_error_free_ratio: (report.diagnostics.groups.iter())
                .filter(|group| group.name.starts_with("class:"))
                .map(|group| group.error_free_second_ratio)
                .fold(1.0, f64::min),
            viewer_on_time_ratio_min: get_metric(Metric::ViewerOnTimeRatioMin).unwrap_or(1.0),
            delivery_latency_p99_ms: get_metric(Metric::DeliveryLatencyP99Ms).unwrap_or(0.0),
        }
    }

    /// Returns the non-negative number that the search maximizes.
    pub fn compute_severity(&self) -> f64 {
        VIOLATION_WEIGHT * self.violations.len() as f64
            + (1.0 - self.error_free_second_ratio)
            + WORST_CLASS_WEIGHT * (1.0 - self.worst_class_error_free_ratio)
            + WORST_VIEWER_WEIGHT * (1.0 - self.viewer_on_time_ratio_min)
            + LATENCY_WEIGHT_PER_MS * self.delivery_latency_p99_ms.min(MAX_LATENCY_MS)
    }

    pub(super) fn has_hung(&self) -> bool {
        self.violations == [HANG_VIOLATION]
    }

    pub(super) fn has_errors(&self) -> bool {
        !self.violations.is_empty() || self.error_free_second_ratio < 1.0
    }

    /// Returns whether this has every violation of `other` and at least `ratio` of its severity.
    pub(super) fn retains_severity(&self, other: &Self, ratio: f64) -> bool {
        other
            .violations
            .iter()
            .all(|name| self.violations.contains(name))
            && self.compute_severity() >= ratio * other.compute_severity()
    }
}

impl fmt::Display for Score {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if !self.violations.is_empty() {
            write!(formatter, "VIOLATES {}; ", self.violations.join(", "))?;
        }
        write!(
            formatter,
            "{:.3}% error-free, worst class {:.3}%, worst viewer {:.3}% on time, p99 ",
            100.0 * self.error_free_second_ratio,
            100.0 * self.worst_class_error_free_ratio,
            100.0 * self.viewer_on_time_ratio_min,
        )?;
        if self.delivery_latency_p99_ms >= INFINITE {
            formatter.write_str("infinite")
        } else {
            write!(formatter, "{} ms", self.delivery_latency_p99_ms)
        }
    }
}

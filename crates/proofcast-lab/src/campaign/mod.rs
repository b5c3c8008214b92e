//! A fault-injection campaign: many seeded random schedules of server faults, in the simulator.

mod edge_outage;
mod ladder;
mod long_outage;
mod outage;
mod overload;
mod partition;
mod pool;
mod schedule;
mod site_loss;

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;

pub use edge_outage::create_edge_outage_scenario;
pub use ladder::create_ladder_scenario;
pub use long_outage::create_mixed_outage_scenario;
pub use outage::create_outage_scenario;
pub use overload::{create_overload_control_scenario, create_overload_scenario};
pub use partition::{
    create_feed_partition_scenario, create_kickoff_scenario, create_partition_scenario,
};
pub(crate) use pool::OrderedPool;
pub use schedule::create_scenario;
pub(crate) use schedule::{choose_item, create_fault};
pub use site_loss::create_site_loss_scenario;

use crate::plan::Plan;
use crate::report::{Report, Verdict};
use crate::scenario::{Criteria, Criterion, Metric, Scenario};
use crate::sim::run_scenario;

/// The metrics whose distribution a [`Summary`] shows.
const SUMMARY_METRICS: [Metric; 3] = [
    Metric::FailoverLatencyMaxMs,
    Metric::FailoverMissedChunkCount,
    Metric::ExpulsionLatencyMaxMs,
];

/// Enough seeds to investigate, and few enough for one line.
const WORST_SEED_COUNT: usize = 5;

/// Keeps the other threads busy during one slow run.
const PENDING_JOBS_PER_THREAD: usize = 8;

/// The results of a campaign.
#[derive(Debug, Default)]
pub struct Summary {
    pub schedule_count: usize,
    /// The seed and the causes of each run that did not pass, in seed order.
    pub failures: Vec<(u64, String)>,
    /// The counts of passed runs and of all runs, by the scenario's name.
    run_counts: BTreeMap<String, (usize, usize)>,
    /// The value and the seed of each run for each of [`SUMMARY_METRICS`], highest value first.
    samples: [Vec<(f64, u64)>; SUMMARY_METRICS.len()],
}

/// Runs the scenario of each of `seeds`. `report_progress` gets the summary after each run.
pub fn run_campaign(
    create_scenario: fn(u64) -> Scenario,
    mut seeds: Range<u64>,
    thread_count: NonZeroUsize,
    mut report_progress: impl FnMut(&Summary),
) -> Summary {
    let mut summary = Summary::default();
    std::thread::scope(|scope| {
        let mut pool = OrderedPool::new(scope, thread_count, move |seed| {
            run_scenario(&Plan::new(create_scenario(seed)), NonZeroUsize::MIN, |_| {})
        });
        seeds
            .by_ref()
            .take(PENDING_JOBS_PER_THREAD * thread_count.get())
            .for_each(|seed| pool.submit_job(seed));
        while let Some(report) = pool.receive_output() {
            if let Some(seed) = seeds.next() {
                pool.submit_job(seed);
            }
            summary.add_report(&report);
            report_progress(&summary);
        }
    });
    summary.failures.sort();
    for samples in &mut summary.samples {
        samples.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
    }
    summary
}

/// Runs `scenario` once with each of `run_seeds`, which change the network and not the faults.
#[cfg(test)]
pub(crate) fn run_with_seeds(
    scenario: &Scenario,
    run_seeds: impl IntoIterator<Item = u64>,
) -> Vec<Report> {
    scenario.validate().unwrap();
    let thread_count = std::thread::available_parallelism().unwrap();
    std::thread::scope(|scope| {
        let mut pool = OrderedPool::new(scope, thread_count, move |seed| {
            let mut scenario = scenario.clone();
            scenario.seed = seed;
            run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {})
        });
        run_seeds.into_iter().for_each(|seed| pool.submit_job(seed));
        Vec::from_iter(std::iter::from_fn(|| pool.receive_output()))
    })
}

/// Asserts that the run is complete and meets every criterion of a promise.
#[cfg(test)]
pub(crate) fn assert_promises_hold(report: &Report) {
    let breaks_promise = (report.criteria.iter())
        .any(|result| result.criterion.promise.is_some() && result.fails_run());
    assert!(
        !breaks_promise && report.partial_reasons.is_empty(),
        "{report}"
    );
}

/// Returns the criteria of the five promises.
pub(crate) fn list_promise_criteria() -> Vec<Criterion> {
    toml::from_str::<Criteria>(include_str!("promises.toml"))
        .expect("promises.toml is a valid criteria table")
        .required
}

impl Summary {
    fn add_report(&mut self, report: &Report) {
        self.schedule_count += 1;
        let (passed_count, run_count) = self.run_counts.entry(report.scenario.clone()).or_default();
        *passed_count += usize::from(report.verdict == Verdict::Pass);
        *run_count += 1;
        for (metric, samples) in SUMMARY_METRICS.iter().zip(&mut self.samples) {
            samples.extend(
                report
                    .metrics
                    .get(metric)
                    .map(|value| (*value, report.seed)),
            );
        }
        if report.verdict != Verdict::Pass {
            let causes: Vec<_> = (report.criteria.iter())
                .filter(|result| result.fails_run())
                .map(|result| {
                    let value = result.value.unwrap_or(f64::NAN);
                    let scope = if result.criterion.is_unaffected {
                        " of unaffected viewers"
                    } else {
                        ""
                    };
                    format!("{}{scope} = {value}", result.criterion.metric.get_name())
                })
                .chain(report.partial_reasons.iter().cloned())
                .collect();
            self.failures.push((
                report.seed,
                format!("{}: {}", report.scenario, causes.join(", ")),
            ));
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (seed, causes) in &self.failures {
            writeln!(formatter, "seed {seed} failed: {causes}")?;
        }
        for (metric, samples) in SUMMARY_METRICS.iter().zip(&self.samples) {
            let get_value = |divisor: usize| {
                samples
                    .get(samples.len() / divisor)
                    .map_or(0.0, |sample| sample.0)
            };
            let worst: Vec<_> = (samples.iter().take(WORST_SEED_COUNT))
                .map(|(value, seed)| format!("{value} (seed {seed})"))
                .collect();
            writeln!(
                formatter,
                "{}: median {}, p90 {}, p99 {}; worst {}",
                metric.get_name(),
                get_value(2),
                get_value(10),
                get_value(100),
                worst.join(", ")
            )?;
        }
        for (name, (passed_count, run_count)) in &self.run_counts {
            if *run_count < self.schedule_count {
                writeln!(formatter, "{name}: {passed_count} of {run_count} passed")?;
            }
        }
        let passed_count = self.schedule_count - self.failures.len();
        write!(
            formatter,
            "{passed_count} of {} schedules passed",
            self.schedule_count
        )
    }
}

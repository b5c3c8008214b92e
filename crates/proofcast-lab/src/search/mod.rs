//! An evolutionary search for the scenarios inside the envelope that damage playback most.

mod archive;
mod base;
mod envelope;
mod evaluator;
mod features;
mod impairment;
mod mutation;
mod output;
mod render;
mod score;
mod shrink;
#[cfg(test)]
mod tests;
mod watchdog;

use std::io;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use rand::Rng;

pub use base::Base;
pub use envelope::{EnvelopeError, check_envelope};
pub use evaluator::{Finding, Reruns};
pub use output::OutputDirectory;
pub use score::Score;

use crate::campaign::OrderedPool;
use crate::random::create_generator;
use crate::scenario::Scenario;
use archive::Archive;
use evaluator::Evaluator;
use mutation::mutate_scenario;

/// The mutations that turn a base into a random sample: enough to replace its attack and several links.
const SAMPLE_MUTATION_COUNTS: std::ops::RangeInclusive<usize> = 3..=16;

/// The mutations between a parent and its child. More than one, because many have no effect alone.
const CHILD_MUTATION_COUNTS: std::ops::RangeInclusive<usize> = 1..=5;

/// The findings depend on every field except `thread_count`.
#[derive(Clone, Debug)]
pub struct SearchConfig {
    pub seed: u64,
    /// The number of candidates. Control runs, shrinking and reruns are additional.
    pub run_count: usize,
    /// No candidate is created after this wall-clock time. The result equals that of a lower `run_count`.
    pub time_limit: Option<Duration>,
    /// Candidate `i` derives from the results up to `i - window_size`, so this bounds the parallelism.
    pub window_size: NonZeroUsize,
    /// The share of candidates, from 0 to 1, that are sampled from a base instead of bred from a finding.
    pub sample_ratio: f64,
    pub max_finding_count: NonZeroUsize,
    pub thread_count: NonZeroUsize,
}

/// The step that a search has just completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// One more candidate has a result.
    Evaluated { run_count: usize },
    /// The last candidate has a result, and shrinking follows.
    Evolved { run_count: usize },
}

/// Returns the worst distinct scenarios, worst first, and keeps `output` up to date meanwhile.
/// `report_progress` gets the findings so far.
///
/// # Panics
/// If `bases` is empty.
pub fn run_search(
    bases: &[Base],
    config: &SearchConfig,
    output: &mut OutputDirectory,
    mut report_progress: impl FnMut(Progress, &[Finding]),
) -> io::Result<Vec<Finding>> {
    assert!(!bases.is_empty(), "a search needs a base scenario");
    let evaluator = Evaluator::default();
    let findings = evolve_scenarios(bases, config, &evaluator, |progress, findings| {
        report_progress(progress, findings);
        output.write_findings(findings)
    })?;
    // Each further run of such a scenario would occupy another core for good.
    if findings.iter().any(|finding| finding.score.has_hung()) {
        return Ok(findings);
    }

    // Different findings can shrink to the same cause.
    let mut archive = Archive::new(config.max_finding_count);
    for finding in shrink::shrink_findings(findings, config.thread_count, score::measure_score) {
        archive.insert_finding(finding);
    }
    let mut findings = archive.list_findings();
    output.write_findings(&findings)?;

    evaluator.add_reruns(&mut findings, config.thread_count);
    output.write_findings(&findings)?;
    Ok(findings)
}

fn evolve_scenarios(
    bases: &[Base],
    config: &SearchConfig,
    evaluator: &Evaluator,
    mut publish_findings: impl FnMut(Progress, &[Finding]) -> io::Result<()>,
) -> io::Result<Vec<Finding>> {
    let started_at = Instant::now();
    let mut archive = Archive::new(config.max_finding_count);
    let mut indices = (0..config.run_count).take_while(|_| {
        config
            .time_limit
            .is_none_or(|limit| started_at.elapsed() < limit)
    });
    let (mut run_count, mut has_hung) = (0, false);
    std::thread::scope(|scope| {
        let mut pool = OrderedPool::new(scope, config.thread_count, |scenario| {
            evaluator.evaluate_candidate(scenario)
        });
        loop {
            let free_count = config.window_size.get() - pool.count_pending_jobs();
            for index in indices.by_ref().take(if has_hung { 0 } else { free_count }) {
                pool.submit_job(create_candidate(bases, config, &archive, index));
            }
            let Some(finding) = pool.receive_output() else {
                let findings = archive.list_findings();
                publish_findings(Progress::Evolved { run_count }, &findings)?;
                return Ok(findings);
            };
            run_count += 1;
            has_hung |= finding.score.has_hung();
            archive.insert_finding(finding);
            publish_findings(Progress::Evaluated { run_count }, &archive.list_findings())?;
        }
    })
}

/// The first candidates are the unmodified bases.
fn create_candidate(
    bases: &[Base],
    config: &SearchConfig,
    archive: &Archive,
    index: usize,
) -> Scenario {
    let random = &mut create_generator(config.seed, "search candidate", index as u64);
    let base = bases[index % bases.len()].get_scenario();
    if index < bases.len() {
        return base.clone();
    }
    if random.random::<f64>() >= config.sample_ratio
        && let Some(parent) = archive.select_parent(random)
        && let Some(donor) = archive.select_parent(random)
    {
        return mutate_scenario(
            parent,
            donor,
            random.random_range(CHILD_MUTATION_COUNTS),
            random,
        );
    }
    let parent = Scenario {
        seed: mutation::draw_seed(random),
        ..base.clone()
    };
    let donor = bases[random.random_range(0..bases.len())].get_scenario();
    mutate_scenario(
        &parent,
        donor,
        random.random_range(SAMPLE_MUTATION_COUNTS),
        random,
    )
}

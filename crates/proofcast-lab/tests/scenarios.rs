//! Runs one full team, and a scaled-down copy of every file under scenarios/, each as its own test.

use std::collections::BTreeSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use libtest_mimic::{Arguments, Failed, Trial};
use proofcast_lab::plan::Plan;
use proofcast_lab::report::Report;
use proofcast_lab::scenario::{Metric, Scenario};
use proofcast_lab::sim::run_scenario;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
const FULL_TEAM_FILE: &str = "short_match.toml";
/// For the full team. More threads would mostly wait for each other beside the other tests.
const MAX_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(6).unwrap();
/// The tests' CPU time is proportional to this: about 8 minutes for 70 files in the dev profile.
const MAX_TEAM_SIZE: NonZeroUsize = NonZeroUsize::new(20).unwrap();
/// The duration of match_night.toml. Only three_hours.toml is longer.
const MAX_DURATION_S: NonZeroU32 = NonZeroU32::new(120).unwrap();

/// The bounds that the promises put on every run, whether or not its file requires them.
const PROMISED_MAXIMA: [(Metric, f64); 9] = [
    (Metric::InvalidPlayedChunkCount, 0.0),
    (Metric::ExpulsionLatencyMaxMs, 5000.0),
    (Metric::MissedExpulsionCount, 0.0),
    (Metric::BannedAdmissionCount, 0.0),
    (Metric::LostBanCount, 0.0),
    (Metric::WrongfulExpulsionCount, 0.0),
    (Metric::UnscheduledExitCount, 0.0),
    (Metric::ReusedChunkNumberCount, 0.0),
    (Metric::FailoverLatencyMaxMs, 3000.0),
];

/// The expected failures. Each metric must be out of bounds in its file.
const EXCEPTIONS: [(&str, Metric); 4] = [
    // TCP's acknowledgments leave the lossy phones 95% to 98% from the cache: journal/phones-and-the-cache.md.
    ("limits/mostly_phones.toml", Metric::OnTimeRatio),
    // MISS-4: the flush exceeds the downlinks, which puts the file outside the envelope.
    ("limits/long_flushed_stall.toml", Metric::OnTimeRatio),
    // The file requires a full team's offload, and one copy for 20 viewers already costs more.
    ("saturated_splitter.toml", Metric::OffloadRatio),
    // SEC-2: some forgers sign only a number that the failed splitter never issues, so no manifest can
    // prove the forgery. The file fails in the same way at full size.
    (
        "independent/single_victim_unsolicited.toml",
        Metric::MissedExpulsionCount,
    ),
];

/// Promise 4 holds for every viewer of the other files. In these, the worst viewer has come within
/// 0.8% of that limit or missed it, depending on the seed (MISS-1 to MISS-8).
const MARGINAL_FILES: [&str; 12] = [
    "attacks/vdsl_starve_and_lie_100.toml",
    "cache_outage.toml",
    "independent/fast_class_outage.toml",
    "independent/flooded_phones.toml",
    "independent/flushed_stall.toml",
    "independent/household_traffic.toml",
    "independent/isolated_minority.toml",
    "independent/isolated_minority_full_team.toml",
    "independent/partitioned_full_team.toml",
    "independent/satellite_stripes.toml",
    "independent/split_team.toml",
    "limits",
];

fn main() -> ExitCode {
    let paths = list_scenario_files(Path::new(SCENARIO_DIRECTORY));
    for (prefix, _) in EXCEPTIONS {
        assert!(
            paths.iter().any(|path| has_prefix(path, prefix)),
            "no file matches the exception {prefix}"
        );
    }
    let full_team = Trial::test(
        "sim::full_team_keeps_the_promises_through_a_failover_under_attack",
        check_full_team,
    );
    let scaled_copies = paths.into_iter().map(|path| {
        let name = path
            .strip_prefix(SCENARIO_DIRECTORY)
            .unwrap()
            .with_extension("");
        let name = format!(
            "sim::scenario_tests::scaled_down_copy_passes::{}",
            name.display()
        );
        Trial::test(name, move || check_scaled_copy(&path))
    });
    let trials = [full_team].into_iter().chain(scaled_copies).collect();
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

fn check_full_team() -> Result<(), Failed> {
    let path = Path::new(SCENARIO_DIRECTORY).join(FULL_TEAM_FILE);
    let thread_count = std::thread::available_parallelism()?.min(MAX_THREAD_COUNT);
    let report = run_scenario(&Plan::new(Scenario::load(&path)?), thread_count, |_| {});
    check_report(&path, "", &report)
}

fn check_scaled_copy(path: &Path) -> Result<(), Failed> {
    let mut scenario = Scenario::load(path)?;
    scenario.limit_team_size(MAX_TEAM_SIZE);
    scenario.limit_duration(MAX_DURATION_S);
    scenario.validate()?;
    let report = run_scenario(&Plan::new(scenario), NonZeroUsize::MIN, |_| {});
    let options = format!(" --max-team-size {MAX_TEAM_SIZE} --max-duration {MAX_DURATION_S}");
    check_report(path, &options, &report)
}

/// `options` are those with which `lab run` repeats the run.
fn check_report(path: &Path, options: &str, report: &Report) -> Result<(), Failed> {
    let violations = list_violations(path, report);
    match violations.is_empty() {
        true => Ok(()),
        false => Err(format!(
            "lab run {}{options}: {violations:?}\n{report}",
            path.display()
        )
        .into()),
    }
}

/// Returns the metrics that are out of bounds, and the reasons for which the run was partial.
fn list_violations(path: &Path, report: &Report) -> Vec<String> {
    let broken_promises = (PROMISED_MAXIMA.into_iter())
        .filter(|(metric, maximum)| report.metrics[metric] > *maximum)
        .map(|(metric, _)| metric);
    let failed_criteria = (report.criteria.iter())
        .filter(|result| result.fails_run())
        .map(|result| result.criterion.metric);
    let mut failed = BTreeSet::from_iter(broken_promises.chain(failed_criteria));
    if report.metrics[&Metric::ViewerOnTimeRatioMin] < 0.99
        && !MARGINAL_FILES.iter().any(|prefix| has_prefix(path, prefix))
    {
        failed.insert(Metric::ViewerOnTimeRatioMin);
    }
    let expected = BTreeSet::from_iter(
        (EXCEPTIONS.into_iter())
            .filter_map(|(prefix, metric)| has_prefix(path, prefix).then_some(metric)),
    );
    (failed.difference(&expected).map(|metric| metric.get_name()))
        .chain(
            (expected.difference(&failed))
                .map(|metric| format!("{} passed unexpectedly", metric.get_name())),
        )
        .chain(report.partial_reasons.iter().cloned())
        .collect()
}

fn has_prefix(path: &Path, prefix: &str) -> bool {
    path.starts_with(Path::new(SCENARIO_DIRECTORY).join(prefix))
}

fn list_scenario_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            paths.extend(list_scenario_files(&path));
        } else if path
            .extension()
            .is_some_and(|extension| extension == "toml")
        {
            paths.push(path);
        }
    }
    paths.sort();
    paths
}

//! `proofcast lab run`

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use proofcast_lab::plan::Plan;
use proofcast_lab::report::{Progress, Report, TimelineTable, Verdict};
use proofcast_lab::scenario::Scenario;
use proofcast_lab::sim;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// How to run the nodes
    #[arg(long, default_value = "sim")]
    mode: Mode,
    /// Scale a larger audience down to about N viewers and attackers per team
    #[arg(long, value_name = "N")]
    max_team_size: Option<NonZeroUsize>,
    /// Compress a longer scenario into this many seconds
    #[arg(long, value_name = "SECONDS")]
    max_duration: Option<NonZeroU32>,
    /// Write the report as JSON, and as HTML beside it
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    /// Print the run second by second
    #[arg(long)]
    timeline: bool,
    /// The most threads that `sim` uses; fewer waste less CPU on a busy machine [default: the count of cores]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// Replaces the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces a field, such as duration_s=30 or attacker_groups.0.count=5
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// The state machines in virtual time; one seed gives one result
    Sim,
    /// One process for each node, on real sockets in real time
    #[cfg(target_os = "linux")]
    Net,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut scenario = arguments.scenario.load_scenario()?;
    if let Some(size) = arguments.max_team_size {
        scenario.limit_team_size(size);
    }
    if let Some(duration_s) = arguments.max_duration {
        scenario.limit_duration(duration_s);
    }
    let plan = Plan::new(scenario);
    if let Some(path) = &arguments.report {
        // An unwritable path must not cost a whole run.
        std::fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    }
    let report = match arguments.mode {
        Mode::Sim => {
            let mut progress = Progress::new(&plan);
            let thread_count =
                (arguments.jobs).map_or_else(std::thread::available_parallelism, Ok)?;
            sim::run_scenario(&plan, thread_count, |now| progress.update(now))
        }
        #[cfg(target_os = "linux")]
        Mode::Net => crate::lab_net::run_scenario(&plan)?,
    };
    if arguments.timeline {
        println!("{}", TimelineTable(&report.timeline));
    }
    publish_report(&report, arguments.report.as_deref())
}

/// Prints and writes `report`, and fails unless its verdict is `pass`.
pub fn publish_report(report: &Report, path: Option<&Path>) -> anyhow::Result<()> {
    println!("{report}");
    if let Some(path) = path {
        let html_path = report
            .write_files(path)
            .with_context(|| format!("cannot write {}", path.display()))?;
        eprintln!("wrote {} and {}", path.display(), html_path.display());
    }
    match report.verdict {
        Verdict::Pass => Ok(()),
        Verdict::Fail => bail!("a required criterion failed"),
        Verdict::Partial => bail!("the run was partial"),
    }
}

impl ScenarioArguments {
    pub fn load_scenario(&self) -> anyhow::Result<Scenario> {
        let scenario = Scenario::load_with_overrides(&self.scenario, &self.overrides)?;
        Ok(Scenario {
            seed: self.seed.unwrap_or(scenario.seed),
            ..scenario
        })
    }
}

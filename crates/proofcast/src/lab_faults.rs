//! `proofcast lab faults`

use std::num::NonZeroU32;

use anyhow::ensure;
use proofcast_lab::campaign::{create_scenario, run_campaign};

/// The count of schedules between two progress lines.
const PROGRESS_INTERVAL: usize = 25;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many schedules to run
    #[arg(long, value_name = "N", default_value = "100")]
    count: NonZeroU32,
    /// The seed of the first schedule; the others follow it
    #[arg(long, value_name = "N", default_value_t = 1)]
    first_seed: u32,
    /// Print the scenario file of this seed, for `lab run`, and run nothing
    #[arg(long, value_name = "SEED", conflicts_with_all = ["count", "first_seed"])]
    print_scenario: Option<u32>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(seed) = arguments.print_scenario {
        print!("{}", create_scenario(seed.into()).to_toml()?);
        return Ok(());
    }
    let (first_seed, count) = (u64::from(arguments.first_seed), arguments.count.get());
    let seeds = first_seed..first_seed + u64::from(count);
    let summary = run_campaign(seeds, std::thread::available_parallelism()?, |summary| {
        if summary.schedule_count.is_multiple_of(PROGRESS_INTERVAL) {
            eprintln!(
                "{} of {count} schedules run, {} failed",
                summary.schedule_count,
                summary.failures.len()
            );
        }
    });
    println!("{summary}");
    ensure!(
        summary.failures.is_empty(),
        "a schedule failed; `--print-scenario SEED` prints it for `lab run`"
    );
    Ok(())
}

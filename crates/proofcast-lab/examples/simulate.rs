//! Runs one scenario in virtual time and prints every diagnostic, for tuning the protocol.
//!
//! Usage: `simulate SCENARIO.toml [SEED] [REPORT.json] [KEY=VALUE]...`
//!
//! A key is a dotted path in the scenario (`duration_s`, `attacker_groups.0.count`), or the bare name
//! of a protocol switch (`block_chunk_count`).

use std::error::Error;
use std::path::Path;
use std::process::ExitCode;
use std::time::Instant;

use proofcast_lab::plan::Plan;
use proofcast_lab::report::{Progress, Verdict};
use proofcast_lab::scenario::Scenario;
use proofcast_lab::sim;

fn main() -> ExitCode {
    match run_simulation() {
        Ok(verdict) => ExitCode::from(u8::from(verdict != Verdict::Pass)),
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}

fn run_simulation() -> Result<Verdict, Box<dyn Error>> {
    let (mut overrides, arguments): (Vec<_>, Vec<_>) = std::env::args()
        .skip(1)
        .partition(|argument| argument.contains('='));
    let path = arguments
        .first()
        .ok_or("usage: simulate SCENARIO.toml [SEED] [REPORT.json] [KEY=VALUE]...")?;
    overrides.extend(arguments.get(1).map(|seed| format!("seed={seed}")));
    let plan = Plan::new(Scenario::load_with_overrides(Path::new(path), &overrides)?);
    let (mut progress, started_at) = (Progress::new(&plan), Instant::now());
    let report = sim::run_scenario(&plan, std::thread::available_parallelism()?, |now| {
        progress.update(now)
    });
    println!("{report:#} in {:.1} s", started_at.elapsed().as_secs_f64());
    if let Some(path) = arguments.get(2) {
        report.write_files(Path::new(path))?;
    }
    Ok(report.verdict)
}

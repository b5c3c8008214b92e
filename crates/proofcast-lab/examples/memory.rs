//! Runs one scenario in virtual time under a counting allocator, and prints the heap use of the
//! honest viewers' and the splitters' state machines over time.
//!
//! Usage: `memory SCENARIO.toml REPORT.json [KEY=VALUE]...`

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::process::ExitCode;

use proofcast_lab::check::check_history;
use proofcast_lab::history::{Event, Record};
use proofcast_lab::plan::{Node, Plan};
use proofcast_lab::report::{Mode, Progress, Verdict};
use proofcast_lab::scenario::Scenario;
use proofcast_lab::sim::{HeapChange, simulate_plan};
use proofcast_lab::source::Source;
use proofcast_lab::time::{convert_to_seconds, convert_to_time};

/// One row per five minutes of a three-hour run.
const ROW_COUNT: f64 = 36.0;

/// Twice the interval between one process's samples, so that every row has all processes.
const MIN_ROW_SECONDS: f64 = 10.0;

const MIB: f64 = 1024.0 * 1024.0;

/// The samples of one kind of process in one row's interval.
#[derive(Default)]
struct Samples {
    count: u32,
    live_bytes: i64,
    peak_bytes: i64,
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, scenario_path, report_path, overrides @ ..] = &arguments[..] else {
        return Err("usage: memory SCENARIO.toml REPORT.json [KEY=VALUE]...".into());
    };
    let scenario = Scenario::load_with_overrides(Path::new(scenario_path), overrides);
    let plan = Plan::new(scenario.map_err(|error| error.to_string())?);
    let (source, mut progress) = (
        Source::new(&plan.scenario, plan.end_at),
        Progress::new(&plan),
    );
    let thread_count = std::thread::available_parallelism()?;
    let records = simulate_plan(&plan, &source, thread_count, Some(measure_heap), |now| {
        progress.update(now)
    });
    print_heap_table(&plan, &records);
    let report = check_history(&plan, &source, records, Mode::Sim);
    println!("{report:#}");
    report.write_files(Path::new(report_path))?;
    Ok(u8::from(report.verdict != Verdict::Pass).into())
}

fn measure_heap(function: &mut dyn FnMut()) -> HeapChange {
    let info = allocation_counter::measure(function);
    HeapChange {
        final_bytes: info.bytes_current,
        peak_bytes: info.bytes_max as i64,
    }
}

/// Churn would hide a leak, so the viewers that stay for the whole run have their own columns.
fn print_heap_table(plan: &Plan, records: &[Record]) {
    let scenario = &plan.scenario;
    let row_seconds = (scenario.duration_s / ROW_COUNT).max(MIN_ROW_SECONDS) as u64;
    let mut rows = BTreeMap::<u64, [Samples; 3]>::new();
    for record in records {
        let Event::HeapUsage {
            live_bytes,
            peak_bytes,
        } = record.event
        else {
            continue;
        };
        let column = match record.node {
            Node::Peer(index) => {
                let session = plan.peers[index].find_session(convert_to_time(scenario.warmup_s));
                usize::from(session.is_none_or(|session| session.interval.end < plan.end_at))
            }
            Node::Host(_) => 2,
        };
        let second = convert_to_seconds(record.at).min(scenario.duration_s - 1.0) as u64;
        let samples = &mut rows.entry(second - second % row_seconds).or_default()[column];
        samples.count += 1;
        samples.live_bytes += live_bytes;
        samples.peak_bytes = samples.peak_bytes.max(peak_bytes);
    }
    println!("Heap in MiB   viewers that stay       other viewers           splitters");
    println!("     from s      mean      peak      mean      peak      mean      peak");
    for (second, columns) in rows {
        print!("{second:>11}");
        for samples in columns {
            let mean_bytes = samples.live_bytes as f64 / f64::from(samples.count);
            print!(
                "{:>10.3}{:>10.3}",
                mean_bytes / MIB,
                samples.peak_bytes as f64 / MIB
            );
        }
        println!();
    }
    println!();
}

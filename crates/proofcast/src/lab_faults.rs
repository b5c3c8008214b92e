//! `proofcast lab faults`

use std::num::{NonZeroU32, NonZeroUsize};

use anyhow::ensure;
use proofcast_lab::campaign::{
    create_edge_outage_scenario, create_feed_partition_scenario, create_kickoff_scenario,
    create_ladder_scenario, create_mixed_outage_scenario, create_overload_control_scenario,
    create_overload_scenario, create_partition_scenario, create_scenario,
    create_site_loss_scenario, run_campaign,
};
use proofcast_lab::plan::Plan;
use proofcast_lab::report::TimelineTable;
use proofcast_lab::sim::run_scenario;

use crate::lab_run::publish_report;

/// The count of schedules between two progress lines.
const PROGRESS_INTERVAL: usize = 25;

#[derive(clap::Args)]
pub struct Arguments {
    /// The kind of schedule to draw
    #[arg(long, value_enum, default_value = "takeover")]
    kind: ScheduleKind,
    /// How many schedules to run
    #[arg(long, value_name = "N", default_value = "100")]
    count: NonZeroU32,
    /// The seed of the first schedule; the others follow it
    #[arg(long, value_name = "N", default_value_t = 1)]
    first_seed: u32,
    /// Print the scenario file of this seed, for `lab run`, and run nothing
    #[arg(long, value_name = "SEED", conflicts_with_all = ["count", "first_seed"])]
    print_scenario: Option<u32>,
    /// Run only this seed, and print its timeline and its report
    #[arg(long, value_name = "SEED", conflicts_with_all = ["count", "first_seed", "print_scenario"])]
    replay: Option<u32>,
    /// How many schedules to run at a time [default: the count of cores]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ScheduleKind {
    /// Hosts fail while a standby can take over
    Takeover,
    /// Keys are revoked and matches end, and then hosts restart during an outage of the store
    Outage,
    /// The outage schedules with an edge group, whose hosts also restart
    EdgeOutage,
    /// One of two regions loses all its hosts, alone or beside a fault of the store or of another host
    SiteLoss,
    /// A takeover or the loss of a site, while falling downlinks make viewers switch renditions
    Ladder,
    /// Partitions, pauses, restarts and drains of up to a minute, also before the first viewer joins
    Partition,
    /// Splitters that are cut off from each other lose their feeds, or lag
    FeedPartition,
    /// Cuts between splitters around a kickoff at which only the standbys get the feed
    Kickoff,
    /// A trigger of up to 10 s on hosts with 1.5 to 3 times their steady load
    Overload,
    /// The overload schedules without their triggers
    OverloadControl,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let create_scenario = match arguments.kind {
        ScheduleKind::Takeover => create_scenario,
        ScheduleKind::Outage => create_mixed_outage_scenario,
        ScheduleKind::Ladder => create_ladder_scenario,
        ScheduleKind::SiteLoss => create_site_loss_scenario,
        ScheduleKind::EdgeOutage => create_edge_outage_scenario,
        ScheduleKind::Partition => create_partition_scenario,
        ScheduleKind::FeedPartition => create_feed_partition_scenario,
        ScheduleKind::Kickoff => create_kickoff_scenario,
        ScheduleKind::Overload => create_overload_scenario,
        ScheduleKind::OverloadControl => create_overload_control_scenario,
    };
    if let Some(seed) = arguments.print_scenario {
        anstream::print!("{}", create_scenario(seed.into()).to_toml()?);
        return Ok(());
    }
    if let Some(seed) = arguments.replay {
        let plan = Plan::new(create_scenario(seed.into()));
        let report = run_scenario(&plan, NonZeroUsize::MIN, |_| {});
        println!("{}", TimelineTable(&report.timeline));
        return publish_report(&report, None);
    }
    let (first_seed, count) = (u64::from(arguments.first_seed), arguments.count.get());
    let seeds = first_seed..first_seed + u64::from(count);
    let thread_count = (arguments.jobs).map_or_else(std::thread::available_parallelism, Ok)?;
    let summary = run_campaign(create_scenario, seeds, thread_count, |summary| {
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
        "a schedule failed; with the same `--kind`, `--replay SEED` shows its timeline, and `--print-scenario SEED` prints it for `lab run`"
    );
    Ok(())
}

//! `proofcast lab load` and `proofcast lab preload-bans`

use std::fs::File;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use proofcast_lab::net::load::{self, LoadOptions};
use proofcast_lab::plan::create_preloaded_bans;
use proofcast_node::config::ConfigFile;

use super::{TicketArguments, load_placement, select_thread_count};
use crate::arguments::load_link;

#[derive(clap::Args)]
pub struct LoadArguments {
    /// The stream link, or a file that holds it
    link: String,
    /// Concurrent viewers
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    viewers: u32,
    /// Joins a second until all viewers have started
    #[arg(long, value_name = "N", default_value = "2000")]
    join_rate: NonZeroU32,
    /// The share of viewers that new identities replace each minute
    #[arg(long, value_name = "RATIO", default_value = "0.1", value_parser = parse_churn_ratio)]
    churn: f64,
    /// How long to go on after the last viewer has started
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The splitter.toml, to fill its teams evenly and measure each one
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Leave this team to `lab swarm --team`
    #[arg(long, value_name = "INDEX", requires = "config")]
    exclude_team: Option<usize>,
    /// The number of the first viewer; give each process of one test its own range
    #[arg(long, value_name = "N", default_value = "0", value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    first_viewer: u32,
    /// The peer limit that each viewer states
    #[arg(long, value_name = "N")]
    max_peers: Option<u16>,
    #[command(flatten)]
    tickets: TicketArguments,
    /// Worker threads [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Also write the result as JSON
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct PreloadArguments {
    /// The splitter.toml of a test stream
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The number of bans
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    count: u32,
}

pub async fn run_load(arguments: LoadArguments) -> anyhow::Result<()> {
    let link = load_link(&arguments.link)?;
    let options = LoadOptions {
        placement: load_placement(arguments.config.as_deref(), None, &link)?.0,
        link,
        viewer_count: arguments.viewers as usize,
        joins_per_second: arguments.join_rate.get().into(),
        churn_ratio_per_minute: arguments.churn,
        peak_duration: arguments.duration,
        excluded_team_index: arguments.exclude_team,
        first_viewer_number: arguments.first_viewer as usize,
        max_peer_count: arguments.max_peers,
        ticket_issuer: arguments.tickets.load_issuer(arguments.config.as_deref())?,
        thread_count: select_thread_count(arguments.threads)?,
    };
    let create_file = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create {}", path.display()))
    };
    let report_file = arguments.report.map(create_file).transpose()?;
    let report = load::run_load(options, |elapsed, counts| {
        eprintln!(
            "{:4} s: {} viewers, {} joining, {} MB of media",
            elapsed.as_secs(),
            counts.viewer_count,
            counts.joining_count,
            counts.media_byte_count / 1_000_000
        );
    })
    .await?;
    println!("{report}");
    if let Some(file) = report_file {
        serde_json::to_writer_pretty(file, &report).context("cannot write the report")?;
    }
    ensure!(
        report.is_complete(),
        "a viewer did not join, or a team got no media"
    );
    Ok(())
}

pub fn preload_bans(arguments: PreloadArguments) -> anyhow::Result<()> {
    let mut store = ConfigFile::load(&arguments.config)?.open_store()?;
    // No ban is ever removed, so this must not reach the store of a real broadcast.
    ensure!(
        store.count_bans()? == 0 && store.list_groups()?.is_empty(),
        "the store has been used; preload bans only right after `proofcast init`"
    );
    Ok(store.insert_bans(&create_preloaded_bans(0, arguments.count as usize))?)
}

fn parse_churn_ratio(text: &str) -> anyhow::Result<f64> {
    text.parse()
        .ok()
        .filter(|ratio| (0.0..=60.0).contains(ratio))
        .context("expected 0 to 60")
}

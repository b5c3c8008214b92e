//! `proofcast lab swarm`, `proofcast lab source`, `proofcast lab list-bans` and `proofcast lab check`

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use proofcast_lab::net::swarm::{self, BanList, DeclaredFault, SwarmOptions};
use proofcast_lab::plan::Plan;
use proofcast_node::config::ConfigFile;
use proofcast_node::key_file::{KeyKind, load_key};

use super::{TicketArguments, load_placement, select_thread_count};
use crate::arguments::{load_link, parse_listen_address};
use crate::lab_run::{ScenarioArguments, publish_report};

#[derive(clap::Args)]
pub struct SwarmArguments {
    /// The stream link, or a file that holds it
    link: String,
    #[command(flatten)]
    recording: RecordingArguments,
    /// Run every COUNT-th viewer, from the one at INDEX
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = parse_shard)]
    shard: (usize, usize),
    /// The stream's root.key, to issue the monitors' credentials
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
    /// Choose identities that all belong in this team
    #[arg(long, value_name = "INDEX", requires = "config")]
    team: Option<usize>,
    /// The group of that team, if the config has several
    #[arg(long, value_name = "NAME", requires = "team")]
    group: Option<String>,
    /// The splitter.toml, for --team and for the splitters that the link omits
    #[arg(long, value_name = "FILE", requires = "team")]
    config: Option<PathBuf>,
    #[command(flatten)]
    tickets: TicketArguments,
    /// Worker threads [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
pub struct SourceArguments {
    #[command(flatten)]
    recording: RecordingArguments,
    /// A splitter's input; repeat it for each splitter. Higher renditions take the following ports
    #[arg(long, value_name = "udp://HOST:PORT", required = true, value_parser = parse_output)]
    output: Vec<SocketAddr>,
}

#[derive(clap::Args)]
pub struct CheckArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// The history of the source and of every shard
    #[arg(value_name = "HISTORY", required = true)]
    histories: Vec<PathBuf>,
    /// When you carried out the scenario's fault at INDEX, counted from 0
    #[arg(long, value_name = "INDEX=UNIX_SECONDS", value_parser = parse_fault)]
    fault: Vec<DeclaredFault>,
    /// The splitter.toml, to check the bans and proofs in its store
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The output of `lab list-bans`, which spares each team's check the store's whole ban log
    #[arg(long, value_name = "FILE", requires = "config")]
    ban_list: Option<PathBuf>,
    /// Write the report as JSON, and as HTML beside it
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ListBansArguments {
    /// The splitter.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
struct RecordingArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// When the stream starts: the same future instant on every machine
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = parse_unix_time)]
    start_at: SystemTime,
    /// A new file for what this process observes
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
}

pub async fn run_swarm(arguments: SwarmArguments) -> anyhow::Result<()> {
    let (link, recording) = (load_link(&arguments.link)?, arguments.recording);
    let (placement, group) = load_placement(
        arguments.config.as_deref(),
        arguments.group.as_deref(),
        &link,
    )?;
    let config = arguments.config.as_deref().map(ConfigFile::load);
    let groups = config.transpose()?.map(|config| config.groups);
    let options = SwarmOptions {
        configured_splitters: groups.unwrap_or_default().into_values().flatten().collect(),
        placement,
        group,
        link,
        stream_start: recording.start_at,
        history_path: &recording.history,
        shard_index: arguments.shard.0,
        shard_count: arguments.shard.1,
        team_index: arguments.team.unwrap_or(0),
        root_key: arguments
            .root_key
            .map(|path| load_key(&path, KeyKind::Root))
            .transpose()?,
        ticket_issuer: arguments.tickets.load_issuer(arguments.config.as_deref())?,
        thread_count: select_thread_count(arguments.threads)?,
    };
    swarm::run_swarm(recording.scenario.load_scenario()?, options).await
}

pub async fn run_source(
    SourceArguments { recording, output }: SourceArguments,
) -> anyhow::Result<()> {
    let plan = Plan::new(recording.scenario.load_scenario()?);
    swarm::run_source(&plan, &output, recording.start_at, &recording.history).await
}

pub async fn check_histories(arguments: CheckArguments) -> anyhow::Result<()> {
    let config = arguments
        .config
        .as_deref()
        .map(ConfigFile::load)
        .transpose()?;
    let report = swarm::check_histories(
        arguments.scenario.load_scenario()?,
        &arguments.histories,
        &arguments.fault,
        config.as_ref(),
        (arguments.ban_list.as_deref().map(BanList::read_file)).transpose()?,
    )
    .await?;
    publish_report(&report, arguments.report.as_deref())
}

pub fn list_bans(arguments: ListBansArguments) -> anyhow::Result<()> {
    let mut store = ConfigFile::load(&arguments.config)?.open_store()?;
    BanList::read_store(&mut *store)?.write_file(&arguments.output)
}

fn parse_shard(text: &str) -> anyhow::Result<(usize, usize)> {
    text.split_once('/')
        .and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()))
        .filter(|(index, count)| index < count)
        .context("expected INDEX/COUNT with INDEX from 0 to COUNT - 1")
}

fn parse_output(text: &str) -> anyhow::Result<SocketAddr> {
    parse_listen_address(
        text.strip_prefix("udp://")
            .context("expected udp://HOST:PORT")?,
    )
}

fn parse_fault(text: &str) -> anyhow::Result<DeclaredFault> {
    let (index, time) = text
        .split_once('=')
        .context("expected INDEX=UNIX_SECONDS")?;
    Ok(DeclaredFault {
        fault_index: index.parse()?,
        started_at: parse_unix_time(time)?,
    })
}

/// The upper bound catches a time in milliseconds.
fn parse_unix_time(text: &str) -> anyhow::Result<SystemTime> {
    let seconds = text
        .parse()
        .ok()
        .filter(|seconds| (0.0..=u32::MAX.into()).contains(seconds));
    Ok(SystemTime::UNIX_EPOCH
        + Duration::from_secs_f64(
            seconds.context("expected seconds since 1970, as from `date +%s.%N`")?,
        ))
}

//! The `proofcast lab` commands that use real sockets.

mod load;
mod swarm;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use proofcast_lab::net::{self, GroupChoice, Placement, TicketIssuer};
use proofcast_lab::plan::Plan;
use proofcast_lab::report::Report;
use proofcast_node::config::ConfigFile;
use proofcast_proto::StreamLink;

use crate::runtime::{block_on, listen_for_shutdown};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a scenario's shaped viewers and attackers against your own broadcast
    Swarm(swarm::SwarmArguments),
    /// Send a scenario's synthetic stream to your splitters
    Source(swarm::SourceArguments),
    /// Merge the histories of `lab swarm` and `lab source` into a report
    Check(swarm::CheckArguments),
    /// Write the times of the store's bans to a file, for `lab check --ban-list`
    ListBans(swarm::ListBansArguments),
    /// Load your own splitter with light viewers that skip the peer-to-peer relay
    Load(load::LoadArguments),
    /// Fill an empty test store with bans of random identities
    PreloadBans(load::PreloadArguments),
    /// One child process of `lab run --mode net`
    #[command(hide = true)]
    Node { settings: String },
}

#[derive(clap::Args)]
struct TicketArguments {
    /// The splitter.toml whose `[tickets]` table the viewers' tickets follow [default: --config]
    #[arg(long, value_name = "FILE")]
    ticket_config: Option<PathBuf>,
    /// The PEM private key of one of that table's public_key_files; HS256 needs none
    #[arg(long, value_name = "FILE")]
    ticket_key: Option<PathBuf>,
}

impl TicketArguments {
    /// Returns `None` for a stream without tickets.
    fn load_issuer(&self, default_config: Option<&Path>) -> anyhow::Result<Option<TicketIssuer>> {
        let path = self.ticket_config.as_deref().or(default_config);
        let config = path.map(ConfigFile::load).transpose()?;
        let Some(tickets) = config.and_then(|config| config.tickets) else {
            anyhow::ensure!(
                self.ticket_config.is_none() && self.ticket_key.is_none(),
                "--ticket-config must name a splitter.toml with a [tickets] table"
            );
            return Ok(None);
        };
        TicketIssuer::load(tickets, self.ticket_key.as_deref()).map(Some)
    }
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Swarm(arguments) => block_on(swarm::run_swarm(arguments)),
        Command::Source(arguments) => block_on(swarm::run_source(arguments)),
        Command::Check(arguments) => block_on(swarm::check_histories(arguments)),
        Command::ListBans(arguments) => swarm::list_bans(arguments),
        Command::Load(arguments) => block_on(load::run_load(arguments)),
        Command::PreloadBans(arguments) => load::preload_bans(arguments),
        Command::Node { settings } => block_on(net::run_node(&settings)),
    }
}

/// Runs `plan` with copies of this program as its nodes.
pub fn run_scenario(plan: &Plan) -> anyhow::Result<Report> {
    let create_command = || {
        // Unlike the program's path, this stays the same build if the file is replaced during a run.
        let mut command = std::process::Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "proofcast").args([
            "--log-level",
            "error",
            "lab",
            "node",
        ]);
        command
    };
    block_on(async {
        tokio::select! {
            () = listen_for_shutdown()? => anyhow::bail!("interrupted"),
            report = net::run_scenario(plan, create_command) => report,
        }
    })
}

fn load_placement(
    config: Option<&Path>,
    group_name: Option<&str>,
    link: &StreamLink,
) -> anyhow::Result<(Placement, Option<GroupChoice>)> {
    let Some(config) = config.map(ConfigFile::load).transpose()? else {
        return Ok((Placement::UNKNOWN, None));
    };
    Ok((
        Placement::load(&config, link.stream)?,
        GroupChoice::load(&config, group_name)?,
    ))
}

fn select_thread_count(argument: Option<NonZeroUsize>) -> std::io::Result<usize> {
    argument
        .map_or_else(std::thread::available_parallelism, Ok)
        .map(NonZeroUsize::get)
}

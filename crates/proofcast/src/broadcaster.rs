//! The commands that the viewer-only build leaves out.

use crate::stream_arguments::StreamArguments;
use crate::{bans, certify, demo, gateway, init, lab, link, matches, report, revoke, splitter};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole broadcast on this machine, with attackers and a failover
    Demo(demo::Arguments),
    /// Create the keys, the config and the link of a new broadcaster
    Init(init::Arguments),
    /// Print the link of a stream, with addresses of every group in the config
    Link(StreamArguments),
    /// Broadcast a feed, as the active splitter or a standby
    Splitter(splitter::Arguments),
    /// Connect browsers to the splitters of a stream
    Gateway(gateway::Arguments),
    /// End the match, or start the next one
    #[command(subcommand)]
    Match(matches::Command),
    /// Print a match's audience, quality, offload, failovers and expulsions as JSON
    Report(report::Arguments),
    /// List the bans, or export the proof of one
    Bans(bans::Arguments),
    /// Certify a splitter key with the root key
    CertifySplitter(certify::SplitterArguments),
    /// Issue the credential of a hidden monitor with the root key
    IssueMonitor(certify::MonitorArguments),
    /// Sign the revocation of a splitter or monitor key with the root key
    Revoke(revoke::RevokeArguments),
    /// Put a revocation in force on every splitter that uses the store
    PublishRevocation(revoke::PublishArguments),
    /// Rehearse attacks and faults
    #[command(subcommand)]
    Lab(lab::Command),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => demo::run_command(arguments),
        Command::Init(arguments) => init::run_command(arguments),
        Command::Link(arguments) => link::run_command(arguments),
        Command::Splitter(arguments) => splitter::run_command(arguments),
        Command::Gateway(arguments) => gateway::run_command(arguments),
        Command::Match(command) => matches::run_command(command),
        Command::Report(arguments) => report::run_command(arguments),
        Command::Bans(arguments) => bans::run_command(arguments),
        Command::CertifySplitter(arguments) => certify::certify_splitter(arguments),
        Command::IssueMonitor(arguments) => certify::issue_monitor(arguments),
        Command::Revoke(arguments) => revoke::revoke_key(arguments),
        Command::PublishRevocation(arguments) => revoke::publish_revocation(arguments),
        Command::Lab(command) => lab::run_command(command),
    }
}

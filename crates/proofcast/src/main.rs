//! Live video relay that proves forgers guilty and expels them.

// Unlike the standard macro, this ignores a closed pipe, so a command completes and keeps its exit status.
#[macro_use(println)]
extern crate anstream;

mod arguments;
mod logging;
mod runtime;
mod ticket_file;
mod verify_proof;
mod watch;

#[cfg(feature = "full")]
mod bans;
#[cfg(feature = "full")]
mod broadcaster;
#[cfg(feature = "full")]
mod certify;
#[cfg(feature = "full")]
mod demo;
#[cfg(feature = "full")]
mod gateway;
#[cfg(feature = "full")]
mod init;
#[cfg(feature = "full")]
mod lab;
#[cfg(feature = "full")]
mod lab_attack;
#[cfg(feature = "full")]
mod lab_faults;
#[cfg(all(feature = "full", target_os = "linux"))]
mod lab_net;
#[cfg(feature = "full")]
mod lab_run;
#[cfg(feature = "full")]
mod lab_search;
#[cfg(feature = "full")]
mod link;
#[cfg(feature = "full")]
mod matches;
#[cfg(feature = "full")]
mod rendition_arguments;
#[cfg(feature = "full")]
mod report;
#[cfg(feature = "full")]
mod revoke;
#[cfg(feature = "full")]
mod splitter;
#[cfg(feature = "full")]
mod stream_arguments;

use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;

#[derive(Parser)]
#[command(version, about)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// The least severe level to log on stderr: off, error, warn, info or debug
    #[arg(
        long,
        global = true,
        value_name = "LEVEL",
        env = "PROOFCAST_LOG",
        default_value = "info",
        display_order = 100
    )]
    log_level: LevelFilter,
    /// For child processes that must not outlive their parent
    #[arg(long, global = true, hide = true)]
    exit_on_stdin_close: bool,
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one value")]
enum Command {
    /// Watch a stream and relay it to other viewers
    Watch(watch::Arguments),
    /// Check a proof offline, from the stream link alone
    VerifyProof(verify_proof::Arguments),
    #[cfg(feature = "full")]
    #[command(flatten)]
    Broadcaster(broadcaster::Command),
}

impl Command {
    /// Returns whether the command carries live video, which must not wait for the log.
    fn is_service(&self) -> bool {
        match self {
            Self::Watch(_) => true,
            Self::VerifyProof(_) => false,
            #[cfg(feature = "full")]
            Self::Broadcaster(command) => matches!(
                command,
                broadcaster::Command::Splitter(_) | broadcaster::Command::Gateway(_)
            ),
        }
    }
}

fn main() -> ExitCode {
    let command_line =
        CommandLine::try_parse().unwrap_or_else(|error| arguments::redact_error(error).exit());
    logging::start_log(command_line.log_level, command_line.command.is_service());
    if command_line.exit_on_stdin_close {
        runtime::exit_on_stdin_close();
    }
    let result = match command_line.command {
        Command::Watch(arguments) => watch::run_command(arguments),
        Command::VerifyProof(arguments) => verify_proof::run_command(arguments),
        #[cfg(feature = "full")]
        Command::Broadcaster(command) => broadcaster::run_command(command),
    };
    logging::finish_log(
        result
            .as_ref()
            .err()
            .map(|error| format!("error: {error:#}")),
    );
    result.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

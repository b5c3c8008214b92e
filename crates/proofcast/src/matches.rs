//! `proofcast match`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use proofcast_node::records::{read_match_state, write_match_command};
use proofcast_node::report::has_final_figures;
use proofcast_splitter::{MatchState, decode_group_status};
use proofcast_store::Store;

use crate::stream_arguments::StreamArguments;

pub const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A running group publishes its record every second, and a failover takes at most 3 s.
pub const GROUP_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Exceeds two complete end sequences at the longest play deadline.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

/// A splitter writes its figures once a second.
const FINAL_FIGURES_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// End the match in all groups, and wait until its viewers have left
    End(StreamArguments),
    /// Start the next match under the same link
    Start(StreamArguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    let (Command::End(arguments) | Command::Start(arguments)) = &command;
    let store = &mut *arguments.load_config()?.open_existing_store()?;
    match command {
        Command::End(_) => end_match(store),
        Command::Start(_) => start_match(store),
    }
}

fn start_match(store: &mut dyn Store) -> anyhow::Result<()> {
    let state = read_match_state(store)?;
    if !state.has_ended {
        ensure_stream_exists(store).context("no match has ended, and the first needs no start")?;
        // After a restore of the store, the splitters may know that this match has ended.
        write_match_command(store, state)?;
        println!("match {} has already started", state.number.0);
        return Ok(());
    }
    let state = state.into_started();
    write_match_command(store, state)?;
    println!("match {} has started", state.number.0);
    Ok(())
}

fn end_match(store: &mut dyn Store) -> anyhow::Result<()> {
    ensure_stream_exists(store)?;
    let state = read_match_state(store)?.into_ended();
    write_match_command(store, state)?;
    println!("match {} has ended", state.number.0);
    wait_for_groups(store, state).context("the end is stored, but not every group has confirmed it")
}

/// Keeps a command with a misspelled stream name from reporting success.
fn ensure_stream_exists(store: &mut dyn Store) -> anyhow::Result<()> {
    ensure!(
        store.get_epoch_counter()? > 0 || !store.list_groups()?.is_empty(),
        "no splitter has served this stream from this store; check --config and --stream"
    );
    Ok(())
}

fn wait_for_groups(store: &mut dyn Store, state: MatchState) -> anyhow::Result<()> {
    let is_confirmation = |record: &[u8]| {
        decode_group_status(record).is_some_and(|status| {
            status.match_state > state || (status.match_state == state && status.viewer_count == 0)
        })
    };
    let started_at = Instant::now();
    // By name: the latest record, and when it was seen to change.
    let mut groups = BTreeMap::<String, (Vec<u8>, Instant)>::new();
    let mut is_acknowledged = false;
    loop {
        for group in store.list_groups()? {
            if let Some(status) = decode_group_status(&group.record) {
                is_acknowledged |= status.match_state == state;
                ensure!(
                    is_acknowledged || status.match_state < state,
                    "group {:?} is already in match {}; to end that one, repeat the command",
                    group.name,
                    status.match_state.number.0
                );
            }
            if (groups.get(&group.name)).is_none_or(|(record, _)| *record != group.record) {
                groups.insert(group.name, (group.record, Instant::now()));
            }
        }
        // A directory that was lost or damaged has no record until the groups publish again.
        if groups.is_empty() && started_at.elapsed() < GROUP_SILENCE_TIMEOUT {
            std::thread::sleep(POLL_INTERVAL);
            continue;
        }
        let Some((name, _)) = groups.iter().find(|(_, (record, changed_at))| {
            !is_confirmation(record) && changed_at.elapsed() < GROUP_SILENCE_TIMEOUT
        }) else {
            break;
        };
        ensure!(
            started_at.elapsed() < CONFIRMATION_TIMEOUT,
            "group {name:?} has not released its viewers within {CONFIRMATION_TIMEOUT:?}"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    let confirmed_at = Instant::now();
    for (name, (record, _)) in &groups {
        if is_confirmation(record) {
            // A group of an earlier release does not mark its last figures.
            while confirmed_at.elapsed() < FINAL_FIGURES_TIMEOUT
                && !has_final_figures(store, state.number, name)?
            {
                std::thread::sleep(POLL_INTERVAL);
            }
            println!("group {name:?}: all viewers have left");
        } else {
            println!("group {name:?}: not running, or cut off from the store");
        }
    }
    Ok(())
}

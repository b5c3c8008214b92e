//! A forger that one edge group has banned tries the groups that have missed the ban.

use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::wait_until;

use crate::edges::write_link;
use crate::harness::{Harness, send_signal};

const CORE_INDICES: [usize; 2] = [0, 1];
const EDGE_INDICES: [usize; 2] = [2, 3];
const FORGER: &str = "--identity forger.key";

/// Promise 2.
const MAX_EXPULSION_LATENCY: Duration = Duration::from_secs(5);

/// Exceeds the time after which a node stops waiting for another.
const REJOIN_DURATION: Duration = Duration::from_secs(7);

#[test]
fn paused_edge_admits_no_forger_while_the_core_is_paused_too() -> Result<()> {
    let mut harness = start_site()?;
    harness.signal_splitter(3, Signal::SIGSTOP)?;
    ban_forger(&mut harness, 2)?;
    signal_core(&mut harness, Signal::SIGSTOP)?;
    harness.signal_splitter(3, Signal::SIGCONT)?;
    assert_never_admitted(&mut harness, 3, |harness| {
        signal_core(harness, Signal::SIGCONT)
    })
}

#[test]
fn edge_that_starts_without_the_core_admits_no_forger() -> Result<()> {
    let mut harness = start_site()?;
    harness.splitters[3].process = None;
    ban_forger(&mut harness, 2)?;
    for index in CORE_INDICES {
        harness.splitters[index].process = None;
    }
    harness.spawn_splitter(3)?;
    assert_never_admitted(&mut harness, 3, start_core)
}

#[test]
fn ban_outlasts_a_store_outage_a_crash_of_every_node_and_the_edges_spools() -> Result<()> {
    let mut harness = start_site()?;
    harness.splitters[3].process = None;
    let lock = harness.lock_store()?;
    ban_forger(&mut harness, 2)?;
    harness.splitters[2].wait_for_status("the ban is confirmed", |status| {
        status.group.pending_ban_count == 0
    })?;
    harness.viewers.clear();
    (0..3).for_each(|index| harness.splitters[index].process = None);
    drop(lock);
    std::fs::remove_dir_all(harness.get_path("spool/edge"))?;

    [0, 3]
        .into_iter()
        .try_for_each(|index| harness.spawn_splitter(index))?;
    assert_never_admitted(&mut harness, 3, |harness| harness.spawn_splitter(1))?;
    wait_until("the store has the ban", || {
        harness.list_bans().is_ok_and(|bans| bans.len() == 1)
    })
}

#[test]
fn earlier_session_ends_when_its_paused_edge_resumes() -> Result<()> {
    assert_earlier_session_ends(Signal::SIGCONT)
}

#[test]
fn earlier_session_is_not_hosted_when_its_edge_is_lost() -> Result<()> {
    assert_earlier_session_ends(Signal::SIGKILL)
}

/// The forger's identity has a session and a move token at one edge, which is paused with it during the ban
/// and then gets `signal`.
fn assert_earlier_session_ends(signal: Signal) -> Result<()> {
    let mut harness = start_site()?;
    harness.start_viewer(FORGER)?;
    harness.assert_identical_output(3)?;
    let mut viewer = harness.viewers.remove(0);
    let is_first = harness.splitters[2].get_status()?.viewer_count == 1;
    let (own_index, other_index) = if is_first { (2, 3) } else { (3, 2) };
    send_signal(&viewer.process, Signal::SIGSTOP)?;
    harness.signal_splitter(own_index, Signal::SIGSTOP)?;
    ban_forger(&mut harness, other_index)?;

    harness.signal_splitter(own_index, signal)?;
    send_signal(&viewer.process, Signal::SIGCONT)?;
    let resumed_at = Instant::now();
    assert_eq!(viewer.process.wait_for_exit()?, Some(1));
    let (latency, log) = (resumed_at.elapsed(), viewer.process.read_log());
    assert!(latency <= MAX_EXPULSION_LATENCY, "{latency:?}");
    assert!(
        log.contains("banned") && log.matches("joined at").count() == 1,
        "{log}"
    );
    Ok(())
}

/// Returns a drained core group and two edge groups of one process each.
fn start_site() -> Result<Harness> {
    let mut harness = Harness::new(CORE_INDICES.len())?;
    ["east", "west"]
        .into_iter()
        .try_for_each(|name| harness.add_edge_group(name, 1))?;
    (0..4).try_for_each(|index| harness.start_splitter(index))?;
    harness.splitters[0].drain_group()?;
    write_link(&harness, &EDGE_INDICES)?;
    Ok(harness)
}

fn start_core(harness: &mut Harness) -> Result<()> {
    CORE_INDICES
        .into_iter()
        .try_for_each(|index| harness.spawn_splitter(index))
}

fn signal_core(harness: &mut Harness, signal: Signal) -> Result<()> {
    CORE_INDICES
        .into_iter()
        .try_for_each(|index| harness.signal_splitter(index, signal))
}

/// Returns once the edge at `index` has told the forger of its ban.
fn ban_forger(harness: &mut Harness, index: usize) -> Result<()> {
    write_link(harness, &[index])?;
    harness.start_viewer("")?;
    harness.wait_for_playback(0)?;
    let forger =
        harness.spawn_command(&format!("lab attack stream.link {FORGER} --behavior forge"))?;
    forger.wait_for_log("banned")
}

/// The forger tries the edge at `index` for [`REJOIN_DURATION`], and goes on after `restore_site`.
fn assert_never_admitted(
    harness: &mut Harness,
    index: usize,
    restore_site: impl FnOnce(&mut Harness) -> Result<()>,
) -> Result<()> {
    write_link(harness, &[index])?;
    let mut forger =
        harness.spawn_command(&format!("watch stream.link --http 127.0.0.1:0 {FORGER}"))?;
    std::thread::sleep(REJOIN_DURATION);
    restore_site(harness)?;
    let (exit_code, log) = (forger.wait_for_exit(), forger.read_log());
    assert!(
        log.contains("banned") && !log.contains("joined at"),
        "{log}"
    );
    assert_eq!(exit_code?, Some(1));
    Ok(())
}

//! A splitter crashes and loses its disk between a report and its commit, so only the reporters or a
//! stopped standby's spool still hold the proof. The `forgery` tests crash it after the commit.

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{LocalAttacker, wait_until};

use crate::harness::{Harness, TEAM_SIZE, edit_config, send_signal};

#[test]
fn ban_survives_a_crash_before_the_report_is_read() -> Result<()> {
    assert_ban_survives_crash(|harness| {
        // The forger joins during a stall, so its teammates know it before it has a chunk to forge.
        send_signal(&harness.encoder, Signal::SIGSTOP)?;
        harness.splitters[0].wait_for_status("no start point is left", |status| {
            status.feed_idle_ms > Some(3_000)
        })?;
        let forger = harness.start_attacker("forge")?;
        wait_until("every viewer reaches the forger", || {
            harness.viewers.iter().all(|viewer| {
                viewer
                    .get_status()
                    .is_ok_and(|status| status.reachable_peer_count == harness.viewers.len())
            })
        })?;
        send_signal(&forger.process, Signal::SIGSTOP)?;
        send_signal(&harness.encoder, Signal::SIGCONT)?;
        let splitter = &harness.splitters[0];
        splitter.wait_for_status("the feed runs", |status| status.feed_idle_ms < Some(1_000))?;
        let block_count = splitter.get_status()?.group.counters.sealed_block_count;
        splitter.wait_for_status("the forger has blocks to forge", |status| {
            status.group.counters.sealed_block_count >= block_count + 5
        })?;
        harness.signal_splitter(0, Signal::SIGSTOP)?;
        send_signal(&forger.process, Signal::SIGCONT)?;
        wait_until("a viewer has rejected a forgery", || {
            harness.viewers.iter().any(|viewer| {
                viewer
                    .get_status()
                    .is_ok_and(|status| status.counters.forged_chunk_count > 0)
            })
        })?;
        assert!(
            !harness
                .get_splitter_process(0)
                .read_log()
                .contains("banned peer")
        );
        Ok(forger)
    })
}

#[test]
fn ban_survives_a_crash_after_the_proof_is_checked() -> Result<()> {
    assert_ban_survives_crash(|harness| {
        let forger = harness.start_attacker("forge")?;
        harness
            .get_splitter_process(0)
            .wait_for_log("banned peer")?;
        Ok(forger)
    })
}

#[test]
fn ban_survives_a_crash_after_the_expulsion() -> Result<()> {
    assert_ban_survives_crash(|harness| Ok(harness.expel_forgers(1, "")?.remove(0)))
}

#[test]
fn empty_host_admits_nobody_until_the_host_that_spooled_a_ban_returns() -> Result<()> {
    let mut harness = Harness::new(2)?;
    edit_config(
        &harness,
        "# catch_up_timeout_s = 5",
        "catch_up_timeout_s = 600",
    )?;
    harness.start_nodes(2)?;
    let lock = harness.lock_store()?;
    let forger = harness.expel_forgers(1, "")?.remove(0);
    harness.viewers.clear();
    (0..2).for_each(|index| harness.splitters[index].process = None);
    let [spool, other_spool] = ["spool", "other-spool"].map(|name| harness.get_path(name));
    std::fs::rename(&spool, &other_spool)?;
    drop(lock);
    assert_eq!(harness.list_bans()?, []);

    harness.start_splitter(0)?;
    let returning_forger = harness.spawn_command(&format!(
        "watch stream.link --http 127.0.0.1:0 --identity {}",
        forger.identity_file_name
    ))?;
    harness.splitters[0].wait_for_status("the forger has tried to join", |status| {
        status.is_catching_up && status.group.counters.refusal_count > 0
    })?;
    std::fs::remove_dir_all(&spool)?;
    std::fs::rename(&other_spool, &spool)?;
    harness.start_splitter(1)?;
    returning_forger.wait_for_log("banned")?;
    assert!(!returning_forger.read_log().contains("joined at"));
    harness.start_viewer("")?;
    harness.wait_for_playback(0)
}

#[test]
fn spool_of_a_single_core_node_keeps_a_ban_without_the_store_and_the_reporters() -> Result<()> {
    let mut harness = Harness::start(1)?;
    let lock = harness.lock_store()?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.viewers.clear();
    harness.splitters[0].process = None;
    drop(lock);
    assert_eq!(harness.list_bans()?, []);
    harness.start_splitter(0)?;
    harness.assert_banned(&forgers)
}

/// Blocks all commits while `run_until_crash` runs, then kills the splitter and the forger. The second
/// core node is down until then, so no ban is confirmed.
fn assert_ban_survives_crash(
    run_until_crash: impl FnOnce(&mut Harness) -> Result<LocalAttacker>,
) -> Result<()> {
    let mut harness = Harness::new(2)?;
    edit_config(
        &harness,
        "# catch_up_timeout_s = 5",
        "catch_up_timeout_s = 0",
    )?;
    harness.start_splitter(0)?;
    (0..TEAM_SIZE).try_for_each(|_| harness.start_viewer(""))?;
    harness.assert_identical_output(2)?;
    let lock = harness.lock_store()?;
    let mut forger = run_until_crash(&mut harness)?;
    harness.splitters[0].process = None;
    forger.process.child.kill()?;
    std::fs::remove_dir_all(harness.get_path("spool"))?;
    drop(lock);
    assert_eq!(harness.list_bans()?, []);

    (0..2).try_for_each(|index| harness.start_splitter(index))?;
    harness.assert_banned(&[forger])?;
    harness.wait_for_playback(0)
}

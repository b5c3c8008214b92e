//! A splitter with no standby crashes between a report and its commit, so only the reporters
//! still hold the proof. The `forgery` tests crash it after the commit.

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{LocalAttacker, wait_until};

use crate::harness::{Harness, send_signal};

#[test]
fn ban_survives_a_crash_before_the_report_is_read() -> Result<()> {
    assert_ban_survives_crash(|harness| {
        // Paused viewers cannot report the forger before the splitter is paused.
        signal_viewers(harness, Signal::SIGSTOP)?;
        let forger = harness.start_attacker("forge")?;
        forger.process.wait_for_log("joined")?;
        let splitter = &harness.splitters[0];
        // Its relays are paused, so the forger gets chunks only once the splitter feeds it.
        splitter.wait_for_status("the forger is fed directly", |status| {
            status.teams[0].direct_count == 1
        })?;
        let block_count = splitter.get_status()?.group.counters.sealed_block_count;
        splitter.wait_for_status("the forger has blocks to forge", |status| {
            status.group.counters.sealed_block_count >= block_count + 5
        })?;
        harness.signal_splitter(0, Signal::SIGSTOP)?;
        signal_viewers(harness, Signal::SIGCONT)?;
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

/// Blocks all commits while `run_until_crash` runs, then kills the splitter and the forger.
fn assert_ban_survives_crash(
    run_until_crash: impl FnOnce(&mut Harness) -> Result<LocalAttacker>,
) -> Result<()> {
    let mut harness = Harness::start(1)?;
    let lock = harness.lock_store()?;
    let mut forger = run_until_crash(&mut harness)?;
    harness.splitters[0].process = None;
    forger.process.child.kill()?;
    drop(lock);
    assert_eq!(harness.list_bans()?, []);

    harness.start_splitter(0)?;
    harness.assert_banned(&[forger])?;
    harness.wait_for_playback(0)
}

fn signal_viewers(harness: &Harness, signal: Signal) -> Result<()> {
    harness
        .viewers
        .iter()
        .try_for_each(|viewer| send_signal(&viewer.process, signal))
}

//! Forgers are expelled with a proof, and nobody else is.

use anyhow::Result;

use crate::harness::{Harness, TEAM_SIZE};

#[test]
fn forgers_are_expelled_with_proofs_and_stay_banned_after_a_crash() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(24)?;
    let forgers = harness.expel_forgers(6, "")?;
    harness.assert_identical_output(2)?;
    harness.assert_banned(&forgers)?;
    assert_eq!(harness.list_bans()?.len(), forgers.len());

    let old_epoch = harness.splitters[0].get_status()?.epoch;
    harness.start_splitter(0)?;
    harness.assert_banned(&forgers)?;
    harness.wait_for_playback(1)?;
    for viewer in &harness.viewers {
        // A chunk number starts with its epoch.
        assert!(viewer.get_status()?.epoch > Some(old_epoch));
        assert_eq!(viewer.get_output_check().foreign_packet_count, 0);
    }
    Ok(())
}

#[test]
fn false_accusations_and_withholding_expel_nobody_and_lose_nothing() -> Result<()> {
    let mut harness = Harness::start(1)?;
    let _attackers = [
        harness.start_attacker("accuse")?,
        harness.start_attacker("withhold")?,
    ];
    harness.splitters[0].wait_for_status("accusations are rejected", |status| {
        status.group.counters.rejected_report_count >= 5
    })?;
    harness.assert_identical_output(3)?;
    assert_eq!(harness.list_bans()?, []);
    assert_eq!(
        harness.splitters[0].get_status()?.viewer_count,
        TEAM_SIZE + 2
    );
    Ok(())
}

#[test]
fn monitor_alone_gets_a_forger_expelled() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.run_command(
        "issue-monitor --root-key root.key --identity monitor.key --output monitor.cert",
    )?;
    harness.start_splitter(0)?;
    harness.start_viewer("--identity monitor.key --monitor-credential monitor.cert")?;
    harness.splitters[0].wait_for_status("the monitor has joined", |status| {
        status.teams.iter().any(|team| team.monitor_count == 1)
    })?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(1)
}

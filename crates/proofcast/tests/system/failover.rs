//! Splitter faults, none of which may change a viewer's output.

use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_splitter::SplitterRole;

use crate::harness::{Harness, TEAM_SIZE, create_broadcast, edit_config, send_signal};
use crate::proxy::Proxy;

#[test]
fn first_process_to_start_is_active_as_soon_as_it_is_healthy() -> Result<()> {
    let mut broadcast = create_broadcast(2)?;
    for (index, expected) in [(1, SplitterRole::Active), (0, SplitterRole::Standby)] {
        broadcast.start_splitter(index)?;
        assert_eq!(broadcast.splitters[index].get_status()?.role, expected);
    }
    Ok(())
}

#[test]
fn two_crashes_in_a_row_lose_no_byte_and_no_ban() -> Result<()> {
    let mut harness = Harness::start(3)?;
    let forgers = harness.expel_forgers(2, "")?;
    for index in 0..2 {
        let old_epoch = harness.splitters[index].get_status()?.epoch;
        harness.signal_splitter(index, Signal::SIGKILL)?;
        harness.assert_takeover(index + 1)?;
        harness.splitters[index + 1]
            .wait_for_status("a later epoch", |status| status.epoch > old_epoch)?;
        harness.assert_identical_output(0)?;
    }
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(2)
}

#[test]
fn paused_splitter_wakes_as_a_standby_and_can_take_over_again() -> Result<()> {
    let mut harness = Harness::start(2)?;
    harness.signal_splitter(0, Signal::SIGSTOP)?;
    harness.assert_takeover(1)?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_identical_output(1)?;
    harness.signal_splitter(0, Signal::SIGCONT)?;
    harness.splitters[1].wait_for_standbys(1)?;
    harness.assert_identical_output(3)?;
    assert_eq!(
        harness.splitters[0].get_status()?.role,
        SplitterRole::Standby
    );
    harness.signal_splitter(1, Signal::SIGKILL)?;
    harness.assert_takeover(0)?;
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(2)
}

#[test]
fn rolling_restart_with_sigterm_loses_no_byte() -> Result<()> {
    let mut harness = Harness::start(2)?;
    for (index, successor_index) in [(0, 1), (1, 0)] {
        harness.signal_splitter(index, Signal::SIGTERM)?;
        harness.assert_takeover(successor_index)?;
        assert_eq!(
            harness.get_splitter_process(index).wait_for_exit()?,
            Some(0)
        );
        harness.start_splitter(index)?;
        harness.splitters[successor_index].wait_for_standbys(1)?;
        harness.assert_identical_output(2)?;
    }
    Ok(())
}

#[test]
fn one_way_partition_between_splitters_causes_no_takeover_and_heals() -> Result<()> {
    let mut harness = Harness::new(2)?;
    let standby_address = harness.splitters[1].listen_address;
    let proxy = Proxy::start(standby_address)?;
    edit_config(
        &harness,
        "[private_addresses]",
        &format!(
            "[private_addresses]\n'{standby_address}' = '{}'",
            proxy.address
        ),
    )?;
    harness.start_nodes(TEAM_SIZE)?;

    proxy.set_partitioned(true);
    harness.start_viewer("")?;
    harness.assert_identical_output(3)?;
    let status = harness.splitters[1].get_status()?;
    assert_eq!(
        (status.group.counters.takeover_count, status.viewer_count),
        (0, TEAM_SIZE)
    );

    proxy.set_partitioned(false);
    harness.splitters[1].wait_for_status("the standby has caught up", |status| {
        status.viewer_count == TEAM_SIZE + 1
    })?;
    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_takeover(1)?;
    harness.assert_identical_output(2)
}

#[test]
fn splitter_whose_feed_dies_seals_the_feed_of_its_standby() -> Result<()> {
    let mut harness = Harness::start(2)?;
    harness
        .feed
        .remove_destination(harness.splitters[0].input_address);
    let removed_at = Instant::now();
    harness.assert_identical_output(1)?;
    assert!(removed_at.elapsed() <= Duration::from_secs(3));
    harness.assert_identical_output(2)?;
    let status = harness.splitters[0].get_status()?;
    assert_eq!(status.role, SplitterRole::Active);
    assert!(status.group.counters.repaired_feed_byte_count > 1_000_000);
    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_takeover(1)?;
    harness.assert_identical_output(1)
}

#[test]
fn stall_of_all_feeds_causes_no_takeover() -> Result<()> {
    let harness = Harness::start(2)?;
    send_signal(&harness.encoder, Signal::SIGSTOP)?;
    harness.splitters[0].wait_for_status("the feed has stalled", |status| {
        status.feed_idle_ms > Some(2_500)
    })?;
    send_signal(&harness.encoder, Signal::SIGCONT)?;
    harness.assert_identical_output(5)?;
    assert_eq!(
        harness.splitters[1]
            .get_status()?
            .group
            .counters
            .takeover_count,
        0
    );
    Ok(())
}

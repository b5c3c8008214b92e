//! Several active splitters behind one stream link.

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::LocalSplitter;

use crate::harness::{Harness, TEAM_SIZE, edit_config};

#[test]
fn group_added_during_a_match_shares_bans_and_takes_the_viewers_of_a_drained_one() -> Result<()> {
    let mut harness = Harness::start(1)?;
    harness.splitters.push(LocalSplitter::new()?);
    edit_config(
        &harness,
        "\n[groups]",
        &format!(
            "\n[groups]\nadded = ['{}']",
            harness.splitters[1].listen_address
        ),
    )?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.start_splitter(1)?;
    harness.splitters[1].wait_until_active()?;
    for splitter in &harness.splitters {
        splitter.wait_for_status("each group sees the other", |status| {
            status.other_groups.len() == 1
        })?;
    }

    let request = ureq::post(format!(
        "http://{}/api/drain",
        harness.splitters[0].admin_address
    ));
    request.config().proxy(None).build().send_empty()?;
    harness.splitters[0]
        .wait_for_status("the group is empty", |status| status.viewer_count == 0)?;
    harness.signal_splitter(0, Signal::SIGSTOP)?;
    harness.assert_identical_output(3)?;
    assert_eq!(harness.splitters[1].get_status()?.viewer_count, TEAM_SIZE);

    let link_path = harness.get_path("stream.link");
    let [old_address, new_address] =
        [0, 1].map(|index| harness.splitters[index].listen_address.to_string());
    std::fs::write(
        &link_path,
        std::fs::read_to_string(&link_path)?.replace(&old_address, &new_address),
    )?;
    harness.assert_banned(&forgers)?;
    harness.signal_splitter(0, Signal::SIGCONT)?;
    harness.expel_forgers(1, "")?;
    harness.splitters[0].wait_for_status("the other group has the new ban", |status| {
        status.group.ban_count == 2
    })
}

#[test]
fn group_added_during_a_match_exchanges_bans_in_both_directions_without_the_store() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(2)?;
    harness.splitters.push(LocalSplitter::new()?);
    let new_address = harness.splitters[1].listen_address;
    edit_config(
        &harness,
        "\n[groups]",
        &format!("\n[groups]\nadded = ['{new_address}']"),
    )?;
    harness.start_splitter(1)?;
    harness.splitters[1].wait_for_status("the added group is ready", |status| status.is_ready)?;
    // The drains put each forger in the group that has the viewers.
    harness.splitters[1].drain_group()?;
    let _lock = harness.lock_store()?;
    harness.expel_forgers(1, "")?;
    harness.splitters[1].wait_for_status("the added group has the ban", |status| {
        status.group.ban_count == 1
    })?;

    harness.splitters[1].undrain_group()?;
    harness.splitters[0].drain_group()?;
    harness.wait_for_playback(1)?;
    harness.expel_forgers(1, "")?;
    harness
        .get_splitter_process(1)
        .wait_for_log("banned peer")?;
    harness.splitters[0].wait_for_status("the first group has both bans", |status| {
        status.group.ban_count == 2
    })
}

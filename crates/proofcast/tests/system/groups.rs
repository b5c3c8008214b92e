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

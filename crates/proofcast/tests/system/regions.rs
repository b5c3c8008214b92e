//! Regions, and the group that an edge's certificate names.

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::harness::{Harness, TEAM_SIZE, edit_config};

#[test]
fn viewers_stay_in_a_team_of_their_region_when_its_group_is_lost() -> Result<()> {
    let mut harness = Harness::new(1)?;
    for name in ["near", "far"] {
        harness.add_edge_group(name, 1)?;
    }
    let regions = "[regions.home]\ngroups = ['near']\nnetworks = ['127.0.0.0/24']\n\
        [regions.abroad]\ngroups = ['far']\nnetworks = ['127.0.0.0/8', '::/0']\n[limits]";
    edit_config(&harness, "[limits]", regions)?;
    (0..3).try_for_each(|index| harness.start_splitter(index))?;
    harness.splitters[0].wait_for_status("both edges have the stream", |status| {
        let groups = status.other_groups.iter();
        groups
            .filter(|group| group.stream_idle_ms.is_some())
            .count()
            == 2
    })?;
    (0..TEAM_SIZE).try_for_each(|_| harness.start_viewer(""))?;
    harness.assert_identical_output(3)?;
    let (home, status) = ("home".parse().ok(), harness.splitters[1].get_status()?);
    assert_eq!((status.region, status.viewer_count), (home, TEAM_SIZE));

    harness.signal_splitter(1, Signal::SIGKILL)?;
    harness.splitters[2].wait_for_status("the other region hosts the team", |status| {
        (status.teams.iter()).any(|team| (team.region, team.viewer_count) == (home, TEAM_SIZE))
    })?;
    harness.start_viewer("")?;
    harness.assert_identical_output(2)?;
    for viewer in &harness.viewers {
        assert_eq!(viewer.get_status()?.region.as_deref(), Some("home"));
    }
    let status = harness.splitters[0].get_status()?;
    assert_eq!((status.region, status.viewer_count), (None, 0));
    Ok(())
}

#[test]
fn edge_key_for_one_group_starts_only_in_that_group() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.run_command(
        "certify-splitter --edge --group east --root-key root.key --key edge.key --output edge.cert",
    )?;
    for name in ["east", "west"] {
        harness.add_edge_group(name, 1)?;
    }
    (0..2).try_for_each(|index| harness.start_splitter(index))?;
    harness.spawn_splitter(2)?;
    let process = harness.get_splitter_process(2);
    assert_eq!(process.wait_for_exit()?, Some(1));
    assert!(
        process
            .read_log()
            .contains("for another group than \"west\"")
    );
    Ok(())
}

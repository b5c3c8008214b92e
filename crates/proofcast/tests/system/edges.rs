//! Edge nodes: processes without a feed, a store or a key that can sign media.

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::harness::{Harness, TEAM_SIZE, assert_failure, create_broadcast, edit_config};

/// Makes new viewers dial only the splitters at `indices`.
pub fn write_link(harness: &Harness, indices: &[usize]) -> Result<()> {
    let path = harness.get_path("stream.link");
    let mut link: proofcast_proto::StreamLink = std::fs::read_to_string(&path)?.parse()?;
    link.splitters = (indices.iter())
        .map(|index| harness.splitters[*index].listen_address.to_string())
        .collect();
    Ok(std::fs::write(path, link.to_string())?)
}

#[test]
fn edge_group_plays_through_the_loss_of_the_sealer_and_of_its_active_splitter() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.add_edge_group("edge", 2)?;
    (0..4).try_for_each(|index| harness.start_splitter(index))?;
    harness.splitters[0].drain_group()?;
    write_link(&harness, &[2, 3])?;
    (0..TEAM_SIZE).try_for_each(|_| harness.start_viewer(""))?;
    harness.assert_identical_output(2)?;
    let statuses = [0, 1, 2, 3].map(|index| harness.splitters[index].get_status().unwrap());
    assert_eq!(
        statuses.each_ref().map(|status| status.is_sealer),
        [true, false, false, false]
    );
    assert_eq!(statuses[2].viewer_count, TEAM_SIZE);
    let forgers = harness.expel_forgers(1, "")?;

    for index in [0, 2] {
        harness.signal_splitter(index, Signal::SIGKILL)?;
        harness.assert_identical_output(3)?;
    }
    assert!(harness.splitters[1].get_status()?.is_sealer);
    harness.assert_banned(&forgers)
}

#[test]
fn edge_is_added_and_removed_during_a_match_with_no_restart_and_no_new_link() -> Result<()> {
    let mut harness = Harness::start(1)?;
    harness.add_edge_group("first", 1)?;
    harness.start_splitter(1)?;
    harness.splitters[0].wait_for_status("the core knows the edge", |status| {
        status.other_groups.len() == 1
    })?;
    harness.splitters[0].drain_group()?;
    harness.assert_identical_output(2)?;
    assert_eq!(harness.splitters[1].get_status()?.viewer_count, TEAM_SIZE);

    harness.add_edge_group("second", 1)?;
    harness.start_splitter(2)?;
    harness.splitters[1].wait_for_status("the edges know each other", |status| {
        status.other_groups.len() == 2
    })?;
    harness.signal_splitter(1, Signal::SIGTERM)?;
    assert_eq!(harness.get_splitter_process(1).wait_for_exit()?, Some(0));
    harness.start_viewer("")?;
    harness.assert_identical_output(3)?;
    assert_eq!(
        harness.splitters[2].get_status()?.viewer_count,
        TEAM_SIZE + 1
    );
    Ok(())
}

#[test]
fn edge_key_starts_no_core_node_and_holds_no_ticket_secret() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    broadcast.add_edge_group("edge", 1)?;
    edit_config(&broadcast, "\"splitter.key", "\"edge.key")?;
    edit_config(&broadcast, "\"splitter.cert", "\"edge.cert")?;
    let [core_command, edge_command] = [0, 1].map(|index| {
        let address = broadcast.splitters[index].listen_address;
        format!("splitter --config splitter.toml --listen {address}")
    });
    assert_failure(
        &mut broadcast,
        &format!("{core_command} --input udp://127.0.0.1:1"),
        "the certificate is for an edge, but group \"main\" is in core_groups",
    )?;
    let table = format!("[tickets]\nalgorithm = 'HS256'\nsecret = '{:032}'", 0);
    edit_config(&broadcast, "# [tickets]", &table)?;
    assert_failure(&mut broadcast, &edge_command, "must hold no HS256 secret")?;
    edit_config(
        &broadcast,
        "core_groups = [\"main\"]",
        "core_groups = [\"mian\"]",
    )?;
    assert_failure(
        &mut broadcast,
        &edge_command,
        "\"mian\" is in core_groups but not in [groups]",
    )
}

#[test]
fn core_node_refuses_the_link_of_an_edge_key_that_claims_to_be_a_core_node() -> Result<()> {
    let mut broadcast = create_broadcast(2)?;
    broadcast.add_edge_group("edge", 1)?;
    broadcast.start_splitter(0)?;
    // By its own config, the second process of `main` is an edge, and the other group the core.
    edit_config(
        &broadcast,
        "core_groups = [\"main\"]",
        "core_groups = [\"edge\"]",
    )?;
    broadcast.splitters[1].is_edge = true;
    broadcast.spawn_splitter(1)?;
    let core = broadcast.splitters[0].process.as_ref().unwrap();
    core.wait_for_log("has an edge's key, but group \"main\" is in core_groups")?;
    core.wait_for_log("it has an edge's key, but its group is in core_groups")?;
    assert_eq!(broadcast.splitters[0].get_status()?.group.standby_count, 0);
    Ok(())
}

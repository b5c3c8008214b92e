//! Expiry, rotation and revocation of keys.

use std::fs;

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::wait_until;

use crate::harness::{Harness, assert_failure, create_broadcast, edit_config};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

#[test]
fn revocation_during_play_loses_no_byte_and_no_ban() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.start_nodes(2)?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_banned(&forgers)?;
    harness.run_command("revoke splitter.cert --root-key root.key --output old.revocation")?;
    let publish = "publish-revocation old.revocation --config splitter.toml";
    assert_failure(&mut harness, publish, "still uses key")?;

    fs::copy(
        harness.get_path("splitter.toml"),
        harness.get_path("old.toml"),
    )?;
    harness.run_command(
        "certify-splitter --root-key root.key --key new.key --output new.cert --valid-for 50h",
    )?;
    edit_config(&harness, "\"splitter.", "\"new.")?;
    harness.signal_splitter(1, Signal::SIGTERM)?;
    harness.get_splitter_process(1).wait_for_exit()?;
    harness.start_splitter(1)?;
    harness
        .get_splitter_process(1)
        .wait_for_log("expires within 3 days")?;

    assert_failure(&mut harness, publish, "is in use by the splitters")?;
    assert_eq!(
        harness.run_command(&format!("{publish} --force"))?.trim(),
        forgers[0].peer_id.to_string()
    );
    harness.assert_takeover(1)?;
    assert_eq!(harness.get_splitter_process(0).wait_for_exit()?, Some(1));
    harness.start_viewer("")?;
    for viewer in &harness.viewers {
        viewer.process.wait_for_log("revoked key")?;
    }
    harness.assert_identical_output(2)?;
    harness.assert_banned(&forgers)?;
    let restart = format!(
        "splitter --config old.toml --stream other --listen {} --input udp://{}",
        harness.splitters[0].listen_address, harness.splitters[0].input_address
    );
    assert_failure(&mut harness, &restart, "revoked")
}

#[test]
fn key_that_another_stream_uses_is_revoked_only_after_its_splitter_has_stopped() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let key = broadcast
        .run_command("revoke splitter.cert --root-key root.key --output old.revocation")?;
    let address = broadcast.splitters[0].listen_address;
    let splitter = broadcast.spawn_command(&format!(
        "splitter --config splitter.toml --stream other --listen {address} --admin 127.0.0.1:0 --input udp://{}",
        broadcast.splitters[0].input_address
    ))?;
    splitter.wait_for_log(&format!("splitter key {}", key.trim()))?;
    wait_until("the group is in the directory", || {
        (broadcast.run_command("match start --config splitter.toml --stream other")).is_ok()
    })?;
    fs::remove_file(broadcast.get_path("splitter.cert"))?;
    let publish = "publish-revocation old.revocation --config splitter.toml";
    assert_failure(
        &mut broadcast,
        publish,
        &format!("in use by the splitters at {address}"),
    )?;
    drop(splitter);
    broadcast.run_command(publish).map(drop)
}

#[test]
fn revoked_monitor_is_removed_and_refused() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let key = broadcast.run_command(
        "issue-monitor --root-key root.key --identity monitor.key --output monitor.cert",
    )?;
    broadcast.start_splitter(0)?;
    let watch = "watch stream.link --http 127.0.0.1:0 --identity monitor.key --monitor-credential monitor.cert";
    let mut monitor = broadcast.spawn_command(watch)?;
    monitor.wait_for_log("joined")?;
    broadcast.run_command(&format!(
        "revoke {key} --root-key root.key --output monitor.revocation"
    ))?;
    broadcast.run_command("publish-revocation monitor.revocation --config splitter.toml")?;
    assert_eq!(monitor.wait_for_exit()?, Some(1));
    assert_failure(&mut broadcast, watch, "revoked")
}

#[test]
fn stored_certificate_is_expired_and_stored_revocation_needs_its_root_key() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let copy_fixture = |path: &str| {
        fs::copy(
            format!("{FIXTURES}/{path}"),
            broadcast.get_path(path.split_once('/').unwrap().1),
        )
    };
    fs::rename(
        broadcast.get_path("splitter.toml"),
        broadcast.get_path("other.toml"),
    )?;
    for path in [
        "version-1/splitter.toml",
        "version-1/splitter.key",
        "version-2/splitter.cert",
        "version-2/monitor.revocation",
    ] {
        copy_fixture(path)?;
    }
    let (address, input_address) = (
        broadcast.splitters[0].listen_address,
        broadcast.splitters[0].input_address,
    );
    edit_config(&broadcast, "127.0.0.1:17411", &address.to_string())?;
    let start =
        format!("splitter --config splitter.toml --listen {address} --input udp://{input_address}");
    assert_failure(&mut broadcast, &start, "certificate expired")?;
    broadcast.run_command("publish-revocation monitor.revocation --config splitter.toml")?;
    assert_failure(
        &mut broadcast,
        "publish-revocation monitor.revocation --config other.toml",
        "not signed",
    )
}

//! A broadcaster's season, from the keys, the config and the store that release 0.1.0 wrote.

use std::fs;

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{Process, wait_until};
use serde_json::{Value, json};

use crate::admission::{TICKET_SECRET, format_ticket_argument};
use crate::harness::{Harness, assert_failure, edit_config, send_signal};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

/// Splitters 0 and 1 serve the default stream, and splitter 2 the stream `cup` from another feed.
#[test]
fn season_runs_on_the_files_of_version_1() -> Result<()> {
    let mut harness = start_both_streams()?;
    let mut cup_viewer = join_stream(&mut harness, "cup.link", "cup-fan")?;
    let mut sleeping_viewer = join_stream(&mut harness, "stream.link", "laptop")?;
    ban_and_pardon_account(&mut harness)?;
    revoke_active_key(&mut harness)?;

    send_signal(&sleeping_viewer, Signal::SIGSTOP)?;
    end_match(&mut harness)?;
    let first_report = read_report(&harness, "")?;
    assert_eq!(summarize_report(&first_report), json!([1, true, 1, 1]));
    assert!(first_report["totals"]["peak_viewer_count"].as_u64() >= Some(2));

    start_next_match(&mut harness)?;
    let join_count = sleeping_viewer.read_log().matches("joined").count();
    send_signal(&sleeping_viewer, Signal::SIGCONT)?;
    assert_eq!(sleeping_viewer.wait_for_exit()?, Some(0));
    assert_eq!(
        sleeping_viewer.read_log().matches("joined").count(),
        join_count
    );

    assert_eq!(
        summarize_report(&read_report(&harness, "")?),
        json!([2, false, 0, 0])
    );
    assert_eq!(
        summarize_report(&read_report(&harness, "--match 1")?),
        summarize_report(&first_report)
    );
    let cup_report = read_report(&harness, "--stream cup")?;
    assert_eq!(summarize_report(&cup_report), json!([1, false, 0, 0]));
    assert!(cup_report["totals"]["viewer_second_count"].as_u64() > Some(0));
    assert_eq!(cup_viewer.child.try_wait()?, None);
    Ok(())
}

fn start_both_streams() -> Result<Harness> {
    let mut harness = Harness::new(3)?;
    let addresses = [0, 1, 2].map(|index| harness.splitters[index].listen_address.to_string());
    for entry in fs::read_dir(format!("{FIXTURES}/version-1"))? {
        let entry = entry?;
        let text = fs::read_to_string(entry.path())?.replace("127.0.0.1:17411", &addresses[0]);
        fs::write(harness.get_path("").join(entry.file_name()), text)?;
    }
    for name in ["store.sqlite", "store.sqlite.groups", "forger.key"] {
        fs::copy(
            format!("{FIXTURES}/version-1-store/{name}"),
            harness.get_path(name),
        )?;
    }
    let additions = format!(
        "\", '{}']\ncup = ['{}']\n[tickets]\nalgorithm = 'HS256'\nsecret = '{TICKET_SECRET}'",
        addresses[1], addresses[2]
    );
    edit_config(&harness, "\"]", &additions)?;
    harness.start_splitter(0)?;

    harness.run_command("certify-splitter --root-key root.key --key new.key --output new.cert")?;
    edit_config(&harness, "\"splitter.", "\"new.")?;
    harness.start_splitter(1)?;
    fs::write(harness.get_path("cup.ts"), proofcast_media::DEMO_CLIP)?;
    harness.spawn_splitter_with_input(2, "cup.ts?loop --stream cup")?;
    harness.splitters[2].wait_until_healthy()?;
    let cup_link = harness.run_command("link --config splitter.toml --stream cup")?;
    fs::write(harness.get_path("cup.link"), cup_link)?;
    for account in ["first", "second"] {
        harness.start_viewer(&format_ticket_argument(account, 3_600))?;
    }
    harness.assert_identical_output(1)?;
    Ok(harness)
}

fn ban_and_pardon_account(harness: &mut Harness) -> Result<()> {
    let ticket = format_ticket_argument("household", 3_600);
    let forger = harness.expel_forgers(1, &ticket)?.remove(0);
    harness.splitters[2].wait_for_status("the other stream has the ban", |status| {
        status.group.ban_count == 2
    })?;
    let watch = format!("watch cup.link --http 127.0.0.1:0 {ticket}");
    assert_failure(
        harness,
        &watch,
        &format!("account is banned because its peer {}", forger.peer_id),
    )?;

    harness.run_command("bans pardon household --config splitter.toml")?;
    // The splitter polls the store, so the first attempts may be refused.
    wait_until("the pardoned account joins", || {
        join_stream(harness, "cup.link", "household").is_ok()
    })?;
    for identity in ["forger.key", &forger.identity_file_name] {
        assert_failure(
            harness,
            &format!("{watch} --identity {identity}"),
            "identity is banned",
        )?;
    }
    Ok(())
}

fn revoke_active_key(harness: &mut Harness) -> Result<()> {
    harness.run_command("revoke splitter.cert --root-key root.key --output old.revocation")?;
    harness.run_command("publish-revocation old.revocation --config splitter.toml --force")?;
    harness.splitters[1].wait_until_active()?;
    assert_eq!(harness.get_splitter_process(0).wait_for_exit()?, Some(1));
    for viewer in &harness.viewers {
        viewer.process.wait_for_log("revoked key")?;
    }
    let peer_ids = std::collections::HashSet::<_>::from_iter(harness.list_bans()?);
    assert_eq!(peer_ids.len(), 2);
    for peer_id in peer_ids {
        harness.verify_ban(peer_id)?;
    }
    harness.assert_identical_output(2)
}

fn end_match(harness: &mut Harness) -> Result<()> {
    send_signal(&harness.encoder, Signal::SIGKILL)?;
    let output = harness.run_command("match end --config splitter.toml")?;
    assert_eq!(
        output,
        "match 1 has ended\ngroup \"main\": all viewers have left\n"
    );
    for mut viewer in std::mem::take(&mut harness.viewers) {
        assert_eq!(viewer.process.wait_for_exit()?, Some(0));
        wait_until("the player has the last packet", || {
            viewer.get_output_check().get_position() == harness.feed.count_packets()
        })?;
        assert!(viewer.get_output_check().is_identical());
    }
    Ok(())
}

fn start_next_match(harness: &mut Harness) -> Result<()> {
    harness.splitters[1].process = None;
    harness.start_splitter(0)?;
    harness.start_viewer(&format_ticket_argument("household", 3_600))?;
    harness.viewers[0]
        .process
        .wait_for_log("the next has not started")?;
    harness.restart_encoder()?;
    let output = harness.run_command("match start --config splitter.toml")?;
    assert_eq!(output, "match 2 has started\n");
    harness.assert_identical_output(2)
}

/// Fails if the viewer is refused as banned.
fn join_stream(harness: &mut Harness, link: &str, account: &str) -> Result<Process> {
    let ticket = format_ticket_argument(account, 3_600);
    let viewer = harness.spawn_command(&format!("watch {link} --http 127.0.0.1:0 {ticket}"))?;
    wait_until("the join is answered", || {
        let log = viewer.read_log();
        log.contains("joined") || log.contains("banned")
    })?;
    anyhow::ensure!(viewer.read_log().contains("joined"));
    Ok(viewer)
}

fn read_report(harness: &Harness, arguments: &str) -> Result<Value> {
    let json = harness.run_command(&format!("report --config splitter.toml {arguments}"))?;
    Ok(serde_json::from_str(&json)?)
}

fn summarize_report(report: &Value) -> Value {
    let totals = &report["totals"];
    json!([
        report["match_number"],
        report["has_ended"],
        totals["failover_count"],
        totals["expulsion_count"]
    ])
}

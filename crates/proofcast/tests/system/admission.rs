//! Who may join, and who cannot keep others from joining.

use std::io::Read;
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use jsonwebtoken::{EncodingKey, Header, get_current_timestamp};
use nix::sys::signal::Signal;
use proofcast_local::{LocalBroadcast, Process, wait_until};

use crate::harness::{Harness, create_broadcast, edit_config, send_signal};

pub const TICKET_SECRET: &str = "0123456789abcdef0123456789abcdef";

pub fn format_ticket_argument(account: &str, lifetime_seconds: i64) -> String {
    format!("--ticket {}", create_ticket(account, lifetime_seconds))
}

pub fn create_ticket(account: &str, lifetime_seconds: i64) -> String {
    let claims = serde_json::json!({"sub": account, "exp": get_current_timestamp().saturating_add_signed(lifetime_seconds)});
    let key = EncodingKey::from_secret(TICKET_SECRET.as_bytes());
    jsonwebtoken::encode(&Header::default(), &claims, &key).unwrap()
}

pub fn start_ticketed_stream() -> Result<Harness> {
    let mut harness = Harness::new(1)?;
    edit_config(
        &harness,
        "# [tickets]",
        &format!("[tickets]\nalgorithm = 'HS256'\nsecret = '{TICKET_SECRET}'"),
    )?;
    harness.start_splitter(0)?;
    harness.start_viewer(&format_ticket_argument("honest", 3_600))?;
    Ok(harness)
}

#[test]
fn ticket_is_required_and_a_ban_follows_its_account_to_a_new_key() -> Result<()> {
    let mut harness = start_ticketed_stream()?;
    let expired_ticket = format_ticket_argument("expired", -3_600);
    for (arguments, message, label) in [
        ("", "has none", "ticket_missing"),
        (
            "--ticket secret-text",
            "not a JSON Web Token",
            "ticket_malformed",
        ),
        (&expired_ticket, "has expired", "ticket_expired"),
    ] {
        harness.assert_refused(arguments, message)?;
        harness.assert_refused(arguments, message)?;
        let expected_line = format!("proofcast_refusals_by_reason_total{{reason=\"{label}\"}} 2");
        wait_until(&expected_line, || {
            harness.splitters[0]
                .fetch_metrics()
                .is_ok_and(|text| text.contains(&expected_line))
        })?;
        let log = harness.get_splitter_process(0).read_log();
        assert!(
            log.contains(label) && !log.contains("secret-text") && !log.contains("eyJ"),
            "{log}"
        );
    }
    harness.expel_forgers(1, &format_ticket_argument("forger", 3_600))?;
    harness.assert_refused(&format_ticket_argument("forger", 7_200), "banned")?;
    harness.assert_identical_output(1)
}

#[test]
fn pardon_readmits_the_account_through_a_store_wipe_until_it_forges_again() -> Result<()> {
    let mut harness = start_ticketed_stream()?;
    let ticket = format_ticket_argument("household", 3_600);
    let honest_device = format!("--identity honest.key {ticket}");
    harness.start_viewer(&honest_device)?;
    harness.wait_for_playback(0)?;
    let forgers = harness.expel_forgers(1, &ticket)?;
    let refusal = format!("account is banned because its peer {}", forgers[0].peer_id);
    harness.viewers.remove(1).process.wait_for_log(&refusal)?;
    harness.assert_refused(&honest_device, &refusal)?;
    harness.assert_banned(&forgers)?;
    harness.run_command("bans proof household --config splitter.toml --output account.proof")?;
    let verdict = harness.run_command("verify-proof account.proof --link stream.link")?;
    assert!(verdict.contains(&forgers[0].peer_id.to_string()));

    assert!(
        harness
            .run_command("bans pardon honest --config splitter.toml")
            .is_err()
    );
    harness.run_command("bans pardon household --config splitter.toml")?;
    // The splitter polls the store, so the first attempts may be refused.
    let mut device = None;
    wait_until("the pardoned account joins", || {
        let command = format!("watch stream.link --http 127.0.0.1:0 {honest_device}");
        let log = device
            .get_or_insert_with(|| harness.spawn_command(&command).unwrap())
            .read_log();
        device.take_if(|_| log.contains("banned"));
        log.contains("joined")
    })?;
    wait_until("the teammate accepts the readmitted identity", || {
        harness.viewers[0]
            .get_status()
            .is_ok_and(|status| status.team_size == 2)
    })?;

    harness
        .lock_store()?
        .execute_batch("DELETE FROM bans; DELETE FROM proofs; COMMIT")?;
    wait_until("the ban and the pardon are written back", || {
        let list = harness.run_command("bans list --config splitter.toml --account household");
        list.is_ok_and(|list| list.lines().count() == 2 && list.ends_with(" pardon\n"))
    })?;
    harness.start_splitter(0)?;
    harness.start_viewer(&ticket)?;
    harness.viewers[1].process.wait_for_log("joined")?;
    harness.assert_banned(&forgers)?;
    let second_forger = harness.expel_forgers(1, &ticket)?[0].peer_id;
    harness.assert_refused(&ticket, &second_forger.to_string())
}

#[test]
fn running_viewer_waits_for_a_renewed_ticket_and_joins_with_it() -> Result<()> {
    let mut harness = start_ticketed_stream()?;
    let path = harness.get_path("viewer.jwt");
    let write_ticket =
        |lifetime_seconds| std::fs::write(&path, create_ticket("viewer", lifetime_seconds));
    write_ticket(3_600)?;
    harness.start_viewer("--ticket-file viewer.jwt")?;
    harness.wait_for_playback(0)?;
    write_ticket(-3_600)?;
    // A restart forces a new join, which may precede the viewer's poll of the file.
    wait_until("the viewer presents the expired ticket", || {
        harness.start_splitter(0).unwrap();
        let splitter = &harness.splitters[0];
        splitter
            .wait_for_status("both joins are answered", |status| {
                status.viewer_count == 2
                    || status
                        .group
                        .counters
                        .refusal_counts
                        .contains_key("ticket_expired")
            })
            .unwrap();
        splitter.get_status().unwrap().viewer_count < 2
    })?;
    harness.viewers[1]
        .process
        .wait_for_log("retrying: the ticket has expired")?;
    write_ticket(3_600)?;
    harness.wait_for_playback(1)
}

#[test]
fn viewer_past_capacity_is_told_so_and_joins_when_another_leaves() -> Result<()> {
    let mut harness = Harness::new(1)?;
    edit_config(
        &harness,
        "[limits]",
        "[limits]\nteam_capacity = 2\nmax_team_count = 1",
    )?;
    harness.start_nodes(2)?;
    harness.start_viewer("")?;
    harness.viewers[2].process.wait_for_log("at capacity")?;
    let leaver = harness.viewers.remove(0);
    send_signal(&leaver.process, Signal::SIGTERM)?;
    harness.assert_identical_output(1)
}

#[test]
fn idle_connections_beyond_the_descriptor_limit_lock_nobody_out() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let address = broadcast.splitters[0].listen_address;
    let splitter = spawn_splitter_with_descriptor_limit(&broadcast, 64)?;
    splitter.wait_for_log("active in epoch")?;

    // The handshake timeout alone would need over a minute to clear these.
    let mut connections = (0..600)
        .map(|_| TcpStream::connect(address))
        .collect::<Result<Vec<_>, _>>()?;
    broadcast.start_viewer("")?;
    broadcast.viewers[0].process.wait_for_log("joined")?;
    for connection in &mut connections {
        connection.set_read_timeout(Some(Duration::from_secs(30)))?;
        assert_eq!(connection.read(&mut [0])?, 0);
    }
    Ok(())
}

#[test]
fn splitter_names_the_descriptor_limit_that_it_needs_and_starts_with_it() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    edit_config(&broadcast, "[limits]", "[limits]\nshard_count = 16")?;
    let mut splitter = spawn_splitter_with_descriptor_limit(&broadcast, 64)?;
    assert_eq!(splitter.wait_for_exit()?, Some(1));
    assert!(splitter.read_log().contains("needs at least 144"));
    spawn_splitter_with_descriptor_limit(&broadcast, 144)?.wait_for_log("active in epoch")
}

fn spawn_splitter_with_descriptor_limit(
    broadcast: &LocalBroadcast,
    limit: usize,
) -> Result<Process> {
    let script = format!(
        "ulimit -n {limit} && exec \"$0\" splitter --config splitter.toml --listen {} --input udp://{}",
        broadcast.splitters[0].listen_address, broadcast.splitters[0].input_address
    );
    let mut command = Command::new("sh");
    command
        .args(["-c", &script, env!("CARGO_BIN_EXE_proofcast")])
        .current_dir(broadcast.get_path(""));
    Process::spawn(&mut command, broadcast.get_path("splitter.log"))
}

#[test]
fn viewer_with_the_link_of_another_stream_says_why_it_cannot_join() -> Result<()> {
    let (mut broadcast, other) = (create_broadcast(1)?, create_broadcast(1)?);
    broadcast.start_splitter(0)?;
    let [address, other_address] =
        [&broadcast, &other].map(|broadcast| broadcast.splitters[0].listen_address.to_string());
    let link =
        std::fs::read_to_string(other.get_path("stream.link"))?.replace(&other_address, &address);
    broadcast
        .spawn_command(&format!("watch {link} --http 127.0.0.1:0"))?
        .wait_for_log("not certified for this stream")
}

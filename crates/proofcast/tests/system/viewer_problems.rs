//! A viewer that has nothing to play keeps running and says why.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use proofcast_local::{LocalBroadcast, Process};
use proofcast_proto::StreamLink;

use crate::harness::{Harness, create_broadcast};

#[test]
fn viewer_names_a_silent_splitter_and_a_name_that_does_not_resolve() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    let mut link: StreamLink =
        std::fs::read_to_string(broadcast.get_path("stream.link"))?.parse()?;
    let silent_listener = TcpListener::bind("127.0.0.1:0")?;
    // The resolver rejects a label of 64 characters without a query.
    for (address, expected) in [
        (silent_listener.local_addr()?.to_string(), "timed out"),
        (
            format!("{}.invalid:1", "x".repeat(64)),
            "no splitter name in the link resolves",
        ),
    ] {
        link.splitters = vec![address];
        broadcast
            .spawn_command(&format!("watch {link} --http 127.0.0.1:0"))?
            .wait_for_log(expected)?;
    }
    Ok(())
}

#[test]
fn viewer_names_a_proxy_variable_that_it_cannot_parse() -> Result<()> {
    let mut broadcast = create_broadcast(1)?;
    broadcast.start_splitter(0)?;
    let link = std::fs::read_to_string(broadcast.get_path("stream.link"))?;
    let arguments = format!(
        "watch {}#cdn=https://cache.invalid --http 127.0.0.1:0",
        link.trim()
    );
    let mut command = broadcast.build_command(&arguments);
    command.env_clear().env("ALL_PROXY", "socks://127.0.0.1:1/");
    Process::spawn(&mut command, broadcast.get_path("viewer.log"))?.wait_for_log("ALL_PROXY")
}

#[test]
fn launched_player_has_no_proxy_and_no_timeout() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    let viewer = start_with_player(&broadcast, r#"echo "$* proxy=[$http_proxy]" >&2"#)?;
    viewer.wait_for_log("proxy=[]")?;
    assert!(viewer.read_log().contains("--network-timeout=0"));
    Ok(())
}

#[test]
fn failure_of_the_player_is_an_error_only_before_the_end_of_the_match() -> Result<()> {
    let mut harness = Harness::new(1)?;
    harness.start_nodes(1)?;
    let mut viewer = start_with_player(&harness, "exit 2")?;
    assert_eq!(viewer.wait_for_exit()?, Some(1));
    // As mpv does on a stream without a picture. The last argument is the URL.
    let script = r#"for url; do :; done; /usr/bin/curl --silent "$url"; exit 2"#;
    let mut viewer = start_with_player(&harness, script)?;
    viewer.wait_for_log("joined at splitter")?;
    harness.run_command("match end --config splitter.toml")?;
    assert_eq!(viewer.wait_for_exit()?, Some(0));
    Ok(())
}

/// Runs `watch --play` behind a proxy, with the shell script `player_script` in place of mpv.
fn start_with_player(broadcast: &LocalBroadcast, player_script: &str) -> Result<Process> {
    let path = broadcast.get_path("mpv");
    std::fs::write(&path, format!("#!/bin/sh\n{player_script}\n"))?;
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o755))?;
    let mut command = broadcast.build_command("watch stream.link --http 127.0.0.1:0 --play");
    command
        .env("PATH", broadcast.get_path(""))
        .env("http_proxy", "http://proxy.invalid");
    Process::spawn(&mut command, broadcast.get_path("viewer.log"))
}

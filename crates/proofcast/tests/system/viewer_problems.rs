//! A viewer that has nothing to play keeps running and says why.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use proofcast_local::Process;
use proofcast_proto::StreamLink;

use crate::harness::create_broadcast;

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
fn launched_player_has_no_proxy_and_no_timeout() -> Result<()> {
    let broadcast = create_broadcast(1)?;
    let path = broadcast.get_path("mpv");
    std::fs::write(&path, "#!/bin/sh\necho \"$* proxy=[$http_proxy]\" >&2\n")?;
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o755))?;
    let mut command = broadcast.build_command("watch stream.link --http 127.0.0.1:0 --play");
    command
        .env("PATH", broadcast.get_path(""))
        .env("http_proxy", "http://proxy.invalid");
    let viewer = Process::spawn(&mut command, broadcast.get_path("viewer.log"))?;
    viewer.wait_for_log("proxy=[]")?;
    assert!(viewer.read_log().contains("--network-timeout=0"));
    Ok(())
}

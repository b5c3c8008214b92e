//! Launches an installed media player.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::process::Stdio;

use tokio::process::{Child, Command};

use super::OutputError;

/// Programs in order of preference, with options for a quick start and a quiet terminal. Each must
/// wait for media without a timeout, because the viewer closes the stream at the end of the match.
const PLAYERS: [(&str, &[&str]); 3] = [
    (
        "mpv",
        &[
            "--msg-level=all=error",
            "--force-window=immediate",
            "--title=Proofcast",
            "--network-timeout=0",
            "--http-proxy=",
        ],
    ),
    (
        "ffplay",
        &[
            "-loglevel",
            "fatal",
            "-autoexit",
            "-analyzeduration",
            "500000",
            "-window_title",
            "Proofcast",
        ],
    ),
    (
        "vlc",
        &[
            "--quiet",
            "--play-and-exit",
            "--meta-title=Proofcast",
            "--http-proxy=",
        ],
    ),
];

/// A proxy cannot reach the viewer's own address, so the player must not use one.
const PROXY_VARIABLES: [&str; 4] = ["http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY"];

/// Starts the first installed player on the stream that is served at `http_address`.
///
/// The player is killed when the returned handle is dropped.
pub fn launch_player(mut http_address: SocketAddr) -> Result<Child, OutputError> {
    match http_address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => http_address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => http_address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    let page_url = format!("http://{http_address}/");
    for (program, arguments) in PLAYERS {
        let result = Command::new(program)
            .args(arguments)
            .arg(format!("{page_url}stream.ts"))
            .envs(PROXY_VARIABLES.map(|name| (name, "")))
            .env("no_proxy", "*")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn();
        match result {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {}
            result => return result.map_err(|cause| OutputError::Launch { program, cause }),
        }
    }
    Err(OutputError::NoPlayer { page_url })
}

//! `proofcast watch`

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use proofcast_node::Clock;
use proofcast_node::key_file::{KeyKind, generate_key, load_certificate, load_or_create_key};
use proofcast_node::output::{
    HttpEndpoint, OutputUrl, WebOrigin, launch_player, serve_viewer_http, write_output,
};
use proofcast_node::viewer::{
    DriverOptions, PeerTransport, Playback, ViewerConfig, ViewerState, resolve_link,
};
use proofcast_proto::Role;
use tokio::net::TcpListener;
use tokio::task::{JoinHandle, JoinSet};

use crate::arguments::{load_link, parse_listen_address, parse_rate_kbps, parse_rendition_name};
use crate::runtime::{block_on, listen_for_shutdown};
use crate::ticket_file::{load_ticket, watch_ticket_file};

/// Tried in order, so that a second viewer on the machine gets any free port.
const DEFAULT_HTTP_PORTS: [u16; 2] = [8470, 0];

/// After the end of a match, a paused HTTP player delays the exit by at most this long.
const HTTP_DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// The viewer starts without addresses after this long, and repeats the lookups while it runs.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The stream link, or a file that holds it
    link: String,
    /// The identity key file, which is created if absent [default: a new identity for this run]
    #[arg(long, value_name = "FILE")]
    identity: Option<PathBuf>,
    /// The address of the player page, /stream.ts and /live.m3u8 [default: 127.0.0.1:8470, or any free port]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address)]
    http: Option<SocketAddr>,
    /// Let pages of this origin, such as https://tv.example.com, read /live.m3u8 [default: only pages on localhost]
    #[arg(long = "allow-origin", value_name = "ORIGIN")]
    allowed_origins: Vec<WebOrigin>,
    /// Launch mpv, ffplay or VLC, and exit when it does
    #[arg(long)]
    play: bool,
    /// Also write the stream to udp://HOST:PORT, or to stdout with -
    #[arg(long, value_name = "URL")]
    output: Option<OutputUrl>,
    /// Cap the upload in bits per second, such as 5M or 800k; with 0, only watch
    #[arg(long = "max-upload", value_name = "RATE", value_parser = parse_rate_kbps)]
    max_upload_kbps: Option<u32>,
    /// Exchange datagrams with at most this many viewers, for a router with a small NAT table
    #[arg(long = "max-peers", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(8..))]
    max_peer_count: Option<u16>,
    /// Play at most this rendition of a ladder [default: the highest]
    #[arg(long, value_name = "NAME", value_parser = parse_rendition_name)]
    max_rendition: Option<proofcast_proto::StreamName>,
    /// Upload nothing and show this computer's address to no viewer; play from the cache or the splitter
    #[arg(long, conflicts_with_all = ["max_upload_kbps", "max_peer_count", "monitor_credential"])]
    no_peers: bool,
    /// The ticket from the broadcaster's login, if the stream needs one
    #[arg(
        long,
        value_name = "JWT",
        env = "PROOFCAST_TICKET",
        hide_env_values = true
    )]
    ticket: Option<String>,
    /// A file that holds the ticket, and can be rewritten to renew it; it overrides --ticket
    #[arg(long, value_name = "FILE")]
    ticket_file: Option<PathBuf>,
    /// Join as a hidden monitor, with the output of `proofcast issue-monitor`
    #[arg(long, value_name = "FILE", requires = "identity")]
    monitor_credential: Option<PathBuf>,
    /// Handle each datagram on arrival: less latency for more CPU
    #[arg(long)]
    wake_per_datagram: bool,
    /// Sleep between blocks: fewer wakeups in a small team
    #[arg(long)]
    skip_idle_ticks: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(watch_stream(arguments))
}

async fn watch_stream(arguments: Arguments) -> anyhow::Result<()> {
    let config = create_config(&arguments).await?;
    let mut signal = pin!(listen_for_shutdown()?);
    let peer_id = config.identity.public_key();
    let listener = bind_http_listener(arguments.http).await?;
    let http_address = listener.local_addr()?;
    let mut options = DriverOptions::new(Clock::default(), &config);
    options.wakes_per_datagram = arguments.wake_per_datagram;
    let mut playback = Playback::with_options(config, options)?;
    playback.set_idle_tick_skipping(arguments.skip_idle_ticks);
    // A pipe can be read only once.
    if let Some(path) = arguments.ticket_file.filter(|path| path.is_file()) {
        watch_ticket_file(path, playback.create_ticket_renewer());
    }

    let status = playback.subscribe_status();
    let final_status = status.clone();
    let endpoint = HttpEndpoint {
        listener,
        allowed_origins: arguments.allowed_origins,
        controller: Some(playback.create_controller()),
    };
    let http_server = tokio::spawn(serve_viewer_http(endpoint, playback.media(), move || {
        status.borrow().clone()
    }));
    let mut outputs = JoinSet::<anyhow::Result<()>>::new();
    if let Some(url) = arguments.output {
        let reader = playback.media().subscribe();
        outputs.spawn(async { Ok(write_output(url, reader).await?) });
    }
    if arguments.play {
        let mut player = launch_player(http_address)?;
        let status = final_status.clone();
        outputs.spawn(async move {
            let exit_status = player.wait().await?;
            // A player also fails if the match ends before it has a picture to show.
            ensure!(
                exit_status.success() || status.borrow().state == ViewerState::Ended,
                "the player failed with {exit_status}"
            );
            Ok(())
        });
    }
    tracing::info!("watching as peer {peer_id}; player: http://{http_address}/");
    if !arguments.no_peers {
        tracing::info!(
            "this viewer uploads to other viewers, who see its IP address; --no-peers turns that off"
        );
    }

    let mut output_result = Ok(Ok(()));
    let shutdown = async {
        tokio::select! {
            biased;
            () = &mut signal => {}
            Some(result) = outputs.join_next() => output_result = result,
        }
    };
    playback.run(shutdown).await?;
    output_result??;
    if final_status.borrow().state != ViewerState::Ended {
        return Ok(());
    }
    tracing::info!("the match has ended");
    tokio::select! {
        () = signal => Ok(()),
        result = drain_outputs(outputs, http_server, HTTP_DRAIN_TIMEOUT) => result,
    }
}

async fn drain_outputs(
    mut outputs: JoinSet<anyhow::Result<()>>,
    http_server: JoinHandle<()>,
    http_timeout: Duration,
) -> anyhow::Result<()> {
    let deadline = tokio::time::Instant::now() + http_timeout;
    while let Some(result) = outputs.join_next().await {
        result??;
    }
    let _ = tokio::time::timeout_at(deadline, http_server).await;
    Ok(())
}

async fn create_config(arguments: &Arguments) -> anyhow::Result<ViewerConfig> {
    let link = load_link(&arguments.link)?;
    let identity = match &arguments.identity {
        Some(path) => load_or_create_key(path, KeyKind::Identity)?,
        None => generate_key(),
    };
    let mut config = (wait_for_lookup(resolve_link(&link, identity.clone())).await)
        .unwrap_or_else(|| proofcast_node::viewer::create_config(&link, identity));
    config.max_upload_kbps = arguments.max_upload_kbps;
    config.max_peer_count = arguments.max_peer_count.map(usize::from);
    config.max_rendition = arguments.max_rendition;
    if arguments.no_peers {
        config.peer_transport = PeerTransport::None;
    }
    config.ticket = load_ticket(
        arguments.ticket_file.as_deref(),
        arguments.ticket.as_deref(),
    )?;
    if let Some(path) = &arguments.monitor_credential {
        let credential = load_certificate(path)?;
        ensure!(
            credential.subject == config.identity.public_key()
                && credential.verify(link.stream, Role::Monitor).is_ok(),
            "{} is not a monitor credential for this identity and stream",
            path.display()
        );
        config.monitor_credential = Some(credential);
    }
    Ok(config)
}

/// Name resolution may start to work later, as at boot or behind a captive portal.
async fn wait_for_lookup<T, E>(lookup: impl Future<Output = Result<T, E>>) -> Option<T> {
    tokio::time::timeout(LOOKUP_TIMEOUT, lookup)
        .await
        .ok()?
        .ok()
}

async fn bind_http_listener(address: Option<SocketAddr>) -> anyhow::Result<TcpListener> {
    let defaults = DEFAULT_HTTP_PORTS.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let candidates = if address.is_some() {
        address.as_slice()
    } else {
        &defaults
    };
    TcpListener::bind(candidates)
        .await
        .with_context(|| format!("cannot listen on the HTTP address {}", candidates[0]))
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn blocked_stdout_and_a_paused_http_player_share_one_timeout() {
        let (mut outputs, http_timeout) = (JoinSet::new(), Duration::from_secs(2));
        outputs.spawn(async move {
            sleep(http_timeout).await;
            Ok(())
        });
        let drain = drain_outputs(outputs, tokio::spawn(pending()), http_timeout);
        timeout(http_timeout * 7 / 4, drain).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn silent_name_server_does_not_block_the_start() {
        let lookup = wait_for_lookup(pending::<Result<(), ()>>());
        assert_eq!(timeout(Duration::from_secs(2), lookup).await, Ok(None));
    }
}

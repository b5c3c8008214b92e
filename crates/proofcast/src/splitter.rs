//! `proofcast splitter`

use std::net::SocketAddr;

use anyhow::Context;
use proofcast_node::admin::{AdminContext, AdminServer};
use proofcast_node::input::{InputUrl, open_input};
use proofcast_node::network::{ParallelNetwork, raise_descriptor_limit};
use proofcast_node::origin::Origin;
use proofcast_node::report::RecorderThread;
use proofcast_node::splitter::SplitterDriver;
use proofcast_splitter::SplitterEvent;
use tokio::runtime::Handle;
use tracing::{info, warn};

use crate::arguments::parse_listen_address;
use crate::runtime::{block_on, listen_for_shutdown};
use crate::stream_arguments::StreamArguments;

/// A handshake costs about 0.25 ms, so these threads carry 8,000 reconnects a second twice over.
const MAX_CONNECTION_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    stream: StreamArguments,
    /// The local address for viewers and other splitters, on both TCP and UDP
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address)]
    listen: SocketAddr,
    /// This splitter's address in the config, where --listen fits several
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The MPEG-TS feed: udp://, rtp://, srt://, http(s)://, a file, or - for stdin
    #[arg(long, value_name = "URL")]
    input: InputUrl,
    /// The address of the dashboard, metrics and API; off loopback it needs PROOFCAST_ADMIN_TOKEN
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address, default_value = "127.0.0.1:0")]
    admin: SocketAddr,
    /// The address at which HTTP caches fetch blocks [default: origin_address in the config, or none]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address)]
    origin: Option<SocketAddr>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    proofcast_node::heap::spawn_heap_trimmer();
    let thread_count = std::thread::available_parallelism()?
        .get()
        .min(MAX_CONNECTION_THREAD_COUNT);
    let connection_runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("connections")
        .enable_all()
        .build()?;
    let result = block_on(run_splitter(arguments, connection_runtime.handle()));
    connection_runtime.shutdown_background();
    result
}

async fn run_splitter(arguments: Arguments, connection_runtime: &Handle) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let descriptor_limit = raise_descriptor_limit();
    let config = arguments.stream.load_config()?;
    let mut options = config
        .create_options(
            &ParallelNetwork,
            arguments.listen,
            arguments.advertise.as_deref(),
        )
        .await?;
    options.connection_runtime = connection_runtime.clone();
    let admin = connection_runtime
        .spawn(AdminServer::bind(
            arguments.admin,
            config.admin_token.clone(),
        ))
        .await??;
    let admin_store = config.open_store()?;
    let input = open_input(&arguments.input)?;
    let origin = (arguments.origin.or(config.origin_address))
        .map(|address| {
            Origin::spawn(address, &options.config)
                .with_context(|| format!("cannot listen on the origin address {address}"))
        })
        .transpose()?;
    let origin_counters = origin.as_ref().map(|origin| origin.counters().clone());
    let key = options.config.certificate.subject;
    info!("release {}, splitter key {key}", env!("CARGO_PKG_VERSION"));
    let mut driver = SplitterDriver::new(ParallelNetwork, options)?;
    if let Some(origin) = origin {
        info!("serving blocks to caches on {}", origin.local_address());
        driver.attach_origin(origin);
    } else if config.cdn_url.is_some() {
        warn!(
            "cdn_url is set, but the cache gets no blocks from this process; set --origin or origin_address"
        );
    }

    info!(
        "listening on {}; dashboard: http://{}/",
        arguments.listen,
        admin.local_address()
    );
    info!("serving stream {}", config.stream.name());
    let viewer_capacity = config.limits.team_capacity * config.limits.max_team_count;
    if let Some(limit) = descriptor_limit.filter(|limit| *limit < viewer_capacity.into()) {
        warn!(
            "the hard limit of {limit} open files is below the configured capacity of {viewer_capacity} viewers"
        );
    }
    connection_runtime.spawn(admin.run(AdminContext {
        status: driver.subscribe_status(),
        is_draining: driver.get_drain_switch(),
        store: admin_store,
        origin_counters,
    }));
    let recorder = RecorderThread::spawn(config.open_store()?, driver.subscribe_status());
    let result = driver.run(input, shutdown, log_event).await;
    recorder.stop_recording().await;
    Ok(result?)
}

fn log_event(event: &SplitterEvent) {
    match event {
        SplitterEvent::RoleChanged {
            is_active: true,
            epoch,
        } => info!("active in epoch {epoch}"),
        SplitterEvent::RoleChanged { epoch, .. } => info!("standby of epoch {epoch}"),
        SplitterEvent::MatchChanged(state) if state.has_ended => warn!(
            "match {} has ended; no viewer is admitted until `proofcast match start`",
            state.number.0
        ),
        SplitterEvent::MatchChanged(state) => info!("match {} has started", state.number.0),
        SplitterEvent::NoSuccessor => warn!(
            "no standby is ready to take over; the broadcast will be interrupted unless one becomes ready within 3 s"
        ),
        SplitterEvent::KeyRevoked(key) => info!("key {key} is revoked"),
        SplitterEvent::ForgeryProven(verdict) => {
            info!(
                "banned peer {}: it signed a forgery of chunk {}",
                verdict.guilty_peer, verdict.number
            );
        }
        SplitterEvent::CapacityChanged {
            team_index,
            has_deficit: true,
        } => {
            warn!(
                "the uplinks of team {team_index} cannot carry the stream; sending the rest within the spare uplink"
            );
        }
        SplitterEvent::CapacityChanged { team_index, .. } => {
            info!("the uplinks of team {team_index} carry the stream again")
        }
        _ => {}
    }
}

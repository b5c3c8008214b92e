//! `proofcast splitter`

use proofcast_node::config::ConfigFile;
use std::net::SocketAddr;
use tokio::runtime::Runtime;

use anyhow::Context;
use proofcast_node::admin::{AdminContext, AdminServer};
use proofcast_node::input::open_input;
use proofcast_node::network::{SystemNetwork, raise_descriptor_limit};
use proofcast_node::origin::Origin;
use proofcast_node::report::{FigureDestination, RecorderThread};
use proofcast_node::splitter::SplitterDriver;
use proofcast_splitter::SplitterEvent;
use tokio::runtime::Handle;
use tracing::{info, warn};

use crate::arguments::parse_listen_address;
use crate::rendition_arguments::FeedArguments;
use crate::runtime::{block_on, listen_for_shutdown};
use crate::stream_arguments::StreamArguments;

/// A shard's socket, and the poller, waker and signal pipe of its runtime, with their duplicates.
const DESCRIPTORS_PER_SHARD: u64 = 6;
/// The listeners, the input, the store and the spool take about 24; the rest is for connections.
const MIN_OTHER_DESCRIPTOR_COUNT: u64 = 48;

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
    #[command(flatten)]
    feeds: FeedArguments,
    /// The address of the dashboard, metrics and API; off loopback it needs PROOFCAST_ADMIN_TOKEN
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address, default_value = "127.0.0.1:0")]
    admin: SocketAddr,
    /// The address at which HTTP caches fetch blocks [default: origin_address in the config, or none]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_listen_address)]
    origin: Option<SocketAddr>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let config = arguments.stream.load_config()?;
    let descriptor_limit = raise_descriptor_limit().unwrap_or(u64::MAX);
    let shard_count = config.limits.shard_count.map_or_else(
        || select_shard_count(core_count, descriptor_limit),
        |count| count as usize,
    );
    let required_limit = MIN_OTHER_DESCRIPTOR_COUNT + DESCRIPTORS_PER_SHARD * shard_count as u64;
    anyhow::ensure!(
        descriptor_limit >= required_limit,
        "the limit on open files is {descriptor_limit}, but shard_count = {shard_count} needs at least {required_limit}; raise it with `ulimit -n` or LimitNOFILE"
    );
    let mut runtimes = vec![create_runtime("connections", core_count)?];
    for index in 0..shard_count {
        runtimes.push(create_runtime(&format!("shard-{index}"), 1)?);
    }
    let handles = Vec::from_iter(runtimes.iter().map(|runtime| runtime.handle().clone()));
    let result = block_on(run_splitter(arguments, config, &handles[0], &handles[1..]));
    runtimes.into_iter().for_each(Runtime::shutdown_background);
    result
}

/// The shards leave three quarters of `descriptor_limit` to the rest of the process.
/// Only Linux can steer datagrams to several sockets of one port.
fn select_shard_count(core_count: usize, descriptor_limit: u64) -> usize {
    let max_count = if cfg!(target_os = "linux") {
        proofcast_splitter::MAX_SHARD_COUNT as usize
    } else {
        1
    };
    let count = (core_count as u64 / 2).min(descriptor_limit / 4 / DESCRIPTORS_PER_SHARD);
    1 << (count as usize).clamp(1, max_count).ilog2()
}

fn create_runtime(thread_name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(thread_name)
        .enable_all()
        .build()
}

async fn run_splitter(
    arguments: Arguments,
    config: ConfigFile,
    connection_runtime: &Handle,
    shard_runtimes: &[Handle],
) -> anyhow::Result<()> {
    let mut shutdown = std::pin::pin!(listen_for_shutdown()?);
    let advertised_address = arguments.advertise.as_deref();
    let mut options = tokio::select! {
        options = config.create_options(&SystemNetwork, arguments.listen, advertised_address) => options?,
        () = &mut shutdown => return Ok(()),
    };
    options.config.ladder = arguments.feeds.create_ladder()?;
    options.connection_runtime = connection_runtime.clone();
    options.shard_runtimes = shard_runtimes.to_vec();
    let admin = connection_runtime
        .spawn(AdminServer::bind(
            arguments.admin,
            config.admin_token.clone(),
        ))
        .await??;
    let (is_core, group_name) = (options.config.is_core, &options.config.group_name);
    let open_store = || is_core.then(|| config.open_store()).transpose();
    let admin_store = open_store()?;
    let inputs = match (&arguments.feeds.list_urls()[..], is_core) {
        ([], true) => clap::Error::raw(
            clap::error::ErrorKind::MissingRequiredArgument,
            format!(
                "--input or --rendition is required, because group {group_name:?} is a core group; an edge's group is one that core_groups does not list\n"
            ),
        )
        .exit(),
        (urls, true) => urls.iter().map(|url| open_input(url)).collect::<Result<_, _>>()?,
        ([], false) => Vec::new(),
        (_, false) => {
            warn!("ignoring --input and --rendition, because group {group_name:?} is not in core_groups");
            Vec::new()
        }
    };
    let origin = (arguments.origin.or(config.origin_address))
        .map(|address| {
            Origin::spawn(address, &options.config)
                .with_context(|| format!("cannot listen on the origin address {address}"))
        })
        .transpose()?;
    let origin_counters = origin.as_ref().map(|origin| origin.counters().clone());
    let key = options.config.certificate.subject;
    info!("release {}, splitter key {key}", env!("CARGO_PKG_VERSION"));
    let report_directories = options.spool.list_report_directories();
    let mut driver = SplitterDriver::new(SystemNetwork, options)?;
    if let Some(origin) = origin {
        info!("serving blocks to caches on {}", origin.local_address());
        driver.attach_origin(origin);
    } else if is_core && config.cdn_url.is_some() {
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

    connection_runtime.spawn(admin.run(AdminContext {
        stream: config.stream,
        status: driver.subscribe_status(),
        is_draining: driver.get_drain_switch(),
        store: admin_store,
        origin_counters,
    }));
    let destination = match open_store()? {
        Some(store) => FigureDestination::Store(store, report_directories),
        None => FigureDestination::Core(driver.get_figure_sender()),
    };
    let recorder = RecorderThread::spawn(destination, driver.subscribe_status());
    let observe_event = |event: &SplitterEvent| match event {
        SplitterEvent::StoreFigures {
            group_name,
            figures,
        } => recorder.push_edge_message(group_name.clone(), figures.clone()),
        event => log_event(event),
    };
    let result = driver.run(inputs, shutdown, observe_event).await;
    recorder.stop_recording().await;
    Ok(result?)
}

fn log_event(event: &SplitterEvent) {
    match event {
        SplitterEvent::RoleChanged {
            is_active: true,
            epoch,
        } => info!("serves its group, in epoch {epoch}"),
        SplitterEvent::BlockSealed {
            rendition, block, ..
        } if (rendition.0, block.sequence()) == (0, 0) => {
            info!("the sealer is active in epoch {}", block.epoch())
        }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn default_shard_count_fits_the_cores_and_the_descriptor_limit() {
        for (core_count, descriptor_limit, expected) in [
            (1, u64::MAX, 1),
            (12, 1_024, 4),
            (64, 1_024, 32),
            (64, 64, 2),
            (64, 10, 1),
        ] {
            assert_eq!(select_shard_count(core_count, descriptor_limit), expected);
        }
    }
}

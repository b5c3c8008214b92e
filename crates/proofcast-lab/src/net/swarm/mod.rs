//! The lab across machines: shaped viewers and a synthetic source around the operator's own splitters.
//!
//! Every process derives the same plan from the same scenario, and counts from the same wall-clock
//! instant. So they need no connection to each other, and their histories are merged afterwards.

mod ban_list;
mod broadcast;
mod check;
mod source;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use proofcast_proto::wire::encode_message;
use proofcast_proto::{SecretKey, SharedResults, StreamLink};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use ban_list::BanList;
pub(super) use broadcast::Broadcast;
pub use check::{DeclaredFault, check_histories};
pub use source::run_source;

use super::clock::StreamClock;
use super::history_file::{Entry, Header, HistoryWriter, Writer};
use super::peer::PeerContext;
use super::shaping::{Cache, DirectTransport};
use super::system::{Workers, reserve_descriptors, resolve_splitters};
use super::usage::{get_cpu_time, read_peak_memory_mib};
use super::{GroupChoice, Placement, TicketIssuer};
use crate::attack::{BehaviorKind, SenderAuth};
use crate::plan::Plan;
use crate::report::{Progress, SwarmUsage};
use crate::scenario::{FaultKind, NatKind, Scenario};
use crate::source::Source;
use crate::time::{SECOND, convert_to_time};

/// Raised with every change to the encoding of a history entry.
const FORMAT_VERSION: u8 = 6;

pub struct SwarmOptions<'a> {
    pub link: StreamLink,
    /// The `HOST:PORT` of the config's splitters, which may be more than `link` can list.
    pub configured_splitters: Vec<String>,
    pub stream_start: SystemTime,
    pub history_path: &'a Path,
    /// This process runs the peers whose index is `shard_index` modulo `shard_count`.
    pub shard_index: usize,
    pub shard_count: usize,
    /// Every identity is chosen to belong in `team_index` of `group`.
    pub placement: Placement,
    pub group: Option<GroupChoice>,
    pub team_index: usize,
    /// Issues the monitors' credentials. Without it they join as ordinary viewers.
    pub root_key: Option<SecretKey>,
    pub ticket_issuer: Option<TicketIssuer>,
    pub thread_count: usize,
}

/// Runs one shard of the scenario's viewers and attackers, and writes its history.
pub async fn run_swarm(scenario: Scenario, options: SwarmOptions<'_>) -> anyhow::Result<()> {
    let SwarmOptions {
        stream_start,
        shard_index,
        shard_count,
        ..
    } = options;
    let stream = options.link.stream;
    options.placement.check_team_index(options.team_index)?;
    ensure!(
        options
            .root_key
            .as_ref()
            .is_none_or(|key| key.public_key() == stream.root_key()),
        "the root key and the stream link are for different streams"
    );
    let mut splitters = resolve_splitters(&options.link.splitters).await?;
    splitters.retain(|address| address.is_ipv4());
    ensure!(
        !splitters.is_empty(),
        "the link model needs a splitter with an IPv4 address"
    );
    let mut all_splitters = resolve_splitters(&options.configured_splitters).await?;
    all_splitters.extend(&splitters);
    let cache = match &options.link.cdn_url {
        Some(url) if scenario.deployment.cdn_delay_ms.is_some() && !url.is_https() => {
            Some(Cache::resolve_url(url).await?)
        }
        _ => None,
    };

    let clock = StreamClock::from_wall_time(stream_start);
    let transport = DirectTransport::new(clock, &splitters);
    let group = match options.group {
        Some(group) => {
            // Connecting a UDP socket sends nothing. It only selects the route's source address.
            let socket = std::net::UdpSocket::bind("0.0.0.0:0")?;
            socket.connect(splitters[0])?;
            let address = socket.local_addr()?.ip();
            group.check_address(address)?;
            Some((group, address))
        }
        None => None,
    };
    let has_chosen_team = group.is_some() || options.placement.team_count > 1;
    let mut plan = Plan::new(scenario);
    // A UDP socket with its duplicate, and a connection with its replacement.
    let descriptor_count = 4 + cache.as_ref().map_or(0, |_| Cache::DESCRIPTORS_PER_VIEWER);
    reserve_descriptors(descriptor_count * plan.peers.len().div_ceil(shard_count))?;
    let history = create_history(
        options.history_path,
        &plan.scenario,
        stream_start,
        Writer::Swarm {
            stream,
            shard_index,
            shard_count,
        },
    )?
    .with_buffer();
    history.write_entries(
        list_unsupported_fields(&plan.scenario, options.root_key.is_some(), cache.is_some())
            .into_iter()
            .map(Entry::Unsupported),
    );
    let mut broadcast = Broadcast {
        splitters,
        all_splitters: Arc::new(all_splitters.into_iter().collect()),
        identities: Default::default(),
        cache,
        stream_start,
        placement: options.placement,
        team_index: options.team_index,
        group,
        root_key: options.root_key,
        ticket_issuer: options.ticket_issuer,
    };
    broadcast.prepare_identities(&plan, options.thread_count);
    plan.replace_identities(
        stream,
        (0..plan.peers.len())
            .map(|index| {
                (
                    broadcast.create_identity(&plan, index, 0).public_key(),
                    index,
                )
            })
            .collect(),
    );
    let context = Arc::new(PeerContext::new(
        Arc::new(plan),
        clock,
        history.clone(),
        Some(broadcast),
    ));
    context.share_replacement_identities();

    let workers = Workers::spawn(options.thread_count, Duration::ZERO)?;
    history
        .wait_for_start(clock, proofcast_proto::Time::ZERO)
        .await;
    let mut progress = Progress::new(&context.plan);
    let (started_at, initial_cpu_time) = (clock.now(), get_cpu_time());
    let record_usage = || {
        let [memory_datagram_count, socket_datagram_count] = transport.count_datagrams();
        let elapsed = (clock.now() - started_at).max(SECOND);
        history.write_entries([Entry::SwarmUsage(SwarmUsage {
            chosen_team_index: has_chosen_team.then_some(options.team_index),
            thread_count: options.thread_count,
            mean_cpu_cores: (get_cpu_time() - initial_cpu_time).div_duration_f64(elapsed),
            peak_memory_mib: read_peak_memory_mib(),
            memory_datagram_count,
            socket_datagram_count,
        })]);
    };
    let shared_results = SharedResults::default();
    for runtime in &workers.runtimes {
        let (history, shared_results) = (history.clone(), shared_results.clone());
        runtime.spawn(async move {
            // Each runtime has one thread, and this task lasts as long as it does.
            let _guard = shared_results.attach_thread();
            history.record_lags().await
        });
    }
    let mut peers = JoinSet::new();
    for (index, runtime) in (shard_index..context.plan.peers.len())
        .step_by(shard_count)
        .zip(workers.runtimes.iter().cycle())
    {
        let (context, transport) = (context.clone(), transport.clone());
        let (_, notices) = mpsc::unbounded_channel();
        peers.spawn_on(
            async move { context.run_peer(index, transport, notices).await },
            runtime,
        );
    }
    while !peers.is_empty() {
        if let Ok(Some(result)) = tokio::time::timeout(SECOND, peers.join_next()).await {
            result?.context("cannot open a viewer's socket")?;
        }
        record_usage();
        progress.update(clock.now());
        history.check_output()?;
    }
    history.write_entries([Entry::End]);
    history.check_output()
}

fn create_history(
    path: &Path,
    scenario: &Scenario,
    stream_start: SystemTime,
    writer: Writer,
) -> anyhow::Result<HistoryWriter> {
    if let Ok(elapsed) = stream_start.elapsed() {
        anyhow::bail!("the start time passed {:.1} s ago", elapsed.as_secs_f64());
    }
    let history = HistoryWriter::new(
        File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?,
    );
    history.write_entries([Entry::Header(Header {
        format_version: FORMAT_VERSION,
        scenario_hash: hash_scenario(scenario, writer)?,
        stream_start,
        writer,
        host_name: nix::unistd::gethostname()?.to_string_lossy().into_owned(),
    })]);
    history.check_output().map(|()| history)
}

/// Returns the feed of `lab source`. It ignores the seed, so that teams with different seeds share it.
pub(super) fn create_shared_source(plan: &Plan) -> Source {
    let scenario = Scenario {
        seed: 0,
        ..plan.scenario.clone()
    };
    Source::new(&scenario, plan.end_at)
}

/// The criteria are left out, so that one recording can be judged by several. For the source only
/// the feed counts, so that its history serves teams with different audiences.
fn hash_scenario(scenario: &Scenario, writer: Writer) -> anyhow::Result<[u8; 32]> {
    if writer == Writer::Source {
        let source = Source::new(scenario, convert_to_time(scenario.duration_s));
        let feed = encode_message(&(&scenario.stream, source.get_top_feed().chunk_times()));
        return Ok(blake3::hash(&feed).into());
    }
    let scenario = Scenario {
        criteria: Default::default(),
        ..scenario.clone()
    };
    Ok(blake3::hash(toml::to_string(&scenario)?.as_bytes()).into())
}

/// Returns the fields that need emulated addresses, or knowledge that only a splitter has.
fn list_unsupported_fields(
    scenario: &Scenario,
    has_root_key: bool,
    has_cache: bool,
) -> Vec<String> {
    let mut fields = Vec::new();
    if scenario.deployment.monitors_per_team > 0 && !has_root_key {
        fields.push("deployment.monitors_per_team".into());
    }
    if scenario.deployment.cdn_delay_ms.is_some() && !has_cache {
        fields.push("deployment.cdn_delay_ms".into());
    }
    for (index, class) in scenario.link_classes.iter().enumerate() {
        fields.extend(
            (class.nat == NatKind::Symmetric).then(|| format!("link_classes[{index}].nat")),
        );
        fields.extend(
            (class.peers_per_address > 1)
                .then(|| format!("link_classes[{index}].peers_per_address")),
        );
    }
    for (index, fault) in scenario.faults.iter().enumerate() {
        fields.extend(
            matches!(
                fault.kind,
                FaultKind::PeerPartition { .. } | FaultKind::NatRebinding {}
            )
            .then(|| format!("faults[{index}]")),
        );
    }
    for (group_index, group) in scenario.attacker_groups.iter().enumerate() {
        for (index, behavior) in group.behaviors.iter().enumerate() {
            if behavior.kind == BehaviorKind::SelectTeam
                || behavior.sender_auth == SenderAuth::Impersonated
            {
                fields.push(format!("attacker_groups[{group_index}].behaviors[{index}]"));
            }
        }
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn teams_with_different_seeds_and_audiences_share_one_source() {
        let text = include_str!("../../../../../scenarios/net_smoke.toml");
        let first = Scenario::parse(text).unwrap();
        let (mut other_team, mut other_feed) = (first.clone(), first.clone());
        other_team.seed += 1;
        other_team.population.initial_honest_count += 1;
        other_feed.stream.bitrate_steps[0].bitrate_kbps *= 2.0;
        let hashes = [&first, &other_team, &other_feed]
            .map(|scenario| hash_scenario(scenario, Writer::Source).unwrap());
        assert!(hashes[0] == hashes[1] && hashes[0] != hashes[2]);
        let feeds = [first, other_team]
            .map(|scenario| create_shared_source(&Plan::new(scenario)).create_bytes(0..10));
        assert!(feeds[0] == feeds[1]);
    }
}

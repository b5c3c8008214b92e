//! Merges the histories of several machines into one report.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use proofcast_node::config::ConfigFile;
use proofcast_proto::{PublicKey, Time};
use proofcast_store::Store;

use super::{BanList, FORMAT_VERSION, hash_scenario};
use crate::history::{Event, Record};
use crate::net::clock::convert_wall_time;
use crate::net::history_file::{Entry, Header, MergedHistory, Writer, read_entry};
use crate::plan::{Node, Plan};
use crate::report::Report;
use crate::scenario::{Metric, Scenario};
use crate::time::{convert_to_seconds, convert_to_time};

/// A swarm does not give each viewer a process.
const UNOBSERVED_METRICS: &[Metric] = &[
    Metric::ViewerCpuP95Cores,
    Metric::ViewerMemoryMaxMib,
    Metric::ReadmissionCount,
    Metric::ActivationCount,
];

const METRICS_FROM_STORE: &[Metric] = &[
    Metric::ExpulsionLatencyMaxMs,
    Metric::MissedExpulsionCount,
    Metric::WrongfulExpulsionCount,
    Metric::LostBanCount,
];

/// When the operator carried out an entry of the scenario's `faults`.
#[derive(Clone, Copy, Debug)]
pub struct DeclaredFault {
    pub fault_index: usize,
    pub started_at: SystemTime,
}

/// `config` gives access to the store, whose bans and proofs complete the history. With a
/// `ban_list`, only the proofs are read from it.
pub async fn check_histories(
    mut scenario: Scenario,
    paths: &[PathBuf],
    faults: &[DeclaredFault],
    config: Option<&ConfigFile>,
    ban_list: Option<BanList>,
) -> anyhow::Result<Report> {
    let mut history = MergedHistory::default();
    let unmeasured = [
        UNOBSERVED_METRICS,
        if config.is_some() {
            &[]
        } else {
            METRICS_FROM_STORE
        },
    ]
    .concat();
    scenario
        .criteria
        .advisory
        .retain(|criterion| !unmeasured.contains(&criterion.metric));
    for criterion in scenario
        .criteria
        .required
        .extract_if(.., |criterion| unmeasured.contains(&criterion.metric))
    {
        history.add_entry(Entry::Unsupported(format!(
            "criteria.required.{}",
            criterion.metric.get_name()
        )));
    }
    let mut plan = Plan::new(scenario);

    let (mut headers, mut partial_reasons) = (Vec::<Header>::new(), Vec::new());
    for path in paths {
        let (header, is_complete) = read_history(path, &plan, &mut history)
            .await
            .with_context(|| path.display().to_string())?;
        ensure!(
            headers
                .iter()
                .all(|other| other.stream_start == header.stream_start),
            "{} and {} have different start times",
            paths[0].display(),
            path.display()
        );
        partial_reasons
            .extend((!is_complete).then(|| format!("{} ends before its run did", path.display())));
        headers.push(header);
    }
    if headers.iter().all(|header| header.writer != Writer::Source) {
        partial_reasons.push("the source's history is missing".into());
    }
    let stream = check_shards(&headers)?;
    let stream_start = headers[0].stream_start;
    let identities =
        history
            .records
            .iter()
            .filter_map(|record| match (record.node, &record.event) {
                (Node::Peer(index), Event::Started { peer_id }) => Some((*peer_id, index)),
                _ => None,
            });
    let peer_ids = identities.clone().map(|(peer_id, _)| peer_id).collect();
    plan.replace_identities(stream, identities.collect());

    for fault in faults {
        history
            .records
            .push(fault.create_record(&plan.scenario, stream_start)?);
    }
    if let Some(config) = config {
        ensure!(
            config.stream.root_key() == stream.root_key(),
            "the config and the histories are for different streams"
        );
        let store = &mut *config.open_store()?;
        let list = ban_list.map_or_else(|| BanList::read_store(store), Ok)?;
        let bans = read_bans(store, &list, &plan, &peer_ids, stream_start)?;
        let listing = create_listing(&list, &plan, &history.records);
        history.records.extend(bans.into_iter().chain([listing]));
    }
    let mut report = history.create_report(&plan);
    report
        .metrics
        .retain(|metric, _| !unmeasured.contains(metric));
    partial_reasons
        .into_iter()
        .for_each(|reason| report.mark_partial(reason));
    Ok(report)
}

impl DeclaredFault {
    fn create_record(
        self,
        scenario: &Scenario,
        stream_start: SystemTime,
    ) -> anyhow::Result<Record> {
        let Self {
            fault_index,
            started_at,
        } = self;
        let at = convert_wall_time(started_at, stream_start);
        ensure!(
            fault_index < scenario.faults.len(),
            "the scenario has no faults[{fault_index}]"
        );
        ensure!(
            (Time::ZERO..convert_to_time(scenario.duration_s)).contains(&at),
            "faults[{fault_index}] is declared at {:.1} s of a run of {} s",
            convert_to_seconds(at),
            scenario.duration_s
        );
        Ok(Record {
            at,
            node: Node::Host(0),
            event: Event::FaultStarted { fault_index },
        })
    }
}

/// Adds the file's entries to `history`. Returns its header, and whether its writer finished.
async fn read_history(
    path: &Path,
    plan: &Plan,
    history: &mut MergedHistory,
) -> anyhow::Result<(Header, bool)> {
    let bytes = std::fs::read(path)?;
    let input = &mut &bytes[..];
    let Ok(Some(Entry::Header(header))) = read_entry(input).await else {
        bail!("not a history from `lab swarm` or `lab source`");
    };
    ensure!(
        header.format_version == FORMAT_VERSION,
        "the format version is {}, expected {FORMAT_VERSION}",
        header.format_version
    );
    ensure!(
        header.scenario_hash == hash_scenario(&plan.scenario, header.writer)?,
        "recorded with another scenario, seed or --set"
    );
    history.start_machine(format!("{} ({})", header.host_name, path.display()));
    let mut is_complete = false;
    while let Some(entry) = read_entry(input).await? {
        if let Entry::Record(Record { node, event, .. }) = &entry {
            let is_valid = match (*node, event) {
                (_, Event::FaultStarted { .. }) => false,
                (Node::Peer(index), _) => index < plan.peers.len(),
                (Node::Host(index), _) => index == 0 && matches!(event, Event::Traffic(_)),
            };
            ensure!(is_valid, "invalid record of {node:?}");
        }
        is_complete |= matches!(entry, Entry::End);
        history.add_entry(entry);
    }
    Ok((header, is_complete))
}

/// Returns the stream, if `headers` hold each of its shards once.
fn check_shards(headers: &[Header]) -> anyhow::Result<proofcast_proto::StreamId> {
    let (mut run, mut indices) = (None, BTreeSet::new());
    for header in headers {
        if let Writer::Swarm {
            stream,
            shard_index,
            shard_count,
        } = header.writer
        {
            ensure!(
                *run.get_or_insert((stream, shard_count)) == (stream, shard_count),
                "the histories have different stream links or shard counts"
            );
            ensure!(
                indices.insert(shard_index),
                "the history of shard {shard_index}/{shard_count} is given twice"
            );
        }
    }
    let (stream, shard_count) = run.context("no history is from `lab swarm`")?;
    match (0..shard_count).find(|index| !indices.contains(index)) {
        Some(index) => bail!("the history of shard {index}/{shard_count} is missing"),
        None => Ok(stream),
    }
}

/// Returns the bans of `peer_ids`, each at the time that its splitter gave it.
/// The other teams of a broadcast have most of its bans, and their own checks read those proofs.
fn read_bans(
    store: &mut dyn Store,
    list: &BanList,
    plan: &Plan,
    peer_ids: &BTreeSet<PublicKey>,
    stream_start: SystemTime,
) -> anyhow::Result<Vec<Record>> {
    let own_bans = Vec::from_iter(peer_ids.iter().flat_map(|peer_id| {
        (list.list_times(peer_id))
            .map(|time| (convert_wall_time(time, stream_start), *peer_id))
            .filter(|(at, _)| (Time::ZERO..plan.end_at).contains(at))
    }));
    let own_ids = Vec::from_iter(own_bans.iter().map(|(_, peer_id)| peer_id.0));
    let records = (own_bans.into_iter().zip(store.get_proofs(&own_ids)?))
        .map(|((at, peer_id), proof)| Record {
            at,
            node: Node::Host(0),
            event: Event::Banned {
                peer_id,
                proof: proof.unwrap_or_default().into(),
            },
        })
        .collect();
    Ok(records)
}

/// Returns the store's listing, without the identities for which `records` have no confirmed ban.
fn create_listing(list: &BanList, plan: &Plan, records: &[Record]) -> Record {
    let confirmed_peers = records.iter().filter_map(|record| match record.event {
        Event::BanConfirmed { peer_id } => Some(peer_id),
        _ => None,
    });
    let banned_peers = confirmed_peers
        .filter(|peer_id| list.list_times(peer_id).next().is_some())
        .collect();
    Record {
        at: plan.end_at,
        node: Node::Host(0),
        event: Event::StoreListed { banned_peers },
    }
}

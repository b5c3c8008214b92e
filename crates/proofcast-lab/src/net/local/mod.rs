//! `lab run --mode net`: one process for each node of a scenario, all on this machine.

mod children;
mod faults;
mod host;
mod host_faults;
mod node;
mod store;

use std::collections::HashMap;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use proofcast_node::records::read_state_records;
use proofcast_proto::{PublicKey, Time};
use proofcast_store::BAN_PAGE_SIZE;

pub use node::run_node;

use super::clock::StreamClock;
use super::history_file::{Entry, MergedHistory};
use super::shaping::PortReservation;
use super::system::reserve_descriptors;
use crate::attack::{AttackerNotice, SharedCapture};
use crate::history::{Event, Record};
use crate::plan::{Node, Plan};
use crate::report::{Progress, Report};
use crate::time::get_next_second;
use children::Children;
use faults::ServerFaults;
use node::{Instruction, RunSettings};
use store::StoreFiles;

/// How long before the stream the hosts start, to have elected the active one by then.
const HOST_LEAD_TIME: Duration = Duration::from_secs(2);
const LEAD_TIME_PER_BAN: Duration = Duration::from_micros(5);

/// A peer's process starts this long before it joins, so that computing the plan is not measured.
const PEER_LEAD_TIME: Duration = Duration::from_millis(1_500);

/// After the end of the run, the children get this long to write their last records and exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs `plan` in real time. `create_command` returns a command that passes one more argument to
/// [`run_node`]. The children end when the future is dropped, or else when this thread ends.
pub async fn run_scenario(
    plan: &Plan,
    create_command: impl Fn() -> Command,
) -> anyhow::Result<Report> {
    // Two pipes and a process handle for each child.
    reserve_descriptors(3 * (plan.peers.len() + plan.hosts.len()))?;
    let directory = tempfile::Builder::new()
        .prefix("proofcast-lab-")
        .tempdir()
        .context("cannot create the run's directory")?;
    let store_files = StoreFiles::new(directory.path());
    let mut store = store_files.open_store(plan)?;
    plan.prepare_store(&mut *store)?;
    let port = PortReservation::new().context("cannot reserve a loopback port")?;

    let preloaded_count = plan.scenario.deployment.preloaded_ban_count;
    let start_at = Time::ZERO - HOST_LEAD_TIME - LEAD_TIME_PER_BAN * preloaded_count as u32;
    let clock = StreamClock::new(start_at);
    let settings = RunSettings::create(directory.path(), &plan.scenario, port.port, clock)?;
    let mut children = Children::new(plan, settings, &create_command);
    let mut faults = ServerFaults::new(plan, store_files);
    let mut history = MergedHistory::default();
    history.start_machine("the machine".into());

    for (index, host) in plan.hosts.iter().enumerate() {
        children.schedule_start(start_at + host.get_start_delay(), Node::Host(index));
    }
    for (index, peer) in plan.peers.iter().enumerate() {
        children.schedule_start(
            peer.sessions[0].interval.start - PEER_LEAD_TIME,
            Node::Peer(index),
        );
    }

    let mut progress = Progress::new(plan);
    let mut attackers = HashMap::new();
    while clock.now() < plan.end_at {
        let now = clock.now();
        progress.update(now);
        history
            .records
            .extend(faults.apply_due_actions(now, &mut children)?);
        children.start_due_nodes(now)?;
        let due_at = get_next_second(now)
            .min(children.poll_timeout())
            .min(faults.poll_timeout())
            .min(plan.end_at);
        let entry = tokio::select! {
            () = clock.sleep_until(due_at) => continue,
            entry = children.receive_entry() => entry?,
        };
        let Some(entry) = entry else { continue };
        if let Entry::Record(record) = &entry {
            faults.handle_record(record, &mut children);
        }
        notify_attackers(plan, &entry, &mut attackers, &children);
        history.add_entry(entry);
    }

    faults.kill_stopped_hosts(&mut children);
    let receive_last_entries = async {
        while children.has_running_node() {
            children
                .receive_entry()
                .await?
                .into_iter()
                .for_each(|entry| history.add_entry(entry));
        }
        anyhow::Ok(())
    };
    let has_timed_out = tokio::time::timeout(EXIT_TIMEOUT, receive_last_entries)
        .await
        .ok()
        .transpose()?
        .is_none();
    drop(children);

    let mut banned_peers = Vec::new();
    for index in (preloaded_count as u64..store.count_bans()?).step_by(BAN_PAGE_SIZE) {
        banned_peers.extend(
            store
                .read_log(index, BAN_PAGE_SIZE)?
                .iter()
                .map(|entry| PublicKey(entry.key.peer_id)),
        );
    }
    let events = [
        Event::StoreListed { banned_peers },
        Event::StateRecordsListed(read_state_records(&mut *store)?),
    ];
    history.records.extend(events.map(|event| Record {
        at: plan.end_at,
        node: Node::Host(0),
        event,
    }));
    let mut report = history.create_report(plan);
    if plan.scenario.deployment.cdn_delay_ms.is_some() {
        report.mark_unsupported("deployment.cdn_delay_ms");
    }
    for (index, fault) in plan.scenario.faults.iter().enumerate() {
        if fault.kind.get_host_index().is_some() {
            report.mark_unsupported(format!("faults[{index}]"));
        }
    }
    if has_timed_out {
        report.mark_partial(format!(
            "some processes were still running {EXIT_TIMEOUT:?} after the end"
        ));
    }
    Ok(report)
}

/// Passes on what attackers learn from `entry`. `attackers` has the node of each of their identities.
fn notify_attackers(
    plan: &Plan,
    entry: &Entry,
    attackers: &mut HashMap<PublicKey, Node>,
    children: &Children,
) {
    let send_notice =
        |node, notice| children.send_instruction(node, Instruction::NotifyAttacker(notice));
    let share_capture = |capture: &SharedCapture| {
        for index in plan.list_replayers(capture) {
            send_notice(Node::Peer(index), AttackerNotice::Capture(capture.clone()));
        }
    };
    match entry {
        Entry::Capture(capture) => share_capture(capture),
        Entry::Record(record) => match &record.event {
            Event::Started { peer_id } if !plan.is_honest(peer_id) => {
                attackers.extend([(*peer_id, record.node)])
            }
            Event::Banned { proof, .. } => share_capture(&SharedCapture::Proof(proof.clone())),
            event => {
                if let Some((peer_id, team_index)) = event.get_team_assignment()
                    && let Some(node) = attackers.get(&peer_id)
                {
                    send_notice(*node, AttackerNotice::TeamAssigned(team_index));
                }
            }
        },
        _ => {}
    }
}

//! Runs the production state machines in virtual time, with real bytes and real cryptography.
//!
//! No packet reaches another node in less than the *lookahead*, the shortest path delay. So within
//! a window of that length every node can run alone, on any thread, and the threads meet once per
//! window. Each node orders its packets by arrival time, sender and sequence, so one seed gives one
//! history for any thread count.

mod endpoint;
mod host;
mod network;
mod peer;
mod server_links;
mod servers;
mod splitter_process;
mod store_client;
mod tcp;
#[cfg(test)]
mod tests;
mod viewer_process;

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier, Mutex};

use proofcast_proto::Time;

use crate::attack::Coalition;
use crate::check::check_history;
use crate::history::{Event, Record};
use crate::plan::{Node, Plan};
use crate::report::{Mode, Report};
use crate::source::Source;
use network::{Network, Outbox, Packet};
use peer::Peer;
use servers::Servers;

/// The servers start before the stream, as they would for a real broadcast.
const START_AT: Time = Time::from_micros(-4_000_000);

/// With fewer peers, a thread spends more time at the barrier than it saves.
const MIN_PEERS_PER_THREAD: usize = 16;

/// Simulates `plan` and checks its history. `report_progress` gets the virtual time after each window.
pub fn run_scenario(
    plan: &Plan,
    max_thread_count: NonZeroUsize,
    report_progress: impl FnMut(Time),
) -> Report {
    let source = Source::new(&plan.scenario, plan.end_at);
    let records = simulate_plan(plan, &source, max_thread_count, report_progress);
    check_history(plan, &source, records, Mode::Sim)
}

/// Returns the history of `plan`, ordered by time and node.
pub fn simulate_plan(
    plan: &Plan,
    source: &Source,
    max_thread_count: NonZeroUsize,
    mut report_progress: impl FnMut(Time),
) -> Vec<Record> {
    let thread_count = (plan.peers.len() / MIN_PEERS_PER_THREAD).clamp(1, max_thread_count.get());
    let context = Context {
        plan,
        source,
        network: Network::new(plan),
        coalition: Arc::new(plan.create_coalition()),
    };
    let exchange = Exchange {
        barrier: Barrier::new(thread_count),
        mailboxes: (0..thread_count).map(|_| Mutex::default()).collect(),
    };
    let (context, exchange) = (&context, &exchange);
    let mut records = std::thread::scope(|scope| {
        let workers: Vec<_> = (1..thread_count)
            .map(|index| scope.spawn(move || run_partition(context, exchange, index, &mut |_| {})))
            .collect();
        let mut records = run_partition(context, exchange, 0, &mut report_progress);
        for worker in workers {
            records.extend(
                worker
                    .join()
                    .expect("a node's panic is caught and recorded"),
            );
        }
        records
    });
    records.sort_by_key(|record| (record.at, record.node));
    records
}

/// What every node reads.
struct Context<'a> {
    plan: &'a Plan,
    source: &'a Source,
    network: Network,
    coalition: Arc<Coalition>,
}

/// The only state that threads write to in common.
struct Exchange {
    barrier: Barrier,
    mailboxes: Vec<Mutex<Vec<Packet>>>,
}

/// Runs every `n`th peer, and in partition 0 also the servers.
fn run_partition(
    context: &Context,
    exchange: &Exchange,
    index: usize,
    report_progress: &mut dyn FnMut(Time),
) -> Vec<Record> {
    let (plan, partition_count) = (context.plan, exchange.mailboxes.len());
    let lock_mailbox = |index: usize| {
        exchange.mailboxes[index]
            .lock()
            .expect("no holder of a mailbox panics")
    };
    let mut peers: Vec<_> = (index..plan.peers.len())
        .step_by(partition_count)
        .map(|index| Peer::new(context, index))
        .collect();
    let mut servers = (index == 0).then(|| Servers::new(context));
    let mut outbox = Outbox::new(partition_count);
    let mut arrivals = Vec::new();
    let mut window_end = START_AT;
    while window_end < plan.end_at {
        window_end = (window_end + context.network.lookahead).min(plan.end_at);
        // A faster thread may already have added packets from this window. They arrive after its end.
        std::mem::swap(&mut arrivals, &mut lock_mailbox(index));
        for packet in arrivals.drain(..) {
            match (packet.receiver, &mut servers) {
                (Node::Peer(index), _) => peers[index / partition_count].accept_packet(packet),
                (Node::Host(index), Some(servers)) => servers.accept_packet(index, packet),
                (Node::Host(_), None) => unreachable!("packets for hosts go to partition 0"),
            }
        }
        servers
            .iter_mut()
            .for_each(|servers| servers.run_until(window_end, &mut outbox));
        peers
            .iter_mut()
            .for_each(|peer| peer.run_until(window_end, &mut outbox));
        for (index, packets) in outbox
            .packets
            .iter_mut()
            .enumerate()
            .filter(|(_, packets)| !packets.is_empty())
        {
            lock_mailbox(index).append(packets);
        }
        exchange.barrier.wait();
        report_progress(window_end);
    }
    servers
        .iter_mut()
        .for_each(|servers| servers.finish_run(&mut outbox));
    peers
        .iter_mut()
        .for_each(|peer| peer.finish_run(&mut outbox));
    outbox.records
}

/// Runs one step of a process. A panic ends that process, as it would in production, but not the run.
fn catch_exit(step: impl FnOnce()) -> Result<(), Event> {
    catch_unwind(AssertUnwindSafe(step)).map_err(|panic| {
        let message = panic
            .downcast_ref::<&str>()
            .copied()
            .or(panic.downcast_ref::<String>().map(String::as_str));
        Event::UnscheduledExit {
            reason: format!("panic: {}", message.unwrap_or_default()),
        }
    })
}

/// Returns when a driver's timer fires for `deadline`: on the next tick of its 1 ms timer wheel.
fn round_deadline(now: Time, deadline: Time) -> Time {
    let micros = deadline.as_micros().max(now.as_micros() + 1);
    Time::from_micros(micros.saturating_add((-micros).rem_euclid(1000)))
}

/// A process's monotonic clock. It starts at 0 with the process, so no two nodes share an origin.
#[derive(Clone, Copy)]
struct ProcessClock {
    origin: Time,
}

impl ProcessClock {
    fn to_local(self, time: Time) -> Time {
        Time::from_micros(time.as_micros().saturating_sub(self.origin.as_micros()))
    }

    fn to_global(self, time: Time) -> Time {
        Time::from_micros(time.as_micros().saturating_add(self.origin.as_micros()))
    }
}

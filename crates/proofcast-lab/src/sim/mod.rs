//! Runs the production state machines in virtual time, with real bytes and real cryptography.

mod cache;
mod cache_connections;
mod cpu;
mod endpoint;
#[cfg(test)]
mod fault_tests;
mod feed_link;
mod heap;
mod host;
mod host_capacity;
mod load_meter;
mod network;
#[cfg(test)]
mod open_schedule_tests;
#[cfg(test)]
mod overload_tests;
mod peer;
mod protocol;
#[cfg(test)]
mod region_tests;
mod scheduler;
mod server_links;
mod servers;
mod shared_links;
mod splitter_process;
mod store_client;
mod tcp;
#[cfg(test)]
mod tests;
mod viewer_process;

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use proofcast_proto::Time;

use crate::attack::Coalition;
use crate::authentication::Authority;
use crate::check::check_history;
use crate::history::{Event, Record};
use crate::plan::Plan;
use crate::report::{Mode, Report};
use crate::source::Source;
use cache::Cache;
use network::Network;
use scheduler::Scheduler;

pub use heap::{HeapChange, HeapProbe};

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
    let records = simulate_plan(plan, &source, max_thread_count, None, report_progress);
    Report {
        shares_signature_checks: true,
        ..check_history(plan, &source, records, Mode::Sim)
    }
}

/// Returns the history of `plan`, ordered by time and node. With a `heap_probe`, it includes the
/// heap use of every honest viewer and splitter.
pub fn simulate_plan(
    plan: &Plan,
    source: &Source,
    max_thread_count: NonZeroUsize,
    heap_probe: Option<HeapProbe>,
    report_progress: impl FnMut(Time),
) -> Vec<Record> {
    let thread_count = (plan.peers.len() / MIN_PEERS_PER_THREAD).clamp(1, max_thread_count.get());
    let network = Network::new(plan);
    let context = Context {
        cache: Cache::new(network.fill_delays.clone(), &plan.scenario.faults),
        plan,
        source,
        network,
        coalition: Arc::new(plan.create_coalition()),
        authority: plan.create_authority(),
        heap_probe,
    };
    let mut records = Scheduler::new(&context, thread_count).run_threads(report_progress);
    records.extend(context.cache.list_origin_traffic());
    records.sort_by_key(|record| (record.at, record.node));
    records
}

/// What every node reads.
struct Context<'a> {
    plan: &'a Plan,
    source: &'a Source,
    network: Network,
    /// Empty unless the scenario has a cache.
    cache: Cache,
    coalition: Arc<Coalition>,
    authority: Option<Authority>,
    heap_probe: Option<HeapProbe>,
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

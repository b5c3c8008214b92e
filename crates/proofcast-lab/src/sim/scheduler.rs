//! Runs the nodes on several threads.
//!
//! No packet reaches another node in less than the *lookahead*, the shortest path delay. So within
//! a window of that length every node can run alone, on any thread, and the threads meet once per
//! window. Each node orders its packets by arrival time, sender and sequence, so one seed gives one
//! history for any thread count.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use proofcast_proto::{SharedResults, Time};

use super::network::{Outbox, Packet};
use super::peer::Peer;
use super::servers::Servers;
use super::shared_links::{RoutedPacket, SharedLinks};
use super::{Context, START_AT};
use crate::history::Record;
use crate::plan::Node;
use crate::sync::lock_mutex;

/// About one peer's longest step, which is all that a thread waits for unless another is preempted.
const SPIN_DURATION: Duration = Duration::from_micros(500);

pub(super) struct Scheduler<'a> {
    context: &'a Context<'a>,
    peers: Vec<Mutex<Peer<'a>>>,
    /// One per thread. Each has every `n`th peer, and partition 0 also has the servers.
    partitions: Vec<Partition>,
    /// The mailbox of the shared links, which partition 0 runs.
    routed_packets: Mutex<Vec<RoutedPacket>>,
    barrier: SpinBarrier,
    shared_results: SharedResults,
}

/// Aligned so that two partitions share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct Partition {
    mailbox: Mutex<Vec<Packet>>,
    /// The peers that have work in this window. A thread with none left takes another's.
    due_peers: Mutex<Vec<usize>>,
}

/// The standard barrier sleeps at once, and waking 32 threads takes as long as a window's work.
#[derive(Default)]
struct SpinBarrier {
    /// Over all windows.
    arrival_count: AtomicU64,
    mutex: Mutex<()>,
    condition: Condvar,
}

impl<'a> Scheduler<'a> {
    pub fn new(context: &'a Context<'a>, thread_count: usize) -> Self {
        Self {
            context,
            peers: (0..context.plan.peers.len())
                .map(|index| Mutex::new(Peer::new(context, index)))
                .collect(),
            partitions: (0..thread_count).map(|_| Partition::default()).collect(),
            routed_packets: Mutex::default(),
            barrier: SpinBarrier::default(),
            shared_results: SharedResults::default(),
        }
    }

    /// Returns the records, with those of each node in the order of their creation.
    pub fn run_threads(self, mut report_progress: impl FnMut(Time)) -> Vec<Record> {
        let mut servers = Servers::new(self.context);
        let scheduler = &self;
        let mut outbox = std::thread::scope(|scope| {
            for index in 1..self.partitions.len() {
                scope.spawn(move || scheduler.run_partition(index, None, &mut |_| {}));
            }
            self.run_partition(0, Some(&mut servers), &mut report_progress)
        });
        servers.finish_run(&mut outbox);
        for peer in &self.peers {
            let mut peer = lock_mutex(peer);
            outbox.records.extend(std::mem::take(&mut peer.records));
            peer.finish_run(&mut outbox);
        }
        outbox.records
    }

    fn run_partition(
        &self,
        index: usize,
        mut servers: Option<&mut Servers<'a>>,
        report_progress: &mut dyn FnMut(Time),
    ) -> Outbox {
        // While heap use is measured, each viewer must own its chunks.
        let _guard =
            (self.context.heap_probe.is_none()).then(|| self.shared_results.attach_thread());
        let (end_at, partition_count) = (self.context.plan.end_at, self.partitions.len());
        let mut outbox = Outbox::new(partition_count);
        let (mut arrivals, mut due_peers) = (Vec::new(), Vec::new());
        let (mut window_end, mut arrival_count) = (START_AT, 0);
        let mut shared_links = (index == 0).then(|| SharedLinks::new(self.context.plan));
        while window_end < end_at {
            let window_start = window_end;
            window_end = (window_end + self.context.network.lookahead).min(end_at);
            // A faster thread may already have added packets from this window. They arrive after its end.
            std::mem::swap(
                &mut arrivals,
                &mut lock_mutex(&self.partitions[index].mailbox),
            );
            let mut peers: Vec<_> = self
                .peers
                .iter()
                .skip(index)
                .step_by(partition_count)
                .map(lock_mutex)
                .collect();
            for packet in arrivals.drain(..) {
                match (packet.receiver, &mut servers) {
                    (Node::Peer(index), _) => peers[index / partition_count].accept_packet(packet),
                    (Node::Host(index), Some(servers)) => servers.accept_packet(index, packet),
                    (Node::Host(_), None) => unreachable!("packets for hosts go to partition 0"),
                }
            }
            due_peers.extend(
                (peers.into_iter().zip((index..).step_by(partition_count))).filter_map(
                    |(peer, peer_index)| (peer.poll_timeout() < window_end).then_some(peer_index),
                ),
            );
            lock_mutex(&self.partitions[index].due_peers).append(&mut due_peers);
            if let Some(links) = &mut shared_links {
                let arrivals = std::mem::take(&mut *lock_mutex(&self.routed_packets));
                links.forward_packets(arrivals, window_start, window_end, &mut outbox);
            }
            if let Some(servers) = &mut servers {
                servers.run_until(window_end, &mut outbox);
            }
            for partition in self.partitions[index..]
                .iter()
                .chain(&self.partitions[..index])
            {
                self.run_due_peers(partition, window_end, &mut outbox);
            }
            for (partition, packets) in self.partitions.iter().zip(&mut outbox.packets) {
                if !packets.is_empty() {
                    lock_mutex(&partition.mailbox).append(packets);
                }
            }
            if !outbox.routed_packets.is_empty() {
                lock_mutex(&self.routed_packets).append(&mut outbox.routed_packets);
            }
            arrival_count += partition_count as u64;
            self.barrier.wait_until(arrival_count);
            report_progress(window_end);
        }
        if let Some(links) = shared_links {
            links.finish_run(end_at, &mut outbox);
        }
        outbox
    }

    fn run_due_peers(&self, partition: &Partition, window_end: Time, outbox: &mut Outbox) {
        for index in std::iter::from_fn(|| lock_mutex(&partition.due_peers).pop()) {
            let (mut peer, record_count) = (lock_mutex(&self.peers[index]), outbox.records.len());
            peer.run_until(window_end, outbox);
            // A peer changes threads, so its records stay with it to keep their order.
            peer.records.extend(outbox.records.drain(record_count..));
        }
    }
}

impl SpinBarrier {
    /// Counts this thread's arrival, and returns once there have been `arrival_count` in all.
    fn wait_until(&self, arrival_count: u64) {
        if self.arrival_count.fetch_add(1, Ordering::AcqRel) + 1 == arrival_count {
            drop(lock_mutex(&self.mutex));
            return self.condition.notify_all();
        }
        let is_waiting = || self.arrival_count.load(Ordering::Acquire) < arrival_count;
        let started_at = Instant::now();
        while is_waiting() {
            if started_at.elapsed() >= SPIN_DURATION {
                return drop(
                    self.condition
                        .wait_while(lock_mutex(&self.mutex), |()| is_waiting()),
                );
            }
            std::thread::yield_now();
        }
    }
}

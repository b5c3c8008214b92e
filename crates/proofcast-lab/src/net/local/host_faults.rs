//! Applies faults inside a splitter's process, from the driver's thread or the store's.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};

use nix::sys::signal::{Signal, raise};
use proofcast_proto::Time;
use proofcast_splitter::SplitterStatus;
use tokio::sync::{Notify, watch};

use crate::history::Event;
use crate::net::history_file::{Entry, HistoryWriter};
use crate::net::shaping::AccessLink;
use crate::plan::{Node, Plan};
use crate::scenario::{FaultKind, Trigger};
use crate::sync::lock_mutex;

pub struct HostFaults {
    pub plan: Arc<Plan>,
    pub link: AccessLink,
    pub status: OnceLock<watch::Receiver<SplitterStatus>>,
    /// Held during each store call. A host takes it before it stops, because a stopped process
    /// would keep SQLite's file lock, and the scenario's store survives the loss of any host.
    pub store_call_lock: Mutex<()>,
    pub wall_clock_offset_s: Mutex<f64>,
    pub feed_lost_until: Mutex<Time>,
    pub shutdown: Notify,
    is_stopping: watch::Sender<bool>,
    node: Node,
    history: HistoryWriter,
    armed_indices: Mutex<Vec<usize>>,
    /// A trigger can coincide with its fault's timeout.
    started_indices: Mutex<BTreeSet<usize>>,
}

impl HostFaults {
    pub fn new(plan: Arc<Plan>, node: Node, link: AccessLink, history: HistoryWriter) -> Self {
        Self {
            plan,
            status: OnceLock::new(),
            store_call_lock: Mutex::default(),
            wall_clock_offset_s: Mutex::default(),
            feed_lost_until: Mutex::new(link.clock.now()),
            link,
            shutdown: Notify::new(),
            is_stopping: watch::Sender::new(false),
            node,
            history,
            armed_indices: Mutex::default(),
            started_indices: Mutex::default(),
        }
    }

    /// Sets the deferred faults that [`Self::handle_trigger`] may start.
    pub fn arm_faults(&self, fault_indices: Vec<usize>) {
        *lock_mutex(&self.armed_indices) = fault_indices;
    }

    /// Starts the first armed fault that waits for `trigger`, before the calling thread continues.
    pub fn handle_trigger(&self, trigger: Trigger) {
        let is_triggered =
            |index: &mut usize| self.plan.scenario.faults[*index].trigger == Some(trigger);
        let fault_index = lock_mutex(&self.armed_indices)
            .extract_if(.., is_triggered)
            .next();
        if let Some(fault_index) = fault_index {
            self.apply_fault(fault_index);
        }
    }

    pub fn apply_fault(&self, fault_index: usize) {
        if !lock_mutex(&self.started_indices).insert(fault_index) {
            return;
        }
        let fault = &self.plan.scenario.faults[fault_index];
        let signal = match fault.kind {
            // A stopped process sends nothing and closes no connection. The parent resumes a paused one.
            FaultKind::SplitterPowerLoss {} | FaultKind::SplitterPause {} => Some(Signal::SIGSTOP),
            FaultKind::SplitterCrash {} | FaultKind::StandbyCrash {} => Some(Signal::SIGKILL),
            _ => None,
        };
        let interval = fault.get_interval(self.link.clock.now());
        let _store_call_lock = signal.map(|_| self.store_call_lock.lock());
        self.history.write_event(
            interval.start,
            self.node,
            Event::FaultStarted { fault_index },
        );
        match fault.kind {
            FaultKind::SplitterPowerLoss {}
            | FaultKind::SplitterCrash {}
            | FaultKind::StandbyCrash {} => self.record_counters(),
            FaultKind::SplitterTerminate {} => self.shutdown.notify_one(),
            FaultKind::SplitterPartition { direction } => self
                .link
                .lock_state()
                .link
                .partitions
                .push((interval, direction)),
            FaultKind::SplitterFeedLoss {} => *lock_mutex(&self.feed_lost_until) = interval.end,
            FaultKind::SplitterClockStep { offset_s } => {
                *lock_mutex(&self.wall_clock_offset_s) += offset_s
            }
            _ => {}
        }
        if let Some(signal) = signal {
            self.is_stopping.send_replace(true);
            raise(signal).expect("raise fails only for an invalid signal number");
            self.is_stopping.send_replace(false);
        }
    }

    /// The probe restarts after an injected pause, so that the pause does not count as lag.
    pub async fn record_lags(&self) -> Infallible {
        let mut is_stopping = self.is_stopping.subscribe();
        loop {
            let is_running = !*is_stopping.borrow_and_update();
            tokio::select! {
                biased;
                _ = is_stopping.changed() => {}
                never = self.history.clone().record_lags(), if is_running => return never,
            }
        }
    }

    pub fn record_traffic(&self) {
        let record = self.link.lock_state().take_traffic(self.link.clock.now());
        self.history.write_entries([Entry::Record(record)]);
    }

    /// Writes the last records of a process.
    pub fn record_counters(&self) {
        self.record_traffic();
        self.write_event(self.link.lock_state().take_drop_counts());
        if let Some(status) = self.status.get() {
            self.write_event(Event::from_counters(
                "splitter",
                &status.borrow().group.counters,
            ));
        }
    }

    pub fn write_event(&self, event: Event) {
        self.history
            .write_event(self.link.clock.now(), self.node, event);
    }
}

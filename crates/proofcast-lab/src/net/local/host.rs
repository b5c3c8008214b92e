//! A splitter's process: the production driver, its copy of the feed, and the faults that hit it.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use nix::sys::signal::{Signal, raise};
use proofcast_node::Clock;
use proofcast_node::input::{InputError, MediaSegment};
use proofcast_node::splitter::{MediaSource, SplitterDriver, SplitterOptions};
use proofcast_proto::{SplitterEvent, SplitterStatus, Time};
use tokio::sync::{Notify, watch};

use super::node::{Instruction, Instructions, RunSettings};
use super::store::{FaultyStore, StoreFiles};
use crate::history::Event;
use crate::net::clock::StreamClock;
use crate::net::history_file::{Entry, HistoryWriter};
use crate::net::shaping::{AccessLink, LoopbackTransport, ShapedNetwork};
use crate::net::system::lock_mutex;
use crate::plan::{Node, Plan};
use crate::scenario::FaultKind;
use crate::source::Source;
use crate::time::get_next_second;

struct Host<'a> {
    plan: &'a Plan,
    index: usize,
    link: AccessLink,
    history: &'a HistoryWriter,
    status: watch::Receiver<SplitterStatus>,
    drain_switch: watch::Sender<bool>,
    store_call_lock: Arc<Mutex<()>>,
    wall_clock_offset_s: Arc<Mutex<f64>>,
    feed_lost_until: &'a Mutex<Time>,
    shutdown: Notify,
}

struct Feed<'a> {
    source: Source,
    clock: StreamClock,
    next_write_index: usize,
    lost_until: &'a Mutex<Time>,
}

pub async fn run_host(
    settings: &RunSettings,
    index: usize,
    transport: LoopbackTransport,
    instructions: Instructions,
    history: &HistoryWriter,
) -> anyhow::Result<()> {
    let (plan, clock) = (transport.plan.clone(), settings.clock);
    let link = AccessLink::new(&plan, Node::Host(index), clock);
    let (store_call_lock, wall_clock_offset_s) =
        (Arc::<Mutex<()>>::default(), Arc::<Mutex<f64>>::default());
    let files = StoreFiles::new(&settings.directory);
    let config = plan.create_splitter_config(index);
    let offset_s = wall_clock_offset_s.clone();
    let options = SplitterOptions {
        listen_address: plan.hosts[index].address,
        link_addresses: config
            .servers
            .iter()
            .map(|addresses| addresses[0].to_string())
            .collect(),
        config,
        store: Box::new(FaultyStore {
            store: files.open_store(&plan)?,
            files,
            plan: plan.clone(),
            link: link.clone(),
            call_lock: store_call_lock.clone(),
        }),
        clock: Clock::default(),
        get_wall_time: Box::new(move || read_wall_clock(*lock_mutex(&offset_s))),
        connection_runtime: tokio::runtime::Handle::current(),
    };
    let feed_lost_until = Mutex::new(clock.now());
    let feed = Feed {
        source: Source::new(&plan.scenario, plan.end_at),
        clock,
        next_write_index: 0,
        lost_until: &feed_lost_until,
    };
    let driver = SplitterDriver::new(
        ShapedNetwork {
            link: link.clone(),
            transport,
        },
        options,
    )?;
    let host = Host {
        plan: &plan,
        index,
        link,
        history,
        status: driver.subscribe_status(),
        drain_switch: driver.get_drain_switch(),
        store_call_lock,
        wall_clock_offset_s,
        feed_lost_until: &feed_lost_until,
        shutdown: Notify::new(),
    };
    tokio::select! {
        result = driver.run(feed, host.shutdown.notified(), |event| host.record_event(event)) => result?,
        result = host.follow_instructions(instructions) => result?,
        () = host.record_traffic_until_end() => {}
    }
    host.record_counters();
    Ok(())
}

impl Host<'_> {
    async fn follow_instructions(&self, mut instructions: Instructions) -> anyhow::Result<()> {
        loop {
            // The probe restarts after each instruction, so an injected pause does not count as lag.
            let instruction = tokio::select! {
                instruction = instructions.receive_instruction() => instruction?,
                never = self.history.clone().record_lags() => match never {},
            };
            match instruction {
                Instruction::StartFault { fault_index } => self.apply_fault(fault_index)?,
                Instruction::SetDraining { is_draining } => {
                    self.drain_switch.send_replace(is_draining);
                }
                Instruction::AssignTeam { .. } => {}
            }
        }
    }

    fn apply_fault(&self, fault_index: usize) -> nix::Result<()> {
        let fault = &self.plan.scenario.faults[fault_index];
        let signal = match fault.kind {
            // A stopped process sends nothing and closes no connection. The parent resumes a paused one.
            FaultKind::SplitterPowerLoss {} | FaultKind::SplitterPause {} => Some(Signal::SIGSTOP),
            FaultKind::SplitterCrash {} => Some(Signal::SIGKILL),
            _ => None,
        };
        let interval = fault.get_interval(self.link.clock.now());
        let _store_call_lock = signal.map(|_| self.store_call_lock.lock());
        self.history.write_event(
            interval.start,
            Node::Host(self.index),
            Event::FaultStarted { fault_index },
        );
        match fault.kind {
            FaultKind::SplitterPowerLoss {} | FaultKind::SplitterCrash {} => self.record_counters(),
            FaultKind::SplitterTerminate {} => self.shutdown.notify_one(),
            FaultKind::SplitterPartition { direction } => self
                .link
                .lock_state()
                .partitions
                .push((interval, direction)),
            FaultKind::SplitterFeedLoss {} => *lock_mutex(self.feed_lost_until) = interval.end,
            FaultKind::SplitterClockStep { offset_s } => {
                *lock_mutex(&self.wall_clock_offset_s) += offset_s
            }
            _ => {}
        }
        signal.map_or(Ok(()), raise)
    }

    async fn record_traffic_until_end(&self) {
        let clock = self.link.clock;
        while clock.now() < self.plan.end_at {
            clock
                .sleep_until(get_next_second(clock.now()).min(self.plan.end_at))
                .await;
            self.record_traffic();
        }
    }

    fn record_traffic(&self) {
        self.history.write_entries([Entry::Record(
            self.link.lock_state().take_traffic(self.link.clock.now()),
        )]);
    }

    fn record_counters(&self) {
        self.record_traffic();
        self.write_event(self.link.lock_state().take_drop_counts());
        self.write_event(Event::from_counters(
            "splitter",
            &self.status.borrow().group.counters,
        ));
    }

    fn record_event(&self, event: &SplitterEvent) {
        if let Some(event) = Event::from_splitter_event(self.plan, self.index, event) {
            self.write_event(event);
        }
    }

    fn write_event(&self, event: Event) {
        self.history
            .write_event(self.link.clock.now(), Node::Host(self.index), event);
    }
}

impl MediaSource for Feed<'_> {
    async fn receive_segment(&mut self) -> Result<Option<MediaSegment>, InputError> {
        while let Some(write) = self.source.writes().get(self.next_write_index) {
            self.clock.sleep_until(write.at).await;
            self.next_write_index += 1;
            if write.at >= *lock_mutex(self.lost_until) {
                let packets = self.source.create_bytes(write.packets.clone()).into();
                return Ok(Some(MediaSegment {
                    packets,
                    is_start_point: write.is_start_point,
                }));
            }
        }
        // The run ends the host. An end of input would start a handover.
        std::future::pending().await
    }
}

fn read_wall_clock(offset_s: f64) -> SystemTime {
    let unix_seconds = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs_f64()
        + offset_s;
    SystemTime::UNIX_EPOCH + Duration::from_micros((unix_seconds * 1e6) as u64)
}

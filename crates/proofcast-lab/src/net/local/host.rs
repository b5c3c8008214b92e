//! A splitter's process: the production driver and its copy of the feed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use proofcast_node::Clock;
use proofcast_node::input::{InputError, MediaSegment};
use proofcast_node::splitter::{MediaSource, ServerNames, SplitterDriver, SplitterOptions};
use proofcast_splitter::SplitterEvent;

use super::host_faults::HostFaults;
use super::node::{Instruction, Instructions, RunSettings};
use super::store::{FaultyStore, StoreFiles};
use crate::history::Event;
use crate::net::clock::StreamClock;
use crate::net::history_file::HistoryWriter;
use crate::net::shaping::{AccessLink, LoopbackTransport, ShapedNetwork};
use crate::plan::Node;
use crate::scenario::Trigger;
use crate::source::Source;
use crate::sync::lock_mutex;
use crate::time::get_next_second;

struct Feed<'a> {
    source: &'a Source,
    rendition: proofcast_proto::RenditionIndex,
    clock: StreamClock,
    next_write_index: usize,
    faults: &'a HostFaults,
}

pub async fn run_host(
    settings: &RunSettings,
    index: usize,
    transport: LoopbackTransport,
    mut instructions: Instructions,
    history: &HistoryWriter,
) -> anyhow::Result<()> {
    let (plan, clock) = (transport.plan.clone(), settings.clock);
    let link = AccessLink::new(&plan, Node::Host(index), clock);
    let faults = Arc::new(HostFaults::new(
        plan.clone(),
        Node::Host(index),
        link.clone(),
        history.clone(),
    ));
    let files = StoreFiles::new(&settings.directory);
    let config = plan.create_splitter_config(index);
    let clock_faults = faults.clone();
    let options = SplitterOptions {
        listen_address: plan.hosts[index].address,
        server_names: (plan.list_node_hosts(index).into_iter())
            .map(|index| ServerNames {
                public: plan.hosts[index].address.to_string(),
                private: None,
            })
            .collect(),
        config,
        gateway_networks: Vec::new(),
        spool: files.open_spool(&plan, index),
        store: match plan.is_core_host(index) {
            true => Some(Box::new(FaultyStore {
                store: files.open_store(&plan)?,
                files,
                faults: faults.clone(),
            })),
            false => None,
        },
        clock: Clock::default(),
        get_wall_time: Box::new(move || {
            read_wall_clock(*lock_mutex(&clock_faults.wall_clock_offset_s))
        }),
        connection_runtime: tokio::runtime::Handle::current(),
        shard_runtimes: vec![tokio::runtime::Handle::current()],
    };

    let source = Source::new(&plan.scenario, plan.end_at);
    let feeds = source.feeds().iter().map(|(rendition, _)| Feed {
        source: &source,
        rendition,
        clock,
        next_write_index: 0,
        faults: &faults,
    });
    let driver = SplitterDriver::new(ShapedNetwork { link, transport }, options)?;
    faults.status.get_or_init(|| driver.subscribe_status());
    let drain_switch = driver.get_drain_switch();
    let follow_instructions = async {
        loop {
            match instructions.receive_instruction().await? {
                Instruction::StartFault { fault_index } => faults.apply_fault(fault_index),
                Instruction::ArmFaults { fault_indices } => faults.arm_faults(fault_indices),
                Instruction::SetDraining { is_draining } => {
                    _ = drain_switch.send_replace(is_draining)
                }
                Instruction::NotifyAttacker(_) => {}
            }
        }
    };
    let record_traffic = async {
        while clock.now() < plan.end_at {
            clock
                .sleep_until(get_next_second(clock.now()).min(plan.end_at))
                .await;
            faults.record_traffic();
        }
    };
    // The driver shows each event before it carries it out, and a proof precedes its ban's events.
    let observe_event = |event: &SplitterEvent| {
        if let SplitterEvent::ForgeryProven(_) = event {
            faults.handle_trigger(Trigger::FirstBan);
        } else if let Some(event) = Event::from_splitter_event(&plan, index, event) {
            faults.write_event(event);
        }
    };
    let result: anyhow::Result<()> = tokio::select! {
        result = driver.run(feeds, faults.shutdown.notified(), observe_event) => Ok(result?),
        result = follow_instructions => result,
        never = faults.record_lags() => match never {},
        () = record_traffic => Ok(()),
    };
    faults.record_counters();
    result
}

impl MediaSource for Feed<'_> {
    async fn receive_segment(&mut self) -> Result<Option<MediaSegment>, InputError> {
        while let Some(write) = self.source.writes().get(self.next_write_index) {
            let is_own = write.rendition == self.rendition;
            if is_own {
                self.clock.sleep_until(write.at).await;
            }
            self.next_write_index += 1;
            if is_own && write.at >= *lock_mutex(&self.faults.feed_lost_until) {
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

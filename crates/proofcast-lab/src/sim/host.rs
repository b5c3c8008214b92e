//! One splitter machine: its process, its copy of the feed, and the faults that act on it alone.

use std::time::Duration;

use proofcast_proto::Time;
use proofcast_server::FeedEvent;
use proofcast_splitter::{Command, SplitterEvent, StoreEvent};
use proofcast_store::MemoryStore;

use super::endpoint::Endpoint;
use super::feed_link::FeedLink;
use super::network::{Notice, Outbox};
use super::splitter_process::SplitterProcess;
use super::store_client::{Spool, deliver_output, list_new_bans};
use super::{Context, START_AT};
use crate::history::Event;
use crate::plan::Node;
use crate::scenario::{FaultKind, Trigger};
use crate::time::convert_to_seconds;

/// The wall clock at the start of the stream: an instant in 2027.
pub(super) const START_UNIX_SECONDS: f64 = 1.8e9;

pub(super) struct Host<'a> {
    context: &'a Context<'a>,
    index: usize,
    pub endpoint: Endpoint<'a>,
    pub process: Option<SplitterProcess<'a>>,
    /// The spooled records that the last process left for the next.
    is_core: bool,
    spool: Spool,
    /// When the next process starts, if none is running then.
    start_at: Time,
    paused_until: Time,
    feed_lost_until: Time,
    /// `None` if the feed bypasses the link.
    feed_link: Option<FeedLink>,
    next_write_index: usize,
    wall_clock_offset_s: f64,
}

impl<'a> Host<'a> {
    pub fn new(context: &'a Context<'a>, index: usize) -> Self {
        let limits = (context.plan.scenario.deployment.host_limits.clone()).unwrap_or_default();
        let mut endpoint = Endpoint::new(context, Node::Host(index), limits.socket_capacity);
        endpoint.has_private_network = limits.has_private_network;
        endpoint.is_powered = true;

        Self {
            context,
            index,
            endpoint,
            process: None,
            is_core: context.plan.is_core_host(index),
            spool: Spool::default(),
            start_at: START_AT + context.plan.hosts[index].get_start_delay(),
            paused_until: Time::MIN,
            feed_lost_until: Time::MIN,
            feed_link: (limits.has_feed_on_link && context.plan.is_core_host(index))
                .then(|| FeedLink::new(context, index)),
            next_write_index: 0,
            wall_clock_offset_s: 0.0,
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let write_at = self.get_write_arrival();
        let process_at = self.process.as_ref().map_or(self.start_at, |process| {
            process.poll_timeout().min(write_at).max(self.paused_until)
        });
        let feed_at = (self.feed_link.as_ref()).map_or(Time::MAX, FeedLink::poll_timeout);
        let deadline = process_at.min(feed_at).min(self.endpoint.poll_arrival());
        self.endpoint
            .poll_timeout()
            .map_or(deadline, |at| at.min(deadline))
    }

    /// Runs the first half of a step, which has no effect outside the process except on the store.
    /// Returns the steps of an expulsion that were reached.
    pub fn handle_inputs(
        &mut self,
        now: Time,
        store: &mut MemoryStore,
        sync_latency: Duration,
        outbox: &mut Outbox,
    ) -> Vec<Trigger> {
        self.endpoint.receive_packets(now, outbox);
        if let Some(feed_link) = &mut self.feed_link {
            feed_link.handle_timeout(now, &mut self.endpoint);
        }
        if self.process.is_none() && now >= self.start_at {
            self.start_process(now);
        }
        if let Some(throttle_end) = self.endpoint.cpu.get_throttle_end() {
            self.paused_until = self.paused_until.max(throttle_end);
        }
        let unread_write = self.get_unread_write();
        if let Some(write) = unread_write.filter(|_| self.process.is_some()) {
            let load = &mut self.endpoint.load.second;
            load.max_feed_delay = load.max_feed_delay.max(now - write.at);
        }
        if now >= self.paused_until {
            self.read_feed(now);
        }
        let notices = std::mem::take(&mut self.endpoint.notices);
        let mut triggers = Vec::new();
        let Some(process) = self.process.as_mut().filter(|_| now >= self.paused_until) else {
            return triggers;
        };
        let (local_now, plan) = (process.clock.to_local(now), self.context.plan);
        process.store.is_disk_full = plan.is_disk_full(now, self.index);
        let peer_ids = process.store.poll_synced_peers(now, sync_latency);
        if !peer_ids.is_empty() {
            (process.splitter).call(|splitter| {
                splitter.handle_store(local_now, StoreEvent::BansSpooled(peer_ids))
            });
        }
        if let Some(output) = process.store.handle_timeout(now, store, sync_latency) {
            process
                .splitter
                .call(|splitter| deliver_output(splitter, local_now, &output));
            for peer_id in list_new_bans(&output.durable_bans) {
                outbox.push_record(now, self.endpoint.node, Event::BanConfirmed { peer_id });
                triggers.extend(
                    process
                        .banned_peers
                        .contains(&peer_id)
                        .then_some(Trigger::FirstCommit),
                );
            }
        }
        process.handle_inputs(now, &mut self.endpoint, outbox);
        let has_ban = process
            .events
            .iter()
            .any(|event| matches!(event, SplitterEvent::ForgeryProven(_)));
        triggers.extend(has_ban.then_some(Trigger::FirstBan));
        for notice in notices {
            if let Notice::Observed(trigger, peer_id) = notice
                && (trigger == Trigger::FirstRejection || process.banned_peers.contains(&peer_id))
            {
                triggers.push(trigger);
            }
        }
        triggers
    }

    /// Runs the second half of a step. A fault between the halves loses these outputs.
    pub fn send_outputs(&mut self, now: Time, store: &mut MemoryStore, outbox: &mut Outbox) {
        let mut is_finished = false;
        if let Some(process) = self.process.as_mut().filter(|_| now >= self.paused_until) {
            let unix_seconds =
                START_UNIX_SECONDS + convert_to_seconds(now) + self.wall_clock_offset_s;
            process.send_outputs(now, unix_seconds, &mut self.endpoint, outbox);
            is_finished = process
                .splitter
                .is_shutdown_complete(process.clock.to_local(now));
            if is_finished
                && let Some(record) =
                    (process.splitter).create_exit_record(process.clock.to_local(now))
            {
                process.store.write_exit_record(record, store);
            }
        }
        self.endpoint.send_segments(now, outbox);
        if is_finished {
            // A shutdown can outlast the fault's duration, and time must not run backward.
            self.start_at = self.start_at.max(now);
            self.stop_process(now, outbox);
        }
    }

    /// Applies the fault at `fault_index` of the scenario, if it is one that acts on a single host.
    pub fn apply_fault(&mut self, now: Time, fault_index: usize, outbox: &mut Outbox) {
        let fault = &self.context.plan.scenario.faults[fault_index];
        let interval = fault.get_interval(now);
        outbox.push_record(now, self.endpoint.node, Event::FaultStarted { fault_index });
        match fault.kind {
            FaultKind::SplitterPowerLoss {} => {
                self.start_at = Time::MAX;
                self.endpoint.cut_power();
                self.stop_process(now, outbox);
            }
            FaultKind::SplitterCrash {}
            | FaultKind::StandbyCrash {}
            | FaultKind::HostCrash { .. } => {
                self.start_at = interval.end;
                self.stop_process(now, outbox);
            }
            FaultKind::SplitterTerminate {} => {
                self.start_at = interval.end;
                if let Some(process) = &mut self.process {
                    let local_now = process.clock.to_local(now.max(self.paused_until));
                    process
                        .splitter
                        .call(|splitter| splitter.handle_command(local_now, Command::Shutdown));
                }
            }
            FaultKind::SplitterPause {} => self.paused_until = self.paused_until.max(interval.end),
            FaultKind::SplitterPartition { direction } => {
                self.endpoint.link.partitions.push((interval, direction))
            }
            FaultKind::SplitterFeedLoss {} => {
                self.feed_lost_until = self.feed_lost_until.max(interval.end)
            }
            FaultKind::SplitterClockStep { offset_s } => self.wall_clock_offset_s += offset_s,
            FaultKind::StandbyReplacement {} if self.process.is_none() => {
                // Only a replacement starts a process after a power loss, so the disk is lost here.
                self.spool = Spool::default();
                self.start_at = now;
            }
            _ => {}
        }
    }

    pub fn stop_process(&mut self, now: Time, outbox: &mut Outbox) {
        let Some(process) = self.process.take() else {
            return;
        };
        self.spool = process.store.into_spool();
        let counters = process
            .splitter
            .get_status(process.clock.to_local(now))
            .group
            .counters;
        outbox.push_record(
            now,
            self.endpoint.node,
            Event::from_counters("splitter", &counters),
        );
        for event in process.splitter.finish_measurement() {
            outbox.push_record(now, self.endpoint.node, event);
        }
        self.endpoint.tcp.reset_connections();
        self.endpoint.send_segments(now, outbox);
    }

    /// An edge has no feed.
    fn get_unread_write(&self) -> Option<&'a crate::source::Write> {
        let write = self.context.source.writes().get(self.next_write_index);
        write.filter(|_| self.is_core)
    }

    /// Returns when the next write of the source has reached this host.
    fn get_write_arrival(&self) -> Time {
        let write = self.get_unread_write();
        write.map_or(Time::MAX, |write| match &self.feed_link {
            Some(feed_link) => feed_link.get_arrival(self.next_write_index),
            None => self.context.plan.get_feed_arrival(write.at, self.index),
        })
    }

    fn read_feed(&mut self, now: Time) {
        let (plan, source) = (self.context.plan, self.context.source);
        while self.get_write_arrival() <= now
            && let Some(process) = &mut self.process
        {
            let write = &source.writes()[self.next_write_index];
            self.next_write_index += 1;
            if write.at >= self.feed_lost_until
                && !plan.is_write_lost(write.at, self.next_write_index, self.index)
            {
                let local_now = process.clock.to_local(now);
                process.splitter.call(|splitter| {
                    splitter.handle_rendition_feed(
                        local_now,
                        write.rendition,
                        FeedEvent::Media {
                            packets: source.create_bytes(write.packets.clone()).into(),
                            is_start_point: write.is_start_point,
                        },
                    )
                });
            }
        }
    }

    fn start_process(&mut self, now: Time) {
        (self.start_at, self.paused_until) = (Time::MAX, Time::MIN);
        self.next_write_index = self.context.source.writes().partition_point(|write| {
            self.context.plan.get_feed_arrival(write.at, self.index) < now
        });
        self.endpoint.is_powered = true;
        self.endpoint.tcp.is_listening = true;
        self.endpoint.clear_socket();
        let spool = std::mem::take(&mut self.spool);
        self.process = Some(SplitterProcess::new(now, self.context, self.index, spool));
    }
}

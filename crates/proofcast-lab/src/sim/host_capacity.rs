//! Measures the hosts' steady load, and gives them the capacities of `deployment.host_limits`.

use std::collections::BTreeMap;

use proofcast_proto::Time;

use super::cpu::DEFAULT_PERIOD;
use super::host::Host;
use super::network::Outbox;
use crate::history::{Event, HostCapacity};
use crate::link::PacketQueue;
use crate::plan::Plan;
use crate::time::convert_to_time;

pub(super) struct HostLimiter<'a> {
    plan: &'a Plan,
    state: State,
}

enum State {
    Warmup,
    /// Holds each host's usage at the end of the warmup.
    Measuring(Vec<Usage>),
    Done,
}

/// Packets, received kilobits and seconds of CPU.
type Usage = [f64; 3];

impl<'a> HostLimiter<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let state = match &plan.scenario.deployment.host_limits {
            Some(limits) if limits.has_headroom() => State::Warmup,
            Some(_) => State::Measuring(Vec::new()),
            None => State::Done,
        };
        Self { plan, state }
    }

    pub fn poll_timeout(&self) -> Time {
        match (&self.state, &self.plan.scenario.deployment.host_limits) {
            (State::Warmup, _) => convert_to_time(self.plan.scenario.warmup_s),
            (State::Measuring(_), Some(limits)) => convert_to_time(limits.start_s),
            _ => Time::MAX,
        }
    }

    pub fn handle_timeout(&mut self, hosts: &mut [Host], outbox: &mut Outbox) {
        let now = self.poll_timeout();
        match std::mem::replace(&mut self.state, State::Done) {
            State::Warmup => self.state = State::Measuring(hosts.iter().map(get_usage).collect()),
            State::Measuring(initial) => self.limit_hosts(now, &initial, hosts, outbox),
            State::Done => {}
        }
    }

    fn limit_hosts(&self, now: Time, initial: &[Usage], hosts: &mut [Host], outbox: &mut Outbox) {
        let scenario = &self.plan.scenario;
        let Some(limits) = &scenario.deployment.host_limits else {
            return;
        };
        let measure_rate = |resource_index: usize| {
            let mut group_maxima = BTreeMap::new();
            for ((host, initial), plan) in hosts.iter().zip(initial).zip(&self.plan.hosts) {
                let maximum = group_maxima.entry(plan.group_index).or_insert(1e-6);
                *maximum =
                    (get_usage(host)[resource_index] - initial[resource_index]).max(*maximum);
            }
            group_maxima.values().sum::<f64>() / (limits.start_s - scenario.warmup_s)
        };
        let select_capacity = |resource_index, absolute: Option<f64>, headroom: Option<f64>| {
            absolute.or(headroom.map(|headroom| headroom * measure_rate(resource_index)))
        };
        let capacity = HostCapacity {
            packets_per_s: select_capacity(0, limits.packets_per_s, limits.packet_headroom),
            downlink_kbps: select_capacity(1, limits.downlink_kbps, limits.downlink_headroom),
            cpu_cores: select_capacity(2, limits.cpu_budget_cores, limits.cpu_headroom),
        };
        let event = Event::HostsLimited(Box::new(capacity));
        outbox.push_record(now, hosts[0].endpoint.node, event);
        for Host { endpoint, .. } in hosts {
            endpoint.packet_queue =
                (capacity.packets_per_s).map(|rate| PacketQueue::new(rate, limits.queue_ms));
            if let Some(rate_kbps) = capacity.downlink_kbps {
                endpoint.link.downlink.set_rate(rate_kbps);
            }
            (endpoint.cpu).set_budget(now, capacity.cpu_cores, DEFAULT_PERIOD);
        }
    }
}

fn get_usage(host: &Host) -> Usage {
    let endpoint = &host.endpoint;
    let (packet_count, received_bytes) = endpoint.load.get_totals();
    [
        packet_count as f64,
        received_bytes as f64 / 125.0,
        endpoint.cpu.get_total_seconds(),
    ]
}

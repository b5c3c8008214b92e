//! Counts what a host's link and CPU are offered, second by second.

use std::time::Duration;

use super::cpu::Cpu;
use super::network::{Packet, Payload};
use crate::history::{Event, HostLoad};
use crate::plan::{Node, Plan};

#[derive(Default)]
pub(super) struct LoadMeter {
    pub second: HostLoad,
    /// The totals before `second`.
    packet_count: u64,
    received_bytes: u64,
    cpu_seconds: f64,
}

impl LoadMeter {
    /// Counts a packet that reaches the host's link, if an honest viewer sent it.
    pub fn count_viewer_packet(&mut self, plan: &Plan, packet: &Packet) {
        match (packet.sender, &packet.payload) {
            (Node::Peer(index), Payload::Segment(_)) if plan.peers[index].is_honest() => {
                *self.second.viewer_segment_counts.entry(index).or_default() += 1
            }
            (Node::Peer(index), _) if plan.peers[index].is_honest() => {
                self.second.viewer_datagram_count += 1
            }
            _ => {}
        }
    }

    /// `wait` is `None` for a packet that a queue dropped.
    pub fn record_wait(&mut self, wait: Option<Duration>) {
        match wait {
            Some(wait) => self.second.max_queue_delay = self.second.max_queue_delay.max(wait),
            None => self.second.dropped_count += 1,
        }
    }

    /// Returns the packets in both directions, and the received bytes, since the start of the run.
    pub fn get_totals(&self) -> (u64, u64) {
        (
            self.packet_count + self.second.packet_count,
            self.received_bytes + self.second.received_bytes,
        )
    }

    /// Ends the second.
    pub fn take_event(&mut self, cpu: &Cpu) -> Event {
        (self.packet_count, self.received_bytes) = self.get_totals();
        let previous_seconds = std::mem::replace(&mut self.cpu_seconds, cpu.get_total_seconds());
        self.second.cpu_seconds = self.cpu_seconds - previous_seconds;
        Event::HostLoad(Box::new(std::mem::take(&mut self.second)))
    }
}

//! One direction of an access link: a tail-drop queue, then loss, delay and jitter.

use std::net::SocketAddr;
use std::ops::Range;

use proofcast_proto::Time;
use proofcast_proto::rate_limit::TokenBucket;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use super::RateCycle;
use crate::plan::PeerFault;
use crate::random::draw_exponential;
use crate::scenario::{Direction, FaultKind, LinkClass};

const IP_HEADER_SIZE: usize = 20;

/// A full queue drops cross traffic too, so the link never serves it alone.
const MAX_CROSS_TRAFFIC_RATIO: f64 = 0.98;

/// `udp_throttle` passes a burst of this many seconds at its rate.
const THROTTLE_BURST_SECONDS: f64 = 0.25;

/// Times inside are fractional microseconds, because a fast link sends a packet in less than one.
pub struct LinkHalf {
    class: LinkClass,
    micros_per_byte: f64,
    rate_cycle: RateCycle,
    /// The time that the queue needed to drain at the full rate, at `updated_at`.
    backlog: f64,
    /// As [`RateCycle`]'s service.
    updated_at: f64,
    /// The current or next loss burst.
    burst: Range<f64>,
    faults: Vec<PeerFault>,
    /// The interval of each `udp_throttle`, and its budget in bytes.
    throttles: Vec<(Range<Time>, TokenBucket)>,
    /// Separate from `random`, so that bursts fall at the same times whatever the traffic is.
    burst_random: SmallRng,
    random: SmallRng,
    drop_counts: DropCounts,
}

/// Dropped packets by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct DropCounts {
    pub queue: u64,
    pub loss: u64,
    pub burst: u64,
    pub mtu: u64,
    pub fault: u64,
}

impl LinkHalf {
    pub(super) fn new(
        class: &LinkClass,
        direction: Direction,
        faults: &[PeerFault],
        mut random: SmallRng,
    ) -> Self {
        let is_uplink = direction == Direction::Uplink;
        let applies = |fault: &&PeerFault| match fault.kind {
            FaultKind::LinkOutage {
                direction: affected,
            } => [Direction::Both, direction].contains(&affected),
            FaultKind::PeerPartition { .. } => true,
            FaultKind::CrossTraffic { .. } | FaultKind::PacketCorruption { .. } => is_uplink,
            _ => false,
        };
        let create_throttle = |fault: &PeerFault| match fault.kind {
            FaultKind::UdpThrottle {
                rate_kbps,
                direction: affected,
            } if [Direction::Both, direction].contains(&affected) => {
                let rate = rate_kbps * 125.0;
                let budget = TokenBucket::new(rate, rate * THROTTLE_BURST_SECONDS);
                Some((fault.interval.clone(), budget))
            }
            _ => None,
        };
        let has_bursts = class.burst_loss_interval_s > 0.0 && class.burst_loss_duration_ms > 0.0;
        Self {
            class: class.clone(),
            micros_per_byte: 8000.0
                / if is_uplink {
                    class.uplink_kbps
                } else {
                    class.downlink_kbps
                },
            rate_cycle: RateCycle::default(),
            backlog: 0.0,
            updated_at: f64::MIN,
            burst: if has_bursts {
                0.0..0.0
            } else {
                f64::MAX..f64::MAX
            },
            faults: faults.iter().filter(applies).cloned().collect(),
            throttles: faults.iter().filter_map(create_throttle).collect(),
            burst_random: SmallRng::from_rng(&mut random),
            random,
            drop_counts: DropCounts::default(),
        }
    }

    pub(super) fn with_rate_cycle(self, rate_cycle: RateCycle) -> Self {
        Self { rate_cycle, ..self }
    }

    /// Offers a packet of `size` bytes with its IP header, to or from `remote`.
    /// Returns when it leaves this half, or `None` if it is lost.
    pub fn transmit_packet(&mut self, now: Time, remote: SocketAddr, size: usize) -> Option<Time> {
        let (service, rate_ratio) = self.rate_cycle.convert_to_service(now.as_micros() as f64);
        let fragment_count = self.count_fragments(size);
        self.drain_queue(service);
        let drop_count = if self.is_blocked(now, remote) {
            &mut self.drop_counts.fault
        } else if fragment_count > 1 && self.class.drops_fragments {
            &mut self.drop_counts.mtu
        } else if self.backlog > self.class.queue_ms * 1e3 * rate_ratio {
            &mut self.drop_counts.queue
        } else {
            self.backlog += self.get_wire_size(size) as f64 * self.micros_per_byte;
            let sent_at = self.rate_cycle.convert_to_micros(service + self.backlog);
            if self.is_in_burst(sent_at) {
                &mut self.drop_counts.burst
            } else if (0..fragment_count)
                .any(|_| self.random.random::<f64>() < self.class.loss_ratio)
            {
                &mut self.drop_counts.loss
            } else {
                let delay_ms =
                    self.class.delay_ms + self.class.jitter_ms * self.random.random::<f64>();
                return Some(Time::from_micros((sent_at + delay_ms * 1e3) as i64));
            }
        };
        *drop_count += 1;
        None
    }

    pub fn has_faults(&self) -> bool {
        !self.faults.is_empty()
    }

    /// Changes the rate for the packets that are not queued yet.
    pub fn set_rate(&mut self, rate_kbps: f64) {
        self.micros_per_byte = 8000.0 / rate_kbps;
    }

    /// Applies `udp_throttle` to a datagram with a payload of `size` bytes, and returns whether it passes.
    pub fn admit_datagram(&mut self, now: Time, size: usize) -> bool {
        let size = (size + super::UDP_HEADER_SIZE) as f64;
        let is_admitted = (self.throttles.iter_mut())
            .all(|(interval, budget)| !interval.contains(&now) || budget.try_take(now, size));
        self.drop_counts.fault += u64::from(!is_admitted);
        is_admitted
    }

    /// Applies `packet_corruption` to an outbound datagram, and returns how many copies to transmit.
    pub fn corrupt_datagram(&mut self, now: Time, datagram: &mut [u8]) -> usize {
        let mut copy_count = 1;
        for fault in self
            .faults
            .iter()
            .filter(|fault| fault.interval.contains(&now))
        {
            if let FaultKind::PacketCorruption {
                corruption_ratio,
                duplication_ratio,
            } = fault.kind
            {
                if !datagram.is_empty() && self.random.random_bool(corruption_ratio) {
                    let bit_index = self.random.random_range(0..datagram.len() * 8);
                    datagram[bit_index / 8] ^= 1 << (bit_index % 8);
                }
                copy_count += usize::from(self.random.random_bool(duplication_ratio));
            }
        }
        copy_count
    }

    /// Returns `size` plus the IP headers that fragmentation adds.
    pub fn get_wire_size(&self, size: usize) -> usize {
        size + (self.count_fragments(size) - 1) * IP_HEADER_SIZE
    }

    /// Returns the drops since the last call.
    pub fn take_drop_counts(&mut self) -> DropCounts {
        std::mem::take(&mut self.drop_counts)
    }

    fn count_fragments(&self, size: usize) -> usize {
        if size <= self.class.mtu_bytes {
            return 1;
        }
        // Fragment offsets count units of 8 bytes.
        (size - IP_HEADER_SIZE).div_ceil((self.class.mtu_bytes - IP_HEADER_SIZE) / 8 * 8)
    }

    /// Cross traffic is a fluid in the same FIFO queue: it slows the drain, not a packet's own service.
    fn drain_queue(&mut self, service: f64) {
        let elapsed = (service - self.updated_at).max(0.0);
        let mut cross_traffic = 0.0;
        for fault in &self.faults {
            if let FaultKind::CrossTraffic { uplink_utilization } = fault.kind {
                let [start, end] = [fault.interval.start, fault.interval.end]
                    .map(|at| self.rate_cycle.convert_to_service(at.as_micros() as f64).0);
                let (start, end) = (start.max(self.updated_at), end.min(service));
                cross_traffic += (end - start).max(0.0) * uplink_utilization;
            }
        }
        self.backlog = (self.backlog - elapsed
            + cross_traffic.min(elapsed * MAX_CROSS_TRAFFIC_RATIO))
        .max(0.0);
        self.updated_at = self.updated_at.max(service);
    }

    fn is_blocked(&self, now: Time, remote: SocketAddr) -> bool {
        self.faults
            .iter()
            .filter(|fault| fault.interval.contains(&now))
            .any(|fault| {
                matches!(fault.kind, FaultKind::LinkOutage { .. })
                    || fault.unreachable.iter().any(|range| range.contains(remote))
            })
    }

    fn is_in_burst(&mut self, micros: f64) -> bool {
        while micros >= self.burst.end {
            let start = self.burst.end
                + draw_exponential(
                    &mut self.burst_random,
                    self.class.burst_loss_interval_s * 1e6,
                );
            self.burst = start..start + (self.class.burst_loss_duration_ms * 1e3).max(1.0);
        }
        micros >= self.burst.start
    }
}

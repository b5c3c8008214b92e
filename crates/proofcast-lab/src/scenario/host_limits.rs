//! The capacities of a splitter's machine other than its uplink. Only the simulator applies them.

use serde::{Deserialize, Serialize};

/// A capacity is absolute, or a *headroom*: a multiple of the steady load that the run measures from
/// `warmup_s` to `start_s`. The steady load is the sum, over the groups, of the busiest host's.
#[derive(Clone, Debug, Deserialize, Serialize, PartialEq)]
#[serde(default, deny_unknown_fields)]
pub struct HostLimits {
    /// The capacities apply from this instant.
    pub start_s: f64,
    /// Both directions share this rate and its queue.
    pub packets_per_s: Option<f64>,
    pub packet_headroom: Option<f64>,
    pub downlink_kbps: Option<f64>,
    pub downlink_headroom: Option<f64>,
    pub cpu_budget_cores: Option<f64>,
    pub cpu_headroom: Option<f64>,
    /// The depth of the packet queue and of both byte queues.
    pub queue_ms: f64,
    /// The datagrams that the socket holds.
    pub socket_capacity: usize,
    /// Whether the feed crosses the downlink and the packet queue.
    pub has_feed_on_link: bool,
    /// Whether the traffic between hosts bypasses the packet queue.
    pub has_private_network: bool,
}

impl HostLimits {
    pub fn has_headroom(&self) -> bool {
        (self.packet_headroom.or(self.downlink_headroom))
            .or(self.cpu_headroom)
            .is_some()
    }
}

impl Default for HostLimits {
    fn default() -> Self {
        Self {
            start_s: 0.0,
            packets_per_s: None,
            packet_headroom: None,
            downlink_kbps: None,
            downlink_headroom: None,
            cpu_budget_cores: None,
            cpu_headroom: None,
            queue_ms: 100.0,
            // As many as fit the production driver's 32 MiB socket buffer.
            socket_capacity: 29_000,
            has_feed_on_link: false,
            has_private_network: false,
        }
    }
}

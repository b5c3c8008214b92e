//! Scheduled faults of servers and viewers.

use std::ops::Range;
use std::time::Duration;

use proofcast_proto::Time;
use serde::{Deserialize, Serialize};

use super::{Selector, get_default};

/// One fault. [`FaultKind`] refuses the keys that are unknown here.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Fault {
    pub at_s: f64,
    /// When omitted, the fault lasts until the end of the run.
    pub duration_s: Option<f64>,
    /// Server faults act on the host that serves this team when the fault starts.
    #[serde(default)]
    pub team_index: usize,
    /// In place of `team_index`: a power loss of every host in this region.
    pub region: Option<String>,
    /// Defers a fault of one host until an event, for at most `trigger_timeout_s`.
    pub trigger: Option<Trigger>,
    pub trigger_timeout_s: Option<f64>,
    /// The peers that a viewer fault acts on.
    #[serde(default)]
    pub viewers: Selector,
    /// The sampled share of `viewers`, or of the monitors.
    #[serde(default = "get_default::<f64, 1>")]
    pub fraction: f64,
    #[serde(flatten)]
    pub kind: FaultKind,
}

impl Fault {
    /// Returns the interval during which the fault holds if it starts at `start`.
    pub fn get_interval(&self, start: Time) -> Range<Time> {
        match (&self.kind, self.duration_s) {
            (FaultKind::NatRebinding {}, _) => start..start,
            (FaultKind::SplitterPowerLoss {}, _) | (_, None) => start..Time::MAX,
            (_, Some(duration_s)) => start..start + Duration::from_secs_f64(duration_s),
        }
    }

    /// Applies `fraction` to `count` peers. A fraction above 0 selects at least one.
    pub fn count_sample(&self, count: usize) -> usize {
        let exact_count = self.fraction * count as f64;
        (exact_count.round() as usize).max(usize::from(exact_count > 0.0))
    }
}

/// What fails. Variants without fields have braces because a unit variant accepts unknown keys.
#[derive(Clone, Debug, Deserialize, Serialize, PartialEq)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// Permanent: the disk is lost and no connection is closed.
    SplitterPowerLoss {},
    SplitterPause {},
    /// Cuts the host off from the other servers and the store, but not from viewers.
    SplitterPartition {
        #[serde(default)]
        direction: Direction,
    },
    /// SIGKILL: connections are reset, and the process restarts after `duration_s`.
    SplitterCrash {},
    /// SIGTERM: the process hands over and exits, and restarts after `duration_s`.
    SplitterTerminate {},
    /// As `SplitterCrash`, on a host that is not active.
    StandbyCrash {},
    /// The host receives no source data, while the other hosts do.
    SplitterFeedLoss {},
    HostPartition(HostPartition),
    /// As `SplitterCrash`, whatever the host's role.
    HostCrash {
        host_index: usize,
    },
    /// The host's disk accepts only new bans, for which the spool has reserved space.
    HostDiskFull {
        host_index: usize,
    },
    /// The host's copy of the source is late, or lacks some writes.
    FeedImpairment {
        host_index: usize,
        #[serde(default)]
        lag_s: f64,
        #[serde(default)]
        loss_ratio: f64,
    },
    SplitterClockStep {
        offset_s: f64,
    },
    /// The group moves its viewers to the other groups.
    GroupDrain {},
    /// A failed host returns with an empty disk.
    StandbyReplacement {},
    SplitterDiskLatency {
        sync_latency_ms: f64,
    },
    /// Every store operation fails.
    StoreOutage {},
    /// Every store write fails.
    StoreFull {},
    /// The store reverts to the contents that it had `backup_age_s` earlier.
    StoreRestore {
        backup_age_s: f64,
    },
    /// The operator revokes the active host's key, or else one that no host uses.
    KeyRevocation {
        #[serde(default)]
        is_key_in_use: bool,
    },
    /// The operator runs `proofcast match end`.
    MatchEnd {},
    /// The operator runs `proofcast match start`.
    MatchStart {},
    /// The HTTP cache holds every request until its timeout, and then fails it.
    CacheOutage {},
    MonitorCrash {},
    SourceStall {
        #[serde(default = "get_default::<f64, 4>")]
        flush_rate_ratio: f64,
    },
    LinkOutage {
        #[serde(default)]
        direction: Direction,
    },
    PeerPartition {
        #[serde(default)]
        other_viewers: Selector,
    },
    CrossTraffic {
        uplink_utilization: f64,
    },
    /// The router drops UDP beyond `rate_kbps`, and passes TCP.
    UdpThrottle {
        rate_kbps: f64,
        #[serde(default)]
        direction: Direction,
    },
    NatRebinding {},
    ViewerPause {},
    /// In each `period_ms`, the viewer gets `cpu_ratio` times the CPU that it has used on average.
    CpuShortage {
        cpu_ratio: f64,
        #[serde(default = "get_default::<f64, 100>")]
        period_ms: f64,
    },
    ClockStep {
        offset_s: f64,
    },
    PacketCorruption {
        #[serde(default)]
        corruption_ratio: f64,
        #[serde(default)]
        duplication_ratio: f64,
    },
}

/// What one host is cut off from.
#[derive(Clone, Debug, Default, Deserialize, Serialize, PartialEq)]
#[serde(default, deny_unknown_fields)]
pub struct HostPartition {
    pub host_index: usize,
    pub hosts: Vec<usize>,
    /// The viewers of these classes, also those that join later.
    pub link_classes: Vec<String>,
    pub cuts_store: bool,
    pub cuts_feed: bool,
    /// Applies to `hosts` and `link_classes`.
    pub direction: Direction,
}

impl FaultKind {
    /// Returns the host of a fault that names one. Only the simulator has such faults.
    pub fn get_host_index(&self) -> Option<usize> {
        match *self {
            Self::HostPartition(HostPartition { host_index, .. })
            | Self::HostCrash { host_index }
            | Self::HostDiskFull { host_index }
            | Self::FeedImpairment { host_index, .. } => Some(host_index),
            _ => None,
        }
    }

    /// Returns the value of the `kind` key.
    pub fn get_name(&self) -> String {
        serde_json::json!(self)["kind"]
            .as_str()
            .unwrap_or_default()
            .to_owned()
    }

    /// Whether the fault acts on the peers that `viewers` selects.
    pub fn is_viewer_fault(&self) -> bool {
        matches!(
            self,
            Self::LinkOutage { .. }
                | Self::PeerPartition { .. }
                | Self::CrossTraffic { .. }
                | Self::UdpThrottle { .. }
                | Self::NatRebinding {}
                | Self::ViewerPause {}
                | Self::CpuShortage { .. }
                | Self::ClockStep { .. }
                | Self::PacketCorruption { .. }
        )
    }

    pub fn ends_process(&self) -> bool {
        matches!(
            self,
            Self::SplitterPowerLoss {}
                | Self::SplitterCrash {}
                | Self::SplitterTerminate {}
                | Self::StandbyCrash {}
        )
    }

    /// Whether the delivery metrics leave out the pairs around the start of this host fault.
    pub fn has_excluded_window(&self) -> bool {
        matches!(
            self,
            Self::SplitterPowerLoss {} | Self::SplitterPause {} | Self::SplitterPartition { .. }
        )
    }

    /// Whether the fault can interrupt one host's service, so that failover metrics apply.
    pub fn is_failover_fault(&self) -> bool {
        matches!(
            self,
            Self::SplitterPowerLoss {}
                | Self::SplitterPause {}
                | Self::SplitterPartition { .. }
                | Self::SplitterCrash {}
                | Self::SplitterTerminate {}
                | Self::SplitterFeedLoss {}
        )
    }
}

/// The traffic that an outage or a partition drops, seen from the affected node.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Uplink,
    Downlink,
}

/// The steps of an expulsion at which a deferred fault can start.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Trigger {
    /// An honest peer rejects a forgery, so its report has not reached the host.
    FirstRejection,
    /// The host accepts a proof, and has neither sent nor committed the ban.
    FirstBan,
    /// The store commits a ban, and the host has not received the confirmation.
    FirstCommit,
    /// A peer sees an expulsion by the host.
    FirstExpulsion,
}

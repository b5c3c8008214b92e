//! What a runner observed, on its own clock. A history is a list of [`Record`]s in any order, and
//! it is all that the checker knows about a run.

mod viewer;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::{
    BlockId, ChunkNumber, Epoch, Generation, Manifest, PeerId, RenditionIndex, Time,
};
use proofcast_splitter::{BanKey, DurableRecord, SplitterEvent};
use serde::{Deserialize, Serialize};

pub use viewer::ViewerRecorder;

use crate::plan::{Node, Plan};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Counted from the start of the stream.
    pub at: Time,
    pub node: Node,
    pub event: Event,
}

/// A welcome as its peer saw it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObservedWelcome {
    pub splitter_address: SocketAddr,
    /// Identifies the process. An epoch does not: every active splitter passes on the sealer's.
    pub generation: Generation,
    pub epoch: Epoch,
    pub received_at: Time,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// A peer's process started with this identity.
    Started {
        peer_id: PeerId,
    },
    /// A peer's process stopped on schedule. It may be omitted at the end of a planned session.
    Stopped,
    /// An honest viewer played consecutive source chunks with the right bytes.
    Played {
        rendition: RenditionIndex,
        first_chunk: u32,
        latencies: Vec<Latency>,
    },
    /// An honest viewer's output differed from the source, was repeated or out of order, or was
    /// of a rendition that it may not play or of a second one within an interval.
    InvalidPlay {
        number: ChunkNumber,
    },
    /// A forgery of `peer_id` reached an honest viewer that had no such chunk of `block`.
    ForgeryReceived {
        peer_id: PeerId,
        block: BlockId,
    },
    /// An honest viewer rejected content from `peer_id` for the first time.
    ForgeryRejected {
        peer_id: PeerId,
    },
    /// An attacker entered or left an honest viewer's roster.
    RosterChanged {
        peer_id: PeerId,
        is_member: bool,
    },
    /// A node was told that the ban of `peer_id` is durable.
    BanConfirmed {
        peer_id: PeerId,
    },

    RoleChanged {
        is_active: bool,
        epoch: Epoch,
    },
    BlockSealed {
        rendition: RenditionIndex,
        block: BlockId,
        chunk_count: u8,
        manifest_hash: [u8; 32],
    },
    /// `team_index` is the scenario's, as in `Moved`.
    Admitted {
        peer_id: PeerId,
        team_index: usize,
    },
    /// A splitter that keeps no history admitted the join that this peer sent at the record's time.
    Welcomed {
        peer_id: PeerId,
        welcome: Box<ObservedWelcome>,
    },
    Moved {
        peer_id: PeerId,
        team_index: usize,
    },
    Demoted {
        peer_id: PeerId,
    },
    Banned {
        peer_id: PeerId,
        proof: Bytes,
    },
    Expelled {
        peer_id: PeerId,
    },
    /// The server fault at this index of the scenario's `faults` started on this host.
    FaultStarted {
        fault_index: usize,
    },
    /// The bans in the store at the end of the run. Preloaded ones may be left out.
    StoreListed {
        banned_peers: Vec<PeerId>,
    },
    /// A host learned a revocation, a match state or a reserved epoch.
    StateRecordLearned(Box<DurableRecord>),
    /// Those records in the store at the end of the run.
    StateRecordsListed(Vec<DurableRecord>),

    /// The node's traffic in the whole second that contains the record's time. Records add up.
    Traffic(Traffic),
    /// A viewer process's use of its machine during one second.
    ResourceUsage {
        cpu_cores: f64,
        memory_mib: f64,
    },
    /// The heap of a simulated state machine: now, and at its highest since the previous record.
    HeapUsage {
        live_bytes: i64,
        peak_bytes: i64,
    },
    /// A process's own counters when it ended. They feed diagnostics, never a metric.
    Counters(BTreeMap<String, u64>),
    UnscheduledExit {
        reason: String,
    },
    /// A host gave a new ban this Unix time in milliseconds.
    BanDated(Box<(BanKey, u64)>),
    /// The bans that the store has with a valid proof at the end of the run, each with its time.
    ProvenBansListed(Vec<(BanKey, u64)>),
    /// The load on a simulated host in the second that starts at the record's time.
    HostLoad(Box<HostLoad>),
    /// Every simulated host has these capacities from now on.
    HostsLimited(Box<HostCapacity>),
}

/// Milliseconds from the source's output of a chunk, rounded up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Latency {
    pub verified_ms: u16,
    pub played_ms: u16,
}

/// Bytes on the wire, IP headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub sent_datagram_bytes: u64,
    pub sent_control_bytes: u64,
    pub received_bytes: u64,
    /// Sent by the HTTP cache to this peer, or by this host to the cache.
    pub cache_bytes: u64,
    /// The part of `received_bytes` that peers sent. Only the simulator counts it, and only with regions.
    pub peer_bytes: u64,
    /// The part of `peer_bytes` from the node's own region.
    pub local_peer_bytes: u64,
}

/// What a host was offered in one second, whether or not it served it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostLoad {
    /// In both directions, without those on a private network.
    pub packet_count: u64,
    pub received_bytes: u64,
    /// From honest viewers.
    pub viewer_datagram_count: u64,
    /// From honest viewers, by peer index.
    pub viewer_segment_counts: BTreeMap<usize, u64>,
    /// By the packet queue, the downlink and the socket.
    pub dropped_count: u64,
    /// In the packet queue or the downlink.
    pub max_queue_delay: Duration,
    /// The age of the oldest write of the source that the process had not read.
    pub max_feed_delay: Duration,
    pub cpu_seconds: f64,
}

/// `None` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostCapacity {
    pub packets_per_s: Option<f64>,
    pub downlink_kbps: Option<f64>,
    pub cpu_cores: Option<f64>,
}

impl Event {
    /// Returns the record of a host's event, or `None` if the checker has no use for it.
    pub fn from_splitter_event(
        plan: &Plan,
        host_index: usize,
        event: &SplitterEvent,
    ) -> Option<Self> {
        Some(match *event {
            SplitterEvent::RoleChanged { is_active, epoch } => {
                Self::RoleChanged { is_active, epoch }
            }
            SplitterEvent::BlockSealed {
                rendition,
                block,
                ref manifest,
            } => Self::BlockSealed {
                rendition,
                block,
                chunk_count: Manifest::parse(manifest.clone())
                    .map_or(0, |manifest| manifest.chunk_count() as u8),
                manifest_hash: blake3::hash(manifest).into(),
            },
            SplitterEvent::Admitted {
                peer_id,
                team_index,
            } => Self::Admitted {
                peer_id,
                team_index: plan.convert_team_index(host_index, team_index),
            },
            SplitterEvent::Moved {
                peer_id,
                team_index,
            } => Self::Moved {
                peer_id,
                team_index: plan.convert_team_index(host_index, team_index),
            },
            SplitterEvent::Demoted { peer_id } => Self::Demoted { peer_id },
            SplitterEvent::CommitBan(ref ban) => Self::Banned {
                peer_id: ban.key.peer_id,
                proof: ban.proof.clone(),
            },
            SplitterEvent::MergeRecord(DurableRecord::Ban(_)) => return None,
            SplitterEvent::MergeRecord(ref record) => {
                Self::StateRecordLearned(Box::new(record.clone()))
            }
            SplitterEvent::Expelled { peer_id } => Self::Expelled { peer_id },
            _ => return None,
        })
    }

    /// Returns the peer and the team of an admission or a move.
    pub fn get_team_assignment(&self) -> Option<(PeerId, usize)> {
        match *self {
            Self::Admitted {
                peer_id,
                team_index,
            }
            | Self::Moved {
                peer_id,
                team_index,
            } => Some((peer_id, team_index)),
            Self::Welcomed { peer_id, .. } => Some((peer_id, 0)),
            _ => None,
        }
    }

    /// Collects the integer fields of `counters` under dotted names that start with `prefix`.
    pub fn from_counters(prefix: &str, counters: &impl Serialize) -> Self {
        let mut flattened = BTreeMap::new();
        let mut pending = vec![(prefix.to_owned(), serde_json::json!(counters))];
        while let Some((name, value)) = pending.pop() {
            if let Some(count) = value.as_u64() {
                flattened.insert(name, count);
            } else if let serde_json::Value::Object(fields) = value {
                pending.extend(
                    fields
                        .into_iter()
                        .map(|(key, value)| (format!("{name}.{key}"), value)),
                );
            }
        }
        Self::Counters(flattened)
    }
}

impl Latency {
    /// The latency of a chunk that was never played.
    pub const MISSING: Self = Self {
        verified_ms: u16::MAX,
        played_ms: u16::MAX,
    };
}

impl Traffic {
    pub fn count_sent_bytes(&self) -> u64 {
        self.sent_datagram_bytes + self.sent_control_bytes
    }
}

impl std::iter::Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(samples: I) -> Self {
        samples.fold(Self::default(), |total, sample| Self {
            sent_datagram_bytes: total.sent_datagram_bytes + sample.sent_datagram_bytes,
            sent_control_bytes: total.sent_control_bytes + sample.sent_control_bytes,
            cache_bytes: total.cache_bytes + sample.cache_bytes,
            peer_bytes: total.peer_bytes + sample.peer_bytes,
            local_peer_bytes: total.local_peer_bytes + sample.local_peer_bytes,
            received_bytes: total.received_bytes + sample.received_bytes,
        })
    }
}

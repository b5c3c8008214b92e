//! The operator's view of a splitter.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

use proofcast_media::RenditionFault;
use proofcast_proto::wire::DatagramCounts;
use proofcast_proto::wire::DeliveryMode;
use proofcast_proto::{Epoch, RegionName};

use crate::audience_figures::Breakdown;
use crate::match_tracker::MatchState;

/// A core node reads the store four times a second, and passes over an unresponsive member in 2 s.
const STORE_OUTAGE_THRESHOLD_MS: u64 = 3_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SplitterStatus {
    pub role: SplitterRole,
    /// Empty for the default stream.
    #[serde(default)]
    pub stream_name: String,
    /// That of this process's group.
    #[serde(default)]
    pub region: Option<RegionName>,
    /// By name, the region of each known group that has one.
    #[serde(default)]
    pub group_regions: BTreeMap<String, RegionName>,
    /// Whether the process has a feed and the store. Otherwise it is an edge.
    #[serde(default)]
    pub is_core: bool,
    /// Whether the process seals the stream for all groups.
    #[serde(default)]
    pub is_sealer: bool,
    #[serde(default)]
    pub subscription: proofcast_cluster::SubscriptionStatus,
    /// Whether the process serves, or could take over now.
    pub is_ready: bool,
    pub readiness: Readiness,
    /// Whether it admits no new session, because a silent process of its group may hold bans that the store lacks.
    pub is_catching_up: bool,
    /// Whether that wait has lasted longer than an ordered start of the group takes.
    #[serde(default)]
    pub is_catch_up_overdue: bool,
    /// The time since this process last read the store, if it ever has.
    #[serde(default)]
    pub store_idle_ms: Option<u64>,
    /// Why the last request to the store has failed. The driver sets it.
    #[serde(default)]
    pub store_error: Option<String>,
    /// The processes in `group.splitters` for whose bans it waits without a timeout.
    #[serde(default)]
    pub awaited_splitter_indices: Vec<usize>,
    /// Those and the awaited core nodes of the other groups, as `[groups]` names them.
    #[serde(default)]
    pub awaited_hosts: Vec<String>,
    /// This process's index in `group.splitters`.
    pub splitter_index: usize,
    /// The active splitter's epoch, or 0 before one is known.
    pub epoch: Epoch,
    /// A standby counts the viewers that it would take over.
    pub viewer_count: usize,
    /// The time since this process's own feed last delivered, if it ever has.
    pub feed_idle_ms: Option<u64>,
    pub feed_kbps: u32,
    /// By how much the own feed lags the stream (negative: leads). `None` unless it is a copy of it.
    pub feed_lag_ms: Option<i64>,
    pub teams: Vec<TeamStatus>,
    /// From the lowest to the highest, as the sealer lists them.
    #[serde(default)]
    pub renditions: Vec<RenditionStatus>,
    /// This process's group.
    pub group: GroupStatus,
    /// The other live groups of the broadcast.
    pub other_groups: Vec<GroupStatus>,
    /// The groups that have stopped publishing their status without having been drained.
    pub stale_groups: Vec<StaleGroup>,
    /// Whether this process would hear of the other groups. If not, `stale_groups` may be alive.
    pub is_directory_current: bool,
    /// Whether this active splitter hears no viewer, while viewers tell other groups that it has failed them.
    #[serde(default)]
    pub is_unreachable: bool,
    /// The part of `viewer_count` whose pings are overdue at this active splitter.
    #[serde(default)]
    pub silent_viewer_count: usize,
    /// The part of `viewer_count` that still plays the end of an earlier match than `group.match`.
    #[serde(default)]
    pub previous_match_viewer_count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SplitterRole {
    Active,
    #[default]
    Standby,
}

/// Whether a process serves or could take over now, or else the first reason why not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    Ready,
    #[default]
    LoadingBans,
    /// The role is not decided.
    Starting,
    /// The process holds no epoch under which it could become active.
    NoEpoch,
    /// The process lacks the active splitter's members.
    NoMembers,
    /// The group has a stream, but this process's own feed is silent, or lags it by over 8 s.
    NoFeed,
    /// The feed has not matched the stream yet. It may lead, and then lacks the media in between.
    AligningFeed,
    ShuttingDown,
    /// Viewers and other splitters refuse new connections with this process.
    CertificateExpired,
    /// See [`SplitterStatus::is_catching_up`]. Heartbeats and directory records have it in a separate field.
    CatchingUp,
}

/// One configured process of a group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The `HOST:PORT` at which viewers reach it.
    pub address: String,
    /// `None` while its heartbeats do not arrive.
    pub state: Option<ProcessState>,
}

/// What a process reports about itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessState {
    pub role: SplitterRole,
    pub readiness: Readiness,
    /// The time since its own feed last delivered, if it ever has.
    pub feed_idle_ms: Option<u64>,
    pub feed_kbps: u32,
    /// Whether `feed_kbps` exceeds [`crate::MAX_STREAM_KBPS`].
    pub is_feed_above_limit: bool,
    /// The time since it last sealed media, from any feed, if it ever has.
    pub sealed_idle_ms: Option<u64>,
    pub sealed_kbps: u32,
    /// The time until its certificate expires, if it does. It is negative afterwards.
    pub certificate_remaining_s: Option<i64>,
    /// The revoked keys that it knows.
    pub revoked_key_count: usize,
    /// Its public key in hexadecimal.
    pub key: String,
    /// The release that it runs.
    pub version: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StaleGroup {
    /// The time since its record changed, or `None` if it has not since this process started.
    pub record_age_ms: Option<u64>,
    pub last_status: GroupStatus,
    /// Whether this process's config lists the group. The driver sets it.
    #[serde(default)]
    pub is_configured: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub name: String,
    pub is_draining: bool,
    pub viewer_count: usize,
    pub viewer_capacity: usize,
    pub team_count: usize,
    /// Teams whose uplinks cannot carry the stream.
    pub short_team_count: usize,
    /// Other processes of the group that could take over now.
    pub standby_count: usize,
    pub ban_count: usize,
    /// Bans in force that the store has not confirmed.
    pub pending_ban_count: usize,
    /// The rate at which the active splitter seals media, whichever feed supplies it.
    pub stream_kbps: u32,
    pub counters: SplitterCounters,
    /// The time since the active splitter last sealed media, if it ever has.
    pub stream_idle_ms: Option<u64>,
    /// In the order of the config.
    pub splitters: Vec<ProcessStatus>,
    pub monitor_count: usize,
    #[serde(rename = "match")]
    pub match_state: MatchState,
    /// The layout of the other fields is a stored format, so a group's record has this in its extension.
    #[serde(skip_serializing_if = "Option::is_none", skip_deserializing)]
    pub breakdown: Option<Breakdown>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TeamStatus {
    /// An index into [`SplitterStatus::renditions`].
    #[serde(default)]
    pub rendition_index: usize,
    /// That of its members.
    #[serde(default)]
    pub region: Option<RegionName>,
    pub mode: DeliveryMode,
    pub viewer_count: usize,
    pub monitor_count: usize,
    pub relay_count: usize,
    pub demoted_count: usize,
    /// Members that the splitter feeds itself.
    pub direct_count: usize,
    pub parity_ratio: f64,
    /// The share of relay turns for which the team has no uplink.
    pub shortfall_ratio: f64,
}

/// One rendition in this process's group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RenditionStatus {
    pub name: String,
    /// See [`proofcast_proto::Rendition::bitrate_kbps`].
    pub bitrate_kbps: u32,
    pub fault: Option<RenditionFault>,
    /// What `fault` means, for display to the operator.
    pub problem: Option<String>,
    /// The time since this process's own feed last delivered, if it ever has.
    pub feed_idle_ms: Option<u64>,
    pub viewer_count: usize,
    pub team_count: usize,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SplitterCounters {
    pub admission_count: u64,
    pub refusal_count: u64,
    /// By [`proofcast_proto::wire::Refusal::get_label`].
    pub refusal_counts: BTreeMap<String, u64>,
    pub demotion_count: u64,
    pub expulsion_count: u64,
    pub rejected_report_count: u64,
    pub takeover_count: u64,
    pub sealed_block_count: u64,
    pub redispatched_chunk_count: u64,
    /// Chunks sent in reply to members' requests.
    pub repair_chunk_count: u64,
    /// Chunks sent without a request, to the members of teams that have no relays.
    pub fallback_chunk_count: u64,
    /// Requested chunks that the fallback budget did not cover.
    pub dropped_fallback_chunk_count: u64,
    pub ingested_byte_count: u64,
    /// Bytes that the own feed lost and another process supplied.
    pub repaired_feed_byte_count: u64,
    pub sent_datagram_byte_count: u64,
    pub sent_control_byte_count: u64,
    pub viewer_millisecond_count: u64,
    /// Seconds with missing media, as viewers report them. Hostile viewers can inflate it.
    pub errored_viewer_second_count: u64,
    pub datagrams: DatagramCounts,
    /// Feed bytes that were skipped without being sealed.
    pub dropped_feed_byte_count: u64,
    /// Sealed media bytes times the viewer count: what the splitter would send without relays.
    pub due_media_byte_count: u64,
    /// Bytes that viewers received from teammates, as they report them.
    pub peer_byte_count: u64,
    /// Bytes that viewers received from the HTTP cache, as they report them.
    pub cache_byte_count: u64,
    /// By [`proofcast_proto::wire::MediaPath::get_label`]. The rate of one is the audience on that path.
    pub viewer_seconds_by_path: BTreeMap<String, u64>,
}

impl SplitterStatus {
    /// Returns which hosts this process waits for without a timeout, and what ends the wait.
    pub fn describe_awaited_splitters(&self) -> Option<String> {
        (!self.awaited_hosts.is_empty()).then(|| {
            format!(
                "the splitter admits no new viewer until it has the bans of {}; start a splitter there, \
                 or remove a host that is gone from [groups] and restart this splitter",
                self.awaited_hosts.join(" and ")
            )
        })
    }

    /// Returns whether this core node's requests fail, or have had no answer for [`STORE_OUTAGE_THRESHOLD_MS`].
    pub fn has_store_outage(&self) -> bool {
        self.is_core
            && (self.store_error.is_some() || self.store_idle_ms > Some(STORE_OUTAGE_THRESHOLD_MS))
    }

    pub fn list_rendition_problems(&self) -> impl Iterator<Item = &str> {
        (self.renditions.iter()).filter_map(|rendition| rendition.problem.as_deref())
    }

    /// Returns whether this process's own feed exceeds [`crate::MAX_STREAM_KBPS`].
    pub fn is_feed_above_limit(&self) -> bool {
        self.get_own_state().is_feed_above_limit
    }

    pub fn get_own_state(&self) -> ProcessState {
        (self.group.splitters.get(self.splitter_index))
            .and_then(|splitter| splitter.state.clone())
            .unwrap_or_default()
    }
}

impl ProcessState {
    pub(crate) fn with_catch_up(mut self, is_catching_up: bool) -> Self {
        if is_catching_up && self.readiness == Readiness::Ready {
            self.readiness = Readiness::CatchingUp;
        }
        self
    }

    pub fn is_ready_standby(&self) -> bool {
        self.role == SplitterRole::Standby && self.readiness == Readiness::Ready
    }
}

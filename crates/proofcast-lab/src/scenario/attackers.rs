//! Attacker groups and their behaviors.

use serde::{Deserialize, Serialize};

use super::{Selector, get_default, get_infinity};

/// Colluding attackers that share one link class and one list of behaviors.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AttackerGroup {
    pub name: String,
    pub count: usize,
    pub link_class: String,
    #[serde(default)]
    pub join_at_s: f64,
    #[serde(default = "get_infinity")]
    pub leave_at_s: f64,
    #[serde(default)]
    pub join_order: JoinOrder,
    #[serde(default)]
    pub after_expulsion: AfterExpulsion,
    #[serde(default)]
    pub expected_outcome: ExpectedOutcome,
    #[serde(default)]
    pub behaviors: Vec<Behavior>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum JoinOrder {
    #[default]
    Interleaved,
    Contiguous,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum AfterExpulsion {
    /// Keeps sending.
    #[default]
    Continue,
    /// Retries every second, at every host.
    RejoinSameIdentity,
    /// Joins with a new key after 2 s.
    RejoinNewIdentity,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ExpectedOutcome {
    Expelled,
    NotExpelled,
    #[default]
    Unspecified,
}

/// One deviation from the protocol. [`BehaviorKind`] refuses the keys that are unknown here.
#[derive(Clone, Debug, Deserialize)]
pub struct Behavior {
    #[serde(default)]
    pub start_s: f64,
    #[serde(default = "get_infinity")]
    pub end_s: f64,
    #[serde(default)]
    pub targets: Selector,
    /// The sampled share of `targets`.
    #[serde(default = "get_default::<f64, 1>")]
    pub fraction: f64,
    /// The chance that the behavior applies to one message.
    #[serde(default = "get_default::<f64, 1>")]
    pub probability: f64,
    /// Messages per second and attacker.
    pub rate_per_s: Option<f64>,
    /// Messages per identity.
    pub max_message_count: Option<u64>,
    /// With `inactive_s`, a duty cycle that starts at `start_s`.
    pub active_s: Option<f64>,
    pub inactive_s: Option<f64>,
    #[serde(flatten)]
    pub kind: BehaviorKind,
}

/// The effect of a behavior. `modes` rotate per message.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum BehaviorKind {
    Forge {
        #[serde(default)]
        channel: ForgeChannel,
        #[serde(default)]
        sender_auth: SenderAuth,
        modes: Vec<ForgeMode>,
    },
    Withhold {
        #[serde(default)]
        chunks: ChunkFilter,
    },
    Delay {
        #[serde(default)]
        chunks: ChunkFilter,
        delay_ms: f64,
    },
    Accuse {
        modes: Vec<AccuseMode>,
    },
    Misreport {
        modes: Vec<MisreportMode>,
    },
    Replay {
        #[serde(default)]
        min_age_s: f64,
        modes: Vec<ReplayMode>,
    },
    Flood {
        modes: Vec<FloodMode>,
    },
    // A unit variant would accept unknown keys.
    StopReading {},
    Reconnect {
        online_s: f64,
        offline_s: f64,
    },
    SelectTeam {
        team_index: usize,
        retry_interval_s: f64,
    },
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ForgeChannel {
    #[default]
    Relay,
    Repair,
    Unsolicited,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ForgeMode {
    RandomPayload,
    BitFlip,
    AdPayload,
    DistinctPerReceiver,
    Renumbered,
    OtherStream,
    NextNumber,
    FarFutureNumber,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum SenderAuth {
    #[default]
    Valid,
    /// Passes the link checks and yields no proof.
    Invalid,
    /// Uses a victim's identity and emulated address.
    Impersonated,
    /// A signature on which verifiers can disagree.
    Noncanonical,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ChunkFilter {
    #[default]
    All,
    Keyframes,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum AccuseMode {
    NoEvidence,
    GenuineChunk,
    TamperedPayload,
    TamperedNumber,
    MixedMessages,
    PreviousSplitterChunk,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum MisreportMode {
    InflatedCapacity,
    MissingChunks,
    PeerDeparted,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ReplayMode {
    Chunks,
    Proofs,
    PeerControl,
    SplitterControl,
    OtherTeamMessages,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum FloodMode {
    MalformedMessage,
    RepairRequest,
    IdleConnection,
    IncompleteJoin,
}

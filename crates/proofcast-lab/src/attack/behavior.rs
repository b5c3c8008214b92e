//! One entry of a scenario's `behaviors` list.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::Selector;

/// Bounds the messages that one attacker queues at a time.
const MAX_RATE_PER_S: f64 = 100_000.0;

/// Keeps every conversion to a `Duration` in range.
const MAX_SECONDS: f64 = 1e9;

/// One way in which an attacker departs from the protocol. docs/attacks.md describes each field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Behavior {
    pub kind: BehaviorKind,
    #[serde(default)]
    pub start_s: f64,
    #[serde(default = "get_max_seconds")]
    pub end_s: f64,
    #[serde(default)]
    pub targets: Selector,
    /// Samples `targets`. All attackers draw the same sample.
    pub fraction: Option<f64>,
    #[serde(default)]
    pub modes: Vec<Mode>,
    pub rate_per_s: Option<f64>,
    pub probability: Option<f64>,
    pub max_message_count: Option<u64>,
    /// `forge`, `withhold` and `delay` act only on one block in this many, the same for all attackers.
    pub block_period: Option<NonZeroU32>,
    pub active_s: Option<f64>,
    pub inactive_s: Option<f64>,
    /// Without it, `forge` alters relayed data, and `withhold` and `delay` act on all data.
    pub channel: Option<Channel>,
    #[serde(default)]
    pub sender_auth: SenderAuth,
    #[serde(default)]
    pub chunks: ChunkFilter,
    pub delay_ms: Option<f64>,
    pub min_age_s: Option<f64>,
    pub online_s: Option<f64>,
    pub offline_s: Option<f64>,
    pub retry_interval_s: Option<f64>,
    pub team_index: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BehaviorKind {
    Forge,
    Withhold,
    Delay,
    Accuse,
    Misreport,
    Replay,
    Flood,
    StopReading,
    /// Carried out by the runner, through [`super::Attacker::restart`].
    Reconnect,
    /// Carried out by the runner, through [`super::Attacker::restart`].
    SelectTeam,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    RandomPayload,
    BitFlip,
    AdPayload,
    DistinctPerReceiver,
    Renumbered,
    OtherStream,
    NextNumber,
    FarFutureNumber,

    NoEvidence,
    GenuineChunk,
    TamperedPayload,
    TamperedNumber,
    MixedMessages,
    PreviousSplitterChunk,

    InflatedCapacity,
    MissingChunks,
    PeerDeparted,
    UnsentChunks,
    DirectFeed,
    AlternatingMtu,
    SplitterFailed,
    SplitterAlive,
    FalseAnnouncement,
    FalseRoute,
    Chunks,
    Proofs,
    PeerControl,
    SplitterControl,
    OtherTeamMessages,

    MalformedMessage,
    RepairRequest,
    IdleConnection,
    IncompleteJoin,
    RepeatedJoin,
    Subscription,
    ManifestCopy,
    UnknownPeerProof,
    PacedRequest,
    FalseStripe,
    Crash,
    PowerLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Channel {
    /// Bursts and pushes.
    Relay,
    /// Only the pushes of other relays' stripes, which no receipt blames on the attacker.
    Push,
    /// Replies to requests, and relayed parity.
    Repair,
    Unsolicited,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SenderAuth {
    #[default]
    Valid,
    Invalid,
    Impersonated,
    Noncanonical,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChunkFilter {
    #[default]
    All,
    Keyframes,
    Manifests,
}

impl Behavior {
    /// Returns a behavior that is always active against every honest peer.
    pub fn new(kind: BehaviorKind, modes: &[Mode]) -> Self {
        Self {
            kind,
            start_s: 0.0,
            end_s: MAX_SECONDS,
            targets: Selector::All,
            fraction: None,
            modes: modes.to_vec(),
            rate_per_s: None,
            probability: None,
            max_message_count: None,
            block_period: None,
            active_s: None,
            inactive_s: None,
            channel: None,
            sender_auth: SenderAuth::Valid,
            chunks: ChunkFilter::All,
            delay_ms: None,
            min_age_s: None,
            online_s: None,
            offline_s: None,
            retry_interval_s: None,
            team_index: None,
        }
    }

    /// Returns a message that names the first invalid field.
    pub fn validate(&self) -> Result<(), String> {
        use BehaviorKind::{Delay, Reconnect, SelectTeam};
        let kind = format_name(self.kind);
        let retry_interval_s = self.retry_interval_s;
        for (name, value, maximum) in [
            ("start_s", Some(self.start_s), self.end_s),
            ("end_s", Some(self.end_s), MAX_SECONDS),
            ("fraction", self.fraction, 1.0),
            ("probability", self.probability, 1.0),
            ("rate_per_s", self.rate_per_s, MAX_RATE_PER_S),
            ("active_s", self.active_s, MAX_SECONDS),
            ("inactive_s", self.inactive_s, MAX_SECONDS),
            ("delay_ms", self.delay_ms, MAX_SECONDS),
            ("min_age_s", self.min_age_s, MAX_SECONDS),
            ("online_s", self.online_s, MAX_SECONDS),
            ("offline_s", self.offline_s, MAX_SECONDS),
            ("retry_interval_s", retry_interval_s, MAX_SECONDS),
        ] {
            if let Some(value) = value.filter(|value| !(0.0..=maximum).contains(value)) {
                return Err(format!(
                    "{name} of {kind} is {value}, expected 0 to {maximum}"
                ));
            }
        }
        for (owner, requirement, is_met) in [
            (Delay, "delay_ms", self.delay_ms.is_some()),
            (Reconnect, "online_s above 0", self.online_s > Some(0.0)),
            (Reconnect, "offline_s", self.offline_s.is_some()),
            (
                SelectTeam,
                "retry_interval_s above 0",
                retry_interval_s > Some(0.0),
            ),
            (SelectTeam, "team_index", self.team_index.is_some()),
        ] {
            if owner == self.kind && !is_met {
                return Err(format!("{kind} needs {requirement}"));
            }
        }
        match self
            .modes
            .iter()
            .find(|mode| !self.kind.list_modes().contains(mode))
        {
            Some(mode) => Err(format!("{} is not a mode of {kind}", format_name(mode))),
            None => Ok(()),
        }
    }
}

impl BehaviorKind {
    /// Returns the modes of this kind. The first is the default.
    pub fn list_modes(self) -> &'static [Mode] {
        use Mode::*;
        match self {
            Self::Forge => &[
                RandomPayload,
                BitFlip,
                AdPayload,
                DistinctPerReceiver,
                Renumbered,
                OtherStream,
                NextNumber,
                FarFutureNumber,
            ],
            Self::Accuse => &[
                NoEvidence,
                GenuineChunk,
                TamperedPayload,
                TamperedNumber,
                MixedMessages,
                PreviousSplitterChunk,
            ],
            Self::Misreport => &[
                InflatedCapacity,
                MissingChunks,
                PeerDeparted,
                UnsentChunks,
                DirectFeed,
                AlternatingMtu,
                SplitterFailed,
                SplitterAlive,
                FalseAnnouncement,
                FalseRoute,
            ],
            Self::Replay => &[
                Chunks,
                Proofs,
                PeerControl,
                SplitterControl,
                OtherTeamMessages,
            ],
            Self::Flood => &[
                MalformedMessage,
                RepairRequest,
                IdleConnection,
                IncompleteJoin,
                RepeatedJoin,
                Subscription,
                ManifestCopy,
                UnknownPeerProof,
                PacedRequest,
                FalseStripe,
            ],
            Self::Reconnect => &[Crash, PowerLoss],
            _ => &[],
        }
    }
}

/// Returns the quoted name of an enum variant, as a scenario file spells it.
fn format_name(variant: impl Serialize) -> String {
    serde_json::to_string(&variant).expect("a unit variant serializes as a string")
}

fn get_max_seconds() -> f64 {
    MAX_SECONDS
}

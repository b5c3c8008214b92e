//! Attacker groups.

use serde::{Deserialize, Serialize};

use super::{Behavior, get_infinity};

/// Colluding attackers that share one link class and one list of behaviors.
#[derive(Clone, Debug, Deserialize, Serialize)]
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

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum JoinOrder {
    #[default]
    Interleaved,
    Contiguous,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize, PartialEq, Eq)]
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

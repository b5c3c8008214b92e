//! The scenario file: one TOML document that describes a rehearsed broadcast.
//!
//! Instants (`*_s`) count from the start of the stream, and ratios are 0 to 1.

mod attackers;
mod criteria;
mod faults;
mod host_limits;
mod overrides;
mod protocol;
mod scaling;
#[cfg(test)]
mod tests;
mod validate;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::authentication::Authentication;

pub use attackers::*;
pub use criteria::*;
pub use faults::*;
pub use host_limits::HostLimits;
pub use protocol::Protocol;

pub use crate::attack::{Behavior, BehaviorKind, Selector};

/// A parsed and validated scenario.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub schema_version: u32,
    pub name: String,
    /// A label with no effect on the run.
    #[serde(default)]
    pub size: String,
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    pub warmup_s: f64,
    #[serde(default)]
    pub stream: Stream,
    #[serde(default)]
    pub deployment: Deployment,
    pub population: Population,
    pub link_classes: Vec<LinkClass>,
    #[serde(default)]
    pub attacker_groups: Vec<AttackerGroup>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub criteria: Criteria,
    /// The protocol's tuning switches. Its `play_deadline_ms` is taken from `stream`.
    #[serde(default)]
    pub protocol: Protocol,
    #[serde(default)]
    pub authentication: Authentication,
}

impl Scenario {
    /// Reads, parses and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        Self::load_with_overrides(path, &[])
    }

    /// Like [`Self::load`], after `KEY=VALUE` edits. A key is a dotted path such as
    /// `attacker_groups.0.count`, or the bare name of a switch in `protocol`.
    pub fn load_with_overrides(path: &Path, overrides: &[String]) -> Result<Self, ScenarioError> {
        let text = std::fs::read_to_string(path).map_err(|error| ScenarioError::Read {
            path: path.to_owned(),
            error,
        })?;
        match overrides {
            [] => Self::parse(&text),
            _ => overrides::apply_overrides(&text, overrides),
        }
    }

    /// Parses and validates a TOML document.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Returns a document that [`Self::parse`] reads back.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Returns the fields that are set and that only the simulator applies.
    pub fn list_simulator_fields(&self) -> Vec<String> {
        let mut fields = Vec::new();
        if self.deployment.host_limits.is_some() {
            fields.push("deployment.host_limits".into());
        }
        for (index, class) in self.link_classes.iter().enumerate() {
            if class.cpu_budget_cores.is_some() {
                fields.push(format!("link_classes[{index}].cpu_budget_cores"));
            }
        }
        for (index, fault) in self.faults.iter().enumerate() {
            if matches!(fault.kind, FaultKind::CpuShortage { .. }) {
                fields.push(format!("faults[{index}]"));
            }
        }
        fields
    }

    /// Returns the index of the link class called `name`.
    pub fn find_link_class(&self, name: &str) -> Option<usize> {
        self.link_classes
            .iter()
            .position(|class| class.name == name)
    }
}

/// Why a scenario was refused.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read scenario {}: {error}", path.display())]
    Read {
        path: PathBuf,
        error: std::io::Error,
    },
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("invalid scenario: `{field}` {problem}")]
    Invalid { field: String, problem: String },
}

/// The source feed.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Stream {
    /// The unit that delivery metrics count: a multiple of 188.
    pub chunk_size_bytes: usize,
    pub play_deadline_ms: u64,
    pub first_chunk_number: u64,
    pub pacing: Pacing,
    pub frame_rate_hz: f64,
    pub keyframe_interval_s: f64,
    pub keyframe_size_ratio: f64,
    pub bitrate_steps: Vec<BitrateStep>,
}

impl Default for Stream {
    fn default() -> Self {
        Self {
            chunk_size_bytes: 1316,
            play_deadline_ms: 2000,
            first_chunk_number: 0,
            pacing: Pacing::Constant,
            frame_rate_hz: 50.0,
            keyframe_interval_s: 2.0,
            keyframe_size_ratio: 8.0,
            bitrate_steps: vec![BitrateStep {
                at_s: 0.0,
                bitrate_kbps: 3000.0,
            }],
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Pacing {
    /// Chunks are written at even intervals.
    Constant,
    /// Each frame is written at once.
    FrameBurst,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct BitrateStep {
    pub at_s: f64,
    pub bitrate_kbps: f64,
}

/// The broadcaster's machines.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Deployment {
    pub max_team_count: usize,
    pub team_capacity: usize,
    pub monitors_per_team: usize,
    pub splitter_host_count: usize,
    /// The total over all groups; standbys are assigned to active hosts in round-robin order.
    pub standby_host_count: usize,
    pub splitter_uplink_kbps: f64,
    /// The splitters' `limits.uplink_kbps`, if it differs from what their links carry.
    pub configured_uplink_kbps: Option<u32>,
    pub splitter_delay_ms: f64,
    /// Adds an HTTP cache at this one-way delay.
    pub cdn_delay_ms: Option<f64>,
    pub preloaded_ban_count: usize,
    pub host_limits: Option<HostLimits>,
}

impl Default for Deployment {
    fn default() -> Self {
        Self {
            max_team_count: 1,
            team_capacity: 500,
            monitors_per_team: 1,
            splitter_host_count: 1,
            standby_host_count: 0,
            splitter_uplink_kbps: 100_000.0,
            configured_uplink_kbps: None,
            splitter_delay_ms: 5.0,
            cdn_delay_ms: None,
            preloaded_ban_count: 0,
            host_limits: None,
        }
    }
}

/// The honest audience.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Population {
    pub initial_honest_count: usize,
    pub churn_ratio_per_minute: f64,
    pub crash_ratio: f64,
    pub victim_count: usize,
    /// A link class name, or `any`.
    pub victim_class: String,
    pub events: Vec<PopulationEvent>,
}

impl Default for Population {
    fn default() -> Self {
        Self {
            initial_honest_count: 0,
            churn_ratio_per_minute: 0.0,
            crash_ratio: 0.0,
            victim_count: 0,
            victim_class: "any".into(),
            events: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct PopulationEvent {
    pub at_s: f64,
    pub action: PopulationAction,
    pub count: usize,
    #[serde(default)]
    pub duration_s: f64,
    /// Defaults to the population's `crash_ratio`.
    pub crash_ratio: Option<f64>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum PopulationAction {
    Join,
    Leave,
    Rejoin,
}

/// One kind of access link. Values apply per direction.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct LinkClass {
    pub name: String,
    #[serde(default)]
    pub share: f64,
    pub uplink_kbps: f64,
    pub downlink_kbps: f64,
    #[serde(default)]
    pub delay_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_ratio: f64,
    #[serde(default)]
    pub burst_loss_interval_s: f64,
    #[serde(default)]
    pub burst_loss_duration_ms: f64,
    #[serde(default = "get_default::<f64, 100>")]
    pub queue_ms: f64,
    #[serde(default = "get_default::<usize, 1500>")]
    pub mtu_bytes: usize,
    #[serde(default)]
    pub drops_fragments: bool,
    #[serde(default)]
    pub nat: NatKind,
    #[serde(default = "get_default::<usize, 1>")]
    pub peers_per_address: usize,
    /// Applies only on real processes.
    pub cpu_limit_cores: Option<f64>,
    /// Applies only in the simulator, to its modelled costs.
    pub cpu_budget_cores: Option<f64>,
    /// The `--max-peers` of the class's viewers.
    pub max_peer_count: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum NatKind {
    #[default]
    None,
    FullCone,
    AddressRestricted,
    PortRestricted,
    Symmetric,
    /// Only outbound TCP passes.
    UdpBlocked,
}

/// Supplies a numeric default to `#[serde(default = ...)]`.
fn get_default<T: From<u16>, const VALUE: u16>() -> T {
    VALUE.into()
}

/// The default of an instant that, when omitted, lies after the end of the run.
fn get_infinity() -> f64 {
    f64::INFINITY
}

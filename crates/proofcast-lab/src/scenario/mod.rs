//! The scenario file: one TOML document that describes a rehearsed broadcast.
//!
//! Instants (`*_s`) count from the start of the stream, and ratios are 0 to 1.

mod attackers;
mod criteria;
mod faults;
mod host_limits;
mod optional_fields;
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
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<Region>,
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

    /// Returns the index of the region called `name`.
    pub fn find_region(&self, name: &str) -> Option<usize> {
        self.regions.iter().position(|region| region.name == name)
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
    /// The bitrate of each rendition as a ratio of `bitrate_steps`, ascending to 1.
    pub rendition_ratios: Vec<f64>,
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
            rendition_ratios: vec![1.0],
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
    /// The first groups, which have feeds and the store. See [`crate::plan::Plan::is_core_host`].
    pub core_group_count: Option<usize>,
    pub splitter_uplink_kbps: f64,
    /// The splitters' `limits.uplink_kbps`, if it differs from what their links carry.
    pub configured_uplink_kbps: Option<u32>,
    pub splitter_delay_ms: f64,
    /// Adds an HTTP cache at this one-way delay.
    pub cdn_delay_ms: Option<f64>,
    /// Caps the sum of what the cache sends.
    pub cdn_egress_kbps: Option<f64>,
    /// The region of each host: first those that start active, then the standbys.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub host_regions: Vec<String>,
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
            core_group_count: None,
            splitter_uplink_kbps: 100_000.0,
            configured_uplink_kbps: None,
            splitter_delay_ms: 5.0,
            cdn_delay_ms: None,
            cdn_egress_kbps: None,
            host_regions: Vec::new(),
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
    /// The `--max-upload` of the class's viewers.
    pub max_upload_kbps: Option<u32>,
    pub max_rendition_index: Option<usize>,
    /// Repeats for the whole run, from a random offset for each peer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rate_cycle: Vec<RateStep>,
    pub region: Option<String>,
}

/// For `duration_s`, both directions of a link have `ratio` times their rate.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct RateStep {
    pub duration_s: f64,
    pub ratio: f64,
}

/// A region has one transit link to the core, whose values apply per direction.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    pub delay_ms: f64,
    pub transit_kbps: f64,
}

/// Each region has a /12 of the emulated 10.0.0.0/8.
pub const MAX_REGION_COUNT: usize = 16;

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

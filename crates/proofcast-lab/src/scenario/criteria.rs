//! Pass criteria and the metrics that they bound.

use serde::{Deserialize, Serialize};

use super::Selector;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Criteria {
    pub required: Vec<Criterion>,
    /// Reported, but never fail a run.
    pub advisory: Vec<Criterion>,
}

/// A bound on one metric, optionally restricted to an interval and a set of viewers.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Criterion {
    pub metric: Metric,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub promise: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_s: Option<f64>,
    #[serde(default)]
    pub viewers: Selector,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exclude_classes: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<GroupBy>,
    /// Leaves out the viewers that a fault or a population event acts on, and those that join later.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unaffected: bool,
}

impl Criterion {
    /// Returns a criterion without bounds, on every viewer and the default interval.
    pub fn new(metric: Metric) -> Self {
        Self {
            metric,
            min: None,
            max: None,
            promise: None,
            start_s: None,
            end_s: None,
            viewers: Selector::All,
            exclude_classes: Vec::new(),
            group_by: None,
            is_unaffected: false,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum GroupBy {
    LinkClass,
    Team,
}

/// Everything that the checker measures; docs/lab.md has the definitions.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    ErrorFreeSecondRatio,
    OnTimeRatio,
    ViewerOnTimeRatioP05,
    ViewerOnTimeRatioMin,
    DeliveryLatencyP50Ms,
    DeliveryLatencyP99Ms,
    PlayoutLatencyP50Ms,
    PlayoutLatencyP99Ms,
    StartupLatencyP95Ms,
    InvalidPlayedChunkCount,
    ReusedChunkNumberCount,
    ExpulsionLatencyMaxMs,
    MissedExpulsionCount,
    WrongfulExpulsionCount,
    BannedAdmissionCount,
    LostBanCount,
    LostRecordCount,
    UnscheduledExitCount,
    FailoverLatencyMaxMs,
    FailoverLatencyP99Ms,
    FailoverMissedChunkCount,
    PlaybackStallMaxMs,
    ReadmissionCount,
    ActivationCount,
    SplitterLoadRatioMax,
    OffloadRatio,
    LocalPeerTrafficRatio,
    PlayedBitrateRatio,
    RenditionSwitchesPerMinute,
    ViewerUploadRatioMean,
    ViewerDownloadRatioMean,
    ViewerCpuP95Cores,
    ViewerMemoryMaxMib,
}

impl Metric {
    /// Returns the name that scenarios and reports use.
    pub fn get_name(self) -> String {
        serde_json::json!(self)
            .as_str()
            .unwrap_or_default()
            .to_owned()
    }
}

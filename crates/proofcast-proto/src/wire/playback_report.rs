//! What a viewer tells the splitter about its playback.

use serde::{Deserialize, Serialize};

use crate::RenditionIndex;

/// The part of a viewer's playback that none of its earlier reports covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaybackReport {
    /// It wraps, and continues across sessions and splitters.
    pub sequence: u16,
    pub error_free_second_count: u8,
    pub errored_second_count: u8,
    /// As of the creation of the report.
    pub path: MediaPath,
    /// Bytes received from teammates.
    pub peer_byte_count: u32,
    /// Bytes received from the HTTP cache.
    pub cache_byte_count: u32,
    /// What served the viewer in these seconds. `None` before any splitter has.
    pub label: Option<PlaybackLabel>,
}

/// A group and a rendition. An error is often reported only after it has made the viewer leave them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlaybackLabel {
    pub group: GroupTag,
    pub rendition: RenditionIndex,
}

/// A hash of a group's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupTag(pub [u8; 4]);

/// How media reaches a viewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum MediaPath {
    /// Teammates relay it in bursts.
    #[default]
    Mesh,
    /// The viewer requests it from its neighbors.
    Neighbors,
    /// The splitter sends it by UDP.
    Direct,
    /// The splitter sends it on several TLS connections, because UDP is blocked.
    Tls,
    /// The viewer requests it from the HTTP cache.
    Cache,
}

impl PlaybackReport {
    /// The most seconds that a viewer puts into one report.
    pub const MAX_SECOND_COUNT: u8 = 60;

    /// Twice the highest supported stream rate.
    const MAX_BYTES_PER_SECOND: u64 = 5_000_000;

    pub fn count_seconds(self) -> u64 {
        u64::from(self.error_free_second_count) + u64::from(self.errored_second_count)
    }

    /// Returns the part of one source's `byte_count` that this report's seconds can account for.
    pub fn limit_byte_count(self, byte_count: u64) -> u64 {
        byte_count.min(self.count_seconds() * Self::MAX_BYTES_PER_SECOND)
    }
}

impl MediaPath {
    /// In declaration order, so `path as usize` is the index of `path`.
    pub const ALL: [Self; 5] = [
        Self::Mesh,
        Self::Neighbors,
        Self::Direct,
        Self::Tls,
        Self::Cache,
    ];

    /// Returns the value of the `path` label in metrics and reports.
    pub fn get_label(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

//! The audience's figures by rendition, by region and by the group that served it.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use proofcast_proto::RenditionIndex;
use proofcast_proto::wire::{GroupTag, MediaPath};
use serde::{Deserialize, Serialize};

/// One process's totals since its start, divided in three ways. The keys are names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    pub renditions: BTreeMap<String, AudienceFigures>,
    /// By the region of the viewers' team, wherever that is hosted.
    pub regions: BTreeMap<String, AudienceFigures>,
    /// The seconds that viewers spent in another group, and reported here after they had left it.
    pub former_groups: BTreeMap<String, AudienceFigures>,
}

/// A part of the audience, and its part of the [`crate::SplitterCounters`] of the same meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AudienceFigures {
    /// The current count. The other fields are totals.
    pub viewer_count: u64,
    pub viewer_second_count: u64,
    pub errored_second_count: u64,
    pub peer_byte_count: u64,
    pub cache_byte_count: u64,
    /// Without the handshakes and welcomes, which precede the team.
    pub sent_byte_count: u64,
    pub due_byte_count: u64,
}

/// What a shard has counted since its last status.
pub type Deliveries = BTreeMap<DeliveryKey, AudienceFigures>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeliveryKey {
    /// `None` for a viewer that reports after the end of its match.
    pub team_index: Option<usize>,
    pub rendition: RenditionIndex,
    /// `None` stands for this process's group.
    pub former_group: Option<GroupTag>,
    pub path: MediaPath,
}

impl AddAssign for AudienceFigures {
    fn add_assign(&mut self, other: Self) {
        *self = self.combine_counts(other, u64::saturating_add);
    }
}

impl AudienceFigures {
    /// Applies `operation` to each field of `self` and the same field of `other`.
    pub fn combine_counts(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            viewer_count: operation(self.viewer_count, other.viewer_count),
            viewer_second_count: operation(self.viewer_second_count, other.viewer_second_count),
            errored_second_count: operation(self.errored_second_count, other.errored_second_count),
            peer_byte_count: operation(self.peer_byte_count, other.peer_byte_count),
            cache_byte_count: operation(self.cache_byte_count, other.cache_byte_count),
            sent_byte_count: operation(self.sent_byte_count, other.sent_byte_count),
            due_byte_count: operation(self.due_byte_count, other.due_byte_count),
        }
    }
}

pub fn compute_group_tag(group_name: &str) -> GroupTag {
    GroupTag((crate::hash_name(group_name) as u32).to_le_bytes())
}

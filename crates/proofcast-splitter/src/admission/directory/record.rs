//! What an active splitter publishes about its group once a second.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::wire::{decode_extended_record, decode_message, encode_message};
use proofcast_proto::{RegionName, Time};
use serde::{Deserialize, Serialize};

use crate::admission::home_teams::HomeTeam;
use crate::status::{GroupStatus, Readiness};

/// A group that has had no media for this long has no stream. Shorter gaps occur in a change of the sealer.
const MAX_STREAM_IDLE_MS: u64 = 1_000;

/// By group name: the joins, since the process started, that said that this group had failed the viewer.
pub type FailureCounts = BTreeMap<String, u64>;

#[derive(Clone, Default)]
pub struct GroupRecord {
    /// On the publisher's clock. It makes each record differ from the last.
    pub published_at: Time,
    /// The active splitter's addresses first.
    pub addresses: Vec<SocketAddr>,
    /// Whether the group would admit a new viewer. Unlike the counts in `status`, it leaves out crashed members.
    pub has_vacancy: bool,
    /// The size of the largest team of another group that it would host. `usize::MAX` stands for any.
    pub max_hosted_size: usize,
    pub region: Option<RegionName>,
    pub status: GroupStatus,
    pub failure_counts: FailureCounts,
    pub home_teams: Vec<HomeTeam>,
}

/// The fields that every release has stored, in their order.
type StoredFields = (Time, Vec<SocketAddr>, bool, GroupStatus);

/// Follows [`StoredFields`]. One that a release before 0.3.0 has stored decodes as the default.
#[derive(Default, Serialize, Deserialize)]
struct Extension {
    failure_counts: FailureCounts,
    catching_up_indices: Vec<usize>,
    max_hosted_size: usize,
    breakdown: Option<crate::Breakdown>,
    region: Option<RegionName>,
    home_teams: Vec<HomeTeam>,
}

/// Returns the status in a group's record in the store, unless another version wrote it.
pub fn decode_group_status(record: &[u8]) -> Option<GroupStatus> {
    Some(decode_message::<StoredFields>(record).ok()?.3)
}

/// Returns whether a release before 0.3.0, which stores no commands, has written `record`.
pub fn is_of_earlier_release(record: &[u8]) -> bool {
    decode_message::<StoredFields>(record)
        .is_ok_and(|fields| encode_message(&fields).len() == record.len())
}

pub fn is_streaming(stream_idle_ms: Option<u64>) -> bool {
    stream_idle_ms.is_some_and(|idle_ms| idle_ms <= MAX_STREAM_IDLE_MS)
}

impl GroupRecord {
    pub fn encode(mut self) -> Bytes {
        let mut catching_up_indices = Vec::new();
        for (index, process) in self.status.splitters.iter_mut().enumerate() {
            if let Some(state) = &mut process.state
                && state.readiness == Readiness::CatchingUp
            {
                state.readiness = Readiness::Ready;
                catching_up_indices.push(index);
            }
        }
        let breakdown = self.status.breakdown.take();
        let fields: StoredFields = (
            self.published_at,
            self.addresses,
            self.has_vacancy,
            self.status,
        );
        let extension = Extension {
            failure_counts: self.failure_counts,
            catching_up_indices,
            max_hosted_size: self.max_hosted_size,
            breakdown,
            region: self.region,
            home_teams: self.home_teams,
        };
        encode_message(&(fields, extension))
    }

    /// Returns `None` for a record of another version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ((published_at, addresses, has_vacancy, mut status), extension) =
            decode_extended_record::<StoredFields, Extension>(bytes).ok()?;
        for (index, process) in status.splitters.iter_mut().enumerate() {
            let is_catching_up = extension.catching_up_indices.contains(&index);
            process.state = (process.state.take()).map(|state| state.with_catch_up(is_catching_up));
        }
        status.breakdown = extension.breakdown;
        Some(Self {
            published_at,
            addresses,
            has_vacancy,
            max_hosted_size: extension.max_hosted_size,
            region: extension.region,
            home_teams: extension.home_teams,
            status,
            failure_counts: extension.failure_counts,
        })
    }

    /// Returns the hash of all that another group's decisions depend on.
    pub fn compute_routing_digest(&self) -> blake3::Hash {
        let status = &self.status;
        blake3::hash(&encode_message(&(
            (&self.addresses, self.region, &self.failure_counts),
            (self.has_vacancy, self.max_hosted_size, self.has_stream()),
            (status.is_draining, self.could_serve_while_drained()),
            (status.monitor_count, status.team_count, &self.home_teams),
        )))
    }

    pub fn has_stream(&self) -> bool {
        is_streaming(self.status.stream_idle_ms)
    }

    pub fn could_serve_while_drained(&self) -> bool {
        let status = &self.status;
        status.is_draining && self.has_stream() && status.viewer_count < status.viewer_capacity
    }

    pub fn has_any_address(&self, addresses: &[SocketAddr]) -> bool {
        (self.addresses.iter()).any(|address| addresses.contains(address))
    }
}

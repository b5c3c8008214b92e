//! The operator's view of a splitter.

use serde::{Deserialize, Serialize};

use super::Splitter;
use crate::wire::DatagramCounts;
use crate::{Epoch, Time};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SplitterStatus {
    pub role: SplitterRole,
    /// Whether the bans are loaded and the role is decided.
    pub is_ready: bool,
    /// The active splitter's epoch, or 0 before one is known.
    pub epoch: Epoch,
    /// A standby counts the viewers that it would take over.
    pub viewer_count: usize,
    /// The time since media last arrived, if any has.
    pub feed_idle_ms: Option<u64>,
    pub teams: Vec<TeamStatus>,
    /// This process's group.
    pub group: GroupStatus,
    /// The other live groups of the broadcast.
    pub other_groups: Vec<GroupStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SplitterRole {
    Active,
    #[default]
    Standby,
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
    pub stream_kbps: u32,
    pub counters: SplitterCounters,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TeamStatus {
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

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SplitterCounters {
    pub admission_count: u64,
    pub refusal_count: u64,
    pub demotion_count: u64,
    pub expulsion_count: u64,
    pub rejected_report_count: u64,
    pub takeover_count: u64,
    pub sealed_block_count: u64,
    pub redispatched_chunk_count: u64,
    pub repair_chunk_count: u64,
    /// Chunks sent in place of relays, and those that the fallback budget did not cover.
    pub fallback_chunk_count: u64,
    pub dropped_fallback_chunk_count: u64,
    pub ingested_byte_count: u64,
    /// Bytes that the own feed lost and another process supplied.
    pub repaired_feed_byte_count: u64,
    pub sent_datagram_byte_count: u64,
    pub sent_control_byte_count: u64,
    pub viewer_millisecond_count: u64,
    /// Seconds with a skipped chunk, as viewers report them. Hostile viewers can inflate it.
    pub errored_viewer_second_count: u64,
    pub datagrams: DatagramCounts,
}

impl Splitter {
    pub fn get_status(&self, now: Time) -> SplitterStatus {
        let epoch = self.get_current_epoch().map(|epoch| epoch.number());
        SplitterStatus {
            role: if self.tenure.is_some() {
                SplitterRole::Active
            } else {
                SplitterRole::Standby
            },
            is_ready: self.bans.is_loaded && epoch.is_some(),
            epoch: epoch.unwrap_or_default(),
            viewer_count: self.members.count(),
            feed_idle_ms: self
                .feed
                .last_arrival()
                .map(|arrived_at| (now - arrived_at).as_millis() as u64),
            teams: self
                .members
                .teams
                .iter()
                .map(|team| TeamStatus {
                    viewer_count: team.member_count(),
                    monitor_count: team.monitor_count(),
                    ..team.status.clone()
                })
                .collect(),
            group: self.get_group_status(now),
            other_groups: self
                .directory
                .list_live_groups(now)
                .map(|record| record.status.clone())
                .collect(),
        }
    }

    pub(super) fn get_group_status(&self, now: Time) -> GroupStatus {
        GroupStatus {
            name: self.config.group_name.clone(),
            is_draining: self.is_draining,
            viewer_count: self.members.count(),
            viewer_capacity: (self.config.limits.team_capacity * self.config.limits.max_team_count)
                as usize,
            team_count: self.members.teams.len(),
            short_team_count: self
                .members
                .teams
                .iter()
                .filter(|team| team.is_short)
                .count(),
            standby_count: self.list_ready_standbys(now).count(),
            ban_count: self.bans.count(),
            pending_ban_count: self.bans.list_pending().count(),
            stream_kbps: self.feed.rate_kbps() as u32,
            counters: self.output.counters.clone(),
        }
    }
}

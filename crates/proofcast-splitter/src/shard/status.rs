//! What a shard reports to the coordinator.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use super::{Shard, Timer};
use crate::message::{ShardCounters, ShardOutput, ShardStatus};

/// Only operators read the figures of each team, and adding them up on every tick would fill the coordinator.
const FIGURE_INTERVAL: Duration = millis(200);

impl Shard {
    /// Returns the status with the figures that have not been reported.
    pub fn get_status(&self) -> ShardStatus {
        self.create_full_status(&self.count_fed_members())
    }

    /// Reports the status with the figures.
    pub(super) fn report_status(&mut self) {
        self.fed_counts = self.count_fed_members();
        let status = self.create_full_status(&self.fed_counts);
        self.outputs
            .push_back(ShardOutput::Status(Box::new(status)));
        self.pings.playback_ledger_mut().clear_deliveries();
        self.transmitter.clear_sent_bytes();
    }

    pub(super) fn report_tick(&mut self, now: Time) {
        if self
            .timers
            .poll_periodic(Timer::Figures, now, FIGURE_INTERVAL)
        {
            self.measure_uplink_usage(now);
            return self.report_status();
        }
        let status = self.create_status(&self.fed_counts);
        self.outputs
            .push_back(ShardOutput::Status(Box::new(status)));
    }

    /// Returns by local team index how many members take most of the stream from the splitter.
    fn count_fed_members(&self) -> Vec<usize> {
        let mut counts = vec![0; self.members.teams.team_count()];
        for team_index in self.fallback.budget().list_fed_members() {
            if let Some(count) = counts.get_mut(self.members.teams.get_local_index(team_index)) {
                *count += 1;
            }
        }
        counts
    }

    fn create_full_status(&self, fed_counts: &[usize]) -> ShardStatus {
        ShardStatus {
            deliveries: (self.transmitter)
                .add_sent_bytes(self.pings.playback_ledger().deliveries().clone()),
            ..self.create_status(fed_counts)
        }
    }

    fn create_status(&self, fed_counts: &[usize]) -> ShardStatus {
        let mut teams = Vec::from_iter(self.members.teams.iter().map(|team| team.get_summary()));
        for (team, count) in teams.iter_mut().zip(fed_counts) {
            team.status.direct_count = team.status.direct_count.max(*count);
        }
        ShardStatus {
            teams,
            member_heard_at: self.member_heard_at,
            follower_count: self.followers.count_followers(),
            spare_load: self.get_spare_load(),
            uplink_surplus_kbps: self.uplink_surplus_kbps,
            deliveries: Default::default(),
            counters: ShardCounters {
                repair_chunk_count: self.fallback.budget().granted_chunk_count(),
                fallback_chunk_count: self.direct_chunk_count,
                dropped_fallback_chunk_count: self.fallback.budget().refused_chunk_count(),
                sent_datagram_byte_count: self.transmitter.egress.datagram_byte_count(),
                sent_control_byte_count: self.transmitter.egress.control_byte_count(),
                ..self.counters
            },
        }
    }
}

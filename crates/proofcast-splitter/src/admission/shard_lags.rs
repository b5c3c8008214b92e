//! Which teams can take a join, judged by how long their shards have not reported.

use std::time::Duration;

use proofcast_proto::millis;

use super::handshake_gate::MAX_MEMBER_DELAY;

/// After the default play deadline, the members of a silent shard have nothing left to play.
const STALL_TIMEOUT: Duration = millis(2_000);

/// By shard index, for the shards that have teams.
#[derive(Clone, Default)]
pub struct ShardLags(pub Vec<Duration>);

impl ShardLags {
    /// Returns whether a join for the team is to be retried later.
    pub fn is_overloaded(&self, team_index: usize) -> bool {
        self.get_lag(team_index) > MAX_MEMBER_DELAY
    }

    /// Returns whether the team's viewers are to enter other teams.
    pub fn is_stalled(&self, team_index: usize) -> bool {
        self.get_lag(team_index) > STALL_TIMEOUT
    }

    /// Returns the lower median, so that one stalled shard stops no joins to the others.
    pub fn get_typical_lag(&self) -> Duration {
        let mut lags = self.0.clone();
        lags.sort_unstable();
        (lags.get(lags.len().saturating_sub(1) / 2).copied()).unwrap_or_default()
    }

    fn get_lag(&self, team_index: usize) -> Duration {
        (team_index.checked_rem(self.0.len())).map_or(Duration::ZERO, |index| self.0[index])
    }
}

//! When the bursts of a block begin after a team's move. The host sends the blocks of the gap through the
//! relays, so a member that took them for overdue would ask its neighbors, the cache and the host for all of them.

use super::demand::{Demand, RequestView};

/// The team has caught up this part of the play deadline after its move.
const CATCH_UP_RATIO: f64 = 0.25;

/// Until then the relays send this many times as fast as the stream.
const SPEED_FACTOR: u32 = 3;

/// This part of the play deadline, and a round trip, are left for the bursts and the requests.
const RESERVE_RATIO: f64 = 0.35;

impl RequestView<'_> {
    /// Replaces the seal time of `demand` by the start of its bursts.
    pub(super) fn await_backlog_bursts(&self, demand: &mut Demand) {
        let Some(moved_at) = self.path.and_then(|path| path.moved_at) else {
            return;
        };
        let play_deadline = self.stream.delivery.play_deadline();
        let caught_up_at = moved_at + play_deadline.mul_f64(CATCH_UP_RATIO);
        if demand.sealed_at < caught_up_at && !demand.precedes_bursts && !self.is_tunneled() {
            let started_at = caught_up_at - (caught_up_at - demand.sealed_at) / SPEED_FACTOR;
            let latest_at =
                demand.deadline - play_deadline.mul_f64(RESERVE_RATIO) - self.get_round_trip();
            demand.sealed_at = started_at.min(latest_at).max(demand.sealed_at);
        }
    }
}

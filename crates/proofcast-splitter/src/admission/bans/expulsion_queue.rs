//! Expelled members whose teams have not been told yet.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_cluster::records::BanSet;
use proofcast_proto::{PeerId, Time, millis};

use crate::cluster::estimate_takeover_duration;

/// A standby takes over within this time of its leader's failure.
const RETENTION: Duration = millis(3_000);

/// A fifth of a full team fits. More would delay the media at the busiest moment of a takeover.
pub const MAX_RETAINED_COUNT: usize = 128;

#[derive(Default)]
pub struct ExpulsionQueue {
    /// Oldest first.
    unreported: Vec<Expulsion>,
    /// Those that were expelled for their account. Viewers reject an announced identity permanently,
    /// and a pardon readmits these, so each is announced only if a proof against it follows.
    unproven: Vec<Expulsion>,
    /// The last poll as a standby.
    standby_until: Option<Time>,
}

#[derive(Default)]
pub struct ExpulsionBatch {
    /// For the operator.
    pub expelled_peers: Vec<PeerId>,
    /// For the teams, by team index.
    pub forgers_by_team: BTreeMap<usize, Vec<PeerId>>,
}

struct Expulsion {
    expelled_at: Time,
    team_index: usize,
    peer_id: PeerId,
}

impl ExpulsionQueue {
    pub fn record_expulsion(&mut self, now: Time, team_index: usize, peer_id: PeerId) {
        self.unreported.push(Expulsion {
            expelled_at: now,
            team_index,
            peer_id,
        });
    }

    /// A standby's batch is empty until it takes over. Its leader may have failed between a ban and
    /// the expulsion, and roster deltas resume only as the members reconnect.
    pub fn poll_batch(
        &mut self,
        now: Time,
        is_active: bool,
        bans: &BanSet,
        member_count: usize,
    ) -> ExpulsionBatch {
        let mut batch = ExpulsionBatch::default();
        for expulsions in [&mut self.unreported, &mut self.unproven] {
            expulsions.retain(|expulsion| now - expulsion.expelled_at < RETENTION);
        }
        if !is_active {
            self.standby_until = Some(now);
            self.unreported
                .drain(..self.unreported.len().saturating_sub(MAX_RETAINED_COUNT));
            return batch;
        }
        batch
            .expelled_peers
            .extend(self.unreported.iter().map(|expulsion| expulsion.peer_id));
        self.unproven.append(&mut self.unreported);
        // What a standby has retained is announced after the media of its takeover.
        let delay = estimate_takeover_duration(member_count);
        let held_until = self.standby_until.filter(|time| now - *time < delay);
        let is_due = |expulsion: &mut Expulsion| {
            Some(expulsion.expelled_at) > held_until && bans.contains_peer(&expulsion.peer_id)
        };
        for expulsion in self.unproven.extract_if(.., is_due) {
            batch
                .forgers_by_team
                .entry(expulsion.team_index)
                .or_default()
                .push(expulsion.peer_id);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::PublicKey;

    use super::*;
    use crate::event::BanKey;

    #[test]
    fn takeover_announces_recent_forgers_and_no_identity_that_a_pardon_could_readmit() {
        let (mut queue, mut bans) = (ExpulsionQueue::default(), BanSet::default());
        let [old_forger, forger, same_account] = [1, 2, 3].map(|number| PublicKey([number; 32]));
        for peer_id in [old_forger, forger] {
            bans.insert_key(BanKey {
                peer_id,
                account: None,
                is_pardon: false,
            });
        }
        let now = Time::ZERO + RETENTION;
        for (time, peer_id) in [(Time::ZERO, old_forger), (now, forger), (now, same_account)] {
            queue.record_expulsion(time, 4, peer_id);
            assert!(
                queue
                    .poll_batch(time, false, &bans, 1_000)
                    .forgers_by_team
                    .is_empty()
            );
        }
        let batch = queue.poll_batch(now, true, &bans, 1_000);
        assert_eq!(batch.expelled_peers, [forger, same_account]);
        assert!(batch.forgers_by_team.is_empty());
        let now = now + estimate_takeover_duration(1_000);
        let batch = queue.poll_batch(now, true, &bans, 1_000);
        assert_eq!(batch.forgers_by_team, [(4, vec![forger])].into());

        bans.insert_key(BanKey {
            peer_id: same_account,
            account: None,
            is_pardon: false,
        });
        let batch = queue.poll_batch(now, true, &bans, 1_000);
        assert_eq!(
            (batch.expelled_peers, batch.forgers_by_team),
            (vec![], [(4, vec![same_account])].into())
        );
    }
}

//! One candidate's uninterrupted time as the sealer: its epochs, and the jobs that it gives to the others.

use std::time::Duration;

use proofcast_cluster::BLOCK_TIMEOUT;
use proofcast_proto::{Epoch, Time, millis};

use crate::candidate_table::CandidateTable;
use crate::message::{Assignment, FeedRank};

/// Each reporter costs the sealer an eighth of a stream, and sends its heartbeats to every candidate.
pub const MAX_REPORTER_COUNT: usize = 3;

/// A handover waits this long for a feed to lock. One that leads also gets the packets that it lacks.
const ALIGNMENT_TIMEOUT: Duration = millis(2_250);

/// Nodes report an earlier epoch for at most a round trip, in which it is not renewed this often.
const RECENT_EPOCH_COUNT: usize = 4;

pub struct Term {
    first_epoch: Epoch,
    /// Newest first.
    recent_epochs: Vec<Epoch>,
    replaced_epoch: Option<Epoch>,
    /// When the current epoch began.
    renewed_at: Time,
    /// The highest epoch of a rival for whose viewers an epoch was begun.
    merged_epoch: Option<Epoch>,
    assignment: Assignment,
}

impl Term {
    /// See [`crate::message::SealerReport::replaced_epoch`].
    pub fn new(now: Time, epoch: Epoch, replaced_epoch: Option<Epoch>) -> Self {
        Self {
            first_epoch: epoch,
            recent_epochs: vec![epoch],
            replaced_epoch,
            renewed_at: now,
            merged_epoch: None,
            assignment: Assignment::default(),
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.recent_epochs[0]
    }

    pub fn recent_epochs(&self) -> &[Epoch] {
        &self.recent_epochs
    }

    pub fn replaced_epoch(&self) -> Option<Epoch> {
        self.replaced_epoch
    }

    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    pub fn has_used_epoch(&self, epoch: Epoch) -> bool {
        epoch == self.first_epoch || self.recent_epochs.contains(&epoch)
    }

    pub fn renewed_at(&self) -> Time {
        self.renewed_at
    }

    /// Notes that the block logs follow the current epoch from its start, also the nodes of the rival with `epoch`.
    pub fn record_merge(&mut self, epoch: Epoch) {
        self.merged_epoch = self.merged_epoch.max(Some(epoch));
    }

    /// Returns whether the viewers of the rival with `epoch` have yet to get an epoch that begins at their position.
    pub fn is_unmerged(&self, epoch: Epoch) -> bool {
        !self.has_used_epoch(epoch) && Some(epoch) > self.merged_epoch.max(self.replaced_epoch)
    }

    pub fn record_renewal(&mut self, now: Time, epoch: Epoch, rival_epoch: Option<Epoch>) {
        (self.renewed_at, self.merged_epoch) = (now, self.merged_epoch.max(rival_epoch));
        self.recent_epochs.insert(0, epoch);
        self.recent_epochs.truncate(RECENT_EPOCH_COUNT);
    }

    /// Selects the best feeds. Returns the live reporters that better ones have replaced.
    pub fn select_reporters(&mut self, now: Time, candidates: &CandidateTable) -> Vec<usize> {
        let previous = std::mem::take(&mut self.assignment.reporters);
        let mut keys = Vec::from_iter(candidates.list_heartbeats(now).map(|(_, heartbeat)| {
            let candidacy = heartbeat.candidacy;
            let is_new = !previous.contains(&candidacy.id);
            (
                !candidacy.is_feed_ahead,
                candidacy.feed_rank,
                is_new,
                candidacy.id,
            )
        }));
        keys.sort_unstable();
        let mut ids = keys.into_iter().map(|(.., id)| id);
        (self.assignment.reporters).extend(ids.by_ref().take(MAX_REPORTER_COUNT));
        self.assignment.reporters.sort_unstable();
        candidates.find_indices(&Vec::from_iter(ids.filter(|id| previous.contains(id))))
    }

    /// Names the best successor. One that was told to take over may be doing so, and stays named while it can.
    pub fn select_successor(
        &mut self,
        now: Time,
        candidates: &CandidateTable,
        handover_since: Option<Time>,
        prefers_active: bool,
    ) {
        let assignment = &mut self.assignment;
        // A single group's next active splitter should seal too, unless its feed stays unusable.
        let is_early =
            |timeout| prefers_active && handover_since.is_some_and(|since| now - since < timeout);
        let awaited = (candidates.list_successors(now))
            .find(|rank| !rank.is_standby && is_early(ALIGNMENT_TIMEOUT));
        let is_active_awaited = awaited.is_none() && is_early(BLOCK_TIMEOUT);
        let named = (candidates.list_successors(now))
            .find(|rank| assignment.is_handover_due && Some(rank.id) == assignment.successor);
        let successor = named.or(awaited).or(candidates.list_successors(now).min());
        assignment.successor = successor.map(|rank| rank.id);
        assignment.is_handover_due =
            (successor.zip(handover_since)).is_some_and(|(rank, since)| {
                named.is_some()
                    || (rank.feed <= FeedRank::SeparateEncoder && !is_active_awaited)
                    || now - since >= ALIGNMENT_TIMEOUT
            });
    }
}

//! The two ends of the sequence of updates from the active splitter to each standby.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::server_message::{ServerMessage, TeamUpdate, Update};
use proofcast_proto::{Epoch, Time, millis};
use proofcast_sealer::ingest::Timeline;

/// A snapshot may take this long to arrive before it is sent again.
const SNAPSHOT_INTERVAL: Duration = millis(1_000);

/// What a heartbeat interval adds to a snapshot: about 1 MB, which takes the thread a few milliseconds.
const SNAPSHOT_TEAMS_PER_STEP: usize = 16;

pub struct Replicator {
    epoch: Epoch,
    /// By server index.
    streams: BTreeMap<usize, UpdateStream>,
    messages: Vec<(usize, ServerMessage)>,
}

struct UpdateStream {
    started_at: Time,
    next_sequence: u64,
    /// The first team that the snapshot has not covered. `None` once it has covered all.
    next_team_index: Option<usize>,
    /// The first timeline index that has not been sent. `None` before the first batch.
    timeline_cursor: Option<u64>,
}

/// A standby's position in the sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Replica {
    #[default]
    NeedsSnapshot,
    Loading {
        next_sequence: u64,
    },
    Current {
        next_sequence: u64,
    },
}

impl Replicator {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            streams: BTreeMap::new(),
            messages: Vec::new(),
        }
    }

    /// Restarts the sequence for a standby with `updates`, unless a snapshot is still on its way.
    /// Returns whether it did. [`Self::continue_snapshots`] adds the teams.
    pub fn send_snapshot(
        &mut self,
        now: Time,
        server_index: usize,
        updates: impl Iterator<Item = Update>,
    ) -> bool {
        if (self.streams.get(&server_index))
            .is_some_and(|stream| now - stream.started_at < SNAPSHOT_INTERVAL)
        {
            return false;
        }
        let mut stream = UpdateStream {
            started_at: now,
            next_sequence: 0,
            next_team_index: Some(0),
            timeline_cursor: None,
        };
        let messages =
            updates.map(|update| (server_index, stream.create_message(self.epoch, update)));
        self.messages.extend(messages);
        self.streams.insert(server_index, stream);
        true
    }

    /// Sends the next teams of each unfinished snapshot. Changes that are sent meanwhile stay in order with them.
    pub fn continue_snapshots<Teams: Iterator<Item = TeamUpdate>>(
        &mut self,
        list_teams_from: impl Fn(usize) -> Teams,
    ) {
        for (server_index, stream) in &mut self.streams {
            let Some(first_index) = stream.next_team_index else {
                continue;
            };
            let mut teams = list_teams_from(first_index).peekable();
            for team in teams.by_ref().take(SNAPSHOT_TEAMS_PER_STEP) {
                let message = stream.create_message(self.epoch, Update::Team(team));
                self.messages.push((*server_index, message));
            }
            stream.next_team_index = teams.peek().map(|team| team.team_index);
        }
    }

    /// Sends an update to every standby that has been sent a snapshot.
    pub fn send_update(&mut self, create_update: impl Fn() -> Update) {
        for (server_index, stream) in &mut self.streams {
            let message = stream.create_message(self.epoch, create_update());
            self.messages.push((*server_index, message));
        }
    }

    /// Sends each standby the next batch of the packets that it lacks.
    pub fn send_timeline(&mut self, timeline: &Timeline) {
        let end_index = timeline.packets().end_index();
        for (server_index, stream) in &mut self.streams {
            // The end of the timeline tells the standby that its snapshot is complete.
            if stream.next_team_index.is_none() && stream.timeline_cursor != Some(end_index) {
                let batch =
                    (timeline.packets()).create_batch(stream.timeline_cursor.get_or_insert(0));
                let is_last = batch.end_index() == end_index;
                let message =
                    stream.create_message(self.epoch, Update::Timeline { batch, is_last });
                self.messages.push((*server_index, message));
            }
        }
    }

    /// Returns the queued messages, each after its recipient's index.
    pub fn take_messages(&mut self) -> Vec<(usize, ServerMessage)> {
        std::mem::take(&mut self.messages)
    }
}

impl UpdateStream {
    fn create_message(&mut self, epoch: Epoch, update: Update) -> ServerMessage {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        ServerMessage::Update {
            epoch,
            sequence,
            update,
        }
    }
}

impl Replica {
    /// Returns whether `update` follows the previous one without a gap.
    pub fn advance_sequence(&mut self, sequence: u64, update: &Update) -> bool {
        let next_sequence = sequence.wrapping_add(1);
        let is_complete = matches!(update, Update::Timeline { is_last: true, .. });
        *self = match *self {
            _ if sequence == 0 => Self::Loading { next_sequence },
            Self::Loading {
                next_sequence: expected,
            } if expected == sequence && !is_complete => Self::Loading { next_sequence },
            Self::Loading {
                next_sequence: expected,
            }
            | Self::Current {
                next_sequence: expected,
            } if expected == sequence => Self::Current { next_sequence },
            _ => Self::NeedsSnapshot,
        };
        *self != Self::NeedsSnapshot
    }

    pub fn is_current(self) -> bool {
        matches!(self, Self::Current { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deliver_messages(replicator: &mut Replicator, replica: &mut Replica) {
        for (_, message) in replicator.take_messages() {
            if let ServerMessage::Update {
                sequence, update, ..
            } = message
            {
                replica.advance_sequence(sequence, &update);
            }
        }
    }

    #[test]
    fn replica_is_current_from_the_end_of_a_snapshot_until_an_update_is_lost() {
        let (mut replicator, mut replica) = (Replicator::new(Epoch(1)), Replica::default());
        for now in [Time::ZERO, Time::ZERO + SNAPSHOT_INTERVAL] {
            replicator.send_snapshot(now, 1, [Update::TeamCount(0)].into_iter());
            deliver_messages(&mut replicator, &mut replica);
            assert_eq!(replica, Replica::Loading { next_sequence: 1 });
            replicator.continue_snapshots(|_| std::iter::empty());
            replicator.send_timeline(&Timeline::default());
            deliver_messages(&mut replicator, &mut replica);
            assert!(replica.is_current());

            replicator.send_update(|| Update::TeamCount(1));
            replicator.take_messages();
            replicator.send_update(|| Update::TeamCount(2));
            replicator.send_snapshot(now, 1, [Update::TeamCount(0)].into_iter());
            deliver_messages(&mut replicator, &mut replica);
            assert_eq!(replica, Replica::NeedsSnapshot);
        }
    }
}

//! The sequence of updates from the active splitter to each standby.

use std::collections::BTreeMap;

use crate::server_message::{ServerMessage, TeamUpdate, Update};
use proofcast_cluster::SNAPSHOT_INTERVAL;
use proofcast_proto::{Generation, Time};

/// What a heartbeat interval adds to a snapshot: about 1 MB, which takes the thread a few milliseconds.
const SNAPSHOT_TEAMS_PER_STEP: usize = 16;

pub struct Replicator {
    generation: Generation,
    /// By server index.
    streams: BTreeMap<usize, UpdateStream>,
    messages: Vec<(usize, ServerMessage)>,
}

struct UpdateStream {
    started_at: Time,
    next_sequence: u64,
    /// The first team that the snapshot has not covered. `None` once it has covered all.
    next_team_index: Option<usize>,
}

impl Replicator {
    pub fn new(generation: Generation) -> Self {
        Self {
            generation,
            streams: BTreeMap::new(),
            messages: Vec::new(),
        }
    }

    /// Restarts the sequence for a standby, unless a snapshot is still on its way.
    /// Returns whether it did. [`Self::continue_snapshots`] adds the teams.
    pub fn send_snapshot(&mut self, now: Time, server_index: usize, team_count: usize) -> bool {
        if (self.streams.get(&server_index))
            .is_some_and(|stream| now - stream.started_at < SNAPSHOT_INTERVAL)
        {
            return false;
        }
        let mut stream = UpdateStream {
            started_at: now,
            next_sequence: 0,
            next_team_index: Some(0),
        };
        let message = stream.create_message(self.generation, Update::TeamCount(team_count));
        self.messages.push((server_index, message));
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
                let message = stream.create_message(self.generation, Update::Team(team));
                self.messages.push((*server_index, message));
            }
            stream.next_team_index = teams.peek().map(|team| team.team_index);
            if stream.next_team_index.is_none() {
                let message = stream.create_message(self.generation, Update::SnapshotEnd);
                self.messages.push((*server_index, message));
            }
        }
    }

    /// Sends an update to every standby that has been sent a snapshot.
    pub fn send_update(&mut self, create_update: impl Fn() -> Update) {
        for (server_index, stream) in &mut self.streams {
            let message = stream.create_message(self.generation, create_update());
            self.messages.push((*server_index, message));
        }
    }

    pub fn list_next_sequences(&self) -> Vec<(usize, u64)> {
        Vec::from_iter((self.streams.iter()).map(|(index, stream)| (*index, stream.next_sequence)))
    }

    /// Returns the queued messages, each after its recipient's index.
    pub fn take_messages(&mut self) -> Vec<(usize, ServerMessage)> {
        std::mem::take(&mut self.messages)
    }
}

impl UpdateStream {
    fn create_message(&mut self, generation: Generation, update: Update) -> ServerMessage {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        ServerMessage::Update {
            generation,
            sequence,
            update,
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_cluster::Replica;

    use super::*;

    fn deliver_messages(replicator: &mut Replicator, replica: &mut Replica) {
        for (_, message) in replicator.take_messages() {
            if let ServerMessage::Update {
                sequence, update, ..
            } = message
            {
                replica.advance_sequence(sequence, matches!(update, Update::SnapshotEnd));
            }
        }
    }

    #[test]
    fn replica_is_current_from_the_end_of_a_snapshot_until_an_update_is_lost() {
        let (mut replicator, mut replica) = (Replicator::new(Generation(1)), Replica::default());
        for now in [Time::ZERO, Time::ZERO + SNAPSHOT_INTERVAL] {
            replicator.send_snapshot(now, 1, 0);
            deliver_messages(&mut replicator, &mut replica);
            assert_eq!(replica, Replica::Loading { next_sequence: 1 });
            replicator.continue_snapshots(|_| std::iter::empty());
            deliver_messages(&mut replicator, &mut replica);
            assert!(replica.is_current());

            replicator.send_update(|| Update::TeamCount(1));
            replicator.take_messages();
            replicator.send_update(|| Update::TeamCount(2));
            replicator.send_snapshot(now, 1, 0);
            deliver_messages(&mut replicator, &mut replica);
            assert_eq!(replica, Replica::NeedsSnapshot);
        }
    }
}

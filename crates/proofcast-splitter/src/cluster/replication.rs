//! What the active process sends its standbys beside heartbeats, and how they take it.

use proofcast_proto::{Generation, Time};

use super::Cluster;
use crate::group_addresses::GroupAddresses;
use crate::message::ShardInput;
use crate::outbox::Outbox;
use crate::server_message::{TeamUpdate, Update};

impl Cluster {
    /// Sends the standbys `updates`, and a snapshot to each that needs one. Returns the latter.
    pub fn replicate_members<Teams: Iterator<Item = TeamUpdate>>(
        &mut self,
        now: Time,
        updates: Vec<TeamUpdate>,
        team_count: usize,
        list_teams_from: impl Fn(usize) -> Teams,
        outbox: &mut Outbox,
    ) -> Vec<usize> {
        let Some(active) = self.role.as_active_mut() else {
            return Vec::new();
        };
        let (generation, replicator) = (active.certificate.generation, &mut active.replicator);
        for update in updates {
            replicator.send_update(|| Update::Team(update.clone()));
        }
        let standbys = (self.servers.list_heartbeats(now)).filter(|(index, heartbeat)| {
            (heartbeat.standby)
                .is_some_and(|state| state.needs_snapshot && state.leader == generation)
                && replicator.send_snapshot(now, *index, team_count)
        });
        let indices = standbys.map(|(index, _)| index).collect();
        replicator.continue_snapshots(list_teams_from);
        for (server_index, message) in replicator.take_messages() {
            outbox.send_to_servers([server_index], &message);
        }
        indices
    }

    /// Returns whether `update` is the leader's, so that the members are to apply it.
    pub fn accept_update(
        &mut self,
        generation: Generation,
        sequence: u64,
        update: &Update,
    ) -> bool {
        (self.role.as_standby_mut())
            .filter(|standby| standby.leader.generation == generation)
            .map(|standby| {
                (standby.replica).advance_sequence(sequence, matches!(update, Update::SnapshotEnd))
            })
            .is_some()
    }

    pub fn send_beacons(&mut self, now: Time, addresses: &GroupAddresses, outbox: &mut Outbox) {
        if let Some(generation) = self.get_generation() {
            let key = &self.config.key;
            for (datagram, address) in self.beacons.create_beacons(now, key, generation, addresses)
            {
                outbox.send_to_shard(ShardInput::SendDatagram(datagram, address));
            }
        }
    }
}

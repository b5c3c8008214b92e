//! What the active process sends its standbys beside heartbeats, and how they take it.

use proofcast_proto::{Generation, Time};

use super::{Cluster, estimate_takeover_duration};
use crate::group_addresses::GroupAddresses;
use crate::message::ShardInput;
use crate::outbox::Outbox;
use crate::record::MemberRecord;
use crate::server_message::{ServerMessage, TakeoverRank, TeamUpdate, Update};

/// This many records fit [`crate::MAX_SERVER_MESSAGE_SIZE`] several times.
const RECORDS_PER_MESSAGE: usize = 1_000;

impl Cluster {
    /// Sends the standbys `updates`, and a snapshot to each that needs one. Returns the latter.
    pub fn replicate_members<Teams: Iterator<Item = TeamUpdate>>(
        &mut self,
        now: Time,
        updates: Vec<TeamUpdate>,
        (team_count, member_count): (usize, usize),
        list_teams_from: impl Fn(usize) -> Teams,
        outbox: &mut Outbox,
    ) -> Vec<usize> {
        let Some(active) = self.role.as_active_mut() else {
            return Vec::new();
        };
        let is_resuming = now - active.activated_at < estimate_takeover_duration(member_count);
        let (generation, replicator) = (active.certificate.generation, &mut active.replicator);
        for update in updates {
            replicator.send_update(|| Update::Team(update.clone()));
        }
        let standbys = (self.servers.list_heartbeats(now)).filter(|(index, heartbeat)| {
            (heartbeat.standby).is_some_and(|state| {
                // One that has the predecessor's members can wait for the media of the takeover.
                state.needs_snapshot
                    && state.leader == generation
                    && !(is_resuming && state.takeover_rank == Some(TakeoverRank::Stale))
            }) && replicator.send_snapshot(now, *index, team_count)
        });
        let indices = standbys.map(|(index, _)| index).collect();
        replicator.continue_snapshots(list_teams_from);
        for (server_index, message) in replicator.take_messages() {
            outbox.send_to_servers([server_index], &message);
        }
        indices
    }

    /// Sends the leader of this new standby the members that it served as `generation`.
    pub fn hand_over_members(
        &mut self,
        generation: Generation,
        records: &[MemberRecord],
        outbox: &mut Outbox,
    ) {
        if let Some(standby) = self.role.as_standby_mut() {
            standby.handover = (records.chunks(RECORDS_PER_MESSAGE))
                .map(|records| ServerMessage::Members(generation, records.to_vec()))
                .collect();
            let leader_index = standby.leader_index;
            self.send_handover(leader_index, outbox);
        }
    }

    /// Call it when a link to `server_index` opens. A link that has just healed can lose messages once more.
    pub fn send_handover(&self, server_index: usize, outbox: &mut Outbox) {
        let standby =
            (self.role.as_standby()).filter(|standby| standby.leader_index == server_index);
        for message in standby.into_iter().flat_map(|standby| &standby.handover) {
            outbox.send_to_servers([server_index], message);
        }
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
                standby.handover = Vec::new();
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

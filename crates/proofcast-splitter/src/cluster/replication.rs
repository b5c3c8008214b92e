//! What the active process sends its standbys beside heartbeats, and how they take it.

use proofcast_proto::{Epoch, SealedBlock, Time};

use super::{Cluster, LocalState, Role};
use crate::group_addresses::GroupAddresses;
use crate::message::ShardInput;
use crate::outbox::Outbox;
use crate::server_message::{TeamUpdate, Update};

impl Cluster {
    /// Takes a verified block of the served epoch, and queues its manifest for the standbys.
    pub fn record_block(&mut self, now: Time, block: &SealedBlock, start_position: Option<u64>) {
        if let Role::Active { epoch, replicator } = &mut self.role {
            epoch.record_block(block, start_position);
            replicator.send_update(|| Update::Manifest(block.manifest.clone()));
            if !block.media.is_empty() {
                self.media_sealed_at = Some(now);
            }
        }
    }

    /// Queues `updates` for the standbys, and a snapshot for each that needs one. Returns the latter.
    pub fn replicate_members<
        Snapshot: Iterator<Item = Update>,
        Teams: Iterator<Item = TeamUpdate>,
    >(
        &mut self,
        now: Time,
        updates: Vec<TeamUpdate>,
        start_snapshot: impl Fn(Epoch) -> Snapshot,
        list_teams_from: impl Fn(usize) -> Teams,
    ) -> Vec<usize> {
        let Role::Active { epoch, replicator } = &mut self.role else {
            return Vec::new();
        };
        for update in updates {
            replicator.send_update(|| Update::Team(update.clone()));
        }
        let epoch = epoch.epoch().number();
        let servers = self
            .servers
            .list_heartbeats(now)
            .filter(|(index, heartbeat)| {
                heartbeat.candidacy.needs_snapshot
                    && heartbeat.candidacy.leader_epoch == Some(epoch)
                    && replicator.send_snapshot(now, *index, start_snapshot(epoch))
            });
        let indices = servers.map(|(index, _)| index).collect();
        replicator.continue_snapshots(list_teams_from);
        indices
    }

    /// Sends the standbys the queued updates.
    pub fn send_updates(&mut self, outbox: &mut Outbox) {
        if let Role::Active { replicator, .. } = &mut self.role {
            for (server_index, message) in replicator.take_messages() {
                outbox.send_to_servers([server_index], &message);
            }
        }
    }

    /// Takes an update of the leader, and returns it if the members are to apply it.
    pub fn handle_update(
        &mut self,
        now: Time,
        epoch: Epoch,
        sequence: u64,
        update: Update,
    ) -> Option<Update> {
        match &mut self.role {
            Role::Standby(standby) if standby.epoch().number() == epoch => {
                standby.handle_update(now, sequence, update)
            }
            _ => None,
        }
    }

    /// Like a heartbeat, a beacon shows that the active splitter lives only while it hears its viewers.
    pub fn send_beacons(
        &mut self,
        now: Time,
        local: LocalState,
        addresses: &GroupAddresses,
        outbox: &mut Outbox,
    ) {
        if let Role::Active { epoch, .. } = &self.role
            && self.count_heard_viewers(now, local) > 0
        {
            let (key, certificate) = (&self.config.key, epoch.epoch().certificate());
            for (datagram, address) in self
                .beacons
                .create_beacons(now, key, certificate, addresses)
            {
                outbox.send_to_shard(ShardInput::SendBeacon(datagram, address));
            }
        }
    }

    /// Takes a new beacon that a shard has verified under the key of `epoch`.
    pub fn handle_beacon(&mut self, now: Time, epoch: Epoch) {
        if let Role::Standby(standby) = &mut self.role
            && standby.epoch().number() == epoch
        {
            standby.handle_beacon(now);
        }
    }
}

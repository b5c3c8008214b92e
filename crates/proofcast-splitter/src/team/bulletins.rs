//! Signs the latest changes of a team's mesh, and gives them to relays.

use std::time::Duration;

use proofcast_proto::wire::{
    Bulletin, CHUNK_WIRE_SIZE, DeliveryMode, MAX_NEIGHBOR_COUNT, MeshNotice, Notice, Scope, Slice,
};
use proofcast_proto::{ControlStream, PeerId, RenditionIndex, Slot, Time, Urgency, millis};
use rand::seq::IndexedRandom;

use super::{Team, TeamOutput, Timer};

/// About one block.
const BULLETIN_INTERVAL: Duration = millis(160);

/// The bulletins of one round add at most this part of the stream to a member's download, or one datagram.
const MAX_BULLETIN_RATIO: f64 = 0.08;

/// This many identities fit one segment.
const MAX_PEERS_PER_NOTICE: usize = 35;

impl Team {
    /// Tells the members that may hold one of the proven forgers `peer_ids`.
    pub fn announce_expulsions(&mut self, now: Time, peer_ids: &[PeerId]) {
        let neighbors = std::mem::take(&mut self.forger_neighbors);
        // The neighbors of a forger that was not expelled from this team are unknown.
        let has_former_member =
            !(peer_ids.iter()).all(|peer_id| self.roster.mesh().has_removal(*peer_id));
        let delay = self
            .roster
            .defer_expulsions(now, peer_ids, self.members.len());
        let slots = self.members.iter().map(|(slot, _)| slot).filter(|slot| {
            !self.roster.mesh().gets_bulletins(*slot)
                && (delay.is_zero() || self.roster.has_snapshot(*slot))
                && (has_former_member
                    || neighbors.contains(slot)
                    || !self.roster.sees_only_neighbors(*slot))
        });
        self.send_expulsions(peer_ids, &Vec::from_iter(slots));
        self.roster.mesh_mut().record_expulsions(now, peer_ids);
    }

    /// Spares the other members that hold a proof against `peer_id` their reports.
    pub fn announce_proof(&mut self, peer_id: PeerId) {
        self.roster.mesh_mut().record_proof(peer_id);
    }

    /// Lets the members drop their proofs against `peer_id`.
    pub fn announce_durable_ban(&mut self, peer_id: PeerId) {
        self.roster.mesh_mut().record_confirmation(peer_id);
    }

    pub(super) fn publish_bulletins(&mut self, now: Time) {
        while let Some((peer_ids, slots)) = self.roster.mesh_mut().poll_retry(now) {
            self.send_expulsions(&peer_ids, &slots);
        }
        while let Some(peer_ids) = self.roster.poll_deferred_expulsions(now) {
            let slots = self.members.iter().map(|(slot, _)| slot);
            let slots = Vec::from_iter(slots.filter(|slot| !self.roster.has_snapshot(*slot)));
            self.send_expulsions(&peer_ids, &slots);
        }
        if (self.timers.get_deadline(Timer::Bulletin)).is_some_and(|deadline| now < deadline) {
            return;
        }
        (self.timers).set_deadline(Timer::Bulletin, now + BULLETIN_INTERVAL);
        let (plan, mesh) = (self.turns.plan(), self.roster.mesh_mut());
        // In a smaller mesh all members are neighbors, and learn of each other anyway.
        let has_bulletins =
            plan.mode == DeliveryMode::Mesh && mesh.subscriber_count() > MAX_NEIGHBOR_COUNT + 1;
        // Weights do not count, so the best links gain nothing.
        let relays = (plan.relays.iter().map(|(slot, _)| *slot))
            .filter(|slot| has_bulletins && mesh.is_following(*slot));
        let relays = Vec::from_iter(relays);
        let max_size =
            self.stream_kbps * 125.0 * BULLETIN_INTERVAL.as_secs_f64() * MAX_BULLETIN_RATIO;
        let max_count = match relays.len() * 2 > plan.relays.len() {
            true => (max_size as usize / Bulletin::MAX_BODY_SIZE).max(1),
            false => 0,
        };
        let bulletins = Vec::from_iter(mesh.publish_round(max_count).iter().map(|changes| {
            Bulletin::sign(
                changes,
                self.config.stream.with_rendition(RenditionIndex::LOWEST),
                &self.bulletin_key,
            )
        }));
        if bulletins.is_empty() {
            return;
        }
        let size: usize = bulletins.iter().map(Bulletin::get_wire_size).sum();
        for index in 0..plan.slice_count {
            let slot = relays.choose(&mut self.random);
            let Some(member) = slot.and_then(|slot| self.members.get_mut(*slot)) else {
                continue;
            };
            member.schedule_burst(
                now,
                plan.burst_size * size / CHUNK_WIRE_SIZE,
                Duration::ZERO,
            );
            let slice = Slice {
                scope: Scope::Mesh,
                index,
                count: plan.slice_count,
            };
            self.outputs.extend(bulletins.iter().map(|bulletin| {
                let turn = Notice::Mesh(MeshNotice::Turn(bulletin.clone(), slice));
                TeamOutput::Notice(member.session(), turn, Urgency::Routine)
            }));
        }
    }

    fn send_expulsions(&mut self, peer_ids: &[PeerId], slots: &[Slot]) {
        let urgency = Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT);
        for member in slots.iter().filter_map(|slot| self.members.get(*slot)) {
            self.outputs
                .extend(peer_ids.chunks(MAX_PEERS_PER_NOTICE).map(|peer_ids| {
                    TeamOutput::Notice(member.session(), Notice::Expel(peer_ids.to_vec()), urgency)
                }));
        }
    }
}

//! The messages between core nodes, which trust each other unless a key is revoked.

use proofcast_proto::{PeerId, PublicKey, Time};

use super::RecordSet;
use super::message::{RecordBody, Sender};
use super::pending_bans::PendingBan;
use super::record::DurableRecord;

/// About 45 kB, so a reply delays the heartbeats behind it by under 10 ms at 50 Mb/s.
const MAX_PROOFS_PER_REPLY: usize = 32;

/// About 26 MB, which a link's queue holds. The store later supplies the proofs of a longer backlog.
/// This many peer IDs also fit one message.
const MAX_SNAPSHOT_PROOF_COUNT: usize = 16_384;

impl RecordSet {
    /// `is_complete` says that the sender's snapshot and everything since has arrived.
    pub(super) fn handle_core_message(
        &mut self,
        now: Time,
        sender: Sender,
        body: RecordBody,
        is_complete: bool,
    ) {
        let Sender {
            node_index, key, ..
        } = sender;
        match body {
            RecordBody::Heartbeat(heartbeat) if is_complete => {
                let revocations = self.trust.revocations();
                (self.catch_up).record_snapshot(node_index, key, heartbeat.is_current, revocations);
                if heartbeat.is_current && !self.may_be_revoked(key) {
                    self.stale_since = None;
                }
            }
            RecordBody::PendingBan(ban) => {
                let peer_id = ban.key.peer_id;
                if self.bans.contains_ban(peer_id, ban.key.account)
                    && (self.pending.get_ban(&peer_id)).is_none_or(|ban| self.is_spooled(ban))
                {
                    self.send_body(node_index, RecordBody::Spooled(vec![peer_id]));
                }
                if let Some(DurableRecord::Ban(ban)) =
                    self.screen_record(key, DurableRecord::Ban(ban))
                {
                    self.add_core_ban(now, ban, Some(node_index));
                }
            }
            RecordBody::Records {
                records,
                mut offered_proofs,
            } => {
                let records = records.into_iter();
                let records = records.filter_map(|record| self.screen_record(key, record));
                let records = Vec::from_iter(records);
                self.merge_records(records);

                offered_proofs.retain(|peer_id| self.needs_proof(peer_id));
                if !offered_proofs.is_empty() {
                    self.send_body(node_index, RecordBody::ProofRequest(offered_proofs));
                }
            }
            RecordBody::ProofRequest(peer_ids) => {
                if let Some(reply) = self.create_proof_reply(&peer_ids) {
                    self.send_body(node_index, reply);
                }
            }
            RecordBody::Spooled(peer_ids) if !self.may_be_revoked(key) => {
                for peer_id in peer_ids {
                    self.record_spool(peer_id, node_index);
                }
            }
            _ => {}
        }
    }

    /// Pending bans precede the recent ones, so that the receiver does not take them for durable. A
    /// lost message may have been a request for proofs, so that is repeated too.
    pub(super) fn create_core_snapshot(&self) -> Vec<RecordBody> {
        let mut pending_bans = Vec::from_iter(self.pending.list_bans());
        pending_bans.sort_by_key(|pending| pending.is_confirmed);
        let mut bodies = Vec::from_iter(pending_bans.iter().enumerate().map(|(index, pending)| {
            let mut ban = pending.ban.clone();
            if index >= MAX_SNAPSHOT_PROOF_COUNT {
                ban.proof.clear();
            }
            RecordBody::PendingBan(ban)
        }));
        let spooled_bans = pending_bans
            .iter()
            .filter(|pending| self.is_spooled(pending));
        let spooled_peers = Vec::from_iter(spooled_bans.map(|pending| pending.ban.key.peer_id));
        bodies.extend(
            (spooled_peers.chunks(MAX_SNAPSHOT_PROOF_COUNT))
                .map(|peers| RecordBody::Spooled(peers.to_vec())),
        );
        let recent_peers = self.recent.list_keys().into_iter().map(|key| key.peer_id);
        bodies.extend([
            self.create_recent_offer(),
            RecordBody::ProofRequest(recent_peers.filter(|id| self.needs_proof(id)).collect()),
        ]);
        bodies
    }

    /// Completes the snapshots that were sent before the first read of the store.
    pub(super) fn offer_recent_bans(&mut self) {
        let offer = self.create_recent_offer();
        self.send_to_all(&offer, |link| link.is_core && link.has_sent_snapshot());
    }

    fn is_spooled(&self, pending: &PendingBan) -> bool {
        (pending.spool_indices).contains(&self.config.table.own_index())
    }

    /// Returns the part of `record` that can be accepted from `sender` now.
    fn screen_record(&mut self, sender: PublicKey, record: DurableRecord) -> Option<DurableRecord> {
        match self.may_be_revoked(sender) {
            true => self.quarantine.hold_record(sender, record, &self.trust),
            false => Some(record),
        }
    }

    fn needs_proof(&self, peer_id: &PeerId) -> bool {
        match self.recent.find_ban(peer_id) {
            Some(ban) => ban.proof.is_empty(),
            None => !self.bans.contains_peer(peer_id),
        }
    }

    /// Returns the first proofs against `peer_ids` and offers the rest, or `None` if none is held.
    fn create_proof_reply(&self, peer_ids: &[PeerId]) -> Option<RecordBody> {
        let mut bans = (peer_ids.iter())
            .filter_map(|peer_id| self.recent.find_ban(peer_id))
            .filter(|ban| !ban.proof.is_empty());
        let first_bans = bans.by_ref().take(MAX_PROOFS_PER_REPLY);
        let records = Vec::from_iter(first_bans.cloned().map(DurableRecord::Ban));
        (!records.is_empty()).then(|| RecordBody::Records {
            records,
            offered_proofs: bans.map(|ban| ban.key.peer_id).collect(),
        })
    }

    fn create_recent_offer(&self) -> RecordBody {
        let keys = self.recent.list_keys().into_iter();
        create_offer(keys.map(|key| self.recent.create_record(key)).collect())
    }
}

/// Returns a message with `records`, whose proofs the receiver requests if it lacks them.
pub(super) fn create_offer(mut records: Vec<DurableRecord>) -> RecordBody {
    let mut offered_proofs = Vec::new();
    for record in &mut records {
        if let DurableRecord::Ban(ban) = record
            && !ban.key.is_pardon
        {
            ban.proof.clear();
            offered_proofs.push(ban.key.peer_id);
        }
    }
    RecordBody::Records {
        records,
        offered_proofs,
    }
}

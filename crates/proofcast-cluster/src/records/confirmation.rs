//! A ban's way from its proof to its confirmation.
//!
//! | State | From | Effect |
//! |---|---|---|
//! | In force | The proof | Joins are refused as temporary. |
//! | Expelled | The confirmation, or `EXPULSION_TIMEOUT` | Members are removed. |
//! | Announced | The confirmation, or the expulsion and the own spool | Joins are refused as banned. |
//! | Confirmed | The store, or `CONFIRMING_SPOOL_COUNT` core spools | Reporters drop the proof. |

use bytes::Bytes;
use proofcast_proto::{PeerId, SessionId, Time};

use super::message::RecordBody;
use super::record::{Ban, BanKey, DurableRecord};
use super::{RecordOutput, RecordSet};

/// So many survive the loss of one host. A site with a single core node has only one.
const CONFIRMING_SPOOL_COUNT: usize = 2;

impl RecordSet {
    /// Confirms a ban of `accused` to `reporter` once it is durable. Returns its proof while it is not.
    pub fn add_reporter(&mut self, accused: PeerId, reporter: SessionId) -> Option<Bytes> {
        if let Some(pending) = self.pending.get_ban_mut(&accused)
            && !pending.is_confirmed
        {
            pending.reporters.insert(reporter);
            return Some(pending.ban.proof.clone()).filter(|proof| !proof.is_empty());
        }
        if self.bans.contains_peer(&accused) {
            self.outputs.push_back(RecordOutput::Confirm {
                reporter,
                peer_id: accused,
            });
        }
        None
    }

    /// Puts a proven ban in force, and sends it to the store and to every node. At a high rate it goes only
    /// to the core nodes other than the one at `sender_index`.
    pub(super) fn add_core_ban(&mut self, now: Time, ban: Ban, sender_index: Option<usize>) {
        if self.bans.contains_peer(&ban.key.peer_id) {
            return self.merge_records([DurableRecord::Ban(ban)]);
        }
        self.recent.insert_ban(&ban);
        let is_eager = self.ban_pacer.record_ban(now, ban.key.peer_id);
        let receivers = (self.links.iter())
            .filter(|(index, link)| is_eager || (link.is_core && Some(**index) != sender_index));
        for node_index in Vec::from_iter(receivers.map(|(index, _)| *index)) {
            self.send_body(node_index, RecordBody::PendingBan(ban.clone()));
        }
        self.enforce_new_ban(now, ban);
    }

    pub(super) fn enforce_new_ban(&mut self, now: Time, ban: Ban) {
        let key = ban.key;
        self.bans.insert_key(key);
        self.outputs.push_back(RecordOutput::Commit(ban.clone()));
        self.pending.insert_new_ban(now, ban);
        self.update_announcement(key.peer_id);
    }

    pub(super) fn recover_ban(&mut self, ban: Ban) {
        let (key, record) = (ban.key, DurableRecord::Ban(ban.clone()));
        let is_new = self.insert_record(&record);
        self.outputs
            .extend(is_new.then_some(RecordOutput::Apply(record)));
        match self.is_core() {
            // A ban without a proof was replicated after its commit, so no reporter waits for it.
            true if ban.proof.is_empty() => return,
            true => {
                // It is logged once it is confirmed again.
                self.log.pop_if(|logged| is_new && *logged == key);
                self.pending.insert_ban(ban);
            }
            false => self.merge_edge_ban(ban),
        }
        self.record_spool(key.peer_id, self.config.table.own_index());
    }

    pub(super) fn handle_own_sync(&mut self, mut peer_ids: Vec<PeerId>) {
        for peer_id in &peer_ids {
            self.record_spool(*peer_id, self.config.table.own_index());
        }
        peer_ids.retain(|peer_id| self.pending.get_ban(peer_id).is_some());
        if self.is_core() && !peer_ids.is_empty() {
            self.send_to_all(&RecordBody::Spooled(peer_ids), |link| link.is_core);
        }
    }

    /// Notes that the spool of the node `node_index` has the ban of `peer_id`.
    pub(super) fn record_spool(&mut self, peer_id: PeerId, node_index: usize) {
        let (is_core, core_count) = (self.is_core(), self.config.table.list_cores().len());
        let Some(pending) = self.pending.get_ban_mut(&peer_id) else {
            return;
        };
        pending.spool_indices.insert(node_index);
        if is_core
            && !pending.is_confirmed
            && pending.spool_indices.len() >= CONFIRMING_SPOOL_COUNT.min(core_count)
        {
            let key = pending.ban.key;
            self.outputs.push_back(RecordOutput::Apply(key.into()));
            self.confirm_ban(peer_id);
        }
        self.update_announcement(peer_id);
    }

    /// Ends the pending ban that `key` covers. The store has `key`, or the core has confirmed it to an edge.
    pub(super) fn settle_ban(&mut self, key: BanKey) {
        let peer_id = key.peer_id;
        if let Some(pending) =
            (self.pending.get_ban(&peer_id)).filter(|pending| pending.is_covered_by(key))
        {
            // The other core nodes have been told of the own spool, usually in a batch.
            let is_announced = (pending.spool_indices).contains(&self.config.table.own_index());
            self.confirm_ban(peer_id);
            if self.is_core() && !is_announced {
                self.send_to_all(&RecordBody::Spooled(vec![peer_id]), |link| link.is_core);
            }
            self.remove_pending_ban(peer_id);
        }
    }

    pub(super) fn remove_pending_ban(&mut self, peer_id: PeerId) {
        self.pending.remove_ban(&peer_id);
        self.evidence.remove_evidence(&peer_id);
        self.update_announcement(peer_id);
        if !self.is_core() && self.pending.is_empty() {
            self.outputs.push_back(RecordOutput::ReleaseSpool);
        }
    }

    /// Adds a new key to the log that edges read. An edge takes an entry for a confirmation, so the
    /// account of an unconfirmed ban waits for that.
    pub(super) fn log_key(&mut self, key: BanKey) {
        if !self.is_core() {
            return;
        }
        match self.pending.get_ban_mut(&key.peer_id) {
            Some(pending) if !pending.is_confirmed && !key.is_pardon => {
                pending.later_keys.push(key);
                self.send_to_all(&RecordBody::PendingBan(key.into()), |link| !link.is_core);
            }
            _ => self.log.push(key),
        }
    }

    pub(super) fn update_announcement(&mut self, peer_id: PeerId) {
        let own_index = self.config.table.own_index();
        let is_announced = self.pending.get_ban(&peer_id).is_none_or(|pending| {
            pending.is_confirmed
                || (!pending.is_expulsion_delayed && pending.spool_indices.contains(&own_index))
        });
        self.bans.set_announced(peer_id, is_announced);
    }

    fn confirm_ban(&mut self, peer_id: PeerId) {
        let is_core = self.is_core();
        if let Some(pending) = self.pending.get_ban_mut(&peer_id)
            && !std::mem::replace(&mut pending.is_confirmed, true)
        {
            let reporters = std::mem::take(&mut pending.reporters).into_iter();
            (self.outputs)
                .extend(reporters.map(|reporter| RecordOutput::Confirm { reporter, peer_id }));
            if is_core {
                self.log.push(pending.ban.key);
                self.log.append(&mut pending.later_keys);
            }
        }
    }
}

//! The messages between a core node and an edge. The core's side comes first.

use proofcast_proto::wire::AccountEvidence;
use proofcast_proto::{PeerId, Proof, Time};

use super::exchange::is_for_edges;
use super::message::{LogPosition, RecordBody, Sender};
use super::record::{Ban, BanKey, DurableRecord};
use super::{EvidenceOrigin, RecordOutput, RecordSet};

/// At most 270 kB, which an edge applies in about 1 ms.
const LOG_PAGE_SIZE: usize = 4_096;

/// The unacknowledged log entries on one link. They delay its blocks by 10 ms at 1 Gb/s.
const LOG_WINDOW: usize = 4 * LOG_PAGE_SIZE;

/// A snapshot has this many messages for the unconfirmed bans that another node answers for. With all of
/// them, a backlog would slow the links and so cause further snapshots.
const SNAPSHOT_COPY_COUNT: usize = 32;

impl RecordSet {
    pub(super) fn handle_edge_message(&mut self, now: Time, sender: Sender, body: RecordBody) {
        let node_index = sender.node_index;
        let Some(link) = self.links.get_mut(&node_index) else {
            return;
        };
        match body {
            RecordBody::Heartbeat(heartbeat) => link.read_position = heartbeat.log_position,
            RecordBody::Figures(bytes) if link.take_figure_token(now) => {
                (self.outputs).push_back(RecordOutput::StoreFigures(sender.group_name, bytes))
            }
            // An edge repeats its pending bans in each snapshot, and the known ones need no check.
            RecordBody::Submission(ban, evidence)
                if (evidence.is_none() && self.bans.contains_peer(&ban.key.peer_id))
                    || link.take_submission_token(now) =>
            {
                self.check_submission(now, node_index, ban, evidence)
            }
            _ => {}
        }
    }

    /// Continues the log from the edge's position, and returns the bans that it does not have yet.
    pub(super) fn start_edge_snapshot(&mut self, node_index: usize) -> Vec<RecordBody> {
        let read_count = self.count_read_entries(node_index);
        (self.links.entry(node_index)).and_modify(|link| link.sent_log_count = read_count);
        let bans = (self.pending.list_bans()).filter(|pending| !pending.is_confirmed);
        let mut bans = bans.flat_map(|pending| {
            let later_bans = pending.later_keys.iter().map(|key| Ban::from(*key));
            std::iter::once(pending.ban.clone()).chain(later_bans)
        });
        let mut bodies = Vec::from_iter(
            bans.by_ref()
                .take(SNAPSHOT_COPY_COUNT)
                .map(RecordBody::PendingBan),
        );
        let keys = Vec::from_iter(bans.map(|ban| ban.key));
        bodies.extend(
            (keys.chunks(LOG_PAGE_SIZE)).map(|keys| RecordBody::PendingKeys(keys.to_vec())),
        );
        bodies
    }

    /// Sends the deferred bans that are still unconfirmed: from a core node their keys, and from an edge their proofs.
    pub(super) fn send_deferred_bans(&mut self, now: Time) {
        let peer_ids = self.ban_pacer.take_deferred_bans(now);
        let bans = peer_ids.iter().filter_map(|id| self.pending.get_ban(id));
        let keys = Vec::from_iter(
            bans.filter(|ban| !ban.is_confirmed)
                .map(|pending| pending.ban.key),
        );
        match self.is_core() {
            true => (keys.chunks(LOG_PAGE_SIZE)).for_each(|keys| {
                self.send_to_all(&RecordBody::PendingKeys(keys.to_vec()), |link| {
                    !link.is_core
                })
            }),
            false => (keys.iter()).for_each(|key| self.send_submission(key.peer_id)),
        }
    }

    /// A heartbeat names the end of the log, so every entry precedes it.
    pub(super) fn send_log(&mut self, now: Time, node_index: usize) {
        let end = match self.links[&node_index].is_heartbeat_due(now) {
            true => self.log.len(),
            false => self.ban_pacer.flushed_count().min(self.log.len()),
        };
        let window_end = (self.count_read_entries(node_index) + LOG_WINDOW).min(end);
        while let Some(link) = self.links.get_mut(&node_index)
            && link.has_sent_snapshot()
            && link.sent_log_count < window_end
            && link.take_log_tokens(now, LOG_PAGE_SIZE.min(window_end - link.sent_log_count))
        {
            let start = link.sent_log_count;
            link.sent_log_count = window_end.min(start + LOG_PAGE_SIZE);
            let body = RecordBody::Confirmed {
                keys: self.log[start..link.sent_log_count].to_vec(),
                start: Some(self.get_log_position(start)),
            };
            self.send_body(node_index, body);
        }
    }

    pub(super) fn get_log_position(&self, index: usize) -> LogPosition {
        LogPosition {
            log_id: self.process_id,
            index,
        }
    }

    fn count_read_entries(&self, node_index: usize) -> usize {
        let position = self.links[&node_index].read_position;
        match position.log_id == self.process_id {
            true => position.index.min(self.log.len()),
            false => 0,
        }
    }

    /// Bans only what the submission's evidence shows, and dates it by this node's clock.
    fn check_submission(
        &mut self,
        now: Time,
        node_index: usize,
        submitted: Ban,
        evidence: Option<AccountEvidence>,
    ) {
        let Ban { key, proof, .. } = submitted;
        let peer_id = key.peer_id;
        let account = evidence.and_then(|evidence| {
            self.verify_account(peer_id, &evidence, EvidenceOrigin::Untrusted)
        });
        if !self.bans.contains_ban(peer_id, account) {
            let is_proven = (Proof::from_bytes(&proof).ok())
                .and_then(|proof| self.trust.verify_proof(&proof))
                .is_some_and(|verdict| verdict.guilty_peer == peer_id);
            if is_proven || self.bans.contains_peer(&peer_id) {
                let ban = Ban {
                    key: BanKey {
                        peer_id,
                        account,
                        is_pardon: false,
                    },
                    proof: if is_proven { proof } else { Default::default() },
                    banned_at_unix_ms: self.read_wall_clock(now),
                };
                self.add_core_ban(now, ban, None);
            }
        }
        if key.is_pardon || !self.bans.contains_ban(peer_id, key.account) {
            self.send_body(node_index, RecordBody::Declined(key));
        } else if (self.pending.get_ban(&peer_id)).is_none_or(|pending| pending.is_confirmed) {
            let keys = vec![key];
            self.send_body(node_index, RecordBody::Confirmed { start: None, keys });
        }
    }
}

impl RecordSet {
    /// `is_complete` says that the core node's snapshot and everything since has arrived.
    pub(super) fn handle_upstream_message(
        &mut self,
        now: Time,
        node_index: usize,
        body: RecordBody,
        is_complete: bool,
    ) {
        match body {
            RecordBody::Heartbeat(heartbeat) if is_complete && heartbeat.is_current => {
                let (end, read) = (
                    heartbeat.log_position,
                    self.links[&node_index].read_position,
                );
                if end.index == 0 || end == read {
                    (self.is_loaded, self.stale_since) = (true, None);
                    let read_at = heartbeat.store_idle_time.map(|idle_time| now - idle_time);
                    self.store_read_at = self.store_read_at.max(read_at);
                }
            }
            RecordBody::PendingBan(ban) => _ = self.add_edge_ban(now, ban),
            RecordBody::PendingKeys(keys) => {
                (keys.into_iter()).for_each(|key| _ = self.add_edge_ban(now, key.into()))
            }
            RecordBody::Records { records, .. } => {
                self.merge_records(records.into_iter().filter(is_for_edges))
            }
            RecordBody::Declined(key) => self.withdraw_submission(key),
            RecordBody::Confirmed { start, keys } => {
                if let Some(start) = start {
                    self.advance_read_position(node_index, start, keys.len());
                }
                for key in keys {
                    if self.bans.insert_key(key) || self.pending.get_ban(&key.peer_id).is_some() {
                        self.outputs.push_back(RecordOutput::Apply(key.into()));
                        self.settle_ban(key);
                    }
                }
            }
            _ => {}
        }
    }

    pub(super) fn submit_ban(&mut self, now: Time, ban: Ban, evidence: Option<AccountEvidence>) {
        let peer_id = ban.key.peer_id;
        if self.add_edge_ban(now, ban) {
            if let Some(evidence) = evidence {
                self.evidence.insert_evidence(peer_id, evidence);
            }
            // The core nodes share the signature checks, and pass each ban on to each other.
            let cores = (self.links.iter()).filter(|(_, link)| link.is_core && link.is_heard(now));
            let indices = Vec::from_iter(cores.map(|(index, _)| *index));
            if indices.len() < 2 || self.ban_pacer.record_ban(now, peer_id) {
                self.send_submission(peer_id);
            } else if let Some(pending) = self.pending.get_ban(&peer_id) {
                let body = self.create_submission(&pending.ban);
                self.send_body(indices[usize::from(peer_id.0[0]) % indices.len()], body);
            }
        }
    }

    /// The bans that came from a core node are included, because it may have lost its disk since.
    pub(super) fn list_submissions(&self) -> Vec<RecordBody> {
        let (bans, keys): (Vec<_>, Vec<_>) = (self.pending.list_bans().map(|pending| &pending.ban))
            .partition(|ban| {
                !ban.proof.is_empty() || self.evidence.get_evidence(&ban.key.peer_id).is_some()
            });
        let bans = bans
            .into_iter()
            .chain(keys.into_iter().take(SNAPSHOT_COPY_COUNT));
        bans.map(|ban| self.create_submission(ban)).collect()
    }

    fn send_submission(&mut self, peer_id: PeerId) {
        if let Some(pending) = self.pending.get_ban(&peer_id) {
            let body = self.create_submission(&pending.ban);
            self.send_to_all(&body, |link| link.is_core);
        }
    }

    fn create_submission(&self, ban: &Ban) -> RecordBody {
        let evidence = self.evidence.get_evidence(&ban.key.peer_id);
        RecordBody::Submission(ban.clone(), evidence.cloned())
    }

    /// Makes `ban` pending, or adds its account and its proof to the pending ban of its peer.
    pub(super) fn merge_edge_ban(&mut self, ban: Ban) {
        let known = &mut self.pending.insert_ban(ban.clone()).ban;
        known.key.account = ban.key.account.or(known.key.account);
        if known.proof.is_empty() {
            known.proof = ban.proof;
        }
    }

    /// Puts `ban` in force and spools it. Returns whether it is new.
    fn add_edge_ban(&mut self, now: Time, ban: Ban) -> bool {
        let key = ban.key;
        if self.bans.contains_ban(key.peer_id, key.account) {
            return false;
        }
        if !self.bans.contains_peer(&key.peer_id) {
            self.enforce_new_ban(now, ban);
            return true;
        }
        self.bans.insert_key(key);
        self.outputs.extend([
            RecordOutput::Merge(DurableRecord::Ban(ban.clone())),
            RecordOutput::Apply(key.into()),
        ]);
        let is_new_entry = self.pending.get_ban(&key.peer_id).is_none();
        self.merge_edge_ban(ban);
        if let Some(pending) = self.pending.get_ban_mut(&key.peer_id) {
            // The identity's ban is confirmed, and only the account is pending.
            pending.is_confirmed |= is_new_entry;
        }
        true
    }

    /// The ban stays in force on this edge until it restarts.
    fn withdraw_submission(&mut self, key: BanKey) {
        let Some(pending) =
            (self.pending.get_ban_mut(&key.peer_id)).filter(|pending| pending.ban.key == key)
        else {
            return;
        };
        if pending.ban.key.account.take().is_some() {
            return self.send_submission(key.peer_id);
        }
        self.outputs.push_back(RecordOutput::Apply(key.into()));
        self.remove_pending_ban(key.peer_id);
    }

    fn advance_read_position(&mut self, node_index: usize, start: LogPosition, count: usize) {
        if let Some(link) = self.links.get_mut(&node_index)
            && (start.index == 0 || start == link.read_position)
        {
            link.read_position = LogPosition {
                index: start.index + count,
                ..start
            };
            if count == LOG_PAGE_SIZE {
                link.schedule_heartbeat();
            }
        }
    }
}

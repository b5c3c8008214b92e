//! Which evidence links an identity to an account. No node takes an account on an edge's word.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use proofcast_proto::wire::{AccountEvidence, TicketError, decode_message, encode_message};
use proofcast_proto::{AccountId, PeerId};

use super::RecordSet;

/// Returns the account that a valid ticket names.
pub type TicketVerifier =
    Arc<dyn Fn(&str, TicketUse) -> Result<AccountId, TicketError> + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub struct TicketUse {
    /// The identity that has presented the ticket.
    pub peer_id: PeerId,
    /// A session, and the wait for a match, outlast the ticket.
    pub allows_expired: bool,
    /// Whether a ticket that names no identity fails with [`TicketError::WrongIdentity`].
    pub requires_binding: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EvidenceOrigin {
    /// From an admission by this group. Its members outlast the revocation of the key that has sealed them.
    OwnGroup,
    Untrusted,
}

/// On an edge, the evidence of the pending bans. The spool keeps it as its quarantine.
#[derive(Default)]
pub struct EvidenceTable {
    evidence: BTreeMap<PeerId, AccountEvidence>,
    has_changed: bool,
}

impl RecordSet {
    /// Returns the account of `peer_id` if `evidence` is a ticket or a pass that is bound to it, or a seal of
    /// this process's key or of a core node's.
    pub fn verify_account(
        &self,
        peer_id: PeerId,
        evidence: &AccountEvidence,
        origin: EvidenceOrigin,
    ) -> Option<AccountId> {
        let verify_ticket = self.config.ticket_verifier.as_ref()?;
        match evidence {
            AccountEvidence::Ticket(ticket) => {
                let ticket_use = TicketUse {
                    peer_id,
                    allows_expired: true,
                    requires_binding: true,
                };
                verify_ticket(str::from_utf8(ticket).ok()?, ticket_use).ok()
            }
            AccountEvidence::Pass(pass) => {
                let is_revoked =
                    (self.trust.revocations()).contains_key(pass.certificate().subject);
                (pass.verify(self.config.stream, peer_id)).filter(|_| !is_revoked)
            }
            AccountEvidence::Seal(seal) => (self.seal_keys.iter())
                .filter(|known| {
                    origin == EvidenceOrigin::OwnGroup
                        || !self.trust.revocations().contains_key(known.splitter_key)
                })
                .map(|known| known.seal_key)
                .chain([self.config.seal_key])
                .find_map(|key| key.open_seal(peer_id, *seal)),
        }
    }
}

impl EvidenceTable {
    pub fn get_evidence(&self, peer_id: &PeerId) -> Option<&AccountEvidence> {
        self.evidence.get(peer_id)
    }

    pub fn insert_evidence(&mut self, peer_id: PeerId, evidence: AccountEvidence) {
        self.evidence.insert(peer_id, evidence);
        self.has_changed = true;
    }

    pub fn remove_evidence(&mut self, peer_id: &PeerId) {
        self.has_changed |= self.evidence.remove(peer_id).is_some();
    }

    /// Returns the encoded table after each change, or no bytes if it is empty.
    pub fn poll_snapshot(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.has_changed).then(|| match self.evidence.is_empty() {
            true => Bytes::new(),
            false => encode_message(&self.evidence),
        })
    }

    /// Adds the evidence in a result of [`Self::poll_snapshot`].
    pub fn recover_snapshot(&mut self, snapshot: &[u8]) {
        self.evidence
            .append(&mut decode_message(snapshot).unwrap_or_default());
    }
}

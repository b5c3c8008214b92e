//! The bans that are in force, but that the store (on an edge, the core) has not acknowledged.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use proofcast_proto::{PeerId, SessionId, Time, millis};

use super::record::{Ban, BanKey};

/// A member is expelled once its ban is confirmed, or else after this long, in which a reporter sends
/// its proof to the standbys twice.
pub const EXPULSION_TIMEOUT: Duration = millis(800);

#[derive(Default)]
pub struct PendingBans {
    bans: BTreeMap<PeerId, PendingBan>,
    /// The time of each new ban's proof, oldest first.
    unexpelled_peers: VecDeque<(Time, PeerId)>,
}

pub struct PendingBan {
    pub ban: Ban,
    /// The accounts that were added to the ban before its confirmation.
    pub later_keys: Vec<BanKey>,
    /// They resubmit the proof until it is confirmed.
    pub reporters: BTreeSet<SessionId>,
    /// The node indices of the spools that have it, which may include the own one.
    pub spool_indices: BTreeSet<usize>,
    pub is_confirmed: bool,
    /// Whether [`EXPULSION_TIMEOUT`] has yet to pass.
    pub is_expulsion_delayed: bool,
}

impl PendingBans {
    pub fn count_bans(&self) -> usize {
        self.bans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bans.is_empty()
    }

    pub fn list_bans(&self) -> impl Iterator<Item = &PendingBan> {
        self.bans.values()
    }

    pub fn get_ban(&self, peer_id: &PeerId) -> Option<&PendingBan> {
        self.bans.get(peer_id)
    }

    pub fn get_ban_mut(&mut self, peer_id: &PeerId) -> Option<&mut PendingBan> {
        self.bans.get_mut(peer_id)
    }

    /// Keeps an earlier ban of the same peer.
    pub fn insert_ban(&mut self, ban: Ban) -> &mut PendingBan {
        self.bans.entry(ban.key.peer_id).or_insert(PendingBan {
            ban,
            later_keys: Vec::new(),
            reporters: BTreeSet::new(),
            spool_indices: BTreeSet::new(),
            is_confirmed: false,
            is_expulsion_delayed: false,
        })
    }

    pub fn insert_new_ban(&mut self, now: Time, ban: Ban) {
        self.unexpelled_peers.push_back((now, ban.key.peer_id));
        self.insert_ban(ban).is_expulsion_delayed = true;
    }

    pub fn remove_ban(&mut self, peer_id: &PeerId) {
        self.bans.remove(peer_id);
    }

    /// Returns an unconfirmed ban whose members are to be expelled now.
    pub fn poll_expulsion(&mut self, now: Time) -> Option<BanKey> {
        loop {
            let is_due = |(proven_at, _): &mut (Time, _)| now - *proven_at >= EXPULSION_TIMEOUT;
            let (_, peer_id) = self.unexpelled_peers.pop_front_if(is_due)?;
            if let Some(pending) = self.bans.get_mut(&peer_id)
                && !pending.is_confirmed
            {
                pending.is_expulsion_delayed = false;
                return Some(pending.ban.key);
            }
        }
    }
}

impl PendingBan {
    /// A record without the account does not make the ban of that account durable.
    pub fn is_covered_by(&self, key: BanKey) -> bool {
        self.ban.key == key || (self.ban.key.account.is_none() && !key.is_pardon)
    }
}

//! The newest bans and their proofs, which the processes of a group exchange without the store.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use proofcast_proto::PeerId;

use crate::event::{Ban, BanKey};

/// At ten bans a second, a process that was cut off for 100 s learns them all from the others.
pub const MAX_BAN_COUNT: usize = 1_024;

#[derive(Default)]
pub struct RecentBans {
    bans: BTreeMap<PeerId, Ban>,
    /// The keys of `bans`, oldest first.
    peer_ids: VecDeque<PeerId>,
    /// Oldest first. They have their own limit, so that no flood of bans evicts one.
    pardons: VecDeque<BanKey>,
}

impl RecentBans {
    /// Adds `ban` or completes its entry. Returns whether its proof was not held before.
    pub fn insert_ban(&mut self, ban: &Ban) -> bool {
        if ban.key.is_pardon {
            self.insert_pardon(ban.key);
            return false;
        }
        let peer_id = ban.key.peer_id;
        match self.bans.entry(peer_id) {
            Entry::Occupied(mut entry) => {
                let account = &mut entry.get_mut().key.account;
                *account = account.or(ban.key.account);
            }
            Entry::Vacant(entry) => {
                entry.insert(ban.key.into());
                self.peer_ids.push_back(peer_id);
            }
        }
        if self.peer_ids.len() > MAX_BAN_COUNT
            && let Some(oldest_peer_id) = self.peer_ids.pop_front()
        {
            self.bans.remove(&oldest_peer_id);
        }
        self.insert_proof(peer_id, ban.proof.clone())
    }

    /// Adds `keys`, which are ordered oldest first, without proofs.
    pub fn insert_keys(&mut self, keys: &[BanKey]) {
        for key in select_recent_keys(keys) {
            self.insert_ban(&Ban::from(key));
        }
    }

    /// Returns whether `proof` completed a recent ban.
    pub fn insert_proof(&mut self, peer_id: PeerId, proof: Bytes) -> bool {
        match self.bans.get_mut(&peer_id) {
            Some(ban) if ban.proof.is_empty() && !proof.is_empty() => {
                ban.proof = proof;
                true
            }
            _ => false,
        }
    }

    /// Returns the pardons and then the bans, each oldest first. In that order a pardoned ban
    /// expels nobody at the receiver.
    pub fn list_keys(&self) -> Vec<BanKey> {
        let bans = self.peer_ids.iter().map(|peer_id| self.bans[peer_id].key);
        self.pardons.iter().copied().chain(bans).collect()
    }

    pub fn find_ban(&self, peer_id: &PeerId) -> Option<&Ban> {
        self.bans.get(peer_id)
    }

    fn insert_pardon(&mut self, key: BanKey) {
        if !self.pardons.contains(&key) {
            self.pardons.push_back(key);
        }
        if self.pardons.len() > MAX_BAN_COUNT {
            self.pardons.pop_front();
        }
    }
}

/// Yields the pardons and the newest bans among `keys`, which are ordered oldest first.
pub fn select_recent_keys(keys: &[BanKey]) -> impl Iterator<Item = BanKey> {
    let (older_keys, newest_keys) = keys.split_at(keys.len().saturating_sub(MAX_BAN_COUNT));
    let older_pardons = older_keys.iter().filter(|key| key.is_pardon);
    older_pardons.chain(newest_keys).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proofcast_proto::{AccountId, PublicKey};

    fn create_ban(number: usize) -> Ban {
        let bytes = (number as u32).to_le_bytes().repeat(8);
        Ban {
            key: BanKey {
                peer_id: PublicKey(bytes.clone().try_into().unwrap()),
                account: None,
                is_pardon: false,
            },
            proof: bytes.into(),
        }
    }

    #[test]
    fn oldest_bans_are_evicted_and_a_repeated_ban_takes_no_entry() {
        let keys = Vec::from_iter((0..MAX_BAN_COUNT + 5).map(|number| create_ban(number).key));
        let mut recent = RecentBans::default();
        recent.insert_keys(&keys[..10]);
        recent.insert_keys(&keys[8..]);
        assert_eq!(recent.list_keys(), keys[5..]);
        assert!(!recent.insert_proof(keys[4].peer_id, create_ban(4).proof));
    }

    #[test]
    fn account_and_proof_from_different_sources_are_combined() {
        let mut ban = create_ban(1);
        let mut recent = RecentBans::default();
        assert!(recent.insert_ban(&ban) && !recent.insert_ban(&ban));
        ban.key.account = Some(AccountId([7; 32]));
        assert!(!recent.insert_ban(&ban.key.into()));
        assert_eq!(recent.find_ban(&ban.key.peer_id), Some(&ban));
    }
}

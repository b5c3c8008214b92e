//! The newest bans and their proofs, which the core nodes exchange without the store.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use proofcast_proto::PeerId;

use super::record::{Ban, BanKey, DurableRecord};

/// At ten bans a second, a process that was cut off for 100 s learns them all from the others.
pub const MAX_BAN_COUNT: usize = 1_024;

#[derive(Default)]
pub struct RecentBans {
    bans: BTreeMap<PeerId, Ban>,
    /// The keys of `bans`, oldest first.
    peer_ids: VecDeque<PeerId>,
    /// Oldest first. They have their own limit, so that no flood of bans evicts one.
    pardons: VecDeque<Ban>,
}

impl RecentBans {
    /// Adds `ban` or completes its entry. Returns whether its proof was not held before.
    pub fn insert_ban(&mut self, ban: &Ban) -> bool {
        if ban.key.is_pardon {
            self.insert_pardon(ban);
            return false;
        }
        let peer_id = ban.key.peer_id;
        match self.bans.entry(peer_id) {
            Entry::Occupied(mut entry) => {
                let known = entry.get_mut();
                if known.key == ban.key {
                    known.banned_at_unix_ms = known.banned_at_unix_ms.or(ban.banned_at_unix_ms);
                } else if known.key.account.is_none() {
                    (known.key, known.banned_at_unix_ms) = (ban.key, ban.banned_at_unix_ms);
                }
            }
            Entry::Vacant(entry) => {
                entry.insert(Ban {
                    proof: Bytes::new(),
                    ..*ban
                });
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

    /// Adds stored bans, which are ordered oldest first. Two processes can date one ban, and the
    /// store's time replaces the other.
    pub fn insert_times(&mut self, times: &[(BanKey, u64)]) {
        let first_recent_index = times.len().saturating_sub(MAX_BAN_COUNT);
        for (index, &(key, unix_ms)) in times.iter().enumerate() {
            if key.is_pardon || index >= first_recent_index {
                let banned_at_unix_ms = Some(unix_ms);
                match self.bans.get_mut(&key.peer_id).filter(|ban| ban.key == key) {
                    Some(ban) => ban.banned_at_unix_ms = banned_at_unix_ms,
                    None => {
                        _ = self.insert_ban(&Ban {
                            banned_at_unix_ms,
                            ..key.into()
                        })
                    }
                }
            }
        }
    }

    /// Returns the ban or pardon `key` without a proof, and with its time if that is known.
    pub fn create_record(&self, key: BanKey) -> DurableRecord {
        let known = match key.is_pardon {
            true => self.pardons.iter().find(|pardon| pardon.key == key),
            false => self.find_ban(&key.peer_id),
        };
        DurableRecord::Ban(Ban {
            banned_at_unix_ms: known.and_then(|ban| ban.banned_at_unix_ms),
            ..key.into()
        })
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
        self.pardons
            .iter()
            .map(|pardon| pardon.key)
            .chain(bans)
            .collect()
    }

    pub fn find_ban(&self, peer_id: &PeerId) -> Option<&Ban> {
        self.bans.get(peer_id)
    }

    fn insert_pardon(&mut self, pardon: &Ban) {
        if !self.pardons.iter().any(|known| known.key == pardon.key) {
            self.pardons.push_back(pardon.clone());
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
            banned_at_unix_ms: None,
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

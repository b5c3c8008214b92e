//! Looks up stored bans by peer or by account, and pardons accounts.

use data_encoding::HEXLOWER_PERMISSIVE;
use proofcast_proto::{AccountId, PeerId, Proof, PublicKey, StreamId};
use proofcast_store::{BAN_PAGE_SIZE, BanCursor, BanKey, Id, Store, StoreError};
use serde::Deserialize;

/// An account as an operator names it: the `sub` claim of its tickets, or the hash that the store
/// lists. A claim can itself be 64 hexadecimal digits, so both interpretations are kept.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "String")]
pub struct AccountSelector {
    text: String,
    name_hash: Id,
    literal_hash: Option<Id>,
}

/// Selects the log entries that match every field that is set.
#[derive(Debug, Default)]
pub struct BanFilter {
    pub peer_id: Option<PeerId>,
    pub account: Option<AccountSelector>,
}

/// The bans and pardons of one account, oldest first. It has at least one entry.
pub struct AccountHistory {
    keys: Vec<BanKey>,
}

#[derive(Debug, thiserror::Error)]
pub enum LookupError {
    #[error("the store has no ban of account {0:?}")]
    UnknownAccount(String),
    #[error(
        "{0:?} is the name of one banned account and the hash of another; use the hash of the first or the name of the second"
    )]
    AmbiguousAccount(String),
    #[error("the store has no proof against peer {0}")]
    MissingProof(PeerId),
    #[error("the stored proof against peer {0} is damaged; restore the store from a backup")]
    DamagedProof(PeerId),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Fails unless `proof` convicts `peer_id`. The store keeps no checksum of a proof, whose signatures serve as one.
pub fn verify_stored_proof(
    stream: StreamId,
    peer_id: PeerId,
    proof: &[u8],
) -> Result<(), LookupError> {
    match Proof::from_bytes(proof).and_then(|proof| proof.verify(stream)) {
        Ok(verdict) if verdict.guilty_peer == peer_id => Ok(()),
        _ => Err(LookupError::DamagedProof(peer_id)),
    }
}

impl From<String> for AccountSelector {
    fn from(text: String) -> Self {
        let bytes = HEXLOWER_PERMISSIVE.decode(text.as_bytes()).ok();
        Self {
            name_hash: AccountId::from_name(&text).0,
            literal_hash: bytes.and_then(|bytes| bytes.try_into().ok()),
            text,
        }
    }
}

impl AccountSelector {
    fn matches_account(&self, account: Id) -> bool {
        account == self.name_hash || Some(account) == self.literal_hash
    }
}

impl BanFilter {
    /// Calls `visit` with each matching entry, oldest first. It holds one page of the log at a time.
    pub fn visit_entries<E: From<StoreError>>(
        &self,
        store: &mut dyn Store,
        mut visit: impl FnMut(BanKey) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut cursor = BanCursor::default();
        loop {
            let entries = store.read_bans(&mut cursor, BAN_PAGE_SIZE)?;
            let keys = entries.iter().map(|entry| entry.key);
            keys.filter(|key| self.matches_key(key))
                .try_for_each(&mut visit)?;
            if entries.len() < BAN_PAGE_SIZE {
                return Ok(());
            }
        }
    }

    /// Returns the matching entries, oldest first.
    pub fn list_entries(&self, store: &mut dyn Store) -> Result<Vec<BanKey>, StoreError> {
        let mut keys = Vec::new();
        self.visit_entries::<StoreError>(store, |key| {
            keys.push(key);
            Ok(())
        })?;
        Ok(keys)
    }

    fn matches_key(&self, key: &BanKey) -> bool {
        self.peer_id.is_none_or(|peer_id| peer_id.0 == key.peer_id)
            && self.account.as_ref().is_none_or(|selector| {
                key.account
                    .is_some_and(|account| selector.matches_account(account))
            })
    }
}

impl AccountHistory {
    pub fn load(store: &mut dyn Store, account: AccountSelector) -> Result<Self, LookupError> {
        let text = account.text.clone();
        let filter = BanFilter {
            peer_id: None,
            account: Some(account),
        };
        let keys = filter.list_entries(store)?;
        match keys.first() {
            None => Err(LookupError::UnknownAccount(text)),
            Some(first) if keys.iter().any(|key| key.account != first.account) => {
                Err(LookupError::AmbiguousAccount(text))
            }
            Some(_) => Ok(Self { keys }),
        }
    }

    /// Returns the guilty peer and the proof of the newest ban that has one. Pardoned bans count
    /// only if none is in force.
    pub fn read_proof(&self, store: &mut dyn Store) -> Result<(PeerId, Vec<u8>), LookupError> {
        let bans_in_force = self.list_bans_in_force();
        let bans = if bans_in_force.is_empty() {
            &self.keys
        } else {
            &bans_in_force
        };
        for ban in bans.iter().rev() {
            if let Some(proof) = store.get_proof(&ban.peer_id)? {
                return Ok((PublicKey(ban.peer_id), proof));
            }
        }
        Err(LookupError::MissingProof(PublicKey(bans[0].peer_id)))
    }

    /// Stores a pardon for each ban in force, and returns the guilty peers of those bans.
    pub fn pardon_bans(
        self,
        store: &mut dyn Store,
        now_unix_ms: u64,
    ) -> Result<Vec<PeerId>, StoreError> {
        let bans = self.list_bans_in_force();
        let create_pardon = |ban: &BanKey| {
            let key = BanKey {
                banned_at_unix_ms: now_unix_ms,
                is_pardon: true,
                ..*ban
            };
            key.with_proof(Vec::new())
        };
        store.insert_bans(&Vec::from_iter(bans.iter().map(create_pardon)))?;
        Ok(bans.iter().map(|ban| PublicKey(ban.peer_id)).collect())
    }

    fn list_bans_in_force(&self) -> Vec<BanKey> {
        let (pardons, mut bans): (Vec<BanKey>, _) = self.keys.iter().partition(|key| key.is_pardon);
        bans.retain(|ban| pardons.iter().all(|pardon| pardon.peer_id != ban.peer_id));
        bans
    }
}

#[cfg(test)]
mod tests {
    use proofcast_store::{BanRecord, MemoryStore};

    use super::*;

    fn insert_ban(store: &mut MemoryStore, number: u8, account_name: &str) {
        let record = BanRecord {
            peer_id: [number; 32],
            account: Some(AccountId::from_name(account_name).0),
            proof: vec![number],
            ..BanRecord::default()
        };
        store.insert_bans(&[record]).unwrap();
    }

    fn load_history(store: &MemoryStore, account: &str) -> Result<AccountHistory, LookupError> {
        AccountHistory::load(&mut store.clone(), account.to_owned().into())
    }

    #[test]
    fn pardon_covers_only_the_bans_that_were_read() -> Result<(), LookupError> {
        let store = &mut MemoryStore::new();
        for (number, account_name) in [(1, "forger"), (2, "other"), (3, "forger")] {
            insert_ban(store, number, account_name);
        }
        let history = load_history(store, "forger")?;
        insert_ban(store, 4, "forger");
        assert_eq!(
            history.pardon_bans(store, 5)?,
            [[1; 32], [3; 32]].map(PublicKey)
        );
        let history = load_history(store, "forger")?;
        assert_eq!(history.read_proof(store)?, (PublicKey([4; 32]), vec![4]));
        assert_eq!(history.pardon_bans(store, 6)?, [PublicKey([4; 32])]);
        assert_eq!(load_history(store, "forger")?.pardon_bans(store, 7)?, []);
        Ok(())
    }

    #[test]
    fn account_is_selected_by_name_or_hash_unless_they_differ() {
        let store = &mut MemoryStore::new();
        let hash = HEXLOWER_PERMISSIVE.encode(&AccountId::from_name("forger").0);
        assert!(matches!(
            load_history(store, &hash),
            Err(LookupError::UnknownAccount(_))
        ));
        insert_ban(store, 1, "forger");
        assert!(load_history(store, &hash).is_ok());
        insert_ban(store, 2, &hash);
        assert!(matches!(
            load_history(store, &hash),
            Err(LookupError::AmbiguousAccount(_))
        ));
    }
}

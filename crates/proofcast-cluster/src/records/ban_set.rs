//! Which identities and accounts are banned.

use std::collections::{BTreeSet, HashMap, HashSet};

use proofcast_proto::wire::Refusal;
use proofcast_proto::{AccountId, PeerId, PublicKey};

use super::record::BanKey;

/// The result of a set of bans and pardons. Neither their order nor a repetition affects it, so
/// the store, the spool and other processes can supply them without coordination.
#[derive(Default)]
pub struct BanSet {
    /// Each with whether a ban or a pardon names its account.
    peers: HashMap<PeerId, bool>,
    /// The peers whose bans a power loss could still undo, so that no refusal may state them.
    unannounced_peers: HashSet<PeerId>,
    /// Each banned account with each of its guilty peers that no pardon covers.
    account_bans: BTreeSet<(AccountId, PeerId)>,
    pardons: HashSet<(AccountId, PeerId)>,
}

impl BanSet {
    pub fn count_peers(&self) -> usize {
        self.peers.len()
    }

    pub fn contains_peer(&self, peer_id: &PeerId) -> bool {
        self.peers.contains_key(peer_id)
    }

    pub fn has_account(&self, peer_id: &PeerId) -> bool {
        self.peers.get(peer_id) == Some(&true)
    }

    /// Returns whether a ban of `peer_id` and `account` would change nothing.
    pub fn contains_ban(&self, peer_id: PeerId, account: Option<AccountId>) -> bool {
        account.map_or(self.contains_peer(&peer_id), |account| {
            self.account_bans.contains(&(account, peer_id))
                || self.pardons.contains(&(account, peer_id))
        })
    }

    /// Returns whether `key` is a ban that a pardon cancels.
    pub fn is_pardoned(&self, key: BanKey) -> bool {
        !key.is_pardon
            && (key.account).is_some_and(|account| self.pardons.contains(&(account, key.peer_id)))
    }

    pub fn set_announced(&mut self, peer_id: PeerId, is_announced: bool) {
        match is_announced {
            true => self.unannounced_peers.remove(&peer_id),
            false => self.unannounced_peers.insert(peer_id),
        };
    }

    /// Returns whether `key` changed the set.
    pub fn insert_key(&mut self, key: BanKey) -> bool {
        let previous_count = self.peers.len();
        *self.peers.entry(key.peer_id).or_default() |= key.account.is_some();
        let is_new_peer = self.peers.len() > previous_count;
        let Some(account) = key.account else {
            return is_new_peer;
        };
        let pair = (account, key.peer_id);
        if key.is_pardon {
            self.account_bans.remove(&pair);
            return self.pardons.insert(pair);
        }
        !self.pardons.contains(&pair) && self.account_bans.insert(pair)
    }

    /// Fails if `peer_id` or `account` is banned. The refusal is temporary while the ban is unannounced.
    pub fn check_viewer(&self, peer_id: PeerId, account: Option<AccountId>) -> Result<(), Refusal> {
        let (guilty_peer, refusal) =
            match account.and_then(|account| self.find_guilty_peer(account)) {
                _ if self.contains_peer(&peer_id) => (peer_id, Refusal::Banned),
                Some(guilty_peer) => (guilty_peer, Refusal::AccountBanned { guilty_peer }),
                None => return Ok(()),
            };
        match self.unannounced_peers.contains(&guilty_peer) {
            true => Err(Refusal::NotActive),
            false => Err(refusal),
        }
    }

    /// Returns a peer for whose forgery `account` is banned.
    pub fn find_guilty_peer(&self, account: AccountId) -> Option<PeerId> {
        let range = (account, PublicKey([0; 32]))..=(account, PublicKey([u8::MAX; 32]));
        let (_, peer_id) = self.account_bans.range(range).next()?;
        Some(*peer_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNT: Option<AccountId> = Some(AccountId([7; 32]));
    const HONEST_PEER: PeerId = PublicKey([9; 32]);

    fn create_key(number: u8, is_pardon: bool) -> BanKey {
        BanKey {
            peer_id: PublicKey([number; 32]),
            account: ACCOUNT,
            is_pardon,
        }
    }

    #[test]
    fn pardon_lifts_only_the_account_ban_in_any_order() {
        for order in [
            &[false, true][..],
            &[true, false],
            &[false, true, false],
            &[true],
        ] {
            let mut bans = BanSet::default();
            for is_pardon in order {
                bans.insert_key(create_key(1, *is_pardon));
            }
            assert_eq!(bans.check_viewer(HONEST_PEER, ACCOUNT), Ok(()));
            assert_eq!(
                bans.check_viewer(PublicKey([1; 32]), ACCOUNT),
                Err(Refusal::Banned)
            );
            assert!(
                !bans.insert_key(create_key(1, false)) && !bans.insert_key(create_key(1, true))
            );
        }
    }

    #[test]
    fn forgery_by_another_key_bans_a_pardoned_account_and_no_other() {
        let mut bans = BanSet::default();
        for (number, is_pardon) in [(1, false), (1, true), (2, false), (1, true)] {
            bans.insert_key(create_key(number, is_pardon));
        }
        let guilty_peer = PublicKey([2; 32]);
        assert_eq!(
            bans.check_viewer(HONEST_PEER, ACCOUNT),
            Err(Refusal::AccountBanned { guilty_peer })
        );
        for account in [None, Some(AccountId([6; 32])), Some(AccountId([8; 32]))] {
            assert_eq!(bans.check_viewer(HONEST_PEER, account), Ok(()));
        }
    }
}

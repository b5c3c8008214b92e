//! The times of a store's bans, in a file that is small enough to copy to every checking machine.

use std::collections::HashMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use proofcast_proto::PeerId;
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_store::{BAN_PAGE_SIZE, Store};

const FILE_HEADER: &[u8] = b"proofcast ban list 1\n";

/// Identities are random, so a check of 1,000 against 1,000,000 bans has a false match with a
/// probability of 5e-11. That match has no proof, and is reported as a wrongful expulsion.
const ID_PREFIX_SIZE: usize = 8;

/// The Unix times in milliseconds of each identity's log entries.
#[derive(Debug, Default, PartialEq)]
pub struct BanList(HashMap<[u8; ID_PREFIX_SIZE], Vec<u64>>);

impl BanList {
    pub fn read_store(store: &mut dyn Store) -> anyhow::Result<Self> {
        let mut list = Self::default();
        for start_index in (0..store.count_bans()?).step_by(BAN_PAGE_SIZE) {
            for entry in store.read_log(start_index, BAN_PAGE_SIZE)? {
                let times = list.0.entry(get_prefix(&entry.key.peer_id)).or_default();
                times.push(entry.key.banned_at_unix_ms);
            }
        }
        Ok(list)
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        (bytes.strip_prefix(FILE_HEADER))
            .and_then(|body| decode_message(body).ok())
            .map(Self)
            .with_context(|| format!("{} is not a complete ban list", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, [FILE_HEADER, &encode_message(&self.0)].concat())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// The store rounds down, which could put a ban before a join that preceded it, so these are rounded up.
    pub fn list_times(&self, peer_id: &PeerId) -> impl Iterator<Item = SystemTime> {
        (self.0.get(&get_prefix(&peer_id.0)).into_iter().flatten())
            .map(|time| SystemTime::UNIX_EPOCH + Duration::from_millis(time.saturating_add(1)))
    }
}

fn get_prefix(peer_id: &[u8; 32]) -> [u8; ID_PREFIX_SIZE] {
    std::array::from_fn(|index| peer_id[index])
}

#[cfg(test)]
mod tests {
    use proofcast_proto::PublicKey;

    use super::*;

    #[test]
    fn file_keeps_every_ban_and_a_truncated_one_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bans");
        let list = BanList(HashMap::from([([1; _], vec![999]), ([2; _], vec![5, 7])]));
        list.write_file(&path).unwrap();
        assert_eq!(BanList::read_file(&path).unwrap(), list);
        let list_times = |byte| Vec::from_iter(list.list_times(&PublicKey([byte; 32])));
        assert_eq!(
            list_times(1),
            [SystemTime::UNIX_EPOCH + Duration::from_secs(1)]
        );
        assert!(list_times(3).is_empty());

        let bytes = std::fs::read(&path).unwrap();
        for length in 0..bytes.len() {
            std::fs::write(&path, &bytes[..length]).unwrap();
            assert!(BanList::read_file(&path).is_err(), "length is {length}");
        }
    }
}

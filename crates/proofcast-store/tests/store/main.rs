//! One contract for all backends, then the faults that are specific to each.

mod archive;
mod config;
mod contract;
mod epoch_floor;
mod etcd;
mod etcd_cluster;
mod released_files;
mod reserve;
mod spool;
mod sqlite;
mod synchronizer;

use proofcast_store::{BanCursor, BanKey, BanRecord, Id, Store};

const STREAM_ID: Id = [0xaa; 32];
const OTHER_STREAM_ID: Id = [0xab; 32];

/// Every odd `number` has an account.
fn build_ban(number: u32) -> BanRecord {
    let build_id = |number: u32| number.to_le_bytes().repeat(8).try_into().unwrap();
    BanRecord {
        peer_id: build_id(number),
        account: (number % 2 == 1).then(|| build_id(!number)),
        proof: number.to_be_bytes().repeat(350),
        banned_at_unix_ms: 1_800_000_000_000 + u64::from(number),
        is_pardon: false,
    }
}

fn build_pardon(number: u32) -> BanRecord {
    BanRecord {
        proof: Vec::new(),
        is_pardon: true,
        ..build_ban(number)
    }
}

fn build_bans(numbers: impl IntoIterator<Item = u32>) -> Vec<BanRecord> {
    numbers.into_iter().map(build_ban).collect()
}

fn list_keys(records: &[BanRecord]) -> Vec<BanKey> {
    records.iter().map(BanRecord::key).collect()
}

/// Reads with a page size that is not aligned with any backend's batches.
fn read_all_keys(store: &mut dyn Store) -> Vec<BanKey> {
    let mut cursor = BanCursor::default();
    std::iter::repeat_with(|| store.read_bans(&mut cursor, 97).unwrap())
        .take_while(|page| !page.is_empty())
        .flatten()
        .map(|entry| entry.key)
        .collect()
}

/// Asserts that the store holds exactly `records`, with their proofs, in any order.
#[track_caller]
fn assert_stored(store: &mut dyn Store, records: &[BanRecord]) {
    let (mut keys, mut expected_keys) = (read_all_keys(store), list_keys(records));
    keys.sort();
    expected_keys.sort();
    assert_eq!(keys.len(), expected_keys.len());
    assert_eq!(keys, expected_keys);
    let peer_ids: Vec<_> = records.iter().map(|record| record.peer_id).collect();
    let proofs = store.get_proofs(&peer_ids).unwrap();
    for (index, record) in records
        .iter()
        .enumerate()
        .filter(|(_, record)| !record.is_pardon)
    {
        let proof = proofs[index].as_deref().unwrap_or_default();
        assert!(proof == record.proof, "record {index} has the wrong proof");
    }
}

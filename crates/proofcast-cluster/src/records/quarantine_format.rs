//! The spool's format for quarantined records. It is released, so it does not follow the wire.

use std::collections::BTreeMap;

use bytes::Bytes;
use proofcast_proto::wire::{decode_extended_record, encode_message};
use proofcast_proto::{Epoch, PublicKey, Revocation};
use serde::{Deserialize, Serialize};

use super::command_log::DatedCommand;
use super::record::{Ban, BanHolder, BanKey, DurableRecord, SealKey};
use crate::MatchState;

/// A [`DurableRecord`] without its ban time. The times of all records follow the last one.
#[derive(Serialize, Deserialize)]
enum StoredRecord {
    Ban(BanKey, Bytes),
    Revocation(Revocation),
    Match(MatchState),
    Epoch(Epoch),
    BanHolder(BanHolder),
    Command(DatedCommand),
    SealKey(SealKey),
}

pub fn encode_snapshot(senders: &BTreeMap<PublicKey, Vec<DurableRecord>>) -> Bytes {
    let (mut stored, mut ban_times) = (BTreeMap::new(), Vec::new());
    for (sender, records) in senders {
        let (records, times): (Vec<_>, Vec<_>) = records.iter().cloned().map(split_record).unzip();
        stored.insert(sender, records);
        ban_times.extend(times);
    }
    match ban_times.iter().any(Option::is_some) {
        true => encode_message(&(stored, ban_times)),
        false => encode_message(&stored),
    }
}

/// Returns each record with its sender, or nothing if `snapshot` is malformed.
pub fn decode_snapshot(snapshot: &[u8]) -> Vec<(PublicKey, DurableRecord)> {
    let (senders, ban_times): (BTreeMap<PublicKey, Vec<StoredRecord>>, Vec<Option<u64>>) =
        decode_extended_record(snapshot).unwrap_or_default();
    let mut ban_times = ban_times.into_iter();
    (senders.into_iter())
        .flat_map(|(sender, records)| records.into_iter().map(move |record| (sender, record)))
        .map(|(sender, record)| (sender, restore_record(record, ban_times.next().flatten())))
        .collect()
}

fn split_record(record: DurableRecord) -> (StoredRecord, Option<u64>) {
    let stored = match record {
        DurableRecord::Ban(ban) => {
            return (StoredRecord::Ban(ban.key, ban.proof), ban.banned_at_unix_ms);
        }
        DurableRecord::Revocation(revocation) => StoredRecord::Revocation(revocation),
        DurableRecord::Match(state) => StoredRecord::Match(state),
        DurableRecord::Epoch(epoch) => StoredRecord::Epoch(epoch),
        DurableRecord::BanHolder(holder) => StoredRecord::BanHolder(holder),
        DurableRecord::Command(command) => StoredRecord::Command(command),
        DurableRecord::SealKey(key) => StoredRecord::SealKey(key),
    };
    (stored, None)
}

fn restore_record(stored: StoredRecord, banned_at_unix_ms: Option<u64>) -> DurableRecord {
    match stored {
        StoredRecord::Ban(key, proof) => DurableRecord::Ban(Ban {
            key,
            proof,
            banned_at_unix_ms,
        }),
        StoredRecord::Revocation(revocation) => DurableRecord::Revocation(revocation),
        StoredRecord::Match(state) => DurableRecord::Match(state),
        StoredRecord::Epoch(epoch) => DurableRecord::Epoch(epoch),
        StoredRecord::BanHolder(holder) => DurableRecord::BanHolder(holder),
        StoredRecord::Command(command) => DurableRecord::Command(command),
        StoredRecord::SealKey(key) => DurableRecord::SealKey(key),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_snapshots_open_with_and_without_ban_times() {
        // One sender with a ban whose proof is one byte, and epoch 5.
        let untimed = [
            &[1][..],
            &[7; 32],
            &[2, 0],
            &[8; 32],
            &[0, 0, 1, 9],
            &[3, 5],
        ]
        .concat();
        let timed = [&untimed[..], &[2, 1, 100, 0]].concat();
        for (snapshot, banned_at_unix_ms) in [(&untimed, None), (&timed, Some(100))] {
            let key = BanKey {
                peer_id: PublicKey([8; 32]),
                account: None,
                is_pardon: false,
            };
            let ban = Ban {
                key,
                proof: vec![9].into(),
                banned_at_unix_ms,
            };
            let records = [DurableRecord::Ban(ban), DurableRecord::Epoch(Epoch(5))];
            let sender = PublicKey([7; 32]);
            assert_eq!(
                decode_snapshot(snapshot),
                records.clone().map(|record| (sender, record))
            );
            assert_eq!(
                encode_snapshot(&[(sender, records.to_vec())].into()),
                snapshot
            );
        }
    }
}

//! The store ends up with every durable record on which a host has acted.

use std::collections::BTreeSet;

use proofcast_proto::PeerId;
use proofcast_splitter::DurableRecord;

use crate::history::{Event, Record};

/// Counts the bans of expelled identities and the revocations that the store lacks or has altered at the end, and
/// one each for a lower match state and a lower epoch. Returns `None` unless the store is listed.
pub(super) fn count_lost_records(records: &[Record]) -> Option<usize> {
    let (mut known, mut expelled_peers) = (Vec::new(), BTreeSet::new());
    let (mut stored, mut stored_peers) = (None, None);
    for record in records {
        match &record.event {
            Event::StateRecordLearned(record) => known.push((**record).clone()),
            Event::RoleChanged { epoch, .. } => known.push(DurableRecord::Epoch(*epoch)),
            Event::Expelled { peer_id } => _ = expelled_peers.insert(peer_id),
            Event::StateRecordsListed(records) => stored = Some(records),
            Event::StoreListed { banned_peers } => {
                stored_peers = Some(BTreeSet::from_iter(banned_peers))
            }
            _ => {}
        }
    }
    let [
        (known_keys, known_match, known_epoch),
        (stored_keys, stored_match, stored_epoch),
    ] = [&known, stored?].map(|records| {
        let (mut keys, mut match_state, mut epoch) = (BTreeSet::new(), None, None);
        for record in records {
            match record {
                DurableRecord::Revocation(revocation) => _ = keys.insert(revocation.subject),
                DurableRecord::Match(other) => match_state = match_state.max(Some(*other)),
                DurableRecord::Epoch(other) => epoch = epoch.max(Some(*other)),
                _ => {}
            }
        }
        (keys, match_state, epoch)
    });
    let stored_peers = stored_peers?;
    Some(
        expelled_peers.difference(&stored_peers).count()
            + count_altered_bans(records, &(&expelled_peers & &stored_peers))
            + known_keys.difference(&stored_keys).count()
            + usize::from(known_match > stored_match)
            + usize::from(known_epoch > stored_epoch),
    )
}

/// Counts the `peer_ids` of which no stored ban has a valid proof, and an account and a time that a
/// host gave it.
fn count_altered_bans(records: &[Record], peer_ids: &BTreeSet<&PeerId>) -> usize {
    let (mut dated_bans, mut stored_bans) = (Vec::new(), None);
    for record in records {
        match &record.event {
            Event::BanDated(ban) => dated_bans.push(**ban),
            Event::ProvenBansListed(bans) => stored_bans = Some(bans),
            _ => {}
        }
    }
    stored_bans.map_or(0, |bans| {
        let intact_bans = bans.iter().filter(|ban| dated_bans.contains(ban));
        let intact_peers = BTreeSet::from_iter(intact_bans.map(|(key, _)| &key.peer_id));
        peer_ids.difference(&intact_peers).count()
    })
}

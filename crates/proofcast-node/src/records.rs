//! Converts durable records between the state machine's types and the store's.

use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_proto::{AccountId, Epoch, MatchNumber, PublicKey, Revocation, Time};
use proofcast_splitter::{
    Ban, BanHolder, BanKey, CommandEffect, CommandLog, DatedCommand, DurableRecord, HolderState,
    MatchState, StoreEvent,
};
use proofcast_store::{
    ArchivedBan, BanRecord, CommandKind, CommandRecord, Record, Store, StoreError, SyncOutput,
};

/// The state machine takes about 1 ms for this many bans.
const BAN_BATCH_SIZE: usize = 4_096;

/// Converts the result of a synchronization that started at `read_at`. A driver may do other work
/// between two batches.
pub fn list_event_batches(
    output: &SyncOutput,
    read_at: Time,
) -> impl Iterator<Item = Vec<StoreEvent>> {
    let mut events = Vec::from_iter(
        output
            .is_loaded
            .then_some(StoreEvent::BansLoaded { read_at }),
    );
    events.extend(
        output
            .reserved_epoch
            .map(|epoch| match output.is_single_epoch {
                true => StoreEvent::SingleEpochReserved(Epoch(epoch)),
                false => StoreEvent::EpochsReserved(Epoch(epoch)),
            }),
    );
    for (peer_id, proof) in &output.fetched_proofs {
        events.push(StoreEvent::ProofStored {
            peer_id: PublicKey(*peer_id),
            proof: proof.clone().into(),
        });
    }
    events.extend(
        output
            .groups
            .iter()
            .map(|group| StoreEvent::GroupRecord(group.record.clone().into())),
    );
    let state_records = output.state_records.iter().filter_map(decode_record);
    let bans = (output.durable_bans.chunks(BAN_BATCH_SIZE))
        .map(|keys| create_ban_events(keys.iter()).to_vec());
    // The state records come first, so that a reservation goes to the spool before it is used.
    std::iter::once(state_records.map(StoreEvent::RecordStored).collect())
        .chain(bans)
        .chain([events])
}

/// Yields the new records that the driver spools itself, because the state machine does not get them.
pub fn list_driver_records(output: &SyncOutput) -> impl Iterator<Item = Record> {
    (output.state_records.iter())
        .filter(|record| matches!(record, Record::EpochLead { .. }))
        .cloned()
}

/// Returns the events that put the bans of the host's archive in force, whatever the store has.
pub fn create_archive_events(bans: &[ArchivedBan]) -> [StoreEvent; 2] {
    create_ban_events(bans.iter().map(|ban| &ban.key))
}

/// Returns every record in `store` except the bans. The revocations are not verified.
pub fn read_state_records(store: &mut dyn Store) -> Result<Vec<DurableRecord>, StoreError> {
    let records = proofcast_store::read_state_records(store)?;
    Ok(records.iter().filter_map(decode_record).collect())
}

pub fn read_match_state(store: &mut dyn Store) -> Result<MatchState, StoreError> {
    let state = (read_state_records(store)?.into_iter()).find_map(|record| match record {
        DurableRecord::Match(state) => Some(state),
        _ => None,
    });
    Ok(state.unwrap_or_default())
}

pub fn write_record(store: &mut dyn Store, record: DurableRecord) -> Result<(), StoreError> {
    let unix_time = crate::clock::get_unix_time(std::time::SystemTime::now());
    encode_record(record, unix_time.as_millis() as u64).write_to(store)
}

/// Stores `state` as the result of the operator's latest command.
pub fn write_match_command(store: &mut dyn Store, state: MatchState) -> Result<(), StoreError> {
    let mut log = CommandLog::default();
    for record in read_state_records(store)? {
        if let DurableRecord::Command(command) = record {
            log.insert_command(command);
        }
    }
    let unix_time = crate::clock::get_unix_time(std::time::SystemTime::now());
    let command = log.create_command(CommandEffect::Match(state), unix_time.as_millis() as u64);
    write_record(store, DurableRecord::Command(command))?;
    write_record(store, DurableRecord::Match(state))
}

/// `unix_ms` becomes the time of a ban that has none.
pub fn encode_record(record: DurableRecord, unix_ms: u64) -> Record {
    match record {
        DurableRecord::Ban(ban) => Record::Ban(encode_ban(ban, unix_ms)),
        DurableRecord::Revocation(revocation) => Record::Revocation(revocation.to_bytes()),
        DurableRecord::Match(state) => Record::Match {
            number: state.number.0,
            has_ended: state.has_ended,
        },
        DurableRecord::Epoch(epoch) => Record::Epoch(epoch.0),
        DurableRecord::SealKey(key) => Record::SealKey(encode_message(&key).into()),
        DurableRecord::Command(DatedCommand { unix_ms, effect }) => {
            let kind = match effect {
                CommandEffect::Match(MatchState { number, has_ended }) => CommandKind::Match {
                    number: number.0,
                    has_ended,
                },
                CommandEffect::Drain {
                    group_hash,
                    is_draining,
                } => CommandKind::Drain {
                    group_hash,
                    is_draining,
                },
            };
            Record::Command(CommandRecord { unix_ms, kind })
        }
        DurableRecord::BanHolder(holder) => Record::BanHolder {
            group_hash: holder.group_hash,
            host_hash: holder.host_hash,
            value: [holder.version, holder.state as u64, holder.is_own.into()],
        },
    }
}

pub fn encode_ban(ban: Ban, unix_ms: u64) -> BanRecord {
    BanRecord {
        peer_id: ban.key.peer_id.0,
        account: ban.key.account.map(|account| account.0),
        proof: ban.proof.into(),
        banned_at_unix_ms: ban.banned_at_unix_ms.unwrap_or(unix_ms),
        is_pardon: ban.key.is_pardon,
    }
}

/// Returns `None` for a malformed revocation or key, and for a record that only the driver uses.
pub fn decode_record(record: &Record) -> Option<DurableRecord> {
    Some(match record {
        Record::Ban(ban) => DurableRecord::Ban(Ban {
            key: convert_key(&ban.key()),
            proof: ban.proof.clone().into(),
            banned_at_unix_ms: Some(ban.banned_at_unix_ms),
        }),
        Record::Revocation(bytes) => DurableRecord::Revocation(Revocation::from_bytes(bytes).ok()?),
        Record::Match { number, has_ended } => DurableRecord::Match(MatchState {
            number: MatchNumber(*number),
            has_ended: *has_ended,
        }),
        Record::Epoch(epoch) => DurableRecord::Epoch(Epoch(*epoch)),
        &Record::BanHolder {
            group_hash,
            host_hash,
            value: [version, state, is_own],
        } => DurableRecord::BanHolder(BanHolder {
            group_hash,
            host_hash,
            version,
            state: *HolderState::ALL.get(state as usize)?,
            is_own: is_own == 1,
        }),
        &Record::Command(CommandRecord { unix_ms, kind }) => {
            let effect = match kind {
                CommandKind::Match { number, has_ended } => CommandEffect::Match(MatchState {
                    number: MatchNumber(number),
                    has_ended,
                }),
                CommandKind::Drain {
                    group_hash,
                    is_draining,
                } => CommandEffect::Drain {
                    group_hash,
                    is_draining,
                },
            };
            DurableRecord::Command(DatedCommand { unix_ms, effect })
        }
        Record::SealKey(bytes) => DurableRecord::SealKey(decode_message(bytes).ok()?),
        Record::EpochLead { .. } => return None,
    })
}

fn create_ban_events<'a>(
    keys: impl Iterator<Item = &'a proofcast_store::BanKey> + Clone,
) -> [StoreEvent; 2] {
    let times = keys
        .clone()
        .map(|key| (convert_key(key), key.banned_at_unix_ms));
    [
        StoreEvent::BanTimesStored(times.collect()),
        StoreEvent::BansStored(keys.map(convert_key).collect()),
    ]
}

pub fn convert_key(key: &proofcast_store::BanKey) -> BanKey {
    BanKey {
        peer_id: PublicKey(key.peer_id),
        account: key.account.map(AccountId),
        is_pardon: key.is_pardon,
    }
}

//! One process's copy of the state records, merged with the store's in both directions.

use super::SyncOutput;
use crate::epoch_floor::compute_epoch_floor;
use crate::record::{StateSet, decode_state_records, read_epoch_lead};
use crate::{Record, Store, StoreError, StoreState};

#[derive(Clone, Debug, Default)]
pub(super) struct StateReplica {
    /// What the store must have.
    known: StateSet,
    /// What the store had when it last answered.
    stored: StateSet,
    /// Whether the last read succeeded.
    is_current: bool,
}

impl StateReplica {
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Returns the highest epoch that any process is known to have reserved, or 0.
    pub fn find_highest_epoch(&self) -> u32 {
        let epoch = self.known.records().iter().find_map(|record| match record {
            Record::Epoch(epoch) => Some(*epoch),
            _ => None,
        });
        epoch.unwrap_or(0)
    }

    /// Returns the value that a new epoch must exceed at `unix_s`.
    pub fn read_epoch_floor(
        &mut self,
        store: &mut dyn Store,
        unix_s: u64,
    ) -> Result<u32, StoreError> {
        if let Some(lead) = read_epoch_lead(store)? {
            self.known.insert_record(lead);
        }
        Ok(compute_epoch_floor(self.known.records(), unix_s))
    }

    pub fn merge_record(&mut self, record: Record) {
        self.known.insert_record(record);
    }

    /// Reports `record`, which the store has, unless it had it before.
    pub fn handle_stored_record(&mut self, record: Record, output: &mut SyncOutput) {
        if self.stored.implies(&record) {
            return;
        }
        // The driver merges a revocation once it is verified, so an invalid one stays deletable.
        if !matches!(record, Record::Revocation(_)) {
            self.known.insert_record(record.clone());
        }
        self.stored.insert_record(record.clone());
        output.state_records.push(record);
    }

    /// Reports the records that the store has gained, and writes back those that it has lost.
    pub fn synchronize_records(
        &mut self,
        store: &mut dyn Store,
        state: Result<StoreState, StoreError>,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        let result = state.and_then(|state| decode_state_records(&state));
        self.is_current = result.is_ok();
        let records = result?;
        for record in &records {
            self.handle_stored_record(record.clone(), output);
        }
        self.stored = StateSet::from_iter(records);
        for record in (self.known.records().iter()).filter(|record| !self.stored.implies(record)) {
            record.write_to(store)?;
            // These kinds are first written here.
            output.is_restore_detected |= !matches!(
                record,
                Record::EpochLead { .. }
                    | Record::BanHolder { .. }
                    | Record::Command(_)
                    | Record::SealKey(_)
            );
        }
        Ok(())
    }
}

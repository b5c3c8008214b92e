//! Which processes of the group may hold a ban that the store lacks.
//!
//! A host that cannot reach the store cannot record that it has made a ban, so every host that could
//! make one is recorded in advance: each running process adds itself, and the active splitter removes
//! one that falls silent. See journal/ban-lapses-after-reboot.md.

use crate::config::SplitterConfig;
use crate::event::BanHolders;

pub struct HolderTracker {
    /// This process alone, at version 0.
    own: BanHolders,
    /// The greatest record in the spool at the start.
    recovered: Option<BanHolders>,
    /// The store's record at the first read.
    first_stored: Option<BanHolders>,
    latest: Option<BanHolders>,
    /// The last result of [`Self::poll_record`].
    merged: Option<BanHolders>,
    /// The processes that this one last heard as an active splitter that had every ban.
    heard_mask: Option<u64>,
}

impl HolderTracker {
    pub fn new(config: &SplitterConfig) -> Self {
        let hash = blake3::hash(config.group_name.as_bytes());
        Self {
            own: BanHolders {
                group_hash: u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index])),
                version: 0,
                server_count: config.servers.len() as u64,
                server_mask: get_server_bit(config.server_index),
            },
            recovered: None,
            first_stored: None,
            latest: None,
            merged: None,
            heard_mask: None,
        }
    }

    /// Returns whether the process `server_index` may have held a ban that this one lacked at its start.
    pub fn may_hold_bans(&self, server_index: usize) -> bool {
        self.get_initial_mask() & get_server_bit(server_index) != 0
    }

    pub fn handle_recovered(&mut self, record: BanHolders) {
        if record.group_hash == self.own.group_hash {
            self.recovered = self.recovered.max(Some(record));
            self.latest = self.latest.max(Some(record));
        }
    }

    pub fn handle_stored(&mut self, record: BanHolders, is_first_read: bool) {
        if record.group_hash == self.own.group_hash {
            self.first_stored = self.first_stored.or(is_first_read.then_some(record));
            self.latest = self.latest.max(Some(record));
        }
    }

    /// Returns the record to spool and store after each change. Call it only once the store has been
    /// read. `heard_indices` is `None` unless this process is active and lacks no ban.
    pub fn poll_record(
        &mut self,
        is_catching_up: bool,
        heard_indices: Option<&[usize]>,
    ) -> Option<BanHolders> {
        let heard_mask = heard_indices.map(|indices| {
            (indices.iter()).fold(self.own.server_mask, |mask, index| {
                mask | get_server_bit(*index)
            })
        });
        let has_changed = std::mem::replace(&mut self.heard_mask, heard_mask) != heard_mask;
        let latest = self.latest.unwrap_or(self.own);
        let server_mask = self.own.server_mask
            | match heard_mask {
                // Only after a change, so that a process which is cut off from this one can add itself again.
                Some(mask) if has_changed => mask,
                // A restart must not end the wait.
                _ if is_catching_up => self.get_mask(latest) | self.get_initial_mask(),
                mask => self.get_mask(latest) | mask.unwrap_or(0),
            };
        let mut record = BanHolders {
            server_mask,
            version: latest.version,
            ..self.own
        };
        // A full mask means the same in every config, so two configs do not rewrite each other's record.
        if server_mask & latest.server_mask == u64::MAX {
            record = latest;
        }
        record.version = record.version.saturating_add((record != latest).into());
        self.latest = Some(record);
        (self.merged.replace(record) != Some(record)).then_some(record)
    }

    fn get_initial_mask(&self) -> u64 {
        match (self.recovered, self.first_stored) {
            // A new group.
            (None, None) => 0,
            // A process spools only records that list it. So the one that is listed shares this spool,
            // and its bans have been recovered.
            (Some(recovered), Some(stored)) if self.get_mask(recovered).is_power_of_two() => {
                self.get_mask(stored) & !recovered.server_mask
            }
            // A removal counts only if it has reached the store, where a running process can undo it.
            (Some(recovered), Some(stored)) => self.get_mask(recovered) | self.get_mask(stored),
            // The disk or the store has lost its contents, so any other host may have the only copy.
            _ => u64::MAX,
        }
    }

    /// The indices in a record of another server count do not name this config's processes.
    fn get_mask(&self, record: BanHolders) -> u64 {
        match record.server_count == self.own.server_count {
            true => record.server_mask,
            false => u64::MAX,
        }
    }
}

/// The indices from 63 on share a bit.
fn get_server_bit(server_index: usize) -> u64 {
    1 << server_index.min(63)
}

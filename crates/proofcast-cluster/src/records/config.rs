//! The settings that the records depend on.

use std::time::Duration;

use proofcast_proto::wire::AccountSealKey;
use proofcast_proto::{Certificate, StreamId};

use super::{TicketVerifier, hash_name};
use crate::{NodeEntry, NodeTable};

#[derive(Clone)]
pub struct RecordConfig {
    pub stream: StreamId,
    pub certificate: Certificate,
    pub table: NodeTable,
    pub seal_key: AccountSealKey,
    /// `None` on a stream without accounts.
    pub ticket_verifier: Option<TicketVerifier>,
    /// How long a starting core node waits for the silent processes of its group that are not known
    /// to have run.
    pub catch_up_timeout: Duration,
}

impl RecordConfig {
    pub(super) fn get_entry(&self, node_index: usize) -> &NodeEntry {
        (self.table.get_entry(node_index)).expect("node_index is from the table")
    }

    /// Returns the name that identifies the host when the config changes.
    pub(super) fn get_node_name(&self, node_index: usize) -> String {
        match self.get_entry(node_index) {
            entry if entry.name.is_empty() => {
                format!("{} {}", entry.group_name, entry.server_index)
            }
            entry => entry.name.clone(),
        }
    }

    /// Returns the hash by which a drain names this process's group.
    pub(super) fn get_group_hash(&self) -> u64 {
        hash_name(&self.table.own_entry().group_name)
    }
}

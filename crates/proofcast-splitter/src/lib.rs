//! The splitter state machine: one process that hosts many teams, as the active splitter or a standby.
//!
//! docs/architecture.md shows which part owns which state.

mod admission;
mod audience_figures;
mod beacon;
mod block_archive;
mod cluster;
mod config;
mod coordinator;
mod delivery_config;
mod event;
mod experiments;
mod expiring_map;
mod fallback_budget;
#[cfg(test)]
mod generation_tests;
mod group_addresses;
mod load_budget;
mod match_tracker;
mod message;
mod move_claim;
mod outbox;
mod record;
mod region_table;
mod served_epoch;
mod server_message;
mod shard;
mod slot_map;
mod status;
mod team;
#[cfg(test)]
mod test_support;
mod tick;
mod uplink_loans;

pub use crate::admission::{
    HandshakeDecision, HandshakeRequest, PrefixBudget, compute_placement, compute_team_index,
    decode_group_status, get_address_prefix,
};
pub use crate::audience_figures::{AudienceFigures, Breakdown};
pub use crate::config::{ConfigError, Limits, SplitterConfig};
pub use crate::delivery_config::DeliveryConfig;
pub use crate::event::{
    Command, ConnectionEvent, Publication, ServerEvent, SplitterEvent, StoreEvent,
};
#[cfg(feature = "lab")]
pub use crate::experiments::{Experiments, Schedule};
pub use crate::load_budget::{Cost, LoadState, SpareLoad};
pub use crate::match_tracker::MatchState;
pub use crate::region_table::{RegionConflict, RegionLookup, RegionTable};
pub use crate::server_message::MAX_SERVER_MESSAGE_SIZE;
pub use crate::status::{
    GroupStatus, ProcessState, ProcessStatus, Readiness, RenditionStatus, SplitterCounters,
    SplitterRole, SplitterStatus, StaleGroup, TeamStatus,
};

pub use crate::config::MAX_SHARD_COUNT;
pub use crate::coordinator::Coordinator;
pub use crate::message::{ShardInput, ShardOutput, ShardStatus};
pub use crate::shard::Shard;
pub use proofcast_cluster::records::{
    Ban, BanHolder, BanKey, BanSet, CommandEffect, CommandLog, DatedCommand, DurableRecord,
    HolderState, TicketUse, TicketVerifier, hash_name,
};
pub use proofcast_cluster::{Lane, MAX_STREAM_KBPS, NodeEntry, NodeTable};

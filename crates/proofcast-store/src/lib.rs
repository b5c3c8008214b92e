//! The durable state of a broadcast: its [`Record`]s and the directory of splitter groups.
//!
//! [`Store`] is the blocking interface to one stream's state. `open_store` returns one for SQLite
//! or etcd, and [`MemoryStore`] is a deterministic one with fault injection. A splitter does not
//! call a store itself: it queues work in a [`Synchronizer`], which retries it and repairs a store
//! that was restored from an older backup. A `Spool` keeps the records across a restart, and a
//! `BanArchive` the committed bans.

#[cfg(feature = "backends")]
mod archive;
mod ban;
#[cfg(feature = "backends")]
mod command;
mod config;
mod epoch_floor;
mod error;
#[cfg(feature = "backends")]
mod etcd;
mod memory;
mod record;
#[cfg(feature = "backends")]
mod reserve;
#[cfg(feature = "backends")]
mod spool;
#[cfg(feature = "backends")]
mod sqlite;
mod store;
mod synchronizer;

pub use archive::BanArchive;
pub use ban::{ArchivedBan, BanCursor, BanKey, BanRecord, Id, LogEntry, MAX_PROOF_SIZE};
#[cfg(feature = "backends")]
pub use command::{CommandKind, CommandRecord};
#[cfg(feature = "backends")]
pub use config::{StoreConfig, open_existing_store, open_store};
pub use epoch_floor::create_epoch_lead;
pub use error::StoreError;
#[cfg(feature = "fuzzing")]
pub use etcd::segment;
pub use memory::{Fault, MemoryBackup, MemoryStore};
pub use record::{Record, read_state_records};
#[cfg(feature = "backends")]
pub use spool::{Spool, append_checksum, remove_checksum};
#[cfg(feature = "fuzzing")]
pub use spool::{decode_line, encode_line};
pub use store::{BAN_PAGE_SIZE, GroupRecord, NewestBans, Scope, Store, StoreState, Table};
pub use synchronizer::{DEFAULT_PROOF_CACHE_SIZE, SyncOutput, Synchronizer};

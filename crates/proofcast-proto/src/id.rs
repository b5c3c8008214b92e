//! Identifiers and counters.

use std::fmt;

use serde::{Deserialize, Serialize};

const INDEX_BITS: u32 = 6;
const SEQUENCE_BITS: u32 = 26;

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// One period in which one process seals a stream. The store never issues a value twice.
    Epoch(u32)
}
define_id! {
    /// One period in which one splitter serves a group's teams. It is independent of the epoch.
    Generation(u32)
}
define_id! {
    /// From the top: 32 bits of epoch, 26 bits of block sequence, 6 bits of index in the block.
    ChunkNumber(u64)
}
define_id! {
    /// A chunk number without its index bits.
    BlockId(u64)
}
define_id! {
    /// A member's index in its team's roster.
    Slot(u16)
}
define_id! {
    /// One admission of one viewer. It survives failover and moves between teams.
    SessionId(u64)
}
define_id! {
    /// One control connection. A viewer numbers its own; a splitter's driver numbers those it accepts.
    ConnectionId(u64)
}

/// Selects the splitter thread that runs a member's team. It is the low byte of the team's index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route(pub u8);

impl Route {
    /// The offset of the route in a viewer's datagram, where the kernel can read it.
    pub const DATAGRAM_OFFSET: usize = 1;

    pub fn from_team_index(team_index: usize) -> Self {
        Self(team_index as u8)
    }
}

/// The hash of the account that a ticket names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(pub [u8; 32]);

/// Counts the matches of a stream from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MatchNumber(pub u32);

impl Default for MatchNumber {
    fn default() -> Self {
        Self(1)
    }
}

impl AccountId {
    pub fn from_name(name: &str) -> Self {
        Self(blake3::derive_key("proofcast 1 account", name.as_bytes()))
    }
}

impl ChunkNumber {
    pub fn block(self) -> BlockId {
        BlockId(self.0 >> INDEX_BITS)
    }

    pub fn index(self) -> usize {
        (self.0 & ((1 << INDEX_BITS) - 1)) as usize
    }

    pub fn epoch(self) -> Epoch {
        self.block().epoch()
    }
}

impl BlockId {
    /// The last block sequence of an epoch.
    pub const MAX_SEQUENCE: u32 = (1 << SEQUENCE_BITS) - 1;

    pub fn new(epoch: Epoch, sequence: u32) -> Self {
        Self(u64::from(epoch.0) << SEQUENCE_BITS | u64::from(sequence.min(Self::MAX_SEQUENCE)))
    }

    pub fn epoch(self) -> Epoch {
        Epoch((self.0 >> SEQUENCE_BITS) as u32)
    }

    pub fn sequence(self) -> u32 {
        self.0 as u32 & Self::MAX_SEQUENCE
    }

    /// Returns the number of the chunk at `index`, which must be below 64.
    pub fn get_chunk_number(self, index: usize) -> ChunkNumber {
        debug_assert!(index < 1 << INDEX_BITS);
        ChunkNumber(self.0 << INDEX_BITS | index as u64)
    }

    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Returns the set of the indices below `count`.
pub fn create_mask(count: usize) -> u64 {
    1u64.checked_shl(count as u32).unwrap_or(0).wrapping_sub(1)
}

/// Yields the indices in `mask` in ascending order.
pub fn iterate_mask(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}

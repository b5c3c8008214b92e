//! The receipts of a team in which some relays withhold their turns.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use proofcast_proto::wire::Receipt;
use proofcast_proto::{BlockId, ContentSet};

/// The blocks that a real viewer reports on at 3 Mb/s.
const RECEIPT_COUNT: u64 = 9;
/// One block in this many loses a turn, which demotes relays at about the rate of `match_night`.
const LOSS_PERIOD: u64 = 4;

/// Every reporter of a team misses the same turns, in whichever process it runs.
pub fn create_receipts(team_index: usize, newest_block: BlockId) -> Vec<Receipt> {
    let first = (newest_block.0 + 1).saturating_sub(RECEIPT_COUNT);
    Vec::from_iter((first..=newest_block.0).map(|block| {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((team_index, block));
        // Indices beyond the block's chunks lose nothing.
        let index = (hash % (48 * LOSS_PERIOD)) as u32;
        let lost_mask = 1u64.checked_shl(index).unwrap_or(0);
        Receipt {
            block: BlockId(block),
            chunk_mask: !lost_mask,
            manifest_mask: u8::MAX,
            held: ContentSet::EMPTY,
            is_incomplete: false,
        }
    }))
}

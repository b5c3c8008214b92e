//! The lower bound of new epochs, which keeps them apart from those that a loss of data has hidden.
//!
//! The floor is normally the Unix time in seconds, but ranges run minutes ahead of it. A process with
//! an empty disk cannot tell whether the store knows every used epoch, so it gives the floor a *lead*
//! of days. The floor then rises at half speed until the clock has caught up, so leads do not add up.
//! `journal/bugs/epoch-recurs-after-total-loss.md` has the alternatives and the remaining probability.

use crate::Record;

/// 6 days, which exceeds the ranges of 1,000 successive starts in a group of two.
const MIN_LEAD_S: u64 = 1 << 19;

/// 24 days. Two floors whose leads overlap in time differ by one of this many values.
const LEAD_SPREAD_S: u64 = 1 << 21;

/// `LEAD_SPREAD_S` divided by the golden ratio, which puts the leads of nearby seconds furthest apart.
/// It is even, so no two seconds give the same floor.
const LEAD_MULTIPLIER: u64 = 1_296_110;

/// 13 hours. Gaps take the counter at most this far above the floor, so they do not add up.
const MAX_GAP_EXCESS: u32 = 3 << 14;

/// Returns the record that a process merges at its start, unless its spool has an epoch.
pub fn create_epoch_lead(spooled_records: &[Record], unix_s: u64) -> Option<Record> {
    if (spooled_records.iter()).any(|record| matches!(record, Record::Epoch(_))) {
        return None;
    }
    let lead_s = MIN_LEAD_S + compute_spread(unix_s);
    let end_unix_s = unix_s.saturating_add(2 * lead_s).try_into().ok()?;
    Some(Record::EpochLead { end_unix_s })
}

/// Returns the value that a new epoch must exceed at `unix_s`, given the leads among `records`.
pub(crate) fn compute_epoch_floor(records: &[Record], unix_s: u64) -> u32 {
    // A clock beyond the year 2106 is wrong, and must not use up the epochs.
    let unix_s = u32::try_from(unix_s).unwrap_or(0);
    let floors = records.iter().filter_map(|record| match record {
        Record::EpochLead { end_unix_s } => Some(unix_s.midpoint(*end_unix_s)),
        _ => None,
    });
    floors.fold(unix_s, u32::max)
}

/// Returns how many epochs a process with an empty disk skips, if the counter is `excess` above the
/// floor. A backup can hold a lead that is still running, and hide the ranges that followed it.
pub(crate) fn compute_epoch_gap(excess: u32, unix_s: u64) -> u32 {
    let min_gap = u64::from(MAX_GAP_EXCESS.saturating_sub(excess) / 4);
    (min_gap + min_gap * compute_spread(unix_s) / LEAD_SPREAD_S) as u32
}

/// Returns `count`, or 1 if a range would take the counter, which is `excess` above the floor, beyond the
/// shortest lead. A process that has run for `count` seconds uses epochs no faster than the clock.
pub(crate) fn limit_epoch_count(count: u32, excess: u32, uptime_s: u64) -> u32 {
    match u64::from(excess) + u64::from(count) <= MIN_LEAD_S || uptime_s >= count.into() {
        true => count,
        false => 1,
    }
}

fn compute_spread(unix_s: u64) -> u64 {
    unix_s.wrapping_mul(LEAD_MULTIPLIER) % LEAD_SPREAD_S
}

//! Starts loads into the CPU's cache without waiting for them.
//!
//! Most of a swarm's time would otherwise be single misses of about 250 ns. See journal/swarm-cost.md.

#![allow(unsafe_code, reason = "the standard library has no safe prefetch")]

use std::ops::Range;

use proofcast_viewer::lab::get_address_range;

const CACHE_LINE_SIZE: usize = 64;

pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(get_address_range(value));
}

/// `range` need not be mapped. It has an effect only on x86-64.
pub fn prefetch_range(range: Range<usize>) {
    for _address in list_cache_lines(range) {
        // SAFETY: a prefetch changes no state of the program, and never faults.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("prefetcht0 [{}]", in(reg) _address, options(nomem, nostack, preserves_flags));
        }
    }
}

/// Also takes `value` from the caches of other cores, as a write must.
pub fn prefetch_for_write<T: ?Sized>(value: &T) {
    for _address in list_cache_lines(get_address_range(value)) {
        // SAFETY: as in `prefetch_range`. A CPU without the instruction ignores it.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) _address, options(nomem, nostack, preserves_flags));
        }
    }
}

fn list_cache_lines(range: Range<usize>) -> impl Iterator<Item = usize> {
    (range.start / CACHE_LINE_SIZE..range.end.div_ceil(CACHE_LINE_SIZE))
        .map(|index| index * CACHE_LINE_SIZE)
}

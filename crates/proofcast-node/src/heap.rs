//! Returns freed memory to the operating system.
//!
//! glibc keeps each thread's arena at its peak size, so a splitter's resident memory would rise with
//! every backlog or surge that exceeds the earlier ones (journal/splitter-memory.md).

#![allow(unsafe_code, reason = "calls a C library")]

use std::time::Duration;

/// Half the time for which a splitter retains a backlog.
const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// Starts a thread that releases the heap's free pages until the process exits.
pub fn spawn_heap_trimmer() {
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(TRIM_INTERVAL);
            // SAFETY: `malloc_trim` is thread-safe and has no preconditions.
            unsafe { nix::libc::malloc_trim(0) };
        }
    });
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// Far above what concurrent tests allocate.
    const BACKLOG_KIB: usize = 128 * 1024;

    #[test]
    fn freed_pages_between_live_allocations_are_released() {
        let mut backlog = Vec::from_iter((0..BACKLOG_KIB).map(|index| (index, vec![1_u8; 1024])));
        let peak_kib = read_resident_kib();
        backlog.retain(|(index, _)| index % 1024 == 1023);
        spawn_heap_trimmer();
        let deadline = Instant::now() + Duration::from_secs(30);
        while read_resident_kib() > peak_kib - BACKLOG_KIB / 2 {
            assert!(Instant::now() < deadline, "the resident size did not fall");
            std::thread::sleep(Duration::from_millis(50));
        }
        std::hint::black_box(backlog);
    }

    fn read_resident_kib() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let (_, fields) = status.split_once("RssAnon:").unwrap();
        fields.split_whitespace().next().unwrap().parse().unwrap()
    }
}

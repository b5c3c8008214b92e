//! Returns freed memory to the operating system.
//!
//! glibc keeps each thread's arena at its peak size, so a splitter's resident memory would rise with
//! every backlog or surge that exceeds the earlier ones (journal/splitter-memory.md).

#![allow(unsafe_code, reason = "calls a C library")]

use std::time::Duration;

/// Half the time for which a splitter retains a backlog.
const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// A trim locks each arena for a time that grows with the heap. With this many viewers it takes
/// milliseconds, and a stall of 350 ms causes a takeover.
const MAX_TRIMMED_VIEWER_COUNT: usize = 10_000;

/// Starts a thread that releases the heap's free pages while the audience is small.
pub fn spawn_heap_trimmer(count_viewers: impl Fn() -> usize + Send + 'static) {
    std::thread::spawn(move || {
        let mut peak_count = 0;
        loop {
            std::thread::sleep(TRIM_INTERVAL);
            // The heap of a larger audience stays until that has left.
            let viewer_count = count_viewers();
            peak_count = if viewer_count == 0 {
                0
            } else {
                viewer_count.max(peak_count)
            };
            if peak_count > MAX_TRIMMED_VIEWER_COUNT {
                continue;
            }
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
        spawn_heap_trimmer(|| 0);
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

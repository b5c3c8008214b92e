//! The global allocator. journal/allocator.md compares it with the system's.
//!
//! Huge pages are off, because they add 9 MiB to a viewer and 36 MiB to a splitter. They save 5 to 10% of
//! the CPU, so set `MIMALLOC_ALLOW_THP=2` for a process that has hundreds of MiB anyway.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::{Duration, Instant};

    /// Far above what concurrent tests allocate.
    const BACKLOG_KIB: usize = 128 * 1024;

    #[test]
    fn freed_pages_between_live_allocations_are_released() {
        let mut backlog = Vec::from_iter((0..BACKLOG_KIB).map(|index| (index, vec![1_u8; 1024])));
        let peak_kib = read_resident_kib();
        backlog.retain(|(index, _)| index % 1024 == 1023);
        let deadline = Instant::now() + Duration::from_secs(30);
        while read_resident_kib() > peak_kib - BACKLOG_KIB / 2 {
            assert!(Instant::now() < deadline, "the resident size did not fall");
            // The allocator releases pages only during its calls.
            std::hint::black_box(Vec::from_iter((0..4_096).map(|_| vec![1_u8; 256])));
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

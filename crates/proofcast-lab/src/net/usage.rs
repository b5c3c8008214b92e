//! What the current process takes from the machine, and whether the machine keeps up with it.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

/// Often enough to notice a stall that costs a chunk, and rare enough to cost no measurable CPU.
const LAG_PROBE_INTERVAL: Duration = Duration::from_millis(100);

pub fn get_cpu_time() -> Duration {
    read_clock(ClockId::CLOCK_PROCESS_CPUTIME_ID)
}

pub fn read_clock(id: ClockId) -> Duration {
    clock_gettime(id)
        .expect("Linux has every clock that the lab reads")
        .into()
}

/// Returns the peak resident size. `getrusage` would include the parent's size before `exec`.
pub fn read_peak_memory_mib() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes: f64 = status
        .split_once("VmHWM:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()?;
    Some(kibibytes / 1024.0)
}

/// Sleeps for one probe interval and returns how late the timer fired.
pub async fn measure_scheduling_lag() -> Duration {
    let due_at = Instant::now() + LAG_PROBE_INTERVAL;
    tokio::time::sleep_until(due_at.into()).await;
    due_at.elapsed()
}

/// Returns a nearest-rank percentile, or zero without samples.
pub fn get_percentile(sorted_samples: &[Duration], percent: usize) -> Duration {
    let rank = (sorted_samples.len() * percent).div_ceil(100);
    sorted_samples[..rank].last().copied().unwrap_or_default()
}

//! Abandons a simulation that makes no progress, such as one whose state machine loops at one instant.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// Waits are counted instead of timed, so that a suspension of the whole process costs only one.
const POLL_COUNT: u32 = 100;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum JobError {
    Panicked,
    /// Nothing can stop its thread, which runs until the process exits.
    Hung,
}

/// Runs `job` on its own thread. It must call its argument at least once in every `idle_timeout`.
pub(super) fn run_with_watchdog<Output: Send + 'static>(
    idle_timeout: Duration,
    job: impl FnOnce(&dyn Fn()) -> Output + Send + 'static,
) -> Result<Output, JobError> {
    let (sender, receiver) = mpsc::channel();
    let has_progressed = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&has_progressed);
    std::thread::spawn(move || _ = sender.send(job(&|| flag.store(true, Ordering::Relaxed))));
    let mut idle_count = 0;
    while idle_count < POLL_COUNT {
        match receiver.recv_timeout(idle_timeout / POLL_COUNT) {
            Ok(output) => return Ok(output),
            Err(RecvTimeoutError::Disconnected) => return Err(JobError::Panicked),
            Err(_) if has_progressed.swap(false, Ordering::Relaxed) => idle_count = 0,
            Err(_) => idle_count += 1,
        }
    }
    Err(JobError::Hung)
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn job_is_abandoned_only_without_progress() {
        let (_sender, receiver) = mpsc::channel::<()>();
        let blocked = run_with_watchdog(millis(100), move |_| receiver.recv());
        assert_eq!(blocked, Err(JobError::Hung));

        let slow = run_with_watchdog(millis(2_000), |report_progress| {
            for _ in 0..250 {
                sleep(millis(10));
                report_progress();
            }
        });
        assert_eq!(slow, Ok(()));

        let panicked = run_with_watchdog(millis(60_000), |_| panic!("expected"));
        assert_eq!(panicked, Err::<(), _>(JobError::Panicked));
    }
}

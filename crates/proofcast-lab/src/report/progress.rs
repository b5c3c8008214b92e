//! Progress lines on stderr.

use std::time::{Duration, Instant};

use proofcast_proto::Time;

use crate::plan::Plan;
use crate::time::convert_to_seconds;

const PRINT_INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    duration_s: f64,
    started_at: Instant,
    printed_at: Instant,
}

impl Progress {
    /// Prints what is about to run.
    pub fn new(plan: &Plan) -> Self {
        let scenario = &plan.scenario;
        let honest_count = plan.peers.iter().filter(|peer| peer.is_honest()).count();
        eprintln!(
            "{}, seed {}: {} s, {honest_count} honest viewers in all, {} attackers, {} splitters, {} faults",
            scenario.name.escape_debug(),
            scenario.seed,
            scenario.duration_s,
            plan.peers.len() - honest_count,
            plan.hosts.len(),
            scenario.faults.len(),
        );
        let now = Instant::now();
        Self {
            duration_s: scenario.duration_s,
            started_at: now,
            printed_at: now,
        }
    }

    /// Prints the stream time `now` if a line is due.
    pub fn update(&mut self, now: Time) {
        let stream_s = convert_to_seconds(now).min(self.duration_s);
        if stream_s > 0.0 && self.printed_at.elapsed() >= PRINT_INTERVAL {
            self.printed_at = Instant::now();
            let speed = stream_s / self.started_at.elapsed().as_secs_f64();
            let remaining_s = (self.duration_s - stream_s) / speed;
            eprintln!(
                "{stream_s:6.0} of {} s, {speed:.2}x real time, about {remaining_s:.0} s left",
                self.duration_s
            );
        }
    }
}

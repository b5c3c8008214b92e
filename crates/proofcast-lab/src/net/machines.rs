//! Whether each writer of a history had enough CPU.

use std::time::Duration;

use super::usage::get_percentile;
use crate::report::{MachineReport, SwarmUsage};

/// A viewer's own timer period. A machine that is later than this changes the result.
const MAX_LAG_P99: Duration = Duration::from_millis(20);

/// One stall of this length makes a standby take over.
const MAX_LAG: Duration = Duration::from_millis(350);

pub struct MachineLog {
    pub name: String,
    /// How late its timers fired.
    pub lags: Vec<Duration>,
    pub swarm: Option<SwarmUsage>,
}

impl MachineLog {
    pub fn new(name: String) -> Self {
        Self {
            name,
            lags: Vec::new(),
            swarm: None,
        }
    }

    pub fn create_report(mut self) -> MachineReport {
        self.lags.sort_unstable();
        let [p99, max] = [99, 100].map(|percent| get_percentile(&self.lags, percent));
        MachineReport {
            name: self.name,
            lacked_cpu: p99 > MAX_LAG_P99 || max > MAX_LAG,
            scheduling_lag_p99_us: p99.as_micros() as u64,
            scheduling_lag_max_us: max.as_micros() as u64,
            swarm: self.swarm,
        }
    }
}

//! A machine's CPU: a fixed cost for each input and output, and a quota for each period, as in a
//! Linux control group. journal/simulated-overload.md derives the costs.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::plan::Node;

/// The default period of a control group.
pub(super) const DEFAULT_PERIOD: Duration = millis(100);

#[derive(Clone, Copy)]
pub(super) enum Work {
    /// One iteration of a viewer's event loop.
    Wakeup,
    /// A datagram that the process reads, or a TCP segment that the kernel receives.
    Input,
    Output,
    /// A splitter's TLS handshake.
    Handshake,
    /// What a granted join costs a splitter beyond its handshake.
    Admission,
}

/// Amounts of work are microseconds of one core.
pub(super) struct Cpu {
    is_host: bool,
    /// `None` without a budget.
    quota: Option<f64>,
    period: Duration,
    period_end: Time,
    /// The event loop's work in this period, with the excess of earlier periods.
    used: f64,
    /// The pending work of a splitter's connection and coordinator threads. While it lasts, they
    /// take at least half of the quota.
    join_backlog: f64,
    total: f64,
}

impl Cpu {
    pub fn new(node: Node) -> Self {
        Self {
            is_host: matches!(node, Node::Host(_)),
            quota: None,
            period: DEFAULT_PERIOD,
            period_end: Time::MAX,
            used: 0.0,
            join_backlog: 0.0,
            total: 0.0,
        }
    }

    /// Starts a new period. `None` removes the budget.
    pub fn set_budget(&mut self, now: Time, cores: Option<f64>, period: Duration) {
        self.quota = cores.map(|cores| cores * period.as_micros() as f64);
        self.period = period;
        self.period_end = cores.map_or(Time::MAX, |_| now + period);
        (self.used, self.join_backlog) = (0.0, 0.0);
    }

    /// Ends the current period `advance` earlier, which shifts all later ones.
    pub fn shorten_period(&mut self, advance: Duration) {
        self.period_end = self.period_end - advance;
    }

    pub fn advance_time(&mut self, now: Time) {
        while let Some(quota) = self.quota.filter(|_| now >= self.period_end) {
            let join_work = (self.join_backlog).min((quota - self.used).max(quota / 2.0));
            self.join_backlog -= join_work;
            self.used = (self.used + join_work - quota).max(0.0);
            self.period_end = self.period_end + self.period;
        }
    }

    pub fn charge_work(&mut self, work: Work) {
        let (account, cost) = match (work, self.is_host) {
            (Work::Wakeup, _) => (&mut self.used, 30.0),
            (Work::Input, false) => (&mut self.used, 17.0),
            (Work::Output, false) => (&mut self.used, 9.0),
            (Work::Input, true) => (&mut self.used, 5.0),
            (Work::Output, true) => (&mut self.used, 6.0),
            (Work::Handshake, _) => (&mut self.join_backlog, 440.0),
            (Work::Admission, _) => (&mut self.join_backlog, 1060.0),
        };
        *account += cost;
        self.total += cost;
    }

    /// Returns the end of the period if the event loop has used its quota.
    pub fn get_throttle_end(&self) -> Option<Time> {
        let quota = self.quota?;
        (self.used + self.join_backlog.min(quota / 2.0) >= quota).then_some(self.period_end)
    }

    /// Returns how long a new join waits for the earlier ones.
    pub fn get_join_delay(&self) -> Duration {
        self.quota.map_or(Duration::ZERO, |quota| {
            self.period.mul_f64(self.join_backlog / (quota / 2.0))
        })
    }

    /// Returns the work since the start of the run, in seconds of one core.
    pub fn get_total_seconds(&self) -> f64 {
        self.total / 1e6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the inputs that an event loop with an endless queue handles in one second.
    fn count_inputs(cpu: &mut Cpu) -> usize {
        let mut input_count = 0;
        for time_ms in 0..1000 {
            cpu.advance_time(Time::ZERO + millis(time_ms));
            while cpu.get_throttle_end().is_none() {
                cpu.charge_work(Work::Input);
                input_count += 1;
            }
        }
        input_count
    }

    #[test]
    fn budget_bounds_the_inputs_and_pending_joins_take_half_of_it() {
        let mut cpu = Cpu::new(Node::Host(0));
        cpu.set_budget(Time::ZERO, Some(0.01), DEFAULT_PERIOD);
        assert_eq!(count_inputs(&mut cpu), 2000);
        cpu.set_budget(Time::ZERO, Some(0.01), DEFAULT_PERIOD);
        (0..100).for_each(|_| cpu.charge_work(Work::Handshake));
        assert_eq!(cpu.get_join_delay().as_millis(), 8800);
        assert_eq!(count_inputs(&mut cpu), 1000);
    }
}

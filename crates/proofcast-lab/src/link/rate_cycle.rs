//! A link rate that varies in a repeating cycle.

use std::ops::Range;

use crate::scenario::RateStep;

/// Converts between time and *service*: the time that the link would have needed at its full rate to
/// send what it can have sent by then. Both are fractional microseconds.
#[derive(Clone, Default)]
pub struct RateCycle {
    /// The duration and the ratio of each step. Empty for a constant rate.
    steps: Vec<(f64, f64)>,
    /// The position in the cycle at time 0.
    offset: f64,
    duration: f64,
    service_per_cycle: f64,
}

impl RateCycle {
    /// At time 0, the share `phase` of the cycle has passed.
    pub fn new(steps: &[RateStep], phase: f64) -> Self {
        let steps = Vec::from_iter(steps.iter().map(|step| (step.duration_s * 1e6, step.ratio)));
        let duration = steps.iter().map(|step| step.0).sum();
        Self {
            offset: phase * duration,
            duration,
            service_per_cycle: steps.iter().map(|(duration, ratio)| duration * ratio).sum(),
            steps,
        }
    }

    /// Returns the service until `micros`, and the ratio of the rate then.
    pub fn convert_to_service(&self, micros: f64) -> (f64, f64) {
        if self.steps.is_empty() {
            return (micros, 1.0);
        }
        let position = micros + self.offset;
        let mut service = position.div_euclid(self.duration) * self.service_per_cycle;
        let (mut remainder, mut current_ratio) = (position.rem_euclid(self.duration), 1.0);
        for &(duration, ratio) in &self.steps {
            if remainder >= 0.0 {
                (service, current_ratio) = (service + remainder.min(duration) * ratio, ratio);
            }
            remainder -= duration;
        }
        (service, current_ratio)
    }

    /// Returns the lowest ratio of the rate during `micros`.
    pub fn find_min_ratio(&self, micros: Range<f64>) -> f64 {
        let start = (micros.start + self.offset).rem_euclid(self.duration);
        let (end, mut step_start) = (start + micros.end - micros.start, 0.0);
        let mut min_ratio = 1.0_f64;
        for &(duration, ratio) in self.steps.iter().chain(&self.steps) {
            if step_start < end && step_start + duration > start {
                min_ratio = min_ratio.min(ratio);
            }
            step_start += duration;
        }
        min_ratio
    }

    pub fn convert_to_micros(&self, service: f64) -> f64 {
        if self.steps.is_empty() {
            return service;
        }
        let mut position = service.div_euclid(self.service_per_cycle) * self.duration;
        let mut remainder = service.rem_euclid(self.service_per_cycle);
        for &(duration, ratio) in &self.steps {
            position += (remainder / ratio).clamp(0.0, duration);
            remainder -= duration * ratio;
        }
        position - self.offset
    }
}

//! Latencies as counts, which unlike percentiles can be added up over the reports of several teams.

use std::collections::BTreeMap;

use serde::Serialize;

use super::INFINITE;

/// A latency is rounded up to a multiple of this.
const BUCKET_WIDTH_MS: u64 = 10;

/// Unlike the metrics, these include the warmup.
#[derive(Clone, Debug, Serialize)]
pub struct Distributions {
    /// The samples of `playout_latency_p99_ms`.
    pub playout: Distribution,
    /// The samples of `startup_latency_p95_ms`.
    pub startup: Distribution,
    /// The samples of `expulsion_latency_max_ms`.
    pub expulsion: Distribution,
    /// The samples of `failover_latency_p99_ms`, for each fault of a server in time order.
    pub failovers: Vec<Distribution>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    pub counts_by_ms: BTreeMap<u64, u64>,
    /// The samples whose event never happened.
    pub infinite_count: u64,
}

impl Distribution {
    pub fn add_samples(&mut self, latency_ms: f64, count: u64) {
        if latency_ms >= INFINITE {
            self.infinite_count += count;
        } else if count > 0 {
            let bucket_ms = (latency_ms.ceil() as u64).next_multiple_of(BUCKET_WIDTH_MS);
            *self.counts_by_ms.entry(bucket_ms).or_default() += count;
        }
    }
}

impl FromIterator<f64> for Distribution {
    fn from_iter<T: IntoIterator<Item = f64>>(latencies_ms: T) -> Self {
        let mut distribution = Self::default();
        for latency_ms in latencies_ms {
            distribution.add_samples(latency_ms, 1);
        }
        distribution
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_latency_is_understated() {
        assert_eq!(
            Distribution::from_iter([0.0, 0.2, 10.0, 10.1, INFINITE]),
            Distribution {
                counts_by_ms: BTreeMap::from([(0, 1), (10, 2), (20, 1)]),
                infinite_count: 1,
            }
        );
    }
}

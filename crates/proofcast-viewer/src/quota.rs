//! How much of one edge's quota is used. Both ends count, so an honest member never exceeds it.

/// Two blocks. It covers a start-up, and the second in which a failed neighbor is not yet known.
const BURST_CONTENT_COUNT: f64 = 100.0;

#[derive(Clone, Copy, Default)]
pub(crate) struct QuotaUsage {
    /// The requested contents that the quota has not paid off yet.
    excess: f64,
    stream_content_count: u64,
}

/// One edge's quota at one time.
#[derive(Clone, Copy)]
pub(crate) struct Quota {
    pub percent: u8,
    /// The contents that the stream has had so far. The quota accrues with it.
    pub stream_content_count: u64,
}

impl QuotaUsage {
    /// Returns how many contents may be requested now.
    pub fn count_available(self, quota: Quota) -> usize {
        (BURST_CONTENT_COUNT - self.get_excess(quota)) as usize
    }

    /// Returns the same for the requester. It keeps a reserve, because the two ends learn of blocks
    /// at different times.
    pub fn count_requestable(self, quota: Quota) -> usize {
        (BURST_CONTENT_COUNT * 0.75 - self.get_excess(quota)) as usize
    }

    /// Returns the unused share of the burst.
    pub fn get_unused_ratio(self, quota: Quota) -> f64 {
        self.count_available(quota) as f64 / BURST_CONTENT_COUNT
    }

    /// Requests beyond the quota count too, up to one more burst, so a flood gets nothing.
    pub fn record_contents(&mut self, quota: Quota, content_count: usize) {
        self.excess =
            (self.get_excess(quota) + content_count as f64).min(2.0 * BURST_CONTENT_COUNT);
        self.stream_content_count = quota.stream_content_count;
    }

    pub fn refund_contents(&mut self, content_count: usize) {
        self.excess -= content_count as f64;
    }

    fn get_excess(self, quota: Quota) -> f64 {
        let elapsed_count = quota
            .stream_content_count
            .saturating_sub(self.stream_content_count);
        (self.excess - elapsed_count as f64 * f64::from(quota.percent) / 100.0).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the requests served during 10,000 contents under a 10% quota, at one request per `period` contents.
    fn count_served(period: usize) -> usize {
        let mut usage = QuotaUsage::default();
        let is_served = |stream_content_count: &u64| {
            let quota = Quota {
                percent: 10,
                stream_content_count: *stream_content_count,
            };
            let is_served = usage.count_available(quota) > 0;
            usage.record_contents(quota, 1);
            is_served
        };
        (0..10_000).step_by(period).filter(is_served).count()
    }

    #[test]
    fn quota_is_served_in_full_and_no_request_rate_gets_more_than_one_burst_beyond_it() {
        assert_eq!(count_served(10), 1_000);
        assert!((1..10).all(|period| count_served(period) <= 1_000 + 100));
        // Each request adds 1 while the quota pays off 0.1, so the burst lasts for 100 / 0.9 requests.
        assert!((110..=111).contains(&count_served(1)));
    }
}

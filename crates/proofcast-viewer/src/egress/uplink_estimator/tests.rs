use super::*;

/// An estimator behind a link with an unbounded queue.
struct LinkModel {
    estimator: UplinkEstimator,
    link_kbps: u32,
    now: Time,
}

impl LinkModel {
    /// Runs the calibrations of the first 5 s.
    fn new(link_kbps: u32, max_upload_kbps: Option<u32>) -> Self {
        let mut model = Self {
            estimator: UplinkEstimator::new(Time::ZERO, max_upload_kbps),
            link_kbps,
            now: Time::ZERO,
        };
        while model.now < Time::ZERO + millis(5_000) {
            model.run_tick();
        }
        model
    }

    /// Returns whether a calibration train was sent.
    fn run_tick(&mut self) -> bool {
        self.now = self.now + millis(20);
        let chunk_count = self.estimator.poll_calibration(self.now);
        if chunk_count > 0 {
            self.measure_train(chunk_count);
        }
        chunk_count > 0
    }

    fn send_train(&mut self, chunk_count: usize) -> Train {
        for _ in 0..chunk_count {
            self.estimator.record_media(self.now, CHUNK_WIRE_SIZE);
            self.now = self.now.max(self.estimator.idle_at());
        }
        self.estimator.end_train(self.now).unwrap()
    }

    fn measure_train(&mut self, chunk_count: usize) {
        let drained_at =
            self.now + compute_send_duration(chunk_count * CHUNK_WIRE_SIZE, self.link_kbps);
        let train = Some(self.send_train(chunk_count));
        let sample = UplinkSample {
            queue_delay: drained_at - self.now,
            is_disturbed: false,
            train,
            ping_interval: millis(800),
        };
        self.now = self.now.max(drained_at) + millis(30);
        self.estimator.handle_sample(self.now, sample);
    }
}

#[track_caller]
fn assert_within_10_percent(actual_kbps: Option<u32>, expected_kbps: u32) {
    assert!(
        actual_kbps.unwrap().abs_diff(expected_kbps) <= expected_kbps / 10,
        "{actual_kbps:?} kb/s, expected {expected_kbps}"
    );
}

#[test]
fn calibration_measures_links_from_dsl_to_fiber() {
    for link_kbps in [500, 1_000, 3_000, 10_000, 50_000] {
        let estimator = LinkModel::new(link_kbps, None).estimator;
        assert_within_10_percent(estimator.capacity_kbps(), link_kbps);
        assert_eq!(
            estimator.capacity_kbps() >= Some(4_000),
            link_kbps >= 10_000
        );
    }
}

#[test]
fn upload_limit_caps_the_estimate_and_zero_disables_calibration() {
    for limit_kbps in [0, 2_000] {
        let estimator = LinkModel::new(50_000, Some(limit_kbps)).estimator;
        assert_eq!(estimator.capacity_kbps(), Some(limit_kbps));
        assert_eq!(
            estimator.get_calibration_deadline().is_some(),
            limit_kbps > 0
        );
    }
}

#[test]
fn low_calibration_counts_only_when_it_repeats() {
    let mut model = LinkModel::new(10_000, None);
    model.link_kbps = 1_000;
    for expected_kbps in [10_000, 1_000] {
        assert!((0..1_000).any(|_| model.run_tick()));
        assert_within_10_percent(model.estimator.capacity_kbps(), expected_kbps);
    }
}

#[test]
fn media_samples_follow_cross_traffic_down_to_half_of_the_calibration() {
    for (available_kbps, expected_kbps) in [(7_000, 7_000), (1_000, 5_000)] {
        let mut model = LinkModel::new(10_000, None);
        model.link_kbps = available_kbps;
        for _ in 0..8 {
            model.now = model.now + SAMPLE_TIMEOUT;
            model.measure_train(100);
        }
        assert_within_10_percent(model.estimator.capacity_kbps(), expected_kbps);
        assert_eq!(model.run_tick(), available_kbps < expected_kbps);
    }
}

#[test]
fn lost_sample_lowers_the_pacing_rate() {
    let mut model = LinkModel::new(12_000, None);
    for expected_kbps in [12_000, 10_000] {
        model.now = model.now + SAMPLE_TIMEOUT;
        model.send_train(100);
        assert_within_10_percent(Some(model.estimator.rate_kbps), expected_kbps);
    }
}

#[test]
fn shorter_train_counts_when_the_longer_one_overflows_the_queue() {
    let mut model = LinkModel {
        estimator: UplinkEstimator::new(Time::ZERO, None),
        link_kbps: 8_000,
        now: Time::ZERO,
    };
    assert!(model.run_tick());
    let chunk_count = model.estimator.poll_calibration(model.now);
    assert_eq!(chunk_count, CALIBRATION_TRAINS[1]);
    model.send_train(chunk_count);
    assert_eq!(
        model.estimator.poll_calibration(model.now + SAMPLE_TIMEOUT),
        0
    );
    assert_within_10_percent(model.estimator.capacity_kbps(), 8_000);
}

#[test]
fn uplink_whose_queue_drops_the_first_train_is_measured_with_a_shorter_one() {
    let mut model = LinkModel {
        estimator: UplinkEstimator::new(Time::ZERO, None),
        link_kbps: 256,
        now: Time::ZERO,
    };
    while model.now < Time::ZERO + millis(2_000) {
        model.now = model.now + millis(20);
        match model.estimator.poll_calibration(model.now) {
            0 => {}
            // A queue of 300 ms holds 6 datagrams.
            chunk_count @ ..=6 => model.measure_train(chunk_count),
            chunk_count => _ = model.send_train(chunk_count),
        }
    }
    assert!(
        model
            .estimator
            .capacity_kbps()
            .is_some_and(|capacity_kbps| capacity_kbps < 400)
    );
}

#[test]
fn low_upload_limit_is_reported_before_any_calibration() {
    let estimator = UplinkEstimator::new(Time::ZERO, Some(50));
    assert_eq!(estimator.capacity_kbps(), Some(50));
}

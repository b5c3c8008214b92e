use proofcast_proto::ConnectionId;
use rand::rngs::StdRng;

use super::*;
use crate::availability::AvailabilityTable;
use crate::messages::PathStatus;
use crate::playout::Playout;
use crate::test_support::*;
use crate::verifier::ContentVerifier;

/// Later than the start-up grace period and the settling time.
const SEALED_AT_MS: u64 = 10_000;

/// A scheduler with one block, which lacks its last data chunks.
struct Harness {
    scheduler: RequestScheduler,
    fixture: Fixture,
    availability: AvailabilityTable,
    path: PathStatus,
    connections: Vec<ConnectionId>,
    random: StdRng,
}

impl Harness {
    fn new(mode: DeliveryMode, neighbor_count: u16, missing_count: usize) -> Self {
        let mut fixture = Fixture::new(neighbor_count);
        fixture.store_block(&create_block(0, SEALED_AT_MS), DATA_MASK >> missing_count);
        Self {
            scheduler: RequestScheduler::new(Time::ZERO, true, false),
            fixture,
            availability: AvailabilityTable::default(),
            path: PathStatus {
                round_trip: millis(30),
                max_burst_delay: millis(1_000),
                is_tunneled: false,
                is_address_proven: true,
                mode: Some(mode),
                ..PathStatus::default()
            },
            connections: Vec::new(),
            random: create_random(1),
        }
    }

    fn poll_all_requests(&mut self, age_ms: u64) -> Vec<OutgoingRequest> {
        let view = RequestView {
            is_subscribed: false,
            link_kbps: 20_000,
            stream: self.fixture.create_view(SEALED_AT_MS + age_ms),
            path: Some(self.path),
            connections: &self.connections,
            blocks: &self.fixture.blocks,
            availability: &self.availability,
            playout: &Playout::default(),
            verifier: &ContentVerifier::new(),
        };
        self.scheduler.poll_requests(&view, &mut self.random)
    }

    /// Returns the new requests for block 0 at `age_ms` after its seal.
    fn poll_requests(&mut self, age_ms: u64) -> Vec<(Source, ContentSet)> {
        let requests = self
            .poll_all_requests(age_ms)
            .into_iter()
            .map(|request| match request {
                OutgoingRequest::Signal(Recipient::Peer(slot), signal) => {
                    (signal.block, Source::Neighbor(slot), signal.requested)
                }
                OutgoingRequest::Signal(Recipient::SplitterOn(id), signal) => {
                    (signal.block, Source::Connection(id), signal.requested)
                }
                OutgoingRequest::Signal(_, signal) => {
                    (signal.block, Source::Splitter, signal.requested)
                }
                OutgoingRequest::Fetch(fetch) => (
                    fetch.block,
                    Source::Cache,
                    fetch
                        .chunks
                        .map_or(ContentSet::ALL, |range| range.map(Some).collect()),
                ),
            });
        (requests.filter(|(id, _, contents)| *id == get_block_id(0) && !contents.is_empty()))
            .map(|(_, source, contents)| (source, contents))
            .collect()
    }
}

#[test]
fn member_of_the_mesh_requests_exactly_its_deficit_once_after_the_bursts() {
    for missing_count in 0..=DATA_COUNT {
        let mut harness = Harness::new(DeliveryMode::Mesh, 20, missing_count);
        assert_eq!(harness.poll_requests(240), []);
        let requests = harness.poll_requests(260);
        assert!(requests.iter().all(|(source, _)| source.is_neighbor()));
        assert_eq!(
            requests
                .iter()
                .map(|(_, contents)| contents.len())
                .sum::<usize>(),
            missing_count
        );
        assert_eq!(harness.poll_requests(280), []);
    }
}

#[test]
fn stripe_is_requested_from_its_announcer_and_from_nobody_before() {
    let mut harness = Harness::new(DeliveryMode::Stripes, 20, DATA_COUNT);
    assert_eq!(harness.poll_requests(100), []);
    let signal = BlockSignal::create_announcement(
        get_block_id(0),
        ContentSet::from_range(6..12) | ContentSet::MANIFEST,
    );
    harness
        .availability
        .handle_signal(get_time(SEALED_AT_MS + 100), Slot(3), &signal);
    assert_eq!(
        harness.poll_requests(110),
        [(
            Source::Neighbor(Slot(3)),
            signal.held - ContentSet::MANIFEST
        )]
    );
}

#[test]
fn silent_neighbor_is_asked_once_the_splitter_last_and_nobody_after_the_deadline() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, 2);
    let (mut neighbors, mut splitter_ages_ms) = (Vec::new(), Vec::new());
    for age_ms in (0..3_000).step_by(20) {
        for (source, _) in harness.poll_requests(age_ms) {
            assert!(
                age_ms <= 1_970 && !neighbors.contains(&source),
                "{source:?} at {age_ms} ms"
            );
            match source {
                Source::Splitter => splitter_ages_ms.push(age_ms),
                _ => neighbors.push(source),
            }
        }
    }
    assert!(
        neighbors.len() >= 3 && (1_000..1_500).contains(&splitter_ages_ms[0]),
        "{splitter_ages_ms:?}"
    );
}

#[test]
fn only_a_refusal_from_the_requested_source_causes_an_early_retry() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, 2);
    let (source, refused) = harness.poll_requests(260)[0];
    let signal = BlockSignal {
        refused,
        ..BlockSignal::create_announcement(get_block_id(0), ContentSet::EMPTY)
    };
    for (sender, expected_count) in [(Source::Splitter, 0), (source, 1)] {
        let view = harness.fixture.create_view(SEALED_AT_MS + 280);
        harness
            .scheduler
            .handle_refusal(view, &harness.fixture.blocks, sender, &signal);
        let retries = harness.poll_requests(280);
        assert_eq!(retries.len(), expected_count);
        assert!(retries.iter().all(|(other, _)| *other != source));
    }
    assert_eq!(harness.scheduler.failed_request_count(), 1);
}

#[test]
fn reply_matches_once_and_only_from_the_requested_source() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, 1);
    let (source, content) = harness.poll_requests(260)[0];
    let results = [Source::Splitter, source, source].map(|sender| {
        harness.scheduler.record_content(
            get_time(SEALED_AT_MS + 300),
            Some(sender),
            get_block_id(0),
            content,
        )
    });
    assert_eq!(results, [false, true, false]);
}

#[test]
fn viewer_without_udp_takes_only_the_missing_range_from_its_cache_or_else_from_a_connection() {
    for (has_cache, expected) in [
        (true, Source::Cache),
        (false, Source::Connection(ConnectionId(5))),
    ] {
        let mut harness = Harness::new(DeliveryMode::Mesh, 0, 3);
        harness.scheduler = RequestScheduler::new(Time::ZERO, true, has_cache);
        (harness.path.is_tunneled, harness.connections) = (true, vec![ConnectionId(5)]);
        assert_eq!(
            harness.poll_requests(0),
            [(expected, (9..12).map(Some).collect())]
        );
    }
}

#[test]
fn backlog_is_requested_oldest_first_and_within_one_window() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, DATA_COUNT);
    for sequence in 1..8 {
        harness.fixture.store_block(
            &create_block(sequence, SEALED_AT_MS + u64::from(sequence) * 170),
            0,
        );
    }
    let mut counts = [0; 10];
    for request in harness.poll_all_requests(1_500) {
        if let OutgoingRequest::Signal(_, signal) = request {
            counts[signal.block.sequence() as usize] += signal.requested.chunk_count();
        }
    }
    assert!(
        counts[0] >= DATA_COUNT && counts.iter().sum::<usize>() <= 2 * DATA_COUNT,
        "{counts:?}"
    );
}

#[test]
fn queue_on_the_downlink_extends_the_timeout() {
    for (queue_delay_ms, expected_count) in [(0, 1), (300, 0)] {
        let mut harness = Harness::new(DeliveryMode::Mesh, 20, 2);
        harness.poll_requests(260);
        let now = get_time(SEALED_AT_MS + 400);
        harness
            .scheduler
            .record_queue_delay(now, millis(queue_delay_ms), &harness.fixture.blocks);
        assert_eq!(harness.poll_requests(600).len(), expected_count);
    }
}

#[test]
fn graded_delays_postpone_requests_only_up_to_the_maximum_burst_delay() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, 2);
    harness.path.max_burst_delay = millis(400);
    (250..1_500).for_each(|delay_ms| {
        harness
            .scheduler
            .record_burst_delay(Time::ZERO, millis(delay_ms))
    });
    assert_eq!(
        [380, 400].map(|age_ms| harness.poll_requests(age_ms).len()),
        [0, 1]
    );
}

#[test]
fn failed_neighbor_is_avoided_until_its_slot_is_reused() {
    let count_selections = |is_reused: bool| {
        let is_selected = |seed: &u64| {
            let mut harness = Harness::new(DeliveryMode::Mesh, 2, 1);
            harness.random = create_random(*seed);
            let source = Source::Neighbor(Slot(0));
            let record = harness.scheduler.sources.record_mut(source);
            record.record_request(get_time(SEALED_AT_MS + 200), None, 1);
            (0..2).for_each(|_| record.record_outcome(0.0));
            if is_reused {
                harness.scheduler.remove_neighbor(Slot(0));
            }
            (harness.poll_requests(260).iter()).any(|(other, _)| *other == source)
        };
        (0..200).filter(is_selected).count()
    };
    let counts = [false, true].map(count_selections);
    assert!(counts[0] < 20 && counts[1] > 70, "{counts:?}");
}

#[test]
fn redundant_request_never_goes_to_the_source_of_the_first() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, 2);
    let requests = harness.poll_requests(1_300);
    let splitter_requests = requests
        .iter()
        .filter(|(source, _)| *source == Source::Splitter);
    assert_eq!(
        splitter_requests
            .map(|(_, contents)| contents.len())
            .sum::<usize>(),
        2
    );
    assert!(requests.iter().any(|(source, _)| source.is_neighbor()));
}

#[test]
fn open_request_occupies_the_window_of_a_narrow_downlink_until_it_expires() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 20, DATA_COUNT);
    // Two samples of a queue prove the downlink narrow. Both have expired at the first poll.
    for age_ms in [400, 300] {
        let (now, blocks) = (get_time(SEALED_AT_MS - age_ms), &harness.fixture.blocks);
        (harness.scheduler).record_queue_delay(now, millis(100), blocks);
    }
    assert!(!harness.poll_requests(260).is_empty());
    let sealed = create_block(1, SEALED_AT_MS + 170);
    harness.fixture.store_block(&sealed, 0);
    // A prompt reply takes 170 ms, and the timeout is 228 ms.
    let chunk_counts = (harness.poll_all_requests(440).into_iter()).map(|request| match request {
        OutgoingRequest::Signal(_, signal) => signal.requested.chunk_count(),
        OutgoingRequest::Fetch(_) => 0,
    });
    assert!(chunk_counts.sum::<usize>() < DATA_COUNT);
}

#[test]
fn unanswered_fetches_of_a_failed_splitter_do_not_delay_those_of_its_successor() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 0, 0);
    harness.scheduler = RequestScheduler::new(Time::ZERO, true, true);
    harness.path.is_tunneled = true;
    let fetch_count = (0..1_500)
        .step_by(20)
        .flat_map(|age_ms| harness.poll_all_requests(age_ms))
        .count();
    assert_eq!(fetch_count, 6);
    let block = create_boundary(2).first_block;
    (harness.fixture.blocks).expect_block(block, get_time(SEALED_AT_MS + 1_400), millis(170));
    let expected = OutgoingRequest::Fetch(BlockFetch::for_whole_block(block));
    assert!(harness.poll_all_requests(1_500).contains(&expected));
}

#[test]
fn viewer_without_udp_asks_the_splitter_for_a_block_that_the_cache_delays() {
    let mut harness = Harness::new(DeliveryMode::Mesh, 0, DATA_COUNT);
    harness.scheduler = RequestScheduler::new(Time::ZERO, true, true);
    harness.path.is_tunneled = true;
    let request_age_ms = (0..2_000).step_by(20).find(|age_ms| {
        // The cache supplies the other blocks in time.
        (harness.scheduler.sources.record_mut(Source::Cache)).record_outcome(1.0);
        let count = (harness.scheduler).count_media_connections(get_time(SEALED_AT_MS + age_ms));
        harness.connections = Vec::from_iter((0..count as u64).map(ConnectionId));
        (harness.poll_requests(*age_ms).iter())
            .any(|(source, _)| matches!(source, Source::Connection(_)))
    });
    assert!(
        request_age_ms.is_some_and(|age_ms| age_ms < 1_500),
        "{request_age_ms:?}"
    );
}

#[test]
fn suppliers_that_fail_a_probe_are_reported_once_few_are_reliable() {
    for (failed_count, failure_count, expected_count) in [(4, 3, 0), (10, 2, 0), (10, 3, 10)] {
        let mut harness = Harness::new(DeliveryMode::Stripes, 12, 0);
        for slot in (0..failed_count).map(Slot) {
            let record = harness.scheduler.sources.record_mut(Source::Neighbor(slot));
            (0..failure_count).for_each(|_| record.record_outcome(0.0));
        }
        let counts = [0, 1_000, 2_100].map(|age_ms| {
            let view = harness.fixture.create_view(SEALED_AT_MS + age_ms);
            harness.scheduler.poll_failed_suppliers(view).len()
        });
        assert_eq!(counts, [expected_count, 0, expected_count]);
    }
}

#[test]
fn viewer_on_a_long_path_asks_twice_and_without_announcements_while_a_reply_is_in_time() {
    let mut harness = Harness::new(DeliveryMode::Stripes, 20, DATA_COUNT);
    harness.path.round_trip = millis(800);
    let requests = harness.poll_requests(100);
    let chunk_counts = requests.iter().map(|(_, contents)| contents.chunk_count());
    assert_eq!(chunk_counts.sum::<usize>(), 2 * DATA_COUNT);
}

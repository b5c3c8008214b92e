//! A searching viewer against modelled gateways, in virtual time.

use proofcast_proto::ConnectionId;

use super::*;

const TICK_MS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    RefusesConnection,
    DropsPackets,
    ReachesOnlyStandby,
    IsUnknownToSplitters,
    Works,
}
use Behavior::*;

fn get_time(time_ms: u64) -> Time {
    Time::ZERO + millis(time_ms)
}

fn create_connect_event() -> ViewerEvent {
    ViewerEvent::Connect {
        connection: ConnectionId(1),
        address: ([192, 0, 2, 1], 1).into(),
    }
}

/// Returns when the viewer is admitted. A gateway that works has `round_trip_ms`, and the others are near.
fn run_search(
    gateway_count: usize,
    round_trip_ms: u64,
    get_behavior: impl Fn(usize, u64) -> Behavior,
) -> u64 {
    let mut selector = GatewaySelector::new(gateway_count, 0);
    let (mut attempts, mut current) = (Vec::new(), None);
    for time_ms in (0..100_000).step_by(TICK_MS as usize) {
        let now = get_time(time_ms);
        if let Some(index) = selector.poll_attempt(now) {
            let behavior = get_behavior(index, time_ms);
            let duration_ms = match behavior {
                DropsPackets => 8_000,
                Works => 3 * round_trip_ms,
                _ => TICK_MS,
            };
            attempts.push((time_ms + duration_ms, index, behavior));
        }
        for (_, index, behavior) in attempts.extract_if(.., |(due_ms, ..)| *due_ms <= time_ms) {
            if matches!(behavior, RefusesConnection | DropsPackets) {
                selector.handle_attempt_failed(index);
            } else if selector.handle_attempt_opened(now, index) {
                current = Some((time_ms, behavior));
            }
        }
        let Some((opened_ms, behavior)) = current else {
            continue;
        };
        selector.handle_event(now, &create_connect_event(), None);
        selector.poll_probe(now);
        selector.record_transmit(now);
        let age_ms = time_ms - opened_ms;
        if behavior != Works {
            selector.record_reply(now, true);
            let refusal = match behavior {
                IsUnknownToSplitters => Refusal::UnknownGateway,
                _ => Refusal::NotActive,
            };
            selector.handle_event(now, &ViewerEvent::Refused(refusal), None);
        } else if age_ms >= u64::from(JOIN_ROUND_TRIP_COUNT) * round_trip_ms {
            return time_ms;
        } else if age_ms > 0 && age_ms % round_trip_ms == 0 {
            selector.record_reply(now, true);
        }
    }
    u64::MAX
}

#[test]
fn working_gateway_is_found_among_any_faulty_ones() {
    let faults = [
        (RefusesConnection, 2 * TICK_MS),
        (DropsPackets, 260),
        (ReachesOnlyStandby, 3_100),
        (IsUnknownToSplitters, 3_100),
    ];
    for round_trip_ms in [20, 200, 700] {
        for (combination, working_index) in (0..256 * 4).map(|case| (case / 4, case % 4)) {
            let get_entry = |index: usize| match index == working_index {
                true => (Works, 9 * round_trip_ms),
                false => faults[(combination >> (2 * index)) % 4],
            };
            let entries = Vec::from_iter((0..4).map(get_entry));
            let round_ms: u64 = entries.iter().map(|(_, cost_ms)| cost_ms).sum();
            // A distant gateway can lose one race against a near one that has not failed yet.
            let round_count = if round_trip_ms == 20 { 1 } else { 2 };
            let elapsed_ms = run_search(4, round_trip_ms, |index, _| entries[index].0);
            assert!(
                elapsed_ms <= round_count * round_ms,
                "{elapsed_ms} ms for {entries:?}"
            );
        }
    }
}

#[test]
fn returning_gateway_is_found_within_a_second_after_any_outage() {
    for (working_index, outage_ms) in (0..10).cycle().zip((0..60_000).step_by(770)) {
        let admitted_ms = run_search(10, 20, |index, time_ms| {
            match index == working_index && time_ms >= outage_ms {
                true => Works,
                false => RefusesConnection,
            }
        });
        assert!(admitted_ms - outage_ms <= 1_300, "{outage_ms} ms outage");
    }
}

#[test]
fn only_an_active_splitter_keeps_the_tab_on_its_gateway() {
    // The refusal that answers each join, the silence of the session's splitter, and the time of the move.
    for (refusal, silence, expected_ms) in [
        (Refusal::NoMatch, None, None),
        (Refusal::Overloaded, Some(millis(1_200)), None),
        (Refusal::NotActive, None, Some(13_000)),
        (Refusal::AtCapacity, Some(millis(1_200)), Some(11_800)),
    ] {
        let mut selector = GatewaySelector::new(2, 0);
        let index = selector.poll_attempt(Time::ZERO).unwrap();
        assert_eq!(selector.find_common_failure(), None);
        assert!(selector.handle_attempt_opened(Time::ZERO, index));
        selector.record_service();
        let moved_ms = (10_000..30_000).step_by(100).find(|time_ms| {
            let now = get_time(*time_ms);
            for event in [create_connect_event(), ViewerEvent::Refused(refusal)] {
                selector.handle_event(now, &event, silence);
            }
            selector.poll_attempt(now).is_some()
        });
        assert_eq!(moved_ms, expected_ms, "{refusal:?}");
        assert_eq!(selector.find_common_failure(), None);
    }
}

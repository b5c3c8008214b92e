use std::collections::BTreeMap;

use super::*;
use crate::tick::TICK_INTERVAL;

const IDLE_LOAD: JoinLoad = JoinLoad {
    member_count: 0,
    absent_count: 0,
    is_active: true,
    vacancy_count: 200_000,
    shard_lag: Duration::ZERO,
    spare_load: SpareLoad::UNLIMITED,
};

/// Returns a request from the prefix with `prefix_number`.
fn create_request(prefix_number: u32, session: Option<SessionId>) -> HandshakeRequest {
    HandshakeRequest {
        address: Some(std::net::Ipv4Addr::from_bits(0x0a00_0001 + (prefix_number << 8)).into()),
        session,
        queue_delay: Duration::ZERO,
    }
}

/// Every session is a member's.
fn request_handshake(
    gate: &mut HandshakeGate,
    now: Time,
    request: HandshakeRequest,
) -> HandshakeDecision {
    let owner = (request.session).map(|session| {
        proofcast_proto::PublicKey(std::array::from_fn(|index| {
            session.0.to_le_bytes()[index % 8]
        }))
    });
    gate.request_handshake(now, request, owner)
}

fn list_ticks(seconds: std::ops::Range<u32>) -> impl Iterator<Item = Time> {
    (seconds.start * 100..seconds.end * 100).map(|tick| Time::ZERO + TICK_INTERVAL * tick)
}

#[test]
fn kickoff_into_an_idle_splitter_is_not_refused() {
    let mut gate = HandshakeGate::new(Time::ZERO, 10_000_000);
    for (tick, now) in (0..).zip(list_ticks(0..3)) {
        let load = JoinLoad {
            member_count: tick as usize * 100,
            spare_load: SpareLoad {
                packets_per_second: 1_000.0,
                ..SpareLoad::UNLIMITED
            },
            ..IDLE_LOAD
        };
        gate.handle_tick(now, load);
        for index in 0..100 {
            let request = create_request(tick * 100 + index, None);
            assert_eq!(request_handshake(&mut gate, now, request), Ok(None));
        }
    }
}

#[test]
fn flood_stays_within_the_uplink_share_and_starves_no_other_prefix() {
    let (mut gate, mut granted_count) = (HandshakeGate::new(Time::ZERO, 25_000), 0);
    for (tick, now) in (0..).zip(list_ticks(0..10)) {
        gate.handle_tick(now, IDLE_LOAD);
        granted_count += (0..50)
            .filter(|index| {
                (request_handshake(&mut gate, now, create_request(index % 3, None))).is_ok()
            })
            .count();
        if tick % 5 == 0 {
            let request = create_request(100 + tick, None);
            assert_eq!(request_handshake(&mut gate, now, request), Ok(None));
        }
    }
    assert!((3_500..4_300).contains(&granted_count), "{granted_count}");
    assert!(gate.waiting_count < 10.0, "{}", gate.waiting_count);
}

#[test]
fn members_pass_a_wave_of_newcomers_but_cannot_flood_with_their_priority() {
    let mut gate = HandshakeGate::new(Time::ZERO, 10_000_000);
    let load = JoinLoad {
        spare_load: SpareLoad {
            state: LoadState::Congested,
            packets_per_second: 100.0,
            ..SpareLoad::UNLIMITED
        },
        ..IDLE_LOAD
    };
    let (mut newcomer_count, mut flooder_count) = (0, 0);
    for (tick, now) in (0..).zip(list_ticks(0..5)) {
        gate.handle_tick(now, load);
        let mut count_grants =
            |request| usize::from(request_handshake(&mut gate, now, request).is_ok());
        newcomer_count += count_grants(create_request(tick, None));
        flooder_count += count_grants(create_request(9_000, Some(SessionId(u64::MAX))));
        for index in 0..10 {
            let session = SessionId((tick * 10 + index).into());
            assert_eq!(count_grants(create_request(tick, Some(session))), 1);
        }
    }
    assert!((20..30).contains(&newcomer_count), "{newcomer_count}");
    assert!((16..30).contains(&flooder_count), "{flooder_count}");
}

/// Models threads that serve 2,000 handshakes a second, and newcomers that retry as they are told.
#[test]
fn three_times_the_capacity_is_served_near_that_capacity_with_a_short_queue() {
    const SERVICE_TIME: Duration = Duration::from_micros(500);
    let mut gate = HandshakeGate::new(Time::ZERO, 10_000_000);
    let mut retries = BTreeMap::<Time, Vec<u32>>::new();
    let (mut idle_at, mut granted_count, mut refused_count) = (Time::ZERO, 0, 0);
    let (mut last_grant_at, mut max_delay) = (Time::ZERO, Duration::ZERO);
    for (tick, now) in (0..).zip(list_ticks(0..60)) {
        let load = JoinLoad {
            member_count: granted_count,
            ..IDLE_LOAD
        };
        gate.handle_tick(now, load);
        let mut numbers = Vec::from_iter((tick * 60..tick * 60 + 60).filter(|_| tick < 1_000));
        while let Some(entry) = retries.first_entry().filter(|entry| *entry.key() <= now) {
            numbers.extend(entry.remove());
        }
        for number in numbers {
            let request = HandshakeRequest {
                queue_delay: idle_at - now,
                ..create_request(number, None)
            };
            if let Err(delay) = request_handshake(&mut gate, now, request) {
                let jitter = 1.0 + f64::from(number % 100) / 200.0;
                let retry_at = now + delay.max(millis(100)).mul_f64(jitter);
                retries.entry(retry_at).or_default().push(number);
                refused_count += 1;
            } else {
                (idle_at, last_grant_at) = (idle_at.max(now) + SERVICE_TIME, now);
                granted_count += 1;
                max_delay = max_delay.max(idle_at - now);
            }
        }
    }
    assert_eq!(granted_count, 60_000);
    assert!(
        last_grant_at < Time::ZERO + millis(40_000),
        "{last_grant_at:?}"
    );
    assert!(max_delay < MAX_MEMBER_DELAY, "{max_delay:?}");
    assert!(refused_count < 3 * granted_count, "{refused_count}");
}

#[test]
fn brief_queue_gives_short_retry_times_unless_the_group_is_full() {
    for (vacancy_count, expected_ms) in [(1_000, 1_000..1_100), (0, 10_000..30_000)] {
        let mut gate = HandshakeGate::new(Time::ZERO, 10_000_000);
        let now = Time::ZERO + KICKOFF_DURATION;
        for (state, packets_per_second) in
            [(LoadState::Normal, 400.0), (LoadState::Congested, 40.0)]
        {
            let spare_load = SpareLoad {
                state,
                packets_per_second,
                ..SpareLoad::UNLIMITED
            };
            gate.handle_tick(
                now,
                JoinLoad {
                    member_count: 50,
                    vacancy_count,
                    spare_load,
                    ..IDLE_LOAD
                },
            );
        }
        let waits = (0..500).filter_map(|number| {
            request_handshake(&mut gate, now, create_request(number, None)).err()
        });
        let max_wait_ms = waits.max().unwrap().as_millis();
        assert!(expected_ms.contains(&max_wait_ms), "{max_wait_ms}");
    }
}

#[test]
fn probes_of_a_wave_are_refused_and_spoofed_ones_lock_nobody_out() {
    let load = JoinLoad {
        member_count: 100,
        spare_load: SpareLoad {
            packets_per_second: Cost::JOIN.packet_count * 50.0,
            state: LoadState::Congested,
            ..SpareLoad::UNLIMITED
        },
        ..IDLE_LOAD
    };
    for is_spoofed in [false, true] {
        let mut gate = HandshakeGate::new(Time::ZERO, 10_000_000);
        let (mut invited_count, mut granted_count) = (0, 0);
        for (tick, now) in (0..).zip(list_ticks(0..10)) {
            gate.handle_tick(now, load);
            for index in 0..10 {
                let request = create_request(tick * 10 + index, None);
                let is_invited = gate
                    .answer_probe(now, request.address.unwrap(), true)
                    .is_none();
                // Among spoofed probes, one in a hundred is an honest viewer's.
                if is_invited && (!is_spoofed || (tick % 10, index) == (0, 9)) {
                    invited_count += 1;
                    granted_count += u32::from(request_handshake(&mut gate, now, request).is_ok());
                }
            }
        }
        let expected = if is_spoofed { 90..=100 } else { 100..=600 };
        assert!(expected.contains(&granted_count), "{granted_count}");
        assert!(invited_count <= granted_count * 11 / 10, "{invited_count}");
    }
}

#[test]
fn full_group_invites_two_newcomers_a_second_and_any_that_has_a_slot() {
    let mut gate = HandshakeGate::new(Time::ZERO, 10_000_000);
    let mut invited_counts = [0; 2];
    for (tick, now) in (0..).zip(list_ticks(0..10)) {
        gate.handle_tick(now, IDLE_LOAD);
        for has_slot in [false, true] {
            let address = create_request(tick, None).address.unwrap();
            let is_invited = gate.answer_probe(now, address, has_slot).is_none();
            invited_counts[usize::from(has_slot)] += u32::from(is_invited);
        }
    }
    assert!((15..=28).contains(&invited_counts[0]), "{invited_counts:?}");
    assert_eq!(invited_counts[1], 1_000);
}

#[test]
fn lag_stops_the_growth_of_a_large_group_but_not_its_churn() {
    for (absent_count, lag_ms, expected) in
        [(1_000, 150, 600..700), (0, 150, 1..4), (1_000, 400, 1..4)]
    {
        let (mut gate, mut granted_count) = (HandshakeGate::new(Time::ZERO, 10_000_000), 0);
        for (tick, now) in (0..).zip(list_ticks(0..6)) {
            let is_lagging = tick >= 100;
            let load = JoinLoad {
                member_count: 200_000 + usize::from(tick >= 200) * 500,
                absent_count: absent_count * usize::from(tick >= 200),
                shard_lag: millis(lag_ms) * u32::from(is_lagging),
                ..IDLE_LOAD
            };
            gate.handle_tick(now, load);
            for index in 0..10 {
                let decision =
                    request_handshake(&mut gate, now, create_request(tick * 10 + index, None));
                granted_count += usize::from(tick >= 500 && decision.is_ok());
            }
        }
        assert!(expected.contains(&granted_count), "{granted_count}");
    }
}

use super::*;
use crate::test_support::create_random;

#[test]
fn blocked_udp_causes_one_join_over_the_other_address_family() {
    let addresses = ["[2001:db8::1]:1", "192.0.2.1:1"].map(|text| text.parse().unwrap());
    let mut connector = Connector::new(Time::ZERO, addresses.to_vec());
    for (id, expected) in (1..).map(ConnectionId).zip(addresses) {
        connector.handle_timeout(Time::ZERO, &mut create_random(1));
        assert!(connector.handle_opened(Time::ZERO, id));
        assert_eq!(connector.complete_join(id), Some(expected));
        connector.handle_udp_blocked(Time::ZERO);
    }
    assert!(!connector.is_searching());
}

#[test]
fn join_that_timed_out_or_lost_its_connection_may_still_replace_the_session() {
    type Action = fn(&mut Connector);
    let cases: [(Action, bool); 3] = [
        (|_| {}, true),
        (
            |connector| connector.handle_closed(Time::ZERO, ConnectionId(1)),
            true,
        ),
        (
            |connector| connector.abandon_join(Time::ZERO, ConnectionId(1), &[]),
            false,
        ),
    ];
    for (end_first_join, expected) in cases {
        let mut connector = Connector::new(Time::ZERO, vec![([192, 0, 2, 1], 1).into()]);
        connector.handle_timeout(Time::ZERO, &mut create_random(1));
        assert!(connector.handle_opened(Time::ZERO, ConnectionId(1)));
        end_first_join(&mut connector);
        let now = Time::ZERO + JOIN_TIMEOUT + MIN_RETRY_DELAY;
        for time in [now - MIN_RETRY_DELAY, now] {
            connector.handle_timeout(time, &mut create_random(1));
        }
        assert!(connector.handle_opened(now, ConnectionId(2)));
        assert!(connector.complete_join(ConnectionId(2)).is_some());
        assert_eq!(connector.may_replace_itself(now + JOIN_TIMEOUT), expected);
        assert!(!connector.may_replace_itself(now + MAX_JOIN_LIFETIME));
    }
}

/// Returns the time and the address index of each attempt of 60 s, while address 0 refuses every
/// handshake and address 1 redirects to it.
fn list_refused_attempts(retry_after: Duration) -> Vec<(Duration, usize)> {
    let addresses = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
    let mut connector = Connector::new(Time::ZERO, addresses.to_vec());
    let (mut random, mut attempts) = (create_random(1), Vec::new());
    for now in (0..6_000).map(|tick| Time::ZERO + millis(tick * 10)) {
        connector.handle_timeout(now, &mut random);
        while let Some(event) = connector.poll_event() {
            let ViewerEvent::Connect {
                connection,
                address,
            } = event
            else {
                continue;
            };
            attempts.push((now - Time::ZERO, usize::from(address == addresses[1])));
            if address == addresses[0] {
                connector.handle_closed(now, connection);
                connector.handle_refusal(now, address, retry_after, &mut random);
            } else {
                connector.handle_opened(now, connection);
                connector.abandon_join(now, connection, &addresses[..1]);
            }
        }
    }
    attempts
}

#[test]
fn refusal_is_honoured_with_jitter_within_a_bound_and_hides_no_other_address() {
    for (retry_after, expected_delay) in [
        (millis(3_000), millis(3_000)),
        (Duration::MAX, MAX_REFUSAL_DELAY),
    ] {
        let attempts = list_refused_attempts(retry_after);
        let list_times = |index| {
            let attempts = attempts.iter().filter(move |attempt| attempt.1 == index);
            Vec::from_iter(attempts.map(|attempt| attempt.0))
        };
        let (refused_times, other_times) = (list_times(0), list_times(1));
        let delays = std::collections::BTreeSet::from_iter(
            refused_times.windows(2).map(|pair| pair[1] - pair[0]),
        );
        assert!(delays.len() > 1, "{attempts:?}");
        let range = expected_delay..=expected_delay * 3 / 2 + millis(300);
        assert!(
            delays.iter().all(|delay| range.contains(delay)),
            "{attempts:?}"
        );
        assert!(other_times[0] <= MAX_RETRY_DELAY, "{attempts:?}");
        assert!(other_times.len() <= refused_times.len(), "{attempts:?}");
    }
}

#[test]
fn urgent_search_keeps_its_retry_delay_when_connections_fail_at_once() {
    let mut connector = Connector::new(Time::ZERO, Vec::new());
    connector.close_all();
    connector.start_search(Time::ZERO, vec![([192, 0, 2, 1], 1).into()], false);
    connector.mark_search_urgent();
    for now in [Time::ZERO, Time::ZERO + MIN_RETRY_DELAY] {
        connector.handle_timeout(now, &mut create_random(1));
        let Some(ViewerEvent::Connect { connection, .. }) = connector.poll_event() else {
            panic!("no connection attempt at {now:?}");
        };
        connector.handle_closed(now, connection);
        connector.handle_timeout(now, &mut create_random(1));
        assert_eq!(connector.poll_event(), None);
    }
}

#[test]
fn probe_precedes_the_first_connection_until_its_verdict_or_its_timeout() {
    let [probed, other]: [SocketAddr; 2] = [1, 2].map(|port| ([192, 0, 2, 1], port).into());
    for (verdict, expected) in [
        (Some(ProbeVerdict::Connect), Some((40, probed))),
        (Some(ProbeVerdict::Redirect(vec![other])), Some((40, other))),
        (None, Some((150, probed))),
        (Some(ProbeVerdict::Retry { after_ms: 1_000 }), None),
    ] {
        let mut connector = Connector::new(Time::ZERO, vec![probed]).with_probes(true);
        let random = &mut create_random(1);
        assert_eq!(connector.handle_timeout(Time::ZERO, random), [probed]);
        let connect = (10..=500).step_by(10).find_map(|time_ms| {
            let now = Time::ZERO + millis(time_ms);
            assert!(!connector.handle_verdict(now, other, &ProbeVerdict::Connect, random));
            if let Some(verdict) = verdict.as_ref().filter(|_| time_ms == 40) {
                assert!(connector.handle_verdict(now, probed, verdict, random));
            }
            connector.handle_timeout(now, random);
            match connector.poll_event()? {
                ViewerEvent::Connect { address, .. } => Some((time_ms, address)),
                _ => None,
            }
        });
        assert_eq!(connect, expected);
    }
}

#[test]
fn first_reply_to_parallel_probes_redirects_even_after_their_timeout() {
    let link = Vec::from_iter((1..=8).map(|port| SocketAddr::from(([192, 0, 2, 1], port))));
    let redirect = ProbeVerdict::Redirect(vec![link[7]]);
    for (reply_ms, expected) in [(40, vec![link[7]]), (200, vec![link[0], link[7]])] {
        let mut connector = Connector::new(Time::ZERO, link.clone()).with_probes(true);
        let (random, now) = (&mut create_random(1), Time::ZERO + millis(reply_ms));
        assert_eq!(connector.handle_timeout(Time::ZERO, random), link[..3]);
        connector.handle_timeout(now, random);
        assert!(connector.handle_verdict(now, link[2], &redirect, random));
        assert!(!connector.handle_verdict(now, link[0], &ProbeVerdict::Connect, random));
        connector.handle_timeout(now, random);
        let events = std::iter::from_fn(|| connector.poll_event());
        let addresses = events.filter_map(|event| match event {
            ViewerEvent::Connect { address, .. } => Some(address),
            _ => None,
        });
        assert_eq!(Vec::from_iter(addresses), expected);
        assert_eq!(connector.search.unwrap().attempts.len(), 1);
    }
}

#[test]
fn probe_redirect_to_the_source_of_a_join_redirect_starts_a_connection() {
    let [edge, core]: [SocketAddr; 2] = [1, 2].map(|port| ([192, 0, 2, 1], port).into());
    let mut connector = Connector::new(Time::ZERO, vec![edge]).with_probes(true);
    let random = &mut create_random(1);
    // After a refusal, a probe precedes every attempt.
    connector.handle_refusal(Time::ZERO, edge, Duration::ZERO, random);
    let now = Time::ZERO + MAX_RETRY_DELAY;
    assert_eq!(connector.handle_timeout(now, random), [edge]);
    assert!(connector.handle_verdict(now, edge, &ProbeVerdict::Connect, random));
    assert!(connector.handle_opened(now, ConnectionId(1)));
    connector.abandon_join(now, ConnectionId(1), &[core]);
    assert_eq!(connector.find_latest_attempt(), None);

    assert_eq!(connector.handle_timeout(now, random), [core]);
    assert!(connector.handle_verdict(now, core, &ProbeVerdict::Redirect(vec![edge]), random));
    assert_eq!(connector.find_latest_attempt(), Some(core));
}

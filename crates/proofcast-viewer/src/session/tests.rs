use proofcast_proto::cache::{LiveDocument, VerifiedLiveDocument};
use proofcast_proto::wire::*;
use proofcast_proto::*;

use super::*;
use crate::test_support::*;

const CONNECTION: ConnectionId = ConnectionId(1);

fn drain_events(session: &mut SplitterSession) -> Vec<SessionEvent> {
    std::iter::from_fn(|| session.poll_event()).collect()
}

fn send_control(
    session: &mut SplitterSession,
    connection: ConnectionId,
    message: SplitterMessage,
) -> Vec<SessionEvent> {
    let bytes = encode_message(&message);
    session.handle_control_message(Time::ZERO, connection, &bytes);
    drain_events(session)
}

fn send_signal(session: &mut SplitterSession, time_ms: u64, signal: Signal) -> DatagramOutcome {
    let (now, source) = (get_time(time_ms), Some(get_address(902)));
    session.handle_signal(now, source, signal, &mut create_random(1))
}

fn send_notice(
    session: &mut SplitterSession,
    time_ms: u64,
    stream: &mut ControlStream,
    notice: Notice,
) -> DatagramOutcome {
    let (now, urgency) = (
        get_time(time_ms),
        Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT),
    );
    stream.push_message(now, &encode_message(&notice), urgency);
    send_signal(
        session,
        time_ms,
        Signal::Segment(stream.poll_segment(now).unwrap()),
    )
}

/// Returns the splitter's end.
fn open_stream(session: &mut SplitterSession) -> ControlStream {
    let (id, needs_roster_state) = (ControlStreamId([9; 6]), false);
    send_control(
        session,
        CONNECTION,
        SplitterMessage::OpenStream {
            id,
            needs_roster_state,
        },
    );
    create_stream(id)
}

fn create_stream(id: ControlStreamId) -> ControlStream {
    ControlStream::new(id, ControlKey::to_viewer(&[1; 32]))
}

fn open_connection(session: &mut SplitterSession, connection: ConnectionId) {
    session.advance_search(Time::ZERO, &mut create_random(1));
    session.handle_opened(Time::ZERO, connection, ResumeState::default());
    drain_events(session);
}

fn create_welcome(epoch: u32) -> SplitterMessage {
    SplitterMessage::Welcome(Box::new(Welcome {
        match_number: MatchNumber(1),
        session: SessionId(1),
        session_key: [1; 32],
        route: Route(0),
        generation: create_takeover(epoch).certificate,
        epoch: create_epoch_start(epoch),
        standbys: Vec::new(),
        delivery: DeliveryParameters::default(),
        start_block: BlockId::new(Epoch(epoch), 0),
        start_block_sealed_at: Time::ZERO,
        seal_time: None,
        startup_header: Signed::sign(Default::default(), get_stream(), &create_key(EPOCH_KEY)),
        is_continuation: false,
        region: None,
        next_block: BlockId::new(Epoch(epoch), 1),
    }))
}

fn create_joining_session() -> SplitterSession {
    let mut session = SplitterSession::new(Time::ZERO, &create_config());
    open_connection(&mut session, CONNECTION);
    session
}

fn create_admitted_session() -> SplitterSession {
    let mut session = create_joining_session();
    let events = send_control(&mut session, CONNECTION, create_welcome(1));
    assert!(events.contains(&SessionEvent::Admitted) && !session.is_searching());
    session
}

fn poll_pings(session: &mut SplitterSession, time_ms: u64) -> Vec<(Recipient, Ping)> {
    session.handle_tick(get_time(time_ms), PingReport::default());
    (drain_events(session).into_iter())
        .filter_map(|event| match event {
            SessionEvent::Signal((recipient, Signal::Ping(ping))) => Some((recipient, ping)),
            _ => None,
        })
        .collect()
}

fn create_pong(ping: Ping, cookie_byte: u8) -> Signal {
    Signal::Pong(Pong {
        rendition: Default::default(),
        ping_id: ping.id,
        cookie: [cookie_byte; 8],
        received_at: Time::ZERO,
        sealer_time: Time::ZERO,
        generation: Some(Generation(1)),
        next_block: Some(get_block_id(1)),
        max_burst_delay_ms: 500,
        slot_count: 0,
        relay_count: 0,
        ping_interval_ms: 800,
        is_sampled: false,
        is_stream_unknown: false,
        mode: Default::default(),
        is_fallback_refused: false,
        is_stream_slow: false,
        hold_time_ms: 0,
        queue_delay_ms: 0,
        acknowledged_report: None,
        group: Default::default(),
        has_stream_started: true,

        is_padded: false,
    })
}

#[test]
fn only_a_permanent_refusal_stops_the_session() {
    for (refusal, expected_state) in [
        (Refusal::AtCapacity, ViewerState::Connecting),
        (Refusal::Banned, ViewerState::Stopped),
    ] {
        let mut session = create_joining_session();
        let events = send_control(&mut session, CONNECTION, refusal.into());
        let expected = [
            ViewerEvent::Disconnect {
                connection: CONNECTION,
            },
            ViewerEvent::Refused(refusal),
        ];
        assert_eq!(events, expected.map(SessionEvent::Driver));
        assert_eq!(session.get_state(Time::ZERO, false), expected_state);
        assert_eq!(session.is_searching(), !refusal.is_permanent());
    }
}

#[test]
fn takeover_needs_a_certificate_and_a_silent_or_consenting_splitter() {
    let mut uncertified = create_takeover(2);
    uncertified.certificate.generation = Generation(3);
    let create_handover = |number| Takeover {
        replaces: Some(Generation(number)),
        ..create_takeover(2)
    };
    for (takeover, time_ms, expected) in [
        (create_takeover(2), 299, false),
        (create_takeover(2), 300, true),
        (uncertified, 300, false),
        (create_handover(1), 0, true),
        (create_handover(7), 0, false),
    ] {
        let (mut session, mut stream) = (
            create_admitted_session(),
            create_stream(ControlStreamId([2; 6])),
        );
        send_notice(
            &mut session,
            time_ms,
            &mut stream,
            Notice::Takeover(takeover.into()),
        );
        let has_moved = session.paths().unwrap().active_address() == get_address(902);
        assert_eq!(has_moved, expected, "time_ms={time_ms}");
    }
}

#[test]
fn replayed_takeover_opens_no_stream_again() {
    let mut session = create_admitted_session();
    let results = [(2, 1_000), (3, 2_000), (2, 3_000)].map(|(number, time_ms)| {
        let mut stream = create_stream(ControlStreamId([number as u8; 6]));
        send_notice(
            &mut session,
            time_ms,
            &mut stream,
            Notice::Takeover(create_takeover(number).into()),
        )
    });
    assert_eq!(
        results.map(|outcome| outcome == DatagramOutcome::Accepted),
        [true, true, false]
    );
}

#[test]
fn welcome_of_an_earlier_epoch_is_answered_with_the_later_one() {
    let (mut session, mut random) = (create_admitted_session(), create_random(1));
    let mut stream = create_stream(ControlStreamId([2; 6]));
    for notice in [
        Notice::Takeover(create_takeover(2).into()),
        Notice::EpochStart(create_epoch_start(2).into()),
    ] {
        send_notice(&mut session, 300, &mut stream, notice);
    }
    drain_events(&mut session);
    assert_eq!(session.paths().unwrap().active_address(), get_address(902));
    session.reconnect_control(Time::ZERO);
    let connection = ConnectionId(2);
    open_connection(&mut session, connection);
    let events = send_control(&mut session, connection, create_welcome(1));
    // The only reaction is the notice of the later epoch, and the connection closes at the join's timeout.
    let [
        SessionEvent::Driver(ViewerEvent::SendControl {
            connection: id,
            message,
        }),
    ] = &events[..]
    else {
        panic!("unexpected events: {events:?}");
    };
    let Ok(ViewerMessage::Tunnel(datagram)) = decode_message(message) else {
        panic!("the message is no tunneled datagram");
    };
    let notice = Signal::Superseded(Box::new(create_epoch_start(2).certificate));
    assert_eq!(
        (
            *id,
            Datagram::parse(get_stream(), &datagram).unwrap().message
        ),
        (connection, Message::Signal(notice))
    );
    session.advance_search(Time::ZERO + millis(3_000), &mut random);
    let expected = SessionEvent::Driver(ViewerEvent::Disconnect { connection });
    assert!(drain_events(&mut session).contains(&expected));
    assert_eq!(session.paths().unwrap().active_address(), get_address(902));
    assert_eq!(session.epochs().current().unwrap().number(), Epoch(2));
}

#[test]
fn start_of_an_epoch_before_the_welcome_causes_no_join() {
    let mut session = create_joining_session();
    send_control(&mut session, CONNECTION, create_welcome(2));
    let mut stream = open_stream(&mut session);
    for number in [1, 2] {
        send_notice(
            &mut session,
            0,
            &mut stream,
            Notice::EpochStart(create_epoch_start(number).into()),
        );
        assert_eq!(drain_events(&mut session), []);
        assert!(!session.is_searching());
    }
}

#[test]
fn roster_changes_are_delivered_once_in_order() {
    let mut session = create_admitted_session();
    let (mut stream, updates) = (open_stream(&mut session), [1, 2].map(create_snapshot));
    let segments = updates.clone().map(|update| {
        stream.push_message(
            Time::ZERO,
            &encode_message(&Notice::Roster(update)),
            Urgency::Routine,
        );
        stream.poll_segment(Time::ZERO).unwrap()
    });
    let events = [1, 0, 0, 1].map(|index| {
        send_signal(&mut session, 0, Signal::Segment(segments[index].clone()));
        drain_events(&mut session)
    });
    assert_eq!(
        events,
        [
            vec![],
            updates.map(SessionEvent::Roster).into(),
            vec![],
            vec![]
        ]
    );
    let (_, ping) = poll_pings(&mut session, 0)[0];
    assert_eq!(
        ping.acknowledgement.map(|ack| ack.stream_id),
        Some(stream.id())
    );
}

#[test]
fn connection_closes_once_the_address_is_proven_and_the_stream_is_known() {
    let mut session = create_admitted_session();
    let states = [(0, false), (20, true), (220, false)].map(|(time_ms, is_stream_unknown)| {
        let (_, ping) = poll_pings(&mut session, time_ms)[0];
        let Signal::Pong(pong) = create_pong(ping, 1) else {
            unreachable!()
        };
        send_signal(
            &mut session,
            time_ms + 10,
            Signal::Pong(Pong {
                is_stream_unknown,
                ..pong
            }),
        );
        session.control_connection().is_some()
    });
    assert_eq!(states, [true, true, false]);
    assert!(!session.is_searching());
}

#[test]
fn removal_counts_only_with_the_id_of_the_current_stream() {
    let mut session = create_admitted_session();
    let stream = open_stream(&mut session);
    let states = [ControlStreamId([0; 6]), stream.id()].map(|stream_id| {
        send_signal(
            &mut session,
            0,
            Signal::Removed {
                stream_id,
                refusal: Some(Refusal::Banned),
            },
        );
        session.is_stopped()
    });
    assert_eq!(states, [false, true]);
}

#[test]
fn session_tunnels_after_the_udp_timeout_until_a_pong_arrives_by_udp() {
    let mut session = create_admitted_session();
    poll_pings(&mut session, 0);
    let (_, udp_ping) = poll_pings(&mut session, 680)[0];
    assert!(!session.paths().unwrap().is_tunneled());
    assert_eq!(poll_pings(&mut session, 700)[0].0, Recipient::Splitter);
    assert!(session.paths().unwrap().is_tunneled());
    send_signal(&mut session, 720, create_pong(udp_ping, 1));
    assert!(!session.paths().unwrap().is_tunneled());
}

#[test]
fn problem_follows_the_last_pong() {
    let (mut session, mut status) = (create_admitted_session(), crate::ViewerStatus::default());
    for (time_ms, is_fallback_refused, expected) in
        [(0, true, "no uplink"), (20, false, "no media")]
    {
        let Signal::Pong(mut pong) = create_pong(poll_pings(&mut session, time_ms)[0].1, 1) else {
            unreachable!()
        };
        pong.is_fallback_refused = is_fallback_refused;
        send_signal(&mut session, time_ms + 10, Signal::Pong(pong));
        (status.state, status.service) = (ViewerState::Waiting, session.service());
        let problem = status.describe_problem(None, Some(Refusal::FallbackExhausted));
        assert!(problem.unwrap().contains(expected), "{expected}");
    }
}

#[test]
fn address_change_skips_the_retry_delay_of_a_search() {
    let (mut session, mut random) = (create_joining_session(), create_random(1));
    session.handle_closed(Time::ZERO, CONNECTION);
    session.advance_search(Time::ZERO, &mut random);
    assert_eq!(drain_events(&mut session), []);
    session.handle_address_change();
    session.advance_search(Time::ZERO, &mut random);
    assert!(matches!(
        drain_events(&mut session)[..],
        [SessionEvent::Driver(ViewerEvent::Connect { .. })]
    ));
}

#[test]
fn changed_cookie_reports_a_new_address_unless_the_pong_is_replayed() {
    let mut session = create_admitted_session();
    let (_, ping) = poll_pings(&mut session, 0)[0];
    send_signal(&mut session, 10, create_pong(ping, 1));
    let outcome = send_signal(&mut session, 10, create_pong(ping, 2));
    assert_eq!(outcome, DatagramOutcome::Ignored);
    let (_, ping) = poll_pings(&mut session, 20)[0];
    assert_eq!(ping.cookie, [1; 8]);
    send_signal(&mut session, 30, create_pong(ping, 2));
    assert!(drain_events(&mut session).contains(&SessionEvent::AddressChanged));
    // The session is not bound to an address, so it needs no new join.
    assert!(!session.is_searching());
}

#[test]
fn silent_splitter_starts_a_search_that_a_pong_cancels() {
    let mut session = create_admitted_session();
    let (_, ping) = poll_pings(&mut session, 0)[0];
    send_signal(&mut session, 10, create_pong(ping, 1));
    poll_pings(&mut session, 100);
    let (_, ping) = poll_pings(&mut session, 1_280)[0];
    assert!(!session.is_searching());
    poll_pings(&mut session, 1_300);
    assert!(session.is_searching());
    send_signal(&mut session, 1_310, create_pong(ping, 1));
    poll_pings(&mut session, 1_320);
    assert!(!session.is_searching());
}

#[test]
fn expulsions_are_acknowledged_at_a_limited_rate() {
    let mut session = create_admitted_session();
    let (mut stream, peer_ids) = (open_stream(&mut session), vec![create_entry(0).peer_id]);
    let event_counts = [0, 49, 50].map(|time_ms| {
        send_notice(
            &mut session,
            time_ms,
            &mut stream,
            Notice::Expel(peer_ids.clone()),
        );
        assert_eq!(
            drain_events(&mut session),
            [SessionEvent::Expelled(peer_ids.clone())]
        );
        session.send_segments(get_time(time_ms));
        drain_events(&mut session).len()
    });
    assert_eq!(event_counts, [1, 0, 1]);
}

/// Returns whether `session` follows a live document of `epoch` in `lineage`.
fn send_live_document(
    session: &mut SplitterSession,
    time_ms: u64,
    epoch: u32,
    lineage: u32,
) -> bool {
    let (now, block) = (get_time(time_ms), BlockId::new(Epoch(epoch), 0));
    let EpochCertificate { splitter, key, .. } = create_epoch_start(epoch).certificate;
    let signer = create_key(SPLITTER_KEY);
    let document = LiveDocument {
        history: Default::default(),
        certificate: EpochCertificate::issue(
            get_stream(),
            &signer,
            splitter,
            Epoch(epoch),
            Epoch(lineage),
            key,
        ),
        match_number: MatchNumber(1),
        issued_at_unix_s: 0,
        issued_at: now,
        delivery: DeliveryParameters::default(),
        first_block: block,
        first_position: 0,
        start_block: block,
        start_block_sealed_at: now,
        startup_header: Default::default(),
        next_block: block,
        end_position: None,

        match_times: Default::default(),
    };
    let body = document.sign(get_stream(), &create_key(EPOCH_KEY));
    let live = VerifiedLiveDocument::verify(&body, session.epochs().revocations(), 0).unwrap();
    session.handle_live_document(now, 0, &live, true)
}

#[test]
fn member_with_a_silent_splitter_follows_its_cache_and_then_the_takeover() {
    let mut session = create_admitted_session();
    let (_, ping) = poll_pings(&mut session, 0)[0];
    assert!(!send_live_document(&mut session, 1_100, 2, 1));
    assert!(send_live_document(&mut session, 1_200, 2, 1));
    send_signal(&mut session, 1_300, create_pong(ping, 1));
    poll_pings(&mut session, 1_300);
    assert!(session.is_searching() && session.needs_live_document(get_time(1_300)));

    let mut stream = create_stream(ControlStreamId([2; 6]));
    for notice in [
        Notice::Takeover(create_takeover(2).into()),
        Notice::EpochStart(create_epoch_start(2).into()),
    ] {
        send_notice(&mut session, 1_400, &mut stream, notice);
    }
    assert_eq!(session.paths().unwrap().active_address(), get_address(902));
    assert!(!session.is_searching() && !session.needs_live_document(get_time(1_400)));
    assert_eq!(session.follower.get_cached_match(), None);
}

#[test]
fn member_takes_another_lineage_from_its_cache_only_if_its_own_stays_silent() {
    let mut session = create_admitted_session();
    poll_pings(&mut session, 0);
    let results =
        [60_000, 62_900, 63_000].map(|time_ms| send_live_document(&mut session, time_ms, 7, 7));
    assert_eq!(results, [false, false, true]);
    assert!(session.is_searching());
}

/// The splitter key of these tests is certified, and its holder has the session key.
mod hostile_splitter {

    use super::*;

    fn sign_end(number: u32, signer: u8) -> Signed<MatchEnd> {
        let end = MatchEnd {
            number: MatchNumber(number),
            position: Some(0),
        };
        Signed::sign(end, get_stream(), &create_key(signer))
    }

    fn has_match_ended(session: &SplitterSession) -> bool {
        session.played_match.has_ended() || session.is_stopped()
    }

    fn send_altered_welcome(
        session: &mut SplitterSession,
        connection: ConnectionId,
        alter_welcome: impl FnOnce(&mut Welcome),
    ) -> bool {
        let SplitterMessage::Welcome(mut welcome) = create_welcome(1) else {
            unreachable!()
        };
        alter_welcome(&mut welcome);
        send_control(session, connection, SplitterMessage::Welcome(welcome))
            .contains(&SessionEvent::Admitted)
    }

    /// Returns a member of match 2, and the connection on which it joins again.
    fn create_rejoining_session() -> (SplitterSession, ConnectionId) {
        let (mut session, connection) = (create_joining_session(), ConnectionId(2));
        assert!(send_altered_welcome(&mut session, CONNECTION, |welcome| {
            welcome.match_number = MatchNumber(2)
        }));
        session.reconnect_control(Time::ZERO);
        open_connection(&mut session, connection);
        (session, connection)
    }

    #[test]
    fn welcome_needs_the_sealers_signatures_and_a_catalog_with_its_epoch() {
        let alterations: [fn(&mut Welcome); 5] = [
            |welcome| {
                welcome.startup_header =
                    Signed::sign(Default::default(), get_stream(), &create_key(SPLITTER_KEY))
            },
            |welcome| {
                welcome.epoch = EpochStart::sign(
                    Time::ZERO,
                    &create_epoch(1),
                    &create_key(SPLITTER_KEY),
                    get_block_id(0),
                    0,
                )
            },
            |welcome| {
                let mut description = welcome.epoch.description.unverified_value().clone();
                description.catalog.renditions = Default::default();
                welcome.epoch.description =
                    Signed::sign(description, get_stream(), &create_key(EPOCH_KEY));
            },
            |welcome| welcome.generation.generation = Generation(2),
            |welcome| welcome.generation.splitter = create_splitter_certificate(VIEWER_KEY),
        ];
        for (index, alter_welcome) in alterations.into_iter().enumerate() {
            assert!(
                !send_altered_welcome(&mut create_joining_session(), CONNECTION, alter_welcome),
                "{index}"
            );
        }
    }

    #[test]
    fn epoch_starts_only_with_the_sealers_description() {
        let mut session = create_admitted_session();
        let mut stream = open_stream(&mut session);
        for (signer, expected) in [(SPLITTER_KEY, Epoch(1)), (EPOCH_KEY, Epoch(2))] {
            let start = EpochStart::sign(
                Time::ZERO,
                &create_epoch(2),
                &create_key(signer),
                BlockId::new(Epoch(2), 0),
                0,
            );
            send_notice(
                &mut session,
                0,
                &mut stream,
                Notice::EpochStart(start.into()),
            );
            assert_eq!(session.epochs().current().unwrap().number(), expected);
        }
    }

    #[test]
    fn notice_ends_a_match_only_with_the_sealers_signature_for_that_match() {
        for (number, signer, expected) in [
            (2, SPLITTER_KEY, false),
            (1, EPOCH_KEY, false),
            (2, EPOCH_KEY, true),
        ] {
            let (mut session, _) = create_rejoining_session();
            let mut stream = open_stream(&mut session);
            let (end, times) = (sign_end(number, signer).into(), MatchTimes::default());
            send_notice(
                &mut session,
                0,
                &mut stream,
                Notice::MatchEnd { end, times },
            );
            let removal = Signal::Removed {
                stream_id: stream.id(),
                refusal: Some(Refusal::MatchEnded),
            };
            send_signal(&mut session, 0, removal);
            assert_eq!(
                has_match_ended(&session),
                expected,
                "match {number}, signer {signer}"
            );
        }
    }

    #[test]
    fn answer_to_a_join_ends_a_match_only_with_the_sealers_signature_for_that_match() {
        for (number, signer, expected) in [
            (2, SPLITTER_KEY, false),
            (1, EPOCH_KEY, false),
            (3, EPOCH_KEY, true),
        ] {
            let (mut session, connection) = create_rejoining_session();
            let end = CertifiedMatchEnd {
                certificate: create_epoch(5).certificate().clone(),
                end: sign_end(number, signer),
            };
            send_control(
                &mut session,
                connection,
                SplitterMessage::MatchEnd(end.into()),
            );
            send_control(&mut session, connection, Refusal::MatchEnded.into());
            assert_eq!(
                has_match_ended(&session),
                expected,
                "match {number}, signer {signer}"
            );
        }
        let (mut session, connection) = create_rejoining_session();
        assert!(!send_altered_welcome(&mut session, connection, |welcome| {
            welcome.match_number = MatchNumber(3)
        }));
        assert!(!has_match_ended(&session));
    }
}

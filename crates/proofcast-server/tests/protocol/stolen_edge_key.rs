//! The thief of an edge's key has its members' session keys, and a link to each core node. It sends each kind of
//! message in its worst form. `turns` has the forged turns, and `proofcast_cluster::records` the records.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_splitter::{
    Command, ConnectionEvent, DurableRecord, ServerEvent, SplitterEvent, StoreEvent,
};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{
    ControlEvent, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol, ViewerState,
};

use crate::network::*;

const GROUPS: [(&str, usize, bool); 3] =
    [("main", 2, true), ("edge", 1, false), ("other", 1, false)];
const THIEF: usize = 2;
const CONNECTION: ConnectionId = ConnectionId(1);
const UNIX_TIME_S: u64 = 1_800_000_000;
const FORGED_MEDIA: [u8; CHUNK_SIZE] = [0x47; CHUNK_SIZE];

#[test]
fn viewer_declines_a_recorded_welcome_of_an_edge_and_takes_a_core_node_at_any_clock() {
    let mut network = start_site();
    for (index, age_s, expected) in [(THIEF, 60, true), (THIEF, 64, false), (0, 86_400, true)] {
        let welcome = request_welcome(&mut network, index);
        let stated_s = welcome
            .seal_time
            .as_ref()
            .unwrap()
            .unverified_value()
            .unix_s;
        assert!(stated_s >= UNIX_TIME_S);
        let key = network.splitter_keys[index];
        assert_eq!(
            accepts_welcome(&network, &welcome, key, stated_s + age_s),
            expected
        );
    }
}

#[test]
fn thief_cannot_make_a_recorded_welcome_recent_or_put_its_own_content_in_one() {
    let mut network = start_site();
    let recorded = request_welcome(&mut network, THIEF);
    let core_generation = request_welcome(&mut network, 0).generation;
    network.run_for(1_000);
    let unix_s = UNIX_TIME_S + 3_600;
    set_wall_clock(&mut network, unix_s);
    network.run_for(1_000);
    let current = request_welcome(&mut network, THIEF);
    let (key, stream) = (&network.splitter_configs[THIEF].key, network.stream);
    assert!(accepts_welcome(
        &network,
        &current,
        key.public_key(),
        unix_s
    ));
    let block = recorded.start_block;
    let own_time = Some(Signed::sign(SealTime { block, unix_s }, stream, key));
    for welcome in [
        recorded.clone(),
        Welcome {
            seal_time: None,
            ..recorded.clone()
        },
        Welcome {
            seal_time: own_time.clone(),
            ..recorded.clone()
        },
        Welcome {
            seal_time: current.seal_time.clone(),
            ..recorded.clone()
        },
        Welcome {
            generation: core_generation,
            ..recorded.clone()
        },
        Welcome {
            startup_header: Signed::sign(Default::default(), stream, key),
            ..current.clone()
        },
        Welcome {
            epoch: create_own_start(&network),
            startup_header: Signed::sign(Default::default(), stream, key),
            seal_time: own_time,
            ..current.clone()
        },
    ] {
        assert!(
            !accepts_welcome(&network, &welcome, key.public_key(), unix_s),
            "{welcome:?}"
        );
    }
}

#[test]
fn no_message_to_a_member_gets_a_byte_played_a_match_ended_or_a_viewer_banned() {
    let message_count = list_viewer_messages(&start_team()).len();
    for index in 0..message_count {
        let mut network = start_team();
        let message = list_viewer_messages(&network).remove(index);
        match &message {
            ThiefMessage::Notice(notice) => send_notice(&mut network, notice),
            ThiefMessage::Datagram(message) => _ = network.send_as_splitter(0, message),
            ThiefMessage::Answer(messages) => {
                // The member loses its session, and joins again.
                network.drops_connection_attempts = true;
                let connection = force_rejoin(&mut network);
                let (now, viewer) = (network.now, &mut network.viewers[0].viewer);
                viewer.handle_control(now, connection, ControlEvent::Opened);
                for bytes in messages.iter().map(encode_message) {
                    viewer.handle_control(now, connection, ControlEvent::Message(&bytes));
                }
            }
        }
        send_own_block(&mut network);
        network.run_for(2_500);
        for node in &network.viewers {
            let status = node.viewer.get_status();
            assert_ne!(status.state, ViewerState::Ended, "{message:?}");
            assert!(
                node.events.iter().all(|event| match event {
                    ViewerEvent::Play { bytes, .. } =>
                        bytes.chunks(CHUNK_SIZE).all(|chunk| chunk != FORGED_MEDIA),
                    event => !matches!(event, ViewerEvent::KeyRevoked(_)),
                }),
                "{message:?}"
            );
        }
        assert_eq!(list_stored_records(&network), [], "{message:?}");
    }
}

#[test]
fn no_message_of_a_core_node_has_its_effect_when_an_edge_repeats_it() {
    // The same root key, other media, and a history with a ban and an ended match.
    let mut recorded = start_team();
    let number = recorded.list_blocks()[1].0.get_chunk_number(0);
    let forgery = recorded.create_burst(1, ContentKind::Chunk, number, b"forged");
    recorded.send_to_viewer(1, 0, &forgery);
    let state = proofcast_splitter::MatchState::default().into_ended();
    let event = StoreEvent::RecordStored(DurableRecord::Match(state));
    recorded.run_for(500);
    recorded.splitters[0].handle_store(recorded.now, event);
    recorded.run_for(500);
    assert_ne!(list_stored_records(&recorded), []);
    let envelopes = Vec::from_iter(recorded.splitter_events.iter().filter_map(
        |event| match event {
            SplitterEvent::SendServer { message, .. } => Some(message),
            _ => None,
        },
    ));
    let channels = BTreeSet::from_iter(envelopes.iter().map(|envelope| envelope[0]));
    assert_eq!(channels.len(), 5);

    // The submitted proof is valid, so it is left out.
    let mut network = start_site_with(2);
    network.configure_viewer = |index, config| {
        config.splitters.truncate(2);
        config.ticket = Some(index.to_string());
    };
    let epoch = network.splitters[0].get_status(network.now).epoch;
    for envelope in envelopes
        .into_iter()
        .filter(|envelope| !is_submission(envelope))
    {
        for index in 0..2 {
            let event = ServerEvent::Message {
                key: network.splitter_keys[THIEF],
                bytes: envelope,
            };
            let node_index = network.find_node_index(index, THIEF).unwrap();
            network.splitters[index].handle_server(network.now, node_index, event);
        }
    }
    network.add_viewers(TEAM_SIZE);
    network.run_for(4_000);
    assert_eq!(list_stored_records(&network), []);
    assert_eq!(network.splitters[0].get_status(network.now).epoch, epoch);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn seal_of_an_edge_bans_no_account_when_a_viewer_reports_it() {
    let mut network = start_team();
    let (forger, victim) = (create_identity(100).public_key(), AccountId::from_name("0"));
    let seal = AccountSealKey::new(&network.splitter_configs[3].key).seal_account(forger, victim);
    let epoch = network.viewers[0].viewer.epoch().unwrap();
    let proof = crate::streams::create_proof(epoch, 100).to_bytes().into();
    send_member_report(&mut network, MemberMessage::Report(proof, Some(seal)));
    network.run_for(1_000);
    let accounts =
        BTreeSet::from_iter(
            list_stored_records(&network)
                .into_iter()
                .map(|record| match record {
                    DurableRecord::Ban(ban) => (ban.key.peer_id, ban.key.account),
                    record => panic!("{record:?}"),
                }),
        );
    assert_eq!(accounts, [(forger, None)].into());
    network.assert_playback(0);
}

#[test]
fn honest_edge_has_the_account_of_a_forger_banned() {
    let mut network = start_team();
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    let forgery = network.create_burst(1, ContentKind::Chunk, number, b"forged");
    network.send_to_viewer(1, 0, &forgery);
    network.run_for(500);
    let records = list_stored_records(&network);
    assert!(records.len() >= 3);
    for record in records {
        let expected = (
            create_identity(1).public_key(),
            Some(AccountId::from_name("1")),
        );
        assert!(
            matches!(record, DurableRecord::Ban(ban) if (ban.key.peer_id, ban.key.account) == expected)
        );
    }
}

#[derive(Debug)]
enum ThiefMessage {
    Notice(Notice),
    Datagram(Message),
    /// To a join.
    Answer(Vec<SplitterMessage>),
}

/// Leaves out the messages that the viewer only passes on, and those that follow a welcome.
fn list_viewer_messages(network: &Network) -> Vec<ThiefMessage> {
    let (config, stream) = (&network.splitter_configs[THIEF], network.stream);
    let (key, own_start) = (&config.key, create_own_start(network));
    let end = MatchEnd {
        number: MatchNumber(1),
        position: Some(0),
    };
    let end = Signed::sign(end, stream, key);
    let genuine_certificate = network.viewers[0]
        .viewer
        .epoch()
        .unwrap()
        .certificate()
        .clone();
    let times = MatchTimes {
        unconfirmed_at_unix_ms: Some(1),
        running_match: Some((MatchNumber(9), 2)),
    };
    let (revocation, history) = (
        Revocation::issue(key, network.splitter_keys[0]),
        StreamHistory::default().sign(stream, key),
    );
    let (victim, addresses) = (
        create_identity(1).public_key(),
        vec![get_splitter_address(3)],
    );
    let notices = [
        Notice::EpochStart(own_start.clone().into()),
        Notice::NextEpoch(own_start.certificate.clone().into()),
        Notice::Route(Route::from_team_index(5)),
        Notice::Expel(vec![victim]),
        Notice::Roster(RosterUpdate {
            is_snapshot: true,
            ..RosterUpdate::default()
        }),
        Notice::BanConfirmed(victim),
        Notice::PendingBan {
            accused: victim,
            proof: vec![1; 700].into(),
        },
        Notice::Standbys(addresses.clone()),
        Notice::OtherGroups(vec![addresses.clone()]),
        Notice::Move,
        Notice::Redirect(addresses.clone()),
        Notice::MatchEnd {
            end: end.clone().into(),
            times,
        },
        Notice::Revocation(revocation),
        Notice::StreamHistory(history.clone()),
    ];
    let refusal = SplitterMessage::Refusal(Refusal::MatchEnded);
    let mut answers = vec![
        vec![SplitterMessage::Refusal(Refusal::NoMatch)],
        vec![refusal.clone()],
        vec![SplitterMessage::Redirect(addresses)],
        vec![SplitterMessage::Revocation(revocation)],
        vec![SplitterMessage::StreamHistory(history)],
        vec![
            SplitterMessage::MatchStatus {
                last_ended_match: Some(MatchNumber(9)),
                times,
            },
            refusal.clone(),
        ],
    ];
    for certificate in [own_start.certificate.clone(), genuine_certificate] {
        let end = end.clone();
        let end = SplitterMessage::MatchEnd(CertifiedMatchEnd { certificate, end }.into());
        answers.push(vec![end, refusal.clone()]);
    }
    let signals = [
        Signal::Revocation(revocation.into()),
        Signal::Superseded(own_start.certificate.into()),
        Signal::Offer,
    ];
    (notices.into_iter().map(ThiefMessage::Notice))
        .chain(answers.into_iter().map(ThiefMessage::Answer))
        .chain(signals.map(|signal| ThiefMessage::Datagram(Message::Signal(signal))))
        .collect()
}

fn start_site() -> Network {
    start_site_with(1)
}

/// Each ticket is its account's name. `seed` selects the processes' keys and the media.
fn start_site_with(seed: u64) -> Network {
    let mut network = Network::create_configured_site(seed, &GROUPS, |config| {
        config.ticket_verifier = Some(Arc::new(|name, _| Ok(AccountId::from_name(name))));
    });
    set_wall_clock(&mut network, UNIX_TIME_S);
    network.run_for(1_000);
    network
}

/// Returns a site whose viewers are all members of the thief.
fn start_team() -> Network {
    let mut network = start_site();
    for index in [0, 3] {
        network.splitters[index].handle_command(network.now, Command::SetDraining(true));
    }
    network.run_for(300);
    network.configure_viewer = |index, config| {
        config.splitters = vec![get_splitter_address(THIEF)];
        config.ticket = Some(index.to_string());
    };
    network.add_viewers(TEAM_SIZE);
    network.run_for(2_500);
    assert_eq!(
        network.splitters[THIEF]
            .get_status(network.now)
            .viewer_count,
        TEAM_SIZE
    );
    network
}

fn set_wall_clock(network: &mut Network, unix_s: u64) {
    for splitter in &mut network.splitters {
        let unix_ms = unix_s * 1_000;
        splitter.handle_command(network.now, Command::SetWallClock { unix_ms });
    }
}

/// The join names every other process as failed, so that it is not redirected.
fn request_welcome(network: &mut Network, index: usize) -> Welcome {
    let join = Join {
        ticket: Some("0".to_owned()),
        failed_addresses: (0..4)
            .filter(|other| *other != index)
            .map(get_splitter_address)
            .collect(),
        ..Join::default()
    };
    let opened = ConnectionEvent::Opened {
        address: get_viewer_address(0),
        peer_id: create_identity(0).public_key(),
        queue_delay: Duration::ZERO,
    };
    let (splitter, join) = (
        &mut network.splitters[index],
        encode_message(&ViewerMessage::Join(join)),
    );
    let connection = ConnectionId(network.now.as_micros() as u64);
    for event in [
        opened,
        ConnectionEvent::Message(&join),
        ConnectionEvent::Closed,
    ] {
        splitter.handle_connection(network.now, connection, event);
    }
    let welcome = std::iter::from_fn(|| splitter.poll_event()).find_map(|event| match event {
        SplitterEvent::SendControl { message, .. } => match decode_message(&message) {
            Ok(SplitterMessage::Welcome(welcome)) => Some(*welcome),
            _ => None,
        },
        _ => None,
    });
    welcome.expect("the splitter sends a welcome")
}

/// Returns whether a new viewer, whose connection ends at the holder of `key`, follows `welcome`.
fn accepts_welcome(network: &Network, welcome: &Welcome, key: PublicKey, unix_s: u64) -> bool {
    let addresses = vec![get_splitter_address(THIEF)];
    let config = ViewerConfig::new(network.stream, addresses, create_identity(0));
    let mut viewer = Viewer::new(Time::ZERO, config, [1; 32]);
    viewer.set_unix_time(unix_s);
    viewer.handle_timeout(Time::ZERO);
    let message = encode_message(&SplitterMessage::Welcome(welcome.clone().into()));
    for event in [
        ControlEvent::Opened,
        ControlEvent::Authenticated(key),
        ControlEvent::Message(&message),
    ] {
        viewer.handle_control(Time::ZERO, CONNECTION, event);
    }
    std::iter::from_fn(|| viewer.poll_event())
        .any(|event| matches!(event, ViewerEvent::Joined { .. }))
}

/// Returns the start of the last possible epoch, under the thief's key and certificate.
fn create_own_start(network: &Network) -> EpochStart {
    let config = &network.splitter_configs[THIEF];
    let (stream, key, epoch) = (network.stream, &config.key, Epoch(u32::MAX));
    let issue =
        |splitter| EpochCertificate::issue(stream, key, splitter, epoch, epoch, key.public_key());
    // Only an epoch that verifies can be described, and the description does not cover its certifier.
    let splitter = Certificate::issue(
        &SecretKey::from_bytes(&[1; 32]),
        Role::Splitter,
        key.public_key(),
    );
    let verified = issue(splitter).verify(stream).unwrap();
    EpochStart {
        certificate: issue(config.certificate.clone()),
        ..EpochStart::sign(network.now, &verified, key, BlockId::new(epoch, 0), 0)
    }
}

/// Sends viewer 0 a whole block under the thief's key, in the thief's epoch and in the genuine one.
fn send_own_block(network: &mut Network) {
    let (newest_block, manifest) = network.list_blocks().remove(0);
    let genuine = *Manifest::parse(manifest).unwrap().header();
    for block in [BlockId::new(Epoch(u32::MAX), 0), newest_block.get_next()] {
        let (key, header) = (
            &network.splitter_configs[THIEF].key,
            BlockHeader { block, ..genuine },
        );
        let sealed = SealedBlock::seal(
            network.stream,
            key,
            header,
            Bytes::from_static(&FORGED_MEDIA),
            0,
        );
        let manifest = sealed.create_manifest_content(network.stream, 0);
        for (content, signature) in [
            (manifest, None),
            (sealed.chunks[0].clone(), Some(sealed.chunk_signatures[0])),
        ] {
            let slice = Slice::WHOLE_MESH;
            network.send_as_splitter(
                0,
                &Message::Direct {
                    content: content.clone(),
                },
            );
            network.send_as_splitter(
                0,
                &Message::Turn {
                    content,
                    signature,
                    slice,
                },
            );
        }
    }
}

/// Takes viewer 0 over on a new control stream, whose next message is `notice`.
fn send_notice(network: &mut Network, notice: &Notice) {
    let config = &network.splitter_configs[THIEF];
    let (certificate, generation) = (config.certificate.clone(), Generation(u32::MAX));
    let session_key = network.viewers[0].session_key;
    let takeover = Takeover {
        certificate: GenerationCertificate::issue(
            network.stream,
            &config.key,
            certificate,
            generation,
        ),
        replaces: Some(find_generation(network)),
        address: get_splitter_address(THIEF),
        resume_window_ms: u16::MAX,
    };
    let mut stream =
        ControlStream::new(ControlStreamId([9; 6]), ControlKey::to_viewer(&session_key));
    for notice in [&Notice::Takeover(takeover.into()), notice] {
        stream.push_message(network.now, &encode_message(notice), Urgency::Routine);
    }
    let segment = Message::Signal(Signal::Segment(stream.poll_segment(network.now).unwrap()));
    network.active_index = THIEF;
    assert_eq!(
        network.send_as_splitter(0, &segment),
        DatagramOutcome::Accepted
    );
    network.active_index = 0;
}

fn find_generation(network: &Network) -> Generation {
    let generation = network
        .splitter_events
        .iter()
        .find_map(|event| match event {
            SplitterEvent::SendControl { message, .. } => match decode_message(message) {
                Ok(SplitterMessage::Welcome(welcome)) => Some(welcome.generation.generation),
                _ => None,
            },
            _ => None,
        });
    generation.expect("a viewer has joined")
}

/// Silences the splitters towards viewer 0 until it dials one. Returns that connection.
fn force_rejoin(network: &mut Network) -> ConnectionId {
    network.is_dropped = |datagram| datagram.destination == get_viewer_address(0);
    let event_count = network.viewers[0].events.len();
    for _ in 0..1_000 {
        network.run_for(STEP_MS);
        if let Some(connection) =
            network.viewers[0].events[event_count..]
                .iter()
                .find_map(|event| match event {
                    ViewerEvent::Connect { connection, .. } => Some(*connection),
                    _ => None,
                })
        {
            network.is_dropped = |_| false;
            return connection;
        }
    }
    panic!("viewer 0 has not dialed within 5 s")
}

fn send_member_report(network: &mut Network, report: MemberMessage) {
    let (bytes, sent_at) = (encode_message(&report), network.now);
    let middle = bytes.len() / 2;
    for (is_first, bytes) in [
        (true, bytes.slice(..middle)),
        (false, bytes.slice(middle..)),
    ] {
        let half = ReportHalf {
            sent_at,
            is_first,
            bytes,
        };
        network.send_to_splitter(2, THIEF, &Message::Signal(Signal::ReportHalf(half)));
    }
}

fn is_submission(envelope: &[u8]) -> bool {
    use proofcast_cluster::records::{RecordBody, RecordMessage};
    matches!(
        decode_message(&envelope[1..]),
        Ok(RecordMessage {
            body: RecordBody::Submission(..),
            ..
        })
    )
}

/// Returns the bans, revocations and match states that any process has given to its driver.
fn list_stored_records(network: &Network) -> Vec<DurableRecord> {
    use DurableRecord::{Ban, Match, Revocation};
    Vec::from_iter(
        network
            .splitter_events
            .iter()
            .filter_map(|event| match event {
                SplitterEvent::CommitBan(ban) => Some(Ban(ban.clone())),
                SplitterEvent::MergeRecord(record @ (Ban(_) | Match(_) | Revocation(_))) => {
                    Some(record.clone())
                }
                _ => None,
            }),
    )
}

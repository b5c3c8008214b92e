//! Each behavior's effect on the wire, against a scripted splitter and team.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::viewer::ControlEvent;
use proofcast_proto::wire::*;
use proofcast_proto::*;

use super::{Attacker, AttackerConfig, Behavior, Coalition, PeerProfile, PeerRole, SharedCapture};

const VIEWER: u16 = 1;
const VICTIM: u16 = 2;
const MONITOR: u16 = 3;
const COLLUDER: u16 = 4;
const SPLITTER: u16 = 5;
/// A member of another team.
const STRANGER: u16 = 6;
const BLOCK_INTERVAL_MS: u64 = 150;
const BLOCK_COUNT: usize = 4;

/// The attacker has slot 0. Each other node's index is its slot, its port and the seed of its key.
struct Harness {
    attacker: Attacker,
    epoch: VerifiedEpoch,
    links: Vec<Link>,
    blocks: Vec<SealedBlock>,
    outputs: Vec<Output>,
    events: Vec<ViewerEvent>,
}

#[derive(Debug, PartialEq)]
struct Output {
    time_ms: u64,
    recipient: u16,
    spoofed_source: Option<SocketAddr>,
    message: Result<Message, DatagramOutcome>,
}

#[test]
fn signed_forgeries_yield_valid_proofs() {
    for mode in [
        "random_payload",
        "bit_flip",
        "ad_payload",
        "distinct_per_receiver",
        "renumbered",
        "other_stream",
        "next_number",
    ] {
        for channel in ["relay", "unsolicited"] {
            let results = Harness::run(&format!(
                "kind = 'forge', channel = '{channel}', modes = ['{mode}']"
            ))
            .verify_forgeries();
            assert!(
                results.len() >= 3 && results.iter().all(Result::is_ok),
                "{mode}, {channel}: {results:?}"
            );
        }
    }
}

#[test]
fn unsigned_forgeries_pass_the_link_check_and_yield_no_proof() {
    for sender_auth in ["invalid", "noncanonical"] {
        let results = Harness::run(&format!("kind = 'forge', sender_auth = '{sender_auth}'"))
            .verify_forgeries();
        assert_eq!(results.len(), 3 * BLOCK_COUNT);
        assert!(
            results
                .iter()
                .all(|result| *result == Err(ProofError::NotSignedByAccused))
        );
    }
}

#[test]
fn impersonation_uses_the_address_of_a_victim() {
    let harness = Harness::run("kind = 'forge', sender_auth = 'impersonated'");
    let output = harness
        .outputs
        .iter()
        .find(|output| output.recipient == VIEWER && output.message.is_err())
        .unwrap();
    assert_eq!(output.spoofed_source, Some(get_address(VICTIM)));
}

#[test]
fn max_message_count_limits_the_forgeries() {
    assert_eq!(
        Harness::run("kind = 'forge', max_message_count = 2")
            .verify_forgeries()
            .len(),
        2
    );
}

#[test]
fn withholding_follows_its_targets_schedule_and_filter() {
    for (fields, expected_counts) in [
        ("targets = 'all'", [0, 0, 0, 4]),
        ("targets = 'non_monitors'", [0, 0, 4, 4]),
        ("targets = 'victims'", [4, 0, 4, 4]),
        ("start_s = 0.1, end_s = 0.2", [3, 3, 3, 4]),
        ("active_s = 0.1, inactive_s = 0.19", [2, 2, 2, 4]),
        ("chunks = 'keyframes'", [3, 3, 3, 4]),
        ("channel = 'repair'", [4, 4, 4, 4]),
    ] {
        let harness = Harness::run(&format!("kind = 'withhold', {fields}"));
        let counts = [VIEWER, VICTIM, MONITOR, COLLUDER]
            .map(|recipient| harness.list_burst_times(recipient).len());
        assert_eq!(counts, expected_counts, "{fields}");
    }
}

#[test]
fn withholder_leaves_repair_requests_unanswered() {
    let count_replies = |fields| {
        Harness::run(fields).count_messages(|message| {
            matches!(
                message,
                Message::Signal(Signal::Unavailable { .. })
                    | Message::Relay {
                        purpose: Purpose::Repair,
                        ..
                    }
            )
        })
    };
    assert_eq!(
        count_replies("kind = 'withhold', channel = 'relay'"),
        2 * BLOCK_COUNT
    );
    assert_eq!(count_replies("kind = 'withhold'"), 0);
}

#[test]
fn delay_applies_only_to_its_targets() {
    let harness = Harness::run("kind = 'delay', targets = 'victims', delay_ms = 100");
    let expected: Vec<_> = harness
        .list_burst_times(VIEWER)
        .iter()
        .map(|time_ms| time_ms + 100)
        .collect();
    assert_eq!(expected.len(), BLOCK_COUNT);
    assert_eq!(harness.list_burst_times(VICTIM), expected);
}

#[test]
fn accusations_name_a_target_and_fail_at_the_intended_check() {
    for (mode, expected) in [
        ("no_evidence", ProofError::NotSignedByAccused),
        ("genuine_chunk", ProofError::GenuineContent),
        ("tampered_payload", ProofError::NotSignedByAccused),
        ("tampered_number", ProofError::NotSignedByAccused),
        ("mixed_messages", ProofError::InvalidManifest),
    ] {
        let harness = Harness::run(&format!(
            "kind = 'accuse', targets = 'victims', modes = ['{mode}']"
        ));
        let proof = harness.list_reports().pop().unwrap();
        assert_eq!(proof.accused, create_key(VICTIM).public_key());
        assert_eq!(
            proof.verify(harness.epoch.stream()),
            Err(expected),
            "{mode}"
        );
    }
}

#[test]
fn misreport_alters_every_ping_and_rotates_its_modes() {
    let harness = Harness::run(
        "kind = 'misreport', modes = ['inflated_capacity', 'peer_departed', 'direct_feed']",
    );
    let claims: Vec<_> = harness
        .outputs
        .iter()
        .filter_map(|output| match &output.message {
            Ok(Message::Signal(Signal::Ping(ping))) => {
                Some((ping.uplink_kbps > Some(1_000_000), ping.needs_direct_feed))
            }
            _ => None,
        })
        .collect();
    let expected = [(true, false), (false, true)].into_iter().cycle();
    assert!(claims.len() > 2);
    assert_eq!(claims, Vec::from_iter(expected.take(claims.len())));
}

#[test]
fn replay_resends_real_proofs_and_only_other_teams_datagrams() {
    let mut donor = Harness::run("kind = 'accuse'");
    let proof = donor.list_reports().pop().unwrap();
    let mut harness = Harness::join(parse_behavior("kind = 'replay', modes = ['proofs']"));
    harness
        .attacker
        .handle_capture(Time::ZERO, SharedCapture::Proof(proof.to_bytes().into()));
    let reports = harness.run_blocks().list_reports();
    assert!(reports.len() > 1 && reports.iter().all(|report| *report == proof));

    let Some(SharedCapture::Datagram { bytes, .. }) = donor.attacker.poll_capture() else {
        panic!("the donor shared no datagram");
    };
    for (captor_index, expected) in [(STRANGER, true), (COLLUDER, false)] {
        let mut harness = Harness::join(parse_behavior(
            "kind = 'replay', rate_per_s = 100, modes = ['other_team_messages']",
        ));
        let (captor, source) = (create_key(captor_index).public_key(), get_address(STRANGER));
        harness.attacker.handle_capture(
            Time::ZERO,
            SharedCapture::Datagram {
                captor,
                source,
                bytes: bytes.clone(),
            },
        );
        let outputs = harness.run_blocks().outputs;
        assert_eq!(
            outputs
                .iter()
                .any(|output| output.spoofed_source == Some(source)),
            expected
        );
    }
}

#[test]
fn replay_waits_for_min_age() {
    for mode in ["chunks", "peer_control", "other_team_messages"] {
        let harness = Harness::run(&format!(
            "kind = 'replay', rate_per_s = 500, min_age_s = 0.3, modes = ['{mode}']"
        ));
        let first = harness
            .outputs
            .iter()
            .find(|output| output.spoofed_source.is_some())
            .unwrap();
        assert!(first.time_ms >= 300, "{mode}");
    }
    let reports = Harness::run("kind = 'replay', modes = ['proofs']").list_reports();
    assert!(reports.len() > 1 && reports.iter().all(|proof| *proof == reports[0]));
}

#[test]
fn flood_divides_its_rate_among_the_modes() {
    let harness = Harness::run(
        "kind = 'flood', rate_per_s = 1000, modes = ['repair_request', 'idle_connection']",
    );
    let request_count = harness.count_messages(|message| {
        matches!(
            message,
            Message::Signal(Signal::RepairRequest(RepairRequest { count: 64, .. }))
        )
    });
    let connection_count = harness
        .events
        .iter()
        .filter(|event| matches!(event, ViewerEvent::Connect { .. }))
        .count();
    assert!((290..=300).contains(&request_count), "{request_count}");
    assert!(
        (290..=300).contains(&connection_count),
        "{connection_count}"
    );
}

#[test]
fn stop_reading_lasts_from_start_s_to_end_s() {
    let attacker = Harness::run("kind = 'stop_reading', start_s = 1, end_s = 2").attacker;
    assert_eq!(
        [999, 1_000, 2_000].map(|time_ms| attacker.is_reading_control(convert_time(time_ms))),
        [true, false, true]
    );
}

#[test]
fn same_seed_gives_the_same_output() {
    let fields = "kind = 'forge', channel = 'unsolicited', rate_per_s = 100, probability = 0.5";
    assert_eq!(Harness::run(fields).outputs, Harness::run(fields).outputs);
}

#[test]
fn validation_names_the_invalid_field() {
    for (fields, expected) in [
        ("kind = 'delay'", r#""delay" needs delay_ms"#),
        (
            "kind = 'flood', modes = ['bit_flip']",
            r#""bit_flip" is not a mode of "flood""#,
        ),
        (
            "kind = 'forge', probability = nan",
            r#"probability of "forge" is NaN, expected 0 to 1"#,
        ),
    ] {
        assert_eq!(parse_behavior(fields).validate().unwrap_err(), expected);
    }
}

impl Harness {
    /// In each block the attacker gets a turn, a burst from the victim and a repair request.
    fn run(fields: &str) -> Self {
        Self::join(parse_behavior(fields)).run_blocks()
    }

    fn run_blocks(mut self) -> Self {
        for time_ms in (0..BLOCK_INTERVAL_MS * BLOCK_COUNT as u64).step_by(10) {
            match time_ms % BLOCK_INTERVAL_MS {
                0 => self.send_block(convert_time(time_ms)),
                100 => self.send_repair_request(convert_time(time_ms)),
                _ => {}
            }
            self.collect_outputs(time_ms);
        }
        self
    }

    fn join(behavior: Behavior) -> Self {
        let (now, key) = (Time::ZERO, create_key(SPLITTER));
        let stream = StreamId(key.public_key());
        let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
        let certificate =
            EpochCertificate::issue(stream, &key, splitter, Epoch(1), Epoch(1), key.public_key());
        let profiles = [
            (VICTIM, PeerRole::Victim),
            (MONITOR, PeerRole::Monitor),
            (COLLUDER, PeerRole::Attacker),
        ]
        .map(|(index, role)| {
            (
                create_key(index).public_key(),
                PeerProfile {
                    role,
                    ..PeerProfile::default()
                },
            )
        });
        let config = AttackerConfig {
            behaviors: vec![behavior],
            coalition: Coalition::from_iter(profiles).into(),
            stream_started_at: now,
            continues_after_expulsion: true,
        };
        let mut attacker = Attacker::new(
            now,
            ViewerConfig::new(stream, vec![get_address(SPLITTER)], create_key(0)),
            config,
            [0; 32],
        );

        let first_block = BlockId::new(Epoch(1), 0);
        let welcome = Welcome {
            session: SessionId(0),
            session_key: [0; 32],
            epoch: EpochStart {
                certificate: certificate.clone(),
                address: get_address(SPLITTER),
                timeline: Epoch(1),
                first_block,
                first_position: 0,
                sent_at: now,
                reconnect_window_ms: 0,
            },
            standbys: Vec::new(),
            delivery: DeliveryConfig::default(),
            start_block: first_block,
            start_block_sealed_at: now,
            next_block: first_block,
        };
        let entries = (VIEWER..=COLLUDER).map(|index| {
            let entry = RosterEntry {
                peer_id: create_key(index).public_key(),
                nonce: 0,
                revision: 1,
                address: get_address(index),
                needs_small_datagrams: false,
            };
            (Slot(index), Some(entry))
        });
        let roster = RosterUpdate {
            version: 0,
            own_entry: Some((Slot(0), 0)),
            is_snapshot: true,
            entries: entries.collect(),
        };
        attacker.handle_timeout(now);
        attacker.handle_control(now, ConnectionId(1), ControlEvent::Opened);
        for message in [
            SplitterMessage::Welcome(welcome.into()),
            SplitterMessage::Roster(roster),
        ] {
            attacker.handle_control(
                now,
                ConnectionId(1),
                ControlEvent::Message(&encode_message(&message)),
            );
        }
        let links = (0..=COLLUDER).filter_map(|index| {
            Link::between_peers(
                stream,
                &create_key(index),
                0,
                &create_key(0).public_key(),
                0,
            )
        });
        Self {
            attacker,
            epoch: certificate.verify(stream).unwrap(),
            links: links.chain([Link::to_viewer(&[0; 32])]).collect(),
            blocks: Vec::new(),
            outputs: Vec::new(),
            events: Vec::new(),
        }
    }

    fn send_block(&mut self, now: Time) {
        let (stream, sequence) = (self.epoch.stream(), self.blocks.len());
        let mut packet = [sequence as u8; PACKET_SIZE];
        // Only the first block is marked as a keyframe.
        packet[..2].copy_from_slice(&[0x47, if sequence == 0 { 0x21 } else { 0x01 }]);
        let header = BlockHeader {
            block: BlockId::new(Epoch(1), sequence as u32),
            position: 0,
            sealed_at: now,
            age_ms: 0,
        };
        let block = SealedBlock::seal(
            stream,
            &create_key(SPLITTER),
            header,
            packet.repeat(14).into(),
            0,
        );
        for sender in VIEWER..=COLLUDER {
            self.send_message(now, sender, Message::Signal(Signal::Padding));
        }
        for content in [
            block.create_manifest_content(stream, 0),
            block.chunks[1].clone(),
        ] {
            let signature = RelayStatement::new(&content).sign(&self.epoch, &create_key(VICTIM));
            self.send_message(
                now,
                VICTIM,
                Message::Relay {
                    content,
                    signature,
                    purpose: Purpose::Burst,
                },
            );
        }
        let turn = Message::Turn {
            content: block.chunks[0].clone(),
            key_prefix: self.epoch.get_key_prefix(),
            slice: Slice { index: 0, count: 1 },
        };
        self.send_message(now, SPLITTER, turn);
        self.blocks.push(block);
    }

    fn send_message(&mut self, now: Time, sender: u16, message: Message) {
        let origin = if sender == SPLITTER {
            Origin::Splitter
        } else {
            Origin::Peer(Slot(sender))
        };
        let mut bytes = Vec::new();
        self.links[usize::from(sender)].seal(origin, &message, &mut bytes);
        self.attacker
            .handle_datagram(now, get_address(sender), &bytes);
    }

    /// Asks for one chunk that exists and one that does not.
    fn send_repair_request(&mut self, now: Time) {
        let block = self.blocks.last().unwrap().header.block;
        let request = RepairRequest {
            id: 0,
            block,
            chunk_mask: 0b110,
            count: 2,
            includes_manifest: false,
        };
        self.send_message(now, VIEWER, Message::Signal(Signal::RepairRequest(request)));
    }

    fn collect_outputs(&mut self, time_ms: u64) {
        let (now, stream, mut bytes) = (convert_time(time_ms), self.epoch.stream(), Vec::new());
        self.attacker.handle_timeout(now);
        while let Some(destination) = self.attacker.poll_transmit(now, &mut bytes) {
            let link = &mut self.links[usize::from(destination.port())];
            let message = Datagram::parse(stream, &bytes)
                .map_or(Err(DatagramOutcome::Malformed), |datagram| {
                    link.open(stream, datagram)
                });
            self.outputs.push(Output {
                time_ms,
                recipient: destination.port(),
                spoofed_source: self.attacker.spoofed_source(),
                message,
            });
        }
        self.events
            .extend(std::iter::from_fn(|| self.attacker.poll_event()));
    }

    fn count_messages(&self, predicate: impl Fn(&Message) -> bool) -> usize {
        self.outputs
            .iter()
            .filter(|output| output.message.as_ref().is_ok_and(&predicate))
            .count()
    }

    fn list_burst_times(&self, recipient: u16) -> Vec<u64> {
        let outputs = self.outputs.iter().filter(|output| {
            output.recipient == recipient
                && matches!(
                    output.message,
                    Ok(Message::Relay {
                        purpose: Purpose::Burst,
                        ..
                    })
                )
        });
        outputs.map(|output| output.time_ms).collect()
    }

    fn list_reports(&self) -> Vec<Proof> {
        let reports = self.events.iter().filter_map(|event| {
            let ViewerEvent::SendControl { message, .. } = event else {
                return None;
            };
            let ViewerMessage::Report(proof) = decode_message(message).ok()? else {
                return None;
            };
            Proof::from_bytes(&proof).ok()
        });
        reports.collect()
    }

    /// Returns the result of a proof against each sent chunk that differs from the sealed one.
    fn verify_forgeries(&self) -> Vec<Result<Verdict, ProofError>> {
        let results = self.outputs.iter().filter_map(|output| {
            let Ok(Message::Relay {
                content, signature, ..
            }) = &output.message
            else {
                return None;
            };
            let block = self
                .blocks
                .get(content.number().block().sequence() as usize)
                .filter(|block| !block.chunks.contains(content))?;
            let proof = Proof {
                epoch: self.epoch.certificate().clone(),
                accused: create_key(0).public_key(),
                statement: RelayStatement::new(content),
                signature: *signature,
                manifest: block.manifest.clone(),
            };
            Some(proof.verify(self.epoch.stream()))
        });
        results.collect()
    }
}

fn parse_behavior(fields: &str) -> Behavior {
    format!("{{ {fields} }}")
        .parse::<toml::Value>()
        .unwrap()
        .try_into()
        .unwrap()
}

fn create_key(index: u16) -> SecretKey {
    SecretKey::from_bytes(&[index as u8; 32])
}

fn get_address(index: u16) -> SocketAddr {
    ([192, 0, 2, 1], index).into()
}

fn convert_time(time_ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(time_ms)
}

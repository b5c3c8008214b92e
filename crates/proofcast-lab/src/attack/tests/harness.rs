//! A scripted splitter and team around one attacker.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::*;
use proofcast_proto::*;

use proofcast_viewer::{ControlEvent, ViewerConfig, ViewerEvent, ViewerProtocol};

use crate::attack::{Attacker, AttackerConfig, Behavior, Coalition, PeerProfile, PeerRole};

pub const VIEWER: u16 = 1;
pub const VICTIM: u16 = 2;
pub const MONITOR: u16 = 3;
pub const COLLUDER: u16 = 4;
pub const SPLITTER: u16 = 5;
/// A member of another team.
pub const STRANGER: u16 = 6;
const BLOCK_INTERVAL_MS: u64 = 150;
pub const BLOCK_COUNT: usize = 4;
const STREAM_ID: ControlStreamId = ControlStreamId([0; 6]);

/// The attacker has slot 0. Each other node's index is its slot, its port and the seed of its key.
pub struct Harness {
    pub attacker: Attacker,
    pub epoch: VerifiedEpoch,
    links: Vec<Link>,
    stream: ControlStream,
    reports: Vec<Proof>,
    blocks: Vec<SealedBlock>,
    pub outputs: Vec<Output>,
    pub events: Vec<ViewerEvent>,
}

#[derive(Debug, PartialEq)]
pub struct Output {
    pub time_ms: u64,
    pub recipient: u16,
    pub spoofed_source: Option<SocketAddr>,
    pub message: Result<Message, DatagramOutcome>,
}

impl Harness {
    /// In each block the attacker gets a turn, a burst from the victim and a repair request.
    pub fn run(fields: &str) -> Self {
        Self::join(parse_behavior(fields)).run_blocks()
    }

    pub fn run_blocks(mut self) -> Self {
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

    pub fn join(behavior: Behavior) -> Self {
        let (now, key) = (Time::ZERO, create_key(SPLITTER));
        let stream = StreamId::from_root_key(key.public_key());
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

        let (key, first_block) = (create_key(SPLITTER), BlockId::new(Epoch(1), 0));
        let welcome = Welcome {
            match_number: Default::default(),
            session: SessionId(0),
            session_key: [0; 32],
            route: Route(0),
            generation: GenerationCertificate::issue(
                stream,
                &key,
                certificate.splitter.clone(),
                Generation(1),
            ),
            epoch: EpochStart::sign(
                now,
                &certificate.verify(stream).unwrap(),
                &key,
                first_block,
                0,
            ),
            standbys: Vec::new(),
            delivery: proofcast_proto::DeliveryParameters::default(),
            start_block: first_block,
            is_continuation: false,
            region: None,
            start_block_sealed_at: now,
            seal_time: None,
            startup_header: Signed::sign(Default::default(), stream, &key),
            next_block: first_block,
        };
        let entries = (VIEWER..=COLLUDER).map(|index| {
            let entry = RosterEntry {
                account_seal: None,
                peer_id: create_key(index).public_key(),
                nonce: 0,
                revision: 1,
                address: get_address(index),
                needs_small_datagrams: false,
                is_offline: false,
                is_bounded: false,
                is_receive_only: false,
                quotas: Some(EdgeQuotas {
                    download_percent: 50,
                    upload_percent: 50,
                }),
            };
            (Slot(index), Some(entry))
        });
        let roster = RosterUpdate {
            own_entry: Some((Slot(0), 0)),
            is_snapshot: true,
            quotas: Vec::new(),
            entries: entries.collect(),
        };
        attacker.handle_timeout(now);
        attacker.handle_control(now, ConnectionId(1), ControlEvent::Opened);
        for message in [
            SplitterMessage::Welcome(welcome.into()),
            SplitterMessage::OpenStream {
                id: STREAM_ID,
                needs_roster_state: false,
            },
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
        let mut harness = Self {
            attacker,
            epoch: certificate.verify(stream).unwrap(),
            links: links.chain([Link::to_viewer(&[0; 32])]).collect(),
            blocks: Vec::new(),
            outputs: Vec::new(),
            events: Vec::new(),
            stream: ControlStream::new(STREAM_ID, ControlKey::to_viewer(&[0; 32])),
            reports: Vec::new(),
        };
        (harness.stream).push_message(
            now,
            &encode_message(&Notice::Roster(roster)),
            Urgency::Routine,
        );
        harness.send_segments(now);
        harness
    }

    fn send_segments(&mut self, now: Time) {
        while let Some(segment) = self.stream.poll_segment(now) {
            self.send_message(now, SPLITTER, Message::Signal(Signal::Segment(segment)));
        }
    }

    fn send_block(&mut self, now: Time) {
        let (stream, sequence) = (self.epoch.stream(), self.blocks.len());
        let mut packet = [sequence as u8; PACKET_SIZE];
        // Only the first block is marked as a keyframe.
        packet[..2].copy_from_slice(&[0x47, if sequence == 0 { 0x21 } else { 0x01 }]);
        let header = BlockHeader {
            has_discontinuity: false,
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
        let turn = block.create_turn(block.chunks[0].clone(), Slice::WHOLE_MESH);
        self.send_message(now, SPLITTER, turn.unwrap());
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
        let request = BlockSignal::create_request(block, ContentSet::from_chunks(0b110));
        self.send_message(now, VIEWER, Message::Signal(Signal::Block(request)));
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
            if let Ok(Message::Signal(Signal::Segment(segment))) = &message {
                for bytes in self.stream.handle_segment(now, segment.clone()) {
                    if let Ok(MemberMessage::Report(proof, _)) = decode_message(&bytes) {
                        self.reports.extend(Proof::from_bytes(&proof));
                    }
                }
            }
            self.outputs.push(Output {
                time_ms,
                recipient: destination.port(),
                spoofed_source: self.attacker.spoofed_source(),
                message,
            });
        }
        self.events
            .extend(std::iter::from_fn(|| self.attacker.poll_event()));
        self.send_segments(now);
    }

    pub fn count_messages(&self, predicate: impl Fn(&Message) -> bool) -> usize {
        self.outputs
            .iter()
            .filter(|output| output.message.as_ref().is_ok_and(&predicate))
            .count()
    }

    pub fn list_burst_times(&self, recipient: u16) -> Vec<u64> {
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

    pub fn list_reports(&self) -> Vec<Proof> {
        self.reports.clone()
    }

    /// Returns the result of a proof against each sent chunk that differs from the sealed one.
    pub fn verify_forgeries(&self) -> Vec<Result<Verdict, ProofError>> {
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
                evidence: Evidence::Manifest(block.manifest.clone()),
            };
            Some(proof.verify(self.epoch.stream()))
        });
        results.collect()
    }
}

pub fn parse_behavior(fields: &str) -> Behavior {
    format!("{{ {fields} }}")
        .parse::<toml::Value>()
        .unwrap()
        .try_into()
        .unwrap()
}

pub fn create_key(index: u16) -> SecretKey {
    SecretKey::from_bytes(&[index as u8; 32])
}

pub fn get_address(index: u16) -> SocketAddr {
    ([192, 0, 2, 1], index).into()
}

pub fn convert_time(time_ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(time_ms)
}

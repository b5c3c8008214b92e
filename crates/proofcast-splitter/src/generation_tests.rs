//! Two shards with different splitter keys serve real viewers. A third key seals, and neither has it.

use std::net::SocketAddr;
use std::sync::Arc;

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ControlEvent, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol};

use crate::SplitterEvent;
use crate::beacon::BeaconReceiver;
use crate::message::{Activation, MemberInput, ShardInput, ShardOutput};
use crate::record::{Location, MemberRecord};
use crate::shard::Shard;
use crate::test_support::create_config;

/// Large enough for relaying.
const VIEWER_COUNT: u16 = 12;
const BLOCK_SIZE: usize = 8 * CHUNK_SIZE;
const BLOCK_INTERVAL_MS: u64 = 160;
const STEP_MS: u64 = 5;
const CONNECTION: ConnectionId = ConnectionId(1);

#[test]
fn generation_changes_without_an_epoch() {
    let mut group = Group::start();
    group.begin_generation(1);
    group.run_blocks(25);
    // The first shard is silent, so only a viewer that has moved finds its splitter healthy.
    group.assert_complete_playback(&[]);
    assert!(group.resumed_count == VIEWER_COUNT && group.burst_count > 0);
}

#[test]
fn epoch_changes_without_a_generation() {
    let mut group = Group::start();
    let start = group.sealer.begin_epoch(group.now, Epoch(2));
    group.announce_epoch(start);
    group.run_blocks(25);
    group.assert_complete_playback(&[Epoch(2)]);
    assert!(group.resumed_count == 0 && group.burst_count > 0);
}

#[test]
fn announced_epoch_is_relayed_before_its_start_and_played_only_after_it() {
    for is_announced in [false, true] {
        let mut group = Group::start();
        let start = group.sealer.begin_epoch(group.now, Epoch(2));
        for viewer in group.viewers.iter_mut().filter(|_| is_announced) {
            viewer.handle_notice(
                group.now,
                Notice::NextEpoch(start.certificate.clone().into()),
            );
        }
        group.run_blocks(1);
        assert_eq!(group.burst_count > 0, is_announced);
        assert!(
            group
                .events
                .iter()
                .all(|events| !events.iter().any(|event| matches!(
                    event,
                    ViewerEvent::Play { .. } | ViewerEvent::EpochChanged { .. }
                )))
        );
        let start = EpochStart {
            sent_at: group.now,
            ..start
        };
        group.announce_epoch(start);
        group.run_blocks(25);
        group.assert_complete_playback(&[Epoch(2)]);
    }
}

struct Sealer {
    key: SecretKey,
    start: EpochStart,
    next_block: BlockId,
    media: Vec<u8>,
}

/// The counts and `events` cover the time since [`Self::start`].
struct Group {
    now: Time,
    sealer: Sealer,
    shards: [Shard; 2],
    /// The shards before it have lost power.
    active_index: usize,
    viewers: Vec<Viewer>,
    events: Vec<Vec<ViewerEvent>>,
    first_position: usize,
    resumed_count: u16,
    burst_count: usize,
}

impl Sealer {
    fn new(now: Time, epoch: Epoch, media: Vec<u8>) -> Self {
        let (config, key) = (
            create_config(0),
            SecretKey::from_bytes(&[epoch.0 as u8 + 100; 32]),
        );
        let certificate = EpochCertificate::issue(
            config.stream,
            &config.key,
            config.certificate,
            epoch,
            Epoch(1),
            key.public_key(),
        );
        let (verified, next_block) = (
            certificate.verify(config.stream).unwrap(),
            BlockId::new(epoch, 0),
        );
        Self {
            start: EpochStart::sign(now, &verified, &key, next_block, media.len() as u64),
            key,
            next_block,
            media,
        }
    }

    fn begin_epoch(&mut self, now: Time, epoch: Epoch) -> EpochStart {
        *self = Self::new(now, epoch, std::mem::take(&mut self.media));
        self.start.clone()
    }

    fn seal_block(&mut self, now: Time) -> Arc<SealedBlock> {
        let position = self.media.len();
        for index in position / PACKET_SIZE..(position + BLOCK_SIZE) / PACKET_SIZE {
            self.media
                .extend([0x47, 0x01, 0x00, 0x10 | (index % 16) as u8]);
            self.media
                .extend((index as u32).to_be_bytes().repeat(PACKET_SIZE / 4 - 1));
        }
        let header = BlockHeader {
            block: self.next_block,
            position: position as u64,
            has_discontinuity: false,
            sealed_at: now,
            age_ms: 0,
        };
        self.next_block = self.next_block.get_next();
        let media = self.media[position..].to_vec().into();
        Arc::new(SealedBlock::seal(
            create_config(0).stream,
            &self.key,
            header,
            media,
            2,
        ))
    }
}

impl Group {
    fn start() -> Self {
        let now = Time::ZERO;
        let mut group = Self {
            now,
            sealer: Sealer::new(now, Epoch(1), Vec::new()),
            shards: [1, 2]
                .map(|index| Shard::new(now, &create_config(index), (0, 1), [index as u8; 32])),
            active_index: 0,
            viewers: Vec::new(),
            events: Vec::new(),
            first_position: 0,
            resumed_count: 0,
            burst_count: 0,
        };
        for shard in &mut group.shards {
            shard.handle_input(now, ShardInput::SetTeamCount(1));
        }
        group.announce_epoch(group.sealer.start.clone());
        let beacons = BeaconReceiver::new(&create_config(2).key, &certify_generation(0));
        group.shards[1].handle_input(now, ShardInput::BecomeStandby(beacons));
        group.begin_generation(0);
        (0..VIEWER_COUNT).for_each(|index| group.admit_viewer(index));
        group.run_blocks(20);
        group.events.iter_mut().for_each(Vec::clear);
        (group.first_position, group.burst_count) = (group.sealer.media.len(), 0);
        group
    }

    fn announce_epoch(&mut self, start: EpochStart) {
        for shard in &mut self.shards {
            shard.handle_input(self.now, ShardInput::BeginEpoch(start.clone().into()));
        }
    }

    fn begin_generation(&mut self, index: usize) {
        let activation = Activation {
            takeover: Takeover {
                certificate: certify_generation(index),
                replaces: Some(certify_generation(0).generation),
                address: get_splitter_address(index),
                resume_window_ms: 1_000,
            },
            own_addresses: Vec::new(),
            epochs: vec![EpochStart {
                sent_at: self.now,
                ..self.sealer.start.clone()
            }],
            resend_since: Some(self.now),
        };
        self.active_index = index;
        self.shards[index].handle_input(self.now, ShardInput::BecomeActive(activation.into()));
    }

    fn admit_viewer(&mut self, index: u16) {
        let (now, stream, record) = (
            self.now,
            create_config(0).stream,
            MemberRecord::create_numbered(index),
        );
        let identity = SecretKey::from_bytes(&record.session_key);
        let mut viewer = Viewer::new(
            now,
            ViewerConfig::new(stream, vec![get_splitter_address(0)], identity),
            record.session_key,
        );
        let welcome = Welcome {
            match_number: record.match_number,
            session: record.session,
            session_key: record.session_key,
            route: Route(0),
            generation: certify_generation(0),
            epoch: self.sealer.start.clone(),
            standbys: vec![get_splitter_address(1)],
            delivery: DeliveryParameters::default(),
            start_block: self.sealer.next_block,
            start_block_sealed_at: now,
            seal_time: None,
            startup_header: Signed::sign(Default::default(), stream, &self.sealer.key),
            is_continuation: false,
            region: None,
            next_block: self.sealer.next_block,
        };
        viewer.handle_timeout(now);
        viewer.handle_control(now, CONNECTION, ControlEvent::Opened);
        viewer.handle_control(
            now,
            CONNECTION,
            ControlEvent::Message(&encode_message(&SplitterMessage::Welcome(welcome.into()))),
        );
        self.viewers.push(viewer);
        self.events.push(Vec::new());
        let (session, connection) = (record.session, ConnectionId(index.into()));
        (0..2).for_each(|shard_index| self.insert_member(shard_index, record.clone()));
        let input = MemberInput::Connected(Box::new(crate::message::WelcomedMember {
            connection,
            is_resumed: false,
            claimed_stream: None,
            probed_path: None,
            start_block: Default::default(),
        }));
        self.shards[0].handle_input(now, ShardInput::Member(session, input));
    }

    fn insert_member(&mut self, shard_index: usize, record: MemberRecord) {
        let location = Location {
            team_index: 0,
            slot: Slot(record.session.0 as u16),
        };
        self.shards[shard_index].handle_input(
            self.now,
            ShardInput::InsertMember {
                location,
                record: record.into(),
            },
        );
    }

    /// Each block is sealed one step into its interval, so that earlier notices precede its turns.
    fn run_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            self.run_step();
            let (block, shard) = (
                self.sealer.seal_block(self.now),
                &mut self.shards[self.active_index],
            );
            let stream_kbps = (BLOCK_SIZE * 8) as f64 / BLOCK_INTERVAL_MS as f64;

            shard.handle_input(
                self.now,
                ShardInput::DispatchBlock {
                    rendition: Default::default(),
                    block,
                    stream_kbps,
                },
            );
            (1..BLOCK_INTERVAL_MS / STEP_MS).for_each(|_| self.run_step());
        }
    }

    fn run_step(&mut self) {
        self.now = self.now + millis(STEP_MS);
        let (now, mut bytes) = (self.now, Vec::new());
        for index in self.active_index..2 {
            self.shards[index].handle_timeout(now);
            while let Some(output) = self.shards[index].poll_output() {
                self.handle_shard_output(index, output);
            }
            while let Some(destination) = self.shards[index].poll_transmit(now, &mut bytes) {
                self.deliver_datagram(get_splitter_address(index), destination, &bytes);
            }
        }
        for index in 0..self.viewers.len() {
            self.viewers[index].handle_timeout(now);
            while let Some(destination) = self.viewers[index].poll_transmit(now, &mut bytes) {
                self.deliver_datagram(
                    ([198, 51, 100, 1], index as u16).into(),
                    destination,
                    &bytes,
                );
            }
            let events = std::iter::from_fn(|| self.viewers[index].poll_event());
            self.events[index].extend(events);
        }
    }

    fn handle_shard_output(&mut self, index: usize, output: ShardOutput) {
        match output {
            ShardOutput::Event(SplitterEvent::SendControl {
                connection,
                message,
            }) => self.viewers[connection.0 as usize].handle_control(
                self.now,
                CONNECTION,
                ControlEvent::Message(&message),
            ),
            ShardOutput::StateChanged(session, state) if index == 0 => self.insert_member(
                1,
                MemberRecord {
                    state,
                    ..MemberRecord::create_numbered(session.0 as u16)
                },
            ),
            ShardOutput::MemberResumed(_) => self.resumed_count += 1,
            _ => {}
        }
    }

    fn deliver_datagram(&mut self, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        let index = usize::from(destination.port());
        if destination != get_splitter_address(index) {
            let datagram =
                Datagram::parse(self.viewers[index].epoch().unwrap().stream(), bytes).unwrap();
            self.burst_count += usize::from(matches!(
                datagram.message,
                Message::Relay {
                    purpose: Purpose::Burst,
                    ..
                }
            ));
            self.viewers[index].handle_datagram(self.now, source, bytes);
        } else if index >= self.active_index {
            self.shards[index].handle_datagram(self.now, source, bytes);
        }
    }

    /// Also asserts that no viewer has tried to join again.
    fn assert_complete_playback(&self, expected_epochs: &[Epoch]) {
        for (index, events) in self.events.iter().enumerate() {
            let (mut played, mut epochs) = (Vec::new(), Vec::new());
            for event in events {
                match event {
                    ViewerEvent::Play { bytes, .. } => played.extend_from_slice(bytes),
                    ViewerEvent::EpochChanged { epoch } => epochs.push(*epoch),
                    ViewerEvent::Connect { .. } => panic!("viewer {index} joins again"),
                    _ => {}
                }
            }
            assert!(
                played == self.sealer.media[self.first_position..],
                "viewer {index} played {} bytes",
                played.len()
            );
            assert_eq!(epochs, expected_epochs);
        }
    }
}

fn get_splitter_address(index: usize) -> SocketAddr {
    ([192, 0, 2, 1], index as u16).into()
}

fn certify_generation(shard_index: usize) -> GenerationCertificate {
    let config = create_config(shard_index + 1);
    let generation = Generation(70 + shard_index as u32);
    GenerationCertificate::issue(config.stream, &config.key, config.certificate, generation)
}

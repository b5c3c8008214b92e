//! No byte string panics a parser or, once authenticated, a state machine.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_splitter::{ConnectionEvent, ServerEvent, SplitterEvent, StoreEvent};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ControlEvent, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::mutation::mutate_bytes;
use crate::network::*;

/// Real messages by channel and type, so that rare types are mutated as often as common ones.
struct Corpus(BTreeMap<(Channel, u8), Vec<Vec<u8>>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Channel {
    Datagram,
    ViewerControl,
    SplitterControl,
    Notice,
    Server,
}

#[test]
fn parsers_reject_or_round_trip_mutated_input() {
    let proof_bytes = include_bytes!("../../../proofcast-proto/tests/fixtures/version_1.proof");
    let link_bytes = include_bytes!("../../../proofcast-proto/tests/fixtures/version_1.link");
    let proof = Proof::from_bytes(proof_bytes).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let bytes = mutate_bytes(&mut random, proof_bytes);
        assert!(
            Proof::from_bytes(&bytes)
                .ok()
                .is_none_or(|parsed| parsed.to_bytes() == bytes)
        );

        let bytes = mutate_bytes(&mut random, &proof.epoch.splitter.to_bytes());
        assert!(
            Certificate::from_bytes(&bytes)
                .ok()
                .is_none_or(|parsed| parsed.to_bytes() == bytes)
        );

        let Evidence::Manifest(manifest) = &proof.evidence else {
            unreachable!("a version 1 proof holds a manifest")
        };
        if let Ok(manifest) = Manifest::parse(mutate_bytes(&mut random, manifest).into()) {
            assert!((manifest.data_count()..=MAX_BLOCK_CHUNKS).contains(&manifest.chunk_count()));
        }
        if let Ok(link) =
            String::from_utf8_lossy(&mutate_bytes(&mut random, link_bytes)).parse::<StreamLink>()
        {
            assert_eq!(link.to_string().parse(), Ok(link));
        }
    }
}

#[test]
fn mutated_messages_of_members_do_not_disturb_the_others() {
    run_campaigns(2..TEAM_SIZE, |network, corpus, random| {
        let (now, sender) = (network.now, random.random_range(0..2));
        if let Some(message) = corpus.generate_message(network, random) {
            network.send_to_viewer(sender, 2, &message);
            // The splitter reads 100 messages per member and second.
            if random.random_ratio(1, 3) {
                network.send_to_splitter(sender, random.random_range(0..2), &message);
            }
        }
        let bytes = corpus.generate_bytes(Channel::ViewerControl, random);
        if random.random_ratio(1, 10) {
            let proof = include_bytes!("../../../proofcast-proto/tests/fixtures/version_1.proof");
            network.viewers[sender]
                .viewer
                .send_report(now, mutate_bytes(random, proof).into());
        }
        let (splitter, id) = (
            &mut network.splitters[network.active_index],
            ConnectionId(random.random()),
        );
        splitter.handle_connection(
            now,
            id,
            ConnectionEvent::Opened {
                address: get_viewer_address(TEAM_SIZE),
                peer_id: create_identity(TEAM_SIZE).public_key(),
                queue_delay: Duration::ZERO,
            },
        );
        splitter.handle_connection(now, id, ConnectionEvent::Message(&bytes));
    });
}

#[test]
fn mutated_messages_of_a_splitter_do_not_panic_a_viewer() {
    run_campaigns(2..TEAM_SIZE, |network, corpus, random| {
        // Viewer 0 is told of epochs that have not begun, which would depose the real splitter.
        network.is_dropped =
            |datagram| matches!(datagram.message, Message::Signal(Signal::Superseded(_)));
        if let Some(mut message) = corpus.generate_message(network, random) {
            // A viewer signs any turn of its splitter, and stops once that has got it banned.
            if let Message::Turn { slice, .. } = &mut message {
                slice.count = 0;
            }
            network.send_as_splitter(0, &message);
        }
        let bytes = corpus.generate_bytes(Channel::SplitterControl, random);
        let viewer = &mut network.viewers[1].viewer;
        if let Ok(notice) = decode_message(&corpus.generate_bytes(Channel::Notice, random)) {
            viewer.handle_notice(network.now, notice);
        }
        viewer.handle_control(network.now, ConnectionId(1), ControlEvent::Message(&bytes));
        if matches!(decode_message(&bytes), Ok(SplitterMessage::Welcome(_))) {
            answer_new_viewer(network, &bytes);
        }
    });
}

#[test]
fn mutated_messages_of_a_server_do_not_panic_a_standby() {
    // A standby trusts the member records that it is sent, so its viewers need not recover.
    run_campaigns(0..0, |network, corpus, random| {
        let bytes = corpus.generate_bytes(Channel::Server, random);
        network.splitters[1].handle_server(
            network.now,
            0,
            ServerEvent::Message {
                key: network.splitter_keys[0],
                bytes: &bytes,
            },
        );
        network.splitters[1]
            .handle_store(network.now, StoreEvent::GroupRecord(bytes.to_vec().into()));
    });
}

/// Calls `inject` throughout broadcasts with a failover, then checks the `unaffected` viewers.
fn run_campaigns(
    unaffected: std::ops::Range<usize>,
    inject: impl Fn(&mut Network, &Corpus, &mut StdRng),
) {
    let corpus = Corpus::record();
    let seed_count =
        std::env::var("PROOFCAST_SEED_COUNT").map_or(8, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut network = Network::start();
        for step in 0..600 {
            (0..5).for_each(|_| inject(&mut network, &corpus, &mut random));
            network.active_index = usize::from(step >= 300);
            network.run_for(STEP_MS);
        }
        network.run_for(1_000);
        unaffected
            .clone()
            .for_each(|index| network.assert_playback(index));
        let banned_peers = network.list_banned_peers();
        assert!(
            (2..TEAM_SIZE)
                .all(|index| !banned_peers.contains(&create_identity(index).public_key()))
        );
    }
}

fn answer_new_viewer(network: &Network, reply: &[u8]) {
    let config = ViewerConfig::new(
        network.stream,
        vec![get_splitter_address(0)],
        create_identity(0),
    );
    let mut viewer = Viewer::new(network.now, config, [0; 32]);
    viewer.handle_timeout(network.now);
    let Some(ViewerEvent::Connect { connection, .. }) = viewer.poll_event() else {
        panic!("a new viewer must connect first")
    };
    viewer.handle_control(network.now, connection, ControlEvent::Opened);
    viewer.handle_control(network.now, connection, ControlEvent::Message(reply));
    for second in 0..6 {
        viewer.handle_timeout(network.now + std::time::Duration::from_secs(second));
    }
}

impl Corpus {
    /// Records a broadcast with repairs, an expulsion and a failover, under its own epoch keys.
    fn record() -> Self {
        let mut network = Network::start_with(1, 2, 0);
        network.is_dropped =
            |datagram| datagram.is_burst() && datagram.destination == get_viewer_address(0);
        let number = network.list_blocks()[1].0.get_chunk_number(0);
        network.send_to_viewer(
            1,
            0,
            &network.create_burst(1, ContentKind::Chunk, number, b"forged"),
        );
        for active_index in 0..2 {
            network.active_index = active_index;
            network.run_for(1_500);
        }
        let certificate = network.viewers[0]
            .viewer
            .epoch()
            .unwrap()
            .certificate()
            .clone();
        let rare_messages = [
            Message::Signal(Signal::PathChallenge([0; 8])),
            Message::Signal(Signal::PathResponse([0; 8])),
            Message::Signal(Signal::Block(BlockSignal {
                refused: ContentSet::MANIFEST,
                ..BlockSignal::create_announcement(number.block(), ContentSet::ALL)
            })),
            Message::Signal(Signal::Unreachable(vec![Slot(1), Slot(2)])),
            Message::Signal(Signal::Superseded(Box::new(certificate))),
            Message::Fragment {
                id: 0,
                is_last: false,
                bytes: vec![0x10; 100].into(),
            },
            Message::Fragment {
                id: 0,
                is_last: true,
                bytes: vec![0x10; 100].into(),
            },
        ];
        let mut corpus = Self(BTreeMap::new());
        for message in network
            .datagrams
            .iter()
            .map(|datagram| &datagram.message)
            .chain(&rare_messages)
        {
            let mut bytes = Vec::new();
            Link::to_viewer(&[0; 32]).seal(Origin::Splitter, message, &mut bytes);
            let type_code = match message {
                Message::Signal(signal) => encode_message(signal)[0],
                _ => bytes[0],
            };
            corpus.insert_bytes(Channel::Datagram, type_code, &bytes);
        }
        for notice in network
            .datagrams
            .iter()
            .flat_map(|datagram| &datagram.notices)
        {
            let bytes = encode_message(notice);
            corpus.insert_bytes(Channel::Notice, bytes[0], &bytes);
        }
        for event in network.viewers.iter().flat_map(|node| &node.events) {
            if let ViewerEvent::SendControl { message, .. } = event {
                corpus.insert_bytes(Channel::ViewerControl, message[0], message);
            }
        }
        for event in &network.splitter_events {
            match event {
                SplitterEvent::SendControl { message, .. } => {
                    corpus.insert_bytes(Channel::SplitterControl, message[0], message)
                }
                SplitterEvent::SendServer { message, .. } => {
                    corpus.insert_bytes(Channel::Server, message[0] << 4 | message[1] & 15, message)
                }
                SplitterEvent::PublishGroup { record, .. } => {
                    corpus.insert_bytes(Channel::Server, u8::MAX, record)
                }
                _ => {}
            }
        }
        corpus
    }

    fn insert_bytes(&mut self, channel: Channel, type_code: u8, bytes: &[u8]) {
        self.0
            .entry((channel, type_code))
            .or_default()
            .push(bytes.to_vec());
    }

    fn generate_bytes(&self, channel: Channel, random: &mut StdRng) -> Vec<u8> {
        let (_, samples) = self
            .0
            .range((channel, 0)..=(channel, u8::MAX))
            .choose(random)
            .unwrap();
        let sample = samples.choose(random).unwrap();
        mutate_bytes(random, sample)
    }

    fn generate_message(&self, network: &Network, random: &mut StdRng) -> Option<Message> {
        let bytes = if random.random_ratio(1, 4) {
            let recent = network
                .datagrams
                .iter()
                .nth_back(random.random_range(0..200))?;
            mutate_bytes(random, &recent.bytes)
        } else {
            self.generate_bytes(Channel::Datagram, random)
        };
        let message = Datagram::parse(network.stream, &bytes).ok()?.message;
        // No member can hold the certificate of an epoch that has not begun.
        let is_from_future = matches!(&message, Message::Signal(Signal::Superseded(certificate)) if certificate.verify(network.stream).is_ok());
        (!is_from_future).then_some(message)
    }
}

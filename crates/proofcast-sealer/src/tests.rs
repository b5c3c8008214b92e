//! A sealer as its subscribers see it. Every message passes through its encoding.

use bytes::Bytes;
use proofcast_cluster::{
    BlockConfig, ControlInput, NodeReport, ProcessState, RequestId, SealerInput, SealerMessage,
    SealerOutput, StreamEvent, SubscriberMessage,
};
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_proto::{
    Accusation, BlockId, Certificate, Content, ContentKind, Epoch, Ladder, Proof, RelayStatement,
    RenditionIndex, Role, SecretKey, StreamId, Time, VerifiedEpoch, millis,
};

use crate::ingest::create_packet;
use crate::{FeedEvent, Sealer, SealerConfig};

struct Subscription {
    now: Time,
    config: SealerConfig,
    sealer: Sealer,
    source: Vec<u8>,
}

impl Subscription {
    fn start(is_ticketed: bool, first_block_sequence: u32, ladder: Ladder) -> Self {
        let [root, key] = [1, 2].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let stream = StreamId::from_root_key(root.public_key());
        let config = SealerConfig {
            stream,
            certificate: Certificate::issue(&root, Role::Splitter, key.public_key()),
            key,
            has_tickets: is_ticketed,
            ladder,
            candidate_index: 0,
            candidate_count: 1,
            candidate_digest: 0,
            is_single_group: true,
            group_index: 0,
            first_block_sequence,
            blocks: BlockConfig::default(),
        };
        let mut sealer = Sealer::new(Time::ZERO, config.clone(), [4; 32]);
        let process = ProcessState {
            has_records: true,
            ..ProcessState::default()
        };
        sealer.handle_own_report(
            &NodeReport {
                is_serving: true,
                is_active: true,
                ..NodeReport::default()
            },
            std::time::Duration::ZERO,
        );
        for input in [
            ControlInput::EpochsReserved(Epoch(100)),
            ControlInput::Process(process),
        ] {
            sealer.handle_input(Time::ZERO, SealerInput::Control(input));
        }
        Self {
            now: Time::ZERO,
            config,
            sealer,
            source: Vec::new(),
        }
    }

    /// Feeds one packet every 10 ms, and returns what a subscriber receives.
    fn run_packets(&mut self, packet_count: u64) -> Vec<SealerMessage> {
        for _ in 0..packet_count {
            self.now = self.now + millis(10);
            let number = self.now.as_micros() as u64 / 10_000;
            let packets = Bytes::from(create_packet(0x100, number, number).to_vec());
            self.source.extend_from_slice(&packets);
            let event = FeedEvent::Media {
                packets,
                is_start_point: false,
            };
            self.sealer.handle_feed(self.now, Default::default(), event);
            self.sealer.handle_timeout(self.now);
        }
        let outputs = std::iter::from_fn(|| self.sealer.poll_output());
        Vec::from_iter(outputs.filter_map(|output| match output {
            SealerOutput::Subscription(_, message) => {
                Some(decode_message(&encode_message(&message)).unwrap())
            }
            SealerOutput::Control(_) => None,
        }))
    }

    fn verify_epoch(&self, message: &SealerMessage) -> Option<VerifiedEpoch> {
        match message {
            SealerMessage::EpochStarted(start) => start.certificate.verify(self.config.stream).ok(),
            _ => None,
        }
    }
}

#[test]
fn subscriber_rebuilds_the_stream_across_the_end_of_an_epoch() {
    for is_ticketed in [false, true] {
        let mut subscription =
            Subscription::start(is_ticketed, BlockId::MAX_SEQUENCE - 5, Ladder::default());
        let (mut epochs, mut media) = (Vec::new(), Vec::new());
        for message in subscription.run_packets(300) {
            epochs.extend(subscription.verify_epoch(&message));
            let SealerMessage::Block(message) = message else {
                continue;
            };
            let (epoch, keys) = (epochs.last().unwrap(), &message.block_keys);
            if epochs.len() == 2 {
                assert!(message.data.clone().verify(&epochs[0], keys).is_none());
            }
            let block = message.data.verify(epoch, keys).unwrap();
            assert_eq!(block.is_encrypted(), is_ticketed && !block.media.is_empty());
            assert!(message.is_published && message.live_document.is_some());
            for (chunk, signature) in block.chunks.iter().zip(&block.chunk_signatures) {
                assert!(chunk.is_sealed(epoch, Some(signature), None));
            }
            media.truncate(block.header.position as usize);
            media.extend_from_slice(&block.media);
        }
        assert_eq!(epochs.len(), 2);
        assert!(subscription.source.starts_with(&media));
        assert!(media.len() * 10 > subscription.source.len() * 9);
    }
}

#[test]
fn only_an_unissued_number_is_attested() {
    let mut subscription = Subscription::start(false, 0, Ladder::default());
    let messages = subscription.run_packets(100);
    let epoch = subscription.verify_epoch(&messages[0]).unwrap();
    let forger = SecretKey::from_bytes(&[9; 32]);
    for (sequence, expected) in [(1, false), (1_000, true)] {
        let number = BlockId::new(epoch.number(), sequence).get_chunk_number(0);
        let content = Content::new(epoch.stream(), ContentKind::Chunk, number, Bytes::new());
        let statement = RelayStatement::new(&content);
        let accusation = Accusation {
            accused: forger.public_key(),
            statement,
            signature: statement.sign(&epoch, &forger),
        };
        let request = SubscriberMessage::Accusation(RequestId(7), Box::new(accusation));
        let request = SealerInput::Subscriber(
            Default::default(),
            decode_message(&encode_message(&request)).unwrap(),
        );
        subscription.sealer.handle_input(subscription.now, request);
        let [SealerMessage::Attestation(RequestId(7), proof)] = &subscription.run_packets(0)[..]
        else {
            panic!("the accusation has no answer");
        };
        let verdict =
            (proof.as_ref()).map(|bytes| Proof::from_bytes(bytes).unwrap().verify(epoch.stream()));
        assert_eq!(verdict.is_some_and(|verdict| verdict.is_ok()), expected);
    }
}

#[test]
fn changes_of_the_catalog_between_two_blocks_share_one_description() {
    let names = ["low", "high"].map(|name| name.parse().unwrap());
    let mut subscription = Subscription::start(false, 0, Ladder::new(names.to_vec()).unwrap());
    let (stream, sealer) = (subscription.config.stream, &mut subscription.sealer);
    let (mut epochs, mut descriptions) = (Vec::new(), Vec::new());
    for number in 1..600 {
        let now = Time::ZERO + millis(number * 10);
        for rendition in [0, 1].map(RenditionIndex) {
            let event = FeedEvent::Media {
                packets: create_packet(0x100, number, number).to_vec().into(),
                is_start_point: false,
            };
            sealer.handle_feed(now, rendition, event);
        }
        sealer.handle_timeout(now);
        while let Some(output) = sealer.poll_output() {
            match output {
                SealerOutput::Subscription(_, SealerMessage::EpochStarted(start)) => {
                    epochs.push(start.certificate.verify_any_rendition(stream).unwrap())
                }
                SealerOutput::Subscription(rendition, SealerMessage::Block(message)) => {
                    let epoch = &epochs[usize::from(rendition.0)];
                    let event = StreamEvent::Block {
                        block: message.data.clone().verify(epoch, &[]).unwrap().into(),
                        message,
                        is_own: true,
                    };
                    sealer.handle_stream_event(now, rendition, &event);
                }
                SealerOutput::Subscription(rendition, SealerMessage::Description(description)) => {
                    let mut entries = description.unverified_value().catalog.renditions.values();
                    descriptions.push((rendition.0, entries.all(|entry| entry.bitrate_kbps > 0)));
                }
                _ => {}
            }
        }
    }
    // Both bitrates become known at the same instant.
    assert_eq!(descriptions, [(0, true), (1, true)]);
}

//! Nodes on links with a delay, and sealers that only sign.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{EpochStart, decode_message};
use proofcast_proto::{
    Accusation, BlockHeader, BlockId, CHUNK_SIZE, Certificate, Content, ContentKind, Epoch,
    EpochCertificate, RelayStatement, RenditionIndex, Role, SealTime, SealedBlock, SecretKey,
    Signed, StreamId, Time, VerifiedEpoch, millis,
};

use crate::link_message::{LinkMessage, LogEntry};
use crate::{
    BlockMessage, Channel, Node, NodeConfig, NodeEntry, NodeReport, NodeTable, RequestId,
    SealerMessage, StreamEvent, SubscriberMessage, TICK_INTERVAL,
};

const BLOCK_INTERVAL_MS: u64 = 100;
const LOWEST: RenditionIndex = RenditionIndex::LOWEST;

type Alteration = fn(&mut LinkMessage);

/// Each node is a group of its own. Their clocks are 1,000 s apart.
struct Site {
    now: Time,
    nodes: Vec<Node>,
    delay: Duration,
    /// By sender and receiver.
    links: BTreeMap<(usize, usize), VecDeque<(Time, Bytes)>>,
    /// These drop their messages.
    cut_links: BTreeSet<(usize, usize)>,
    /// These keep their messages.
    stalled_links: BTreeSet<(usize, usize)>,
    /// Changes what the node with that index sends.
    alter_message: Option<(usize, Alteration)>,
    /// By node, the next block of its sealer.
    sealers: BTreeMap<usize, BlockId>,
    /// By node, each event with the time of the site.
    events: Vec<Vec<(Time, StreamEvent)>>,
    message_count: usize,
}

impl Site {
    fn new(core_count: usize, edge_count: usize) -> Self {
        let node_count = core_count + edge_count;
        let create_node = |own_index: usize| {
            let entries = (0..node_count).map(|node_index| {
                let index = (own_index + node_index) % node_count;
                NodeEntry {
                    group_name: format!("{index:03}"),
                    server_index: 0,
                    name: index.to_string(),
                    is_core: index < core_count,
                }
            });
            let config = NodeConfig {
                table: NodeTable::new(entries.collect(), 0),
                stream: get_stream(),
                has_tickets: false,
                delivery: Default::default(),
            };
            Node::new(
                to_local_time(Time::ZERO, own_index),
                config,
                own_index as u32,
            )
        };
        Self {
            now: Time::ZERO,
            nodes: (0..node_count).map(create_node).collect(),
            delay: TICK_INTERVAL,
            links: BTreeMap::new(),
            cut_links: BTreeSet::new(),
            stalled_links: BTreeSet::new(),
            alter_message: None,
            sealers: BTreeMap::new(),
            events: vec![Vec::new(); node_count],
            message_count: 0,
        }
    }

    /// Returns a site whose first node has sealed epoch 5 for 2 s.
    fn start(core_count: usize, edge_count: usize) -> Self {
        let mut site = Self::new(core_count, edge_count);
        site.start_epoch(0, Epoch(5));
        site.run_for(2_000);
        site
    }

    fn start_epoch(&mut self, index: usize, epoch: Epoch) {
        let (now, first_block) = (to_local_time(self.now, index), BlockId::new(epoch, 0));
        let start = EpochStart::sign(now, &certify_epoch(epoch), &create_key(), first_block, 0);
        self.nodes[index].handle_sealer_message(
            now,
            LOWEST,
            SealerMessage::EpochStarted(start.into()),
        );
        self.sealers.insert(index, first_block);
    }

    fn cut_link(&mut self, first_index: usize, second_index: usize) {
        (self.cut_links).extend([(first_index, second_index), (second_index, first_index)]);
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.now = self.now + TICK_INTERVAL;
            self.deliver_messages();
            for index in 0..self.nodes.len() {
                self.drive_node(index);
            }
        }
    }

    fn deliver_messages(&mut self) {
        let node_count = self.nodes.len();
        for (link @ (sender, receiver), queue) in &mut self.links {
            while !self.stalled_links.contains(link)
                && let Some((_, envelope)) = queue.pop_front_if(|(due_at, _)| *due_at <= self.now)
            {
                let now = to_local_time(self.now, *receiver);
                let node_index = (sender + node_count - receiver) % node_count;
                self.nodes[*receiver].handle_subscription_message(
                    now,
                    node_index,
                    &envelope[1..],
                    |_| true,
                );
            }
        }
    }

    fn drive_node(&mut self, index: usize) {
        let (now, node_count) = (to_local_time(self.now, index), self.nodes.len());
        let node = &mut self.nodes[index];
        if let Some(next_block) = self.sealers.get_mut(&index)
            && (self.now.as_micros() as u64).is_multiple_of(BLOCK_INTERVAL_MS * 1_000)
        {
            node.handle_sealer_message(now, LOWEST, seal_block(now, *next_block));
            *next_block = next_block.get_next();
        }
        node.handle_tick(now, NodeReport::default());
        while let Some((_, SubscriberMessage::Accusation(id, _))) = node.poll_sealer_request() {
            node.handle_sealer_message(
                now,
                LOWEST,
                SealerMessage::Attestation(id, Some("proof".into())),
            );
        }
        while let Some((node_index, mut envelope)) = node.poll_transmit() {
            let link = (index, (index + node_index) % node_count);
            if let Some((_, alter_message)) = self.alter_message.filter(|entry| entry.0 == index) {
                let mut message = decode_message(&envelope[1..]).unwrap();
                alter_message(&mut message);
                envelope = Channel::Subscription.encode(&message);
            }
            self.message_count += 1;
            if !self.cut_links.contains(&link) {
                (self.links.entry(link).or_default()).push_back((self.now + self.delay, envelope));
            }
        }
        let events = std::iter::from_fn(|| node.poll_stream_event());
        self.events[index].extend(events.map(|(_, event)| (self.now, event)));
    }

    /// Returns the node's blocks, each with its age on arrival by the converted seal time.
    fn list_blocks(&self, index: usize) -> Vec<(BlockId, Duration)> {
        Vec::from_iter(
            self.events[index]
                .iter()
                .filter_map(|(time, event)| match event {
                    StreamEvent::Block { block, .. } => Some((
                        block.header.block,
                        to_local_time(*time, index) - block.header.sealed_at,
                    )),
                    _ => None,
                }),
        )
    }

    /// Asserts that the node has each block of the first node once and in order, apart from those on their way.
    fn assert_complete(&self, index: usize, max_age_ms: u64) {
        let [expected, actual] = [0, index].map(|index| self.list_blocks(index));
        assert!(
            actual.len() + 4 >= expected.len(),
            "node {index} has {} blocks",
            actual.len()
        );
        for ((block, age), (expected_block, _)) in actual.iter().zip(&expected) {
            assert_eq!(block, expected_block, "node {index}");
            assert!(
                *age <= millis(max_age_ms),
                "block {block} of node {index} has the age {age:?}"
            );
        }
    }

    fn get_epoch(&self, index: usize) -> Option<u32> {
        Some(self.nodes[index].epoch()?.number().0)
    }

    fn list_answers(&self, index: usize) -> Vec<(u64, bool)> {
        Vec::from_iter(
            self.events[index]
                .iter()
                .filter_map(|(_, event)| match event {
                    StreamEvent::Attestation(id, proof) => Some((id.0, proof.is_some())),
                    _ => None,
                }),
        )
    }

    fn send_accusation(&mut self, index: usize, id: u64) {
        let number = BlockId::new(Epoch(5), 9_999).get_chunk_number(0);
        let content = Content::new(get_stream(), ContentKind::Chunk, number, "forged".into());
        let statement = RelayStatement::new(&content);
        let accusation = Accusation {
            accused: create_key().public_key(),
            signature: statement.sign(&certify_epoch(Epoch(5)), &create_key()),
            statement,
        };
        let message = SubscriberMessage::Accusation(RequestId(id), Box::new(accusation));
        self.nodes[index].handle_request(to_local_time(self.now, index), LOWEST, message);
    }
}

fn to_local_time(time: Time, index: usize) -> Time {
    time + Duration::from_secs(1_000 * index as u64)
}

fn create_key() -> SecretKey {
    SecretKey::from_bytes(&[1; 32])
}

fn get_stream() -> StreamId {
    StreamId::from_root_key(create_key().public_key())
}

fn issue_certificate(role: Role, epoch: Epoch) -> EpochCertificate {
    let key = create_key();
    let splitter = Certificate::issue(&key, role, key.public_key());
    EpochCertificate::issue(
        get_stream(),
        &key,
        splitter,
        epoch,
        Epoch(1),
        key.public_key(),
    )
}

fn certify_epoch(epoch: Epoch) -> VerifiedEpoch {
    (issue_certificate(Role::Splitter, epoch).verify(get_stream())).unwrap()
}

fn create_block(now: Time, block: BlockId, key: &SecretKey) -> SealedBlock {
    let header = BlockHeader {
        block,
        position: 0,
        has_discontinuity: false,
        sealed_at: now,
        age_ms: 0,
    };
    SealedBlock::seal(get_stream(), key, header, vec![0x47; CHUNK_SIZE].into(), 0)
}

fn wrap_block(block: SealedBlock) -> SealerMessage {
    let seal_time = SealTime {
        block: block.header.block,
        unix_s: 0,
    };
    SealerMessage::Block(Box::new(BlockMessage {
        data: block.into(),
        // Only viewers verify it.
        seal_time: Signed::sign(seal_time, get_stream(), &SecretKey::from_bytes(&[0; 32])),
        block_keys: Vec::new(),
        stream_kbps: 100.0,
        packet_notes: Bytes::new(),
        start_position: None,
        dropped_byte_count: 0,
        is_slow: false,
        is_published: false,
        live_document: None,
    }))
}

fn seal_block(now: Time, block: BlockId) -> SealerMessage {
    wrap_block(create_block(now, block, &create_key()))
}

fn get_entry(message: &mut LinkMessage) -> Option<&mut LogEntry> {
    match message {
        LinkMessage::Entry(_, _, entry) => Some(entry),
        _ => None,
    }
}

#[test]
fn distance_from_the_sealer_ages_no_block() {
    let mut site = Site::new(3, 3);
    site.delay = millis(150);
    site.run_for(1_000);
    site.start_epoch(0, Epoch(5));
    site.run_for(1_000);
    (site.events.iter_mut()).for_each(Vec::clear);
    site.run_for(3_000);
    for index in 1..6 {
        let blocks = site.list_blocks(index);
        assert!(blocks.len() == 30 && blocks.iter().all(|(_, age)| *age <= TICK_INTERVAL));
        assert_eq!(site.nodes[index].get_status().upstream_names.len(), 2);
    }
}

#[test]
fn stream_goes_around_every_set_of_cuts_that_leaves_a_path() {
    let links = [(0, 1), (0, 2), (1, 2), (0, 3), (1, 3), (2, 3)];
    for mask in 0..1 << links.len() {
        let mut reached = BTreeSet::from([0]);
        let is_cut = |position: usize| mask >> position & 1 == 1;
        for (_, (first, second)) in
            (links.iter().enumerate().cycle().take(18)).filter(|link| !is_cut(link.0))
        {
            if reached.contains(first) || reached.contains(second) {
                reached.extend([first, second]);
            }
        }
        let mut site = Site::start(3, 1);
        for (_, (first, second)) in links.iter().enumerate().filter(|link| is_cut(link.0)) {
            site.cut_link(*first, *second);
        }
        site.run_for(2_000);
        println!("cuts {mask:06b}");
        (reached.iter()).for_each(|index| site.assert_complete(*index, 700));
    }
}

#[test]
fn subscriber_gets_what_a_short_or_a_long_cut_has_lost() {
    for duration_ms in [10, 100, 300, 1_800] {
        let mut site = Site::start(1, 1);
        site.run_for(90);
        site.cut_link(0, 1);
        site.run_for(duration_ms);
        site.cut_links.clear();
        site.run_for(1_000);
        site.assert_complete(1, duration_ms + 100);
    }
}

#[test]
fn late_edge_gets_the_blocks_that_viewers_can_use_and_a_late_core_node_more() {
    let mut site = Site::new(2, 1);
    site.start_epoch(0, Epoch(5));
    site.cut_link(0, 1);
    site.cut_link(0, 2);
    site.cut_link(1, 2);
    site.run_for(30_000);
    site.cut_links.retain(|link| link.0 * link.1 != 0);
    site.run_for(900);
    (1..3).for_each(|index| assert!(site.list_blocks(index).last().unwrap().1 <= TICK_INTERVAL));
    let get_max_age = |index| site.list_blocks(index)[0].1.as_secs_f64();
    let retention = proofcast_proto::DeliveryParameters::default().get_block_retention();
    assert!((get_max_age(1) - 12.0).abs() < 0.2);
    assert!((get_max_age(2) - retention.as_secs_f64()).abs() < 0.2);
}

#[test]
fn stalled_link_queues_a_second_of_the_stream_and_resumes_without_late_blocks() {
    let mut site = Site::start(1, 1);
    site.stalled_links.insert((0, 1));
    site.run_for(10_000);
    let queued_entries = (site.links[&(0, 1)].iter()).filter(|(_, envelope)| {
        matches!(decode_message(&envelope[1..]), Ok(LinkMessage::Entry(..)))
    });
    assert!(queued_entries.count() <= 11);
    site.stalled_links.clear();
    site.run_for(200);
    let blocks = site.list_blocks(1);
    assert!(blocks.len() < 20 + 11 + 50);
    assert!(blocks.last().unwrap().1 <= TICK_INTERVAL);
}

#[test]
fn message_count_is_linear_in_the_edge_count() {
    let [few, many] =
        [5, 40].map(|edge_count| Site::start(3, edge_count).message_count / (3 + edge_count));
    assert!(many <= few * 3 / 2, "{few} and {many} messages a node");
}

#[test]
fn node_follows_a_successor_at_once_and_a_rival_only_when_its_own_epoch_stops() {
    let mut site = Site::start(2, 1);
    site.cut_link(0, 1);
    site.cut_link(1, 2);
    site.start_epoch(1, Epoch(6));
    site.run_for(2_000);
    site.cut_links.clear();
    site.run_for(2_000);
    assert_eq!(
        [0, 1, 2].map(|index| site.get_epoch(index)),
        [5, 6, 5].map(Some)
    );

    site.sealers.remove(&0);
    site.nodes[0].stop_sealing();
    site.run_for(450);
    assert_eq!([0, 1, 2].map(|index| site.get_epoch(index)), [Some(6); 3]);

    site.start_epoch(0, Epoch(7));
    site.run_for(50);
    assert_eq!(site.get_epoch(2), Some(7));
}

#[test]
fn each_request_gets_one_answer_through_other_nodes_or_at_its_timeout() {
    let mut site = Site::start(2, 1);
    site.cut_link(0, 2);
    site.run_for(500);
    site.send_accusation(2, 1);
    site.run_for(100);
    assert_eq!(site.list_answers(2), [(1, true)]);
    site.cut_link(1, 2);
    site.send_accusation(2, 2);
    site.run_for(3_000);
    assert_eq!(site.list_answers(2), [(1, true), (2, false)]);
}

#[test]
fn edge_that_claims_to_be_the_sealer_of_a_later_epoch_is_no_upstream_beside_a_core_node() {
    let mut site = Site::new(2, 1);
    site.alter_message = Some((2, |message| {
        if let LinkMessage::Status(status) = message
            && let Some(route) = &mut status.route
        {
            (route.epoch, route.epoch_age, route.hop_count) = (Epoch(9), Duration::ZERO, Some(0));
        }
    }));
    site.start_epoch(0, Epoch(5));
    site.run_for(3_000);
    assert_eq!(site.nodes[1].get_status().upstream_names, ["0"]);
    site.assert_complete(1, 100);
}

#[test]
fn edge_that_is_the_only_upstream_can_add_nothing_to_a_log() {
    let alterations: [fn(&mut LogEntry); 6] = [
        |entry| {
            let key = SecretKey::from_bytes(&[2; 32]);
            entry.message = wrap_block(create_block(Time::ZERO, entry.block, &key));
        },
        |entry| {
            let mut block = create_block(Time::ZERO, entry.block, &create_key());
            block.media = vec![0x48; CHUNK_SIZE].into();
            entry.message = wrap_block(block);
        },
        |entry| {
            let mut block = create_block(Time::ZERO, entry.block, &create_key());
            block.chunk_signatures[0].0[1][0] ^= 1;
            entry.message = wrap_block(block);
        },
        |entry| entry.block = BlockId::new(Epoch(5), BlockId::MAX_SEQUENCE),
        |entry| {
            let epoch = certify_epoch(Epoch(9));
            let mut start = EpochStart::sign(
                Time::MAX,
                &epoch,
                &create_key(),
                BlockId::new(Epoch(9), 0),
                0,
            );
            start.certificate =
                issue_certificate(Role::Edge(proofcast_proto::EdgeScope::AnyGroup), Epoch(9));
            entry.message = SealerMessage::EpochStarted(start.into());
        },
        |entry| {
            entry.message = SealerMessage::NextEpoch(
                issue_certificate(Role::Edge(proofcast_proto::EdgeScope::AnyGroup), Epoch(9))
                    .into(),
            )
        },
    ];
    for (index, alter_entry) in alterations.into_iter().enumerate() {
        let mut site = Site::start(2, 1);
        site.run_for(50);
        site.cut_link(0, 1);
        let (event_count, mut altered_count) = (site.events[1].len(), 0);
        for _ in 0..100 {
            site.run_for(10);
            for (_, envelope) in site.links.entry((2, 1)).or_default() {
                let mut message = decode_message(&envelope[1..]).unwrap();
                altered_count += get_entry(&mut message).map(alter_entry).iter().count();
                *envelope = Channel::Subscription.encode(&message);
            }
        }
        assert!(altered_count >= 5);
        assert_eq!(site.events[1].len(), event_count, "alteration {index}");
        site.cut_links.clear();
        site.run_for(500);
        site.assert_complete(1, 1_200);
    }
}

//! A few splitters and viewers in virtual time, with an instant store.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{
    Datagram, EpochStart, Join, Link, Message, Notice, Origin, Purpose, Signal, SplitterMessage,
    Takeover, ViewerMessage, decode_message, encode_message,
};
use proofcast_proto::*;
use proofcast_server::{FeedEvent, Splitter};
use proofcast_splitter::{
    ConnectionEvent, DeliveryConfig, Limits, NodeEntry, NodeTable, ServerEvent, SplitterConfig,
    SplitterEvent, StoreEvent,
};
use proofcast_viewer::lab::{Recipient, ViewerHooks};
use proofcast_viewer::{ControlEvent, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::shaped_link::Packet;
pub use self::shaped_link::{Downlink, ShapedLink};

// The fuzz targets include this file from another crate.
#[path = "shaped_link.rs"]
mod shaped_link;

pub const STEP_MS: u64 = 5;

/// By default the source writes one chunk at this interval.
pub const CHUNK_INTERVAL_MS: u64 = 20;

/// Large enough for relaying. The splitter feeds a team of fewer than 8 directly.
pub const TEAM_SIZE: usize = 12;

pub struct Network {
    pub now: Time,
    /// How far the splitters' clock is behind `now`.
    pub splitter_clock_lag: Duration,
    pub stream: StreamId,
    /// By default an active splitter and its standby. Only the first two have a feed.
    pub splitters: Vec<Splitter>,
    pub splitter_keys: Vec<PublicKey>,
    pub splitter_configs: Vec<SplitterConfig>,
    /// The splitters that have lost power, apart from those before `active_index`.
    pub stopped_indices: BTreeSet<usize>,
    /// The senders and receivers among the splitters whose messages are dropped.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// The splitters before this index have lost power.
    pub active_index: usize,
    /// By how many chunks each splitter's feed lags the source, or `None` while it loses them.
    pub feed_lags: [Option<usize>; 2],
    /// The percentage of the stream rate that each feed delivers. The rest adds to its lag.
    pub feed_rates: [usize; 2],
    pub viewers: Vec<ViewerNode>,
    pub splitter_events: Vec<SplitterEvent>,
    /// Every datagram that a state machine sent.
    pub datagrams: Vec<SentDatagram>,
    pub is_dropped: fn(&SentDatagram) -> bool,
    pub drops_connection_attempts: bool,
    pub drops_server_messages: bool,
    pub is_envelope_dropped: fn(&[u8]) -> bool,
    /// Returns the delay of a message between splitters, by its send time, sender and receiver.
    pub get_envelope_delay: Box<dyn FnMut(Time, usize, usize) -> Duration>,
    /// By sender and receiver, in order, each with its earliest arrival time.
    delayed_envelopes: BTreeMap<(usize, usize), VecDeque<(Time, Bytes)>>,
    /// Whether datagrams pass between splitters, whatever happens to their messages.
    pub delivers_beacons: bool,
    /// Whether each splitter is a group of its own, so that the other has the server index 1.
    pub has_two_groups: bool,
    pub drops_commits: bool,
    /// The splitter that exchanges no datagram and accepts no connection.
    pub unreachable_index: Option<usize>,
    /// The splitter whose timers do not run.
    pub paused_index: Option<usize>,
    /// Maps each splitter's address to the only one at which viewer 0 exchanges datagrams with it.
    pub translate_address: fn(SocketAddr) -> SocketAddr,
    /// Returns the source address of a viewer's connections, by its index.
    pub get_connection_address: fn(usize) -> SocketAddr,
    /// Changes the config of each new viewer, by its index.
    pub configure_viewer: fn(usize, &mut ViewerConfig),
    /// The viewer, its number for the connection and the splitter, by the splitter's number.
    pub connections: Vec<(usize, ConnectionId, usize)>,
    pub source: Vec<u8>,
    pub chunks_per_second: u64,
    /// Whether each chunk of the source starts with a PCR.
    pub has_timestamps: bool,
    /// Carries what the first splitter sends to viewers.
    pub link: Option<ShapedLink>,
    /// They follow `link`, by the viewer's index.
    pub downlinks: BTreeMap<usize, Downlink>,
    node_tables: Vec<NodeTable>,
    random: StdRng,
    last_epoch: Epoch,
}

pub struct ViewerNode {
    pub viewer: Viewer,
    pub events: Vec<ViewerEvent>,
    pub session_key: [u8; 32],
}

#[derive(Clone)]
pub struct SentDatagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
    pub message: Message,
    /// The whole notices of a splitter's segment that starts at a message boundary.
    pub notices: Vec<Notice>,
}

impl Network {
    /// Returns a team that has started to relay.
    pub fn start() -> Self {
        Self::start_with(1, 1, 0)
    }

    /// `root_seed` selects the stream, and `seed` the media and the epoch keys.
    pub fn start_with(root_seed: u8, seed: u64, first_block_sequence: u32) -> Self {
        let limits = Limits {
            prefix_join_burst: Some(100),
            ..Limits::default()
        };
        let mut network = Self::create(root_seed, seed, first_block_sequence, &limits);
        network.add_viewers(TEAM_SIZE);
        network.run_for(3_000);
        network
    }

    /// Returns a network without viewers.
    pub fn create(root_seed: u8, seed: u64, first_block_sequence: u32, limits: &Limits) -> Self {
        let mut network = Self::create_without_feed(root_seed, seed, first_block_sequence, limits);
        network.feed_lags = [Some(0); 2];
        network.run_for(100);
        network
    }

    /// Returns a network that has not run, and whose splitters get no media.
    pub fn create_without_feed(
        root_seed: u8,
        seed: u64,
        first_block_sequence: u32,
        limits: &Limits,
    ) -> Self {
        Self::create_configured(root_seed, seed, |config| {
            (config.first_block_sequence, config.limits) = (first_block_sequence, limits.clone())
        })
    }

    /// The same, with any change to both splitters' configs.
    pub fn create_configured(
        root_seed: u8,
        seed: u64,
        configure: impl Fn(&mut SplitterConfig),
    ) -> Self {
        Self::create_groups(root_seed, seed, &[("test", 2, true)], configure)
    }

    /// Returns a network with feeds and open links that has no viewers. Each of `groups` has a name, a
    /// count of processes, and whether it is a core group. An edge has an edge's certificate.
    pub fn create_site(groups: &[(&str, usize, bool)]) -> Self {
        Self::create_configured_site(1, groups, |_| {})
    }

    /// The same, with any change to each splitter's config.
    pub fn create_configured_site(
        seed: u64,
        groups: &[(&str, usize, bool)],
        configure: impl Fn(&mut SplitterConfig),
    ) -> Self {
        let mut network = Self::create_groups(1, seed, groups, configure);
        network.feed_lags = [0, 1].map(|index| {
            (network.splitter_configs.get(index)).and_then(|config| config.is_core.then_some(0))
        });
        (0..network.splitters.len()).for_each(|index| network.open_links(index));
        network.run_for(100);
        network
    }

    /// Returns a network that has not run, has no open link, and whose splitters get no media.
    pub fn create_groups(
        root_seed: u8,
        seed: u64,
        groups: &[(&str, usize, bool)],
        configure: impl Fn(&mut SplitterConfig),
    ) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let root = SecretKey::from_bytes(&[root_seed; 32]);
        let stream = StreamId::from_root_key(root.public_key());
        let entries = Vec::from_iter(groups.iter().flat_map(|&(name, count, is_core)| {
            (0..count).map(move |server_index| NodeEntry {
                group_name: name.to_owned(),
                server_index,
                name: String::new(),
                is_core,
            })
        }));
        let keys = Vec::from_iter(
            entries
                .iter()
                .map(|_| SecretKey::from_bytes(&random.random())),
        );
        let mut splitter_configs = Vec::new();
        let splitters = Vec::from_iter(entries.iter().zip(&keys).map(|(entry, key)| {
            let is_in_group = |other: &NodeEntry| other.group_name == entry.group_name;
            let role = if entry.is_core {
                Role::Splitter
            } else {
                Role::Edge(proofcast_proto::EdgeScope::AnyGroup)
            };
            let server_index = entry.server_index;
            let mut config = SplitterConfig {
                stream,
                certificate: Certificate::issue(&root, role, key.public_key()),
                key: key.clone(),
                placement_secret: [0; 32],
                group_name: entry.group_name.clone(),
                servers: (0..entries.len())
                    .filter(|index| is_in_group(&entries[*index]))
                    .map(|index| vec![get_splitter_address(index)])
                    .collect(),
                server_index,
                server_names: Vec::new(),
                is_core: entry.is_core,
                other_nodes: Vec::from_iter(
                    entries.iter().filter(|other| !is_in_group(other)).cloned(),
                ),
                regions: Default::default(),
                ticket_verifier: None,
                first_block_sequence: 0,
                ladder: Default::default(),
                limits: Limits::default(),
                delivery: DeliveryConfig::default(),
            };
            configure(&mut config);
            splitter_configs.push(config.clone());
            // The process that started first becomes active.
            let started_at = Time::ZERO - Duration::from_secs(2 * u64::from(server_index == 0));
            let mut splitter = Splitter::new(started_at, config, random.random()).unwrap();
            if entry.is_core {
                let read_at = Time::ZERO + Duration::from_millis(STEP_MS);
                splitter.handle_store(started_at, StoreEvent::BansLoaded { read_at });
            }
            splitter
        }));
        Self {
            now: Time::ZERO,
            splitter_clock_lag: Duration::ZERO,
            stream,
            splitters,
            splitter_keys: keys.iter().map(SecretKey::public_key).collect(),
            node_tables: splitter_configs
                .iter()
                .map(SplitterConfig::create_node_table)
                .collect(),
            splitter_configs,
            stopped_indices: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            active_index: 0,
            feed_lags: [None; 2],
            feed_rates: [100; 2],
            viewers: Vec::new(),
            splitter_events: Vec::new(),
            datagrams: Vec::new(),
            is_dropped: |_| false,
            drops_connection_attempts: false,
            drops_server_messages: false,
            is_envelope_dropped: |_| false,
            get_envelope_delay: Box::new(|_, _, _| Duration::ZERO),
            delayed_envelopes: BTreeMap::new(),
            delivers_beacons: false,
            has_two_groups: false,
            drops_commits: false,
            unreachable_index: None,
            paused_index: None,
            translate_address: |address| address,
            get_connection_address: get_viewer_address,
            configure_viewer: |_, _| {},
            connections: Vec::new(),
            source: Vec::new(),
            chunks_per_second: 1_000 / CHUNK_INTERVAL_MS,
            has_timestamps: false,
            link: None,
            downlinks: BTreeMap::new(),
            random,
            last_epoch: Epoch(1_800_000_000),
        }
    }

    /// Reports each link of the splitter at `index` as opened, at the end that sends on it.
    pub fn open_links(&mut self, index: usize) {
        for other_index in (0..self.splitters.len()).filter(|other| *other != index) {
            if let Some(node_index) = self.find_node_index(index, other_index) {
                let now = self.now - self.splitter_clock_lag;
                self.splitters[index].handle_server(now, node_index, ServerEvent::Opened);
            }
        }
    }

    /// Drops the messages between two splitters, in both directions.
    pub fn cut_link(&mut self, first_index: usize, second_index: usize) {
        (self.cut_links).extend([(first_index, second_index), (second_index, first_index)]);
    }

    pub fn is_running(&self, index: usize) -> bool {
        (self.active_index..self.splitters.len()).contains(&index)
            && !self.stopped_indices.contains(&index)
    }

    /// Returns the index at which the splitter at `index` has that at `other_index`, if a link joins them.
    pub fn find_node_index(&self, index: usize, other_index: usize) -> Option<usize> {
        if self.has_two_groups {
            return Some(1);
        }
        let [own, other] = [index, other_index].map(|index| &self.node_tables[index]);
        let node_index = own.find_node(other.own_entry())?;
        (own.own_entry().is_core || own.is_dialed(node_index)).then_some(node_index)
    }

    fn deliver_envelope(&mut self, sender: usize, node_index: usize, envelope: &[u8]) {
        let receiver = (0..self.splitters.len()).find(|index| {
            *index != sender && self.find_node_index(sender, *index) == Some(node_index)
        });
        if let Some(receiver) = receiver
            && !self.drops_server_messages
            && !(self.is_envelope_dropped)(envelope)
            && !self.cut_links.contains(&(sender, receiver))
            && !self.stopped_indices.contains(&receiver)
        {
            let arrival_at = self.now + (self.get_envelope_delay)(self.now, sender, receiver);
            (self
                .delayed_envelopes
                .entry((sender, receiver))
                .or_default())
            .push_back((arrival_at, Bytes::copy_from_slice(envelope)));
            self.deliver_due_envelopes(sender, receiver);
        }
    }

    fn deliver_due_envelopes(&mut self, sender: usize, receiver: usize) {
        while let Some(queue) = self.delayed_envelopes.get_mut(&(sender, receiver))
            && let Some((_, envelope)) = queue.pop_front_if(|(time, _)| *time <= self.now)
            && let Some(sender_index) = self.find_node_index(receiver, sender)
        {
            let event = ServerEvent::Message {
                key: self.splitter_keys[sender],
                bytes: &envelope,
            };
            let now = self.now - self.splitter_clock_lag;
            self.splitters[receiver].handle_server(now, sender_index, event);
        }
    }

    /// Starts a new viewer with the same identity. The old one's connections lead nowhere.
    pub fn restart_viewer(&mut self, index: usize) {
        self.detach_connections(index);
        self.viewers[index] = self.create_viewer(index);
    }

    /// Makes the viewer's connections lead nowhere, without closing them.
    pub fn detach_connections(&mut self, index: usize) {
        for entry in self.connections.iter_mut().filter(|entry| entry.0 == index) {
            entry.1 = ConnectionId(u64::MAX);
        }
    }

    fn create_viewer(&mut self, index: usize) -> ViewerNode {
        let addresses = (0..self.splitters.len())
            .map(get_splitter_address)
            .collect();
        let mut config = ViewerConfig::new(self.stream, addresses, create_identity(index));
        (self.configure_viewer)(index, &mut config);
        ViewerNode {
            viewer: Viewer::new(self.now, config, self.random.random()),
            events: Vec::new(),
            session_key: [0; 32],
        }
    }

    pub fn add_viewers(&mut self, count: usize) {
        for _ in 0..count {
            let viewer = self.create_viewer(self.viewers.len());
            self.viewers.push(viewer);
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            let count_chunks =
                |time: Time| time.as_micros() as u64 * self.chunks_per_second / 1_000_000;
            let next_step_at = self.now + Duration::from_millis(STEP_MS);
            let chunk_count = count_chunks(next_step_at) - count_chunks(self.now);
            self.now = next_step_at;
            (0..chunk_count).for_each(|_| self.write_chunk());
            for (sender, receiver) in Vec::from_iter(self.delayed_envelopes.keys().copied()) {
                self.deliver_due_envelopes(sender, receiver);
            }
            (0..self.splitters.len()).for_each(|index| self.drive_splitter(index));
            self.drive_link();
            (0..self.viewers.len()).for_each(|index| self.drive_viewer(index));
        }
    }

    /// Sends a join with no viewer behind it, and returns the connection if it is admitted.
    pub fn try_join(&mut self, identity_index: usize, address: SocketAddr) -> Option<ConnectionId> {
        self.try_join_at(0, identity_index, address, Join::default())
    }

    /// The same for any splitter and join.
    pub fn try_join_at(
        &mut self,
        index: usize,
        identity_index: usize,
        address: SocketAddr,
        join: Join,
    ) -> Option<ConnectionId> {
        let join = ViewerMessage::Join(join);
        let (splitter, connection) = (
            &mut self.splitters[index],
            ConnectionId(self.random.random()),
        );
        splitter.handle_connection(
            self.now,
            connection,
            ConnectionEvent::Opened {
                address,
                peer_id: create_identity(identity_index).public_key(),
                queue_delay: Duration::ZERO,
            },
        );
        splitter.handle_connection(
            self.now,
            connection,
            ConnectionEvent::Message(&encode_message(&join)),
        );
        std::iter::from_fn(|| splitter.poll_event())
            .any(|event| matches!(event, SplitterEvent::Admitted { .. }))
            .then_some(connection)
    }

    pub fn get_recipient(&self, index: usize) -> Recipient {
        Recipient::Peer(self.viewers[index].viewer.own_slot().unwrap())
    }

    pub fn seal_message(
        &mut self,
        sender: usize,
        recipient: Recipient,
        message: &Message,
    ) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.viewers[sender]
            .viewer
            .seal_message(recipient, message, &mut bytes);
        bytes
    }

    /// Delivers `message` under a valid MAC, as a modified client could.
    pub fn send_to_viewer(
        &mut self,
        sender: usize,
        receiver: usize,
        message: &Message,
    ) -> DatagramOutcome {
        let bytes = self.seal_message(sender, self.get_recipient(receiver), message);
        self.deliver_datagram(
            get_viewer_address(sender),
            get_viewer_address(receiver),
            &bytes,
        )
    }

    pub fn send_to_splitter(
        &mut self,
        sender: usize,
        receiver: usize,
        message: &Message,
    ) -> DatagramOutcome {
        let address = get_splitter_address(receiver);
        let bytes = self.seal_message(sender, Recipient::SplitterAt(address), message);
        self.deliver_datagram(get_viewer_address(sender), address, &bytes)
    }

    pub fn send_as_splitter(&mut self, receiver: usize, message: &Message) -> DatagramOutcome {
        let mut bytes = Vec::new();
        Link::to_viewer(&self.viewers[receiver].session_key).seal(
            Origin::Splitter,
            message,
            &mut bytes,
        );
        self.deliver_datagram(
            get_splitter_address(self.active_index),
            get_viewer_address(receiver),
            &bytes,
        )
    }

    pub fn deliver_datagram(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        bytes: &[u8],
    ) -> DatagramOutcome {
        let index = get_node_index(destination);
        let is_splitter = |address: SocketAddr| address.ip() != get_viewer_address(0).ip();
        let (source, destination) = if source == get_viewer_address(0) && is_splitter(destination) {
            if destination != (self.translate_address)(get_splitter_address(index)) {
                return DatagramOutcome::Ignored;
            }
            (source, get_splitter_address(index))
        } else if destination == get_viewer_address(0)
            && source == get_splitter_address(get_node_index(source))
        {
            ((self.translate_address)(source), destination)
        } else {
            (source, destination)
        };
        if destination == get_viewer_address(index) && index < self.viewers.len() {
            self.viewers[index]
                .viewer
                .handle_datagram(self.now, source, bytes)
        } else if destination == get_splitter_address(index)
            && index < self.splitters.len()
            && !self.stopped_indices.contains(&index)
        {
            self.splitters[index].handle_datagram(self.now - self.splitter_clock_lag, source, bytes)
        } else {
            DatagramOutcome::Ignored
        }
    }

    /// Returns a burst of `payload` with the valid relay signature of the viewer `signer`.
    pub fn create_burst(
        &self,
        signer: usize,
        kind: ContentKind,
        number: ChunkNumber,
        payload: &[u8],
    ) -> Message {
        let content = Content::new(self.stream, kind, number, Bytes::copy_from_slice(payload));
        let signature = RelayStatement::new(&content).sign(
            self.viewers[0].viewer.epoch().unwrap(),
            &create_identity(signer),
        );
        Message::Relay {
            content,
            signature,
            purpose: Purpose::Burst,
        }
    }

    /// Returns the sealed blocks with their manifests, newest first.
    pub fn list_blocks(&self) -> Vec<(BlockId, Bytes)> {
        let blocks = self
            .splitter_events
            .iter()
            .rev()
            .filter_map(|event| match event {
                SplitterEvent::BlockSealed {
                    block, manifest, ..
                } => Some((*block, manifest.clone())),
                _ => None,
            });
        blocks.collect()
    }

    pub fn list_banned_peers(&self) -> Vec<PeerId> {
        let peers = self.splitter_events.iter().filter_map(|event| match event {
            SplitterEvent::ForgeryProven(verdict) => Some(verdict.guilty_peer),
            _ => None,
        });
        peers.collect()
    }

    /// Asserts that the viewer played the source without a gap, up to at most a second ago.
    pub fn assert_playback(&self, index: usize) {
        let mut played = Vec::new();
        for event in &self.viewers[index].events {
            if let ViewerEvent::Play { bytes, .. } = event {
                played.extend_from_slice(bytes);
            }
        }
        let first_chunk_index = self
            .source
            .chunks(CHUNK_SIZE)
            .position(|chunk| played.starts_with(chunk));
        let expected = &self.source
            [first_chunk_index.expect("the output starts with a source chunk") * CHUNK_SIZE..];
        assert!(
            expected.starts_with(&played),
            "the output of viewer {index} differs from the source"
        );
        let feed_lag = self.feed_lags[self.active_index.min(1)].unwrap_or(0);
        let lag_ms = ((expected.len() - played.len()) / CHUNK_SIZE).saturating_sub(feed_lag) as u64
            * CHUNK_INTERVAL_MS;
        assert!(lag_ms <= 1_000, "viewer {index} lags by {lag_ms} ms");
    }

    fn write_chunk(&mut self) {
        for _ in 0..CHUNK_SIZE / PACKET_SIZE {
            let counter = (self.source.len() / PACKET_SIZE % 16) as u8;
            self.source.extend([0x47, 0x01, 0x00, 0x10 | counter]);
            self.source
                .extend(self.random.random::<[u8; PACKET_SIZE - 4]>());
        }
        if self.has_timestamps {
            let start = self.source.len() - CHUNK_SIZE;
            let pcr = ((start / CHUNK_SIZE) as u64 * 90_000 / self.chunks_per_second) << 15;
            self.source[start + 3] |= 0x20;
            self.source[start + 4..start + 6].copy_from_slice(&[7, 0x10]);
            self.source[start + 6..start + 12].copy_from_slice(&pcr.to_be_bytes()[2..]);
        }
        for (index, lag) in self.feed_lags.into_iter().enumerate() {
            let rate = self.feed_rates[index];
            match lag {
                Some(lag) if self.source.len() / CHUNK_SIZE * rate % 100 < rate => {
                    self.feed_chunk(index, lag)
                }
                _ => self.feed_lags[index] = lag.map(|lag| lag + 1),
            }
        }
    }

    /// Gives a splitter the chunk that the source wrote `lag` chunks before its last.
    pub fn feed_chunk(&mut self, index: usize, lag: usize) {
        if let Some(chunk) = self.source.rchunks(CHUNK_SIZE).nth(lag)
            && !self.stopped_indices.contains(&index)
        {
            self.splitters[index].handle_feed(
                self.now - self.splitter_clock_lag,
                FeedEvent::Media {
                    packets: Bytes::copy_from_slice(chunk),
                    is_start_point: false,
                },
            );
        }
    }

    fn transmit_datagram(&mut self, source: SocketAddr, destination: SocketAddr, bytes: &[u8]) {
        if self.delivers_beacons
            && source.ip() == destination.ip()
            && source.ip() == get_splitter_address(0).ip()
        {
            self.deliver_datagram(source, destination, bytes);
        }
        if proofcast_proto::wire::JoinProbe::parse(bytes).is_some() {
            self.deliver_datagram(source, destination, bytes);
        }
        // A viewer that a test gave an oversized turn relays an oversized datagram.
        let Ok(Datagram { message, .. }) = Datagram::parse(self.stream, bytes) else {
            return;
        };
        let notices = match (&message, self.viewers.get(get_node_index(destination))) {
            (Message::Signal(Signal::Segment(segment)), Some(node)) => {
                decrypt_notices(&node.session_key, segment)
            }
            _ => Vec::new(),
        };
        let datagram = SentDatagram {
            notices,
            source,
            destination,
            bytes: bytes.to_vec(),
            message,
        };
        let is_unreachable = (self.unreachable_index.map(get_splitter_address))
            .is_some_and(|address| [source, destination].contains(&address));
        if !is_unreachable && !(self.is_dropped)(&datagram) {
            self.deliver_datagram(source, destination, bytes);
        }
        self.datagrams.push(datagram);
    }

    fn drive_link(&mut self) {
        while let Some(link) = &mut self.link
            && let Some(packet) = link.poll_packet(self.now)
        {
            let index = match &packet {
                Packet::Datagram(..) if self.random.random_bool(link.loss_ratio) => continue,
                Packet::Datagram(destination, _) => Some(*destination)
                    .filter(|address| address.ip() == get_viewer_address(0).ip())
                    .map(get_node_index),
                Packet::Control(connection, _) => {
                    (self.connections.get(connection.0 as usize)).map(|entry| entry.0)
                }
            };
            match (
                index.and_then(|index| self.downlinks.get_mut(&index)),
                packet,
            ) {
                (Some(downlink), Packet::Datagram(destination, bytes)) => {
                    downlink.link.push_datagram(self.now, destination, bytes)
                }
                (Some(downlink), Packet::Control(connection, message)) => {
                    downlink.link.push_control(connection, message)
                }
                (None, packet) => self.deliver_packet(packet),
            }
        }
        let packets = Vec::from_iter(
            (self.downlinks.values_mut())
                .flat_map(|downlink| downlink.poll_packets(self.now, &mut self.random)),
        );
        packets
            .into_iter()
            .for_each(|packet| self.deliver_packet(packet));
    }

    fn deliver_packet(&mut self, packet: Packet) {
        match packet {
            Packet::Datagram(destination, bytes) => {
                self.transmit_datagram(get_splitter_address(0), destination, &bytes)
            }
            Packet::Control(connection, message) => {
                self.notify_viewer(connection, ControlEvent::Message(&message))
            }
        }
    }

    fn drive_splitter(&mut self, index: usize) {
        if self.paused_index == Some(index) || !self.is_running(index) {
            return;
        }
        let (now, mut bytes) = (self.now - self.splitter_clock_lag, Vec::new());
        self.splitters[index].handle_timeout(now);
        while let Some(destination) = self.splitters[index].poll_transmit(now, &mut bytes) {
            match self.link.as_mut().filter(|_| index == 0) {
                Some(link) => link.push_datagram(self.now, destination, bytes.clone()),
                None => self.transmit_datagram(get_splitter_address(index), destination, &bytes),
            }
        }
        while let Some(event) = self.splitters[index].poll_event() {
            match &event {
                SplitterEvent::SendControl {
                    connection,
                    message,
                } => match self.link.as_mut().filter(|_| index == 0) {
                    Some(link) => link.push_control(*connection, message.clone()),
                    None => self.notify_viewer(*connection, ControlEvent::Message(message)),
                },
                SplitterEvent::Disconnect { connection } => {
                    self.notify_viewer(*connection, ControlEvent::Closed)
                }
                SplitterEvent::SendServer {
                    server_index,
                    message,
                } => self.deliver_envelope(index, *server_index, message),
                SplitterEvent::ReserveEpochs { count, .. } => {
                    self.splitters[index].handle_store(
                        now,
                        StoreEvent::EpochsReserved(Epoch(self.last_epoch.0 + 1)),
                    );
                    self.last_epoch.0 += count;
                }
                SplitterEvent::CommitBan(ban) if !self.splitter_configs[index].is_core => {
                    let event = StoreEvent::BansSpooled(vec![ban.key.peer_id]);
                    self.splitters[index].handle_store(now, event)
                }
                SplitterEvent::CommitBan(ban) if !self.drops_commits => {
                    self.splitters[index].handle_store(now, StoreEvent::BansStored(vec![ban.key]))
                }
                _ => {}
            }
            self.splitter_events.push(event);
        }
    }

    fn notify_viewer(&mut self, connection: ConnectionId, event: ControlEvent) {
        let Some(&(index, connection, _)) = self.connections.get(connection.0 as usize) else {
            return;
        };
        if let ControlEvent::Message(message) = event
            && let Ok(SplitterMessage::Welcome(welcome)) = decode_message(message)
        {
            self.viewers[index].session_key = welcome.session_key;
        }
        self.viewers[index]
            .viewer
            .handle_control(self.now, connection, event);
    }

    fn drive_viewer(&mut self, index: usize) {
        let (now, mut bytes) = (self.now, Vec::new());
        let splitter_now = now - self.splitter_clock_lag;
        self.viewers[index].viewer.handle_timeout(now);
        while let Some(destination) = self.viewers[index].viewer.poll_transmit(now, &mut bytes) {
            self.transmit_datagram(get_viewer_address(index), destination, &bytes);
        }
        while let Some(event) = self.viewers[index].viewer.poll_event() {
            match &event {
                ViewerEvent::Connect {
                    connection,
                    address,
                } => self.open_connection(index, *connection, get_node_index(*address)),
                ViewerEvent::SendControl {
                    connection,
                    message,
                } => {
                    if let Some((splitter, id)) = self.find_connection(index, *connection) {
                        splitter.handle_connection(
                            splitter_now,
                            id,
                            ConnectionEvent::Message(message),
                        );
                    }
                }
                ViewerEvent::Disconnect { connection } => {
                    if let Some((splitter, id)) = self.find_connection(index, *connection) {
                        splitter.handle_connection(splitter_now, id, ConnectionEvent::Closed);
                    }
                }
                _ => {}
            }
            self.viewers[index].events.push(event);
        }
    }

    fn open_connection(&mut self, index: usize, connection: ConnectionId, splitter_index: usize) {
        if self.is_running(splitter_index)
            && !self.drops_connection_attempts
            && self.unreachable_index != Some(splitter_index)
        {
            let id = ConnectionId(self.connections.len() as u64);
            self.connections.push((index, connection, splitter_index));
            self.splitters[splitter_index].handle_connection(
                self.now - self.splitter_clock_lag,
                id,
                ConnectionEvent::Opened {
                    address: (self.get_connection_address)(index),
                    peer_id: create_identity(index).public_key(),
                    queue_delay: Duration::ZERO,
                },
            );
            if (self.splitter_configs.get(splitter_index))
                .is_some_and(|config| config.certificate.role.is_edge())
            {
                self.notify_viewer(id, ControlEvent::EdgeKey);
            }
            self.notify_viewer(id, ControlEvent::Opened);
        }
    }

    pub fn find_connection(
        &mut self,
        index: usize,
        connection: ConnectionId,
    ) -> Option<(&mut Splitter, ConnectionId)> {
        let id = self
            .connections
            .iter()
            .position(|entry| (entry.0, entry.1) == (index, connection))?;
        Some((
            &mut self.splitters[self.connections[id].2],
            ConnectionId(id as u64),
        ))
    }
}

impl SentDatagram {
    pub fn is_burst(&self) -> bool {
        matches!(
            self.message,
            Message::Relay {
                purpose: Purpose::Burst,
                ..
            }
        )
    }
}

fn decrypt_notices(session_key: &[u8; 32], segment: &Segment) -> Vec<Notice> {
    let (key, mut start) = (ControlKey::to_splitter(session_key), 0);
    Vec::from_iter(std::iter::from_fn(|| {
        let (prefix, rest) = segment.bytes[start..].split_first_chunk()?;
        let bytes = rest.get(..u16::from_be_bytes(*prefix).into())?;
        let offset = segment.offset + start as u64;
        start += prefix.len() + bytes.len();
        decode_message(&key.decrypt_message(segment.acknowledgement.stream_id, offset, bytes)?).ok()
    }))
}

/// Viewers have the same identities in every network.
pub fn create_identity(index: usize) -> SecretKey {
    SecretKey::from_bytes(&[100 + index as u8; 32])
}

pub fn get_viewer_address(index: usize) -> SocketAddr {
    ([198, 51, 100, 1], index as u16 + 1).into()
}

pub fn get_splitter_address(index: usize) -> SocketAddr {
    ([192, 0, 2, 1], index as u16 + 1).into()
}

pub fn get_node_index(address: SocketAddr) -> usize {
    address.port().saturating_sub(1).into()
}

/// Returns the first segment of a new control stream, on which the holder of `key` takes a viewer over
/// into `epoch`, and into the generation of the same number. `key` is the epoch key too.
pub fn create_takeover_segment(
    session_key: &[u8; 32],
    key: &SecretKey,
    epoch: &VerifiedEpoch,
    now: Time,
) -> Message {
    let splitter = epoch.certificate().splitter.clone();
    let takeover = Takeover {
        certificate: GenerationCertificate::issue(
            epoch.stream(),
            key,
            splitter,
            Generation(epoch.number().0),
        ),
        replaces: None,
        address: get_splitter_address(0),
        resume_window_ms: u16::MAX,
    };
    let start = EpochStart::sign(now, epoch, key, BlockId::new(epoch.number(), 0), 0);
    let mut stream =
        ControlStream::new(ControlStreamId([9; 6]), ControlKey::to_viewer(session_key));
    for notice in [
        Notice::Takeover(takeover.into()),
        Notice::EpochStart(start.into()),
    ] {
        stream.push_message(now, &encode_message(&notice), Urgency::Routine);
    }
    Message::Signal(Signal::Segment(stream.poll_segment(now).unwrap()))
}

//! No sequence of splitter-to-splitter messages and directory records panics a standby, before or
//! after its takeover.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use proofcast_fuzz::network::get_splitter_address;
use proofcast_fuzz::split_records;
use proofcast_proto::{Certificate, Epoch, PACKET_SIZE, Role, SecretKey, StreamId, Time};
use proofcast_server::{FeedEvent, Splitter};
use proofcast_splitter::{ServerEvent, SplitterConfig, StoreEvent};

/// Below the gap that a splitter takes for a pause of its own process.
const STEP: Duration = Duration::from_millis(100);

/// Enough for a takeover and its first blocks.
const FINAL_STEP_COUNT: usize = 10;

/// Above the epochs of the seeds.
const RESERVED_EPOCH: Epoch = Epoch(1_900_000_000);

/// Has the root key of the recorded broadcast, so that the seeds' certificates verify.
static CONFIG: LazyLock<SplitterConfig> = LazyLock::new(|| {
    let [root, key] = [1, 2].map(|seed| SecretKey::from_bytes(&[seed; 32]));
    SplitterConfig {
        stream: StreamId::from_root_key(root.public_key()),
        certificate: Certificate::issue(&root, Role::Splitter, key.public_key()),
        key,
        placement_secret: [0; 32],
        group_name: "standby".to_owned(),
        servers: vec![vec![get_splitter_address(0)], vec![get_splitter_address(1)]],
        server_index: 1,
        server_names: Vec::new(),
        is_core: true,
        other_nodes: Vec::new(),
        ticket_verifier: None,
        regions: Default::default(),
        first_block_sequence: 0,
        ladder: Default::default(),
        limits: Default::default(),
        delivery: Default::default(),
    }
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut now, mut datagram) = (Time::ZERO, Vec::new());
    let mut standby = Splitter::new(now, CONFIG.clone(), [0; 32]).expect("the config is valid");
    standby.handle_store(
        now,
        StoreEvent::BansLoaded {
            read_at: Time::ZERO,
        },
    );
    standby.handle_store(now, StoreEvent::EpochsReserved(RESERVED_EPOCH));
    for message in split_records(bytes).chain([&[][..]; FINAL_STEP_COUNT]) {
        standby.handle_server(
            now,
            0,
            ServerEvent::Message {
                key: CONFIG.key.public_key(),
                bytes: message,
            },
        );
        standby.handle_store(now, StoreEvent::GroupRecord(message.to_vec().into()));
        standby.handle_feed(
            now,
            FeedEvent::Media {
                packets: Bytes::from_static(&[0x47; PACKET_SIZE]),
                is_start_point: false,
            },
        );
        standby.handle_timeout(now);
        while standby.poll_transmit(now, &mut datagram).is_some() {}
        while standby.poll_event().is_some() {}
        standby.get_status(now);
        now = now + STEP;
    }
});

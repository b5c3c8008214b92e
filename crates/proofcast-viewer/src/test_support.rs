//! Keys, epochs, teams and blocks for the tests of the parts.

use std::net::SocketAddr;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use proofcast_proto::wire::{
    EdgeQuotas, EpochStart, Hello, Message, Purpose, RosterEntry, RosterUpdate, Takeover,
};
use proofcast_proto::{
    BlockHeader, BlockId, BlockKey, BlockKeySchedule, CHUNK_SIZE, Certificate, Content,
    ContentKind, DeliveryParameters, Epoch, EpochCertificate, Generation, GenerationCertificate,
    RelayStatement, Role, SealedBlock, SecretKey, Slot, StreamId, Time, VerifiedEpoch,
    VerifiedManifest, iterate_mask, millis,
};

use crate::api::ViewerConfig;
use crate::block_buffer::BlockBuffer;
use crate::epoch_table::{EpochBoundary, EpochTable};
use crate::messages::Arrival;
use crate::peers::PeerTable;
use crate::stream_view::StreamView;

/// Arguments of [`create_key`]. A teammate's is its slot.
pub const ROOT_KEY: u8 = 250;
pub const SPLITTER_KEY: u8 = 251;
pub const EPOCH_KEY: u8 = 252;
pub const VIEWER_KEY: u8 = 253;

pub const DATA_COUNT: usize = 12;
pub const PARITY_COUNT: usize = 3;
pub const DATA_MASK: u64 = (1 << DATA_COUNT) - 1;
pub const BLOCK_SIZE: usize = DATA_COUNT * CHUNK_SIZE;

pub const HELLO: Hello = Hello {
    needs_reply: false,
    accepts_bursts: true,
};

/// Epoch 1, a team that is reachable from time 0, and an empty block buffer.
pub struct Fixture {
    pub epochs: EpochTable,
    pub peers: PeerTable,
    pub blocks: BlockBuffer,
}

impl Fixture {
    pub fn new(peer_count: u16) -> Self {
        let mut epochs = EpochTable::new(get_stream());
        epochs.push_epoch(Time::ZERO, create_epoch(1), create_boundary(1), Time::ZERO);
        let mut peers = create_peer_table(&create_config(), peer_count);
        for index in 0..peer_count {
            peers.handle_hello(Time::ZERO, Slot(index), get_address(index), HELLO);
        }
        Self {
            epochs,
            peers,
            blocks: BlockBuffer::new(get_stream()),
        }
    }

    pub fn create_view(&self, time_ms: u64) -> StreamView<'_> {
        StreamView {
            now: get_time(time_ms),
            delivery: DeliveryParameters::default(),
            epochs: &self.epochs,
            peers: &self.peers,
        }
    }

    /// Stores the manifest of `block` and its chunks in `chunk_mask`.
    pub fn store_block(&mut self, block: &SealedBlock, chunk_mask: u64) {
        let (id, sealed_at, interval) = (block.header.block, block.header.sealed_at, millis(170));
        self.blocks.expect_block(id, sealed_at, interval);
        (self.blocks).expect_block(id.get_next(), sealed_at + interval, interval);
        self.blocks.set_manifest(verify_manifest(block), sealed_at);
        self.store_chunks(block, chunk_mask);
    }

    pub fn store_chunks(&mut self, block: &SealedBlock, chunk_mask: u64) {
        let manifest = verify_manifest(block);
        for index in iterate_mask(chunk_mask) {
            let chunk = manifest.verify_chunk(block.chunks[index].clone());
            self.blocks.insert_chunk(chunk.unwrap());
        }
    }
}

pub fn get_time(time_ms: u64) -> Time {
    Time::ZERO + millis(time_ms)
}

pub fn get_address(index: u16) -> SocketAddr {
    ([192, 0, 2, 1], 1_000 + index).into()
}

pub fn get_stream() -> StreamId {
    StreamId::from_root_key(create_key(ROOT_KEY).public_key())
}

pub fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_bytes(&[seed; 32])
}

pub fn create_random(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn create_config() -> ViewerConfig {
    ViewerConfig::new(get_stream(), vec![get_address(901)], create_key(VIEWER_KEY))
}

pub fn create_splitter_certificate(seed: u8) -> Certificate {
    Certificate::issue(
        &create_key(ROOT_KEY),
        Role::Splitter,
        create_key(seed).public_key(),
    )
}

/// The splitter of generation `number` has the address with index `900 + number`.
pub fn create_takeover(number: u32) -> Takeover {
    let (key, splitter) = (
        create_key(SPLITTER_KEY),
        create_splitter_certificate(SPLITTER_KEY),
    );
    Takeover {
        certificate: GenerationCertificate::issue(get_stream(), &key, splitter, Generation(number)),
        replaces: None,
        address: get_address(900 + number as u16),
        resume_window_ms: 0,
    }
}

pub fn create_boundary(number: u32) -> EpochBoundary {
    EpochBoundary {
        first_block: BlockId::new(Epoch(number), 0),
        first_position: 0,
    }
}

pub fn create_epoch_start(number: u32) -> EpochStart {
    let (epoch, first_block) = (create_epoch(number), BlockId::new(Epoch(number), 0));
    EpochStart::sign(Time::ZERO, &epoch, &create_key(EPOCH_KEY), first_block, 0)
}

pub fn create_epoch(number: u32) -> VerifiedEpoch {
    let certificate = EpochCertificate::issue(
        get_stream(),
        &create_key(SPLITTER_KEY),
        create_splitter_certificate(SPLITTER_KEY),
        Epoch(number),
        Epoch(1),
        create_key(EPOCH_KEY).public_key(),
    );
    certificate.verify(get_stream()).unwrap()
}

pub fn create_entry(index: u16) -> RosterEntry {
    RosterEntry {
        account_seal: None,
        peer_id: create_key(index as u8).public_key(),
        nonce: index.into(),
        revision: 1,
        address: get_address(index),
        needs_small_datagrams: false,
        is_offline: false,
        is_bounded: false,
        is_receive_only: false,
        quotas: Some(EdgeQuotas {
            download_percent: 15,
            upload_percent: 15,
        }),
    }
}

pub fn create_snapshot(peer_count: u16) -> RosterUpdate {
    RosterUpdate {
        own_entry: Some((Slot(peer_count), 7)),
        is_snapshot: true,
        quotas: Vec::new(),
        entries: (0..peer_count)
            .map(|index| (Slot(index), Some(create_entry(index))))
            .collect(),
    }
}

/// Returns a table in which no teammate is reachable yet.
pub fn create_peer_table(config: &ViewerConfig, peer_count: u16) -> PeerTable {
    let mut peers = PeerTable::new(config, [1; 32]);
    peers.apply_update(Time::ZERO, create_snapshot(peer_count));
    peers
}

pub fn get_block_id(sequence: u32) -> BlockId {
    BlockId::new(Epoch(1), sequence)
}

/// Returns block `sequence` of epoch 1, with random media.
pub fn create_block(sequence: u32, sealed_at_ms: u64) -> SealedBlock {
    let mut media = vec![0; BLOCK_SIZE];
    create_random(sequence.into()).fill_bytes(&mut media);
    let header = BlockHeader {
        block: get_block_id(sequence),
        position: u64::from(sequence) * BLOCK_SIZE as u64,
        has_discontinuity: false,
        sealed_at: get_time(sealed_at_ms),
        age_ms: 0,
    };
    seal_block(header, media)
}

pub fn seal_block(header: BlockHeader, media: Vec<u8>) -> SealedBlock {
    let key = create_key(EPOCH_KEY);
    SealedBlock::seal(get_stream(), &key, header, media.into(), PARITY_COUNT)
}

pub fn derive_block_key(secret: u8, block: BlockId) -> BlockKey {
    BlockKeySchedule::new(&[secret; 32], get_stream())
        .derive_key(create_key(EPOCH_KEY).public_key(), block)
}

/// Seals the media of `block` again, under the key of secret 1.
pub fn encrypt_block(block: &SealedBlock) -> SealedBlock {
    let (key, block_key) = (
        create_key(EPOCH_KEY),
        derive_block_key(1, block.header.block),
    );
    SealedBlock::seal_with_key(
        get_stream(),
        &key,
        Some(&block_key),
        block.header,
        block.media.clone(),
        PARITY_COUNT,
    )
}

pub fn create_forged_chunk(sequence: u32, index: usize) -> Content {
    let number = get_block_id(sequence).get_chunk_number(index);
    Content::new(get_stream(), ContentKind::Chunk, number, "forged".into())
}

/// Returns a burst from the teammate in slot 0 at time 0. Only `signing_key` 0 gives a valid signature.
pub fn create_arrival(content: Content, signing_key: u8) -> Arrival {
    let signature = RelayStatement::new(&content).sign(&create_epoch(1), &create_key(signing_key));
    let message = Message::Relay {
        content,
        signature,
        purpose: Purpose::Burst,
    };
    Arrival::from_peer(Time::ZERO, Slot(0), create_entry(0).peer_id, message).unwrap()
}

pub fn verify_manifest(block: &SealedBlock) -> VerifiedManifest {
    let epoch = create_epoch(block.header.block.epoch().0);
    VerifiedManifest::verify(&epoch, block.header.block, block.manifest.clone()).unwrap()
}

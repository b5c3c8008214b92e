//! Fixtures for unit tests.

use proofcast_proto::{
    Accusation, BlockHeader, BlockId, CHUNK_SIZE, Certificate, Content, ContentKind, Epoch,
    EpochCertificate, Evidence, Proof, RelayStatement, Role, SealedBlock, SecretKey, StreamId,
    Time,
};

use crate::config::{Limits, SplitterConfig};
use crate::delivery_config::DeliveryConfig;

pub fn create_root_key() -> SecretKey {
    SecretKey::from_bytes(&[200; 32])
}

/// Returns the config of one process in a group of three.
pub fn create_config(server_index: usize) -> SplitterConfig {
    let (root, key) = (
        create_root_key(),
        SecretKey::from_bytes(&[201 + server_index as u8; 32]),
    );
    SplitterConfig {
        stream: StreamId::from_root_key(root.public_key()),
        certificate: Certificate::issue(&root, Role::Splitter, key.public_key()),
        key,
        placement_secret: [0; 32],
        group_name: "test".to_owned(),
        servers: Vec::from_iter((1..=3).map(|port| vec![([192, 0, 2, 1], port).into()])),
        server_index,
        server_names: Vec::new(),
        is_core: true,
        other_nodes: Vec::new(),
        ticket_verifier: None,
        regions: Default::default(),
        first_block_sequence: 0,
        ladder: Default::default(),
        limits: Limits::default(),
        delivery: DeliveryConfig::default(),
    }
}

/// Returns the proof that an identity signed a forged manifest in an epoch of process 0.
pub fn create_proof(identity_seed: u8) -> Proof {
    let (config, identity) = (
        create_config(0),
        SecretKey::from_bytes(&[identity_seed; 32]),
    );
    let SplitterConfig {
        stream,
        key,
        certificate,
        ..
    } = config;
    let epoch = EpochCertificate::issue(
        stream,
        &key,
        certificate,
        Epoch(1),
        Epoch(1),
        key.public_key(),
    );
    let epoch = epoch.verify(stream).unwrap();
    let number = BlockId::new(Epoch(1), 0).get_chunk_number(0);
    let forgery = bytes::Bytes::from_static(&[0x47; 93]);
    let content = Content::new(stream, ContentKind::Manifest, number, forgery.clone());
    let statement = RelayStatement::new(&content);
    let accusation = Accusation {
        accused: identity.public_key(),
        statement,
        signature: statement.sign(&epoch, &identity),
    };
    accusation.into_proof(&epoch, Evidence::Manifest(forgery))
}

pub fn create_block(sequence: u32, data_count: usize, parity_count: usize) -> SealedBlock {
    let header = BlockHeader {
        block: BlockId::new(Epoch(1), sequence),
        position: 0,
        has_discontinuity: false,
        sealed_at: Time::ZERO,
        age_ms: 0,
    };
    let (config, media) = (create_config(0), vec![0x47; data_count * CHUNK_SIZE]);
    SealedBlock::seal(
        config.stream,
        &config.key,
        header,
        media.into(),
        parity_count,
    )
}

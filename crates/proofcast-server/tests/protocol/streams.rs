//! Proofs from named streams and under expiring certificates.

use std::num::NonZeroU64;

use bytes::Bytes;
use proofcast_proto::{
    Accusation, BlockId, Certificate, Content, ContentKind, Epoch, EpochCertificate, Evidence,
    Proof, RelayStatement, Role, SecretKey, StreamId, VerifiedEpoch,
};

use crate::network::create_identity;

const FIXTURE: &[u8] = include_bytes!("../../../proofcast-proto/tests/fixtures/version_3.proof");
const ATTESTED_FIXTURE: &[u8] =
    include_bytes!("../../../proofcast-proto/tests/fixtures/version_4.proof");

#[test]
fn proof_under_an_expired_certificate_verifies_with_any_stream_of_its_broadcaster() {
    let [root, key] = [1, 2].map(|seed| SecretKey::from_bytes(&[seed; 32]));
    let stream = StreamId::new(root.public_key(), "cup-final".parse().unwrap());
    let splitter = Certificate::issue_with_expiry(
        &root,
        Role::Splitter,
        key.public_key(),
        NonZeroU64::new(1_700_000_000),
    );
    let epoch =
        EpochCertificate::issue(stream, &key, splitter, Epoch(7), Epoch(7), key.public_key());
    let epoch = epoch.verify(stream).unwrap();
    let proof = create_proof(&epoch, 0);
    let attested = (proof
        .to_accusation()
        .attest_unissued(&epoch, &key, BlockId::new(Epoch(7), 0)))
    .unwrap();
    assert_eq!(attested.to_bytes(), ATTESTED_FIXTURE);
    assert_eq!(Proof::from_bytes(ATTESTED_FIXTURE).as_ref(), Ok(&attested));
    assert!(attested.verify(stream).is_ok());
    assert_eq!(proof.to_bytes(), FIXTURE);
    assert_eq!(Proof::from_bytes(FIXTURE).as_ref(), Ok(&proof));
    assert!(proof.verify(stream).is_ok());
    assert!(
        proof
            .verify(StreamId::from_root_key(root.public_key()))
            .is_ok()
    );
    assert!(
        proof
            .verify(StreamId::new(key.public_key(), stream.name()))
            .is_err()
    );
}

/// Returns the proof that the viewer `viewer_index` signed a forged manifest under `epoch`.
pub fn create_proof(epoch: &VerifiedEpoch, viewer_index: usize) -> Proof {
    let identity = create_identity(viewer_index);
    let number = BlockId::new(epoch.number(), 0).get_chunk_number(0);
    let forgery = Bytes::from_static(&[0x47; 93]);
    let content = Content::new(
        epoch.stream(),
        ContentKind::Manifest,
        number,
        forgery.clone(),
    );
    let statement = RelayStatement::new(&content);
    let accusation = Accusation {
        accused: identity.public_key(),
        statement,
        signature: statement.sign(epoch, &identity),
    };
    accusation.into_proof(epoch, Evidence::Manifest(forgery))
}

//! A proof has one encoding, and no input other than the fixture verifies under the fixture's link.

#![no_main]

use std::sync::LazyLock;

use proofcast_proto::{Manifest, Proof, StreamLink};

const PROOF: &[u8] = include_bytes!("../../crates/proofcast-proto/tests/fixtures/version_1.proof");
const LINK_TEXT: &str = include_str!("../../crates/proofcast-proto/tests/fixtures/version_1.link");

static LINK: LazyLock<StreamLink> =
    LazyLock::new(|| LINK_TEXT.parse().expect("the fixture is a valid link"));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(manifest) = Manifest::parse(bytes.to_vec().into()) {
        assert!(manifest.data_count() <= manifest.chunk_count());
    }
    if let Ok(proof) = Proof::from_bytes(bytes) {
        assert_eq!(proof.to_bytes(), bytes);
        assert_eq!(proof.verify(LINK.stream).is_ok(), bytes == PROOF);
    }
});

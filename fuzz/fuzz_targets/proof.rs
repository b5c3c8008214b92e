//! A proof has one encoding, and no input other than the fixture verifies under the fixture's link.

#![no_main]

use proofcast_fuzz::{LINK, PROOF};
use proofcast_proto::{Manifest, Proof};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(manifest) = Manifest::parse(bytes.to_vec().into()) {
        assert!(manifest.data_count() <= manifest.chunk_count());
    }
    if let Ok(proof) = Proof::from_bytes(bytes) {
        assert_eq!(proof.to_bytes(), bytes);
        assert_eq!(proof.verify(LINK.stream).is_ok(), bytes == PROOF);
    }
});

//! A certificate, which is also a splitter's TLS certificate entry, has one encoding, and no input
//! other than the fixture's verifies.

#![no_main]

use proofcast_fuzz::{LINK, PROOF};
use proofcast_proto::{Certificate, Proof};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(certificate) = Certificate::from_bytes(bytes) else {
        return;
    };
    assert_eq!(certificate.to_bytes(), bytes);
    let proof = Proof::from_bytes(PROOF).expect("the fixture is a valid proof");
    assert_eq!(
        certificate.verify(LINK.stream, certificate.role).is_ok(),
        certificate == proof.epoch.splitter
    );
});

//! No path or body from an HTTP cache causes a panic.

#![no_main]

use proofcast_fuzz::LINK;
use proofcast_proto::RevocationList;
use proofcast_proto::cache::{BlockFetch, BlockObject, CachePath, VerifiedLiveDocument};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    if let Some(path) = CachePath::parse(LINK.stream, &text) {
        assert_eq!(
            CachePath::parse(LINK.stream, &path.to_path(LINK.stream)),
            Some(path)
        );
    }
    let body = bytes.to_vec().into();
    let block = BlockObject::parse(&body)
        .map(|object| object.manifest().header().block)
        .unwrap_or_default();
    for chunks in [None, Some(0..1), Some(1..3)] {
        let fetch = BlockFetch { block, chunks };
        for is_encrypted in [false, true] {
            let _ = fetch.decode_response(LINK.stream, &body, is_encrypted);
        }
    }
    // The seed has a genuine certificate, but another key's signature.
    assert!(VerifiedLiveDocument::verify(bytes, &RevocationList::new(LINK.stream), 0).is_err());
});

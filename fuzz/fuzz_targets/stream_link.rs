//! Any stream link that parses survives a round trip.

#![no_main]

use proofcast_proto::StreamLink;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(link) = String::from_utf8_lossy(bytes).parse::<StreamLink>() {
        assert_eq!(link.to_string().parse(), Ok(link));
    }
});

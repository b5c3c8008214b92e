//! Any control message that decodes survives a round trip.

#![no_main]

use proofcast_proto::wire::{SplitterMessage, ViewerMessage, decode_message, encode_message};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = decode_message::<ViewerMessage>(bytes) {
        assert_eq!(decode_message(&encode_message(&message)), Ok(message));
    }
    if let Ok(message) = decode_message::<SplitterMessage>(bytes) {
        assert_eq!(decode_message(&encode_message(&message)), Ok(message));
    }
});

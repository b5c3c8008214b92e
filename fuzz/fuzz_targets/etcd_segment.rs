//! A segment of the ban log and the log's end each have one encoding.

#![no_main]

use proofcast_store::segment::{decode_cursor, decode_segment, encode_cursor, encode_segment};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(entries) = decode_segment(bytes) {
        assert_eq!(encode_segment(&entries), bytes);
    }
    if let Some(cursor) = decode_cursor(bytes) {
        assert_eq!(encode_cursor(cursor), bytes);
    }
});

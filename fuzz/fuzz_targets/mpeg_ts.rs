//! Framing a byte stream yields only whole packets, and the later stages pass them on unchanged.

#![no_main]

use proofcast_fuzz::media::{assert_whole_packets, check_packet_stages};
use proofcast_media::Framer;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut framer = Framer::default();
    let read_size = usize::from(bytes.last().copied().unwrap_or(0)) * 7 + 1;
    let outputs = bytes
        .chunks(read_size)
        .filter_map(|read| framer.push(read).ok());
    let packets = Vec::from_iter(outputs).concat();
    assert_eq!(framer.finish().is_ok(), !packets.is_empty());
    assert_whole_packets(&packets);
    check_packet_stages(&packets);
});

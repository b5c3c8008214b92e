//! Any sequence of datagrams yields only whole packets, and no more bytes than it has.

#![no_main]

use proofcast_fuzz::media::assert_whole_packets;
use proofcast_fuzz::split_records;
use proofcast_media::DatagramFramer;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut framer = DatagramFramer::default();
    let outputs = split_records(bytes).filter_map(|datagram| framer.push(datagram).ok());
    let packets = Vec::from_iter(outputs).concat();
    assert_whole_packets(&packets);
    assert!(packets.len() + framer.take_discarded_byte_count() <= bytes.len());
});

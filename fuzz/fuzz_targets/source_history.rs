//! A well-formed history can be continued and compared with any packets.

#![no_main]

use std::time::Duration;

use proofcast_media::{Timestamp, split_packets};
use proofcast_proto::SourceHistory;
use proofcast_proto::wire::decode_message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let decoded = decode_message::<SourceHistory>(bytes).ok();
    let offered = (decoded.filter(SourceHistory::is_well_formed)).unwrap_or_default();
    let mut played = offered.clone();
    for packet in split_packets(bytes) {
        let index = played.end_index();
        played.record_packet(index, packet);
        if let Some(timestamp) = Timestamp::parse(packet) {
            played.order_timestamp(&offered, index, timestamp, Duration::ZERO);
            offered.order_timestamp(&played, index, timestamp, Duration::ZERO);
        }
    }
    played.order_payload(&offered, 0);
    played.continue_with(offered.summarize(), 0);
});

//! Reaches the PAT, PMT and keyframe parsers, which a wrong CRC hides from the `mpeg_ts` target.
//!
//! A record is a packet's bytes 1 to 4, and then a section without its CRC. It becomes as many
//! packets as it needs.

#![no_main]

use crc::{CRC_32_MPEG_2, Crc};
use proofcast_fuzz::media::check_packet_stages;
use proofcast_fuzz::split_records;
use proofcast_media::PACKET_SIZE;

static SECTION_CRC: Crc<u32> = Crc::<u32>::new(&CRC_32_MPEG_2);

const UNIT_START_FLAG: u8 = 0x40;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut packets = Vec::new();
    for (&[pid_high, pid_low, flags, pointer], section) in
        split_records(bytes).filter_map(<[u8]>::split_first_chunk)
    {
        let mut header = [0x47, pid_high, pid_low, flags];
        let checksum = SECTION_CRC.checksum(section).to_be_bytes();
        let payloads = [&[pointer], section, &checksum].concat();
        for payload in payloads.chunks(PACKET_SIZE - header.len()) {
            packets.extend([&header, payload].concat());
            packets.resize(packets.len().next_multiple_of(PACKET_SIZE), 0xff);
            header[1] &= !UNIT_START_FLAG;
        }
    }
    check_packet_stages(&packets);
});

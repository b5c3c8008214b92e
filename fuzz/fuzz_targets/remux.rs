//! Reaches the codecs' parsers, the page's remuxer and the HLS packager.
//!
//! A record is a track's index, a signed step of the clock in units of 20 ms, and the data of one
//! PES packet. An index with its high bit set also reports a gap.

#![no_main]

use crc::{CRC_32_MPEG_2, Crc};
use proofcast_fuzz::split_records;
use proofcast_hls::{Packager, Request, Response};
use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
use proofcast_remux::PlayerRemuxer;

/// H.264 and ADTS, as in the demo clip, and then HEVC, MPEG audio, LATM, AC-3, E-AC-3 and SCTE-35.
const STREAM_TYPES: [u8; 8] = [0x1b, 0x0f, 0x24, 0x03, 0x11, 0x81, 0x87, 0x86];

const PAYLOAD_SIZE: usize = PACKET_SIZE - 4;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut packager, mut remuxer) = (Packager::default(), PlayerRemuxer::default());
    let (mut packets, mut counters, mut time) = (build_tables(), [0u8; 8], 0i64);
    for (&[flags, step], data) in split_records(bytes).filter_map(<[u8]>::split_first_chunk) {
        if flags & 0x80 != 0 {
            packager.mark_boundary(proofcast_remux::Boundary::Gap);
            remuxer.mark_boundary(proofcast_remux::Boundary::Gap);
        }
        time += i64::from(step as i8) * 1_800;
        let [a, b, c, d, e] = [29, 22, 14, 7, 0].map(|shift| (time >> shift) as u8);
        let header = [0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, a, b, c, d, e << 1];
        let track_index = flags & 7;
        for (index, payload) in [&header, data].concat().chunks(PAYLOAD_SIZE).enumerate() {
            let counter = &mut counters[usize::from(track_index)];
            *counter = (*counter + 1) & 0x0f;
            packets.extend([
                0x47,
                u8::from(index == 0) << 6 | 1,
                track_index,
                0x10 | *counter,
            ]);
            packets.extend(payload);
            packets.resize(packets.len().next_multiple_of(PACKET_SIZE), 0);
        }
        remuxer.push(&packets);
        packager.push(&std::mem::take(&mut packets));
        packager.handle_time(0);
    }
    check_playlists(&packager);
    packager.finish(0);
    check_playlists(&packager);
    let text = String::from_utf8_lossy(bytes);
    let (path, query) = text.split_once('?').unwrap_or((&text, ""));
    let _ = Request::parse(path, query).map(|request| packager.create_response(request));
});

/// Asserts that each segment of a playlist can be fetched, unless it is a gap.
fn check_playlists(packager: &Packager) {
    let fetch = |path: &str| match packager.create_response(Request::parse(path, "").ok()?) {
        Ok(Response::Content { pieces, .. }) => Some(pieces.concat()),
        _ => None,
    };
    fetch("/live.m3u8");
    for index in 0..STREAM_TYPES.len() {
        let playlist = fetch(&format!("/hls/{index}/media.m3u8")).unwrap_or_default();
        let mut is_gap = false;
        for line in String::from_utf8(playlist).unwrap().lines() {
            is_gap |= line == "#EXT-X-GAP";
            if !line.starts_with('#') {
                let is_missing = fetch(&format!("/hls/{index}/{line}")).is_none();
                assert_eq!(is_missing, std::mem::take(&mut is_gap));
            }
        }
    }
}

/// Returns the clip's service table and PAT, and a PMT with [`STREAM_TYPES`] from PID 0x100 on.
fn build_tables() -> Vec<u8> {
    let size = 13 + 5 * STREAM_TYPES.len() as u8;
    let mut section = vec![2, 0xb0, size, 0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0];
    for (index, stream_type) in (0..).zip(STREAM_TYPES) {
        section.extend([stream_type, 0xe1, index, 0xf0, 0]);
    }
    let checksum = Crc::<u32>::new(&CRC_32_MPEG_2).checksum(&section);
    let header = [0x47, 0x50, 0, 0x10, 0];
    let mut packets = [&DEMO_CLIP[..2 * PACKET_SIZE], &header, &section].concat();
    packets.extend(checksum.to_be_bytes());
    packets.resize(3 * PACKET_SIZE, 0xff);
    packets
}

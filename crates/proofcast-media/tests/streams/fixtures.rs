//! Builders of packets and tables.

use proofcast_media::{DEMO_CLIP, PACKET_SIZE};

pub const VIDEO_PID: u16 = 0x100;
pub const AUDIO_PID: u16 = 0x101;
pub const H264: u8 = 0x1b;
pub const HEVC: u8 = 0x24;
pub const AAC: u8 = 0x0f;
pub const RANDOM_ACCESS_FLAG: u8 = 0x40;
pub const DATAGRAM_SIZE: usize = 7 * PACKET_SIZE;
const PMT_PID: u16 = 0x1000;

pub fn get_clip_prefix(packet_count: usize) -> &'static [u8] {
    &DEMO_CLIP[..packet_count * PACKET_SIZE]
}

pub fn build_packet(
    pid: u16,
    is_unit_start: bool,
    adaptation_field: &[u8],
    payload: &[u8],
) -> Vec<u8> {
    let [high, low] = pid.to_be_bytes();
    let mut packet = vec![0x47, high | u8::from(is_unit_start) << 6, low, 0x10];
    if !adaptation_field.is_empty() {
        packet[3] |= 0x20;
        packet.push(adaptation_field.len() as u8);
        packet.extend(adaptation_field);
    }
    packet.extend(payload);
    packet.resize(PACKET_SIZE, 0xff);
    packet
}

pub fn build_pcr_packet(pid: u16, ticks: u64) -> Vec<u8> {
    let pcr = (ticks << 15).to_be_bytes();
    build_packet(pid, false, &[&[0x10], &pcr[2..]].concat(), &[])
}

/// Builds a one-packet frame, made distinct from others by `frame_index`.
pub fn build_frame(pid: u16, flags: u8, nal_header: u8, frame_index: u8) -> Vec<u8> {
    let pes = [
        0,
        0,
        1,
        0xe0,
        0,
        0,
        0x80,
        0,
        0,
        0,
        0,
        1,
        nal_header,
        frame_index,
    ];
    build_packet(pid, true, &[flags], &pes)
}

pub fn build_keyframe(frame_index: u8) -> Vec<u8> {
    build_frame(VIDEO_PID, RANDOM_ACCESS_FLAG, 0x65, frame_index)
}

pub fn build_delta_frame(frame_index: u8) -> Vec<u8> {
    build_frame(VIDEO_PID, 0, 0x41, frame_index)
}

/// Builds the PAT and PMT of a program with AAC audio and the given video codec.
pub fn build_video_tables(stream_type: u8) -> Vec<u8> {
    build_tables(&[(AAC, AUDIO_PID), (stream_type, VIDEO_PID)])
}

pub fn build_tables(streams: &[(u8, u16)]) -> Vec<u8> {
    // The first entry is the network information table, as in DVB streams.
    let pat = [[0, 0], [0, 0x10], [0, 1], PMT_PID.to_be_bytes()].concat();
    let mut pmt = [VIDEO_PID.to_be_bytes(), [0, 0]].concat();
    for (stream_type, pid) in streams {
        let [high, low] = pid.to_be_bytes();
        pmt.extend([*stream_type, high, low, 0, 0]);
    }
    [build_section(0, 0, &pat), build_section(PMT_PID, 2, &pmt)].concat()
}

fn build_section(pid: u16, table_id: u8, body: &[u8]) -> Vec<u8> {
    let [high, low] = (body.len() as u16 + 9).to_be_bytes();
    let mut payload = [&[0, table_id, 0xb0 | high, low, 0, 1, 0xc1, 0, 0], body].concat();
    let checksum = crc::Crc::<u32>::new(&crc::CRC_32_MPEG_2).checksum(&payload[1..]);
    payload.extend(checksum.to_be_bytes());
    let fragments = payload.chunks(PACKET_SIZE - 4).enumerate();
    fragments
        .flat_map(|(index, fragment)| build_packet(pid, index == 0, &[], fragment))
        .collect()
}

pub fn build_rtp_datagram(ssrc: u8, sequence_number: u16, payload: &[u8]) -> Vec<u8> {
    let [high, low] = sequence_number.to_be_bytes();
    [&[0x80, 33, high, low, 0, 0, 0, 0, 0, 0, 0, ssrc], payload].concat()
}

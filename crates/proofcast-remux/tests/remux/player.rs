//! The records of [`PlayerRemuxer`].

use proofcast_remux::PlayerRemuxer;

use super::*;

const FORMAT: u8 = 1;
const FRAME: u8 = 3;
const CUE: u8 = 4;

#[derive(Debug)]
struct Record {
    kind: u8,
    pid: u16,
    time_s: f64,
    end_time_s: f64,
    source_time_s: f64,
    payload: Vec<u8>,
}

#[test]
fn gap_leaves_no_hole_and_keeps_the_tracks_synchronized() {
    for options in [
        "-ac 1",
        "-ac 2 -ar 44100",
        "-ac 6",
        "-ac 8",
        "-c:a mp2 -ac 2",
        "-c:a libmp3lame -ar 44100",
    ] {
        let clip = encode_clip(&format!("{H264} {options}"));
        let [start, end] =
            [3, 5].map(|eighths| clip.len() / PACKET_SIZE * eighths / 8 * PACKET_SIZE);
        let records = convert_clip(&[&clip[..start], &clip[end..]].concat());
        let offsets = [VIDEO_PID, AUDIO_PID].map(|pid| {
            let last = list_frames(&records, pid).pop().unwrap();
            assert!(
                (3.9..4.2).contains(&last.end_time_s),
                "{options}: {}",
                last.end_time_s
            );
            last.time_s - last.source_time_s
        });
        assert!(
            (offsets[0] - offsets[1]).abs() < 0.027,
            "{options}: {offsets:?}"
        );
        for pair in list_frames(&records, AUDIO_PID).windows(2) {
            assert!(
                (pair[0].end_time_s - pair[1].time_s).abs() < 1e-6,
                "{options}"
            );
        }
        // The inserted frames decode without an error, and to silence.
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(
            directory.path().join("input"),
            write_track(&records, AUDIO_PID),
        )
        .unwrap();
        let pcm = run_ffmpeg(directory.path(), "-xerror -i input -ac 1 -ar 8000 -f u8 -");
        let silent_size = pcm.chunk_by(|a, b| a == b).map(<[u8]>::len).max().unwrap();
        assert!(
            (31_500..33_500).contains(&pcm.len()) && silent_size > 4_000,
            "{options}: {silent_size} of {}",
            pcm.len()
        );
    }
}

#[test]
fn jumps_of_the_timestamps_are_removed() {
    for offsets_s in [[0, 0, 0], [1_000, 0, 90_000], [0, 3, 12]] {
        let clips =
            offsets_s.map(|offset_s| encode_clip(&format!("{H264} -output_ts_offset {offset_s}")));
        let records = convert_clip(&clips.concat());
        let offsets = [VIDEO_PID, AUDIO_PID].map(|pid| {
            let frames = list_frames(&records, pid);
            assert!(frames.is_sorted_by(|a, b| a.end_time_s < b.end_time_s));
            let last = frames[frames.len() - 1];
            assert!(
                (11.5..12.5).contains(&last.end_time_s),
                "{offsets_s:?}: {}",
                last.end_time_s
            );
            last.time_s - last.source_time_s
        });
        assert!(
            (offsets[0] - offsets[1]).abs() < 0.022,
            "{offsets_s:?}: {offsets:?}"
        );
        // The last frame of each clip may be incomplete.
        assert!(list_frames(&records, VIDEO_PID).len() >= 297);
    }
}

#[test]
fn cue_has_its_time_on_the_timeline() {
    let clip = encode_clip(&format!("{H264} -output_ts_offset 100"));
    let splice_time = [&[0xfe][..], &(103 * 90_000_u32).to_be_bytes()].concat();
    let commands = [
        [&[0x06][..], &splice_time].concat(),
        [&[0x05, 0, 0, 0, 1, 0x7f, 0xcf][..], &splice_time, &[0; 4]].concat(),
        vec![0x00],
    ];
    // Each has a `pts_adjustment` of 1 s.
    let cue_packets = commands.map(|command| {
        let body = [
            &[0, 0, 0, 0x01, 0x5f, 0x90, 0, 0xff, 0xff, 0xff][..],
            &command,
            &[0, 0],
        ]
        .concat();
        create_section_packet(0x200, 0xfc, &body)
    });
    let pmt = [
        0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x86, 0xe2, 0, 0xf0, 0,
    ];
    let pmt_packet = create_section_packet(0x1000, 2, &pmt);
    let records = convert_clip(&[clip, pmt_packet, cue_packets.concat()].concat());
    let frame = list_frames(&records, VIDEO_PID)[0];
    let cues = Vec::from_iter(records.iter().filter(|record| record.kind == CUE));
    assert_eq!(cues.len(), 2);
    for (cue, packet) in cues.iter().zip(cue_packets) {
        assert!((cue.time_s - frame.time_s - (104.0 - frame.source_time_s)).abs() < 1e-6);
        assert!(packet[5..].starts_with(&cue.payload));
    }
}

fn create_section_packet(pid: u16, table_id: u8, body: &[u8]) -> Vec<u8> {
    let section = [&[table_id, 0xb0, body.len() as u8 + 4], body].concat();
    let checksum = crc::Crc::<u32>::new(&crc::CRC_32_MPEG_2).checksum(&section);
    let [high, low] = pid.to_be_bytes();
    let mut packet = [
        &[0x47, 0x40 | high, low, 0x10, 0][..],
        &section,
        &checksum.to_be_bytes(),
    ]
    .concat();
    packet.resize(PACKET_SIZE, 0xff);
    packet
}

fn convert_clip(clip: &[u8]) -> Vec<Record> {
    let mut remuxer = PlayerRemuxer::default();
    let output = remuxer.push(clip);
    let (mut remaining, mut records) = (&output[..], Vec::new());
    while let Some((header, rest)) = remaining.split_first_chunk::<32>() {
        let payload;
        (payload, remaining) = rest.split_at(u32::from_le_bytes(header.as_chunks().0[0]) as usize);
        let read_time = |index: usize| f64::from_le_bytes(header.as_chunks().0[index]);
        records.push(Record {
            kind: header[4],
            pid: u16::from_le_bytes([header[6], header[7]]),
            time_s: read_time(1),
            end_time_s: read_time(2),
            source_time_s: read_time(3),
            payload: payload.to_vec(),
        });
    }
    records
}

fn list_frames(records: &[Record], pid: u16) -> Vec<&Record> {
    Vec::from_iter(
        records
            .iter()
            .filter(|record| (record.kind, record.pid) == (FRAME, pid)),
    )
}

fn write_track(records: &[Record], pid: u16) -> Vec<u8> {
    let format = records
        .iter()
        .find(|record| (record.kind, record.pid) == (FORMAT, pid));
    let init_segment = format
        .unwrap()
        .payload
        .splitn(2, |&byte| byte == b' ')
        .last();
    let fragments = list_frames(records, pid)
        .into_iter()
        .map(|frame| &frame.payload[..]);
    Vec::from_iter(init_segment.into_iter().chain(fragments)).concat()
}

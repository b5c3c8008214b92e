use std::time::{Duration, Instant};

use proofcast_media::{
    DEMO_CLIP, FeedFault, MediaSegment, PACKET_SIZE, ReplayBuffer, Segmenter, StartGate,
    split_packets,
};

use crate::fixtures::*;

const FRAME_INTERVAL: Duration = Duration::from_millis(40);

/// A replay buffer in virtual time, in which each push takes one frame interval.
struct Replay {
    buffer: ReplayBuffer,
    now: Instant,
}

impl Replay {
    fn new(packet_capacity: usize) -> Self {
        Self {
            buffer: ReplayBuffer::new(packet_capacity * PACKET_SIZE),
            now: Instant::now(),
        }
    }

    fn push(&mut self, packets: &[u8]) {
        self.buffer.push(packets.to_vec().into(), self.now);
        self.now += FRAME_INTERVAL;
    }

    fn read_all(&self, gate: &mut StartGate) -> Vec<u8> {
        std::iter::from_fn(|| self.buffer.read(gate, 5))
            .flatten()
            .collect()
    }

    fn assert_start_at_next_keyframe(&mut self, gate: &mut StartGate) {
        assert_eq!(self.read_all(gate), []);
        let start = [build_video_tables(H264), build_keyframe(0)].concat();
        self.push(&start);
        assert_eq!(self.read_all(gate), start);
    }
}

/// Returns what a player receives if it connects after `stream`.
pub fn read_as_late_player(stream: &[u8]) -> Vec<u8> {
    let mut replay = Replay::new(10_000);
    replay.push(stream);
    replay.read_all(&mut replay.buffer.create_gate())
}

pub fn split_into_segments(stream: &[u8], push_size: usize) -> Vec<MediaSegment> {
    let (mut segmenter, now) = (Segmenter::default(), Instant::now());
    stream
        .chunks(push_size)
        .for_each(|packets| segmenter.push(packets, now));
    segmenter.flush();
    std::iter::from_fn(|| segmenter.poll_segment()).collect()
}

#[test]
fn segments_begin_at_tables_however_the_feed_is_divided() {
    for packet_count in [1, 2, 7, 5000] {
        let segments = split_into_segments(DEMO_CLIP, packet_count * PACKET_SIZE);
        assert!(
            segments
                .iter()
                .flat_map(|segment| &segment.packets)
                .eq(DEMO_CLIP)
        );
        let starts = segments.iter().filter(|segment| segment.is_start_point);
        let first_pids =
            starts.map(|segment| split_packets(&segment.packets).next().unwrap().pid());
        assert_eq!(first_pids.collect::<Vec<_>>(), [0; 4]);
    }
}

#[test]
fn only_trailing_tables_are_held_back() {
    let (mut segmenter, now) = (Segmenter::default(), Instant::now());
    segmenter.push(
        &[build_delta_frame(0), build_video_tables(H264)].concat(),
        now,
    );
    assert_eq!(
        segmenter.poll_segment().unwrap().packets,
        build_delta_frame(0)
    );
    assert_eq!(segmenter.poll_segment(), None);
    assert_eq!(
        segmenter.poll_timeout(),
        Some(now + Duration::from_millis(100))
    );
    segmenter.flush();
    assert_eq!(
        segmenter.poll_segment().unwrap().packets,
        build_video_tables(H264)
    );
    assert_eq!(segmenter.poll_timeout(), None);
}

#[test]
fn random_access_indicator_on_audio_is_not_a_start_point() {
    let tables = build_video_tables(H264);
    let audio = build_timed_packet(AUDIO_PID, 0);
    let stream = [&tables[..], &build_keyframe(0), &tables, &audio].concat();
    assert_eq!(read_as_late_player(&stream), stream);
}

#[test]
fn current_tables_are_prepended_to_a_keyframe_without_them() {
    // 60 audio streams make the PMT span two packets.
    let streams: Vec<_> = (0x200..0x23c)
        .map(|pid| (AAC, pid))
        .chain([(H264, VIDEO_PID)])
        .collect();
    let tables = build_tables(&streams);
    let mut damaged_tables = build_tables(&[(AAC, AUDIO_PID)]);
    damaged_tables[PACKET_SIZE + 18] ^= 1;
    let stream = [
        &build_video_tables(HEVC)[..],
        &tables,
        &damaged_tables,
        &build_delta_frame(0),
        &build_keyframe(1),
    ];
    assert_eq!(
        read_as_late_player(&stream.concat()),
        [tables.clone(), build_keyframe(1)].concat()
    );
}

#[test]
fn keyframe_before_the_first_tables_is_a_start_point() {
    let tables = build_video_tables(H264);
    let stream = [
        &build_keyframe(0)[..],
        &build_delta_frame(1),
        &tables,
        &build_delta_frame(2),
    ]
    .concat();
    assert_eq!(read_as_late_player(&stream), [tables, stream].concat());
}

#[test]
fn early_player_misses_no_gop_of_a_burst() {
    let mut replay = Replay::new(10_000);
    let mut gate = replay.buffer.create_gate();
    replay.push(DEMO_CLIP);
    // The clip's first packet is a service description, which precedes the first PAT.
    assert!(replay.read_all(&mut gate) == DEMO_CLIP[PACKET_SIZE..]);
}

#[test]
fn overrun_reader_continues_at_the_latest_start_point() {
    let build_gop = |index| {
        [
            build_video_tables(H264),
            build_keyframe(index),
            build_delta_frame(index).repeat(7),
        ]
        .concat()
    };
    let mut replay = Replay::new(25);
    let mut gate = replay.buffer.create_gate();
    replay.push(&build_gop(0));
    assert_eq!(replay.read_all(&mut gate), build_gop(0));
    (1..=9).for_each(|index| replay.push(&build_gop(index)));
    assert_eq!(replay.read_all(&mut gate), build_gop(9));
}

#[test]
fn player_waits_for_the_next_keyframe_if_the_gop_exceeds_the_buffer() {
    let start = [build_video_tables(H264), build_keyframe(0)].concat();
    let mut replay = Replay::new(25);
    replay.push(&start);
    let mut gate = replay.buffer.create_gate();
    (1..250).for_each(|index| replay.push(&build_delta_frame(index)));
    // An encoder stall must not count as time without a keyframe.
    replay.now += Duration::from_secs(600);
    replay.push(&build_delta_frame(250));
    assert_eq!(replay.read_all(&mut gate), []);
    replay.push(&start);
    assert_eq!(replay.read_all(&mut gate), start);
}

#[test]
fn video_without_keyframes_starts_after_12_seconds() {
    let frame = [build_video_tables(H264), build_delta_frame(0)].concat();
    let mut replay = Replay::new(10_000);
    let mut gate = replay.buffer.create_gate();
    (0..12 * 25).for_each(|_| replay.push(&frame));
    assert_eq!(replay.read_all(&mut gate), []);
    replay.push(&frame);
    assert_eq!(replay.read_all(&mut gate), frame);
}

#[test]
fn audio_only_stream_starts_at_its_tables() {
    let audio = build_timed_packet(AUDIO_PID, 0);
    let expected = [&build_tables(&[(AAC, AUDIO_PID)])[..], &audio].concat();
    assert_eq!(
        read_as_late_player(&[&audio[..], &expected].concat()),
        expected
    );
}

#[test]
fn stream_without_tables_is_released_whole_after_3_seconds() {
    let frames = Vec::from_iter((0..=3 * 25).map(build_delta_frame));
    let mut replay = Replay::new(100);
    let mut gate = replay.buffer.create_gate();
    for frame in &frames {
        assert_eq!(replay.read_all(&mut gate), []);
        replay.push(frame);
    }
    assert_eq!(replay.read_all(&mut gate), frames.concat());
}

#[test]
fn stall_after_a_join_in_mid_gop_does_not_start_the_output() {
    let mut replay = Replay::new(100);
    let mut gate = replay.buffer.create_gate();
    (0..20).for_each(|index| replay.push(&build_delta_frame(index)));
    replay.now += Duration::from_secs(600);
    assert_eq!(replay.read_all(&mut gate), []);
    (20..24).for_each(|index| replay.push(&build_delta_frame(index)));
    replay.assert_start_at_next_keyframe(&mut gate);
}

#[test]
fn loss_of_the_first_tables_delays_the_start_to_the_next() {
    let mut replay = Replay::new(100);
    let mut gate = replay.buffer.create_gate();
    (0..2 * 25).for_each(|index| replay.push(&build_delta_frame(index)));
    replay.assert_start_at_next_keyframe(&mut gate);
}

#[test]
fn first_tables_invalidate_the_start_points_without_tables() {
    let mut replay = Replay::new(1_000);
    let mut early_gate = replay.buffer.create_gate();
    (0..5 * 25).for_each(|index| replay.push(&build_delta_frame(index)));
    replay.push(&[build_video_tables(H264), build_delta_frame(125)].concat());
    assert_eq!(replay.read_all(&mut early_gate), []);
    replay.assert_start_at_next_keyframe(&mut replay.buffer.create_gate());
}

#[test]
fn join_between_a_pat_and_its_keyframe_yields_a_contiguous_slice() {
    let [first, second] = [0, 1].map(|index| {
        [
            build_video_tables(H264),
            build_keyframe(index),
            build_delta_frame(index),
        ]
        .concat()
    });
    for missed_count in [1, 2] {
        let mut replay = Replay::new(100);
        let mut gate = replay.buffer.create_gate();
        replay.push(&[&first[missed_count * PACKET_SIZE..], &second].concat());
        assert_eq!(replay.read_all(&mut gate), second);
    }
}

#[test]
fn declared_video_without_packets_loses_no_audio() {
    let build_interval = |index| {
        [
            build_video_tables(H264),
            build_pcr_only_packet(),
            build_timed_packet(AUDIO_PID, index),
        ]
        .concat()
    };
    let (mut replay, mut segmenter) = (Replay::new(10_000), Segmenter::default());
    let mut gate = replay.buffer.create_gate();
    for index in 0..=100 {
        segmenter.push(&build_interval(index), replay.now);
        replay.push(&build_interval(index));
        if index == 25 {
            assert!(
                replay.read_all(&mut gate) == Vec::from_iter((0..=25).flat_map(build_interval))
            );
        }
    }
    assert_eq!(
        replay.read_all(&mut replay.buffer.create_gate()),
        build_interval(100)
    );
    assert_eq!(
        segmenter.find_fault(),
        Some(FeedFault::AbsentVideo(VIDEO_PID))
    );
}

fn build_pcr_only_packet() -> Vec<u8> {
    let mut packet = build_pcr_packet(VIDEO_PID, 0);
    packet[3..5].copy_from_slice(&[0x20, 183]);
    packet
}

#[test]
fn start_points_follow_the_first_video_that_is_present() {
    const SECOND_PID: u16 = 0x200;
    let tables = build_multiplex_tables(&[
        &[(AAC, AUDIO_PID)],
        &[(H264, VIDEO_PID)],
        &[(H264, SECOND_PID)],
    ]);
    let [first, second] = [VIDEO_PID, SECOND_PID].map(|pid| build_frame(pid, 0, &[&[0x65, 0x88]]));
    let audio = build_timed_packet(AUDIO_PID, 0);
    let mut replay = Replay::new(10_000);
    for (streams, expected) in [
        (vec![&audio, &second, &first], &first),
        (vec![&audio, &second], &second),
        (vec![&audio], &audio),
        (vec![&audio, &second, &first], &first),
    ] {
        let interval = Vec::from_iter(tables.iter().chain(streams.into_iter().flatten()).copied());
        (0..5 * 25).for_each(|_| replay.push(&interval));
        let output = replay.read_all(&mut replay.buffer.create_gate());
        assert!(output.starts_with(&[&tables[..], expected].concat()));
        assert!(output.len() <= 25 * interval.len());
    }
}

#[test]
fn video_on_an_undeclared_pid_defines_the_start_points() {
    let tables = build_video_tables(H264);
    let build_delimited_frame = |slice| build_frame(0x300, 0, &[&[0x09, 0xf0], slice]);
    let (keyframe, delta_frame) = (
        build_delimited_frame(&[0x65, 0x88]),
        build_delimited_frame(&[0x41, 0x9a]),
    );
    let mut replay = Replay::new(10_000);
    replay.push(&[&tables[..], &delta_frame, &keyframe].concat());
    (0..4 * 25).for_each(|_| replay.push(&[&tables[..], &delta_frame].concat()));
    let output = replay.read_all(&mut replay.buffer.create_gate());
    assert!(output.starts_with(&[tables, keyframe].concat()));
}

#[test]
fn changed_pmt_is_followed_at_once() {
    for pid in [VIDEO_PID, 0x300] {
        let expected = [
            build_tables(&[(HEVC, pid)]),
            build_frame(pid, 0, &[&[0x26, 1, 0x80]]),
            build_frame(pid, 0, &[&[0x02, 1, 0x80]]),
        ]
        .concat();
        let stream = [&build_video_tables(H264)[..], &build_keyframe(0), &expected].concat();
        assert_eq!(read_as_late_player(&stream), expected);
    }
}

#[test]
fn startup_header_supplies_tables_that_were_sent_once() {
    let tables = build_video_tables(H264);
    let (mut replay, mut segmenter) = (Replay::new(100), Segmenter::default());
    segmenter.push(&[&tables[..], &build_keyframe(0)].concat(), replay.now);
    replay
        .buffer
        .apply_startup_header(&segmenter.poll_startup_header().unwrap());
    let mut gate = replay.buffer.create_gate();
    replay.push(&build_delta_frame(1));
    replay.push(&build_keyframe(2));
    (0..25).for_each(|_| replay.push(&build_delta_frame(3)));
    assert!(
        replay.read_all(&mut gate)
            == [tables, build_keyframe(2), build_delta_frame(3).repeat(25)].concat()
    );
}

#[test]
fn late_viewer_awaits_no_keyframe_in_video_that_has_none() {
    let tables = build_video_tables(H264);
    let refresh_frame = build_frame(
        VIDEO_PID,
        0,
        &[&[0x67, 100, 0, 31, 0xac], &[0x68, 0xee], &[0x41, 0x9a]],
    );
    let build_interval = |index: u32| {
        let frame = if index.is_multiple_of(25) {
            refresh_frame.clone()
        } else {
            build_delta_frame(0)
        };
        [tables.clone(), frame].concat()
    };
    let (mut replay, mut segmenter) = (Replay::new(100), Segmenter::default());
    for index in 0..390 {
        segmenter.push(&build_interval(index), replay.now + FRAME_INTERVAL * index);
    }
    replay
        .buffer
        .apply_startup_header(&segmenter.poll_startup_header().unwrap());
    let mut gate = replay.buffer.create_gate();
    (390..=400).for_each(|index| replay.push(&build_interval(index)));
    assert_eq!(replay.read_all(&mut gate), build_interval(400));
}

#[test]
fn start_codes_in_slice_data_add_no_parameter_sets_to_the_output() {
    let tables = &DEMO_CLIP[PACKET_SIZE..3 * PACKET_SIZE];
    let truncated_sets: &[u8] = b"\0\0\0\x01\x67\x42\0\0\0\x01\x68\xce";
    for parameter_sets in [truncated_sets, &[]] {
        let keyframe = [
            b"\x47\x41\0\x30\x01\x40\0\0\x01\xe0\0\0\x80\0\0",
            parameter_sets,
            b"\0\0\x01\x65\x88",
        ]
        .concat();
        let slice_data = b"\x47\x01\0\x10\0\0\x01\x07\xff\xff\xff\xff\0\0\x01\x08\xff\0\0\x01\x0c";
        let mut source = Vec::new();
        for counter in 0..8 {
            let mut packet = if counter % 2 == 0 {
                source.extend(tables);
                keyframe.clone()
            } else {
                slice_data.to_vec()
            };
            packet[3] |= counter;
            packet.resize(PACKET_SIZE, 0xff);
            source.extend(packet);
        }
        let output = read_as_late_player(&source);
        assert!(!output.is_empty() && source.ends_with(&output));
    }
}

#[test]
fn startup_header_prevents_a_start_in_mid_gop_when_every_pat_is_lost() {
    let (mut replay, mut segmenter) = (Replay::new(1_000), Segmenter::default());
    segmenter.push(
        &[build_video_tables(H264), build_keyframe(0)].concat(),
        replay.now,
    );
    replay
        .buffer
        .apply_startup_header(&segmenter.poll_startup_header().unwrap());
    let mut gate = replay.buffer.create_gate();
    (0..8 * 25).for_each(|index| replay.push(&build_delta_frame(index)));
    replay.assert_start_at_next_keyframe(&mut gate);
}

#[test]
fn viewer_without_a_startup_header_awaits_a_keyframe_while_losses_hide_the_tables() {
    for loss_interval in [3, 12, 50] {
        let mut replay = Replay::new(1_000);
        let mut gate = replay.buffer.create_gate();
        for index in (1..=10 * 25).filter(|index| index % loss_interval != 0) {
            let mut frame = build_delta_frame(index);
            frame[3] |= index & 0x0f;
            replay.push(&frame);
        }
        replay.assert_start_at_next_keyframe(&mut gate);
    }
}

#[test]
fn lossy_stream_without_tables_is_output() {
    let mut replay = Replay::new(1_000);
    let mut gate = replay.buffer.create_gate();
    for index in 0..=12 * 25 {
        let mut frame = build_delta_frame(0);
        frame[3] |= (index * 2 % 16) as u8;
        replay.push(&frame);
    }
    assert!(!replay.read_all(&mut gate).is_empty());
}

/// Known issue (WRONG-8): if no continuity counter shows the loss, the stream looks like one without tables.
#[test]
#[should_panic(expected = "the output began in mid-GOP")]
fn viewer_without_a_startup_header_awaits_a_keyframe_when_every_pat_is_lost() {
    let mut replay = Replay::new(1_000);
    let mut gate = replay.buffer.create_gate();
    (0..4 * 25).for_each(|index| replay.push(&build_delta_frame(index)));
    assert!(
        replay.read_all(&mut gate).is_empty(),
        "the output began in mid-GOP"
    );
}

/// Known issue (WRONG-19): for 30 s after its only keyframe, intra refresh without recovery points looks like a long GOP.
#[test]
#[should_panic(expected = "the viewer awaits a keyframe")]
fn early_viewer_awaits_no_keyframe_in_video_that_has_only_one() {
    let tables = build_video_tables(H264);
    let units: [&[u8]; 3] = [&[0x67, 100, 0, 31, 0xac], &[0x68, 0xee], &[0x41, 0x9a]];
    let interval = [tables.clone(), build_frame(VIDEO_PID, 0, &units)].concat();
    let (mut replay, mut segmenter) = (Replay::new(1_000), Segmenter::default());
    segmenter.push(&[tables, build_keyframe(0)].concat(), replay.now);
    (1..20 * 25).for_each(|index| segmenter.push(&interval, replay.now + FRAME_INTERVAL * index));
    replay
        .buffer
        .apply_startup_header(&segmenter.poll_startup_header().unwrap());
    let mut gate = replay.buffer.create_gate();
    (0..5 * 25).for_each(|_| replay.push(&interval));
    assert!(
        !replay.read_all(&mut gate).is_empty(),
        "the viewer awaits a keyframe"
    );
}

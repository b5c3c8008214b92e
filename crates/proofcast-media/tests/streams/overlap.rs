use std::ops::Range;
use std::time::Duration;

use proofcast_media::{FeedHistory, OverlapFilter, PACKET_SIZE, split_packets};

use crate::fixtures::*;

fn join_responses(responses: &[&[u8]]) -> Vec<u8> {
    let (mut history, mut output) = (FeedHistory::default(), Vec::new());
    for response in responses {
        let mut filter = OverlapFilter::new(history.clone());
        let reads = response.chunks(DATAGRAM_SIZE);
        let mut packets =
            Vec::from_iter(reads.map(|read| filter.push(read.to_vec().into()))).concat();
        packets.extend(filter.flush());
        history.record_packets(&packets);
        output.extend(packets);
    }
    output
}

/// A still picture with silence and padding, in which only the timestamps differ.
fn build_still_feed(frame_count: u64) -> Vec<u8> {
    let build_frame_interval = |index| {
        let mut filler = build_packet(VIDEO_PID, false, &[], &[]).repeat(3);
        for (packet, counter) in filler.chunks_mut(PACKET_SIZE).zip(1..) {
            packet[3] |= counter;
        }
        let padding = build_packet(0x1fff, false, &[], &[]).repeat(2);
        [
            build_timed_packet(VIDEO_PID, index),
            filler,
            build_timed_packet(AUDIO_PID, index),
            padding,
        ]
        .concat()
    };
    (0..frame_count).flat_map(build_frame_interval).collect()
}

#[test]
fn overlapping_responses_yield_the_stream_byte_for_byte() {
    for feed in [get_clip_prefix(350), &build_still_feed(50)] {
        for end_index in 200..240 {
            for start_index in (0..end_index - 12)
                .step_by(13)
                .chain(end_index - 12..=end_index)
            {
                let overlap = &feed[start_index * PACKET_SIZE..end_index * PACKET_SIZE];
                // An overlap of nothing but padding cannot be told from none.
                if !overlap.is_empty() && split_packets(overlap).all(|packet| packet.is_null()) {
                    continue;
                }
                let responses = [
                    &feed[..end_index * PACKET_SIZE],
                    &feed[start_index * PACKET_SIZE..],
                ];
                assert!(
                    join_responses(&responses) == feed,
                    "overlap {start_index}..{end_index}"
                );
            }
        }
    }
}

#[test]
fn response_within_the_history_yields_nothing() {
    let feed = get_clip_prefix(400);
    assert!(join_responses(&[get_clip_prefix(300), get_clip_prefix(200), feed, feed]) == feed);
}

#[test]
fn response_after_a_gap_is_passed_on_whole() {
    let responses = [
        get_clip_prefix(200),
        &get_clip_prefix(600)[333 * PACKET_SIZE..],
    ];
    assert!(join_responses(&responses) == responses.concat());
}

#[test]
fn restarted_encoder_with_the_same_timestamps_loses_nothing() {
    let first = build_still_feed(50);
    let mut second = first.clone();
    second
        .chunks_mut(PACKET_SIZE)
        .skip(30)
        .for_each(|packet| packet[100] = 1);
    assert!(join_responses(&[&first, &second]) == [first, second].concat());
}

#[test]
fn looped_file_continues_after_an_overlap() {
    let feed = build_still_feed(10).repeat(4);
    assert!(join_responses(&[&feed[..100 * PACKET_SIZE], &feed[77 * PACKET_SIZE..]]) == feed);
}

#[test]
fn remultiplexed_response_repeats_no_frame() {
    let feed = build_still_feed(50);
    let list_payloads = |packets: &[u8], pid| {
        let packets = split_packets(packets).filter(|packet| packet.pid() == pid);
        Vec::from_iter(packets.map(|packet| packet.payload().to_vec()))
    };
    for delayed_pid in [AUDIO_PID, VIDEO_PID] {
        let mut packets = Vec::from_iter(split_packets(&feed).enumerate().skip(70));
        packets
            .sort_by_key(|(index, packet)| index + 20 * usize::from(packet.pid() == delayed_pid));
        let mut response = build_video_tables(H264);
        response.extend(packets.iter().flat_map(|(_, packet)| packet.as_bytes()));
        response
            .chunks_mut(PACKET_SIZE)
            .for_each(|packet| packet[3] |= 5);
        for end_index in 200..214 {
            let output = join_responses(&[&feed[..end_index * PACKET_SIZE], &response]);
            for pid in [AUDIO_PID, VIDEO_PID] {
                assert!(
                    list_payloads(&output, pid) == list_payloads(&feed, pid),
                    "pid {pid}, end_index {end_index}"
                );
            }
        }
    }
}

/// Builds a response whose timestamps begin at 0. In a still picture, all frames have the same content.
fn build_restamped_response(frame_indices: Range<u64>, is_still: bool) -> Vec<u8> {
    let mut response = Vec::new();
    for (frame_index, ticks) in frame_indices.zip((0..).step_by(3600)) {
        for pid in [VIDEO_PID, AUDIO_PID] {
            for mut packet in [
                build_timed_packet(pid, ticks),
                build_packet(pid, false, &[], &[]),
            ] {
                packet[100] = if is_still { 0 } else { frame_index as u8 };
                response.extend(packet);
            }
        }
    }
    response
}

#[test]
fn origin_that_restarts_its_timestamps_repeats_no_frame() {
    let responses = [0..40, 25..70, 69..90, 90..110, 50..130]
        .map(|range| build_restamped_response(range, false));
    let output = join_responses(&responses.each_ref().map(Vec::as_slice));
    let frame_indices = Vec::from_iter(output.chunks(PACKET_SIZE).map(|packet| packet[100]));
    assert_eq!(
        frame_indices,
        Vec::from_iter((0..130).flat_map(|index| [index; 4]))
    );
}

/// Returns the count of output frames. The first response has the frames 1 to 39.
fn join_still_responses(second_indices: Range<u64>) -> usize {
    let [first, second] =
        [0..40, second_indices].map(|range| build_restamped_response(range, true));
    join_responses(&[&first[4 * PACKET_SIZE..], &second]).len() / (4 * PACKET_SIZE)
}

#[test]
fn still_picture_with_restarted_timestamps_loses_no_frame() {
    assert_eq!(join_still_responses(40..70), 69);
}

/// Known issue (WRONG-9): in a still picture with restarted timestamps, nothing shows the size of an overlap.
#[test]
#[should_panic(expected = "frames were repeated")]
fn still_picture_with_restarted_timestamps_repeats_no_frame() {
    assert_eq!(join_still_responses(30..70), 69, "frames were repeated");
}

#[test]
fn restarted_timestamps_are_live_output_only_at_the_rate_of_real_time() {
    let mut history = FeedHistory::default();
    history.record_packets(&build_restamped_response(0..250, false));
    let response = build_restamped_response(50..240, false);
    // The arrival time of each frame in milliseconds, and the frame at which the response is released.
    type Case = (fn(u64) -> u64, Option<usize>);
    let cases: [Case; 6] = [
        (|index| index * 40, Some(25)),
        (|index| index.saturating_sub(12) * 40, Some(62)),
        (|index| index * 32, None),
        (|index| index / 100 * 1_500, None),
        (|index| u64::from(index >= 10) * 1_300, None),
        (|_| 0, None),
    ];
    for (case_index, (get_arrival_ms, expected)) in cases.into_iter().enumerate() {
        let mut filter = OverlapFilter::new(history.clone());
        let live_index = (response.chunks(4 * PACKET_SIZE).zip(0..)).position(|(frame, index)| {
            assert!(filter.push(frame.to_vec().into()).is_empty());
            filter.detect_live_output(Duration::from_millis(get_arrival_ms(index)))
        });
        assert_eq!(live_index, expected, "case {case_index}");
    }
}

/// Builds a response with a video and an audio frame for each index, and five audio frames in a PES packet.
/// Each frame has its index in 184 bytes, except for those that a header displaces.
fn build_grouped_response(frame_indices: Range<u64>, first_ticks: u64) -> Vec<u8> {
    let mut response = Vec::new();
    for (offset, frame_index) in (0..).zip(frame_indices) {
        let mut video = build_timed_packet(VIDEO_PID, first_ticks + offset * 3600);
        video[9] = 0xe0;
        video[20..].fill(frame_index as u8);
        let mut audio = match offset % 5 {
            0 => build_timed_packet(AUDIO_PID, first_ticks + offset * 3600),
            _ => build_packet(AUDIO_PID, false, &[], &[]),
        };
        audio[if offset % 5 == 0 { 20 } else { 4 }..].fill(frame_index as u8);
        response.extend([video, audio].concat());
    }
    response
}

fn list_frame_indices(output: &[u8], pid: u16) -> Vec<u8> {
    let packets = split_packets(output).filter(|packet| packet.pid() == pid);
    packets.map(|packet| packet.as_bytes()[100]).collect()
}

/// Known issue (WRONG-9): an unknown audio anchor ends the comparison.
#[test]
#[should_panic(expected = "frames were repeated")]
fn origin_that_regroups_its_audio_repeats_no_video_frame() {
    let output = join_responses(&[
        &build_grouped_response(0..60, 0),
        &build_grouped_response(22..100, 0),
    ]);
    assert_eq!(
        list_frame_indices(&output, VIDEO_PID).len(),
        100,
        "frames were repeated"
    );
}

use proofcast_media::{DatagramFramer, PACKET_SIZE};

use crate::fixtures::{build_delta_frame, build_rtp_datagram, get_clip_prefix};

/// Sends one frame per `(ssrc, index)`. The sequence number wraps around at index 3.
#[track_caller]
fn assert_frames(
    arrivals: impl IntoIterator<Item = (u8, u8)>,
    expected: impl IntoIterator<Item = u8>,
) {
    let mut framer = DatagramFramer::default();
    let mut output = Vec::new();
    for (ssrc, index) in arrivals {
        let datagram = build_rtp_datagram(
            ssrc,
            u16::from(index).wrapping_sub(3),
            &build_delta_frame(index),
        );
        output.extend(framer.push(&datagram).unwrap());
    }
    assert!(
        output
            .into_iter()
            .eq(expected.into_iter().flat_map(build_delta_frame))
    );
}

#[test]
fn reordered_and_duplicated_datagrams_are_restored() {
    assert_frames([0, 1, 4, 3, 3, 2, 1, 5].map(|index| (1, index)), 0..6);
}

#[test]
fn lost_datagrams_do_not_stall_the_feed() {
    let indexes = || (0..5).chain(6..30).chain(200..203);
    assert_frames(indexes().map(|index| (1, index)), indexes());
}

#[test]
fn restarted_sender_is_followed_at_once() {
    assert_frames([(1, 10), (1, 11), (2, 0), (2, 1)], [10, 11, 0, 1]);
    assert_frames([(1, 200), (1, 201), (1, 0), (1, 1)], [200, 201, 0, 1]);
}

#[test]
fn spurious_sequence_number_does_not_discard_later_datagrams() {
    let indexes = [0, 1, 90, 2, 3];
    assert_frames(indexes.map(|index| (1, index)), indexes);
}

#[test]
fn unaligned_payloads_are_unwrapped_from_the_second_datagram() {
    let feed = get_clip_prefix(100);
    let mut framer = DatagramFramer::default();
    let mut output = Vec::new();
    for (payload, sequence_number) in feed[1..].chunks(1400).zip(0..) {
        output.extend(
            framer
                .push(&build_rtp_datagram(1, sequence_number, payload))
                .unwrap(),
        );
    }
    assert!(output == feed[PACKET_SIZE..]);
}

#[test]
fn csrc_list_extension_and_padding_are_removed() {
    let packets = get_clip_prefix(7);
    let (csrc_list, extension, padding) = ([9; 8], [0xbe, 0xde, 0, 1, 1, 2, 3, 4], [0, 0, 3]);
    let mut datagram =
        build_rtp_datagram(1, 0, &[&csrc_list, &extension, packets, &padding].concat());
    datagram[0] = 0xb2;
    assert_eq!(DatagramFramer::default().push(&datagram).unwrap(), packets);
}

#[test]
fn payload_that_resembles_an_rtp_header_is_preserved() {
    let mut feed = get_clip_prefix(7).to_vec();
    let split_offset = feed.len() - 12;
    feed.splice(split_offset.., build_rtp_datagram(1, 0, get_clip_prefix(2)));
    let mut framer = DatagramFramer::default();
    let output =
        [&feed[..split_offset], &feed[split_offset..]].map(|bytes| framer.push(bytes).unwrap());
    assert!(output.concat() == feed);
}

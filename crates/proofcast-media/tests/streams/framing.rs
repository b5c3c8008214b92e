use std::time::{Duration, Instant};

use proofcast_media::{DEMO_CLIP, DatagramFramer, FormatError, Framer, PACKET_SIZE};

use crate::fixtures::{DATAGRAM_SIZE, get_clip_prefix};

fn frame_feed(feed: &[u8], push_size: usize) -> Vec<u8> {
    let mut framer = Framer::default();
    feed.chunks(push_size)
        .flat_map(|bytes| framer.push(bytes).unwrap())
        .collect()
}

#[test]
fn output_is_independent_of_push_size() {
    let feed = get_clip_prefix(500);
    for push_size in [1, 100, 187, 188, 189, 1316, 1472, 65_536] {
        assert!(frame_feed(feed, push_size) == feed, "push_size {push_size}");
    }
}

#[test]
fn aligned_datagrams_are_not_delayed() {
    for size in [PACKET_SIZE, DATAGRAM_SIZE] {
        let mut framer = Framer::default();
        for datagram in DEMO_CLIP.chunks(size) {
            assert_eq!(framer.push(datagram).unwrap(), datagram);
        }
    }
}

#[test]
fn deleted_byte_costs_only_its_packet() {
    let feed = get_clip_prefix(100);
    let packet_range = 50 * PACKET_SIZE..51 * PACKET_SIZE;
    let expected = [&feed[..packet_range.start], &feed[packet_range.end..]].concat();
    for offset in packet_range.skip(1) {
        let damaged = [&feed[..offset], &feed[offset + 1..]].concat();
        assert!(
            frame_feed(&damaged, DATAGRAM_SIZE) == expected,
            "offset {offset}"
        );
    }
}

#[test]
fn deleted_sync_byte_also_costs_the_packet_that_it_would_confirm() {
    let feed = get_clip_prefix(100);
    let damaged = [&feed[..50 * PACKET_SIZE], &feed[50 * PACKET_SIZE + 1..]].concat();
    let expected = [&feed[..49 * PACKET_SIZE], &feed[51 * PACKET_SIZE..]].concat();
    assert!(frame_feed(&damaged, DATAGRAM_SIZE) == expected);
}

#[test]
fn lost_unaligned_datagram_costs_only_the_packets_it_overlaps() {
    let feed = get_clip_prefix(100);
    let (start, end) = (3 * 1472_usize, 4 * 1472_usize);
    let damaged = [&feed[..start], &feed[end..]].concat();
    let expected = [
        &feed[..start - start % PACKET_SIZE],
        &feed[end.next_multiple_of(PACKET_SIZE)..],
    ]
    .concat();
    assert!(frame_feed(&damaged, 1472) == expected);
}

#[test]
fn feed_joined_in_mid_packet_starts_at_the_next_packet() {
    let feed = get_clip_prefix(100);
    assert!(frame_feed(&feed[77..], 1472) == feed[PACKET_SIZE..]);
}

#[test]
fn payload_of_sync_bytes_does_not_cause_false_synchronization() {
    let feed = [&[0x47, 1, 0, 0x10][..], &[0x47; 184]].concat().repeat(20);
    assert!(frame_feed(&feed[10..], 1472) == feed[PACKET_SIZE..]);
}

#[test]
fn foreign_format_is_named_with_its_fix() {
    let mut mp4 = b"\0\0\0\x20ftypisom".to_vec();
    mp4.resize(100_000, 0);
    let mut framer = Framer::default();
    let message = framer.push(&mp4).unwrap_err().to_string();
    assert!(
        message.contains("MP4") && message.contains("-f mpegts"),
        "{message}"
    );
    assert_eq!(framer.push(get_clip_prefix(7)).unwrap(), get_clip_prefix(7));
}

#[test]
fn short_input_without_packets_fails_at_its_end() {
    let cases: [(&[u8], _); 3] = [
        (b"", FormatError::Empty),
        (b"Good evening", FormatError::NoPackets),
        (b"#EXTM3U\n", FormatError::OtherFormat("an HLS playlist")),
    ];
    for (input, expected) in cases {
        let mut framer = Framer::default();
        assert!(framer.push(input).unwrap().is_empty());
        assert_eq!(framer.finish(), Err(expected));
    }
}

#[test]
fn timestamps_and_parity_are_removed_from_larger_packets() {
    let packets = get_clip_prefix(100);
    let layouts: [(&[u8], &[u8]); 5] = [
        (&[0, 1, 2, 3], &[]),
        (&[0x47, 1, 2, 0x33], &[]),
        (&[], &[0; 16]),
        (&[], &[0xa5; 16]),
        (&[], &[0xff; 20]),
    ];
    for (prefix, suffix) in layouts {
        let feed = Vec::from_iter(
            packets
                .chunks(PACKET_SIZE)
                .flat_map(|packet| [prefix, packet, suffix].concat()),
        );
        let stride = feed.len() / 100;
        for push_size in [1, 100, stride, 7 * stride, 1472, 65_536] {
            assert!(
                frame_feed(&feed, push_size) == packets,
                "stride {stride}, push_size {push_size}"
            );
            assert!(frame_feed(&feed[77..], push_size) == packets[PACKET_SIZE..]);
        }
        let mut framer = Framer::default();
        framer.push(&feed).unwrap();
        assert_eq!(framer.take_discarded_byte_count(), prefix.len());
    }
}

#[test]
fn damaged_packet_at_the_end_of_a_read_or_datagram_is_dropped() {
    let (feed, now) = (get_clip_prefix(100), Instant::now());
    let expected = [&feed[..48 * PACKET_SIZE], &feed[49 * PACKET_SIZE..]].concat();
    for lost_size in 1..180 {
        let offset = 48 * PACKET_SIZE + 4;
        let damaged = [&feed[..offset], &feed[offset + lost_size..]].concat();
        let (mut framer, mut datagram_framer) =
            (Framer::with_lookahead(), DatagramFramer::default());
        let (mut stream_output, mut datagram_output) = (Vec::new(), Vec::new());
        for bytes in damaged.chunks(DATAGRAM_SIZE) {
            stream_output.extend(framer.push(bytes).unwrap());
            datagram_output.extend(datagram_framer.push(bytes, now).unwrap());
        }
        stream_output.extend(framer.flush());
        datagram_output.extend(
            datagram_framer
                .handle_timeout(now + Duration::from_secs(1))
                .unwrap(),
        );
        assert!(
            stream_output == expected && datagram_output == expected,
            "lost_size {lost_size}"
        );
    }
}

/// Known issue (WRONG-7): only the next header reveals lost bytes, and a packet does not wait out a pause for it.
#[test]
#[should_panic(expected = "a damaged packet was passed")]
fn damaged_packet_before_a_pause_is_dropped() {
    let feed = get_clip_prefix(8);
    let mut framer = Framer::with_lookahead();
    framer
        .push(&[&feed[..DATAGRAM_SIZE - 9], &feed[DATAGRAM_SIZE..][..9]].concat())
        .unwrap();
    assert!(framer.flush().is_empty(), "a damaged packet was passed");
}

/// Known issue (WRONG-7): with the next header lost too, nothing in the datagram shows the damage.
#[test]
#[should_panic(expected = "a damaged packet was passed")]
fn damaged_last_packet_of_a_datagram_is_dropped_if_the_next_header_is_lost_too() {
    let feed = get_clip_prefix(50);
    let offset = 49 * PACKET_SIZE;
    let damaged = [
        &feed[offset - DATAGRAM_SIZE..offset - 9],
        &feed[offset + 4..][..9],
    ]
    .concat();
    let packets = DatagramFramer::default().push(&damaged, Instant::now());
    assert!(
        packets.unwrap().len() < DATAGRAM_SIZE,
        "a damaged packet was passed"
    );
}

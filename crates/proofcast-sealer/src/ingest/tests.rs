use proofcast_media::Packet;

use super::packet_log::PacketLog;
use super::timeline_lock::TimelineLock;
use super::*;
use proofcast_proto::PACKET_SIZE;

const NULL_PID: u16 = 0x1fff;
const PACKET_INTERVAL: Duration = millis(10);

type RawPacket = [u8; PACKET_SIZE];

pub fn create_packet(pid: u16, counter: u64, content: u64) -> RawPacket {
    let mut packet = [0xff; PACKET_SIZE];
    packet[..4].copy_from_slice(&[
        0x47,
        (pid >> 8) as u8,
        pid as u8,
        0x10 | counter as u8 & 0x0f,
    ]);
    packet[20..28].copy_from_slice(&content.to_be_bytes());
    packet
}

/// Returns the packet `number` of a stream that has one every 10 ms, each with a PCR.
pub fn create_timed_packet(number: u64) -> RawPacket {
    let mut packet = create_packet(0x100, number, number);
    packet[3] |= 0x20;
    packet[4..6].copy_from_slice(&[7, 0x10]);
    packet[6..12].copy_from_slice(&((number * 900) << 15).to_be_bytes()[2..]);
    packet
}

/// Returns a stream with a PCR in every fifth packet, and identical payloads in between.
fn create_filler_stream(indices: std::ops::Range<u64>, pcr_offset: u64) -> Vec<RawPacket> {
    let create = |index: u64| {
        let mut packet = create_packet(0x100, index, 0);
        if index.is_multiple_of(5) {
            packet[3] |= 0x20;
            packet[4..6].copy_from_slice(&[7, 0x10]);
            packet[6..10].copy_from_slice(&((index + pcr_offset) as u32).to_be_bytes());
        }
        packet
    };
    indices.map(create).collect()
}

fn push_packet(log: &mut PacketLog, packet: &RawPacket, boundary: Boundary) {
    log.push_packet(LoggedPacket {
        summary: PacketSummary {
            boundary,
            ..PacketSummary::new(Packet::new(packet))
        },
        time: Time::ZERO + PACKET_INTERVAL * log.end_index() as u32,
        payload: None,
    });
}

fn create_log(packets: &[RawPacket]) -> PacketLog {
    let mut log = PacketLog::default();
    (packets.iter()).for_each(|packet| push_packet(&mut log, packet, Boundary::Clean));
    log
}

/// Returns the index of the packet of `feed` that continues `timeline`, if they lock.
fn find_continuation(feed: &[RawPacket], timeline: &[RawPacket]) -> Option<u64> {
    let (mut lock, timeline) = (TimelineLock::default(), create_log(timeline));
    lock.update(&create_log(feed), &timeline);
    lock.get_doubt_at_end(&timeline).map(|_| lock.feed_index())
}

#[test]
fn log_finds_packets_by_content_until_they_expire_or_are_truncated() {
    let packets = Vec::from_iter((0..2_000).map(|index| create_packet(0x100, 0, index % 700)));
    let mut log = create_log(&packets);
    let fingerprint = PacketSummary::new(Packet::new(&packets[100])).fingerprint;
    assert_eq!(
        Vec::from_iter(log.list_occurrences(fingerprint)),
        [1_500, 800]
    );
    log.truncate(1_000);
    assert_eq!(Vec::from_iter(log.list_occurrences(fingerprint)), [800]);
    assert_eq!(log.find_unique(fingerprint), None);
}

#[test]
fn lock_needs_timestamps_and_survives_losses_on_both_sides() {
    let timeline = create_filler_stream(0..400, 0);
    let feed = create_filler_stream(103..500, 0);
    assert_eq!(find_continuation(&feed, &timeline), Some(297));

    // Neither loss disturbs the continuity counter.
    let lossy_feed = [&feed[..100], &feed[132..]].concat();
    let lossy_timeline = [&timeline[..300], &timeline[316..]].concat();
    assert_eq!(find_continuation(&lossy_feed, &lossy_timeline), Some(265));

    assert_eq!(
        find_continuation(&create_filler_stream(0..500, 9_000), &timeline),
        None
    );
    let padding = [create_packet(NULL_PID, 0, 0); 400];
    assert_eq!(find_continuation(&padding, &padding[..300]), None);
}

#[test]
fn loss_in_a_rare_pid_makes_every_boundary_since_its_last_packet_suspect() {
    let (mut detector, mut log) = (LossDetector::default(), PacketLog::default());
    for (pid, counter) in [(1, 0), (2, 0), (1, 1), (1, 2), (2, 2), (1, 3)] {
        let packet = create_packet(pid, counter, 0);
        let boundary = detector.check_continuity(Packet::new(&packet), &log);
        push_packet(&mut log, &packet, boundary);
    }
    use Boundary::*;
    let boundaries = Vec::from_iter(
        log.iterate_from(0)
            .map(|(_, packet)| packet.summary.boundary),
    );
    assert_eq!(
        boundaries,
        [
            Clean,
            Clean,
            Suspect,
            Suspect,
            Loss { suspect_count: 2 },
            Clean
        ]
    );
}

#[test]
fn each_keyframe_starts_a_block_unless_every_frame_is_flagged() {
    let delivery = proofcast_cluster::BlockConfig::default();
    // In packets, which arrive every 10 ms.
    for (start_point_interval, expected_start_count) in [(200, 5), (47, 21), (2, 30)] {
        let mut ingest = Ingest::new();
        let mut sealer = BlockSealer::new(0, Time::ZERO);
        let mut first_indices = Vec::new();
        for index in 0..1_000 {
            let now = Time::ZERO + PACKET_INTERVAL * index as u32;
            let packet = Bytes::from(create_packet(0x100, index, index).to_vec());
            ingest.handle_media(now, &packet, index % start_point_interval == 0);
            if now >= sealer.get_seal_time(ingest.estimate_end(), &delivery) {
                ingest.extend_timeline(now);
                let block = sealer.cut_block(now, Default::default(), ingest.timeline(), &delivery);
                first_indices.push(convert_to_index(block.header.position));
            }
        }
        let starts = (first_indices.iter()).filter(|index| *index % start_point_interval == 0);
        assert!(starts.count() >= expected_start_count, "{first_indices:?}");
        // 59 blocks without any start point, and at most three more a second.
        assert!(
            first_indices.len() <= 59 + expected_start_count,
            "{first_indices:?}"
        );
    }
}

#[test]
fn only_a_silence_longer_than_the_frame_interval_is_suspect() {
    let mut ingest = Ingest::new();
    for (index, frame_index) in (0..).zip((0..50).filter(|frame_index| *frame_index != 40)) {
        let packet = Bytes::from(create_packet(0x100, index, index).to_vec());
        ingest.handle_media(Time::ZERO + millis(40 * frame_index), &packet, false);
    }
    let suspects = (ingest.own_feed().packets().iterate_from(20))
        .filter(|(_, packet)| packet.summary.boundary == Boundary::Silence);
    assert_eq!(Vec::from_iter(suspects.map(|(index, _)| index)), [40]);
}

#[test]
fn two_lossy_feeds_give_a_timeline_with_the_packets_of_both() {
    let stream = Vec::from_iter((0..3_000).map(|index| create_packet(0x100, index, index)));
    let [mut active, mut standby] = [(); 2].map(|()| Ingest::new());
    let mut report_cursor = None;
    for (index, packet) in stream.iter().enumerate() {
        let now = Time::ZERO + millis(index as u64);
        // The second loss of each feed is 16 packets long, and so leaves the counter intact.
        for (ingest, losses) in [
            (&mut active, [50..57, 100..116]),
            (&mut standby, [60..63, 150..166]),
        ] {
            if index < 1_200 || !losses.iter().any(|range| range.contains(&(index % 200))) {
                ingest.handle_media(now, &packet.to_vec().into(), false);
            }
        }
        if index % 10 == 0 {
            active.handle_feed_report(now, 1, standby.create_feed_report(now, &mut report_cursor));
            active.extend_timeline(now);
            for request in active.handle_tick(now) {
                active.handle_payload_reply(
                    now,
                    &standby.handle_payload_request(&request.fingerprints),
                );
            }
        }
    }
    assert!(active.timeline().packets().copy_payloads(0..2_500) == stream[..2_500].concat());
}

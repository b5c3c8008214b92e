//! Framing yields only whole packets, and the later stages pass them on unchanged.

#![no_main]

use std::time::{Duration, Instant};

use proofcast_media::{
    DatagramFramer, Framer, PACKET_SIZE, Pacer, ReplayBuffer, Segmenter, split_packets,
};

const RTP_HEADER_SIZE: usize = 12;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let now = Instant::now();
    let (mut framer, mut datagram_framer) = (Framer::default(), DatagramFramer::default());
    let read_size = usize::from(bytes.last().copied().unwrap_or(0)) * 7 + 1;
    let reads = bytes
        .chunks(read_size)
        .map_while(|read| framer.push(read).ok());
    let datagrams = bytes
        .chunks(RTP_HEADER_SIZE + PACKET_SIZE)
        .filter_map(|datagram| datagram_framer.push(datagram).ok());
    let packets = reads.chain(datagrams).collect::<Vec<_>>().concat();
    assert!(
        packets
            .chunks(PACKET_SIZE)
            .all(|packet| packet.len() == PACKET_SIZE && packet[0] == 0x47)
    );

    let mut pacer = Pacer::new(Duration::from_secs(1));
    for packet in split_packets(&packets) {
        pacer.schedule_packet(packet, now);
    }

    let mut segmenter = Segmenter::default();
    segmenter.push(&packets, now);
    segmenter.flush();
    let segments: Vec<_> = std::iter::from_fn(|| Some(segmenter.poll_segment()?.packets)).collect();
    assert_eq!(segments.concat(), packets);

    let mut buffer = ReplayBuffer::new(8 * PACKET_SIZE);
    let mut gate = buffer.create_gate();
    for (second, packets) in (0..).zip(packets.chunks(3 * PACKET_SIZE)) {
        let now = now + Duration::from_secs(second);
        buffer.push(packets, now);
        let output = buffer.read(&mut gate, 2, now).unwrap_or_default();
        assert!(output.len().is_multiple_of(PACKET_SIZE));
    }
});

//! RTP datagrams that the caller holds because they came from a second address.

use std::time::Instant;

use proofcast_media::{DatagramFramer, PACKET_SIZE, RtpRelation};

use crate::fixtures::get_clip_prefix;

#[test]
fn gap_is_awaited_only_if_another_path_holds_its_start() {
    let feed = get_clip_prefix(120);
    let datagrams = Vec::from_iter(feed.chunks(PACKET_SIZE).zip(0..).map(|(packet, index)| {
        [&[0x80, 33, 0, index, 0, 0, 0, 0, 0, 0, 0, 7][..], packet].concat()
    }));
    for (held_index, expected) in [(20, RtpRelation::Missing), (80, RtpRelation::Obsolete)] {
        let (mut framer, now) = (DatagramFramer::default(), Instant::now());
        for datagram in &datagrams[..20] {
            framer.push(datagram, now).unwrap();
        }
        framer.classify_datagram(&datagrams[held_index], now);
        for datagram in &datagrams[100..] {
            framer.push(datagram, now).unwrap();
        }
        assert_eq!(
            framer.classify_datagram(&datagrams[held_index], now),
            expected
        );
    }
}

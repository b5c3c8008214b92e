//! No input authenticates, and any message that parses survives sealing and opening.

#![no_main]

use proofcast_proto::wire::{Datagram, JoinProbe, Link, Message};
use proofcast_proto::{DatagramOutcome, PublicKey, StreamId};

const STREAM: StreamId = StreamId::from_root_key(PublicKey([1; 32]));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(probe) = JoinProbe::parse(bytes) {
        assert_eq!(JoinProbe::parse(&probe.encode()), Some(probe));
    }
    let Ok(datagram) = Datagram::parse(STREAM, bytes) else {
        return;
    };
    let (origin, message) = (datagram.origin, datagram.message.clone());
    let mut receiver = Link::to_splitter(&[2; 32]);
    assert_eq!(
        receiver.open(STREAM, datagram),
        Err(DatagramOutcome::Unauthenticated)
    );

    let mut sealed = Vec::new();
    Link::to_viewer(&[2; 32]).seal(origin, &message, &mut sealed);
    let expected = match message {
        Message::Fragment { .. } => Err(DatagramOutcome::Accepted),
        message => Ok(message),
    };
    let datagram = Datagram::parse(STREAM, &sealed).expect("a sealed message parses");
    assert_eq!(receiver.open(STREAM, datagram), expected);
});

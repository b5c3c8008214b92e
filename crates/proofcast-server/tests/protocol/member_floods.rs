//! Members that stay within their message budget, and make each message as costly as they can.

use proofcast_proto::wire::{
    AccountSealKey, MemberMessage, Message, Ping, RosterState, Signal, encode_message,
};
use proofcast_proto::{
    AccountId, Acknowledgement, ControlKey, ControlStream, ControlStreamId, PublicKey, Segment,
    Slot, Urgency,
};
use proofcast_splitter::Limits;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::mutation::mutate_bytes;
use crate::network::{Network, get_splitter_address, get_viewer_address};

#[test]
fn pings_of_a_fifth_of_the_members_delay_no_other_member() {
    for (is_padded, interval_ms) in [(true, 110), (false, 10)] {
        let limits = Limits {
            prefix_join_burst: Some(100),
            uplink_kbps: 2_500,
            ..Limits::default()
        };
        let mut network = Network::create(1, 1, 0, &limits);
        for _ in 0..10 {
            network.add_viewers(10);
            network.run_for(500);
        }
        network.run_for(2_000);
        (network.viewers.iter_mut()).for_each(|node| node.events.clear());
        let pings = Vec::from_iter((80..100).map(|index| (index, find_last_ping(&network, index))));
        network.datagrams.clear();
        for _ in 0..6_000 / interval_ms {
            for (index, ping) in &pings {
                let ping = Ping {
                    is_padded,
                    needs_padded_reply: is_padded,
                    ..*ping
                };
                network.send_to_splitter(*index, 0, &Message::Signal(Signal::Ping(ping)));
            }
            network.run_for(interval_ms);
        }
        let delays_ms = network
            .datagrams
            .iter()
            .filter_map(|datagram| match &datagram.message {
                Message::Signal(Signal::Pong(pong))
                    if datagram.destination < get_viewer_address(80) =>
                {
                    Some(pong.hold_time_ms)
                }
                _ => None,
            });
        let max_delay_ms = u64::from(delays_ms.max().unwrap());
        assert!(
            max_delay_ms < 300,
            "is_padded {is_padded}: {max_delay_ms} ms"
        );
        (0..80).for_each(|index| network.assert_playback(index));
    }
}

#[test]
fn segment_of_empty_messages_blocks_the_stream_for_as_long_as_they_would_take() {
    let mut network = Network::start();
    let stream_id = find_stream_id(&network, 0);
    for index in 0..20 {
        let segment = Segment {
            acknowledgement: Acknowledgement {
                stream_id,
                offset: 0,
            },
            offset: index * 1_000,
            bytes: vec![0; 1_000].into(),
            needs_acknowledgement: true,
        };
        network.send_to_splitter(0, 0, &Message::Signal(Signal::Segment(segment)));
        network.run_for(60);
    }
    // Each segment has 500 messages, which take 5 s of the budget.
    assert_eq!(find_last_segment(&network, 0).acknowledgement.offset, 1_000);
    network.assert_playback(1);
}

#[test]
fn mutated_messages_on_a_control_stream_affect_no_other_member() {
    let (mut network, mut random) = (Network::start(), StdRng::seed_from_u64(1));
    let key = ControlKey::to_splitter(&network.viewers[0].session_key);
    let mut stream = ControlStream::new(find_stream_id(&network, 0), key);
    let seal = AccountSealKey::new(&crate::network::create_identity(1))
        .seal_account(PublicKey([2; 32]), AccountId([3; 32]));
    let originals = [
        MemberMessage::RosterState(RosterState {
            own_entry: Some((Slot(0), 1)),
            revisions: vec![1; 12],
            neighbors: vec![(Slot(1), 1), (Slot(2), 1)],
        }),
        MemberMessage::Signalling(Slot(1), "offer".into()),
        MemberMessage::Report("proof".into(), Some(seal)),
    ]
    .map(|message| encode_message(&message).to_vec());
    let mut sent_offset = 0;
    for original in originals.iter().cycle().take(900) {
        let message = mutate_bytes(&mut random, original);
        stream.push_message(
            network.now,
            &message,
            Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT),
        );
        while let Some(segment) = stream.poll_segment(network.now) {
            sent_offset = segment.offset + segment.bytes.len() as u64;
            network.send_to_splitter(0, 0, &Message::Signal(Signal::Segment(segment)));
        }
        network.run_for(60);
        let acknowledgement = find_last_segment(&network, 0).acknowledgement;
        stream.handle_acknowledgement(network.now, Some(acknowledgement));
        assert_eq!(acknowledgement.offset, sent_offset);
    }
    assert_eq!(network.list_banned_peers(), []);
    (1..network.viewers.len()).for_each(|index| network.assert_playback(index));
}

fn find_last_ping(network: &Network, index: usize) -> Ping {
    let addresses = (get_viewer_address(index), get_splitter_address(0));
    let mut datagrams = (network.datagrams.iter().rev())
        .filter(|datagram| (datagram.source, datagram.destination) == addresses);
    let ping = datagrams.find_map(|datagram| match datagram.message {
        Message::Signal(Signal::Ping(ping)) => Some(ping),
        _ => None,
    });
    ping.unwrap()
}

fn find_last_segment(network: &Network, index: usize) -> &Segment {
    let mut datagrams = (network.datagrams.iter().rev())
        .filter(|datagram| datagram.destination == get_viewer_address(index));
    let segment = datagrams.find_map(|datagram| match &datagram.message {
        Message::Signal(Signal::Segment(segment)) => Some(segment),
        _ => None,
    });
    segment.unwrap()
}

fn find_stream_id(network: &Network, index: usize) -> ControlStreamId {
    find_last_ping(network, index)
        .acknowledgement
        .unwrap()
        .stream_id
}

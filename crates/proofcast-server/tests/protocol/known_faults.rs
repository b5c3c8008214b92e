//! One test for each fault that a similar system shipped.

use std::collections::HashSet;
use std::net::SocketAddr;

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_viewer::ViewerProtocol;
use proofcast_viewer::lab::{Recipient, ViewerHooks};

use crate::network::*;

/// monad-bft: the key of a signature cache omitted the signature.
#[test]
fn verdict_on_one_signature_is_not_reused_for_another() {
    let mut network = Network::start();
    let (block, manifest) = network.list_blocks()[1].clone();
    let mut altered = manifest.to_vec();
    *altered.last_mut().unwrap() ^= 1;
    // Viewer 1 sends the altered manifest under viewer 2's signature, and then under its own.
    for (signer, expected_bans) in [(2, vec![]), (1, vec![create_identity(1).public_key()])] {
        let burst = network.create_burst(
            signer,
            ContentKind::Manifest,
            block.get_chunk_number(0),
            &altered,
        );
        assert_eq!(
            network.send_to_viewer(1, 0, &burst),
            DatagramOutcome::Forged
        );
        network.run_for(100);
        assert_eq!(network.list_banned_peers(), expected_bans);
    }
}

/// monad-bft: replayed valid symbols exhausted the decoder's memory.
#[test]
fn replayed_chunks_fill_only_the_quota_of_their_sender() {
    let mut network = Network::start();
    let genuine = network
        .datagrams
        .iter()
        .rfind(|datagram| datagram.is_burst())
        .unwrap()
        .message
        .clone();
    assert_eq!(
        network.send_to_viewer(1, 0, &genuine),
        DatagramOutcome::Duplicate
    );

    // The chunks of an unknown epoch expire. Those of the current one get their signer expelled.
    let newest_block = network.list_blocks()[0].0;
    let cases = [
        (1, BlockId::new(Epoch(u32::MAX), 0)),
        (3, BlockId(newest_block.0 + 1_000)),
    ];
    let [early, _] = cases.map(|(sender, block)| {
        let number = block.get_chunk_number(0);
        let early = network.create_burst(sender, ContentKind::Chunk, number, &[0; CHUNK_SIZE]);
        let held_count = (0..5_000)
            .filter(|_| network.send_to_viewer(sender, 0, &early) == DatagramOutcome::Accepted)
            .count();
        assert!((1..=200).contains(&held_count), "{held_count}");
        assert_eq!(
            network.send_to_viewer(2, 0, &early),
            DatagramOutcome::Accepted
        );
        early
    });
    network.run_for(2_500);
    assert_eq!(
        network.list_banned_peers(),
        [create_identity(3).public_key()]
    );
    assert_eq!(
        network.send_to_viewer(1, 0, &early),
        DatagramOutcome::Accepted
    );
    network.assert_playback(0);
}

/// agave: a proof compared bytes that the accused had not signed.
#[test]
fn proof_with_bytes_that_the_accused_did_not_sign_is_invalid() {
    let network = Network::start();
    let (block, manifest) = network.list_blocks()[0].clone();
    let epoch = network.viewers[0].viewer.epoch().unwrap();
    let statement = RelayStatement::new(&Content::new(
        network.stream,
        ContentKind::Manifest,
        block.get_chunk_number(0),
        manifest.clone(),
    ));
    let mut proof = Proof {
        epoch: epoch.certificate().clone(),
        accused: create_identity(1).public_key(),
        statement,
        signature: statement.sign(epoch, &create_identity(1)),
        evidence: Evidence::Manifest(manifest.clone()),
    };
    assert_eq!(
        proof.verify(network.stream),
        Err(ProofError::GenuineContent)
    );
    proof.evidence = Evidence::Manifest([&manifest[..], &[0]].concat().into());
    assert_eq!(
        proof.verify(network.stream),
        Err(ProofError::NotSignedByAccused)
    );
}

/// solana: repair replies were broadcast again.
#[test]
fn repair_replies_are_not_relayed() {
    let mut network = Network::start();
    let address = get_viewer_address(0);
    network.is_dropped =
        |datagram| datagram.is_burst() && datagram.destination == get_viewer_address(0);
    network.run_for(2_000);
    assert!(
        network.viewers[0]
            .viewer
            .get_status()
            .counters
            .repaired_chunk_count
            > 30
    );
    let (mut turn_digests, mut requests) = (HashSet::new(), HashSet::new());
    for datagram in &network.datagrams {
        match &datagram.message {
            Message::Turn { content, .. } if datagram.destination == address => {
                turn_digests.insert(content.digest());
            }
            Message::Signal(Signal::Block(signal)) if datagram.destination == address => {
                requests.extend(
                    signal
                        .requested
                        .iter()
                        .map(|index| (datagram.source, signal.block, index)),
                );
            }
            Message::Relay {
                content,
                purpose: Purpose::Reply,
                ..
            } if datagram.source == address => {
                let index =
                    (content.kind() == ContentKind::Chunk).then(|| content.number().index());
                assert!(requests.remove(&(datagram.destination, content.number().block(), index)))
            }
            Message::Relay { content, .. } if datagram.source == address => {
                assert!(turn_digests.contains(content.digest()))
            }
            _ => {}
        }
    }
    network.assert_playback(0);
}

/// solana: a repair request could be replayed to any node.
#[test]
fn repair_request_is_valid_once_and_only_at_its_recipient() {
    let mut network = Network::start();
    let bytes = network.seal_message(
        1,
        network.get_recipient(0),
        &create_repair_request(&network),
    );
    let outcomes = [2, 0, 0].map(|receiver| {
        network.deliver_datagram(get_viewer_address(1), get_viewer_address(receiver), &bytes)
    });
    assert_eq!(
        outcomes,
        [
            DatagramOutcome::Unauthenticated,
            DatagramOutcome::Accepted,
            DatagramOutcome::Duplicate
        ]
    );
}

/// alpenglow: a relay forwarded data before verifying it.
#[test]
fn unverified_chunks_are_not_forwarded() {
    let mut network = Network::start();

    let number = network.list_blocks()[0].0.get_next().get_chunk_number(0);
    let burst = network.create_burst(1, ContentKind::Chunk, number, b"forged");
    assert_eq!(
        network.send_to_viewer(1, 0, &burst),
        DatagramOutcome::Accepted
    );
    // A teammate cannot pass on even a genuine turn.
    let turn = (network.datagrams.iter().rev())
        .map(|datagram| datagram.message.clone())
        .find(|message| {
            matches!(
                message,
                Message::Turn {
                    signature: None,
                    ..
                }
            )
        })
        .unwrap();
    assert_eq!(
        network.send_to_viewer(1, 0, &turn),
        DatagramOutcome::Ignored
    );
    // The first request finds only the forgery, and the second the genuine chunk.
    let request = BlockSignal::create_request(number.block(), ContentSet::from_index(Some(0)));
    for _ in 0..2 {
        network.send_to_viewer(2, 0, &Message::Signal(Signal::Block(request)));
        network.run_for(500);
    }
    let mut messages = network.datagrams.iter().map(|datagram| &datagram.message);
    assert!(messages.clone().any(|message| matches!(message, Message::Relay { purpose: Purpose::Reply, content, .. } if content.number() == number)));
    assert!(messages.all(|message| message.content() != burst.content()));
    assert_eq!(
        network.list_banned_peers(),
        [create_identity(1).public_key()]
    );
}

/// Monad: signature checks had no budget per sender.
#[test]
fn signature_checks_have_a_budget_per_sender() {
    let mut network = Network::start();
    let (block, manifest) = network.list_blocks()[0].clone();
    let burst = network.create_burst(
        2,
        ContentKind::Manifest,
        block.get_next().get_chunk_number(0),
        &manifest,
    );
    let checked_count = (0..5_000)
        .filter(|_| network.send_to_viewer(1, 0, &burst) != DatagramOutcome::RateLimited)
        .count();
    assert!((1..=100).contains(&checked_count), "{checked_count}");
    network.send_to_viewer(2, 0, &burst);
    network.run_for(100);
    assert_eq!(
        network.list_banned_peers(),
        [create_identity(2).public_key()]
    );
}

/// Monad: a limit per address was bypassed by the addresses of one IPv6 prefix.
#[test]
fn join_limit_covers_a_whole_ipv6_prefix() {
    let mut network = Network::start();
    let mut try_join = |site: u16, index: u16| {
        let address = SocketAddr::from(([0x2001, 0xdb8, site, index, 0, 0, 0, index], 1));
        network
            .try_join(TEAM_SIZE + usize::from(index), address)
            .is_some()
    };
    assert_eq!((0..130).filter(|index| try_join(1, *index)).count(), 100);
    assert!(try_join(2, 130));
}

/// Monad: advertised addresses were not validated.
#[test]
fn unproven_address_gets_no_media_and_no_roster_entry() {
    let mut network = Network::start();
    let spoofed_address = get_viewer_address(99);
    let hello = Hello {
        needs_reply: true,
        accepts_bursts: true,
    };
    let signals = [
        Signal::Hello(hello),
        Signal::PathResponse([0; 8]),
        Signal::Ping(Ping::default()),
    ];
    let mut sent_size = 0;
    for message in signals
        .map(Message::Signal)
        .into_iter()
        .chain([create_repair_request(&network)])
    {
        for (recipient, address) in [
            (network.get_recipient(0), get_viewer_address(0)),
            (Recipient::Splitter, get_splitter_address(0)),
        ] {
            let bytes = network.seal_message(1, recipient, &message);
            sent_size += bytes.len();
            network.deliver_datagram(spoofed_address, address, &bytes);
        }
    }
    network.run_for(1_000);
    let reflected_size: usize = network
        .datagrams
        .iter()
        .filter(|datagram| datagram.destination == spoofed_address)
        .map(|datagram| datagram.bytes.len())
        .sum();
    assert!(
        (1..sent_size).contains(&reflected_size),
        "{reflected_size} of {sent_size} bytes"
    );
    assert!(
        network.viewers[0]
            .viewer
            .list_teammates()
            .all(|(_, entry)| entry.address != spoofed_address)
    );
}

/// CVE-2026-33040: a duration from the wire overflowed `Instant`.
#[test]
fn extreme_times_from_the_wire_do_not_overflow() {
    for time in [Time::MIN, Time::MAX] {
        let mut network = Network::start();
        let ping = Message::Signal(Signal::Ping(Ping {
            id: i16::MAX as u16,
            acceptance: Some(Acceptance {
                is_splitter_silent: true,
                duration_ms: u16::MAX,
                first_missing_block: BlockId(time.as_micros() as u64),
            }),
            ..Ping::default()
        }));
        assert_eq!(
            network.send_to_splitter(1, 1, &ping),
            DatagramOutcome::Accepted
        );
        network.is_dropped = |datagram| {
            datagram.destination == get_viewer_address(0)
                && matches!(datagram.message, Message::Signal(Signal::Pong(_)))
        };
        network.run_for(1_000);
        let mut pong = network
            .datagrams
            .iter()
            .rfind(|datagram| (network.is_dropped)(datagram))
            .unwrap()
            .message
            .clone();
        if let Message::Signal(Signal::Pong(pong)) = &mut pong {
            (pong.received_at, pong.max_burst_delay_ms, pong.is_sampled) = (time, u16::MAX, true);
        }
        assert_eq!(
            network.send_as_splitter(0, &pong),
            DatagramOutcome::Accepted
        );
        network.is_dropped = |_| false;
        network.run_for(2_000);
        network.assert_playback(1);
    }
}

/// P2PSP: the stream stopped when the 16-bit chunk number wrapped.
#[test]
fn playback_continues_across_every_chunk_number_boundary() {
    for boundary in [1 << 10, 1 << 16, 1 << 25, BlockId::MAX_SEQUENCE] {
        let mut network = Network::start_with(1, 1, boundary - 20);
        let first_block = network.list_blocks().last().unwrap().0;
        network.run_for(3_000);
        assert!(network.list_blocks()[0].0.0 > first_block.0 + 30);
        (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
    }
}

fn create_repair_request(network: &Network) -> Message {
    Message::Signal(Signal::Block(BlockSignal::create_request(
        network.list_blocks()[1].0,
        ContentSet::from_block(8),
    )))
}

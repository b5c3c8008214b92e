use proofcast_proto::SealedBlock;

use super::*;
use crate::test_support::*;

const ODD_SLOTS: Slice = Slice {
    scope: Scope::Mesh,
    index: 1,
    count: 2,
};

fn create_service() -> (RelayService, Fixture) {
    let mut service = RelayService::new(get_stream(), create_key(VIEWER_KEY));
    service.set_uplink(10_000);
    let mut fixture = Fixture::new(6);
    fixture.store_block(&create_block(0, 0), 0b111);
    (service, fixture)
}

/// Checks the signature of each queued message, and returns the sorted slots and chunk indices.
fn drain_media(service: &mut RelayService, view: StreamView) -> Vec<(u16, usize)> {
    let (epoch, peer_id) = (create_epoch(1), create_key(VIEWER_KEY).public_key());
    let mut sent = Vec::new();
    while let Some((slot, message)) = service.poll_media(view.now, MediaClass::Burst) {
        let Message::Relay {
            content, signature, ..
        } = message
        else {
            panic!("unexpected message {message:?}")
        };
        assert!(RelayStatement::new(&content).is_signed_by(&epoch, &peer_id, &signature));
        sent.push((slot.0, content.number().index()));
    }
    sent.sort_unstable();
    sent
}

/// Sends a chunk of a block whose manifest the viewer lacks, under the signature of `signer`.
fn send_turn(service: &mut RelayService, fixture: &Fixture, signer: u8) -> DatagramOutcome {
    let SealedBlock { header, media, .. } = create_block(1, 0);
    let block = SealedBlock::seal(get_stream(), &create_key(signer), header, media, 0);
    let (view, signature) = (fixture.create_view(0), Some(block.chunk_signatures[0]));
    service.handle_turn(
        view,
        &fixture.blocks,
        &block.chunks[0],
        signature,
        ODD_SLOTS,
        Some(&|_| true),
    )
}

fn create_request(chunk_mask: u64) -> BlockSignal {
    BlockSignal::create_request(get_block_id(0), ContentSet::from_chunks(chunk_mask))
}

#[test]
fn turn_that_arrives_after_the_play_deadline_is_not_relayed() {
    for (time_ms, expected) in [(2_000, true), (2_001, false)] {
        let (mut service, fixture) = create_service();
        let (view, content) = (fixture.create_view(time_ms), &create_block(0, 0).chunks[4]);
        service.handle_turn(
            view,
            &fixture.blocks,
            content,
            None,
            ODD_SLOTS,
            Some(&|_| true),
        );
        assert_eq!(service.has_media(), expected, "time_ms={time_ms}");
    }
}

#[test]
fn only_a_turn_from_the_epoch_key_is_relayed_and_only_once_to_its_slice() {
    let (mut service, fixture) = create_service();
    let outcomes =
        [SPLITTER_KEY, EPOCH_KEY, EPOCH_KEY].map(|key| send_turn(&mut service, &fixture, key));
    assert_eq!(
        outcomes,
        [
            DatagramOutcome::Ignored,
            DatagramOutcome::Accepted,
            DatagramOutcome::Duplicate
        ]
    );
    assert_eq!(
        drain_media(&mut service, fixture.create_view(0)),
        [(1, 0), (3, 0), (5, 0)]
    );
}

#[test]
fn burst_is_dropped_after_its_timeout() {
    let (mut service, fixture) = create_service();
    send_turn(&mut service, &fixture, EPOCH_KEY);
    assert!(service.has_media());
    assert_eq!(drain_media(&mut service, fixture.create_view(1_500)), []);
}

#[test]
fn request_gets_only_the_held_chunks() {
    let (mut service, fixture) = create_service();
    let view = fixture.create_view(1_000);
    let reply = service.serve_request(
        view,
        &fixture.blocks,
        Slot(4),
        &create_request(0b11110),
        true,
    );
    assert_eq!(reply, ContentSet::from_chunks(0b110));
    assert_eq!(drain_media(&mut service, view), [(4, 1), (4, 2)]);
}

#[test]
fn request_flood_is_limited_and_leaves_budget_for_another_teammate() {
    let (mut service, fixture) = create_service();
    let (view, request) = (fixture.create_view(1_000), create_request(1));
    let mut is_served = |slot| {
        service.serve_request(view, &fixture.blocks, slot, &request, true) == request.requested
    };
    let served_count = (0..1_000).filter(|_| is_served(Slot(0))).count();
    assert!((1..66).contains(&served_count), "{served_count}");
    assert!(is_served(Slot(1)));
}

#[test]
fn only_verified_content_is_forwarded_and_only_until_its_timeout() {
    let (mut service, fixture) = create_service();
    let (view, id) = (fixture.create_view(0), get_block_id(0));
    let block = fixture.blocks.get_block(id).unwrap();
    for (time_ms, expected) in [(0, &[(1, 2), (4, 2)][..]), (200, &[])] {
        for index in [2, 3] {
            let content = (ContentKind::Chunk, id.get_chunk_number(index));
            service.forward_content(view, block, content, Slot(9), vec![Slot(1), Slot(4)]);
        }
        assert_eq!(
            drain_media(&mut service, fixture.create_view(time_ms)),
            expected
        );
    }
}

#[test]
fn cached_signature_is_dropped_with_its_block() {
    let (mut service, mut fixture) = create_service();
    for byte in [1, 2] {
        fixture.blocks.clear();
        service.retain_blocks(&fixture.blocks);
        fixture.store_block(
            &seal_block(create_block(0, 0).header, vec![byte; BLOCK_SIZE]),
            1,
        );
        let view = fixture.create_view(1_000);
        service.serve_request(view, &fixture.blocks, Slot(0), &create_request(1), true);
        assert_eq!(drain_media(&mut service, view), [(0, 0)]);
    }
}

#[test]
fn refusals_to_a_flood_take_under_a_third_of_a_slow_uplink() {
    let mut service = RelayService::new(get_stream(), create_key(VIEWER_KEY));
    service.set_link_rate(256);
    let reply_count = (0..10_000)
        .filter(|time_ms| service.take_reply_token(get_time(*time_ms), Slot((time_ms % 8) as u16)))
        .count();
    assert!(reply_count * 70 * 8 < 256 * 10_000 / 3, "{reply_count}");
}

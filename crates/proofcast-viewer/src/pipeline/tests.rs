use super::*;
use crate::test_support::*;

#[test]
fn forged_chunk_before_the_manifest_is_reported_and_replaced_from_parity() {
    let (fixture, block) = (Fixture::new(1), create_block(0, 0));
    let (view, start_block) = (fixture.create_view(0), block.header.block);
    let mut pipeline = MediaPipeline::new(view.now, &create_config(), create_config().stream);
    pipeline.handle_update(
        view,
        StreamUpdate::LineageStarted {
            start_block,
            keeps_position: false,
        },
    );
    pipeline.handle_update(
        view,
        StreamUpdate::BlockExpected {
            block: start_block,
            sealed_at: view.now,
        },
    );
    pipeline.handle_content(view, create_arrival(create_forged_chunk(0, 0), 0));
    for chunk in &block.chunks[1..=DATA_COUNT] {
        pipeline.handle_content(view, create_arrival(chunk.clone(), 0));
    }
    assert!(pipeline.poll_event().is_none());
    let manifest = block.create_manifest_content(get_stream(), 0);
    pipeline.handle_content(view, Arrival::from_splitter(view.now, manifest));
    pipeline.decode_blocks(view);
    let (mut played, mut forgery_count) = (Vec::new(), 0);
    while let Some(event) = pipeline.poll_event() {
        match event {
            PipelineEvent::Driver(ViewerEvent::Play { bytes, .. }) => played.extend(bytes),
            PipelineEvent::ForgeryDetected(_) => forgery_count += 1,
            _ => {}
        }
    }
    assert!(played == block.media);
    assert_eq!(
        (forgery_count, pipeline.get_counters().decoded_chunk_count),
        (1, 1)
    );
    assert!(pipeline.bursts.is_muted(view.now, Slot(0)));
}

#[test]
fn new_teammate_inherits_neither_the_mute_nor_the_offer_nor_the_quota_usage_of_its_slot() {
    let (mut fixture, block) = (Fixture::new(2), create_block(0, 0));
    fixture.store_block(&block, DATA_MASK);
    let (view, id, slots) = (
        fixture.create_view(0),
        block.header.block,
        [Slot(0), Slot(1)],
    );
    let mut pipeline = MediaPipeline::new(view.now, &create_config(), create_config().stream);
    pipeline.relay.set_uplink(1_000_000);
    let request = BlockSignal::create_request(id, ContentSet::from_chunks(DATA_MASK));
    let is_served = |pipeline: &mut MediaPipeline, slot| {
        !(pipeline
            .relay
            .serve_request(view, &fixture.blocks, slot, &request, true))
        .is_empty()
    };
    for slot in slots {
        pipeline.bursts.mute_peer(view.now, slot);
        let offer = BlockSignal::create_announcement(id, ContentSet::from_block(6));
        pipeline.availability.handle_signal(view.now, slot, &offer);
        while is_served(&mut pipeline, slot) {}
    }
    pipeline.reset_slot(Slot(0));
    for (slot, is_reused) in slots.into_iter().zip([true, false]) {
        let offer = pipeline.availability.get_block(id).unwrap().get_offer(slot);
        assert_eq!(offer.is_empty(), is_reused);
        assert_eq!(pipeline.bursts.is_muted(view.now, slot), !is_reused);
        assert_eq!(is_served(&mut pipeline, slot), is_reused);
    }
}

#[test]
fn viewer_that_began_to_play_during_its_second_join_continues_at_the_first_block_of_the_successor()
{
    for has_played in [false, true] {
        let (fixture, block) = (Fixture::new(0), create_block(0, 0));
        let view = fixture.create_view(1_000);
        let mut pipeline = MediaPipeline::new(view.now, &create_config(), create_config().stream);
        pipeline
            .playout
            .start_at(Time::ZERO, get_block_id(0), false);
        pipeline.expect_block(view, get_block_id(0), Time::ZERO);
        let manifest = block.create_manifest_content(get_stream(), 0);
        for content in [manifest]
            .into_iter()
            .chain(block.chunks)
            .filter(|_| has_played)
        {
            pipeline.handle_content(view, Arrival::from_splitter(view.now, content));
        }
        let first_block = create_boundary(2).first_block;
        let start_block = BlockId(first_block.0 + 6);
        pipeline.handle_update(
            view,
            StreamUpdate::StartBlockSelected {
                first_block,
                start_block,
                sealed_at: view.now,
            },
        );
        assert_eq!(pipeline.blocks.get_block(first_block).is_some(), has_played);
        assert_eq!(pipeline.playout.current_block() < first_block, has_played);
    }
}

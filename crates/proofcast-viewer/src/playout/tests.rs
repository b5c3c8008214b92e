use proofcast_media::split_packets;
use rand::seq::SliceRandom;

use super::*;
use crate::test_support::*;

fn create_playout() -> Playout {
    let mut playout = Playout::default();
    playout.start_at(Time::ZERO, get_block_id(0), false);
    playout
}

/// Returns the played bytes and the count of skipped chunks.
fn play_media(playout: &mut Playout, fixture: &Fixture, time_ms: u64) -> (Vec<u8>, u64) {
    let output = playout.advance_cursor(
        get_time(time_ms),
        millis(2_000),
        &fixture.blocks,
        &fixture.epochs,
    );
    let bytes = output.chunks.into_iter().flat_map(|chunk| chunk.bytes);
    (bytes.collect(), output.skipped_chunk_count)
}

#[test]
fn chunks_in_any_order_are_played_once_in_stream_order() {
    let blocks = [create_block(0, 0), create_block(1, 170)];
    for seed in 0..5 {
        let (mut playout, mut fixture, mut played) =
            (create_playout(), Fixture::new(0), Vec::new());
        blocks
            .iter()
            .for_each(|block| fixture.store_block(block, 0));
        let mut indices = Vec::from_iter(0..2 * DATA_COUNT);
        indices.shuffle(&mut create_random(seed));
        for index in indices {
            fixture.store_chunks(&blocks[index / DATA_COUNT], 1 << (index % DATA_COUNT));
            played.extend(play_media(&mut playout, &fixture, 500).0);
            assert!(played.is_empty() || played.len() >= BLOCK_SIZE);
        }
        assert!(played == [&blocks[0].media[..], &blocks[1].media].concat());
    }
}

#[test]
fn missing_chunk_is_skipped_at_its_deadline_and_never_played_later() {
    let (mut playout, mut fixture, block) =
        (create_playout(), Fixture::new(0), create_block(1, 5_000));
    fixture.store_block(&create_block(0, 4_830), DATA_MASK);
    fixture.store_block(&block, DATA_MASK & !1);
    assert_eq!(
        play_media(&mut playout, &fixture, 6_999).0.len(),
        BLOCK_SIZE
    );
    assert!(play_media(&mut playout, &fixture, 7_000) == (block.media[CHUNK_SIZE..].to_vec(), 1));
    fixture.store_chunks(&block, 1);
    assert_eq!(play_media(&mut playout, &fixture, 7_020), (Vec::new(), 0));
}

#[test]
fn bytes_that_a_successor_seals_again_are_not_repeated() {
    let (mut playout, mut fixture) = (create_playout(), Fixture::new(0));
    fixture.store_block(&create_block(0, 0), DATA_MASK);
    play_media(&mut playout, &fixture, 100);
    let overlap_size = CHUNK_SIZE + proofcast_proto::PACKET_SIZE;
    let mut start = create_boundary(2);
    start.first_position = (BLOCK_SIZE - overlap_size) as u64;
    (fixture.epochs).push_epoch(get_time(500), create_epoch(2), start, Time::ZERO);
    let mut block = create_block(1, 500);
    (block.header.block, block.header.position) = (start.first_block, start.first_position);
    fixture.store_block(&seal_block(block.header, block.media.to_vec()), DATA_MASK);
    assert!(play_media(&mut playout, &fixture, 600) == (block.media[overlap_size..].to_vec(), 0));
}

#[test]
fn encrypted_chunks_are_rebuilt_without_a_key_and_play_only_under_the_right_one() {
    // The last chunk is short. In the second case it is the only one, and so sets the size of the parity.
    for media_size in [
        BLOCK_SIZE - proofcast_proto::PACKET_SIZE,
        proofcast_proto::PACKET_SIZE,
    ] {
        let (mut playout, mut fixture, block) =
            (create_playout(), Fixture::new(0), create_block(0, 0));
        let block = encrypt_block(&seal_block(
            block.header,
            block.media[..media_size].to_vec(),
        ));
        let lost_mask = 1 | 1 << (block.data_count() - 1);
        fixture.store_block(
            &block,
            proofcast_proto::create_mask(block.chunks.len()) & !lost_mask,
        );
        assert_eq!(
            fixture.blocks.decode_next_block(),
            Some((block.header.block, lost_mask))
        );
        for (secret, expected) in [(None, &[][..]), (Some(2), &[]), (Some(1), &block.media)] {
            if let Some(secret) = secret {
                (fixture.blocks).insert_key(derive_block_key(secret, block.header.block));
            }
            assert!(
                play_media(&mut playout, &fixture, 100).0 == expected,
                "secret {secret:?}"
            );
        }
    }
}

#[test]
fn output_stops_at_the_first_announced_end_position() {
    let (mut playout, mut fixture) = (create_playout(), Fixture::new(0));
    fixture.store_block(&create_block(0, 0), DATA_MASK);
    playout.set_end_position(2 * CHUNK_SIZE as u64);
    playout.set_end_position(5 * CHUNK_SIZE as u64);
    assert_eq!(
        play_media(&mut playout, &fixture, 100).0.len(),
        2 * CHUNK_SIZE
    );
}

/// Plays blocks 0 to 2, and then a successor that has blocks `sequences` from `first_position` on.
fn play_successor(
    first_position: usize,
    sequences: Range<u32>,
    has_discontinuity: bool,
) -> Vec<u8> {
    let (mut playout, mut fixture) = (create_playout(), Fixture::new(0));
    (0..3).for_each(|sequence| fixture.store_block(&create_block(sequence, 0), DATA_MASK));
    play_media(&mut playout, &fixture, 100);
    let start = create_boundary(2);
    (fixture.epochs).push_epoch(get_time(500), create_epoch(2), start, Time::ZERO);
    let mut played = Vec::new();
    for (index, sequence) in sequences.enumerate() {
        let mut block = create_block(sequence, 500);
        block.header.block = BlockId::new(Epoch(2), index as u32);
        block.header.position = (first_position + index * BLOCK_SIZE) as u64;
        block.header.has_discontinuity = has_discontinuity && index == 0;
        let block = seal_block(block.header, block.media.to_vec());
        fixture.store_block(&block, 0);
        for chunk_index in 0..DATA_COUNT {
            fixture.store_chunks(&block, 1 << chunk_index);
            played.extend(play_media(&mut playout, &fixture, 600).0);
        }
    }
    played
}

#[test]
fn successor_that_gives_played_packets_other_positions_neither_repeats_nor_drops_any() {
    let expected = [3, 4]
        .map(|sequence| create_block(sequence, 0).media)
        .concat();
    for first_position in [
        BLOCK_SIZE - CHUNK_SIZE,
        BLOCK_SIZE + CHUNK_SIZE,
        3 * BLOCK_SIZE,
        90 * BLOCK_SIZE,
    ] {
        for has_discontinuity in [false, true] {
            let played = play_successor(first_position, 1..5, has_discontinuity);
            assert!(played == expected, "{first_position}, {has_discontinuity}");
        }
    }
}

/// Returns a block of 170 ms whose packets have only payloads.
fn create_untimed_block(sequence: u32, sealed_at_ms: u64) -> proofcast_proto::SealedBlock {
    let mut block = create_block(sequence, sealed_at_ms);
    block.header.age_ms = 170;
    let mut media = block.media.to_vec();
    for packet in media.chunks_mut(proofcast_proto::PACKET_SIZE) {
        packet[..4].copy_from_slice(&[0x47, 0x01, 0x00, 0x10]);
    }
    seal_block(block.header, media)
}

#[test]
fn new_viewer_of_a_stream_without_timestamps_skips_what_preceded_its_join() {
    // Without a lag the times give the order. With one, only the history does.
    for (lag_ms, history_sequences) in [(0, 0..0), (5_000, 0..20)] {
        let (mut playout, mut fixture) = (Playout::default(), Fixture::new(0));
        playout.start_at(Time::ZERO, get_block_id(20), false);
        let mut history = SourceHistory::default();
        for block in history_sequences.map(|sequence| create_untimed_block(sequence, 0)) {
            split_packets(&block.media)
                .for_each(|packet| history.record_packet(history.end_index(), packet));
        }
        playout.set_history(Epoch(1), history.summarize(), None);
        fixture.store_block(&create_untimed_block(20, 3_400), DATA_MASK);
        play_media(&mut playout, &fixture, 3_400);
        (fixture.epochs).push_epoch(
            get_time(3_500),
            create_epoch(2),
            create_boundary(2),
            Time::ZERO,
        );
        let mut played = Vec::new();
        for sequence in 12..22 {
            let time_ms = lag_ms + u64::from(sequence) * 170;
            let mut block = create_untimed_block(sequence, time_ms);
            block.header.block = BlockId::new(Epoch(2), sequence - 12);
            block.header.position += 90 * BLOCK_SIZE as u64;
            fixture.store_block(&seal_block(block.header, block.media.to_vec()), DATA_MASK);
            played.extend(play_media(&mut playout, &fixture, time_ms.max(3_500)).0);
        }
        assert!(
            played == create_untimed_block(21, 0).media,
            "lag of {lag_ms} ms"
        );
    }
}

#[test]
fn small_first_block_of_a_lagging_lineage_without_timestamps_is_not_repeated() {
    use proofcast_proto::PACKET_SIZE;
    let stream = Vec::from_iter((0..5).flat_map(|index| create_untimed_block(index, 0).media));
    for (first_index, packet_count) in (0..16).flat_map(|index| [1, 7, 15, 31].map(|n| (index, n)))
    {
        let (mut playout, mut fixture, mut played) = (create_playout(), Fixture::new(0), vec![]);
        for sequence in 0..4 {
            let time_ms = 5_000 + u64::from(sequence) * 170;
            fixture.store_block(&create_untimed_block(sequence, time_ms), DATA_MASK);
            played.extend(play_media(&mut playout, &fixture, time_ms).0);
        }
        let (start, now) = (create_boundary(2), get_time(7_000));
        fixture.blocks.clear();
        fixture.epochs.clear_epochs();
        playout.start_at(now, start.first_block, false);
        (fixture.epochs).push_epoch(now, create_epoch(2), start, now);
        let (first, rest) =
            stream[first_index * PACKET_SIZE..].split_at(packet_count * PACKET_SIZE);
        let mut position = 0;
        for (sequence, media) in (0..).zip([first].into_iter().chain(rest.chunks(BLOCK_SIZE))) {
            let time_ms = 7_000 + u64::from(sequence) * 170;
            let header = BlockHeader {
                block: BlockId::new(Epoch(2), sequence),
                position,
                ..create_untimed_block(0, time_ms).header
            };
            position += media.len() as u64;
            let chunk_mask = proofcast_proto::create_mask(media.len().div_ceil(CHUNK_SIZE));
            fixture.store_block(&seal_block(header, media.to_vec()), chunk_mask);
            played.extend(play_media(&mut playout, &fixture, time_ms).0);
        }
        assert!(
            played == stream,
            "{packet_count} packets from {first_index}"
        );
    }
}

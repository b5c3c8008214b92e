use rand::seq::IteratorRandom;

use super::*;
use crate::test_support::*;

#[test]
fn any_sufficient_subset_of_chunks_decodes_to_the_media() {
    let sealed = create_block(0, 0);
    for seed in 0..20 {
        let indices =
            (0..sealed.chunks.len()).choose_multiple(&mut create_random(seed), DATA_COUNT);
        let mask: u64 = indices.iter().map(|index| 1 << index).sum();
        let mut fixture = Fixture::new(0);
        fixture.store_block(&sealed, mask & (mask - 1));
        assert_eq!(fixture.blocks.decode_next_block(), None);
        fixture.store_chunks(&sealed, mask);
        let expected = (get_block_id(0), DATA_MASK & !mask);
        assert_eq!(fixture.blocks.decode_next_block(), Some(expected));
        assert_eq!(fixture.blocks.decode_next_block(), None);
        let block = fixture.blocks.get_block(get_block_id(0)).unwrap();
        assert!(
            (0..DATA_COUNT)
                .all(|index| *block.get_chunk(index).unwrap().content() == sealed.chunks[index])
        );
    }
}

#[test]
fn gap_is_interpolated_and_bounded() {
    let mut blocks = BlockBuffer::new(get_stream());
    blocks.expect_block(get_block_id(1), get_time(100), millis(170));
    blocks.expect_block(get_block_id(4), get_time(400), millis(170));
    let times = blocks
        .iterate_from(BlockId(0))
        .map(|(_, block)| block.sealed_at());
    assert!(times.eq([100, 200, 300, 400].map(get_time)));
    assert!(blocks.is_sealed(get_block_id(3)) && !blocks.is_sealed(get_block_id(4)));
    assert!(blocks.is_stale(get_block_id(0)) && !blocks.is_stale(get_block_id(5)));
    blocks.expect_block(get_block_id(2), get_time(500), millis(170));
    assert_eq!(
        blocks.get_block(get_block_id(2)).unwrap().sealed_at(),
        get_time(200)
    );
    blocks.expect_block(get_block_id(1_000_000), get_time(500), millis(170));
    assert_eq!(
        blocks.iterate_from(get_block_id(5)).count() as u64,
        MAX_GAP_LENGTH + 1
    );
}

#[test]
fn block_is_removed_only_when_it_is_played_and_older_than_the_retention() {
    for (time_ms, first_unplayed, expected) in
        [(4_500, 1, false), (9_000, 0, false), (4_501, 1, true)]
    {
        let mut fixture = Fixture::new(0);
        fixture.store_block(&create_block(0, 0), DATA_MASK);
        (fixture.blocks).remove_expired(get_time(time_ms), get_block_id(first_unplayed));
        assert_eq!(fixture.blocks.is_stale(get_block_id(0)), expected);
    }
}

#[test]
fn receipts_list_bursts_and_not_repaired_chunks() {
    let mut fixture = Fixture::new(0);
    fixture.store_block(&create_block(0, 0), DATA_MASK);
    let (mut blocks, block) = (fixture.blocks, get_block_id(0));
    for index in 0..9 {
        blocks.record_burst(ContentKind::Chunk, block.get_chunk_number(index));
    }

    blocks.record_burst(ContentKind::Manifest, block.get_chunk_number(1));
    let expected = Receipt {
        block,
        chunk_mask: 0x1ff,
        manifest_mask: 0b10,
        held: ContentSet::EMPTY,
        is_incomplete: false,
    };
    assert_eq!(blocks.list_receipts(|time| time == Time::ZERO), [expected]);
}

#[test]
fn backlog_that_is_sealed_quickly_does_not_raise_the_content_rate() {
    let rates = [170, 50].map(|seal_interval_ms: u32| {
        let mut fixture = Fixture::new(0);
        for sequence in 0..5 {
            let sealed_at_ms = 1_000 + sequence * seal_interval_ms;
            let mut header = create_block(sequence, sealed_at_ms.into()).header;
            header.age_ms = (sealed_at_ms - sequence * 170) as _;
            fixture.store_block(&seal_block(header, vec![0; BLOCK_SIZE]), 0);
        }
        fixture.blocks.estimate_content_rate()
    });
    assert_eq!(rates[0], rates[1]);
}

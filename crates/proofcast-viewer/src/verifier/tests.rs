use super::*;
use crate::test_support::*;

#[test]
fn altered_manifest_is_forged_and_a_revoked_epoch_is_ignored() {
    let (mut verifier, mut fixture, mut block) =
        (ContentVerifier::new(), Fixture::new(1), create_block(0, 0));
    let genuine = create_arrival(block.create_manifest_content(get_stream(), 0), 0);
    block.manifest.truncate(100);
    let altered = create_arrival(block.create_manifest_content(get_stream(), 0), 0);
    let view = fixture.create_view(0);
    assert!(verifier.verify_manifest(view, &genuine, false).is_ok());
    let result = verifier.verify_manifest(view, &altered, false);
    assert!(matches!(result, Err(Rejection::Forged(_))));
    let revocation = proofcast_proto::Revocation::issue(
        &create_key(ROOT_KEY),
        create_key(SPLITTER_KEY).public_key(),
    );
    fixture.epochs.insert_revocation(revocation);
    let result = verifier.verify_manifest(fixture.create_view(0), &genuine, false);
    assert_eq!(result.err(), Some(Rejection::Ignored));
}

#[test]
fn chunks_beyond_the_quota_need_a_valid_signature_and_are_bounded() {
    let (mut verifier, fixture) = (ContentVerifier::new(), Fixture::new(127));
    let mut hold_chunk = |signing_key| {
        let arrival = create_arrival(create_forged_chunk(0, 0), signing_key);
        verifier.hold_chunk(fixture.create_view(0), arrival)
    };
    assert!((0..MAX_PENDING_CHUNKS / MAX_NEIGHBOR_COUNT).all(|_| hold_chunk(1).is_ok()));
    assert!(matches!(hold_chunk(1), Err(Rejection::Forged(_))));
    assert!((0..SIGNED_CHUNK_ALLOWANCE).all(|_| hold_chunk(0).is_ok()));
    assert_eq!(hold_chunk(0), Err(Rejection::RateLimited));
}

#[test]
fn only_a_signed_chunk_that_precedes_its_seal_causes_a_ping_and_an_accusation() {
    for (signing_key, is_signed) in [(0, true), (1, false)] {
        let (mut verifier, fixture) = (ContentVerifier::new(), Fixture::new(1));
        let arrival = create_arrival(create_forged_chunk(5, 0), signing_key);
        verifier
            .hold_chunk(fixture.create_view(0), arrival)
            .unwrap();
        let overdue = verifier.check_overdue_chunks(fixture.create_view(250), &fixture.blocks);
        assert_eq!(overdue.ping, is_signed.then_some(PingUrgency::Immediate));
        assert_eq!(overdue.forgeries.is_empty(), is_signed);
        let counts = [(6, 260), (5, 0), (5, 260)].map(|(sequence, unsealed_at_ms)| {
            verifier
                .take_unissued_chunks(
                    get_time(300),
                    get_block_id(sequence),
                    get_time(unsealed_at_ms),
                )
                .len()
        });
        assert_eq!(counts, [0, 0, usize::from(is_signed)]);
    }
}

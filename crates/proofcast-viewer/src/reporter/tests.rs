use proofcast_proto::{Content, Proof, RelayStatement};

use super::*;
use crate::test_support::*;

fn create_reporter(content: Content, signing_key: u8, kind: ForgeryKind) -> ForgeryReporter {
    let forgery = Forgery {
        statement: RelayStatement::new(&content),
        sender: create_arrival(content, signing_key).sender.unwrap(),
        kind,
    };
    let mut reporter = ForgeryReporter::default();
    reporter.handle_forgery(Time::ZERO, forgery, &Fixture::new(0).epochs, Duration::ZERO);
    reporter
}

fn report_mismatch(signing_key: u8) -> ForgeryReporter {
    let kind = ForgeryKind::ManifestMismatch(create_block(0, 0).manifest);
    create_reporter(create_forged_chunk(0, 0), signing_key, kind)
}

#[test]
fn forgery_yields_a_valid_proof_only_if_its_sender_signed_it() {
    assert!(!report_mismatch(1).has_reports());
    let submission = report_mismatch(0).poll_submission(Time::ZERO, Epoch(1));
    let Some(Submission::Proof(bytes, _)) = submission else {
        panic!("{submission:?}, expected a proof")
    };
    let verdict = Proof::from_bytes(&bytes).unwrap().verify(get_stream());
    assert_eq!(verdict.unwrap().guilty_peer, create_entry(0).peer_id);
}

#[test]
fn proof_is_resubmitted_with_backoff_until_it_is_removed() {
    let mut reporter = report_mismatch(0);
    let submission_times = (0..8_000).filter(|time_ms| {
        reporter
            .poll_submission(get_time(*time_ms), Epoch(1))
            .is_some()
    });
    assert_eq!(Vec::from_iter(submission_times), [0, 1_000, 3_000, 7_000]);
    reporter.schedule_resubmission(get_time(8_000));
    let submission = reporter.poll_submission(get_time(8_000), Epoch(2));
    assert!(matches!(submission, Some(Submission::Proof(..))));
    reporter.remove_report(create_entry(0).peer_id);
    assert!(!reporter.has_reports());
}

#[test]
fn manifest_turns_an_accusation_into_a_proof_or_withdraws_it() {
    let block = create_block(0, 0);
    for (content, is_forged) in [
        (create_forged_chunk(0, 0), true),
        (block.chunks[0].clone(), false),
    ] {
        let mut reporter = create_reporter(content, 0, ForgeryKind::UnissuedNumber);
        assert!(reporter.has_reports() && !reporter.has_proof(create_entry(0).peer_id));
        reporter.handle_manifest(
            Time::ZERO,
            &verify_manifest(&block),
            &Fixture::new(0).epochs,
        );
        assert_eq!(reporter.has_reports(), is_forged);
        assert_eq!(reporter.has_proof(create_entry(0).peer_id), is_forged);
    }
}

#[test]
fn accusation_is_submitted_only_in_its_own_epoch() {
    for epoch in [Epoch(1), Epoch(2)] {
        let mut reporter =
            create_reporter(create_forged_chunk(0, 0), 0, ForgeryKind::UnissuedNumber);
        let submission = reporter.poll_submission(Time::ZERO, epoch);
        assert_eq!(submission.is_some(), epoch == Epoch(1));
    }
}

#[test]
fn proven_and_expelled_peers_are_removed_from_later_rosters() {
    let (mut reporter, expelled) = (report_mismatch(0), vec![create_entry(1).peer_id]);
    assert_eq!(reporter.record_expulsions(expelled.clone()), expelled);
    assert_eq!(reporter.record_expulsions(expelled), []);
    let mut update = create_snapshot(3);
    reporter.remove_forgers(&mut update);
    assert!((update.entries.iter().map(|(_, entry)| entry.is_some())).eq([false, false, true]));
}

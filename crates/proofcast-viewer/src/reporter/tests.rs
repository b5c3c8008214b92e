use proofcast_proto::{Content, Proof, RelayStatement};

use super::*;
use crate::test_support::*;

fn create_reporter(content: Content, signing_key: u8, kind: ForgeryKind) -> ForgeryReporter {
    create_delayed_reporter(content, signing_key, kind, Duration::ZERO)
}

fn create_delayed_reporter(
    content: Content,
    signing_key: u8,
    kind: ForgeryKind,
    delay: Duration,
) -> ForgeryReporter {
    let forgery = Forgery {
        statement: RelayStatement::new(&content),
        sender: create_arrival(content, signing_key).sender.unwrap(),
        kind,
    };
    let mut reporter = ForgeryReporter::default();
    reporter.handle_forgery(Time::ZERO, forgery, &Fixture::new(0).epochs, delay);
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
fn delayed_proof_that_the_splitter_does_not_need_goes_only_to_a_successor() {
    let accused = create_entry(0).peer_id;
    for (is_sent_before, has_successor) in [(false, false), (false, true), (true, false)] {
        let kind = ForgeryKind::ManifestMismatch(create_block(0, 0).manifest);
        let mut reporter = create_delayed_reporter(create_forged_chunk(0, 0), 0, kind, millis(600));
        if is_sent_before {
            assert!(reporter.poll_submission(get_time(600), Epoch(1)).is_some());
        }
        reporter.suppress_delayed_report(get_time(600), accused);
        let now = get_time(2_000);
        assert_eq!(
            reporter.poll_submission(now, Epoch(1)).is_some(),
            is_sent_before
        );
        assert_eq!(reporter.poll_standby_report(now).is_some(), is_sent_before);
        if has_successor {
            reporter.schedule_resubmission(now);
        }
        let submission = reporter.poll_submission(now + RETENTION, Epoch(1));
        assert_eq!(submission.is_some(), is_sent_before || has_successor);
        assert_eq!(reporter.has_reports(), submission.is_some());
    }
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
    assert_eq!(
        reporter.record_expulsions(Time::ZERO, expelled.clone()),
        expelled
    );
    assert_eq!(reporter.record_expulsions(Time::ZERO, expelled), []);
    let mut update = create_snapshot(3);
    reporter.remove_forgers(&mut update);
    assert!((update.entries.iter().map(|(_, entry)| entry.is_some())).eq([false, false, true]));
}

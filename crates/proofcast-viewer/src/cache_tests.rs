//! A whole viewer that no splitter admits, against a scripted cache.

use bytes::Bytes;
use proofcast_proto::cache::{BlockObject, CachePath, LiveDocument};
use proofcast_proto::wire::{Refusal, SplitterMessage, encode_message};
use proofcast_proto::{DeliveryParameters, MatchNumber, Revocation};

use crate::test_support::*;
use crate::{
    ControlEvent, MediaPath, Viewer, ViewerEvent, ViewerProtocol, ViewerState, ViewerStatus,
};

/// Shorter than the round trip, so a viewer that fetched one block at a time would fall behind.
const BLOCK_INTERVAL_MS: u64 = 100;
const ROUND_TRIP_MS: u64 = 240;
const BLOCK_COUNT: u32 = 80;
/// By then the cache has supplied several blocks.
const JOIN_REPLY_TIME_MS: u64 = 900;
const UNIX_TIME_S: u64 = 1_000;

struct Run {
    played_sequences: Vec<u32>,
    block_request_count: u32,
    /// After 1 s.
    early_status: ViewerStatus,
    final_status: ViewerStatus,
}

fn encode_block(sequence: u32) -> Bytes {
    let block = create_block(sequence, u64::from(sequence) * BLOCK_INTERVAL_MS);
    BlockObject::encode(create_epoch(1).certificate(), &block)
}

fn encode_live_document(time_ms: u64) -> Bytes {
    let next_sequence = (time_ms / BLOCK_INTERVAL_MS) as u32 + 1;
    let document = LiveDocument {
        history: Default::default(),

        match_times: Default::default(),
        certificate: create_epoch_start(1).certificate,
        match_number: MatchNumber(1),
        issued_at_unix_s: UNIX_TIME_S,
        issued_at: get_time(time_ms),
        delivery: DeliveryParameters::default(),
        first_block: get_block_id(0),
        first_position: 0,
        start_block: get_block_id(0),
        start_block_sealed_at: get_time(0),
        startup_header: Default::default(),
        next_block: get_block_id(next_sequence.min(BLOCK_COUNT)),
        end_position: (next_sequence >= BLOCK_COUNT)
            .then_some(u64::from(BLOCK_COUNT) * BLOCK_SIZE as u64),
    };
    document.sign(get_stream(), &create_key(EPOCH_KEY))
}

/// The cache answers each request for block 40 with `faulty_body`, and the splitter's port is closed.
fn run_viewer(faulty_body: Option<Bytes>, unix_time_s: u64) -> Run {
    let alter_body = |path: &str, body| match CachePath::parse(get_stream(), path) {
        Some(CachePath::Block(id)) if id.sequence() == 40 => faulty_body.clone(),
        _ => body,
    };
    run_script(alter_body, None, unix_time_s)
}

/// `join_reply` answers the first join. With `None`, every connection fails. Asserts that only genuine bytes play.
fn run_script(
    alter_body: impl Fn(&str, Option<Bytes>) -> Option<Bytes>,
    join_reply: Option<&[SplitterMessage]>,
    unix_time_s: u64,
) -> Run {
    let mut first_connection = None;
    let mut config = create_config();
    config.has_cache = true;
    let mut viewer = Viewer::new(get_time(0), config, [0; 32]);
    let (mut responses, mut played_sequences) = (Vec::<(u64, _, _)>::new(), Vec::new());
    let (mut block_request_count, mut early_status) = (0, ViewerStatus::default());
    for time_ms in (0..14_000).step_by(20) {
        for (_, request, body) in responses.extract_if(.., |(due_ms, ..)| *due_ms <= time_ms) {
            viewer.handle_fetch(get_time(time_ms), request, body, unix_time_s);
        }
        if let (JOIN_REPLY_TIME_MS, Some(id), Some(messages)) =
            (time_ms, first_connection, join_reply)
        {
            viewer.handle_control(get_time(time_ms), id, ControlEvent::Opened);
            for bytes in messages.iter().map(encode_message) {
                viewer.handle_control(get_time(time_ms), id, ControlEvent::Message(&bytes));
            }
        }
        viewer.handle_timeout(get_time(time_ms));
        while let Some(event) = viewer.poll_event() {
            if let ViewerEvent::Play { number, bytes, .. } = event {
                let sequence = number.block().sequence();
                assert_eq!(
                    bytes,
                    create_block(sequence, 0).chunks[number.index()].payload()
                );
                played_sequences.push(sequence);
            } else if let ViewerEvent::Connect { connection, .. } = event {
                first_connection.get_or_insert(connection);
                if join_reply.is_none() {
                    viewer.handle_control(get_time(time_ms), connection, ControlEvent::Closed);
                }
            } else if let ViewerEvent::Fetch { request, path, .. } = event {
                let (ready_ms, body) = match CachePath::parse(get_stream(), &path).unwrap() {
                    CachePath::Block(id) if id.sequence() >= BLOCK_COUNT => (time_ms + 900, None),
                    CachePath::Block(id) => {
                        block_request_count += 1;
                        let body = Some(encode_block(id.sequence()));
                        (
                            time_ms.max(u64::from(id.sequence()) * BLOCK_INTERVAL_MS),
                            body,
                        )
                    }
                    _ => (time_ms, Some(encode_live_document(time_ms))),
                };
                responses.push((ready_ms + ROUND_TRIP_MS, request, alter_body(&path, body)));
            }
        }
        if time_ms == 1_000 {
            early_status = viewer.get_status();
        }
    }
    played_sequences.dedup();
    Run {
        played_sequences,
        block_request_count,
        early_status,
        final_status: viewer.get_status(),
    }
}

#[test]
fn viewer_plays_a_whole_match_with_one_request_per_block() {
    let run = run_viewer(Some(encode_block(40)), UNIX_TIME_S);
    assert_eq!(run.played_sequences, Vec::from_iter(0..BLOCK_COUNT));
    assert_eq!(run.block_request_count, BLOCK_COUNT);
    assert_eq!(
        (run.early_status.state, run.early_status.path),
        (ViewerState::Watching, MediaPath::Cache)
    );
    assert_eq!(
        (
            run.final_status.state,
            run.final_status.counters.skipped_chunk_count
        ),
        (ViewerState::Ended, 0)
    );
}

#[test]
fn missing_stale_truncated_or_forged_block_is_skipped_and_counted() {
    let genuine = encode_block(40);
    let mut forged = genuine.to_vec();
    forged[genuine.len() - BLOCK_SIZE] ^= 1;
    for body in [
        None,
        Some(encode_block(39)),
        Some(genuine.slice(..9_000)),
        Some(forged.into()),
    ] {
        let run = run_viewer(body, UNIX_TIME_S);
        assert_eq!(
            run.played_sequences,
            Vec::from_iter((0..40).chain(41..BLOCK_COUNT))
        );
        let counters = run.final_status.counters;
        assert_eq!(counters.skipped_chunk_count, DATA_COUNT as u64);
        assert!(run.block_request_count < BLOCK_COUNT + 10 && counters.failed_fetch_count > 0);
    }
}

#[test]
fn replayed_live_document_starts_no_playback() {
    let run = run_viewer(None, UNIX_TIME_S + LiveDocument::MAX_AGE_S + 1);
    assert_eq!(
        (run.block_request_count, run.final_status.state),
        (0, ViewerState::Connecting)
    );
}

#[test]
fn viewer_gets_past_stored_errors() {
    let alter_body = |path: &str, body: Option<Bytes>| {
        body.filter(|_| !path.ends_with("/40.block.bin") && !path.ends_with("/any.live.bin"))
    };
    let run = run_script(alter_body, None, UNIX_TIME_S);
    assert_eq!(run.played_sequences, Vec::from_iter(0..BLOCK_COUNT));
    assert!(
        run.final_status.counters.cache_byte_count > u64::from(BLOCK_COUNT) * BLOCK_SIZE as u64
    );
}

#[test]
fn revoked_key_or_ended_match_plays_nothing_although_the_cache_answers_first() {
    let revocation =
        Revocation::issue(&create_key(ROOT_KEY), create_key(SPLITTER_KEY).public_key());
    for (message, refusal) in [
        (SplitterMessage::Revocation(revocation), Refusal::AtCapacity),
        (
            SplitterMessage::MatchStatus {
                last_ended_match: Some(MatchNumber(1)),
                times: Default::default(),
            },
            Refusal::NoMatch,
        ),
        (
            SplitterMessage::MatchStatus {
                last_ended_match: Some(MatchNumber(1)),
                times: Default::default(),
            },
            Refusal::Overloaded,
        ),
    ] {
        let run = run_script(
            |_, body| body,
            Some(&[message, refusal.into()]),
            UNIX_TIME_S,
        );
        assert!(run.played_sequences.is_empty(), "{refusal:?}");
        assert_eq!(run.final_status.state, ViewerState::Connecting);
    }
}

#[test]
fn held_media_plays_after_a_temporary_refusal_or_the_timeout() {
    for (reply, expected_state) in [
        (&[Refusal::AtCapacity.into()][..], ViewerState::Watching),
        (&[], ViewerState::Connecting),
    ] {
        let run = run_script(|_, body| body, Some(reply), UNIX_TIME_S);
        assert_eq!(run.early_status.state, expected_state);
        assert_eq!(run.played_sequences, Vec::from_iter(0..BLOCK_COUNT));
    }
}

#[test]
fn viewer_gets_past_a_stored_corrupt_body() {
    let alter_body = |path: &str, body: Option<Bytes>| {
        let mut bytes = body?.to_vec();
        if path.ends_with("/40.block.bin") {
            *bytes.last_mut()? ^= 1;
        }
        Some(bytes.into())
    };
    let run = run_script(alter_body, None, UNIX_TIME_S);
    assert_eq!(run.played_sequences, Vec::from_iter(0..BLOCK_COUNT));
    assert_eq!(run.final_status.counters.skipped_chunk_count, 0);
}

#[test]
fn postdated_live_document_needs_the_answer_of_a_splitter() {
    let unix_time_s = UNIX_TIME_S - LiveDocument::MAX_AGE_S - 1;
    for reply in [None, Some(&[Refusal::AtCapacity.into()][..])] {
        let run = run_script(|_, body| body, reply, unix_time_s);
        assert_eq!(run.played_sequences.is_empty(), reply.is_none());
    }
}

/// See journal/bugs/cache-replay.md.
#[test]
#[should_panic(expected = "SEC-9")]
fn cache_cannot_replay_the_last_30_s_to_a_viewer_without_a_splitter() {
    let run = run_script(|_, body| body, None, UNIX_TIME_S + LiveDocument::MAX_AGE_S);
    assert!(
        run.played_sequences.is_empty(),
        "SEC-9: an ended match plays"
    );
}

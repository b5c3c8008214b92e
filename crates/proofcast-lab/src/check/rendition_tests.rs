//! Each test gives the checker the output of one viewer of a ladder.

use proofcast_proto::{BlockId, ChunkNumber, RenditionIndex};
use proofcast_viewer::ViewerEvent;

use super::*;
use crate::history::{Traffic, ViewerRecorder};
use crate::plan::Node;
use crate::scenario::Metric::*;
use crate::scenario::Scenario;
use crate::time::SECOND;

/// The intervals from 6 s to 26 s count. Renditions 0 and 1 fit the downlink.
const SCENARIO: &str = "
schema_version = 1
name = 'ladder'
duration_s = 28
warmup_s = 6
stream = { rendition_ratios = [0.1, 0.5, 0.8, 1.0], bitrate_steps = [{ at_s = 0, bitrate_kbps = 1000 }] }
deployment = { monitors_per_team = 0 }
population = { initial_honest_count = 1 }
link_classes = [{ name = 'home', share = 1, uplink_kbps = 100, downlink_kbps = 1000, max_rendition_index = 2 }]
";

#[test]
fn played_bitrate_is_relative_to_the_highest_rendition_that_fits_the_downlink() {
    for (output, expected) in [
        ("22222222222222", 1.0),
        ("11111111111111", 1.0),
        ("00000000111111", 0.6),
    ] {
        let metrics = measure_output(SCENARIO, output);
        assert!(
            (metrics[&PlayedBitrateRatio] - expected).abs() < 1e-9,
            "{output}"
        );
        assert_eq!(
            (metrics[&OnTimeRatio], metrics[&InvalidPlayedChunkCount]),
            (1.0, 0.0)
        );
    }
}

#[test]
fn reference_rendition_follows_the_lowest_rate_of_each_interval() {
    // A dip of 0.1 s in every 10 s lowers the reference in 2 of the 10 intervals, or 4 if it spans a keyframe.
    let cycle = "rate_cycle = [{ duration_s = 9.9, ratio = 1 }, { duration_s = 0.1, ratio = 0.5 }], name = 'home'";
    let metrics = measure_output(&SCENARIO.replace("name = 'home'", cycle), "00000000000000");
    assert!(
        (metrics[&PlayedBitrateRatio] - (0.8 * 0.2 + 0.2)).abs() < 1e-9,
        "{metrics:?}"
    );
}

#[test]
fn switches_count_per_minute_of_counted_intervals() {
    assert_eq!(
        measure_output(SCENARIO, "01110-01222220")[&RenditionSwitchesPerMinute],
        9.0
    );
}

#[test]
fn lost_interval_counts_the_same_in_every_rendition() {
    for output in ["00000-00222222", "0000000022-222"] {
        let metrics = measure_output(SCENARIO, output);
        assert!(
            (metrics[&OnTimeRatio] - 0.9).abs() < 0.003,
            "{output}: {metrics:?}"
        );
        assert_eq!(metrics[&ErrorFreeSecondRatio], 0.9);
    }
    assert!((measure_output(SCENARIO, "11111-11111111")[&PlayedBitrateRatio] - 0.9).abs() < 1e-9);
}

#[test]
fn traffic_ratios_are_relative_to_the_played_rendition() {
    for (output, expected) in [("00000000000000", 10.0), ("11111111111111", 2.0)] {
        let ratio = measure_output(SCENARIO, output)[&ViewerDownloadRatioMean];
        assert!((ratio / expected - 1.0).abs() < 0.01, "{output}: {ratio}");
    }
}

#[test]
fn output_is_invalid_above_the_limit_and_in_a_second_rendition_of_an_interval() {
    let plan = Plan::new(Scenario::parse(SCENARIO).unwrap());
    let source = Source::new(&plan.scenario, plan.end_at);
    // Each is a rendition, and the time of the write in seconds.
    for (writes, expected_count) in [
        ([(0, 1.0), (2, 2.0)], 0),
        ([(2, 1.0), (0, 3.0)], 0),
        ([(0, 2.0), (1, 3.0)], 1),
        ([(0, 2.0), (1, 1.0)], 1),
        ([(2, 1.0), (3, 2.0)], 1),
    ] {
        let mut recorder = ViewerRecorder::new(&plan, &source, 0);
        for (rendition, at_s) in writes {
            let write = (source.writes().iter())
                .find(|write| write.rendition.0 == rendition && write.at >= convert_to_time(at_s));
            recorder.handle_event(Time::ZERO, &create_play_event(&source, write.unwrap()));
        }
        let records = recorder.take_records(Time::ZERO);
        let invalid =
            (records.iter()).filter(|record| matches!(record.event, Event::InvalidPlay { .. }));
        assert_eq!(invalid.count(), expected_count, "{writes:?}");
    }
}

#[test]
fn numbers_are_unique_within_each_rendition() {
    let count_reused = |renditions: [u8; 2]| {
        let records = (renditions.iter().zip(0..)).map(|(rendition, index)| Record {
            at: Time::ZERO,
            node: Node::Host(0),
            event: Event::BlockSealed {
                rendition: RenditionIndex(*rendition),
                block: BlockId(1),
                chunk_count: 3,
                manifest_hash: [index; 32],
            },
        });
        failover::count_reused_numbers(&Vec::from_iter(records))
    };
    assert_eq!((count_reused([0, 1]), count_reused([1, 1])), (0, 3));
}

/// `output` has each interval's rendition, or `-` for one without output. The viewer downloads 1 Mb/s.
fn measure_output(scenario: &str, output: &str) -> Metrics {
    let plan = Plan::new(Scenario::parse(scenario).unwrap());
    let source = Source::new(&plan.scenario, plan.end_at);
    let mut recorder = ViewerRecorder::new(&plan, &source, 0);
    for write in source.writes() {
        if output.as_bytes().get(source.find_interval(write.at))
            == Some(&(b'0' + write.rendition.0))
        {
            recorder.handle_event(write.at, &create_play_event(&source, write));
        }
    }
    let mut records = recorder.take_records(plan.end_at);
    let create_record = |at, event| Record {
        at,
        node: Node::Peer(0),
        event,
    };
    let peer_id = plan.create_identity(0, 0).public_key();
    records.push(create_record(
        plan.peers[0].sessions[0].interval.start,
        Event::Started { peer_id },
    ));
    let traffic = Traffic {
        received_bytes: 125_000,
        ..Traffic::default()
    };
    records.extend(
        (0..28).map(|second| create_record(Time::ZERO + SECOND * second, Event::Traffic(traffic))),
    );
    check_history(&plan, &source, records, Mode::Sim).metrics
}

fn create_play_event(source: &Source, write: &crate::source::Write) -> ViewerEvent {
    ViewerEvent::Play {
        number: ChunkNumber(0),
        bytes: source.create_bytes(write.packets.clone()).into(),
        follows_gap: false,
    }
}

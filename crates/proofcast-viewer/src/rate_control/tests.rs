use proofcast_proto::wire::CHUNK_WIRE_SIZE;
use proofcast_proto::{Ladder, PublicKey};

use super::*;
use crate::test_support::{get_stream, get_time};

const BITRATES_KBPS: [u32; 4] = [600, 1_500, 3_000, 6_000];
const TICK_MS: u64 = 20;
const KEYFRAME_INTERVAL_MS: u64 = 2_000;
const PLAY_DEADLINE: Duration = millis(2_000);
const BASE_LAG: Duration = millis(250);

/// In bitrates of the rendition.
const MODEL_WIRE_RATIO: f64 = 1.15;

#[derive(Clone, Copy)]
struct Conditions {
    link_kbps: f64,
    /// What teammates add to the lag.
    team_delay: Duration,
    /// How long the link queues each block, although it keeps up.
    block_delay: Duration,
    /// The bytes that a shaper passes at once.
    burst_size: f64,
    /// The rate at which the splitter sends padding, or 0 if it sends none.
    padding_kbps: f64,
    /// Set if the cache supplies the stream: the time of a fetch in the top rendition, in play deadlines.
    fetch_ratio: Option<f64>,
}

/// The changes of the rendition, each with its time in milliseconds.
#[derive(Debug, Default)]
struct Outcome {
    switches: Vec<(u64, u8)>,
    max_lag: Duration,
    padding_count: usize,
}

const FAST_LINK: Conditions = Conditions {
    link_kbps: 50_000.0,
    team_delay: Duration::ZERO,
    block_delay: Duration::ZERO,
    burst_size: 0.0,
    padding_kbps: 1e6,
    fetch_ratio: None,
};

#[test]
fn viewer_rises_in_one_switch_to_the_highest_rendition_that_fits() {
    for (link_kbps, expected) in [
        (50_000.0, vec![(2_000, 3)]),
        (6_000.0, vec![(2_000, 2)]),
        (3_600.0, vec![]),
    ] {
        let outcome = run_viewer(1, 60_000, |_| Conditions {
            link_kbps,
            ..FAST_LINK
        });
        assert_eq!(outcome.switches, expected, "{link_kbps} kb/s");
    }
}

#[test]
fn link_that_halves_every_4_s_makes_nothing_late_and_recovers_within_15_s() {
    for start_ms in (10_000..12_000).step_by(200) {
        let end_ms = start_ms + 41_000;
        let outcome = run_viewer(3, 80_000, |time_ms| Conditions {
            link_kbps: match (start_ms..end_ms).contains(&time_ms) {
                true => (25_000.0 / 2f64.powi(((time_ms - start_ms) / 4_000) as i32)).max(2_500.0),
                false => 50_000.0,
            },
            ..FAST_LINK
        });
        let (time_ms, rendition) = *outcome.switches.last().unwrap();
        assert!(outcome.max_lag < PLAY_DEADLINE * 3 / 4, "{outcome:?}");
        assert!(rendition == 3 && time_ms < end_ms + 15_000, "{outcome:?}");
    }
}

#[test]
fn viewer_leaves_a_rendition_that_barely_fits_although_nothing_is_late() {
    let outcome = run_viewer(3, 20_000, |time_ms| Conditions {
        link_kbps: if time_ms < 9_000 { 50_000.0 } else { 7_000.0 },
        block_delay: millis(40) * u32::from(time_ms >= 9_000),
        ..FAST_LINK
    });
    assert_eq!(outcome.switches, [(10_000, 2)]);
}

#[test]
fn short_loss_of_rate_between_keyframes_lowers_no_rendition() {
    let outcome = run_viewer(2, 14_000, |time_ms| Conditions {
        link_kbps: if (10_100..10_900).contains(&time_ms) {
            2_000.0
        } else {
            7_000.0
        },
        ..FAST_LINK
    });
    assert_eq!(outcome.switches, []);
}

#[test]
fn teammates_that_delay_within_the_deadline_lower_no_rendition() {
    let outcome = run_viewer(3, 60_000, |time_ms| Conditions {
        team_delay: millis(1_200) * u32::from(time_ms / 7_000 % 2 == 1),
        ..FAST_LINK
    });
    assert_eq!(outcome.switches, []);
}

#[test]
fn viewer_leaves_a_team_that_misses_the_deadline_and_returns_within_seconds() {
    let outcome = run_viewer(3, 40_000, |time_ms| Conditions {
        team_delay: PLAY_DEADLINE * u32::from((10_000..14_000).contains(&time_ms)),
        ..FAST_LINK
    });
    let [(lowered_ms, _), .., (raised_ms, 3)] = outcome.switches[..] else {
        panic!("{outcome:?}");
    };
    assert!(lowered_ms <= 14_000 && raised_ms <= 20_000, "{outcome:?}");
}

#[test]
fn burst_of_a_shaper_raises_no_rendition() {
    let outcome = run_viewer(1, 60_000, |_| Conditions {
        link_kbps: 2_500.0,
        burst_size: 32_000.0,
        ..FAST_LINK
    });
    assert_eq!(outcome.switches, []);
}

#[test]
fn slow_or_missing_padding_changes_no_rendition() {
    for (rendition, padding_kbps) in [(1, 0.0), (3, 0.0), (3, 2_000.0)] {
        let outcome = run_viewer(rendition, 30_000, |_| Conditions {
            padding_kbps,
            team_delay: millis(1_000),
            ..FAST_LINK
        });
        assert_eq!(outcome.switches, [], "{rendition}, {padding_kbps} kb/s");
    }
}

#[test]
fn standing_queue_of_fetches_lowers_the_rendition_although_no_probe_is_answered() {
    let outcome = run_viewer(3, 20_000, |time_ms| Conditions {
        link_kbps: if time_ms < 8_000 { 50_000.0 } else { 6_200.0 },
        padding_kbps: 0.0,
        fetch_ratio: Some(0.1),
        ..FAST_LINK
    });
    assert!(
        matches!(outcome.switches[..], [(..12_500, 2)]),
        "{outcome:?}"
    );
}

#[test]
fn probes_take_under_3_percent_of_a_steady_link_and_nothing_at_the_top() {
    let outcome = run_viewer(1, 300_000, |_| Conditions {
        link_kbps: 3_000.0,
        ..FAST_LINK
    });
    let padding_kbps = (outcome.padding_count * CHUNK_WIRE_SIZE) as f64 / 125.0 / 300.0;
    assert!((1.0..90.0).contains(&padding_kbps), "{padding_kbps}");
    assert_eq!(run_viewer(3, 30_000, |_| FAST_LINK).padding_count, 0);
}

/// Runs a controller on a fluid model of a link with an unbounded queue.
fn run_viewer(start: u8, duration_ms: u64, get_conditions: impl Fn(u64) -> Conditions) -> Outcome {
    let names = ["a", "b", "c", "d"].map(|name| name.parse().unwrap());
    let ladder = Ladder::new(names.into()).unwrap();
    let mut catalog = Catalog::create(&ladder, get_stream(), [PublicKey([0; 32]); 4]);
    for (rendition, bitrate_kbps) in catalog.renditions.values_mut().zip(BITRATES_KBPS) {
        rendition.bitrate_kbps = bitrate_kbps;
    }
    let (mut controller, mut outcome) = (RateController::new(), Outcome::default());
    let (mut current, mut received_ms, mut skipped_chunk_count) = (RenditionIndex(start), 0.0, 0);
    let mut padding = VecDeque::<(Time, u8, Time)>::new();
    for time_ms in (TICK_MS..duration_ms).step_by(TICK_MS as usize) {
        let (now, conditions) = (get_time(time_ms), get_conditions(time_ms));
        let wire_kbps = f64::from(BITRATES_KBPS[current.as_usize()]) * MODEL_WIRE_RATIO;
        let gain_ms =
            (time_ms as f64 - received_ms).min(TICK_MS as f64 * conditions.link_kbps / wire_kbps);
        let interval_index = received_ms as u64 / KEYFRAME_INTERVAL_MS;
        received_ms += gain_ms;
        // The padding of a probe precedes the media in the queue.
        if padding.front().is_none_or(|entry| entry.0 > now) || conditions.padding_kbps < 1e6 {
            let size = (gain_ms * wire_kbps / 8.0) as usize;
            match conditions.fetch_ratio {
                Some(_) => controller.record_fetch(now, size),
                None => controller.record_datagram(now, size),
            }
        }
        while let Some((arrived_at, id, sent_at)) = padding.pop_front_if(|entry| entry.0 <= now) {
            controller.record_datagram(now, CHUNK_WIRE_SIZE);
            controller.record_padding(arrived_at, id, sent_at);
        }
        if let Some((ceiling, _)) = controller.get_ceiling()
            && ceiling != current
            && received_ms as u64 / KEYFRAME_INTERVAL_MS > interval_index
        {
            current = ceiling;
            outcome.switches.push((time_ms, current.0));
        }
        let queue_delay = millis(time_ms - received_ms.round() as u64) + conditions.block_delay;
        let lag = BASE_LAG + queue_delay + conditions.team_delay;
        outcome.max_lag = outcome.max_lag.max(lag);
        skipped_chunk_count += u64::from(lag > PLAY_DEADLINE);
        let action = controller.poll_action(PlaybackView {
            now,
            catalog: &catalog,
            current,
            limit: RenditionIndex(3),
            lag,
            skipped_chunk_count,
            fetch_ratio: (conditions.fetch_ratio).map(|ratio| ratio * wire_kbps / 6_900.0),
            play_deadline: PLAY_DEADLINE,
            round_trip: Some(millis(60)),
        });
        match action {
            Some(RateAction::SendPing) => controller.record_queue_delay(queue_delay),
            Some(RateAction::RequestPadding(request)) if conditions.padding_kbps > 0.0 => {
                outcome.padding_count += usize::from(request.datagram_count);
                padding.extend((0..request.datagram_count).map(|index| {
                    let size = f64::from(index) * CHUNK_WIRE_SIZE as f64;
                    let add_delay = |size: f64, rate_kbps: f64| {
                        now + millis(60)
                            + Duration::from_secs_f64(size.max(0.0) / 125.0 / rate_kbps)
                    };
                    let sent_at = add_delay(size, conditions.padding_kbps);
                    let shaped_at = add_delay(size - conditions.burst_size, conditions.link_kbps);
                    (shaped_at.max(sent_at), request.id, sent_at)
                }));
            }
            _ => {}
        }
    }
    outcome
}

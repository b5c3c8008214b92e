use std::time::{Duration, Instant};

use proofcast_media::{DEMO_CLIP, Pacer, split_packets};

use crate::fixtures::{
    AUDIO_PID, VIDEO_PID, build_delta_frame, build_packet, build_pcr_packet, build_timed_packet,
};

const TICKS_PER_FRAME: u64 = 3600;

/// Builds `seconds` of 25 frames/s, each frame of 10 packets of which the first has a PCR.
fn build_feed(pid: u16, first_ticks: u64, seconds: u64) -> Vec<u8> {
    (0..25 * seconds)
        .flat_map(|index| {
            [
                build_pcr_packet(pid, first_ticks + index * TICKS_PER_FRAME),
                build_delta_frame(0).repeat(9),
            ]
        })
        .flatten()
        .collect()
}

/// Sends each packet when it is due, advancing `now`. Returns the delay before each.
fn play_feed(pacer: &mut Pacer, feed: &[u8], now: &mut Instant) -> Vec<Duration> {
    let send_packet = |packet| {
        let delay = pacer.schedule_packet(packet, *now);
        *now += delay;
        delay
    };
    split_packets(feed).map(send_packet).collect()
}

fn play_file(feed: &[u8]) -> Vec<Duration> {
    play_feed(&mut Pacer::new(Duration::ZERO), feed, &mut Instant::now())
}

#[track_caller]
fn assert_total_seconds(delays: &[Duration], expected: f64) {
    let actual = delays.iter().sum::<Duration>().as_secs_f64();
    assert!(
        (actual - expected).abs() < 0.1,
        "{actual} s, expected {expected} s"
    );
}

#[test]
fn packets_are_spread_between_pcrs() {
    let delays = play_file(&build_feed(VIDEO_PID, 0, 10));
    assert_total_seconds(&delays, 10.0);
    assert!(delays[20..].iter().all(|delay| delay.as_millis() < 5));
}

#[test]
fn repeated_clip_stays_in_real_time() {
    assert_total_seconds(&play_file(&DEMO_CLIP.repeat(10)), 80.0);
}

#[test]
fn discontinuity_neither_stalls_nor_skips() {
    for second_start_ticks in [0, 90_000 * 3600] {
        let feed = [
            build_feed(VIDEO_PID, 900_000, 4),
            build_feed(VIDEO_PID, second_start_ticks, 4),
        ];
        assert_total_seconds(&play_file(&feed.concat()), 8.0);
    }
}

#[test]
fn pcr_wraparound_is_an_ordinary_step() {
    let feed = [(1 << 33) - 45_000, 45_000].map(|ticks| build_pcr_packet(VIDEO_PID, ticks));
    assert_total_seconds(&play_file(&feed.concat()), 1.0);
}

#[test]
fn clock_follows_a_new_pcr_pid() {
    let feed = [build_feed(VIDEO_PID, 0, 4), build_feed(AUDIO_PID, 0, 4)].concat();
    assert_total_seconds(&play_file(&feed), 8.0);
}

#[test]
fn second_program_clock_is_ignored() {
    let feed = (0..100)
        .map(|index| index * TICKS_PER_FRAME)
        .flat_map(|ticks| {
            [
                build_pcr_packet(VIDEO_PID, ticks),
                build_pcr_packet(AUDIO_PID, ticks + 90_000),
            ]
            .concat()
        });
    assert_total_seconds(&play_file(&feed.collect::<Vec<_>>()), 4.0);
}

#[test]
fn live_feed_with_a_fast_clock_is_never_delayed() {
    let mut pacer = Pacer::new(Duration::from_millis(100));
    let start = Instant::now();
    for index in 0..3 * 3600 * 25 {
        let now = start + Duration::from_millis(40 * index).div_f64(1.0001);
        let packet = build_pcr_packet(VIDEO_PID, index * TICKS_PER_FRAME);
        assert_eq!(
            play_feed(&mut pacer, &packet, &mut { now }),
            [Duration::ZERO]
        );
    }
}

#[test]
fn backlog_after_a_stall_drains_at_a_limited_speed() {
    let feed = build_feed(VIDEO_PID, 0, 30);
    let second_size = feed.len() / 30;
    let (mut pacer, mut now) = (Pacer::new(Duration::ZERO), Instant::now());
    play_feed(&mut pacer, &feed[..second_size], &mut now);
    now += Duration::from_secs(3);

    let delays = play_feed(&mut pacer, &feed[second_size..], &mut now);
    assert_total_seconds(&delays[..5 * 250], 5.0 / 1.25 - 0.25);
    assert_total_seconds(&delays, 29.0 - 3.0);
}

#[test]
fn timestamps_pace_a_feed_whose_pcr_is_unusable() {
    let pcr_patterns: [fn(u64) -> Option<u64>; 5] = [
        |_| None,
        |index| (index % 63 == 0).then_some(index * TICKS_PER_FRAME),
        |index| (index % 200 < 100).then_some(index * TICKS_PER_FRAME),
        |_| Some(0),
        |index| Some(index * 0x7654_3210),
    ];
    for get_pcr in pcr_patterns {
        let mut feed = Vec::new();
        for index in 0..25 * 40 {
            feed.extend(
                get_pcr(index)
                    .into_iter()
                    .flat_map(|ticks| build_pcr_packet(VIDEO_PID, ticks)),
            );
            // The timestamps wrap around after 10 s.
            feed.extend(build_timed_packet(
                VIDEO_PID,
                (1 << 33) - 900_000 + index * TICKS_PER_FRAME,
            ));
        }
        assert_total_seconds(&play_file(&feed), 40.0);
    }
}

#[test]
fn reordered_frames_without_a_dts_are_paced_across_a_loop() {
    let indexes = (0..100).map(|index| index - index % 4 + [3, 1, 0, 2][index as usize % 4]);
    let feed = Vec::from_iter(
        indexes.flat_map(|index| build_timed_packet(VIDEO_PID, index * TICKS_PER_FRAME)),
    );
    assert_total_seconds(&play_file(&feed.repeat(5)), 20.0);
}

#[test]
fn coarsely_interleaved_streams_are_counted_once() {
    let mut feed = Vec::new();
    for segment_index in 0..30 {
        for pid in [VIDEO_PID, AUDIO_PID] {
            let indexes = segment_index * 50..(segment_index + 1) * 50;
            feed.extend(indexes.flat_map(|index| build_timed_packet(pid, index * TICKS_PER_FRAME)));
        }
    }
    assert_total_seconds(&play_file(&feed)[500..], 50.0);
}

#[test]
fn slide_show_is_paced_from_its_second_interval() {
    let build_slide = |index: u64| {
        [
            build_pcr_packet(VIDEO_PID, index * 450_000),
            build_delta_frame(0).repeat(9),
        ]
        .concat()
    };
    assert_total_seconds(
        &play_file(&Vec::from_iter((0..13).flat_map(build_slide)))[40..],
        45.0,
    );
}

#[test]
fn feed_without_a_clock_is_reported() {
    let (mut pacer, mut now) = (Pacer::new(Duration::ZERO), Instant::now());
    play_feed(
        &mut pacer,
        &build_pcr_packet(VIDEO_PID, 0).repeat(25_000),
        &mut now,
    );
    assert!(pacer.is_clock_missing());
    play_feed(&mut pacer, &build_feed(VIDEO_PID, 0, 1), &mut now);
    assert!(!pacer.is_clock_missing());
}

#[test]
fn audio_after_the_last_frame_does_not_slow_a_loop() {
    let audio = [0, 63_000].map(|ticks| build_timed_packet(AUDIO_PID, 900_000 + ticks));
    let clip = [
        build_timed_packet(AUDIO_PID, 0),
        build_feed(VIDEO_PID, 0, 11),
        audio.concat(),
    ]
    .concat();
    assert_total_seconds(&play_file(&clip.repeat(10)), 110.0);
}

#[test]
fn short_last_audio_packet_does_not_slow_a_loop() {
    let mut clip = Vec::new();
    for index in 0..=20 {
        clip.extend(build_timed_packet(AUDIO_PID, index * 36_000));
        let packet_count = if index < 20 { 15 } else { 3 };
        clip.extend(build_packet(AUDIO_PID, false, &[], &[]).repeat(packet_count));
    }
    assert_total_seconds(&play_file(&clip.repeat(10)), 81.0);
}

#[test]
fn repeated_clip_without_a_pcr_stays_in_real_time() {
    let mut clip = DEMO_CLIP.to_vec();
    for (index, packet) in split_packets(DEMO_CLIP).enumerate() {
        if packet.pcr().is_some() {
            clip[index * proofcast_media::PACKET_SIZE + 5] &= !0x10;
        }
    }
    assert_total_seconds(&play_file(&clip.repeat(10)), 80.0);
}

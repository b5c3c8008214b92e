//! Feed faults and takeovers on ffmpeg's output, whose packets repeat.

use std::ops::Range;
use std::process::Command;
use std::sync::LazyLock;

use bytes::Bytes;
use proofcast_media::{Timestamp, split_packets};
use proofcast_proto::{CHUNK_SIZE, PACKET_SIZE};
use proofcast_server::FeedEvent;
use proofcast_splitter::Readiness;
use proofcast_viewer::{ViewerEvent, ViewerProtocol};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::{Network, STEP_MS};

const CLIP_DURATION_S: u64 = 60;

/// The longest interruption that a takeover may add to the successor's lag.
const MAX_TAKEOVER_STALL_MS: u64 = 1_000;

const MOTION: &str = "-f lavfi -i testsrc2=s=256x144 -f lavfi -i anoisesrc=seed=1";
const STILL: &str =
    "-f lavfi -i mandelbrot=s=320x180,format=yuv420p,loop=-1:1 -f lavfi -i anullsrc";
const BARS: &str = "-f lavfi -i smptehdbars=s=256x144 -f lavfi -i sine=1000:r=48000";

static CLIPS: LazyLock<[(&str, Bytes); 7]> = LazyLock::new(|| {
    let create_loop = |duration_s| {
        let clip = encode_clip(MOTION, "", duration_s);
        clip.repeat((CLIP_DURATION_S / duration_s) as usize).into()
    };
    let encode = |inputs, options| encode_clip(inputs, options, CLIP_DURATION_S);
    [
        ("motion", encode(MOTION, "")),
        ("still picture", encode(STILL, "-qp 28")),
        ("bars and tone", encode(BARS, "")),
        (
            "filler",
            encode(
                BARS,
                "-b:v 1M -maxrate 1M -bufsize 300k -x264-params nal-hrd=cbr",
            ),
        ),
        ("null padding", encode(BARS, "-muxrate 1500k")),
        ("1 s loop", create_loop(1)),
        ("5 s loop", create_loop(5)),
    ]
});

struct Broadcast {
    network: Network,
    feeds: [Feed; 2],
    elapsed_ms: u64,
    output: Vec<u8>,
    /// The size of `output` before each chunk that is marked as following a gap.
    gap_offsets: Vec<usize>,
    played_at_ms: Option<u64>,
    max_stall_ms: u64,
    /// The output sizes at which a stall counts toward `seam_stall_ms` instead of `max_stall_ms`.
    first_seam_sizes: Range<usize>,
    seam_stall_ms: u64,
    max_seam_stall_ms: u64,
    random: StdRng,
}

struct Feed {
    clip: Bytes,
    lag_ms: u64,
    loss_ratio: f64,
    sent_size: usize,
}

#[test]
fn takeover_loses_and_repeats_nothing_at_any_skew() {
    for lags_ms in [
        [0, 0],
        [0, 300],
        [1_800, 0],
        [0, 2_000],
        [6_000, 0],
        [0, 6_000],
    ] {
        run_on_each_clip(lags_ms, |broadcast| {
            broadcast.network.active_index = 1;
            broadcast.run_for(lags_ms[1] + 3_000);
            broadcast.assert_intact_output(lags_ms[1] + MAX_TAKEOVER_STALL_MS, 1);
        });
    }
}

#[test]
fn lossy_active_feed_is_repaired_from_a_leading_or_lagging_standby() {
    for lags_ms in [[0, 0], [0, 1_000], [0, 2_000], [3_000, 0]] {
        run_on_each_clip(lags_ms, |broadcast| {
            // The first loss is one that a continuity counter shows at once.
            broadcast.feeds[0].loss_ratio = 1.0;
            broadcast.run_for(400);
            broadcast.feeds[0].loss_ratio = 0.05;
            broadcast.run_for(8_000);
            broadcast.network.active_index = 1;
            broadcast.run_for(4_000);
            broadcast.assert_intact_output(lags_ms[1] + MAX_TAKEOVER_STALL_MS, 1);
        });
    }
}

#[test]
fn dead_feed_changes_the_source_and_not_the_role() {
    for lags_ms in [[0, 0], [0, 4_000], [4_000, 0]] {
        run_on_each_clip(lags_ms, |broadcast| {
            for index in [0, 1] {
                broadcast.feeds[index].loss_ratio = 1.0;
                broadcast.run_for(7_000);
                broadcast.feeds[index].loss_ratio = 0.0;
                broadcast.run_for(6_000);
            }
            broadcast
                .assert_intact_output(lags_ms[0].abs_diff(lags_ms[1]) + MAX_TAKEOVER_STALL_MS, 0);
        });
    }
}

#[test]
fn standby_that_was_cut_off_for_longer_than_its_buffer_continues_exactly() {
    for lags_ms in [[0, 0], [0, 1_500], [1_500, 0]] {
        run_on_each_clip(lags_ms, |broadcast| {
            broadcast.network.drops_server_messages = true;
            broadcast.feeds[1].loss_ratio = 1.0;
            broadcast.run_for(1_000);
            broadcast.feeds[1].loss_ratio = 0.0;
            broadcast.run_for(14_000);

            broadcast.network.active_index = 1;
            broadcast.run_for(4_000);
            broadcast.assert_intact_output(lags_ms[1] + MAX_TAKEOVER_STALL_MS, 1);
        });
    }
}

/// A loop's first seam coincides with the cut and the outage of the standby's feed.
#[test]
fn cut_at_the_first_seam_of_a_loop_loses_nothing() {
    let mut broadcast = Broadcast::start([&CLIPS[6].1; 2], [0, 0], 90);
    broadcast.network.drops_server_messages = true;
    for (loss_ratio, duration_ms) in [(1.0, 1_000), (0.0, 14_000)] {
        broadcast.feeds[1].loss_ratio = loss_ratio;
        broadcast.run_for(duration_ms);
    }
    broadcast.network.active_index = 1;
    broadcast.run_for(4_000);
    broadcast.assert_intact_output(1_200, 1);
}

/// TEST-11: the first seam looks like a loss, so it waits for the standby's feed.
#[test]
#[should_panic(expected = "stall of")]
fn first_seam_of_a_loop_causes_no_stall_beside_a_lagging_standby() {
    let mut broadcast = Broadcast::start([&CLIPS[6].1; 2], [0, 2_000], 0);
    broadcast.run_for(4_000);
    broadcast.assert_intact_output(MAX_TAKEOVER_STALL_MS, 0);
}

#[test]
fn standby_that_wakes_with_a_full_input_buffer_and_takes_over_repeats_nothing() {
    for (pause_ms, outage_ms) in [(14_000, 4_000), (12_000, 0), (7_000, 500), (3_000, 4_000)] {
        for (buffer_ms, lag_ms) in [(2_000, 0), (6_000, 0), (30_000, 0), (2_000, 4_000)] {
            println!("pause {pause_ms}, outage {outage_ms}, buffer {buffer_ms}, lag {lag_ms}");
            let mut broadcast = Broadcast::start([&CLIPS[0].1; 2], [0, lag_ms], 0);
            broadcast.set_paused_splitter(Some(1));
            broadcast.run_for(pause_ms);
            broadcast.network.active_index = 1;
            broadcast.run_for(outage_ms);
            broadcast.set_paused_splitter(None);
            broadcast.flush_input_buffer(1, buffer_ms);
            broadcast.run_for(12_000);
            broadcast.assert_forward_output(lag_ms);
        }
    }
}

/// A process that lacks CPU time reads its input ever later, without one long pause.
#[test]
fn successor_whose_feed_lags_by_15_s_repeats_nothing() {
    let mut broadcast = Broadcast::start([&CLIPS[0].1; 2], [0, 15_000], 0);
    broadcast.run_for(10_000);
    broadcast.network.active_index = 1;
    broadcast.run_for(20_000);
    broadcast.assert_forward_output(15_000);
}

#[test]
fn new_viewer_does_not_rewind_to_a_successor_that_has_restarted_on_a_lagging_feed() {
    for lag_ms in [11_000, 25_000] {
        let mut broadcast = Broadcast::new([&CLIPS[0].1; 2], [0, lag_ms], 0);
        broadcast.network.drops_server_messages = true;
        broadcast.run_for(28_000);
        broadcast.network.restart_viewer(0);
        broadcast.output.clear();
        broadcast.run_for(1_000);
        let played_size = broadcast.output.len();
        broadcast.network.active_index = 1;
        broadcast.run_for(lag_ms + 4_000);
        assert!(played_size > 0 && broadcast.output.len() > played_size);
        broadcast.assert_ordered_output(lag_ms);
    }
}

#[test]
fn successor_with_a_separate_encoder_far_behind_resumes_at_once() {
    let other_clip = encode_clip(MOTION, "-crf 30", CLIP_DURATION_S);
    let mut broadcast = Broadcast::start([&CLIPS[0].1, &other_clip], [0, 25_000], 0);
    broadcast.run_for(15_000);
    broadcast.network.restart_viewer(0);
    broadcast.run_for(600);
    broadcast.network.active_index = 1;
    broadcast.run_for(4_000);
    broadcast.assert_one_discontinuity(500 + MAX_TAKEOVER_STALL_MS);
}

#[test]
fn late_standby_with_a_separate_encoder_far_behind_is_ready_and_resumes_at_once() {
    let clip = encode_clip(BARS, "-output_ts_offset 100", CLIP_DURATION_S);
    let mut broadcast = Broadcast::new([&clip, &CLIPS[0].1], [0, 0], 0);
    broadcast.set_paused_splitter(Some(1));
    broadcast.run_for(15_000);
    broadcast.set_paused_splitter(None);
    broadcast.flush_input_buffer(1, 0);
    broadcast.run_for(10_000);
    assert_eq!(broadcast.get_standby_readiness(), Readiness::Ready);
    broadcast.network.active_index = 1;
    broadcast.run_for(4_000);
    broadcast.assert_one_discontinuity(MAX_TAKEOVER_STALL_MS);
}

#[test]
fn takeover_to_a_separate_encoder_is_as_fast_whenever_that_has_started() {
    let other_clip = encode_clip(MOTION, "-crf 30", CLIP_DURATION_S);
    for (lag_ms, delay_ms) in [3_000, 6_000, 12_000]
        .into_iter()
        .flat_map(|lag_ms| [(lag_ms, 0), (lag_ms, 8_000)])
    {
        println!("lag {lag_ms}, delay {delay_ms}");
        let mut broadcast = Broadcast::start([&CLIPS[0].1, &other_clip], [0, lag_ms], 0);
        broadcast.run_for(delay_ms);
        broadcast.network.active_index = 1;
        broadcast.run_for(3_000);
        broadcast.assert_one_discontinuity(MAX_TAKEOVER_STALL_MS);
    }
}

/// Both encoders have run before the splitters, so the two histories share no timestamp.
#[test]
fn backup_encoder_with_other_settings_plays_at_once_although_it_precedes_the_history() {
    let [clip, other_clip] = ["-output_ts_offset 300", "-crf 30 -output_ts_offset 100"]
        .map(|options| encode_clip(MOTION, options, CLIP_DURATION_S).slice(CHUNK_SIZE * 9..));
    let mut broadcast = Broadcast::start([&clip, &other_clip], [0, 0], 0);
    broadcast.run_for(10_000);
    assert_eq!(broadcast.get_standby_readiness(), Readiness::Ready);
    broadcast.network.active_index = 1;
    broadcast.run_for(4_000);
    broadcast.assert_one_discontinuity(MAX_TAKEOVER_STALL_MS);
}

#[test]
fn encoder_that_starts_again_plays_at_once_although_its_first_start_was_not_seen() {
    let clip =
        encode_clip(MOTION, "-output_ts_offset 300", CLIP_DURATION_S).slice(CHUNK_SIZE * 9..);
    let mut broadcast = Broadcast::new([&clip, &CLIPS[0].1], [0, 10_500], 0);
    broadcast.run_for(10_000);
    broadcast.network.active_index = 1;
    broadcast.run_for(5_000);
    broadcast.assert_one_discontinuity(500 + MAX_TAKEOVER_STALL_MS);
}

/// TEST-12: viewers get no time to catch up.
#[test]
fn pauses_right_after_each_takeover_repeat_nothing_and_count_every_gap() {
    for seed in 0..5 {
        let mut broadcast = Broadcast::start([&CLIPS[0].1; 2], [0, 0], seed);
        let get_status = |broadcast: &Broadcast, index: usize| {
            broadcast.network.splitters[index].get_status(broadcast.network.now)
        };
        for index in [0, 1].repeat(3) {
            let epoch = get_status(&broadcast, index).epoch;
            broadcast.set_paused_splitter(Some(index));
            let has_taken_over = (0..3_000 / STEP_MS).any(|_| {
                broadcast.run_for(STEP_MS);
                get_status(&broadcast, 1 - index).epoch > epoch
            });
            assert!(has_taken_over, "seed {seed}: no epoch follows {epoch:?}");
            broadcast.set_paused_splitter(None);
            broadcast.flush_input_buffer(index, 30_000);
            let duration_ms = broadcast.random.random_range(60..=100);
            broadcast.run_for(duration_ms);
        }
        broadcast.run_for(5_000);
        broadcast.assert_forward_output(0);
    }
}

#[test]
fn standby_without_a_feed_seals_the_feed_of_the_splitter_that_it_replaced() {
    run_on_each_clip([0, 0], |broadcast| {
        broadcast.feeds[1].loss_ratio = 1.0;
        broadcast.run_for(2_000);
        assert_eq!(broadcast.get_standby_readiness(), Readiness::NoFeed);
        broadcast.network.active_index = 1;
        broadcast.run_for(800);
        broadcast.network.active_index = 0;
        broadcast.run_for(3_000);
        broadcast.assert_intact_output(800 + MAX_TAKEOVER_STALL_MS, 1);
    });
}

#[test]
fn feed_that_returns_after_a_takeover_plays_at_once_and_the_gap_is_counted() {
    for is_partitioned in [false, true] {
        let mut broadcast = Broadcast::start([&CLIPS[1].1; 2], [0, 0], 0);
        broadcast.network.drops_server_messages = is_partitioned;
        broadcast.feeds[1].loss_ratio = 1.0;
        broadcast.run_for(15_000);
        broadcast.network.active_index = 1;
        broadcast.run_for(2_000);
        broadcast.feeds[1].loss_ratio = 0.0;
        broadcast.run_for(3_000);
        broadcast.assert_one_discontinuity(2_000 + MAX_TAKEOVER_STALL_MS);
    }
}

#[test]
fn successor_with_a_separate_encoder_resumes_at_its_live_edge() {
    // The first pair shares every payload, and the second its audio and timestamps.
    let pairs = [
        (
            &CLIPS[1].1,
            encode_clip(STILL, "-qp 28 -output_ts_offset 100", 30),
        ),
        (&CLIPS[0].1, encode_clip(MOTION, "-crf 30", 30)),
    ];
    for (clip, other_clip) in pairs {
        let other_clip = Bytes::from(other_clip.repeat(2));
        for lag_ms in [0, 5_000] {
            let mut broadcast = Broadcast::start([clip, &other_clip], [0, lag_ms], 0);
            assert_eq!(broadcast.get_standby_readiness(), Readiness::AligningFeed);
            broadcast.run_for(8_000);
            assert_eq!(broadcast.get_standby_readiness(), Readiness::Ready);
            broadcast.network.active_index = 1;
            broadcast.run_for(4_000);
            broadcast.assert_one_discontinuity(MAX_TAKEOVER_STALL_MS);
        }
    }
}

/// See journal/bugs/timestamps-of-a-separate-encoder.md.
#[test]
fn timestamps_of_a_separate_encoder_step_back_only_at_a_marked_gap() {
    let other_clip = encode_clip(MOTION, "-crf 30", CLIP_DURATION_S);
    for lag_ms in [0, 150, 400] {
        let mut broadcast = Broadcast::start([&CLIPS[0].1, &other_clip], [0, lag_ms], lag_ms);
        broadcast.network.active_index = 1;
        broadcast.run_for(3_000);
        let [gap_offset] = broadcast.gap_offsets[..] else {
            panic!("lag {lag_ms}: gaps at {:?}", broadcast.gap_offsets);
        };
        let (before, after) = broadcast.output.split_at(gap_offset);
        for part in [before, after] {
            let mut newest_by_clock: Vec<Timestamp> = Vec::new();
            for timestamp in split_packets(part).filter_map(Timestamp::parse) {
                let newest = newest_by_clock.extract_if(.., |it| it.has_same_clock(timestamp));
                let step_ticks = newest.last().map(|it| timestamp.count_ticks_since(it));
                assert!(step_ticks.is_none_or(|ticks| ticks > 0), "lag {lag_ms}");
                newest_by_clock.push(timestamp);
            }
        }
    }
}

#[test]
fn new_viewer_does_not_wait_for_a_separate_encoder_with_lower_timestamps() {
    // In the second case they precede the first encoder's start.
    for (offset_s, join_delay_ms) in [(5, 9_000), (8, 0)] {
        let clip = encode_clip(
            BARS,
            &format!("-output_ts_offset {offset_s}"),
            CLIP_DURATION_S,
        );
        let mut broadcast = Broadcast::start([&clip, &CLIPS[0].1], [0, 0], 0);
        broadcast.run_for(join_delay_ms);
        broadcast.network.restart_viewer(0);
        broadcast.run_for(600);
        broadcast.network.active_index = 1;
        broadcast.run_for(4_000);
        broadcast.assert_one_discontinuity(500 + MAX_TAKEOVER_STALL_MS);
    }
}

#[test]
fn standby_with_a_leading_feed_is_not_ready_until_the_timeline_reaches_its_first_packet() {
    let mut broadcast = Broadcast::new([&CLIPS[0].1; 2], [4_000, 0], 0);
    broadcast.feeds[1].loss_ratio = 1.0;
    broadcast.run_for(6_000);
    broadcast.feeds[1].loss_ratio = 0.0;
    broadcast.run_for(3_900);
    assert_eq!(broadcast.get_standby_readiness(), Readiness::AligningFeed);
    while broadcast.get_standby_readiness() != Readiness::Ready {
        broadcast.run_for(STEP_MS);
    }
    broadcast.network.active_index = 1;
    broadcast.run_for(3_000);
    broadcast.assert_intact_output(MAX_TAKEOVER_STALL_MS, 1);
}

#[test]
fn standby_whose_leading_feed_returns_is_not_ready_until_it_matches_again() {
    let mut broadcast = Broadcast::start([&CLIPS[0].1; 2], [3_000, 0], 0);
    broadcast.feeds[1].loss_ratio = 1.0;
    broadcast.run_for(5_000);
    broadcast.feeds[1].loss_ratio = 0.0;
    broadcast.run_for(2_900);
    assert_eq!(broadcast.get_standby_readiness(), Readiness::AligningFeed);
    broadcast.run_for(600);
    assert_eq!(broadcast.get_standby_readiness(), Readiness::Ready);
}

#[test]
fn new_standby_locks_a_lagging_feed_with_two_timestamps_a_second() {
    let clip = encode_clip(STILL, "-r 2 -an -g 1", CLIP_DURATION_S);
    let mut broadcast = Broadcast::new([&clip; 2], [0, 4_000], 0);
    for (loss_ratio, duration_ms) in [(1.0, 7_000), (0.0, 1_000)] {
        broadcast.feeds[1].loss_ratio = loss_ratio;
        broadcast.run_for(duration_ms);
    }
    broadcast.network.active_index = 1;
    broadcast.run_for(7_000);
    broadcast.assert_intact_output(4_000 + MAX_TAKEOVER_STALL_MS, 1);
}

#[test]
fn loss_on_both_feeds_is_counted() {
    let mut broadcast = Broadcast::start([&CLIPS[4].1; 2], [0, 0], 0);
    for (loss_ratio, duration_ms) in [(1.0, 300), (0.0, 2_000)] {
        (broadcast.feeds.iter_mut()).for_each(|feed| feed.loss_ratio = loss_ratio);
        broadcast.run_for(duration_ms);
    }
    let status = broadcast.network.viewers[0].viewer.get_status();
    assert!(status.counters.discontinuity_count > 0 && status.errored_second_count > 0);
}

impl Broadcast {
    fn new(clips: [&Bytes; 2], lags_ms: [u64; 2], seed: u64) -> Self {
        let mut network = Network::create_without_feed(1, 1, 0, &Default::default());
        network.run_for(100);
        network.add_viewers(1);
        Self {
            network,
            feeds: [0, 1].map(|index| Feed {
                clip: clips[index].clone(),
                lag_ms: lags_ms[index],
                loss_ratio: 0.0,
                sent_size: 0,
            }),
            elapsed_ms: 0,
            output: Vec::new(),
            gap_offsets: Vec::new(),
            played_at_ms: None,
            max_stall_ms: 0,
            first_seam_sizes: 0..0,
            seam_stall_ms: 0,
            max_seam_stall_ms: 0,
            random: StdRng::seed_from_u64(seed),
        }
    }

    /// Returns a broadcast in which both feeds have run for 3 to 4 s.
    fn start(clips: [&Bytes; 2], lags_ms: [u64; 2], seed: u64) -> Self {
        let mut broadcast = Self::new(clips, lags_ms, seed);
        broadcast.start_feeds();
        broadcast
    }

    fn start_feeds(&mut self) {
        let duration_ms = self.random.random_range(3_000..4_000);
        self.run_for(self.feeds[0].lag_ms.max(self.feeds[1].lag_ms) + duration_ms);
    }

    /// Stops the splitter at `index`, so that its feed is not read. With `None`, both run.
    fn set_paused_splitter(&mut self, index: Option<usize>) {
        let network = &mut self.network;
        (network.paused_index, network.unreachable_index) = (index, index);
        network.drops_server_messages = index.is_some();
    }

    /// Passes the first `buffer_ms` of the unread feed to the splitter at `index`, and drops the rest.
    fn flush_input_buffer(&mut self, index: usize, buffer_ms: u64) {
        let feed = &mut self.feeds[index];
        let due_size = feed.compute_size(self.elapsed_ms.saturating_sub(feed.lag_ms));
        let end = due_size.min(feed.sent_size + feed.compute_size(buffer_ms));
        let event = FeedEvent::Media {
            packets: feed.clip.slice(feed.sent_size..end),
            is_start_point: false,
        };
        self.network.splitters[index].handle_feed(self.network.now, event);
        feed.sent_size = due_size;
    }

    /// Asserts that the output keeps the clip's order, and is at most 2 s behind a feed with `lag_ms`.
    /// Returns the size of the clip up to the output's end.
    fn assert_ordered_output(&self, lag_ms: u64) -> usize {
        let feed = &self.feeds[0];
        let mut sent_packets = feed.clip.chunks(PACKET_SIZE).zip(1..);
        let mut end_index = 0;
        for (index, played) in self.output.chunks(PACKET_SIZE).enumerate() {
            (_, end_index) = (sent_packets.find(|(sent, _)| *sent == played))
                .unwrap_or_else(|| panic!("the output moves backward at packet {index}"));
        }
        let end_size = end_index * PACKET_SIZE;
        assert!(end_size > feed.compute_size(self.elapsed_ms - lag_ms - 2_000));
        end_size
    }

    /// Also asserts that the output has no uncounted gap.
    fn assert_forward_output(&self, lag_ms: u64) {
        let end_size = self.assert_ordered_output(lag_ms);
        let counters = self.network.viewers[0].viewer.get_status().counters;
        let is_counted = counters.discontinuity_count + counters.skipped_chunk_count > 0;
        assert!(
            end_size == self.output.len() || is_counted,
            "an uncounted gap"
        );
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.elapsed_ms += STEP_MS;
            let pairs = self.feeds.iter_mut().zip(&mut self.network.splitters);
            for (index, (feed, splitter)) in pairs.enumerate() {
                let due_size = feed.compute_size(self.elapsed_ms.saturating_sub(feed.lag_ms));
                while feed.sent_size < due_size && self.network.paused_index != Some(index) {
                    let datagram = feed.clip.slice(feed.sent_size..feed.sent_size + CHUNK_SIZE);
                    feed.sent_size += CHUNK_SIZE;
                    if !self.random.random_bool(feed.loss_ratio) {
                        splitter.handle_feed(
                            self.network.now,
                            FeedEvent::Media {
                                packets: datagram,
                                is_start_point: false,
                            },
                        );
                    }
                }
            }
            self.network.run_for(STEP_MS);
            self.network.datagrams.clear();
            self.network.splitter_events.clear();
            let stall_ms = self.elapsed_ms - self.played_at_ms.unwrap_or(self.elapsed_ms);
            let longest_ms = match self.first_seam_sizes.contains(&self.output.len()) {
                true => &mut self.seam_stall_ms,
                false => &mut self.max_stall_ms,
            };
            *longest_ms = stall_ms.max(*longest_ms);
            for event in self.network.viewers[0].events.drain(..) {
                if let ViewerEvent::Play {
                    bytes, follows_gap, ..
                } = event
                {
                    (self.gap_offsets).extend(follows_gap.then_some(self.output.len()));
                    self.output.extend(bytes);
                    self.played_at_ms = Some(self.elapsed_ms);
                }
            }
        }
    }

    fn get_standby_readiness(&self) -> Readiness {
        self.network.splitters[1]
            .get_status(self.network.now)
            .readiness
    }

    fn assert_intact_output(&self, max_stall_ms: u64, expected_takeover_count: u64) {
        let packets = || split_packets(&self.output).zip(split_packets(&self.feeds[0].clip));
        let difference = packets().position(|(played, sent)| played.as_bytes() != sent.as_bytes());
        assert_eq!(
            difference,
            None,
            "the output differs, of {} packets",
            packets().count()
        );
        assert!(!self.output.is_empty());
        assert!(
            self.max_stall_ms <= max_stall_ms
                && self.seam_stall_ms <= max_stall_ms.max(self.max_seam_stall_ms),
            "stall of {} ms, and of {} ms at the first seam",
            self.max_stall_ms,
            self.seam_stall_ms
        );
        let takeover_counts = (self.network.splitters.iter()).map(|splitter| {
            splitter
                .get_status(self.network.now)
                .group
                .counters
                .takeover_count
        });
        assert_eq!(takeover_counts.sum::<u64>(), expected_takeover_count);
    }

    fn assert_one_discontinuity(&self, max_stall_ms: u64) {
        assert!(
            self.max_stall_ms <= max_stall_ms,
            "stall of {} ms",
            self.max_stall_ms
        );
        let counters = self.network.viewers[0].viewer.get_status().counters;
        assert_eq!(
            (counters.discontinuity_count, counters.skipped_chunk_count),
            (1, 0)
        );
        let feed = &self.feeds[1];
        let last_second =
            &feed.clip[feed.sent_size - feed.clip.len() / CLIP_DURATION_S as usize..feed.sent_size];
        let output_end = &self.output[self.output.len() - CHUNK_SIZE..];
        assert!(
            last_second
                .windows(CHUNK_SIZE)
                .any(|bytes| bytes == output_end)
        );
    }
}

impl Feed {
    /// Returns the size of the whole datagrams in `duration_ms` of the clip.
    fn compute_size(&self, duration_ms: u64) -> usize {
        let size = duration_ms * self.clip.len() as u64 / (CLIP_DURATION_S * 1_000);
        size as usize / CHUNK_SIZE * CHUNK_SIZE
    }
}

fn run_on_each_clip(lags_ms: [u64; 2], test: impl Fn(&mut Broadcast)) {
    let seed_count =
        std::env::var("PROOFCAST_SEED_COUNT").map_or(1, |count| count.parse().unwrap());
    for (seed, (name, clip)) in (0..seed_count * CLIPS.len() as u64).zip(CLIPS.iter().cycle()) {
        println!("{name}, lags {lags_ms:?} ms, seed {seed}");
        let mut broadcast = Broadcast::new([clip; 2], lags_ms, seed);
        // The first seam of a loop cannot be told from a loss, so it waits for the other feed's lag,
        // or for 1 s and one block if that standby has just gone silent.
        if let Some(period_s) = name.strip_suffix(" s loop") {
            let feed = &broadcast.feeds[0];
            let seam_ms = period_s.parse::<u64>().unwrap() * 1_000;
            // A loss in the audio or the tables shows, and is suspected, up to 0.5 s from the seam.
            broadcast.first_seam_sizes =
                feed.compute_size(seam_ms - 500)..feed.compute_size(seam_ms + 500);
            broadcast.max_seam_stall_ms =
                (lags_ms[0].abs_diff(lags_ms[1]).min(2_200) + 500).max(1_200);
        }
        broadcast.start_feeds();
        test(&mut broadcast);
    }
}

fn encode_clip(inputs: &str, options: &str, duration_s: u64) -> Bytes {
    let arguments = format!(
        "-v error -nostdin {inputs} -t {duration_s} -c:v libx264 -threads 1 -preset ultrafast -g 12 \
         -c:a mp2 -b:a 128k {options} -f mpegts -"
    );
    let output = Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout.into()
}

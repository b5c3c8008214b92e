//! Feeds clips to a packager, while a [`Client`] checks every playlist that it serves.

mod client;

use std::collections::BTreeSet;
use std::process::Command;

use proofcast_hls::{Request, RequestError, Response};
use proofcast_media::{DEMO_CLIP, PACKET_SIZE, split_packets};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use client::{Client, START_TIME_MS, parse_number};

const AUDIO_PID: u16 = 0x101;
const VIDEO_PLAYLIST: &str = "/hls/0/media.m3u8";

#[test]
fn each_segment_begins_with_a_keyframe_at_every_frame_rate_and_gop() {
    for (rate, gop, expected_target) in [
        ("25", 1, 2.0),
        ("30000/1001", 60, 2.0),
        ("24000/1001", 12, 2.0),
        ("50", 200, 4.0),
        ("12.5", 125, 10.0),
        ("1", 3, 3.0),
    ] {
        let client = play(&[&encode_clip(21, &format!("-vf fps={rate} -g {gop}"))]);
        let text = client.fetch_text(VIDEO_PLAYLIST);
        assert_eq!(parse_number(&text, "TARGETDURATION:"), expected_target);
        assert!(text.ends_with("#EXT-X-ENDLIST\n"));
        assert!(
            client
                .list_segments(0)
                .iter()
                .all(|s| s.starts_with_keyframe())
        );
        // The last frame is left out.
        let tolerance = if rate == "1" { 1.0 } else { 0.0 };
        assert!(client.measure_duration(0) >= 20.9 - tolerance, "{rate}");
        assert_eq!(list_discontinuity_numbers(&client, 0), [0]);
        assert_contiguous(&client, 1);
    }
}

#[test]
fn gop_that_exceeds_the_target_spans_segments() {
    let client = play(&[&encode_clip(12, "-g 250 -force_key_frames 1,2")]);
    let durations = client.list_segments(0).into_iter().map(|s| s.duration);
    assert_eq!(
        Vec::from_iter(durations),
        [1.0, 1.0, 2.4, 2.4, 2.4, 2.4, 0.36]
    );
}

#[test]
fn skipped_chunk_is_a_discontinuity_without_a_hole_in_the_audio() {
    let start = DEMO_CLIP.len() / PACKET_SIZE * 3 / 8 * PACKET_SIZE;
    let client = play(&[&DEMO_CLIP[..start], &DEMO_CLIP[start + 7 * PACKET_SIZE..]]);
    assert!((6.5..7.5).contains(&client.measure_duration(0)));
    for track_index in [0, 1] {
        assert_eq!(list_discontinuity_numbers(&client, track_index), [0, 1]);
        assert!(client.list_segments(track_index).iter().all(|s| !s.is_gap));
        assert_contiguous(&client, track_index);
    }
}

#[test]
fn another_clock_and_format_get_a_discontinuity_and_an_init_segment() {
    let first = encode_clip(4, "-g 25 -output_ts_offset 500");
    let second = encode_clip(
        4,
        "-vf fps=30 -g 30 -s 320x180 -streamid 0:300 -streamid 1:301",
    );
    let mut client = Client::default();
    client.push(&[&first[..], &second, &first].concat());
    client.finish();
    for track_index in [0, 1] {
        assert_eq!(list_discontinuity_numbers(&client, track_index), [0, 1, 2]);
        assert_contiguous(&client, track_index);
    }
    let mut uris = Vec::from_iter(client.list_segments(0).into_iter().map(|s| &s.init_uri));
    uris.dedup();
    assert_eq!(uris.len(), 3);
    assert!(client.measure_duration(0) > 11.8);
}

/// Only the main track begins a period. Shaka 5.3 stops with a decode error at such a change.
#[test]
#[should_panic(expected = "the audio format changes without a discontinuity")]
fn change_from_surround_to_stereo_is_a_discontinuity() {
    let mut clip = encode_clip(6, "-g 25 -map 1 -ac:a:0 6 -ac:a:1 2");
    let middle_index = clip.len() / PACKET_SIZE / 2;
    for packet in clip.chunks_mut(PACKET_SIZE).skip(middle_index) {
        // Swaps the audio PIDs 0x101 and 0x102.
        if packet[1] & 0x1f == 1 && packet[2] != 0 {
            packet[2] ^= 3;
        }
    }
    let client = play(&[&clip]);
    let segments = client.list_segments(1);
    let (first, last) = (segments[0], segments[segments.len() - 1]);
    assert_ne!(first.init_uri, last.init_uri);
    assert_ne!(
        first.discontinuity_number, last.discontinuity_number,
        "the audio format changes without a discontinuity"
    );
}

#[test]
fn absent_audio_is_a_gap_while_the_video_continues() {
    let clip = encode_clip(12, "-g 25");
    let count = clip.len() / PACKET_SIZE;
    let packets = split_packets(&clip).enumerate().filter(|(index, packet)| {
        packet.pid() != AUDIO_PID || !(count / 4..count * 3 / 4).contains(index)
    });
    let client = play(&[&Vec::from_iter(packets.flat_map(|(_, p)| *p.as_bytes()))]);
    let gaps = client.list_segments(1).into_iter().filter(|s| s.is_gap);
    assert!((5.0..7.0).contains(&gaps.map(|s| s.duration).sum::<f64>()));
    assert_eq!(list_discontinuity_numbers(&client, 0), [0]);
    assert_contiguous(&client, 1);
}

#[test]
fn audio_tracks_are_listed_by_language_and_grouped_by_codec() {
    let clip = encode_clip(
        3,
        "-g 25 -map 1 -map 1 -map 1 -c:a:0 ac3 -metadata:s:a:0 language=eng \
         -metadata:s:a:1 language=ger -disposition:a:1 visual_impaired \
         -metadata:s:a:2 language=ger -metadata:s:a:3 language=ger",
    );
    let text = play(&[&clip]).fetch_text("/live.m3u8");
    let lines = Vec::from_iter(text.lines().skip(2));
    let prefix = r#"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="mp4a.40.2",NAME="ger"#;
    let expected = [
        r#" (audio description)",AUTOSELECT=YES,LANGUAGE="de",CHARACTERISTICS="public.accessibility.describes-video",CHANNELS="1",URI="hls/2/media.m3u8""#,
        r#"",AUTOSELECT=YES,DEFAULT=YES,LANGUAGE="de",CHANNELS="1",URI="hls/3/media.m3u8""#,
        r#" 2",LANGUAGE="de",CHANNELS="1",URI="hls/4/media.m3u8""#,
    ];
    assert_eq!(lines[..3], expected.map(|rest| format!("{prefix}{rest}")));
    assert!(lines[3].contains(r#"GROUP-ID="ac-3",NAME="eng""#), "{text}");
    assert!(lines[4].ends_with(r#",mp4a.40.2",RESOLUTION=160x90,AUDIO="mp4a.40.2""#));
    assert_eq!(lines.len(), 8);
    assert!(lines[6].ends_with(r#",ac-3",RESOLUTION=160x90,AUDIO="ac-3""#));
}

#[test]
fn stream_without_aac_also_has_a_variant_without_audio() {
    let text = play(&[&encode_clip(3, "-g 25 -c:a mp2")]).fetch_text("/live.m3u8");
    let variants = text.lines().filter(|line| line.contains("STREAM-INF"));
    let has_audio = variants.map(|line| line.contains("AUDIO="));
    assert_eq!(Vec::from_iter(has_audio), [true, false]);
}

#[test]
fn removed_language_carries_the_first_audio_track() {
    let options = "-g 25 -metadata:s:a:0 language=eng";
    let both = encode_clip(4, &format!("{options} -map 1 -metadata:s:a:1 language=fre"));
    let client = play(&[&both, &encode_clip(6, options)]);
    assert!(client.measure_duration(2) > 9.5);
    assert!(!client.fetch_text("/live.m3u8").contains("fre"));
}

#[test]
fn stream_with_one_kind_of_track_plays() {
    for (options, expected) in [
        ("-g 25 -an", "avc1"),
        ("-vn", "mp4a"),
        ("-c:v mpeg2video", "mp4a"),
    ] {
        let client = play(&[&encode_clip(5, options)]);
        let text = client.fetch_text("/live.m3u8");
        assert!(text.contains(&format!("CODECS=\"{expected}")), "{text}");
        assert!(text.ends_with("\nhls/0/media.m3u8\n"));
        assert!(client.measure_duration(0) > 4.9);
    }
    let client = play(&[&encode_clip(1, "-an -c:v mpeg2video")]);
    assert_eq!(
        client.fetch("/live.m3u8"),
        Err(RequestError::NoSupportedTrack)
    );
}

#[test]
fn requests_wait_for_what_they_name() {
    let mut client = Client::default();
    assert_eq!(client.fetch("/live.m3u8"), Ok(None));
    assert_eq!(client.fetch("/hls/1/media.m3u8"), Ok(None));
    client.push(&DEMO_CLIP[..DEMO_CLIP.len() / PACKET_SIZE * 3 / 8 * PACKET_SIZE]);
    let text = client.fetch_text(VIDEO_PLAYLIST);
    let (_, open_segment) = text.rsplit_once("segment0.m4s").unwrap();
    let part_count = open_segment.matches("#EXT-X-PART:").count();
    let is_ready = |query: &str| {
        let response = client.fetch(&format!("{VIDEO_PLAYLIST}?{query}"));
        response.map(|body| body.is_some())
    };
    for (query, expected) in [
        ("_HLS_msn=0&other", Ok(true)),
        ("_HLS_msn=0&_HLS_part=10", Ok(true)),
        ("_HLS_msn=1", Ok(false)),
        (
            &format!("_HLS_part={}&_HLS_msn=1", part_count - 1),
            Ok(true),
        ),
        (&format!("_HLS_msn=1&_HLS_part={part_count}"), Ok(false)),
        (
            "_HLS_msn=1&_HLS_part=40",
            Err(RequestError::DirectiveOutOfRange),
        ),
        ("_HLS_msn=4", Err(RequestError::DirectiveOutOfRange)),
        ("_HLS_part=0", Err(RequestError::InvalidDirective)),
        ("_HLS_msn=-1", Err(RequestError::InvalidDirective)),
    ] {
        assert_eq!(is_ready(query), expected, "{query}");
    }
    for url in [
        "/hls/2/media.m3u8",
        "/hls/0/segment1.m4s",
        "/hls/0/part1_99.m4s",
        "/hls/x/",
    ] {
        assert_eq!(client.fetch(url), Err(RequestError::NotFound), "{url}");
    }

    let request = Request::parse(VIDEO_PLAYLIST, "").unwrap();
    let reload = client.packager.create_blocking_reload(request).unwrap();
    assert_eq!(
        client.packager.create_response(reload),
        Ok(Response::Pending)
    );
    client.finish();
    assert_ne!(
        client.packager.create_response(reload),
        Ok(Response::Pending)
    );
}

#[test]
fn pinned_start_lists_one_segment_of_the_same_time_in_each_track() {
    let (mut client, mut start_numbers) = (Client::default(), BTreeSet::new());
    let request = Request::parse("/live.m3u8", "").unwrap().pin_start();
    for block in encode_clip(9, "-g 25").chunks(10 * PACKET_SIZE) {
        client.push(block);
        let Ok(Response::Content { pieces, .. }) = client.packager.create_response(request) else {
            continue;
        };
        let time = parse_number(str::from_utf8(&pieces[0]).unwrap(), "?start=");
        let numbers = [0, 1].map(|index| {
            let path = format!("/hls/{index}/media.m3u8");
            let text = client.fetch_text(&format!("{path}?start={time}"));
            assert_eq!(text.matches("#EXTINF").count(), 1, "{text}");
            let start = Request::parse(&path, &format!("start={time}")).unwrap();
            assert_eq!(Ok(start.into_reload()), Request::parse(&path, ""));
            let number = parse_number(&text, "MEDIA-SEQUENCE:") as usize;
            let reload = Request::parse(&path, &format!("_HLS_msn={}", number + 1));
            assert_eq!(client.packager.create_blocking_reload(start), reload.ok());
            number
        });
        assert_eq!(
            numbers,
            [client.list_segments(0).len().saturating_sub(3); 2]
        );
        start_numbers.insert(numbers[0]);
    }
    assert_eq!(start_numbers, BTreeSet::from_iter(0..6));
}

#[test]
fn end_of_a_segment_is_withheld_until_its_last_part_is_loaded() {
    let clip = encode_clip(4, "-g 25");
    let reload_url = |index: u32| format!("{VIDEO_PLAYLIST}?_HLS_msn=1&_HLS_part={index}");
    for loads_last_part in [true, false] {
        let (mut client, mut packets) = (Client::default(), clip.chunks(PACKET_SIZE));
        let mut push_until_listed = |client: &mut Client, query: &str| {
            while !matches!(
                client.fetch(&format!("{VIDEO_PLAYLIST}?{query}")),
                Ok(Some(_))
            ) {
                client.packager.push(packets.next().unwrap());
                client.packager.handle_time(0);
            }
        };
        // Segment 1 has five parts.
        push_until_listed(&mut client, "_HLS_msn=1&_HLS_part=3");
        client.fetch("/hls/0/part1_3.m4s").unwrap();
        push_until_listed(&mut client, "_HLS_msn=2&_HLS_part=0");

        let text = client.fetch_text(&reload_url(4));
        let expected = "part1_4.m4s\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"part1_5.m4s";
        assert!(text.contains(expected), "{text}");
        assert_eq!(client.fetch_text("/hls/0/part1_5.m4s"), "\0\0\0\x08free");
        assert_eq!(client.fetch(&reload_url(5)), Ok(None));
        assert!(client.fetch_text(VIDEO_PLAYLIST).contains("segment1.m4s"));

        match loads_last_part {
            true => drop(client.fetch("/hls/0/part1_4.m4s").unwrap()),
            false => push_until_listed(&mut client, "_HLS_msn=2&_HLS_part=2"),
        }
        assert!(client.fetch_text(&reload_url(5)).contains("segment1.m4s"));
    }
}

#[test]
fn frame_in_which_the_stream_ends_is_left_out() {
    // The first packet of a video PES packet has the PID 0x100 and the start flag.
    let mut packets = DEMO_CLIP.chunks(PACKET_SIZE);
    let last_frame_index = packets.rposition(|packet| packet[1..3] == [0x41, 0x00]);
    let truncated_clip = &DEMO_CLIP[..(last_frame_index.unwrap() + 1) * PACKET_SIZE];
    assert!(truncated_clip.len() < DEMO_CLIP.len());
    let (truncated, whole) = (play(&[truncated_clip]), play(&[DEMO_CLIP]));
    assert!(truncated.list_segments(0) == whole.list_segments(0));
}

#[test]
fn segments_outlive_their_listing_and_are_then_freed() {
    let mut client = Client::default();
    client.push(&DEMO_CLIP.repeat(6));
    let first_listed = parse_number(&client.fetch_text(VIDEO_PLAYLIST), "MEDIA-SEQUENCE:") as u64;
    let fetch_segment = |number| client.fetch(&format!("/hls/0/segment{number}.m4s"));
    assert!(fetch_segment(first_listed - 7).is_ok());
    assert_eq!(
        fetch_segment(first_listed - 11),
        Err(RequestError::NotFound)
    );
}

#[test]
fn memory_is_bounded_at_any_bit_rate() {
    let clip = encode_clip(1, "-s 1280x720 -vf noise=alls=99:allf=t -g 25 -qp 10");
    assert!(clip.len() > 6_000_000);
    let mut client = Client::default();
    for _ in 0..12 {
        client.packager.push(&clip);
        client.packager.handle_time(START_TIME_MS);
    }
    let urls = (0..200).map(|n| format!("/hls/0/part{}_{}.m4s", n / 10, n % 10));
    let files = urls.filter_map(|url| client.fetch(&url).ok()?);
    let size: usize = files.map(|file| file.len()).sum();
    assert!((16 << 20..56 << 20).contains(&size), "{size}");
}

#[test]
fn numbers_continue_after_the_media_is_cleared() {
    let mut client = Client::default();
    client.push(DEMO_CLIP);
    client.clear();
    assert_eq!(client.fetch(VIDEO_PLAYLIST), Ok(None));
    client.push(DEMO_CLIP);
    for track_index in [0, 1] {
        assert_eq!(list_discontinuity_numbers(&client, track_index), [0, 1]);
    }
}

#[test]
fn playlists_stay_valid_under_random_losses_and_jumps() {
    let packet_count = DEMO_CLIP.len() / PACKET_SIZE;
    for seed in 0..30 {
        let (mut rng, mut client) = (StdRng::seed_from_u64(seed), Client::default());
        client.push(DEMO_CLIP);
        let mut start = 0;
        for _ in 0..20 {
            let end = packet_count.min(start + rng.random_range(1..packet_count / 2));
            client.push(&DEMO_CLIP[start * PACKET_SIZE..end * PACKET_SIZE]);
            let skipped_count = [7, 16, rng.random_range(0..packet_count)][rng.random_range(0..3)];
            start = (end + skipped_count) % packet_count;
            if rng.random() {
                client
                    .packager
                    .mark_boundary(proofcast_remux::Boundary::Gap);
            }
        }
        client.finish();
        assert_contiguous(&client, 0);
        assert_contiguous(&client, 1);
    }
}

/// Reports a gap before each of `pieces`, and ends the stream after the last.
fn play(pieces: &[&[u8]]) -> Client {
    let mut client = Client::default();
    for packets in pieces {
        client
            .packager
            .mark_boundary(proofcast_remux::Boundary::Gap);
        client.push(packets);
    }
    client.finish();
    client
}

/// Asserts that the timestamps in the segments equal the sums of the listed durations.
fn assert_contiguous(client: &Client, track_index: usize) {
    let segments = client.list_segments(track_index);
    let mut expected = segments[0].read_start_time();
    for segment in segments {
        let time = if segment.is_gap {
            expected
        } else {
            segment.read_start_time()
        };
        assert!(
            (time - expected).abs() < 0.001,
            "{time} s, expected {expected} s"
        );
        expected += segment.duration;
    }
}

fn list_discontinuity_numbers(client: &Client, track_index: usize) -> Vec<u64> {
    let segments = client.list_segments(track_index).into_iter();
    let mut numbers = Vec::from_iter(segments.map(|segment| segment.discontinuity_number));
    numbers.dedup();
    numbers
}

fn encode_clip(duration_seconds: u32, options: &str) -> Vec<u8> {
    let arguments = format!(
        "-v error -nostdin -f lavfi -i testsrc2=size=160x90 -f lavfi -i sine=r=44100 -map 0 -map 1 \
         -t {duration_seconds} -c:v libx264 -preset superfast -sc_threshold 0 -c:a aac {options} \
         -f mpegts -"
    );
    let mut command = Command::new("ffmpeg");
    let output = command.args(arguments.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

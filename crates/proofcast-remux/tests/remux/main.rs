//! Remuxes FFmpeg's clips, and compares what FFmpeg decodes from the input and from the output.

mod player;

use std::path::Path;
use std::process::Command;

use proofcast_media::{Boundary, PACKET_SIZE, VideoStart, split_packets};
use proofcast_remux::{
    Demuxer, Event, MediaFormat, Sample, TrackConfig, TrackKind, write_fragment, write_init_segment,
};

const VIDEO_PID: u16 = 0x100;
const AUDIO_PID: u16 = 0x101;
const H264: &str = "-c:v libx264 -g 25 -sc_threshold 0";
const HEVC: &str = "-c:v libx265 -x265-params keyint=25:scenecut=0:log-level=none:pools=1";

#[test]
fn output_decodes_to_the_frames_of_the_input() {
    for (options, video_codec) in [
        (format!("{H264} -ar 44100"), "avc1.64000b"),
        (format!("{H264} -profile:v baseline -ac 6"), "avc1.42c00b"),
        (
            format!("{H264} -flags +ildct -vf setsar=4/3"),
            "avc1.640015",
        ),
        (format!("{H264} -omit_video_pes_length 0"), "avc1.64000b"),
        (HEVC.to_owned(), "hvc1.1.6.L30.90"),
        (format!("{HEVC} -pix_fmt yuv420p10le"), "hvc1.2.4.L30.90"),
    ] {
        let clip = encode_clip(&options);
        let events = demux(&[&clip]);
        let config = find_config(&events, VIDEO_PID);
        assert_eq!(config.codec, video_codec, "{options}");
        let (width, height) = (164, 92);
        assert_eq!(config.format, MediaFormat::Video { width, height });
        for (pid, stream) in [(VIDEO_PID, "v"), (AUDIO_PID, "a")] {
            let expected = decode_frame_hashes(&clip, stream);
            assert!(expected.len() >= 100, "{options}");
            let output = write_mp4(&events, pid);
            assert_eq!(decode_frame_hashes(&output, stream), expected, "{options}");
        }
    }
}

#[test]
fn every_audio_codec_decodes_to_the_frames_of_the_input() {
    for (options, codec, sample_rate, channel_count) in [
        ("-mpegts_flags latm -ac 6", "mp4a.40.2", 48_000, 6),
        ("-c:a libmp3lame -ar 44100 -ac 2", "mp4a.6b", 44_100, 2),
        ("-c:a libmp3lame -ar 24000", "mp4a.69", 24_000, 1),
        ("-c:a mp2 -ac 2", "mp4a.6b", 48_000, 2),
        ("-c:a ac3 -ac 6", "ac-3", 48_000, 6),
        (
            "-c:a ac3 -ac 2 -ar 44100 -mpegts_flags system_b",
            "ac-3",
            44_100,
            2,
        ),
        ("-c:a eac3 -ac 6", "ec-3", 48_000, 6),
        ("-c:a libopus -ac 2 -b:a 256k", "opus", 48_000, 2),
        ("-c:a libopus -ac 6", "opus", 48_000, 6),
    ] {
        let clip = encode_clip(&format!("{H264} {options}"));
        let events = demux(&[&clip]);
        let config = find_config(&events, AUDIO_PID);
        let format = MediaFormat::Audio {
            sample_rate,
            channel_count,
        };
        assert_eq!((&config.codec[..], config.format), (codec, format));
        let samples = list_samples(&events, AUDIO_PID);
        let duration: u32 = samples.iter().map(|sample| sample.duration).sum();
        assert!(
            (360_000..370_000).contains(&duration),
            "{options}: {duration}"
        );
        // FFmpeg trims the first and the last frame of Opus.
        let [input, output] =
            [&clip, &write_mp4(&events, AUDIO_PID)].map(|file| decode_frame_hashes(file, "a"));
        assert_eq!(input.len(), output.len(), "{options}");
        // It also decodes MP2 in MP4 with another decoder, whose rounding differs.
        assert!(
            input[1..100] == output[1..100] || options.contains("mp2"),
            "{options}"
        );
    }
}

#[test]
fn switch_of_renditions_loses_no_frame() {
    let clips = ["-s 164x92", "-s 320x180"].map(|size| encode_clip(&format!("{H264} {size}")));
    let intervals = clips.each_ref().map(|clip| {
        let is_start = |offset: &usize| {
            split_packets(&clip[*offset..]).next().unwrap().pid() == 0
                && matches!(
                    VideoStart::classify([&clip[*offset..]]),
                    VideoStart::Keyframe(_)
                )
        };
        let offsets = (0..clip.len()).step_by(PACKET_SIZE).filter(is_start);
        let offsets = Vec::from_iter(offsets.chain([clip.len()]));
        Vec::from_iter(
            offsets
                .array_windows()
                .map(|[start, end]| &clip[*start..*end]),
        )
    });
    let mut demuxer = Demuxer::default();
    for index in 0..4 {
        demuxer.mark_boundary(Boundary::Switch);
        demuxer.push(intervals[index % 2][index]);
    }
    demuxer.flush();
    let events = Vec::from_iter(std::iter::from_fn(|| demuxer.poll_event()));
    let unswitched_events = demux(&[&clips[0]]);
    for pid in [VIDEO_PID, AUDIO_PID] {
        let list_times = |events| {
            Vec::from_iter(
                (list_samples(events, pid).iter()).map(|sample| (sample.dts, sample.follows_gap)),
            )
        };
        assert_eq!(list_times(&events), list_times(&unswitched_events));
    }
    let is_video_config =
        |event: &&Event| matches!(event, Event::Config(config) if config.pid == VIDEO_PID);
    assert_eq!(events.iter().filter(is_video_config).count(), 4);
}

#[test]
fn video_resumes_at_a_keyframe_with_only_intact_frames() {
    for options in [H264, HEVC] {
        let clip = encode_clip(options);
        let intact_hashes = decode_frame_hashes(&clip, "v");
        let start = clip.len() / PACKET_SIZE * 3 / 8 * PACKET_SIZE;
        let (head, tail) = (&clip[..start], &clip[start + 21 * PACKET_SIZE..]);
        // The first loss is reported, and the second is found by the continuity counters.
        for events in [demux(&[head, tail]), demux(&[&[head, tail].concat()])] {
            let samples = list_samples(&events, VIDEO_PID);
            let resumptions = Vec::from_iter(samples.iter().filter(|sample| sample.follows_gap));
            assert_eq!(resumptions.len(), 2);
            assert!(resumptions[1].is_sync);
            assert!((70..100).contains(&samples.len()), "{}", samples.len());
            let hashes = decode_frame_hashes(&write_mp4(&events, VIDEO_PID), "v");
            assert!(hashes.len() >= 70);
            assert!(hashes.iter().all(|hash| intact_hashes.contains(hash)));
        }
    }
}

#[test]
fn duplicated_packets_are_ignored() {
    let clip = encode_clip(H264);
    let copies = split_packets(&clip).flat_map(|packet| packet.as_bytes().repeat(2));
    assert_eq!(demux(&[&Vec::from_iter(copies)]), demux(&[&clip]));
}

#[test]
fn timestamps_continue_across_the_wraparound() {
    let events = demux(&[&encode_clip(&format!("{H264} -output_ts_offset 95440"))]);
    for pid in [VIDEO_PID, AUDIO_PID] {
        let samples = list_samples(&events, pid);
        assert!(samples[0].dts < 1 << 33 && samples[samples.len() - 1].dts > 1 << 33);
        for pair in samples.windows(2) {
            assert_eq!(pair[0].get_end_dts(), pair[1].dts);
        }
    }
}

#[test]
fn program_lists_languages_and_unsupported_tracks() {
    let clip = encode_clip(
        "-map 1 -c:v mpeg2video -metadata:s:a:0 language=deu -metadata:s:a:1 language=eng \
         -disposition:a:1 visual_impaired",
    );
    let Event::Program(tracks) = &demux(&[&clip])[0] else {
        panic!("the first event is not the program");
    };
    let summaries = tracks.iter().map(|track| {
        let language = track.language.as_deref();
        (
            track.kind,
            track.is_supported,
            language,
            track.is_audio_description,
        )
    });
    let expected = [
        (TrackKind::Video, false, None, false),
        (TrackKind::Audio, true, Some("deu"), false),
        (TrackKind::Audio, true, Some("eng"), true),
    ];
    assert_eq!(Vec::from_iter(summaries), expected);
}

/// Returns 4 s of video and audio.
fn encode_clip(options: &str) -> Vec<u8> {
    let inputs = "-f lavfi -i testsrc2=size=164x92:rate=25 -f lavfi -i sine=r=48000";
    let arguments = format!("{inputs} -t 4 -map 0 -map 1 -c:a aac {options} -f mpegts -");
    run_ffmpeg(Path::new("."), &arguments)
}

fn decode_frame_hashes(file: &[u8], stream: &str) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("input"), file).unwrap();
    let arguments = format!("-i input -map 0:{stream} -vsync passthrough -f framemd5 -");
    let text = String::from_utf8(run_ffmpeg(directory.path(), &arguments)).unwrap();
    let frames = text.lines().filter_map(|line| line.rsplit_once(", "));
    frames.map(|(_, hash)| hash.to_owned()).collect()
}

fn run_ffmpeg(working_directory: &Path, arguments: &str) -> Vec<u8> {
    let output = Command::new("ffmpeg")
        .args(["-v", "error", "-nostdin"])
        .args(arguments.split_whitespace())
        .current_dir(working_directory)
        .output()
        .expect("ffmpeg is installed");
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "ffmpeg {arguments}: {errors}");
    output.stdout
}

/// Reports a gap before each of `pieces`.
fn demux(pieces: &[&[u8]]) -> Vec<Event> {
    let mut demuxer = Demuxer::default();
    for packets in pieces {
        demuxer.mark_boundary(Boundary::Gap);
        demuxer.push(packets);
    }
    demuxer.flush();
    std::iter::from_fn(|| demuxer.poll_event()).collect()
}

fn find_config(events: &[Event], pid: u16) -> &TrackConfig {
    let config = events.iter().find_map(|event| match event {
        Event::Config(config) if config.pid == pid => Some(config),
        _ => None,
    });
    config.expect("the track has a config")
}

fn list_samples(events: &[Event], pid: u16) -> Vec<Sample> {
    let samples = events.iter().filter_map(|event| match event {
        Event::Sample(sample) if sample.pid == pid => Some(sample.clone()),
        _ => None,
    });
    samples.collect()
}

fn write_mp4(events: &[Event], pid: u16) -> Vec<u8> {
    let config = find_config(events, pid);
    let mut output = write_init_segment(config);
    let samples = list_samples(events, pid);
    let runs = samples.chunk_by(|_, next| !next.follows_gap);
    for (sequence_number, samples) in (1..).zip(runs.flat_map(|run| run.chunks(7))) {
        output.extend(write_fragment(config, sequence_number, samples));
    }
    output
}

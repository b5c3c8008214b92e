//! Converts packets to the records that the player page reads. `records.js` in `proofcast-node` is the other end.
//!
//! A record has a header of 32 bytes, all little-endian, and a payload:
//!
//! | Offset | Type | Field |
//! |---|---|---|
//! | 0 | `u32` | The size of the payload |
//! | 4 | `u8` | [`RecordKind`] |
//! | 5 | `u8` | Bit 0 for a keyframe, and bit 1 if frames were lost before it |
//! | 6 | `u16` | The PID |
//! | 8, 16 | `f64` | The presentation time and the end of the decoding time, in seconds on the page's timeline |
//! | 24 | `f64` | The presentation time in the source, in seconds |

mod timeline;

use litemap::LiteMap;
use proofcast_media::{Boundary, split_packets};

use self::timeline::Timeline;
use crate::demuxer::{Demuxer, Event};
use crate::mp4::{write_fragment, write_init_segment};
use crate::track::{MediaFormat, Sample, TICKS_PER_SECOND, TrackConfig, TrackInfo, TrackKind};

/// Yields every track that it can convert, because only the page knows the browser's decoders and the viewer's language.
///
/// The last video frame of a stream is never yielded, because a match can end inside it.
#[derive(Debug, Default)]
pub struct PlayerRemuxer {
    demuxer: Demuxer,
    timeline: Timeline,
    /// The PIDs of the program's audio and video.
    media_pids: Vec<u16>,
    configs: LiteMap<u16, TrackConfig>,
    sequence_number: u32,
    output: Vec<u8>,
}

#[derive(Clone, Copy)]
enum RecordKind {
    /// A JSON array of the audio and video tracks.
    Program,
    /// The RFC 6381 codec, a space, and the initialization segment.
    Format,
    /// The name of a format that yields no frames.
    UnsupportedFormat,
    /// A fragment of one frame.
    Frame,
    /// An SCTE-35 section.
    Cue,
    /// Media has arrived that yields no frame.
    Activity,
}

impl PlayerRemuxer {
    /// Consumes whole `packets`, and returns whole records.
    pub fn push(&mut self, packets: &[u8]) -> Vec<u8> {
        self.demuxer.push(packets);
        self.write_events();
        let mut unit_starts = split_packets(packets).filter(|packet| packet.is_unit_start());
        if self.output.is_empty()
            && unit_starts.any(|packet| self.media_pids.contains(&packet.pid()))
        {
            self.write_record(RecordKind::Activity, 0, 0, [0; 3], &[]);
        }
        std::mem::take(&mut self.output)
    }

    /// See [`Demuxer::mark_boundary`].
    pub fn mark_boundary(&mut self, boundary: Boundary) {
        self.demuxer.mark_boundary(boundary);
    }

    fn write_events(&mut self) {
        while let Some(event) = self.demuxer.poll_event() {
            match event {
                Event::Program(tracks) => self.write_program(tracks),
                Event::Config(config) => {
                    let payload =
                        [config.codec.as_bytes(), b" ", &write_init_segment(&config)].concat();
                    self.write_record(RecordKind::Format, 0, config.pid, [0; 3], &payload);
                    self.configs.insert(config.pid, config);
                }
                Event::UnsupportedFormat { pid, name } => self.write_record(
                    RecordKind::UnsupportedFormat,
                    0,
                    pid,
                    [0; 3],
                    name.as_bytes(),
                ),
                Event::Sample(sample) => self.write_sample(sample),
                Event::Cue(cue) => {
                    let time = self.timeline.map_time(cue.pts);
                    self.write_record(RecordKind::Cue, 0, 0, [time; 3], &cue.section);
                }
            }
        }
    }

    fn write_program(&mut self, mut tracks: Vec<TrackInfo>) {
        tracks.retain(|track| track.kind != TrackKind::Other);
        self.media_pids = tracks.iter().map(|track| track.pid).collect();
        self.configs.retain(|pid, _| self.media_pids.contains(pid));
        self.timeline
            .retain_tracks(|pid| self.media_pids.contains(&pid));
        // A language has only ASCII letters, so no value needs escaping.
        let objects = Vec::from_iter(tracks.iter().map(|track| {
            format!(
                r#"{{"pid":{},"kind":"{}","codecName":"{}","isSupported":{},"language":"{}","isDescription":{}}}"#,
                track.pid,
                if track.kind == TrackKind::Video { "video" } else { "audio" },
                track.codec_name,
                track.is_supported,
                track.language.as_deref().unwrap_or_default(),
                track.is_audio_description,
            )
        }));
        let payload = format!("[{}]", objects.join(","));
        self.write_record(RecordKind::Program, 0, 0, [0; 3], payload.as_bytes());
    }

    fn write_sample(&mut self, mut sample: Sample) {
        let Some(config) = self.configs.remove(&sample.pid) else {
            return;
        };
        let source_pts = sample.get_pts();
        if let MediaFormat::Video { .. } = config.format {
            if let Some(filler) = self.timeline.map_video(&mut sample) {
                self.write_frame(&config, filler, source_pts);
            }
            self.write_frame(&config, sample, source_pts);
        } else if let Some(silent_frame_count) = self
            .timeline
            .map_audio(&mut sample, config.silent_frame.is_some())
        {
            for index in (1..=silent_frame_count).rev() {
                let distance = i64::from(index) * i64::from(sample.duration);
                let silence = Sample {
                    dts: sample.dts - distance,
                    data: config.silent_frame.clone().unwrap_or_default(),
                    ..sample
                };
                self.write_frame(&config, silence, source_pts - distance);
            }
            self.write_frame(&config, sample, source_pts);
        }
        self.configs.insert(config.pid, config);
    }

    fn write_frame(&mut self, config: &TrackConfig, sample: Sample, source_pts: i64) {
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let flags = u8::from(sample.is_sync) | u8::from(sample.follows_gap) << 1;
        let times = [sample.get_pts(), sample.get_end_dts(), source_pts];
        let fragment = write_fragment(config, self.sequence_number, &[sample]);
        self.write_record(RecordKind::Frame, flags, config.pid, times, &fragment);
    }

    fn write_record(
        &mut self,
        kind: RecordKind,
        flags: u8,
        pid: u16,
        times: [i64; 3],
        payload: &[u8],
    ) {
        let times = times.map(|ticks| (ticks as f64 / f64::from(TICKS_PER_SECOND)).to_le_bytes());
        let size = (payload.len() as u32).to_le_bytes();
        for field in [
            &size[..],
            &[kind as u8, flags],
            &pid.to_le_bytes(),
            times.as_flattened(),
            payload,
        ] {
            self.output.extend_from_slice(field);
        }
    }
}

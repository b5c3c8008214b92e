//! Splits a transport stream into the frames of its first program.

use std::collections::VecDeque;

use proofcast_media::{
    Boundary, ElementaryStream, Packet, PesHeader, ProgramTables, SectionAssembler, split_packets,
};

use crate::codec::{FrameParser, Timestamps, TrackOutput, create_parser, identify_codec};
use crate::cue::{CUE_STREAM_TYPE, Cue};
use crate::pes_assembler::{PesAssembler, PesEvent};
use crate::track::{Sample, TrackConfig, TrackInfo};

/// Bounds the memory of a PMT with hundreds of entries. A sports feed has about ten tracks.
const MAX_TRACK_COUNT: usize = 32;

/// Timestamps in MPEG-TS have this many bits.
const TIMESTAMP_BIT_COUNT: u32 = 33;

/// Turns packets into [`Event`]s. After each call, call [`Self::poll_event`] until it returns `None`.
///
/// An audio frame is yielded as soon as it is complete, and a video frame when the next one begins.
/// After a loss, video resumes at its next keyframe, and audio at its next timestamp.
#[derive(Debug, Default)]
pub struct Demuxer {
    tables: ProgramTables,
    streams: Vec<ElementaryStream>,
    tracks: Vec<Track>,
    /// For each SCTE-35 track, with its PID.
    cue_assemblers: Vec<(u16, SectionAssembler)>,
    /// The latest decoding time of any track, to which the next one is unwrapped.
    last_dts: Option<i64>,
    events: VecDeque<Event>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The PMT has arrived or changed. It lists every track, supported or not.
    Program(Vec<TrackInfo>),
    /// Precedes the first sample of a track, and each sync sample at which its format changes.
    Config(TrackConfig),
    /// The track yields no samples until its next config.
    UnsupportedFormat {
        pid: u16,
        name: &'static str,
    },
    Sample(Sample),
    Cue(Cue),
}

#[derive(Debug)]
struct Track {
    /// The stream type and the codec's name.
    codec: (u8, &'static str),
    assembler: PesAssembler,
    parser: Box<dyn FrameParser>,
    output: TrackOutput,
}

impl Demuxer {
    /// Consumes whole `packets`.
    pub fn push(&mut self, packets: &[u8]) {
        for packet in split_packets(packets) {
            if self.tables.handle_packet(packet) {
                self.apply_tables();
            } else {
                self.handle_media_packet(packet);
            }
        }
    }

    /// Reports what precedes the next push. Continuity counters miss one gap in 16, and show a switch as a gap.
    pub fn mark_boundary(&mut self, boundary: Boundary) {
        if boundary == Boundary::Continuous {
            return;
        }
        for track in &mut self.tracks {
            if std::mem::take(&mut track.assembler).is_incomplete() || boundary == Boundary::Gap {
                track.parser.discard_frame();
                track.output.mark_gap();
            }
        }
    }

    /// Yields the last frames at the end of the stream.
    pub fn flush(&mut self) {
        for track in &mut self.tracks {
            track.parser.flush(&mut track.output);
            self.events.append(&mut track.output.events);
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// A track that keeps its PID and stream type continues without a gap.
    fn apply_tables(&mut self) {
        let Some(streams) = self.tables.list_streams_by_program().next() else {
            return;
        };
        let streams = &streams[..streams.len().min(MAX_TRACK_COUNT)];
        if streams == self.streams {
            return;
        }
        let mut previous_tracks = std::mem::take(&mut self.tracks);
        let mut infos = Vec::new();
        for stream in streams {
            let codec = (stream.stream_type, identify_codec(stream).1);
            let index = previous_tracks
                .iter()
                .position(|track| (track.output.pid, track.codec) == (stream.pid, codec));
            let track = match index {
                Some(index) => Some(previous_tracks.swap_remove(index)),
                None => create_parser(stream).map(|parser| Track {
                    codec,
                    assembler: PesAssembler::default(),
                    parser,
                    output: TrackOutput::new(stream.pid),
                }),
            };
            infos.push(TrackInfo::new(stream, track.is_some()));
            self.tracks.extend(track);
        }
        let cue_streams = streams
            .iter()
            .filter(|stream| stream.stream_type == CUE_STREAM_TYPE);
        self.cue_assemblers =
            Vec::from_iter(cue_streams.map(|stream| (stream.pid, SectionAssembler::default())));
        self.streams = streams.to_vec();
        self.events.push_back(Event::Program(infos));
    }

    fn handle_media_packet(&mut self, packet: Packet<'_>) {
        let pid = packet.pid();
        if let Some((_, assembler)) = self.cue_assemblers.iter_mut().find(|entry| entry.0 == pid) {
            return assembler.push(packet, |section, _| {
                if let Some(mut cue) = Cue::parse(section) {
                    cue.pts = (cue.pts.zip(self.last_dts))
                        .map(|(pts, last)| last + subtract_wrapped(pts, last));
                    self.events.push_back(Event::Cue(cue));
                }
            });
        }
        let Some(track) = self.tracks.iter_mut().find(|track| track.output.pid == pid) else {
            return;
        };
        let (parser, output) = (&mut track.parser, &mut track.output);
        track.assembler.push(packet, |event| match event {
            PesEvent::Header(header) => {
                parser.begin_packet(unwrap_timestamps(header, &mut self.last_dts), output)
            }
            PesEvent::Data(data) => parser.push(data, output),
            PesEvent::Loss => {
                parser.discard_frame();
                output.mark_gap();
            }
        });
        self.events.append(&mut output.events);
    }
}

fn unwrap_timestamps(header: PesHeader, last_dts: &mut Option<i64>) -> Option<Timestamps> {
    let wrapped_dts = header.get_decoding_time()? as i64;
    let wrapped_pts = header.get_presentation_time()? as i64;
    let dts = last_dts.map_or(wrapped_dts, |last| {
        last + subtract_wrapped(wrapped_dts, last)
    });
    *last_dts = Some(dts);
    Some(Timestamps {
        dts,
        composition_offset: subtract_wrapped(wrapped_pts, wrapped_dts)
            .try_into()
            .unwrap_or(0),
    })
}

/// Returns the difference of least magnitude, modulo the range of a timestamp.
fn subtract_wrapped(later: i64, earlier: i64) -> i64 {
    let shift = i64::BITS - TIMESTAMP_BIT_COUNT;
    (later - earlier) << shift >> shift
}

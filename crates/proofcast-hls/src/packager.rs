//! Distributes the stream's frames to its tracks, and answers requests from them.

use std::sync::Arc;
use std::time::Duration;

use proofcast_remux::{Boundary, Demuxer, Event, Sample, TrackConfig, TrackInfo, TrackKind};

use crate::Ticks;
use crate::playlist::{ListedTrack, MediaPlaylist, MultivariantPlaylist};
use crate::rendition::{Frame, Rendition, Segment};
use crate::request::{PlaylistPosition, Request, RequestError, Resource, Response, TrackFile};
use crate::track::{AudioTrack, MainTrack};

/// Bounds the memory. A sports feed has a few languages.
const MAX_AUDIO_TRACK_COUNT: usize = 16;

/// A pinned start precedes the newest segment by this many. Chromium's own player continues at the next
/// one only while at most three follow, so there is room for one that is completed meanwhile.
const PINNED_START_DISTANCE: usize = 2;

/// Turns a live stream into playlists and fragments, in bounded memory.
///
/// After a series of pushes, call [`Self::handle_time`], and then ask again for each pending response.
/// A gap, a jump of the timestamps or another video format is a discontinuity at the next keyframe.
#[derive(Debug, Default)]
pub struct Packager {
    demuxer: Demuxer,
    configs: Vec<Arc<TrackConfig>>,
    has_program: bool,
    /// `None` unless the program has a supported track.
    main_info: Option<TrackInfo>,
    /// It has index 0 in URLs, and the audio tracks follow.
    main_track: MainTrack,
    audio_tracks: Vec<AudioTrack>,
    is_finished: bool,
}

impl Packager {
    /// Consumes whole MPEG-TS `packets`.
    pub fn push(&mut self, packets: &[u8]) {
        if !self.is_finished {
            self.demuxer.push(packets);
            self.handle_events();
        }
    }

    /// Reports what precedes the next push.
    pub fn mark_boundary(&mut self, boundary: Boundary) {
        self.demuxer.mark_boundary(boundary);
    }

    /// Publishes the pushed media. If it is the first, its newest frame is dated `unix_time_ms`.
    pub fn handle_time(&mut self, unix_time_ms: i64) {
        self.main_track.publish();
        for track in &mut self.audio_tracks {
            track.rendition.targets = self.main_track.rendition.targets;
        }
        if self.main_track.is_published() {
            self.main_track.timeline.assign_date(unix_time_ms);
        }
    }

    /// Ends the playlists at the end of the stream. Its last video frame is left out, because a match can end inside it.
    pub fn finish(&mut self, unix_time_ms: i64) {
        self.main_track.flush();
        self.main_track.rendition.close_segment();
        for track in &mut self.audio_tracks {
            track.follow_main_track(&self.main_track);
            track.flush(&self.main_track);
            track.rendition.close_segment();
        }
        self.is_finished = true;
        self.handle_time(unix_time_ms);
    }

    /// Frees all media while no player needs it. The numbers in URLs and playlists continue.
    pub fn clear(&mut self) {
        self.mark_boundary(Boundary::Gap);
        self.main_track.clear();
        self.audio_tracks.iter_mut().for_each(AudioTrack::clear);
    }

    /// A request that is pending for three times as long gets status 503 (section 6.2.5.2).
    pub fn get_target_duration(&self) -> Duration {
        Duration::from_secs(self.main_track.rendition.targets.segment_seconds as u64)
    }

    /// For a media playlist without directives, returns the request that awaits its next segment.
    pub fn create_blocking_reload(&self, request: Request) -> Option<Request> {
        let Resource::Track { index, file } = request.0 else {
            return None;
        };
        let rendition = self.find_rendition(index)?;
        let sequence_number = match file {
            TrackFile::Playlist(None) => rendition.get_incomplete_sequence_number(),
            TrackFile::StartPlaylist(time) => {
                (rendition.find_segment(time)).map_or(0, |segment| segment.sequence_number + 1)
            }
            _ => return None,
        };
        let position = PlaylistPosition {
            sequence_number,
            part_index: None,
        };
        let file = TrackFile::Playlist(Some(position));
        Some(Request(Resource::Track { index, file }))
    }

    pub fn create_response(&self, request: Request) -> Result<Response, RequestError> {
        if self.has_program && self.main_info.is_none() {
            return Err(RequestError::NoSupportedTrack);
        }
        let response = match request.0 {
            Resource::MultivariantPlaylist { pins_start } => {
                self.create_multivariant_playlist(pins_start)
            }
            Resource::Track { index, file } => self.read_track_file(index, file)?,
        };
        match response {
            Response::Pending if self.is_finished => Err(RequestError::NotFound),
            response => Ok(response),
        }
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.demuxer.poll_event() {
            match event {
                Event::Program(tracks) => self.assign_tracks(tracks),
                Event::Config(config) => {
                    self.configs.retain(|other| other.pid != config.pid);
                    self.configs.push(Arc::new(config));
                }
                Event::Sample(sample) => self.handle_sample(sample),
                _ => {}
            }
        }
    }

    /// A player reads the list of tracks once. So an audio track keeps its index and its language
    /// when the PIDs change, and carries the first audio track while the PMT lacks its own.
    fn assign_tracks(&mut self, mut infos: Vec<TrackInfo>) {
        self.has_program = true;
        (self.configs).retain(|config| infos.iter().any(|info| info.pid == config.pid));
        infos.retain(|info| info.is_supported && info.kind != TrackKind::Other);
        let video_index = infos.iter().position(|info| info.kind == TrackKind::Video);
        self.main_info = (!infos.is_empty()).then(|| infos.remove(video_index.unwrap_or(0)));
        infos.retain(|info| info.kind == TrackKind::Audio);
        let substitute_pid = infos.first().map(|info| info.pid);
        for track in &mut self.audio_tracks {
            let index = infos.iter().position(|info| {
                info.language == track.info.language
                    && info.is_audio_description == track.info.is_audio_description
            });
            track.is_declared = index.is_some();
            let pid = index.map(|index| infos.remove(index).pid);
            track.info.pid = pid.or(substitute_pid).unwrap_or(track.info.pid);
        }
        infos.truncate(MAX_AUDIO_TRACK_COUNT - self.audio_tracks.len());
        (self.audio_tracks).extend(infos.into_iter().map(AudioTrack::new));
    }

    fn handle_sample(&mut self, sample: Sample) {
        let pid = sample.pid;
        let Some(config) = self.configs.iter().find(|config| config.pid == pid) else {
            return;
        };
        let config = Arc::clone(config);
        let frame = Frame { sample, config };
        if self.main_info.as_ref().is_some_and(|info| info.pid == pid) {
            return self.handle_main_frame(frame);
        }
        for track in &mut self.audio_tracks {
            if track.info.pid == pid {
                track.enqueue_frame(frame.clone());
            }
        }
    }

    fn handle_main_frame(&mut self, frame: Frame) {
        if !self.main_track.is_continued_by(&frame) {
            self.main_track.timeline.interrupt();
            if !frame.sample.is_sync {
                return;
            }
            for track in &mut self.audio_tracks {
                track.finish_period(&self.main_track);
            }
            self.main_track.timeline.begin_period(&frame.sample);
        }
        self.main_track.push_frame(frame);
        for track in &mut self.audio_tracks {
            track.follow_main_track(&self.main_track);
        }
    }

    /// It waits for the audio that has begun, because a player would never learn of it later.
    fn create_multivariant_playlist(&self, pins_start: bool) -> Response {
        let tracks = Vec::from_iter(self.list_tracks());
        let has_begun = |track: &ListedTrack<'_>| track.rendition.get_open_segment().is_some();
        let is_starting = |track| has_begun(track) && !track.rendition.is_playable();
        if !self.main_track.is_published() || tracks.iter().any(is_starting) {
            return Response::Pending;
        }
        let playlist = MultivariantPlaylist {
            tracks: &tracks,
            start_time: self.select_start_time().filter(|_| pins_start),
        };
        Response::from_playlist(playlist.to_string())
    }

    /// Returns the middle of a segment, because the boundaries of the tracks differ by up to a frame.
    fn select_start_time(&self) -> Option<Ticks> {
        let rendition = &self.main_track.rendition;
        let segments = rendition.list_segments().rev();
        let complete_segments = segments.filter(|segment| rendition.is_complete(segment));
        let segment = complete_segments.take(PINNED_START_DISTANCE + 1).last()?;
        Some(segment.start_time + segment.duration / 2)
    }

    fn read_track_file(&self, index: usize, file: TrackFile) -> Result<Response, RequestError> {
        let rendition = match self.find_rendition(index) {
            Some(rendition) => rendition,
            None if self.has_program => return Err(RequestError::NotFound),
            None => return Ok(Response::Pending),
        };
        let response = match file {
            TrackFile::Playlist(position) => {
                let position = position.filter(|_| !self.is_finished);
                let mut withheld_segment = None;
                let is_awaited = match (position, rendition.find_partly_loaded_segment()) {
                    (
                        Some(PlaylistPosition {
                            sequence_number,
                            part_index: Some(part_index),
                        }),
                        Some(segment),
                    ) if sequence_number == segment.sequence_number => {
                        withheld_segment = Some(segment);
                        part_index >= segment.parts.len() as u64
                    }
                    (Some(position), _) => !rendition.has_reached(position)?,
                    (None, _) => false,
                };
                let is_ready = self.main_track.is_published()
                    && rendition.is_playable()
                    && (self.is_finished || !rendition.is_between_periods());
                Some(match is_awaited || !is_ready {
                    true => Response::Pending,
                    false => self.create_media_playlist(index, rendition, withheld_segment, None),
                })
            }
            TrackFile::StartPlaylist(time) => match rendition.find_segment(time) {
                Some(segment) if !self.is_finished => Some(match rendition.is_complete(segment) {
                    true => self.create_media_playlist(index, rendition, None, Some(segment)),
                    false => Response::Pending,
                }),
                _ => return self.read_track_file(index, TrackFile::Playlist(None)),
            },
            TrackFile::InitSegment(number) => rendition.read_init_segment(number),
            TrackFile::Segment(number) => rendition.read_segment(number),
            TrackFile::Part {
                sequence_number,
                index,
            } => rendition.read_part(sequence_number, index),
        };
        response.ok_or(RequestError::NotFound)
    }

    fn create_media_playlist(
        &self,
        index: usize,
        rendition: &Rendition,
        withheld_segment: Option<&Segment>,
        start_segment: Option<&Segment>,
    ) -> Response {
        let other_tracks = self.list_tracks().filter(|track| track.index != index);
        let playlist = MediaPlaylist {
            rendition,
            timeline: &self.main_track.timeline,
            other_tracks: &Vec::from_iter(other_tracks),
            is_finished: self.is_finished,
            withheld_segment,
            start_segment,
        };
        Response::from_playlist(playlist.to_string())
    }

    fn find_rendition(&self, index: usize) -> Option<&Rendition> {
        match index.checked_sub(1) {
            None => Some(&self.main_track.rendition),
            Some(index) => Some(&self.audio_tracks.get(index)?.rendition),
        }
    }

    fn list_tracks(&self) -> impl Iterator<Item = ListedTrack<'_>> {
        let main_track = self.main_info.as_ref().map(|info| ListedTrack {
            index: 0,
            info,
            rendition: &self.main_track.rendition,
        });
        let audio_tracks = (1..).zip(&self.audio_tracks);
        let declared_tracks = audio_tracks.filter(|(_, track)| track.is_declared);
        let listed_tracks = declared_tracks.map(|(index, track)| ListedTrack {
            index,
            info: &track.info,
            rendition: &track.rendition,
        });
        main_track.into_iter().chain(listed_tracks)
    }
}

//! The URLs of the stream, and the answers to them.

use bytes::Bytes;

use crate::Ticks;

/// The path of the playlist that a player is given. All other paths begin with `/hls/`.
pub const MULTIVARIANT_PATH: &str = "/live.m3u8";

/// A parsed URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request(pub(crate) Resource);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    /// With `pins_start`, it names each media playlist as a [`TrackFile::StartPlaylist`].
    MultivariantPlaylist {
        pins_start: bool,
    },
    Track {
        index: usize,
        file: TrackFile,
    },
}

/// A file in `/hls/INDEX/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrackFile {
    /// `media.m3u8`, once it lists the given position.
    Playlist(Option<PlaylistPosition>),
    /// `media.m3u8?start=TIME`, which lists only the segment that contains the time.
    StartPlaylist(Ticks),
    /// `initNUMBER.mp4`
    InitSegment(u64),
    /// `segmentNUMBER.m4s`
    Segment(u64),
    /// `partSEGMENT_INDEX.m4s`. A hint names its segment, because Shaka assigns it to that one. If the part
    /// began the next segment, Shaka would append the keyframe twice, and Chromium would skip that GOP.
    Part { sequence_number: u64, index: usize },
}

/// The directives `_HLS_msn` and `_HLS_part`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PlaylistPosition {
    pub(crate) sequence_number: u64,
    pub(crate) part_index: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// Ask again after the next push, and after the next response with content.
    Pending,
    /// The body is the concatenation of `pieces`.
    Content {
        content_type: &'static str,
        pieces: Vec<Bytes>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("the stream has no such file, or has it no longer")]
    NotFound,
    #[error("_HLS_msn and _HLS_part must be integers, and _HLS_part needs _HLS_msn")]
    InvalidDirective,
    #[error("_HLS_msn or _HLS_part is too far beyond the end of the playlist")]
    DirectiveOutOfRange,
    #[error("the stream has no track in a codec that HLS supports here; play /stream.ts instead")]
    NoSupportedTrack,
}

impl Request {
    /// `query` is the text after `?`. Its unknown parameters are ignored.
    pub fn parse(path: &str, query: &str) -> Result<Self, RequestError> {
        if path == MULTIVARIANT_PATH {
            return Ok(Self(Resource::MultivariantPlaylist { pins_start: false }));
        }
        let (index, name) = (path.strip_prefix("/hls/"))
            .and_then(|path| path.split_once('/'))
            .ok_or(RequestError::NotFound)?;
        let parse_number = |prefix, suffix| {
            name.strip_prefix(prefix)?
                .strip_suffix(suffix)?
                .parse()
                .ok()
        };
        let file = match name {
            "media.m3u8" => match query.strip_prefix("start=").map(str::parse) {
                Some(Ok(time)) => TrackFile::StartPlaylist(time),
                _ => TrackFile::Playlist(parse_directives(query)?),
            },
            _ => parse_part(name)
                .or_else(|| parse_number("segment", ".m4s").map(TrackFile::Segment))
                .or_else(|| parse_number("init", ".mp4").map(TrackFile::InitSegment))
                .ok_or(RequestError::NotFound)?,
        };
        let index = index.parse().map_err(|_| RequestError::NotFound)?;
        Ok(Self(Resource::Track { index, file }))
    }

    /// Makes a multivariant playlist name media playlists that list one segment each, all of the same time.
    /// The driver must pass each later load of those through [`Self::into_reload`].
    ///
    /// Chromium's own player discards what it has fetched before it plays, and continues each track at
    /// its next segment. It hangs or fails unless those have the same time. See journal/hls.md.
    pub fn pin_start(self) -> Self {
        match self.0 {
            Resource::MultivariantPlaylist { .. } => {
                Self(Resource::MultivariantPlaylist { pins_start: true })
            }
            Resource::Track { .. } => self,
        }
    }

    /// Turns the request for a pinned start into one for the whole playlist.
    pub fn into_reload(mut self) -> Self {
        if let Resource::Track { file, .. } = &mut self.0
            && matches!(file, TrackFile::StartPlaylist(_))
        {
            *file = TrackFile::Playlist(None);
        }
        self
    }
}

impl Response {
    pub(crate) fn from_playlist(text: String) -> Self {
        Self::Content {
            content_type: "application/vnd.apple.mpegurl",
            pieces: vec![text.into()],
        }
    }
}

impl RequestError {
    /// Returns the HTTP status.
    pub fn get_status_code(self) -> u16 {
        match self {
            Self::NotFound => 404,
            Self::InvalidDirective | Self::DirectiveOutOfRange => 400,
            Self::NoSupportedTrack => 501,
        }
    }
}

fn parse_part(name: &str) -> Option<TrackFile> {
    let (sequence_number, index) = name
        .strip_prefix("part")?
        .strip_suffix(".m4s")?
        .split_once('_')?;
    Some(TrackFile::Part {
        sequence_number: sequence_number.parse().ok()?,
        index: index.parse().ok()?,
    })
}

fn parse_directives(query: &str) -> Result<Option<PlaylistPosition>, RequestError> {
    let parse_value = |prefix| {
        let text = query.split('&').find_map(|pair| pair.strip_prefix(prefix));
        let value = text.map(str::parse).transpose();
        value.map_err(|_| RequestError::InvalidDirective)
    };
    match (parse_value("_HLS_msn=")?, parse_value("_HLS_part=")?) {
        (None, None) => Ok(None),
        (None, Some(_)) => Err(RequestError::InvalidDirective),
        (Some(sequence_number), part_index) => Ok(Some(PlaylistPosition {
            sequence_number,
            part_index,
        })),
    }
}

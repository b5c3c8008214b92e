//! The URL paths under a cache's base URL.

use crate::{BlockId, Epoch, MAX_RENDITION_COUNT, RenditionIndex, StreamId};

/// The prefix of the stream ID in a path. It only keeps cache keys apart: signatures cover the whole ID.
const STREAM_PREFIX_SIZE: usize = 16;

/// Some CDNs cache only the file extensions on a list.
const EXTENSION: &str = ".bin";

/// One resource of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CachePath {
    /// `STREAM/EPOCH/SEQUENCE.block.bin`: a [`super::BlockObject`], which never changes.
    Block(BlockId),
    /// `STREAM/any.live.bin`: the [`super::LiveDocument`] of any group, and so of any lineage.
    Live,
    /// `STREAM/LINEAGE.live.bin`: the live document of one lineage, which names its epoch after a takeover.
    LiveOfLineage(Epoch),
}

impl CachePath {
    /// Returns the path relative to the base URL, without a leading slash.
    pub fn to_path(self, stream: StreamId) -> String {
        self.to_retry_path(stream, None)
    }

    /// With `retry_token`, returns an alias that bypasses an error which a cache has stored. The token
    /// is part of the path, because some CDNs leave the query out of the cache key.
    pub fn to_retry_path(self, stream: StreamId, retry_token: Option<u32>) -> String {
        let prefix = Self::format_prefix(stream);
        let token = retry_token.map_or(String::new(), |token| format!("-{token}"));
        match self {
            Self::Block(block) => {
                let (epoch, sequence) = (block.epoch(), block.sequence());
                format!("{prefix}/{epoch}/{sequence}{token}.block{EXTENSION}")
            }
            Self::Live => format!("{prefix}/any{token}.live{EXTENSION}"),
            Self::LiveOfLineage(lineage) => format!("{prefix}/{lineage}{token}.live{EXTENSION}"),
        }
    }

    /// Accepts only what [`Self::to_retry_path`] returns, with or without the file extension.
    pub fn parse(stream: StreamId, path: &str) -> Option<Self> {
        let path = path.strip_suffix(EXTENSION).unwrap_or(path);
        let (name, kind) = path.split_once('/')?.1.rsplit_once('.')?;
        let (name, retry_token) = match name.split_once('-') {
            Some((name, token)) => (name, Some(token.parse().ok()?)),
            None => (name, None),
        };
        let parsed = match (name, kind) {
            ("any", "live") => Self::Live,
            (lineage, "live") => Self::LiveOfLineage(Epoch(lineage.parse().ok()?)),
            (numbers, _) => {
                let (epoch, sequence) = numbers.split_once('/')?;
                Self::Block(BlockId::new(
                    Epoch(epoch.parse().ok()?),
                    sequence.parse().ok()?,
                ))
            }
        };
        let canonical_path = parsed.to_retry_path(stream, retry_token);
        (canonical_path.strip_suffix(EXTENSION) == Some(path)).then_some(parsed)
    }

    /// As [`Self::parse`], for a path of any rendition of `broadcast`.
    pub fn parse_any_rendition(broadcast: StreamId, path: &str) -> Option<(RenditionIndex, Self)> {
        RenditionIndex::list_all(MAX_RENDITION_COUNT)
            .find_map(|index| Some((index, Self::parse(broadcast.with_rendition(index), path)?)))
    }

    /// Returns the first segment of every path of `stream`.
    pub fn format_prefix(stream: StreamId) -> String {
        hex::encode(&stream.to_bytes()[..STREAM_PREFIX_SIZE])
    }
}

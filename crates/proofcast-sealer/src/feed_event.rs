//! What a driver gives to a sealer from its input.

use bytes::Bytes;
use proofcast_media::StartupHeader;

/// From this process's own feed.
#[derive(Clone, Debug)]
pub enum FeedEvent<'a> {
    /// `is_start_point` says that a player can start at the first of `packets`.
    Media {
        packets: Bytes,
        is_start_point: bool,
    },
    /// The media that follows is a file that this process plays from its start, and so no lagging copy.
    FileOpened,
    /// The tables and parameter sets that each joining viewer is sent.
    StartupHeader(&'a StartupHeader),
    /// The splitter shuts down once viewers have had the time to play the last media.
    Ended,
}

//! When a viewer and its splitter agree that the viewer should try the group's other splitters for media.

use super::Acceptance;
use crate::Time;

impl Acceptance {
    /// `media_at` and `block_at` are the arrivals of the last block with media, and of any.
    ///
    /// Three empty blocks show that the sealer runs and lacks its feed. One that reaches no other feed skips
    /// the gap after [`Self::MEDIA_TIMEOUT`], so its viewers must have left by then.
    pub fn is_starved(now: Time, media_at: Time, block_at: Option<Time>) -> bool {
        now - media_at >= Self::MEDIA_TIMEOUT
            || block_at >= Some(media_at + Self::MEDIA_TIMEOUT * 2 / 5)
    }
}

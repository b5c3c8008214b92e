//! Subsets of one block's contents.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};

use crate::{ChunkNumber, ContentKind, MAX_BLOCK_CHUNKS, create_mask, iterate_mask};

/// Bit 0 is the manifest, and bit `i + 1` is the chunk at index `i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128")]
pub struct ContentSet(u128);

impl ContentSet {
    pub const EMPTY: Self = Self(0);
    pub const MANIFEST: Self = Self(1);
    pub const ALL: Self = Self((2 << MAX_BLOCK_CHUNKS) - 1);

    pub fn from_chunks(chunk_mask: u64) -> Self {
        Self(u128::from(chunk_mask) << 1)
    }

    pub fn from_range(indices: std::ops::Range<usize>) -> Self {
        Self::from_chunks(create_mask(indices.end) & !create_mask(indices.start))
    }

    /// Returns the manifest and the chunks below `chunk_count`.
    pub fn from_block(chunk_count: usize) -> Self {
        Self::from_chunks(create_mask(chunk_count)) | Self::MANIFEST
    }

    /// Returns the chunk at `index`, or the manifest for `None`.
    pub fn from_index(index: Option<usize>) -> Self {
        index.map_or(Self::MANIFEST, |index| Self::from_chunks(1 << index))
    }

    pub fn from_content(kind: ContentKind, number: ChunkNumber) -> Self {
        Self::from_index((kind == ContentKind::Chunk).then_some(number.index()))
    }

    pub fn chunk_mask(self) -> u64 {
        (self.0 >> 1) as u64
    }

    pub fn chunk_count(self) -> usize {
        self.chunk_mask().count_ones() as usize
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn has_manifest(self) -> bool {
        self.intersects(Self::MANIFEST)
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Yields `None` for the manifest, and then the chunk indices in ascending order.
    pub fn iter(self) -> impl Iterator<Item = Option<usize>> {
        let manifest = self.has_manifest().then_some(None);
        manifest
            .into_iter()
            .chain(iterate_mask(self.chunk_mask()).map(Some))
    }
}

impl From<u128> for ContentSet {
    fn from(bits: u128) -> Self {
        Self(bits) & Self::ALL
    }
}

/// The union.
impl FromIterator<Self> for ContentSet {
    fn from_iter<T: IntoIterator<Item = Self>>(sets: T) -> Self {
        sets.into_iter().fold(Self::EMPTY, Self::bitor)
    }
}

impl FromIterator<Option<usize>> for ContentSet {
    fn from_iter<T: IntoIterator<Item = Option<usize>>>(indices: T) -> Self {
        indices.into_iter().map(Self::from_index).collect()
    }
}

impl BitOr for ContentSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for ContentSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ContentSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOrAssign for ContentSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for ContentSet {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_message, encode_message};

    #[test]
    fn decoded_set_has_no_content_beyond_a_block() {
        let decoded: ContentSet = decode_message(&encode_message(&u128::MAX)).unwrap();
        assert_eq!((decoded, decoded.len()), (ContentSet::from_block(64), 65));
        assert_eq!(ContentSet::from_iter(decoded.iter()), decoded);
    }

    #[test]
    fn manifest_precedes_the_last_chunks_of_a_block() {
        let indices =
            Vec::from_iter((ContentSet::from_range(60..64) | ContentSet::MANIFEST).iter());
        assert_eq!(indices, [None, Some(60), Some(61), Some(62), Some(63)]);
    }
}

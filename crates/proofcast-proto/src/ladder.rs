//! The renditions that a sealer is configured with, and their indices.

use std::fmt;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{EpochCertificate, KeyError, StreamId, StreamName, VerifiedEpoch};

pub const MAX_RENDITION_COUNT: usize = 6;

/// A rendition's position in its ladder, below [`MAX_RENDITION_COUNT`]. The lowest rendition has index 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct RenditionIndex(pub u8);

/// The names of a broadcast's renditions, from the lowest to the highest. The default has one, `main`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ladder {
    names: Vec<StreamName>,
}

/// One value for each rendition of a ladder. Indexing panics beyond the ladder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PerRendition<T>(Vec<T>);

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum InvalidLadder {
    #[error("a ladder has 1 to {MAX_RENDITION_COUNT} renditions, not {0}")]
    RenditionCount(usize),
    #[error("two renditions have the name `{0}`")]
    DuplicateName(StreamName),
    #[error("a rendition needs a name")]
    MissingName,
}

impl RenditionIndex {
    /// Its stream is the one that the link names.
    pub const LOWEST: Self = Self(0);

    pub fn as_usize(self) -> usize {
        self.0.into()
    }

    /// Yields the indices of a ladder of `rendition_count`.
    pub fn list_all(rendition_count: usize) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..rendition_count.min(MAX_RENDITION_COUNT) as u8).map(Self)
    }
}

impl fmt::Display for RenditionIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<'a> Deserialize<'a> for RenditionIndex {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        Some(Self(u8::deserialize(deserializer)?))
            .filter(|index| index.as_usize() < MAX_RENDITION_COUNT)
            .ok_or_else(|| serde::de::Error::custom("the rendition index is out of range"))
    }
}

impl Ladder {
    pub fn new(names: Vec<StreamName>) -> Result<Self, InvalidLadder> {
        if !(1..=MAX_RENDITION_COUNT).contains(&names.len()) {
            return Err(InvalidLadder::RenditionCount(names.len()));
        }
        for (index, name) in names.iter().enumerate() {
            if name.is_default() {
                return Err(InvalidLadder::MissingName);
            } else if names[..index].contains(name) {
                return Err(InvalidLadder::DuplicateName(*name));
            }
        }
        Ok(Self { names })
    }

    pub fn rendition_count(&self) -> usize {
        self.names.len()
    }

    pub fn names(&self) -> &[StreamName] {
        &self.names
    }

    pub fn list_indices(&self) -> impl DoubleEndedIterator<Item = RenditionIndex> + Clone + use<> {
        RenditionIndex::list_all(self.names.len())
    }

    /// The same as [`StreamId::with_rendition`].
    pub fn get_stream(&self, broadcast: StreamId, index: RenditionIndex) -> StreamId {
        broadcast.with_rendition(index)
    }
}

impl Default for Ladder {
    fn default() -> Self {
        Self {
            names: vec!["main".parse().expect("it is a valid name")],
        }
    }
}

impl<T> PerRendition<T> {
    pub fn from_fn(rendition_count: usize, create_value: impl FnMut(RenditionIndex) -> T) -> Self {
        (RenditionIndex::list_all(rendition_count).map(create_value)).collect()
    }

    pub fn rendition_count(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, index: RenditionIndex) -> Option<&T> {
        self.0.get(index.as_usize())
    }

    pub fn get_mut(&mut self, index: RenditionIndex) -> Option<&mut T> {
        self.0.get_mut(index.as_usize())
    }

    /// Returns the value at `index`, after adding the missing values up to it.
    pub fn get_or_extend(
        &mut self,
        index: RenditionIndex,
        create_value: impl FnMut() -> T,
    ) -> &mut T {
        (self.0).resize_with(self.0.len().max(index.as_usize() + 1), create_value);
        &mut self[index]
    }

    pub fn values(&self) -> std::slice::Iter<'_, T> {
        self.0.iter()
    }

    pub fn values_mut(&mut self) -> std::slice::IterMut<'_, T> {
        self.0.iter_mut()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (RenditionIndex, &T)> + Clone {
        (self.0.iter().enumerate()).map(|(index, value)| (RenditionIndex(index as u8), value))
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (RenditionIndex, &mut T)> {
        (self.0.iter_mut().enumerate()).map(|(index, value)| (RenditionIndex(index as u8), value))
    }
}

impl<T> Default for PerRendition<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FromIterator<T> for PerRendition<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        Self(Vec::from_iter(values))
    }
}

impl<T> IntoIterator for PerRendition<T> {
    type Item = T;
    type IntoIter = std::vec::IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<T> Index<RenditionIndex> for PerRendition<T> {
    type Output = T;

    fn index(&self, index: RenditionIndex) -> &T {
        &self.0[index.as_usize()]
    }
}

impl<T> IndexMut<RenditionIndex> for PerRendition<T> {
    fn index_mut(&mut self, index: RenditionIndex) -> &mut T {
        &mut self.0[index.as_usize()]
    }
}

impl EpochCertificate {
    pub fn rendition(&self) -> RenditionIndex {
        self.stream_name.get_rendition()
    }

    /// Like [`Self::verify`], for any rendition of `broadcast`.
    pub fn verify_any_rendition(&self, broadcast: StreamId) -> Result<VerifiedEpoch, KeyError> {
        self.verify(broadcast.with_rendition(self.rendition()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_message, encode_message};

    #[test]
    fn ladder_has_one_to_six_distinct_names() {
        let create_ladder = |names: &str| {
            Ladder::new(Vec::from_iter(
                names.split_whitespace().map(|name| name.parse().unwrap()),
            ))
        };
        assert_eq!(create_ladder("a b c d e f").unwrap().rendition_count(), 6);
        for (names, expected) in [
            ("", InvalidLadder::RenditionCount(0)),
            ("a b c d e f g", InvalidLadder::RenditionCount(7)),
            ("a b a", InvalidLadder::DuplicateName("a".parse().unwrap())),
        ] {
            assert_eq!(create_ladder(names), Err(expected));
        }
    }

    #[test]
    fn index_beyond_any_ladder_does_not_decode() {
        let decode_index =
            |value| decode_message::<RenditionIndex>(&encode_message(&RenditionIndex(value)));
        assert_eq!(decode_index(5).ok(), Some(RenditionIndex(5)));
        assert!(decode_index(6).is_err());
    }
}

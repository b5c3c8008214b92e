//! A stream is a broadcaster's root key and a name.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::keys::Domain;
use crate::{MAX_RENDITION_COUNT, PublicKey, RenditionIndex};

const MAX_NAME_LENGTH: usize = 64;

/// Precedes the digit of a rendition's index. No link can have it, so no rendition shares its stream,
/// and with it chunk numbers, with another broadcast.
const RENDITION_SEPARATOR: u8 = b'~';

/// Fits the separator and the digit too.
const NAME_BUFFER_SIZE: usize = MAX_NAME_LENGTH + 2;

/// One stream of one broadcaster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(PublicKey, StreamName)", into = "(PublicKey, StreamName)")]
pub struct StreamId {
    root_key: PublicKey,
    name: StreamName,
    /// Cached, because every chunk's digest covers it.
    bytes: [u8; 32],
}

/// The name of a stream or a rendition. The default stream has the empty name, and the stream of a
/// rendition above the lowest has a name such as `final~2`. Neither parses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct StreamName([u8; NAME_BUFFER_SIZE]);

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error(
    "a stream name has 1 to {MAX_NAME_LENGTH} characters of a-z, 0-9, '-', '_' and '.', and starts and ends with a letter or digit"
)]
pub struct InvalidStreamName;

impl StreamId {
    pub fn new(root_key: PublicKey, name: StreamName) -> Self {
        let mut stream = Self::from_root_key(root_key);
        if !name.is_default() {
            let statement = Domain::Stream.encode_statement(stream, &[name.as_str().as_bytes()]);
            (stream.name, stream.bytes) = (name, Sha256::digest(statement).into());
        }
        stream
    }

    /// Returns the broadcaster's default stream.
    pub const fn from_root_key(root_key: PublicKey) -> Self {
        Self {
            root_key,
            name: StreamName::DEFAULT,
            bytes: root_key.0,
        }
    }

    /// Returns the stream `name` of the same broadcaster.
    pub fn with_name(&self, name: StreamName) -> Self {
        Self::new(self.root_key, name)
    }

    /// Returns the stream of the rendition at `index` of the same broadcast.
    pub fn with_rendition(&self, index: RenditionIndex) -> Self {
        match self.name.get_rendition() == index {
            true => *self,
            false => self.with_name(self.name.with_rendition(index)),
        }
    }

    pub fn root_key(&self) -> PublicKey {
        self.root_key
    }

    pub fn name(&self) -> StreamName {
        self.name
    }

    /// Returns the value that identifies the stream in signed statements and in the store.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.bytes
    }
}

impl From<(PublicKey, StreamName)> for StreamId {
    fn from((root_key, name): (PublicKey, StreamName)) -> Self {
        Self::new(root_key, name)
    }
}

impl From<StreamId> for (PublicKey, StreamName) {
    fn from(stream: StreamId) -> Self {
        (stream.root_key, stream.name)
    }
}

impl StreamName {
    pub const DEFAULT: Self = Self([0; NAME_BUFFER_SIZE]);

    pub fn is_default(&self) -> bool {
        *self == Self::DEFAULT
    }

    pub fn as_str(&self) -> &str {
        let padded_name = str::from_utf8(&self.0).expect("parsing admits only ASCII");
        padded_name.trim_end_matches('\0')
    }

    /// Returns the name that the link has, which is that of the lowest rendition's stream.
    pub fn get_broadcast(&self) -> Self {
        self.with_rendition(RenditionIndex::LOWEST)
    }

    pub fn get_rendition(&self) -> RenditionIndex {
        split_rendition(self.as_str().as_bytes()).1
    }

    fn with_rendition(&self, index: RenditionIndex) -> Self {
        let (broadcast, _) = split_rendition(self.as_str().as_bytes());
        let mut name = *self;
        name.0[broadcast.len()..][..2].copy_from_slice(&match index {
            RenditionIndex::LOWEST => [0, 0],
            _ => [RENDITION_SEPARATOR, b'0' + index.0],
        });
        name
    }

    /// Returns `prefix/NAME`, or `prefix` alone for the default stream.
    pub fn append_to(&self, prefix: impl fmt::Display) -> String {
        let separator = if self.is_default() { "" } else { "/" };
        format!("{prefix}{separator}{}", self.as_str())
    }

    /// Parses the bytes of [`Self::as_str`], which may be empty.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidStreamName> {
        let (bytes, rendition) = split_rendition(bytes);
        let is_valid_byte = |(index, byte): (usize, &u8)| match byte {
            b'a'..=b'z' | b'0'..=b'9' => true,
            b'-' | b'_' | b'.' => index != 0 && index != bytes.len() - 1,
            _ => false,
        };
        if bytes.len() > MAX_NAME_LENGTH || !bytes.iter().enumerate().all(is_valid_byte) {
            return Err(InvalidStreamName);
        }
        let mut name = Self::DEFAULT;
        name.0[..bytes.len()].copy_from_slice(bytes);
        Ok(name.with_rendition(rendition))
    }
}

fn split_rendition(name: &[u8]) -> (&[u8], RenditionIndex) {
    match name {
        [broadcast @ .., RENDITION_SEPARATOR, digit @ b'1'..=b'9']
            if usize::from(digit - b'0') < MAX_RENDITION_COUNT =>
        {
            (broadcast, RenditionIndex(digit - b'0'))
        }
        _ => (name, RenditionIndex::LOWEST),
    }
}

impl Default for StreamName {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl FromStr for StreamName {
    type Err = InvalidStreamName;

    fn from_str(text: &str) -> Result<Self, InvalidStreamName> {
        if text.is_empty() || text.as_bytes().contains(&RENDITION_SEPARATOR) {
            return Err(InvalidStreamName);
        }
        Self::from_bytes(text.as_bytes())
    }
}

impl fmt::Display for StreamName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self.as_str() {
            "" => "(default)",
            name => name,
        })
    }
}

impl fmt::Debug for StreamName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for StreamName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'a> Deserialize<'a> for StreamName {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(String::deserialize(deserializer)?.as_bytes())
            .map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, Epoch, EpochCertificate, Role, SecretKey, StreamLink};

    #[test]
    fn link_carries_a_valid_name_or_none() {
        let root_key = SecretKey::from_bytes(&[1; 32]).public_key();
        let parse_link =
            |name: &str| format!("proofcast://a:1/{root_key}/{name}").parse::<StreamLink>();
        assert_eq!(parse_link("").unwrap().stream.to_bytes(), root_key.0);
        for name in ["", "a", "final-2027_1080p.hevc", &"x".repeat(64)] {
            let link = parse_link(name).unwrap();
            assert_eq!(link.stream.name().as_str(), name);
            assert_eq!(link.to_string().parse(), Ok(link));
        }
        for name in [
            "Final",
            "a/b",
            "a b",
            "final.",
            "-a",
            "é",
            "a\0",
            "final~1",
            "~1",
            &"x".repeat(65),
        ] {
            assert_eq!(parse_link(name), Err(InvalidStreamName.into()), "{name}");
        }
    }

    #[test]
    fn each_rendition_has_its_own_stream() {
        let root_key = SecretKey::from_bytes(&[1; 32]).public_key();
        for name in [StreamName::DEFAULT, "x".repeat(64).parse().unwrap()] {
            let broadcast = StreamId::new(root_key, name);
            let mut ids = std::collections::HashSet::new();
            for index in RenditionIndex::list_all(MAX_RENDITION_COUNT) {
                let stream = broadcast.with_rendition(index);
                let own_name = stream.name();
                assert!(ids.insert(stream.to_bytes()));
                assert_eq!(
                    (own_name.get_broadcast(), own_name.get_rendition()),
                    (name, index)
                );
                assert_eq!(stream.with_rendition(RenditionIndex::LOWEST), broadcast);
                assert_eq!(
                    StreamName::from_bytes(own_name.as_str().as_bytes()),
                    Ok(own_name)
                );
            }
        }
        for name in ["a~0", "a~6", "a~1~1", "a~", "a.~1"] {
            assert!(StreamName::from_bytes(name.as_bytes()).is_err(), "{name}");
        }
    }

    #[test]
    fn epoch_verifies_only_in_its_own_stream() {
        let key = SecretKey::from_bytes(&[1; 32]);
        let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
        let streams = [
            StreamName::DEFAULT,
            "a".parse().unwrap(),
            "b".parse().unwrap(),
        ]
        .map(|name| StreamId::new(key.public_key(), name));
        for own_stream in streams {
            let epoch = EpochCertificate::issue(
                own_stream,
                &key,
                splitter.clone(),
                Epoch(1),
                Epoch(1),
                key.public_key(),
            );
            for stream in streams {
                let renamed = EpochCertificate {
                    stream_name: stream.name(),
                    ..epoch.clone()
                };
                assert_eq!(epoch.verify(stream).is_ok(), stream == own_stream);
                assert_eq!(renamed.verify(stream).is_ok(), stream == own_stream);
            }
        }
    }
}

//! The datagram layout: type byte, origin, fields, payload, MAC.

use crate::Route;
use bytes::{BufMut, Bytes};

use super::{Malformed, Reader, Signal, decode_message};
use crate::{
    BlockKey, CHUNK_SIZE, ChunkNumber, Content, ContentKind, SessionId, Signature, Slot, StreamId,
};

pub(super) const TAG_SIZE: usize = 12;

/// The type byte, slot, signature, number and MAC around a relayed payload.
const RELAY_OVERHEAD: usize = 1 + 2 + 64 + 8 + TAG_SIZE;

pub const IP_AND_UDP_HEADER_SIZE: usize = 28;

/// A full encrypted chunk with the number of its stripe. With IPv6 and UDP headers it is 1,469 bytes, which fits PPPoE.
pub const MAX_DATAGRAM_SIZE: usize = CHUNK_SIZE + BlockKey::TAG_SIZE + RELAY_OVERHEAD + 2;

/// What one relayed chunk costs on an IPv4 link. An encrypted one costs 1% more.
pub const CHUNK_WIRE_SIZE: usize = CHUNK_SIZE + RELAY_OVERHEAD + IP_AND_UDP_HEADER_SIZE;

/// A parsed datagram whose MAC has not been checked. [`super::Link::open`] checks it.
#[derive(Debug)]
pub struct Datagram<'a> {
    pub origin: Origin,
    pub message: Message,
    /// The replay counter of a signal.
    pub(super) sequence: Option<u32>,
    /// Everything before the payload of a content, or before the MAC if there is none.
    pub(super) fields: &'a [u8],
    pub(super) tag: &'a [u8; TAG_SIZE],
}

/// The sender, which selects the MAC key. Source addresses are never trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Peer(Slot),
    /// A viewer that addresses a splitter.
    Viewer(Route, SessionId),
    Splitter,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// Content from a teammate, under its relay signature.
    Relay {
        content: Content,
        signature: Signature,
        purpose: Purpose,
    },
    /// Content from the splitter, to be relayed to `slice`.
    Turn {
        content: Content,
        /// The epoch key's signature on a chunk. `None` for a manifest, which contains its own.
        signature: Option<Signature>,
        slice: Slice,
    },
    /// Content from the splitter for the recipient alone.
    Direct {
        content: Content,
    },
    Signal(Signal),
    /// Half of a datagram, on a path with a small MTU.
    Fragment {
        id: u16,
        is_last: bool,
        bytes: Bytes,
    },
}

/// Why a teammate sent a content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A turn that its recipients do not forward.
    Burst,
    /// The answer to a request.
    Reply,
    /// A turn of the relay in this slot: from that one to its neighbors, or from a supplier to its subscribers.
    Stripe(Slot),
}

/// The teammates that a burst is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Scope {
    Mesh = 0,
    /// The neighbors, who push it to the subscribers of the relay's stripe.
    Stripe = 1,
    /// The neighbors alone. Other members request it.
    Neighbors = 2,
}

/// The members of `scope` whose slot is congruent to `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Slice {
    pub scope: Scope,
    pub index: u8,
    pub count: u8,
}

impl Slice {
    pub const WHOLE_MESH: Self = Self {
        scope: Scope::Mesh,
        index: 0,
        count: 1,
    };

    pub fn contains(self, slot: Slot) -> bool {
        slot.0.checked_rem(self.count.into()) == Some(self.index.into())
    }
}

impl<'a> Datagram<'a> {
    /// Returns the unauthenticated sender of a teammate's datagram that starts with `head`, and the
    /// number of the content that it relays.
    #[cfg(feature = "lab")]
    pub fn peek_relay_header(head: &[u8]) -> Option<(Slot, Option<ChunkNumber>)> {
        let ([type_byte, slot @ ..], rest) = head.split_first_chunk::<3>()?;
        let signature_end = match type_byte >> 1 & 7 {
            0 | 1 => Some(size_of::<Signature>()),
            2 => Some(size_of::<Slot>() + size_of::<Signature>()),
            _ => None,
        };
        let number = signature_end.and_then(|offset| rest.get(offset..)?.first_chunk());
        let number = number.map(|bytes| ChunkNumber(u64::from_be_bytes(*bytes)));
        (type_byte >> 4 == 1).then_some((Slot(u16::from_be_bytes(*slot)), number))
    }

    pub fn parse(stream: StreamId, bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (body, tag) = bytes
            .split_last_chunk()
            .filter(|_| bytes.len() <= MAX_DATAGRAM_SIZE)
            .ok_or(Malformed("invalid datagram size"))?;
        Reader::read_all(body, |reader| {
            let type_byte = reader.read_u8()?;
            let origin = match type_byte >> 4 {
                1 => Origin::Peer(Slot(reader.read_u16()?)),
                2 => Origin::Viewer(Route(reader.read_u8()?), SessionId(reader.read_u64()?)),
                3 => Origin::Splitter,
                _ => return Err(Malformed("unknown datagram origin")),
            };
            let flag = type_byte & 1;
            let read_content = |reader: &mut Reader| {
                let number = ChunkNumber(reader.read_u64()?);
                let kind = ContentKind::from_byte(flag)?;
                Ok(Content::from_slice(
                    stream,
                    kind,
                    number,
                    reader.read_remainder(),
                ))
            };
            let mut sequence = None;
            let message = match type_byte >> 1 & 7 {
                code @ 0..=2 => Message::Relay {
                    purpose: match code {
                        0 => Purpose::Burst,
                        1 => Purpose::Reply,
                        _ => Purpose::Stripe(Slot(reader.read_u16()?)),
                    },
                    signature: Signature::read(reader)?,
                    content: read_content(reader)?,
                },
                3 => Message::Turn {
                    signature: (flag == ContentKind::Chunk as u8)
                        .then(|| Signature::read(reader))
                        .transpose()?,
                    slice: Slice {
                        scope: *[Scope::Mesh, Scope::Stripe, Scope::Neighbors]
                            .get(usize::from(reader.read_u8()?))
                            .ok_or(Malformed("unknown scope"))?,
                        index: reader.read_u8()?,
                        count: reader.read_u8()?,
                    },
                    content: read_content(reader)?,
                },
                4 => Message::Direct {
                    content: read_content(reader)?,
                },
                5 => {
                    sequence = Some(reader.read_u32()?);
                    Message::Signal(decode_message(reader.read_remainder())?)
                }
                7 => return Err(Malformed("unknown message type")),
                _ => Message::Fragment {
                    id: reader.read_u16()?,
                    is_last: flag == 1,
                    bytes: Bytes::copy_from_slice(reader.read_remainder()),
                },
            };
            let payload_size = message
                .content()
                .map_or(0, |content| content.payload().len());
            Ok(Self {
                origin,
                message,
                sequence,
                fields: &body[..body.len() - payload_size],
                tag,
            })
        })
    }
}

impl Message {
    pub fn content(&self) -> Option<&Content> {
        match self {
            Self::Relay { content, .. } | Self::Turn { content, .. } | Self::Direct { content } => {
                Some(content)
            }
            Self::Signal(_) | Self::Fragment { .. } => None,
        }
    }

    /// Estimates the bytes on the wire, for pacing.
    pub fn estimate_wire_size(&self) -> usize {
        match (self, self.content()) {
            (_, Some(content)) => content.payload().len() + RELAY_OVERHEAD + IP_AND_UDP_HEADER_SIZE,
            (Self::Signal(signal), _) if signal.is_padded() => CHUNK_WIRE_SIZE,
            (Self::Signal(Signal::Segment(segment)), _) => segment.bytes.len() + 64,
            (Self::Signal(Signal::Bulletin(bulletin)), _) => bulletin.get_wire_size(),
            (Self::Signal(Signal::Routes(routes)), _) => routes.estimate_size() + 64,
            _ => 80,
        }
    }

    /// Writes everything that precedes the payload of a content. Only a signal uses `sequence`.
    pub(super) fn write_fields(&self, origin: Origin, sequence: u32, output: &mut Vec<u8>) {
        let (code, flag) = match self {
            Self::Relay {
                content, purpose, ..
            } => {
                let code = match purpose {
                    Purpose::Burst => 0,
                    Purpose::Reply => 1,
                    Purpose::Stripe(_) => 2,
                };
                (code, content.kind() as u8)
            }
            Self::Turn { content, .. } => (3, content.kind() as u8),
            Self::Direct { content } => (4, content.kind() as u8),
            Self::Signal(_) => (5, 0),
            Self::Fragment { is_last, .. } => (6, u8::from(*is_last)),
        };
        let type_bits = code << 1 | flag;
        match origin {
            Origin::Peer(slot) => {
                output.put_u8(1 << 4 | type_bits);
                output.put_u16(slot.0);
            }
            Origin::Viewer(route, session) => {
                output.put_u8(2 << 4 | type_bits);
                output.put_u8(route.0);
                output.put_u64(session.0);
            }
            Origin::Splitter => output.put_u8(3 << 4 | type_bits),
        }
        match self {
            Self::Relay {
                signature, purpose, ..
            } => {
                if let Purpose::Stripe(stripe) = purpose {
                    output.put_u16(stripe.0);
                }
                output.put_slice(signature.as_bytes());
            }
            Self::Turn {
                signature, slice, ..
            } => {
                output.put_slice(signature.as_ref().map_or(&[], Signature::as_bytes));
                output.put_slice(&[slice.scope as u8, slice.index, slice.count]);
            }
            Self::Direct { .. } => {}
            Self::Signal(signal) => {
                output.put_u32(sequence);
                postcard::to_io(signal, &mut *output).expect("writing to a Vec cannot fail");
                if signal.is_padded() {
                    output.resize(MAX_DATAGRAM_SIZE - TAG_SIZE, 0);
                }
            }
            Self::Fragment { id, bytes, .. } => {
                output.put_u16(*id);
                output.put_slice(bytes);
            }
        }
        if let Some(content) = self.content() {
            output.put_u64(content.number().0);
        }
    }
}

//! An authenticator on the wire: `marker || authenticator || production datagram`.

use bytes::Bytes;
use proofcast_proto::wire::{Datagram, Message};
use proofcast_proto::{ChunkNumber, Content, ContentKind, StreamId};

use super::{Authenticator, Scheme};

/// A type byte that no production datagram has.
const MARKER: u8 = 0xf0;

/// Prefixes a datagram that carries a chunk. Padding gets the same bytes, so that the MTU probe and
/// the uplink measurement see a chunk's real size. `find_authenticator` fails only for a forgery.
pub(super) fn wrap_datagram(
    scheme: Scheme,
    message: &Message,
    datagram: &mut Vec<u8>,
    find_authenticator: impl FnOnce(ChunkNumber) -> Option<Authenticator>,
) {
    let chunk = get_chunk(message);
    if chunk.is_some() || matches!(message, Message::Signal(signal) if signal.is_padded()) {
        let bytes = chunk
            .and_then(|chunk| find_authenticator(chunk.number()))
            .map_or_else(
                || vec![0; Authenticator::get_size(scheme)].into(),
                |authenticator| authenticator.0,
            );
        datagram.splice(..0, [MARKER].into_iter().chain(bytes.iter().copied()));
    }
}

pub(super) fn unwrap_datagram(scheme: Scheme, bytes: &[u8]) -> (Option<Authenticator>, &[u8]) {
    (bytes.strip_prefix(&[MARKER]))
        .and_then(|bytes| bytes.split_at_checked(Authenticator::get_size(scheme)))
        .map_or((None, bytes), |(authenticator, datagram)| {
            (
                Some(Authenticator(Bytes::copy_from_slice(authenticator))),
                datagram,
            )
        })
}

/// Returns the message without checking its MAC. The first fragment of a datagram stands for all
/// of it, with half of the payload.
pub(super) fn peek_message(stream: StreamId, datagram: &[u8]) -> Option<Message> {
    let parse_message = |bytes: &[u8]| Some(Datagram::parse(stream, bytes).ok()?.message);
    match parse_message(datagram)? {
        Message::Fragment {
            is_last: false,
            bytes,
            ..
        } => parse_message(&bytes),
        message => Some(message),
    }
}

pub(super) fn get_chunk(message: &Message) -> Option<&Content> {
    message
        .content()
        .filter(|content| content.kind() == ContentKind::Chunk)
}

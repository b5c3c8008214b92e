//! A viewer's side: no chunk passes from the link to the state machine before its verification.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{Message, Origin, Signal, SplitterMessage, decode_message};
use proofcast_proto::{
    BlockId, ChunkNumber, ConnectionId, Content, ContentKind, ContentSet, DatagramOutcome, Time,
};
use proofcast_viewer::{ControlEvent, Viewer, ViewerProtocol, lab};

use super::envelope::{get_chunk, peek_message, unwrap_datagram, wrap_datagram};
use super::verifier::VerifierCounters;
use super::{Authenticator, Authority, Scheme, Verifier};

/// Covers the fragments and the blocks of several seconds.
const MAX_REMEMBERED_COUNT: usize = 256;

/// An honest viewer or an attacker, with the two halves of `handle_datagram`.
pub(crate) trait GatedViewer: ViewerProtocol {
    fn open_datagram(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        datagram: &[u8],
    ) -> Result<(Origin, Message), DatagramOutcome>;

    fn handle_message(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome;

    fn handle_tunneled_message(
        &mut self,
        now: Time,
        _connection: ConnectionId,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        self.handle_message(now, None, origin, message)
    }
}

/// Its methods replace those of [`ViewerProtocol`] that have the same name.
pub(crate) struct Gate<'a> {
    authority: &'a Authority,
    verifier: Verifier,
    batch: Vec<Arrival>,
    batch_due_at: Time,
    /// The authenticators of first fragments, newest first.
    fragments: VecDeque<(ChunkNumber, Authenticator)>,
    /// The blocks whose manifest the viewer was given, newest first.
    known_blocks: VecDeque<BlockId>,
}

struct Arrival {
    source: Option<SocketAddr>,
    connection: Option<ConnectionId>,
    origin: Origin,
    message: Message,
    chunk: Content,
    authenticator: Authenticator,
}

impl<'a> Gate<'a> {
    pub fn new(authority: &'a Authority) -> Self {
        Self {
            authority,
            verifier: Verifier::new(authority),
            batch: Vec::new(),
            batch_due_at: Time::MAX,
            fragments: VecDeque::new(),
            known_blocks: VecDeque::new(),
        }
    }

    pub fn get_counters(&self) -> VerifierCounters {
        self.verifier.counters
    }

    /// `source` is `None` for the control connection.
    pub fn handle_datagram(
        &mut self,
        viewer: &mut dyn GatedViewer,
        now: Time,
        source: Option<SocketAddr>,
        bytes: &[u8],
    ) {
        self.receive_datagram(viewer, now, source, None, bytes);
    }

    fn receive_datagram(
        &mut self,
        viewer: &mut dyn GatedViewer,
        now: Time,
        source: Option<SocketAddr>,
        connection: Option<ConnectionId>,
        bytes: &[u8],
    ) {
        let (authenticator, datagram) = unwrap_datagram(self.authority.config.scheme, bytes);
        let (origin, mut message) = match viewer.open_datagram(now, source, datagram) {
            Ok(opened) => opened,
            Err(DatagramOutcome::Accepted) => {
                return self.remember_fragment(datagram, authenticator);
            }
            Err(_) => return,
        };
        if let Message::Signal(Signal::Block(request)) = &mut message {
            request.requested -=
                ContentSet::from_chunks(!self.verifier.get_servable_mask(request.block));
        }
        let Some(chunk) = get_chunk(&message).cloned() else {
            deliver_message(viewer, now, source, connection, origin, message);
            return;
        };
        let find_in_fragments = || {
            Some(
                self.fragments
                    .iter()
                    .find(|(number, _)| *number == chunk.number())?
                    .1
                    .clone(),
            )
        };
        if let Some(authenticator) = authenticator.or_else(find_in_fragments) {
            self.handle_arrival(
                viewer,
                now,
                Arrival {
                    source,
                    connection,
                    origin,
                    message,
                    chunk,
                    authenticator,
                },
            );
        }
    }

    pub fn handle_control(
        &mut self,
        viewer: &mut dyn GatedViewer,
        now: Time,
        connection: ConnectionId,
        event: ControlEvent,
    ) {
        if let ControlEvent::Message(message) = event
            && let Ok(SplitterMessage::Tunnel(datagram)) = decode_message(message)
        {
            self.receive_datagram(viewer, now, None, Some(connection), &datagram);
        } else {
            viewer.handle_control(now, connection, event);
        }
    }

    pub fn handle_timeout(&mut self, viewer: &mut dyn GatedViewer, now: Time) {
        if now >= self.batch_due_at {
            self.verify_batch(viewer, now);
        }
        viewer.handle_timeout(now);
    }

    pub fn poll_transmit(
        &mut self,
        viewer: &mut dyn GatedViewer,
        now: Time,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        let destination = viewer.poll_transmit(now, datagram)?;
        let Some(message) = peek_message(self.authority.stream, datagram) else {
            return Some(destination);
        };
        let authenticator = get_chunk(&message).and_then(|chunk| {
            self.verifier
                .find_authenticator(self.authority, chunk.number())
        });
        wrap_datagram(self.authority.config.scheme, &message, datagram, |_| {
            authenticator
        });
        Some(destination)
    }

    fn remember_fragment(&mut self, datagram: &[u8], authenticator: Option<Authenticator>) {
        let message = peek_message(self.authority.stream, datagram);
        if let Some(entry) = message
            .as_ref()
            .and_then(get_chunk)
            .map(Content::number)
            .zip(authenticator)
        {
            push_newest(&mut self.fragments, entry);
        }
    }

    fn handle_arrival(&mut self, viewer: &mut dyn GatedViewer, now: Time, arrival: Arrival) {
        let config = self.authority.config;
        // A whole slice waits for a turn, so a turn waits for no batch.
        if config.scheme != Scheme::SignatureBatch
            || matches!(arrival.message, Message::Turn { .. })
        {
            let is_valid = self
                .verifier
                .verify_chunk(now, &arrival.chunk, &arrival.authenticator);
            return self.release_arrival(viewer, now, arrival, is_valid);
        }
        self.batch_due_at = self
            .batch_due_at
            .min(now + Duration::from_millis(config.batch_wait_ms.into()));
        self.batch.push(arrival);
        if self.batch.len() >= config.batch_size {
            self.verify_batch(viewer, now);
        }
    }

    fn verify_batch(&mut self, viewer: &mut dyn GatedViewer, now: Time) {
        self.batch_due_at = Time::MAX;
        let arrivals = std::mem::take(&mut self.batch);
        let batch: Vec<_> = arrivals
            .iter()
            .map(|arrival| (&arrival.chunk, &arrival.authenticator))
            .collect();
        let results = self.verifier.verify_batch(now, &batch);
        for (arrival, is_valid) in arrivals.into_iter().zip(results) {
            self.release_arrival(viewer, now, arrival, is_valid);
        }
    }

    /// A forgery passes too, so that the viewer rejects it and reports its sender.
    fn release_arrival(
        &mut self,
        viewer: &mut dyn GatedViewer,
        now: Time,
        arrival: Arrival,
        is_valid: bool,
    ) {
        let block = arrival.chunk.number().block();
        if is_valid
            && !self.known_blocks.contains(&block)
            && let Some(manifest) = self.authority.find_manifest(block)
        {
            self.verifier.remove_expired(now);
            let content = Content::new(
                self.authority.stream,
                ContentKind::Manifest,
                block.get_chunk_number(0),
                manifest.as_bytes().clone(),
            );
            // A viewer ignores an epoch that was not announced to it yet.
            if deliver_message(
                viewer,
                now,
                arrival.source,
                arrival.connection,
                Origin::Splitter,
                Message::Direct { content },
            ) != DatagramOutcome::Ignored
            {
                push_newest(&mut self.known_blocks, block);
            }
        }
        // Stands for a MAC that covers the authenticator, and so drops one that was corrupted.
        if is_valid || !self.authority.is_genuine(&arrival.chunk) {
            deliver_message(
                viewer,
                now,
                arrival.source,
                arrival.connection,
                arrival.origin,
                arrival.message,
            );
        }
    }
}

fn deliver_message(
    viewer: &mut dyn GatedViewer,
    now: Time,
    source: Option<SocketAddr>,
    connection: Option<ConnectionId>,
    origin: Origin,
    message: Message,
) -> DatagramOutcome {
    match connection {
        Some(connection) => viewer.handle_tunneled_message(now, connection, origin, message),
        None => viewer.handle_message(now, source, origin, message),
    }
}

impl GatedViewer for Viewer {
    fn handle_tunneled_message(
        &mut self,
        now: Time,
        connection: ConnectionId,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        lab::ViewerHooks::handle_tunneled_message(self, now, connection, origin, message)
    }

    fn open_datagram(
        &mut self,
        _now: Time,
        _source: Option<SocketAddr>,
        datagram: &[u8],
    ) -> Result<(Origin, Message), DatagramOutcome> {
        lab::ViewerHooks::open_datagram(self, datagram)
    }

    fn handle_message(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        lab::ViewerHooks::handle_message(self, now, source, origin, message)
    }
}

fn push_newest<T>(queue: &mut VecDeque<T>, entry: T) {
    queue.truncate(MAX_REMEMBERED_COUNT - 1);
    queue.push_front(entry);
}

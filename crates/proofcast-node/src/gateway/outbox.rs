//! What waits to be sent to one browser. Control messages leave at once. Media waits for the [`SendWindow`], and is dropped when it is late.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{
    Datagram, GatewayMessage, Message, Signal, SplitterMessage, decode_message, encode_message,
};
use proofcast_proto::{ContentKind, StreamId, Time};

use super::send_window::SendWindow;

/// After this long the splitter has redispatched a turn, and the viewer has repeated a request elsewhere.
const MAX_MEDIA_DELAY: Duration = Duration::from_millis(400);

/// The media in one WebSocket message. A browser gets nothing of a message until all of it has arrived.
const MAX_BATCH_SIZE: u64 = 16 * 1024;

pub struct Outbox {
    stream: StreamId,
    control: Vec<GatewayMessage>,
    /// Indexed by [`MediaPriority`].
    media: [VecDeque<QueuedMedia>; 2],
    window: SendWindow,
}

#[derive(Clone, Copy)]
enum MediaPriority {
    /// A turn, for which teammates wait, or a manifest, without which no chunk can be verified.
    High,
    Low,
}

struct QueuedMedia {
    message: GatewayMessage,
    size: usize,
    deadline: Time,
}

impl Outbox {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            control: Vec::new(),
            media: Default::default(),
            window: SendWindow::default(),
        }
    }

    pub fn push_message(&mut self, now: Time, message: GatewayMessage) {
        let Some((priority, size)) = self.classify_media(&message) else {
            return self.control.push(message);
        };
        let deadline = now + MAX_MEDIA_DELAY;
        self.media[priority as usize].push_back(QueuedMedia {
            message,
            size,
            deadline,
        });
    }

    /// Returns whether the pong was expected.
    pub fn handle_pong(&mut self, now: Time, payload: &[u8]) -> bool {
        self.window.handle_pong(now, payload)
    }

    /// Returns the next WebSocket message, and the payload of the ping that follows it, if any.
    pub fn poll_transmit(&mut self, now: Time) -> Option<(Bytes, Option<Bytes>)> {
        let mut messages = std::mem::take(&mut self.control);
        let mut free_size = self.window.get_free_size(now).min(MAX_BATCH_SIZE);
        for queue in &mut self.media {
            queue.drain(..queue.partition_point(|media| media.deadline < now));
            while free_size > 0
                && let Some(media) = queue.pop_front()
            {
                free_size = free_size.saturating_sub(media.size as u64);
                messages.push(media.message);
            }
        }
        if messages.is_empty() {
            return None;
        }
        let batch = encode_message(&messages);
        let ping = self.window.record_message(now, batch.len());
        Some((batch, ping.map(|payload| Bytes::copy_from_slice(&payload))))
    }

    /// Returns the priority and the size of media, and `None` for a control message.
    fn classify_media(&self, message: &GatewayMessage) -> Option<(MediaPriority, usize)> {
        let datagram = match message {
            GatewayMessage::Datagram(_, datagram) => datagram.clone(),
            GatewayMessage::Control(_, message) => match decode_message(message) {
                Ok(SplitterMessage::Tunnel(datagram)) => datagram,
                _ => return None,
            },
            _ => return None,
        };
        let priority = match Datagram::parse(self.stream, &datagram).ok()?.message {
            Message::Signal(Signal::Padding | Signal::RequestedPadding { .. }) => {
                MediaPriority::Low
            }
            Message::Signal(_) => return None,
            Message::Turn { .. } => MediaPriority::High,
            message => match message.content().map(|content| content.kind()) {
                Some(ContentKind::Manifest) => MediaPriority::High,
                _ => MediaPriority::Low,
            },
        };
        Some((priority, datagram.len()))
    }
}

#[cfg(test)]
mod tests;

//! The viewer's outputs, of which the media can be held back.

use std::collections::VecDeque;

use crate::api::ViewerEvent;

/// A viewer fetches from its cache while it joins, but only a splitter can say that the cache's key
/// is not revoked and that its match has not ended. The media waits here for that answer.
pub(crate) struct EventQueue {
    events: VecDeque<ViewerEvent>,
    /// `None` once released.
    held_media: Option<Vec<ViewerEvent>>,
}

impl EventQueue {
    pub fn new(holds_media: bool) -> Self {
        Self {
            events: VecDeque::new(),
            held_media: holds_media.then(Vec::new),
        }
    }

    pub fn is_holding_media(&self) -> bool {
        self.held_media.is_some()
    }

    pub fn push_back(&mut self, event: ViewerEvent) {
        use ViewerEvent::{ChunkVerified, Play, StartupHeader};
        match (&event, &mut self.held_media) {
            (Play { .. } | ChunkVerified { .. } | StartupHeader(_), Some(held)) => held.push(event),
            _ => self.events.push_back(event),
        }
    }

    pub fn pop_front(&mut self) -> Option<ViewerEvent> {
        let event = self.events.pop_front();
        if event.is_none() {
            // This rewinds the ring, so the next events use memory that is in the CPU's cache.
            self.events.clear();
        }
        event
    }

    /// Passes on the held media and all that follows.
    pub fn release_media(&mut self) {
        self.events
            .extend(self.held_media.take().into_iter().flatten());
    }

    pub fn discard_held_media(&mut self) {
        self.held_media.iter_mut().for_each(Vec::clear);
    }
}

impl Extend<ViewerEvent> for EventQueue {
    fn extend<I: IntoIterator<Item = ViewerEvent>>(&mut self, events: I) {
        events.into_iter().for_each(|event| self.push_back(event));
    }
}

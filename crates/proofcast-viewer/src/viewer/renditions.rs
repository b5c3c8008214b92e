//! Connects the session's switch of renditions to the viewer's other parts.

use proofcast_proto::{StreamName, Time};

use super::{Timer, Viewer};
use crate::api::ViewerEvent;
use crate::cache_client::CacheClient;
use crate::pipeline::MediaPipeline;

impl Viewer {
    /// Replaces [`crate::ViewerConfig::max_rendition`]. The viewer switches at a keyframe.
    pub fn set_max_rendition(&mut self, max_rendition: Option<StreamName>) {
        self.config.max_rendition = max_rendition;
        self.session.set_max_rendition(max_rendition);
    }

    pub(super) fn advance_switch(&mut self, now: Time) {
        let resume_point = self.media.playout().get_resume_point();
        let is_closing = self.session.advance_switch(now, resume_point);
        self.media.set_closing(is_closing);
    }

    pub(super) fn enter_rendition(&mut self, now: Time) {
        let stream = self.session.stream();
        if self.media.get_counters().verified_chunk_count > 0 {
            self.events.push_back(ViewerEvent::RenditionChanged);
        }
        self.media.enter_rendition(now, &self.config, stream);
        self.reporter.discard_accusations();
        (self.cache.iter_mut()).for_each(|cache| cache.enter_rendition(stream));
    }

    pub(super) fn discard_cached_stream(&mut self, now: Time) {
        self.events.discard_held_media();
        self.timers.stop_timer(Timer::Leave);
        self.media = MediaPipeline::new(now, &self.config, self.session.stream());
        self.cache.iter_mut().for_each(CacheClient::discard_blocks);
    }
}

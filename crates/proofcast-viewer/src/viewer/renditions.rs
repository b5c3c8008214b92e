//! Connects the session's switch of renditions to the viewer's other parts.

use std::time::Duration;

use proofcast_proto::wire::Signal;
use proofcast_proto::{StreamName, Time};

use super::{Timer, Viewer};
use crate::api::{PeerTransport, ViewerEvent};
use crate::cache_client::CacheClient;
use crate::messages::{PingUrgency, Recipient};
use crate::pipeline::MediaPipeline;
use crate::rate_control::{PlaybackView, RateAction};
use crate::session::SplitterPaths;

impl Viewer {
    /// Replaces [`crate::ViewerConfig::max_rendition`]. The viewer switches at a keyframe.
    pub fn set_max_rendition(&mut self, max_rendition: Option<StreamName>) {
        self.config.max_rendition = max_rendition;
        self.session.set_max_rendition(max_rendition);
    }

    pub(super) fn advance_switch(&mut self, now: Time) {
        self.control_rate(now);
        let (playout, blocks) = (self.media.playout(), self.media.blocks());
        let is_overdue = (blocks.get_block(playout.current_block())).is_some_and(|block| {
            now - block.get_produced_at() >= self.session.delivery().play_deadline()
        });
        let is_closing = (self.session).advance_switch(now, playout.get_resume_point(), is_overdue);
        self.media.set_closing(is_closing);
    }

    /// A monitor checks the rendition that it is told to, whatever its link carries.
    pub(super) fn get_start_kbps(&self) -> Option<u32> {
        (self.config.monitor_credential.is_none()).then(|| self.rates.get_start_kbps())
    }

    pub(super) fn record_queue_delay(&mut self, now: Time, delay: Duration) {
        self.rates.record_queue_delay(delay);
        // A pong waits in the gateway's connection, which neither the neighbors nor the cache share.
        let is_shared = self.config.peer_transport != PeerTransport::DataChannels;
        (self.media).record_queue_delay(now, delay * u32::from(is_shared));
    }

    pub(super) fn record_fetched_bytes(&mut self, now: Time, size: usize) {
        self.counters.cache_byte_count += size as u64;
        self.rates.record_fetch(now, size);
    }

    fn control_rate(&mut self, now: Time) {
        let ladder =
            (self.session.get_ladder()).filter(|_| self.config.monitor_credential.is_none());
        let Some((catalog, current, limit)) = ladder else {
            return;
        };
        let playout = self.media.playout();
        let incomplete = (self.media.blocks().iterate_from(playout.current_block()))
            .find(|(_, block)| !block.is_complete());
        let paths = (self.session.paths()).filter(|paths| paths.is_healthy(now));
        let fetch_ratio = self.media.requests().get_fetch_ratio();
        let action = self.rates.poll_action(PlaybackView {
            now,
            catalog,
            current,
            limit,
            lag: incomplete.map_or(Duration::ZERO, |(_, block)| now - block.sealed_at()),
            skipped_chunk_count: self.media.get_counters().skipped_chunk_count,
            fetch_ratio,
            play_deadline: self.session.delivery().play_deadline(),
            round_trip: (paths.map(SplitterPaths::get_status))
                .filter(|path| {
                    path.mode.is_some()
                        && (path.is_address_proven || path.is_tunneled)
                        && !path.is_overloaded()
                })
                .map(|path| path.round_trip),
        });
        let is_falling = (self.rates.get_ceiling()).is_some_and(|(index, _)| index < current);
        let bitrate_kbps = catalog
            .renditions
            .get(current)
            .map_or(0, |entry| entry.bitrate_kbps);
        // A full link gives no rate while fetches fill it.
        let is_overloaded = self.rates.is_overloaded(bitrate_kbps) || fetch_ratio.is_some();
        self.media.set_down_switch(is_falling, is_overloaded);
        self.session.set_ceiling(self.rates.get_ceiling());
        match action {
            Some(RateAction::SendPing) => self.session.request_ping(PingUrgency::Retry),
            Some(RateAction::RequestPadding(request)) => {
                (self.egress).push_signals([(Recipient::Splitter, Signal::PaddingRequest(request))])
            }
            None => {}
        }
    }

    pub(super) fn enter_rendition(&mut self, now: Time) {
        let stream = self.session.stream();
        if self.media.get_counters().verified_chunk_count > 0 {
            self.events.push_back(ViewerEvent::RenditionChanged);
        }
        self.media.enter_rendition(now, &self.config, stream);
        // The pong has the new team's mode.
        self.session.request_ping(PingUrgency::Immediate);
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

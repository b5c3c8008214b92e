//! Selects the rendition that the viewer should play, and asks the splitter for it.

use proofcast_media::ResumePoint;
use proofcast_proto::wire::{MemberMessage, RenditionRequest, RenditionStart};
use proofcast_proto::{Catalog, RenditionIndex, StreamName, Time};

use super::SplitterSession;
use crate::api::{RenditionReason, RenditionStatus};

pub(super) struct RenditionSwitch {
    pub max_name: Option<StreamName>,
    /// The highest rendition that the link and the team carry, and why no higher one is.
    ceiling: Option<(RenditionIndex, RenditionReason)>,
    /// Set until the answer.
    requested_at: Option<Time>,
    next_request_at: Time,
    /// When the last answer arrived. A pong to an earlier ping may name the rendition before it.
    answered_at: Time,
    /// Whether the splitter lists the viewer under another rendition, as after a takeover during a switch.
    has_mismatch: bool,
}

impl RenditionSwitch {
    pub fn new(max_name: Option<StreamName>) -> Self {
        Self {
            max_name,
            ceiling: None,
            requested_at: None,
            next_request_at: Time::MIN,
            answered_at: Time::MIN,
            has_mismatch: false,
        }
    }

    pub fn record_answer(&mut self, now: Time) {
        (self.requested_at, self.answered_at, self.has_mismatch) = (None, now, false);
    }
}

impl SplitterSession {
    pub fn set_max_rendition(&mut self, max_name: Option<StreamName>) {
        self.switch.max_name = max_name;
    }

    pub fn set_ceiling(&mut self, ceiling: Option<(RenditionIndex, RenditionReason)>) {
        self.switch.ceiling = ceiling;
    }

    pub(super) fn monitor_rendition(&mut self, index: RenditionIndex) {
        if self.monitor_credential.is_some() {
            self.switch.ceiling = Some((index, RenditionReason::Limit));
        }
    }

    /// Returns the catalog, the current rendition and the user's limit, if the viewer has a choice.
    pub fn get_ladder(&self) -> Option<(&Catalog, RenditionIndex, RenditionIndex)> {
        let catalog = (self.follower.catalog()).filter(|it| it.renditions.rendition_count() > 1)?;
        let limit = catalog.find_limit(self.switch.max_name);
        Some((catalog, self.follower.get_rendition(), limit))
    }

    pub(super) fn needs_switch(&self) -> bool {
        self.switch.has_mismatch || self.select_rendition() != self.follower.get_rendition()
    }

    /// Runs on each tick. Returns whether playback is to stop before its next keyframe. `resume_point` is where
    /// it has ended so far. While it `is_overdue`, it may never receive that keyframe.
    pub fn advance_switch(
        &mut self,
        now: Time,
        resume_point: Option<ResumePoint>,
        is_overdue: bool,
    ) -> bool {
        // The other half of the deadline is for the blocks that were held back.
        let timeout = self.delivery().play_deadline() / 2;
        if let Some(requested_at) = self.switch.requested_at {
            if now - requested_at < timeout {
                return true;
            }
            (self.switch.requested_at, self.switch.next_request_at) = (None, now + timeout);
        }
        let is_served =
            self.paths().is_some_and(|paths| paths.is_healthy(now)) && self.channel.has_capacity();
        if !(self.needs_switch() && is_served)
            || now < self.switch.next_request_at
            || self.played_match.has_ended()
        {
            return false;
        }
        let current = self.follower.get_rendition();
        let has_stopped = self.switch.has_mismatch
            || (is_overdue && self.select_rendition() < current)
            || (self.follower.catalog()).is_some_and(|catalog| catalog.is_stopped(current));
        if has_stopped || !matches!(resume_point, Some(ResumePoint::AfterFrame(_))) {
            let request = RenditionRequest {
                target: self.select_rendition(),
                current,
                resume_point,
            };
            self.channel
                .send_message(now, &MemberMessage::SelectRendition(request));
            (self.switch.requested_at, self.switch.next_request_at) = (Some(now), now + timeout);
        }
        true
    }

    pub fn get_rendition_name(&self) -> Option<String> {
        let rendition = self
            .follower
            .catalog()?
            .renditions
            .get(self.follower.get_rendition())?;
        Some(rendition.name.to_string())
    }

    pub fn get_rendition_reason(&self) -> Option<RenditionReason> {
        let (catalog, current, max_name) = (
            self.follower.catalog()?,
            self.follower.get_rendition(),
            self.switch.max_name,
        );
        if max_name.is_some_and(|name| catalog.find_index(name).is_none()) {
            Some(RenditionReason::UnknownLimit)
        } else if self.select_rendition() != current {
            Some(RenditionReason::SwitchPending)
        } else if current < catalog.find_limit(max_name) {
            let ceiling = self.switch.ceiling.filter(|(index, _)| *index <= current);
            Some(ceiling.map_or(RenditionReason::FeedStopped, |(_, reason)| reason))
        } else {
            (current < catalog.find_limit(None)).then_some(RenditionReason::Limit)
        }
    }

    pub fn list_renditions(&self) -> Vec<RenditionStatus> {
        let renditions =
            (self.follower.catalog().into_iter()).flat_map(|catalog| catalog.renditions.values());
        Vec::from_iter(renditions.map(|rendition| RenditionStatus {
            name: rendition.name.to_string(),
            bitrate_kbps: rendition.bitrate_kbps,
        }))
    }

    /// Takes the rendition under which the active splitter has listed the viewer at some time since `stated_after`.
    /// Returns whether it is the viewer's.
    pub(super) fn check_rendition(
        &mut self,
        rendition: RenditionIndex,
        stated_after: Time,
    ) -> bool {
        let is_current = rendition == self.follower.get_rendition();
        if stated_after > self.switch.answered_at {
            self.switch.has_mismatch = !is_current;
        }
        is_current
    }

    pub(super) fn handle_rendition_start(&mut self, now: Time, start: &RenditionStart) {
        self.switch.record_answer(now);
        let certificate = &start.epoch.certificate;
        if certificate.rendition() == self.follower.get_rendition() {
            return self.handle_epoch_start(now, &start.epoch);
        }
        let is_live = self.generations.current().is_some_and(|generation| {
            self.is_stream_live(
                generation,
                certificate,
                start.seal_time.as_ref(),
                start.start_block,
            )
        });
        let events = match is_live {
            true => self.follower.follow_rendition(now, start),
            false => Vec::new(),
        };
        match &mut self.paths {
            Some(paths) if !events.is_empty() => paths.set_epoch(certificate.epoch),
            // A welcome decides.
            _ => self.reconnect_control(now),
        }
        self.push_events(events);
    }

    fn select_rendition(&self) -> RenditionIndex {
        (self.follower.catalog()).map_or(self.follower.get_rendition(), |catalog| {
            let limit = catalog.find_limit(self.switch.max_name);
            catalog.select_rendition(self.switch.ceiling.map_or(limit, |(index, _)| index), limit)
        })
    }
}

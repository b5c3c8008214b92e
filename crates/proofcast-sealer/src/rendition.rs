//! What a candidate has once for each rendition: its feed and timeline, and its part in sealing them.

use std::time::Duration;

use proofcast_cluster::{
    FEED_TIMEOUT, FeedState, FeedStatus, ProcessState, SealerMessage, SealerOutput, StreamEvent,
    SubscriberMessage,
};
use proofcast_proto::{Catalog, Epoch, RenditionIndex, SecretKey, Time, VerifiedEpoch, millis};

use crate::active_epoch::ActiveEpoch;
use crate::config::SealerConfig;
use crate::feed_event::FeedEvent;
use crate::follower::Follower;
use crate::ingest::{Ingest, convert_to_index, convert_to_position};
use crate::leader::Leader;
use crate::media_source::MediaSource;
use crate::message::{FeedRank, RenditionMessage};
use crate::outbox::Outbox;
use crate::publisher::Publisher;

const STARTUP_HEADER_INTERVAL: Duration = millis(1_000);

/// What a new epoch seals before the live edge.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Backlog {
    /// What follows the newest block, within the play deadline.
    Unsealed,
    /// The same within two play deadlines, for the viewers of a cache, which play a block however late it is.
    Extended,
    /// Also what was due within this time and is still playable, for the viewers of another epoch.
    Repeated(Duration),
}

pub struct Rendition {
    role: Role,
    source: MediaSource,
    publisher: Publisher,
    play_deadline: Duration,
    /// Of the timeline's positions. `None` before the first epoch.
    lineage: Option<Epoch>,
    log_epoch: Option<VerifiedEpoch>,
    header_sent_at: Time,
    has_feed_ended: bool,
    outbox: Outbox,
}

enum Role {
    Follower(Box<Follower>),
    Leader(Box<Leader>),
}

impl Rendition {
    pub fn new(now: Time, config: &SealerConfig, index: RenditionIndex) -> Self {
        Self {
            role: Role::Follower(Box::new(Follower::new(now, 0))),
            source: MediaSource::default(),
            publisher: Publisher::Idle,
            play_deadline: config.blocks.parameters.play_deadline(),
            lineage: None,
            log_epoch: None,
            header_sent_at: Time::MIN,
            has_feed_ended: false,
            outbox: Outbox::new(index),
        }
    }

    pub fn lineage(&self) -> Option<Epoch> {
        self.lineage
    }

    pub fn ingest(&self) -> &Ingest {
        self.source.ingest()
    }

    pub fn has_feed_ended(&self) -> bool {
        self.has_feed_ended
    }

    pub fn repaired_byte_count(&self) -> u64 {
        self.source.repaired_byte_count()
    }

    pub fn get_feed_status(&self, now: Time) -> FeedStatus {
        self.source.get_feed_status(now)
    }

    pub fn get_feed_rank(&self, now: Time) -> FeedRank {
        let ingest = self.source.ingest();
        let is_lagging = ingest.skew().unwrap_or_default().lag() >= FEED_TIMEOUT;
        match ingest.get_feed_state(now) {
            _ if self.lineage.is_none() => FeedRank::NoTimeline,
            FeedState::Dead => FeedRank::NoFeed,
            FeedState::Aligning => FeedRank::Unaligned,
            FeedState::Separate => FeedRank::SeparateEncoder,
            FeedState::Usable if is_lagging => FeedRank::LaggingCopy,
            FeedState::Usable => FeedRank::Copy,
        }
    }

    /// Returns whether the timeline advances, or the own feed could advance it.
    pub fn has_media(&self, now: Time) -> bool {
        let ingest = self.source.ingest();
        ingest.timeline().packets().end_time() > Some(now - FEED_TIMEOUT)
            || (ingest.has_live_feed(now) && ingest.get_feed_state(now) != FeedState::Dead)
    }

    pub fn is_feed_ahead(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_feed_ahead())
    }

    pub fn is_stream_behind(&self, now: Time) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_stream_behind(now, self.source.ingest()))
    }

    pub fn is_epoch_exhausted(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.epoch().is_exhausted())
    }

    pub fn handle_feed(&mut self, now: Time, event: FeedEvent) {
        match event {
            FeedEvent::Media {
                packets,
                is_start_point,
            } => self.source.handle_media(now, &packets, is_start_point),
            FeedEvent::FileOpened => self.source.handle_file_opened(now),
            FeedEvent::StartupHeader(header) => {
                self.source.merge_own_header(header);
                self.update_header();
            }
            FeedEvent::Ended => self.has_feed_ended = true,
        }
    }

    pub fn handle_stream_event(&mut self, now: Time, event: &StreamEvent) {
        match (event, &mut self.role) {
            (StreamEvent::EpochStarted { epoch, .. }, role) => {
                self.log_epoch = Some((**epoch).clone());
                if let Role::Follower(follower) = role {
                    follower.handle_epoch(now);
                    self.follow_log_lineage(now);
                }
            }
            (StreamEvent::Block { block, message, .. }, Role::Follower(follower)) => {
                follower.handle_block(now, block, &message.packet_notes, self.source.ingest_mut())
            }
            // The block log has verified it.
            (StreamEvent::StartupHeader(header), Role::Follower(_)) => {
                self.source.merge_shared_header(header.unverified_value())
            }
            (StreamEvent::History { history, .. }, Role::Follower(follower)) => {
                let signed = history.as_ref().zip(self.log_epoch.as_ref());
                if follower.needs_history(now)
                    && let Some(history) = signed.and_then(|(history, epoch)| history.verify(epoch))
                {
                    follower.handle_history(now, history.source);
                }
            }
            _ => {}
        }
    }

    pub fn handle_message(&mut self, now: Time, candidate_index: usize, message: RenditionMessage) {
        let ingest = self.source.ingest_mut();
        match (message, &mut self.role) {
            (RenditionMessage::FeedReport(report), Role::Leader(_)) => {
                if report.is_first() {
                    ingest.restart_held_reports();
                }
                ingest.handle_feed_report(now, candidate_index, report);
                if ingest.needs_first_report(candidate_index) {
                    (self.outbox).send_to_candidates(
                        vec![candidate_index],
                        RenditionMessage::RestartReports,
                    );
                }
            }
            (RenditionMessage::RestartReports, Role::Follower(follower)) => {
                follower.restart_reports(now)
            }
            (RenditionMessage::HeldFeedReport(report), Role::Follower(_)) => {
                ingest.handle_held_report(now, report)
            }
            (RenditionMessage::StartupHeader(header), _) => {
                self.source.merge_shared_header(&header);
                self.update_header();
            }
            (RenditionMessage::PayloadRequest(fingerprints), _) => {
                let reply =
                    RenditionMessage::PayloadReply(ingest.handle_payload_request(&fingerprints));
                self.outbox.send_to_candidates(vec![candidate_index], reply);
            }
            (RenditionMessage::PayloadReply(packets), _) => {
                ingest.handle_payload_reply(now, &packets)
            }
            _ => {}
        }
    }

    pub fn answer_subscriber(&mut self, message: SubscriberMessage) {
        let SubscriberMessage::Accusation(request, accusation) = message;
        let proof = match &self.role {
            Role::Leader(leader) => leader.epoch().attest_unissued(*accusation),
            Role::Follower(_) => None,
        };
        let proof = proof.map(|proof| proof.to_bytes().into());
        (self.outbox).send_to_subscribers(SealerMessage::Attestation(request, proof));
    }

    /// Does nothing unless this candidate seals.
    pub fn set_catalog(&mut self, catalog: &Catalog) {
        if let Role::Leader(leader) = &mut self.role {
            leader.set_catalog(catalog.clone());
        }
    }

    pub fn send_to_subscribers(&mut self, message: SealerMessage) {
        self.outbox.send_to_subscribers(message);
    }

    pub fn handle_process(&mut self, now: Time, process: &ProcessState) {
        match &mut self.role {
            Role::Leader(leader) => leader.sign_match_ends(now, process, &mut self.outbox),
            Role::Follower(_) if process.has_records => {
                (self.publisher).advance_phase(now, process.match_state, now + self.play_deadline)
            }
            Role::Follower(_) => {}
        }
    }

    /// Notes that a link to another candidate may have dropped messages.
    pub fn handle_link_opened(&mut self) {
        self.source.ingest_mut().restart_held_reports();
    }

    /// Forgets the feed of a candidate that reports no more.
    pub fn remove_feed(&mut self, candidate_index: usize) {
        self.source.ingest_mut().remove_feed(candidate_index);
    }

    /// `sealer_index` is the other candidate that seals, if one is heard.
    pub fn handle_tick(&mut self, now: Time, sealer_index: Option<usize>) {
        match &mut self.role {
            Role::Leader(_) if self.source.ingest().is_waiting() => {
                self.source.extend_timeline(now)
            }
            Role::Leader(_) => {}
            Role::Follower(follower) => follower.bridge_silence(now, self.source.ingest_mut()),
        }
        self.source.handle_tick(now, sealer_index, &mut self.outbox);
    }

    /// Sends what the own feed has gained: a reporter to the sealer, and the sealer to its reporters.
    pub fn send_feed_reports(&mut self, now: Time, candidate_indices: &[usize]) {
        match (&mut self.role, candidate_indices) {
            (Role::Leader(_), _) => {
                if let Some(report) = self.source.ingest_mut().poll_held_report(now) {
                    let message = RenditionMessage::HeldFeedReport(report);
                    (self.outbox).send_to_candidates(candidate_indices.to_vec(), message);
                }
            }
            (Role::Follower(follower), &[sealer_index]) => {
                let report = follower.create_feed_report(now, sealer_index, self.source.ingest());
                if report.is_first() || now - self.header_sent_at >= STARTUP_HEADER_INTERVAL {
                    self.header_sent_at = now;
                    let message =
                        RenditionMessage::StartupHeader(self.source.create_startup_header());
                    self.outbox.send_to_candidates(vec![sealer_index], message);
                }
                let message = RenditionMessage::FeedReport(report);
                self.outbox.send_to_candidates(vec![sealer_index], message);
            }
            (Role::Follower(_), _) => {}
        }
    }

    /// Prepares a takeover. The candidates at `copy_indices` are about to report copies of the stream.
    pub fn prepare_takeover(&mut self, now: Time, copy_indices: &[usize], process: &ProcessState) {
        let ingest = self.source.ingest_mut();
        if let Role::Follower(follower) = &self.role
            && let Some(seen_at) = follower.get_block_time()
            && now - seen_at > self.play_deadline / 2
        {
            ingest.record_unseen_period(follower.next_position(), seen_at..now);
        }
        ingest.adopt_held_packets();
        for candidate_index in copy_indices {
            ingest.expect_feed(now, *candidate_index);
        }
        (self.publisher).handle_activation(process.match_state, now + self.play_deadline);
    }

    /// Seals under `epoch` from the end of the newest block on.
    pub fn start_epoch(
        &mut self,
        now: Time,
        config: &SealerConfig,
        (epoch, key): (VerifiedEpoch, SecretKey),
        catalog: Catalog,
        backlog: Backlog,
    ) {
        let timeline = self.source.ingest().timeline();
        let max_backlog = self.play_deadline * 7 / 8;
        let position = self.lineage.map(|_| {
            let position =
                timeline.find_overlap(self.get_next_position(), now - self.play_deadline / 2);
            let Backlog::Repeated(duration) = backlog else {
                return position;
            };
            let since = now - duration.min(max_backlog);
            position.min(convert_to_position(timeline.packets().find_index(since)))
        });
        self.lineage = Some(epoch.certificate().lineage);
        // Viewers that are further behind must not wait for their old epoch to reach the new one.
        let is_distant = matches!(backlog, Backlog::Repeated(duration) if duration >= max_backlog);
        let first_position = position.map(|position| if is_distant { 0 } else { position });
        let mut active = ActiveEpoch::new(now, config, epoch, key, first_position);
        active.skip_to_position(position.unwrap_or(0));
        if let Role::Follower(follower) = &self.role {
            active.skip_to_position(follower.bridged_position());
        }
        if backlog == Backlog::Extended {
            active.extend_backlog_deadline();
        }
        let leader = Leader::start(active, catalog, &self.source, &mut self.outbox);
        self.role = Role::Leader(Box::new(leader));
    }

    pub fn stop_sealing(&mut self, now: Time) {
        self.role = Role::Follower(Box::new(Follower::new(now, self.get_next_position())));
        self.source.ingest_mut().become_follower(false);
    }

    pub fn seal_due_block(&mut self, now: Time, process: &ProcessState) {
        let Role::Leader(leader) = &mut self.role else {
            return;
        };
        let Some(block) = leader.poll_block(now, &mut self.source) else {
            return;
        };
        (self.publisher).advance_phase(now, process.match_state, now + self.play_deadline);
        let publication = self.publisher.get_publication();
        leader.send_block(
            block,
            publication,
            &mut self.source,
            process,
            &mut self.outbox,
        );
    }

    pub fn get_seal_time(&self) -> Option<Time> {
        match &self.role {
            Role::Leader(leader) => leader.get_seal_time(&self.source),
            Role::Follower(_) => None,
        }
    }

    pub fn poll_output(&mut self) -> Option<SealerOutput> {
        self.outbox.poll_output()
    }

    /// Returns how long ago the packet at `position` was due, or zero if the timeline has not reached it.
    pub fn find_age(&self, now: Time, position: u64) -> Duration {
        let packets = self.source.ingest().timeline().packets();
        (packets.get_packet(convert_to_index(position).max(packets.start_index())))
            .map_or(Duration::ZERO, |packet| now - packet.time)
    }

    pub fn get_next_position(&self) -> u64 {
        match &self.role {
            Role::Follower(follower) => follower.next_position(),
            Role::Leader(leader) => leader.epoch().next_position(),
        }
    }

    /// Discards a timeline whose positions are unrelated to those of the block log.
    fn follow_log_lineage(&mut self, now: Time) {
        let lineage = (self.log_epoch.as_ref()).map(|epoch| epoch.certificate().lineage);
        if lineage != self.lineage {
            self.lineage = lineage;
            self.role = Role::Follower(Box::new(Follower::new(now, 0)));
            self.source.ingest_mut().become_follower(true);
        }
    }

    fn update_header(&mut self) {
        if let Role::Leader(leader) = &mut self.role {
            leader.update_header(&self.source, &mut self.outbox);
        }
    }
}

//! What a standby knows of its leader, and when that calls for a takeover.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use proofcast_proto::{SessionId, Time, VerifiedEpoch, millis};

use super::LocalState;
use super::failure_detector::{FailureDetector, SILENCE_TIMEOUT};
use super::leader_progress::LeaderProgress;
use super::reachability::{ReachabilityMonitor, STRANDED_TIMEOUT};
use super::sealer_monitor::SealerMonitor;
use crate::server_message::{ActiveState, Update};
use proofcast_cluster::{FEED_TIMEOUT, FeedState, Predecessor, Replica, Sighting};

/// A member that still runs answers a probe within this time, also over a satellite.
const MAX_REPLY_DELAY: Duration = millis(2_000);

/// A successor that may be isolated repeats its announcement only this long, which is three copies.
/// A later one would take members from a working splitter when the partition heals.
const ISOLATED_ANNOUNCEMENT_DURATION: Duration = millis(400);

/// A process that follows the active splitter of `epoch`, its *leader*.
pub struct Standby {
    epoch: VerifiedEpoch,
    detector: FailureDetector,
    progress: LeaderProgress,
    replica: Replica,
    has_had_snapshot: bool,
    has_leader_viewers: bool,
    /// When the leader last confirmed that this process's messages reach it.
    heard_at: Time,
    /// Whether the leader shuts down and has named this process.
    is_successor: bool,
    is_leader_revoked: bool,
    /// Whether the leader's host has refused a connection since its last heartbeat.
    is_leader_stopped: bool,
    /// Whether the leader's certificate has expired, so that no viewer can connect to it.
    is_leader_expired: bool,
    /// Whether this process was active before, and has had no heartbeat of the leader since.
    has_stepped_down: bool,
    /// Whether a leader without its feed may send members here, where they would gain nothing.
    are_joins_futile: bool,
    /// The members from which the detector's sample was drawn.
    udp_member_count: usize,
    announcement_duration: Option<Duration>,
    /// When the own feed was last found dead.
    feed_missing_at: Option<Time>,
    /// Since when a takeover has been called for.
    takeover_needed_since: Option<Time>,
}

impl Standby {
    pub fn new(now: Time, epoch: VerifiedEpoch, has_stepped_down: bool) -> Self {
        Self {
            epoch,
            detector: FailureDetector::new(now),
            progress: LeaderProgress::default(),
            replica: Replica::default(),
            has_had_snapshot: false,
            has_leader_viewers: false,
            heard_at: now,
            is_successor: false,
            is_leader_revoked: false,
            is_leader_stopped: false,
            is_leader_expired: false,
            has_stepped_down,
            are_joins_futile: false,
            udp_member_count: 0,
            announcement_duration: None,
            feed_missing_at: None,
            takeover_needed_since: None,
        }
    }

    pub fn epoch(&self) -> &VerifiedEpoch {
        &self.epoch
    }

    pub fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    pub fn progress(&self) -> &LeaderProgress {
        &self.progress
    }

    pub fn replica(&self) -> Replica {
        self.replica
    }

    pub fn is_successor(&self) -> bool {
        self.is_successor
    }

    pub fn are_joins_futile(&self) -> bool {
        self.are_joins_futile
    }

    /// Returns for how long to announce a takeover to members that do not join, if that is limited.
    pub fn get_announcement_duration(&self) -> Option<Duration> {
        self.announcement_duration.filter(|_| !self.is_successor)
    }

    /// Returns what the own sealer needs to continue the leader's stream. `is_leader_heard` says
    /// whether any active splitter still sends heartbeats.
    pub fn describe_leader(&self, now: Time, is_leader_heard: bool) -> Predecessor {
        // A leader whose datagrams are lost goes on sealing, and takes those blocks for delivered.
        let delivered_at = self.detector.find_last_delivery_time();
        let undelivered_positions = (self.progress.list_blocks())
            .take_while(|block| delivered_at.is_some_and(|time| block.sealed_at >= time))
            .map(|block| block.manifest.header().position);
        let last_position = (self.progress.find_last_position())
            .filter(|_| !is_leader_heard && !self.detector.has_replies());
        Predecessor {
            manifests: (self.progress.list_blocks())
                .map(|block| (block.manifest.as_bytes().clone(), block.sealed_at))
                .collect(),
            resume_position: (self.progress.get_resume_position())
                .map(|position| undelivered_positions.fold(position, u64::min)),
            resume_at: self.detector.alive_at() - SILENCE_TIMEOUT,
            last_sighting: last_position.map(|(position, seen_at)| Sighting {
                position,
                seen_at,
                stopped_at: now - SILENCE_TIMEOUT,
            }),
            had_viewers: self.has_leader_viewers,
        }
    }

    pub fn handle_beacon(&mut self, now: Time) {
        self.detector.record_sending(now);
    }

    pub fn handle_join_attempt(&mut self, now: Time) {
        self.detector.handle_join_attempt(now);
    }

    /// See [`FailureDetector::poll_probes`]. The leader counts as alive at `alive_at`.
    pub fn poll_probes(
        &mut self,
        now: Time,
        alive_at: Time,
        udp_members: impl Iterator<Item = SessionId>,
        random: &mut StdRng,
    ) -> Vec<SessionId> {
        self.detector.record_alive(alive_at);
        self.detector.poll_probes(now, |sample_size| {
            self.udp_member_count = 0;
            (udp_members.inspect(|_| self.udp_member_count += 1))
                .choose_multiple(random, sample_size)
        })
    }

    /// Calls for a takeover, however alive the leader is.
    pub fn mark_leader_revoked(&mut self) {
        self.is_leader_revoked = true;
    }

    pub fn mark_leader_stopped(&mut self) {
        self.is_leader_stopped = true;
    }

    pub fn set_leader_expired(&mut self, is_expired: bool) {
        self.is_leader_expired = is_expired;
    }

    /// `media_idle` is the time since the leader last sealed media.
    pub fn handle_heartbeat(
        &mut self,
        now: Time,
        own_index: usize,
        state: &ActiveState,
        media_idle: Option<Duration>,
    ) {
        self.progress.apply_heartbeat(now, state, media_idle);
        (self.is_leader_stopped, self.has_stepped_down) = (false, false);
        self.is_successor = state.successor_index == Some(own_index);
        self.has_leader_viewers = state.heard_viewer_count > 0;
        if self.has_leader_viewers {
            self.detector.record_alive(now);
        }
        if state.heard_indices.contains(&own_index) {
            self.heard_at = now;
        }
    }

    pub fn handle_liveness_reply(
        &mut self,
        now: Time,
        session: SessionId,
        probe_sent_at: Time,
        manifest: Option<Bytes>,
    ) {
        let verify_manifest = || self.progress.record_manifest(now, &self.epoch, manifest?);
        (self.detector).handle_reply(now, session, probe_sent_at, verify_manifest);
    }

    /// Records a manifest, and returns any other update that is to be applied.
    pub fn handle_update(&mut self, now: Time, sequence: u64, update: Update) -> Option<Update> {
        (self.replica).advance_sequence(sequence, matches!(update, Update::SnapshotEnd));
        self.has_had_snapshot |= self.replica.is_current();
        match update {
            Update::Manifest(manifest) => {
                _ = self.progress.record_manifest(now, &self.epoch, manifest)
            }
            _ => return Some(update),
        }
        None
    }

    /// Returns since when a takeover has been called for, if it is.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        has_heartbeats: bool,
        local: LocalState,
        reachability: &ReachabilityMonitor,
    ) -> Option<Time> {
        // If the leader has viewers that this process was never told of, they come here when it fails.
        let is_presumed_failed =
            !has_heartbeats && (self.has_had_snapshot || !self.has_leader_viewers);
        // The store votes like a joining viewer, because the known members may all have gone.
        if !has_heartbeats
            && !self.detector.has_replies()
            && reachability.is_record_abandoned(now)
            && now - self.detector.alive_at() >= MAX_REPLY_DELAY
        {
            self.detector.handle_join_attempt(now);
        }
        let confirmation_count = (self.detector.handle_timeout(now, is_presumed_failed))
            .then(|| self.count_confirmations(reachability));
        // A leader that has lost the feed which this process still has serves nobody, although it runs.
        let has_leader_lost_feed =
            !has_heartbeats && reachability.has_stream_stopped() && local.sealer.feed().is_steady;
        // Viewers that have lost the leader have begun to search for a successor.
        let is_search_due = now - self.detector.alive_at() >= STRANDED_TIMEOUT;
        // However few they are, the viewers on this side of a partition need a splitter.
        let can_serve_minority = |count| {
            !has_heartbeats
                && is_search_due
                && local.sealer.feed().is_steady
                && ((count > 0 && self.detector.has_replies())
                    || reachability.has_stranded_viewer(now))
        };
        let has_feed = local
            .sealer
            .find_continuation_time(self.detector.alive_at())
            .is_some();
        let is_feed_dead = !(has_feed || local.sealer.feed().is_steady);
        let is_cut_off = !(has_heartbeats || self.is_leader_stopped);
        let are_joins_futile = is_cut_off
            && is_feed_dead
            && !reachability.has_stream()
            && reachability.is_record_live(now);
        self.are_joins_futile = are_joins_futile;
        // A third of the members exceeds the hostile share. Fewer must wait for the store to agree.
        // Without members a closed port suffices, because viewers of a cache may be waiting.
        let has_failed = confirmation_count.is_some_and(|count| {
            (count * 3 > local.member_count && !are_joins_futile)
                || has_leader_lost_feed
                || (self.is_leader_stopped && local.member_count == 0)
                || !reachability.is_record_live(now)
                || can_serve_minority(count)
        });
        let is_replica_current = has_heartbeats && self.replica.is_current();
        let is_leader_unusable = self.is_leader_revoked
            || local.sealer.status().is_leader_behind
            || (self.is_leader_expired
                && is_replica_current
                && local.sealer.feed().state != FeedState::Dead)
            || self.is_leader_starved(now, local.sealer)
            || (!are_joins_futile
                && reachability
                    .is_active_unreachable(is_replica_current.then_some(local.member_count)));
        let may_be_isolated = !has_heartbeats
            && !is_leader_unusable
            && confirmation_count.is_some_and(|count| count * 2 <= local.member_count);
        // A minority joins by itself, so no announcement need reach the majority at a heal.
        let is_minority = is_search_due
            && !has_leader_lost_feed
            && confirmation_count.is_some_and(|count| count * 3 <= local.member_count);
        self.announcement_duration = may_be_isolated.then_some(match is_minority {
            true => Duration::ZERO,
            false => ISOLATED_ANNOUNCEMENT_DURATION,
        });
        if !has_feed {
            self.feed_missing_at = Some(now);
        }
        // A process that has lost the leader, most members, the feed and the store is itself cut off.
        // One that has stepped down gets its former members' joins, which show no failure.
        let is_isolated = ((may_be_isolated && self.has_lost_stream(now))
            || (is_cut_off
                && self.has_stepped_down
                && !(local.sealer.feed().is_steady
                    && (self.detector.has_replies() || reachability.has_stranded_viewer(now)))))
            && !reachability.is_record_abandoned(now);
        if is_isolated || !(has_failed || is_leader_unusable) {
            self.takeover_needed_since = None;
            return None;
        }
        let since = *self.takeover_needed_since.get_or_insert(now);
        // A leader that sends heartbeats but hears nobody may just have viewers with an outage.
        Some(if has_heartbeats && !is_leader_unusable {
            since + SILENCE_TIMEOUT
        } else {
            since
        })
    }

    /// Returns whether the leader had media when it fell silent, and the own feed has recently had none.
    fn has_lost_stream(&self, now: Time) -> bool {
        self.progress.get_media_end_time() > Some(self.detector.alive_at() - FEED_TIMEOUT)
            && self.feed_missing_at > Some(now - FEED_TIMEOUT)
    }

    /// Estimates the members that have lost the leader, from their replies to probes and their joins.
    fn count_confirmations(&self, reachability: &ReachabilityMonitor) -> usize {
        let count_joins =
            |has_udp| reachability.count_joined_members(self.detector.alive_at(), has_udp);
        let reply_count = (self.detector).estimate_confirmation_count(self.udp_member_count);
        count_joins(false) + count_joins(true).max(reply_count)
    }

    /// Returns whether the leader seals no media while this process has some and cannot report it.
    fn is_leader_starved(&self, now: Time, sealer: &SealerMonitor) -> bool {
        let stopped_at = self.progress.get_media_end_time().unwrap_or(self.heard_at);
        (sealer.find_continuation_time(stopped_at)).is_some_and(|since| {
            let since = since.max(self.heard_at);
            // A heartbeat that a partition has delayed says nothing of the time since it was sent.
            now - since >= FEED_TIMEOUT
                && self.progress.get_observation_time() >= Some(since + FEED_TIMEOUT / 2)
        })
    }
}

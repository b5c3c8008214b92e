//! A standby's view of the active splitter: whether it has failed, and where it stopped.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;

use super::Splitter;
use super::failover::DISCOVERY_TIMEOUT;
use super::replication::ActiveState;
use super::tenure::{DELIVERY_TIME, ResumePoint};
use crate::clock::ClockOffset;
use crate::time::millis;
use crate::wire::Signal;
use crate::{BlockId, Manifest, Time, VerifiedEpoch, VerifiedManifest};

/// A standby starts asking viewers after three missed heartbeats.
const SUSPICION_TIMEOUT: Duration = millis(130);

/// A live splitter seals a block at least every 200 ms, and its manifest reaches some member of a
/// sample within another 150 ms.
pub(super) const SILENCE_TIMEOUT: Duration = millis(350);

/// After the first viewer confirms the silence, slower ones get this long to disprove it.
const VETO_WINDOW: Duration = millis(80);
const PROBE_INTERVAL: Duration = millis(40);
const PROBE_SAMPLE_SIZE: usize = 16;

/// Each standby leaves this long to every better-placed one.
const RANK_DELAY: Duration = millis(150);

/// A feed is dead when it has been silent this long while another feed ran.
const FEED_TIMEOUT: Duration = millis(500);

/// The active splitter as its standby sees it.
pub(super) struct Leader {
    pub epoch: VerifiedEpoch,
    /// The next member update to expect. `None` until a snapshot starts.
    pub next_sequence: Option<u64>,
    /// From its last heartbeat.
    state: Option<ActiveState>,
    /// When its feed last delivered, in local time.
    fed_at: Time,
    clock: ClockOffset,
    /// The latest time at which it is known to have served viewers.
    alive_at: Time,
    newest_block: BlockId,
    /// The newest manifest with media that a viewer has shown.
    media_manifest: Option<VerifiedManifest>,
    next_probe_at: Time,
    replied_at: Time,
    /// Since when a takeover has been called for.
    failed_since: Option<Time>,
    is_silence_confirmed: bool,
}

impl Leader {
    pub fn new(now: Time, epoch: VerifiedEpoch) -> Self {
        Self {
            epoch,
            next_sequence: None,
            state: None,
            fed_at: Time::MAX,
            clock: ClockOffset::default(),
            alive_at: now,
            newest_block: BlockId(0),
            media_manifest: None,
            next_probe_at: now,
            replied_at: Time::MIN,
            failed_since: None,
            is_silence_confirmed: false,
        }
    }

    /// A viewer can show that the splitter lives only with a fresh signed manifest. So one honest
    /// viewer prevents a needless takeover, and no number of liars prevents a needed one.
    pub fn handle_liveness_reply(
        &mut self,
        now: Time,
        probe_sent_at: Time,
        manifest: Option<Bytes>,
    ) {
        let newer = manifest
            .and_then(|bytes| Manifest::parse(bytes).ok())
            .filter(|manifest| manifest.header().block > self.newest_block);
        if let Some(manifest) = newer.and_then(|manifest| {
            VerifiedManifest::verify(
                &self.epoch,
                manifest.header().block,
                manifest.as_bytes().clone(),
            )
        }) {
            self.newest_block = manifest.header().block;
            self.clock.add_sample(manifest.header().sealed_at, now);
            let sealed_at = self.clock.convert_time(manifest.header().sealed_at);
            self.record_alive(sealed_at);
            if self.fed_at == Time::MAX || (manifest.length() > 0 && sealed_at > self.fed_at) {
                self.fed_at = sealed_at;
            }
            if manifest.length() > 0 {
                self.media_manifest = Some(manifest);
            }
        }
        self.replied_at = now;
        self.is_silence_confirmed |= probe_sent_at - self.alive_at >= SILENCE_TIMEOUT;
    }

    pub fn is_suspected(&self, now: Time) -> bool {
        now - self.alive_at >= SUSPICION_TIMEOUT
    }

    fn record_alive(&mut self, alive_at: Time) {
        if alive_at > self.alive_at {
            self.alive_at = alive_at;
            self.is_silence_confirmed = false;
        }
    }

    pub fn apply_heartbeat(&mut self, now: Time, state: &ActiveState, feed_idle: Duration) {
        self.clock.add_sample(state.sent_at, now);
        if state.heard_viewer_count > 0 {
            self.record_alive(now);
        }
        self.fed_at = now - feed_idle;
        self.state = Some(state.clone());
    }
}

impl Splitter {
    /// Returns the active process if its heartbeats arrive. Otherwise a viewer that comes here has
    /// failed to reach it, which confirms the silence where no member answers a probe.
    pub(super) fn find_active_server(&mut self, now: Time) -> Option<usize> {
        let index = self.find_active_index(now);
        if let Some(leader) = self.leader.as_mut().filter(|_| index.is_none()) {
            leader.is_silence_confirmed |=
                now - leader.alive_at.max(leader.replied_at) >= SILENCE_TIMEOUT;
        }
        index
    }

    pub(super) fn is_takeover_due(&mut self, now: Time) -> bool {
        let has_heartbeats = self.find_active_index(now).is_some();
        let has_witnesses = self.probe_viewers(now) != Some(0);
        let has_feed = self.get_feed_idle(now) < FEED_TIMEOUT / 2;
        let own_rank = (!has_feed, self.config.server_index);
        let better_count = self
            .list_ready_standbys(now)
            .filter(|(index, heartbeat)| {
                (heartbeat.feed_idle >= FEED_TIMEOUT / 2, *index) < own_rank
            })
            .count();
        // A process that has just started lacks the oldest bytes, and may not hear the others yet.
        let better_count = if now - self.started_at < DISCOVERY_TIMEOUT {
            better_count + self.servers.len().saturating_sub(2)
        } else {
            better_count
        };
        // A standby without the members can neither ask nor serve them, so it defers to one that can.
        let is_deferring = self.leader.as_ref().is_some_and(|leader| {
            self.members.count() == 0
                && leader.next_sequence.is_none()
                && self
                    .list_ready_standbys(now)
                    .any(|(_, heartbeat)| heartbeat.leader_epoch == Some(leader.epoch.number()))
        });
        let Some(leader) = self.leader.as_mut().filter(|_| !is_deferring) else {
            return false;
        };
        leader.record_alive(if has_heartbeats && self.members.count() == 0 {
            now
        } else {
            self.resumed_at
        });
        leader.is_silence_confirmed |=
            !has_witnesses && !has_heartbeats && now - leader.alive_at >= SILENCE_TIMEOUT;

        // After a stall of all feeds, this one has to run alone for the whole timeout.
        let fed_alone_since = self
            .feed
            .find_arrival(self.feed.find_position(leader.fed_at + FEED_TIMEOUT / 4));
        // Across a partition, the empty blocks that viewers show reveal a dead feed.
        let is_feed_known = has_heartbeats || leader.alive_at - leader.fed_at >= FEED_TIMEOUT / 2;
        let is_feed_dead = is_feed_known
            && has_feed
            && fed_alone_since.is_some_and(|since| now - since >= FEED_TIMEOUT);
        let is_resigning = leader
            .state
            .as_ref()
            .is_some_and(|state| state.is_resigning);
        if !(leader.is_silence_confirmed || is_feed_dead || is_resigning) {
            leader.failed_since = None;
            return false;
        }
        // A leader that sends heartbeats but hears nobody may just have viewers with an outage.
        let veto_window = if has_heartbeats && !is_feed_dead && !is_resigning {
            SILENCE_TIMEOUT
        } else {
            VETO_WINDOW
        };
        let due_at = *leader.failed_since.get_or_insert(now)
            + veto_window
            + RANK_DELAY * better_count as u32;
        // A standby whose feed lacks the leader's last bytes ranks below every other standby.
        let last_rank_delay = match self.list_ready_standbys(now).count() {
            0 => Duration::ZERO,
            count => RANK_DELAY * count as u32 + RANK_DELAY / 2,
        };
        let is_aligned = |leader| self.align_feed(leader).is_some();
        now >= due_at + last_rank_delay
            || (now >= due_at && self.leader.as_ref().is_some_and(is_aligned))
    }

    /// Asks a sample of viewers for their newest manifest if that is due, and returns how many.
    fn probe_viewers(&mut self, now: Time) -> Option<usize> {
        let leader = self
            .leader
            .as_mut()
            .filter(|leader| now >= leader.next_probe_at && leader.is_suspected(now))?;
        leader.next_probe_at = now + PROBE_INTERVAL;
        let reachable = self
            .members
            .iterate_mut()
            .filter(|member| member.record.address.is_some());
        let mut members = reachable.choose_multiple(&mut self.random, PROBE_SAMPLE_SIZE);
        for member in &mut members {
            member.probed_at = Some(now);
            self.output.send_signal(
                member.record.session,
                Signal::LivenessProbe {
                    epoch: leader.epoch.number(),
                    sent_at: now,
                },
            );
        }
        Some(members.len())
    }

    /// Finds the leader's last delivered byte in the own feed.
    pub(super) fn align_feed(&self, leader: &Leader) -> Option<ResumePoint> {
        let state = leader.state.as_ref();
        if let Some(point) = state.and_then(|state| self.align_feed_by_manifest(leader, state)) {
            return Some(point);
        }
        let offset = self.anchors.find_offset(&self.feed)?;
        let delivered_position = match state {
            Some(state) => state.delivered_position,
            // Only viewers told of this leader. They drop the bytes that they have played.
            None => {
                let position = self.feed.find_position(leader.alive_at - DELIVERY_TIME);
                (position.wrapping_add(offset) as i64).max(0) as u64
            }
        };
        // A process that started lately lacks the oldest bytes, and the subtraction wraps.
        let feed_position = (delivered_position.wrapping_sub(offset) as i64).max(0) as u64;
        Some(ResumePoint {
            timeline: self.anchors.timeline,
            feed_position,
            offset,
        })
    }

    /// Aligns with a leader that kept serving after its last heartbeat, as it does in a partition.
    fn align_feed_by_manifest(&self, leader: &Leader, state: &ActiveState) -> Option<ResumePoint> {
        let manifest = (leader.media_manifest.as_ref())
            .filter(|manifest| manifest.header().sealed_at - state.sent_at > SUSPICION_TIMEOUT)?;
        let position = self.feed.find_block(self.config.stream, manifest)?;
        let arrived_at = self.feed.find_arrival(position)?;
        Some(ResumePoint {
            timeline: state.timeline,
            // The timeline has no bytes before its position 0.
            feed_position: (self.feed.find_position(arrived_at - DELIVERY_TIME))
                .max(position.saturating_sub(manifest.header().position)),
            offset: manifest.header().position.wrapping_sub(position),
        })
    }

    pub(super) fn find_active_index(&self, now: Time) -> Option<usize> {
        self.list_heartbeats(now)
            .find(|(_, heartbeat)| heartbeat.active.is_some())
            .map(|(index, _)| index)
    }
}

//! Decides which process of a group is active.
//!
//! No decision here needs agreement. Two active processes never share an epoch, viewers follow the
//! higher one, and the lower one steps down as soon as it learns of the other.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::feed::Anchor;
use super::members::Location;
use super::replication::{ActiveState, Heartbeat};
use super::tenure::{DELIVERY_TIME, ResumePoint, Tenure};
use super::{Splitter, SplitterEvent};
use crate::clock::ClockOffset;
use crate::time::millis;
use crate::wire::Signal;
use crate::{
    BlockId, Epoch, EpochCertificate, Manifest, SecretKey, Slot, Time, VerifiedEpoch,
    VerifiedManifest,
};

/// A standby starts asking viewers after three missed heartbeats.
const SUSPICION_TIMEOUT: Duration = millis(130);

/// A live splitter seals a block at least every 200 ms, and its manifest reaches some member of a
/// sample within another 150 ms.
const SILENCE_TIMEOUT: Duration = millis(350);

/// After the first viewer confirms the silence, slower ones get this long to disprove it.
const VETO_WINDOW: Duration = millis(80);
const PROBE_INTERVAL: Duration = millis(40);
const PROBE_SAMPLE_SIZE: usize = 16;

/// Each standby leaves this long to every better-placed one.
const RANK_DELAY: Duration = millis(150);

/// A feed is dead when it has been silent this long while another feed ran.
const FEED_TIMEOUT: Duration = millis(500);

/// A starting process listens this long for an active one that it cannot rule out.
const DISCOVERY_TIMEOUT: Duration = millis(1_500);

/// A starting process waits this long for an older one to become active.
const ELECTION_TIMEOUT: Duration = millis(5_000);
const HANDOVER_TIMEOUT: Duration = millis(3_000);

const ANNOUNCEMENT_INTERVAL: Duration = millis(80);
const ANNOUNCEMENT_DURATION: Duration = millis(3_000);

/// The active splitter as its standby sees it.
pub(super) struct Leader {
    pub epoch: VerifiedEpoch,
    /// The next member update to expect. `None` until a snapshot starts.
    pub next_sequence: Option<u64>,
    /// From its last heartbeat.
    state: Option<ActiveState>,
    /// When its feed last delivered, in local time.
    fed_at: Time,
    /// Newest first.
    anchors: VecDeque<Anchor>,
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

/// The epoch that this process holds in advance, so that no takeover waits for the store.
#[derive(Default)]
pub(super) struct Reservation {
    epoch: Option<Epoch>,
    highest_seen: Epoch,
    is_requested: bool,
}

impl Leader {
    fn new(now: Time, epoch: VerifiedEpoch) -> Self {
        Self {
            epoch,
            next_sequence: None,
            state: None,
            fed_at: Time::MAX,
            anchors: VecDeque::new(),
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
        self.is_silence_confirmed |= probe_sent_at.min(now) - self.alive_at >= SILENCE_TIMEOUT;
    }

    fn record_alive(&mut self, alive_at: Time) {
        if alive_at > self.alive_at {
            self.alive_at = alive_at;
            self.is_silence_confirmed = false;
        }
    }

    fn apply_heartbeat(&mut self, now: Time, state: &ActiveState, feed_idle: Duration) {
        self.clock.add_sample(state.sent_at, now);
        if state.heard_viewer_count > 0 {
            self.record_alive(now);
        }
        self.fed_at = now - feed_idle;
        if let Some(anchor) = state
            .anchor
            .filter(|anchor| self.anchors.front() != Some(anchor))
        {
            self.anchors.truncate(31);
            self.anchors.push_front(anchor);
        }
        self.state = Some(state.clone());
    }
}

impl Splitter {
    /// Takes the answer to [`SplitterEvent::ReserveEpoch`].
    pub fn handle_epoch_reserved(&mut self, epoch: Epoch) {
        self.reservation = Reservation {
            epoch: Some(epoch),
            highest_seen: epoch.max(self.reservation.highest_seen),
            is_requested: false,
        };
    }

    /// Offers the teams to a standby. The splitter keeps serving until [`Self::is_shutdown_complete`].
    pub fn begin_shutdown(&mut self, now: Time) {
        self.shutdown_started_at.get_or_insert(now);
    }

    pub fn is_shutdown_complete(&self, now: Time) -> bool {
        let has_successor = self.list_ready_standbys(now).next().is_some();
        let is_handed_over =
            (self.tenure.is_none() || !has_successor) && self.bans.list_pending().next().is_none();
        self.shutdown_started_at
            .is_some_and(|started_at| is_handed_over || now - started_at >= HANDOVER_TIMEOUT)
    }

    pub(super) fn update_role(&mut self, now: Time) {
        self.request_epoch(now);
        let is_due = match &self.tenure {
            Some(tenure) => tenure.is_exhausted(),
            None if self.leader.is_some() => self.is_takeover_due(now),
            None => self.is_first_process(now),
        };
        if is_due && let Some(epoch) = self.get_usable_epoch() {
            self.become_active(now, epoch);
        }
        self.repeat_announcements(now);
    }

    pub(super) fn handle_heartbeat(&mut self, now: Time, heartbeat: &Heartbeat) -> Option<()> {
        let active_epoch = heartbeat
            .active
            .as_ref()
            .map(|state| state.certificate.epoch);
        self.reservation.highest_seen = self.reservation.highest_seen.max(
            heartbeat
                .reserved_epoch
                .max(active_epoch)
                .unwrap_or_default(),
        );
        let state = heartbeat.active.as_ref()?;
        if self.is_outranked_by(now, state) {
            self.become_standby(now, state.certificate.verify(self.config.stream).ok()?);
        }
        self.leader
            .as_mut()
            .filter(|leader| *leader.epoch.certificate() == state.certificate)?
            .apply_heartbeat(now, state, heartbeat.feed_idle);
        self.members.set_open_team_count(state.open_team_count);
        self.is_draining = state.is_draining;
        Some(())
    }

    /// Steps down on a viewer's evidence that this lineage has a later epoch.
    pub(super) fn handle_superseded(
        &mut self,
        now: Time,
        certificate: &EpochCertificate,
    ) -> Option<()> {
        let own = self.tenure.as_ref()?.epoch.certificate();
        let is_successor = certificate.lineage == own.lineage && certificate.epoch > own.epoch;
        self.become_standby(
            now,
            is_successor.then(|| certificate.verify(self.config.stream).ok())??,
        );
        Some(())
    }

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

    pub(super) fn list_ready_standbys(
        &self,
        now: Time,
    ) -> impl Iterator<Item = (usize, &Heartbeat)> {
        self.list_heartbeats(now).filter(|(_, heartbeat)| {
            heartbeat.is_synchronized && heartbeat.reserved_epoch.is_some()
        })
    }

    /// Returns the reserved epoch if this process may become active under it.
    pub(super) fn get_usable_epoch(&self) -> Option<Epoch> {
        let current = self
            .tenure
            .as_ref()
            .map(|tenure| &tenure.epoch)
            .or(self.leader.as_ref().map(|leader| &leader.epoch));
        let is_able = self.bans.is_loaded && self.shutdown_started_at.is_none();
        self.reservation
            .epoch
            .filter(|epoch| is_able && Some(*epoch) > current.map(VerifiedEpoch::number))
    }

    pub(super) fn get_feed_idle(&self, now: Time) -> Duration {
        now - self.feed.last_arrival().unwrap_or(self.started_at)
    }

    /// Returns the member count, or 0 if so many members cannot all have been silent by chance.
    pub(super) fn count_heard_viewers(&self, now: Time) -> usize {
        let timeout = if self.members.count() >= 32 {
            SILENCE_TIMEOUT
        } else {
            SILENCE_TIMEOUT * 3
        };
        self.tenure
            .as_ref()
            .filter(|tenure| now - tenure.heard_at < timeout)
            .map_or(0, |_| self.members.count())
    }

    /// Tells a member that has not shown the current epoch that this process is active.
    pub(super) fn announce_epoch(&mut self, now: Time, location: Location) -> Option<()> {
        let tenure = self.tenure.as_ref()?;
        let member = self.members.teams[location.team_index]
            .get_member(location.slot)
            .filter(|member| member.epoch < tenure.epoch.number())?;
        let viewer_address = member
            .record
            .address
            .unwrap_or(self.config.servers[self.config.server_index][0]);
        let start = tenure.create_start(
            now,
            self.config
                .select_address(self.config.server_index, viewer_address)?,
            self.members.count(),
        );
        self.output
            .send_signal(member.record.session, Signal::Takeover(Box::new(start)));
        Some(())
    }

    fn repeat_announcements(&mut self, now: Time) {
        let Some(tenure) = self
            .tenure
            .as_mut()
            .filter(|tenure| now >= tenure.next_announcement_at)
        else {
            return;
        };
        let age = now - tenure.started_at;
        // A round takes about 5 us per viewer, and the answers to it should be in before the next.
        let interval = ANNOUNCEMENT_INTERVAL
            + age / 4
            + Duration::from_micros(10) * self.members.count() as u32;
        tenure.next_announcement_at = if age < ANNOUNCEMENT_DURATION {
            now + interval
        } else {
            Time::MAX
        };
        for team_index in 0..self.members.teams.len() {
            for index in 0..self.members.teams[team_index].slot_count() {
                self.announce_epoch(
                    now,
                    Location {
                        team_index,
                        slot: Slot(index as u16),
                    },
                );
            }
        }
    }

    fn list_heartbeats(&self, now: Time) -> impl Iterator<Item = (usize, &Heartbeat)> {
        self.servers
            .iter()
            .enumerate()
            .filter_map(move |(index, server)| Some((index, server.get_heartbeat(now)?)))
    }

    fn find_active_index(&self, now: Time) -> Option<usize> {
        self.list_heartbeats(now)
            .find(|(_, heartbeat)| heartbeat.active.is_some())
            .map(|(index, _)| index)
    }

    /// An active process keeps its reservation above its standbys', so that it can take the teams
    /// back from any of them while the store is down.
    fn request_epoch(&mut self, now: Time) {
        let minimum = match (&self.tenure, &self.leader) {
            (Some(_), _) => self
                .list_ready_standbys(now)
                .filter_map(|(_, heartbeat)| heartbeat.reserved_epoch)
                .max(),
            (_, leader) => leader.as_ref().map(|leader| leader.epoch.number()),
        };
        if self.reservation.epoch <= minimum
            && !std::mem::replace(&mut self.reservation.is_requested, true)
        {
            self.output.events.push_back(SplitterEvent::ReserveEpoch {
                minimum: self.reservation.highest_seen,
            });
        }
    }

    fn is_first_process(&self, now: Time) -> bool {
        let uptime = now - self.started_at;
        self.config
            .list_other_servers()
            .map(|index| &self.servers[index])
            .all(|server| match server.get_heartbeat(now) {
                Some(heartbeat) => {
                    (heartbeat.leader_epoch.is_none() && heartbeat.uptime < uptime)
                        || uptime >= ELECTION_TIMEOUT
                }
                None => server.is_absent || now - self.resumed_at >= DISCOVERY_TIMEOUT,
            })
    }

    fn is_takeover_due(&mut self, now: Time) -> bool {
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
        let leader = self.leader.as_mut().filter(|leader| {
            now >= leader.next_probe_at && now - leader.alive_at >= SUSPICION_TIMEOUT
        })?;
        leader.next_probe_at = now + PROBE_INTERVAL;
        let reachable = self
            .members
            .iterate_mut()
            .filter(|member| member.record.address.is_some());
        let sessions = reachable
            .map(|member| member.record.session)
            .choose_multiple(&mut self.random, PROBE_SAMPLE_SIZE);
        sessions.iter().for_each(|session| {
            self.output
                .send_signal(*session, Signal::LivenessProbe { sent_at: now })
        });
        Some(sessions.len())
    }

    fn is_outranked_by(&self, now: Time, other: &ActiveState) -> bool {
        let (own, is_rival_better) = match (&self.tenure, &self.leader) {
            (Some(tenure), _) => {
                // Two processes that started apart: the one that hears more viewers stays.
                let own_rank = (self.count_heard_viewers(now), other.certificate.lineage);
                (
                    tenure.epoch.certificate(),
                    (other.heard_viewer_count, tenure.epoch.certificate().lineage) > own_rank,
                )
            }
            (None, Some(leader)) => (
                leader.epoch.certificate(),
                now - leader.alive_at >= SUSPICION_TIMEOUT,
            ),
            (None, None) => return true,
        };
        if own.lineage == other.certificate.lineage {
            other.certificate.epoch > own.epoch
        } else {
            is_rival_better
        }
    }

    fn become_active(&mut self, now: Time, epoch: Epoch) {
        self.reservation.epoch = None;
        let (predecessor, resume_point) = match (self.tenure.take(), self.leader.take()) {
            (Some(tenure), _) => (Some(tenure.epoch), Some(tenure.resume_point)),
            (None, Some(leader)) => (Some(leader.epoch.clone()), self.align_feed(&leader)),
            (None, None) => (None, None),
        };
        let live_edge = if predecessor.is_some() {
            self.feed.end_position()
        } else {
            0
        };
        let resume_point = resume_point.unwrap_or(ResumePoint {
            timeline: epoch,
            feed_position: live_edge,
            offset: 0,
        });
        let lineage = predecessor.map_or(epoch, |predecessor| predecessor.certificate().lineage);
        let key = SecretKey::from_bytes(&self.random.random());
        self.tenure = Some(Tenure::new(
            now,
            &self.config,
            key,
            epoch,
            lineage,
            resume_point,
        ));
        self.resumed_at = now;
        self.members
            .iterate_mut()
            .for_each(|member| member.heard_at = now);
        self.resize_teams(self.members.count());
        self.next_heartbeat_at = now;
        self.output.counters.takeover_count += u64::from(lineage != epoch);
        self.output.events.push_back(SplitterEvent::RoleChanged {
            is_active: true,
            epoch,
        });
    }

    /// Finds the leader's last delivered byte in the own feed.
    fn align_feed(&self, leader: &Leader) -> Option<ResumePoint> {
        let state = leader.state.as_ref()?;
        if let Some(point) = self.align_feed_by_manifest(leader, state) {
            return Some(point);
        }
        let offset = self.feed.find_offset(leader.anchors.iter())?;
        // A process that started lately lacks the oldest bytes, and the subtraction wraps.
        let feed_position = (state.delivered_position.wrapping_sub(offset) as i64).max(0) as u64;
        Some(ResumePoint {
            timeline: state.timeline,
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

    fn become_standby(&mut self, now: Time, epoch: VerifiedEpoch) {
        self.tenure = None;
        self.output.clear_datagrams();
        for connection in self
            .members
            .iterate_mut()
            .filter_map(|member| member.connection)
            .collect::<Vec<_>>()
        {
            self.close_connection(now, connection);
        }
        self.members
            .teams
            .iter_mut()
            .for_each(|team| team.dispatches.clear());
        self.reservation.highest_seen = self.reservation.highest_seen.max(epoch.number());
        self.output.events.push_back(SplitterEvent::RoleChanged {
            is_active: false,
            epoch: epoch.number(),
        });
        self.leader = Some(Leader::new(now, epoch));
    }
}

//! Handles the control stream of the active splitter: new generations, new epochs and revocations.

use super::paths::AddressProber;
use super::{SessionEvent, SplitterSession};
use crate::api::ViewerEvent;
use crate::messages::StreamUpdate;
use proofcast_proto::wire::{EpochStart, Notice, Takeover};
use proofcast_proto::{DatagramOutcome, Revocation, Segment, Time, millis};
use rand::Rng;
use rand::rngs::StdRng;
use std::net::SocketAddr;

/// The delay from the revocation of the current epoch to a reconnection. A takeover normally
/// redirects the viewer sooner. The longest leaves 0.8 s of the play deadline for the join and the backlog.
const REVOCATION_RECONNECT_DELAY_MS: std::ops::Range<u64> = 500..1_200;

/// A standby that knows a viewer with UDP takes it over within this time, and a join would race with that.
const TRIAL_DELAY: std::time::Duration = millis(400);

impl SplitterSession {
    pub(super) fn handle_segment(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        segment: Segment,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        let (trust, generations, paths) =
            (self.follower.epochs(), &self.generations, &mut self.paths);
        let accepts_takeover = |takeover: &Takeover| {
            let Some(paths) = paths else { return false };
            if generations.is_uncontested(takeover, trust)
                || paths.accepts_takeover(now)
                || self.team_move.has_asked(source.unwrap_or(takeover.address))
            {
                return generations.is_valid(&takeover.certificate, trust);
            }
            // It is retransmitted, and the offer may have been lost.
            paths.handle_offer(source.unwrap_or(takeover.address));
            false
        };
        let Some(notices) = self.channel.handle_segment(now, segment, accepts_takeover) else {
            return DatagramOutcome::Ignored;
        };
        for notice in notices {
            self.handle_notice(now, source, notice, random);
        }
        DatagramOutcome::Accepted
    }

    pub fn handle_notice(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        notice: Notice,
        random: &mut StdRng,
    ) {
        let Some(paths) = &mut self.paths else { return };
        match notice {
            Notice::Takeover(takeover) => self.handle_takeover(now, source, &takeover, random),
            Notice::EpochStart(start) => self.handle_epoch_start(now, &start),
            Notice::RenditionStart(start) => self.handle_rendition_start(now, &start),
            Notice::RenditionKept => self.switch.record_answer(now),
            Notice::MonitoredRendition(index) => self.monitor_rendition(index),
            Notice::NextEpoch(certificate) => self.follower.announce_epoch(&certificate),
            Notice::Route(route) => paths.set_route(route),
            Notice::Expel(peer_ids) => self.push_event(SessionEvent::Expelled(peer_ids)),
            Notice::Roster(update) => self.push_event(SessionEvent::Roster(update)),
            Notice::Mesh(notice) => self.push_event(SessionEvent::Mesh(notice)),
            Notice::BanConfirmed(peer_id) => {
                self.push_event(SessionEvent::BanConfirmed(peer_id));
                self.notify_driver(ViewerEvent::BanConfirmed { peer_id });
            }
            Notice::PendingBan { accused, proof } => {
                self.push_event(SessionEvent::BanPending { accused, proof })
            }
            Notice::Standbys(addresses) => {
                paths.replace_standbys(now, &addresses);
                self.prober = AddressProber::new(addresses.len());
            }
            Notice::OtherGroups(groups) => {
                self.connector.replace_other_groups(groups.concat());
                self.team_move.replace_groups(groups)
            }
            Notice::MoveToken(token) => self.team_move.set_token(token),
            Notice::Move => self.team_move.handle_order(now),
            Notice::Redirect(addresses) => self.connector.start_search(now, addresses, false),
            Notice::Trial(addresses) => {
                let delay = TRIAL_DELAY * u32::from(!paths.is_tunneled());
                self.connector.start_trial_search(now + delay, addresses)
            }
            Notice::MatchEnd { end, times } => self.handle_match_end(now, &end, times),
            Notice::Revocation(revocation) => _ = self.handle_revocation(now, revocation, random),
            Notice::StreamHistory(history) => {
                self.push_events(self.follower.verify_history(&history))
            }
            Notice::BlockKeys(keys) => {
                self.push_event(SessionEvent::Stream(StreamUpdate::BlockKeys(keys)))
            }
            Notice::Signalling(slot, payload) => {
                self.push_event(SessionEvent::Signalling(slot, payload))
            }
        }
    }

    /// Moves the session to the splitter of another generation. The epoch and playback are not affected.
    fn handle_takeover(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        takeover: &Takeover,
        random: &mut StdRng,
    ) {
        let is_valid = self
            .generations
            .is_valid(&takeover.certificate, self.follower.epochs());
        let (true, Some(paths)) = (is_valid, &mut self.paths) else {
            return;
        };
        let previous_address = paths.active_address();
        let address = match source {
            None => previous_address,
            Some(source)
                if paths.contains_address(source)
                    || self.team_move.is_other_group(source)
                    || self.connector.link_addresses().contains(&source) =>
            {
                source
            }
            Some(_) => takeover.address,
        };
        let has_moved = self.team_move.follow_splitter(now, address, paths);
        paths.select_active(now, address, takeover.certificate.generation);
        if has_moved {
            paths.replace_standbys(now, &[]);
        }
        self.generations.follow_generation(&takeover.certificate);
        let delay = millis(random.random_range(0..=takeover.resume_window_ms).into());
        self.channel
            .delay_roster_state(self.team_move.get_assembly_time(now) + delay);
        self.push_event(SessionEvent::SplitterChanged);
        if address != previous_address {
            self.connector.close_all();
        }
    }

    /// Follows the stream into a later epoch. The session and its splitter are not affected.
    pub(super) fn handle_epoch_start(&mut self, now: Time, start: &EpochStart) {
        if !self.check_rendition(start.certificate.rendition(), now) {
            return;
        }
        // A stream that a welcome has resumed can still hold the start of an epoch before the welcome's.
        if !self.is_ahead_of_session()
            && self.follower.is_current_lineage(&start.certificate)
            && (self.paths()).is_some_and(|paths| start.certificate.epoch < paths.epoch())
        {
            return;
        }
        let events = self.follower.follow_epoch(now, start);
        let current = self.follower.epochs().current();
        let Some(paths) = &mut self.paths else { return };
        if current.is_none_or(|epoch| *epoch.certificate() != start.certificate) {
            // A cache has led the viewer elsewhere, or the epoch is invalid. A welcome decides.
            return self.reconnect_control(now);
        }
        paths.set_epoch(start.certificate.epoch);
        self.push_events(events);
    }

    /// Blocks whose manifests were verified before the revocation still play.
    pub(super) fn handle_revocation(
        &mut self,
        now: Time,
        revocation: Revocation,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        if !self.insert_revocation(revocation) {
            return DatagramOutcome::Ignored;
        }
        let sealer_key =
            (self.epochs().current()).map(|epoch| epoch.certificate().splitter.subject);
        if [sealer_key, self.generations.get_splitter_key()].contains(&Some(revocation.subject)) {
            let delay = millis(random.random_range(REVOCATION_RECONNECT_DELAY_MS));
            self.channel.close_stream();
            self.connector.close_all();
            self.reconnect_control(now + delay);
        }
        DatagramOutcome::Accepted
    }

    /// Returns whether `revocation` is valid and new.
    pub fn insert_revocation(&mut self, revocation: Revocation) -> bool {
        let is_new = self.follower.insert_revocation(revocation);
        if is_new {
            self.notify_driver(ViewerEvent::KeyRevoked(revocation.subject));
        }
        is_new
    }
}

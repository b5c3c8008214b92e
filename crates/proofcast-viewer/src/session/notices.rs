//! Handles the control stream of the active splitter: new generations, new epochs and revocations.

use super::generation_follower::Succession;
use super::paths::AddressProber;
use super::{SessionEvent, SplitterSession};
use crate::api::ViewerEvent;
use crate::messages::{Recipient, StreamUpdate};
use proofcast_proto::wire::{EpochStart, Notice, Signal, Takeover};
use proofcast_proto::{DatagramOutcome, GenerationCertificate, Revocation, Segment, Time, millis};
use rand::Rng;
use rand::rngs::StdRng;
use std::net::SocketAddr;

/// The expected number of members that notify a superseded splitter. Attackers may send none.
const SUPERSEDED_NOTICES_PER_TEAM: usize = 8;

/// The delay from the revocation of the current epoch to a reconnection. A takeover normally
/// redirects the viewer sooner. The longest leaves 0.8 s of the play deadline for the join and the backlog.
const REVOCATION_RECONNECT_DELAY_MS: std::ops::Range<u64> = 500..1_200;

impl SplitterSession {
    pub(super) fn handle_segment(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        segment: Segment,
        peer_count: usize,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        let epochs = self.follower.epochs();
        let is_successor = |takeover: &Takeover| {
            (self.generations).classify_generation(
                &takeover.certificate,
                epochs.revocations(),
                epochs.unix_time_s(),
            ) == Succession::Later
        };
        let Some(notices) = self.channel.handle_segment(now, segment, is_successor) else {
            return DatagramOutcome::Ignored;
        };
        for notice in notices {
            self.handle_notice(now, source, notice, peer_count, random);
        }
        DatagramOutcome::Accepted
    }

    pub fn handle_notice(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        notice: Notice,
        peer_count: usize,
        random: &mut StdRng,
    ) {
        let Some(paths) = &mut self.paths else { return };
        match notice {
            Notice::Takeover(takeover) => self.handle_takeover(now, source, &takeover, random),
            Notice::EpochStart(start) => self.handle_epoch_start(now, &start, peer_count, random),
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
            Notice::OtherGroups(addresses) => self.connector.replace_other_groups(addresses),
            Notice::Redirect(addresses) => {
                match (addresses.iter()).any(|address| paths.contains_address(*address)) {
                    true => self.connector.start_trial_search(now, addresses),
                    false => self.connector.start_search(now, addresses, false),
                }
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

    pub(super) fn classify_generation(&self, offered: &GenerationCertificate) -> Succession {
        let epochs = self.epochs();
        (self.generations).classify_generation(offered, epochs.revocations(), epochs.unix_time_s())
    }

    /// Moves the session to the splitter of a later generation. The epoch and playback are not affected.
    fn handle_takeover(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        takeover: &Takeover,
        random: &mut StdRng,
    ) {
        let succession = self.classify_generation(&takeover.certificate);
        let (Succession::Later, Some(paths)) = (succession, &mut self.paths) else {
            return;
        };
        let previous_address = paths.active_address();
        let address = match source {
            None => previous_address,
            Some(source)
                if paths.contains_address(source)
                    || self.connector.link_addresses().contains(&source) =>
            {
                source
            }
            Some(_) => takeover.address,
        };
        paths.select_active(now, address, takeover.certificate.generation);
        self.generations.follow_generation(&takeover.certificate);
        let delay = millis(random.random_range(0..=takeover.resume_window_ms).into());
        self.channel.delay_roster_state(now + delay);
        self.push_event(SessionEvent::SplitterChanged);
        if address != previous_address {
            self.connector.close_all();
            self.predecessor_address = Some(previous_address);
        }
    }

    /// Follows the stream into a later epoch. The session and its splitter are not affected.
    fn handle_epoch_start(
        &mut self,
        now: Time,
        start: &EpochStart,
        peer_count: usize,
        random: &mut StdRng,
    ) {
        let predecessor_address = self.predecessor_address.take();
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
        let is_new = paths.epoch() != start.certificate.epoch;
        paths.set_epoch(start.certificate.epoch);
        // Behind a partition, the previous splitter keeps its tunneled members until it is told.
        if let Some(address) = predecessor_address
            && is_new
            && random.random_range(0..=peer_count) < SUPERSEDED_NOTICES_PER_TEAM
        {
            let notice = Signal::Superseded(Box::new(start.certificate.clone()));
            self.send_signal(Recipient::SplitterAt(address), notice);
        }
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

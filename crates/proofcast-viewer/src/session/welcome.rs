//! Judges a welcome, and begins or resumes the session that it offers.

use super::control_channel::ControlChannel;
use super::epoch_follower::AcceptedEpoch;
use super::paths::AddressProber;
use super::team_move::TeamMove;
use super::welcome_verifier::WelcomeVerifier;
use super::{SessionEvent, SplitterPaths, SplitterSession};
use crate::api::ViewerEvent;
use crate::messages::Recipient;
use proofcast_proto::wire::WelcomeError;
use proofcast_proto::wire::{Message, Signal, Welcome};
use proofcast_proto::{
    BlockId, ConnectionId, EpochCertificate, GenerationCertificate, PublicKey, SealTime, Signed,
    Time,
};

enum WelcomeVerdict {
    Follow(Box<AcceptedEpoch>),
    /// A gateway has altered it, its splitter's key is not in force, or an edge's stream is not live.
    Unauthentic(WelcomeError),
    /// A certificate, a signature of the sealer or a parameter is invalid.
    Invalid,
    /// Its splitter gets this notice of the current epoch, so that its sealer takes a later one.
    EarlierEpoch(Signal),
    /// It would supply a match after the played one. The next join names that, and so gets its signed end.
    LaterMatch,
}

impl SplitterSession {
    pub fn require_signed_welcomes(&mut self, seed: [u8; 32]) {
        self.welcome_verifier = Some(Box::new(WelcomeVerifier::new(seed)));
    }

    pub fn record_connection_key(&mut self, connection: ConnectionId, key: PublicKey) {
        (self.connection_keys).retain(|(other, _)| self.connector.is_joining(*other));
        self.connection_keys.push((connection, key));
    }

    pub(super) fn handle_welcome(
        &mut self,
        now: Time,
        connection: ConnectionId,
        welcome: &Welcome,
    ) {
        match self.judge_welcome(connection, welcome) {
            WelcomeVerdict::Follow(accepted) => {
                self.follow_welcome(now, connection, welcome, *accepted)
            }
            WelcomeVerdict::Unauthentic(error) => {
                self.decline_admission(now, connection, welcome);
                self.notify_driver(ViewerEvent::WelcomeRejected(error));
            }
            WelcomeVerdict::EarlierEpoch(notice) => {
                self.answer_welcome(now, connection, welcome, notice);
                self.connector.await_renewal(now, connection);
            }
            WelcomeVerdict::Invalid | WelcomeVerdict::LaterMatch => {
                self.decline_admission(now, connection, welcome)
            }
        }
    }

    fn judge_welcome(&mut self, connection: ConnectionId, welcome: &Welcome) -> WelcomeVerdict {
        if let Some(verifier) = &mut self.welcome_verifier
            && let Err(error) = verifier.verify_welcome(connection, welcome, self.follower.epochs())
        {
            return WelcomeVerdict::Unauthentic(error);
        }
        // An edge could otherwise pass for a core node, with a generation that it has recorded.
        let certifier = welcome.generation.splitter.subject;
        if (self.connection_keys.iter())
            .any(|(other, key)| *other == connection && *key != certifier)
        {
            return WelcomeVerdict::Invalid;
        }
        let Some(accepted) = self.follower.check_welcome(welcome) else {
            return (self.follower.create_notice_for_welcome(welcome))
                .map_or(WelcomeVerdict::Invalid, WelcomeVerdict::EarlierEpoch);
        };
        // A group that has missed the end would supply the next match.
        let follows_end = self.is_cache_check_finished
            && self.played_match.has_ended()
            && !accepted.continues_stream();
        match self
            .generations
            .is_valid(&welcome.generation, self.epochs())
        {
            false => WelcomeVerdict::Invalid,
            _ if !self.is_stream_live(
                &welcome.generation,
                &welcome.epoch.certificate,
                welcome.seal_time.as_ref(),
                welcome.start_block,
            ) =>
            {
                WelcomeVerdict::Unauthentic(WelcomeError::OutdatedStream)
            }
            _ if follows_end || self.played_match.precedes(welcome.match_number) => {
                WelcomeVerdict::LaterMatch
            }
            _ => WelcomeVerdict::Follow(Box::new(accepted)),
        }
    }

    /// A splitter's key could sign any stream, so only an edge has to show it.
    pub(super) fn is_stream_live(
        &self,
        generation: &GenerationCertificate,
        certificate: &EpochCertificate,
        seal_time: Option<&Signed<SealTime>>,
        start_block: BlockId,
    ) -> bool {
        let epochs = self.epochs();
        let verify_time = || {
            let epoch = epochs.revocations().verify_epoch(certificate);
            seal_time?.verify(&epoch.ok()?).copied()
        };
        !generation.splitter.role.is_edge()
            || verify_time().is_some_and(|time| time.is_recent(start_block, epochs.unix_time_s()))
    }

    fn follow_welcome(
        &mut self,
        now: Time,
        connection: ConnectionId,
        welcome: &Welcome,
        accepted: AcceptedEpoch,
    ) {
        // The viewer's network blocks UDP in another session too, until a pong shows otherwise.
        let was_tunneled = self.paths().is_some_and(SplitterPaths::is_tunneled);
        let has_lost_tunnel = self.paths().is_some_and(|paths| paths.has_lost_tunnel(now));
        if self.paths().map(SplitterPaths::session_id) != Some(welcome.session) {
            self.end_admission();
            self.channel = ControlChannel::new(&welcome.session_key);
            self.played_match.record_running_match(welcome.match_number);
            self.team_move = TeamMove::new(now);
        }
        let Some(address) = self.connector.complete_join(connection) else {
            return;
        };
        let paths = (self.paths).get_or_insert_with(|| SplitterPaths::new(now, welcome));
        if !self.uses_udp || was_tunneled {
            paths.start_tunnel(now);
        }
        if !self.uses_udp || (has_lost_tunnel && self.media_connections.has_delivered()) {
            self.media_connections.record_welcome(now);
        }
        self.team_move.region = welcome.region;
        self.team_move.follow_splitter(now, address, paths);
        paths.handle_welcome(now, address, welcome);
        let prober = (self.join_prober.take()).filter(|prober| prober.find_path(address).is_some());
        if prober.is_some() {
            paths.record_address_proof();
        }
        self.prober = AddressProber::new(welcome.standbys.len());
        self.generations.follow_generation(&welcome.generation);
        self.switch.record_answer(now);
        self.ticket_renewal.handle_admission();
        if !self.is_cache_check_finished && !accepted.continues_stream() {
            self.reject_cached_stream(now);
        }
        self.played_match.assign_number(Some(welcome.match_number));
        self.has_join_answer = true;
        self.finish_cache_check();
        self.push_event(SessionEvent::Admitted);
        self.notify_driver(ViewerEvent::Joined { splitter: address });
        let events = self.follower.follow_welcome(now, welcome, accepted);
        self.push_events(events);
        let datagrams = prober
            .into_iter()
            .flat_map(|prober| prober.into_early_datagrams());
        self.push_events(datagrams.map(|bytes| SessionEvent::EarlyDatagram(address, bytes)));
    }

    /// Leaves the session that `welcome` has created, which its splitter would count as a viewer.
    fn decline_admission(&mut self, now: Time, connection: ConnectionId, welcome: &Welcome) {
        if self.paths().map(SplitterPaths::session_id) != Some(welcome.session) {
            self.answer_welcome(now, connection, welcome, Signal::Leave);
        }
        self.connector.abandon_join(now, connection, &[]);
    }

    /// Sends `signal` on `connection`, in the session of a `welcome` that the viewer does not follow.
    fn answer_welcome(
        &mut self,
        now: Time,
        connection: ConnectionId,
        welcome: &Welcome,
        signal: Signal,
    ) {
        let (mut new_paths, mut datagram) = (SplitterPaths::new(now, welcome), Vec::new());
        let paths = (self.paths.as_mut()).filter(|paths| paths.session_id() == welcome.session);
        paths.unwrap_or(&mut new_paths).seal_message(
            Recipient::SplitterOn(connection),
            &Message::Signal(signal),
            &mut datagram,
        );
        let event = self.tunnel_datagram(Recipient::SplitterOn(connection), &datagram);
        self.push_events(event.map(SessionEvent::Driver));
    }
}

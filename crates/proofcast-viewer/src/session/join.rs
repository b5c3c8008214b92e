//! Sends joins, and handles the answers other than a welcome.

use super::{ResumeState, SplitterPaths, SplitterSession};
use crate::api::ViewerEvent;
use crate::messages::StreamUpdate;
use proofcast_proto::wire::{
    Join, JoinProbe, ProbeVerdict, Refusal, Resume, SplitterMessage, ViewerMessage, encode_message,
    is_ticket_bound,
};
use proofcast_proto::{ConnectionId, PROTOCOL_VERSION, Time};
use rand::Rng;
use rand::rngs::StdRng;
use std::net::SocketAddr;

/// What the refusal of a join means.
#[derive(Clone, Copy)]
enum RefusalEffect {
    /// The end of a match without the sealer's signature. The search continues.
    Unproven,
    /// The splitter cannot decide the join now. The search continues.
    Undecided,
    /// Another group objects to a ticket, which the viewer's session does not need. The search continues.
    Advisory,
    /// Blocks that have arrived, or that teammates still relay, are played first.
    EndsMatch,
    AwaitsMatch,
    /// The viewer stops if the refusal is permanent, and otherwise retries in the next round.
    Binding,
}

impl SplitterSession {
    pub fn replace_link_addresses(&mut self, now: Time, addresses: Vec<SocketAddr>) {
        self.connector.replace_link_addresses(now, addresses);
    }

    pub fn enable_ticket_renewal(&mut self) {
        self.ticket_renewal.enable_renewal();
    }

    pub fn set_ticket(&mut self, ticket: String) {
        self.ticket = Some(ticket);
        // The new ticket may be another account's.
        self.ticket_renewal.account_pass = None;
    }

    /// Precedes [`Self::handle_opened`].
    pub fn record_edge_key(&mut self, connection: ConnectionId) {
        self.ticket_renewal.edge_connections.insert(connection, ());
    }

    /// Sends a join on `connection`, unless the search no longer needs it.
    pub fn handle_opened(&mut self, now: Time, connection: ConnectionId, mut resume: ResumeState) {
        let is_edge = self
            .ticket_renewal
            .edge_connections
            .remove(&connection)
            .is_some();
        if self.media_connections.handle_opened(connection)
            || !self.connector.handle_opened(now, connection)
        {
            return;
        }
        let withholds_ticket = is_edge
            && (self.ticket.as_ref()).is_some_and(|ticket| !is_ticket_bound(ticket, self.peer_id));
        let mut join = Join {
            version: PROTOCOL_VERSION,
            monitor_credential: self.monitor_credential.clone(),
            ticket: self.ticket.clone().filter(|_| !withholds_ticket),
            withholds_ticket,
            account_pass: (self.ticket_renewal.account_pass.clone()).filter(|_| withholds_ticket),
            max_peer_count: self.max_peer_count,
            max_bitrate_kbps: resume.max_bitrate_kbps,
            played: resume.played.take().map(Box::new),
            resume: self.played_match.number().map(|match_number| {
                let session = (self.paths())
                    .map(|paths| paths.create_resume(resume, self.channel.stream_id()));
                Box::new(Resume {
                    match_number,
                    ..session.unwrap_or_default()
                })
            }),
            waiting_pass: self.ticket_renewal.waiting_pass(),
            failed_addresses: self.connector.list_failed_splitters(now),
            nonce: None,
            move_request: (self.connector.find_attempt_address(connection))
                .filter(|address| self.team_move.is_other_group(*address))
                .and_then(|_| self.team_move.create_request()),
            max_rendition: self.switch.max_name.map(Box::new),
            is_move_only: self.connector.is_move_only(connection),
            is_trial: self.connector.is_trial(connection),
            probed_path: (self.connector.find_attempt_address(connection))
                .and_then(|address| self.join_prober.as_ref()?.find_path(address))
                .map(Box::new),
        };
        if let Some(verifier) = &mut self.welcome_verifier {
            verifier.retain_joins(|connection| self.connector.is_joining(connection));
            verifier.assign_nonce(connection, &mut join);
        }
        self.notify_driver(ViewerEvent::SendControl {
            connection,
            message: encode_message(&ViewerMessage::Join(join)),
        });
    }

    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        self.media_connections.handle_closed(now, connection);
        if self.connector.is_current(connection) {
            self.reconnect_control(now);
        }
        self.connector.handle_closed(now, connection);
        if self.connector.has_every_address_failed() {
            self.finish_cache_check();
        }
    }

    pub fn handle_handshake_refusal(
        &mut self,
        now: Time,
        connection: ConnectionId,
        retry_after: std::time::Duration,
        random: &mut StdRng,
    ) {
        (self.media_connections).delay_reopening(now, connection, retry_after, random);
        let refused = self.connector.find_attempt_address(connection);
        self.handle_closed(now, connection);
        if let Some(address) = refused {
            (self.connector).handle_refusal(now, address, retry_after, random);
            self.notify_driver(ViewerEvent::Refused(Refusal::Overloaded));
        }
    }

    /// Opens the connections that are due, and closes the attempts that have timed out.
    pub fn advance_search(&mut self, now: Time, random: &mut StdRng) {
        for address in self.connector.handle_timeout(now, random) {
            self.send_probe(address, true, random);
        }
    }

    /// Returns whether `bytes` are the reply to a probe.
    pub fn handle_probe_reply(&mut self, now: Time, bytes: &[u8], random: &mut StdRng) -> bool {
        let Some(JoinProbe::Reply(reply)) = JoinProbe::parse(bytes) else {
            return false;
        };
        let Some(source) = (self.join_prober.as_mut())
            .and_then(|prober| prober.handle_reply(&reply))
            .filter(|source| (self.connector).handle_verdict(now, *source, &reply.verdict, random))
        else {
            return true;
        };
        if let ProbeVerdict::Retry { .. } = reply.verdict {
            self.notify_driver(ViewerEvent::Refused(Refusal::Overloaded));
            return true;
        }
        self.advance_search(now, random);
        // The handshake leaves the time for a second probe: for the proof after a redirect, and
        // because two splitters together reveal a symmetric NAT.
        let second_address = (self.connector.find_latest_attempt()).and_then(|attempt| {
            let link_addresses = self.connector.link_addresses().iter().copied();
            (std::iter::once(attempt).chain(link_addresses))
                .find(|other| *other != source && other.is_ipv6() == attempt.is_ipv6())
        });
        if let Some(address) = second_address {
            self.send_probe(address, false, random);
        }
        true
    }

    fn send_probe(&mut self, address: SocketAddr, needs_verdict: bool, random: &mut StdRng) {
        if let Some(prober) = &mut self.join_prober {
            let datagram = prober.create_probe(address, random.random(), needs_verdict);
            self.push_event(super::SessionEvent::Datagram(datagram, address));
        }
    }

    pub(super) fn handle_join_reply(
        &mut self,
        now: Time,
        connection: ConnectionId,
        message: SplitterMessage,
    ) {
        match message {
            SplitterMessage::Welcome(welcome) => self.handle_welcome(now, connection, &welcome),
            SplitterMessage::Redirect(addresses) => {
                self.connector.abandon_join(now, connection, &addresses);
                // A standby replaces an unreachable splitter once its members keep returning.
                if self.paths.as_ref().is_some_and(|paths| {
                    !paths.is_healthy(now) && addresses.contains(&paths.active_address())
                }) {
                    self.connector.mark_search_urgent();
                }
            }
            SplitterMessage::Refusal(refusal) => self.handle_join_refusal(now, connection, refusal),
            SplitterMessage::MatchEnd(certified) => {
                if let Some(epoch) = self.epochs().verify_certificate(&certified.certificate)
                    && let Some(end) = certified.end.verify(&epoch)
                {
                    self.played_match.record_signed_end(end.number);
                }
            }

            SplitterMessage::Revocation(revocation) if self.insert_revocation(revocation) => {
                self.check_cached_stream(now)
            }
            SplitterMessage::MatchStatus {
                last_ended_match,
                times,
            } => {
                // A viewer that plays a match names it in its join, and the answer says whether it has ended.
                if let (None, Some(number)) = (self.played_match.number(), last_ended_match) {
                    self.follower.record_ended_match(number);
                    self.check_cached_stream(now);
                }
                self.handle_match_times(now, times)
            }
            SplitterMessage::AccountPass(pass) => self.ticket_renewal.account_pass = Some(pass),
            SplitterMessage::WaitingPass(pass) => self.ticket_renewal.set_waiting_pass(pass),
            SplitterMessage::WelcomeSignature(signature) => {
                if let Some(verifier) = &mut self.welcome_verifier {
                    verifier.handle_signature(connection, signature);
                }
            }
            _ => {}
        }
    }

    fn classify_refusal(
        &self,
        now: Time,
        connection: ConnectionId,
        refusal: Refusal,
    ) -> RefusalEffect {
        let may_resume = |paths| self.connector.may_resume_elsewhere(now, connection, paths);
        match refusal {
            Refusal::InvalidTicket(_) if self.paths().is_some_and(may_resume) => {
                RefusalEffect::Advisory
            }
            Refusal::NotActive => RefusalEffect::Undecided,
            Refusal::MatchEnded if self.played_match.is_end_signed() => RefusalEffect::EndsMatch,
            Refusal::MatchEnded => RefusalEffect::Unproven,
            Refusal::NoMatch => RefusalEffect::AwaitsMatch,
            _ => RefusalEffect::Binding,
        }
    }

    fn handle_join_refusal(&mut self, now: Time, connection: ConnectionId, refusal: Refusal) {
        let effect = self.classify_refusal(now, connection, refusal);
        self.connector.abandon_join(now, connection, &[]);
        if !matches!(
            effect,
            RefusalEffect::Unproven | RefusalEffect::Undecided | RefusalEffect::Advisory
        ) {
            self.connector.end_round(refusal);
            self.has_join_answer = true;
            self.finish_cache_check();
        }
        match effect {
            RefusalEffect::Unproven => {}
            RefusalEffect::Advisory => self.notify_driver(ViewerEvent::Refused(refusal)),
            RefusalEffect::Undecided | RefusalEffect::Binding => self.handle_refusal(now, refusal),
            RefusalEffect::EndsMatch => self.end_match(None),
            RefusalEffect::AwaitsMatch => {
                if self.played_match.may_be_unstarted() {
                    self.end_admission();
                }
                self.await_corrected_match();
                self.update_stream(StreamUpdate::StreamState { has_started: false });
                self.handle_refusal(now, refusal);
            }
        }
    }

    /// Joins again, and ignores the answers to the joins that have named another match.
    pub(super) fn restart_join(&mut self, now: Time) {
        self.connector.close_all();
        self.reconnect_control(now);
    }

    /// Joins again, starting with the active splitter.
    pub(super) fn reconnect_control(&mut self, start_at: Time) {
        let addresses = self.paths.iter().flat_map(SplitterPaths::list_addresses);
        self.connector
            .start_search(start_at, addresses.collect(), false);
    }
}

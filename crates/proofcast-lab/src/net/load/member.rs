//! A session that costs its splitter as much as a real viewer's, and its own host almost nothing.
//!
//! It sends the production messages at the production viewer's rates. It has no teammates, and it
//! verifies no signature, because one host cannot do that for 200,000 viewers at a takeover.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use proofcast_proto::wire::{
    Acceptance, BlockSignal, Datagram, Link, MIN_PING_INTERVAL, MemberMessage, Message, Notice,
    Origin, PathReport, Ping, PlaybackReport, Pong, RECEIPT_INTERVAL, Refusal, Resume, Signal,
    Takeover, Welcome, decode_message, encode_message,
};
use proofcast_proto::{
    ContentSet, ControlKey, ControlStream, ControlStreamId, MatchNumber, Route, Segment, SessionId,
    StreamId, Time, TimerTable, Urgency, millis,
};

use super::measurements::Measurements;
use super::receipts::create_receipts;
use super::roster::LightRoster;

/// A cable uplink, which is fast enough for the splitter to use every member as a relay.
const CLAIMED_UPLINK_KBPS: u32 = 20_000;
/// These three equal the production viewer's.
const PING_RETRY_INTERVAL: Duration = millis(200);
const STANDBY_PING_INTERVAL: Duration = millis(8_000);
const PONG_TIMEOUT: Duration = millis(1_200);
/// The mean time between two requests of a member to its splitter, and the size of each. A team then
/// takes about a third of a stream, which exceeds what it does in `match_night`.
const REQUEST_INTERVAL: Duration = millis(20_000);
const REQUESTED_CHUNK_COUNT: usize = 4;

pub struct LoadMember {
    stream_id: StreamId,
    team_index: usize,
    measurements: Arc<Measurements>,
    match_number: MatchNumber,
    session: SessionId,
    route: Route,
    link: Link,
    control_key: ControlKey,
    stream: Option<ControlStream>,
    roster: LightRoster,
    /// The active splitter first.
    paths: Vec<Path>,
    /// What the next ping says.
    ping: Ping,
    /// When the oldest ping that the active splitter has not answered was sent.
    pong_awaited_since: Option<Time>,
    /// Whether an offer has arrived since the last pong of the active splitter.
    is_offered: bool,
    is_path_complete: bool,
    /// From all splitters.
    received_byte_count: u32,

    timers: TimerTable<Timer>,
    signals: VecDeque<(SocketAddr, Signal)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    Receipt,
    Request,
    RosterState,
}

struct Path {
    address: SocketAddr,
    cookie: [u8; 8],
    next_ping_at: Time,
}

impl LoadMember {
    /// [`Self::handle_welcome`] must follow.
    pub fn new(
        now: Time,
        stream_id: StreamId,
        welcome: &Welcome,
        team_index: usize,
        measurements: Arc<Measurements>,
    ) -> Self {
        let mut timers = TimerTable::default();
        timers.set_deadline(
            Timer::Request,
            now + REQUEST_INTERVAL.mul_f64(rand::random()),
        );
        Self {
            stream_id,
            team_index,
            measurements,
            match_number: welcome.match_number,
            session: welcome.session,
            route: welcome.route,
            link: Link::to_splitter(&welcome.session_key),
            control_key: ControlKey::to_splitter(&welcome.session_key),
            stream: None,
            roster: LightRoster::default(),
            paths: Vec::new(),
            ping: Ping {
                uplink_kbps: Some(CLAIMED_UPLINK_KBPS),
                round_trip_ms: 40,
                playback_report: Some(PlaybackReport::default()),
                ..Ping::default()
            },
            pong_awaited_since: None,
            is_offered: false,
            is_path_complete: false,
            received_byte_count: 0,

            timers,
            signals: VecDeque::new(),
        }
    }

    pub fn session(&self) -> SessionId {
        self.session
    }

    /// Returns whether the splitter has accepted the address proof, and still answers.
    pub fn has_path(&self, now: Time) -> bool {
        self.is_path_complete
            && (self.pong_awaited_since).is_none_or(|since| now - since < PONG_TIMEOUT)
    }

    pub fn create_resume(&self) -> Resume {
        Resume {
            match_number: self.match_number,
            session: self.session,
            route: self.route,
            control_stream: self.stream.as_ref().map(ControlStream::id),
            playback_reports: Vec::new(),
        }
    }

    pub fn handle_welcome(&mut self, now: Time, address: SocketAddr, welcome: &Welcome) {
        let addresses = std::iter::once(&address).chain(&welcome.standbys);
        self.paths = Vec::from_iter(addresses.map(|&address| Path {
            address,
            cookie: [0; 8],
            next_ping_at: now,
        }));
        if self.ping.id > 0 && self.ping.epoch != welcome.epoch.certificate.epoch {
            self.measurements
                .record_epoch_change(now, welcome.epoch.certificate.epoch);
        }
        self.ping.generation = welcome.generation.generation;
        (self.route, self.ping.epoch) = (welcome.route, welcome.epoch.certificate.epoch);
        (self.pong_awaited_since, self.is_path_complete) = (None, false);
    }

    pub fn open_stream(&mut self, now: Time, id: ControlStreamId, needs_roster_state: bool) {
        self.paths[0].next_ping_at = now;
        self.stream = Some(ControlStream::new(id, self.control_key));
        if needs_roster_state {
            self.timers.set_deadline(Timer::RosterState, now);
        }
    }

    /// Returns the refusal with which the datagram ends the session, if any.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        bytes: &[u8],
    ) -> Option<Refusal> {
        let datagram = Datagram::parse(self.stream_id, bytes).ok()?;
        self.received_byte_count = self.received_byte_count.wrapping_add(bytes.len() as u32);
        match self.link.open(self.stream_id, datagram).ok()? {
            Message::Signal(Signal::Removed { refusal, .. }) => {
                self.is_path_complete = false;
                return refusal;
            }
            Message::Signal(signal) => self.handle_signal(now, source, signal, bytes.len()),
            message => {
                self.measurements.record_media(bytes.len());
                if let Message::Turn { content, .. } = message {
                    self.measurements
                        .record_turn(now, self.team_index, &content);
                }
            }
        }
        None
    }

    pub fn leave(&mut self) {
        self.signals
            .push_back((self.paths[0].address, Signal::Leave));
    }

    pub fn poll_timeout(&self) -> Time {
        let deadlines = [
            self.timers.get_next_deadline(),
            self.stream.as_ref().and_then(ControlStream::poll_timeout),
        ];
        (self
            .paths
            .iter()
            .map(|path| path.next_ping_at)
            .chain(deadlines.into_iter().flatten()))
        .fold(Time::MAX, Time::min)
    }

    /// Runs the timers, replaces `datagram` with the next datagram and returns its destination.
    pub fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let (address, signal) = (self.signals.pop_front())
            .or_else(|| self.poll_ping(now))
            .or_else(|| Some((self.paths[0].address, self.poll_timers(now)?)))?;
        (self.link).seal(
            Origin::Viewer(self.route, self.session),
            &Message::Signal(signal),
            datagram,
        );
        Some(address)
    }

    fn poll_ping(&mut self, now: Time) -> Option<(SocketAddr, Signal)> {
        let index = (self.paths.iter()).position(|path| now >= path.next_ping_at)?;
        // It accepts with its first retry, and so up to 100 ms later than a viewer.
        if let Some(since) = self
            .pong_awaited_since
            .filter(|_| index == 0 && self.is_offered)
        {
            self.ping.acceptance = Some(Acceptance {
                is_splitter_silent: true,
                duration_ms: (now - since).as_millis() as u16,
                first_missing_block: self.measurements.get_newest_block().get_next(),
            });
            self.paths[1..]
                .iter_mut()
                .for_each(|path| path.next_ping_at = now);
        }
        let path = &mut self.paths[index];
        path.next_ping_at = now
            + if index == 0 {
                PING_RETRY_INTERVAL
            } else {
                STANDBY_PING_INTERVAL
            };
        if index == 0 {
            self.pong_awaited_since.get_or_insert(now);
        }
        // The low bit tells the pong of a ping with a cookie from that of one without.
        self.ping.id = (self.ping.id | 1).wrapping_add(1) | u16::from(path.cookie != [0; 8]);
        // The proof of the address is also the probe of the MTU.
        let is_padded = index == 0 && path.cookie != [0; 8] && !self.is_path_complete;
        let acknowledgement = self.stream.as_ref().map(ControlStream::get_acknowledgement);
        if index == 0 && self.is_path_complete {
            self.stream.iter_mut().for_each(ControlStream::record_ping);
        }
        Some((
            path.address,
            Signal::Ping(Ping {
                cookie: path.cookie,
                acknowledgement,
                is_padded,
                needs_padded_reply: is_padded,
                mesh_position: self
                    .roster
                    .advance_position(self.measurements.get_bulletins(self.team_index)),
                ..self.ping
            }),
        ))
    }

    fn poll_timers(&mut self, now: Time) -> Option<Signal> {
        let block = self.measurements.get_newest_block();
        if self.timers.is_expired(Timer::Receipt, now) {
            self.timers
                .set_deadline(Timer::Receipt, now + RECEIPT_INTERVAL);
            return Some(Signal::Receipts(create_receipts(self.team_index, block)));
        }
        if self
            .timers
            .poll_periodic(Timer::Request, now, REQUEST_INTERVAL)
        {
            return Some(Signal::Block(BlockSignal::create_request(
                block,
                ContentSet::from_range(0..REQUESTED_CHUNK_COUNT),
            )));
        }
        let needs_roster_state = self.timers.poll_expired(Timer::RosterState, now);
        let stream = self.stream.as_mut()?;
        if needs_roster_state {
            let state = self
                .roster
                .create_state(self.measurements.get_bulletins(self.team_index));
            let message = encode_message(&MemberMessage::RosterState(state));
            stream.push_message(
                now,
                &message,
                Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT),
            );
        }
        stream.poll_segment(now).map(Signal::Segment)
    }

    fn handle_signal(&mut self, now: Time, source: SocketAddr, signal: Signal, byte_count: usize) {
        match signal {
            Signal::Pong(pong) => self.handle_pong(now, source, &pong),
            Signal::Segment(segment) => {
                self.measurements.record_control(byte_count);
                self.handle_segment(now, source, segment)
            }
            Signal::PathProbe { sent_at } => {
                let report = PathReport {
                    probe_sent_at: sent_at,
                    received_at: now,
                    byte_count: self.received_byte_count,
                };
                (self.signals).push_back((self.paths[0].address, Signal::PathReport(report)));
            }
            Signal::PingRequest => self.paths[0].next_ping_at = now,
            Signal::Offer => {
                self.is_offered = true;
                self.paths[0].next_ping_at = now;
            }
            _ => {}
        }
    }

    fn handle_pong(&mut self, now: Time, source: SocketAddr, pong: &Pong) {
        let Some(index) = self.paths.iter().position(|path| path.address == source) else {
            return;
        };
        let path = &mut self.paths[index];
        if std::mem::replace(&mut path.cookie, pong.cookie) != pong.cookie {
            path.next_ping_at = now;
        }
        if index != 0
            || pong.ping_id & 1 == 0
            || pong.next_block.is_none()
            || pong.is_stream_unknown
        {
            return;
        }
        let interval = millis(pong.ping_interval_ms.into()).max(MIN_PING_INTERVAL);
        path.next_ping_at = now + interval;
        (self.pong_awaited_since, self.is_path_complete) = (None, true);
        (self.is_offered, self.ping.acceptance) = (false, None);
        self.ping.playback_report = pong
            .acknowledged_report
            .map(|sequence| PlaybackReport {
                sequence: sequence.wrapping_add(1),
                error_free_second_count: interval.as_secs() as u8,
                ..PlaybackReport::default()
            })
            .or(self.ping.playback_report);
        match (pong.is_sampled, self.timers.get_deadline(Timer::Receipt)) {
            (true, None) => self.timers.set_deadline(Timer::Receipt, now),
            (true, Some(_)) => {}
            (false, _) => self.timers.stop_timer(Timer::Receipt),
        }
    }

    fn handle_segment(&mut self, now: Time, source: SocketAddr, segment: Segment) {
        let id = segment.acknowledgement.stream_id;
        let mut new_stream = ControlStream::new(id, self.control_key);
        let stream =
            (self.stream.as_mut().filter(|stream| stream.id() == id)).unwrap_or(&mut new_stream);
        let messages = stream.handle_segment(now, segment);
        let notices = Vec::from_iter(
            messages
                .iter()
                .filter_map(|message| decode_message(message).ok()),
        );
        if self.stream.as_ref().is_none_or(|stream| stream.id() != id) {
            match notices.first() {
                Some(Notice::Takeover(takeover))
                    if takeover.certificate.generation != self.ping.generation =>
                {
                    self.follow_takeover(now, source, takeover)
                }
                _ => return,
            }
            self.stream = Some(new_stream);
        }
        for notice in notices {
            match notice {
                Notice::EpochStart(start) if start.certificate.epoch > self.ping.epoch => {
                    self.ping.epoch = start.certificate.epoch;
                    self.measurements.record_epoch_change(now, self.ping.epoch);
                }
                Notice::Route(route) => self.route = route,
                Notice::Roster(update) => self.roster.apply_update(update),
                Notice::Mesh(notice) => self
                    .roster
                    .apply_mesh_notice(notice, self.measurements.get_bulletins(self.team_index)),
                _ => {}
            }
        }
    }

    fn follow_takeover(&mut self, now: Time, source: SocketAddr, takeover: &Takeover) {
        let index = self.paths.iter().position(|path| path.address == source);
        self.paths.swap(0, index.unwrap_or(0));
        (self.paths[0].next_ping_at, self.pong_awaited_since) = (now, None);
        self.ping.generation = takeover.certificate.generation;
        (self.is_offered, self.ping.acceptance) = (false, None);
        let delay = millis(rand::random_range(0..=takeover.resume_window_ms).into());
        self.timers.set_deadline(Timer::RosterState, now + delay);
    }
}

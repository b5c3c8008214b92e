//! A viewer that costs its splitter as much as a real one, and its own host almost nothing.
//!
//! It wraps the production [`Viewer`], so joins, retries, address proofs, pings and takeovers are
//! the real ones. The wrapper hides the teammates and the media from it, and tells the splitter
//! what a healthy relay would.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{
    Datagram, Link, MeshRole, Message, Notice, Origin, Receipt, RosterEntry, Signal,
    SplitterMessage, ViewerMessage, decode_message, encode_message,
};
use proofcast_proto::{
    BlockId, ConnectionId, ContentSet, ControlStreamId, DatagramOutcome, Segment, SessionId, Slot,
    StreamId, Time,
};
use proofcast_viewer::lab::{Recipient, ViewerHooks, set_pull_repair};
use proofcast_viewer::{
    ControlEvent, FetchId, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol, ViewerStatus,
};

use super::measurements::Measurements;
use super::stream_proxy::StreamProxy;

/// The production viewer's shortest timer toward the splitter.
const TICK_INTERVAL: Duration = proofcast_proto::wire::RECEIPT_INTERVAL;

/// A cable uplink, which is fast enough for the splitter to use every member as a relay.
const CLAIMED_UPLINK_KBPS: u32 = 20_000;

/// The blocks that a real viewer reports on at 3 Mb/s.
const RECEIPT_COUNT: u64 = 9;

pub struct LoadViewer {
    viewer: Viewer,
    stream: StreamId,
    team_index: usize,
    measurements: Arc<Measurements>,
    /// A second receiving end of the splitter link, for what the wrapped viewer does not reveal.
    session: Option<(SessionId, Link)>,
    /// All that is kept of the roster: enough for the splitter to send only differences on a resume.
    roster_revisions: Vec<u32>,
    roster_version: u32,
    /// One for each control stream that a splitter has opened.
    stream_proxies: HashMap<ControlStreamId, StreamProxy>,
    /// Set until the splitter has accepted the viewer's address proof.
    join_started_at: Option<Time>,
    last_ping_id: u16,
    /// The last ping that was sent before a cookie arrived.
    last_unproven_ping_id: Option<u16>,
    is_sampled: bool,

    receipts: Vec<Receipt>,
    events: VecDeque<ViewerEvent>,
    next_tick_at: Time,
    /// Whether an input may have made something due before `next_tick_at`.
    needs_early_tick: bool,
}

impl LoadViewer {
    pub fn new(
        now: Time,
        mut config: ViewerConfig,
        team_index: usize,
        measurements: Arc<Measurements>,
    ) -> Self {
        measurements.record_join_attempt();
        set_pull_repair(&mut config, false);
        Self {
            stream: config.stream,
            viewer: Viewer::new(now, config, rand::random()),
            team_index,
            measurements,
            session: None,
            roster_revisions: Vec::new(),
            roster_version: 0,
            stream_proxies: HashMap::new(),
            join_started_at: Some(now),
            last_ping_id: 0,
            last_unproven_ping_id: None,
            is_sampled: false,

            receipts: Vec::new(),
            events: VecDeque::new(),
            next_tick_at: now + TICK_INTERVAL.mul_f64(rand::random()),
            needs_early_tick: true,
        }
    }

    /// Returns `bytes` as the wrapped viewer is to see them.
    fn rewrite_splitter_message(&mut self, bytes: &[u8]) -> Option<Bytes> {
        let mut message = decode_message(bytes).ok()?;
        match &mut message {
            SplitterMessage::Welcome(welcome) => {
                let link = Link::to_splitter(&welcome.session_key);
                if let Some((previous, _)) = self.session.replace((welcome.session, link)) {
                    self.measurements
                        .record_reconnection(previous == welcome.session);
                }
                self.needs_early_tick = true;
            }
            SplitterMessage::Roster(update) => {
                if update.is_snapshot {
                    self.roster_revisions.clear();
                }
                self.take_roster_entries(&mut update.entries);
                (self.roster_version, self.needs_early_tick) = (update.version, true);
            }
            _ => {}
        }
        Some(encode_message(&message))
    }

    fn handle_segment(
        &mut self,
        now: Time,
        source: SocketAddr,
        segment: Segment,
    ) -> DatagramOutcome {
        let (id, mut entries) = (segment.acknowledgement.stream_id, Vec::new());
        let proxy = self
            .stream_proxies
            .entry(id)
            .or_insert_with(|| StreamProxy::new(id));
        let segments = proxy.forward_segment(now, segment, |notice| match notice {
            Notice::Roster(delta) if delta.base_version == self.roster_version => {
                self.roster_version = delta.version;
                entries.append(&mut delta.entries);
            }
            Notice::Takeover(_) => self.needs_early_tick = true,
            _ => {}
        });
        self.take_roster_entries(&mut entries);
        for segment in segments {
            let message = Message::Signal(Signal::Segment(segment));
            self.viewer
                .handle_message(now, Some(source), Origin::Splitter, message);
        }
        self.collect_events(now);
        DatagramOutcome::Accepted
    }

    /// Returns the receipts or the acknowledgement that this type sends in place of the wrapped viewer.
    fn poll_own_signal(&mut self, now: Time) -> Option<Signal> {
        if !self.receipts.is_empty() {
            return Some(Signal::Receipts(std::mem::take(&mut self.receipts)));
        }
        self.stream_proxies
            .values_mut()
            .find_map(|proxy| proxy.poll_segment(now))
            .map(Signal::Segment)
    }

    fn take_roster_entries(&mut self, entries: &mut Vec<(Slot, Option<RosterEntry>)>) {
        for (slot, entry) in entries.drain(..) {
            let index = usize::from(slot.0);
            self.roster_revisions
                .resize(self.roster_revisions.len().max(index + 1), 0);
            self.roster_revisions[index] = entry.map_or(0, |entry| entry.revision);
        }
    }

    fn rewrite_signal(&mut self, signal: &mut Signal) {
        match signal {
            Signal::Ping(ping) => {
                self.last_ping_id = ping.id;
                ping.uplink_kbps = Some(CLAIMED_UPLINK_KBPS);
                ping.mesh_role = MeshRole::Full;
                if let Some(proxy) = ping
                    .acknowledgement
                    .and_then(|own| self.stream_proxies.get(&own.stream_id))
                {
                    ping.acknowledgement = Some(proxy.get_acknowledgement());
                }
                // A load viewer plays nothing, so its seconds say nothing about delivery.
                if let Some(report) = &mut ping.playback_report {
                    report.errored_second_count = 0;
                }
            }
            Signal::LivenessReply { manifest, .. } => {
                *manifest = self.measurements.get_newest_manifest()
            }
            _ => {}
        }
    }

    fn collect_events(&mut self, now: Time) {
        while let Some(mut event) = self.viewer.poll_event() {
            match &mut event {
                ViewerEvent::SendControl { message, .. } => {
                    if let Ok(ViewerMessage::Join(mut join)) = decode_message(message)
                        && let Some(resume) = &mut join.resume
                    {
                        resume.revisions.clone_from(&self.roster_revisions);
                        *message = encode_message(&ViewerMessage::Join(join));
                    }
                }
                ViewerEvent::EpochChanged { epoch } if self.join_started_at.is_none() => {
                    self.measurements.record_epoch_change(now, *epoch);
                }
                ViewerEvent::Refused(refusal) => self.measurements.record_refusal(*refusal),
                _ => {}
            }
            self.events.push_back(event);
        }
    }

    /// Confirms every burst of the latest blocks that any load viewer has seen.
    fn queue_receipts(&mut self) {
        let newest = self.measurements.get_newest_block();

        if self.is_sampled {
            let first = (newest.0 + 1).saturating_sub(RECEIPT_COUNT);
            self.receipts
                .extend((first..=newest.0).map(|block| Receipt {
                    block: BlockId(block),
                    chunk_mask: u64::MAX,
                    manifest_mask: u8::MAX,
                    held: ContentSet::EMPTY,
                    is_incomplete: false,
                }));
        }
    }
}

impl ViewerProtocol for LoadViewer {
    fn handle_datagram(&mut self, now: Time, source: SocketAddr, bytes: &[u8]) -> DatagramOutcome {
        let (Ok(datagram), Some((_, link))) =
            (Datagram::parse(self.stream, bytes), &mut self.session)
        else {
            return DatagramOutcome::Ignored;
        };
        match link.open(self.stream, datagram) {
            Ok(Message::Signal(Signal::Segment(segment))) => {
                self.handle_segment(now, source, segment)
            }
            Ok(Message::Signal(signal)) => {
                match signal {
                    Signal::Pong(pong) if pong.next_block.is_some() => {
                        self.is_sampled = pong.is_sampled;
                        let is_proven = pong.ping_id
                            > *self.last_unproven_ping_id.get_or_insert(self.last_ping_id);
                        if let Some(started_at) = self.join_started_at.take_if(|_| is_proven) {
                            self.measurements.record_join(now - started_at);
                        }
                    }
                    Signal::PingRequest => self.needs_early_tick = true,
                    _ => {}
                }
                self.needs_early_tick |= self.join_started_at.is_some();
                let outcome = self.viewer.handle_datagram(now, source, bytes);
                self.collect_events(now);
                outcome
            }
            Ok(message) => {
                self.measurements.record_media(bytes.len());
                if let Message::Turn { content, .. } = message {
                    self.measurements
                        .record_turn(now, self.team_index, &content);
                }
                DatagramOutcome::Accepted
            }
            Err(outcome) => outcome,
        }
    }

    fn handle_control(&mut self, now: Time, connection: ConnectionId, event: ControlEvent) {
        let rewritten = match event {
            ControlEvent::Message(bytes) => self.rewrite_splitter_message(bytes),
            _ => None,
        };
        let event = rewritten.as_deref().map_or(event, ControlEvent::Message);
        self.viewer.handle_control(now, connection, event);
        self.collect_events(now);
    }

    fn handle_fetch(&mut self, now: Time, request: FetchId, body: Option<Bytes>, unix_time_s: u64) {
        self.viewer.handle_fetch(now, request, body, unix_time_s);
    }

    fn handle_timeout(&mut self, now: Time) {
        if self.poll_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        self.needs_early_tick &= self
            .viewer
            .poll_timeout()
            .is_none_or(|timeout| now < timeout);
        self.viewer.handle_timeout(now);
        self.collect_events(now);
        if now >= self.next_tick_at {
            self.next_tick_at = now + TICK_INTERVAL;
            self.queue_receipts();
        }
    }

    fn leave(&mut self, now: Time) {
        self.viewer.leave(now);
        self.collect_events(now);
    }

    fn poll_timeout(&self) -> Option<Time> {
        let earliest = self.viewer.poll_timeout();
        if self.needs_early_tick {
            earliest
        } else {
            Some(earliest?.max(self.next_tick_at))
        }
    }

    fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        loop {
            let (recipient, mut message) = match self.poll_own_signal(now) {
                Some(signal) => (Recipient::Splitter, Message::Signal(signal)),
                None => self.viewer.poll_message(now)?,
            };
            if let Message::Signal(signal) = &mut message {
                self.rewrite_signal(signal);
            }
            if let Some(address) = self.viewer.seal_message(recipient, &message, datagram) {
                return Some(address);
            }
        }
    }

    fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.events.pop_front()
    }

    fn get_status(&self) -> ViewerStatus {
        self.viewer.get_status()
    }
}

impl Drop for LoadViewer {
    fn drop(&mut self) {
        self.measurements
            .record_departure(self.join_started_at.is_none());
    }
}

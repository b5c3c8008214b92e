//! Turns the messages that the egress scheduler releases into authenticated datagrams.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::wire::{Message, Refusal, Signal, SplitterMessage, encode_message};
use proofcast_proto::{ControlStream, MAX_RENDITION_COUNT, RenditionIndex, Time};

use super::egress::{EgressScheduler, Path, Transmit};
use super::member_table::MemberTable;
use super::path_sampler::PathSampler;
use super::session::Session;
use super::session_table::SessionTable;
use crate::audience_figures::{Deliveries, DeliveryKey};
use crate::event::SplitterEvent;
use crate::message::ShardOutput;
use crate::record::{Location, MemberState};

pub struct Transmitter {
    pub egress: EgressScheduler,
    pub paths: PathSampler,
    /// They precede the queues of `egress`: second fragments, beacons, and those for removed members.
    sealed_datagrams: VecDeque<(Vec<u8>, SocketAddr)>,
    /// By team index: the bytes of each rendition since the shard's last status.
    sent_byte_counts: Vec<[u64; MAX_RENDITION_COUNT]>,
}

impl Transmitter {
    pub fn new(uplink_kbps: u32) -> Self {
        Self {
            egress: EgressScheduler::new(uplink_kbps),
            paths: PathSampler::default(),
            sealed_datagrams: VecDeque::new(),
            sent_byte_counts: Vec::new(),
        }
    }

    pub fn add_sent_bytes(&self, mut deliveries: Deliveries) -> Deliveries {
        for (team_index, counts) in self.sent_byte_counts.iter().enumerate() {
            for (index, &count) in (0..).zip(counts).filter(|(_, count)| **count > 0) {
                let key = DeliveryKey {
                    team_index: Some(team_index),
                    rendition: RenditionIndex(index),
                    former_group: None,
                    path: Default::default(),
                };
                deliveries.entry(key).or_default().sent_byte_count += count;
            }
        }
        deliveries
    }

    pub fn clear_sent_bytes(&mut self) {
        self.sent_byte_counts.clear();
    }

    pub fn push_sealed_datagram(&mut self, datagram: Vec<u8>, address: SocketAddr) {
        self.sealed_datagrams.push_back((datagram, address));
    }

    /// Queues the segments that are due.
    pub fn push_segments(&mut self, now: Time, sessions: &mut SessionTable) {
        sessions.queue_segments(now, |id, segment, is_announcement| {
            self.egress.push_segment(id, segment, is_announcement)
        });
    }

    /// Tells a removed member once. If that is lost, its pings go unanswered, and its next join gets the refusal.
    pub fn push_removal(
        &mut self,
        now: Time,
        session: &mut Session,
        state: MemberState,
        refusal: Option<Refusal>,
    ) {
        let Some(stream_id) = session.stream().map(ControlStream::id) else {
            return;
        };
        let message = Message::Signal(Signal::Removed { stream_id, refusal });
        let mut datagram = Vec::new();
        if let Some((path @ Path::Udp(address), _)) =
            session.seal_message(&message, state, None, &mut datagram)
        {
            (self.egress).record_message(now, &message, path, datagram.len());
            self.push_sealed_datagram(datagram, address);
        }
    }

    /// Replaces `datagram` with the next datagram and returns its destination. Messages for
    /// connections go to `outputs`.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        members: &mut MemberTable,
        outputs: &mut VecDeque<ShardOutput>,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        if let Some((bytes, address)) = self.sealed_datagrams.pop_front() {
            bytes.clone_into(datagram);
            return Some(address);
        }
        loop {
            let transmit = self.egress.poll_transmit(now)?;
            if let Some(address) = self.send_message(now, transmit, members, outputs, datagram) {
                return Some(address);
            }
        }
    }

    /// Replaces `datagram` with the authenticated `message` and returns its destination, unless the
    /// message goes into a connection or its member has no path.
    fn send_message(
        &mut self,
        now: Time,
        (id, mut message, path): Transmit,
        members: &mut MemberTable,
        outputs: &mut VecDeque<ShardOutput>,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        if let Message::Signal(Signal::Pong(pong)) = &mut message {
            pong.hold_time_ms =
                u16::try_from((now - pong.received_at).as_millis()).unwrap_or(u16::MAX);
        }
        if let Message::Signal(
            Signal::PathProbe { sent_at } | Signal::RequestedPadding { sent_at, .. },
        ) = &mut message
        {
            *sent_at = now;
        }
        let session = members.sessions.get_session(id)?;
        let Location { team_index, slot } = session.location();
        let team = &mut members.teams[team_index];
        if matches!(&message, Message::Signal(Signal::Segment(segment)) if session.record_transmission(now, segment))
        {
            (members.sessions).push_deltas(now, id, || team.poll_roster_delta(now, slot));
        }
        let session = members.sessions.get_session(id)?;
        let state = team.members().get(slot)?.state();
        let (path, second_fragment) = session.seal_message(&message, state, path, datagram)?;
        let byte_count = datagram.len() + second_fragment.as_ref().map_or(0, Vec::len);
        self.egress.record_message(now, &message, path, byte_count);
        let team_count = self.sent_byte_counts.len().max(team_index + 1);
        self.sent_byte_counts.resize(team_count, Default::default());
        self.sent_byte_counts[team_index][team.rendition().as_usize()] += byte_count as u64;
        (self.paths).record_message(
            id,
            &message,
            path,
            byte_count,
            self.egress.wire_byte_count(),
        );
        match path {
            Path::Udp(address) => {
                self.sealed_datagrams
                    .extend(second_fragment.zip(Some(address)));
                Some(address)
            }
            Path::Tunnel(connection) => {
                let message =
                    encode_message(&SplitterMessage::Tunnel(Bytes::copy_from_slice(datagram)));
                outputs.push_back(ShardOutput::Event(SplitterEvent::SendControl {
                    connection,
                    message,
                }));
                None
            }
        }
    }
}

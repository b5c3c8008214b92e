//! Puts the checker's observer between a peer's state machine and the production driver.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::wire::{Datagram, Origin};
use proofcast_proto::{ConnectionId, ContentKind, DatagramOutcome, PeerId, RenditionIndex, Time};
use proofcast_splitter::SplitterEvent;
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ControlEvent, FetchId, ViewerEvent, ViewerProtocol, ViewerStatus};

use super::history_file::Entry;
use super::joins::PendingJoins;
use super::peer::PeerContext;
use super::prefetch::prefetch_range;
use super::shaping::{AccessLink, Annotation};
use crate::history::{Event, ViewerRecorder};
use crate::machine::PeerMachine;
use crate::plan::Node;

/// So many datagrams take longer to seal than a cache miss.
const PREFETCH_DISTANCE: usize = 1;

pub struct PeerProtocol<'a> {
    pub context: &'a PeerContext,
    pub node: Node,
    pub peer_id: PeerId,
    pub link: AccessLink,
    pub machine: PeerMachine,
    /// Set for an honest viewer.
    pub recorder: Option<ViewerRecorder<'a>>,
    /// Events that are recorded, and not yet passed to the driver.
    pub events: VecDeque<ViewerEvent>,
    /// Empty if the lab runs the splitters, which then record their own admissions.
    pub joins: PendingJoins,
}

impl PeerProtocol<'_> {
    pub fn flush_records(&mut self) {
        if let Some(recorder) = &mut self.recorder {
            let records = recorder.take_records(self.context.clock.now());
            self.context
                .history
                .write_entries(records.into_iter().map(Entry::Record));
        }
    }

    fn record_events(&mut self) {
        let mut now = None;
        while let Some(event) = self.machine.as_dyn_mut().poll_event() {
            let now = *now.get_or_insert_with(|| self.context.clock.now());
            if let Some(recorder) = &mut self.recorder {
                recorder.handle_event(now, &event);
            }
            if self.context.broadcast.is_some() {
                self.joins.handle_event(now, &event);
            }
            // A deferred fault may be waiting for these.
            if let ViewerEvent::ForgeryRejected { .. } | ViewerEvent::PeerRemoved { .. } = event
                && self.context.broadcast.is_none()
            {
                self.flush_records();
            }
            // The recorder is the player.
            if !matches!(
                event,
                ViewerEvent::Play { .. } | ViewerEvent::ChunkVerified { .. }
            ) {
                self.events.push_back(event);
            }
        }
    }

    /// A splitter that the lab does not run keeps no history, so its blocks are recorded on arrival.
    fn record_manifest(&self, source: SocketAddr, bytes: &[u8]) -> Option<()> {
        let plan = &self.context.plan;
        self.context
            .broadcast
            .as_ref()
            .filter(|broadcast| broadcast.all_splitters.contains(&source))?;
        let datagram = Datagram::parse(plan.stream, bytes)
            .ok()
            .filter(|datagram| datagram.origin == Origin::Splitter)?;
        let content = datagram
            .message
            .content()
            .filter(|content| content.kind() == ContentKind::Manifest)?;
        // No datagram names its rendition, but only those of the viewer's current one are accepted.
        let status = self.get_status();
        let index = (status.renditions.iter())
            .position(|rendition| Some(&rendition.name) == status.rendition.as_ref())?;
        let event = SplitterEvent::BlockSealed {
            rendition: RenditionIndex(index as u8),
            block: content.number().block(),
            manifest: content.payload().clone(),
        };
        self.write_event(Event::from_splitter_event(plan, 0, &event)?);
        Some(())
    }

    fn write_event(&self, event: Event) {
        self.context
            .history
            .write_event(self.context.clock.now(), self.node, event);
    }
}

impl ViewerProtocol for PeerProtocol<'_> {
    fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        datagram: &[u8],
    ) -> DatagramOutcome {
        if self.context.broadcast.is_none()
            && let Some(recorder) = &mut self.recorder
            && let Some((peer_id, number)) = self.link.lock_state().delivered_forgery.take()
        {
            recorder.handle_forgery(self.context.clock.now(), peer_id, number);
        }
        let outcome = self
            .machine
            .as_dyn_mut()
            .handle_datagram(now, source, datagram);
        if outcome == DatagramOutcome::Accepted {
            self.record_manifest(source, datagram);
        }
        if let PeerMachine::Hostile(attacker) = &mut self.machine
            && self.context.broadcast.is_none()
            && let Some(capture) = attacker.poll_capture()
        {
            self.context
                .history
                .write_entries([Entry::Capture(capture)]);
        }
        // The recorder must know whether the viewer lacks a chunk that the next datagram forges.
        self.record_events();
        outcome
    }

    fn handle_control(&mut self, now: Time, connection: ConnectionId, event: ControlEvent) {
        if let Some((sent_at, welcome)) = self
            .joins
            .handle_control(connection, &event, || self.context.clock.now())
        {
            let (history, peer_id) = (&self.context.history, self.peer_id);
            let welcome = Box::new(welcome);
            history.write_event(sent_at, self.node, Event::Welcomed { peer_id, welcome });
        }
        self.machine
            .as_dyn_mut()
            .handle_control(now, connection, event);
    }

    fn handle_fetch(&mut self, now: Time, request: FetchId, body: Option<Bytes>, unix_time_s: u64) {
        let PeerContext { plan, clock, .. } = self.context;
        let unix_time_s = match self.node {
            Node::Peer(index) => plan.read_peer_clock(clock.now(), index, unix_time_s),
            Node::Host(_) => unix_time_s,
        };
        self.machine
            .as_dyn_mut()
            .handle_fetch(now, request, body, unix_time_s);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.machine.as_dyn_mut().handle_timeout(now);
        let set = &mut self.link.lock_state().working_set;
        set.clear();
        set.add_value(self);
        self.machine.viewer().add_working_set(set);
        (self.recorder.iter()).for_each(|recorder| recorder.add_working_set(set));
    }

    fn leave(&mut self, now: Time) {
        self.machine.as_dyn_mut().leave(now);
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.machine.as_dyn().poll_timeout()
    }

    fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let destination = self.machine.as_dyn_mut().poll_transmit(now, datagram)?;
        (self
            .machine
            .viewer()
            .get_recipient_range(PREFETCH_DISTANCE)
            .into_iter())
        .for_each(prefetch_range);
        if let PeerMachine::Hostile(attacker) = &self.machine
            && self.context.broadcast.is_none()
        {
            self.link.lock_state().annotations.push_back(Annotation {
                spoofed_source: attacker.spoofed_source(),
                forgery: attacker
                    .forged_number()
                    .map(|number| (self.peer_id, number)),
            });
        }
        Some(destination)
    }

    fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.record_events();
        self.events.pop_front()
    }

    fn get_session_id(&self) -> Option<proofcast_proto::SessionId> {
        self.machine.as_dyn().get_session_id()
    }

    fn get_status(&self) -> ViewerStatus {
        self.machine.as_dyn().get_status()
    }

    fn is_reading_control(&self, now: Time) -> bool {
        self.machine.as_dyn().is_reading_control(now)
    }
}

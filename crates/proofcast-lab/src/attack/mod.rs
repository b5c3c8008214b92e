//! Hostile viewers for rehearsals. [`Attacker`] wraps the honest [`Viewer`] and alters its traffic
//! in flight, so the honest code has no attack branches.

mod accuse;
mod activity;
mod behavior;
mod capture;
mod coalition;
mod context;
mod flood;
mod forge;
mod misreport;
mod notice;
mod replay;
mod strategy;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{Message, Origin, Refusal, Signal, SplitterMessage, decode_message};
use proofcast_proto::{ChunkNumber, ConnectionId, DatagramOutcome, Time, VerifiedEpoch};
use proofcast_viewer::lab::{Recipient, ViewerHooks};
use proofcast_viewer::{
    ControlEvent, FetchId, Viewer, ViewerConfig, ViewerEvent, ViewerProtocol, ViewerStatus,
};
use rand::Rng;

pub use behavior::{Behavior, BehaviorKind, Channel, ChunkFilter, Mode, SenderAuth};
pub use coalition::{Coalition, PeerProfile, PeerRole, Selector};
use context::{Context, Transmit, TransmitMetadata};
use flood::Flooder;
pub use notice::{AttackerNotice, SharedCapture};
use replay::{Archive, Direction};
use strategy::Strategy;

use crate::authentication::GatedViewer;

/// Ten datagrams a second give a colluder every message type, and cost the runner little.
const SHARE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct AttackerConfig {
    /// Each must have passed [`Behavior::validate`].
    pub behaviors: Vec<Behavior>,
    pub coalition: Arc<Coalition>,
    /// The origin of `start_s` and `end_s`, on the attacker's clock.
    pub stream_started_at: Time,
    /// Whether the attacker keeps sending to its last roster after it is banned.
    pub continues_after_expulsion: bool,
}

/// A viewer that follows the protocol outside its behaviors. One seed gives one sequence of outputs.
pub struct Attacker {
    context: Context,
    strategies: Vec<Strategy>,
    flooder: Flooder,
    metadata: TransmitMetadata,
    epoch: Option<VerifiedEpoch>,
    shared_capture: Option<SharedCapture>,
    next_share_at: Time,
    continues_after_expulsion: bool,
    is_expelled: bool,
    is_stopped: bool,
}

impl Attacker {
    pub fn new(
        now: Time,
        viewer: ViewerConfig,
        mut config: AttackerConfig,
        seed: [u8; 32],
    ) -> Self {
        // A delayed message bypasses the behaviors after it.
        config
            .behaviors
            .sort_by_key(|behavior| behavior.kind == BehaviorKind::Delay);
        Self {
            context: Context::new(
                now,
                viewer,
                config.coalition,
                config.stream_started_at,
                seed,
            ),
            strategies: config.behaviors.into_iter().map(Strategy::new).collect(),
            flooder: Flooder::default(),
            metadata: TransmitMetadata::default(),
            epoch: None,
            shared_capture: None,
            next_share_at: now,
            continues_after_expulsion: config.continues_after_expulsion,
            is_expelled: false,
            is_stopped: false,
        }
    }

    pub fn viewer(&self) -> &Viewer {
        &self.context.viewer
    }

    /// Crashes and joins again with the same identity, keeping the captures and message counts.
    /// The runner must drop the open connections, because their numbers are used again.
    pub fn restart(&mut self, now: Time) {
        let context = &mut self.context;
        context.viewer = Viewer::new(now, context.config.clone(), context.random.random());
        context.queue.clear();
        context.events.clear();
        self.flooder = Flooder::default();
        self.is_stopped = false;
    }

    /// The emulated address from which the datagram of the last `poll_transmit` claims to come.
    /// Only the lab's link model applies it; no real packet is spoofed.
    pub fn spoofed_source(&self) -> Option<SocketAddr> {
        self.metadata.spoofed_source
    }

    /// The number of the forgery in the datagram of the last `poll_transmit`, if it holds one.
    pub fn forged_number(&self) -> Option<ChunkNumber> {
        self.metadata.forged_number
    }

    /// Returns a sample of the received datagrams, for a colluder in another team.
    pub fn poll_capture(&mut self) -> Option<SharedCapture> {
        self.shared_capture.take()
    }

    pub fn handle_capture(&mut self, now: Time, capture: SharedCapture) {
        let context = &self.context;
        let is_from_own_team = matches!(capture, SharedCapture::Datagram { captor, .. }
     if captor == context.config.identity.public_key()
         || context.viewer.list_teammates().any(|(_, entry)| entry.peer_id == captor));
        if !is_from_own_team {
            self.list_archives()
                .for_each(|archive| archive.record_capture(now, capture.clone()));
        }
    }

    fn list_archives(&mut self) -> impl Iterator<Item = &mut Archive> {
        self.strategies
            .iter_mut()
            .filter_map(|strategy| strategy.archive.as_mut())
    }

    fn is_active(&self, now: Time, kinds: &[BehaviorKind]) -> bool {
        let time_s = self.context.convert_time(now);
        self.strategies
            .iter()
            .any(|strategy| kinds.contains(&strategy.kind()) && strategy.activity.is_active(time_s))
    }

    fn archive_datagram(
        &mut self,
        direction: Direction,
        is_between_peers: bool,
        message: &Message,
        bytes: &[u8],
    ) {
        let now = self.context.now;
        for archive in self.list_archives() {
            archive.record_datagram(now, direction, is_between_peers, message, bytes);
        }
    }

    fn alter_message(&mut self, recipient: Recipient, mut message: Message) -> Option<Transmit> {
        use BehaviorKind::{Delay, Forge, Withhold};
        if let Message::Signal(Signal::Receipts(receipts)) = &mut message
            && self.is_active(self.context.now, &[Forge, Withhold, Delay])
        {
            for receipt in receipts {
                misreport::claim_success(&self.context, receipt);
            }
        }
        self.strategies.iter_mut().try_fold(
            Transmit::Message(recipient, message),
            |transmit, strategy| strategy.alter_transmit(&mut self.context, transmit),
        )
    }

    fn encode_transmit(
        &mut self,
        transmit: Transmit,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        self.metadata = TransmitMetadata::default();
        let viewer = &mut self.context.viewer;
        match transmit {
            Transmit::Message(recipient, message) => {
                let destination = viewer.seal_message(recipient, &message, datagram)?;
                let is_between_peers =
                    matches!(recipient, Recipient::Peer(_) | Recipient::PeerAt(..));
                self.archive_datagram(
                    Direction::SentTo(recipient),
                    is_between_peers,
                    &message,
                    datagram,
                );
                Some(destination)
            }
            Transmit::Forgery {
                recipient,
                message,
                impersonated_slot,
            } => {
                let destination = viewer.seal_message(recipient, &message, datagram)?;
                self.metadata.forged_number = message.content().map(|content| content.number());
                if let Some(slot) = impersonated_slot {
                    // The sender's slot follows the type byte.
                    datagram[1..3].copy_from_slice(&slot.0.to_be_bytes());
                    self.metadata.spoofed_source =
                        viewer.get_teammate(slot).map(|entry| entry.address);
                }
                Some(destination)
            }
            Transmit::Datagram {
                destination,
                bytes,
                spoofed_source,
            } => {
                bytes[..].clone_into(datagram);
                self.metadata.spoofed_source = spoofed_source;
                Some(destination)
            }
        }
    }

    /// Returns whether to hide `refusal`, which would stop the honest viewer.
    fn intercept_refusal(&mut self, refusal: Refusal) -> bool {
        if self.continues_after_expulsion && refusal == Refusal::Banned {
            if !std::mem::replace(&mut self.is_expelled, true) {
                self.context
                    .events
                    .push_back(ViewerEvent::Refused(Refusal::Banned));
            }
            return true;
        }
        // `repeated_join` replaces the attacker's own session.
        self.strategies.iter().any(|strategy| {
            strategy
                .activity
                .behavior
                .modes
                .contains(&Mode::RepeatedJoin)
        }) && refusal == Refusal::Replaced
    }

    /// Returns whether the driver should get the honest viewer's event.
    fn inspect_event(&mut self, event: &ViewerEvent) -> bool {
        let now = self.context.now;
        match *event {
            ViewerEvent::Connect { connection, .. } if self.is_expelled => {
                self.context
                    .viewer
                    .handle_control(now, connection, ControlEvent::Closed);
                return false;
            }
            ViewerEvent::Joined { splitter } => self.context.splitter_address = Some(splitter),
            ViewerEvent::Refused(refusal) => self.is_stopped |= refusal.is_permanent(),
            ViewerEvent::EpochChanged { epoch } => {
                let previous =
                    std::mem::replace(&mut self.epoch, self.context.viewer.epoch().cloned());
                if let Some(previous) = previous.filter(|previous| previous.number() != epoch) {
                    self.context.previous_epoch = Some((previous, self.context.captures.clone()));
                }
            }
            _ => {}
        }
        true
    }
}

impl GatedViewer for Attacker {
    fn open_datagram(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        datagram: &[u8],
    ) -> Result<(Origin, Message), DatagramOutcome> {
        self.context.now = now;
        let (origin, message) = ViewerHooks::open_datagram(&mut self.context.viewer, datagram)?;
        if let Some(source) = source {
            if now >= self.next_share_at {
                self.next_share_at = now + SHARE_INTERVAL;
                self.shared_capture = Some(SharedCapture::Datagram {
                    captor: self.context.config.identity.public_key(),
                    source,
                    bytes: datagram.to_vec().into(),
                });
            }
            self.archive_datagram(
                Direction::ReceivedFrom(source),
                matches!(origin, Origin::Peer(_)),
                &message,
                datagram,
            );
        }
        Ok((origin, message))
    }

    fn handle_message(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        let is_hidden = match message {
            Message::Signal(Signal::Removed {
                refusal: Some(refusal),
                ..
            }) => self.intercept_refusal(refusal),
            Message::Signal(Signal::Segment(_)) => !self.is_reading_control(now),
            _ => false,
        };
        if is_hidden && origin == Origin::Splitter {
            return DatagramOutcome::Ignored;
        }
        let context = &mut self.context;
        let outcome =
            ViewerHooks::handle_message(&mut context.viewer, now, source, origin, message.clone());
        if outcome == DatagramOutcome::Accepted {
            let sender = match origin {
                Origin::Peer(slot) => context.viewer.get_teammate(slot).map(|entry| entry.peer_id),
                _ => None,
            };
            context.captures.record_message(now, sender, &message);
        }
        outcome
    }
}

impl ViewerProtocol for Attacker {
    fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        datagram: &[u8],
    ) -> DatagramOutcome {
        match self.open_datagram(now, Some(source), datagram) {
            Ok((origin, message)) => self.handle_message(now, Some(source), origin, message),
            Err(outcome) => outcome,
        }
    }

    fn handle_control(&mut self, now: Time, connection: ConnectionId, event: ControlEvent) {
        self.context.now = now;
        if Flooder::owns_connection(connection) {
            self.flooder
                .handle_control(&mut self.context, connection, event);
        } else if !matches!(event, ControlEvent::Message(message) if matches!(decode_message(message), Ok(SplitterMessage::Refusal(refusal)) if self.intercept_refusal(refusal)))
        {
            self.context.viewer.handle_control(now, connection, event);
        }
    }

    fn handle_fetch(&mut self, now: Time, request: FetchId, body: Option<Bytes>, unix_time_s: u64) {
        self.context
            .viewer
            .handle_fetch(now, request, body, unix_time_s);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.context.now = now;
        self.context.viewer.handle_timeout(now);
    }

    fn leave(&mut self, now: Time) {
        self.is_stopped = true;
        self.context.queue.clear();
        self.context.viewer.leave(now);
    }

    fn poll_timeout(&self) -> Option<Time> {
        let send_at = self.context.queue.keys().next().map(|(at, _)| *at);
        let timeout = self.context.viewer.poll_timeout();
        timeout.into_iter().chain(send_at).min()
    }

    fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        self.context.now = now;
        if let Some(destination) = self.context.viewer.poll_fragment(datagram) {
            return Some(destination);
        }
        if !self.is_stopped {
            for strategy in &mut self.strategies {
                strategy.generate_messages(&mut self.context, &mut self.flooder, self.is_expelled);
            }
        }
        loop {
            let transmit = match self
                .context
                .queue
                .first_entry()
                .filter(|entry| entry.key().0 <= now)
            {
                Some(entry) => Some(entry.remove()),
                None => {
                    let (recipient, message) = self.context.viewer.poll_message(now)?;
                    self.alter_message(recipient, message)
                }
            };
            if let Some(destination) =
                transmit.and_then(|transmit| self.encode_transmit(transmit, datagram))
            {
                return Some(destination);
            }
        }
    }

    fn poll_event(&mut self) -> Option<ViewerEvent> {
        if let Some(event) = self.context.events.pop_front() {
            return Some(event);
        }
        loop {
            let event = self.context.viewer.poll_event()?;
            if self.inspect_event(&event) {
                return Some(event);
            }
        }
    }

    fn get_session_id(&self) -> Option<proofcast_proto::SessionId> {
        self.context.viewer.get_session_id()
    }

    fn get_status(&self) -> ViewerStatus {
        self.context.viewer.get_status()
    }

    /// The attacker reads until it is on a roster, or it could send nothing. Then it neither reads a
    /// connection nor acknowledges its control stream.
    fn is_reading_control(&self, now: Time) -> bool {
        let viewer = &self.context.viewer;
        viewer.own_slot().is_none()
            || viewer.is_searching()
            || !self.is_active(now, &[BehaviorKind::StopReading])
    }
}

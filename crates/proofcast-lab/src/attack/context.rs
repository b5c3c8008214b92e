//! What every behavior works with: the honest viewer, the captures and the send queues.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{EdgeQuotas, Message, Signal};
use proofcast_proto::{ChunkNumber, PeerId, Slot, Time, VerifiedEpoch};
use proofcast_viewer::lab::{Recipient, ViewerHooks};
use proofcast_viewer::{Viewer, ViewerConfig, ViewerEvent};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::capture::Captures;
use super::{Behavior, Coalition, Selector};

/// Bounds the memory of a long `delay`. Further messages are dropped.
const MAX_QUEUE_LENGTH: usize = 100_000;

pub(super) struct Context {
    /// The time of the latest call from the driver.
    pub now: Time,
    pub viewer: Viewer,
    pub config: ViewerConfig,
    pub random: StdRng,
    pub captures: Captures,
    /// The epoch before the current one, with the captures at its end.
    pub previous_epoch: Option<(VerifiedEpoch, Captures)>,
    /// The splitter that admitted the viewer last.
    pub splitter_address: Option<SocketAddr>,
    pub events: VecDeque<ViewerEvent>,
    /// Keyed by send time and insertion order.
    pub queue: BTreeMap<(Time, u64), Transmit>,
    queued_count: u64,
    coalition: Arc<Coalition>,
    stream_started_at: Time,
}

pub(super) enum Transmit {
    /// To be authenticated as the attacker's own.
    Message(Recipient, Message),
    Forgery {
        recipient: Recipient,
        message: Message,
        impersonated_slot: Option<Slot>,
    },
    /// To be sent as it is.
    Datagram {
        destination: SocketAddr,
        bytes: Bytes,
        spoofed_source: Option<SocketAddr>,
    },
}

/// What a runner needs to know about the datagram that was polled last.
#[derive(Clone, Copy, Default)]
pub(super) struct TransmitMetadata {
    pub spoofed_source: Option<SocketAddr>,
    pub forged_number: Option<ChunkNumber>,
}

impl Context {
    pub fn new(
        now: Time,
        config: ViewerConfig,
        coalition: Arc<Coalition>,
        stream_started_at: Time,
        seed: [u8; 32],
    ) -> Self {
        let mut random = StdRng::from_seed(seed);
        Self {
            now,
            viewer: Viewer::new(now, config.clone(), random.random()),
            config,
            random,
            captures: Captures::default(),
            previous_epoch: None,
            splitter_address: None,
            events: VecDeque::new(),
            queue: BTreeMap::new(),
            queued_count: 0,
            coalition,
            stream_started_at,
        }
    }

    /// Returns the stream of the rendition that the attacker receives.
    pub fn get_stream(&self) -> proofcast_proto::StreamId {
        (self.viewer.epoch()).map_or(self.config.stream, VerifiedEpoch::stream)
    }

    /// Returns the seconds from the start of the stream to `time`.
    pub fn convert_time(&self, time: Time) -> f64 {
        (time - self.stream_started_at).as_secs_f64()
    }

    pub fn is_selected(&self, selector: &Selector, peer_id: &PeerId) -> bool {
        self.coalition
            .is_selected(selector, peer_id, self.convert_time(self.now))
    }

    pub fn is_target(&self, behavior: &Behavior, peer_id: &PeerId) -> bool {
        // Public keys are uniform, so their first bytes give all attackers the same sample.
        let quantile = f64::from(u16::from_le_bytes([peer_id.0[0], peer_id.0[1]])) / 65_536.0;
        behavior.fraction.is_none_or(|fraction| quantile < fraction)
            && self.is_selected(&behavior.targets, peer_id)
    }

    /// Returns whether a false report may name `peer_id`. Every report goes to the splitter, so as
    /// the target it admits any honest peer.
    pub fn is_accusable(&self, behavior: &Behavior, peer_id: &PeerId) -> bool {
        match behavior.targets {
            Selector::Splitter => self.is_selected(&Selector::All, peer_id),
            _ => self.is_target(behavior, peer_id),
        }
    }

    pub fn is_target_recipient(&self, behavior: &Behavior, recipient: Recipient) -> bool {
        match recipient {
            Recipient::Peer(slot) | Recipient::PeerAt(slot, _) => self
                .viewer
                .get_teammate(slot)
                .is_some_and(|entry| self.is_target(behavior, &entry.peer_id)),
            Recipient::Splitter | Recipient::SplitterAt(_) | Recipient::SplitterOn(_) => {
                behavior.targets == Selector::Splitter
            }
        }
    }

    /// Returns a random teammate that satisfies `predicate`.
    pub fn select_teammate(
        &mut self,
        predicate: impl Fn(&Self, Slot, &PeerId) -> bool,
    ) -> Option<Slot> {
        let slot_count = self.viewer.slot_count();
        // Rejection sampling is uniform, and needs few lookups unless the selection is tiny.
        for _ in 0..slot_count * 4 {
            let slot = Slot(self.random.random_range(0..slot_count) as u16);
            if self
                .viewer
                .get_teammate(slot)
                .is_some_and(|entry| predicate(self, slot, &entry.peer_id))
            {
                return Some(slot);
            }
        }
        None
    }

    pub fn select_recipient(&mut self, behavior: &Behavior) -> Option<Recipient> {
        if behavior.targets == Selector::Splitter {
            return Some(Recipient::Splitter);
        }
        self.select_teammate(|context, _, peer_id| context.is_target(behavior, peer_id))
            .map(Recipient::Peer)
    }

    /// Returns the neighbors among the targets of `behavior`.
    pub fn list_target_neighbors(&self, behavior: &Behavior) -> Vec<(Slot, EdgeQuotas)> {
        Vec::from_iter(self.viewer.neighbor_slots().iter().filter_map(|&slot| {
            let entry = (self.viewer.get_teammate(slot))
                .filter(|entry| self.is_target(behavior, &entry.peer_id))?;
            Some((slot, entry.quotas?))
        }))
    }

    pub fn generate_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.random.fill(&mut bytes[..]);
        bytes
    }

    pub fn queue_transmit(&mut self, delay: Duration, transmit: Transmit) {
        if self.queue.len() < MAX_QUEUE_LENGTH {
            self.queued_count += 1;
            self.queue
                .insert((self.now + delay, self.queued_count), transmit);
        }
    }

    pub fn send_message(&mut self, recipient: Recipient, message: Message) {
        self.queue_transmit(Duration::ZERO, Transmit::Message(recipient, message));
    }

    pub fn send_signal(&mut self, recipient: Recipient, signal: Signal) {
        self.send_message(recipient, Message::Signal(signal));
    }

    pub fn send_datagram(
        &mut self,
        recipient: Recipient,
        bytes: Bytes,
        spoofed_source: Option<SocketAddr>,
    ) -> Option<()> {
        let destination = match recipient {
            Recipient::Peer(slot) => self.viewer.get_teammate(slot)?.address,
            Recipient::Splitter | Recipient::SplitterOn(_) => self.splitter_address?,
            Recipient::PeerAt(_, address) | Recipient::SplitterAt(address) => address,
        };
        self.queue_transmit(
            Duration::ZERO,
            Transmit::Datagram {
                destination,
                bytes,
                spoofed_source,
            },
        );
        Some(())
    }

    pub fn send_report(&mut self, proof: Bytes) -> Option<()> {
        self.viewer.send_report(self.now, proof).then_some(())
    }
}

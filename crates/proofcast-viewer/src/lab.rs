//! Hooks with which attack rehearsals and tests alter an honest viewer's traffic in flight.

mod working_set;

use crate::messages::Submission;
use bytes::Bytes;
use proofcast_proto::wire::Notice;
use std::net::SocketAddr;
use std::ops::Range;

use proofcast_proto::wire::{Message, Origin, RosterEntry};
use proofcast_proto::{ConnectionId, DatagramOutcome, Epoch, Slot, Time, VerifiedEpoch};

use crate::api::ViewerConfig;
pub use crate::messages::Recipient;
use crate::viewer::Viewer;
pub use working_set::{WorkingSet, get_address_range};

/// The steps of `poll_transmit` and `handle_datagram`, and the state that an attack needs.
pub trait ViewerHooks {
    /// Returns the next message that pacing allows. `poll_transmit` is this and [`Self::seal_message`].
    fn poll_message(&mut self, now: Time) -> Option<(Recipient, Message)>;

    /// Replaces `datagram` with the authenticated `message` and returns its destination.
    /// Returns `None` if the recipient is gone or the message went into the control connection.
    fn seal_message(
        &mut self,
        recipient: Recipient,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr>;

    /// Replaces `datagram` with the second half of the last sealed message, if that was split.
    fn poll_fragment(&mut self, datagram: &mut Vec<u8>) -> Option<SocketAddr>;

    /// Parses and authenticates a datagram. `handle_datagram` is this and [`Self::handle_message`].
    fn open_datagram(&mut self, bytes: &[u8]) -> Result<(Origin, Message), DatagramOutcome>;

    /// Handles a result of [`Self::open_datagram`]. `source` is `None` for the control connection.
    fn handle_message(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome;

    /// The same for a datagram that has arrived on `connection`, whose request it may answer.
    fn handle_tunneled_message(
        &mut self,
        now: Time,
        connection: ConnectionId,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome;

    /// Handles `notice` as if it had arrived on the control stream.
    fn handle_notice(&mut self, now: Time, notice: Notice);

    /// Sends `proof` on the control stream, unless that is full. Returns whether it did.
    fn send_report(&mut self, now: Time, proof: Bytes) -> bool;

    /// The current epoch.
    fn epoch(&self) -> Option<&VerifiedEpoch>;

    /// Returns the epoch `number` if the viewer would relay its turns, also before it has started.
    fn find_epoch(&self, number: Epoch) -> Option<&VerifiedEpoch>;

    /// The connection on which the viewer was last welcomed, while it is open.
    fn control_connection(&self) -> Option<ConnectionId>;

    /// The viewer's slot in its team.
    fn own_slot(&self) -> Option<Slot>;

    /// Every teammate's slot is below this count.
    fn slot_count(&self) -> usize;

    /// The slots of the teammates that the viewer may request media from.
    fn neighbor_slots(&self) -> &[Slot];

    /// Returns the roster entry in `slot`.
    fn get_teammate(&self, slot: Slot) -> Option<&RosterEntry>;

    /// Adds what the next wakeup will probably read.
    fn add_working_set(&self, set: &mut WorkingSet);

    /// Returns the memory that the burst's datagram after the next `distance` will read.
    fn get_recipient_range(&self, distance: usize) -> Option<Range<usize>>;

    /// Returns the teammates in slot order.
    fn list_teammates(&self) -> impl Iterator<Item = (Slot, &RosterEntry)> {
        (0..self.slot_count())
            .map(|index| Slot(index as u16))
            .filter_map(|slot| Some((slot, self.get_teammate(slot)?)))
    }
}

impl ViewerHooks for Viewer {
    fn poll_message(&mut self, now: Time) -> Option<(Recipient, Message)> {
        self.dequeue_message(now)
    }

    fn seal_message(
        &mut self,
        recipient: Recipient,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        self.encode_datagram(recipient, message, datagram)
    }

    fn poll_fragment(&mut self, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        self.dequeue_fragment(datagram)
    }

    fn open_datagram(&mut self, bytes: &[u8]) -> Result<(Origin, Message), DatagramOutcome> {
        self.decode_datagram(bytes)
    }

    fn handle_message(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        self.dispatch_message(now, source, None, origin, message)
    }

    fn handle_tunneled_message(
        &mut self,
        now: Time,
        connection: ConnectionId,
        origin: Origin,
        message: Message,
    ) -> DatagramOutcome {
        self.dispatch_message(now, None, Some(connection), origin, message)
    }

    fn handle_notice(&mut self, now: Time, notice: Notice) {
        self.update_session(now, |session, random| {
            session.handle_notice(now, None, notice, random)
        });
    }

    fn send_report(&mut self, now: Time, proof: Bytes) -> bool {
        let has_capacity = self.session().can_submit_report();
        if has_capacity {
            self.update_session(now, |session, _| {
                session.send_submission(now, Submission::Proof(proof, None));
                session.send_segments(now);
            });
        }
        has_capacity
    }

    fn epoch(&self) -> Option<&VerifiedEpoch> {
        self.session().epochs().current()
    }

    fn find_epoch(&self, number: Epoch) -> Option<&VerifiedEpoch> {
        self.session().epochs().get_turn_epoch(number)
    }

    fn control_connection(&self) -> Option<ConnectionId> {
        self.session().control_connection()
    }

    fn own_slot(&self) -> Option<Slot> {
        self.peers().own_entry().map(|(slot, _)| slot)
    }

    fn neighbor_slots(&self) -> &[Slot] {
        self.peers().neighbor_slots()
    }

    fn slot_count(&self) -> usize {
        self.peers().slot_count()
    }

    fn get_teammate(&self, slot: Slot) -> Option<&RosterEntry> {
        Some(self.peers().get_peer(slot)?.entry())
    }

    fn add_working_set(&self, set: &mut WorkingSet) {
        set.add_value(self);
        self.peers().add_working_set(set);
        self.media().blocks().add_working_set(set);
        self.media().requests().add_working_set(set);
        self.media().relay().add_working_set(set);
    }

    fn get_recipient_range(&self, distance: usize) -> Option<Range<usize>> {
        let slot = self.media().relay().peek_recipient(distance)?;
        self.peers().get_peer_range(slot)
    }
}

/// Sets whether the viewer requests the chunks that it lacks, as it does by default. Turn it off only
/// to measure what repair gains. See journal/delivery-layers.md.
pub fn set_pull_repair(config: &mut ViewerConfig, is_enabled: bool) {
    config.is_repair_enabled = is_enabled;
}

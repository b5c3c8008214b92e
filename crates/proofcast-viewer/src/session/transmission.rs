//! Seals and sends the messages for splitters, on the control stream, by UDP or on a connection.

use super::{SessionEvent, SplitterPaths, SplitterSession};
use crate::api::ViewerEvent;
use crate::messages::{Recipient, Submission};
use crate::sealing::SealedDatagram;
use proofcast_proto::wire::{MemberMessage, RosterState};
use proofcast_proto::wire::{Message, ReportHalf, Signal, ViewerMessage, encode_message};
use proofcast_proto::{ConnectionId, Time};

impl SplitterSession {
    /// Sends the control stream's data, retransmissions and acknowledgements that are due.
    pub fn send_segments(&mut self, now: Time) {
        let queue_delay = (self.paths().map(|paths| paths.get_queue_delay())).unwrap_or_default();
        while let Some(segment) = self.channel.poll_segment(now, queue_delay) {
            self.send_signal(Recipient::Splitter, Signal::Segment(segment));
        }
    }

    /// Sends the result of `create_state` if the splitter waits for it.
    pub fn send_roster_state(&mut self, now: Time, create_state: impl FnOnce() -> RosterState) {
        if self.channel.poll_roster_state_timer(now) {
            self.channel
                .send_message(now, &MemberMessage::RosterState(create_state()));
        }
    }

    /// Drops `message` if the control stream is full.
    pub fn send_member_message(&mut self, now: Time, message: &MemberMessage) {
        if self.channel.has_capacity() {
            self.channel.send_message(now, message);
        }
    }

    /// Returns whether to answer a probe of the splitter's link.
    pub fn take_probe_answer(&mut self, now: Time) -> Option<Time> {
        self.paths.as_mut()?.take_probe_answer(now)
    }

    /// Records that the driver may skip the ticks before `deadline`, which is then no pause.
    pub fn record_idle_deadline(&mut self, deadline: Time) {
        if let Some(paths) = &mut self.paths {
            paths.record_idle_deadline(deadline);
        }
    }

    pub fn can_submit_report(&self) -> bool {
        self.channel.has_capacity()
    }

    pub fn send_submission(&mut self, now: Time, submission: Submission) {
        match submission {
            Submission::Proof(proof, seal) => self
                .channel
                .send_message(now, &MemberMessage::Report(proof, seal)),
            Submission::Accusation(accusation, seal) => {
                let signal = Signal::Accusation(accusation.into(), seal.map(Box::new));
                self.send_signal(Recipient::Splitter, signal)
            }
        }
    }

    /// Does nothing for a viewer without UDP, which has no path to a standby.
    pub fn send_standby_report(&mut self, now: Time, report: &MemberMessage) {
        let Some(paths) = self.paths.as_ref().filter(|paths| !paths.is_tunneled()) else {
            return;
        };
        let standbys =
            (paths.list_addresses()).filter(|address| *address != paths.active_address());
        let mut first_half = encode_message(report);
        let second_half = first_half.split_off(first_half.len() / 2);
        for address in Vec::from_iter(standbys) {
            for (is_first, bytes) in [(true, first_half.clone()), (false, second_half.clone())] {
                let half = ReportHalf {
                    sent_at: now,
                    is_first,
                    bytes,
                };
                self.send_signal(Recipient::SplitterAt(address), Signal::ReportHalf(half));
            }
        }
    }

    /// Replaces `datagram` with `message` for `recipient`, which is a splitter.
    /// Returns `None` without an admission.
    pub fn seal_message(
        &mut self,
        recipient: Recipient,
        message: &Message,
        datagram: &mut Vec<u8>,
    ) -> Option<SealedDatagram> {
        Some(
            self.paths
                .as_mut()?
                .seal_message(recipient, message, datagram),
        )
    }

    /// Returns the event that sends `datagram` on the connection of `recipient`, if there is one.
    pub fn tunnel_datagram(&self, recipient: Recipient, datagram: &[u8]) -> Option<ViewerEvent> {
        Some(ViewerEvent::SendControl {
            connection: match recipient {
                Recipient::SplitterOn(connection) => connection,
                _ => self.control_connection()?,
            },
            message: encode_message(&ViewerMessage::Tunnel(datagram.to_vec().into())),
        })
    }

    pub fn media_connections(&self) -> &[ConnectionId] {
        self.media_connections.open_ids()
    }

    /// Keeps `count` media connections open to the active splitter.
    pub fn maintain_media_connections(&mut self, now: Time, count: usize) {
        let paths = self.paths().filter(|_| count > 0);
        let address = paths.map(SplitterPaths::active_address);
        let events = (self.media_connections)
            .maintain_connections(now, address, count, || self.connector.allocate_id());
        self.push_events(events.into_iter().map(SessionEvent::Driver));
    }

    /// Seals `signal` for the active splitter at once, because the session is about to change.
    pub(super) fn send_last_signal(&mut self, signal: Signal) {
        let (Some(paths), mut datagram) = (&mut self.paths, Vec::new()) else {
            return;
        };
        paths.seal_message(Recipient::Splitter, &Message::Signal(signal), &mut datagram);
        let address = paths.active_address();
        match self.tunnel_datagram(Recipient::Splitter, &datagram) {
            Some(event) => self.notify_driver(event),
            None => self.push_event(SessionEvent::Datagram(datagram, address)),
        }
    }
}

//! Turns the datagrams that arrive at a UDP port into the packets of one feed. It performs no I/O.

use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use proofcast_media::{DatagramFramer, FormatError};

use super::rtp_paths::RtpPaths;
use super::sender_filter::{FilterOutcome, ReceivedDatagram, SenderFilter};

#[derive(Default)]
pub(super) struct UdpFeed {
    paths: RtpPaths,
    filter: SenderFilter,
    pub framer: DatagramFramer,
}

pub(super) enum FeedEvent {
    Framed(Result<Bytes, FormatError>),
    Rejected {
        sender: SocketAddr,
        current_sender: SocketAddr,
    },
    SenderChanged {
        sender: SocketAddr,
        previous_sender: SocketAddr,
    },
}

impl UdpFeed {
    /// Call it with `None` at regular intervals while no datagram arrives.
    pub fn handle_datagram(
        &mut self,
        datagram: Option<ReceivedDatagram>,
        now: Instant,
    ) -> Vec<FeedEvent> {
        let Self {
            paths,
            filter,
            framer,
        } = self;
        let mut events = Vec::new();
        if let Some(datagram) = datagram {
            paths.push_datagram(datagram, filter, framer);
        }
        loop {
            match filter.poll_outcome(now) {
                Some(FilterOutcome::Accepted(datagram)) => {
                    let (result, sender) = (framer.push(&datagram.bytes, now), datagram.sender);
                    if result.as_ref().is_ok_and(|packets| !packets.is_empty()) {
                        if let Some(previous_sender) = filter.current_sender()
                            && previous_sender != sender
                        {
                            events.push(FeedEvent::SenderChanged {
                                sender,
                                previous_sender,
                            });
                        }
                        filter.record_delivery(&datagram);
                    }
                    events.push(FeedEvent::Framed(result));
                }
                Some(FilterOutcome::Rejected {
                    sender,
                    current_sender,
                }) => events.push(FeedEvent::Rejected {
                    sender,
                    current_sender,
                }),
                None if paths.release_datagram(filter, framer, now).is_some() => {}
                None => break,
            }
        }
        // The framer's timeouts also expire while only dropped datagrams arrive.
        events.push(FeedEvent::Framed(framer.handle_timeout(now)));
        events
    }
}

#[cfg(test)]
mod tests;

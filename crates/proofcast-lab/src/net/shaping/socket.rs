//! A UDP socket behind an access link.
//!
//! The downlink is evaluated when the driver reads, at each packet's own time. So the emulation
//! wakes a viewer no more often than its driver would on a real link.

use std::net::SocketAddr;

use proofcast_node::network::{BATCH_SIZE, DatagramSocket, Transmit};

use super::payload_pool::recycle_payload;
use super::{AccessLink, DelayQueue, Packet, PacketSocket, wait_until};
use crate::link::UDP_HEADER_SIZE;

/// More than a gigabit link holds in flight. Beyond it, the kernel's buffer fills and drops.
const MAX_QUEUED_PACKET_COUNT: usize = 32_768;

pub struct ShapedSocket<S> {
    link: AccessLink,
    socket: S,
    /// Packets that have not yet left their senders' uplinks.
    before_downlink: DelayQueue<Packet>,
    in_downlink: DelayQueue<Packet>,
}

impl<S> ShapedSocket<S> {
    pub fn new(link: AccessLink, socket: S) -> Self {
        Self {
            link,
            socket,
            before_downlink: DelayQueue::new(),
            in_downlink: DelayQueue::new(),
        }
    }
}

impl<S: PacketSocket> DatagramSocket for ShapedSocket<S> {
    fn receive_batch(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> usize {
        while self.before_downlink.count_items() + self.in_downlink.count_items()
            < MAX_QUEUED_PACKET_COUNT
            && self.socket.receive_packets(|packet| {
                self.before_downlink
                    .insert_item(packet.header.transit_at, packet)
            })
        {}
        let now = self.link.clock.now();
        while let Some((entered_at, packet)) = self.before_downlink.pop_due_item(now) {
            let size = packet.payload.len() + UDP_HEADER_SIZE;
            if let Some(arrives_at) =
                self.link
                    .lock_state()
                    .receive_datagram(entered_at, packet.header.source, size)
            {
                self.in_downlink.insert_item(arrives_at, packet);
            }
        }
        let mut count = 0;
        while count < BATCH_SIZE
            && let Some((arrived_at, packet)) = self.in_downlink.pop_due_item(now)
        {
            if self.link.lock_state().accept_datagram(
                arrived_at,
                &packet.header,
                packet.payload.len(),
            ) {
                handle_datagram(packet.header.source, &packet.payload);
                count += 1;
            }
            recycle_payload(packet.payload);
        }
        count
    }

    fn send_batch(&mut self, transmits: &[Transmit]) -> usize {
        let (now, mut packets) = (self.link.clock.now(), Vec::with_capacity(transmits.len()));
        for transmit in transmits {
            self.link
                .lock_state()
                .send_datagram(now, transmit, &mut packets);
        }
        if !packets.is_empty() {
            self.socket.send_packets(packets);
        }
        transmits.len()
    }

    async fn wait_readable(&mut self) {
        let due_times = [
            self.before_downlink.get_due_time(),
            self.in_downlink.get_due_time(),
        ];
        let due_at = due_times.into_iter().flatten().min();
        tokio::select! {
            () = wait_until(self.link.clock, due_at) => {}
            () = self.socket.wait_readable() => {}
        }
    }

    fn disable_wakeups(&mut self) {
        self.socket.disable_wakeups();
    }
}

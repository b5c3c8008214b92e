//! A UDP socket behind an access link.
//!
//! The downlink is evaluated when the driver reads, at each packet's own time. So the emulation
//! wakes a viewer no more often than its driver would on a real link.

use std::net::SocketAddr;

use proofcast_node::network::{BATCH_SIZE, DatagramSocket, Transmit};
use proofcast_proto::wire::MAX_DATAGRAM_SIZE;

use super::{AccessLink, DelayQueue, Packet, PacketSocket, recycle_packets, wait_until};
use crate::link::UDP_HEADER_SIZE;
use crate::net::prefetch::{prefetch_range, prefetch_value};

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

impl<S: PacketSocket> ShapedSocket<S> {
    /// Returns up to [`BATCH_SIZE`] packets that have passed the downlink and the NAT.
    fn take_arrivals(&mut self) -> Vec<Packet> {
        let now = self.link.clock.now();
        for queue in [&self.before_downlink, &self.in_downlink] {
            (queue.list_first_items(2 * BATCH_SIZE))
                .filter(|(due_at, _)| *due_at <= now)
                .for_each(|(_, packet)| prefetch_value(&**packet));
        }
        while self.before_downlink.count_items() + self.in_downlink.count_items()
            < MAX_QUEUED_PACKET_COUNT
            && self.socket.receive_packets(|packet| {
                self.before_downlink
                    .insert_item(packet.header.transit_at, packet)
            })
        {}
        let (now, mut state) = (self.link.clock.now(), self.link.lock_state());
        while let Some((entered_at, packet)) = self.before_downlink.pop_due_item(now) {
            let size = packet.payload.length() + UDP_HEADER_SIZE;
            if let Some(arrives_at) = state.receive_datagram(entered_at, packet.header.source, size)
            {
                self.in_downlink.insert_item(arrives_at, packet);
            }
        }
        let mut packets = Vec::with_capacity(BATCH_SIZE);
        let mut arrivals = Vec::with_capacity(BATCH_SIZE);
        // A short batch tells the driver that no packet is left, so the NAT's drops are replaced.
        while packets.len() < BATCH_SIZE {
            let due = std::iter::from_fn(|| self.in_downlink.pop_due_item(now));
            arrivals.extend(due.take(BATCH_SIZE - packets.len()));
            if arrivals.is_empty() {
                break;
            }
            for (_, packet) in &arrivals {
                packet.payload.prefetch_body();
                (state
                    .working_set
                    .list_datagram_ranges(packet.payload.head()))
                .for_each(prefetch_range);
            }
            let sources = arrivals.iter().map(|(_, packet)| packet.header.source);
            state.link.nat.prefetch_permissions(sources);
            packets.extend(arrivals.drain(..).filter_map(|(arrived_at, packet)| {
                (state.accept_datagram(arrived_at, &packet.header, packet.payload.length()))
                    .then_some(packet)
            }));
        }
        packets
    }
}

impl<S: PacketSocket> DatagramSocket for ShapedSocket<S> {
    fn receive_batch(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> usize {
        let (packets, mut bytes) = (self.take_arrivals(), Vec::with_capacity(MAX_DATAGRAM_SIZE));
        for packet in &packets {
            if let Some(forgery) = &packet.header.forgery {
                self.link.lock_state().delivered_forgery = Some(**forgery);
            }
            bytes.clear();
            packet.payload.append_to(&mut bytes);
            handle_datagram(packet.header.source, &bytes);
        }
        let count = packets.len();
        recycle_packets(packets);
        count
    }

    fn send_batch(&mut self, transmits: &[Transmit]) -> usize {
        if transmits.is_empty() {
            return 0;
        }
        let (now, mut packets) = (self.link.clock.now(), Vec::with_capacity(transmits.len()));
        let mut state = self.link.lock_state();
        (state.link.nat).prefetch_permissions(transmits.iter().map(|each| each.destination));
        for transmit in transmits {
            state.send_datagram(now, transmit, &mut packets);
        }
        drop(state);
        self.socket.send_packets(packets);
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

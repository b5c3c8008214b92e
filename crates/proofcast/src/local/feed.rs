//! Sends one source to every splitter, and keeps its recent packets to check outputs against.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Mutex, MutexGuard, PoisonError};

use proofcast_proto::{CHUNK_SIZE, PACKET_SIZE};

/// 20 s at 8 Mb/s: more than the play deadline plus the distance to a joining viewer's keyframe.
const MAX_PACKET_COUNT: usize = 110_000;

pub type Packet = [u8; PACKET_SIZE];

pub struct Feed {
    socket: UdpSocket,
    destinations: Mutex<BTreeSet<SocketAddr>>,
    pub(crate) history: Mutex<History>,
}

#[derive(Default)]
pub struct History {
    first_index: usize,
    packets: VecDeque<Packet>,
}

impl Feed {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            socket: UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?,
            destinations: Mutex::default(),
            history: Mutex::default(),
        })
    }

    pub fn add_destination(&self, address: SocketAddr) {
        lock_mutex(&self.destinations).insert(address);
    }

    pub fn remove_destination(&self, address: SocketAddr) {
        lock_mutex(&self.destinations).remove(&address);
    }

    /// `packets` must be whole MPEG-TS packets.
    pub fn send_packets(&self, packets: &[u8]) {
        lock_mutex(&self.history).append_packets(packets.as_chunks().0);
        for destination in lock_mutex(&self.destinations).iter() {
            for datagram in packets.chunks(CHUNK_SIZE) {
                // The splitter at `destination` may have been killed.
                let _ = self.socket.send_to(datagram, destination);
            }
        }
    }

    pub fn count_packets(&self) -> usize {
        let history = lock_mutex(&self.history);
        history.first_index + history.packets.len()
    }
}

impl History {
    pub fn append_packets(&mut self, packets: &[Packet]) {
        self.packets.extend(packets);
        self.first_index += self
            .packets
            .drain(..self.packets.len().saturating_sub(MAX_PACKET_COUNT))
            .len();
    }

    pub fn get_packet(&self, index: usize) -> Option<&Packet> {
        self.packets.get(index.checked_sub(self.first_index)?)
    }

    pub fn find_indices(&self, packet: &Packet) -> Vec<usize> {
        (self.first_index..)
            .zip(&self.packets)
            .filter_map(|(index, other)| (other == packet).then_some(index))
            .collect()
    }
}

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

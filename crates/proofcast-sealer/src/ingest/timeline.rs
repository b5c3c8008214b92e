//! The stream as viewers get it. A packet's index times its size is its position in the manifests.

use bytes::Bytes;
use proofcast_media::{Packet, split_packets};

use super::packet_log::{LoggedPacket, PacketLog};
use super::timeline_history::TimelineHistory;
use proofcast_cluster::StreamProgress;
use proofcast_proto::{Fingerprint, PACKET_SIZE, SourceHistory, Time};

const RATE_DECAY_SECONDS: f64 = 1.5;

/// Half a second at the highest stream rate.
const MAX_PID_DISTANCE: usize = 8_192;

/// The active splitter appends to its timeline, and each standby holds a replica.
#[derive(Default)]
pub struct Timeline {
    packets: PacketLog,
    /// It outlasts the packets, so that a copy is recognized however much it lags.
    progress: StreamProgress,
    history: TimelineHistory,
    /// No packet before this index still waits for its payload.
    unresolved_index: u64,
    decayed_byte_count: f64,
}

impl Timeline {
    pub fn packets(&self) -> &PacketLog {
        &self.packets
    }

    pub fn progress(&self) -> &StreamProgress {
        &self.progress
    }

    pub fn history(&self) -> &TimelineHistory {
        &self.history
    }

    /// Records the packets up to the first that waits for its payload. `own_feed` is the history of
    /// the own feed and the count of its packets after the timeline's end, if it is locked there.
    pub fn update_history(&mut self, own_feed: Option<(&SourceHistory, u64)>) {
        let end_index = (self.list_unresolved_packets().next())
            .map_or(self.packets.end_index(), |(index, _)| index);
        self.history.record_packets(&self.packets, end_index);
        if let Some((own, pending_count)) =
            own_feed.filter(|_| end_index == self.packets.end_index())
        {
            self.history.adopt_own_feed(own, end_index + pending_count);
        }
    }

    /// Has no effect unless `history` ends among the retained packets.
    pub fn adopt_history(&mut self, history: SourceHistory) {
        let indices = self.packets.start_index()..=self.packets.end_index();
        if history.is_well_formed() && indices.contains(&history.end_index()) {
            self.history.adopt_leader_history(history);
        }
    }

    /// The stream rate up to the newest packet.
    pub fn rate_kbps(&self) -> f64 {
        self.decayed_byte_count / RATE_DECAY_SECONDS / 125.0
    }

    pub fn has_all_payloads(&self) -> bool {
        self.unresolved_index == self.packets.end_index()
    }

    /// Yields the packets that wait for their payloads, with their indices.
    pub fn list_unresolved_packets(&self) -> impl Iterator<Item = (u64, &LoggedPacket)> {
        (self.packets.iterate_from(self.unresolved_index))
            .filter(|(_, packet)| packet.payload.is_none())
    }

    /// Returns whether the continuity counter of `packet` follows that of its PID's last packet.
    pub fn is_continued_by(&self, packet: Packet) -> bool {
        let previous_counter = (self.packets.start_index()..self.packets.end_index())
            .rev()
            .take(MAX_PID_DISTANCE)
            .map_while(|index| {
                split_packets(self.packets.get_packet(index)?.payload.as_ref()?).next()
            })
            .find_map(|earlier| {
                earlier
                    .continuity_counter()
                    .filter(|_| earlier.pid() == packet.pid())
            });
        previous_counter
            .is_some_and(|counter| packet.continuity_counter() == Some((counter + 1) % 16))
    }

    pub fn push_packet(&mut self, packet: LoggedPacket) {
        let elapsed = packet.time - self.packets.end_time().unwrap_or(packet.time);
        self.decayed_byte_count *= (-elapsed.as_secs_f64() / RATE_DECAY_SECONDS).exp();
        self.decayed_byte_count += PACKET_SIZE as f64;
        self.unresolved_index += u64::from(self.has_all_payloads() && packet.payload.is_some());
        let summary = packet.summary;
        (self.progress).record_packet(packet.time, summary.step, || summary.fingerprint);
        self.packets.push_packet(packet);
    }

    /// Forgets every packet, and continues at `index` after a packet that was due at `end_time`.
    pub fn restart_at(&mut self, index: u64, end_time: Option<Time>) {
        self.packets = PacketLog::starting_at(index, end_time);
        self.unresolved_index = self.packets.end_index();
    }

    /// Makes `packets` the content from `first_index` on. Returns whether that removed any packet.
    pub fn overwrite_packets(
        &mut self,
        first_index: u64,
        packets: impl IntoIterator<Item = LoggedPacket>,
    ) -> bool {
        let mut has_removed = first_index > self.packets.end_index();
        if has_removed {
            self.restart_at(first_index, None);
        }
        for (index, packet) in (first_index..).zip(packets) {
            if (self.packets.get_packet(index))
                .is_some_and(|known| known.summary.fingerprint != packet.summary.fingerprint)
            {
                has_removed |= self.truncate(index);
            }
            if index == self.packets.end_index() {
                self.push_packet(packet);
            }
        }
        has_removed
    }

    /// Ends the timeline at `end_index`. Returns whether that moved its end.
    pub fn truncate(&mut self, end_index: u64) -> bool {
        let is_longer = self.packets.end_index() > end_index;
        if end_index < self.packets.start_index() {
            self.restart_at(end_index, None);
        }
        self.packets.truncate(end_index);
        self.unresolved_index = self.unresolved_index.min(end_index);
        is_longer
    }

    /// Gives the packets from `first_index` on their payloads, and returns those that `find_payload` lacks.
    pub fn resolve_payloads(
        &mut self,
        first_index: u64,
        find_payload: impl Fn(Fingerprint) -> Option<Bytes>,
    ) -> Vec<Fingerprint> {
        let indices = self.unresolved_index.max(first_index)..self.packets.end_index();
        self.unresolved_index = indices.end;
        let mut missing = Vec::new();
        for index in indices {
            let packet = self.packets.get_packet(index);
            let Some(packet) = packet.filter(|packet| packet.payload.is_none()) else {
                continue;
            };
            match find_payload(packet.summary.fingerprint) {
                Some(payload) => self.packets.set_payload(index, payload),
                None => {
                    missing.push(packet.summary.fingerprint);
                    self.unresolved_index = self.unresolved_index.min(index);
                }
            }
        }
        missing
    }
}

pub fn convert_to_position(index: u64) -> u64 {
    index.saturating_mul(PACKET_SIZE as u64)
}

pub fn convert_to_index(position: u64) -> u64 {
    position / PACKET_SIZE as u64
}

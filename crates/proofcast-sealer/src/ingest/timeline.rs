//! The stream as viewers get it. A packet's index times its size is its position in the manifests.

use proofcast_media::{Packet, split_packets};

use super::lag_meter::{StepClock, Stream};
use super::packet_log::{LoggedPacket, PacketLog};
use super::timeline_history::TimelineHistory;
use proofcast_proto::{PACKET_SIZE, SourceHistory, Time};

/// A viewer remembers every 16th packet of a stream without timestamps.
const UNTIMED_OVERLAP_COUNT: u64 = 32;

const RATE_DECAY_SECONDS: f64 = 1.5;

/// Half a second at the highest stream rate.
const MAX_PID_DISTANCE: usize = 8_192;

/// The sealer appends to its timeline, and each follower rebuilds it from the blocks.
#[derive(Default)]
pub struct Timeline {
    packets: PacketLog,
    history: TimelineHistory,
    /// For the packets of blocks. Those of feeds bring their steps.
    step_clock: StepClock,
    decayed_byte_count: f64,
    /// The index and the time of the packet after the last outage, unlocked copy, or jump to another sealer's blocks.
    /// Without timestamps, an earlier match then says nothing of a feed's lag.
    pub(super) last_skip: Option<(u64, Time)>,
}

impl Timeline {
    pub fn packets(&self) -> &PacketLog {
        &self.packets
    }

    pub fn as_stream(&self) -> Stream<'_> {
        Stream {
            packets: &self.packets,
            history: self.history.source(),
        }
    }

    pub fn history(&self) -> &TimelineHistory {
        &self.history
    }

    /// Records the new packets. `own_feed` is the history of the own feed and the count of its packets
    /// after the timeline's end, if it is locked there.
    pub fn update_history(&mut self, own_feed: Option<(&SourceHistory, u64)>) {
        self.history.record_packets(&self.packets);
        if let Some((own, pending_count)) = own_feed {
            (self.history).adopt_own_feed(own, self.packets.end_index() + pending_count);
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

    /// Returns where an epoch starts that continues at `position`: at the last timestamp before it, which
    /// shows a viewer that the two epochs agree. Nothing is repeated that was due before `since`.
    pub fn find_overlap(&self, position: u64, since: Time) -> u64 {
        let end_index = convert_to_index(position);
        let indices = self.packets.find_index(since).min(end_index)..end_index;
        let timestamp_index = indices.clone().rfind(|index| {
            (self.packets.get_packet(*index)).is_some_and(|packet| packet.get_timestamp().is_some())
        });
        let untimed_index = end_index
            .saturating_sub(UNTIMED_OVERLAP_COUNT)
            .max(indices.start);
        match end_index <= self.packets.end_index() {
            true => convert_to_position(timestamp_index.unwrap_or(untimed_index)),
            false => position,
        }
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
        self.packets.push_packet(packet);
    }

    /// Forgets every packet, and continues at `index` after a packet that was due at `end_time`.
    pub fn restart_at(&mut self, index: u64, end_time: Option<Time>) {
        self.packets.restart_at(index, end_time);
    }

    /// Notes that the next block does not follow the last one that [`Self::overwrite_packets`] has taken.
    pub fn restart_clock(&mut self) {
        self.step_clock = StepClock::default();
    }

    /// Makes a block's `packets` the content from `first_index` on. Returns whether that removed any packet.
    pub fn overwrite_packets(
        &mut self,
        first_index: u64,
        packets: impl IntoIterator<Item = LoggedPacket>,
    ) -> bool {
        let mut has_removed =
            !(self.packets.start_index()..=self.packets.end_index()).contains(&first_index);
        if has_removed {
            self.history.truncate(first_index);
            self.restart_at(first_index, None);
        }
        for (index, mut packet) in (first_index..).zip(packets) {
            if (self.packets.get_packet(index))
                .is_some_and(|known| known.summary.fingerprint != packet.summary.fingerprint)
            {
                self.packets.truncate(index);
                self.history.truncate(index);
                has_removed = true;
            }
            if index == self.packets.end_index() {
                for bytes in split_packets(packet.payload.as_deref().unwrap_or_default()) {
                    packet.summary.step_ms = self.step_clock.compute_step(packet.time, bytes);
                }
                if has_removed || packet.summary.boundary.is_loss() {
                    self.last_skip = Some((index, packet.time));
                }
                self.push_packet(packet);
            }
        }
        has_removed
    }
}

pub fn convert_to_position(index: u64) -> u64 {
    index.saturating_mul(PACKET_SIZE as u64)
}

pub fn convert_to_index(position: u64) -> u64 {
    position / PACKET_SIZE as u64
}

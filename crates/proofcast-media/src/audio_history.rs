//! The latest bytes of each audio stream, in which a frame is found however it is grouped into PES packets.

use std::collections::BTreeMap;

use crate::packet::Packet;
use crate::pes::PesHeader;

/// At least this much of each stream is kept: 11 s at 384 kb/s.
const MIN_KEPT_SIZE: usize = 512 * 1024;
const MAX_STREAM_COUNT: usize = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct AudioHistory {
    streams: BTreeMap<u16, AudioStream>,
    has_video: bool,
}

#[derive(Clone, Debug, Default)]
struct AudioStream {
    bytes: Vec<u8>,
    /// The decoding time of the latest PES packet.
    last_ticks: u64,
}

impl AudioHistory {
    pub(crate) fn record_packet(&mut self, packet: Packet<'_>) {
        let header = PesHeader::parse(packet);
        if header.is_some_and(PesHeader::is_video) {
            self.has_video = true;
            self.streams.remove(&packet.pid());
        } else if let Some(ticks) = header.and_then(PesHeader::get_decoding_time)
            && (self.streams.len() < MAX_STREAM_COUNT || self.streams.contains_key(&packet.pid()))
        {
            self.streams.entry(packet.pid()).or_default().last_ticks = ticks;
        }
        if let Some(stream) = self.streams.get_mut(&packet.pid()) {
            if stream.bytes.len() >= 2 * MIN_KEPT_SIZE {
                stream.bytes.drain(..MIN_KEPT_SIZE);
            }
            stream.bytes.extend(get_content(packet));
        }
    }

    /// Returns whether `anchor` begins with recorded audio of a feed that has video too.
    pub(crate) fn contains_content(&self, anchor: Packet<'_>) -> bool {
        let content = get_content(anchor);
        (self.has_video && !content.is_empty())
            && (self.streams.get(&anchor.pid())).is_some_and(|stream| {
                stream
                    .bytes
                    .windows(content.len())
                    .any(|bytes| bytes == content)
            })
    }

    /// Returns whether `anchor`, with `shift` added to its timestamp, begins after the latest recorded one.
    pub(crate) fn is_later(&self, anchor: Packet<'_>, shift: u64) -> bool {
        let ticks = PesHeader::parse(anchor).and_then(PesHeader::get_decoding_time);
        (ticks.zip(self.streams.get(&anchor.pid()))).is_none_or(|(ticks, stream)| {
            let distance = ticks.wrapping_add(shift).wrapping_sub(stream.last_ticks);
            // Timestamps have 33 bits.
            (distance << 31).cast_signed() > 0
        })
    }
}

fn get_content(packet: Packet<'_>) -> &[u8] {
    let header_size = PesHeader::parse(packet).map_or(0, PesHeader::size);
    packet.payload().get(header_size..).unwrap_or_default()
}

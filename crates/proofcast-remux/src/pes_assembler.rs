//! Reassembles the PES packets of one PID, and detects the loss of transport packets.

use proofcast_media::{PACKET_SIZE, Packet, PesHeader};

/// Bounds the memory of a frame. A keyframe of 4K video at 50 Mb/s has about 2 MB.
pub(crate) const MAX_FRAME_SIZE: usize = 4 * 1024 * 1024;

/// The output of a [`PesAssembler`], in stream order.
pub(crate) enum PesEvent<'a> {
    /// The header of the next PES packet, as soon as it is known.
    Header(PesHeader),
    /// The data of the PES packet, in any number of pieces.
    Data(&'a [u8]),
    /// The PES packet in progress is damaged, or others are missing.
    Loss,
}

#[derive(Debug, Default)]
pub(crate) struct PesAssembler {
    last_packet: Option<[u8; PACKET_SIZE]>,
    state: State,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    AwaitingStart,
    /// A header may span transport packets.
    InHeader(Vec<u8>),
    InData {
        /// `None` if the header leaves the size unspecified.
        remaining_size: Option<usize>,
    },
}

impl PesAssembler {
    /// Returns whether the current PES packet is known to lack bytes.
    pub(crate) fn is_incomplete(&self) -> bool {
        self.state.is_incomplete()
    }

    pub(crate) fn push(&mut self, packet: Packet<'_>, mut handle_event: impl FnMut(PesEvent<'_>)) {
        let Some(counter) = packet.continuity_counter() else {
            return;
        };
        let last_packet = self.last_packet.replace(*packet.as_bytes());
        let is_consecutive = match last_packet.as_ref().map(Packet::new) {
            None => true,
            // A muxer may send a packet twice.
            Some(last) if last.continuity_counter() == Some(counter) => {
                if last.payload() == packet.payload() {
                    return;
                }
                false
            }
            Some(last) => last.continuity_counter() == Some(counter.wrapping_sub(1) & 0x0f),
        };
        let is_unreadable = packet.has_transport_error() || packet.is_scrambled();
        let is_splice = packet.is_discontinuity() && packet.is_unit_start();
        let is_truncated = packet.is_unit_start() && self.state.is_incomplete();
        if is_unreadable || is_truncated || !(is_consecutive || is_splice) {
            self.state = State::AwaitingStart;
            handle_event(PesEvent::Loss);
        }
        if packet.is_unit_start() && !is_unreadable {
            self.state = State::InHeader(Vec::new());
        }
        self.state.push(packet.payload(), &mut handle_event);
    }
}

impl State {
    fn push(&mut self, payload: &[u8], handle_event: &mut impl FnMut(PesEvent<'_>)) {
        const FIXED_HEADER_SIZE: usize = 9;
        match self {
            Self::AwaitingStart => {}
            Self::InHeader(bytes) => {
                bytes.extend_from_slice(payload);
                match PesHeader::parse_bytes(bytes) {
                    Some(header) if header.size() <= bytes.len() => {
                        let bytes = std::mem::take(bytes);
                        let packet_size = header.get_packet_size();
                        *self = Self::InData {
                            remaining_size: packet_size
                                .map(|size| size.saturating_sub(header.size())),
                        };
                        handle_event(PesEvent::Header(header));
                        self.push(&bytes[header.size()..], handle_event);
                    }
                    None if bytes.len() >= FIXED_HEADER_SIZE => {
                        *self = Self::AwaitingStart;
                        handle_event(PesEvent::Loss);
                    }
                    _ => {}
                }
            }
            Self::InData { remaining_size } => {
                let size = remaining_size.map_or(payload.len(), |size| size.min(payload.len()));
                *remaining_size = remaining_size.map(|remaining_size| remaining_size - size);
                handle_event(PesEvent::Data(&payload[..size]));
            }
        }
    }

    fn is_incomplete(&self) -> bool {
        match self {
            Self::AwaitingStart => false,
            Self::InHeader(_) => true,
            Self::InData { remaining_size } => remaining_size.is_some_and(|size| size > 0),
        }
    }
}

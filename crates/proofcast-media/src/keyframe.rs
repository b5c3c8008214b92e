//! Recognizes the first packet of a video keyframe.

use crate::packet::Packet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VideoCodec {
    H264,
    Hevc,
    /// A codec whose keyframes are recognized by `random_access_indicator` alone.
    Other,
}

impl VideoCodec {
    /// Maps a PMT `stream_type`. Returns `None` for a stream that is not video.
    pub(crate) fn from_stream_type(stream_type: u8) -> Option<Self> {
        match stream_type {
            0x1b => Some(Self::H264),
            0x24 => Some(Self::Hevc),
            // MPEG-1, MPEG-2, MPEG-4 part 2 and VVC.
            0x01 | 0x02 | 0x10 | 0x33 => Some(Self::Other),
            _ => None,
        }
    }

    /// Whether `packet`, which belongs to the video PID, begins a keyframe.
    ///
    /// `random_access_indicator` is optional, so the NAL units in the packet are examined too.
    pub(crate) fn is_keyframe_start(self, packet: Packet<'_>) -> bool {
        packet.is_unit_start()
            && (packet.is_random_access()
                || skip_pes_header(packet.payload())
                    .windows(4)
                    .any(|window| window[..3] == [0, 0, 1] && self.is_keyframe_nal(window[3])))
    }

    /// A sequence parameter set counts, since it often pushes the first slice into a later packet.
    fn is_keyframe_nal(self, nal_header: u8) -> bool {
        match self {
            // IDR slice or SPS.
            Self::H264 => matches!(nal_header & 0x1f, 5 | 7),
            // BLA, IDR or CRA slice, VPS or SPS.
            Self::Hevc => matches!(nal_header >> 1, 16..=21 | 32 | 33),
            Self::Other => false,
        }
    }
}

fn skip_pes_header(payload: &[u8]) -> &[u8] {
    match payload {
        [0, 0, 1, _, _, _, _, _, header_size, remaining @ ..] => remaining
            .get(usize::from(*header_size)..)
            .unwrap_or_default(),
        _ => &[],
    }
}

//! MPEG-TS framing, pacing and start points.
//!
//! The crate performs no I/O and reads no clock, and it never rewrites a packet.
//!
//! - At the splitter, bytes pass through [`DatagramFramer`], or [`Framer`] and [`Pacer`], and then
//!   through [`Segmenter`], which marks the points at which a player can start.
//! - At a viewer, verified packets enter one [`ReplayBuffer`], which each output reads through its
//!   own [`StartGate`]. A [`StartupHeader`] supplies what the feed sent only before the viewer joined.

mod datagram;
mod duplicates;
mod fingerprint;
mod framer;
mod keyframe;
mod media_clock;
mod overlap;
mod pacer;
mod packet;
mod pes;
mod replay;
mod rtp;
mod segmenter;
mod start_point;
mod start_policy;
mod startup_header;
mod tables;
mod timestamp;
mod video;

pub use datagram::DatagramFramer;
pub use framer::{FormatError, Framer};
pub use keyframe::{FrameTime, MAX_KEYFRAME_DISTANCE, RenditionFault, ResumePoint, VideoStart};
pub use media_clock::MediaClock;
pub use overlap::{FeedHistory, OverlapFilter};
pub use pacer::Pacer;
pub use packet::{PACKET_SIZE, Packet, split_packets};
pub use pes::PesHeader;
pub use replay::{Boundary, ReplayBuffer, StartGate};
pub use rtp::RtpRelation;
pub use segmenter::{MediaSegment, Segmenter};
pub use start_policy::FeedFault;
pub use startup_header::StartupHeader;
pub use tables::{ElementaryStream, ProgramTables, SectionAssembler};
pub use timestamp::Timestamp;
pub use video::{
    FrameType, ParameterSetKind, Unit, VideoCodec, list_parameter_sets, skip_hevc_profiles,
};

/// An 8 s test pattern (H.264 and AAC, 2 s GOP) that can be repeated end to end.
///
/// `scripts/generate-demo-clip.sh` generates it.
pub const DEMO_CLIP: &[u8] = include_bytes!("../assets/demo.ts");

//! Finds the frames and parameter sets of a video elementary stream.

mod first_packet;
mod parameter_sets;
mod scanner;
mod syntax;
mod track;

pub use first_packet::list_parameter_sets;
pub(crate) use parameter_sets::ParameterSets;
pub use syntax::{FrameType, ParameterSetKind, Unit, VideoCodec, skip_hevc_profiles};
pub(crate) use track::VideoTrack;

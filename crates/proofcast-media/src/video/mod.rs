//! Finds the frames and parameter sets of a video elementary stream.

mod parameter_sets;
mod scanner;
mod syntax;
mod track;

pub(crate) use parameter_sets::ParameterSets;
pub use syntax::{FrameType, ParameterSetKind, Unit, VideoCodec, skip_hevc_profiles};
pub(crate) use track::VideoTrack;

//! Tests of framing, pacing and start points, on synthetic streams in virtual time.

mod duplicates;
mod fixtures;
mod framing;
mod keyframes;
mod overlap;
mod pacing;
mod properties;
mod rtp;
mod rtp_paths;
mod start_points;

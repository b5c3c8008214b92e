//! Converts MPEG-TS to frames, and frames to fragmented MP4.
//!
//! The crate performs no I/O and reads no clock. [`Demuxer`] yields each track's [`TrackConfig`]
//! and [`Sample`]s, and [`write_init_segment`] and [`write_fragment`] put one track into MP4.
//! A picture is never altered, and one that lost a packet is left out. [`PlayerRemuxer`] combines them for the player page.

mod codec;
mod cue;
mod demuxer;
mod mp4;
mod pes_assembler;
mod player;
mod track;

pub use cue::Cue;
pub use demuxer::{Demuxer, Event};
pub use mp4::{write_fragment, write_init_segment};
pub use player::PlayerRemuxer;
pub use proofcast_media::Boundary;
pub use track::{MediaFormat, Sample, TICKS_PER_SECOND, TrackConfig, TrackInfo, TrackKind};

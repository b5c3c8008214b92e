//! MPEG-TS framing, pacing and start points.

//! What the first packet of a frame shows without the rest of its stream.

use super::scanner::UnitScanner;
use super::syntax::{ParameterSetKind, Unit, VideoCodec};
use crate::packet::Packet;
use crate::pes::PesHeader;

/// Returns the concatenated parameter sets in `packet`, if it starts a frame and has a whole sequence
/// parameter set. The same encoder settings give the same bytes.
pub fn list_parameter_sets(packet: Packet) -> Option<Vec<u8>> {
    let data = packet.payload().get(PesHeader::parse(packet)?.size()..)?;
    let start_code_end = data
        .iter()
        .position(|byte| *byte != 0)
        .filter(|offset| *offset >= 2)?;
    let codec = VideoCodec::detect(data.get(start_code_end..)?.strip_prefix(&[1])?)?;
    let (mut sets, mut has_sequence) = (Vec::new(), false);
    UnitScanner::default().push(data, codec, |unit| {
        if let Some(Unit::ParameterSet { kind, .. }) = codec.parse_unit(unit) {
            has_sequence |= kind == ParameterSetKind::Sequence;
            // A start code may have a third zero.
            sets.extend(unit.strip_suffix(&[0]).unwrap_or(unit));
        }
    });
    has_sequence.then_some(sets)
}

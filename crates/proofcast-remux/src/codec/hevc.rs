//! The decoder configuration of HEVC (ISO/IEC 14496-15, section 8.3.3 and annex E.3).

use h264_reader::rbsp::{BitRead, BitReader, ByteReader};
use proofcast_media::{ParameterSetKind, skip_hevc_profiles};

use super::video::{ParameterSets, crop_dimension, write_units};
use crate::mp4::write_box;
use crate::track::{MediaFormat, TrackConfig};

/// Each kind with its NAL unit type.
const PARAMETER_SET_TYPES: [(ParameterSetKind, u8); 3] = [
    (ParameterSetKind::Video, 32),
    (ParameterSetKind::Sequence, 33),
    (ParameterSetKind::Picture, 34),
];

/// The fields of an SPS that `hvcC` repeats.
struct Sps {
    /// `sps_max_sub_layers_minus1` and `sps_temporal_id_nesting_flag`.
    sub_layer_bits: u8,
    /// The general profile, tier and level.
    profile: [u8; 12],
    chroma_format: u8,
    bit_depths_minus8: [u8; 2],
    format: MediaFormat,
}

pub(super) fn create_config(pid: u16, parameter_sets: &ParameterSets) -> Option<TrackConfig> {
    let arrays = PARAMETER_SET_TYPES.map(|(kind, _)| parameter_sets.list_units(kind));
    if arrays.iter().any(Vec::is_empty) {
        return None;
    }
    let sps = parse_sps(arrays[1][0].get(2..)?)?;
    let mut entry_boxes = Vec::new();
    write_box(&mut entry_boxes, b"hvcC", |output| {
        let [luma_depth, chroma_depth] = sps.bit_depths_minus8.map(|depth| 0xf8 | depth);
        let layer_count = ((sps.sub_layer_bits >> 1) + 1) & 7;
        output.push(1);
        output.extend_from_slice(&sps.profile);
        output.extend_from_slice(&[0xf0, 0, 0xfc, 0xfc | sps.chroma_format]);
        output.extend_from_slice(&[luma_depth, chroma_depth, 0, 0]);
        output.push(layer_count << 3 | (sps.sub_layer_bits & 1) << 2 | 3);
        output.push(arrays.len() as u8);
        for (units, (_, unit_type)) in arrays.iter().zip(PARAMETER_SET_TYPES) {
            output.extend_from_slice(&[0x80 | unit_type, 0, units.len() as u8]);
            write_units(output, units);
        }
    });
    Some(TrackConfig {
        pid,
        codec: format_codec(sps.profile),
        format: sps.format,
        entry_type: *b"hvc1",
        entry_boxes,
        silent_frame: None,
    })
}

/// Turns a CRA slice into a BLA slice, as a splice requires (ITU-T H.265, section 7.4.2.2). A decoder
/// that is not reset would order the pictures after a CRA among those before the gap.
pub(super) fn mark_broken_link(first_header_byte: &mut u8) {
    const CRA_NUT: u8 = 21;
    const BLA_W_LP: u8 = 16;
    if *first_header_byte == CRA_NUT << 1 {
        *first_header_byte = BLA_W_LP << 1;
    }
}

/// ITU-T H.265, section 7.3.2.2.
fn parse_sps(body: &[u8]) -> Option<Sps> {
    let mut reader = BitReader::new(ByteReader::without_skip(body));
    let mut head = [0; 13];
    for byte in &mut head {
        *byte = reader.read_var::<u32>(8, "profile and level").ok()? as u8;
    }
    let [first_byte, profile @ ..] = head;

    let mut reader = BitReader::new(ByteReader::without_skip(body));
    skip_hevc_profiles(&mut reader).ok()?;
    let [_, chroma_format] = read_codes(&mut reader)?;
    if chroma_format == 3 {
        reader.skip(1, "separate_colour_plane_flag").ok()?;
    }
    let [width, height] = read_codes(&mut reader)?;
    let [left, right, top, bottom] = match reader.read_bit("conformance_window_flag").ok()? {
        true => read_codes(&mut reader)?,
        false => [0; 4],
    };
    let column_unit = 1 + u64::from(matches!(chroma_format, 1 | 2));
    let row_unit = 1 + u64::from(chroma_format == 1);
    Some(Sps {
        sub_layer_bits: first_byte & 0x0f,
        profile,
        chroma_format: chroma_format as u8,
        bit_depths_minus8: read_codes(&mut reader)?.map(|depth| depth as u8),
        format: MediaFormat::Video {
            width: crop_dimension(width, (left + right) * column_unit)?,
            height: crop_dimension(height, (top + bottom) * row_unit)?,
        },
    })
}

/// Reads `COUNT` unsigned Exp-Golomb codes.
fn read_codes<const COUNT: usize>(reader: &mut impl BitRead) -> Option<[u64; COUNT]> {
    let mut values = [0; COUNT];
    for value in &mut values {
        *value = reader.read_ue("SPS field").ok()?.into();
    }
    Some(values)
}

fn format_codec(profile: [u8; 12]) -> String {
    let [first_byte, a, b, c, d, constraints @ .., level] = profile;
    let space = ["", "A", "B", "C"][usize::from(first_byte >> 6)];
    let tier = if first_byte & 0x20 == 0 { "L" } else { "H" };
    let compatibility = u32::from_be_bytes([a, b, c, d]).reverse_bits();
    let profile_idc = first_byte & 0x1f;
    let mut codec = format!("hvc1.{space}{profile_idc}.{compatibility:x}.{tier}{level}");
    let last_index = constraints.iter().rposition(|&byte| byte != 0);
    for byte in &constraints[..=last_index.unwrap_or(0)] {
        codec += &format!(".{byte:02x}");
    }
    codec
}

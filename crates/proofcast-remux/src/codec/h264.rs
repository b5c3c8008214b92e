//! The decoder configuration of H.264 (ISO/IEC 14496-15, section 5.3.3).

use h264_reader::nal::sps::ChromaInfo;
use h264_reader::rbsp::{BitRead, BitReader, BitReaderError, ByteReader};
use proofcast_media::ParameterSetKind;

use super::video::{ParameterSets, crop_dimension, write_units};
use crate::mp4::write_box;
use crate::track::{MediaFormat, TrackConfig};

/// By `aspect_ratio_idc`, from 1 on (ITU-T H.264, table E-1).
const PIXEL_ASPECT_RATIOS: [[u8; 2]; 16] = [
    [1, 1],
    [12, 11],
    [10, 11],
    [16, 11],
    [40, 33],
    [24, 11],
    [20, 11],
    [32, 11],
    [80, 33],
    [18, 11],
    [15, 11],
    [64, 33],
    [160, 99],
    [4, 3],
    [3, 2],
    [2, 1],
];

const EXTENDED_ASPECT_RATIO_IDC: u32 = 255;

pub(super) fn create_config(pid: u16, parameter_sets: &ParameterSets) -> Option<TrackConfig> {
    let sps_units = parameter_sets.list_units(ParameterSetKind::Sequence);
    let pps_units = parameter_sets.list_units(ParameterSetKind::Picture);
    let (&[_, profile, constraints, level], body) = sps_units.first()?.split_first_chunk()?;
    pps_units.first()?;

    // The fields after the aspect ratio are not read: some encoders truncate them.
    let mut reader = BitReader::new(ByteReader::without_skip(body));
    reader.read_ue("seq_parameter_set_id").ok()?;
    let chroma = ChromaInfo::read(&mut reader, profile.into()).ok()?;
    skip_picture_order(&mut reader).ok()?;
    let (width, height) = read_dimensions(&mut reader, chroma.chroma_array_type()).ok()?;

    let mut entry_boxes = Vec::new();
    write_box(&mut entry_boxes, b"avcC", |output| {
        let sps_count = sps_units.len() as u8;
        output.extend_from_slice(&[1, profile, constraints, level, 0xff, 0xe0 | sps_count]);
        write_units(output, &sps_units);
        output.push(pps_units.len() as u8);
        write_units(output, &pps_units);
        if !matches!(profile, 66 | 77 | 88) {
            output.extend_from_slice(&[
                0xfc | chroma.chroma_format.to_u32() as u8,
                0xf8 | chroma.bit_depth_luma_minus8,
                0xf8 | chroma.bit_depth_chroma_minus8,
                0,
            ]);
        }
    });
    if let Some(ratio) = read_pixel_aspect_ratio(&mut reader) {
        write_box(&mut entry_boxes, b"pasp", |output| {
            output.extend_from_slice(ratio.map(u32::to_be_bytes).as_flattened())
        });
    }
    Some(TrackConfig {
        pid,
        codec: format!("avc1.{profile:02x}{constraints:02x}{level:02x}"),
        format: MediaFormat::Video {
            width: width?,
            height: height?,
        },
        entry_type: *b"avc1",
        entry_boxes,
        silent_frame: None,
    })
}

/// ITU-T H.264, section 7.3.2.1.1.
fn skip_picture_order(reader: &mut impl BitRead) -> Result<(), BitReaderError> {
    reader.read_ue("log2_max_frame_num_minus4")?;
    match reader.read_ue("pic_order_cnt_type")? {
        0 => drop(reader.read_ue("log2_max_pic_order_cnt_lsb_minus4")?),
        1 => {
            reader.skip(1, "delta_pic_order_always_zero_flag")?;
            reader.read_ue("offset_for_non_ref_pic")?;
            reader.read_ue("offset_for_top_to_bottom_field")?;
            for _ in 0..reader.read_ue("num_ref_frames_in_pic_order_cnt_cycle")? {
                reader.read_ue("offset_for_ref_frame")?;
            }
        }
        _ => {}
    }
    reader.read_ue("max_num_ref_frames")?;
    reader.skip(1, "gaps_in_frame_num_value_allowed_flag")
}

fn read_dimensions(
    reader: &mut impl BitRead,
    chroma_array_type: u8,
) -> Result<(Option<u16>, Option<u16>), BitReaderError> {
    let column_count = u64::from(reader.read_ue("pic_width_in_mbs_minus1")?) + 1;
    let row_count = u64::from(reader.read_ue("pic_height_in_map_units_minus1")?) + 1;
    let field_count = 2 - u32::from(reader.read_bit("frame_mbs_only_flag")?);
    reader.skip(field_count, "adaptive and inference flags")?;
    let mut crop = [0; 4];
    if reader.read_bit("frame_cropping_flag")? {
        for offset in &mut crop {
            *offset = u64::from(reader.read_ue("frame_crop_offset")?);
        }
    }
    let column_unit = 1 + u64::from(matches!(chroma_array_type, 1 | 2));
    let row_unit = (1 + u64::from(chroma_array_type == 1)) * u64::from(field_count);
    let height = 16 * row_count * u64::from(field_count);
    Ok((
        crop_dimension(16 * column_count, (crop[0] + crop[1]) * column_unit),
        crop_dimension(height, (crop[2] + crop[3]) * row_unit),
    ))
}

fn read_pixel_aspect_ratio(reader: &mut impl BitRead) -> Option<[u32; 2]> {
    let mut read_bits = |count| reader.read_var::<u32>(count, "aspect ratio").ok();
    // `vui_parameters_present_flag` and `aspect_ratio_info_present_flag`.
    if read_bits(2)? != 0b11 {
        return None;
    }
    let ratio = match read_bits(8)? {
        EXTENDED_ASPECT_RATIO_IDC => [read_bits(16)?, read_bits(16)?],
        idc => (PIXEL_ASPECT_RATIOS.get(idc.checked_sub(1)? as usize)?).map(u32::from),
    };
    (!ratio.contains(&0)).then_some(ratio)
}

//! Writes fragmented MP4 with one track (ISO/IEC 14496-12).

use crate::track::{MediaFormat, Sample, TICKS_PER_SECOND, TrackConfig};

const TRACK_ID: u32 = 1;

/// 1.0 in 16.16 fixed point.
const ONE: u32 = 1 << 16;

const IDENTITY_MATRIX: [u32; 9] = [ONE, 0, 0, 0, ONE, 0, 0, 0, 1 << 30];

/// `sample_depends_on` is 2: it depends on no other sample.
const SYNC_SAMPLE_FLAGS: u32 = 0x0200_0000;

/// `sample_depends_on` is 1, and `sample_is_non_sync_sample` is set.
const NON_SYNC_SAMPLE_FLAGS: u32 = 0x0101_0000;

/// Returns the `ftyp` and `moov` boxes of the track.
pub fn write_init_segment(config: &TrackConfig) -> Vec<u8> {
    let mut output = Vec::new();
    write_box(&mut output, b"ftyp", |output| {
        output.extend_from_slice(b"iso6\0\0\0\0iso6mp41")
    });
    write_box(&mut output, b"moov", |output| {
        write_box(output, b"mvhd", |output| {
            write_words(output, &[0, 0, 0, 1_000, 0, ONE, 0x0100_0000, 0, 0]);
            write_words(output, &IDENTITY_MATRIX);
            write_words(output, &[0, 0, 0, 0, 0, 0, TRACK_ID + 1]);
        });
        write_box(output, b"trak", |output| {
            write_track_header(output, config.format);
            write_box(output, b"mdia", |output| write_media(output, config));
        });
        write_box(output, b"mvex", |output| {
            write_word_box(output, b"trex", &[0, TRACK_ID, 1, 0, 0, 0])
        });
    });
    output
}

/// Returns the `moof` and `mdat` boxes of consecutive `samples`. The first `dts` must not be negative.
pub fn write_fragment(config: &TrackConfig, sequence_number: u32, samples: &[Sample]) -> Vec<u8> {
    const DEFAULT_BASE_IS_MOOF: u32 = 0x02_0000;
    const VERSION_1: u32 = 1 << 24;
    /// A data offset, and a duration, size, flags and composition offset for each sample.
    const RUN_FIELDS: u32 = 0x0f01;

    let (timescale, tick_rate) = (get_timescale(config.format), i64::from(TICKS_PER_SECOND));
    let convert_ticks = |ticks: i64| {
        let remainder = ticks.rem_euclid(tick_rate) * i64::from(timescale) + tick_rate / 2;
        ticks.div_euclid(tick_rate) * i64::from(timescale) + remainder / tick_rate
    };
    let start_time = convert_ticks(samples.first().map_or(0, |sample| sample.dts));
    let data_size: usize = samples.iter().map(|sample| sample.data.len()).sum();
    let mut output = Vec::with_capacity(96 + 16 * samples.len() + data_size);
    let mut data_offset_index = 0;
    write_box(&mut output, b"moof", |output| {
        write_word_box(output, b"mfhd", &[0, sequence_number]);
        write_box(output, b"traf", |output| {
            write_word_box(output, b"tfhd", &[DEFAULT_BASE_IS_MOOF, TRACK_ID]);
            let time_words = [VERSION_1, (start_time >> 32) as u32, start_time as u32];
            write_word_box(output, b"tfdt", &time_words);
            write_box(output, b"trun", |output| {
                write_words(output, &[VERSION_1 | RUN_FIELDS, samples.len() as u32, 0]);
                data_offset_index = output.len() - 4;
                for sample in samples {
                    let duration = convert_ticks(sample.duration.into()) as u32;
                    let offset = convert_ticks(sample.composition_offset.into()) as u32;
                    let flags = match sample.is_sync {
                        true => SYNC_SAMPLE_FLAGS,
                        false => NON_SYNC_SAMPLE_FLAGS,
                    };
                    write_words(output, &[duration, sample.data.len() as u32, flags, offset]);
                }
            });
        });
    });
    let data_offset = output.len() as u32 + 8;
    output[data_offset_index..][..4].copy_from_slice(&data_offset.to_be_bytes());
    write_box(&mut output, b"mdat", |output| {
        for sample in samples {
            output.extend_from_slice(&sample.data);
        }
    });
    output
}

pub(crate) fn write_box(
    output: &mut Vec<u8>,
    box_type: &[u8; 4],
    write_body: impl FnOnce(&mut Vec<u8>),
) {
    let start = output.len();
    write_words(output, &[0, u32::from_be_bytes(*box_type)]);
    write_body(output);
    let size = (output.len() - start) as u32;
    output[start..][..4].copy_from_slice(&size.to_be_bytes());
}

/// Writes the descriptor of an audio stream (ISO/IEC 14496-1, section 7.2.6).
/// `specific_config` has at most 100 bytes.
pub(crate) fn write_esds(output: &mut Vec<u8>, object_type: u8, specific_config: &[u8]) {
    const AUDIO_STREAM_TYPE: u8 = 0x15;
    let size = specific_config.len() as u8;
    write_box(output, b"esds", |output| {
        output.extend_from_slice(&[0, 0, 0, 0, 3, 23 + size, 0, 0, 0]);
        output.extend_from_slice(&[4, 15 + size, object_type, AUDIO_STREAM_TYPE]);
        output.extend_from_slice(&[0; 11]);
        output.extend_from_slice(&[5, size]);
        output.extend_from_slice(specific_config);
        output.extend_from_slice(&[6, 1, 2]);
    });
}

fn write_track_header(output: &mut Vec<u8>, format: MediaFormat) {
    const ENABLED_IN_MOVIE: u32 = 3;
    let (volume, width, height) = match format {
        MediaFormat::Video { width, height } => (0, u32::from(width), u32::from(height)),
        MediaFormat::Audio { .. } => (0x0100_0000, 0, 0),
    };
    write_box(output, b"tkhd", |output| {
        write_words(output, &[ENABLED_IN_MOVIE, 0, 0, TRACK_ID, 0, 0, 0, 0, 0]);
        write_words(output, &[volume]);
        write_words(output, &IDENTITY_MATRIX);
        write_words(output, &[width << 16, height << 16]);
    });
}

fn write_media(output: &mut Vec<u8>, config: &TrackConfig) {
    const UNDETERMINED_LANGUAGE: u32 = 0x55c4_0000;
    const SELF_CONTAINED: u32 = 1;
    let (handler, header_type, header): (_, _, &[u32]) = match config.format {
        MediaFormat::Video { .. } => (b"vide", b"vmhd", &[1, 0, 0]),
        MediaFormat::Audio { .. } => (b"soun", b"smhd", &[0, 0]),
    };
    let timescale = get_timescale(config.format);
    write_word_box(
        output,
        b"mdhd",
        &[0, 0, 0, timescale, 0, UNDETERMINED_LANGUAGE],
    );
    write_box(output, b"hdlr", |output| {
        write_words(output, &[0, 0, u32::from_be_bytes(*handler), 0, 0, 0]);
        output.push(0);
    });
    write_box(output, b"minf", |output| {
        write_word_box(output, header_type, header);
        write_box(output, b"dinf", |output| {
            write_box(output, b"dref", |output| {
                write_words(output, &[0, 1]);
                write_word_box(output, b"url ", &[SELF_CONTAINED]);
            });
        });
        write_box(output, b"stbl", |output| {
            write_box(output, b"stsd", |output| {
                write_words(output, &[0, 1]);
                write_sample_entry(output, config);
            });
            write_word_box(output, b"stts", &[0, 0]);
            write_word_box(output, b"stsc", &[0, 0]);
            write_word_box(output, b"stsz", &[0, 0, 0]);
            write_word_box(output, b"stco", &[0, 0]);
        });
    });
}

fn write_sample_entry(output: &mut Vec<u8>, config: &TrackConfig) {
    const DATA_REFERENCE_INDEX: u32 = 1;
    write_box(output, &config.entry_type, |output| {
        write_words(output, &[0, DATA_REFERENCE_INDEX, 0, 0]);
        match config.format {
            MediaFormat::Video { width, height } => {
                let size = u32::from(width) << 16 | u32::from(height);
                write_words(output, &[0, 0, size, 72 * ONE, 72 * ONE, 0]);
                // One frame per sample, no compressor name, and 24 bits of color.
                output.extend_from_slice(&[0, 1]);
                write_words(output, &[0, 0, 0, 0, 0, 0, 0, 0, 0x0018_ffff]);
            }
            MediaFormat::Audio {
                sample_rate,
                channel_count,
            } => {
                // A rate that exceeds the field is only in the codec's own box.
                let rate = sample_rate.checked_mul(ONE).unwrap_or(0);
                write_words(output, &[u32::from(channel_count) << 16 | 16, 0, rate]);
            }
        }
        output.extend_from_slice(&config.entry_boxes);
    });
}

fn get_timescale(format: MediaFormat) -> u32 {
    match format {
        MediaFormat::Video { .. } => TICKS_PER_SECOND,
        MediaFormat::Audio { sample_rate, .. } => sample_rate,
    }
}

fn write_word_box(output: &mut Vec<u8>, box_type: &[u8; 4], words: &[u32]) {
    write_box(output, box_type, |output| write_words(output, words));
}

fn write_words(output: &mut Vec<u8>, words: &[u32]) {
    for word in words {
        output.extend_from_slice(&word.to_be_bytes());
    }
}

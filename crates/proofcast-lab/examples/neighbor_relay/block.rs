//! The source's blocks.

use crate::bitmap::{Bitmap, MANIFEST, MAX_DATA_COUNT};
use crate::config::{Config, Time};

pub struct Block {
    pub source_times: Vec<Time>,
    pub sealed_at: Time,
    pub stripes: Vec<Bitmap>,
    pub all: Bitmap,
    pub withholders: Vec<usize>,
}

/// 3 Mb/s at 50 frames a second, with a keyframe of 8 times the size every 2 s. Block 0 is unused.
pub fn create_blocks(config: &Config) -> Vec<Block> {
    let stripe_size = MAX_DATA_COUNT / config.data_stripe_count;
    let create_block = |source_times: Vec<Time>, sealed_at: Time| {
        let existing = (!0 << MAX_DATA_COUNT) | ((1 << source_times.len()) - 1);
        let mut stripes: Vec<Bitmap> = (0..config.data_stripe_count + config.parity_stripe_count)
            .map(|stripe| {
                ((1u64 << stripe_size) - 1) << (stripe * stripe_size) & existing & !MANIFEST
            })
            .collect();
        if config.uses_parents {
            stripes.extend([MANIFEST; 2]);
        }
        Block {
            all: stripes.iter().fold(MANIFEST, |all, stripe| all | stripe),
            source_times,
            sealed_at,
            stripes,
            withholders: vec![],
        }
    };
    let (mut blocks, mut open_times, mut byte_count) =
        (vec![create_block(vec![], 0.)], Vec::<Time>::new(), 0.);
    for frame in 0..(config.duration / 20.) as usize {
        let time = frame as f64 * 20.;
        if let Some(&first_time) = open_times
            .first()
            .filter(|first_time| time > **first_time + 170.)
        {
            blocks.push(create_block(
                std::mem::take(&mut open_times),
                first_time + 170.,
            ));
        }
        byte_count += 750e3 / 107. * if frame % 100 == 0 { 8. } else { 1. };
        while byte_count >= 1316. {
            byte_count -= 1316.;
            open_times.push(time);
            if open_times.len() == MAX_DATA_COUNT {
                blocks.push(create_block(std::mem::take(&mut open_times), time));
            }
        }
    }
    blocks
}

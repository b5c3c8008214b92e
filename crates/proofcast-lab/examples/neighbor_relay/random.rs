//! A seeded generator.

use crate::bitmap::{Bitmap, iterate_bits};
use crate::config::Time;

pub struct Random(pub u64);

impl Random {
    pub fn next_ratio(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let mut value = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
        value = (value ^ (value >> 27)).wrapping_mul(0x94d049bb133111eb);
        ((value ^ (value >> 31)) >> 11) as f64 / (1u64 << 53) as f64
    }
    pub fn next_index(&mut self, count: usize) -> usize {
        (self.next_ratio() * count as f64) as usize
    }
    pub fn next_interval(&mut self, mean: Time) -> Time {
        -mean * (1. - self.next_ratio()).ln()
    }
    pub fn next_permutation(&mut self, count: usize) -> Vec<usize> {
        let mut indices: Vec<usize> = (0..count).collect();
        for index in 1..count {
            indices.swap(index, self.next_index(index + 1));
        }
        indices
    }
    /// Takes up to `count` consecutive set bits, from a random offset.
    pub fn select_bits(&mut self, bitmap: Bitmap, count: u32) -> Bitmap {
        let offset = self.next_index(64) as u32;
        iterate_bits(bitmap.rotate_right(offset))
            .take(count as usize)
            .fold(0, |all, bit| all | bit)
            .rotate_left(offset)
    }
}

//! Independent random streams from one seed, so that a change to one part of a run leaves the draws
//! of the other parts as they were.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Returns the 32 bytes that `seed` assigns to item `index` of `domain`.
pub fn derive_seed(seed: u64, domain: &str, index: u64) -> [u8; 32] {
    blake3::derive_key(
        domain,
        [seed.to_le_bytes(), index.to_le_bytes()].as_flattened(),
    )
}

pub fn create_generator(seed: u64, domain: &str, index: u64) -> SmallRng {
    SmallRng::from_seed(derive_seed(seed, domain, index))
}

pub fn draw_exponential(random: &mut impl Rng, mean: f64) -> f64 {
    -mean * random.sample::<f64, _>(rand::distr::Open01).ln()
}

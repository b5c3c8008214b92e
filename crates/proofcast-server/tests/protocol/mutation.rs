//! Seeded mutation of encoded messages.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Returns `original` after one or two edits, which favor the boundary values of varint fields.
pub fn mutate_bytes(random: &mut StdRng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=2) {
        if bytes.is_empty() {
            break;
        }
        // Most fields precede the payload or the padding.
        let limit = *[8, 48, bytes.len()].choose(random).unwrap();
        let index = random.random_range(0..limit.min(bytes.len()));
        match random.random_range(0..8) {
            0 => bytes.truncate(index),
            1 => bytes.insert(index, random.random()),
            2 => random.fill(&mut bytes[index..]),
            3 | 4 => bytes[index] ^= 1 << random.random_range(0..8),
            _ => {
                let (value, remainder) =
                    postcard::take_from_bytes(&bytes[index..]).unwrap_or((0u64, &bytes[index..]));
                let maximum = u64::MAX >> [0, 1, 6, 32, 48, 56].choose(random).unwrap();
                let replacements = [
                    0,
                    maximum,
                    maximum - 1,
                    value ^ 1 << random.random_range(0..64),
                ];
                let varint = postcard::to_stdvec(replacements.choose(random).unwrap()).unwrap();
                bytes = [&bytes[..index], &varint, remainder].concat();
            }
        }
    }
    bytes
}

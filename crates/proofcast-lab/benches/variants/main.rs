//! Times the rejected authentication schemes, erasure codes and hashes beside the product's own.
//! docs/performance.md gives the commands, and journal/verification-cost.md the decisions.

mod authentication;
mod erasure;

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use proofcast_proto::CHUNK_SIZE;
use rand::RngCore;
use sha2::{Digest, Sha256};

const DATA_COUNT: usize = 48;
const PARITY_COUNT: usize = 4;

/// Every timed block lacks these data chunks, so every figure includes decoding.
const LOST_INDICES: [usize; 2] = [5, 31];

fn main() {
    let mut media = vec![0; DATA_COUNT * CHUNK_SIZE];
    rand::rng().fill_bytes(&mut media);
    let media = Bytes::from(media);
    println!("microseconds: median (minimum to maximum) of 9 rounds");
    measure_operation("hash one chunk: SHA-256", 1, || {
        Sha256::digest(black_box(&media[..CHUNK_SIZE]))
    });
    measure_operation("hash one chunk: BLAKE3", 1, || {
        blake3::hash(black_box(&media[..CHUNK_SIZE]))
    });
    erasure::compare_libraries(&media);
    authentication::compare_schemes(&media);
}

/// Prints the time of `operation` divided by `unit_count`.
fn measure_operation<T>(name: &str, unit_count: usize, mut operation: impl FnMut() -> T) {
    const ITERATION_COUNT: usize = 50;
    let mut rounds = [0.0; 9].map(|_| {
        let started_at = Instant::now();
        for _ in 0..ITERATION_COUNT {
            black_box(operation());
        }
        started_at.elapsed().as_secs_f64() * 1e6 / (ITERATION_COUNT * unit_count) as f64
    });
    rounds.sort_by(f64::total_cmp);
    println!(
        "{name:<58} {:8.2} ({:.2} to {:.2})",
        rounds[4], rounds[0], rounds[8]
    );
}

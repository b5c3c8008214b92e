//! Sets of one block's contents.

/// Bits 0 to 47 are data chunks, bits 48 to 62 are parity chunks, and bit 63 is the manifest.
pub type Bitmap = u64;

pub const MANIFEST: Bitmap = 1 << 63;
pub const MAX_DATA_COUNT: usize = 48;
pub const CHUNK_BYTES: f64 = 1436.0;
pub const MANIFEST_BYTES: f64 = 1900.0;

pub fn iterate_bits(mut bitmap: Bitmap) -> impl Iterator<Item = Bitmap> {
    std::iter::from_fn(move || {
        (bitmap != 0).then(|| {
            let bit = bitmap & bitmap.wrapping_neg();
            bitmap ^= bit;
            bit
        })
    })
}

pub fn count_chunks(bitmap: Bitmap) -> u32 {
    (bitmap & !MANIFEST).count_ones()
}
pub fn get_size(bit: Bitmap) -> f64 {
    if bit == MANIFEST {
        MANIFEST_BYTES
    } else {
        CHUNK_BYTES
    }
}

//! Reed-Solomon parity over the chunks of one block: ISA-L's Cauchy code over GF(2^8).

use std::borrow::Cow;

use bytes::Bytes;
use rusty_erasure::kernel::Kernels;
use rusty_erasure::{Coder, Matrix, best_kernels};

/// The SIMD kernels handle the bytes after the last multiple of this size one at a time.
const SIMD_WIDTH: usize = 64;

/// Returns `parity_count` parity shards, each as long as the first of `data`.
pub fn encode_parity(data: &[Bytes], parity_count: usize) -> Vec<Vec<u8>> {
    encode_with_kernels(best_kernels(), data, parity_count)
}

/// Returns the missing data shards with their indices, padded to `shard_size`.
/// `shards` holds the data shards and then the parity shards.
pub fn recover_data(
    shards: &[Option<&[u8]>],
    data_count: usize,
    shard_size: usize,
) -> Option<Vec<(usize, Vec<u8>)>> {
    recover_with_kernels(best_kernels(), shards, data_count, shard_size)
}

fn encode_with_kernels(kernels: Kernels, data: &[Bytes], parity_count: usize) -> Vec<Vec<u8>> {
    let Some(coder) = create_coder(kernels, data.len(), parity_count) else {
        return Vec::new();
    };
    let shards: Vec<_> = data
        .iter()
        .map(|shard| pad_shard(shard, data[0].len()))
        .collect();
    let shards: Vec<&[u8]> = shards.iter().map(AsRef::as_ref).collect();
    let mut parity = vec![vec![0; data[0].len()]; parity_count];
    coder
        .encode(&shards, &mut borrow_shards(&mut parity))
        .expect("the shards have equal sizes");
    parity
}

fn recover_with_kernels(
    kernels: Kernels,
    shards: &[Option<&[u8]>],
    data_count: usize,
    shard_size: usize,
) -> Option<Vec<(usize, Vec<u8>)>> {
    let code = Matrix::cauchy(data_count, shards.len().checked_sub(data_count)?).ok()?;
    let missing_indices = Vec::from_iter((0..data_count).filter(|index| shards[*index].is_none()));
    // The SIMD kernels of rusty_erasure 0.4.3 panic on an empty list of output shards.
    if missing_indices.is_empty() {
        return Some(Vec::new());
    }
    let (source_indices, sources): (Vec<_>, Vec<_>) = (shards.iter().enumerate())
        .filter_map(|(index, shard)| Some((index, (*shard)?)))
        .take(data_count)
        .unzip();
    let matrix = create_decoding_matrix(&code, &source_indices, &missing_indices)?;
    let stride = shard_size.max(1).next_multiple_of(SIMD_WIDTH);
    let mut buffer = Vec::with_capacity(stride * data_count);
    for source in sources {
        let end = buffer.len() + stride;
        buffer.extend_from_slice(source.get(..shard_size).unwrap_or(source));
        buffer.resize(end, 0);
    }
    let mut recovered = vec![vec![0; stride]; missing_indices.len()];
    (Coder::with_kernels(matrix, kernels).ok()?)
        .encode(
            &Vec::from_iter(buffer.chunks(stride)),
            &mut borrow_shards(&mut recovered),
        )
        .ok()?;
    recovered
        .iter_mut()
        .for_each(|shard| shard.truncate(shard_size));
    Some(missing_indices.into_iter().zip(recovered).collect())
}

/// Returns the code whose data are the shards at `source_indices`, and whose parity are the data
/// shards at `missing_indices`. Returns `None` if there are too few sources.
///
/// Each parity source is one equation in the missing shards, so this inverts a matrix of their count
/// and not, as `Coder::recover` does, one of the count of all data shards.
fn create_decoding_matrix(
    code: &Matrix,
    source_indices: &[usize],
    missing_indices: &[usize],
) -> Option<Matrix> {
    let data_count = code.cols();
    let parity_indices = source_indices.get(data_count - missing_indices.len()..data_count)?;
    // An equation has the coefficient 1 for its own parity shard, and 0 for the others.
    let get_coefficient =
        |row: usize, column| code.get(row, column).unwrap_or(u8::from(row == column));
    let select_columns = |columns: &[usize]| {
        let coefficients = (parity_indices.iter())
            .flat_map(|row| columns.iter().map(|column| get_coefficient(*row, *column)));
        Matrix::from_bytes(parity_indices.len(), columns.len(), coefficients.collect()).ok()
    };
    let inverse = select_columns(missing_indices)?.invert().ok()?;
    let solution = inverse.multiply(&select_columns(source_indices)?).ok()?;
    let identity = &code.as_bytes()[..data_count * data_count];
    let row_count = data_count + missing_indices.len();
    Matrix::from_bytes(
        row_count,
        data_count,
        [identity, solution.as_bytes()].concat(),
    )
    .ok()
}

/// Returns `None` if either count is 0.
fn create_coder(kernels: Kernels, data_count: usize, parity_count: usize) -> Option<Coder> {
    Matrix::cauchy(data_count, parity_count)
        .and_then(|matrix| Coder::with_kernels(matrix, kernels))
        .ok()
}

fn borrow_shards(shards: &mut [Vec<u8>]) -> Vec<&mut [u8]> {
    shards.iter_mut().map(Vec::as_mut_slice).collect()
}

fn pad_shard(shard: &[u8], size: usize) -> Cow<'_, [u8]> {
    let mut shard = Cow::Borrowed(shard);
    if shard.len() != size {
        shard.to_mut().resize(size, 0);
    }
    shard
}

#[cfg(test)]
mod tests;

//! Reed-Solomon parity over the chunks of one block.

use std::borrow::Cow;

use bytes::Bytes;

/// Returns `parity_count` parity shards, each as long as the first of `data`.
pub(crate) fn encode_parity(data: &[Bytes], parity_count: usize) -> Vec<Vec<u8>> {
    let Some(first) = data.first().filter(|_| parity_count > 0) else {
        return Vec::new();
    };
    let shards = data.iter().map(|shard| pad_shard(shard, first.len()));
    reed_solomon_simd::encode(data.len(), parity_count, shards)
        .expect("a block has at most 64 shards of whole packets")
}

/// Returns the missing data shards with their indices, padded to `shard_size`.
/// `shards` holds the data shards and then the parity shards.
pub(crate) fn recover_data(
    shards: &[Option<&[u8]>],
    data_count: usize,
    shard_size: usize,
) -> Option<Vec<(usize, Vec<u8>)>> {
    let (data, parity) = shards.split_at_checked(data_count)?;
    let [present_data, present_parity] = [data, parity].map(|shards| {
        shards
            .iter()
            .enumerate()
            .filter_map(|(index, shard)| Some((index, pad_shard((*shard)?, shard_size))))
    });
    let recovered =
        reed_solomon_simd::decode(data.len(), parity.len(), present_data, present_parity);
    Some(recovered.ok()?.into_iter().collect())
}

fn pad_shard(shard: &[u8], size: usize) -> Cow<'_, [u8]> {
    let mut shard = Cow::Borrowed(shard);
    if shard.len() != size {
        shard.to_mut().resize(size, 0);
    }
    shard
}

//! Decodes the same loss with each Reed-Solomon library. A block's chunk count varies, so each
//! decode includes setting up its codec, except where the name says that the codec is kept.

use proofcast_proto::CHUNK_SIZE;

use crate::{DATA_COUNT, LOST_INDICES, PARITY_COUNT, measure_operation};

pub fn compare_libraries(media: &[u8]) {
    let data: Vec<&[u8]> = media.chunks(CHUNK_SIZE).collect();
    measure_leopard(&data);
    measure_vandermonde(&data);
    measure_cauchy(&data, "auto");
    measure_cauchy(&data, "scalar");
}

fn measure_leopard(data: &[&[u8]]) {
    let parity = reed_solomon_simd::encode(DATA_COUNT, PARITY_COUNT, data).unwrap();
    measure_operation("decode one block: reed-solomon-simd", 1, || {
        let received = data
            .iter()
            .enumerate()
            .filter(|(index, _)| !LOST_INDICES.contains(index));
        let recovered = reed_solomon_simd::decode(
            DATA_COUNT,
            PARITY_COUNT,
            received,
            parity.iter().enumerate(),
        )
        .unwrap();
        assert!(
            LOST_INDICES
                .iter()
                .all(|index| recovered[index] == data[*index])
        );
    });
}

fn measure_vandermonde(data: &[&[u8]]) {
    let create_codec =
        || reed_solomon_erasure::galois_8::ReedSolomon::new(DATA_COUNT, PARITY_COUNT).unwrap();
    let kept_codec = create_codec();
    let mut parity = vec![vec![0; CHUNK_SIZE]; PARITY_COUNT];
    kept_codec.encode_sep(data, &mut parity).unwrap();
    let decode_block = |codec: &reed_solomon_erasure::galois_8::ReedSolomon| {
        let mut shards: Vec<_> = drop_lost_shards(data, &parity)
            .iter()
            .map(|shard| shard.map(<[u8]>::to_vec))
            .collect();
        codec.reconstruct_data(&mut shards).unwrap();
        assert!(
            LOST_INDICES
                .iter()
                .all(|index| shards[*index].as_deref() == Some(data[*index]))
        );
    };
    measure_operation("decode one block: reed-solomon-erasure", 1, || {
        decode_block(&create_codec())
    });
    measure_operation(
        "decode one block: reed-solomon-erasure, codec kept",
        1,
        || decode_block(&kept_codec),
    );
}

fn measure_cauchy(data: &[&[u8]], kernel_name: &str) {
    let create_coder = || {
        let matrix = rusty_erasure::Matrix::cauchy(DATA_COUNT, PARITY_COUNT).unwrap();
        rusty_erasure::Coder::with_kernels(
            matrix,
            rusty_erasure::kernels_named(kernel_name).unwrap(),
        )
        .unwrap()
    };
    let mut parity = vec![vec![0; CHUNK_SIZE]; PARITY_COUNT];
    create_coder()
        .encode(
            data,
            &mut parity.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>(),
        )
        .unwrap();
    measure_operation(
        &format!("decode one block: rusty_erasure, {kernel_name} kernels"),
        1,
        || {
            let mut recovered = LOST_INDICES.map(|_| vec![0; CHUNK_SIZE]);
            create_coder()
                .recover(
                    &drop_lost_shards(data, &parity),
                    &LOST_INDICES,
                    &mut recovered.each_mut().map(Vec::as_mut_slice),
                )
                .unwrap();
            assert!(
                LOST_INDICES
                    .iter()
                    .zip(recovered)
                    .all(|(index, shard)| shard == data[*index])
            );
        },
    );
}

pub fn drop_lost_shards<'a>(data: &[&'a [u8]], parity: &'a [Vec<u8>]) -> Vec<Option<&'a [u8]>> {
    let shards = data.iter().copied().chain(parity.iter().map(Vec::as_slice));
    shards
        .enumerate()
        .map(|(index, shard)| (!LOST_INDICES.contains(&index)).then_some(shard))
        .collect()
}

//! Bit fields, most significant bit first.

/// Packs `fields`, each a value and its count of bits, and pads the last byte with zeros.
pub(super) fn pack_bits(fields: &[(u32, u32)]) -> Vec<u8> {
    let bits = (fields.iter()).flat_map(|&(value, count)| {
        (0..count)
            .rev()
            .map(move |shift| value.unbounded_shr(shift) as u8 & 1)
    });
    let mut bytes = Vec::new();
    for (index, bit) in bits.enumerate() {
        bytes.resize(index / 8 + 1, 0);
        bytes[index / 8] |= bit << (7 - index % 8);
    }
    bytes
}

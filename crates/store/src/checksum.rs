//! The checksum in front of a stored value, which neither etcd nor the embedded database verifies when it reads.
//!
//! A value is stored as [`MARK`], a checksum of its key and its bytes, and then those bytes. One from before
//! [`Feature::StoreChecksums`](catena_types::Feature::StoreChecksums) has neither, so either without the other is damage.

use catena_types::xxh3::{xxh3_64, xxh3_64_with_seed};

/// No log segment or record begins with the first of these bytes.
const MARK: [u8; 8] = *b"\xcasummed\x01";
const HEADER_BYTES: usize = 16;

fn checksum(key: &[u8], value: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

/// What to store for `value`.
pub fn add(key: &[u8], value: &[u8]) -> Vec<u8> {
    [&MARK, &checksum(key, value), value].concat()
}

/// Where the value begins in `stored`, or `None` if it is damaged.
pub fn verify(key: &[u8], stored: &[u8]) -> Option<usize> {
    let matches = stored
        .split_at_checked(HEADER_BYTES)
        .is_some_and(|(header, value)| header.ends_with(&checksum(key, value)));
    (stored.starts_with(&MARK) == matches).then_some(if matches { HEADER_BYTES } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_damage_and_a_value_without_a_checksum_is_not() {
        let value = b"a value that is longer than a header";
        let stored = add(b"key", value);
        assert_eq!((verify(b"key", &stored), verify(b"key", value)), (Some(HEADER_BYTES), Some(0)));
        assert_eq!(verify(b"kex", &stored), None);
        for bit in 0..8 * stored.len() {
            let mut flipped = stored.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(verify(b"key", &flipped), None, "bit {bit}");
        }
    }
}

//! The 64-bit XXH3 of one whole block, with AVX-512. `twox-hash` stops at AVX2, which takes twice as long.

use std::arch::x86_64::*;

use twox_hash::xxhash3_64::SecretBuffer;

use crate::BLOCK_BYTES;

/// The constants of the XXH3 specification.
const PRIMES_32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
const PRIMES_64: [u64; 5] = [
    0x9e37_79b1_85eb_ca87,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x27d4_eb2f_1656_67c5,
];
const AVALANCHE_PRIME: u64 = 0x1656_6791_9e37_79f9;
const STRIPE_BYTES: usize = 64;
/// The sums are scrambled between rounds of this many stripes.
const ROUND_STRIPES: usize = 16;
/// Offsets in the secret.
const MERGE_KEY: usize = 11;
const LAST_STRIPE_KEY: usize = 121;
const SCRAMBLE_KEY: usize = 128;

/// `None` unless the bytes are a whole block and the processor has the instructions.
pub fn try_hash(bytes: &[u8]) -> Option<u64> {
    let block = bytes.try_into().ok()?;
    // SAFETY: the processor has the feature.
    is_x86_feature_detected!("avx512f").then(|| unsafe { hash(block) })
}

#[target_feature(enable = "avx512f")]
fn hash(block: &[u8; BLOCK_BYTES as usize]) -> u64 {
    let secret = SecretBuffer::default().into_secret();
    let mut keys: [_; ROUND_STRIPES] = std::array::from_fn(|stripe| load(&secret[8 * stripe..]));
    let ([a, b, c], [p, q, r, s, t]) = (PRIMES_32.map(u64::cast_signed), PRIMES_64.map(u64::cast_signed));
    let mut sums = _mm512_setr_epi64(c, p, q, r, s, b, t, a);
    let (last, rounds) = block.as_chunks().0.split_last().expect("a block has rounds");
    for round in rounds {
        sums = scramble(_mm512_add_epi64(sums, sum_of(round, &keys)), load(&secret[SCRAMBLE_KEY..]));
    }
    keys[ROUND_STRIPES - 1] = load(&secret[LAST_STRIPE_KEY..]);
    sums = _mm512_xor_si512(_mm512_add_epi64(sums, sum_of(last, &keys)), load(&secret[MERGE_KEY..]));
    // SAFETY: both types are 64 bytes of plain integers.
    merge(unsafe { std::mem::transmute::<__m512i, [[u64; 2]; 4]>(sums) })
}

#[inline(always)]
fn load(bytes: &[u8]) -> __m512i {
    // SAFETY: the slice has the vector's length, and any bytes are a valid vector.
    unsafe { bytes[..STRIPE_BYTES].as_ptr().cast::<__m512i>().read_unaligned() }
}

/// Each word is also added to its neighbour's sum. Addition commutes, so one swap serves a whole round.
#[inline]
#[target_feature(enable = "avx512f")]
fn sum_of(round: &[u8; ROUND_STRIPES * STRIPE_BYTES], keys: &[__m512i; ROUND_STRIPES]) -> __m512i {
    let (mut products, mut words) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for (stripe, &key) in round.as_chunks::<STRIPE_BYTES>().0.iter().zip(keys) {
        let keyed = _mm512_xor_si512(load(stripe), key);
        products = _mm512_add_epi64(products, _mm512_mul_epu32(keyed, _mm512_srli_epi64(keyed, 32)));
        words = _mm512_add_epi64(words, load(stripe));
    }
    _mm512_add_epi64(products, _mm512_shuffle_epi32(words, _MM_PERM_BADC))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn scramble(sums: __m512i, key: __m512i) -> __m512i {
    let mixed = _mm512_xor_si512(_mm512_xor_si512(sums, _mm512_srli_epi64(sums, 47)), key);
    _mm512_mullox_epi64(mixed, _mm512_set1_epi64(PRIMES_32[0].cast_signed()))
}

fn merge(pairs: [[u64; 2]; 4]) -> u64 {
    let folded = pairs.map(|[a, b]| u128::from(a) * u128::from(b)).map(|it| it as u64 ^ (it >> 64) as u64);
    let sum = folded.into_iter().fold(u64::from(BLOCK_BYTES).wrapping_mul(PRIMES_64[0]), u64::wrapping_add);
    let spread = (sum ^ sum >> 37).wrapping_mul(AVALANCHE_PRIME);
    spread ^ spread >> 32
}

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_64;

    use super::*;

    #[test]
    fn a_block_at_any_alignment_has_the_librarys_hash() {
        let bytes =
            Vec::from_iter((0..2 * BLOCK_BYTES).map(|it| XxHash3_64::oneshot(&it.to_le_bytes()) as u8));
        for block in bytes.windows(BLOCK_BYTES as usize).step_by(61) {
            assert_eq!(crate::xxh3::xxh3_64(block), XxHash3_64::oneshot(block));
        }
    }
}

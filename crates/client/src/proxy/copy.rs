//! The copy out of a [window](super::window), which is nearly all that the proxy adds to the cost of a large read.
//!
//! An ordinary store first loads its cache line, only to overwrite it. A non-temporal store skips that load, but leaves
//! the bytes outside the processor's cache. That pays only where they would have been evicted before their use anyway.

/// As `into.copy_from_slice(from)`, with non-temporal stores on processors that have AVX.
pub fn copy_non_temporal(into: &mut [u8], from: &[u8]) {
    assert_eq!(into.len(), from.len());
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx") {
        // SAFETY: the processor has AVX.
        return unsafe { copy_with_avx(into, from) };
    }
    into.copy_from_slice(from);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx")]
fn copy_with_avx(into: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::{__m256i, _mm_sfence, _mm256_loadu_si256, _mm256_stream_si256};

    // SAFETY: any 32 bytes are a valid vector, and any vector is 32 valid bytes.
    let (head, vectors, tail) = unsafe { into.align_to_mut::<__m256i>() };
    let (from_head, rest) = from.split_at(head.len());
    let (from_vectors, from_tail) = rest.split_at(size_of_val(vectors));
    head.copy_from_slice(from_head);
    tail.copy_from_slice(from_tail);
    for (vector, bytes) in vectors.iter_mut().zip(from_vectors.as_chunks::<32>().0) {
        // SAFETY: `bytes` is as long as a vector, `vector` is aligned, and nothing touches it before the fence.
        unsafe { _mm256_stream_si256(vector, _mm256_loadu_si256(bytes.as_ptr().cast())) };
    }
    // Without the fence, another thread could learn that the read has ended before it can see the bytes.
    _mm_sfence();
}

#[cfg(test)]
mod tests {
    use super::copy_non_temporal;

    #[test]
    fn every_alignment_and_length_is_copied_and_nothing_beyond_it() {
        let from = Vec::from_iter(1..=200u8);
        for start in 0..64 {
            for length in 0..from.len() {
                let (mut found, mut expected) = ([0; 300], [0; 300]);
                copy_non_temporal(&mut found[start..][..length], &from[1..][..length]);
                expected[start..][..length].copy_from_slice(&from[1..][..length]);
                assert_eq!(found, expected, "{length} bytes at {start}");
            }
        }
    }
}

//! XXH3, with the widest vector instructions that the processor has. Its values are stored on drives and decide where
//! chunks lie, so the tests pin them.

#[cfg(target_arch = "x86_64")]
mod avx512;

use twox_hash::{XxHash3_64, XxHash3_128};

pub fn xxh3_64(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(hash) = avx512::try_hash(bytes) {
        return hash;
    }
    XxHash3_64::oneshot(bytes)
}

pub fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

pub fn xxh3_128(bytes: &[u8]) -> u128 {
    XxHash3_128::oneshot(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the reference implementation in C, with a length for each of its code paths: the length, and then the 64-bit
    /// hash, the same with the seed 7, and the 128-bit hash.
    const VECTORS: &[(usize, u64, u64, u128)] = &[
        (0, 0x2d06800538d394c2, 0x913ae0873e9b7eb8, 0x99aa06d3014798d86001c324468d497f),
        (3, 0x5f4299fc161c9cbb, 0x3868dcb498f6507c, 0xe3b55f57945a17cf5f4299fc161c9cbb),
        (8, 0x3a1c2d7c85af88f8, 0xdb86d781f5b8bd4a, 0xe1e4432a62217fe4cfd50c61c8bb98c1),
        (16, 0x8355e3a6f61770db, 0xee0b9003ece2cff1, 0x72950631827607e2842812cc870dcae2),
        (24, 0xeb173b2aa3b5397a, 0x50e080f42c3fd60d, 0xbcb7bbf24fcbfc6148f9b79ee9ca6dac),
        (40, 0xcdb099831361923c, 0xeafb250c88f8a90c, 0xac0d2e5529ce03e1adf48697ba2c0f24),
        (128, 0x85c6174c7ff4c46b, 0x0de8157dd7737803, 0x14792fc3af88dc6c05321a0b64d67b41),
        (240, 0x375a384d957fe865, 0x7c241a22d405c084, 0x65b5be86da5540e7c92b68e16f83bbb6),
        (241, 0x02e8cd95421c6d02, 0xd8f2ad256b03a316, 0x1da1cb61bcb8a2a102e8cd95421c6d02),
        (4097, 0xb69d29f17d48293f, 0x9e8463f2a2fb9fc8, 0x0f77b4bc73e3337db69d29f17d48293f),
        (32768, 0xe39cdfc79c863d7c, 0x2b11d9b32705698f, 0xd2c5641125a310a8e39cdfc79c863d7c),
    ];

    #[test]
    fn the_hashes_are_those_of_the_reference_implementation() {
        for &(length, plain, seeded, wide) in VECTORS {
            let bytes = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let found = (xxh3_64(&bytes), xxh3_64_with_seed(&bytes, 7), xxh3_128(&bytes));
            assert_eq!(found, (plain, seeded, wide), "{length} bytes");
        }
    }
}

//! The contents of every file: a function of a seed and the position, cheap to make and to check.
//!
//! Each 4 KiB block is one fixed table of random bytes, XORed with a word hashed from the seed and the
//! block's number. The table tells positions within a block apart and the word tells blocks and files
//! apart, so no two blocks repeat for a compressor or a deduplicator. The table stays in the first-level
//! cache, and the loops are plain enough to vectorise on any processor.

use std::sync::LazyLock;

const BLOCK_BYTES: usize = 4096;

/// Spreads a version over a whole word, reversibly.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const GATHER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SPREAD.wrapping_mul(GATHER) == 1);

static TABLE: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..BLOCK_BYTES as u64 / 8).flat_map(|index| hash(0, index).to_le_bytes()).collect());

/// The `index`th output of SplitMix64.
pub fn hash(seed: u64, index: u64) -> u64 {
    let mut word = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(SPREAD));
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// The expected contents of one file, which can be generated or checked at any offset.
#[derive(Clone, Copy)]
pub struct Pattern {
    seed: u64,
    version_mask: u64,
}

/// The first byte of a read that differs from what was written.
#[derive(Debug, PartialEq)]
pub struct WrongByte {
    pub offset: u64,
    pub expected: u8,
    pub found: u8,
}

impl std::fmt::Display for WrongByte {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { offset, expected, found } = self;
        write!(formatter, "wrong byte at offset {offset}: wrote {expected:#04x}, read {found:#04x}")
    }
}

impl std::error::Error for WrongByte {}

impl Pattern {
    pub fn new(seed: u64) -> Self {
        Self { seed, version_mask: 0 }
    }

    /// An unrelated pattern for each `index`.
    pub fn child(self, index: u64) -> Self {
        Self::new(hash(!self.seed, index))
    }

    /// An unrelated pattern for each `name`.
    pub fn named(self, name: &str) -> Self {
        name.bytes().fold(self, |pattern, byte| pattern.child(byte.into()))
    }

    /// A number that is as arbitrary as the pattern, and as repeatable.
    pub fn number(self) -> u64 {
        self.seed
    }

    /// A rewrite of this pattern, of which every aligned word tells its version: see `versions`.
    pub fn version(self, version: u32) -> Self {
        Self { version_mask: u64::from(version).wrapping_mul(SPREAD), ..self }
    }

    /// The version that wrote each word of `bytes`, read at an aligned `offset`, or `None` if none did.
    pub fn versions(self, offset: u64, bytes: &[u8]) -> impl Iterator<Item = Option<u32>> {
        bytes.as_chunks::<8>().0.iter().zip((offset..).step_by(8)).map(move |(found, offset)| {
            let mut original = [0; 8];
            self.fill(offset, &mut original);
            (u64::from_le_bytes(*found) ^ u64::from_le_bytes(original)).wrapping_mul(GATHER).try_into().ok()
        })
    }

    pub fn fill(self, mut offset: u64, mut bytes: &mut [u8]) {
        while !bytes.is_empty() {
            let (table, key) = self.block(offset, bytes.len());
            let (block, rest) = bytes.split_at_mut(table.len());
            let ((words, tail), (table_words, table_tail)) = (block.as_chunks_mut::<8>(), table.as_chunks());
            for (word, table) in words.iter_mut().zip(table_words) {
                *word = (u64::from_le_bytes(*table) ^ key).to_le_bytes();
            }
            for ((byte, table), key) in tail.iter_mut().zip(table_tail).zip(key.to_le_bytes()) {
                *byte = table ^ key;
            }
            (offset, bytes) = (offset + table.len() as u64, rest);
        }
    }

    pub fn check(self, mut offset: u64, mut bytes: &[u8]) -> Result<(), WrongByte> {
        while !bytes.is_empty() {
            let (table, key) = self.block(offset, bytes.len());
            let (block, rest) = bytes.split_at(table.len());
            if !matches(block, table, key) {
                return Err(first_wrong_byte(offset, block, table, key));
            }
            (offset, bytes) = (offset + table.len() as u64, rest);
        }
        Ok(())
    }

    /// The table and key for up to `length` bytes from `offset`, as far as the end of their block.
    fn block(self, offset: u64, length: usize) -> (&'static [u8], u64) {
        let start = offset as usize % BLOCK_BYTES;
        let key = hash(self.seed, offset / BLOCK_BYTES as u64) ^ self.version_mask;
        (&TABLE[start..BLOCK_BYTES.min(start + length)], key.rotate_right(start as u32 % 8 * 8))
    }
}

/// Has no early exit, which would stop it from vectorising.
fn matches(block: &[u8], table: &[u8], key: u64) -> bool {
    let ((words, tail), (table_words, table_tail)) = (block.as_chunks::<8>(), table.as_chunks());
    let differences = words.iter().zip(table_words).fold(0, |differences, (word, table)| {
        differences | (u64::from_le_bytes(*word) ^ u64::from_le_bytes(*table) ^ key)
    });
    differences == 0
        && tail.iter().zip(table_tail).zip(key.to_le_bytes()).all(|((byte, table), key)| *byte == table ^ key)
}

fn first_wrong_byte(offset: u64, block: &[u8], table: &[u8], key: u64) -> WrongByte {
    let expected = table.iter().zip(key.to_le_bytes().into_iter().cycle()).map(|(table, key)| table ^ key);
    let mut bytes = (offset..).zip(expected).zip(block);
    let wrong = bytes.find(|((_, expected), found)| expected != *found);
    // A mapped file can change between the two looks; it was wrong all the same.
    let ((offset, expected), &found) = wrong.unwrap_or(((offset, table[0] ^ key as u8), &block[0]));
    WrongByte { offset, expected, found }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(pattern: Pattern, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        pattern.fill(offset, &mut bytes);
        bytes
    }

    #[test]
    fn every_slice_agrees_with_the_whole() {
        let pattern = Pattern::new(1);
        let whole = bytes(pattern, 0, 20_000);
        for start in (0..20).chain(4090..4100) {
            for length in [0, 1, 7, 8, 9, 4096, 9001] {
                assert_eq!(bytes(pattern, start as u64, length), whole[start..start + length]);
                assert_eq!(pattern.check(start as u64, &whole[start..start + length]), Ok(()));
            }
        }
    }

    #[test]
    fn a_flipped_bit_is_found_wherever_it_is() {
        let pattern = Pattern::new(2);
        let mut read = bytes(pattern, 4093, 4200);
        for index in 0..read.len() {
            read[index] ^= 1 << (index % 8);
            assert_eq!(pattern.check(4093, &read).unwrap_err().offset, 4093 + index as u64);
            read[index] ^= 1 << (index % 8);
        }
    }

    #[test]
    fn bytes_from_another_place_file_or_version_are_wrong() {
        let pattern = Pattern::new(3);
        for other in [
            bytes(pattern, 8, 64),
            bytes(pattern, 4096, 64),
            bytes(pattern.child(0), 0, 64),
            bytes(pattern.version(1), 0, 64),
            vec![0; 64],
        ] {
            assert!(pattern.check(0, &other).is_err());
        }
    }

    #[test]
    fn a_torn_read_is_told_from_a_corrupt_one() {
        let pattern = Pattern::new(4);
        let mut read = [bytes(pattern.version(7), 0, 8), bytes(pattern.version(9), 8, 16)].concat();
        read[23] ^= 0x80;
        assert_eq!(pattern.versions(0, &read).collect::<Vec<_>>(), [Some(7), Some(9), None]);
    }
}

//! Bytes of a chunk together with the checksums that follow them from the writer to the reader.

use std::ops::Range;

use bytes::Bytes;

use crate::BLOCK_BYTES;

/// Little enough to stay in the second-level cache.
const RECEIVE_STEP_BYTES: usize = 256 << 10;

/// CRC-32C. It is always zero in a fuzzing build, since a fuzzer could never produce matching checksums.
pub fn checksum(bytes: &[u8]) -> u32 {
    // `cfg(fuzzing)` lets the fuzzer's inputs past the checksums; the gain was not measured. Off because
    // corruption then goes unnoticed. Only `scripts/fuzz` should turn it on. See journal/fuzzing.md.
    if cfg!(fuzzing) { 0 } else { crc_fast::crc32_iscsi(bytes) }
}

/// Splits `length` bytes that start `offset` into a chunk at the block boundaries. The ranges count from the first of
/// those bytes.
pub fn block_pieces(offset: u32, length: usize) -> impl Iterator<Item = Range<usize>> {
    let block = BLOCK_BYTES as usize;
    let mut start = 0;
    std::iter::from_fn(move || {
        let end = (start + block - (offset as usize + start) % block).min(length);
        (start < length).then(|| std::mem::replace(&mut start, end)..end)
    })
}

/// The error of [`Payload::verify`]: the bytes or their checksums were corrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bytes do not match their checksums")]
pub struct BadChecksum;

/// A run of a chunk's bytes, with one checksum for each of its [`block_pieces`]. The two matched when
/// the payload was made: there is no other way to make one.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Payload {
    offset: u32,
    bytes: Bytes,
    checksums: Vec<u32>,
}

impl Payload {
    /// Computes the checksums. Only the original writer may do this; everyone else must [verify](Self::verify) them.
    pub fn checksummed(offset: u32, bytes: Bytes) -> Self {
        let checksums = block_pieces(offset, bytes.len()).map(|piece| checksum(&bytes[piece])).collect();
        Self { offset, bytes, checksums }
    }

    /// Checks bytes against the checksums that came with them.
    pub fn verify(offset: u32, bytes: Bytes, checksums: &[u32]) -> Result<Self, BadChecksum> {
        let payload = Self::checksummed(offset, bytes);
        if payload.checksums == checksums { Ok(payload) } else { Err(BadChecksum) }
    }

    /// As [`Self::verify`], for bytes that `source` has yet to put in `buffer`. It is called like `read`, and
    /// each block is checked while it is still in the processor's cache.
    pub fn receive<E>(
        offset: u32,
        mut buffer: impl AsRef<[u8]> + AsMut<[u8]> + Send + 'static,
        checksums: &[u32],
        mut source: impl FnMut(&mut [u8]) -> Result<usize, E>,
    ) -> Result<Result<Self, BadChecksum>, E> {
        let bytes = buffer.as_mut();
        let (mut received, mut found) = (0, Vec::with_capacity(checksums.len()));
        for piece in block_pieces(offset, bytes.len()) {
            while received < piece.end {
                let end = bytes.len().min(received + RECEIVE_STEP_BYTES);
                received += source(&mut bytes[received..end])?;
            }
            found.push(checksum(&bytes[piece]));
        }
        let payload = Self { offset, bytes: Bytes::from_owner(buffer), checksums: found };
        Ok(if payload.checksums == checksums { Ok(payload) } else { Err(BadChecksum) })
    }

    /// Where in the chunk the bytes start.
    pub fn offset(&self) -> u32 {
        self.offset
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn checksums(&self) -> &[u32] {
        &self.checksums
    }
}

impl std::fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} bytes at {}", self.bytes.len(), self.offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_is_crc32c() {
        assert_eq!(checksum(b"123456789"), 0xe306_9283);
    }

    #[test]
    fn pieces_end_at_the_chunks_block_boundaries() {
        let block = BLOCK_BYTES as usize;
        let pieces: Vec<_> = block_pieces(BLOCK_BYTES - 10, block + 15).collect();
        assert_eq!(pieces, [0..10, 10..block + 10, block + 10..block + 15]);
        assert_eq!(block_pieces(7, 0).count(), 0);
    }

    #[test]
    fn bytes_that_trickle_in_are_checked_like_any_others() {
        let mut bytes: Vec<u8> = (0..700_000u32).map(|index| (index % 251) as u8).collect();
        let payload = Payload::checksummed(5, bytes.clone().into());
        let receive = |mut rest: &[u8]| {
            let source =
                |into: &mut [u8]| std::io::Read::read(&mut std::io::Read::take(&mut rest, 50_001), into);
            Payload::receive(5, vec![0; 700_000], payload.checksums(), source).unwrap()
        };
        assert_eq!(receive(&bytes).as_ref(), Ok(&payload));
        bytes[699_999] ^= 1;
        assert_eq!(receive(&bytes), Err(BadChecksum));
    }

    #[test]
    fn a_flipped_bit_or_a_missing_checksum_is_refused() {
        let mut bytes = vec![7; 100_000];
        let payload = Payload::checksummed(5, bytes.clone().into());
        assert!(Payload::verify(5, bytes.clone().into(), payload.checksums()).is_ok());
        assert!(Payload::verify(5, bytes.clone().into(), &payload.checksums()[..3]).is_err());
        bytes[99_999] ^= 1;
        assert!(Payload::verify(5, bytes.into(), payload.checksums()).is_err());
    }
}

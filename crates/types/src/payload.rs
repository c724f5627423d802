//! Bytes of a chunk together with the checks that follow them from the writer to the reader.

use std::ops::Range;

use bytes::Bytes;

use crate::check::block_hash;
use crate::{BLOCK_BYTES, Check, CheckKind, Checks, ChunkId, Filling, checksum};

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

/// The error of [`Payload::verify`]: the bytes or their checks were corrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bytes do not match their checks")]
pub struct BadChecksum;

/// A run of a chunk's bytes, with a hash of each of its [`block_pieces`]. The two matched when the payload was made:
/// there is no other way to make one.
#[derive(Clone, Default)]
pub struct Payload {
    offset: u32,
    bytes: Bytes,
    hashes: Vec<u64>,
    /// Empty unless the bytes came with CRCs.
    crcs: Vec<u32>,
}

impl Payload {
    /// Hashes the bytes. Only the original writer may do this; everyone else must [verify](Self::verify) them.
    pub fn checksummed(offset: u32, bytes: Bytes) -> Self {
        let hashes = block_pieces(offset, bytes.len()).map(|piece| block_hash(&bytes[piece])).collect();
        Self { offset, bytes, hashes, crcs: Vec::new() }
    }

    /// Compares bytes of `chunk` with the checks that came with them.
    pub fn verify(chunk: ChunkId, offset: u32, bytes: Bytes, checks: &Checks) -> Result<Self, BadChecksum> {
        let mut payload = Self { offset, ..Self::default() };
        block_pieces(offset, bytes.len()).for_each(|piece| payload.add_piece(&bytes[piece], checks.kind()));
        Self { bytes, ..payload }.if_it_has(chunk, checks)
    }

    /// As [`Self::verify`], for bytes that `fill` has yet to put in `buffer`. If each call adds little, each block is hashed
    /// while it is still in the processor's cache.
    pub fn receive<E>(
        chunk: ChunkId,
        offset: u32,
        mut buffer: Filling,
        checks: &Checks,
        mut fill: impl FnMut(&mut Filling) -> Result<(), E>,
    ) -> Result<Result<Self, BadChecksum>, E> {
        let mut payload = Self { offset, ..Self::default() };
        for piece in block_pieces(offset, buffer.final_length()) {
            while buffer.filled().len() < piece.end {
                fill(&mut buffer)?;
            }
            payload.add_piece(&buffer.filled()[piece], checks.kind());
        }
        Ok(Self { bytes: buffer.share(), ..payload }.if_it_has(chunk, checks))
    }

    fn add_piece(&mut self, piece: &[u8], kind: CheckKind) {
        self.hashes.push(block_hash(piece));
        self.crcs.extend((kind == CheckKind::Crc).then(|| checksum(piece)));
    }

    fn if_it_has(self, chunk: ChunkId, checks: &Checks) -> Result<Self, BadChecksum> {
        if self.checks(checks.kind(), chunk) == *checks { Ok(self) } else { Err(BadChecksum) }
    }

    /// Where in the chunk the bytes start.
    pub fn offset(&self) -> u32 {
        self.offset
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The checks to send with the bytes, as a part of `chunk`.
    pub fn checks(&self, kind: CheckKind, chunk: ChunkId) -> Checks {
        let first = self.offset / BLOCK_BYTES;
        Checks::bind(chunk, first, (first..).map_while(|number| self.check(kind, number)))
    }

    /// The check of what the payload holds of the chunk's block `number`, if it holds any of it.
    pub fn check(&self, kind: CheckKind, number: u32) -> Option<Check> {
        let index = number.checked_sub(self.offset / BLOCK_BYTES)? as usize;
        let hash = *self.hashes.get(index)?;
        let crc = match (kind, self.crcs.get(index)) {
            (CheckKind::Xxh3, _) => return Some(Check::Xxh3(hash)),
            (CheckKind::Crc, Some(&crc)) => crc,
            (CheckKind::Crc, None) => {
                checksum(&self.bytes[block_pieces(self.offset, self.bytes.len()).nth(index)?])
            }
        };
        Some(Check::Crc { crc, half_hash: hash as u32 })
    }
}

impl PartialEq for Payload {
    fn eq(&self, other: &Self) -> bool {
        (self.offset, &self.bytes) == (other.offset, &other.bytes)
    }
}

impl Eq for Payload {}

impl std::hash::Hash for Payload {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        (self.offset, &self.bytes).hash(hasher);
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

    const CHUNK: ChunkId = ChunkId { inode: crate::InodeId(1), generation: 2, index: 3 };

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
            let fill =
                |buffer: &mut Filling| buffer.fill(50_001, |into| std::io::Read::read(&mut rest, into));
            Payload::receive(
                CHUNK,
                5,
                Filling::new(700_000, ()),
                &payload.checks(CheckKind::Xxh3, CHUNK),
                fill,
            )
            .unwrap()
        };
        assert_eq!(receive(&bytes).as_ref(), Ok(&payload));
        bytes[699_999] ^= 1;
        assert_eq!(receive(&bytes), Err(BadChecksum));
    }

    #[test]
    fn a_flipped_bit_or_a_missing_checksum_is_refused() {
        for kind in [CheckKind::Crc, CheckKind::Xxh3] {
            let mut bytes = vec![7; 100_000];
            let checks = Payload::checksummed(5, bytes.clone().into()).checks(kind, CHUNK);
            assert!(Payload::verify(CHUNK, 5, bytes.clone().into(), &checks).is_ok());
            assert!(Payload::verify(CHUNK, 5, bytes.clone().into(), &checks.slice(0..3)).is_err());
            bytes[99_999] ^= 1;
            assert!(Payload::verify(CHUNK, 5, bytes.into(), &checks).is_err());
        }
    }
}

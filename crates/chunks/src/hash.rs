//! A second check of each block, which never leaves the drive.
//!
//! A checksum cannot show that the device has lost a write: all blocks of records that end with their own CRC-32C have
//! the same one, so whatever such block was at the address before would pass. So a record also has a hash of each
//! block, and a block that fails it is treated like one that cannot be read.
//!
//! Invariants:
//! - A hash is made from the same bytes as the block's checksum, and is stored atomically with its record.
//! - The previous release skips the hashes, in the log and in the index, and drops them when it stores a record. So a
//!   hash may be unknown, but is never out of date.

use std::sync::Arc;

use catena_types::{ChainId, ChunkId, InodeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::record::{Change, Key, Record, encode};

/// In the log, a record is followed by changes that forget this chain, which does not exist. Their keys hold the hashes.
const CARRIER: ChainId = ChainId(u32::MAX - 1);
const HASHES_PER_KEY: usize = 6;

/// The low half of a block's XXH3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHash(#[serde(with = "postcard::fixint::le")] u32);

impl BlockHash {
    /// It allows any bytes.
    pub const UNKNOWN: Self = Self(0);

    pub fn of(block: &[u8]) -> Self {
        // As for checksums, a fuzzer could never match it. See journal/fuzzing.md.
        if cfg!(fuzzing) { Self::UNKNOWN } else { Self(xxh3_64(block) as u32) }
    }

    pub fn allows(self, block: &[u8]) -> bool {
        self == Self::UNKNOWN || self == Self::of(block)
    }
}

/// A row of the index: the record, and then its hashes.
pub fn encode_row(record: &Record) -> Vec<u8> {
    let mut row = encode(record);
    if !record.hashes.is_empty() {
        row.extend(encode(&record.hashes));
    }
    row
}

pub fn decode_row(row: &[u8]) -> Result<Arc<Record>> {
    let (mut record, rest) = postcard::take_from_bytes::<Record>(row)?;
    if !rest.is_empty() {
        record.hashes = postcard::take_from_bytes(rest)?.0;
    }
    Ok(record.into())
}

/// Appends a change to the body of a batch, and then the hashes of its record.
pub fn encode_change(body: &mut Vec<u8>, change: &(Key, Change)) {
    body.extend(encode(change));
    let (Change::Stage(record) | Change::Replace(Some(record))) = &change.1 else { return };
    for hashes in record.hashes.chunks(HASHES_PER_KEY) {
        let half = |at: usize| hashes.get(at).map_or(0, |hash| u64::from(hash.0));
        let [inode, generation, index] = [0, 2, 4].map(|at| half(at) | half(at + 1) << 32);
        let key = (CARRIER, ChunkId { inode: InodeId(inode), generation, index });
        body.extend(encode(&(key, Change::ForgetChain)));
    }
}

/// Adds a decoded change to the earlier ones of its batch. If it only carries hashes, they go to the last record.
pub fn push_change(changes: &mut Vec<(Key, Change)>, change: (Key, Change)) {
    match (change, changes.last_mut()) {
        (
            ((CARRIER, ChunkId { inode, generation, index }), Change::ForgetChain),
            Some((_, Change::Stage(record) | Change::Replace(Some(record)))),
        ) => {
            let Record { hashes, checksums, .. } = Arc::make_mut(record);
            let halves = [inode.0, generation, index].map(|word| [word as u32, (word >> 32) as u32]);
            hashes.extend(halves.as_flattened().iter().copied().map(BlockHash));
            hashes.truncate(checksums.len());
        }
        (change, _) => changes.push(change),
    }
}

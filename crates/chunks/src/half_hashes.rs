//! Stores the half of the XXH3 that goes with each CRC, in the records of format levels 1 to 4.
//!
//! The hashes are stored atomically with their record, but outside it, where the first releases skipped them. So a record
//! may have none.

use std::sync::Arc;

use catena_types::{ChainId, ChunkId, InodeId};

use crate::Result;
use crate::record::{Change, Key, Record, Word, encode};

/// In the log, a record is followed by changes that forget this chain, which does not exist. Their keys hold the hashes.
const CARRIER: ChainId = ChainId(u32::MAX - 1);
const HASHES_PER_KEY: usize = 6;

/// A row of the index: the record, and then its hashes.
pub fn encode_row(record: &Record) -> Vec<u8> {
    let mut row = encode(record);
    if !record.half_hashes.is_empty() {
        row.extend(encode(&record.half_hashes));
    }
    row
}

pub fn decode_row(row: &[u8]) -> Result<Arc<Record>> {
    let (mut record, rest) = postcard::take_from_bytes::<Record>(row)?;
    if !rest.is_empty() {
        record.half_hashes = postcard::take_from_bytes(rest)?.0;
    }
    Ok(record.into())
}

/// Appends a change to the body of a batch, and then the hashes of its record.
pub fn encode_change(body: &mut Vec<u8>, change: &(Key, Change)) {
    body.extend(encode(change));
    let (Change::Stage(record) | Change::Replace(Some(record))) = &change.1 else { return };
    for hashes in record.half_hashes.chunks(HASHES_PER_KEY) {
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
            let Record { half_hashes: hashes, checks, .. } = Arc::make_mut(record);
            let halves = [inode.0, generation, index].map(|word| [word as u32, (word >> 32) as u32]);
            hashes.extend(halves.as_flattened().iter().copied().map(Word));
            hashes.truncate(checks.count());
        }
        (change, _) => changes.push(change),
    }
}

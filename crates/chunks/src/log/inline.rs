//! Inline data: small writes are copied into the log, so that their batch needs one sync and not two.
//!
//! Every write goes to the data files at once. The next batch of the log makes durable all the writes that have ended
//! since the previous batch: it either contains copies of them, or follows a sync of the data files. Recovery rewrites
//! the inline data that was logged after the last such sync. It must not go further back, since that space may have
//! been reused. A checkpoint syncs the data files before it frees any batch.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::disk::runs::{Run, UNIT_BYTES, length, merge};
use crate::record::{Change, Entry, Key};

/// Past this, writing the bytes twice and checkpointing more often cost more than a sync.
pub const MAX_BYTES: usize = 32 << 10;

/// A copy of bytes that were written at an address of the data files. The log may leave out the zeros that end its last unit.
#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub address: u64,
    pub bytes: bytes::Bytes,
}

impl Piece {
    pub fn padded(self) -> Self {
        let mut bytes = Vec::from(self.bytes);
        bytes.resize(bytes.len().next_multiple_of(UNIT_BYTES as usize), 0);
        Self { bytes: bytes.into(), ..self }
    }
}

/// How a batch makes the preceding writes to the data files durable.
#[derive(Debug, Serialize, Deserialize)]
pub enum BatchData {
    /// The writes are only in the data files, which are synced just before the batch is written.
    InDataFiles,
    /// The batch contains copies of the writes.
    Inline(Vec<Piece>),
}

impl BatchData {
    pub const EMPTY: Self = Self::Inline(Vec::new());
}

/// The writes that no batch has made durable yet.
pub struct PendingInline {
    limit_bytes: usize,
    bytes: usize,
    pieces: Vec<Piece>,
}

impl PendingInline {
    /// `room_bytes` is the most inline data that fits in a batch of this log.
    pub fn new(room_bytes: usize) -> Self {
        Self { limit_bytes: MAX_BYTES.min(room_bytes), bytes: 0, pieces: Vec::new() }
    }

    /// Records a write to the data files. Call it only after the write has returned.
    pub fn add(&mut self, runs: &[Run], mut bytes: &[u8], may_omit_zeros: bool) {
        self.bytes = self.bytes.saturating_add(bytes.len());
        if self.bytes <= self.limit_bytes {
            for run in runs {
                let piece = bytes.split_off(..length(run) as usize).expect("the runs add up to the bytes");
                let max_zeros = if may_omit_zeros { UNIT_BYTES as usize - 1 } else { 0 };
                let zeros = piece.iter().rev().take(max_zeros).take_while(|&&byte| byte == 0).count();
                let bytes = piece[..piece.len() - zeros].to_vec().into();
                self.pieces.push(Piece { address: run.start, bytes });
            }
        }
    }

    /// What the next batch must say. If that is [`BatchData::InDataFiles`], the caller must sync the data files first.
    pub fn take(&mut self) -> BatchData {
        let (bytes, pieces) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.pieces));
        if bytes <= self.limit_bytes { BatchData::Inline(pieces) } else { BatchData::InDataFiles }
    }
}

/// The parts of `pieces` that some chunk uses after `changes`, which must be the changes of the same batches. The rest may
/// have been given back to the file system, which may be too full to have them written again.
pub fn still_used(pieces: Vec<Piece>, changes: &[(Key, Change)]) -> Vec<Piece> {
    // A record is never logged before its bytes, so no older record refers to a piece.
    let mut entries = BTreeMap::<Key, Entry>::new();
    for (key, change) in changes {
        let entry = entries.entry(*key).or_default();
        *entry = entry.after(change);
    }
    let used = merge(entries.values().flat_map(Entry::records).flat_map(|record| record.runs()).collect());
    let mut parts = Vec::new();
    for Piece { address, bytes } in pieces {
        let end = address.saturating_add(bytes.len() as u64);
        let first = used.partition_point(|run| run.end <= address);
        for run in used[first..].iter().take_while(|run| run.start < end) {
            let part = run.start.max(address)..run.end.min(end);
            let bytes = bytes.slice((part.start - address) as usize..(part.end - address) as usize);
            parts.push(Piece { address: part.start, bytes });
        }
    }
    parts
}

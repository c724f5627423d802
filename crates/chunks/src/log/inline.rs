//! Small writes ride in the log, so that their batch needs one sync and not two.
//!
//! Every write goes to the data files at once. A batch then vouches for all the writes that have ended since
//! the batch before it: it either carries copies of them, or follows a sync of the data files. Recovery writes
//! again what was carried after the last such sync. It must not go further back, as that space may have been
//! reused. A checkpoint syncs the data files before it lets go of any batch.

use serde::{Deserialize, Serialize};

use crate::disk::runs::{Run, length};

/// Past this, writing the bytes twice and checkpointing more often cost more than a sync.
pub const MAX_BYTES: usize = 32 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub address: u64,
    pub bytes: bytes::Bytes,
}

/// What a batch says of the data files.
#[derive(Debug, Serialize, Deserialize)]
pub enum BatchData {
    /// They were synced just before it.
    Synced,
    Inline(Vec<Piece>),
}

impl BatchData {
    pub const EMPTY: Self = Self::Inline(Vec::new());
}

/// The writes that no batch has vouched for yet.
pub struct PendingInline {
    limit_bytes: usize,
    bytes: usize,
    pieces: Vec<Piece>,
}

impl PendingInline {
    /// `spare_bytes` is the most that the log could spare.
    pub fn new(spare_bytes: usize) -> Self {
        Self { limit_bytes: MAX_BYTES.min(spare_bytes), bytes: 0, pieces: Vec::new() }
    }

    /// For a write that has ended.
    pub fn add(&mut self, runs: &[Run], mut bytes: &[u8]) {
        self.bytes = self.bytes.saturating_add(bytes.len());
        if self.bytes <= self.limit_bytes {
            for run in runs {
                let piece = bytes.split_off(..length(run) as usize).expect("the runs add up to the bytes");
                self.pieces.push(Piece { address: run.start, bytes: piece.to_vec().into() });
            }
        }
    }

    /// After [`BatchData::Synced`], the caller must make that true.
    pub fn take(&mut self) -> BatchData {
        let (bytes, pieces) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.pieces));
        if bytes <= self.limit_bytes { BatchData::Inline(pieces) } else { BatchData::Synced }
    }
}

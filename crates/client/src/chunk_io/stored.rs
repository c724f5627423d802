//! Turns an entry of a file's layout into a chunk that can be read or patched.
//!
//! [`ChunkIo`](super::ChunkIo) accepts nothing else. So every read finds a chunk under the inode that created it, and
//! no patch reaches a frozen chunk.

use std::ops::Range;

use catena_types::{ChainId, ChunkId, FilePart, InodeId, Origins, Place};
use catena_wire::meta::{Commit, InodeInfo};

use crate::{Error, Result};

/// A chunk that a layout names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredChunk {
    pub chain: ChainId,
    pub id: ChunkId,
    pub part: FilePart,
    is_frozen: bool,
}

impl StoredChunk {
    /// A frozen chunk is or was part of a snapshot. A writer must replace it with a copy.
    pub fn is_frozen(self) -> bool {
        self.is_frozen
    }

    /// Fails if a read of `wanted` that got only `bytes` has met a loss. Otherwise the rest is a gap, or past the file's end.
    pub fn check_length(self, wanted: Range<u32>, bytes: usize) -> Result<()> {
        if self.part.lacks_bytes(wanted.start + bytes as u32, wanted.end) {
            return Err(catena_chunk_client::Error::Short { chain: self.chain, chunk: self.id }.into());
        }
        Ok(())
    }

    pub fn place(self) -> Place {
        Place { generation: self.id.generation, chain: self.chain }
    }
}

/// Which of a file's chunks are frozen, which inodes created them, and how long they must be. It comes with each grant of a layout.
#[derive(Debug, Default)]
pub(crate) struct FrozenChunks {
    below: u64,
    origins: Origins,
    /// See [`InodeInfo::lost`].
    lost: Vec<(u64, u64)>,
    /// The size at the time of the grant, or of the owner's last commit. A file does not shrink while anyone has a lease on it.
    size: u64,
    is_dense: bool,
}

impl FrozenChunks {
    pub fn of(info: &InodeInfo) -> Self {
        Self {
            below: info.frozen_below,
            origins: info.origins.clone(),
            lost: info.lost.clone(),
            size: info.attributes.size,
            is_dense: info.is_dense,
        }
    }

    /// For an owner whose writes up to the commit's size are all on their chains.
    pub fn record_commit(&mut self, commit: &Commit) {
        self.size = self.size.max(commit.size);
        self.is_dense &= commit.gaps_end == 0;
    }

    /// Fails if a restore found any of these bytes lost. Their chunk would give zeros for them.
    pub fn check_not_lost(&self, bytes: &Range<u64>) -> Result<()> {
        if self.lost.iter().any(|&(start, end)| start.max(bytes.start) < end.min(bytes.end)) {
            return Err(Error::io("these bytes were lost before the volume was restored from a backup"));
        }
        Ok(())
    }

    pub fn locate(&self, file: InodeId, index: u64, place: Place) -> StoredChunk {
        let id = self.origins.chunk(file, place, index);
        let part = FilePart::of(self.size, index, self.is_dense);
        StoredChunk {
            chain: place.chain,
            id,
            part,
            is_frozen: place.generation < self.below || id.inode != file,
        }
    }
}

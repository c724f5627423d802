//! Chunks that are stored under another inode's number.
//!
//! A chunk's identity includes the inode that it was written for. A file in a snapshot has a number of its own, and so
//! has a file that was restored from a snapshot, but neither has copied its chunks.

use serde::{Deserialize, Serialize};

use crate::{ChunkId, InodeId, Place};

/// Says that a file's older chunks were written for another inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The origin applies to chunks of a lower generation.
    pub below: u64,
    /// The inode under whose number those chunks are stored.
    pub inode: InodeId,
}

/// A file's origins, in ascending order of their bounds. The first that applies to a chunk counts. Most files have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origins(pub Vec<Origin>);

impl Origins {
    /// Whether all of the file's chunks are stored under its own number.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The inode under whose number the file `inode` has its chunks of this generation.
    pub fn inode(&self, inode: InodeId, generation: u64) -> InodeId {
        self.0.iter().find(|origin| generation < origin.below).map_or(inode, |origin| origin.inode)
    }

    /// The chunk that the file `inode` has at this place and index.
    pub fn chunk(&self, inode: InodeId, place: Place, index: u64) -> ChunkId {
        place.chunk(self.inode(inode, place.generation), index)
    }
}

//! Identifiers. None is ever reused for a second thing.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::xxh3::xxh3_64;

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

identifier!(
    /// Drawn at random when a cluster's credentials are created, and recorded on every drive.
    ClusterId(u64), "{:016x}"
);
identifier!(
    /// One drive's contents. Drawn at random when it is formatted, so a wiped drive is a new target.
    TargetId(u64), "t{:x}"
);
identifier!(
    /// A chain's number. The manager numbers chains from zero.
    ChainId(u32),
    "c{}"
);
identifier!(
    /// Raised by the manager at every change to a chain.
    ChainVersion(u64), "v{}"
);
identifier!(
    /// One run of one writer. Drawn at random.
    ClientId(u64), "{:016x}"
);
identifier!(
    /// A file, unique across all volumes of a cluster.
    InodeId(u64), "{}"
);
identifier!(
    /// Orders the grants of write access to a file. A chain refuses writes from below the file's fence.
    Epoch(u64), "e{}"
);

/// Names a write across its retries. A client numbers its writes upwards, and has at most one in
/// flight for each chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub client: ClientId,
    pub sequence: u64,
}

impl InodeId {
    /// The bits above these hold the number of the inode's volume.
    pub const NUMBER_BITS: u32 = 48;

    /// The number of the volume that holds the inode.
    pub const fn volume_number(self) -> u16 {
        (self.0 >> Self::NUMBER_BITS) as u16
    }
}

/// Names a chunk within its chain.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    pub inode: InodeId,
    pub generation: u64,
    pub index: u64,
}

impl ChunkId {
    /// The empty chunk that records a file's fence, so that fences are replicated and repaired like data.
    pub const fn fence_of(inode: InodeId) -> Self {
        Self { inode, generation: u64::MAX, index: u64::MAX }
    }

    pub fn is_fence(self) -> bool {
        self == Self::fence_of(self.inode)
    }

    /// The member that readers ask first, so that only one need cache the chunk. By rendezvous hashing, so that
    /// a member that comes or goes moves only its own share of the homes.
    pub fn home(self, members: impl IntoIterator<Item = TargetId>) -> Option<TargetId> {
        let weight = |target: &TargetId| {
            xxh3_64(
                [self.inode.0, self.generation, self.index, target.0].map(u64::to_le_bytes).as_flattened(),
            )
        };
        members.into_iter().max_by_key(weight)
    }
}

impl fmt::Display for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.inode, self.generation, self.index)
    }
}

impl fmt::Debug for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

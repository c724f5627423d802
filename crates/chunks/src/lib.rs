//! The storage engine for one drive: chunks are copy-on-write, committed in groups, and checksummed block by block.
//!
//! [`Drive`] is the entry point. A drive is a directory with these files:
//!
//! ```text
//! identity   the cluster and the target that this directory belongs to
//! label      the server that uses the drive, and the drive's number there
//! data-N     chunks' bytes, in runs of 4 KiB units
//! log        a ring of the latest changes, one batch for each group commit
//! log-mirror a second copy of the log, used only where the log has a bad or lost sector
//! index      a B-tree of all older changes: records, used space, totals, and digests of ranges of records
//! scrub      the scrubber's position
//! lineage    the identity and revision of the latest chain table that the drive has served under
//! lost       the chunks that have, or may have, a block that no member can supply
//! chains     the last known version of each of its chains, for rebuilding a lost chain table
//! ```
//!
//! A write puts its bytes in free space, syncs them, and only then logs the record that points to them. (A small write
//! is copied into the log instead, which saves the first sync.) The catalog, in memory, answers lookups for the changes
//! that are still only in the log. A *checkpoint* moves those changes into the index. Opening a drive therefore replays
//! at most one log's worth of changes, after it has read the index once to verify it.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `drive`, `reservation`, `pinned`, `reader` | The public calls: reserve, stage and commit a write; pin a version and read it |
//! | `engine` | Recovery, group commit and checkpoints |
//! | `catalog`, `record`, `patch` | In-memory state, the stored description of a chunk, and how a write changes it |
//! | `partial_copy` | Storing a copy that lacks some blocks |
//! | `half_hashes` | The second check that a block has before format level 5 |
//! | `log/` | The write-ahead log, its inline data, and the commit watermark |
//! | `index/` | The B-tree of checkpointed records, and digests of their ranges |
//! | `disk/` | The files themselves, the allocation of space, and fault injection |
//! | `queue/` | The order in which reads, writes and repairs reach the device |
//! | `cache/` | The block cache that all of a server's drives share |
//! | `maintenance`, `scrub` | The background threads, and checking the log and the index for bad sectors |
//!
//! Invariants:
//! - Bytes that a durable record or a pin refers to are never overwritten.
//! - Changes become durable in the order in which they were made. Only commits and purges are visible
//!   before they are durable.
//! - The engine verifies a checksum before it uses anything from the disk. Bytes that a [`Reader`] passes on are
//!   verified by their receiver. Only for a block that still has a CRC does the drive look at them too.
//! - The disk must write a 512-byte sector atomically. That is how recovery tells a torn write from corruption.

mod cache;
mod catalog;
mod disk;
mod drive;
mod engine;
mod error;
mod half_hashes;
mod index;
mod log;
mod maintenance;
mod newest;
mod partial_copy;
mod patch;
mod pinned;
mod queue;
mod reader;
mod record;
mod reservation;
mod scrub;

pub use cache::{Cache, CacheStatistics};
pub use disk::directory::{FORMAT, Label, LostList, Sidecar};
pub use disk::faults::FAULT_FILE;
pub use disk::throttle::THROTTLE_FILE;
pub use drive::{Drive, Options};
pub use error::{Error, Result};
pub use partial_copy::PartialCopy;
pub use pinned::Pinned;
pub use queue::{Busy, Class, Permit, Queue};
pub use reader::{Loan, Part, READ_BUFFER_BYTES, Reader};
pub use reservation::Reservation;
pub use scrub::{ScrubPlace, Scrubbed};

/// What `testing/fuzz` needs to tamper with a drive.
#[cfg(fuzzing)]
pub mod fuzzing {
    pub use crate::disk::RealDisk;
    pub use crate::disk::directory::Directory;
    pub use crate::engine::Engine;
    pub use crate::index::Index;
    pub use crate::log::Log;
    pub use crate::log::inline::BatchData;
    pub use crate::record::{Change, Key, Record};
}

#[cfg(test)]
mod tests;
mod volume_bytes;

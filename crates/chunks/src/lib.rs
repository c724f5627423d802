//! One drive's chunks: copy-on-write, committed in groups, and checksummed block by block.
//!
//! ```text
//! identity   the cluster and the target that this directory belongs to
//! label      the server that uses the drive, and the drive's number there
//! data-N     chunks' bytes, in runs of 4 KiB units
//! log        a ring of the latest changes, one batch for each group commit
//! log-mirror a second copy of the log, read only where the log has a bad sector
//! index      a B-tree of all older changes: records, used space, totals, and digests of ranges of records
//! scrub      how far the scrubber has come
//! ```
//!
//! A write puts its bytes in free space, syncs them, and only then logs the record that names them. The
//! catalog, in memory, answers for what the log holds; a checkpoint files the log into the index. Opening
//! a drive therefore replays one ring at most, and never reads the records of its chunks.
//!
//! Invariants:
//! - Bytes that a durable record or a pin names are never overwritten.
//! - Changes become durable in the order in which they were made. Only commits and purges are visible
//!   before they are durable.
//! - Nothing from the disk is believed before its checksum is. The disk is trusted to write a 512-byte
//!   sector wholly or not at all, which is what tells a torn write from damage.

mod cache;
mod catalog;
mod disk;
mod drive;
mod engine;
mod error;
mod index;
mod log;
mod maintenance;
mod patch;
mod pinned;
mod queue;
mod reader;
mod record;
mod scrub;

pub use cache::{Cache, CacheStatistics};
pub use disk::directory::{FORMAT, Label};
pub use disk::faults::FAULT_FILE;
pub use disk::throttle::THROTTLE_FILE;
pub use drive::{Drive, Options, Reservation};
pub use error::{Error, Result};
pub use pinned::Pinned;
pub use queue::{Busy, Class, Permit, Queue};
pub use reader::{Loan, Part, READ_BUFFER_BYTES, Reader};
pub use scrub::{ScrubPlace, Scrubbed};

/// What `testing/fuzz` needs to tamper with a drive.
#[cfg(fuzzing)]
pub mod fuzzing {
    pub use crate::disk::HostDisk;
    pub use crate::disk::directory::Directory;
    pub use crate::engine::Engine;
    pub use crate::index::Index;
    pub use crate::log::Log;
    pub use crate::log::inline::BatchData;
    pub use crate::record::{Change, Key, Record};
}

#[cfg(test)]
mod tests;

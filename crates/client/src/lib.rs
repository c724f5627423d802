//! Catena's file system as a library: inodes and handles, blocking calls, any number of threads.
//!
//! Names, sizes and layouts come from meta and are cached under leases. File data goes straight between the caller and
//! the chains. What a call may do without asking meta depends on the file's lease mode:
//!
//! | Mode   | Reads                                   | Writes                                        |
//! |--------|-----------------------------------------|-----------------------------------------------|
//! | cached | from this host's cache or from chains   | must first get another mode                   |
//! | owned  | from chains, overlaid with dirty bytes  | buffered; new chunks are placed late, hedged  |
//! | shared | from chains; meta knows holes and the end | through to the chains before they return    |
//!
//! While a leader or a chain is unavailable, calls stall; they do not fail.
//!
//! The client does not check permissions: a mount has the kernel do that, and the Python package checks them itself.
//! For calls that name a [`Requester`], meta also makes the checks that a concurrent rename could otherwise defeat.
//!
//! The modules, from the bottom up:
//!
//! - `session` keeps a session with each volume's meta leader, and `chunk_io` reads and writes chunks.
//! - `inode` is one file's cached state, `inode_cache` the table of inodes, and `handle` the table of open files.
//! - `lease` gets leases and gives them back, and `lapses` judges the loss of one. `data_cache` caches file data under those leases.
//! - `names`, `attributes`, `file`, `execution`, `locks`, `read` and `write` implement the calls of [`Client`].
//! - `recovery` keeps what a restarted process needs to go on, and `handover` prepares for a planned restart.
//! - `client` assembles the parts, `maintenance` runs the background tasks, and `proxy` shares one client among a
//!   host's processes.

mod attributes;
mod budget;
mod chunk_io;
mod client;
mod data_cache;
mod doubts;
mod error;
mod execution;
mod failed_saves;
mod file;
mod flaws;
mod following;
mod handle;
mod handover;
mod inode;
mod inode_cache;
mod interrupt;
mod lapses;
mod late_grants;
mod lease;
mod locks;
mod lost_locks;
mod maintenance;
mod mappers;
mod merges;
mod names;
mod piece;
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it is never simulated")]
mod proxy;
mod read;
mod recovery;
mod rewrites;
mod session;
mod write;

pub use attributes::{AttributeChanges, Attributes, Creator, NewTime};
pub use budget::{Budget, Credit};
pub use catena_recovery::RecoveryTable;
pub use catena_types::{InodeId, default_host_cache_mib};
pub use catena_wire::meta::{
    Kind, LockKind, Omission, Owners, Ownership, RenameMode, Requester, SNAPSHOTS_DIRECTORY, Schedule,
    ScheduleInfo, Serial, SetIdRule, SnapshotInfo, VolumeId, XattrMode,
};
pub use client::{Client, ClientHealth, Config, Prepared, Usage};
pub use data_cache::ReadKind;
pub use error::{Error, Result};
pub use following::SizeNotice;
pub use handle::cursor::DirectoryEntry;
pub use handle::locks::{Lock, LockFamily};
pub use handle::{Handle, OpenOptions};
pub use handover::HandoverGuard;
pub use interrupt::Interrupt;
pub use lost_locks::{Caller, Holders, Inspector};
pub use names::Entry;
pub use names::outdated::OutdatedThread;
pub use names::walks::{Step, Walk};
pub use proxy::{ProxyClient, ProxyReply, ProxyRequest, Reader, serve_proxy};
pub use read::keeper::LeaseKeeper;
pub use read::pages::{PageLease, StalledPages};
pub use write::{
    KernelOffset, LongWrite, Merge, Rivals, WriteKind, WriteOptions, ZeroCopyBuffer, in_parallel,
};

/// The state machines with which a file's owner binds new chunks to chains. They do no I/O, so the simulator runs them
/// too.
pub mod binding {
    pub use crate::write::outbox::{ChunkBuffer, Outbox, may_move};
    pub use crate::write::race::{MAX_COPIES_AT_ONCE, Placed, Race};
    pub use crate::write::{Exemption, Hedging};
}

/// The root directory of the file system.
pub const ROOT: InodeId = VolumeId(0).root();

//! Records in shared memory that outlive the process which wrote them.
//!
//! The kernel keeps a mount's nodes and open files when the process that serves the mount dies. That process therefore
//! keeps what its successor must know in a [`RecoveryTable`]: an anonymous memory file, which the mount's supervisor holds
//! open. A change is a few stores and no system call, so it can be made before every reply to the kernel.
//!
//! Invariants:
//!
//! - If the process is killed at any instruction, each record has the value from before or after the change under way.
//! - Changes take effect in the order in which they were made, also across records.
//! - One process writes at a time. Its successor opens the table only after it has died or called [`RecoveryTable::close`].
//!
//! The table does not survive the loss of its host, and need not: the kernel's state is then gone too.

mod blocks;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::{fmt, io};

use parking_lot::Mutex;
use rustix::fs::MemfdFlags;

pub use crate::blocks::MAX_VALUE_BYTES;
use crate::blocks::{Block, Blocks, Header};

/// Threads that take different kinds then seldom wait for the table's lock.
const RECORDS_PER_BATCH: usize = 256;

/// What a record describes. The numbers are read by the next release, so they never change their meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Kind(pub u16);

/// A table of [`Record`]s. Clones refer to the same table. The default table keeps nothing, and suits a client that has
/// no supervisor.
#[derive(Clone, Default)]
pub struct RecoveryTable(Option<Arc<Mutex<Table>>>);

struct Table {
    blocks: Blocks,
    /// The records of earlier processes that nobody has taken yet.
    inherited: BTreeMap<Kind, Vec<(Header, Block)>>,
    latest_version: u64,
    is_closed: bool,
}

/// One value in the table. Dropping it removes the value, unless the table has been closed.
pub struct Record(Option<Stored>);

struct Stored {
    table: Arc<Mutex<Table>>,
    header: Header,
    block: Block,
}

impl RecoveryTable {
    /// Makes the memory file of an empty table.
    pub fn create_file() -> io::Result<OwnedFd> {
        Ok(rustix::fs::memfd_create("catena-recovery", MemfdFlags::CLOEXEC)?)
    }

    /// Opens the table in `file`, with the records that earlier processes left there.
    pub fn open(file: OwnedFd) -> io::Result<Self> {
        let (mut inherited, mut latest) = (BTreeMap::<Kind, Vec<_>>::new(), None::<Header>);
        let mut blocks = Blocks::open(file, |header, block| {
            latest = latest.filter(|latest| latest.version > header.version).or(Some(header));
            inherited.entry(header.kind).or_default().push((header, block));
        })?;
        // The writer may have died between storing its last value and freeing the one that it replaced.
        if let Some(latest) = latest {
            let is_replaced = |(header, _): &mut (Header, Block)| {
                header.record == latest.record && header.version < latest.version
            };
            let replaced = inherited.entry(latest.kind).or_default().extract_if(.., is_replaced);
            replaced.for_each(|(_, block)| blocks.free(block));
        }
        let latest_version = latest.map_or(0, |latest| latest.version);
        Ok(Self(Some(Arc::new(Mutex::new(Table { blocks, inherited, latest_version, is_closed: false })))))
    }

    /// Whether records are kept. If not, a caller can save the work of encoding them.
    pub fn is_kept(&self) -> bool {
        self.0.is_some()
    }

    /// Takes the records of `kind` that earlier processes left, each with its value, in the order of their insertion.
    /// Records that nobody takes stay in the table, so a release passes on the kinds that it does not know.
    pub fn take_inherited(&self, kind: Kind) -> Vec<(Record, Vec<u8>)> {
        self.drain_inherited(kind).1.collect()
    }

    /// As [`Self::take_inherited`] for millions of records: returns their number, and reads each value only when its turn
    /// comes. Records that the iterator has not reached stay in the table for the next process.
    pub fn drain_inherited(&self, kind: Kind) -> (usize, impl Iterator<Item = (Record, Vec<u8>)> + use<>) {
        let shared = self.0.clone();
        let mut taken =
            shared.as_ref().and_then(|shared| shared.lock().inherited.remove(&kind)).unwrap_or_default();
        taken.sort_by_key(|(header, _)| header.record);
        let (count, mut taken) = (taken.len(), taken.into_iter());
        let next_batch = move || {
            let shared = shared.as_ref().filter(|_| taken.len() > 0)?;
            let table = shared.lock();
            let adopt = |(header, block)| {
                let value = table.blocks.read(&block);
                (Record(Some(Stored { table: shared.clone(), header, block })), value)
            };
            Some(Vec::from_iter(taken.by_ref().take(RECORDS_PER_BATCH).map(adopt)))
        };
        (count, std::iter::from_fn(next_batch).flatten())
    }

    /// Adds a record. Fails if the value is longer than [`MAX_VALUE_BYTES`], or the table cannot grow.
    pub fn insert(&self, kind: Kind, value: &[u8]) -> io::Result<Record> {
        let Some(shared) = &self.0 else { return Ok(Record(None)) };
        let stored = shared.lock().write(kind, None, value)?;
        Ok(Record(stored.map(|(header, block)| Stored { table: shared.clone(), header, block })))
    }

    /// Hands the table over to a successor. Once this returns, nothing that this process does changes the table.
    pub fn close(&self) {
        self.0.iter().for_each(|shared| shared.lock().is_closed = true);
    }
}

impl fmt::Debug for RecoveryTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RecoveryTable").field("is_kept", &self.is_kept()).finish()
    }
}

impl Table {
    /// Stores a value in a new block. A record is identified by the version of its first value.
    fn write(
        &mut self,
        kind: Kind,
        record: Option<u64>,
        value: &[u8],
    ) -> io::Result<Option<(Header, Block)>> {
        if self.is_closed {
            return Ok(None);
        }
        self.latest_version += 1;
        let version = self.latest_version;
        let header = Header { version, record: record.unwrap_or(version), kind };
        Ok(Some((header, self.blocks.write(header, value)?)))
    }
}

impl Record {
    /// Replaces the value atomically. After an error, as for [`RecoveryTable::insert`], the old value remains.
    pub fn replace(&mut self, value: &[u8]) -> io::Result<()> {
        let Some(Stored { table, header, block }) = &mut self.0 else { return Ok(()) };
        let mut table = table.lock();
        if let Some((new_header, new_block)) = table.write(header.kind, Some(header.record), value)? {
            *header = new_header;
            table.blocks.free(std::mem::replace(block, new_block));
        }
        Ok(())
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        let Some(Stored { table, block, .. }) = self.0.take() else { return };
        let mut table = table.lock();
        if !table.is_closed {
            table.blocks.free(block);
        }
    }
}

//! Keeps a `read` into a mapping from succeeding once its buffer has been dropped.
//!
//! The kernel pins a read's buffer before it sends the request, and copies the reply into those pages. A drop takes even
//! a pinned page out of the file, so the bytes would go nowhere. FUSE does not say where a buffer is. So after a file that
//! was open for writing has had its pages dropped, each thread's next read is inspected, and refused if it was hit.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::InodeId;
use parking_lot::{Condvar, Mutex};

use crate::fuse::caller_memory::MappedBuffer;

/// Pinning a buffer can wait for its pages, and so for a lease. It is taken to have ended this long after a drop.
const MAX_PINNING_TIME: Duration = Duration::from_secs(3600);
const MAX_REMEMBERED: usize = 1 << 16;

/// The drops that could hit a read's buffer, and the reads that are being answered.
#[derive(Default)]
pub struct ReadBuffers {
    table: Mutex<Table>,
    answered: Condvar,
}

#[derive(Default)]
struct Table {
    /// Rises when a drop begins, and when it ends.
    clock: u64,
    last_drop: Option<Instant>,
    dropping: Vec<InodeId>,
    /// When each file's last drop ended. For a file that has been forgotten, that was by `forgotten_at`.
    dropped_at: HashMap<InodeId, u64>,
    forgotten_at: u64,
    /// The threads that have had a read answered since the last drop, and so have pinned nothing that it could hit.
    unaffected: HashSet<u32>,
    permits: usize,
}

/// Holds back drops until a read's reply has been copied.
pub struct ReplyPermit(Arc<ReadBuffers>);

/// The read's buffer may have been dropped.
pub struct BufferDropped;

impl ReadBuffers {
    /// Runs `drop_pages` for a file that may have a writable mapping.
    pub fn while_dropping(&self, inode: InodeId, drop_pages: impl FnOnce()) {
        let mut table = self.table.lock();
        table.clock += 1;
        table.dropping.push(inode);
        table.unaffected.clear();
        self.answered.wait_while(&mut table, |table| table.permits > 0);
        drop(table);
        drop_pages();
        let table = &mut *self.table.lock();
        table.dropping.iter().position(|&other| other == inode).map(|it| table.dropping.swap_remove(it));
        if table.dropped_at.len() >= MAX_REMEMBERED {
            (table.dropped_at, table.forgotten_at) = (HashMap::new(), table.clock);
        }
        (table.clock, table.last_drop) = (table.clock + 1, Some(Instant::now()));
        table.dropped_at.insert(inode, table.clock);
    }

    /// The kernel also drops pages by itself, as at each `mmap`. The only sign of that is their write-back.
    pub fn note_write_back(&self) {
        let mut table = self.table.lock();
        table.unaffected.clear();
        table.last_drop = Some(Instant::now());
    }

    /// Call when a read arrives.
    pub fn clock(&self) -> u64 {
        self.table.lock().clock
    }

    /// Call before answering the read that `thread` made. `inspect` finds the part of its buffer that is in mappings.
    pub fn admit(
        self: &Arc<Self>,
        thread: u32,
        arrived_at: u64,
        inspect: impl FnOnce() -> Option<MappedBuffer>,
    ) -> Result<Option<ReplyPermit>, BufferDropped> {
        let mut table = self.table.lock();
        let is_long_ago = table.last_drop.is_none_or(|ended| ended.elapsed() > MAX_PINNING_TIME);
        if !table.dropping.is_empty() || !(is_long_ago || table.unaffected.contains(&thread)) {
            drop(table);
            let buffer = inspect();
            table = self.table.lock();
            if table.dropping.is_empty() && table.unaffected.len() < MAX_REMEMBERED {
                table.unaffected.insert(thread);
            }
            let Some(MappedBuffer { inodes, is_present }) = buffer else { return Ok(None) };
            if !is_present || inodes.into_iter().any(|inode| table.has_dropped(InodeId(inode), arrived_at)) {
                return Err(BufferDropped);
            }
        }
        table.permits += 1;
        Ok(Some(ReplyPermit(self.clone())))
    }
}

impl Table {
    fn has_dropped(&self, inode: InodeId, since: u64) -> bool {
        self.dropping.contains(&inode) || *self.dropped_at.get(&inode).unwrap_or(&self.forgotten_at) > since
    }
}

impl Drop for ReplyPermit {
    fn drop(&mut self) {
        self.0.table.lock().permits -= 1;
        self.0.answered.notify_all();
    }
}

//! Keeps a `read` into a mapping from losing its bytes in a drop.
//!
//! The kernel pins a read's buffer before it sends the request, and copies the reply into those pages. A drop takes even
//! a pinned page out of the file, so the bytes would go nowhere. FUSE does not say where a buffer is. So:
//!
//! - After a file that was open for writing has had pages dropped, each thread's next read is inspected, and refused if it
//!   was hit.
//! - The buffer of an asynchronous read cannot be found. But a pin marks the page as modified, so a drop must first write it
//!   back. That write-back is *held* until such reads have been answered. A read that cannot be waited for is refused.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::InodeId;
use parking_lot::{Condvar, Mutex};

use crate::fuse::abi::InHeader;
use crate::fuse::caller;
use crate::fuse::caller_memory::MappedBuffer;

/// Pinning a buffer can wait for its pages, and so for a lease. It is taken to have ended this long after a drop.
const MAX_PINNING_TIME: Duration = Duration::from_secs(3600);
const MAX_REMEMBERED: usize = 1 << 16;
/// A drop holds each page in turn, so a thread that was found harmless is not inspected again for this long.
const HARMLESS_TIME: Duration = Duration::from_millis(100);
/// A read that ended this recently may have filled a page after the kernel sent its write-back.
const MAX_ARRIVAL_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// A reply whose thread is seen to be blocked this often in a row is waiting for a page.
const BLOCKED_POLLS: u32 = 4;

thread_local! {
    static OWN_THREAD: i32 = rustix::thread::gettid().as_raw_pid();
}

/// The drops that could hit a read's buffer, and the direct reads in progress.
#[derive(Default)]
pub struct ReadBuffers {
    table: Mutex<Table>,
    answered: Condvar,
}

#[derive(Default)]
struct Table {
    /// By the number of their request.
    reads: HashMap<u64, Read>,
    last_read: Option<Instant>,
    last_drop: Option<Instant>,
    dropping: Vec<InodeId>,
    /// The threads that have had a read answered since the last drop, and so have pinned nothing that it could hit.
    unaffected: HashSet<u32>,
    harmless: HashMap<(u32, InodeId), Instant>,
}

#[derive(Default)]
struct Read {
    header: InHeader,
    /// The files whose drops have ended since it arrived.
    dropped: Vec<InodeId>,
    is_refused: bool,
    /// The thread that is sending the reply, and whether drops wait for that.
    replier: Option<i32>,
    holds_drops: bool,
}

/// Lists a read until it is dropped, which must be after its reply.
pub struct DirectRead {
    buffers: Arc<ReadBuffers>,
    header: InHeader,
    fills_mapping: bool,
}

impl ReadBuffers {
    pub fn begin(self: &Arc<Self>, header: InHeader) -> DirectRead {
        self.table.lock().reads.insert(header.unique, Read { header, ..Read::default() });
        DirectRead { buffers: self.clone(), header, fills_mapping: false }
    }

    /// Runs `drop_pages` for a file that may have a writable mapping.
    pub fn while_dropping(&self, inode: InodeId, drop_pages: impl FnOnce()) {
        let mut table = self.table.lock();
        table.dropping.push(inode);
        table.unaffected.clear();
        self.answered.wait_while(&mut table, |table| table.reads.values().any(|read| read.holds_drops));
        drop(table);
        drop_pages();
        let table = &mut *self.table.lock();
        table.dropping.iter().position(|&other| other == inode).map(|it| table.dropping.swap_remove(it));
        table.last_drop = Some(Instant::now());
        table
            .reads
            .values_mut()
            .filter(|it| !it.dropped.contains(&inode))
            .for_each(|it| it.dropped.push(inode));
    }

    /// The kernel also drops pages by itself, as at each `mmap`. The only sign of that is their write-back.
    pub fn note_write_back(&self) {
        let mut table = self.table.lock();
        table.unaffected.clear();
        table.last_drop = Some(Instant::now());
    }

    /// Holds a write-back until each read in progress that `is_at_risk` has filled its buffer, or has been refused because
    /// `may_wait` no longer holds. Returns whether some read may have changed the page.
    pub fn hold(
        &self,
        inode: InodeId,
        is_at_risk: impl Fn(InHeader) -> bool,
        may_wait: impl Fn(InHeader) -> bool,
    ) -> bool {
        let mut table = self.table.lock();
        table.harmless.retain(|_, since| since.elapsed() < HARMLESS_TIME);
        let reads = table.reads.values().filter(|read| !read.is_refused).map(|read| read.header);
        let reads = Vec::from_iter(reads.filter(|read| !table.harmless.contains_key(&(read.pid, inode))));
        let may_be_filled =
            !reads.is_empty() || table.last_read.is_some_and(|it| it.elapsed() < MAX_ARRIVAL_DELAY);
        drop(table);
        for read in reads {
            if is_at_risk(read) {
                self.await_or_refuse(read, &may_wait);
            } else {
                self.table.lock().harmless.insert((read.pid, inode), Instant::now());
            }
        }
        may_be_filled
    }

    fn await_or_refuse(&self, header: InHeader, may_wait: impl Fn(InHeader) -> bool) {
        let mut times_blocked = 0;
        while times_blocked < BLOCKED_POLLS {
            let may_wait = may_wait(header);
            let replier = match self.table.lock().reads.get_mut(&header.unique) {
                Some(read) if may_wait || read.replier.is_some() => read.replier,
                Some(read) => return read.is_refused = true,
                None => return,
            };
            // After the copy, the kernel locks each page to mark it as modified, and the drop has one of them locked.
            // For an asynchronous read, it does that in the thread that replies.
            times_blocked = if replier.is_some_and(is_blocked) { times_blocked + 1 } else { 0 };
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl DirectRead {
    /// Call on the thread that is about to reply. `inspect` finds the part of the buffer that is in mappings. Returns false
    /// if the buffer may have been dropped.
    pub fn may_reply(&mut self, inspect: impl FnOnce() -> Option<MappedBuffer>) -> bool {
        let (mut table, thread) = (self.buffers.table.lock(), self.header.pid);
        let is_long_ago = table.last_drop.is_none_or(|ended| ended.elapsed() > MAX_PINNING_TIME);
        let is_unaffected = table.dropping.is_empty() && (is_long_ago || table.unaffected.contains(&thread));
        let mut mapped = None;
        if !is_unaffected {
            if table.dropping.is_empty() && table.unaffected.len() < MAX_REMEMBERED {
                table.unaffected.insert(thread);
            }
            mapped = parking_lot::MutexGuard::unlocked(&mut table, inspect);
        }
        let Table { reads, dropping, .. } = &mut *table;
        let Some(read) = reads.get_mut(&self.header.unique) else { return false };
        let was_dropped = |&inode: &u64| dropping.iter().chain(&read.dropped).any(|it| it.0 == inode);
        read.is_refused |=
            mapped.as_ref().is_some_and(|it| !it.is_present || it.inodes.iter().any(was_dropped));
        if !read.is_refused {
            self.fills_mapping = mapped.is_some();
            (read.replier, read.holds_drops) =
                (Some(OWN_THREAD.with(|it| *it)), is_unaffected || self.fills_mapping);
        }
        !read.is_refused
    }
}

impl Drop for DirectRead {
    fn drop(&mut self) {
        if self.fills_mapping {
            // A write-back has perhaps left the pages clean, and only the caller marks them as modified again.
            caller::await_progress(self.header.pid);
        }
        let mut table = self.buffers.table.lock();
        table.reads.remove(&self.header.unique);
        table.last_read = Some(Instant::now());
        self.buffers.answered.notify_all();
    }
}

fn is_blocked(own_thread: i32) -> bool {
    std::fs::read_to_string(format!("/proc/self/task/{own_thread}/status"))
        .is_ok_and(|it| it.contains("\nState:\tD"))
}

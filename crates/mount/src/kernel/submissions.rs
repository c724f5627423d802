//! Finds the asynchronous reads that may have been on their way to the mount while their buffers were dropped.
//!
//! A drop [waits](super::read_buffers) for the reads that have arrived. But a thread pins its buffer before it sends the
//! request. A pin marks the page as modified, so a read is safe if it pinned after the last write-back before the drop.
//! Nothing shows a pin, but two things show that one came later:
//!
//! - The thread sent another read after that write-back. The kernel numbers its requests in order.
//! - After that write-back, a *look* at its process found that the thread was not pinning.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use catena_client::InodeId;
use parking_lot::Mutex;

use crate::fuse::abi::InHeader;
use crate::fuse::caller_memory::CallerMemory;
use crate::fuse::{Inspections, caller, own_calls, with_deadline};

const MAX_THREADS: usize = 1 << 16;
/// A process that is not looked at stays under suspicion.
const MAX_MAPPERS: usize = 256;

/// The write-backs and drops of the files that are open for writing, and what their processes were doing.
#[derive(Default)]
pub struct Submissions {
    table: Mutex<Table>,
    /// Spares reads the lock.
    has_write_backs: AtomicBool,
    inspections: Inspections,
}

#[derive(Default)]
struct Table {
    files: HashMap<InodeId, File>,
    /// By thread.
    latest_reads: HashMap<u32, u64>,
}

/// Write-backs and reads are known by the numbers of their requests.
#[derive(Default)]
struct File {
    latest_write_back: u64,
    latest_before_drop: u64,
    /// The processes that have read its pages, and their users.
    mappers: HashSet<(u32, u32)>,
    latest_mapping_thread: u32,
    /// By process.
    looks: HashMap<u32, Look>,
}

#[derive(Default)]
struct Look {
    after_write_back: u64,
    /// Reads with lower numbers may have been sent before it.
    before_request: u64,
    may_be_pinning: Vec<u32>,
}

impl Submissions {
    /// Call for a read of the pages of a file that is open for writing.
    pub fn note_mapper(&self, inode: InodeId, InHeader { pid: thread, uid, .. }: InHeader) {
        let mut table = self.table.lock();
        let file = table.files.entry(inode).or_default();
        if std::mem::replace(&mut file.latest_mapping_thread, thread) != thread
            && file.mappers.len() < MAX_MAPPERS
        {
            file.mappers.extend(caller::process_of(thread).map(|process| (process, uid)));
        }
    }

    /// Call once the write-back is no longer held.
    pub fn note_write_back(&self, inode: InodeId, request: u64) {
        let mut table = self.table.lock();
        let file = table.files.entry(inode).or_default();
        file.latest_write_back = file.latest_write_back.max(request);
        self.has_write_backs.store(true, SeqCst);
    }

    /// Call when the kernel has dropped the file's pages.
    pub fn note_drop(&self, inode: InodeId) {
        let mut table = self.table.lock();
        let Some(file) =
            table.files.get_mut(&inode).filter(|it| it.latest_before_drop < it.latest_write_back)
        else {
            return;
        };
        file.latest_before_drop = file.latest_write_back;
        let (after_write_back, mappers) = (file.latest_write_back, file.mappers.clone());
        drop(table);
        let look =
            |(process, user)| Some((process, Look { after_write_back, ..self.look_at(process, user)? }));
        let looks = HashMap::from_iter(mappers.into_iter().filter_map(look));
        self.table.lock().files.entry(inode).and_modify(|file| {
            file.mappers.retain(|&(process, _)| caller::process_of(process).is_some());
            file.looks = looks;
        });
    }

    fn look_at(&self, process: u32, user: u32) -> Option<Look> {
        let inspect = move || {
            if !CallerMemory::new(process).may_have_asynchronous_writes() {
                return Some(None);
            }
            Some(Some(
                caller::threads_of(process)?.filter(|&thread| caller::may_be_pinning(thread)).collect(),
            ))
        };
        let Some(may_be_pinning) = self.inspections.run_for(user, inspect)? else {
            return Some(Look::default());
        };
        Some(Look {
            before_request: with_deadline(own_calls::make_request)?.ok()?,
            may_be_pinning,
            ..Look::default()
        })
    }

    /// Call when the file is no longer open for writing, and so has no writable mapping.
    pub fn forget(&self, inode: InodeId) {
        let mut table = self.table.lock();
        if table.files.remove(&inode).is_some() {
            self.has_write_backs.store(table.files.values().any(|file| file.latest_write_back > 0), SeqCst);
        }
    }

    pub fn has_write_backs(&self) -> bool {
        self.has_write_backs.load(SeqCst)
    }

    /// Returns the number of a request that was sent before this read pinned anything.
    pub fn note_read(&self, read: InHeader) -> u64 {
        if !self.has_write_backs() {
            return 0;
        }
        let reads = &mut self.table.lock().latest_reads;
        if reads.len() == MAX_THREADS {
            reads.clear();
        }
        reads.insert(read.pid, read.unique).filter(|&previous| previous < read.unique).unwrap_or(0)
    }

    /// Whether the read's buffer cannot be found, and may be in a page that has been dropped, or that `dropping` may lose.
    pub fn may_be_hit(&self, read: InHeader, pinned_after: u64, dropping: &[InodeId]) -> bool {
        let is_suspect = |(inode, file): &(&InodeId, &File)| {
            let write_back =
                if dropping.contains(inode) { file.latest_write_back } else { file.latest_before_drop };
            let clears = |look: &Look| {
                look.after_write_back >= write_back
                    && look.before_request < read.unique
                    && !look.may_be_pinning.contains(&read.pid)
            };
            write_back > pinned_after
                && !caller::process_of(read.pid).and_then(|it| file.looks.get(&it)).is_some_and(clears)
        };
        let suspects = Vec::from_iter(self.table.lock().files.iter().filter(is_suspect).map(|it| *it.0));
        suspects.into_iter().any(|inode| {
            let inspect = move || {
                let memory = CallerMemory::new(read.pid);
                Some(memory.may_fill_unseen(inode.0)? && memory.may_have_asynchronous_writes())
            };
            self.inspections.run(read, inspect) != Some(false)
        })
    }
}

//! Keeps a `read` into a mapping from losing its bytes in a drop.
//!
//! The kernel pins a read's buffer before it sends the request, and copies the reply into those pages. A drop takes even
//! a pinned page out of the file, so the bytes would go nowhere. FUSE does not say where a buffer is. So:
//!
//! - After a file that was open for writing has had pages dropped, each thread's next read is inspected, and refused if it
//!   was hit.
//! - The buffer of an asynchronous read cannot be found. But a pin marks the page as modified, so a drop must first write it
//!   back. That write-back is *held* until such reads have been answered. It *passes* a read that cannot be waited for,
//!   which is refused if that page has gone by the time of its reply.
//! - A write-back leaves a pinned page clean, and the kernel can then drop it with no request, even between the inspection
//!   and the reply. So each page that a read is seen to fill *owes* a write-back. If it goes without one, the next sync fails.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::InodeId;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::param::page_size;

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
/// A `write` has its pages written back, and usually drops them within this time. A reply waits that out, for a limited time,
/// since a refused read can be repeated and a failed sync cannot.
const USUAL_DROP_DELAY: Duration = Duration::from_millis(5);
const MAX_WAIT_FOR_DROP: Duration = Duration::from_millis(250);
const MAX_RELOADS: usize = 1024;
const MAX_PASSED_PAGES: usize = 1024;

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
    /// Those in progress, and those that a drop may be about to follow.
    write_backs: Vec<WriteBack>,
    debts: HashMap<InodeId, Debts>,
}

struct WriteBack {
    inode: InodeId,
    bytes: Range<u64>,
    ended: Option<Instant>,
}

/// A file's pages that owe a write-back.
#[derive(Default)]
struct Debts {
    /// By offset, the number of the read that filled the page.
    pages: BTreeMap<u64, u64>,
    has_loss: bool,
}

/// What the reads in progress may have done to the pages of a write-back.
pub struct Exposure {
    /// They may have changed since the kernel sent them.
    pub may_be_filled: bool,
    /// A read whose buffer cannot be found may fill them later.
    pub may_be_filled_unseen: bool,
}

/// A page whose write-back has passed a read that may have pinned it.
#[derive(Clone, Copy, PartialEq)]
pub struct PassedPage {
    pub inode: InodeId,
    pub node: u64,
    pub offset: u64,
}

#[derive(Default)]
struct Read {
    header: InHeader,
    /// The files whose drops have ended since it arrived.
    dropped: Vec<InodeId>,
    /// The bytes whose pages the kernel has asked for since it arrived, and so did not have.
    reloaded: Vec<(InodeId, Range<u64>)>,
    passed: Vec<PassedPage>,
    is_refused: bool,
    is_answered: bool,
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

    /// Serves a write-back, once the replies that are on their way have filled their buffers. The kernel also drops pages by
    /// itself, as at each `mmap` and `write`, and the only sign of that is their write-back.
    pub fn while_writing_back<T>(
        &self,
        inode: InodeId,
        bytes: Range<u64>,
        write_back: impl FnOnce(Exposure) -> T,
    ) -> T {
        let mut table = self.table.lock();
        table.unaffected.clear();
        table.last_drop = Some(Instant::now());
        table.write_backs.retain(|it| it.ended.is_none_or(|at| at.elapsed() < 4 * USUAL_DROP_DELAY));
        table.write_backs.push(WriteBack { inode, bytes: bytes.clone(), ended: None });
        let replies = Vec::from_iter(table.reads.values().filter(|it| it.holds_drops).map(|it| it.header));
        let exposure = Exposure {
            may_be_filled: table.clear_debts(inode, bytes.clone())
                || !replies.is_empty()
                || table.last_read.is_some_and(|it| it.elapsed() < MAX_ARRIVAL_DELAY),
            // A read that is still pinning its buffer has sent no request.
            may_be_filled_unseen: table.dropping.contains(&inode),
        };
        drop(table);
        replies.into_iter().for_each(|read| _ = self.await_fill(read, |_| true));
        let outcome = write_back(exposure);
        let is_ours = |it: &&mut WriteBack| it.inode == inode && it.bytes == bytes && it.ended.is_none();
        if let Some(ours) = self.table.lock().write_backs.iter_mut().find(is_ours) {
            ours.ended = Some(Instant::now());
        }
        outcome
    }

    /// Call when no node has the pages of `bytes`, and the kernel is reading them.
    pub fn note_page_read(&self, inode: InodeId, bytes: &Range<u64>) {
        let mut table = self.table.lock();
        for read in table.reads.values_mut() {
            read.is_refused |= read.passed.iter().any(|it| it.inode == inode && bytes.contains(&it.offset));
            if read.reloaded.len() < MAX_RELOADS {
                read.reloaded.push((inode, bytes.clone()));
            }
        }
        if table.clear_debts(inode, bytes.clone()) {
            table.debts.entry(inode).or_default().has_loss = true;
        }
    }

    /// The kernel discards the pages beyond `size` without a write-back.
    pub fn note_truncate(&self, inode: InodeId, size: u64) {
        self.table.lock().clear_debts(inode, size..u64::MAX);
    }

    /// Calls `report` for each file that `is_meant`, if a page of it has gone while it owed a write-back. `is_absent` says
    /// whether the kernel certainly lacks the page at an offset.
    pub fn check_debts(
        &self,
        is_meant: impl Fn(InodeId) -> bool,
        is_absent: impl Fn(InodeId, u64) -> bool,
        report: impl Fn(InodeId),
    ) {
        let table = self.table.lock();
        let mut pages = Vec::new();
        for (&inode, debts) in table.debts.iter().filter(|it| is_meant(*it.0)) {
            let has_ended = |read: u64| !table.reads.contains_key(&read);
            pages.extend(debts.pages.iter().map(|(&offset, &read)| (inode, offset, read, has_ended(read))));
        }
        drop(table);
        for (inode, offset, read, has_ended) in pages {
            let is_absent = is_absent(inode, offset);
            // A page that has outlasted its read is marked as modified. An absent one may just have been written back.
            if (is_absent || has_ended)
                && let Some(debts) = self.table.lock().debts.get_mut(&inode)
                && debts.pages.get(&offset) == Some(&read)
            {
                debts.pages.remove(&offset);
                debts.has_loss |= is_absent;
            }
        }
        // Under the lock, so that another sync finds either the loss or the report.
        self.table.lock().debts.retain(|&inode, debts| {
            if is_meant(inode) && std::mem::take(&mut debts.has_loss) {
                report(inode);
            }
            debts.has_loss || !debts.pages.is_empty()
        });
    }

    /// Whether some read in progress `is_at_risk`.
    pub fn has_read_at_risk(&self, inode: InodeId, is_at_risk: impl Fn(InHeader) -> bool) -> bool {
        let reads = self.table.lock().suspects(inode);
        reads.into_iter().any(|read| self.judge(read, inode, &is_at_risk))
    }

    fn judge(&self, read: InHeader, inode: InodeId, is_at_risk: impl Fn(InHeader) -> bool) -> bool {
        let is_at_risk = is_at_risk(read);
        if !is_at_risk {
            self.table.lock().harmless.insert((read.pid, inode), Instant::now());
        }
        is_at_risk
    }

    /// Holds a write-back until each read in progress that `is_at_risk` has filled its buffer. Once `may_wait` no longer holds,
    /// the read is added to `stalled`, for [`Self::pass`]. Returns whether some read may have changed the page.
    pub fn hold(
        &self,
        inode: InodeId,
        stalled: &mut Vec<u64>,
        is_at_risk: impl Fn(InHeader) -> bool,
        may_wait: impl Fn(InHeader) -> bool,
    ) -> bool {
        let reads = self.table.lock().suspects(inode);
        for &read in &reads {
            if self.judge(read, inode, &is_at_risk) && !self.await_fill(read, &may_wait) {
                stalled.push(read.unique);
            }
        }
        !reads.is_empty()
    }

    /// Call before answering a write-back that was held in vain. The page can go just before a reply, and only a
    /// [kept](super::kept_pages) one shows that. Without it, the reads are refused.
    pub fn pass(&self, stalled: &[u64], kept_page: Option<PassedPage>) {
        for number in stalled {
            self.table.lock().reads.entry(*number).and_modify(|read| match kept_page {
                Some(page) if read.passed.contains(&page) => {}
                Some(page) if read.passed.len() < MAX_PASSED_PAGES => read.passed.push(page),
                _ => read.is_refused = true,
            });
        }
    }

    /// Returns false if the read has stalled.
    fn await_fill(&self, header: InHeader, may_wait: impl Fn(InHeader) -> bool) -> bool {
        let mut times_blocked = 0;
        while times_blocked < BLOCKED_POLLS {
            let may_wait = may_wait(header);
            let replier = match self.table.lock().reads.get(&header.unique) {
                Some(read) if read.is_answered => break,
                Some(read) if (may_wait && read.passed.is_empty()) || read.replier.is_some() => read.replier,
                Some(_) => return false,
                None => break,
            };
            // After the copy, the kernel locks each page to mark it as modified, and the drop has one of them locked.
            // For an asynchronous read, it does that in the thread that replies.
            times_blocked = if replier.is_some_and(is_blocked) { times_blocked + 1 } else { 0 };
            std::thread::sleep(POLL_INTERVAL);
        }
        true
    }
}

impl Table {
    /// The reads in progress that have not been found harmless to the file.
    fn suspects(&mut self, inode: InodeId) -> Vec<InHeader> {
        self.harmless.retain(|_, since| since.elapsed() < HARMLESS_TIME);
        let reads = self.reads.values().filter(|read| !read.is_refused).map(|read| read.header);
        reads.filter(|read| !self.harmless.contains_key(&(read.pid, inode))).collect()
    }

    /// Returns whether a page that begins in `bytes` owed a write-back.
    fn clear_debts(&mut self, inode: InodeId, bytes: Range<u64>) -> bool {
        let Some(debts) = self.debts.get_mut(&inode) else { return false };
        let offsets = Vec::from_iter(debts.pages.range(bytes).map(|it| *it.0));
        for offset in &offsets {
            debts.pages.remove(offset);
        }
        !offsets.is_empty()
    }

    fn was_dropped(&self, read: u64, buffer: &MappedBuffer) -> bool {
        let Some(read) = self.reads.get(&read) else { return true };
        !buffer.is_present
            || self.dropping.iter().chain(&read.dropped).any(|inode| buffer.overlaps(inode.0, &(0..u64::MAX)))
            || read.reloaded.iter().any(|(inode, bytes)| buffer.overlaps(inode.0, bytes))
    }

    fn expects_drop(&self, buffer: &MappedBuffer, after: Instant) -> bool {
        let mut recent =
            self.write_backs.iter().filter(|it| it.ended.is_none_or(|at| at + USUAL_DROP_DELAY > after));
        recent.any(|it| buffer.overlaps(it.inode.0, &it.bytes))
    }
}

impl DirectRead {
    /// Call on the thread that is about to reply. `inspect` finds the part of the buffer that is in mappings. Returns false
    /// if the buffer may have been dropped. `has_page` says whether a node certainly has the page at an offset.
    pub fn may_reply(
        &mut self,
        inspect: impl Fn() -> Option<MappedBuffer>,
        has_page: impl Fn(u64, u64) -> bool,
    ) -> bool {
        let (mut table, thread) = (self.buffers.table.lock(), self.header.pid);
        let mut checked = 0;
        while let Some(&page) = table.reads.get(&self.header.unique).and_then(|it| it.passed.get(checked)) {
            if table.dropping.contains(&page.inode)
                || !MutexGuard::unlocked(&mut table, || has_page(page.node, page.offset))
            {
                return false;
            }
            checked += 1;
        }
        let is_long_ago = table.last_drop.is_none_or(|ended| ended.elapsed() > MAX_PINNING_TIME);
        let is_unaffected = table.dropping.is_empty() && (is_long_ago || table.unaffected.contains(&thread));
        let mut mapped = None;
        if !is_unaffected {
            if table.dropping.is_empty() && table.unaffected.len() < MAX_REMEMBERED {
                table.unaffected.insert(thread);
            }
            let began = Instant::now();
            loop {
                let looked_at = Instant::now();
                // A later look that fails leaves the buffer where it was found.
                mapped = MutexGuard::unlocked(&mut table, &inspect).or(mapped);
                let is_undecided = |it: &MappedBuffer| {
                    !table.was_dropped(self.header.unique, it) && table.expects_drop(it, looked_at)
                };
                if !mapped.as_ref().is_some_and(is_undecided) || began.elapsed() > MAX_WAIT_FOR_DROP {
                    break;
                }
                MutexGuard::unlocked(&mut table, || std::thread::sleep(USUAL_DROP_DELAY));
            }
        }
        let was_dropped = mapped.as_ref().is_some_and(|it| table.was_dropped(self.header.unique, it));
        let Table { reads, debts, .. } = &mut *table;
        let Some(read) = reads.get_mut(&self.header.unique) else { return false };
        read.is_refused |= was_dropped;
        if !read.is_refused {
            self.fills_mapping = mapped.is_some();
            (read.replier, read.holds_drops) =
                (Some(OWN_THREAD.with(|it| *it)), is_unaffected || self.fills_mapping);
            for (inode, bytes) in mapped.into_iter().flat_map(|it| it.parts) {
                let offsets =
                    (bytes.start - bytes.start % page_size() as u64..bytes.end).step_by(page_size());
                debts
                    .entry(InodeId(inode))
                    .or_default()
                    .pages
                    .extend(offsets.map(|it| (it, self.header.unique)));
            }
        }
        !read.is_refused
    }
}

impl Drop for DirectRead {
    fn drop(&mut self) {
        if self.fills_mapping {
            self.buffers.table.lock().reads.entry(self.header.unique).and_modify(|it| it.is_answered = true);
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

//! Saves the bytes of a `read` into a mapping whose caller [cannot be inspected](super::read_buffers).
//!
//! The kernel pins a read's buffer, and copies the reply into those pages later, even if it has dropped them by then.
//! Nothing tells the mount of a pin. But a pin marks the page as modified, so the kernel writes it back before it drops it,
//! and it drops nothing further until that write-back has been answered. So the write-back is *held* until the reads in
//! progress have been answered, and then takes the bytes that its pages have by then.
//!
//! A page that is written back *unchanged* is likely to be pinned, though a program may also have stored the same bytes.
//! A page also counts as unchanged if one read has filled its start, since the next read may have pinned it for the rest.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catena_client::InodeId;
use parking_lot::Mutex;
use rustix::param::page_size;

use crate::fuse::abi::InHeader;

/// Longer than a chain's failover.
const MAX_HOLD: Duration = Duration::from_secs(5);
/// A read that has no lease may be waiting for another host's drop, which is held for a read that waits for this one. If
/// it is of the same file, or no page is unchanged, it is not waited for once it is slow.
const MAX_HOLD_FOR_LEASE: Duration = Duration::from_secs(1);
/// After a needless hold, the file's write-backs are not held for this many times as long. A drop sends one for each page.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A read that ended this recently may have filled a page after the kernel sent its write-back.
const MAX_ARRIVAL_DELAY: Duration = Duration::from_millis(50);
/// Most reads have ended by then, and need no inspection.
const SLOW_AFTER: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// A reply whose thread is seen to be blocked this often in a row is waiting for a page.
const BLOCKED_POLLS: u32 = 4;
const MAX_READ_ENDS: usize = 64;

/// The last bytes that a read gave.
pub type ReadEnd = [u8; 8];

thread_local! {
    static OWN_STATUS: Option<Arc<Path>> =
        std::fs::read_link("/proc/thread-self").ok().map(|it| Path::new("/proc").join(it).join("status").into());
}

/// The direct reads in progress, and the write-backs that are held for them.
#[derive(Default)]
pub struct PinnedPages(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// By the number of their request.
    reads: HashMap<u64, Read>,
    last_ended: Option<Instant>,
    /// The latest first.
    read_ends: VecDeque<ReadEnd>,
    /// Until when no write-back is held, for each file and for write-backs with and without an unchanged page.
    pauses: HashMap<(InodeId, bool), Instant>,
}

struct Read {
    header: InHeader,
    length: usize,
    /// The `status` file of the thread that is sending the reply.
    replier: Option<Arc<Path>>,
    /// The files whose write-backs no longer wait for this read. If the read has outlasted their hold, each has the
    /// number of pages that were written back unchanged since.
    passed_by: HashMap<InodeId, Option<usize>>,
}

/// Lists a read until it is dropped, which must be after its reply.
pub struct PinnedRead {
    pages: Arc<PinnedPages>,
    request: u64,
}

/// What a write-back has of unchanged pages.
#[derive(Clone, Copy)]
pub struct Unchanged {
    pub whole_pages: usize,
    /// Also true for a page of which a read has filled only the start.
    pub is_any: bool,
}

/// One held write-back.
pub struct Hold<'pages> {
    pages: &'pages PinnedPages,
    inode: InodeId,
    unchanged: Unchanged,
    began: Instant,
}

impl PinnedPages {
    pub fn begin_read(self: &Arc<Self>, header: InHeader, length: usize) -> PinnedRead {
        let read = Read { header, length, replier: None, passed_by: HashMap::new() };
        self.0.lock().reads.insert(header.unique, read);
        PinnedRead { pages: self.clone(), request: header.unique }
    }

    pub fn read_ends(&self) -> Vec<ReadEnd> {
        self.0.lock().read_ends.iter().copied().collect()
    }

    /// Call for each write-back. Returns `None` if it is not to be held.
    pub fn hold(&self, inode: InodeId, unchanged: Unchanged) -> Option<Hold<'_>> {
        let (table, now) = (&mut *self.0.lock(), Instant::now());
        let mut may_be_filled = table.last_ended.is_some_and(|ended| now - ended < MAX_ARRIVAL_DELAY);
        for read in table.reads.values_mut() {
            match read.passed_by.get_mut(&inode) {
                Some(outlasted) => outlasted.iter_mut().for_each(|pages| *pages += unchanged.whole_pages),
                None => may_be_filled = true,
            }
        }
        table.pauses.retain(|_, until| now < *until);
        let is_paused = table.pauses.contains_key(&(inode, unchanged.is_any));
        let is_wanted = !is_paused && (may_be_filled || unchanged.is_any);
        is_wanted.then_some(Hold { pages: self, inode, unchanged, began: now })
    }
}

impl PinnedRead {
    /// Call on the thread that is about to reply with `parts`. Returns false if the read must fail instead: it has outlasted a hold,
    /// and a file has had as many unchanged pages written back as its buffer fills.
    pub fn may_reply(&self, parts: &[Bytes]) -> bool {
        let replier = OWN_STATUS.with(Clone::clone);
        let mut table = self.pages.0.lock();
        if let Some(&end) = parts.last().and_then(|part| part.last_chunk()) {
            table.read_ends.truncate(MAX_READ_ENDS - 1);
            table.read_ends.push_front(end);
        }
        let Some(read) = table.reads.get_mut(&self.request) else { return true };
        read.replier = replier;
        // The program may have changed the rest of the first page, and of the last.
        let whole_pages = (read.length / page_size()).saturating_sub(1).max(1);
        read.passed_by.values().flatten().all(|&unchanged_pages| unchanged_pages < whole_pages)
    }
}

impl Drop for PinnedRead {
    fn drop(&mut self) {
        let mut table = self.pages.0.lock();
        table.reads.remove(&self.request);
        table.last_ended = Some(Instant::now());
    }
}

impl Hold<'_> {
    /// Waits until the reads that are now in progress have filled their buffers, or `may_wait` no longer holds. A slow
    /// read is waited for only if `is_at_risk` says so.
    pub fn await_reads(
        &self,
        is_at_risk: impl Fn(InHeader) -> bool,
        has_lease: impl Fn(InodeId) -> bool,
        may_wait: impl Fn() -> bool,
    ) {
        let requests = Vec::from_iter(self.pages.0.lock().reads.keys().copied());
        for request in requests {
            let (mut is_inspected, mut times_blocked, mut leased_at) = (false, 0, self.began);
            while let Some((header, replier)) = self.awaited(request) {
                // After the copy, the kernel locks each page to mark it as modified, and the drop has one of them locked.
                // For an asynchronous read, it does that in the thread that replies.
                times_blocked =
                    if replier.as_deref().is_some_and(is_blocked) { times_blocked + 1 } else { 0 };
                if has_lease(InodeId(header.node)) {
                    leased_at = Instant::now();
                }
                let is_over = self.began.elapsed() > MAX_HOLD || !may_wait();
                let is_slow = is_over || self.began.elapsed() > SLOW_AFTER;
                if times_blocked == BLOCKED_POLLS
                    || is_slow && !std::mem::replace(&mut is_inspected, true) && !is_at_risk(header)
                {
                    self.pass(request, None);
                } else if is_over {
                    self.pass(request, Some(self.unchanged.whole_pages));
                } else if leased_at.elapsed() > self.max_wait_for_lease(InodeId(header.node)) {
                    self.pass(request, None);
                } else {
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
        }
    }

    fn max_wait_for_lease(&self, source: InodeId) -> Duration {
        let is_likely = self.unchanged.is_any && source != self.inode;
        if is_likely { MAX_HOLD_FOR_LEASE } else { SLOW_AFTER }
    }

    fn awaited(&self, request: u64) -> Option<(InHeader, Option<Arc<Path>>)> {
        let table = self.pages.0.lock();
        let read = table.reads.get(&request).filter(|read| !read.passed_by.contains_key(&self.inode))?;
        Some((read.header, read.replier.clone()))
    }

    fn pass(&self, request: u64, unchanged_pages: Option<usize>) {
        if let Some(read) = self.pages.0.lock().reads.get_mut(&request) {
            let counted = read.passed_by.entry(self.inode).or_default();
            *counted = unchanged_pages.map(|pages| pages + counted.unwrap_or(0));
        }
    }

    /// Call if no read has changed the pages.
    pub fn note_needless(self) {
        let until = Instant::now() + MAX_PAUSE.min(self.began.elapsed() * PAUSE_FACTOR);
        self.pages.0.lock().pauses.insert((self.inode, self.unchanged.is_any), until);
    }
}

fn is_blocked(status: &Path) -> bool {
    std::fs::read_to_string(status).is_ok_and(|status| status.contains("\nState:\tD"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a read of 16 pages may still be answered after it has outlasted a hold.
    fn may_reply_after_hold(whole_pages: usize, has_lease: bool, may_wait: bool) -> bool {
        let pages = Arc::new(PinnedPages::default());
        let read = pages.begin_read(InHeader { unique: 2, node: 7, ..InHeader::default() }, 16 * page_size());
        let hold = pages.hold(InodeId(7), Unchanged { whole_pages, is_any: true }).unwrap();
        hold.await_reads(|_| true, |_| has_lease, || may_wait);
        read.may_reply(&[])
    }

    #[test]
    fn a_stalled_read_fails_only_if_its_buffer_fits_the_unchanged_pages() {
        assert!(!may_reply_after_hold(16, true, false));
        assert!(may_reply_after_hold(3, true, false));
    }

    #[test]
    fn a_read_that_may_be_waiting_for_the_drop_is_neither_awaited_nor_refused() {
        assert!(may_reply_after_hold(16, false, true));
    }
}

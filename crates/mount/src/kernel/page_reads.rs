//! Drops a node's pages without waiting for the page reads that are being served.
//!
//! The kernel drops pages in order, and waits for each that is being read. Such a read may be waiting for a lease that
//! this host gets only after the drop, or for a chain that is down. Its pages hold nothing yet, so the drop goes around
//! them. A read can also begin during the drop and stop it. That attempt is then left to end by itself, and another
//! goes on from where it was, so that a drop ends however many reads begin.
//!
//! Page reads and this host's changes to the same bytes take turns, in the order of their arrival. So no page shows the
//! old bytes once a `read` can see the new. A page read waits without limit, so a change must never wait for a page. A
//! change waits only for a while, and the read that it overtakes starts again.
//!
//! There is one exception. A change can wait for a lease, behind a recall that a truncate holds up until its page has been
//! read. That read *passes* the change, which then drops its pages once more. Until then no `read` shows its bytes.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use catena_client::{InodeId, Interrupt};
use catena_wire::ThreadPool;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::{Errno, Result};

use crate::fuse::Device;

/// How often a drop looks for a read that may have stopped it, once one has begun.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(50);
/// How long a change waits for a read, which may be waiting for a write-back that needs the change's memory. It doubles
/// each time that the read is overtaken, so that a slow read still ends.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// Pages must go before their lease ends, even if the system refuses to start a thread. An attempt that a read has stopped keeps
/// its thread, so one would not do.
const KEPT_DROP_THREADS: usize = 4;

static DROP_THREADS: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("drop-pages", usize::MAX));

/// Call when the mount starts.
pub fn keep_threads_for_drops() {
    DROP_THREADS.keep_threads(KEPT_DROP_THREADS);
}

/// The page reads that are being served, and have not yet learned whether their bytes may become pages.
#[derive(Default)]
pub struct PageReads {
    table: Mutex<Table>,
    ended: Condvar,
}

#[derive(Default)]
struct Table {
    reads: Vec<Entry>,
    changes: Vec<Entry>,
    latest: u64,
    /// The drops that no read can have stopped yet. Thousands can wait for write-backs at once, so they must not poll.
    sleeping_drops: Vec<SleepingDrop>,
}

struct SleepingDrop {
    node: u64,
    number: u64,
    wake: SyncSender<DropEvent>,
}

#[derive(PartialEq)]
enum DropEvent {
    ReadBegan,
    Finished,
}

struct Entry {
    number: u64,
    inode: InodeId,
    node: u64,
    bytes: Range<u64>,
    /// For a read: how long a change waits for it, and whether one has stopped waiting.
    patience: Duration,
    is_overtaken: bool,
    /// For a change: a read has passed it.
    is_passed: bool,
}

/// What ends a page read's wait for changes.
#[derive(Clone, Copy)]
pub struct ReadWait<'read> {
    pub interrupt: &'read Interrupt,
    /// Whether those changes may be waiting for this read.
    pub must_pass: &'read dyn Fn() -> bool,
}

impl Table {
    fn add_sleeping_drop(&mut self, node: u64, wake: SyncSender<DropEvent>) -> u64 {
        self.latest += 1;
        self.sleeping_drops.push(SleepingDrop { node, number: self.latest, wake });
        self.latest
    }

    fn new_entry(&mut self, inode: InodeId, node: u64, bytes: &Range<u64>, patience: Duration) -> Entry {
        self.latest += 1;
        Entry {
            number: self.latest,
            inode,
            node,
            bytes: bytes.clone(),
            patience,
            is_overtaken: false,
            is_passed: false,
        }
    }
}

impl Entry {
    fn precedes(&self, number: u64, inode: InodeId, bytes: &Range<u64>) -> bool {
        // A change to part of a page concerns the whole page, and reads are of whole pages.
        self.number < number
            && self.inode == inode
            && self.bytes.start < bytes.end
            && bytes.start < self.bytes.end
    }
}

impl PageReads {
    /// Runs `drop_pages` and `change` once the earlier reads of `bytes` have ended, and holds back later ones.
    pub fn exclude<T>(
        &self,
        inode: InodeId,
        node: u64,
        bytes: &Range<u64>,
        drop_pages: impl Fn() -> Result<()>,
        change: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let mut numbers = [self.begin_change(inode, node, bytes); 2];
        let mut outcome = drop_pages().and_then(|()| change());
        let mut table = self.table.lock();
        if table.changes.iter().any(|change| change.number == numbers[0] && change.is_passed) {
            outcome = MutexGuard::unlocked(&mut table, || {
                numbers[1] = self.begin_change(inode, node, bytes);
                drop_pages().and(outcome)
            });
        }
        table.changes.retain(|change| !numbers.contains(&change.number));
        self.ended.notify_all();
        outcome
    }

    /// Call before a `read` shows `bytes`. Returns once no page has older ones.
    pub fn await_passed_changes(
        &self,
        inode: InodeId,
        bytes: &Range<u64>,
        mut before_waiting: impl FnMut(),
    ) -> Result<()> {
        let mut table = self.table.lock();
        let number = table.latest + 1;
        while table.changes.iter().any(|change| change.is_passed && change.precedes(number, inode, bytes)) {
            if Interrupt::current().is_raised() {
                return Err(Errno::INTR);
            }
            MutexGuard::unlocked(&mut table, &mut before_waiting);
            self.ended.wait_for(&mut table, POLL_INTERVAL);
        }
        Ok(())
    }

    fn begin_change(&self, inode: InodeId, node: u64, bytes: &Range<u64>) -> u64 {
        let mut table = self.table.lock();
        let entry = table.new_entry(inode, node, bytes, Duration::ZERO);
        let number = entry.number;
        table.changes.push(entry);
        let is_awaited = |read: &Entry| !read.is_overtaken && read.precedes(number, inode, bytes);
        let patience = table.reads.iter().filter(|read| is_awaited(read)).map(|read| read.patience).max();
        let must_wait = |table: &mut Table| table.reads.iter().any(is_awaited);
        self.ended.wait_while_for(&mut table, must_wait, patience.unwrap_or_default());
        table.reads.iter_mut().for_each(|read| read.is_overtaken |= is_awaited(read));
        number
    }

    /// Has drops go around `bytes` while `read` runs, and repeats it if a change overtakes it.
    pub fn serve<T>(
        &self,
        inode: InodeId,
        node: u64,
        bytes: Range<u64>,
        wait: ReadWait,
        mut read: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let (mut table, mut patience) = (self.table.lock(), FIRST_PATIENCE);
        loop {
            let entry = table.new_entry(inode, node, &bytes, patience);
            let number = entry.number;
            table.reads.push(entry);
            for SleepingDrop { wake, .. } in table.sleeping_drops.extract_if(.., |it| it.node == node) {
                let _ = wake.send(DropEvent::ReadBegan);
            }
            let is_awaited = |change: &Entry| change.precedes(number, inode, &bytes);
            let mut has_passed = false;
            while !has_passed && table.changes.iter().any(is_awaited) && !wait.interrupt.is_raised() {
                self.ended.wait_while_for(
                    &mut table,
                    |it| it.changes.iter().any(is_awaited),
                    INTERRUPT_INTERVAL,
                );
                has_passed = MutexGuard::unlocked(&mut table, wait.must_pass);
            }
            table.changes.iter_mut().for_each(|change| change.is_passed |= has_passed && is_awaited(change));
            let outcome = if !has_passed && table.changes.iter().any(is_awaited) {
                Err(Errno::INTR)
            } else {
                MutexGuard::unlocked(&mut table, &mut read)
            };
            let is_overtaken = table.reads.iter().any(|read| read.number == number && read.is_overtaken);
            table.reads.retain(|read| read.number != number);
            self.ended.notify_all();
            if outcome.is_err() || !is_overtaken {
                return outcome;
            }
            patience = patience.saturating_mul(2);
        }
    }

    /// Returns once the kernel has written back and dropped every page in `bytes` that it had read before this call.
    pub fn drop_other_pages(&self, device: &Arc<Device>, node: u64, bytes: &Range<u64>) {
        let reached = Arc::new(AtomicU64::new(bytes.start));
        while !self.try_to_drop(device, node, &reached, bytes.end) {}
    }

    /// Drops the pages from `reached` to `end`, and raises `reached` as it goes.
    fn try_to_drop(&self, device: &Arc<Device>, node: u64, reached: &Arc<AtomicU64>, end: u64) -> bool {
        // Each of the two events is sent once at most.
        let (finish, events) = sync_channel(2);
        let number = self.table.lock().add_sleeping_drop(node, finish.clone());
        let (bytes, (gaps, latest)) = (reached.load(Relaxed)..end, self.gaps(node));
        let gaps = gaps.into_iter().map(|gap| gap.start.max(bytes.start)..gap.end.min(bytes.end));
        let gaps = Vec::from_iter(gaps.filter(|gap| !gap.is_empty()));
        let is_replaced = Arc::new(AtomicBool::new(false));
        let (device, stops, reached) = (device.clone(), is_replaced.clone(), reached.clone());
        let attempt = move || {
            for gap in gaps.into_iter().take_while(|_| !stops.load(Relaxed)) {
                device.drop_some_pages(node, gap.clone());
                reached.fetch_max(gap.end, Relaxed);
            }
            let _ = finish.send(DropEvent::Finished);
        };
        DROP_THREADS.run(attempt);
        if events.recv() != Ok(DropEvent::ReadBegan) {
            self.table.lock().sleeping_drops.retain(|it| it.number != number);
            return true;
        }
        while events.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            if self.table.lock().reads.iter().any(|read| read.node == node && read.number > latest) {
                is_replaced.store(true, Relaxed);
                return false;
            }
        }
        true
    }

    /// The ranges between the node's reads, and the number of the latest read that was considered.
    fn gaps(&self, node: u64) -> (Vec<Range<u64>>, u64) {
        let table = self.table.lock();
        let reads = table.reads.iter().filter(|read| read.node == node);
        let mut reads = Vec::from_iter(reads.map(|read| read.bytes.clone()));
        reads.sort_by_key(|read| read.start);
        let (mut gaps, mut start) = (Vec::new(), 0);
        for read in reads.into_iter().chain(std::iter::once(u64::MAX..u64::MAX)) {
            gaps.extend((start < read.start).then_some(start..read.start));
            start = start.max(read.end);
        }
        (gaps, table.latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);
    const PAGE: Range<u64> = 0..4096;

    fn serve(reads: &PageReads, must_pass: bool, read: impl FnMut() -> Result<u64>) -> Result<u64> {
        reads.serve(
            FILE,
            7,
            PAGE,
            ReadWait { interrupt: &Interrupt::default(), must_pass: &|| must_pass },
            read,
        )
    }

    #[test]
    fn no_page_is_read_under_a_stalled_change() {
        let (reads, version) = (PageReads::default(), AtomicU64::new(1));
        let read = || serve(&reads, false, || Ok(version.load(Relaxed)));
        std::thread::scope(|scope| {
            let change = || {
                let reader = scope.spawn(read);
                std::thread::sleep(FIRST_PATIENCE * 5 / 4);
                version.store(2, Relaxed);
                Ok(reader)
            };
            let reader = reads.exclude(FILE, 7, &PAGE, || Ok(()), change).unwrap();
            assert_eq!(reader.join().unwrap(), Ok(2));
        });
    }

    #[test]
    fn a_stalled_read_that_a_change_overtakes_starts_again() {
        let (reads, version) = (PageReads::default(), AtomicU64::new(1));
        let read = || {
            let seen = version.load(Relaxed);
            if seen == 1 {
                reads.exclude(FILE, 7, &PAGE, || Ok(()), || Ok(version.swap(2, Relaxed)))?;
            }
            Ok(seen)
        };
        assert_eq!(serve(&reads, false, read), Ok(2));
    }

    #[test]
    fn no_read_shows_a_passed_change_before_the_old_page_has_gone() {
        let (reads, page) = (PageReads::default(), AtomicU64::new(0));
        let drop_page = || {
            std::thread::sleep(INTERRUPT_INTERVAL);
            page.store(0, Relaxed);
            Ok(())
        };
        let read_and_load = || reads.await_passed_changes(FILE, &PAGE, || ()).map(|()| page.load(Relaxed));
        std::thread::scope(|scope| {
            let change =
                || serve(&reads, true, || Ok(page.swap(1, Relaxed))).map(|_| scope.spawn(read_and_load));
            let reader = reads.exclude(FILE, 7, &PAGE, drop_page, change).unwrap();
            assert_eq!(reader.join().unwrap(), Ok(0));
        });
    }
}

//! Notices a `read` that has filled a page of a mapping after the kernel dropped that page.
//!
//! A page that is written back may be [pinned](super::read_buffers) by a read of which the mount knows nothing. So the page
//! itself is *kept* in a pipe, where it outlives a drop. Every change to a cached page is written back. So if a kept page has
//! been dropped, and differs from its last write-back, the file has lost those bytes.
//!
//! They are never written to the file. Nothing says when they arrived, so they could replace a later write.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use catena_client::InodeId;
use catena_types::xxh3::xxh3_64;
use parking_lot::Mutex;
use rustix::io::Result;
use rustix::param::page_size;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, tee};

/// The kernel's usual limit.
pub const PIPE_BYTES: usize = 1 << 20;
const MAX_PIPES: usize = 32;
/// Each sync reads the file's kept pages. Older ones are then let go.
const MAX_AGE: Duration = Duration::from_secs(60);

/// Never blocks.
pub struct Pipe {
    reader: File,
    pub writer: OwnedFd,
}

/// The kept pages of all files, the oldest first.
#[derive(Default)]
pub struct KeptPages(Mutex<Table>);

/// Which pages to check.
#[derive(Clone, Copy)]
pub enum Check {
    File(InodeId),
    All,
    /// These two also let the pages go: those of a file that is no longer open for writing, and the oldest beyond the limit.
    ClosedFile(InodeId),
    Surplus,
}

#[derive(Default)]
struct Table {
    batches: VecDeque<Batch>,
    latest: u64,
    /// For each file that is still open for writing, a range that covers the edges of the holes that have been punched.
    punched: HashMap<InodeId, Range<u64>>,
}

/// The pages in one pipe.
struct Batch {
    number: u64,
    inode: InodeId,
    pipe: Pipe,
    pages: Vec<Page>,
    extended_at: Instant,
}

#[derive(Clone, Copy)]
struct Page {
    node: u64,
    offset: u64,
    length: usize,
    /// Of the bytes that were written back.
    hash: u64,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    MayBeCached,
    Dropped,
    /// It has been modified again while cached, or zeroed by a truncate or a punch.
    Ignored,
}

impl Pipe {
    pub fn new() -> Result<Self> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        fcntl_setpipe_size(&writer, PIPE_BYTES)?;
        Ok(Self { reader: reader.into(), writer })
    }
}

impl KeptPages {
    /// Call during a write-back. `pipe` has the cached pages of which `written` is being written, and is emptied unless this
    /// fails.
    pub fn keep(&self, inode: InodeId, node: u64, offset: u64, written: &[u8], pipe: &Pipe) -> Option<()> {
        let page = |(page, offset): (&[u8], u64)| Page {
            node,
            offset,
            length: page.len(),
            hash: xxh3_64(page),
            state: State::MayBeCached,
        };
        let mut pages =
            Vec::from_iter(written.chunks(page_size()).zip((offset..).step_by(page_size())).map(page));
        let Table { batches, latest, punched } = &mut *self.0.lock();
        if let Some(holes) = punched.get(&inode) {
            pages.iter_mut().filter(|page| page.overlaps(holes)).for_each(|page| page.state = State::Ignored);
        }
        let has_room =
            |it: &Batch| it.inode == inode && it.pages.len() + pages.len() <= PIPE_BYTES / page_size();
        let mut batch = match batches.iter().rposition(has_room) {
            Some(index) => batches.remove(index)?,
            None => {
                *latest += 1;
                Batch {
                    number: *latest,
                    inode,
                    pipe: Pipe::new().ok()?,
                    pages: Vec::new(),
                    extended_at: Instant::now(),
                }
            }
        };
        let moved =
            splice(&pipe.reader, None, &batch.pipe.writer, None, written.len(), SpliceFlags::NONBLOCK);
        batch.pages.extend(pages);
        batch.extended_at = Instant::now();
        (moved == Ok(written.len())).then(|| batches.push_back(batch))
    }

    /// Call before answering a write-back.
    pub fn note_write_back(&self, inode: InodeId, node: u64, bytes: Range<u64>) {
        self.change(inode, State::Ignored, |page| page.may_be_cached_in(node, &bytes));
    }

    /// Call before answering a read of pages, which the kernel makes only for those that it lacks.
    pub fn note_page_read(&self, inode: InodeId, node: u64, bytes: Range<u64>) {
        self.change(inode, State::Dropped, |page| page.may_be_cached_in(node, &bytes));
    }

    /// Call before answering a truncate. The kernel then zeroes or discards what lies beyond `size`.
    pub fn note_truncate(&self, inode: InodeId, size: u64) {
        self.change(inode, State::Ignored, |page| page.offset + page.length as u64 > size);
    }

    /// Call before answering a punch. The kernel then zeroes the pages at its edges without a write-back, and does not
    /// say when it has finished. So those are ignored from now on.
    pub fn note_punch(&self, inode: InodeId, hole: Range<u64>) {
        for edge in [hole.start, hole.end].into_iter().filter(|it| !it.is_multiple_of(page_size() as u64)) {
            let widen = |all: &mut Range<u64>| *all = all.start.min(edge - 1)..all.end.max(edge);
            self.0.lock().punched.entry(inode).and_modify(widen).or_insert(edge - 1..edge);
        }
        self.change(inode, State::Ignored, |page| page.state == State::MayBeCached && page.overlaps(&hole));
    }

    fn change(&self, inode: InodeId, state: State, is_meant: impl Fn(&Page) -> bool) {
        self.0.lock().batches.retain_mut(|batch| {
            if batch.inode == inode {
                let pages = batch.pages.iter_mut().filter(|page| page.state != State::Ignored);
                pages.filter(|page| is_meant(page)).for_each(|page| page.state = state);
            }
            batch.pages.iter().any(|page| page.state != State::Ignored)
        });
    }

    /// Calls `report` for each file that has lost bytes. `is_absent` says whether a node certainly lacks the page at an offset.
    pub fn check(&self, check: Check, is_absent: impl Fn(u64, u64) -> bool, report: impl Fn(InodeId)) {
        let mut table = self.0.lock();
        if let Check::ClosedFile(inode) = check {
            table.punched.remove(&inode);
        }
        let surplus = table.batches.len().saturating_sub(MAX_PIPES);
        let is_meant = |(index, batch): &(usize, &Batch)| match check {
            Check::Surplus => *index < surplus,
            Check::File(inode) | Check::ClosedFile(inode) => batch.inode == inode,
            Check::All => true,
        };
        let numbers = Vec::from_iter(table.batches.iter().enumerate().filter(is_meant).map(|it| it.1.number));
        drop(table);
        for number in numbers {
            let began = Instant::now();
            let changed = self.changed_pages(number).unwrap_or_default();
            let is_lost = |&(index, page): &(usize, Page)| {
                // It may have been written back in the meantime.
                (page.state == State::Dropped || is_absent(page.node, page.offset))
                    && self.0.lock().find(number).is_some_and(|it| it.pages[index].state != State::Ignored)
            };
            let has_loss = changed.iter().any(is_lost);
            let mut table = self.0.lock();
            let Some(&Batch { inode, extended_at, .. }) = table.find(number) else { continue };
            if has_loss {
                // Under the lock, so that another sync finds either the pages or the report.
                report(inode);
                table.batches.retain(|batch| batch.inode != inode);
            } else if matches!(check, Check::Surplus | Check::ClosedFile(_)) || extended_at + MAX_AGE < began
            {
                table.batches.retain(|batch| batch.number != number);
            } else if let Some(batch) = table.batches.iter_mut().find(|batch| batch.number == number) {
                // These are still cached, and will be written back again.
                for (index, _) in changed {
                    if batch.pages[index].state == State::MayBeCached {
                        batch.pages[index].state = State::Ignored;
                    }
                }
            }
        }
    }

    /// The pages that differ from their write-back, each with its position in the batch.
    fn changed_pages(&self, number: u64) -> Option<Vec<(usize, Page)>> {
        let (mut copy, table) = (Pipe::new().ok()?, self.0.lock());
        let batch = table.find(number)?;
        tee(&batch.pipe.reader, &copy.writer, PIPE_BYTES, SpliceFlags::NONBLOCK).ok()?;
        let pages = batch.pages.clone();
        drop(table);
        let mut bytes = vec![0; pages.iter().map(|page| page.length).sum()];
        copy.reader.read_exact(&mut bytes).ok()?;
        let mut rest = &bytes[..];
        let is_changed = |(_, page): &(usize, Page)| {
            rest.split_off(..page.length)
                .is_some_and(|it| page.state != State::Ignored && xxh3_64(it) != page.hash)
        };
        Some(pages.into_iter().enumerate().filter(is_changed).collect())
    }
}

impl Table {
    fn find(&self, number: u64) -> Option<&Batch> {
        self.batches.iter().find(|batch| batch.number == number)
    }
}

impl Page {
    fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.offset < bytes.end && bytes.start < self.offset + self.length as u64
    }

    fn may_be_cached_in(&self, node: u64, bytes: &Range<u64>) -> bool {
        self.state == State::MayBeCached && self.node == node && bytes.contains(&self.offset)
    }
}

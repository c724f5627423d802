//! The nodes that programs may have mapped, in memory that the supervisor shares.
//!
//! A load from a mapping makes no request, so it goes on working while the serving process is dead or frozen, and its
//! lease runs out. The supervisor then drops the pages of these nodes. So does a process that hands over.
//!
//! The supervisor may be of an earlier release, so the layout never changes. It is words of 64 bits: a deadline, a count
//! of entries, and the entries. Each has a node, or zero if it is free, and roughly the file's size. The last word counts the
//! processes that the supervisor has paused.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use catena_client::in_parallel;
use catena_types::Moment;
use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, fstat, ftruncate, memfd_create};
use rustix::param::page_size;

use super::deadline::Unfinished;
use super::{Device, until_blocked};

/// Only the part that is used takes memory.
const FILE_BYTES: u64 = 256 << 20;
const DEADLINE: usize = 0;
const COUNT: usize = 1;
const FIRST_ENTRY: usize = 2;
const PAUSED_PROCESSES: usize = FILE_BYTES as usize / size_of::<u64>() - 1;
/// A range whose drop is held up is tried again in this many parts.
const PARTS: u64 = 8;
/// Each drop that is held up keeps a thread until requests are served again.
const MAX_HELD_UP: usize = 512;
/// It takes a millisecond to see that a drop is held up, and each page that is being read holds one up. A handover stops
/// all calls meanwhile, so this many drops are watched at once.
const THREADS: usize = 32;

/// The threads that wait to drop one page, by node and page. No load can use such a page, and it goes as soon as it is
/// unlocked. So later drops go around it, or else each crash during an outage would add a thread for it.
static WAITING: Mutex<BTreeMap<(u64, u64), Unfinished>> = Mutex::new(BTreeMap::new());

/// The list of one serving process.
pub struct MappedNodes {
    file: OwnedFd,
    map: MmapRaw,
    /// Used only by the serving process.
    positions: Mutex<Positions>,
    is_deadline_held: AtomicBool,
}

#[derive(Default)]
struct Positions {
    by_node: HashMap<u64, usize>,
    free: Vec<usize>,
}

/// Pages to drop. The last range of a file is open-ended, since its size may be out of date.
#[derive(Clone)]
struct Job {
    node: u64,
    pages: Range<u64>,
    is_last: bool,
}

impl MappedNodes {
    pub fn create() -> io::Result<Self> {
        let file = memfd_create("catena-mapped-nodes", MemfdFlags::CLOEXEC)?;
        ftruncate(&file, FILE_BYTES)?;
        Self::open(file).inspect(|nodes| nodes.words()[DEADLINE].store(u64::MAX, SeqCst))
    }

    pub fn open(file: OwnedFd) -> io::Result<Self> {
        if fstat(&file)?.st_size as u64 != FILE_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self {
            map: MmapRaw::map_raw(&file)?,
            file,
            positions: Mutex::default(),
            is_deadline_held: false.into(),
        })
    }

    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned and lives as long as `self`, nobody truncates its file, and both processes
        // use it only through these atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<u64>()) }
    }

    /// Unless this is called again, the supervisor drops the pages at `deadline`.
    pub fn set_deadline(&self, deadline: Moment) {
        if !self.is_deadline_held.load(SeqCst) {
            self.words()[DEADLINE].store(deadline.0.as_nanos() as u64, SeqCst);
        }
    }

    /// Keeps the deadline where it is during `work`, so that the supervisor acts if that takes long.
    pub fn holding_deadline<T>(&self, work: impl FnOnce() -> T) -> T {
        self.is_deadline_held.store(true, SeqCst);
        let outcome = work();
        self.is_deadline_held.store(false, SeqCst);
        outcome
    }

    /// The supervisor has no metrics, so the serving process reports this count.
    pub fn paused_by_supervisor(&self) -> &AtomicU64 {
        &self.words()[PAUSED_PROCESSES]
    }

    pub fn deadline(&self) -> Moment {
        Moment(Duration::from_nanos(self.words()[DEADLINE].load(SeqCst)))
    }

    pub fn add(&self, node: u64, size: u64) {
        let (Positions { by_node, free }, words) = (&mut *self.positions.lock(), self.words());
        let next = || free.pop().unwrap_or_else(|| words[COUNT].fetch_add(1, SeqCst) as usize);
        let position = *by_node.entry(node).or_insert_with(next);
        if let Some([listed, listed_size, ..]) = words.get(FIRST_ENTRY + 2 * position..PAUSED_PROCESSES) {
            listed_size.store(size, SeqCst);
            listed.store(node, SeqCst);
        }
    }

    /// `is_open` is asked under the lock that [`Self::add`] takes.
    pub fn remove_unless(&self, nodes: &[u64], is_open: impl FnOnce() -> bool) {
        let Positions { by_node, free } = &mut *self.positions.lock();
        if nodes.iter().any(|node| by_node.contains_key(node)) && !is_open() {
            for position in nodes.iter().filter_map(|node| by_node.remove(node)) {
                let listed = self.words()[..PAUSED_PROCESSES - 1].get(FIRST_ENTRY + 2 * position);
                listed.inspect(|listed| listed.store(0, SeqCst));
                free.push(position);
            }
        }
    }

    /// Each with roughly its size.
    pub fn all(&self) -> impl Iterator<Item = (u64, u64)> {
        let count = self.words()[COUNT].load(SeqCst) as usize;
        let entries = self.words()[FIRST_ENTRY..PAUSED_PROCESSES].as_chunks().0.iter().take(count);
        entries.map(|[node, size]| (node.load(SeqCst), size.load(SeqCst))).filter(|&(node, _)| node != 0)
    }

    /// Drops the pages of the nodes that `may_have_pages`, while no request is being served. Returns false if some may be left.
    pub fn drop_pages(&self, device: &Arc<Device>, may_have_pages: impl Fn(u64) -> bool) -> bool {
        drop_usable_pages(device, self.all().filter(|&(node, _)| may_have_pages(node)), &(0..u64::MAX))
    }
}

/// Whether a drop that has given up may be tried again. Each try leaves threads behind until requests are served.
pub fn may_retry_drop(device: &Device) -> bool {
    device.notifications() < MAX_HELD_UP as u64 / 2
}

/// Drops the pages of `bytes` from `nodes`, each of which comes with roughly its size, without waiting for any request.
///
/// The kernel drops pages in order, and stops at one that is being read or must be written back. No load can use that
/// page until its request is served. The pages after it are reached by splitting the range. Returns false if that takes
/// too many threads, so that some pages may be left.
pub fn drop_usable_pages(
    device: &Arc<Device>,
    nodes: impl Iterator<Item = (u64, u64)>,
    bytes: &Range<u64>,
) -> bool {
    let page = page_size() as u64;
    let job = |(node, size): (u64, u64)| {
        let pages = bytes.start / page..size.clamp(bytes.start, bytes.end).div_ceil(page);
        Job { node, pages, is_last: size < bytes.end }
    };
    let (awaited, held_up) = (awaited_pages(), &AtomicUsize::new(0));
    let mut jobs = Vec::from_iter(nodes.map(job).flat_map(|job| job.around(&awaited)));
    while !jobs.is_empty() && held_up.load(SeqCst) < 2 * MAX_HELD_UP {
        let shares = Vec::from_iter(jobs.chunks(jobs.len().div_ceil(THREADS)));
        jobs = in_parallel(&shares, |share| run_jobs(device, share, held_up)).concat();
    }
    let is_complete = held_up.load(SeqCst) <= MAX_HELD_UP;
    if !is_complete {
        tracing::warn!("some mapped pages cannot be dropped until their requests are served");
    }
    is_complete
}

/// The nodes that still have a page which the last drop has gone around. `sendfile` can take such a page, if it is modified.
pub fn held_up_nodes() -> HashSet<u64> {
    WAITING.lock().keys().map(|&(node, _)| node).collect()
}

fn awaited_pages() -> BTreeSet<(u64, u64)> {
    let mut waiting = WAITING.lock();
    waiting.retain(|_, thread| thread.still_awaits_page());
    waiting.keys().copied().collect()
}

/// Returns the parts of the jobs that were held up.
fn run_jobs(device: &Arc<Device>, jobs: &[Job], held_up: &AtomicUsize) -> Vec<Job> {
    let (mut jobs, mut parts) = (VecDeque::from(jobs.to_vec()), Vec::new());
    while !jobs.is_empty() && held_up.load(SeqCst) < 2 * MAX_HELD_UP {
        let (queue, device) = (Arc::new(Mutex::new((jobs, None))), device.clone());
        let shared = queue.clone();
        let next = move || {
            let (jobs, current) = &mut *shared.lock();
            *current = jobs.pop_front();
            current.clone()
        };
        let outcome = until_blocked(move || std::iter::from_fn(next).for_each(|job| job.run(&device)));
        let current;
        (jobs, current) = std::mem::take(&mut *queue.lock());
        let Err(thread) = outcome else { continue };
        WAITING.lock().extend(current.as_ref().and_then(Job::only_page).zip(Some(thread)));
        if held_up.fetch_add(1, SeqCst) < MAX_HELD_UP {
            parts.extend(current.into_iter().flat_map(Job::split));
        }
    }
    parts
}

impl AsFd for MappedNodes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Job {
    fn run(&self, device: &Device) {
        let [start, end] = [self.pages.start, self.pages.end].map(|it| it.saturating_mul(page_size() as u64));
        device.drop_some_pages(self.node, start..if self.is_last { u64::MAX } else { end });
    }

    /// For a job that cannot be split. The last page there can be stands for one that lies somewhere past the known size.
    fn only_page(&self) -> Option<(u64, u64)> {
        match (self.is_last, self.pages.end - self.pages.start) {
            (false, 1) => Some((self.node, self.pages.start)),
            (true, 0) => Some((self.node, u64::MAX)),
            _ => None,
        }
    }

    fn around(self, awaited: &BTreeSet<(u64, u64)>) -> Vec<Self> {
        let (node, Range { mut start, end }) = (self.node, self.pages);
        let mut parts = Vec::new();
        for &(_, page) in awaited.range((node, start)..(node, end)) {
            parts.push(Self { node, pages: start..page, is_last: false });
            start = page + 1;
        }
        parts.push(Self { node, pages: start..end, is_last: self.is_last });
        parts.retain(|part| part.is_last || !part.pages.is_empty());
        parts
    }

    fn split(self) -> Vec<Self> {
        let Range { start, end } = self.pages;
        if end - start == 1 && self.is_last {
            return vec![Self { is_last: false, ..self.clone() }, Self { pages: end..end, ..self }];
        } else if end - start <= 1 {
            return Vec::new();
        }
        let step = (end - start).div_ceil(PARTS);
        let part = |first: u64| Self {
            node: self.node,
            pages: first..end.min(first + step),
            is_last: self.is_last && first + step >= end,
        };
        (start..end).step_by(step as usize).map(part).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Instant;

    use super::*;
    use crate::fuse::abi::{InvalInodeOut, OutHeader};

    /// Lists the nodes from 1 to `count`.
    fn list(count: u64) -> MappedNodes {
        let nodes = MappedNodes::create().unwrap();
        (1..=count).for_each(|node| nodes.add(node, 1));
        nodes
    }

    #[test]
    fn only_the_nodes_that_may_have_pages_are_dropped() {
        let (mut reader, writer) = io::pipe().unwrap();
        list(3).drop_pages(&Arc::new(Device::inherit(writer.into(), Default::default())), |node| node != 2);
        let mut sent = Vec::new();
        reader.read_to_end(&mut sent).unwrap();
        let messages = sent.chunks(size_of::<OutHeader>() + size_of::<InvalInodeOut>());
        let mut dropped = Vec::from_iter(messages.map(|message| message[size_of::<OutHeader>()]));
        dropped.sort_unstable();
        assert_eq!(dropped, [1, 3]);
    }

    /// A full pipe holds up every drop. It takes at least a second to give up on a drop that sleeps there, so no machine
    /// can begin these in time one after another.
    #[test]
    fn drops_that_are_held_up_are_watched_at_the_same_time() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
        let device = Arc::new(Device::inherit(writer.into(), Default::default()));
        let (nodes, count) = (list(32), || device.notifications());
        let deadline = Instant::now() + Duration::from_secs(30);
        let begun = std::thread::scope(|scope| {
            scope.spawn(|| nodes.drop_pages(&device, |_| true));
            while count() < 32 && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(1));
            }
            let begun = count();
            drop(reader);
            begun
        });
        assert_eq!(begun, 32);
    }
}

//! What each mapped page held when the kernel got it: its *baseline*.
//!
//! The kernel writes back whole pages, and does not say which bytes were stored to. Meanwhile another host, or another
//! node on this one, may have changed other bytes of the page. So a write-back is a three-way merge of the baseline,
//! the kernel's page and the file's present bytes. Where that cannot be done the write-back fails; it never guesses.
//!
//! Baselines are recorded only while the file is open for writing. That covers every page of a writable mapping,
//! because the kernel drops a file's pages at each `mmap`. Memory is bounded in two steps:
//!
//! - Every page has a hash. That is enough if nobody else has changed the page, or if the page was all zeros.
//! - The most recent pages also have a copy, which a merge needs.
//!
//! Hashes are [saved](super::records) as they change, so they survive a crash. So are the copies from the latest small
//! requests, because a program can store to a page after a crash and before the successor has dropped that page. The
//! other copies survive only a planned handover.

use std::collections::{HashMap, HashSet, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use catena_client::{InodeId, Rivals};
use catena_types::xxh3::xxh3_64;
use parking_lot::Mutex;
use rustix::param::page_size;

use super::records::{PAGE_COPIES, PAGE_HASHES, RECENT_PAGE_COPIES, Records, Saved};

/// The longest number that programs store with one instruction.
const WORD_BYTES: usize = 8;
const BLOCK_PAGES: usize = 32;
/// About 150 MiB of hashes, for 64 GiB of pages. Beyond this the kernel is made to drop the pages.
const MAX_BLOCKS: usize = 1 << 19;
/// Before Linux 6.16 a page can be dropped while its write-back is still on its way to the mount.
const MAX_WRITE_BACK_DELAY: Duration = Duration::from_secs(5);
/// How long a handover waits for pages to be dropped. After that it takes all copies along, which is slower.
const MAX_HANDOVER_WAIT: Duration = Duration::from_secs(10);
/// Pages are handed over in pieces, because a page of 64 KiB would not fit in a record.
const COPY_RECORD_BYTES: usize = 60 << 10;
/// How many bytes of copies survive a crash.
const MAX_RECENT_BYTES: usize = 16 << 20;
/// The copies from a request with more pages than this, not counting pages of zeros, do not survive a crash. Saving
/// them would slow a scan, and would evict the copies of pages that programs are storing to.
const MAX_RECENT_REQUEST_PAGES: usize = 32;

const NO_COPY: &str = "a mapping and another writer changed one page, and the mount no longer has the \
                       copy that it needs to merge them; raise --mapping-copies-mib";
const COLLISION: &str = "a mapping and another writer changed the same word at the same time";
const OVERTAKEN: &str = "another host took the file while this one was out of reach, so the stores that a mapping had not \
                         synced could have replaced later writes";

/// The baselines of all files.
pub struct Baselines {
    table: Mutex<Table>,
    recent: Mutex<RecentCopies>,
    max_copies: usize,
    zeros: Copied,
    /// Has the kernel drop a node's pages, and returns once it has.
    drop_pages: Box<dyn Fn(u64) + Send + Sync>,
    records: Records,
}

#[derive(Default)]
struct Table {
    files: HashMap<InodeId, File>,
    copies: usize,
    blocks: usize,
    /// Counts the times that the kernel was told to drop all pages.
    evictions: u64,
    /// The kernel has dropped the pages of every block whose count is below this.
    dropped_below: u64,
    is_evicting: bool,
}

/// The records of the copies that survive a crash, each with its length, the oldest first.
#[derive(Default)]
struct RecentCopies {
    records: VecDeque<(Saved, usize)>,
    bytes: usize,
}

#[derive(Default)]
struct File {
    /// By node, and by page index divided by [`BLOCK_PAGES`].
    blocks: HashMap<(u64, u64), Box<Block>>,
    copies: HashMap<Hash, Arc<[u8]>>,
    oldest_first: VecDeque<Hash>,
}

#[derive(Default)]
struct Block {
    /// The value of [`Table::evictions`] when a page was last recorded.
    evictions: u64,
    hashes: [Option<Hash>; BLOCK_PAGES],
    saved: Saved,
}

/// The value of a block's record: its file, its key and its hashes, of which a missing one is zero.
type SavedBlock = (InodeId, (u64, u64), [[u8; 8]; BLOCK_PAGES]);

type Hash = NonZeroU64;

struct Copied {
    hash: Hash,
    page: Arc<[u8]>,
}

/// What is known of one page.
#[derive(Default)]
pub struct Baseline {
    hash: Option<Hash>,
    page: Option<Arc<[u8]>>,
}

/// The kernel fills a file's last page with zeros.
fn padded(page: &[u8]) -> Arc<[u8]> {
    if page.len() == page_size() {
        page.into()
    } else {
        page.iter().copied().chain(std::iter::repeat(0)).take(page_size()).collect()
    }
}

fn hash_of(page: &[u8]) -> Hash {
    let hash = if page.len() == page_size() { xxh3_64(page) } else { xxh3_64(&padded(page)) };
    Hash::new(hash).unwrap_or(Hash::MIN)
}

/// The key of the block and the position in it, for each page from `offset` on.
fn positions(node: u64, offset: u64) -> impl Iterator<Item = ((u64, u64), usize)> {
    let pages = BLOCK_PAGES as u64;
    (offset / page_size() as u64..).map(move |index| ((node, index / pages), (index % pages) as usize))
}

impl Baselines {
    /// Continues with the baselines that earlier processes saved.
    pub fn restore(
        copy_bytes: usize,
        records: &Records,
        drop_pages: impl Fn(u64) + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let mut table = Table::default();
        table.restore_hashes(records)?;
        let recent = table.restore_recent_copies(records)?;
        table.restore_copies(records)?;
        Ok(Self {
            table: Mutex::new(table),
            recent: Mutex::new(recent),
            max_copies: copy_bytes / page_size(),
            zeros: Copied { hash: hash_of(&[]), page: padded(&[]) },
            drop_pages: Box::new(drop_pages),
            records: records.clone(),
        })
    }

    /// Has the kernel drop the pages, so that only those read from now on need their copies handed over.
    pub fn prepare_hand_over(self: &Arc<Self>) {
        let (baselines, (done, wait)) = (self.clone(), mpsc::sync_channel(1));
        let thread = std::thread::Builder::new().name("baselines".into());
        if thread.spawn(move || done.send(baselines.drop_all_pages())).is_ok() {
            let _ = wait.recv_timeout(MAX_HANDOVER_WAIT);
        }
    }

    /// Saves the copies of the pages that the kernel may still have.
    pub fn hand_over(&self) -> anyhow::Result<Vec<Saved>> {
        let (table, mut saved) = (self.table.lock(), Vec::new());
        for (inode, file) in &table.files {
            let cached = file.blocks.values().filter(|block| block.evictions >= table.dropped_below);
            let hashes = HashSet::<&Hash>::from_iter(cached.flat_map(|block| block.hashes.iter().flatten()));
            let pages = Vec::from_iter(hashes.into_iter().filter_map(|hash| Some(&**file.copies.get(hash)?)));
            let pages = Bytes::from(pages.concat());
            for piece in pages.chunks(COPY_RECORD_BYTES) {
                saved.push(self.records.add(PAGE_COPIES, &(inode, pages.slice_ref(piece)))?);
            }
        }
        Ok(saved)
    }

    /// Call when the kernel asks for the pages of `bytes`.
    pub fn expect(&self, inode: InodeId, node: u64, bytes: &Range<u64>) {
        let table = &mut *self.table.lock();
        let blocks = &mut table.files.entry(inode).or_default().blocks;
        let before = blocks.len();
        for (key, _) in
            positions(node, bytes.start).take((bytes.end - bytes.start).div_ceil(page_size() as u64) as usize)
        {
            blocks.entry(key).or_default().evictions = table.evictions;
        }
        table.blocks += blocks.len() - before;
    }

    /// Call before answering a request that gives the kernel these pages, or writes them back.
    pub fn record(self: &Arc<Self>, inode: InodeId, node: u64, offset: u64, pages: &[u8]) {
        let copy = |page| {
            let hash = hash_of(page);
            (hash, (hash != self.zeros.hash).then(|| padded(page)))
        };
        let copies = Vec::from_iter(pages.chunks(page_size()).map(copy));
        self.save_recent(inode, copies.iter().filter_map(|(_, copy)| copy.as_deref()));
        let table = &mut *self.table.lock();
        let file = table.files.entry(inode).or_default();
        let before = (file.blocks.len(), file.copies.len());
        let count = copies.len();
        for (index, ((key, position), (hash, copy))) in positions(node, offset).zip(copies).enumerate() {
            let block = file.blocks.entry(key).or_default();
            (block.evictions, block.hashes[position]) = (table.evictions, Some(hash));
            if position + 1 == BLOCK_PAGES || index + 1 == count {
                let hashes = block.hashes.map(|hash| hash.map_or(0, Hash::get).to_le_bytes());
                self.records.save(&mut block.saved, PAGE_HASHES, &(inode, key, hashes));
            }
            if copy.is_some_and(|copy| file.copies.insert(hash, copy).is_none()) {
                file.oldest_first.push_back(hash);
            }
        }
        table.blocks += file.blocks.len() - before.0;
        table.copies += file.copies.len() - before.1;
        table.trim_copies(self.max_copies);
        if table.blocks > MAX_BLOCKS && !table.is_evicting {
            let baselines = self.clone();
            let thread = std::thread::Builder::new().name("baselines".into());
            table.is_evicting = thread.spawn(move || baselines.evict_hashes(MAX_WRITE_BACK_DELAY)).is_ok();
        }
    }

    /// A copy that cannot be saved, such as that of a 64 KiB page, costs at most a refused merge after a crash.
    fn save_recent<'a>(&self, inode: InodeId, pages: impl Iterator<Item = &'a [u8]> + Clone) {
        if self.max_copies == 0 || pages.clone().count() > MAX_RECENT_REQUEST_PAGES {
            return;
        }
        for page in pages {
            if let Ok(saved) = self.records.add(RECENT_PAGE_COPIES, &(inode, Bytes::copy_from_slice(page))) {
                self.recent.lock().push(saved, page.len());
            }
        }
    }

    /// One baseline for each page of a write-back of `length` bytes.
    pub fn of(&self, inode: InodeId, node: u64, offset: u64, length: usize) -> Vec<Baseline> {
        let table = self.table.lock();
        let find = |(key, position): ((u64, u64), usize)| {
            let file = table.files.get(&inode)?;
            let hash = file.blocks.get(&key)?.hashes[position]?;
            let page = if hash == self.zeros.hash { Some(&self.zeros.page) } else { file.copies.get(&hash) };
            Some(Baseline { hash: Some(hash), page: page.cloned() })
        };
        let pages = positions(node, offset).take(length.div_ceil(page_size()));
        pages.map(|position| find(position).unwrap_or_default()).collect()
    }

    /// Call after each release. `is_writable` is asked under the lock, so that a new mapping's baselines are never
    /// freed.
    pub fn free_unless(&self, inode: InodeId, is_writable: impl FnOnce() -> bool) {
        let mut table = self.table.lock();
        if table.files.contains_key(&inode)
            && !is_writable()
            && let Some(file) = table.files.remove(&inode)
        {
            table.blocks -= file.blocks.len();
            table.copies -= file.copies.len();
            drop(table);
        }
    }

    /// As [`Self::free_unless`], for every file.
    pub fn free_all_unless(&self, is_writable: impl Fn(InodeId) -> bool) {
        let inodes = Vec::from_iter(self.table.lock().files.keys().copied());
        inodes.into_iter().for_each(|inode| self.free_unless(inode, || is_writable(inode)));
    }

    /// Frees the hashes that were recorded before this call. The kernel evicts pages without telling the mount, so a
    /// hash can be freed only after all pages have been dropped.
    fn evict_hashes(&self, delay: Duration) {
        let dropped_below = self.drop_all_pages();
        std::thread::sleep(delay);
        let Table { files, blocks, is_evicting, .. } = &mut *self.table.lock();
        files.values_mut().for_each(|file| file.blocks.retain(|_, block| block.evictions >= dropped_below));
        (*blocks, *is_evicting) = (files.values().map(|file| file.blocks.len()).sum(), false);
    }

    /// Returns the new [`Table::dropped_below`].
    fn drop_all_pages(&self) -> u64 {
        let mut table = self.table.lock();
        table.evictions += 1;
        let evictions = table.evictions;
        let keys = table.files.values().flat_map(|file| file.blocks.keys());
        let nodes = HashSet::<u64>::from_iter(keys.map(|&(node, _)| node));
        drop(table);
        nodes.into_iter().for_each(&self.drop_pages);
        let mut table = self.table.lock();
        table.dropped_below = table.dropped_below.max(evictions);
        table.dropped_below
    }
}

impl RecentCopies {
    fn push(&mut self, saved: Saved, length: usize) {
        self.records.push_back((saved, length));
        self.bytes += length;
        while self.bytes > MAX_RECENT_BYTES
            && let Some((_, length)) = self.records.pop_front()
        {
            self.bytes -= length;
        }
    }
}

impl File {
    /// Returns whether the copy is new.
    fn restore_copy(&mut self, page: &[u8]) -> bool {
        let hash = hash_of(page);
        let is_new = self.copies.insert(hash, page.into()).is_none();
        self.oldest_first.extend(is_new.then_some(hash));
        is_new
    }
}

impl Table {
    /// The records stay in the recovery table, in case this process crashes too.
    fn restore_recent_copies(&mut self, records: &Records) -> anyhow::Result<RecentCopies> {
        let mut recent = RecentCopies::default();
        for found in records.inherit::<(InodeId, Bytes)>(RECENT_PAGE_COPIES) {
            let ((inode, page), saved) = found?;
            self.copies += usize::from(self.files.entry(inode).or_default().restore_copy(&page));
            recent.push(saved, page.len());
        }
        Ok(recent)
    }

    fn restore_hashes(&mut self, records: &Records) -> anyhow::Result<()> {
        for found in records.inherit::<SavedBlock>(PAGE_HASHES) {
            let ((inode, key, hashes), saved) = found?;
            let block =
                Block { evictions: 0, hashes: hashes.map(|hash| Hash::new(u64::from_le_bytes(hash))), saved };
            let replaced = self.files.entry(inode).or_default().blocks.insert(key, Box::new(block));
            self.blocks += usize::from(replaced.is_none());
        }
        Ok(())
    }

    /// A copy is found by its hash, so one that is incomplete or out of date is never used.
    fn restore_copies(&mut self, records: &Records) -> anyhow::Result<()> {
        let mut unfinished = HashMap::<InodeId, Vec<u8>>::new();
        for found in records.inherit::<(InodeId, Bytes)>(PAGE_COPIES) {
            let ((inode, piece), _) = found?;
            let (file, bytes) = (self.files.entry(inode).or_default(), unfinished.entry(inode).or_default());
            bytes.extend_from_slice(&piece);
            for page in bytes.chunks_exact(page_size()) {
                self.copies += usize::from(file.restore_copy(page));
            }
            bytes.drain(..bytes.len() / page_size() * page_size());
        }
        Ok(())
    }

    /// Frees copies of the file that has most, so that a scan of a large file does not evict a small file's copies.
    fn trim_copies(&mut self, max_copies: usize) {
        while self.copies > max_copies {
            let Some(file) = self.files.values_mut().max_by_key(|file| file.copies.len()) else { return };
            let count = (self.copies - max_copies).max(BLOCK_PAGES).min(file.copies.len());
            file.oldest_first.drain(..count).for_each(|hash| drop(file.copies.remove(&hash)));
            self.copies -= count;
        }
    }
}

/// Applies to `present`, the file's current bytes, the differences between `pages` and their baselines. `present` may
/// be shorter than `pages`.
///
/// Without rivals, any other change is a write on this host that raced with the stores, and the two may mix as they
/// would on a local disk.
pub fn merge(
    baselines: &[Baseline],
    pages: &[u8],
    present: &mut [u8],
    rivals: Rivals,
) -> Result<(), &'static str> {
    let pairs = pages.chunks(page_size()).zip(present.chunks_mut(page_size()));
    baselines
        .iter()
        .zip(pairs)
        .try_for_each(|(baseline, (page, present))| baseline.merge(page, present, rivals))
}

/// Whether some page is as the kernel got it.
pub fn has_unchanged_page(baselines: &[Baseline], pages: &[u8]) -> bool {
    baselines
        .iter()
        .zip(pages.chunks(page_size()))
        .any(|(baseline, page)| baseline.hash == Some(hash_of(page)))
}

impl Baseline {
    fn merge(&self, page: &[u8], present: &mut [u8], rivals: Rivals) -> Result<(), &'static str> {
        let stored = &page[..present.len()];
        if self.hash == Some(hash_of(page)) {
            return Ok(());
        } else if rivals == Rivals::LaterWrites {
            // Such a write may have put the baseline's own bytes there, or have repeated an increment that it did not see.
            return Err(OVERTAKEN);
        } else if stored == present || self.hash == Some(hash_of(present)) {
            present.copy_from_slice(stored);
        } else {
            let baseline = &self.page.as_ref().ok_or(NO_COPY)?[..present.len()];
            if rivals == Rivals::Stores && collides(baseline, stored, present) {
                return Err(COLLISION);
            }
            for ((&old, &ours), theirs) in baseline.iter().zip(stored).zip(present) {
                *theirs = if ours == old { *theirs } else { ours };
            }
        }
        Ok(())
    }
}

/// Whether both sides have changed one word, to different values. Nothing says which came later. The whole word counts,
/// because a store that leaves a byte as it was cannot be seen.
fn collides(baseline: &[u8], stored: &[u8], present: &[u8]) -> bool {
    let mut words =
        baseline.chunks(WORD_BYTES).zip(stored.chunks(WORD_BYTES)).zip(present.chunks(WORD_BYTES));
    words.any(|((old, ours), theirs)| ours != old && theirs != old && ours != theirs)
}

#[cfg(test)]
mod tests {
    use catena_recovery::RecoveryTable;

    use super::*;

    const FILE: InodeId = InodeId(7);

    fn baselines(copied_pages: usize) -> Arc<Baselines> {
        Arc::new(Baselines::restore(copied_pages * page_size(), &Records::default(), |_| ()).unwrap())
    }

    fn write_back(baselines: &Baselines, page: &[u8], present: &[u8]) -> Result<Vec<u8>, &'static str> {
        let mut merged = present.to_vec();
        merge(&baselines.of(FILE, 7, 0, page.len()), page, &mut merged, Rivals::None).map(|()| merged)
    }

    #[test]
    fn changes_are_merged_unless_that_could_mix_two_values() {
        let baselines = baselines(1);
        baselines.record(FILE, 7, 0, b"....");
        assert_eq!(write_back(&baselines, b"a.c.", b".b..").unwrap(), b"abc.");
        assert_eq!(write_back(&baselines, b"aa..", b".b..").unwrap(), b"aa..");
        assert_eq!(write_back(&baselines, b"a..a", b".b").unwrap(), b"ab");
        let with_rivals = |page: &[u8], present: &[u8]| {
            let mut merged = present.to_vec();
            merge(&baselines.of(FILE, 7, 0, page.len()), page, &mut merged, Rivals::Stores).map(|()| merged)
        };
        assert_eq!(with_rivals(b"a...", b"bb.."), Err(COLLISION));
        assert_eq!(with_rivals(b"a...", b".b.."), Err(COLLISION));
        assert_eq!(with_rivals(b"aa..", b".b.."), Err(COLLISION));
        assert_eq!(with_rivals(b"a...\0\0\0\0\0", b"....\0\0\0\0b").unwrap(), b"a...\0\0\0\0b");
    }

    #[test]
    fn stores_that_later_writes_have_overtaken_change_nothing() {
        let baselines = baselines(1);
        baselines.record(FILE, 7, 0, b"..");
        let merged = |page: &[u8], mut present: [u8; 2]| {
            merge(&baselines.of(FILE, 7, 0, 2), page, &mut present, Rivals::LaterWrites).map(|()| present)
        };
        assert_eq!(merged(b"a.", *b"b."), Err(OVERTAKEN));
        assert_eq!(merged(b"a.", *b".."), Err(OVERTAKEN));
        assert_eq!(merged(b"a.", *b"a."), Err(OVERTAKEN));
        assert_eq!(merged(b"..", *b"b."), Ok(*b"b."));
    }

    #[test]
    fn without_a_copy_only_a_page_that_both_changed_is_refused() {
        let baselines = baselines(0);
        assert_eq!(write_back(&baselines, b"a.", b".."), Err(NO_COPY));
        baselines.record(FILE, 7, 0, b"..");
        assert_eq!(write_back(&baselines, b"a.", b"..").unwrap(), b"a.");
        assert_eq!(write_back(&baselines, b"..", b".b").unwrap(), b".b");
        assert_eq!(write_back(&baselines, b"a.", b".b"), Err(NO_COPY));
        baselines.record(FILE, 7, 0, b"\0\0");
        assert_eq!(write_back(&baselines, b"a\0", b"\0b").unwrap(), b"ab");
    }

    #[test]
    fn a_recent_copy_survives_two_crashes() {
        let file = RecoveryTable::create_file().unwrap();
        for crashes in 0..3 {
            let table = RecoveryTable::open(file.try_clone().unwrap()).unwrap();
            let records = Records::open(&table).unwrap();
            let baselines = Arc::new(Baselines::restore(100 * page_size(), &records, |_| ()).unwrap());
            if crashes == 0 {
                baselines.record(FILE, 7, 0, b"..");
            }
            assert_eq!(write_back(&baselines, b"a.", b".b").unwrap(), b"ab");
            table.close();
        }
    }

    #[test]
    fn memory_is_bounded_and_a_large_file_leaves_a_small_one_its_copies() {
        let baselines = baselines(100);
        baselines.record(FILE, 7, 0, b"..");
        for index in 0..1000u64 {
            baselines.record(InodeId(8), 8, index * page_size() as u64, &index.to_le_bytes());
            assert!(baselines.table.lock().copies <= 100);
        }
        assert_eq!(write_back(&baselines, b"a.", b".b").unwrap(), b"ab");
        baselines.evict_hashes(Duration::ZERO);
        assert_eq!(baselines.table.lock().blocks, 0);
        [FILE, InodeId(8)].into_iter().for_each(|inode| baselines.free_unless(inode, || false));
        assert_eq!(baselines.table.lock().copies, 0);
    }
}

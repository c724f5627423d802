//! The storage server's cache of chunks' blocks, shared by all its drives. It does no I/O.
//!
//! A corpus is far larger than memory, so most blocks are not worth the copy that would cache them. While the cache has
//! free room, it takes every block that is read. Once it is full, a block gets in only by replacing one that has been
//! read clearly less often ([`frequency`]). So a scan, which reads each block once, evicts nothing that is in use.
//!
//! A written block is cached if its earlier versions were popular, so readers of a hot chunk need no device however
//! often it is rewritten. Otherwise a write may take free room, which lets a newly loaded data set be read from memory.
//! Such a block is the first to be evicted until someone reads it. So a training job's checkpoint neither evicts blocks
//! that are in use nor keeps new ones out.
//!
//! Blocks are found by their address on the drive. Versions of a chunk share the blocks that they have in common, and
//! the chain alone decides which version a reader gets.
//!
//! Invariants:
//! - A block is inserted only while its address is pinned or being written, and is removed before that address is
//!   reused ([`DriveCache::forget`]). So a cached block is never stale.
//! - A block is inserted only if it matches its check, or has just been verified as part of a write.

mod frequency;
mod memory;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catena_types::{BLOCK_BYTES, Check, ChunkId};
use frequency::{BlockId, Frequencies};
pub use memory::Block;
use memory::{Memory, footprint};
use parking_lot::{Condvar, Mutex};

use crate::disk::runs::{Run, UNIT_BYTES};
use crate::record::Record;

/// How long a reader waits for a block that another reader is loading, before it goes to the device itself.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A written block counts as popular if its earlier versions were read this often.
const POPULAR_READS: u8 = 2;
/// A search for room gives up after meeting this many blocks that it may not evict.
const MAX_SPARED: usize = 4;

/// A bounded cache for any number of drives. Clones share it. The default one holds nothing.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

/// What a [`Cache`] holds now, and what it has done since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// Bytes served to readers from memory.
    pub hit_bytes: u64,
    /// Bytes served to readers from a drive.
    pub miss_bytes: u64,
    /// Bytes copied into the cache, after a read or a write.
    pub admitted_bytes: u64,
}

struct Shared {
    memory: Arc<Memory>,
    state: Mutex<State>,
    loaded: Condvar,
    drives: AtomicU64,
    hit_bytes: AtomicU64,
    miss_bytes: AtomicU64,
    admitted_bytes: AtomicU64,
}

/// The number that the cache gave a drive, and an address on that drive.
type Key = (u64, u64);

struct State {
    entries: BTreeMap<Key, Entry>,
    /// The entries that were written, and that nobody has read.
    unread: BTreeSet<Key>,
    frequencies: Frequencies,
    /// Where the next search for room begins. Searches go round the entries in the order of their keys.
    hand: Key,
}

struct Entry {
    /// `None` while a [`Fill`] is loading it.
    block: Option<Arc<Block>>,
    shape: Shape,
    block_id: BlockId,
}

/// Truncating a block, or extending it with zeros, changes this and leaves its address the same.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Shape {
    length: u32,
    stored_bytes: u32,
}

/// Describes one block of one version of a chunk.
#[derive(Clone, Copy)]
pub struct BlockInfo {
    /// The address of its last stored unit: versions that end differently can share the earlier ones. A hole has none, and is never cached.
    address: Option<u64>,
    shape: Shape,
    block_id: BlockId,
    check: Check,
}

impl BlockInfo {
    /// Describes each block of `range`, which must be whole blocks of the record.
    pub fn of_blocks(chunk: ChunkId, record: &Record, range: Range<u32>) -> Vec<Self> {
        let block_id = BlockId::of_blocks(chunk);
        let info = |start: u32| {
            let (end, number) = (range.end.min(start + BLOCK_BYTES), start / BLOCK_BYTES);
            let mut address = None;
            let extents =
                record.extents_in(start..end).inspect(|it| address = Some(it.run().end - UNIT_BYTES));
            let shape = Shape { length: end - start, stored_bytes: extents.map(|it| it.length).sum() };
            Self { address, shape, block_id: block_id(number), check: record.check(chunk, number) }
        };
        range.clone().step_by(BLOCK_BYTES as usize).map(info).collect()
    }
}

impl Cache {
    /// Memory is taken from the operating system only as blocks are cached.
    pub fn new(capacity_bytes: usize) -> Self {
        let frequencies = Frequencies::new(capacity_bytes / BLOCK_BYTES as usize);
        Self(Arc::new(Shared {
            memory: Memory::new(capacity_bytes, catena_types::PageSize::of_this_machine()),
            state: State { entries: BTreeMap::new(), unread: BTreeSet::new(), frequencies, hand: (0, 0) }
                .into(),
            loaded: Condvar::new(),
            drives: 0.into(),
            hit_bytes: 0.into(),
            miss_bytes: 0.into(),
            admitted_bytes: 0.into(),
        }))
    }

    pub fn statistics(&self) -> CacheStatistics {
        CacheStatistics {
            capacity_bytes: self.0.memory.limit_bytes() as u64,
            used_bytes: self.0.memory.used_bytes() as u64,
            hit_bytes: self.0.hit_bytes.load(Relaxed),
            miss_bytes: self.0.miss_bytes.load(Relaxed),
            admitted_bytes: self.0.admitted_bytes.load(Relaxed),
        }
    }

    pub(crate) fn add_drive(&self) -> DriveCache {
        DriveCache { shared: self.0.clone(), drive: self.0.drives.fetch_add(1, Relaxed) }
    }
}

impl Default for Cache {
    fn default() -> Self {
        Self::new(0)
    }
}

impl fmt::Debug for Cache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.statistics().fmt(formatter)
    }
}

/// One open drive's handle on the shared cache. Dropping it removes the drive's blocks.
pub struct DriveCache {
    shared: Arc<Shared>,
    drive: u64,
}

/// What the cache has of the first blocks that a reader wants.
pub enum Lookup<'a> {
    Hit(Vec<Arc<Block>>),
    /// The reader must read this many blocks from the device, and pass them to the fill.
    Miss {
        blocks: usize,
        fill: Fill<'a>,
    },
}

impl DriveCache {
    /// Counts a read towards its blocks' frequencies.
    pub fn count_read(&self, infos: &[BlockInfo]) {
        let frequencies = &mut self.shared.state.lock().frequencies;
        infos.iter().for_each(|info| frequencies.count_read(info.block_id));
    }

    /// The cached blocks at the start of `infos`, or else up to `max_missing` that are not cached. If another reader
    /// is loading the first block, this waits for it, so that concurrent readers of a block cause only one device read.
    pub fn look_up(&self, infos: &[BlockInfo], max_missing: usize) -> Lookup<'_> {
        let mut state = self.shared.state.lock();
        let is_loading =
            |state: &mut State| self.entry(state, &infos[0]).is_some_and(|it| it.block.is_none());
        if is_loading(&mut state) {
            self.shared.loaded.wait_while_until(&mut state, is_loading, Instant::now() + MAX_WAIT);
        }
        let found = self.leading_blocks(&mut state, infos);
        if !found.is_empty() {
            self.shared.hit_bytes.fetch_add(length_of(&infos[..found.len()]), Relaxed);
            return Lookup::Hit(found);
        }
        let later = &infos[1..max_missing.clamp(1, infos.len())];
        let missing = &infos[..1 + self.leading_absent(&state, later)];
        let frequency = state.min_frequency(missing).max(1);
        Lookup::Miss { blocks: missing.len(), fill: self.admit(&mut state, missing, frequency) }
    }

    pub fn count_miss(&self, bytes: u64) {
        self.shared.miss_bytes.fetch_add(bytes, Relaxed);
    }

    /// The block, if it is cached. This is not counted as a read.
    pub fn peek(&self, info: &BlockInfo) -> Option<Arc<Block>> {
        self.entry(&mut self.shared.state.lock(), info)?.block.clone()
    }

    /// Offers blocks that have just been written. Unless they are popular, they are cached only if
    /// `may_take_free_room`.
    pub fn offer_written(&self, infos: &[BlockInfo], bytes: &[u8], may_take_free_room: bool) {
        let mut state = self.shared.state.lock();
        let frequency = Some(state.min_frequency(infos)).filter(|&reads| reads >= POPULAR_READS);
        if frequency.is_some() || may_take_free_room {
            let fill = self.admit(&mut state, infos, frequency.unwrap_or(0));
            drop(state);
            fill.copy(bytes, |_, _| true);
        }
    }

    /// Removes the blocks that start in `run`. It must be called before those addresses are written again.
    pub fn forget(&self, run: &Run) {
        let keys = (self.drive, run.start)..(self.drive, run.end);
        // An entry that is being loaded is pinned, so its address is not about to be reused.
        let is_loaded = |_: &Key, entry: &mut Entry| entry.block.is_some();
        let mut state = self.shared.state.lock();
        let freed_without_the_lock: Vec<_> = state.entries.extract_if(keys, is_loaded).collect();
        freed_without_the_lock.iter().for_each(|(key, _)| _ = state.unread.remove(key));
        drop(state);
    }

    fn key(&self, info: &BlockInfo) -> Option<Key> {
        Some((self.drive, info.address?))
    }

    fn entry<'a>(&self, state: &'a mut State, info: &BlockInfo) -> Option<&'a mut Entry> {
        state.entries.get_mut(&self.key(info)?).filter(|entry| entry.shape == info.shape)
    }

    fn leading_blocks(&self, state: &mut State, infos: &[BlockInfo]) -> Vec<Arc<Block>> {
        let take = |info| {
            let block = self.entry(state, info)?.block.clone()?;
            state.unread.remove(&self.key(info)?);
            Some(block)
        };
        infos.iter().map_while(take).collect()
    }

    /// Blocks that lie together on the drive cost one search of the map.
    fn leading_absent(&self, state: &State, infos: &[BlockInfo]) -> usize {
        let mut empty = (0, 0)..(0, 0);
        let is_absent = |info: &&BlockInfo| {
            let Some(key) = self.key(info).filter(|key| !empty.contains(key)) else { return true };
            let next = state.entries.range(key..).next();
            empty = key..next.map_or((u64::MAX, 0), |(&next, _)| next);
            next.is_none_or(|(&next, entry)| next != key || entry.shape != info.shape)
        };
        infos.iter().take_while(is_absent).count()
    }

    /// Sets memory aside for the blocks, if there is free room or colder blocks can be evicted. A frequency of zero
    /// evicts nothing.
    fn admit(&self, state: &mut State, infos: &[BlockInfo], frequency: u8) -> Fill<'_> {
        let memory = &self.shared.memory;
        let stored = infos.iter().enumerate().filter_map(|(index, it)| Some((index, self.key(it)?, it)));
        let needed: usize = stored.clone().map(|(.., info)| footprint(info.shape.length as usize)).sum();
        let shortage = (memory.used_bytes() + needed).saturating_sub(memory.limit_bytes());
        let mut fill = Fill { shared: &self.shared, pending: Vec::new() };
        if catena_types::knob(7) && shortage > 0 || shortage > 0 && !state.evict(shortage, frequency) {
            return fill;
        }
        for (index, key, &BlockInfo { shape, block_id, check, .. }) in stored {
            if state.entries.get(&key).is_some_and(|entry| entry.block.is_none()) {
                continue;
            }
            let Some(block) = memory.allocate(shape.length as usize) else { break };
            state.entries.insert(key, Entry { block: None, shape, block_id });
            _ = if frequency == 0 { state.unread.insert(key) } else { state.unread.remove(&key) };
            fill.pending.push(Pending { key, index, check, block, is_filled: false });
        }
        fill
    }
}

impl Drop for DriveCache {
    fn drop(&mut self) {
        self.forget(&(0..u64::MAX));
    }
}

impl State {
    fn min_frequency(&self, infos: &[BlockInfo]) -> u8 {
        infos.iter().map(|info| self.frequencies.estimate(info.block_id)).min().unwrap_or(0)
    }

    /// Frees `bytes` for blocks of this frequency, or evicts nothing and returns false.
    fn evict(&mut self, bytes: usize, frequency: u8) -> bool {
        if frequency == 0 {
            return false;
        }
        let mut victims = Victims { keys: Vec::new(), needed_bytes: bytes, spared: 0 };
        for key in &self.unread {
            victims.consider(*key, &self.entries[key], true);
            if victims.is_decided() {
                break;
            }
        }
        if victims.needed_bytes > 0 && is_clearly_above(frequency, 0) {
            victims.spared = 0;
            self.find_colder(&mut victims, frequency);
        }
        for key in victims.keys.iter().filter(|_| victims.needed_bytes == 0) {
            self.entries.remove(key);
            self.unread.remove(key);
        }
        victims.needed_bytes == 0
    }

    /// Goes round the entries once at most. Neighbours are mostly read together, so it leaps past those of a spared block.
    fn find_colder(&mut self, victims: &mut Victims, frequency: u8) {
        let (start, leap) = (self.hand, victims.needed_bytes as u64 / 2);
        for end in [(u64::MAX, 0), start] {
            while self.hand < end
                && let Some((&key, entry)) = self.entries.range(self.hand..end).next()
            {
                let is_colder = is_clearly_above(frequency, self.frequencies.estimate(entry.block_id));
                let is_spared = !self.unread.contains(&key) && !victims.consider(key, entry, is_colder);
                self.hand = (key.0, key.1 + 1 + if is_spared { leap } else { 0 });
                if victims.is_decided() {
                    return;
                }
            }
            self.hand = (0, 0);
        }
    }
}

/// A search for blocks to evict.
struct Victims {
    keys: Vec<Key>,
    needed_bytes: usize,
    spared: usize,
}

impl Victims {
    /// Returns whether the entry is taken.
    fn consider(&mut self, key: Key, entry: &Entry, is_colder: bool) -> bool {
        // A block that is being sent would not give its memory back yet.
        let idle = entry.block.as_ref().filter(|block| is_colder && Arc::strong_count(block) == 1);
        self.keys.extend(idle.map(|_| key));
        self.needed_bytes = self.needed_bytes.saturating_sub(idle.map_or(0, |block| footprint(block.len())));
        self.spared += usize::from(idle.is_none());
        idle.is_some()
    }

    /// A search that is finding victims may go on for longer.
    fn is_decided(&self) -> bool {
        self.needed_bytes == 0 || self.spared >= MAX_SPARED + self.keys.len() / 8
    }
}

/// Without a margin, equally popular blocks would keep replacing each other, at the cost of a copy each time.
fn is_clearly_above(candidate: u8, resident: u8) -> bool {
    u16::from(candidate) > u16::from(resident) + u16::from(resident) / 4 + 1
}

fn length_of(infos: &[BlockInfo]) -> u64 {
    infos.iter().map(|info| u64::from(info.shape.length)).sum()
}

/// Blocks that have been admitted and not loaded yet, if any. Other readers wait for them until it is dropped.
#[must_use]
pub struct Fill<'a> {
    shared: &'a Shared,
    pending: Vec<Pending>,
}

struct Pending {
    key: Key,
    /// Counted from the first block that was looked up or offered.
    index: usize,
    check: Check,
    block: Block,
    is_filled: bool,
}

impl Fill<'_> {
    /// `bytes` start at the first block. Blocks that they do not reach, or that fail their checks, are not cached.
    pub fn complete(self, bytes: &[u8]) {
        self.copy(bytes, Check::matches);
    }

    fn copy(mut self, bytes: &[u8], is_intact: impl Fn(Check, &[u8]) -> bool) {
        for Pending { index, check, block, is_filled, .. } in &mut self.pending {
            let start = *index * BLOCK_BYTES as usize;
            let Some(source) = bytes.get(start..start + block.len()) else { break };
            block.copy_from_slice(source);
            *is_filled = is_intact(*check, block);
        }
    }
}

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        let mut state = self.shared.state.lock();
        for Pending { key, block, is_filled, .. } in self.pending.drain(..) {
            if is_filled {
                self.shared.admitted_bytes.fetch_add(block.len() as u64, Relaxed);
                state.entries.get_mut(&key).expect("nothing removes a loading entry").block =
                    Some(block.into());
            } else {
                state.entries.remove(&key);
                state.unread.remove(&key);
            }
        }
        self.shared.loaded.notify_all();
    }
}

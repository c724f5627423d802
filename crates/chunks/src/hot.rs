//! Keeps in memory the bytes of chunks that are being both read and rewritten.
//!
//! The page cache serves other popular chunks well. It cannot serve these: each version is written around it,
//! to fresh space, so its readers would have to go to the device, and its next write would queue behind them.
//! Here a version is kept as it is written, and readers cost the device nothing.
//!
//! Bytes are known by their address, so versions share what they have in common, and nothing here depends on
//! which one is current.
//!
//! Invariants:
//! - What is kept for an address is what was last written there: every write passes through [`Kept::forget`].
//! - Nothing of a chunk is kept unless it is hot: see [`Heat`].

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catena_types::{Buffer, InodeId};

use crate::record::Key;
use crate::runs::{Run, UNIT_BYTES};

/// For each drive.
pub const KEPT_BYTES: usize = 96 << 20;
/// What is kept and evicted as one. To cut a hole in a slab takes a copy of the rest.
const SLAB_BYTES: usize = 256 << 10;
const WATCHED: usize = 4096;
const HOT_FOR: Duration = Duration::from_secs(10);

/// A chunk is hot if, lately, it has been read twice and its file has been overwritten on this drive, or a
/// reader has said that it will be. The rest of such a file counts, because a write waits just as long
/// behind a crowd that wants another chunk.
#[derive(Default)]
pub struct Heat {
    overwrites: Lately<InodeId, 1>,
    reads: Lately<Key, 2>,
}

impl Heat {
    /// Whether the chunk is hot.
    pub fn note_overwrite(&mut self, key: Key, now: Instant) -> bool {
        self.overwrites.note(key.1.inode, now);
        self.reads.has(key, now)
    }

    /// Whether the chunk is hot. A read of a file that nobody overwrites leaves no trace.
    pub fn note_read(&mut self, key: Key, now: Instant) -> bool {
        self.overwrites.has(key.1.inode, now) && {
            self.reads.note(key, now);
            self.reads.has(key, now)
        }
    }
}

/// What has happened `TIMES` times within [`HOT_FOR`]. Two generations bound it, without a sweep.
struct Lately<Name, const TIMES: usize> {
    young: HashMap<Name, [Option<Instant>; TIMES]>,
    old: HashMap<Name, [Option<Instant>; TIMES]>,
}

impl<Name, const TIMES: usize> Default for Lately<Name, TIMES> {
    fn default() -> Self {
        Self { young: HashMap::new(), old: HashMap::new() }
    }
}

impl<Name: Eq + Hash, const TIMES: usize> Lately<Name, TIMES> {
    fn note(&mut self, name: Name, now: Instant) {
        if self.young.len() == WATCHED {
            self.old = std::mem::take(&mut self.young);
        }
        let before = self.old.remove(&name);
        let moments = self.young.entry(name).or_insert(before.unwrap_or([None; TIMES]));
        moments[0] = Some(now);
        moments.rotate_left(1);
    }

    fn has(&self, name: Name, now: Instant) -> bool {
        let earliest = self.young.get(&name).or_else(|| self.old.get(&name)).and_then(|moments| moments[0]);
        earliest.is_some_and(|earliest| now - earliest < HOT_FOR)
    }
}

/// Slabs that do not overlap, by address. The one used longest ago gives way.
#[derive(Default)]
pub struct Kept {
    slabs: BTreeMap<u64, Slab>,
    by_use: BTreeMap<u64, u64>,
    uses: u64,
    bytes: usize,
}

struct Slab {
    bytes: Bytes,
    last_use: u64,
}

/// Copies bytes that lie at `address`, for [`Kept::keep`].
pub fn slabs(address: u64, bytes: &[u8]) -> Vec<(u64, Bytes)> {
    let copies = bytes.chunks(SLAB_BYTES).map(|slab| Buffer::copy_of(slab).freeze());
    (address..).step_by(SLAB_BYTES).zip(copies).collect()
}

fn footprint(bytes: &Bytes) -> usize {
    bytes.len().max(UNIT_BYTES as usize).next_power_of_two()
}

impl Kept {
    /// The first of the bytes in `run`, or else the part at its start that is not kept.
    pub fn find(&mut self, run: Run) -> Result<Bytes, Run> {
        let before = self.slabs.range_mut(..=run.start).next_back();
        let Some((&address, slab)) = before.filter(|(address, slab)| run.start < slab.end(**address)) else {
            return Err(run.start..self.slabs.range(run.clone()).next().map_or(run.end, |(&next, _)| next));
        };
        self.uses += 1;
        self.by_use.remove(&std::mem::replace(&mut slab.last_use, self.uses));
        self.by_use.insert(self.uses, address);
        Ok(slab
            .bytes
            .slice((run.start - address) as usize..(run.end.min(slab.end(address)) - address) as usize))
    }

    /// Nothing may be kept of their addresses yet.
    pub fn keep(&mut self, slabs: Vec<(u64, Bytes)>) {
        for (address, bytes) in slabs {
            self.uses += 1;
            self.bytes += footprint(&bytes);
            self.by_use.insert(self.uses, address);
            self.slabs.insert(address, Slab { bytes, last_use: self.uses });
        }
        while self.bytes > KEPT_BYTES {
            let (_, &oldest) = self.by_use.first_key_value().expect("something is kept");
            self.remove(oldest);
        }
    }

    pub fn forget(&mut self, run: &Run) {
        let overlapping = self.slabs.range(..run.end).rev();
        let overlapping = overlapping.take_while(|(address, slab)| run.start < slab.end(**address));
        let mut survivors = Vec::new();
        for address in overlapping.map(|(&address, _)| address).collect::<Vec<_>>() {
            let bytes = self.remove(address);
            let inside = |position: u64| (position.saturating_sub(address) as usize).min(bytes.len());
            survivors.extend(slabs(address, &bytes[..inside(run.start)]));
            survivors.extend(slabs(run.end, &bytes[inside(run.end)..]));
        }
        self.keep(survivors);
    }

    fn remove(&mut self, address: u64) -> Bytes {
        let slab = self.slabs.remove(&address).expect("the caller has just seen it");
        self.by_use.remove(&slab.last_use);
        self.bytes -= footprint(&slab.bytes);
        slab.bytes
    }
}

impl Slab {
    fn end(&self, address: u64) -> u64 {
        address + self.bytes.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use catena_types::{ChainId, ChunkId};

    use super::*;

    fn key(file: u64, index: u64) -> Key {
        (ChainId(0), ChunkId { inode: InodeId(file), generation: 0, index })
    }

    #[test]
    fn a_chunk_is_hot_only_while_it_is_read_and_its_file_overwritten() {
        let (mut heat, now) = (Heat::default(), Instant::now());
        assert!((0..100).all(|_| !heat.note_read(key(0, 0), now) && !heat.note_overwrite(key(1, 0), now)));
        assert_eq!([0, 0, 1, 1].map(|index| heat.note_read(key(1, index), now)), [false, true, false, true]);
        assert!(heat.note_overwrite(key(1, 0), now));
        assert!((0..3).all(|_| !heat.note_read(key(1, 0), now + HOT_FOR)));
        assert!(!heat.note_overwrite(key(1, 0), now + HOT_FOR));
    }

    #[test]
    fn a_scan_neither_grows_the_watch_nor_cools_a_hot_chunk() {
        let (mut heat, now) = (Heat::default(), Instant::now());
        heat.note_overwrite(key(0, 0), now);
        heat.note_read(key(0, 0), now);
        for index in 1..20_000 {
            assert!(!heat.note_read(key(0, index), now));
            assert!(index % 1000 > 0 || heat.note_read(key(0, 0), now));
        }
        assert!(heat.reads.young.len() + heat.reads.old.len() <= 2 * WATCHED);
    }

    #[test]
    fn forgetting_cuts_a_hole_and_leaves_the_rest() {
        let mut kept = Kept::default();
        kept.keep(slabs(100, b"abcdefgh"));
        kept.forget(&(102..105));
        let found = [90..108, 101..108, 102..108, 106..107, 108..110].map(|run| kept.find(run));
        assert_eq!(found, [Err(90..100), Ok("b".into()), Err(102..105), Ok("g".into()), Err(108..110)]);
    }

    #[test]
    fn memory_is_bounded_and_what_is_in_use_stays() {
        let (mut kept, slab) = (Kept::default(), Bytes::from(vec![1; SLAB_BYTES]));
        for address in (0..2 * KEPT_BYTES as u64).step_by(SLAB_BYTES) {
            kept.keep(vec![(address, slab.clone())]);
            assert!(kept.find(0..1).is_ok());
        }
        assert_eq!(kept.slabs.len(), KEPT_BYTES / SLAB_BYTES);
    }
}

//! The memory that cached blocks live in.
//!
//! Whole blocks lie in fixed-size slots in huge pages, which cost far less to lend to a socket than 4 KiB pages do. The
//! short last block of a chunk is on the heap, so that a small file takes no more than its size, and it is never lent.
//!
//! Invariants:
//! - The blocks that exist, and the free slots that still have pages, never take more than the limit. A block counts
//!   until its last reader has dropped it, even if the cache has already evicted it.
//! - A slot is never refilled while a socket may still hold its pages: see [`Block::abandon_to_socket`].
//! - Only whole pages are freed. A page of 64 KiB has two slots, so an abandoned slot counts until the other is free too.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::ptr::{NonNull, null_mut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use catena_types::{BLOCK_BYTES, PageSize};
use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

const SLOT_BYTES: usize = BLOCK_BYTES as usize;
/// Address space is taken this much at a time. The kernel supplies pages only as slots are first filled.
const REGION_BYTES: usize = 64 << 20;
/// What the allocator and the cache's map take for a short block, beyond its bytes.
const OVERHEAD_BYTES: usize = 256;

/// Allocates [`Block`]s up to a limit in bytes.
pub struct Memory {
    limit_bytes: usize,
    state: Mutex<State>,
}

/// A *group* is the fewest slots that fill whole pages. That is one slot, unless pages are larger than slots.
struct State {
    page: PageSize,
    used_bytes: usize,
    /// Groups.
    free_with_pages: Vec<Address>,
    free_without_pages: Vec<Address>,
    /// The slots without a block in the groups that have one: those that may be refilled, and those that may not.
    spare: BTreeSet<Address>,
    abandoned: BTreeSet<Address>,
    regions: Vec<Address>,
}

/// The start of a slot, a group or a region.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Address(NonNull<u8>);

// SAFETY: a slot's bytes are reached only through the one `Block` that owns the slot, as with a `Box<[u8]>`.
unsafe impl Send for Address {}
// SAFETY: as above.
unsafe impl Sync for Address {}

/// The bytes of one block of a chunk. A new one holds whatever its slot's last user left there.
pub struct Block {
    memory: Arc<Memory>,
    storage: Storage,
    is_abandoned: AtomicBool,
    /// The most other readers that one of its readers has met.
    pub peak_fellow_readers: AtomicU32,
}

enum Storage {
    Slot(Address),
    Heap(Box<[u8]>),
}

/// What a block of this length counts against the limit.
pub fn footprint(length: usize) -> usize {
    if length == SLOT_BYTES { length } else { length + OVERHEAD_BYTES }
}

impl Memory {
    pub fn new(limit_bytes: usize, page: PageSize) -> Arc<Self> {
        let state = State {
            page,
            used_bytes: 0,
            free_with_pages: Vec::new(),
            free_without_pages: Vec::new(),
            spare: BTreeSet::new(),
            abandoned: BTreeSet::new(),
            regions: Vec::new(),
        };
        Arc::new(Self { limit_bytes, state: Mutex::new(state) })
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.state.lock().used_bytes
    }

    /// Returns `None` if the block would exceed the limit or the kernel refuses more address space.
    pub fn allocate(self: &Arc<Self>, length: usize) -> Option<Block> {
        let mut state = self.state.lock();
        let room = self.limit_bytes.checked_sub(state.used_bytes + footprint(length))?;
        let storage = match length {
            SLOT_BYTES => Storage::Slot(state.take_slot()?),
            _ if state.spare.len() * SLOT_BYTES > room => return None,
            _ => Storage::Heap(vec![0; length].into()),
        };
        state.used_bytes += footprint(length);
        while state.free_with_pages.len() * state.group_bytes() + state.spare.len() * SLOT_BYTES > room
            && let Some(group) = state.free_with_pages.pop()
        {
            state.give_up_pages(group);
        }
        Some(Block {
            memory: self.clone(),
            storage,
            is_abandoned: false.into(),
            peak_fellow_readers: 0.into(),
        })
    }
}

impl State {
    fn group_bytes(&self) -> usize {
        self.page.bytes().max(SLOT_BYTES)
    }

    /// The slots of the group that has `slot`, in order.
    fn group_of(&self, slot: Address) -> impl Iterator<Item = Address> + Clone + use<> {
        let before = slot.0.addr().get() % self.page.bytes();
        // SAFETY: a group starts on a page, and lies within one region.
        (0..self.group_bytes())
            .step_by(SLOT_BYTES)
            .map(move |at| Address(unsafe { slot.0.sub(before).add(at) }))
    }

    fn take_slot(&mut self) -> Option<Address> {
        if let Some(slot) = self.spare.pop_first() {
            return Some(slot);
        }
        if self.free_with_pages.is_empty() && self.free_without_pages.is_empty() {
            self.add_region()?;
        }
        let first = self.free_with_pages.pop().or_else(|| self.free_without_pages.pop())?;
        self.spare.extend(self.group_of(first).skip(1));
        Some(first)
    }

    fn free_slot(&mut self, slot: Address, is_abandoned: bool) {
        let mut group = self.group_of(slot);
        let others = group.clone().filter(|&other| other != slot);
        if others.clone().any(|other| !self.spare.contains(&other) && !self.abandoned.contains(&other)) {
            self.used_bytes += if is_abandoned { SLOT_BYTES } else { 0 };
            if is_abandoned { &mut self.abandoned } else { &mut self.spare }.insert(slot);
            return;
        }
        let abandoned =
            others.filter(|other| !self.spare.remove(other) && self.abandoned.remove(other)).count();
        self.used_bytes -= abandoned * SLOT_BYTES;
        let first = group.next().expect("a group has a slot");
        if is_abandoned || abandoned > 0 {
            self.give_up_pages(first)
        } else {
            self.free_with_pages.push(first)
        }
    }

    fn add_region(&mut self) -> Option<()> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, the advice does not change its contents, and the slots lie within it.
        unsafe {
            let start = mmap_anonymous(null_mut(), REGION_BYTES, access, MapFlags::PRIVATE).ok()?;
            let _ = madvise(start, REGION_BYTES, Advice::LinuxHugepage);
            let start = NonNull::new(start.cast::<u8>())?;
            self.regions.push(Address(start));
            let first = start.align_offset(self.page.bytes());
            let offsets = (first..REGION_BYTES - self.group_bytes() + 1).step_by(self.group_bytes()).rev();
            self.free_without_pages.extend(offsets.map(|offset| Address(start.add(offset))));
        }
        Some(())
    }

    /// The kernel keeps the pages for as long as a socket holds them, and the group gets new ones when it is next
    /// filled. If the kernel refuses, the group is never used again.
    fn give_up_pages(&mut self, group: Address) {
        // SAFETY: the group is free, so nothing refers to its bytes.
        let outcome = unsafe { self.page.discard(group.0, self.group_bytes(), Advice::LinuxDontNeed) };
        self.free_without_pages.extend(outcome.is_ok().then_some(group));
    }
}

impl Drop for State {
    fn drop(&mut self) {
        for region in &self.regions {
            // SAFETY: each block keeps its `Memory` alive, so none is left.
            let _ = unsafe { munmap(region.0.as_ptr().cast(), REGION_BYTES) };
        }
    }
}

impl Block {
    pub fn is_lendable(&self) -> bool {
        matches!(self.storage, Storage::Slot(_))
    }

    /// Records that a socket has borrowed the block's pages and may hold them for any length of time.
    pub fn abandon_to_socket(&self) {
        self.is_abandoned.store(true, Relaxed);
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.storage {
            // SAFETY: the block owns the slot, and anonymous memory is always initialised.
            Storage::Slot(slot) => unsafe { std::slice::from_raw_parts(slot.0.as_ptr(), SLOT_BYTES) },
            Storage::Heap(bytes) => bytes,
        }
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            // SAFETY: as in `deref`, and `self` is borrowed exclusively.
            Storage::Slot(slot) => unsafe { std::slice::from_raw_parts_mut(slot.0.as_ptr(), SLOT_BYTES) },
            Storage::Heap(bytes) => bytes,
        }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let mut state = self.memory.state.lock();
        state.used_bytes -= footprint(self.len());
        if let Storage::Slot(slot) = self.storage {
            state.free_slot(slot, self.is_abandoned.load(Relaxed));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filled(memory: &Arc<Memory>, byte: u8) -> Block {
        let mut block = memory.allocate(SLOT_BYTES).unwrap();
        block.fill(byte);
        block
    }

    #[test]
    fn abandoned_slots_are_used_again_with_new_pages() {
        for page in [PageSize::of_this_machine(), PageSize::LARGEST] {
            let memory = Memory::new(4 * SLOT_BYTES, page);
            for _ in 0..REGION_BYTES / SLOT_BYTES {
                for mut block in [(); 3].map(|()| memory.allocate(SLOT_BYTES).unwrap()) {
                    assert_eq!(std::mem::replace(&mut block[0], 7), 0, "a socket may still hold this page");
                    block.abandon_to_socket();
                }
            }
            assert_eq!(memory.used_bytes(), 0);
            assert_eq!(memory.state.lock().regions.len(), 1);
        }
    }

    #[test]
    fn an_abandoned_slot_counts_until_the_rest_of_its_page_is_free() {
        let memory = Memory::new(2 * SLOT_BYTES, PageSize::LARGEST);
        let (abandoned, neighbour) = (filled(&memory, 1), filled(&memory, 2));
        abandoned.abandon_to_socket();
        drop(abandoned);
        assert!(memory.allocate(SLOT_BYTES).is_none());
        assert!(neighbour.iter().all(|&byte| byte == 2));
        drop(neighbour);
        assert_eq!(memory.used_bytes(), 0);
    }

    #[test]
    fn a_short_block_gets_no_room_that_half_of_a_page_still_takes() {
        let memory = Memory::new(2 * SLOT_BYTES, PageSize::LARGEST);
        let block = filled(&memory, 1);
        assert!(memory.allocate(100).is_none());
        drop(block);
        assert!(memory.allocate(100).is_some());
    }
}

//! The memory that cached blocks live in.
//!
//! Whole blocks lie in fixed-size slots in huge pages, which cost far less to lend to a socket than 4 KiB pages do. The
//! short last block of a chunk is on the heap, so that a small file takes no more than its size, and it is never lent.
//!
//! Invariants:
//! - The blocks that exist, and the free slots that still have pages, never take more than the limit. A block counts
//!   until its last reader has dropped it, even if the cache has already evicted it.
//! - A slot is never refilled while a socket may still hold its pages: see [`Block::abandon_to_socket`].

use std::ops::{Deref, DerefMut};
use std::ptr::{NonNull, null_mut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use catena_types::BLOCK_BYTES;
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

#[derive(Default)]
struct State {
    used_bytes: usize,
    free_with_pages: Vec<Address>,
    free_without_pages: Vec<Address>,
    regions: Vec<Address>,
}

/// The start of a slot or a region.
#[derive(Clone, Copy)]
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
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, state: Mutex::default() })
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
            _ => Storage::Heap(vec![0; length].into()),
        };
        state.used_bytes += footprint(length);
        while state.free_with_pages.len() * SLOT_BYTES > room {
            let slot = state.free_with_pages.pop().expect("it is not empty");
            state.give_up_pages(slot);
        }
        Some(Block { memory: self.clone(), storage, is_abandoned: false.into() })
    }
}

impl State {
    fn take_slot(&mut self) -> Option<Address> {
        if self.free_with_pages.is_empty() && self.free_without_pages.is_empty() {
            self.add_region()?;
        }
        self.free_with_pages.pop().or_else(|| self.free_without_pages.pop())
    }

    fn add_region(&mut self) -> Option<()> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, the advice does not change its contents, and the slots lie within it.
        unsafe {
            let start = mmap_anonymous(null_mut(), REGION_BYTES, access, MapFlags::PRIVATE).ok()?;
            let _ = madvise(start, REGION_BYTES, Advice::LinuxHugepage);
            let start = NonNull::new(start.cast::<u8>())?;
            self.regions.push(Address(start));
            let offsets = (0..REGION_BYTES).step_by(SLOT_BYTES).rev();
            self.free_without_pages.extend(offsets.map(|offset| Address(start.add(offset))));
        }
        Some(())
    }

    /// The kernel keeps the pages for as long as a socket holds them, and the slot gets new ones when it is next
    /// filled. If the kernel refuses, as it does where pages are larger than slots, the slot is never used again.
    fn give_up_pages(&mut self, slot: Address) {
        // SAFETY: the slot is free, so nothing refers to its bytes, and the advice is given only for whole pages.
        let is_done = SLOT_BYTES.is_multiple_of(rustix::param::page_size())
            && unsafe { madvise(slot.0.as_ptr().cast(), SLOT_BYTES, Advice::LinuxDontNeed) }.is_ok();
        self.free_without_pages.extend(is_done.then_some(slot));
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
        match self.storage {
            Storage::Slot(slot) if self.is_abandoned.load(Relaxed) => state.give_up_pages(slot),
            Storage::Slot(slot) => state.free_with_pages.push(slot),
            Storage::Heap(_) => {}
        }
    }
}

//! The memory behind the entries' payloads. It comes in *blocks* of the shared file, so that a large write can keep the block
//! in which it arrived, while its entry gets another at the same address. That moves page tables, and copies no byte.

use std::ffi::c_void;
use std::os::fd::OwnedFd;
use std::ptr::with_exposed_provenance_mut;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Result;
use rustix::mm::{Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap, mremap_fixed};

use crate::fuse::MAX_DATA_BYTES;
use crate::fuse::slots::SLOT_COUNT;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A block has small pages in its first 2 MiB, and huge ones after that.
pub(super) const BLOCK_BYTES: usize = HUGE_PAGE_BYTES + MAX_DATA_BYTES;
const BLOCK_COUNT: usize = 2 * SLOT_COUNT;
/// After the slots and the entries' records.
const FIRST_BLOCK_OFFSET: usize = 4 << 20;
pub(super) const FILE_BYTES: usize = FIRST_BLOCK_OFFSET + BLOCK_COUNT * BLOCK_BYTES;
/// Where the blocks are mapped that have left their entries.
const HOMES_ADDRESS: usize = 0x2100_0000_0000;

/// The blocks that no entry and no write has.
pub(super) struct Payloads {
    file: OwnedFd,
    unused: Mutex<Unused>,
}

#[derive(Default)]
struct Unused {
    empty: Vec<usize>,
    /// These are at their homes. Touching new memory is slow.
    resident: Vec<Block>,
    max_resident_bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Block {
    pub number: usize,
    /// How much of its huge pages may be in memory.
    pub resident_bytes: usize,
}

impl Block {
    pub fn home(self) -> usize {
        HOMES_ADDRESS + self.number * BLOCK_BYTES
    }
}

impl Payloads {
    pub fn new(file: OwnedFd) -> Self {
        Self { file, unused: Mutex::default() }
    }

    /// For a serving process that starts: frees all that its predecessors have left, but for the blocks `in_use`.
    pub fn take_over(&self, in_use: &[usize], max_resident_bytes: usize) {
        let empty = Vec::from_iter((0..BLOCK_COUNT).filter(|number| !in_use.contains(number)));
        for run in empty.chunk_by(|number, next| number + 1 == *next) {
            self.discard(run[0], 0..run.len() * BLOCK_BYTES);
        }
        *self.unused.lock() = Unused { empty, resident: Vec::new(), max_resident_bytes };
    }

    pub fn map(&self, number: usize, address: usize) -> Result<()> {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: the addresses are those of the caller's entry, whose payload is not in use.
        unsafe {
            mmap(pointer(address), BLOCK_BYTES, access, flags, &self.file, offset_of(number))?
                .expose_provenance();
            let _ = madvise(pointer(address + HUGE_PAGE_BYTES), MAX_DATA_BYTES, Advice::LinuxHugepage);
        }
        Ok(())
    }

    pub fn map_empty(&self, address: usize) -> Result<Block> {
        let number = self.unused.lock().empty.pop().ok_or(rustix::io::Errno::NOMEM)?;
        self.map(number, address).inspect_err(|_| self.unused.lock().empty.push(number))?;
        Ok(Block { number, resident_bytes: 0 })
    }

    /// Moves `block` from `address` to its home, and returns the one that is there in its place. `None` if nothing has changed.
    pub fn exchange(&self, block: Block, address: usize) -> Option<Block> {
        let shift = |from, to| {
            // SAFETY: nothing refers to the memory at either address, and both are set aside for this.
            unsafe {
                mremap_fixed(pointer(from), BLOCK_BYTES, BLOCK_BYTES, MremapFlags::MAYMOVE, pointer(to))
            }
        };
        shift(address, block.home()).ok()?;
        let spare = self.unused.lock().resident.pop();
        let replacement = spare.map_or_else(
            || self.map_empty(address),
            |spare| shift(spare.home(), address).map(|_| spare).inspect_err(|_| self.give_back(spare)),
        );
        replacement
            .inspect_err(|_| _ = shift(block.home(), address).expect("it has just moved the other way"))
            .ok()
    }

    /// For a block that is at its home.
    pub fn give_back(&self, block: Block) {
        let mut unused = self.unused.lock();
        let kept: usize = unused.resident.iter().map(|block| block.resident_bytes).sum();
        if kept + block.resident_bytes <= unused.max_resident_bytes {
            return unused.resident.push(block);
        }
        drop(unused);
        self.free(block.number);
    }

    pub fn free(&self, number: usize) {
        self.discard(number, 0..BLOCK_BYTES);
        self.unused.lock().empty.push(number);
    }

    pub fn discard(&self, number: usize, bytes: std::ops::Range<usize>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = fallocate(&self.file, flags, offset_of(number) + bytes.start as u64, bytes.len() as u64);
    }
}

fn offset_of(number: usize) -> u64 {
    (FIRST_BLOCK_OFFSET + number * BLOCK_BYTES) as u64
}

fn pointer(address: usize) -> *mut c_void {
    with_exposed_provenance_mut(address)
}

//! The layout of the table's memory file. The next release reads it, so it must not change.
//!
//! The file is a row of *slabs*. A slab is cut into blocks of one size, a power of two, which its first block records.
//! Every other block has a header and a value. A block is in use if the version in its header is not zero. The version is
//! stored last, so a block that was half written when its process died is free.
//!
//! ```text
//! block:  version: u64 | record: u64 | kind: u16, unused: u16, length: u32 | value
//! ```

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering, compiler_fence};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::FallocateFlags;

use crate::Kind;

const SLAB_BYTES: usize = 1 << 20;
const MIN_BLOCK_BYTES: usize = 64;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const BLOCK_SIZES: usize = (MAX_BLOCK_BYTES / MIN_BLOCK_BYTES).ilog2() as usize + 1;
const VERSION_WORD: usize = 0;
const RECORD_WORD: usize = 1;
const KIND_AND_LENGTH_WORD: usize = 2;
const HEADER_WORDS: usize = 3;
const HEADER_BYTES: usize = HEADER_WORDS * 8;
/// The longest value of a record.
pub const MAX_VALUE_BYTES: usize = MAX_BLOCK_BYTES - HEADER_BYTES;

#[derive(Clone, Copy)]
pub struct Header {
    pub version: u64,
    pub record: u64,
    pub kind: Kind,
}

/// Where a block is. Whoever has this owns the block.
pub struct Block {
    slab: u32,
    offset: u32,
    bytes: u32,
}

pub struct Blocks {
    file: OwnedFd,
    slabs: Vec<MmapRaw>,
    /// For each block size, from the smallest.
    free: [Vec<Block>; BLOCK_SIZES],
}

impl Blocks {
    /// Calls `adopt` for each block that is in use.
    pub fn open(file: OwnedFd, mut adopt: impl FnMut(Header, Block)) -> io::Result<Self> {
        let slab_count = rustix::fs::fstat(&file)?.st_size as usize / SLAB_BYTES;
        let mut blocks = Self { file, slabs: Vec::new(), free: Default::default() };
        for _ in 0..slab_count {
            for block in blocks.map_next_slab(MIN_BLOCK_BYTES)? {
                match blocks.header(&block) {
                    Some(header) => adopt(header, block),
                    None => blocks.free_list(block.bytes as usize).push(block),
                }
            }
        }
        Ok(blocks)
    }

    pub fn write(&mut self, header: Header, value: &[u8]) -> io::Result<Block> {
        if value.len() > MAX_VALUE_BYTES {
            return Err(io::Error::other(format!("a recovery record of {} bytes is too long", value.len())));
        }
        let block = self.allocate((HEADER_BYTES + value.len()).next_power_of_two().max(MIN_BLOCK_BYTES))?;
        let words = self.words(&block);
        for (word, bytes) in words[HEADER_WORDS..].iter().zip(value.chunks(8)) {
            let mut padded = [0; 8];
            padded[..bytes.len()].copy_from_slice(bytes);
            word.store(u64::from_ne_bytes(padded), Ordering::Relaxed);
        }
        words[RECORD_WORD].store(header.record, Ordering::Relaxed);
        words[KIND_AND_LENGTH_WORD]
            .store(u64::from(header.kind.0) | (value.len() as u64) << 32, Ordering::Relaxed);
        store_in_order(&words[VERSION_WORD], header.version);
        Ok(block)
    }

    pub fn read(&self, block: &Block) -> Vec<u8> {
        let words = self.words(block);
        let length = (words[KIND_AND_LENGTH_WORD].load(Ordering::Relaxed) >> 32) as usize;
        let words = words[HEADER_WORDS..].iter().take(length.div_ceil(8));
        let mut value =
            Vec::from_iter(words.map(|word| word.load(Ordering::Relaxed).to_ne_bytes())).into_flattened();
        value.truncate(length);
        value
    }

    pub fn free(&mut self, block: Block) {
        store_in_order(&self.words(&block)[VERSION_WORD], 0);
        self.free_list(block.bytes as usize).push(block);
    }

    fn header(&self, block: &Block) -> Option<Header> {
        let [version, record, kind] = [VERSION_WORD, RECORD_WORD, KIND_AND_LENGTH_WORD]
            .map(|word| self.words(block)[word].load(Ordering::Relaxed));
        (version != 0).then_some(Header { version, record, kind: Kind(kind as u16) })
    }

    fn allocate(&mut self, block_bytes: usize) -> io::Result<Block> {
        loop {
            if let Some(block) = self.free_list(block_bytes).pop() {
                return Ok(block);
            }
            // Reserving the memory makes a shortage an error here. Otherwise it would be SIGBUS at a later store.
            let end = (self.slabs.len() * SLAB_BYTES) as u64;
            rustix::io::retry_on_intr(|| {
                rustix::fs::fallocate(&self.file, FallocateFlags::empty(), end, SLAB_BYTES as u64)
            })?;
            let added = self.map_next_slab(block_bytes)?;
            self.free_list(block_bytes).extend(added);
        }
    }

    /// Returns the slab's blocks. A slab that has no block size yet is empty, and is given `new_block_bytes`.
    fn map_next_slab(&mut self, new_block_bytes: usize) -> io::Result<Vec<Block>> {
        let slab = self.slabs.len() as u32;
        let start = u64::from(slab) * SLAB_BYTES as u64;
        self.slabs.push(MmapOptions::new().offset(start).len(SLAB_BYTES).map_raw(&self.file)?);
        let size_word = &self.words(&Block { slab, offset: 0, bytes: 8 })[0];
        if size_word.load(Ordering::Relaxed) == 0 {
            store_in_order(size_word, new_block_bytes as u64);
        }
        let bytes = size_word.load(Ordering::Relaxed) as usize;
        if !bytes.is_power_of_two() || !(MIN_BLOCK_BYTES..=MAX_BLOCK_BYTES).contains(&bytes) {
            return Err(io::Error::other(format!(
                "the recovery table is damaged: slab {slab} has blocks of {bytes} bytes"
            )));
        }
        let block = |offset| Block { slab, offset: offset as u32, bytes: bytes as u32 };
        Ok((bytes..SLAB_BYTES).step_by(bytes).map(block).collect())
    }

    fn free_list(&mut self, block_bytes: usize) -> &mut Vec<Block> {
        &mut self.free[(block_bytes / MIN_BLOCK_BYTES).ilog2() as usize]
    }

    fn words(&self, block: &Block) -> &[AtomicU64] {
        let slab = self.slabs[block.slab as usize].as_ptr().cast::<AtomicU64>();
        // SAFETY: the mapping is page-aligned, has this length and lives as long as `self`. Only atomics refer to it.
        let slab = unsafe { std::slice::from_raw_parts(slab, SLAB_BYTES / 8) };
        &slab[block.offset as usize / 8..][..block.bytes as usize / 8]
    }
}

/// A store that the compiler moves no other store across. A killed thread completes every instruction that it has
/// executed, so the processor's own reordering does not matter.
fn store_in_order(word: &AtomicU64, value: u64) {
    compiler_fence(Ordering::SeqCst);
    word.store(value, Ordering::Relaxed);
    compiler_fence(Ordering::SeqCst);
}

//! Gives a client's read its bytes, a part at a time, from the cache or straight from the device.
//!
//! The device fills a buffer of huge pages, and the caller may lend those pages to a socket, so the server never touches
//! the bytes. Whoever receives them must verify their checks.
//!
//! Invariants:
//! - Memory that may have been lent is reused only after [`Loan::repay`]. Otherwise its pages are left to the kernel.
//! - A drive's lendable buffers never take more than [`READ_BUFFER_BYTES`]. Beyond that, readers do not wait for each
//!   other's sockets: each copies through a small buffer of its own.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use catena_types::{BLOCK_BYTES, Buffer, Checks, ChunkId, block_pieces, has_spare_cores};

use crate::Pinned;
use crate::cache::{Block, BlockInfo, Lookup};
use crate::disk::data::{Data, stored_bytes};
use crate::disk::runs::whole_units;
use crate::queue::{Busy, Class};
use crate::record::Record;

/// The most memory that one drive's lendable read buffers may take.
pub const READ_BUFFER_BYTES: usize = 96 << 20;
const SMALL_BUFFER_BYTES: usize = 128 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const BLOCK: usize = BLOCK_BYTES as usize;
/// See [`Reader::step_bytes`].
const STEP_BYTES: usize = 1 << 20;
const READS_OF_A_BUSY_DRIVE: usize = 2;

/// Yields whole blocks of a pinned chunk in order, one [`Part`] at a time, without verifying them.
pub struct Reader<'a> {
    data: &'a Data,
    chunk: ChunkId,
    record: &'a Record,
    infos: Vec<BlockInfo>,
    range: Range<u32>,
    /// Where in the chunk the current part ends.
    reached: u32,
    current: Source,
    small_buffer: Option<Buffer>,
    loan: Loan,
}

/// Where the current part is.
enum Source {
    /// The loan's blocks, from this one on.
    Cache(usize),
    LendableBuffer(Range<usize>),
    SmallBuffer(usize),
}

/// Some of a read's bytes: first those in `lendable`, and then those in `copied`.
#[derive(Default)]
pub struct Part<'a> {
    /// These stay unchanged until the [`Loan`] is repaid, so a socket may borrow their pages.
    pub lendable: Vec<IoSlice<'a>>,
    pub copied: &'a [u8],
}

/// The memory that a [`Reader`] has offered as lendable. If it is dropped without being repaid, the server stops using
/// those pages, and the kernel frees them once the socket has finished with them.
#[derive(Default)]
#[must_use]
pub struct Loan {
    blocks: Vec<Arc<Block>>,
    buffer: Option<(Buffer, Charge)>,
}

/// The bytes of one drive's lendable buffers.
#[derive(Default)]
pub struct BufferBudget(Arc<AtomicUsize>);

struct Charge {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl<'a> Reader<'a> {
    /// Has the first part ready when it returns. `range` must be whole blocks.
    pub(crate) fn start(pinned: &'a Pinned, range: Range<u32>) -> Result<Self, Busy> {
        let (data, chunk, record) = (&pinned.engine.data, pinned.key.1, &*pinned.record);
        let infos = BlockInfo::of_blocks(chunk, record, range.clone());
        data.cache.count_read(&infos);
        let (reached, current, loan) = (range.start, Source::Cache(0), Loan::default());
        let mut reader =
            Self { data, chunk, record, infos, range, reached, current, small_buffer: None, loan };
        if !reader.range.is_empty() {
            reader.load_next()?;
        }
        Ok(reader)
    }

    /// The offsets in the chunk of all that it will give.
    pub fn range(&self) -> Range<u32> {
        self.range.clone()
    }

    /// The stored check of each block, for the receiver to verify.
    pub fn checks(&self) -> Checks {
        self.record.checks_in(self.range())
    }

    /// Whether the current part came from the cache.
    pub fn is_cached(&self) -> bool {
        matches!(self.current, Source::Cache(_))
    }

    /// How many other readers hold the first block. Only those of a cached block are known.
    pub fn fellow_readers(&self) -> u32 {
        self.loan.blocks.first().map_or(0, |block| Arc::strong_count(block).saturating_sub(2) as u32)
    }

    /// The most [fellow readers](Self::fellow_readers) that any caller has had since the block was cached.
    pub fn peak_fellow_readers(&self) -> u32 {
        let now = self.fellow_readers();
        self.loan.blocks.first().map_or(0, |block| block.peak_fellow_readers.fetch_max(now, Relaxed).max(now))
    }

    /// The current part. The first one is ready without a call to [`Self::advance`].
    pub fn part(&self) -> Part<'_> {
        match (&self.current, &self.loan.buffer, &self.small_buffer) {
            (Source::Cache(first), ..) => {
                let (whole, short): (Vec<_>, Vec<_>) =
                    self.loan.blocks[*first..].iter().partition(|block| block.is_lendable());
                let lendable = whole.into_iter().map(|block| IoSlice::new(block)).collect();
                // Only a chunk's last block can be short.
                Part { lendable, copied: short.first().map_or(&[], |block| block) }
            }
            (Source::LendableBuffer(range), Some((buffer, _)), _) => {
                Part { lendable: vec![IoSlice::new(&buffer[range.clone()])], copied: &[] }
            }
            (Source::SmallBuffer(length), _, Some(buffer)) => {
                Part { copied: &buffer[..*length], ..Part::default() }
            }
            _ => unreachable!("a part's buffer is made before the part is read"),
        }
    }

    /// Moves to the next part, which may wait for the device. False if there is none.
    pub fn advance(&mut self) -> bool {
        self.reached < self.range.end
            && self.load_next().map(|()| true).expect("only the first part is refused")
    }

    /// Ends the read. Keep the loan until the peer has received the bytes, and then repay it.
    pub fn finish(self) -> Loan {
        self.loan
    }

    fn load_next(&mut self) -> Result<(), Busy> {
        let (data, start) = (self.data, self.reached);
        let infos = &self.infos[(start - self.range.start) as usize / BLOCK..];
        let blocks = match data.cache.look_up(infos, self.step_bytes() / BLOCK) {
            Lookup::Hit(blocks) => {
                self.current = Source::Cache(self.loan.blocks.len());
                let count = blocks.len();
                self.loan.blocks.extend(blocks);
                count
            }
            Lookup::Miss { blocks, fill } => {
                let bytes = self.read_from_device(start..self.after(blocks))?;
                data.cache.count_miss(bytes.len() as u64);
                fill.complete(bytes);
                bytes.len().div_ceil(BLOCK)
            }
        };
        self.reached = self.after(blocks);
        Ok(())
    }

    fn after(&self, blocks: usize) -> u32 {
        self.range.end.min(self.reached + blocks as u32 * BLOCK_BYTES)
    }

    /// On a quiet drive a read goes in steps, so that the client receives one while the device reads the next. On a
    /// busy one, other reads fill those gaps, and a single request is cheaper. So it is without spare cores, where each
    /// step would wait for one.
    fn step_bytes(&self) -> usize {
        if self.loan.buffer.is_none() && !self.data.read_buffers.has_room() {
            SMALL_BUFFER_BYTES
        } else if has_spare_cores() && self.data.queue.started(Class::Read) < READS_OF_A_BUSY_DRIVE {
            STEP_BYTES
        } else {
            self.range.len().next_multiple_of(BLOCK)
        }
    }

    /// Reads the start of `range`, and all of it unless the drive's lendable buffers have run out.
    fn read_from_device(&mut self, range: Range<u32>) -> Result<&[u8], Busy> {
        let (data, chunk, record) = (self.data, self.chunk, self.record);
        let _permit = match stored_bytes(record, range.clone()) {
            0 => None,
            bytes if range.start == self.range.start => Some(data.queue.try_enter(Class::Read, bytes)?),
            bytes => Some(data.queue.enter(Class::Read, bytes)),
        };
        // Only now, so that readers who wait in the queue hold no memory.
        let (buffer, length) = self.buffer_for(range.clone());
        let range = range.start..range.start + length as u32;
        if data.read_unverified(chunk, record, range.clone(), buffer).is_err() {
            read_around_errors(data, chunk, record, range, buffer);
        }
        Ok(&buffer[..length])
    }

    /// Chooses where the next part goes, and how long it is.
    fn buffer_for(&mut self, range: Range<u32>) -> (&mut [u8], usize) {
        let whole_bytes = whole_units(self.range.end - self.range.start) as usize;
        if self.loan.buffer.is_none() && range.len() > SMALL_BUFFER_BYTES {
            self.loan.buffer = self.data.read_buffers.take(whole_bytes);
        }
        if let Some((buffer, _)) = &mut self.loan.buffer {
            let offset = (range.start - self.range.start) as usize;
            self.current = Source::LendableBuffer(offset..offset + range.len());
            return (&mut buffer[offset..], range.len());
        }
        let length = range.len().min(SMALL_BUFFER_BYTES);
        self.current = Source::SmallBuffer(length);
        (self.small_buffer.get_or_insert_with(|| Buffer::new(whole_bytes.min(SMALL_BUFFER_BYTES))), length)
    }
}

/// After a media error, reads one block at a time and leaves filler for those that cannot be read. They fail the
/// client's checks, so it goes to another replica and has this one repaired, exactly as after a flipped bit. A peer
/// that is repairing its own copy still gets every good block.
fn read_around_errors(data: &Data, chunk: ChunkId, record: &Record, range: Range<u32>, buffer: &mut [u8]) {
    for block in block_pieces(0, range.len()) {
        let in_chunk = range.start + block.start as u32..range.start + block.end as u32;
        if data.read_unverified(chunk, record, in_chunk.clone(), &mut buffer[block.start..]).is_err() {
            record.check(chunk, in_chunk.start / BLOCK_BYTES).fill_lost(&mut buffer[block]);
        }
    }
}

impl Loan {
    /// Releases the memory for reuse. The caller must know that no socket holds any of it: either none was lent, or the
    /// peer has received it all.
    pub fn repay(mut self) {
        self.blocks.clear();
        self.buffer = None;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.blocks.iter().for_each(|block| block.abandon_to_socket());
        if let Some((buffer, _charge)) = self.buffer.take() {
            buffer.unmap();
        }
    }
}

impl BufferBudget {
    fn has_room(&self) -> bool {
        self.0.load(Relaxed) + 2 * HUGE_PAGE_BYTES <= READ_BUFFER_BYTES
    }

    /// A buffer of whole huge pages, unless that would pass the budget.
    fn take(&self, length: usize) -> Option<(Buffer, Charge)> {
        let bytes = length.next_multiple_of(HUGE_PAGE_BYTES);
        let (before, charge) = (self.0.fetch_add(bytes, Relaxed), Charge { total: self.0.clone(), bytes });
        (before + bytes <= READ_BUFFER_BYTES).then(|| (Buffer::faulted_in(bytes), charge))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

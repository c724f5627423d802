//! Buffers for bulk data, aligned for direct I/O.
//!
//! Faulting in fresh memory costs more than copying into it, so freed buffers wait in a pool. The pool's limit covers
//! the buffers in use too: free ones are released to keep the total under it, but an allocation is never refused.

use std::alloc::{Layout, alloc_zeroed, dealloc, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::{Lendable, PageSize};

/// Enough for any drive's sectors. The kernel's pages can be larger, so small buffers can share one.
const ALIGNMENT_BYTES: usize = 4096;
const MIN_MAPPED_BYTES: usize = 256 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// See [`Buffer::skewed`].
const SKEW_BYTES: usize = 64;
/// A buffer in a cache may touch a page beyond its size only if it has this many.
const MIN_PAGES_TO_OVERHANG: usize = 64;
const DEFAULT_LIMIT_BYTES: usize = 512 << 20;

static POOL: Mutex<Pool> = Mutex::new(Pool::new(DEFAULT_LIMIT_BYTES));
static SOURCE: OnceLock<&'static dyn BufferSource> = OnceLock::new();

/// Gives buffers their memory, in a process that needs a special kind.
///
/// # Safety
///
/// What `take` returns must be initialised, aligned to 4 KiB, and the caller's alone until it is given back.
pub unsafe trait BufferSource: Sync {
    /// Returns `reserved_bytes`, of which the first `used_bytes` and at most one more page will be touched.
    fn take(&self, used_bytes: usize, reserved_bytes: usize) -> Option<NonNull<u8>>;

    /// # Safety
    ///
    /// The memory must have come from `take`, with this size, and must not be used again.
    unsafe fn give_back(&self, start: NonNull<u8>, reserved_bytes: usize);
}

struct Pool {
    limit_bytes: usize,
    /// The total size of all buffers, in use or free.
    bytes: usize,
    /// The free buffers, by the logarithm of their size.
    by_size: [Vec<Memory>; usize::BITS as usize],
}

impl Pool {
    const fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, bytes: 0, by_size: [const { Vec::new() }; usize::BITS as usize] }
    }

    /// Returns free memory of that size. If there is none, the caller must allocate it, and free the evicted memory
    /// that the error carries.
    fn take(&mut self, size: usize) -> Result<Memory, Vec<Memory>> {
        self.by_size[size.ilog2() as usize].pop().ok_or_else(|| {
            self.bytes += size;
            self.evict()
        })
    }

    /// Adds freed memory to the pool, and returns the evicted memory, which the caller must free.
    fn admit(&mut self, memory: Memory) -> Vec<Memory> {
        self.by_size[memory.layout.size().ilog2() as usize].push(memory);
        self.evict()
    }

    /// Evicts from the size that has the most free bytes, so that sizes that are no longer used drain away.
    fn evict(&mut self) -> Vec<Memory> {
        let mut evicted = Vec::new();
        while self.bytes > self.limit_bytes {
            let largest =
                self.by_size.iter_mut().enumerate().max_by_key(|(logarithm, all)| all.len() << logarithm);
            let Some(memory) = largest.and_then(|(_, all)| all.pop()) else { break };
            self.bytes -= memory.layout.size();
            evicted.push(memory);
        }
        evicted
    }
}

/// An initialised allocation whose size is a power of two. A mapped one has room for a skew beyond that.
struct Memory {
    start: NonNull<u8>,
    layout: Layout,
    is_from_source: bool,
}

// SAFETY: `Memory` owns its allocation, as a `Box<[u8]>` does.
unsafe impl Send for Memory {}
// SAFETY: a shared reference gives only shared access to the bytes.
unsafe impl Sync for Memory {}

impl Memory {
    /// Large buffers bypass the allocator, which would keep freed ones in each of its many arenas.
    fn new(size: usize) -> Self {
        let layout =
            Layout::from_size_align(size, ALIGNMENT_BYTES).expect("far smaller than the address space");
        if let Some(start) = SOURCE.get().and_then(|source| source.take(size, reserved_bytes(size))) {
            return Self { start, layout, is_from_source: true };
        }
        // SAFETY: the size is not zero.
        let start = if size < MIN_MAPPED_BYTES { unsafe { alloc_zeroed(layout) } } else { map(size) };
        Self {
            start: NonNull::new(start).unwrap_or_else(|| handle_alloc_error(layout)),
            layout,
            is_from_source: false,
        }
    }

    /// Stores to each page of the first `bytes`.
    fn faulted_in(self, bytes: usize) -> Self {
        for offset in (0..bytes.min(self.layout.size())).step_by(ALIGNMENT_BYTES) {
            // SAFETY: the offset is within the allocation, which this owns.
            unsafe { self.start.add(offset).write_volatile(0) };
        }
        self
    }

    /// Whether freeing this leaves its pages unchanged to whoever still holds them.
    ///
    /// A source frees memory by punching a hole, and uses its addresses again. If a socket holds a huge page that reaches
    /// beyond the hole, the kernel only zeroes that part, and the next buffer there would be in the same page.
    fn has_own_pages(&self) -> bool {
        match self.is_from_source {
            true => {
                self.layout.size() >= HUGE_PAGE_BYTES
                    && PageSize::of_this_machine().bytes() == ALIGNMENT_BYTES
            }
            false => self.layout.size() >= MIN_MAPPED_BYTES,
        }
    }
}

/// The kernel puts a mapping on a huge page only if it is a whole number of them. At most a page of the rest is used.
fn mapped_bytes(size: usize) -> usize {
    size + if size < HUGE_PAGE_BYTES { PageSize::of_this_machine().bytes() } else { HUGE_PAGE_BYTES }
}

fn reserved_bytes(size: usize) -> usize {
    if size < MIN_MAPPED_BYTES { size } else { mapped_bytes(size) }
}

fn map(size: usize) -> *mut u8 {
    let (length, access) = (mapped_bytes(size), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, and the advice does not change its zeros.
    unsafe {
        let Ok(start) = mmap_anonymous(null_mut(), length, access, MapFlags::PRIVATE) else {
            return null_mut();
        };
        let _ = madvise(start, size, Advice::LinuxHugepage);
        let _ = madvise(start.byte_add(size), length - size, Advice::LinuxNoHugepage);
        start.cast()
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: `new` made it in the same way, with this layout.
        unsafe {
            if let Some(source) = SOURCE.get().filter(|_| self.is_from_source) {
                source.give_back(self.start, reserved_bytes(self.layout.size()));
            } else if self.layout.size() < MIN_MAPPED_BYTES {
                dealloc(self.start.as_ptr(), self.layout);
            } else {
                let _ = munmap(self.start.as_ptr().cast(), mapped_bytes(self.layout.size()));
            }
        }
    }
}

/// A buffer fit for direct I/O. It starts with whatever its last user left in it.
pub struct Buffer {
    memory: Option<Memory>,
    skew: usize,
    length: usize,
    /// Whether it counts towards the pool's limit while it is in use.
    is_counted: bool,
}

impl Buffer {
    pub fn new(length: usize) -> Self {
        Self::recycled_or(length, Memory::new)
    }

    /// For a buffer that a system call is about to fill. New memory is faulted in first.
    ///
    /// A fault inside a system call holds the lock of the whole process's memory map, and from Linux 6.4 a program's own
    /// fault does not. In a burst of such calls, any thread that maps memory or starts another would wait behind them all.
    pub fn faulted_in(length: usize) -> Self {
        Self::recycled_or(length, |size| Memory::new(size).faulted_in(length))
    }

    fn recycled_or(length: usize, new: impl FnOnce(usize) -> Memory) -> Self {
        let size = Self::allocated_for(length);
        let recycled = POOL.lock().take(size);
        let memory = Some(recycled.unwrap_or_else(|_evicted| new(size)));
        Self { memory, skew: 0, length, is_counted: true }
    }

    /// The memory that a buffer of this length takes.
    pub fn allocated_for(length: usize) -> usize {
        length.max(ALIGNMENT_BYTES).next_power_of_two()
    }

    /// For a cache that has a limit of its own: the buffer counts towards the pool's limit only once it is free again.
    /// It is [skewed](Self::skewed) if that takes little more memory.
    pub fn for_cache(length: usize) -> Self {
        let mut buffer = Self::new(length);
        let size = Self::allocated_for(length);
        let may_overhang =
            size >= MIN_MAPPED_BYTES.max(MIN_PAGES_TO_OVERHANG * PageSize::of_this_machine().bytes());
        if may_overhang || length + SKEW_BYTES <= size {
            buffer.skew = SKEW_BYTES;
        }
        POOL.lock().bytes -= size;
        buffer.is_counted = false;
        buffer
    }

    /// For bytes that the kernel will copy to a program's buffer; not fit for direct I/O.
    ///
    /// AMD's Zen 3 copies at a fraction of its speed if the destination lies up to 31 bytes further into its page than
    /// the source. `malloc` puts every large buffer 16 bytes into a page, so this one starts further in.
    pub fn skewed(length: usize) -> Self {
        let mut buffer = Self::new(if length < MIN_MAPPED_BYTES { length + SKEW_BYTES } else { length });
        (buffer.skew, buffer.length) = (SKEW_BYTES, length);
        buffer
    }

    /// Puts new memory for a buffer of this length into the pool, with its pages faulted in.
    pub fn prefault_into_pool(length: usize) {
        let size = Self::allocated_for(length);
        let memory = Some(Memory::new(size).faulted_in(size));
        drop(Self { memory, skew: 0, length: size, is_counted: false });
    }

    /// Freed buffers are kept only while all of this process's, in use or not, add up to no more than this.
    pub fn limit_pool(bytes: usize) {
        POOL.lock().limit_bytes = bytes;
    }

    /// From now on new memory comes from `source`, for as long as that has any. Only the first call counts.
    pub fn allocate_from(source: &'static dyn BufferSource) {
        let _ = SOURCE.set(source);
    }

    pub fn copy_of(bytes: &[u8]) -> Self {
        let mut buffer = Self::new(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Frees a buffer of 256 KiB or more whose pages a socket may still hold. The kernel keeps those pages unchanged
    /// for as long as it needs them.
    pub fn unmap(mut self) {
        let memory = self.memory.take().expect("present until dropped");
        assert!(memory.layout.size() >= MIN_MAPPED_BYTES, "the allocator would reuse a small buffer's pages");
        POOL.lock().bytes -= memory.layout.size();
    }

    /// Shares the bytes without copying them. The memory returns to the pool with the last reference.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }

    fn start(&self) -> *mut u8 {
        self.memory.as_ref().expect("present until dropped").start.as_ptr().wrapping_add(self.skew)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the allocation is initialised, and reaches at least `length` past the skew.
        unsafe { std::slice::from_raw_parts(self.start(), self.length) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.start(), self.length) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Lendable for Buffer {
    fn has_own_pages(&self) -> bool {
        self.is_counted && self.memory.as_ref().is_some_and(Memory::has_own_pages)
    }

    fn forfeit(self) {
        self.unmap();
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(memory) = self.memory.take() else { return };
        let mut pool = POOL.lock();
        if !self.is_counted {
            pool.bytes += memory.layout.size();
        }
        let _evicted = pool.admit(memory);
        // What was evicted is freed only once the lock has been released.
        drop(pool);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_skewed_buffer_of_any_size_has_room_to_its_end() {
        for length in [0, ALIGNMENT_BYTES, MIN_MAPPED_BYTES - 1, MIN_MAPPED_BYTES, 2 * HUGE_PAGE_BYTES] {
            let mut buffer = Buffer::skewed(length);
            let size = buffer.memory.as_ref().unwrap().layout.size();
            assert!(SKEW_BYTES + length <= reserved_bytes(size));
            buffer.fill(7);
            assert_eq!((buffer.as_ptr().addr() % ALIGNMENT_BYTES, buffer.len()), (SKEW_BYTES, length));
        }
    }

    #[test]
    fn a_new_buffer_for_a_system_call_has_all_its_pages() {
        // No other test uses this size, so the pool has none.
        let (buffer, page) = (Buffer::faulted_in(32 << 20), PageSize::of_this_machine().bytes());
        let page_map = std::fs::File::open("/proc/self/pagemap").unwrap();
        for address in buffer.iter().step_by(page).map(|byte| std::ptr::from_ref(byte).addr()) {
            let mut entry = [0; 8];
            page_map.read_exact_at(&mut entry, (address / page * size_of::<u64>()) as u64).unwrap();
            assert!(u64::from_ne_bytes(entry) >> 62 != 0, "a page is neither present nor swapped out");
        }
    }

    #[test]
    fn free_buffers_are_evicted_for_those_in_use() {
        let mut pool = Pool::new(4 * ALIGNMENT_BYTES);
        assert!((0..5).all(|_| pool.take(ALIGNMENT_BYTES).is_err_and(|evicted| evicted.is_empty())));
        let freed = [(); 5].map(|()| pool.admit(Memory::new(ALIGNMENT_BYTES)).len());
        assert_eq!(freed, [1, 0, 0, 0, 0]);
        assert!(pool.take(ALIGNMENT_BYTES).is_ok());
        assert!(pool.take(2 * ALIGNMENT_BYTES).is_err_and(|evicted| evicted.len() == 2));
    }
}

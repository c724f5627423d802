//! Memory that the kernel can still copy a reply from when the serving process has just been killed.
//!
//! The kernel takes a request off its list before it copies the reply, and fails the request if the copy fails. A
//! successor cannot then serve it again. The OOM killer unmaps its victim's private memory without waiting for the
//! victim's system calls to end, but leaves shared mappings alone. So every [`Buffer`] of a serving process lies in one
//! shared mapping, and the parts of a reply that lie elsewhere are first copied to a buffer.
//!
//! Nor does the kernel bring a page back for a process that has been killed. So where the mount is allowed to, the mapping
//! is of a file that is never swapped out.
//!
//! A buffer of a page or more has its pages to itself. Smaller ones share a page, which is freed with the last of them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::ptr::{NonNull, null_mut, with_exposed_provenance_mut};
use std::sync::OnceLock;

use catena_types::{Buffer, BufferSource, PageSize};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, ftruncate, openat};
use rustix::mm::{Advice, MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::process::{Resource, getrlimit};

/// Only addresses. They are reused for buffers of the same size, so there must be enough for the peak of every size.
const RESERVED_BYTES: usize = 8 << 40;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MADV_COLLAPSE: i32 = 25;

static MAPPING: OnceLock<Mapping> = OnceLock::new();

struct Mapping {
    addresses: Range<usize>,
    page: PageSize,
    unused: Mutex<Unused>,
}

struct Unused {
    /// No address from here on has been given out.
    from: usize,
    by_size: HashMap<usize, Vec<usize>>,
    /// For each page that has buffers smaller than itself in use, how many.
    sharers: HashMap<usize, usize>,
}

/// Must precede the first buffer. If it fails, replies are sent from where they are.
pub fn reserve() -> std::io::Result<()> {
    let (flags, access) = (MapFlags::NORESERVE, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the first mapping is new, and the second replaces only a part of it.
    let start = unsafe {
        // A huge page of shared memory needs both its address and its offset to be aligned.
        let length = RESERVED_BYTES + HUGE_PAGE_BYTES;
        let room = mmap_anonymous(null_mut(), length, ProtFlags::empty(), flags | MapFlags::PRIVATE)?;
        let aligned = room.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let flags = flags | MapFlags::SHARED | MapFlags::FIXED;
        unswappable_file()
            .and_then(|file| mmap(aligned, RESERVED_BYTES, access, flags, file, 0))
            .or_else(|_| mmap_anonymous(aligned, RESERVED_BYTES, access, flags))
            .inspect_err(|_| _ = munmap(room, length))?
            .expose_provenance()
    };
    let mapping = || Mapping::new(start..start + RESERVED_BYTES, PageSize::of_this_machine());
    Buffer::allocate_from(MAPPING.get_or_init(mapping));
    Ok(())
}

/// A file in a tmpfs of its own, which is attached nowhere. It takes root and Linux 6.4. Locking the mapping instead would
/// make the kernel refuse to free parts of it.
fn unswappable_file() -> rustix::io::Result<OwnedFd> {
    // Exceeding this limit would end the process.
    if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < RESERVED_BYTES as u64) {
        return Err(rustix::io::Errno::FBIG);
    }
    let tmpfs = mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    mount::fsconfig_set_flag(&tmpfs, "noswap")?;
    // No limit, where the default is half of the host's memory.
    mount::fsconfig_set_string(&tmpfs, "size", "0")?;
    mount::fsconfig_create(&tmpfs)?;
    let root = mount::fsmount(&tmpfs, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    let file = openat(root, ".", OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    ftruncate(&file, RESERVED_BYTES as u64).map(|()| file)
}

/// A copy to send in place of `part`, unless `part` is safe where it is.
pub(super) fn copy_if_private(part: &[u8]) -> Option<Buffer> {
    let is_private = !part.is_empty() && !MAPPING.get()?.addresses.contains(&part.as_ptr().addr());
    is_private.then(|| Buffer::copy_of(part))
}

impl Mapping {
    fn new(addresses: Range<usize>, page: PageSize) -> Self {
        let unused = Unused { from: addresses.start, by_size: HashMap::new(), sharers: HashMap::new() };
        Self { addresses, page, unused: Mutex::new(unused) }
    }

    /// The room that a buffer takes: whole pages, or a power of two that divides a page.
    fn room_for(&self, bytes: usize) -> usize {
        bytes.next_multiple_of(self.page.bytes()).min(bytes.next_power_of_two())
    }

    fn place(&self, bytes: usize) -> Option<usize> {
        let (room, mut unused) = (self.room_for(bytes), self.unused.lock());
        let start = unused.by_size.get_mut(&room).and_then(Vec::pop).or_else(|| {
            let alignment =
                if room < HUGE_PAGE_BYTES { room.min(self.page.bytes()) } else { HUGE_PAGE_BYTES };
            let start = unused.from.next_multiple_of(alignment);
            unused.from = Some(start + room).filter(|&end| end <= self.addresses.end)?;
            Some(start)
        })?;
        if room < self.page.bytes() {
            *unused.sharers.entry(self.page.start_of(start)).or_default() += 1;
        }
        Some(start)
    }

    /// # Safety
    ///
    /// No buffer may be using these pages of the mapping.
    unsafe fn free_pages(&self, start: usize, length: usize) {
        let start = NonNull::new(with_exposed_provenance_mut(start)).expect("it is in the mapping");
        // SAFETY: as the caller promises.
        let _ = unsafe { self.page.discard(start, length, Advice::LinuxRemove) };
    }
}

// SAFETY: the mapping is never unmapped, `place` gives each address to one caller at a time, and a page is freed only
// when no buffer lies in it.
unsafe impl BufferSource for Mapping {
    fn take(&self, used_bytes: usize, reserved_bytes: usize) -> Option<NonNull<u8>> {
        let start = NonNull::new(with_exposed_provenance_mut::<u8>(self.place(reserved_bytes)?))?;
        // Shared memory usually gets huge pages only by collapsing, which needs one page of each to exist.
        if used_bytes >= HUGE_PAGE_BYTES {
            // SAFETY: nobody else has this memory, and the advice does not change its contents.
            unsafe {
                (0..used_bytes)
                    .step_by(HUGE_PAGE_BYTES)
                    .for_each(|offset| start.add(offset).write_volatile(0));
                libc::madvise(start.as_ptr().cast(), used_bytes, MADV_COLLAPSE);
            }
        }
        Some(start)
    }

    unsafe fn give_back(&self, start: NonNull<u8>, reserved_bytes: usize) {
        let (start, room) = (start.addr().get(), self.room_for(reserved_bytes));
        if room >= self.page.bytes() {
            // SAFETY: the caller has given the buffer up, and it has its pages to itself.
            unsafe { self.free_pages(start, room) };
        }
        let mut unused = self.unused.lock();
        if let Entry::Occupied(mut sharers) = unused.sharers.entry(self.page.start_of(start)) {
            *sharers.get_mut() -= 1;
            if *sharers.get() == 0 {
                // SAFETY: this was the page's last buffer, and the lock keeps new ones out.
                unsafe { self.free_pages(sharers.remove_entry().0, self.page.bytes()) };
            }
        }
        unused.by_size.entry(room).or_default().push(start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Shared memory that is never unmapped.
    fn mapping(page: PageSize) -> Mapping {
        let (length, access) = (256 << 20, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new.
        let start = unsafe { mmap_anonymous(null_mut(), length, access, MapFlags::SHARED) }.unwrap();
        Mapping::new(start.expose_provenance()..start.addr() + length, page)
    }

    fn is_filled((start, length): (NonNull<u8>, usize), byte: u8) -> bool {
        // SAFETY: the memory stays mapped, and only this thread uses it.
        unsafe { std::slice::from_raw_parts(start.as_ptr(), length) == vec![byte; length] }
    }

    #[test]
    fn lent_pages_stay_as_they_were_when_their_addresses_are_used_again() {
        use std::io::Read;

        use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

        const BYTES: usize = 2 * HUGE_PAGE_BYTES;
        let (mapping, mut lent) = (mapping(PageSize::of_this_machine()), [0; 4096]);
        let (mut read_end, write_end) = std::io::pipe().unwrap();
        let first = mapping.take(BYTES, BYTES).unwrap();
        // SAFETY: the memory is used only while it is taken, and `vmsplice` only reads it.
        unsafe {
            first.write_bytes(b'a', BYTES);
            let page = IoSliceRaw::from_slice(std::slice::from_raw_parts(first.as_ptr(), lent.len()));
            assert_eq!(vmsplice(&write_end, &[page], SpliceFlags::empty()), Ok(lent.len()));
            mapping.give_back(first, BYTES);
            assert_eq!(mapping.take(BYTES, BYTES), Some(first));
            first.write_bytes(b'b', BYTES);
        }
        read_end.read_exact(&mut lent).unwrap();
        assert!(lent == [b'a'; 4096]);
    }

    #[test]
    fn freeing_buffers_frees_their_pages_and_leaves_their_neighbours_alone() {
        for page in [PageSize::of_this_machine(), PageSize::LARGEST] {
            let mapping = mapping(page);
            let take = |kib: usize| {
                let start = mapping.take(kib << 10, kib << 10).unwrap();
                // SAFETY: the memory has just been taken.
                unsafe { start.write_bytes(7, kib << 10) };
                (start, kib << 10)
            };
            let buffers = Vec::from_iter([260, 4, 260, 32, 8, 64, 4, 516].repeat(20).into_iter().map(take));
            let mut in_use = buffers.clone();
            while !in_use.is_empty() {
                let (start, length) = in_use.remove(in_use.len() / 3);
                // SAFETY: it was taken with this size.
                unsafe { mapping.give_back(start, length) };
                assert!(in_use.iter().all(|&buffer| is_filled(buffer, 7)), "a buffer in use was zeroed");
            }
            assert!(buffers.iter().all(|&buffer| is_filled(buffer, 0)), "a page was not freed");
        }
    }
}

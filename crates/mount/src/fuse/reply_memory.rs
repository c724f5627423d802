//! Memory that the kernel can still copy a reply from when the serving process has just been killed.
//!
//! The kernel takes a request off its list before it copies the reply, and fails the request if the copy fails. A
//! successor cannot then serve it again. The OOM killer unmaps its victim's private memory without waiting for the
//! victim's system calls to end, but leaves shared mappings alone. So every [`Buffer`] of a serving process lies in one
//! shared mapping, and the parts of a reply that lie elsewhere are first copied to a buffer.
//!
//! Nor does the kernel bring a page back for a process that has been killed. So where the mount is allowed to, the mapping
//! is of a file that is never swapped out.

use std::collections::HashMap;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::ptr::{NonNull, null_mut, with_exposed_provenance_mut};
use std::sync::OnceLock;

use catena_types::{Buffer, BufferSource};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, ftruncate, openat};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::process::{Resource, getrlimit};

/// Only addresses. They are reused for buffers of the same size, so there must be enough for the peak of every size.
const RESERVED_BYTES: usize = 8 << 40;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MADV_COLLAPSE: i32 = 25;

static MAPPING: OnceLock<Mapping> = OnceLock::new();

struct Mapping {
    addresses: Range<usize>,
    unused: Mutex<Unused>,
}

struct Unused {
    /// No address from here on has been given out.
    from: usize,
    by_size: HashMap<usize, Vec<usize>>,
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
    let unused = Mutex::new(Unused { from: start, by_size: HashMap::new() });
    Buffer::allocate_from(
        MAPPING.get_or_init(|| Mapping { addresses: start..start + RESERVED_BYTES, unused }),
    );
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
    fn place(&self, bytes: usize) -> Option<usize> {
        let mut unused = self.unused.lock();
        unused.by_size.get_mut(&bytes).and_then(Vec::pop).or_else(|| {
            let start =
                unused.from.next_multiple_of(if bytes < HUGE_PAGE_BYTES { 1 } else { HUGE_PAGE_BYTES });
            unused.from = Some(start + bytes).filter(|&end| end <= self.addresses.end)?;
            Some(start)
        })
    }
}

// SAFETY: the mapping is never unmapped, sizes are whole pages, and `place` gives each address to one caller at a time.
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
        // SAFETY: the caller has given the memory up.
        let _ = unsafe { madvise(start.as_ptr().cast(), reserved_bytes, Advice::LinuxRemove) };
        self.unused.lock().by_size.entry(reserved_bytes).or_default().push(start.addr().get());
    }
}

//! Replaces `mmap`, and the calls that change a mapping.

use std::ffi::{c_int, c_long, c_uint, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{off_t, size_t};
use rustix::mm::{MapFlags, ProtFlags};

use super::{forget, restore, served, table};
use crate::files::File;
use crate::next::replace;

/// A shorter mapping would not repay its huge page.
const MIN_SERVED_BYTES: usize = 1 << 20;

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = start;
static HAS_STARTED: AtomicBool = AtomicBool::new(false);

extern "C" fn start() {
    table::handle_forks();
    HAS_STARTED.store(true, Relaxed);
}

/// An allocator maps its first memory before the library has started. Looking for the C library's function would allocate, so
/// those calls go straight to the kernel.
fn if_early(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> Option<c_long> {
    // SAFETY: this is the call that the program has asked for.
    (!HAS_STARTED.load(Relaxed)).then(|| unsafe { libc::syscall(number, a, b, c, d, e, f) })
}

replace! {
    never cancelled:
    fn [mmap, mmap64](at: *mut c_void, length: size_t, access: c_int, flags: c_int, file: c_int, offset: off_t) -> *mut c_void {
        let words = [at.addr(), length, access as usize, flags as usize, file as usize, offset as usize];
        let early = if_early(libc::SYS_mmap, words).map(|address| served::pointer(address as u64));
        early.or_else(|| map(at, length, access, flags, file, offset))
    }
    fn [munmap](at: *mut c_void, length: size_t) -> c_int {
        forget(&pages(at, length));
        if_early(libc::SYS_munmap, [at.addr(), length, 0, 0, 0, 0]).map(|it| it as c_int)
    }
    // The last argument is a variadic one, which Linux passes as it does the others.
    fn [mremap](at: *mut c_void, length: size_t, new_length: size_t, flags: c_int, to: *mut c_void) -> *mut c_void {
        if flags & libc::MREMAP_FIXED != 0 {
            restore(&pages(to, new_length));
        }
        leave_to_fuse(at, length.max(new_length))
    }
    fn [mprotect](at: *mut c_void, length: size_t, _access: c_int) -> c_int {
        leave_to_fuse(at, length)
    }
    fn [pkey_mprotect](at: *mut c_void, length: size_t, _access: c_int, _key: c_int) -> c_int {
        leave_to_fuse(at, length)
    }
    fn [mlock](at: *mut c_void, length: size_t) -> c_int {
        leave_to_fuse(at, length)
    }
    fn [mlock2](at: *mut c_void, length: size_t, _flags: c_uint) -> c_int {
        leave_to_fuse(at, length)
    }
    fn [madvise](at: *mut c_void, length: size_t, advice: c_int) -> c_int {
        advise(at, length, advice);
        if_early(libc::SYS_madvise, [at.addr(), length, advice as usize, 0, 0, 0]).map(|it| it as c_int)
    }
    fn [posix_madvise](at: *mut c_void, length: size_t, advice: c_int) -> c_int {
        advise(at, length, advice);
        None
    }
}

fn advise(at: *mut c_void, length: usize, advice: c_int) {
    if ![libc::MADV_NORMAL, libc::MADV_SEQUENTIAL, libc::MADV_DONTNEED, libc::MADV_POPULATE_READ]
        .contains(&advice)
    {
        restore(&pages(at, length));
    }
}

fn pages(at: *mut c_void, length: usize) -> Range<u64> {
    let end = at.addr().saturating_add(length).checked_next_multiple_of(rustix::param::page_size());
    at.addr() as u64..end.unwrap_or(usize::MAX) as u64
}

fn leave_to_fuse<T>(at: *mut c_void, length: usize) -> Option<T> {
    restore(&pages(at, length));
    None
}

fn map(
    at: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: off_t,
) -> Option<*mut c_void> {
    if flags & libc::MAP_FIXED != 0 {
        return leave_to_fuse(at, length);
    }
    let is_plain =
        at.is_null() && matches!(flags & !libc::MAP_NORESERVE, libc::MAP_SHARED | libc::MAP_PRIVATE);
    if !is_plain || access != libc::PROT_READ || length < MIN_SERVED_BYTES {
        return None;
    }
    let (file, offset) = (File::on_catena(file, length as u64)?, u64::try_from(offset).ok()?);
    let flags = MapFlags::from_bits_retain(flags.cast_unsigned());
    // SAFETY: the kernel chooses the address.
    let original =
        unsafe { rustix::mm::mmap(at, length, ProtFlags::READ, flags, file.descriptor, offset) }.ok()?;
    Some(super::serve(file, pages(original, length), offset).map_or(original, served::pointer))
}

//! Replaces `mmap`, so that a new mapping of a file leaves the kernel's pages of it in place.
//!
//! The program gets an ordinary mapping, of a [twin](AnnounceTwin) of its descriptor. Allocators call these functions before the
//! library has been initialised, and a search for a symbol may allocate. So until then the calls go straight to the kernel.

use core::ffi::{CStr, c_int, c_void};
use core::mem::transmute;
use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use catena_bypass::{AnnounceTwin, TWIN_FLAGS};
use rustix::fd::{AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{CWD, Mode, OFlags, SeekFrom, openat, seek};
use rustix::io::Errno;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};
use rustix::path::DecInt;

use crate::c_library::__errno_location;
use crate::files::File;
use crate::next::Next;

const MAP_FAILED: *mut c_void = usize::MAX as *mut c_void;
const MAP_ANONYMOUS: c_int = 0x20;
/// A twin costs three requests, and a shorter mapping is filled in one.
const MIN_TWIN_BYTES: usize = 128 << 10;
const DESCRIPTORS: &[u8] = b"/proc/thread-self/fd/";

static MMAP: Next = Next::new("mmap\0");
static MUNMAP: Next = Next::new("munmap\0");
/// Where the latest mappings of twins start. It is only a hint.
static STARTS: [AtomicUsize; 509] = [const { AtomicUsize::new(0) }; _];

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = find;

extern "C" fn find() {
    MMAP.find();
    MUNMAP.find();
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    start: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: i64,
) -> *mut c_void {
    // SAFETY: the two are one function on 64-bit machines.
    unsafe { map(start, length, access, flags, descriptor, offset) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    start: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: i64,
) -> *mut c_void {
    // SAFETY: these are the program's arguments.
    unsafe { map(start, length, access, flags, descriptor, offset) }
}

/// # Safety
///
/// As for `mmap`.
unsafe fn map(
    start: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: i64,
) -> *mut c_void {
    type Map = unsafe extern "C" fn(*mut c_void, usize, c_int, c_int, c_int, i64) -> *mut c_void;
    // SAFETY: the C library's function has this signature, and either gets the program's arguments, or a twin of its file.
    let map = |descriptor: c_int| unsafe {
        if MMAP.known().is_null() {
            let (access, kind) =
                (ProtFlags::from_bits_retain(access as _), MapFlags::from_bits_retain(flags as _));
            let mapped = match descriptor {
                _ if flags & MAP_ANONYMOUS != 0 => mm::mmap_anonymous(start, length, access, kind),
                0.. => {
                    mm::mmap(start, length, access, kind, BorrowedFd::borrow_raw(descriptor), offset as u64)
                }
                _ => Err(Errno::BADF),
            };
            mapped.inspect_err(set_errno).unwrap_or(MAP_FAILED)
        } else {
            transmute::<*mut c_void, Map>(MMAP.known())(start, length, access, flags, descriptor, offset)
        }
    };
    if flags & MAP_ANONYMOUS == 0
        && length >= MIN_TWIN_BYTES
        && let Some(twin) = File::on_catena(descriptor, length as u64).and_then(open_twin)
        && let mapped = map(twin.as_raw_fd())
        && mapped != MAP_FAILED
    {
        hint_for(mapped).store(mapped.addr(), Relaxed);
        return mapped;
    }
    map(descriptor)
}

fn open_twin(file: File) -> Option<OwnedFd> {
    if !file.is_only_for_reading() {
        return None;
    }
    file.ask(AnnounceTwin::default()).ok()?;
    let (number, mut path) = (DecInt::from_fd(file.descriptor), [0; DESCRIPTORS.len() + 12]);
    path.iter_mut().zip(DESCRIPTORS.iter().chain(number.as_bytes())).for_each(|(to, from)| *to = *from);
    let flags = OFlags::from_bits_retain(TWIN_FLAGS) | OFlags::CLOEXEC;
    let twin = openat(CWD, CStr::from_bytes_until_nul(&path).ok()?, flags, Mode::empty()).ok()?;
    (seek(&twin, SeekFrom::Start(0)) == Err(Errno::SPIPE)).then_some(twin)
}

/// `munmap` keeps the process's other threads from mapping, and so from faulting, while it clears the page tables.
/// `MADV_DONTNEED` clears them beside those threads.
#[unsafe(no_mangle)]
unsafe extern "C" fn munmap(start: *mut c_void, length: usize) -> c_int {
    type Unmap = unsafe extern "C" fn(*mut c_void, usize) -> c_int;
    // SAFETY: the program is giving up these bytes, and the C library's function has this signature.
    unsafe {
        if !start.is_null() && hint_for(start).compare_exchange(start.addr(), 0, Relaxed, Relaxed).is_ok() {
            let _ = mm::madvise(start, length, Advice::LinuxDontNeed);
        }
        if MUNMAP.known().is_null() {
            mm::munmap(start, length).inspect_err(set_errno).map_or(-1, |()| 0)
        } else {
            transmute::<*mut c_void, Unmap>(MUNMAP.known())(start, length)
        }
    }
}

fn set_errno(errno: &Errno) {
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *__errno_location() = errno.raw_os_error() };
}

fn hint_for(start: *mut c_void) -> &'static AtomicUsize {
    &STARTS[start.addr() % STARTS.len()]
}

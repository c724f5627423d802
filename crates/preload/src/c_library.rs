//! What the library takes from the C library. The layouts and numbers are those of x86-64 and ARM64.

use core::ffi::{c_char, c_int, c_void};

pub const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;
const CLOCK_BOOTTIME: c_int = 7;

/// An `iovec`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Segment {
    pub start: *mut u8,
    pub length: usize,
}

unsafe extern "C" {
    pub safe fn pthread_self() -> usize;
    pub safe fn __errno_location() -> *mut c_int;
    pub fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
    fn clock_gettime(clock: c_int, time: *mut [u64; 2]) -> c_int;
}

/// Nanoseconds since the boot, which go on while the machine is suspended, as leases do.
pub fn now() -> u64 {
    let mut time = [0; 2];
    // SAFETY: the call writes only a `timespec`, which is two words.
    unsafe { clock_gettime(CLOCK_BOOTTIME, &mut time) };
    time[0] * 1_000_000_000 + time[1]
}

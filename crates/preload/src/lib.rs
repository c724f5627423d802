//! The library that `catena run` preloads. It serves reads of Catena's files from memory that it shares with the mount.
//!
//! It runs inside any program, so it follows these rules:
//!
//! - A call that it cannot serve, for whatever reason, goes to the C library, and so through FUSE. Errors come from there.
//! - It keeps no descriptor and trusts no earlier one. Each call asks the kernel which file its descriptor is for.
//! - It starts no thread and blocks no signal.
//! - A read takes no lock and no memory from the heap, so it is safe in a signal handler and after `fork`.
//! - It makes its own system calls directly. They set no `errno`, and a thread cannot be cancelled in them.
//! - It needs nothing that musl or glibc 2.17 lacks, since a program whose preloaded library lacks a symbol cannot start.

#![no_std]

mod c_library;
mod channel;
mod files;
mod mappings;
mod next;
mod reads;
mod slots;
mod window;

/// AddressSanitizer would otherwise refuse to start behind a preloaded library.
#[unsafe(no_mangle)]
extern "C" fn __asan_default_options() -> *const core::ffi::c_char {
    c"verify_asan_link_order=0".as_ptr()
}

#[cfg(all(feature = "standalone", not(test)))]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    unsafe extern "C" {
        safe fn abort() -> !;
    }
    abort()
}

// Parts of `core` name this routine, which `std` would define. It stays hidden, or it would replace other libraries' own.
#[cfg(feature = "standalone")]
core::arch::global_asm!(
    ".globl rust_eh_personality",
    ".hidden rust_eh_personality",
    ".set rust_eh_personality, {}",
    sym continue_unwinding,
);

/// No frame of this library has anything to clean up.
#[cfg(feature = "standalone")]
extern "C" fn continue_unwinding() -> core::ffi::c_int {
    const URC_CONTINUE_UNWIND: core::ffi::c_int = 8;
    URC_CONTINUE_UNWIND
}

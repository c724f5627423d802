//! The library that `catena run` preloads. It serves reads of Catena's files from memory that it shares with the mount.
//!
//! It runs inside any program, so it follows these rules:
//!
//! - A call that it cannot serve, for whatever reason, goes to the C library, and so through FUSE. Errors come from there.
//! - It keeps no descriptor and trusts no earlier one. Each call asks the kernel which file its descriptor is for.
//! - A read takes no lock and no memory from the heap, so it is safe in a signal handler and after `fork`.
//! - It makes its own system calls directly. They set no `errno`, and a thread cannot be cancelled in them.

mod channel;
mod files;
mod mappings;
mod next;
mod reads;
mod slots;
mod window;

/// Nanoseconds since the boot, which go on while the machine is suspended, as leases do.
fn now() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

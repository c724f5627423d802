//! Keeps a program's signals away from the threads of a client that runs inside it.
//!
//! The kernel gives a process's signal to any thread that does not block it. A program that blocks SIGTERM while it saves a file
//! knows nothing of the client's threads, so they must never be candidates.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{mem, ptr};

/// A thread causes these itself, and blocking them would hide its crash from the program's handlers.
const FAULTS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGSYS];

static IS_GUEST: AtomicBool = AtomicBool::new(false);

/// Call before the first client starts, in a process that is not one of Catena's own programs.
pub fn leave_signals_to_the_program() {
    IS_GUEST.store(true, Relaxed);
}

/// Start every thread of a client inside this. A thread inherits its starter's mask, so no signal can come before its own is set.
pub fn without_signals<T>(start_threads: impl FnOnce() -> T) -> T {
    if !IS_GUEST.load(Relaxed) {
        return start_threads();
    }
    // SAFETY: zeros are a valid set, and the calls touch only these two sets and this thread's mask.
    let former = unsafe {
        let (mut blocked, mut former) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut blocked);
        FAULTS.into_iter().for_each(|fault| _ = libc::sigdelset(&mut blocked, fault));
        libc::pthread_sigmask(libc::SIG_BLOCK, &blocked, &mut former);
        former
    };
    let started = start_threads();
    // SAFETY: as above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &former, ptr::null_mut()) };
    started
}

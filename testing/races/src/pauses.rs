//! Pauses this process's threads at random instructions, which widens the race windows inside a library host.

use std::io;
use std::time::Duration;

const MAX_NAP: Duration = Duration::from_millis(10);

/// The profiling timer signals whichever thread is running when it expires.
pub fn begin() -> io::Result<()> {
    let interval = libc::timeval { tv_sec: 0, tv_usec: 1000 };
    let timer = libc::itimerval { it_interval: interval, it_value: interval };
    // SAFETY: the handler only reads the clock and sleeps, which a signal handler may, and the timer outlives the call.
    let has_begun = unsafe {
        libc::signal(libc::SIGPROF, nap as *const () as libc::sighandler_t) != libc::SIG_ERR
            && libc::setitimer(libc::ITIMER_PROF, &raw const timer, std::ptr::null_mut()) == 0
    };
    if has_begun { Ok(()) } else { Err(io::Error::last_os_error()) }
}

extern "C" fn nap(_signal: libc::c_int) {
    let noise = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).tv_nsec % 997;
    std::thread::sleep(MAX_NAP.mul_f64((noise as f64 / 997.0).powi(3)));
}

//! Lets the supervisor's deadlines hold on a host that is short of cores.
//!
//! Other hosts may write about a second after such a deadline, and an ordinary thread can wait longer than that for a core.

use std::sync::Once;

/// Above the lowest real-time priority, and below the kernel's threads for interrupts.
const REAL_TIME_PRIORITY: i32 = 10;

/// Has this thread, and those that it starts, run ahead of all ordinary threads. They must do little work, and sleep when they poll.
pub fn run_first() {
    static WARNING: Once = Once::new();
    catena_wire::raise_priority();
    if let Err(error) = set_policy(libc::SCHED_RR, REAL_TIME_PRIORITY) {
        WARNING.call_once(|| {
            tracing::warn!(
                "the supervisor may not use a real-time priority ({error}), so it can be late if the serving process \
                 fails on an overloaded host; give it CAP_SYS_NICE, and real-time runtime in its control group"
            )
        });
    }
}

/// For work that can take many cores for seconds. The thread keeps the larger share that [`run_first`] has given it.
pub fn share_cores() {
    // Nothing forbids giving up a priority.
    let _ = set_policy(libc::SCHED_OTHER, 0);
}

fn set_policy(policy: i32, priority: i32) -> std::io::Result<()> {
    // SAFETY: the kernel's `sched_param` is one integer, which outlives the call.
    match unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &raw const priority) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

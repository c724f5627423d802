//! Serves a caller on its own core, so that neither the request nor the reply has to wake an idle one.
//!
//! The kernel wakes a caller on an idle core if there is one, and that takes longer than serving a small request. But it
//! counts a core as idle if only `SCHED_IDLE` threads run there. So the serving thread moves to the caller's core, and
//! has that policy just while it writes the reply. The caller takes the core at once, and gives it back when it sleeps
//! on its next request. A request then costs two context switches.
//!
//! The serving thread holds no lock while it has that policy, so it delays nobody if it gets no processor. Without the
//! right to leave `SCHED_IDLE` again (`CAP_SYS_NICE`), it replies as usual.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::caller;

/// Finding a caller's core costs as much as a request or two.
const LOOK_INTERVAL: Duration = Duration::from_micros(200);

/// Tried on a thread that can be spared. A mount that was started under another policy keeps it.
static MAY_SWITCH_POLICY: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: the call takes no pointer.
    let is_usual = || unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
    let trial = move || is_usual() && set_policy(libc::SCHED_IDLE) && set_policy(libc::SCHED_OTHER);
    std::thread::Builder::new().spawn(trial).is_ok_and(|trial| trial.join().unwrap_or(false))
});

/// What one serving thread knows of where its caller runs.
#[derive(Default)]
pub struct SameCore {
    callers_core: Option<usize>,
    looked_at: Option<Instant>,
}

impl SameCore {
    /// Moves this thread to the core of the request's caller. Only a `LOOKUP` makes it read `/proc`, because that
    /// request's caller is asleep and holds no lock that the read needs.
    pub fn follow(&mut self, header: InHeader) {
        let is_due = self.looked_at.is_none_or(|looked_at| looked_at.elapsed() >= LOOK_INTERVAL);
        if header.opcode == opcode::LOOKUP && is_due && *MAY_SWITCH_POLICY {
            self.callers_core = caller::core(header.pid);
            self.callers_core.into_iter().for_each(move_to);
            self.looked_at = Some(Instant::now());
        }
    }

    pub fn reply(&self, write_reply: &dyn Fn()) {
        let gives_way = self.callers_core == Some(sched_getcpu()) && set_policy(libc::SCHED_IDLE);
        write_reply();
        if gives_way {
            set_policy(libc::SCHED_OTHER);
        }
    }
}

/// Does nothing if this thread may not run there. The kernel stays free to move it on.
fn move_to(core: usize) {
    if core != sched_getcpu()
        && core < CpuSet::MAX_CPU
        && let Ok(allowed) = sched_getaffinity(None)
        && allowed.is_set(core)
    {
        let mut only = CpuSet::new();
        only.set(core);
        let _ = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, &allowed));
    }
}

/// For the calling thread, which keeps its niceness.
fn set_policy(policy: libc::c_int) -> bool {
    let priority: libc::c_int = 0;
    // SAFETY: the kernel's `sched_param` is that one integer, and it outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &raw const priority) == 0 }
}

//! Lets the threads that keep leases alive run ahead of those that move bytes.
//!
//! On a saturated machine a heartbeat would otherwise queue among hundreds of busy threads, and a
//! healthy server would lose its lease. It takes privileges; without them all threads stay equal.
//!
//! A thread inherits the priority of the one that starts it, so whatever an urgent thread may start calls
//! [`reset_priority`] first.
//!
//! Conversely, a thread that moves a large write yields to any thread that has just woken: see [`Bulk`].

use std::marker::PhantomData;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{getpid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

const NICENESS_BOOST: i32 = 15;
const SESSION_NICENESS: &[u8] = b"-15";
const MIN_BULK_BYTES: usize = 1 << 20;
/// Longer than the usual time slice, which is at most 3 ms.
const BULK_SLICE_NS: u64 = 10_000_000;

/// The niceness that the process was started with.
static DEFAULT_NICENESS: LazyLock<i32> = LazyLock::new(|| getpriority_process(Some(getpid())).unwrap_or(0));
static CONNECTIONS_ARE_URGENT: AtomicBool = AtomicBool::new(false);

/// Raises the calling thread's priority, if the process is allowed to. The thread must do little work.
pub fn raise_priority() {
    let _ = setpriority_process(None, *DEFAULT_NICENESS - NICENESS_BOOST);
}

/// Returns the calling thread to the priority that the process started with.
pub fn reset_priority() {
    let _ = setpriority_process(None, *DEFAULT_NICENESS);
}

/// Raises the priority of the threads of [`crate::runtime`]. For a process whose leases depend on them, and which does
/// nothing heavy there. Call it before the runtime is first used.
pub fn prioritise_connections() {
    CONNECTIONS_ARE_URGENT.store(true, Relaxed);
}

/// Gives this process a larger share of busy processors, if it leads its session and is allowed to.
///
/// By default Linux shares them equally between sessions, and a thread's priority counts only within its own. A leader
/// that works for a whole cluster would then get no more than each storage server beside it.
pub fn prioritise_session() {
    // In a container the session's leader may be outside the PID namespace. Its ID is then 0, which rustix cannot hold.
    // SAFETY: the call takes no pointer.
    if unsafe { libc::getsid(0) } == getpid().as_raw_pid() {
        let _ = std::fs::write("/proc/self/autogroup", SESSION_NICENESS);
    }
}

/// Threads that serve clients run behind those that serve heartbeats, and ahead of the rest.
pub(crate) fn start_clients_thread() {
    if CONNECTIONS_ARE_URGENT.load(Relaxed) {
        let _ = setpriority_process(None, *DEFAULT_NICENESS - NICENESS_BOOST * 2 / 3);
    }
}

pub(crate) fn start_runtime_thread() {
    if CONNECTIONS_ARE_URGENT.load(Relaxed) {
        raise_priority();
    }
}

/// While this lives, its thread asks for long time slices. It gets the same share of the processor, but from Linux
/// 6.12 a thread that wakes need not wait for it, so a chunk that takes milliseconds holds up no caller.
pub struct Bulk(PhantomData<*const ()>);

impl Bulk {
    /// Asks for long time slices if `bytes` is at least 1 MiB.
    pub fn for_bytes(bytes: usize) -> Option<Self> {
        (bytes >= MIN_BULK_BYTES).then(|| {
            ask_for_slices(BULK_SLICE_NS);
            Self(PhantomData)
        })
    }
}

impl Drop for Bulk {
    fn drop(&mut self) {
        ask_for_slices(0);
    }
}

pub fn short_slices() {
    thread_local!(static SHORT: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    let wanted = catena_types::knob(10);
    if SHORT.replace(wanted) != wanted {
        ask_for_slices(if wanted { 300_000 } else { 0 });
    }
}

/// Zero restores the default length. A thread whose policy is not `SCHED_OTHER` is left alone.
fn ask_for_slices(nanoseconds: u64) {
    const BYTES: usize = size_of::<libc::sched_attr>();
    // SAFETY: the attributes are integers, of which zero is a valid value. Both calls are given their true size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, BYTES, 0) == 0;
        if is_known {
            attributes.sched_policy = if nanoseconds == BULK_SLICE_NS && catena_types::knob(13) { libc::SCHED_IDLE } else { libc::SCHED_OTHER } as u32;
            attributes.sched_runtime = nanoseconds;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// The core that some thread was running on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Processor(usize);

impl Processor {
    /// The core that the calling thread is on.
    pub fn current() -> Self {
        Self(sched_getcpu())
    }

    /// Moves the calling thread off this core, if it is on it and may run elsewhere. A virtual machine's kernel
    /// prefers to wake a thread on its waker's core rather than on an idle one, however much work both threads have.
    pub fn migrate_away(self) {
        if self == Self::current()
            && self.0 < CpuSet::MAX_CPU
            && let Ok(allowed) = sched_getaffinity(None)
        {
            let mut others = allowed;
            others.unset(self.0);
            let _ = sched_setaffinity(None, &others).and_then(|()| sched_setaffinity(None, &allowed));
        }
    }
}

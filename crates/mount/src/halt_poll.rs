//! Keeps the core of a caller that waits for a small request from halting.
//!
//! A caller sleeps during each request, and its core halts. In a virtual machine, waking that core takes longer than
//! the request did. So during a run of small requests one thread spins on the caller's core, as the kernel's `haltpoll`
//! driver would. The thread has the policy `SCHED_IDLE`: the scheduler counts its core as idle, and the caller preempts
//! it at once. Since it can be starved, it takes none of the mount's locks and does not allocate.

use std::fs::File;
use std::io::{Cursor, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::thread::Thread;
use std::time::Duration;

use catena_types::Moment;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// How long the thread spins after a request has arrived.
const POLL_LIMIT: Duration = Duration::from_micros(300);
/// How often it checks which core the caller is on.
const LOCATE_INTERVAL: Duration = Duration::from_micros(500);
/// Of the fields after the name in `/proc/PID/stat`, the core on which the thread last ran.
const CORE_FIELD: usize = 36;

/// The handle of the spinning thread, which ends when this is dropped.
pub struct HaltPoller {
    latest: Arc<LatestRequest>,
    thread: Thread,
}

#[derive(Default)]
struct LatestRequest {
    caller: AtomicU32,
    poll_until_ns: AtomicU64,
}

impl HaltPoller {
    pub fn start() -> std::io::Result<Self> {
        let latest = Arc::new(LatestRequest::default());
        let shared = Arc::downgrade(&latest);
        let work = move || {
            let (Ok(allowed), true) = (sched_getaffinity(None), take_idle_policy()) else { return };
            while shared.upgrade().inspect(|latest| latest.poll(&allowed)).is_some() {
                std::thread::park_timeout(Duration::from_secs(10));
            }
        };
        let thread = std::thread::Builder::new().name("halt poll".into()).spawn(work)?.thread().clone();
        Ok(Self { latest, thread })
    }

    /// Call when a small request arrives from the thread `caller`, which is zero outside our PID namespace.
    pub fn note_request(&self, caller: u32) {
        if caller != 0 {
            self.latest.caller.store(caller, Relaxed);
            self.latest.poll_until_ns.store((Moment::now() + POLL_LIMIT).0.as_nanos() as u64, Relaxed);
            self.thread.unpark();
        }
    }
}

impl LatestRequest {
    /// Spins until the requests stop. Stays off the cores that the operator has not `allowed` this process.
    fn poll(&self, allowed: &CpuSet) {
        let mut next_locate = Moment::now();
        while let now = Moment::now()
            && (now.0.as_nanos() as u64) < self.poll_until_ns.load(Relaxed)
        {
            if now >= next_locate {
                let is_allowed = |&core: &usize| core < CpuSet::MAX_CPU && allowed.is_set(core);
                let Some(core) = core_of(self.caller.load(Relaxed)).filter(is_allowed) else { return };
                let mut only = CpuSet::new();
                only.set(core);
                if sched_setaffinity(None, &only).is_err() {
                    return;
                }
                next_locate = Moment::now() + LOCATE_INTERVAL;
            }
            std::thread::yield_now();
        }
    }
}

fn take_idle_policy() -> bool {
    // SAFETY: the parameter is plain integers, and the call only reads it. Zero names the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) == 0 }
}

fn core_of(thread: u32) -> Option<usize> {
    let (mut path, mut line) = (Cursor::new([0; 48]), [0; 1024]);
    write!(path, "/proc/{thread}/task/{thread}/stat").ok()?;
    let path = str::from_utf8(&path.get_ref()[..path.position() as usize]).ok()?;
    let length = File::open(path).ok()?.read(&mut line).ok()?;
    let after_name = line[..length].rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(after_name).ok()?.split_whitespace().nth(CORE_FIELD)?.parse().ok()
}

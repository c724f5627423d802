//! Serves a lone caller on its own core, so that neither a request nor its reply has to wake another core.
//!
//! Each component of a path costs two requests, and waking an idle core takes several times as long as serving one. The
//! kernel wakes a caller on an idle core if there is one, but counts a core as idle if only `SCHED_IDLE` threads run there.
//! So while one thread sends a long burst of small requests, the last receiver *stays* with it: it takes that policy, pins
//! itself to the caller's core, and serves without waking another receiver. A request then costs two context switches.
//!
//! Such a thread can block or be starved, so a *watcher* keeps these invariants:
//! - A stay that finishes no request for a whole [`TICK`] is ended, and its thread is replaced as the receiver.
//! - A thread that has inherited the policy and the pin loses them within about [`SWEEP_TICKS`].

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use super::MAX_SPIN_TRANSFER_BYTES;
use crate::fuse::abi::{InHeader, READ_LOCKOWNER, TransferIn, opcode::*};
use crate::fuse::{Request, caller};

const TICK: Duration = Duration::from_millis(1);
const SWEEP_TICKS: u32 = 20;
/// Finding a caller's core costs as much as a request.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// A thread earns one credit for each small request. It is a lone caller from this many on.
const MIN_CREDIT: u32 = 32;
const MAX_CREDIT: u32 = 256;
/// So a stream of reads is no burst, nor is one of creates or removals, which wait for other machines anyway.
const COST_OF_SMALL_READ: i32 = 2;
const COST_OF_OTHER_REQUEST: i32 = 32;

/// A shorter stay has cost more than it saved, as on a core that other threads keep busy. The next one is put off.
const MIN_USEFUL_REQUESTS: u64 = 16;
const MAX_PAUSE: Duration = Duration::from_millis(256);

/// `progress` is odd while a request is being served.
const ENDED: u64 = 0;

#[derive(Default)]
pub struct SameCore {
    /// The latest caller in the upper half, and its credit in the lower.
    latest: AtomicU64,
    /// Rises when the thread that stays receives a request, and when it has served one.
    progress: AtomicU64,
    /// Set by the watcher, if this process may leave `SCHED_IDLE` again.
    is_possible: AtomicBool,
    /// A thread may be about to take that policy, even if its stay has been ended.
    is_beginning: AtomicBool,
    /// Never locked under that policy.
    state: Mutex<State>,
    begun: Condvar,
}

#[derive(Default)]
struct State {
    thread: Option<Pid>,
    pause: Duration,
    paused_at: Option<Instant>,
    is_watched: bool,
}

/// One thread's stay. Dropping it ends the stay.
pub struct Stay<'shared> {
    shared: &'shared SameCore,
    progress: u64,
    core: usize,
    looked_at: Instant,
}

impl SameCore {
    /// Returns whether the request belongs to a lone caller's burst.
    pub fn note(&self, request: &Request) -> bool {
        let (header, mut arguments) = (request.header, request.arguments.clone());
        let is_small = |read: TransferIn| {
            read.size <= MAX_SPIN_TRANSFER_BYTES && read.transfer_flags & READ_LOCKOWNER != 0
        };
        let is_read_only = |[_, _, flags]: [i32; 3]| flags & libc::O_ACCMODE == libc::O_RDONLY;
        let gain = match header.opcode {
            LOOKUP | GETATTR | GETXATTR | LISTXATTR | READLINK | OPEN | OPENDIR | READDIR | FLUSH | IOCTL => {
                1
            }
            FORGET | BATCH_FORGET | RELEASEDIR => 0,
            RELEASE if arguments.take().is_ok_and(is_read_only) => 0,
            READ if arguments.take().is_ok_and(is_small) => -COST_OF_SMALL_READ,
            _ => -COST_OF_OTHER_REQUEST,
        };
        // Receivers that race here only miscount. The kernel's own requests name no thread.
        let latest = self.latest.load(SeqCst);
        let thread = if header.pid == 0 { latest >> 32 } else { header.pid.into() };
        let credit = if thread == latest >> 32 { (latest as u32).saturating_add_signed(gain) } else { 0 };
        self.latest.store(thread << 32 | u64::from(credit.min(MAX_CREDIT)), SeqCst);
        credit >= MIN_CREDIT && gain > -COST_OF_OTHER_REQUEST && self.is_possible.load(SeqCst)
    }

    /// For the only receiver, which is about to serve a lone caller's request.
    ///
    /// Only a `LOOKUP` may read the caller's core. An `execve` sends others while it holds a lock that the read needs.
    pub fn begin(&self, request: InHeader) -> Option<Stay<'_>> {
        let mut state = (request.opcode == LOOKUP).then(|| self.state.lock())?;
        if state.thread.is_some() || state.paused_at.is_some_and(|at| at.elapsed() < state.pause) {
            return None;
        }
        (state.thread, state.is_watched) = (Some(gettid()), true);
        self.progress.store(1, SeqCst);
        self.is_beginning.store(true, SeqCst);
        drop(state);
        self.begun.notify_one();
        let mut stay = Stay { shared: self, progress: 1, core: usize::MAX, looked_at: Instant::now() };
        stay.follow(request.pid);
        set_policy(gettid(), libc::SCHED_IDLE);
        self.is_beginning.store(false, SeqCst);
        Some(stay)
    }

    /// The watcher's work. It returns only if no thread can stay.
    pub fn watch(&self, replace_receiver: impl Fn()) {
        let may_switch = policy_of(gettid()) == libc::SCHED_OTHER
            && set_policy(gettid(), libc::SCHED_IDLE)
            && set_policy(gettid(), libc::SCHED_OTHER);
        // `/proc` may be that of an outer PID namespace, in which threads have other numbers.
        let sees_own_threads =
            std::fs::read_link("/proc/self").is_ok_and(|it| *it == *getpid().as_raw_pid().to_string());
        if !may_switch || !sees_own_threads || catena_types::core_count() == 1 {
            return;
        }
        self.is_possible.store(true, SeqCst);
        let (mut state, mut seen) = (self.state.lock(), ENDED);
        loop {
            self.begun.wait_while(&mut state, |state| !state.is_watched);
            state.is_watched = false;
            for _ in 0..SWEEP_TICKS {
                let last = std::mem::replace(&mut seen, self.progress.load(SeqCst));
                if self.progress.compare_exchange(last, ENDED, SeqCst, SeqCst).is_ok() {
                    state.thread.into_iter().for_each(restore);
                    if last % 2 == 1 {
                        replace_receiver();
                    }
                }
                MutexGuard::unlocked(&mut state, || std::thread::sleep(TICK));
            }
            let staying = state.thread.filter(|_| self.progress.load(SeqCst) != ENDED);
            state.is_watched |= self.is_beginning.load(SeqCst) || staying.is_some();
            state.is_watched |= restore_all_but(staying);
        }
    }
}

impl Stay<'_> {
    /// Call before a request is served. Returns false if the stay has been ended.
    pub fn begin_request(&mut self, request: InHeader) -> bool {
        let goes_on = self.advance();
        if goes_on && request.opcode == LOOKUP && self.looked_at.elapsed() >= LOOK_INTERVAL {
            self.follow(request.pid);
        }
        goes_on
    }

    /// Returns false if the stay has been ended, and this thread is no receiver any more.
    pub fn end_request(&mut self) -> bool {
        self.advance()
    }

    fn advance(&mut self) -> bool {
        self.progress += 1;
        self.shared.progress.compare_exchange(self.progress - 1, self.progress, SeqCst, SeqCst).is_ok()
    }

    fn follow(&mut self, thread: u32) {
        self.looked_at = Instant::now();
        let is_allowed = |core| core < CpuSet::MAX_CPU && allowed_cores().is_set(core);
        if let Some(core) = caller::core(thread).filter(|&core| core != self.core && is_allowed(core)) {
            let mut only = CpuSet::new();
            only.set(core);
            self.core = core;
            // The core may have gone offline.
            let _ = sched_setaffinity(None, &only);
        }
    }
}

impl Drop for Stay<'_> {
    fn drop(&mut self) {
        restore(gettid());
        let mut state = self.shared.state.lock();
        self.shared.progress.store(ENDED, SeqCst);
        let was_useful = self.progress / 2 >= MIN_USEFUL_REQUESTS;
        state.pause = if was_useful { Duration::ZERO } else { (2 * state.pause).clamp(TICK / 4, MAX_PAUSE) };
        (state.thread, state.paused_at) = (None, Some(Instant::now()));
    }
}

/// Those of the main thread, which is never pinned.
fn allowed_cores() -> CpuSet {
    sched_getaffinity(Some(getpid())).unwrap_or_default()
}

fn restore(thread: Pid) {
    set_policy(thread, libc::SCHED_OTHER);
    // This fails only if the thread has exited.
    let _ = sched_setaffinity(Some(thread), &allowed_cores());
}

/// Returns whether any thread needed it.
fn restore_all_but(staying: Option<Pid>) -> bool {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let threads = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    threads
        .filter(|&it| Some(it) != staying && policy_of(it) == libc::SCHED_IDLE)
        .inspect(|&it| restore(it))
        .count()
        > 0
}

fn policy_of(thread: Pid) -> libc::c_int {
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread.as_raw_pid()) as libc::c_int }
}

/// The thread keeps its niceness.
fn set_policy(thread: Pid, policy: libc::c_int) -> bool {
    let priority: libc::c_int = 0;
    // SAFETY: the kernel's `sched_param` is that one integer, and it outlives the call.
    unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, thread.as_raw_pid(), policy, &raw const priority) == 0
    }
}

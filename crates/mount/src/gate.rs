//! Stops the workers for a handover, and lets them go on if it is called off.
//!
//! Invariant: once [`Gate::close`] has returned true, no worker receives or serves a request until [`Gate::open`].
//! A worker publishes what it is about to do before it looks at the gate, and `close` shuts the gate before it looks at
//! the workers, so one of them sees the other.
//!
//! A call in flight may be waiting for a request that the mount has sent itself. [`Gate::leave_ajar`] lets the workers receive
//! that, without ending the attempt.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::fuse::ThreadState;
use crate::fuse::slots::{SLOT_COUNT, Slot};

/// A worker's activity is one of these, or its thread ID while it may be blocked in reading the device.
const IDLE: i32 = 0;
const SERVING: i32 = -1;
/// It has read a request, and has yet to look at it.
const RECEIVED: i32 = -2;
/// Wakes a worker that is blocked in reading the device. Its default action is to do nothing.
const WAKE_SIGNAL: i32 = libc::SIGURG;

/// See the module's description.
pub struct Gate {
    is_closed: AtomicBool,
    /// It has been left ajar since it was last opened.
    was_ajar: AtomicBool,
    /// By slot.
    activities: Box<[AtomicI32]>,
    /// By slot: the worker's number in `/proc`, which may be that of an outer PID namespace.
    proc_ids: Box<[AtomicI32]>,
    /// By slot: how many of its worker's reads of the device have ended.
    ended_reads: Box<[AtomicU64]>,
    /// By slot: [`WAKE_SIGNAL`] may be on its way to the worker.
    are_signalled: Box<[AtomicBool]>,
    /// How often the gate has been opened. Held while signals are sent.
    openings: Mutex<u64>,
    opened: Condvar,
}

impl Gate {
    pub fn new() -> io::Result<Self> {
        extern "C" fn do_nothing(_: i32) {}
        // SAFETY: all zeros is a valid `sigaction`, and the handler does nothing. It must lack `SA_RESTART`, which
        // `signal_hook` always sets.
        let status = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = do_nothing as *const () as usize;
            libc::sigaction(WAKE_SIGNAL, &action, std::ptr::null_mut())
        };
        if status != 0 {
            return Err(io::Error::last_os_error());
        }
        let by_slot = |value| (0..SLOT_COUNT).map(|_| AtomicI32::new(value)).collect();
        Ok(Self {
            is_closed: AtomicBool::new(false),
            was_ajar: AtomicBool::new(false),
            activities: by_slot(IDLE),
            proc_ids: by_slot(0),
            ended_reads: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            are_signalled: (0..SLOT_COUNT).map(|_| AtomicBool::new(false)).collect(),
            openings: Mutex::new(0),
            opened: Condvar::new(),
        })
    }

    /// Waits until the gate is open, and runs `receive`, which a signal may interrupt. The worker is then not idle.
    pub fn receive<T>(&self, slot: &mut Slot, receive: impl FnOnce(&mut Slot) -> T) -> T {
        thread_local!(static THREAD: i32 = rustix::thread::gettid().as_raw_pid());
        thread_local!(static PROC_ID: i32 = proc_id().unwrap_or(0));
        self.proc_ids[slot.index].store(PROC_ID.with(|id| *id), SeqCst);
        self.enter(slot, THREAD.with(|thread| *thread));
        let received = receive(slot);
        self.activities[slot.index].store(RECEIVED, SeqCst);
        self.ended_reads[slot.index].fetch_add(1, SeqCst);
        if self.are_signalled[slot.index].load(SeqCst) {
            // Take the signal now, rather than in a system call that does not expect it.
            let openings = self.openings.lock();
            self.are_signalled[slot.index].store(false, SeqCst);
            drop(openings);
            std::thread::yield_now();
        }
        received
    }

    /// Call once the worker has noted what it has received. See [`Self::await_receivers`].
    pub fn end_receiving(&self, slot: &Slot) {
        self.activities[slot.index].store(SERVING, SeqCst);
    }

    /// Returns once the workers have noted every request that the kernel has handed out so far.
    pub fn await_receivers(&self) {
        for (slot, activity) in self.activities.iter().enumerate() {
            let mut first_seen = None;
            loop {
                let seen = activity.load(SeqCst);
                if matches!(seen, IDLE | SERVING) {
                    break;
                }
                let ended_reads = self.ended_reads[slot].load(SeqCst);
                let is_later_read = ended_reads > *first_seen.get_or_insert(ended_reads);
                // A worker that sleeps in reading the device has not been given a request.
                if seen > 0
                    && (is_later_read || self.is_asleep_or_wake(slot))
                    && activity.load(SeqCst) == seen
                {
                    break;
                }
                std::thread::sleep(Duration::from_micros(100));
            }
        }
    }

    /// Looking at a worker takes a descriptor. If none is free, the worker's read is interrupted, so that it ends either way.
    fn is_asleep_or_wake(&self, slot: usize) -> bool {
        let directory = format!("/proc/self/task/{}", self.proc_ids[slot].load(SeqCst));
        let state = ThreadState::try_of(Path::new(&directory));
        if state.is_none() {
            self.wake(slot, &self.openings.lock());
        }
        state == Some(ThreadState::Asleep)
    }

    /// Interrupts the worker if it may be reading the device. Returns its activity.
    fn wake(&self, slot: usize, _openings: &MutexGuard<u64>) -> i32 {
        self.are_signalled[slot].store(true, SeqCst);
        let activity = self.activities[slot].load(SeqCst);
        if activity > 0 {
            // SAFETY: the call takes no pointer, and can reach only threads of this process.
            unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), activity, WAKE_SIGNAL) };
        }
        activity
    }

    /// Waits until the gate is open. The worker then counts as serving.
    pub fn begin_serving(&self, slot: &Slot) {
        self.enter(slot, SERVING);
    }

    pub fn end_serving(&self, slot: &Slot) {
        self.activities[slot.index].store(IDLE, SeqCst);
    }

    fn enter(&self, slot: &Slot, activity: i32) {
        loop {
            self.activities[slot.index].store(activity, SeqCst);
            if !self.is_closed.load(SeqCst) {
                return;
            }
            self.end_serving(slot);
            self.opened.wait_while(&mut self.openings.lock(), |_| self.is_closed.load(SeqCst));
        }
    }

    /// Shuts the gate, wakes the receivers, and returns whether all workers are idle. Call it until they are.
    pub fn close(&self) -> bool {
        let openings = self.openings.lock();
        self.is_closed.store(true, SeqCst);
        let mut is_idle = true;
        for slot in 0..SLOT_COUNT {
            is_idle &= self.wake(slot, &openings) == IDLE;
        }
        is_idle
    }

    /// Lets the workers go on until the next [`Self::close`]. Suspended requests stay suspended.
    pub fn leave_ajar(&self) {
        let _openings = self.openings.lock();
        self.was_ajar.store(true, SeqCst);
        self.is_closed.store(false, SeqCst);
        self.opened.notify_all();
    }

    /// The present attempt, if it has left the gate ajar.
    pub fn ajar_attempt(&self) -> Option<u64> {
        let openings = self.was_ajar.load(SeqCst).then(|| self.openings.lock())?;
        self.was_ajar.load(SeqCst).then_some(*openings)
    }

    pub fn is_open(&self) -> bool {
        !self.is_closed.load(SeqCst)
    }

    pub fn open(&self) {
        let mut openings = self.openings.lock();
        self.is_closed.store(false, SeqCst);
        self.was_ajar.store(false, SeqCst);
        *openings += 1;
        self.opened.notify_all();
    }

    /// Identifies the present attempt at a handover, which ends when the gate is next opened.
    pub fn attempt(&self) -> u64 {
        *self.openings.lock()
    }

    pub fn await_end_of(&self, attempt: u64) {
        self.opened.wait_while(&mut self.openings.lock(), |openings| *openings == attempt);
    }
}

fn proc_id() -> Option<i32> {
    std::fs::read_link("/proc/thread-self").ok()?.file_name()?.to_str()?.parse().ok()
}

//! Holds one process still, for as long as any pause needs that.
//!
//! A thread of this process traces its threads, which no shell or parent is told of. The kernel lets them go when that thread
//! ends. Each process has its own tracer, because `PTRACE_SEIZE` waits for an `execve`, which may be waiting for this mount.
//!
//! A process that cannot be traced gets `SIGSTOP`: it has a debugger, is in such an `execve`, or no thread can be started. The
//! kernel then sends `SIGCONT` when a pipe of this process is closed. So neither kind of hold outlives this process.
//!
//! A process that somebody else has suspended, before the hold or during it, gets no `SIGCONT`. Nor does one that
//! [another mount](super::stoppers) has stopped too, and still needs.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError, channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::search::threads_of;
use super::stoppers::Stoppers;
use super::{POLL_INTERVAL, THREADS, WATCH_INTERVAL};
use crate::fuse::caller::{is_own_thread, is_runnable, stat_fields};
use crate::fuse::own_calls::this_thread;
use crate::fuse::processes::{is_exiting, status_field};

/// A tracer that sleeps in `PTRACE_SEIZE` after this long is taken for blocked.
const MAX_SEIZE_TIME: Duration = Duration::from_millis(100);
/// A thread that has been told to stop runs no more code of its own, even if it gets no core for long. It is awaited for this long
/// only so that a child which it is creating is found at once, and not by the next search.
const MAX_WAIT_FOR_STOP: Duration = Duration::from_millis(100);
/// A thread is refused for a moment while its last tracer is ending.
const MAX_REFUSALS: u32 = 20;
/// The `libc` crate lacks this command of `fcntl`.
const F_SETSIG: i32 = 10;
/// In `/proc/PID/stat`, counted from the state.
const EXIT_CODE_FIELD: usize = 49;

/// By process. A thread has only one tracer, so pauses that overlap share the hold.
static HOLDS: Mutex<BTreeMap<u32, Weak<Hold>>> = Mutex::new(BTreeMap::new());

/// The process goes on when this is dropped.
pub struct Hold {
    process: u32,
    tracing: Arc<Mutex<Tracing>>,
    /// Dropping it ends the tracer.
    _tracer: Sender<()>,
    /// Once the process has had `SIGSTOP`.
    resumer: Mutex<Option<Resumer>>,
}

#[derive(Default)]
struct Tracing {
    seized: HashSet<u32>,
    /// Every thread has been seized, and has stopped or had its time for that.
    is_complete: bool,
    has_failed: bool,
    /// The tracer, and when it began the `PTRACE_SEIZE` that it is in.
    seizing: Option<(u32, Instant)>,
}

/// The kernel sends a process `SIGCONT` when either end of this pipe is closed.
struct Resumer {
    process: u32,
    ends: (PipeReader, PipeWriter),
    /// Follows `ends`, so that it is dropped after the signal.
    stoppers: Stoppers,
    armed_at: Instant,
}

impl Hold {
    /// Call [`Self::maintain`] until it takes effect, and then from time to time.
    pub fn of(process: u32) -> Arc<Self> {
        let mut holds = HOLDS.lock();
        holds.retain(|_, hold| hold.strong_count() > 0);
        holds.get(&process).and_then(Weak::upgrade).unwrap_or_else(|| {
            let hold = Arc::new(Self::start(process));
            holds.insert(process, Arc::downgrade(&hold));
            hold
        })
    }

    fn start(process: u32) -> Self {
        let ((_tracer, ended), tracing) = (channel(), Arc::<Mutex<Tracing>>::default());
        let shared = tracing.clone();
        let tracer = std::thread::Builder::new().name("tracer".into());
        if tracer.spawn(move || trace(process, &shared, &ended)).is_err() {
            tracing.lock().has_failed = true;
        }
        Self { process, tracing, _tracer, resumer: Mutex::default() }
    }

    /// Returns whether no thread of the process can run its own code.
    pub fn maintain(&self) -> bool {
        let state = state_of(self.process);
        let mut tracing = self.tracing.lock();
        if state != Some('t') {
            tracing.reap();
        }
        if !tracing.has_failed && !tracing.is_blocked() {
            return tracing.is_complete;
        }
        drop(tracing);
        state.is_none() || self.stop()
    }

    /// This is repeated, since anyone may have sent `SIGCONT` meanwhile.
    fn stop(&self) -> bool {
        let (process, resumer) = (self.process, &mut *self.resumer.lock());
        if resumer.is_none() {
            let (stoppers, is_stopped) =
                (Stoppers::of(process), || threads_of(process).into_iter().any(is_suspended));
            // The last stopper may leave, and resume the process, just after the first look.
            if is_stopped() && !stoppers.has_others() && is_stopped() {
                return true;
            }
            let Ok(armed) = Resumer::of(process, stoppers) else { return is_stopped() };
            tracing::warn!("process {process} cannot be traced, so it gets SIGSTOP, and later SIGCONT");
            *resumer = Some(armed);
        }
        let may_be_resumed = resumer.as_ref().is_some_and(|it| it.stoppers.is_another_resuming());
        // A debugger would let the other threads run on until it had passed the signal on.
        // SAFETY: the call touches no memory.
        let signal =
            |&thread: &u32| unsafe { libc::syscall(libc::SYS_tgkill, process, thread, libc::SIGSTOP) } == 0;
        let signalled = Vec::from_iter(threads_of(process).into_iter().filter(signal));
        resumer.as_ref().is_some_and(|it| it.armed_at.elapsed() >= MAX_WAIT_FOR_STOP)
            || !(may_be_resumed || signalled.into_iter().any(is_runnable))
    }
}

impl Drop for Hold {
    /// An `execve` waits until its other threads have been reaped, and the tracer may be waiting for that `execve`.
    fn drop(&mut self) {
        if Arc::strong_count(&self.tracing) > 1 && !self.tracing.lock().is_complete {
            let tracing = self.tracing.clone();
            THREADS.run(move || {
                while Arc::strong_count(&tracing) > 1 {
                    tracing.lock().reap();
                    std::thread::sleep(WATCH_INTERVAL);
                }
            });
        }
    }
}

impl Tracing {
    fn is_blocked(&self) -> bool {
        self.seizing.is_some_and(|(tracer, began)| began.elapsed() >= MAX_SEIZE_TIME && !is_runnable(tracer))
    }

    /// Only then does a parent learn that its traced child has ended. A stop is left unread, or its signal would be lost.
    fn reap(&mut self) {
        self.seized.retain(|&thread| {
            // SAFETY: zeros are a valid `siginfo_t`, which outlives the calls.
            unsafe {
                let (mut found, flags) = (std::mem::zeroed(), libc::WEXITED | libc::WNOHANG | libc::__WALL);
                libc::waitid(libc::P_PID, thread, &mut found, flags | libc::WNOWAIT);
                let has_ended =
                    matches!(found.si_code, libc::CLD_EXITED | libc::CLD_KILLED | libc::CLD_DUMPED);
                !has_ended || libc::waitid(libc::P_PID, thread, &mut found, flags) != 0
            }
        });
    }
}

/// Runs on the tracer's thread.
fn trace(process: u32, tracing: &Mutex<Tracing>, ended: &Receiver<()>) {
    let (mut tried, mut running) = (HashSet::new(), Vec::<(u32, Instant)>::new());
    // A busy host can take long over a list of threads, and may give an ended thread's ID to another process meanwhile.
    let is_wanted = |thread| {
        ended.try_recv() == Err(TryRecvError::Empty)
            && status_field(thread, "Tgid:") == Some(process.to_string())
    };
    loop {
        running.retain(|&(thread, seized_at)| seized_at.elapsed() < MAX_WAIT_FOR_STOP && is_runnable(thread));
        let mut new = threads_of(process);
        new.retain(|&thread| tried.insert(thread));
        let is_complete = running.is_empty() && new.is_empty();
        tracing.lock().is_complete = is_complete;
        new.retain(|&thread| seize(thread, tracing, || is_wanted(thread)));
        running.extend(new.into_iter().map(|it| (it, Instant::now())));
        if ended.recv_timeout(if is_complete { WATCH_INTERVAL } else { POLL_INTERVAL })
            != Err(RecvTimeoutError::Timeout)
        {
            return;
        }
    }
}

/// Returns whether the thread will stop before it next runs its own code.
fn seize(thread: u32, tracing: &Mutex<Tracing>, is_wanted: impl Fn() -> bool) -> bool {
    // SAFETY: neither of the two requests touches memory.
    let ask = |request| unsafe { libc::ptrace(request, thread, 0usize, 0usize) } == 0;
    let mut refusals = 0;
    while refusals < MAX_REFUSALS {
        if !is_wanted() {
            return false;
        }
        tracing.lock().seizing = Some((this_thread(), Instant::now()));
        let is_seized = ask(libc::PTRACE_SEIZE);
        tracing.lock().seizing = None;
        if is_seized {
            tracing.lock().seized.insert(thread);
            return ask(libc::PTRACE_INTERRUPT);
        } else if is_exiting(thread) {
            return false;
        }
        let tracer = status_field(thread, "TracerPid:").and_then(|tracer| tracer.parse().ok());
        refusals += u32::from(!tracer.is_some_and(|tracer| is_own_thread(tracer) && is_runnable(tracer)));
        std::thread::sleep(POLL_INTERVAL);
    }
    tracing.lock().has_failed = true;
    false
}

/// The letter that `ps` shows: `t` in a tracer's stop, and `T` after `SIGSTOP`.
pub fn state_of(process: u32) -> Option<char> {
    status_field(process, "State:")?.chars().next()
}

/// Whether a signal has stopped the thread's whole process. Another pause's tracer turns the state `T` into `t`, but leaves the stop
/// unread, so that `stat` still shows its cause.
fn is_suspended(thread: u32) -> bool {
    let is_by_signal =
        |[code]: [u64; 1]| code >> 8 == libc::PTRACE_EVENT_STOP as u64 && code & 0xff != libc::SIGTRAP as u64;
    // To get from `T` to `t` the thread needs a core, and its tracer waits for that.
    let is_being_seized = || {
        let tracer = status_field(thread, "TracerPid:").unwrap_or_default();
        std::fs::read_to_string(format!("/proc/{tracer}/wchan")).is_ok_and(|it| it.contains("ptrace"))
    };
    if state_of(thread) == Some('R') && is_being_seized() {
        return true;
    }
    match state_of(thread) {
        // `stat` can wait for an `execve`, but not that of a process with a stopped thread.
        Some('t') => stat_fields(thread, [EXIT_CODE_FIELD]).is_some_and(is_by_signal),
        state => state == Some('T'),
    }
}

/// Whether the process has been sent `SIGSTOP`, and has yet to act on it. A hold sends that signal only to single threads.
fn awaits_suspension(process: u32) -> bool {
    let pending = status_field(process, "ShdPnd:").and_then(|mask| u64::from_str_radix(&mask, 16).ok());
    pending.is_some_and(|mask| mask & 1 << (libc::SIGSTOP - 1) != 0)
}

impl Resumer {
    fn of(process: u32, stoppers: Stoppers) -> io::Result<Self> {
        let resumer = Self { process, ends: io::pipe()?, stoppers, armed_at: Instant::now() };
        let settings =
            [(libc::F_SETOWN, process as i32), (F_SETSIG, libc::SIGCONT), (libc::F_SETFL, libc::O_ASYNC)];
        settings.into_iter().try_for_each(|(command, value)| resumer.set(command, value))?;
        resumer.stoppers.join();
        Ok(resumer)
    }

    /// The end that is closed last gets the signal, and the order at this process's death is the kernel's.
    fn set(&self, command: i32, value: i32) -> io::Result<()> {
        for end in [self.ends.0.as_raw_fd(), self.ends.1.as_raw_fd()] {
            // SAFETY: each of the commands that are given takes an integer.
            if unsafe { libc::fcntl(end, command, value) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    }
}

impl Drop for Resumer {
    /// `SIGCONT` would discard a waiting `SIGSTOP`, whose sender's own `SIGCONT` will end both stops.
    fn drop(&mut self) {
        if !self.stoppers.leave() || awaits_suspension(self.process) {
            let _ = self.set(libc::F_SETFL, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tracer_whose_hold_has_ended_seizes_no_thread() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let (tracing, (hold, ended)) = (Mutex::default(), channel());
        drop(hold);
        trace(child.id(), &tracing, &ended);
        child.kill().unwrap();
        child.wait().unwrap();
        let Tracing { seized, has_failed, .. } = tracing.into_inner();
        assert!(seized.is_empty() && !has_failed);
    }

    /// No process can trace itself, so an attempt shows as a failure.
    #[test]
    fn a_tracer_spares_a_process_that_has_been_given_its_id_for_a_thread() {
        let (tracing, (hold, ended)) = (&Mutex::<Tracing>::default(), channel());
        std::thread::scope(|scope| {
            scope.spawn(move || trace(this_thread(), tracing, &ended));
            while !tracing.lock().is_complete {
                std::thread::sleep(POLL_INTERVAL);
            }
            drop(hold);
        });
        assert!(!tracing.lock().has_failed);
    }
}

//! *Surveys* show that no thread is still submitting a read that the kernel [cut](crate::kernel::least_sizes) at an earlier size.
//!
//! After a file has grown, one thread of the mount looks at all threads in its readers' process groups. Without that, a read of
//! a finished file could not be told from one that began before the growth, and would have to be refused.

use std::collections::HashSet;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::time::{ClockId, clock_gettime};

use super::submission::Activity;
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::computation::Computation;

/// Surveys take at most one part in this many of a core, and of the time of the calls that wait for them.
const SHARE: u32 = 20;
/// They may run ahead of that share by this much of the time in which it is earned.
const MAX_DEBT: Duration = Duration::from_secs(4);
/// The pause after a round that nobody awaits. It doubles while rounds only repeat earlier ones.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A look at a thread in `execve` can wait for that thread's reads, so no call waits for a survey without limit.
const MAX_WAIT_FOR_ROUND: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLLS: u32 = 50;

/// Decides when the surveys run. They run in *rounds*, each for all the nodes that are due.
#[derive(Default)]
pub struct Surveys {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    due: HashSet<u64>,
    has_news: bool,
    is_awaited: bool,
    begun: u64,
    ended: u64,
    /// When the rounds so far will have been within their share.
    paid_at: Option<Instant>,
}

impl State {
    fn wait_for_share(&self) -> Duration {
        self.paid_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now() + MAX_DEBT))
    }
}

impl Surveys {
    pub fn add(&self, node: u64) {
        let mut state = self.state.lock();
        state.has_news = true;
        if state.due.insert(node) {
            self.changed.notify_all();
        }
    }

    /// Whether the rounds so far have left time for another.
    pub fn is_within_share(&self) -> bool {
        self.state.lock().wait_for_share().is_zero()
    }

    /// Starts a round at once, and waits for it.
    pub fn await_round(&self, node: u64) {
        let mut state = self.state.lock();
        state.due.insert(node);
        state.is_awaited = true;
        self.changed.notify_all();
        let round = state.begun + 1;
        self.changed.wait_while_for(&mut state, |state| state.ended < round, MAX_WAIT_FOR_ROUND);
    }

    /// Calls `survey` for each round. It returns the nodes that need another.
    pub fn run(&self, survey: impl Fn(HashSet<u64>) -> Vec<u64>) -> ! {
        let (mut state, mut pause) = (self.state.lock(), MIN_PAUSE);
        loop {
            self.changed.wait_while(&mut state, |state| state.due.is_empty());
            let is_awaited = std::mem::take(&mut state.is_awaited);
            pause = if std::mem::take(&mut state.has_news) { MIN_PAUSE } else { MAX_PAUSE.min(2 * pause) };
            state.begun += 1;
            let (nodes, began, used) = (std::mem::take(&mut state.due), Instant::now(), processor_time());
            let unfinished = parking_lot::MutexGuard::unlocked(&mut state, || survey(nodes));
            let cost = if is_awaited { began.elapsed() } else { processor_time() - used };
            state.paid_at = Some(state.paid_at.map_or(began, |at| at.max(began)) + SHARE * cost);
            state.due.extend(unfinished);
            state.ended = state.begun;
            self.changed.notify_all();
            let least_pause = MIN_PAUSE.max(state.wait_for_share());
            self.changed.wait_while_for(&mut state, |state| !state.is_awaited, least_pause);
            self.changed.wait_while_for(&mut state, |it| !it.is_awaited && !it.has_news, pause - MIN_PAUSE);
        }
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The threads that may still be submitting a read which they began before this list was made.
pub struct Undecided(Vec<Watched>);

struct Watched {
    thread: u32,
    group: i32,
    computation: Option<Computation>,
}

impl Undecided {
    /// Looks once at each thread of the process groups. `None` if they cannot be listed.
    pub fn among(groups: &HashSet<i32>) -> Option<Self> {
        let mut found = Vec::new();
        for process in ids_in("/proc")?.into_iter().filter(|&process| process != std::process::id()) {
            let Some(group) = process_group(process).filter(|group| groups.contains(group)) else { continue };
            let threads = ids_in(&format!("/proc/{process}/task"))?;
            let watch = |thread| Watched { thread, group, computation: Computation::of(thread) };
            found.extend(threads.into_iter().filter(|&thread| may_be_submitting(thread)).map(watch));
        }
        Some(Self(found))
    }

    pub fn of_groups(&self, groups: &[i32]) -> Vec<u32> {
        self.0.iter().filter(|it| groups.contains(&it.group)).map(|it| it.thread).collect()
    }

    /// Watches the threads for a short time. Returns whether some were found elsewhere.
    pub fn watch(&mut self) -> bool {
        let count = self.0.len();
        for _ in 0..MAX_POLLS {
            if self.0.is_empty() {
                break;
            }
            std::thread::sleep(POLL_INTERVAL);
            self.0.retain_mut(|it| !it.has_computed() && may_be_submitting(it.thread));
        }
        self.0.len() < count
    }
}

impl Watched {
    fn has_computed(&mut self) -> bool {
        self.computation.as_mut().and_then(Computation::is_seen) == Some(true)
    }
}

fn may_be_submitting(thread: u32) -> bool {
    match Activity::of(thread, true) {
        Activity::Asleep | Activity::AwaitsAnswer { .. } | Activity::AwaitsAllParts => false,
        // Its system call is then the only evidence. A worker of io_uring shows none of its own.
        Activity::Hidden if !caller::is_io_uring_worker(thread) => {
            matches!(
                caller::system_call_if_prompt(thread),
                Poll::Pending
                    | Poll::Ready(
                        None | Some(SystemCall::IoSubmit(_) | SystemCall::OnRing | SystemCall::Computing)
                    )
            ) && !caller::has_left_program(thread)
        }
        _ => !caller::has_left_program(thread),
    }
}

/// The list is empty for a process that has ended.
fn ids_in(directory: &str) -> Option<Vec<u32>> {
    match std::fs::read_dir(directory) {
        Ok(entries) => {
            Some(entries.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok()).collect())
        }
        Err(error) => matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)).then(Vec::new),
    }
}

/// It is 0 for a group whose leader is outside the mount's PID namespace, which rustix's wrapper cannot return.
pub fn process_group(thread: u32) -> Option<i32> {
    // SAFETY: the call takes no pointer.
    Some(unsafe { libc::getpgid(thread as i32) }).filter(|&group| group >= 0)
}

//! Pauses the processes that use a file, while the kernel has pages of it that they must not use.
//!
//! The kernel sends no request before a load, a store or a `sendfile` of a cached page, so the mount has no answer to hold back.
//! A pause is the last resort, after a fault or a race. `journal/paused-mappers.md` lists the cases.
//!
//! Invariants:
//!
//! - A paused thread runs no code of its own. Its system call or page fault goes on, so nothing in the kernel waits for a pause.
//! - A process goes on once every pause that has found it has ended, or this process has died.
//! - Each paused process is logged and counted.

mod hold;
mod late_sizes;
mod overlays;
mod search;
mod stoppers;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use catena_wire::ThreadPool;
use parking_lot::Mutex;

use self::hold::Hold;
pub use self::late_sizes::LateSizes;
use self::search::Search;
pub use self::search::{Users, sees_mount, threads_of};
use super::DeviceNumber;

/// A drop of pages that began 1.5 s before their lease ends gets this long. The rest is left for the pause to take effect.
pub const MAX_UNPAUSED_DROP: Duration = Duration::from_millis(300);
/// How often a pause looks for new processes, and for paused ones that have been killed.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_micros(500);
/// One for a search, one in case that is blocked, and one to watch over the pause.
const KEPT_THREADS: usize = 3;

static THREADS: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new("pause", usize::MAX));
static PAUSED_PROCESSES: AtomicU64 = AtomicU64::new(0);

/// Call when the mount starts, so that a pause works even if the system then refuses to start a thread.
pub fn keep_threads() {
    THREADS.keep_threads(KEPT_THREADS);
}

/// How many times this process has paused another.
pub fn count() -> u64 {
    PAUSED_PROCESSES.load(Relaxed)
}

/// Lasts until it is dropped.
#[must_use]
pub struct Pause(Arc<Mutex<Option<Watch>>>);

struct Watch {
    search: Search,
    holds: HashMap<u32, Arc<Hold>>,
    reason: &'static str,
    began: Instant,
}

impl Pause {
    /// Returns once the `users` of the mount on `device` are paused. `reason` completes "because" in the log.
    pub fn begin(device: DeviceNumber, users: Users, reason: &'static str) -> Self {
        let search = Search::new(device, users);
        let mut watch = Watch { search, holds: HashMap::new(), reason, began: Instant::now() };
        // A process can fork until it is held, so the search ends only with a round that finds nobody new.
        loop {
            let before = Vec::from_iter(watch.holds.keys().copied());
            watch.search.add_new_processes();
            while !watch.advance() {
                std::thread::sleep(POLL_INTERVAL);
            }
            if watch.holds.keys().all(|process| before.contains(process)) {
                break;
            }
        }
        let watch = Arc::new(Mutex::new(Some(watch)));
        let watched = watch.clone();
        THREADS.run(move || {
            while watched.lock().as_mut().map(Watch::refresh).is_some() {
                std::thread::sleep(WATCH_INTERVAL);
            }
        });
        Self(watch)
    }

    /// The threads of the paused processes that have yet to finish a system call or a page fault.
    pub fn unstopped_threads(&self) -> Vec<u32> {
        let processes = Vec::from_iter(self.0.lock().iter().flat_map(|watch| watch.holds.keys().copied()));
        let is_stopped = |thread| matches!(hold::state_of(thread), Some('t' | 'T'));
        processes.into_iter().flat_map(threads_of).filter(|&thread| !is_stopped(thread)).collect()
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        let Some(Watch { holds, began, .. }) = self.0.lock().take() else { return };
        if !holds.is_empty() {
            tracing::info!(processes = holds.len(), took = ?began.elapsed(), "a pause of processes has ended");
        }
    }
}

impl Watch {
    fn refresh(&mut self) {
        self.search.add_new_processes();
        self.advance();
    }

    /// Returns whether the search has ended, and all that it has found are held.
    fn advance(&mut self) -> bool {
        let (found, mut is_complete) = self.search.advance();
        self.holds.retain(|process, _| found.contains(process));
        for process in found {
            let hold = self.holds.entry(process).or_insert_with(|| {
                PAUSED_PROCESSES.fetch_add(1, Relaxed);
                tracing::warn!("process {process} is paused, because {}", self.reason);
                Hold::of(process)
            });
            is_complete &= hold.maintain();
        }
        is_complete
    }
}

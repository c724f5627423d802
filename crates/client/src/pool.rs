//! Threads for blocking work that no caller's thread can do. They start on demand and end when idle.
//!
//! The queue has no limit of its own: every job stands for something that is bounded already, such as
//! a buffer within a budget or a recall of a lease that this client holds.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

const IDLE_LIMIT: Duration = Duration::from_secs(1);
const STUCK_AFTER: Duration = Duration::from_millis(250);
const MAX_SPARE_THREADS: usize = 1024;

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Pool {
    name: &'static str,
    state: Mutex<State>,
    work: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Job>,
    threads: usize,
    max_threads: usize,
    /// When each running job began, earliest first.
    began: Vec<Instant>,
}

impl Pool {
    pub fn new(name: &'static str, max_threads: usize) -> Arc<Self> {
        Arc::new(Self { name, state: State { max_threads, ..State::default() }.into(), work: Condvar::new() })
    }

    pub fn run(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        state.queue.push_back(Box::new(job));
        if !self.work.notify_one() && state.threads < state.max_threads {
            self.add_thread(&mut state);
        }
    }

    /// Threads that are too many end as they run out of work.
    pub fn resize(self: &Arc<Self>, max_threads: usize) {
        let mut state = self.state.lock();
        state.max_threads = max_threads;
        for _ in 0..max_threads.saturating_sub(state.threads).min(state.queue.len()) {
            self.add_thread(&mut state);
        }
    }

    /// For a pool whose jobs can wait without end for one file's chain, which must hold up no other file's. Adding
    /// two threads for each that is stuck gets past a long run of such jobs in a few calls.
    pub fn make_up_for_stuck_jobs(self: &Arc<Self>, usual_threads: usize) {
        let stuck = self.state.lock().began.partition_point(|began| began.elapsed() >= STUCK_AFTER);
        self.resize(usual_threads + MAX_SPARE_THREADS.min(2 * stuck));
    }

    fn add_thread(self: &Arc<Self>, state: &mut State) {
        let pool = self.clone();
        match std::thread::Builder::new().name(self.name.into()).spawn(move || pool.work()) {
            Ok(_) => state.threads += 1,
            Err(error) => assert!(state.threads > 0, "cannot start a {} thread: {error}", self.name),
        }
    }

    fn work(&self) {
        let mut state = self.state.lock();
        loop {
            if let Some(job) = state.queue.pop_front() {
                let began = Instant::now();
                state.began.push(began);
                MutexGuard::unlocked(&mut state, job);
                let position = state.began.partition_point(|&earlier| earlier < began);
                state.began.remove(position);
            } else if state.threads > state.max_threads
                || self.work.wait_for(&mut state, IDLE_LIMIT).timed_out() && state.queue.is_empty()
            {
                state.threads -= 1;
                return;
            }
        }
    }
}

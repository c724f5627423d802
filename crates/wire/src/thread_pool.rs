//! A pool of threads for work that blocks. Threads start on demand and end when idle.
//!
//! The queue has no limit of its own. Each job must stand for something that is already bounded, such as a buffer
//! within a memory budget or the recall of a lease that the client holds.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use catena_os::{Condvar, Mutex, MutexGuard, clock, thread};

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const STUCK_AFTER: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const MAX_SPARE_THREADS: usize = 1024;

type Job = Box<dyn FnOnce() + Send>;

/// The [reserved threads](ThreadPool::reserve_threads) that are idle.
static RESERVED: Mutex<Vec<mpsc::Sender<Arc<ThreadPool>>>> = Mutex::new(Vec::new());

/// Runs blocking jobs on a limited number of threads. Jobs beyond the limit wait, and start in the order given.
pub struct ThreadPool {
    name: &'static str,
    on_thread_start: fn(),
    state: Mutex<State>,
    work: Condvar,
}

/// One source of jobs, such as a file, among several that [take turns](ThreadPool::run_in_turn).
#[derive(Default)]
pub struct Turn {
    last_round: AtomicU64,
}

#[derive(Default)]
struct State {
    /// Each job with its round, in the order of the rounds.
    queue: VecDeque<(u64, Job)>,
    /// The round of the job that started last.
    round: u64,
    threads: usize,
    max_threads: usize,
    /// This many stay even when they are idle.
    min_threads: usize,
    /// When each running job began, earliest first.
    began: Vec<Instant>,
    /// A thread could not be started, and a task will try again.
    will_retry: bool,
}

impl ThreadPool {
    /// Each thread inherits the priority of the caller whose job caused it to start.
    pub fn new(name: &'static str, max_threads: usize) -> Arc<Self> {
        Self::with_start_hook(name, max_threads, || ())
    }

    /// For a pool that takes jobs from high-priority threads, whose priority its own threads must not inherit.
    pub fn at_default_priority(name: &'static str, max_threads: usize) -> Arc<Self> {
        Self::with_start_hook(name, max_threads, crate::reset_priority)
    }

    fn with_start_hook(name: &'static str, max_threads: usize, on_thread_start: fn()) -> Arc<Self> {
        let state = State { max_threads, ..State::default() }.into();
        Arc::new(Self { name, on_thread_start, state, work: Condvar::new() })
    }

    /// Queues a job and returns at once. While the system refuses to start a thread, the job waits.
    pub fn run(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) {
        self.run_in_turn(&Turn::default(), job);
    }

    /// As [`Self::run`], but each round starts one job of each source, so a long backlog delays no other source.
    pub fn run_in_turn(self: &Arc<Self>, turn: &Turn, job: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        let round = state.round.max(turn.last_round.load(Relaxed)) + 1;
        turn.last_round.store(round, Relaxed);
        let position = state.queue.partition_point(|(earlier, _)| *earlier <= round);
        state.queue.insert(position, (round, Box::new(job)));
        if !self.work.notify_one() && state.threads < state.max_threads {
            self.add_thread(&mut state);
        }
    }

    /// Changes the limit. Threads above a lowered limit start no further job.
    pub fn resize(self: &Arc<Self>, max_threads: usize) {
        let mut state = self.state.lock();
        state.max_threads = max_threads;
        for _ in 0..max_threads.saturating_sub(state.began.len()).min(state.queue.len()) {
            self.work.notify_one();
        }
        self.add_missing_threads(&mut state);
    }

    /// Starts threads until there are `count`, and keeps that many, so that a job usually finds one that is idle. They keep the
    /// pool alive until this is called with zero.
    pub fn keep_threads(self: &Arc<Self>, count: usize) {
        let mut state = self.state.lock();
        state.min_threads = count;
        (state.threads..count).for_each(|_| self.add_thread(&mut state));
    }

    fn add_missing_threads(self: &Arc<Self>, state: &mut State) {
        for _ in 0..state.max_threads.saturating_sub(state.threads).min(state.queue.len()) {
            self.add_thread(state);
            if state.will_retry {
                break;
            }
        }
    }

    /// Raises the limit while jobs are stuck, so that jobs which wait for one unavailable chain do not delay the rest.
    /// Call it periodically. It adds two threads for each stuck job, so a few calls get past a long run of such jobs.
    pub fn grow_for_stuck_jobs(self: &Arc<Self>, default_threads: usize) {
        self.resize(default_threads + MAX_SPARE_THREADS.min(2 * self.stuck_jobs()));
    }

    /// Whether any job is running or waiting.
    pub fn has_jobs(&self) -> bool {
        let state = self.state.lock();
        !state.began.is_empty() || !state.queue.is_empty()
    }

    /// How many jobs have been running for a quarter of a second.
    pub fn stuck_jobs(&self) -> usize {
        self.state.lock().began.partition_point(|began| clock::since(*began) >= STUCK_AFTER)
    }

    fn add_thread(self: &Arc<Self>, state: &mut State) {
        let pool = self.clone();
        match crate::without_signals(|| {
            thread::Builder::new().name(self.name.into()).spawn(move || pool.work())
        }) {
            Ok(_) => state.threads += 1,
            Err(_) if self.borrow_reserved_thread() => state.threads += 1,
            Err(_) if state.will_retry => {}
            Err(error) => {
                tracing::debug!("cannot start a {} thread: {error}", self.name);
                state.will_retry = true;
                crate::runtime().spawn(self.clone().retry());
            }
        }
    }

    fn borrow_reserved_thread(self: &Arc<Self>) -> bool {
        RESERVED.lock().pop().is_some_and(|thread| thread.send(self.clone()).is_ok())
    }

    /// Starts threads that any pool of this process uses while the system refuses to start more.
    pub fn reserve_threads(count: usize) {
        for _ in 0..count {
            let (sender, pools) = mpsc::channel::<Arc<Self>>();
            let own = sender.clone();
            let serve = move || {
                for pool in pools {
                    pool.work();
                    RESERVED.lock().push(own.clone());
                }
            };
            if crate::without_signals(|| std::thread::Builder::new().name("reserved".into()).spawn(serve))
                .is_ok()
            {
                RESERVED.lock().push(sender);
            }
        }
    }

    async fn retry(self: Arc<Self>) {
        tokio::time::sleep(RETRY_PAUSE).await;
        let mut state = self.state.lock();
        state.will_retry = false;
        self.add_missing_threads(&mut state);
    }

    fn work(&self) {
        catena_types::unpin();
        (self.on_thread_start)();
        let mut state = self.state.lock();
        loop {
            if state.began.len() < state.max_threads
                && let Some((round, job)) = state.queue.pop_front()
            {
                state.round = round;
                let began = clock::now();
                state.began.push(began);
                MutexGuard::unlocked(&mut state, job);
                let position = state.began.partition_point(|&earlier| earlier < began);
                state.began.remove(position);
            } else if state.threads > state.max_threads
                || self.work.wait_for(&mut state, IDLE_TIMEOUT).timed_out()
                    && state.queue.is_empty()
                    && state.threads > state.min_threads
            {
                state.threads -= 1;
                return;
            }
        }
    }
}

/// Starts one thread at the default priority, whatever the caller's is. Waits while the system refuses to start one.
pub fn spawn_at_default_priority(name: &str, work: impl FnOnce() + Send + 'static) {
    let work = Arc::new(Mutex::new(Some(work)));
    let start = || {
        let work = work.clone();
        crate::without_signals(|| {
            thread::Builder::new().name(name.into()).spawn(move || {
                crate::reset_priority();
                let work = work.lock().take();
                work.expect("only one thread starts")();
            })
        })
    };
    if let Err(error) = start() {
        tracing::warn!("cannot start a {name} thread, and will keep trying: {error}");
        while start().is_err() {
            thread::sleep(RETRY_PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_take_turns_and_each_keeps_its_order() {
        let (pool, turns) = (ThreadPool::new("test", 0), [Turn::default(), Turn::default()]);
        let (sender, started) = std::sync::mpsc::channel();
        for (source, job) in [(0, 1), (0, 3), (0, 5), (0, 6), (1, 2), (1, 4)] {
            let sender = sender.clone();
            pool.run_in_turn(&turns[source], move || sender.send(job).unwrap());
        }
        pool.resize(1);
        assert!(started.iter().take(6).eq(1..=6));
    }
}

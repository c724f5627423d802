//! One rank's view of a run: the plan, the other ranks, a scratch directory, and its threads.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::config::{Config, Plan};
use crate::group::Group;
use crate::pattern::Pattern;
use crate::progress::{Observer, Progress};
use crate::stats::{Meter, Stats};

/// How long other file systems may take to show one mount what another did, outside what is measured.
pub const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a sleeping thread checks whether the run has been stopped.
pub const POLL: Duration = Duration::from_millis(20);

/// What all the threads of one rank share during a run.
pub struct Job {
    pub plan: Plan,
    pub group: Group,
    /// For the thread that writes checkpoints while another takes steps.
    pub background_group: Group,
    pub progress: Progress,
    pub ranks: usize,
    pub rank: usize,
    /// The scratch directory, as each mount shows it.
    pub directories: Vec<PathBuf>,
    /// Where the data set is, likewise: in the scratch directory, unless it is to be kept.
    pub data_directories: Vec<PathBuf>,
    stop: Arc<AtomicBool>,
}

/// One of several threads that do the same work, numbered across all ranks.
#[derive(Clone, Copy)]
pub struct Worker<'job> {
    pub number: usize,
    pub of: usize,
    /// A worker on another rank if there is one, and otherwise on another mount.
    pub neighbour: usize,
    pub mount: usize,
    pub directory: &'job Path,
}

/// The error of threads that gave up because of a signal or of another thread's error.
#[derive(Debug)]
struct Stopped;

impl std::fmt::Display for Stopped {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("interrupted")
    }
}

impl Job {
    pub fn start(config: &Config, stop: Arc<AtomicBool>, observer: Option<Observer>) -> Result<Self> {
        for mount in &config.mounts {
            ensure!(mount.is_dir(), "{} is not a directory; is it mounted?", mount.display());
        }
        let max = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: max, maximum: max })?;

        let progress = Progress::new(observer);
        if config.ranks.count > 1 {
            progress.phase(format!("waiting for all {} ranks", config.ranks.count));
        }
        let [group, background_group] = Group::form(&config.ranks, || check(&stop))?;
        let plan = group.combine(Plan::new(config), |first, _| first)?;
        plan.check()?;
        let name = format!("catena-bench-{:016x}", plan.seed);
        let on_each_mount = |name| config.mounts.iter().map(|mount| mount.join(name)).collect();
        let directories = on_each_mount(&name);
        let data_directories = on_each_mount(plan.options.keep.as_ref().unwrap_or(&name));
        let (rank, ranks) = (config.ranks.rank as usize, config.ranks.count as usize);
        let job = Self {
            plan,
            group,
            background_group,
            progress,
            ranks,
            rank,
            directories,
            data_directories,
            stop,
        };
        job.once(&job.group, |directory| fs::create_dir(directory).on("create", directory))?;
        job.await_directories()?;
        Ok(job)
    }

    fn await_directories(&self) -> Result<()> {
        let deadline = Instant::now() + VISIBILITY_TIMEOUT;
        for directory in &self.directories {
            while !directory.is_dir() {
                ensure!(
                    Instant::now() < deadline,
                    "{} did not appear; every MOUNT must show the same directory of one file system",
                    directory.display()
                );
                self.sleep_until(Instant::now() + POLL)?;
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        self.progress.phase("cleaning up");
        self.group.barrier()?;
        self.once(&self.group, |directory| fs::remove_dir_all(directory).on("delete", directory))
    }

    pub fn leads(&self) -> bool {
        self.rank == 0
    }

    /// Rank 0 acts on the scratch directory while the others wait.
    pub fn once(&self, group: &Group, act: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        if self.leads() {
            act(&self.directories[0])?;
        }
        group.barrier()
    }

    /// The contents of the file or family of files with this name.
    pub fn pattern(&self, name: &str) -> Pattern {
        Pattern::new(self.plan.seed).named(name)
    }

    pub fn meter(&self, start: Instant) -> Meter<'_> {
        Meter::new(start, &self.progress)
    }

    /// Fails once the run has been interrupted or another thread has failed.
    pub fn check(&self) -> Result<()> {
        check(&self.stop)
    }

    pub fn before(&self, deadline: Instant) -> Result<bool> {
        self.check().map(|()| Instant::now() < deadline)
    }

    pub fn sleep_until(&self, deadline: Instant) -> Result<()> {
        while self.before(deadline)? {
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()).min(POLL));
        }
        Ok(())
    }

    pub fn worker(&self, index: usize, count: usize) -> Worker<'_> {
        let (number, of) = (self.rank * count + index, self.ranks * count);
        let neighbour = (number + if self.ranks > 1 { count } else { 1 }) % of;
        let mount = index % self.directories.len();
        Worker { number, of, neighbour, mount, directory: &self.directories[mount] }
    }

    /// Runs `count` workers on this rank, spread over its mounts.
    pub fn spread<T: Send>(&self, count: usize, work: impl Fn(Worker) -> Result<T> + Sync) -> Result<Vec<T>> {
        self.threads(count, |index| work(self.worker(index, count)))
    }

    /// Runs `count` workers on every rank, from a common start, and adds up what they measure.
    pub fn measure(
        &self,
        group: &Group,
        count: usize,
        work: impl Fn(Worker, &mut Meter) -> Result<()> + Sync,
    ) -> Result<Stats> {
        group.combine(Stats::sum(self.measure_each(group, count, work)?), Stats::merge)
    }

    /// Likewise, but returns what each worker of this rank measured, without waiting for the other ranks' ends.
    pub fn measure_each(
        &self,
        group: &Group,
        count: usize,
        work: impl Fn(Worker, &mut Meter) -> Result<()> + Sync,
    ) -> Result<Vec<Stats>> {
        group.barrier()?;
        let start = Instant::now();
        self.spread(count, |worker| {
            let mut meter = self.meter(start);
            work(worker, &mut meter).map(|()| meter.finish())
        })
    }

    /// Runs `work` on `count` threads. The first to fail stops the others, and its error is returned.
    pub fn threads<T: Send>(&self, count: usize, work: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
        let work = &work;
        let mut results: Vec<Result<T>> = std::thread::scope(|scope| {
            let spawn = |index| {
                let thread = std::thread::Builder::new().spawn_scoped(scope, move || self.watch(work(index)));
                self.watch(thread.context("cannot start a thread; use fewer"))
            };
            let threads: Vec<_> = (0..count).map(spawn).collect();
            threads.into_iter().map(|thread| joined(thread?)).collect()
        });
        results.sort_by_key(is_stopped);
        results.into_iter().collect()
    }

    /// Runs two things at once, as `threads` does.
    pub fn both<A, B: Send>(
        &self,
        first: impl FnOnce() -> Result<A>,
        second: impl FnOnce() -> Result<B> + Send,
    ) -> Result<(A, B)> {
        let (first, second) = std::thread::scope(|scope| {
            let second = scope.spawn(|| self.watch(second()));
            (self.watch(first()), joined(second))
        });
        match second {
            Err(error) if is_stopped(&first) => Err(error),
            second => Ok((first?, second?)),
        }
    }

    /// On an error, stops this rank's threads, and the other ranks so that none is waited for.
    fn watch<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| {
            self.stop.store(true, Relaxed);
            self.group.leave();
            self.background_group.leave();
        })
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // After a failure, whichever rank stops last finds nobody writing, and succeeds.
        let _ = fs::remove_dir_all(&self.directories[0]);
    }
}

fn check(stop: &AtomicBool) -> Result<()> {
    ensure!(!stop.load(Relaxed), Stopped);
    Ok(())
}

fn is_stopped<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.is::<Stopped>() || error.is::<crate::group::Lost>())
}

fn joined<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Names the call and the file in an error.
pub trait On<T> {
    fn on(self, action: &str, path: &Path) -> Result<T>;
}

impl<T, E: Into<anyhow::Error>> On<T> for Result<T, E> {
    fn on(self, action: &str, path: &Path) -> Result<T> {
        self.map_err(|error| error.into().context(format!("cannot {action} {}", path.display())))
    }
}

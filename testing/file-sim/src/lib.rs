//! Runs the production client and the production meta servers together, under faults that a seed chooses.
//!
//! Their threads, locks, clocks and random numbers come from `catena-os`, which the `scheduler` takes over. `models` stand
//! in for the network, etcd, the manager and the chains. Programs on the `hosts` run `workloads` while `faults` strike,
//! and each history is checked against docs/semantics.md. There is no kernel, so nothing here tests the mount.

/// Prints a line of the trace, if one is wanted.
macro_rules! trace {
    ($($text:tt)*) => {
        if $crate::world::world().is_traced.get() {
            let (time, node) = ($crate::scheduler::peek_at_time().as_secs_f64(), $crate::scheduler::process().node);
            println!("{time:10.6} {node:?} {}", format_args!($($text)*));
        }
    };
}

/// Ends the run, because a promise has been broken.
macro_rules! violation {
    ($($text:tt)*) => { $crate::scheduler::fail(format!($($text)*)) };
}

macro_rules! ensure {
    ($holds:expr, $($text:tt)*) => {
        if !$holds {
            violation!($($text)*)
        }
    };
}

mod audit;
mod calls;
mod descriptor;
mod dice;
mod doubts;
mod durable;
mod faults;
mod hosts;
mod metas;
mod models;
mod ordered;
mod pages;
mod scheduler;
mod workloads;
mod world;

use std::ops::{ControlFlow, Range};
use std::sync::{LazyLock, Mutex};

use catena_types::sabotage::Bug;
pub use scheduler::Totals;

/// How to run a seed.
#[derive(Clone, Copy, Default)]
pub struct Options {
    /// Print every call, message, write and fault. That changes nothing in the run.
    pub is_traced: bool,
    pub planted: Option<Bug>,
    /// Also fail for the open bugs that the checks otherwise pass over.
    pub reports_known_issues: bool,
    /// One of [`workloads()`], in place of those that the seed would choose.
    pub workload: Option<&'static str>,
}

pub fn workloads() -> impl Iterator<Item = &'static str> {
    workloads::ALL.iter().map(|(name, ..)| *name)
}

/// The error says which promise was broken.
pub fn run(seed: u64, options: Options) -> Result<Totals, String> {
    if !catena_os::simulation::IS_POSSIBLE {
        return Err("a build without debug assertions cannot simulate; use --profile simulation".into());
    }
    LazyLock::force(&world::CREDENTIALS);
    // A run's state is local to its thread.
    let run = move || {
        #[cfg(debug_assertions)]
        options.planted.into_iter().for_each(Bug::plant);
        world::world().is_traced.set(options.is_traced);
        world::world().reports_known_issues.set(options.reports_known_issues);
        let outcome = scheduler::simulate(seed, move || world::run(options.workload));
        if options.is_traced {
            println!("{outcome:?}");
        }
        outcome
    };
    std::thread::spawn(run).join().expect("the scheduler does not panic")
}

/// Runs the seeds on all cores, and passes each outcome to `take` until that breaks off.
pub fn campaign(
    seeds: Range<u64>,
    options: Options,
    take: impl FnMut(u64, Result<Totals, String>) -> ControlFlow<()> + Send,
) {
    let (seeds, take) = (Mutex::new(seeds), Mutex::new(take));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            let outcome = run(seed, options);
            if take.lock().unwrap()(seed, outcome).is_break() {
                *seeds.lock().unwrap() = 0..0;
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
}

//! The thread that makes up for what the kernel leaves undone over io_uring: it fetches stranded requests, and finds the
//! signals for which no `INTERRUPT` comes. It also clears up after ring threads, and starts those that could not be started.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_setaffinity};

use super::Workers;
use super::rings::LeftEntry;
use crate::fuse::{ThreadState, own_calls};

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// Most doubts end sooner by themselves.
const DOUBT_INTERVAL: Duration = Duration::from_micros(500);

pub(super) enum Chore {
    ResolveDoubts,
    Join(JoinHandle<()>, LeftEntry),
}

pub(super) fn keep(workers: &'static Workers, chores: &Receiver<Chore>) {
    let (rings, mut left_entries, mut last_round) = (workers.rings(), Vec::new(), Instant::now());
    let mut fetchers = Vec::from_iter(rings.queues.iter().map(|_| None::<(JoinHandle<()>, Instant)>));
    while !rings.is_unmounted.load(Relaxed) {
        let first = match rings.queues.iter().any(|queue| queue.is_in_doubt()) {
            true => None,
            false => chores.recv_timeout(ROUND_INTERVAL).ok(),
        };
        for chore in first.into_iter().chain(chores.try_iter()) {
            if let Chore::Join(thread, left) = chore {
                thread.join().expect("a panic ends the process");
                left_entries.push(left);
            }
        }
        left_entries = left_entries.into_iter().filter_map(|it| workers.take_over_entry(it).err()).collect();
        let suspects =
            Vec::from_iter((0..fetchers.len()).filter(|&core| rings.queues[core].may_strand_requests()));
        std::thread::sleep(DOUBT_INTERVAL);
        for core in suspects.into_iter().filter(|&core| rings.queues[core].may_strand_requests()) {
            // A fetcher's own request can be stranded.
            let is_over = |(thread, began): &(JoinHandle<()>, Instant)| {
                thread.is_finished() || began.elapsed() > 20 * DOUBT_INTERVAL
            };
            if workers.gate.is_open() && fetchers[core].as_ref().is_none_or(is_over) {
                let thread =
                    Builder::new().name("ring-fetcher".into()).spawn(move || fetch_stranded(workers, core));
                fetchers[core] = thread.ok().map(|thread| (thread, Instant::now()));
            }
        }
        if last_round.elapsed() >= ROUND_INTERVAL {
            last_round = Instant::now();
            (0..rings.queues.len()).for_each(|core| workers.add_ring_threads(core));
            find_early_signals(workers);
        }
    }
}

/// Makes requests from the core, since each reply there fetches a request that is waiting.
fn fetch_stranded(workers: &Workers, core: usize) {
    let (queue, mut only_core) = (&workers.rings().queues[core], CpuSet::new());
    only_core.set(core);
    if sched_setaffinity(None, &only_core).is_err() {
        return queue.dismiss_doubt();
    }
    while queue.may_strand_requests() {
        if own_calls::make_request().is_err() {
            return std::thread::sleep(ROUND_INTERVAL);
        }
    }
}

/// The kernel reports no signal that came before the request was received. Such a caller is in a wait that only a fatal
/// signal ends.
fn find_early_signals(workers: &Workers) {
    for request in workers.calls.take_unexamined(ROUND_INTERVAL / 2) {
        if ThreadState::of(format!("/proc/{}", request.pid).as_ref()) == ThreadState::Blocked {
            let calls = workers.calls.clone();
            let _ =
                Builder::new().name("signalled".into()).spawn(move || calls.watch_signalled(request.unique));
        }
    }
}

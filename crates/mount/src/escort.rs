//! One thread's run of short writes is served on that thread's own core.
//!
//! Such a write costs little but two wake-ups, and each is slowest on an idle core. So one receiver, the *escort*,
//! moves to the caller's core, and replies under the idle policy: the kernel then takes that core for free, and wakes
//! the caller there. When the caller next sleeps, its request is waiting and the escort goes on. Neither core nor
//! escort ever falls asleep.
//!
//! The kernel would wake any other receiver that waits in it, so they stand by here.
//!
//! Invariants:
//! - Any other request ends the run, and so do two writes at once and a pause of [`LAPSE`]. No call waits longer than
//!   that for a stuck escort.
//! - The escort holds no lock while it has the idle policy, and takes it only while cores are to spare.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use catena_wire::Processor;
use parking_lot::{Condvar, Mutex};

use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::{Device, caller};
use crate::spin::has_spare_cores;

/// Longer writes are answered early, and the caller then has use for a core of its own.
const MOST_BYTES: usize = 1 << 20;
/// A run begins after this many requests.
const STRETCH: u64 = 32;
const LAPSE: Duration = Duration::from_millis(2);

/// Leaving the idle policy takes privileges, so a thread that is not needed afterwards tries it.
static MAY_IDLE: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: it takes no pointer.
    let is_usual = || unsafe { libc::sched_getscheduler(0) } == libc::SCHED_OTHER;
    let trial = move || is_usual() && set_policy(libc::SCHED_IDLE) && set_policy(libc::SCHED_OTHER);
    std::thread::Builder::new().spawn(trial).is_ok_and(|thread| thread.join().unwrap_or(false))
});

#[derive(Default)]
pub struct Runs {
    latest: Mutex<Option<Run>>,
    ended: Condvar,
}

#[derive(Clone, Copy)]
struct Run {
    caller: u32,
    requests: u64,
    is_answered: bool,
    /// The caller's next request was waiting as soon as the escort had replied.
    is_beside_caller: bool,
    lapses_at: Instant,
}

impl Run {
    fn is_on(&self, now: Instant) -> bool {
        self.requests >= STRETCH && now < self.lapses_at
    }
}

impl Runs {
    /// For every request that is received. Returns whether it counts towards a run, and so must go to [`Self::reply`].
    pub fn note(&self, header: &InHeader, length: usize) -> bool {
        // Callers in another process namespace are all 0.
        let is_short_write = header.opcode == opcode::WRITE && length < MOST_BYTES && header.pid != 0;
        let counts = is_short_write && *MAY_IDLE && has_spare_cores();
        self.follow(counts.then_some(header.pid), Instant::now());
        counts
    }

    fn follow(&self, caller: Option<u32>, now: Instant) {
        let mut latest = self.latest.lock();
        let earlier =
            latest.filter(|run| Some(run.caller) == caller && run.is_answered && now < run.lapses_at);
        let requests = earlier.map_or(1, |run| run.requests + 1);
        let is_beside_caller = earlier.is_some_and(|run| run.is_beside_caller);
        *latest = caller.map(|caller| Run {
            caller,
            requests,
            is_answered: false,
            is_beside_caller,
            lapses_at: now + LAPSE,
        });
        if earlier.is_none() {
            self.ended.notify_all();
        }
    }

    /// Returns the run, if it is on.
    fn note_answer(&self, now: Instant) -> Option<Run> {
        let mut latest = self.latest.lock();
        latest.as_mut()?.is_answered = true;
        latest.filter(|run| run.is_on(now))
    }

    /// `is_alone` says that no other receiver was waiting in the kernel. Returns whether this thread is the escort.
    pub fn reply(&self, device: &Device, unique: u64, answer: &[u8], is_alone: bool) -> bool {
        let mut run = self.note_answer(Instant::now()).filter(|_| is_alone);
        if run.take_if(|_| device.is_ready()).is_some() {
            self.follow(None, Instant::now());
        }
        let Some(run) = run else {
            device.reply(unique, Ok(answer));
            return false;
        };
        let callers = run.is_beside_caller.then(Processor::current).or_else(|| caller::processor(run.caller));
        // Or the next core to fall idle would take this thread, which seems to be waiting for one.
        callers.unwrap_or_else(Processor::current).run(|| {
            set_policy(libc::SCHED_IDLE);
            device.reply(unique, Ok(answer));
            set_policy(libc::SCHED_OTHER);
        });
        let is_beside_caller = device.is_ready();
        self.latest.lock().iter_mut().for_each(|run| run.is_beside_caller = is_beside_caller);
        true
    }

    pub fn is_on(&self) -> bool {
        self.latest.lock().is_some_and(|run| run.is_on(Instant::now()))
    }

    /// Returns once there is no run.
    pub fn stand_by(&self) {
        let mut latest = self.latest.lock();
        while let Some(run) = latest.filter(|run| run.is_on(Instant::now())) {
            self.ended.wait_until(&mut latest, run.lapses_at);
        }
    }
}

/// For the calling thread, which keeps its niceness.
fn set_policy(policy: libc::c_int) -> bool {
    // SAFETY: the parameters are integers, which must be zero for these policies, and outlive the call.
    unsafe { libc::sched_setscheduler(0, policy, &std::mem::zeroed()) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(runs: &Runs, caller: Option<u32>, now: Instant) -> bool {
        runs.follow(caller, now);
        runs.note_answer(now).is_some()
    }

    #[test]
    fn a_run_is_a_stretch_of_one_callers_writes_each_after_the_answer_to_the_last() {
        let (runs, now) = (Runs::default(), Instant::now());
        let begin = || {
            runs.follow(None, now);
            assert!((1..STRETCH).all(|_| !write(&runs, Some(7), now)) && write(&runs, Some(7), now));
        };
        for (caller, pause) in [(Some(8), Duration::ZERO), (None, Duration::ZERO), (Some(7), LAPSE)] {
            begin();
            assert!(!write(&runs, caller, now + pause));
        }
        begin();
        runs.follow(Some(7), now);
        assert!(!write(&runs, Some(7), now));
    }

    #[test]
    fn those_who_stand_by_are_let_go_by_a_stuck_escort_and_by_another_request() {
        let runs = Runs::default();
        let begin_at = |now| (0..STRETCH).for_each(|_| _ = write(&runs, Some(7), now));
        begin_at(Instant::now());
        runs.stand_by();
        begin_at(Instant::now() + Duration::from_secs(3600));
        std::thread::scope(|scope| {
            scope.spawn(|| runs.stand_by());
            assert!(runs.is_on());
            runs.follow(None, Instant::now());
        });
    }
}

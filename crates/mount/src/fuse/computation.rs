//! Tells a running thread that has gone on to other work from one that is still in the kernel, submitting a call.
//!
//! `/proc` shows no system call for a running thread, and run time alone proves nothing: each page of a buffer that has
//! never been touched costs a fault when it is pinned, and 16 MiB of them can take over 20 ms.

use std::time::Duration;

use super::caller::{MAX_RUN_TIME_BEFORE_SLEEP, run_time, stat_fields};

/// The places of these counts in a thread's `stat`.
const MINOR_FAULTS: usize = 7;
const MAJOR_FAULTS: usize = 9;
pub(super) const USER_TICKS: usize = 11;
const TICK: Duration = Duration::from_millis(10);
/// No call transfers more than 2 GiB.
const MAX_PAGES_OF_A_CALL: u64 = (2 << 30) / 4096;
/// The kernel divides a thread's run time between itself and the program by sampling. Up to one part in this many is
/// taken to be on the wrong side.
const SAMPLING_ERROR: u32 = 8;

/// A request does not wait for longer than this much of its thread's run time. A thread that allocates memory can fault for ever.
const MAX_RUN_TIME_FOR_A_REQUEST: Duration = Duration::from_millis(100);

/// What one thread has done since it started.
#[derive(Clone, Copy, Default)]
struct Usage {
    run_time: Duration,
    user_time: Duration,
    faults: u64,
}

impl Usage {
    fn of(thread: u32) -> Option<Self> {
        let [minor, major, ticks] = stat_fields(thread, [MINOR_FAULTS, MAJOR_FAULTS, USER_TICKS])?;
        let user_time = TICK.saturating_mul(ticks.try_into().ok()?);
        Some(Self { run_time: run_time(thread)?, user_time, faults: minor + major })
    }
}

/// Watches a running thread.
pub struct Computation {
    thread: u32,
    first: Usage,
    at_last_fault: Usage,
}

impl Computation {
    /// `None` if the thread cannot be inspected.
    pub fn of(thread: u32) -> Option<Self> {
        Usage::of(thread).map(|first| Self { thread, first, at_last_fault: first })
    }

    /// Whether the thread has left the submission that it may have been in at the first look.
    pub fn is_seen(&mut self) -> Option<bool> {
        Usage::of(self.thread).map(|now| self.is_shown_by(now))
    }

    /// As [`Self::is_seen`], for a look that holds up a request. Its caller must be safe with a thread that is still submitting.
    pub fn is_seen_or_overdue(&mut self) -> Option<bool> {
        Usage::of(self.thread).map(|now| self.is_shown_by(now) || self.is_overdue(now))
    }

    fn is_overdue(&self, now: Usage) -> bool {
        now.run_time.saturating_sub(self.first.run_time) > MAX_RUN_TIME_FOR_A_REQUEST
    }

    fn is_shown_by(&mut self, now: Usage) -> bool {
        if now.faults != self.at_last_fault.faults {
            self.at_last_fault = now;
        }
        let slack = now.run_time.saturating_sub(self.first.run_time) / SAMPLING_ERROR;
        now.run_time.saturating_sub(self.at_last_fault.run_time) > MAX_RUN_TIME_BEFORE_SLEEP
            || now.user_time.saturating_sub(self.first.user_time) > MAX_RUN_TIME_BEFORE_SLEEP + slack
            || now.faults.saturating_sub(self.first.faults) > MAX_PAGES_OF_A_CALL
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;
    use crate::fuse::own_calls::this_thread;

    /// The first of the looks, which are 5 ms apart, that shows a computation.
    fn first_verdict(user_share: f32, faults_per_look: u64) -> Option<u32> {
        let mut watched = Computation { thread: 0, first: Usage::default(), at_last_fault: Usage::default() };
        (1..=400).find(|&look| {
            let run_time = look * Duration::from_millis(5);
            let faults = u64::from(look) * faults_per_look;
            watched.is_shown_by(Usage { run_time, user_time: run_time.mul_f32(user_share), faults })
        })
    }

    #[test]
    fn pinning_untouched_memory_is_no_computation_however_long_it_takes() {
        assert_eq!([0.0, 0.1].map(|misattributed| first_verdict(misattributed, 1000)), [None; 2]);
    }

    #[test]
    fn running_without_faults_or_in_the_program_is_a_computation() {
        assert_eq!([first_verdict(0.0, 0), first_verdict(1.0, 1000)], [Some(5); 2]);
    }

    #[test]
    fn a_threads_time_leaves_out_its_siblings() {
        let ((tell, told), (_running, ended)) = (channel(), channel::<()>());
        std::thread::spawn(move || (tell.send(this_thread()), ended.recv()));
        let (idle, user_time) =
            (told.recv().unwrap(), |thread| stat_fields(thread, [USER_TICKS]).unwrap()[0]);
        while user_time(this_thread()) < 10 {
            (0..100_000).for_each(|step| _ = std::hint::black_box(step));
        }
        assert!(user_time(idle) < 10);
    }
}

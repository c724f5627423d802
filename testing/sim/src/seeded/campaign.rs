//! Many seeds, on many threads.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::{Coverage, Report, run};

/// After so many failures, more would say nothing new.
const ENOUGH_FAILURES: u64 = 20;

thread_local!(static SEED: Cell<Option<u64>> = const { Cell::new(None) });

/// The seed that this thread is running, for a panic hook to name when production code fails an assertion.
pub fn current_seed() -> Option<u64> {
    SEED.get()
}

/// The sums over many seeds. If all pass, they do not depend on the number of threads.
#[derive(Clone, Debug, Default)]
pub struct Campaign {
    pub passed: u64,
    pub failures: Vec<(u64, String)>,
    pub trace_hash: u64,
    pub events: u64,
    pub simulated: Duration,
    /// With its seed.
    pub longest_recovery: (Duration, u64),
    /// After one fault alone, with its seed.
    pub longest_stall: (Duration, u64),
    pub coverage: Coverage,
}

impl Campaign {
    fn of(seed: u64, outcome: Result<Report, String>) -> Self {
        match outcome {
            Ok(Report { trace_hash, events, simulated, recovery, stall, coverage }) => {
                let (failures, longest_recovery) = (Vec::new(), (recovery, seed));
                Self {
                    passed: 1,
                    failures,
                    trace_hash,
                    events,
                    simulated,
                    longest_recovery,
                    longest_stall: (stall, seed),
                    coverage,
                }
            }
            Err(violation) => Self { failures: vec![(seed, violation)], ..Self::default() },
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.passed += other.passed;
        self.failures.extend(other.failures);
        self.failures.sort();
        self.trace_hash = self.trace_hash.wrapping_add(other.trace_hash);
        self.events += other.events;
        self.simulated += other.simulated;
        self.longest_recovery = self.longest_recovery.max(other.longest_recovery);
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.coverage.merge(&other.coverage);
        self
    }
}

pub fn campaign(seeds: Range<u64>, threads: usize) -> Campaign {
    let (next, failures) = (AtomicU64::new(seeds.start), AtomicU64::new(0));
    let work = || {
        let claimed = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let wanted = claimed.take_while(|seed| *seed < seeds.end && failures.load(Relaxed) < ENOUGH_FAILURES);
        wanted.fold(Campaign::default(), |sum, seed| {
            SEED.set(Some(seed));
            let outcome = run(seed, false);
            failures.fetch_add(outcome.is_err().into(), Relaxed);
            sum.merge(Campaign::of(seed, outcome))
        })
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.max(1)).map(|_| scope.spawn(work)).collect();
        let sums = workers.into_iter().map(|worker| worker.join().expect("a seed failed an assertion"));
        sums.fold(Campaign::default(), Campaign::merge)
    })
}

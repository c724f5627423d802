//! Waiting on the processor, for what is about to happen.
//!
//! Waking a thread on an idle core takes tens of microseconds, in a virtual machine above all, and that is most of
//! what a small request costs. So a thread that expects something within such a time spins, but only while cores
//! are plainly to spare: otherwise it would take one from the very thread that it waits for.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catena_types::Moment;

const CENSUS_INTERVAL: Duration = Duration::from_millis(5);
const LEAST_CORES: usize = 4;

/// A short time in which to spin. It is over from the start on a busy machine.
pub struct Spin {
    until: Instant,
}

impl Spin {
    pub fn up_to(limit: Duration) -> Self {
        Self { until: Instant::now() + if has_spare_cores() { limit } else { Duration::ZERO } }
    }

    /// Pauses for an instant. Returns false once the time is over.
    pub fn goes_on(&self) -> bool {
        // The caller that has just been answered is often woken on this very core.
        std::thread::yield_now();
        Instant::now() < self.until
    }
}

/// Whether the whole machine's runnable threads would leave a quarter of this process's cores idle.
pub fn has_spare_cores() -> bool {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    static NEXT_CENSUS_NS: AtomicU64 = AtomicU64::new(0);
    static VERDICT: AtomicBool = AtomicBool::new(false);
    let now = Moment::now().0;
    if *CORES >= LEAST_CORES && now.as_nanos() as u64 >= NEXT_CENSUS_NS.load(Relaxed) {
        NEXT_CENSUS_NS.store((now + CENSUS_INTERVAL).as_nanos() as u64, Relaxed);
        VERDICT.store(runnable_threads().is_some_and(|threads| 4 * threads <= 3 * *CORES), Relaxed);
    }
    VERDICT.load(Relaxed)
}

fn runnable_threads() -> Option<usize> {
    static LOAD: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/loadavg").ok());
    let mut line = [0; 128];
    let length = LOAD.as_ref()?.read_at(&mut line, 0).ok()?;
    str::from_utf8(&line[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_census_counts_at_least_its_own_thread() {
        assert!(runnable_threads().is_some_and(|threads| threads >= 1));
    }
}

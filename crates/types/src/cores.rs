//! This process's cores, and whether some are idle, for work that saves time at the cost of processor time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::Moment;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// A busy machine has lulls, in which spinning and small steps would take cores that are needed a moment later.
const BUSY_SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
const MIN_CORES: usize = 4;

/// Both are read before any thread is pinned.
static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static ALLOWED: OnceLock<CpuSet> = OnceLock::new();

/// How many cores this process may use.
pub fn core_count() -> usize {
    *CORES
}

/// Keeps this thread on one core, and returns true, if the process may use that core. Threads that it starts inherit
/// the pin, so those that last must call [`unpin`].
pub fn pin_to_core(core: usize) -> bool {
    LazyLock::force(&CORES);
    let mut only_core = CpuSet::new();
    only_core.set(core);
    ALLOWED.get_or_init(|| sched_getaffinity(None).unwrap_or_default()).is_set(core)
        && sched_setaffinity(None, &only_core).is_ok()
}

pub fn unpin() {
    ALLOWED.get().inspect(|allowed| _ = sched_setaffinity(None, allowed));
}

/// Whether the whole machine's runnable threads would leave a quarter of this process's cores idle.
pub fn has_spare_cores() -> bool {
    static NEXT_SAMPLE_NS: AtomicU64 = AtomicU64::new(0);
    static HAS_SPARE_CORES: AtomicBool = AtomicBool::new(false);
    if catena_os::simulation::scheduler().is_some() {
        return catena_os::random();
    }
    if crate::knob(9) {
        return false;
    }
    let now = Moment::now().0;
    if *CORES >= MIN_CORES && now.as_nanos() as u64 >= NEXT_SAMPLE_NS.load(Relaxed) {
        NEXT_SAMPLE_NS.store((now + SAMPLE_INTERVAL).as_nanos() as u64, Relaxed);
        let has_spare = runnable_threads().is_some_and(|threads| 4 * threads <= 3 * *CORES);
        HAS_SPARE_CORES.store(has_spare, Relaxed);
        if !has_spare {
            NEXT_SAMPLE_NS.store((now + BUSY_SAMPLE_INTERVAL).as_nanos() as u64, Relaxed);
        }
    }
    HAS_SPARE_CORES.load(Relaxed)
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
    fn the_count_of_runnable_threads_includes_the_caller() {
        assert!(runnable_threads().is_some_and(|threads| threads >= 1));
    }
}

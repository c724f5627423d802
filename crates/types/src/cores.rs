//! Whether this machine has idle cores, for work that saves time at the cost of processor time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::Moment;

const CENSUS_INTERVAL: Duration = Duration::from_millis(5);
const MIN_CORES: usize = 4;

/// Whether the whole machine's runnable threads would leave a quarter of this process's cores idle.
pub fn has_spare_cores() -> bool {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    static NEXT_CENSUS_NS: AtomicU64 = AtomicU64::new(0);
    static VERDICT: AtomicBool = AtomicBool::new(false);
    let now = Moment::now().0;
    if *CORES >= MIN_CORES && now.as_nanos() as u64 >= NEXT_CENSUS_NS.load(Relaxed) {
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

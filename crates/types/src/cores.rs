//! Whether this machine has idle cores, for work that saves time at the cost of processor time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::Moment;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const MIN_CORES: usize = 4;

/// Whether the whole machine's runnable threads would leave a quarter of this process's cores idle.
pub fn has_spare_cores() -> bool {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    static NEXT_SAMPLE_NS: AtomicU64 = AtomicU64::new(0);
    static HAS_SPARE_CORES: AtomicBool = AtomicBool::new(false);
    let now = Moment::now().0;
    if *CORES >= MIN_CORES && now.as_nanos() as u64 >= NEXT_SAMPLE_NS.load(Relaxed) {
        NEXT_SAMPLE_NS.store((now + SAMPLE_INTERVAL).as_nanos() as u64, Relaxed);
        HAS_SPARE_CORES.store(runnable_threads().is_some_and(|threads| 4 * threads <= 3 * *CORES), Relaxed);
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

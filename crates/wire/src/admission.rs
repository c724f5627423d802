//! Holds the readers of hot chunks asleep while the host has more runnable threads than processors.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const LEAST_BYTES_PER_SECOND: f64 = 100e6;

/// `CATENA_ADMIT` is the number of runnable threads allowed for each processor.
static MODE: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("CATENA_ADMIT").ok());
static MOST_RUNNABLE: LazyLock<Option<usize>> = LazyLock::new(|| {
    let processors = std::thread::available_parallelism().ok()?.get();
    Some((MODE.as_ref()?.parse::<f64>().ok()? * processors as f64) as usize)
});
static TURN: Mutex<()> = Mutex::new(());

fn runnable() -> Option<usize> {
    static LOAD: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/loadavg").ok());
    let mut text = [0; 64];
    let length = LOAD.as_ref()?.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
}

pub fn admit(bytes: usize) {
    let Some(most) = *MOST_RUNNABLE else { return };
    let _turn = TURN.lock();
    let until = Instant::now() + Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_SECOND);
    while runnable().is_some_and(|runnable| runnable > most) && Instant::now() < until {
        std::thread::sleep(Duration::from_micros(100));
    }
}

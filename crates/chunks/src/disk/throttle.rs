//! Gives a drive a bandwidth of its own, so that many drives on one disk behave like separate devices.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// While a drive's directory has this file, its data moves at the MiB/s written there. Zero stalls it.
/// It has no effect without [`Options::inject_faults`](crate::Options::inject_faults).
pub const THROTTLE_FILE: &str = "throttle";
const REREAD_INTERVAL: Duration = Duration::from_millis(100);

/// Delays a drive's transfers to the rate in its [`THROTTLE_FILE`], in the order of their arrival.
pub struct Throttle {
    path: Option<PathBuf>,
    depth: AtomicUsize,
    queue: Mutex<Queue>,
    next_served: Condvar,
}

struct Queue {
    bytes_per_second: Option<f64>,
    reread_at: Instant,
    next_ticket: u64,
    serving: u64,
    /// When the device finishes what it has begun. Counting from here makes up for late wake-ups.
    busy_until: Instant,
}

/// Counts towards the queue's depth until it is dropped.
pub struct Transfer<'a>(&'a AtomicUsize);

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Throttle {
    /// Without a directory it only counts transfers.
    pub fn new(directory: Option<&Path>) -> Self {
        let now = Instant::now();
        let queue =
            Queue { bytes_per_second: None, reread_at: now, next_ticket: 0, serving: 0, busy_until: now };
        Self {
            path: directory.map(|directory| directory.join(THROTTLE_FILE)),
            depth: 0.into(),
            queue: queue.into(),
            next_served: Condvar::new(),
        }
    }

    pub fn depth(&self) -> usize {
        self.depth.load(Ordering::Relaxed)
    }

    /// Waits until the device would have moved `bytes`, after all that was asked of it earlier.
    pub fn admit(&self, bytes: u64) -> Transfer<'_> {
        self.depth.fetch_add(1, Ordering::Relaxed);
        let arrival = Instant::now();
        let mut queue = self.queue.lock();
        if bytes > 0 && self.rate(&mut queue).is_some() {
            let ticket = queue.next_ticket;
            queue.next_ticket += 1;
            self.next_served.wait_while(&mut queue, |queue| queue.serving != ticket);
            queue.busy_until = queue.busy_until.max(arrival);
            self.serve(&mut queue, bytes as f64);
            queue.serving += 1;
            self.next_served.notify_all();
        }
        Transfer(&self.depth)
    }

    /// Works in slices, so that a new rate applies to a transfer that has begun.
    fn serve(&self, queue: &mut MutexGuard<'_, Queue>, mut bytes: f64) {
        while let Some(rate) = self.rate(queue).filter(|_| bytes >= 1.0) {
            let seconds = (bytes / rate).min(REREAD_INTERVAL.as_secs_f64());
            bytes -= seconds * rate;
            queue.busy_until += Duration::from_secs_f64(seconds);
            let wait = queue.busy_until.saturating_duration_since(Instant::now());
            MutexGuard::unlocked(queue, || thread::sleep(wait));
        }
    }

    /// Reads the file under the lock, or others would slip past at the old rate meanwhile.
    fn rate(&self, queue: &mut Queue) -> Option<f64> {
        let (path, now) = (self.path.as_ref()?, Instant::now());
        if now >= queue.reread_at {
            queue.reread_at = now + REREAD_INTERVAL;
            match fs::read_to_string(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => queue.bytes_per_second = None,
                // A file that is being rewritten may be empty for a moment: keep the old rate.
                text => queue.bytes_per_second = text.ok().and_then(parse_rate).or(queue.bytes_per_second),
            }
        }
        queue.bytes_per_second
    }
}

fn parse_rate(text: String) -> Option<f64> {
    let rate = text.trim().parse::<f64>().ok()? * f64::from(1 << 20);
    (rate.is_finite() && rate.is_sign_positive()).then_some(rate)
}

//! Lets a read's own thread look at its caller's system call, which is far quicker than an inspection on another thread.
//!
//! If the read is asynchronous, its caller may be in `execve` by now. That holds the lock which `/proc` needs, and waits for
//! the read. Its result no longer matters then, so a watcher fails the read, and both threads go on.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::fuse::abi::InHeader;
use crate::fuse::{Device, caller};

const WATCH_INTERVAL: Duration = Duration::from_millis(250);

/// The reads whose threads are looking at their callers.
pub(super) struct Glances {
    device: Arc<Device>,
    /// The callers, by request.
    callers: Mutex<HashMap<u64, u32>>,
    is_watched: OnceLock<bool>,
}

impl Glances {
    pub fn new(device: Arc<Device>) -> Arc<Self> {
        Arc::new(Self { device, callers: Mutex::default(), is_watched: OnceLock::new() })
    }

    /// `look` may read only the caller's `syscall`, `io`, `stat`, `wchan` and `stack`. `None` if the watcher cannot be started.
    pub fn run<T>(self: &Arc<Self>, read: InHeader, look: impl FnOnce() -> T) -> Option<T> {
        let start = || {
            let glances = Arc::downgrade(self);
            std::thread::Builder::new().name("glances".into()).spawn(move || watch(&glances)).is_ok()
        };
        self.is_watched.get_or_init(start).then(|| {
            self.callers.lock().insert(read.unique, read.pid);
            let seen = look();
            self.callers.lock().remove(&read.unique);
            seen
        })
    }
}

fn watch(glances: &Weak<Glances>) {
    while let Some(glances) = glances.upgrade() {
        let callers = glances.callers.lock().clone();
        for (request, thread) in callers {
            if caller::is_between_programs(thread) {
                glances.device.reply(request, Err(Errno::INTR));
            }
        }
        drop(glances);
        std::thread::sleep(WATCH_INTERVAL);
    }
}

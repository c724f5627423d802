//! Keeps other hosts' appends [held back](LongWrite) from one part of a synchronous write to the next.
//!
//! No request says that a call has ended early, so the appends are let through once its caller is gone or long overdue.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use catena_client::LongWrite;
use parking_lot::Mutex;

use super::{MAX_WAIT_FOR_CALLER, Part};
use crate::fuse::caller;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// By inode. The kernel makes one synchronous write to a file at a time.
pub struct LongWrites(Arc<Mutex<HashMap<u64, Entry>>>);

struct Entry {
    /// The part that is being served has a copy.
    long_write: Arc<LongWrite>,
    thread: u32,
    last_served: Instant,
}

impl LongWrites {
    pub fn start() -> std::io::Result<Self> {
        let entries = Arc::default();
        let watched = Arc::downgrade(&entries);
        std::thread::Builder::new().name("long-writes".into()).spawn(move || watch(&watched))?;
        Ok(Self(entries))
    }

    pub fn of(&self, part: &Part) -> Option<Arc<LongWrite>> {
        let entries = self.0.lock();
        entries
            .get(&part.header.node)
            .filter(|it| it.thread == part.header.pid)
            .map(|it| it.long_write.clone())
    }

    pub fn keep(&self, part: &Part, long_write: Arc<LongWrite>) {
        let entry = Entry { long_write, thread: part.header.pid, last_served: Instant::now() };
        let _earlier = self.0.lock().insert(part.header.node, entry);
    }

    pub fn end(&self, part: &Part) {
        let _ended = self.0.lock().remove(&part.header.node);
    }
}

fn watch(entries: &Weak<Mutex<HashMap<u64, Entry>>>) {
    let has_ended = |_: &u64, entry: &mut Entry| {
        if Arc::strong_count(&entry.long_write) > 1 {
            entry.last_served = Instant::now();
        }
        entry.last_served.elapsed() >= MAX_WAIT_FOR_CALLER || caller::has_left_program(entry.thread)
    };
    while entries.upgrade().map(|entries| Vec::from_iter(entries.lock().extract_if(has_ended))).is_some() {
        std::thread::sleep(CHECK_INTERVAL);
    }
}

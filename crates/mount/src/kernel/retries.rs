//! The threads whose `CREATE` has met another host's file, and has been answered with `ESTALE`.
//!
//! The kernel then starts the `open` again, but only once. If the name were gone at the new lookup and back at the new
//! `CREATE`, the application would get the error. So that lookup falls back on the file that the name led to earlier in
//! the same call.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use catena_client::InodeId;
use parking_lot::Mutex;

use super::nodes::Dentry;

/// A call that is repeated later than this can fail with `ESTALE`, if it loses the same race again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retries(Mutex<HashMap<u32, (Dentry, InodeId, Instant)>>);

impl Retries {
    pub fn expect(&self, thread: u32, dentry: Dentry, found: InodeId) {
        let mut retries = self.0.lock();
        retries.retain(|_, (.., since)| since.elapsed() < RETRY_TIMEOUT);
        retries.insert(thread, (dentry, found, Instant::now()));
    }

    /// What the thread's `CREATE` has found at `dentry`. The repeated call may look that name up several times.
    pub fn found_at(&self, thread: u32, dentry: &Dentry) -> Option<InodeId> {
        let retries = self.0.lock();
        let (expected, found, since) = retries.get(&thread)?;
        (expected == dentry && since.elapsed() < RETRY_TIMEOUT).then_some(*found)
    }

    /// The thread's call needs no more lookups of the name.
    pub fn end(&self, thread: u32) {
        self.0.lock().remove(&thread);
    }
}

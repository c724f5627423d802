//! The threads whose `CREATE` has met another host's file, and has been answered with `ESTALE`.
//!
//! The kernel then starts the `open` again, but only once. If the name were gone at the new lookup and back at the new
//! `CREATE`, the application would get the error. So that lookup falls back on the file that the name led to earlier in
//! the same call.
//!
//! Invariant: no later call gets that file. No request marks the end of a call, so the adapter [ends](Retries::end) a retry at
//! every answer after which the kernel may give up the walk, or take it elsewhere.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use catena_client::InodeId;
use parking_lot::Mutex;

use super::nodes::Dentry;

/// A call that is repeated later than this can fail with `ESTALE`, if it loses the same race again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retries {
    by_thread: Mutex<HashMap<u32, (Retry, Instant)>>,
    /// Spares the lock to almost all requests.
    has_any: AtomicBool,
}

/// What a `CREATE` has met.
#[derive(Clone)]
pub struct Retry {
    /// The number of that request.
    pub request: u64,
    pub dentry: Dentry,
    pub found: InodeId,
    /// The directories from the name's parent up to the root.
    pub ancestors: Vec<InodeId>,
}

impl Retries {
    pub fn expect(&self, thread: u32, retry: Retry) {
        let mut retries = self.by_thread.lock();
        retries.insert(thread, (retry, Instant::now()));
        self.has_any.store(true, SeqCst);
    }

    /// The repeated call may look the name up several times.
    pub fn of(&self, thread: u32) -> Option<Retry> {
        self.edit(|retries| retries.get(&thread).map(|(retry, _)| retry.clone()))?
    }

    /// The thread's call needs no more lookups of the name, or may have returned.
    pub fn end(&self, thread: u32) {
        self.edit(|retries| retries.remove(&thread));
    }

    /// Returns `None` if no thread is retrying.
    fn edit<T>(&self, edit: impl FnOnce(&mut HashMap<u32, (Retry, Instant)>) -> T) -> Option<T> {
        let mut retries = self.has_any.load(SeqCst).then(|| self.by_thread.lock())?;
        retries.retain(|_, (_, since)| since.elapsed() < RETRY_TIMEOUT);
        let outcome = edit(&mut retries);
        self.has_any.store(!retries.is_empty(), SeqCst);
        Some(outcome)
    }
}

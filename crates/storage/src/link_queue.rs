//! Counts the large writes that wait for this server's link, in either direction.
//!
//! The manager compares the counts, and tells clients whether a late write would do better on another chain.

use std::collections::BTreeSet;
use std::time::Instant;

use catena_types::heartbeat::QUEUED_AFTER;
use parking_lot::Mutex;

use crate::link_permits::MIN_LARGE_BYTES;

/// The large writes that are being received, or that wait for a permit to be sent on.
#[derive(Default)]
pub struct LinkQueue(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// When each began, and its number.
    by_age: BTreeSet<(Instant, u64)>,
    last_number: u64,
}

/// Keeps a write in the queue until it is dropped.
#[must_use]
pub struct Queued<'a> {
    queue: &'a LinkQueue,
    entry: (Instant, u64),
}

impl LinkQueue {
    /// `None` for a write that is too small to count.
    pub fn join(&self, bytes: usize) -> Option<Queued<'_>> {
        let mut entries = (bytes >= MIN_LARGE_BYTES).then(|| self.0.lock())?;
        entries.last_number += 1;
        let entry = (Instant::now(), entries.last_number);
        entries.by_age.insert(entry);
        Some(Queued { queue: self, entry })
    }

    /// How many writes have been there for [`QUEUED_AFTER`].
    pub fn length(&self, now: Instant) -> u32 {
        self.0.lock().by_age.iter().take_while(|&&(began, _)| now - began >= QUEUED_AFTER).count() as u32
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.queue.0.lock().by_age.remove(&self.entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_writes_that_have_waited_count_and_only_until_they_leave() {
        let (queue, before) = (LinkQueue::default(), Instant::now());
        let [first, _second, _small] = [4 << 20, 1 << 20, 4096].map(|bytes| queue.join(bytes));
        let later = Instant::now() + QUEUED_AFTER;
        assert_eq!([queue.length(before), queue.length(later)], [0, 2]);
        drop(first);
        assert_eq!(queue.length(later), 1);
    }
}

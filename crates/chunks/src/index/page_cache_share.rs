//! Limits how many indexes a process verifies at once, to those that fit in the page cache together.
//!
//! An index is read in order, and then walked. If the others have evicted it meanwhile, the walk reads single pages at
//! random, and takes over ten times as long.

use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// After this long without any index finishing, those in progress are taken to be on hung drives.
const MAX_WAIT: Duration = Duration::from_secs(180);

/// Half of the memory. The cache of chunks has a quarter by default, and is empty at the start.
pub static PAGE_CACHE: LazyLock<PageCache> =
    LazyLock::new(|| PageCache::new(2 * (u64::from(catena_types::default_cache_mib()) << 20)));

pub struct PageCache {
    limit_bytes: u64,
    used_bytes: Mutex<u64>,
    freed: Condvar,
}

pub struct Share<'a>(&'a PageCache, u64);

impl PageCache {
    fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, used_bytes: Mutex::new(0), freed: Condvar::new() }
    }

    /// An index that cannot fit even alone gains nothing by waiting.
    pub fn take(&self, bytes: u64) -> Share<'_> {
        let (bytes, mut used_bytes) =
            (if bytes > self.limit_bytes { 0 } else { bytes }, self.used_bytes.lock());
        while *used_bytes + bytes > self.limit_bytes
            && !self.freed.wait_for(&mut used_bytes, MAX_WAIT).timed_out()
        {}
        *used_bytes += bytes;
        Share(self, bytes)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        *self.0.used_bytes.lock() -= self.1;
        self.0.freed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twelve_indexes_take_turns_in_the_room_for_two() {
        let cache = PageCache::new(25);
        let verify = || {
            let _share = cache.take(10);
            std::thread::sleep(Duration::from_millis(5));
            assert!(*cache.used_bytes.lock() <= 20);
        };
        let _too_large = cache.take(26);
        std::thread::scope(|scope| (0..12).for_each(|_| drop(scope.spawn(verify))));
    }
}

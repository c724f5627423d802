//! Notices that this host is one of a *crowd*: many hosts that wait for the same bytes at once, as when a job restores a model.
//!
//! Hosts in step use only the few chains of the chunks that they have asked for. So in a crowd, a host reads much further
//! ahead and uses all members alike. It does not hedge late answers, because a hedge would only add to full links.
//! A chunk's home turns a crowd away, so that even the first chunk comes from all its members.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catena_types::{InodeId, Moment};

use crate::ChunkClient;

pub const MIN_FELLOW_READERS: u32 = 3;
/// An answer that takes less has not been held up by a full link.
const MIN_WAIT: Duration = Duration::from_millis(20);
/// Reading further ahead disperses a crowd, so its signs become rare. It counts for this long after the last slow answer.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// The last file whose readers were a crowd. A torn pair only misjudges one read.
#[derive(Default)]
pub struct Crowd {
    inode: AtomicU64,
    until_ns: AtomicU64,
}

impl Crowd {
    pub fn observe(&self, inode: InodeId, fellow_readers: u32, waited: Duration) {
        if waited >= MIN_WAIT && (fellow_readers >= MIN_FELLOW_READERS || self.is_reading(inode)) {
            self.inode.store(inode.0, Relaxed);
            self.until_ns.store((Moment::now().0 + REMEMBERED_FOR).as_nanos() as u64, Relaxed);
        }
    }

    pub fn is_reading(&self, inode: InodeId) -> bool {
        self.inode.load(Relaxed) == inode.0 && self.is_present(Moment::now())
    }

    fn is_present(&self, now: Moment) -> bool {
        (now.0.as_nanos() as u64) < self.until_ns.load(Relaxed)
    }
}

impl ChunkClient {
    /// Whether this host has lately shared a full link with others that wanted the same bytes.
    pub fn is_in_a_crowd(&self, now: Moment) -> bool {
        self.0.crowd.is_present(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_needs_both_fellow_readers_and_a_wait_and_is_soon_forgotten() {
        let (crowd, file) = (Crowd::default(), InodeId(7));
        crowd.observe(file, 100, Duration::from_millis(1));
        crowd.observe(file, 1, Duration::from_secs(1));
        assert!(!crowd.is_present(Moment::now()));
        crowd.observe(file, 100, Duration::from_secs(1));
        assert!(crowd.is_reading(file) && !crowd.is_reading(InodeId(8)));
        assert!(!crowd.is_present(Moment::now() + REMEMBERED_FOR));
    }
}

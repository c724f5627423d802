//! Finds the leases that programs have taken with `F_SETLEASE`, of which FUSE is not told.
//!
//! The mount's own `open` of a file would break such a lease, and the signal for that kills a holder that has no handler.
//!
//! `/proc/locks` omits the holders that are outside the mount's PID namespace. Those are hidden callers, which can neither
//! open a file of a live tree nor use its descriptor.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::{DeviceNumber, own_mount};

static READS: SharedReads = SharedReads::new();

/// Each read of `/proc/locks` stops all locking on the machine for tens of milliseconds, and hundreds of write-backs can need one at
/// once. So one read runs at a time, and serves all the callers that came before it began.
struct SharedReads {
    next: Mutex<Option<Arc<OnceLock<Option<String>>>>>,
    turn: Mutex<()>,
}

impl SharedReads {
    const fn new() -> Self {
        Self { next: Mutex::new(None), turn: Mutex::new(()) }
    }

    fn read(&self, read: impl FnOnce() -> Option<String>) -> Arc<OnceLock<Option<String>>> {
        let shared = self.next.lock().get_or_insert_default().clone();
        shared.get_or_init(|| {
            let _turn = self.turn.lock();
            *self.next.lock() = None;
            read()
        });
        shared
    }
}

/// False only if this mount's file with that inode number has no lease.
pub fn may_have_lease(inode: u64) -> bool {
    let Ok(device) = own_mount::number() else { return true };
    let locks = READS.read(|| std::fs::read_to_string("/proc/locks").ok());
    locks.wait().as_ref().is_none_or(|locks| lists_lease(locks, device, inode))
}

fn lists_lease(locks: &str, device: DeviceNumber, inode: u64) -> bool {
    let file = format!(" {}:{inode} ", device.as_in_proc());
    locks.lines().any(|line| (line.contains(" LEASE ") || line.contains(" DELEG ")) && line.contains(&file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_callers_that_come_during_a_read_share_the_next() {
        let (reads, count) = (SharedReads::new(), Mutex::new(0));
        let read = || {
            *count.lock() += 1;
            Some("later".to_string())
        };
        std::thread::scope(|scope| {
            reads.read(|| {
                for _ in 0..8 {
                    scope.spawn(|| assert_eq!(reads.read(read).wait().as_deref(), Some("later")));
                }
                while reads.next.lock().as_ref().map(Arc::strong_count) != Some(9) {
                    std::thread::yield_now();
                }
                Some("earlier".into())
            });
        });
        assert_eq!(*count.lock(), 1);
    }

    #[test]
    fn only_a_lease_on_the_same_inode_counts() {
        let locks =
            "1: LEASE  ACTIVE    WRITE 90 00:2f:17 0 EOF\n2: FLOCK  ADVISORY  WRITE 91 00:2f:7 0 EOF\n";
        assert_eq!(
            [17, 7, 1].map(|inode| lists_lease(locks, DeviceNumber(0, 47), inode)),
            [true, false, false]
        );
        assert!(!lists_lease(locks, DeviceNumber(7, 47), 17));
    }
}

//! Finds the leases that programs have taken with `F_SETLEASE`, of which FUSE is not told.
//!
//! The mount's own `open` of a file would break such a lease, and the signal for that kills a holder that has no handler.
//!
//! `/proc/locks` omits the holders that are outside the mount's PID namespace. Those are hidden callers, which can neither
//! open a file of a live tree nor use its descriptor.

use super::{DeviceNumber, own_mount};

/// False only if this mount's file with that inode number has no lease.
pub fn may_have_lease(inode: u64) -> bool {
    let Ok(device) = own_mount::number() else { return true };
    std::fs::read_to_string("/proc/locks").map_or(true, |locks| lists_lease(&locks, device, inode))
}

fn lists_lease(locks: &str, device: DeviceNumber, inode: u64) -> bool {
    let file = format!(" {}:{inode} ", device.as_in_proc());
    locks.lines().any(|line| (line.contains(" LEASE ") || line.contains(" DELEG ")) && line.contains(&file))
}

#[cfg(test)]
mod tests {
    use super::*;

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

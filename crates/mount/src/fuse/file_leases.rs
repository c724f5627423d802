//! Finds the leases that programs have taken with `F_SETLEASE`, of which FUSE is not told.
//!
//! The mount's own `open` of a file would break such a lease, and the signal for that kills a holder that has no handler.
//!
//! `/proc/locks` omits the holders that are outside the mount's PID namespace. Those are hidden callers, which can neither
//! open a file of a live tree nor use its descriptor.

/// False only if no file with this inode number has a lease, in any file system.
pub fn may_have_lease(inode: u64) -> bool {
    std::fs::read_to_string("/proc/locks").map_or(true, |locks| lists_lease(&locks, inode))
}

fn lists_lease(locks: &str, inode: u64) -> bool {
    let file = format!(":{inode} ");
    locks.lines().any(|line| (line.contains(" LEASE ") || line.contains(" DELEG ")) && line.contains(&file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lease_on_the_same_inode_counts() {
        let locks =
            "1: LEASE  ACTIVE    WRITE 90 00:2f:17 0 EOF\n2: FLOCK  ADVISORY  WRITE 91 00:2f:7 0 EOF\n";
        assert_eq!([17, 7, 1].map(|inode| lists_lease(locks, inode)), [true, false, false]);
    }
}

//! Code that is built and tested, and that no cluster runs yet.
//!
//! A *gate* is shut in every build that ships, at every [format level](crate::FormatLevel). Only a test can open one, and
//! only for its own thread. To open a gate for good, delete its variant. If it has a [`Feature`](crate::Feature), give that
//! a level which no release with the gate shut knows.

/// A mechanism that is switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gate {
    /// Gains: reads go on for an hour without a manager or a meta server, and not for 2 to 10 s.
    /// Shut because only chains and the manager have their part. Open it once hosts extend their leases, a restore waits for
    /// the promises before it surveys the chains, and `catena confirm-off` exists. See journal/leases-through-outages.md.
    LeasesThroughOutages,
    /// Gains: files that were written a minute before a power cut can be read while their chains are unproven.
    /// Shut because meta cannot yet say which files those are. Open it once meta does, and a restore after a power cut has
    /// been tested. See journal/settled-files.md.
    SettledFiles,
    /// Gains: a short append writes 15 KiB to the drives, and not 72 KiB.
    /// Shut because only single drives have been tested with it. Open it once a whole cluster has been, through
    /// power cuts and a rollback of the release. See journal/short-appends.md.
    ShortAppends,
    /// Gains: meta deletes 15,000 chunks a second, with one request for many chains.
    /// Shut because meta's collector does not send such requests. Open it once the collector does, with the last epoch of
    /// its own era. See journal/requests-for-each-drive.md.
    RequestsForManyChains,
    /// Gains: a small change takes one sync and not two, because the witnesses save it while etcd does.
    /// Shut because meta does not send or recover such groups. Open it once meta does, with the store's checksums in them.
    /// See journal/small-changes.md.
    NextGroups,
    /// Gains: a server with several interfaces on one subnet sends through each of them.
    /// Shut because the package does not yet install the ARP settings that this needs.
    /// Open it once it does. See journal/real-networks.md.
    OwnInterfaces,
}

#[cfg(all(feature = "sabotage", debug_assertions))]
thread_local!(static OPEN: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

#[cfg(all(feature = "sabotage", debug_assertions))]
impl Gate {
    pub fn is_open(self) -> bool {
        OPEN.get() >> self as u32 & 1 == 1
    }

    /// Opens the gate on this thread, until the result is dropped.
    #[must_use]
    pub fn open_in_test(self) -> impl Drop {
        struct Restore(u32);
        impl Drop for Restore {
            fn drop(&mut self) {
                OPEN.set(self.0);
            }
        }
        Restore(OPEN.replace(OPEN.get() | 1 << self as u32))
    }
}

#[cfg(not(all(feature = "sabotage", debug_assertions)))]
impl Gate {
    #[inline]
    pub const fn is_open(self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use crate::{Feature, FormatLevel};

    #[test]
    fn no_level_allows_a_feature_whose_gate_is_shut() {
        use Feature::*;
        for feature in [LeasesThroughOutages, SettledFiles, ShortAppends, RequestsForManyChains, NextGroups] {
            assert!(
                feature.level() > FormatLevel(6) && !FormatLevel(u16::MAX).allows(feature),
                "{feature:?}"
            );
        }
    }
}

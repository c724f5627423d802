//! Spares a directory's permission checks the lease on its times.
//!
//! The kernel fetches all the attributes of each directory on a path, but checks only the owners and the mode, which the
//! names lease covers. The times and the link count need a `Cached` lease. That lasts a second, every new entry recalls it,
//! and a busy directory has none. So without this each component of a path could cost a call.
//!
//! Telling a check from a `stat` costs about a tenth of a call. A directory that is checked often therefore gets its lease.
//! So does one in which a program keeps looking for absent names, since only that lease covers their absence.

use std::time::Duration;

use catena_types::lease_times::DIRECTORY_LEASE;
use catena_types::{InodeId, Moment};

use crate::{Attributes, Client};

/// Of the checks within one lease's length, every so many ask meta.
const MAX_CHECKS_WITHOUT_CALL: u8 = 16;
/// The kernel keeps a second lookup of a name behind the first, where no signal ends the wait. So once a directory's lookups have
/// had no answer for this long, its checks wait for meta instead.
const MAX_LOOKUP_WAIT: Duration = Duration::from_millis(100);

/// A directory's lookups that are at meta.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lookups {
    count: u32,
    unanswered_since: Moment,
}

impl Lookups {
    pub fn begin(&mut self, now: Moment) {
        if self.count == 0 {
            self.unanswered_since = now;
        }
        self.count += 1;
    }

    pub fn end(&mut self) {
        self.count -= 1;
    }

    fn are_stalled(&self, now: Moment) -> bool {
        self.count > 0 && now - self.unanswered_since >= MAX_LOOKUP_WAIT
    }
}

/// A directory's recent checks that found no lease on its times.
#[derive(Clone, Copy, Default)]
pub(crate) struct Checks {
    since: Moment,
    count: u8,
    /// The lookups since then that have found nothing, and that no create has followed.
    misses: u8,
}

impl Checks {
    pub fn are_recent(&self, now: Moment) -> bool {
        self.count > 0 && now - self.since < DIRECTORY_LEASE
    }

    pub fn record_miss(&mut self) {
        self.misses = self.misses.saturating_add(1);
    }

    pub fn record_create(&mut self) {
        self.misses = 0;
    }

    /// Counts a check, and returns whether it should ask meta.
    fn is_lease_due(&mut self, now: Moment) -> bool {
        if !self.are_recent(now) {
            *self = Self { since: now, count: 0, misses: 0 };
        }
        let is_due = self.count == MAX_CHECKS_WITHOUT_CALL || self.misses > 1;
        self.count = if is_due { 0 } else { self.count + 1 };
        is_due
    }
}

impl Client {
    /// A directory's attributes for a permission check, if [`Self::getattr`] would have to ask meta and that can be avoided.
    /// They may lack the effect of later entries on the times and the link count. All else is current.
    pub fn attributes_for_check(&self, directory: InodeId) -> Option<Attributes> {
        let inode = self.core.inodes.get(directory)?;
        // In an outage a walk should wait here, where it can be killed and holds no lock of the kernel's.
        if !inode.session.is_connected() {
            return None;
        }
        let mut state = inode.state.lock();
        if state.lookups.are_stalled(Moment::now()) {
            return None;
        }
        let lacks_only_times = state.is_directory() && state.names && !state.knows_contents();
        if !lacks_only_times
            || state.take_absent_names()
            || !inode.session.is_valid()
            || state.checks.is_lease_due(Moment::now())
        {
            return None;
        }
        state.recently_used = true;
        Some(Attributes::new(directory, &state.attributes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_checks_ask_for_a_lease() {
        let calls = |per_lease: u32| {
            let mut checks = Checks::default();
            (0..170).filter(|&it| checks.is_lease_due(Moment(DIRECTORY_LEASE / per_lease * it))).count()
        };
        assert_eq!([1, 10, 1000].map(calls), [0, 0, 10]);
    }

    #[test]
    fn a_program_that_polls_for_a_name_asks_for_a_lease_and_one_that_creates_names_does_not() {
        for creates in [false, true] {
            let mut checks = Checks::default();
            let mut walk = || {
                let is_due = checks.is_lease_due(Moment::ZERO);
                checks.record_miss();
                creates.then(|| checks.record_create());
                is_due
            };
            assert_eq!([(); 3].map(|()| walk()), [false, false, !creates]);
        }
    }
}

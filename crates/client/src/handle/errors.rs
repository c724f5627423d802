//! The errors that one file has had on this host, and which calls report them.
//!
//! There are two kinds of report:
//!
//! - A handle that is open when writes are dropped, or when a lease or a lock is lost, fails from then on.
//! - Dropped writes also leave an *unreported error* on the inode, because the writer may have exited or may never
//!   check. Every call whose success implies that the file is intact (sync, close, rename and link) fails with this
//!   error, through any handle. Only two calls clear it: a sync, which reports it, and a truncation to zero, which
//!   makes it irrelevant. A close cannot clear it: the kernel also closes descriptors at `exec` and at exit, where the
//!   result reaches nobody.
//!
//! A log outlives a loss of nothing but appends. Each open handle's next append fails, and its later ones work. The file
//! can be renamed and linked. Every other error is *lasting*.

use catena_types::Refusal;
use catena_types::sabotage::Bug;
use catena_wire::meta::{self, Unsynced};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One inode's errors. A handle takes a snapshot of the counts when it is opened, and reports whatever has been added
/// since.
#[derive(Default)]
pub(crate) struct FileErrors {
    counts: ErrorCounts,
    latest: Option<Error>,
    unreported: Option<Error>,
    lasting: LastingErrors,
}

/// The errors that a log does not outlive. It is part of the [recovery records](crate::recovery), so its fields cannot
/// change.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastingErrors {
    /// The inode's [`ErrorCounts`] after the latest such failure, and after the latest report of one.
    failures: u64,
    reports: u64,
    is_unreported: bool,
}

/// How many errors an inode has had. It is part of the [recovery records](crate::recovery), so its fields cannot change.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ErrorCounts {
    /// Times that open handles were made to refuse writes, syncs and closes.
    failures: u64,
    /// Times that the file or a lock on it went to another host, after which open handles refuse reads too.
    losses: u64,
    /// Times that a sync reported and cleared the unreported error. The handles that were open then keep the error.
    reports: u64,
}

impl FileErrors {
    /// Without `lasting`, every error is.
    pub fn from_parts(
        counts: ErrorCounts,
        [latest, unreported]: [Option<Error>; 2],
        lasting: Option<LastingErrors>,
    ) -> Self {
        let ErrorCounts { failures, reports, .. } = counts;
        let lasting =
            lasting.unwrap_or(LastingErrors { failures, reports, is_unreported: unreported.is_some() });
        Self { counts, latest, unreported, lasting }
    }

    pub fn lasting(&self) -> LastingErrors {
        self.lasting
    }

    pub fn counts(&self) -> ErrorCounts {
        self.counts
    }

    pub fn latest(&self) -> Option<&Error> {
        self.latest.as_ref()
    }

    pub fn unreported(&self) -> Option<&Error> {
        self.unreported.as_ref()
    }

    /// Makes the open handles fail with `error`.
    pub fn fail(&mut self, error: Error) {
        self.counts.failures += 1;
        self.lasting.failures = self.counts.failures;
        self.latest = Some(error);
    }

    /// As [`Self::fail`], for an error that has ended a lease or a lock, or has dropped the `lost` writes.
    pub fn record_loss(&mut self, error: Error, lost: Unsynced) {
        let is_revoked = error.is(meta::Error::Revoked)
            || error.is(meta::Error::SessionEnded)
            || error.is_refusal(&Refusal::Fenced);
        self.counts.losses += u64::from(is_revoked);
        let lasting = self.lasting;
        self.fail(if is_revoked { meta::Error::Revoked.into() } else { error.for_open_file() });
        match lost {
            Unsynced::Nothing => return,
            Unsynced::Appends => self.lasting = lasting,
            Unsynced::Writes => self.lasting.is_unreported = true,
        }
        self.unreported.clone_from(&self.latest);
    }

    pub fn has_failed_since(&self, earlier: &ErrorCounts) -> bool {
        self.counts.failures != earlier.failures
    }

    pub fn check_writes_since(&self, earlier: &ErrorCounts) -> Result<()> {
        match &self.latest {
            Some(error) if self.has_failed_since(earlier) || self.counts.reports != earlier.reports => {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }

    /// For an append through a handle that was opened at `earlier`, and whose appends have reported the errors up to `told`.
    pub fn check_appends_since(&self, earlier: &ErrorCounts, told: &ErrorCounts) -> Result<()> {
        let is_lasting = self.lasting.failures > earlier.failures || self.lasting.reports > earlier.reports;
        self.latest
            .as_ref()
            .filter(|_| is_lasting || self.has_failed_since(told) && !Bug::LostAppendsUntold.is_on())
            .cloned()
            .map_or(Ok(()), Err)
    }

    /// For a rename or a link that began at `earlier`.
    pub fn check_publishable_since(&self, earlier: &ErrorCounts) -> Result<()> {
        self.check_appends_since(earlier, &self.counts)?;
        self.unreported.clone().filter(|_| self.lasting.is_unreported).map_or(Ok(()), Err)
    }

    pub fn has_lasting_unreported(&self) -> bool {
        self.lasting.is_unreported
    }

    pub fn check_reads_since(&self, earlier: &ErrorCounts) -> Result<()> {
        if self.counts.losses == earlier.losses { Ok(()) } else { Err(meta::Error::Revoked.into()) }
    }

    /// For a call whose success says that this host's writes to the file are safe.
    pub fn check_safe_since(&self, earlier: &ErrorCounts) -> Result<()> {
        self.check_writes_since(earlier)?;
        self.unreported.clone().map_or(Ok(()), Err)
    }

    pub fn has_unreported(&self) -> bool {
        self.unreported.is_some()
    }

    /// A sync is about to return the unreported error, if there is one, to its caller.
    pub fn record_reported(&mut self) {
        if let Some(error) = self.unreported.take() {
            self.counts.reports += 1;
            self.latest = Some(error);
        }
        if std::mem::take(&mut self.lasting.is_unreported) {
            self.lasting.reports = self.counts.reports;
        }
    }

    /// The file has been truncated to zero by a call that began at `earlier`. Writes dropped since then still count.
    pub fn record_emptied(&mut self, earlier: &ErrorCounts) {
        if !self.has_failed_since(earlier) {
            (self.unreported, self.lasting.is_unreported) = (None, false);
        }
    }
}

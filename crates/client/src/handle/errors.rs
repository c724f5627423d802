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

use catena_types::Moment;
use catena_wire::meta;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One inode's errors. A handle takes a snapshot of the counts when it is opened, and reports whatever has been added
/// since.
#[derive(Default)]
pub(crate) struct FileErrors {
    counts: ErrorCounts,
    latest: Option<Error>,
    unreported: Option<Error>,
    /// When writes were last dropped. A predecessor's count as dropped at the takeover.
    dropped_at: Option<Moment>,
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
    pub fn from_parts(counts: ErrorCounts, latest: Option<Error>, unreported: Option<Error>) -> Self {
        Self { counts, latest, dropped_at: unreported.is_some().then(Moment::now), unreported }
    }

    pub fn dropped_at(&self) -> Option<Moment> {
        self.dropped_at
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
        self.latest = Some(error);
    }

    /// The file, or a lock on it, has gone to another host.
    pub fn lose(&mut self) {
        self.counts.losses += 1;
        self.fail(meta::Error::Revoked.into());
    }

    pub fn is_latest_a_loss(&self) -> bool {
        self.latest.as_ref().is_some_and(|error| error.is(meta::Error::Revoked))
    }

    /// Records that the latest failure dropped writes that had already returned.
    pub fn record_dropped_writes(&mut self) {
        self.unreported.clone_from(&self.latest);
        self.dropped_at = Some(Moment::now());
    }

    pub fn has_dropped_since(&self, earlier: &ErrorCounts) -> bool {
        self.has_failed_since(earlier) && (self.has_unreported() || self.counts.reports != earlier.reports)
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
    }

    /// The file has been truncated to zero by a call that began at `earlier`. Writes dropped since then still count.
    pub fn record_emptied(&mut self, earlier: &ErrorCounts) {
        if !self.has_failed_since(earlier) {
            self.unreported = None;
        }
    }
}

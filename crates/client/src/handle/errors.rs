//! The errors that one file has had on this host, and which calls report them.
//!
//! There are two kinds of report:
//!
//! - A handle that is open when writes are dropped, or when a lease or a lock is lost, fails from then on.
//! - Dropped writes also leave an *unreported error* on the inode, because the writer may have exited or may never
//!   check. Every call whose success implies that the file is intact (sync, close, rename and link) fails with this
//!   error, through any handle. A sync clears it by reporting it. So does emptying or [rewriting](crate::rewrites) the file,
//!   on any host, which makes it irrelevant, and so does cutting off a log's lost appends on this host. A close cannot clear it: the kernel also closes descriptors at `exec` and at exit, where the
//!   result reaches nobody.
//!
//! A job cannot open its log again, so there is one exception. After a *passing* failure, which is a lost lease or the loss of
//! nothing but appends, a handle's appends go on once it has reported the error.

use catena_types::Moment;
use catena_wire::meta::{self, Serial, Unsynced};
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
    /// No write that `unreported` stands for was made under a later serial. `None` for a predecessor's, until meta has answered.
    lost_after: Option<Serial>,
    /// What has been buffered since the file last had no unsynced write.
    at_risk: Option<Unsynced>,
    /// What `unreported` stands for.
    has_lost_only_appends: bool,
    is_latest_passing: bool,
    tails: TailStarts,
}

/// Offsets before which none of a log's appends began. It is part of the [recovery records](crate::recovery), so its fields cannot
/// change. The default is safe for any file.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TailStarts {
    at_risk: u64,
    lost: u64,
}

/// What makes a file's errors, and its unsynced writes, those of a log. It is part of the [recovery records](crate::recovery), so
/// its fields cannot change. The default is safe for any file.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogFacts {
    may_lose_only_appends: bool,
    has_lost_only_appends: bool,
    is_latest_passing: bool,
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
    pub fn from_parts(counts: ErrorCounts, [latest, unreported]: [Option<Error>; 2], log: LogFacts) -> Self {
        Self {
            counts,
            latest,
            dropped_at: unreported.is_some().then(Moment::now),
            unreported,
            lost_after: None,
            at_risk: log.may_lose_only_appends.then_some(Unsynced::Appends),
            has_lost_only_appends: log.has_lost_only_appends,
            is_latest_passing: log.is_latest_passing,
            tails: TailStarts::default(),
        }
    }

    pub fn tail_starts(&self) -> TailStarts {
        self.tails
    }

    /// Adopts a predecessor's record.
    pub fn restore_tail_starts(&mut self, tails: TailStarts) {
        self.tails = tails;
    }

    pub fn log_facts(&self) -> LogFacts {
        LogFacts {
            may_lose_only_appends: self.at_risk == Some(Unsynced::Appends),
            has_lost_only_appends: self.has_lost_only_appends,
            is_latest_passing: self.is_latest_passing,
        }
    }

    /// Call before such a write can be dropped. A loss that nothing has announced counts as one of any write.
    pub fn record_at_risk(&mut self, unsynced: Unsynced) {
        self.record_at_risk_from(unsynced, 0);
    }

    /// As [`Self::record_at_risk`], for a write that does not begin before `offset`.
    pub fn record_at_risk_from(&mut self, unsynced: Unsynced, offset: u64) {
        let start = if self.at_risk.is_some() { self.tails.at_risk.min(offset) } else { offset };
        self.tails.at_risk = if unsynced == Unsynced::Appends { start } else { 0 };
        self.at_risk = self.at_risk.max(Some(unsynced));
    }

    pub fn record_nothing_at_risk(&mut self) {
        (self.at_risk, self.tails.at_risk) = (None, 0);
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
        (self.latest, self.is_latest_passing) = (Some(error), false);
    }

    /// The file, or a lock on it, has gone to another host.
    pub fn lose(&mut self) {
        self.counts.losses += 1;
        self.fail(meta::Error::Revoked.into());
        self.is_latest_passing = true;
    }

    pub fn is_latest_passing(&self) -> bool {
        self.is_latest_passing
    }

    /// Records that the latest failure dropped writes that had already returned. They were made before the client saw any serial
    /// above `serial`, which is zero if it has seen none.
    pub fn record_dropped_writes(&mut self, serial: Serial) {
        let earlier = self.lost_after.filter(|_| self.has_unreported());
        self.lost_after = (serial > Serial::default()).then(|| serial.max(earlier.unwrap_or(serial)));
        let are_appends = self.at_risk == Some(Unsynced::Appends);
        self.has_lost_only_appends = are_appends && (self.has_lost_only_appends || self.unreported.is_none());
        self.tails.lost =
            self.tails.at_risk.min(if self.has_unreported() { self.tails.lost } else { u64::MAX });
        self.is_latest_passing |= self.has_lost_only_appends;
        self.unreported.clone_from(&self.latest);
        self.dropped_at = Some(Moment::now());
    }

    pub fn lost_after(&self) -> Option<Serial> {
        self.lost_after
    }

    /// For meta's answer of this `serial`. Returns whether the unreported error has ended.
    pub fn record_renewal(&mut self, renewed: Serial, serial: Serial) -> bool {
        let lost_after = *self.lost_after.get_or_insert(Serial(serial.0.saturating_sub(1)));
        self.unreported.take_if(|_| lost_after < renewed).is_some()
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

    /// The file has been truncated to `size` by a call that began at `earlier`. Writes dropped since then still count.
    pub fn record_truncate(&mut self, size: u64, earlier: &ErrorCounts) {
        if size <= self.tails.lost && !self.has_failed_since(earlier) {
            self.unreported = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_truncate_ends_the_error_only_if_it_cuts_off_every_lost_write() {
        use Unsynced::{Appends, Writes};
        type Loss = &'static [(Unsynced, u64)];
        let cases: [(&[Loss], u64); 7] = [
            (&[&[(Appends, 10), (Appends, 20)]], 10),
            (&[&[(Appends, 20)], &[(Appends, 10)], &[(Appends, 30)]], 10),
            (&[&[(Writes, 10)]], 0),
            (&[&[(Appends, 10), (Writes, 20), (Appends, 30)]], 0),
            (&[&[(Writes, 10)], &[(Appends, 20)]], 0),
            (&[&[(Appends, 10)], &[(Writes, 20)]], 0),
            (&[&[(Appends, 10)], &[]], 0),
        ];
        for (losses, intact_bytes) in cases {
            let mut errors = FileErrors::default();
            for &writes in losses {
                writes.iter().for_each(|&(write, offset)| errors.record_at_risk_from(write, offset));
                errors.lose();
                errors.record_dropped_writes(Serial(1));
                errors.record_nothing_at_risk();
            }
            for (size, remains) in [(intact_bytes + 1, true), (intact_bytes, false)] {
                errors.record_truncate(size, &errors.counts());
                assert_eq!(errors.has_unreported(), remains, "{losses:?} cut to {size}");
            }
        }
    }

    #[test]
    fn only_a_file_that_has_lost_nothing_but_announced_appends_is_a_log() {
        use Unsynced::{Appends, Writes};
        let cases: [(&[&[Unsynced]], bool); 7] = [
            (&[&[Appends, Appends]], true),
            (&[&[Appends], &[Appends]], true),
            (&[&[]], false),
            (&[&[Appends, Writes, Appends]], false),
            (&[&[Writes], &[Appends]], false),
            (&[&[Appends], &[Writes]], false),
            (&[&[Appends], &[]], false),
        ];
        for (losses, is_log) in cases {
            let mut errors = FileErrors::default();
            for &writes in losses {
                writes.iter().for_each(|&write| errors.record_at_risk(write));
                // The mount's process dies, and its successor finds the loss.
                let parts = [errors.latest.clone(), errors.unreported.clone()];
                errors = FileErrors::from_parts(errors.counts, parts, errors.log_facts());
                errors.fail(Error::io("lost"));
                errors.record_dropped_writes(Serial(1));
                errors.record_nothing_at_risk();
            }
            assert_eq!(
                (errors.has_lost_only_appends, errors.is_latest_passing()),
                (is_log, is_log),
                "{losses:?}"
            );
            assert!(errors.check_safe_since(&errors.counts()).is_err(), "{losses:?}");
        }
    }
}

//! Saves one inode's unsynced writes, errors and locks, and restores them in a successor.
//!
//! A file is *marked* before a write that is not yet durable returns. The mark is removed only when every write is
//! durable, or in the same atomic change that saves the error for the dropped writes. A save that fails or comes late
//! therefore leaves the mark, and costs at most a needless error after a crash.

use std::collections::hash_map::Entry;

use catena_os::collections::{HashMap, HashSet};
use catena_recovery::RecoveryTable;
use catena_wire::meta::Unsynced;

use super::records::{Saved, SavedError, SavedFile, SavedLock, SavedLog, Value, warn_if_unsaved};
use crate::handle::errors::{ErrorCounts, FileErrors};
use crate::handle::locks::Holder;
use crate::inode::State;
use crate::{Error, LockFamily, Result};

/// One inode's records. Most inodes have none.
pub(crate) struct InodeRecords {
    table: RecoveryTable,
    file: Option<Box<Saved<SavedFile>>>,
    log: Option<Box<Saved<SavedLog>>>,
    locks: HashMap<SavedLock, Saved<SavedLock>>,
}

impl InodeRecords {
    pub fn new(table: RecoveryTable) -> Self {
        Self { table, file: None, log: None, locks: HashMap::default() }
    }

    fn mark(&self) -> Unsynced {
        match (&self.file, &self.log) {
            (Some(file), Some(log)) if file.has_unsynced_writes && log.has_only_appended => Unsynced::Appends,
            (Some(file), _) if file.has_unsynced_writes => Unsynced::Writes,
            _ => Unsynced::Nothing,
        }
    }

    /// Whether these errors have been saved. The errors themselves change only together with what is compared here.
    fn has_errors(&self, errors: &FileErrors) -> bool {
        let saved = self.file.as_ref().map(|file| (file.error_counts, file.unreported_error.is_some()));
        saved.unwrap_or_default() == (errors.counts(), errors.has_unreported())
    }
}

fn set<T: Value>(slot: &mut Option<Box<Saved<T>>>, table: &RecoveryTable, value: Option<T>) -> Result<()> {
    match (slot.as_mut(), value) {
        (_, None) => *slot = None,
        (Some(saved), Some(value)) => saved.update(|old| *old = value)?,
        (None, Some(value)) => *slot = Some(Box::new(Saved::insert(table, value)?)),
    }
    Ok(())
}

impl SavedLock {
    fn holder(&self) -> Holder {
        (if self.is_flock { LockFamily::Flock } else { LockFamily::Posix }, self.owner)
    }
}

impl State {
    /// Call before buffering a write, and keep the state locked until the write is buffered.
    pub fn mark_unsynced(&mut self) -> Result<()> {
        self.save_file(Unsynced::Writes)
    }

    /// As [`Self::mark_unsynced`], for an append.
    pub fn mark_appended(&mut self) -> Result<()> {
        self.save_file(self.records.mark().max(Unsynced::Appends))
    }

    /// Saves the errors, and whether the file has unsynced writes.
    pub fn try_save(&mut self) -> Result<()> {
        if self.write_backs.has_unapplied_answers() {
            return self.save_file(Unsynced::Writes);
        }
        // An owner's last commit is in flight, and its writes are no longer in the state.
        let committing = self.committing_epoch.map_or(Unsynced::Nothing, |_| self.records.mark());
        self.save_file(committing.max(self.pending_appends.at_risk()).max(self.buffered_writes_at_risk()))
    }

    /// As [`Self::try_save`], for a change that cannot be refused.
    pub fn save(&mut self) {
        warn_if_unsaved(self.try_save());
    }

    /// As [`Self::try_save`], and saves the locks too. New facts are added before old ones are removed, and a lost lock's
    /// error is saved before the lock is removed. So a crash in between forgets no lock.
    pub fn try_save_all(&mut self) -> Result<()> {
        self.save_locks(|_| true)
    }

    /// As [`Self::try_save_all`], if no other holder's locks have changed. Thousands may be waiting for a lock.
    pub fn try_save_holder(&mut self, holder: Holder) -> Result<()> {
        self.save_locks(|other| other == holder)
    }

    fn save_locks(&mut self, has_changed: impl Fn(Holder) -> bool + Copy) -> Result<()> {
        if !self.records.table.is_kept() {
            return Ok(());
        }
        self.try_save()?;
        let (inode, InodeRecords { table, locks, .. }) = (self.id, &mut self.records);
        let current: HashSet<_> = (self.locks.facts(has_changed))
            .map(|((family, owner), fact)| SavedLock {
                inode,
                is_flock: family == LockFamily::Flock,
                owner,
                fact,
            })
            .collect();
        for &lock in &current {
            if let Entry::Vacant(entry) = locks.entry(lock) {
                entry.insert(Saved::insert(table, lock)?);
            }
        }
        locks.retain(|lock, _| !has_changed(lock.holder()) || current.contains(lock));
        Ok(())
    }

    /// As [`Self::try_save_all`], for a change that cannot be refused.
    pub fn save_all(&mut self) {
        warn_if_unsaved(self.try_save_all());
    }

    fn save_file(&mut self, mark: Unsynced) -> Result<()> {
        let (records, errors) = (&mut self.records, &self.errors);
        if !records.table.is_kept() || records.mark() == mark && records.has_errors(errors) {
            return Ok(());
        }
        let (has_unsynced_writes, has_errors) =
            (mark > Unsynced::Nothing, errors.counts() != ErrorCounts::default());
        // This comes first, so that a crash in between can only make the file's state more grave.
        let log = SavedLog {
            inode: self.id,
            error_counts: errors.counts(),
            lasting: errors.lasting(),
            has_only_appended: mark == Unsynced::Appends,
        };
        set(&mut records.log, &records.table, (log.has_only_appended || has_errors).then_some(log))?;
        let file = SavedFile {
            inode: self.id,
            has_unsynced_writes,
            error_counts: errors.counts(),
            latest_error: errors.latest().map(SavedError::from),
            unreported_error: errors.unreported().map(SavedError::from),
        };
        set(&mut records.file, &records.table, (has_unsynced_writes || has_errors).then_some(file))
    }

    /// Adopts a predecessor's records. A mark becomes the error for dropped writes.
    pub(super) fn restore_file(&mut self, saved: Saved<SavedFile>, log: Option<Saved<SavedLog>>) {
        let errors =
            [&saved.latest_error, &saved.unreported_error].map(|error| error.as_ref().map(Error::from));
        self.errors = FileErrors::from_parts(saved.error_counts, errors, log.as_ref().map(|log| log.lasting));
        (self.records.file, self.records.log) = (Some(Box::new(saved)), log.map(Box::new));
        if let lost @ (Unsynced::Appends | Unsynced::Writes) = self.records.mark() {
            self.record_loss(Error::io("the mount's process died before these writes were durable"), lost);
        }
    }

    /// Adopts a predecessor's record.
    pub(super) fn restore_lock(&mut self, saved: Saved<SavedLock>) {
        self.locks.restore(saved.holder(), saved.fact);
        self.records.locks.insert(*saved, saved);
    }
}

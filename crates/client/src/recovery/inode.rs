//! Saves one inode's unsynced writes, errors and locks, and restores them in a successor.
//!
//! A file is *marked* before a write that is not yet durable returns. The mark is removed only when every write is
//! durable, or in the same atomic change that saves the error for the dropped writes. A save that fails or comes late
//! therefore leaves the mark, and costs at most a needless error after a crash.

use std::collections::hash_map::Entry;

use catena_os::collections::{HashMap, HashSet};
use catena_recovery::RecoveryTable;
use catena_wire::meta::Unsynced;

use super::records::{
    Saved, SavedError, SavedFile, SavedLock, SavedLog, SavedMapping, SavedSharer, SavedTails,
    SavedWriteBacks, warn_if_unsaved,
};
use crate::handle::errors::{ErrorCounts, FileErrors, LogFacts, TailStarts};
use crate::handle::locks::Holder;
use crate::inode::State;
use crate::{Error, LockFamily, Result};

/// One inode's records. Most inodes have none.
pub(crate) struct InodeRecords {
    pub table: RecoveryTable,
    file: Option<Box<Saved<SavedFile>>>,
    log: Option<Box<Saved<SavedLog>>>,
    tails: Option<Box<Saved<SavedTails>>>,
    locks: HashMap<SavedLock, Saved<SavedLock>>,
    sharers: HashMap<Holder, Saved<SavedSharer>>,
    pub mapping: Option<Box<Saved<SavedMapping>>>,
    pub write_backs: Option<Saved<SavedWriteBacks>>,
}

impl InodeRecords {
    pub fn new(table: RecoveryTable) -> Self {
        Self {
            table,
            file: None,
            log: None,
            tails: None,
            locks: HashMap::default(),
            sharers: HashMap::default(),
            mapping: None,
            write_backs: None,
        }
    }

    fn is_marked(&self) -> bool {
        self.file.as_ref().is_some_and(|file| file.has_unsynced_writes)
    }

    /// Whether these errors have been saved. The errors themselves change only together with what is compared here.
    fn has_errors(&self, errors: &FileErrors) -> bool {
        let saved = self.file.as_ref().map(|file| (file.error_counts, file.unreported_error.is_some()));
        saved.unwrap_or_default() == (errors.counts(), errors.has_unreported())
            && self.log.as_ref().map(|log| log.facts).unwrap_or_default() == errors.log_facts()
            && self.tails.as_ref().map(|tails| tails.starts).unwrap_or_default() == errors.tail_starts()
    }
}

impl SavedLock {
    fn holder(&self) -> Holder {
        holder(self.is_flock, self.owner)
    }
}

fn holder(is_flock: bool, owner: u64) -> Holder {
    (if is_flock { LockFamily::Flock } else { LockFamily::Posix }, owner)
}

impl State {
    /// Call before buffering a write, and keep the state locked until the write is buffered.
    pub fn mark_unsynced(&mut self) -> Result<()> {
        self.mark_unsynced_as(Unsynced::Writes, 0)
    }

    /// As [`Self::mark_unsynced`], for a write at `offset` that may be an append.
    pub fn mark_unsynced_as(&mut self, unsynced: Unsynced, offset: u64) -> Result<()> {
        self.errors.record_at_risk_from(unsynced, offset);
        self.save_file(true)
    }

    /// Saves the errors, and whether the file has unsynced writes.
    pub fn try_save(&mut self) -> Result<()> {
        // An owner's last commit is in flight, and its writes are no longer in the state.
        let awaits_commit = self.committing_epoch.is_some() && self.records.is_marked();
        let has_unsynced_writes = awaits_commit
            || self.write_backs.has_unapplied_answers()
            || !self.pending_appends.is_empty()
            || self.has_buffered_writes_at_risk();
        if !has_unsynced_writes && self.committing_epoch.is_none() {
            self.errors.record_nothing_at_risk();
        }
        self.save_file(has_unsynced_writes)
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
        let (inode, InodeRecords { table, locks, sharers, .. }) = (self.id, &mut self.records);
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
        let current = HashSet::<Holder>::from_iter(self.locks.sharers().filter(|&it| has_changed(it)));
        sharers.retain(|holder, _| !has_changed(*holder) || current.contains(holder));
        for holder @ (family, owner) in current {
            if let Entry::Vacant(entry) = sharers.entry(holder) {
                entry.insert(Saved::insert(
                    table,
                    SavedSharer { inode, is_flock: family == LockFamily::Flock, owner },
                )?);
            }
        }
        Ok(())
    }

    /// As [`Self::try_save_all`], for a change that cannot be refused.
    pub fn save_all(&mut self) {
        warn_if_unsaved(self.try_save_all());
    }

    /// Saves that the file is mapped, and by whom.
    pub fn save_mapping(&mut self) {
        let mapping = SavedMapping { inode: self.id, users: self.stores.users.clone() };
        warn_if_unsaved(match &mut self.records.mapping {
            Some(saved) => saved.update(|old| *old = mapping),
            slot => Saved::insert(&self.records.table, mapping).map(|saved| *slot = Some(Box::new(saved))),
        });
    }

    pub fn save_write_backs(&mut self) {
        let InodeRecords { table, write_backs, .. } = &mut self.records;
        if write_backs.is_none() {
            warn_if_unsaved(Saved::set(write_backs, table, SavedWriteBacks(self.id)));
        }
    }

    fn save_file(&mut self, has_unsynced_writes: bool) -> Result<()> {
        let (records, errors) = (&mut self.records, &self.errors);
        if !records.table.is_kept()
            || records.is_marked() == has_unsynced_writes && records.has_errors(errors)
        {
            return Ok(());
        }
        let file = SavedFile {
            inode: self.id,
            has_unsynced_writes,
            error_counts: errors.counts(),
            latest_error: errors.latest().map(SavedError::from),
            unreported_error: errors.unreported().map(SavedError::from),
        };
        let log = SavedLog {
            inode: self.id,
            has_unsynced_writes,
            error_counts: file.error_counts,
            facts: errors.log_facts(),
        };
        let tails = SavedTails { log: log.clone(), starts: errors.tail_starts() };
        // A crash from here on leaves at worst a log that is taken for any other file.
        (records.log, records.tails) = (None, None);
        match &mut records.file {
            _ if !has_unsynced_writes && file.error_counts == ErrorCounts::default() => records.file = None,
            Some(saved) => saved.update(|old| *old = file)?,
            None => records.file = Some(Box::new(Saved::insert(&records.table, file)?)),
        }
        if log.facts != LogFacts::default() {
            records.log = Some(Box::new(Saved::insert(&records.table, log)?));
        }
        if tails.starts != TailStarts::default() {
            records.tails = Some(Box::new(Saved::insert(&records.table, tails)?));
        }
        Ok(())
    }

    /// Adopts a predecessor's record. A mark becomes the error for dropped writes.
    pub(super) fn restore_file(
        &mut self,
        saved: Saved<SavedFile>,
        log: Option<Saved<SavedLog>>,
        tails: Option<Saved<SavedTails>>,
    ) {
        let log = log.filter(|it| {
            (it.has_unsynced_writes, it.error_counts) == (saved.has_unsynced_writes, saved.error_counts)
        });
        let facts = log.as_ref().map(|log| log.facts).unwrap_or_default();
        let errors =
            [&saved.latest_error, &saved.unreported_error].map(|error| error.as_ref().map(Error::from));
        self.errors = FileErrors::from_parts(saved.error_counts, errors, facts);
        let tails = tails.filter(|tails| log.as_deref() == Some(&tails.log));
        tails.iter().for_each(|tails| self.errors.restore_tail_starts(tails.starts));
        self.records.tails = tails.map(Box::new);
        if saved.has_unsynced_writes {
            let error = Error::io("the mount's process died before these writes were durable");
            tracing::warn!(inode = %self.id, "unsynced writes are lost: {error}");
            self.errors.fail(error);
            self.record_dropped_writes();
            self.stores.has_lost_predecessors_writes = true;
        }
        (self.records.file, self.records.log) = (Some(Box::new(saved)), log.map(Box::new));
        self.save();
    }

    /// Adopts a predecessor's record.
    pub(super) fn restore_lock(&mut self, saved: Saved<SavedLock>) {
        self.locks.restore(saved.holder(), saved.fact);
        self.records.locks.insert(*saved, saved);
    }

    /// Adopts a predecessor's record, once its locks have been restored.
    pub(super) fn restore_sharer(&mut self, saved: Saved<SavedSharer>) {
        let holder = holder(saved.is_flock, saved.owner);
        self.locks.restore_sharer(holder);
        self.records.sharers.insert(holder, saved);
    }
}

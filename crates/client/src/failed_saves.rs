//! Keeps this host from publishing a save whose write failed because its [lease was lost](crate::lapses).
//!
//! No write that had returned is missing, so no loss is on record, but the program may have ignored the error. Meta is not told,
//! since the file may belong to a successor by now. For the same reason the fact holds only while the file has the size and the
//! modification time that it had under the lost lease.

use std::sync::Arc;

use catena_wire::meta;

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::names::namespace::check_losses;
use crate::recovery::{SaveStage, Saved, SavedLapsedSave, warn_if_unsaved};
use crate::{Error, Result};

pub(crate) fn refusal() -> Error {
    Error::io("the file's last write failed; save it again, or accept it as it is with 'sync FILE'")
}

impl State {
    /// Call when a write lease is lost, before its handles fail.
    pub fn record_lapsed_save(&mut self) {
        let (size, modified) = (self.attributes.size, self.attributes.modified);
        if self.writable_opens == 0 || self.has_failed_save() && self.is_as_it_lapsed(&self.attributes) {
            return;
        }
        let (inode, errors) = (self.id, self.errors.counts());
        let save = SavedLapsedSave {
            inode,
            errors,
            size,
            modified,
            stage: SaveStage::Lapsed,
            refused_directories: Vec::new(),
        };
        let saved = Saved::insert(&self.records.table, save);
        warn_if_unsaved(saved.map(|saved| self.lapsed_save = Some(Box::new(saved))));
    }

    /// For a write that has failed. A log has no end that it could fall short of, and dropped writes have their own record.
    pub fn record_failed_write(&mut self, file: &OpenFile) {
        let is_meant = self.lapsed_save.as_ref().is_some_and(|save| {
            save.stage == SaveStage::Lapsed && file.was_first_failed_after(&save.errors, self)
        });
        if is_meant && !file.is_appender() && !file.has_seen_dropped_writes(self) {
            self.edit_save(|save| save.stage = SaveStage::Failed);
        }
    }

    pub fn has_failed_save(&self) -> bool {
        self.save_stage().is_some_and(|stage| stage != SaveStage::Lapsed) && !self.unlinked
    }

    /// Whether a rename or a link has failed for it, so that a program may be about to copy the file instead.
    pub fn has_refused_save(&self) -> bool {
        self.save_stage() == Some(SaveStage::Refused)
    }

    fn save_stage(&self) -> Option<SaveStage> {
        self.lapsed_save.as_ref().map(|save| save.stage)
    }

    fn edit_save(&mut self, edit: impl FnOnce(&mut SavedLapsedSave)) {
        if let Some(save) = &mut self.lapsed_save {
            warn_if_unsaved(save.update(edit));
        }
    }

    fn is_as_it_lapsed(&self, now: &meta::Attributes) -> bool {
        let is_same = |save: &SavedLapsedSave| (save.size, save.modified) == (now.size, now.modified);
        now.links > 0 && self.lapsed_save.as_ref().is_some_and(|save| is_same(save))
    }
}

impl Core {
    /// Whether the file's last write has failed, and nobody has changed the file since. The state may have been unlocked.
    pub fn is_failed_save(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<bool> {
        while state.has_failed_save() {
            let asked_about = state.lapsed_save.as_ref().map(|save| save.errors);
            let now = match Guard::unlocked(state, || self.status(inode)) {
                Err(error) if error.is(meta::Error::Stale) => None,
                outcome => Some(outcome?),
            };
            if state.lapsed_save.as_ref().map(|save| save.errors) != asked_about {
                continue;
            } else if now.is_some_and(|now| state.is_as_it_lapsed(&now)) {
                return Ok(true);
            }
            state.lapsed_save = None;
        }
        Ok(false)
    }

    /// For the file's rename or link.
    pub fn refuse_failed_save(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        if !self.is_failed_save(inode, state)? {
            return Ok(());
        }
        state.edit_save(|save| save.stage = SaveStage::Refused);
        Err(refusal())
    }

    /// For a directory's rename. Only meta knows what is below it, and says so only once.
    pub fn refuse_failed_saves_below(
        self: &Arc<Self>,
        directory: &Inode,
        inodes: &[Arc<Inode>],
    ) -> Result<()> {
        let was_refused = |save: &SavedLapsedSave| save.refused_directories.contains(&directory.id);
        let refuse = |save: &mut SavedLapsedSave| {
            save.stage = SaveStage::Refused;
            save.refused_directories.push(directory.id);
        };
        let mut outcome = Ok(());
        for inode in inodes {
            if !self.is_failed_save(inode, &mut inode.state.lock())? {
                continue;
            }
            if !inode.state.lock().lapsed_save.as_ref().is_some_and(|save| was_refused(save)) {
                // Another file's loss must not be taken for this one's.
                check_losses(directory, &[])?;
                match check_losses(directory, &[inode.id]) {
                    Ok(()) => continue,
                    Err(error) if error.is(meta::Error::DroppedWrites) => {
                        inode.state.lock().edit_save(refuse)
                    }
                    Err(error) => return Err(error),
                }
            }
            outcome = Err(refusal());
        }
        outcome
    }
}

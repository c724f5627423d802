//! Keeps the [record](crate::tree::LastWrite) of when each file was last written, as its write epochs begin and end.

use catena_types::sabotage::Bug;
use catena_types::{Feature, InodeId};

use super::Volume;
use crate::tree::{Change, LastWrite, Taint, WritePattern};

impl Volume {
    /// Call it when the format level has risen.
    pub(super) fn begin_recording_writes(&mut self) {
        if self.tree.writes_recorded_from.is_none() && self.tree.format_level.allows(Feature::Doubts) {
            self.change(Change::WritesRecordedFrom(self.next_revision()));
        }
    }

    /// Call it before each change is applied. Returns the inodes whose histories the change may make useless.
    pub(super) fn record_history_before(&mut self, change: &Change) -> Vec<InodeId> {
        match *change {
            _ if self.tree.writes_recorded_from.is_none() => {}
            Change::WriteEpoch { inode, write_epoch } if self.tree.inodes.contains_key(&inode) => {
                match (self.tree.write_epochs.contains_key(&inode), write_epoch) {
                    (false, Some(_)) => self.record_beginning(inode),
                    (true, Some(_)) if !self.jobs.is_busy(inode) => self.record_end_of_rest(inode),
                    (true, None) if !Bug::LastWriteUnrecorded.is_on() => self.record_end(inode),
                    _ => {}
                }
                if write_epoch.is_none() {
                    self.inspect_missing_chunks(inode);
                }
                // Only an owner's commit says what was written.
                if write_epoch.is_some_and(|it| !it.owned || it.taint != Taint::Clean) {
                    self.mark_as_overwritten(inode);
                }
            }
            Change::Inode { inode, record: None } => {
                let milestone = self.tree.milestone_before_removal(inode, self.latest_epoch());
                milestone.into_iter().for_each(|change| self.change(change));
                return self.creators_with_history(inode);
            }
            Change::Version { inode, version: None, .. } | Change::Origins { inode, origins: None } => {
                return self.creators_with_history(inode);
            }
            _ => {}
        }
        Vec::new()
    }

    pub(super) fn drop_history_if_unused(&mut self, inode: InodeId) {
        if self.tree.layouts_using(inode).next().is_none() {
            self.change(Change::WriteHistory { inode, history: None });
        }
    }

    /// From now on, one of the file's chunks may be short without having lost anything.
    pub(super) fn mark_as_sparse(&mut self, inode: InodeId) {
        if !Bug::SparseFileTakenForDense.is_on() {
            self.edit_last_write(inode, |it| it.at_most(WritePattern::Unknown));
        }
    }

    /// Some of the file's bytes may have been written twice, or cut.
    pub(super) fn mark_as_overwritten(&mut self, inode: InodeId) {
        if !Bug::OverwriteTakenForAppend.is_on() {
            self.edit_last_write(inode, |it| it.at_most(WritePattern::Dense));
        }
    }

    /// Call it before a job or a writer may touch the file's chunks. A file that only awaits a trim is not written until then.
    pub(super) fn record_end_of_rest(&mut self, inode: InodeId) {
        if self.tree.writes_recorded_from.is_some() && self.tree.only_awaits_a_trim(inode) {
            self.save_milestone(inode);
        }
    }

    fn save_milestone(&mut self, inode: InodeId) {
        let milestone = self.tree.milestone_before_write(inode, self.latest_epoch());
        milestone.into_iter().for_each(|change| self.change(change));
    }

    fn record_beginning(&mut self, inode: InodeId) {
        self.save_milestone(inode);
        let file = &self.tree.inodes[&inode];
        if file.record.size == 0 {
            let pattern = if file.layout.is_empty() { WritePattern::AppendOnly } else { WritePattern::Dense };
            self.edit_last_write(inode, |it| LastWrite::new(it.revision(), pattern));
        }
    }

    fn record_end(&mut self, inode: InodeId) {
        let revision = self.next_revision();
        self.edit_last_write(inode, |it| LastWrite::new(revision, it.pattern()));
    }

    fn edit_last_write(&mut self, inode: InodeId, edit: impl FnOnce(LastWrite) -> LastWrite) {
        let before = self.tree.inodes[&inode].last_write;
        let last_write = edit(before);
        if last_write != before {
            self.change(Change::LastWrite { inode, last_write });
        }
    }

    /// Nobody can have heard of this revision before now.
    fn next_revision(&self) -> u64 {
        self.revision() + 1
    }

    fn creators_with_history(&self, file: InodeId) -> Vec<InodeId> {
        if self.tree.write_histories.is_empty() {
            return Vec::new();
        }
        let creators = self.tree.origins(file).0.into_iter().map(|origin| origin.inode).chain([file]);
        creators.filter(|creator| self.tree.write_histories.contains_key(creator)).collect()
    }
}

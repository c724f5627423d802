//! Keeps each graft in one place, and apart from schedules.
//!
//! A snapshot cannot cross volumes, so a graft below a directory would make every run
//! of its schedule fail. Whichever of the two comes second is refused.

use catena_types::InodeId;
use catena_wire::meta::{Error, VolumeId};

use crate::tree::Tree;

impl Tree {
    /// For a new graft in `parent`.
    pub(in crate::volume) fn check_unscheduled(&self, parent: InodeId) -> Result<(), Error> {
        self.scheduled_around(parent).next().map_or(Ok(()), |_| Err(Error::SnapshotCrossesVolumes))
    }

    /// For a rename. The error is not `EXDEV`, after which `mv` would copy the other volume's files and delete them.
    pub(in crate::volume) fn check_moves_no_graft(&self, moved: InodeId) -> Result<(), Error> {
        if self.has_graft_below(moved) { Err(Error::VolumeRoot) } else { Ok(()) }
    }

    /// A kernel gives a directory one parent, and would move it to whichever graft was looked up last.
    pub(in crate::volume) fn check_ungrafted(&self, volume: VolumeId) -> Result<(), Error> {
        let is_grafted = self.grafts.iter().any(|graft| self.entries[graft].inode == volume.root());
        if is_grafted { Err(Error::VolumeRoot) } else { Ok(()) }
    }

    pub(super) fn has_graft_below(&self, directory: InodeId) -> bool {
        !self.grafts.is_empty()
            && self.is_directory(directory)
            && self.grafts.iter().any(|&(parent, _)| self.is_within(parent, directory))
    }

    /// The directories with a schedule that covers this one.
    fn scheduled_around(&self, directory: InodeId) -> impl Iterator<Item = InodeId> {
        self.snapshots.schedules.keys().map(|key| key.0).filter(move |&it| self.is_within(directory, it))
    }
}

//! Keeps grafts and schedules apart. A snapshot cannot cross volumes, so a graft below a directory would make every run
//! of its schedule fail. Whichever of the two comes second is refused.

use catena_types::InodeId;
use catena_wire::meta::Error;

use crate::tree::Tree;

impl Tree {
    /// For a new graft in `parent`.
    pub(in crate::volume) fn check_unscheduled(&self, parent: InodeId) -> Result<(), Error> {
        self.scheduled_around(parent).next().map_or(Ok(()), |_| Err(Error::SnapshotCrossesVolumes))
    }

    /// For a rename. The error is not `EXDEV`, after which `mv` would copy the other volume's files and delete them.
    pub(in crate::volume) fn check_move_spares_schedules(
        &self,
        moved: InodeId,
        to: InodeId,
    ) -> Result<(), Error> {
        let ends_one =
            self.has_graft_below(moved) && self.scheduled_around(to).any(|it| !self.is_within(moved, it));
        if ends_one { Err(Error::VolumeRoot) } else { Ok(()) }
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

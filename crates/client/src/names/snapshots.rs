//! The calls that create, delete and list a directory's snapshots. A snapshot is read with the ordinary calls.

use std::sync::Arc;

use catena_types::InodeId;
use catena_wire::meta::{
    Omission, Operation, Reply, Requester, Schedule, ScheduleInfo, SnapshotInfo, VolumeId, Want,
};

use crate::client::Core;
use crate::{Client, Error, Result};

impl Core {
    /// For a directory in which a view was found: it is either a view too, or `.snapshots`. A caller that caches the
    /// directory's attributes for good would never ask for them again.
    pub fn learn_whether_immutable(self: &Arc<Self>, directory: InodeId) -> Result<()> {
        let directory = self.inode(directory)?;
        let mut state = directory.state.lock();
        state.recently_used = true;
        if state.allows(Want::Name) { Ok(()) } else { self.lease(&directory, &mut state, Want::Name) }
    }
}

impl Client {
    /// Whether the inode is known to be in a snapshot, so that whatever is read from it may be cached for ever. This
    /// never asks meta, so call it after the lookup, `getattr` or `open`.
    pub fn is_immutable(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| inode.state.lock().is_immutable)
    }

    /// Takes a snapshot of the tree below `directory`, which then appears as `.snapshots/NAME` there. It holds every
    /// write that has returned on any host, synced or not, unless [`Self::list_omissions`] names the file. `by` must be the
    /// directory's owner, or root.
    pub fn create_snapshot(&self, by: Requester, directory: InodeId, name: &[u8]) -> Result<()> {
        let operation = Operation::CreateSnapshot { directory, name: name.to_vec(), requester: by };
        self.core.session(VolumeId::of(directory))?.call(operation).map(drop)
    }

    /// Deletes a snapshot. Its name is gone at once, and its space comes back in the background. `by` must be the
    /// directory's owner, or root.
    pub fn delete_snapshot(&self, by: Requester, directory: InodeId, name: &[u8]) -> Result<()> {
        let operation = Operation::DeleteSnapshot { directory, name: name.to_vec(), requester: by };
        self.core.session(VolumeId::of(directory))?.call(operation).map(drop)
    }

    /// The snapshots of `directory`, oldest first.
    pub fn list_snapshots(&self, directory: InodeId) -> Result<Vec<SnapshotInfo>> {
        match self.core.session(VolumeId::of(directory))?.call(Operation::ListSnapshots { directory })? {
            Reply::Snapshots(snapshots) => Ok(snapshots),
            _ => Err(Error::unexpected_reply()),
        }
    }

    /// The first of a snapshot's [incomplete files](SnapshotInfo::incomplete_files). `by` must be the directory's owner, or root.
    pub fn list_omissions(&self, by: Requester, directory: InodeId, name: &[u8]) -> Result<Vec<Omission>> {
        let operation = Operation::ListOmissions { directory, name: name.to_vec(), requester: by };
        match self.core.session(VolumeId::of(directory))?.call(operation) {
            Ok(Reply::Omissions(files)) => Ok(files),
            Ok(_) => Err(Error::unexpected_reply()),
            // A leader of the previous release records none.
            Err(error) if error.is_unsupported() => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    /// Fails with `EIO`, and names the files, if the snapshot is incomplete.
    pub fn check_snapshot(&self, by: Requester, directory: InodeId, name: &[u8]) -> Result<()> {
        let files = self.list_omissions(by, directory, name)?;
        let paths = Vec::from_iter(files.iter().map(|file| String::from_utf8_lossy(&file.path)));
        let reason =
            || Error::io(format!("the snapshot was taken, but lacks dropped or lost writes to {paths:?}"));
        if paths.is_empty() { Ok(()) } else { Err(reason()) }
    }

    /// Adds or changes the directory's schedule for one interval, or removes it if it keeps no snapshots. `by` must be the
    /// directory's owner, or root.
    pub fn set_schedule(&self, by: Requester, directory: InodeId, schedule: Schedule) -> Result<()> {
        let operation = Operation::SetSchedule { directory, schedule, requester: by };
        self.core.session(VolumeId::of(directory))?.call(operation).map(drop)
    }

    /// The schedules of `directory`, shortest interval first.
    pub fn list_schedules(&self, directory: InodeId) -> Result<Vec<ScheduleInfo>> {
        match self.core.session(VolumeId::of(directory))?.call(Operation::ListSchedules { directory })? {
            Reply::Schedules(schedules) => Ok(schedules),
            _ => Err(Error::unexpected_reply()),
        }
    }
}

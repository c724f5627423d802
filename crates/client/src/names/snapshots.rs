//! The calls that create, delete and list a directory's snapshots. A snapshot is read with the ordinary calls.

use catena_types::InodeId;
use catena_wire::meta::{Operation, Reply, Requester, SnapshotInfo, VolumeId};

use crate::{Client, Error, Result};

impl Client {
    /// Takes a snapshot of the tree below `directory`, which then appears as `.snapshots/NAME` there. It holds every
    /// write that has returned on any host, synced or not. `by` must be the directory's owner, or root.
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
}

//! Snapshots, as clients see them.

use catena_types::InodeId;
use serde::{Deserialize, Serialize};

use super::{Name, Timestamp};

/// The name under which a directory's snapshots appear. It can be looked up, but is left out of listings.
pub const SNAPSHOTS_DIRECTORY: &[u8] = b".snapshots";
/// The most snapshots that one directory may have.
pub const MAX_SNAPSHOTS_PER_DIRECTORY: usize = 1024;
/// The most snapshots in a volume. A change to an old file may have to look at every one.
pub const MAX_SNAPSHOTS_PER_VOLUME: usize = 4096;

/// One snapshot of a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// Its name in [`SNAPSHOTS_DIRECTORY`].
    pub name: Name,
    /// The directory that the name leads to. No other snapshot ever has this number, even under the same name.
    pub root: InodeId,
    /// When it was taken.
    pub created: Timestamp,
    /// How many inodes of every kind it holds, counting its root.
    pub inodes: u64,
}

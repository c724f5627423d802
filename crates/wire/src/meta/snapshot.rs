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
/// The most schedules that one directory may have.
pub const MAX_SCHEDULES_PER_DIRECTORY: usize = 8;
/// The most schedules in a volume.
pub const MAX_SCHEDULES_PER_VOLUME: usize = 1024;

/// The most [`Omission`]s that are recorded for one snapshot. Further ones are only counted.
pub const MAX_OMISSIONS: usize = 256;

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
    /// How many files it has without some of their writes, or has left out. See [`Omission`].
    #[serde(default)]
    pub incomplete_files: u64,
}

/// A file whose writes a snapshot does not all hold. This type is also stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omission {
    /// The file's number outside the snapshot.
    pub inode: InodeId,
    /// One of its paths, relative to the snapshot's root.
    pub path: Name,
    /// The snapshot does not have the file at all, because its writer was silent or it was unreadable. Otherwise it lacks
    /// writes that had been dropped or refused, or some of its bytes were lost or in doubt.
    pub is_left_out: bool,
    /// It has hard links, which may lie in the snapshot too.
    pub has_other_names: bool,
}

/// A rule for taking a directory's snapshots regularly, and for deleting the older ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// A snapshot is due at each multiple of this since the Unix epoch. It identifies the schedule in its directory.
    pub interval_seconds: u32,
    /// How many of the schedule's snapshots stay after each new one.
    pub keep: u32,
}

impl Schedule {
    /// The units in which intervals are written, longest first, each with its length in seconds.
    pub const UNITS: [(char, u32); 4] = [('d', 86_400), ('h', 3600), ('m', 60), ('s', 1)];
    /// Each snapshot briefly holds up the tree's writers.
    pub const MIN_INTERVAL_SECONDS: u32 = 10;
    /// Leaves room in the directory for the new snapshot, which is taken before an old one is deleted.
    pub const MAX_KEEP: u32 = 1000;

    /// Whether it is within the limits.
    pub fn is_valid(self) -> bool {
        self.interval_seconds >= Self::MIN_INTERVAL_SECONDS && self.keep <= Self::MAX_KEEP
    }

    /// The interval in the longest unit that divides it, such as `90m`. The names of the snapshots contain this.
    pub fn interval(self) -> String {
        let divides = |(_, seconds): &(char, u32)| self.interval_seconds.is_multiple_of(*seconds);
        let (unit, seconds) = Self::UNITS.into_iter().find(divides).unwrap_or(('s', 1));
        format!("{}{unit}", self.interval_seconds / seconds)
    }
}

/// A schedule and its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleInfo {
    /// The rule.
    pub schedule: Schedule,
    /// When the next snapshot is due.
    pub due: Timestamp,
    /// Why the present leader's last attempt failed, if it did.
    pub failure: Option<String>,
    /// The name of the schedule's newest snapshot, if that has [incomplete files](SnapshotInfo::incomplete_files).
    pub incomplete_snapshot: Option<Name>,
}

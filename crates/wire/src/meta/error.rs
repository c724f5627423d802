//! Why meta refuses a request, and what the client or its application should make of that.

use serde::{Deserialize, Serialize};

use super::{
    MAX_SCHEDULES_PER_DIRECTORY, MAX_SCHEDULES_PER_VOLUME, MAX_SNAPSHOTS_PER_DIRECTORY,
    MAX_SNAPSHOTS_PER_VOLUME, Schedule, Serial,
};

/// Why meta refused a request. The client handles the first six itself; [`Error::errno`] gives what applications see of
/// the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// This server is not the leader. The call may yet take effect, so find the leader and retry it unchanged.
    #[error("this meta server does not lead the volume")]
    NotLeader,
    /// The leader is new, or the session has expired. Send a `Join`, then retry.
    #[error("the session must reclaim its leases")]
    Rejoin {
        /// Grants with a lower serial no longer count. The `Join` repeats this value.
        floor: Serial,
    },
    /// The server has too many calls waiting. Retry shortly.
    #[error("the meta server has too many calls waiting")]
    Busy,
    /// Meta has forgotten the session. Its leases and locks are lost, and the outcome of calls in flight is unknown.
    /// Start over with a new identity.
    #[error("the session was silent for so long that it was ended")]
    SessionEnded,
    /// The write lease is being recalled. Acquire a lease again, and redo the write.
    #[error("the lease is being recalled")]
    Recalled,
    /// The write starts inside a shared file and ends past it. Acquire with [`Want::Own`](super::Want::Own), and redo
    /// the write.
    #[error("a write across the end of a shared file needs ownership")]
    NeedsOwnership,
    /// The client's write lease was taken away, so the writes that it had buffered are lost.
    #[error("the file went to another host while this one was silent")]
    Revoked,
    /// The inode has been deleted.
    #[error("the inode no longer exists")]
    Stale,
    /// The directory has no such name.
    #[error("no such file or directory")]
    NotFound,
    /// The name, or the extended attribute, exists already.
    #[error("the name exists")]
    Exists,
    /// The operation needs a directory, and found another kind of inode.
    #[error("not a directory")]
    NotDirectory,
    /// The operation does not apply to a directory.
    #[error("is a directory")]
    IsDirectory,
    /// The directory to remove or replace has entries.
    #[error("the directory is not empty")]
    NotEmpty,
    /// A name is over its limit of length.
    #[error("the name is too long")]
    NameTooLong,
    /// The arguments are malformed, or do not apply to this inode.
    #[error("the request is not valid")]
    Invalid,
    /// No user may do this: for example, make a hard link to a directory.
    #[error("the operation is not permitted")]
    NotPermitted,
    /// The directory's sticky bit forbids the requester to remove or replace the entry.
    #[error("the directory is sticky, and the entry belongs to another user")]
    Sticky,
    /// The requester may not write the directory that it is moving to another parent.
    #[error("moving a directory to another parent needs permission to write it")]
    MayNotMove,
    /// A link or a rename names two volumes.
    #[error("links and renames cannot cross volumes")]
    CrossVolume,
    /// The entry is a graft, which cannot be moved or removed.
    #[error("the root of a volume cannot be moved or removed")]
    VolumeRoot,
    /// The inode has the maximum number of hard links.
    #[error("too many links")]
    TooManyLinks,
    /// The file would exceed the maximum size.
    #[error("the file would be too large")]
    FileTooLarge,
    /// The inode has no extended attribute of that name.
    #[error("no such extended attribute")]
    NoXattr,
    /// The drives are full, or the inode's extended attributes are at their limit.
    #[error("the drives are full, or the inode has no room for more extended attributes")]
    NoSpace,
    /// The volume's metadata has reached the capacity of its meta servers or its store.
    #[error(
        "the volume is full: delete files, or put new ones in another volume ('catena status' says more)"
    )]
    VolumeFull,
    /// Another owner holds a conflicting lock.
    #[error("another holds a conflicting lock")]
    WouldBlock,
    /// The file has the maximum number of locks.
    #[error("the file has too many locks")]
    TooManyLocks,
    /// A chunk that the operation needs is lost or corrupt.
    #[error("a chunk of the file is lost or damaged")]
    Damaged,
    /// The volume has reached its quota of bytes.
    #[error(
        "the volume's quota of bytes is used up: delete files, or have it raised with 'catena quota --bytes'"
    )]
    ByteQuota,
    /// The volume has reached its quota of files.
    #[error(
        "the volume's quota of files is used up: delete some, or have it raised with 'catena quota --files'"
    )]
    FileQuota,
    /// The request needs admin credentials.
    #[error("this needs the cluster's admin credentials")]
    NeedsAdmin,
    /// The client's credentials do not let it write this volume.
    #[error("these credentials may read this volume, but not change it")]
    ReadOnly,
    /// The client's credentials do not let it write this volume, which locking needs.
    #[error("these credentials may only read this volume, and so cannot lock its files")]
    MayNotLock,
    /// The client's credentials do not let it read this volume.
    #[error("these credentials are not for this volume; `catena credentials show FILE` says what they allow")]
    Forbidden,
    /// The inode is in a snapshot, or is a `.snapshots` directory.
    #[error("snapshots cannot be changed; 'catena snapshot delete' removes one")]
    Immutable,
    /// The name cannot be given to a snapshot.
    #[error(
        "a snapshot's name must have 1 to 255 bytes, no '/' or control character, and not be '.' or '..'"
    )]
    BadSnapshotName,
    /// The directory has a snapshot of that name.
    #[error("the directory already has a snapshot of that name")]
    SnapshotExists,
    /// The directory has no snapshot of that name.
    #[error("the directory has no snapshot of that name")]
    NoSnapshot,
    /// The tree contains a graft.
    #[error("another volume is attached below the directory, and a snapshot cannot cross volumes")]
    SnapshotCrossesVolumes,
    /// The directory has an ordinary entry named `.snapshots`.
    #[error("the directory has an ordinary entry named '.snapshots'; rename or remove it first")]
    SnapshotsNameTaken,
    /// The directory or its volume has the maximum number of snapshots.
    #[error(
        "too many snapshots: a directory may have {MAX_SNAPSHOTS_PER_DIRECTORY} and a volume {MAX_SNAPSHOTS_PER_VOLUME}, and a user half of what others have left; delete some"
    )]
    TooManySnapshots,
    /// The cluster's format level is too low for the feature.
    #[error("this feature stays off until the upgrade is finalised: run 'catena upgrade finalise'")]
    NotFinalised,
    /// The requester neither owns the directory nor is root.
    #[error("only the directory's owner and root may create and delete its snapshots")]
    MayNotSnapshot,
    /// Some file in the tree could not be flushed or repaired in time. No snapshot was taken.
    #[error("no snapshot was taken, as the tree's writes could not be flushed in time; see 'catena status'")]
    SnapshotTimedOut,
    /// The directory to remove or replace has no entries, but has snapshots.
    #[error("the directory has snapshots; delete them first with 'catena snapshot delete'")]
    HasSnapshots,
    /// The schedule is outside the limits.
    #[error(
        "a schedule's interval must be at least {} s, and it may keep at most {} snapshots",
        Schedule::MIN_INTERVAL_SECONDS,
        Schedule::MAX_KEEP
    )]
    BadSchedule,
    /// The schedule to remove does not exist.
    #[error("the directory has no schedule with that interval")]
    NoSchedule,
    /// The directory or its volume has the maximum number of schedules.
    #[error(
        "too many schedules: a directory may have {MAX_SCHEDULES_PER_DIRECTORY} and a volume {MAX_SCHEDULES_PER_VOLUME}, and a user half of what others have left"
    )]
    TooManySchedules,
    /// The call was [withdrawn](super::Call::withdraw) in time. It has changed nothing, and never will.
    #[error("the call was withdrawn")]
    Withdrawn,
    /// A small append was withdrawn after it had been ordered. It comes before every later call, unless it is lost.
    #[error("the append was cut short, and may have taken effect")]
    Unfinished,
    /// The inode's owners are not those in [`AttributeChanges::if_owned_by`](super::AttributeChanges::if_owned_by).
    #[error("the file's owner or group has changed")]
    OwnersChanged,
    /// Some client has dropped writes to the file, and no sync has reported that.
    #[error(
        "a host has lost writes to the file that had not been synced; 'sync FILE' accepts the file as it is"
    )]
    DroppedWrites,
    /// The lock's holder waits, directly or through others, for a lock that the caller holds.
    #[error("waiting for the lock would deadlock")]
    Deadlock,
    /// The name does not lead to what [`Requester::copied`](super::Requester::copied) describes.
    #[error("it changed while it was being moved")]
    Changed,
    /// The answer to [`Want::StatusIfHeard`](super::Want::StatusIfHeard) if a writer's session has expired.
    #[error("a host that writes the file is silent")]
    WriterIsSilent,
    /// One client executes the file, and another has it open for writing or changes it.
    #[error("a file cannot be written while it is being executed, on any host")]
    TextBusy,
    /// A truncate under modified pages has met another host's stores. Neither can go first.
    #[error(
        "this host and another both have unsynced stores to mappings of the file; call msync, and try again"
    )]
    StoresInTheWay,
    /// Stores have been lost from a file that programs use as shared memory.
    #[error("stores to a mapped file were lost; every process that has a lock on that file must close it")]
    StoresLost,
}

impl Error {
    /// What an application should see, for the errors that reach it.
    pub fn errno(self) -> i32 {
        match self {
            Self::Stale | Self::OwnersChanged => libc::ESTALE,
            Self::NotFound | Self::NoSnapshot | Self::NoSchedule => libc::ENOENT,
            Self::Exists | Self::SnapshotExists | Self::SnapshotsNameTaken => libc::EEXIST,
            Self::NotDirectory => libc::ENOTDIR,
            Self::IsDirectory => libc::EISDIR,
            Self::NotEmpty | Self::HasSnapshots => libc::ENOTEMPTY,
            Self::NameTooLong => libc::ENAMETOOLONG,
            Self::Invalid | Self::BadSnapshotName | Self::BadSchedule => libc::EINVAL,
            Self::NotPermitted | Self::Sticky | Self::NeedsAdmin | Self::MayNotSnapshot => libc::EPERM,
            Self::CrossVolume | Self::SnapshotCrossesVolumes => libc::EXDEV,
            Self::VolumeRoot | Self::Changed | Self::WriterIsSilent => libc::EBUSY,
            Self::TooManyLinks | Self::TooManySnapshots | Self::TooManySchedules => libc::EMLINK,
            Self::FileTooLarge => libc::EFBIG,
            Self::NoXattr => libc::ENODATA,
            Self::NoSpace | Self::VolumeFull => libc::ENOSPC,
            Self::ByteQuota | Self::FileQuota => libc::EDQUOT,
            Self::WouldBlock => libc::EAGAIN,
            Self::TextBusy | Self::StoresInTheWay => libc::ETXTBSY,
            Self::Deadlock => libc::EDEADLK,
            Self::TooManyLocks | Self::MayNotLock => libc::ENOLCK,
            Self::ReadOnly | Self::Immutable => libc::EROFS,
            Self::NotFinalised => libc::EOPNOTSUPP,
            Self::SnapshotTimedOut => libc::ETIMEDOUT,
            Self::Forbidden | Self::MayNotMove => libc::EACCES,
            Self::NotLeader
            | Self::Rejoin { .. }
            | Self::Busy
            | Self::SessionEnded
            | Self::Recalled
            | Self::NeedsOwnership
            | Self::Revoked
            | Self::Withdrawn
            | Self::Unfinished
            | Self::DroppedWrites
            | Self::StoresLost
            | Self::Damaged => libc::EIO,
        }
    }
}

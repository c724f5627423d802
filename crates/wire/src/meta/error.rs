//! Why meta refuses a request, and what the client or its application should make of that.

use serde::{Deserialize, Serialize};

use super::Serial;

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
}

impl Error {
    /// What an application should see, for the errors that reach it.
    pub fn errno(self) -> i32 {
        match self {
            Self::Stale => libc::ESTALE,
            Self::NotFound => libc::ENOENT,
            Self::Exists => libc::EEXIST,
            Self::NotDirectory => libc::ENOTDIR,
            Self::IsDirectory => libc::EISDIR,
            Self::NotEmpty => libc::ENOTEMPTY,
            Self::NameTooLong => libc::ENAMETOOLONG,
            Self::Invalid => libc::EINVAL,
            Self::NotPermitted | Self::Sticky | Self::NeedsAdmin => libc::EPERM,
            Self::CrossVolume => libc::EXDEV,
            Self::VolumeRoot => libc::EBUSY,
            Self::TooManyLinks => libc::EMLINK,
            Self::FileTooLarge => libc::EFBIG,
            Self::NoXattr => libc::ENODATA,
            Self::NoSpace | Self::VolumeFull => libc::ENOSPC,
            Self::ByteQuota | Self::FileQuota => libc::EDQUOT,
            Self::WouldBlock => libc::EAGAIN,
            Self::TooManyLocks | Self::MayNotLock => libc::ENOLCK,
            Self::ReadOnly => libc::EROFS,
            Self::Forbidden | Self::MayNotMove => libc::EACCES,
            Self::NotLeader
            | Self::Rejoin { .. }
            | Self::Busy
            | Self::SessionEnded
            | Self::Recalled
            | Self::NeedsOwnership
            | Self::Revoked
            | Self::Damaged => libc::EIO,
        }
    }
}

//! Why meta refuses a request, and what the client or its application should make of that.

use serde::{Deserialize, Serialize};

use super::Serial;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The call may yet take effect. Find the leader and retry it.
    #[error("this meta server does not lead the volume")]
    NotLeader,
    #[error("the session must reclaim its leases")]
    Rejoin { floor: Serial },
    /// Retry shortly.
    #[error("the meta server has too many calls waiting")]
    Busy,
    /// Everything is lost, and the outcome of calls in flight is unknown. Start over with a new identity.
    #[error("the session was silent for so long that it was ended")]
    SessionEnded,
    /// Acquire a lease again, and redo the write.
    #[error("the lease is being recalled")]
    Recalled,
    /// Acquire with [`Want::Own`](super::Want::Own), and redo the write.
    #[error("a write across the end of a shared file needs ownership")]
    NeedsOwnership,
    #[error("the file went to another host while this one was silent")]
    Revoked,
    #[error("the inode no longer exists")]
    Stale,
    #[error("no such file or directory")]
    NotFound,
    #[error("the name exists")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error("the request is not valid")]
    Invalid,
    #[error("the operation is not permitted")]
    NotPermitted,
    #[error("the directory is sticky, and the entry belongs to another user")]
    Sticky,
    #[error("moving a directory to another parent needs permission to write it")]
    MayNotMove,
    #[error("links and renames cannot cross volumes")]
    CrossVolume,
    #[error("the root of a volume cannot be moved or removed")]
    VolumeRoot,
    #[error("too many links")]
    TooManyLinks,
    #[error("the file would be too large")]
    FileTooLarge,
    #[error("no such extended attribute")]
    NoXattr,
    #[error("the drives are full, or the inode has no room for more extended attributes")]
    NoSpace,
    #[error(
        "the volume is full: delete files, or put new ones in another volume ('catena status' says more)"
    )]
    VolumeFull,
    #[error("another holds a conflicting lock")]
    WouldBlock,
    #[error("the file has too many locks")]
    TooManyLocks,
    #[error("a chunk of the file is lost or damaged")]
    Damaged,
    #[error(
        "the volume's quota of bytes is used up: delete files, or have it raised with 'catena quota --bytes'"
    )]
    ByteQuota,
    #[error(
        "the volume's quota of files is used up: delete some, or have it raised with 'catena quota --files'"
    )]
    FileQuota,
    #[error("this needs the cluster's admin credentials")]
    NeedsAdmin,
    #[error("these credentials may read this volume, but not change it")]
    ReadOnly,
    #[error("these credentials may only read this volume, and so cannot lock its files")]
    MayNotLock,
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

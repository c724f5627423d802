//! What can go wrong with a drive.

use std::io;

/// The outcome of a call on a drive.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call on a drive failed. `Damaged` and `Failed` stop the whole drive; the others affect only that call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The directory is missing, locked by another process, or not a drive that this cluster and release can use. It
    /// has not been touched.
    #[error("{0}")]
    Refused(String),
    /// The index, the log or a whole file is corrupt or missing, so the drive cannot be used. See
    /// [`crate::Drive::reformat`].
    #[error("the drive's index is damaged ({0}); it must be reformatted and refilled from other replicas")]
    Damaged(String),
    /// After a failed write or sync the disk's contents are unknown, so the drive stops until it is opened again.
    #[error("the drive has failed ({0}); its server tries it again, and if it keeps failing, replace it")]
    Failed(String),
    /// There is no room for the write's bytes, or for its record in the index.
    #[error("the drive is full")]
    NoSpace,
    /// One chunk's bytes are unreadable or wrong. The rest of the drive carries on.
    #[error("a chunk's bytes on the drive do not match their checksums")]
    Corrupt,
    /// The arguments contradict each other or the chunk. Nothing has changed.
    #[error("the write is malformed: {0}")]
    Invalid(&'static str),
}

impl Error {
    /// The text for a failure that the drive survives, which must not advise the operator to replace the drive.
    pub(crate) fn cause(&self) -> String {
        match self {
            Self::Failed(cause) | Self::Damaged(cause) => cause.clone(),
            other => other.to_string(),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Self::Damaged(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::Damaged(format!("a record cannot be decoded: {error}"))
    }
}

macro_rules! from_index_errors {
    ($($source:ident),*) => {$(
        impl From<redb::$source> for Error {
            fn from(error: redb::$source) -> Self {
                match redb::Error::from(error) {
                    redb::Error::Io(error) => error.into(),
                    error @ redb::Error::PreviousIo => Self::Failed(error.to_string()),
                    error => Self::Damaged(error.to_string()),
                }
            }
        }
    )*};
}

from_index_errors!(CommitError, DatabaseError, StorageError, TableError, TransactionError);

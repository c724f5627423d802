//! What can go wrong with a drive.

use std::io;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The directory is missing, in use, or someone else's. It has not been touched.
    #[error("{0}")]
    Refused(String),
    /// The drive no longer knows what it holds. See [`crate::Drive::reformat`].
    #[error("the drive's index is damaged ({0}); it must start over and be filled from its peers")]
    Damaged(String),
    /// After a failed write or sync nobody knows what is on the disk, so the drive stops until it is opened again.
    #[error("the drive has failed ({0}); its server tries it again, and if it keeps failing, replace it")]
    Failed(String),
    #[error("the drive is full")]
    NoSpace,
    /// One chunk's bytes are unreadable or wrong. The rest of the drive carries on.
    #[error("a chunk's bytes on the drive do not match their checksums")]
    Corrupt,
    /// The arguments contradict each other or the chunk. Nothing has changed.
    #[error("the write is malformed: {0}")]
    Invalid(&'static str),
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

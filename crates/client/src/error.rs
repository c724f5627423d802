//! Failures, in the terms of the system calls that report them.

use std::borrow::Cow;
use std::{fmt, io};

use catena_types::Refusal;
use catena_wire::meta;
use rustix::io::Errno;

/// The result of a client call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error number, and an explanation where the number alone would not help an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    errno: Errno,
    reason: Reason,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Reason {
    Plain,
    Meta(meta::Error),
    Chain(Box<catena_chunk_client::Error>),
    Text(Cow<'static, str>),
    Unsupported(String),
}

impl Error {
    pub(crate) fn new(errno: Errno, reason: impl Into<Cow<'static, str>>) -> Self {
        Self { errno, reason: Reason::Text(reason.into()) }
    }

    pub(crate) fn io(reason: impl Into<Cow<'static, str>>) -> Self {
        Self::new(Errno::IO, reason)
    }

    /// The server is of the previous release, and does not know the request.
    pub(crate) fn unsupported(reason: String) -> Self {
        Self { errno: Errno::IO, reason: Reason::Unsupported(reason) }
    }

    /// Whether the server is of the previous release, and does not know the request.
    pub fn is_unsupported(&self) -> bool {
        matches!(self.reason, Reason::Unsupported(_))
    }

    pub(crate) fn timed_out(reason: String) -> Self {
        Self::new(Errno::TIMEDOUT, reason)
    }

    /// The positive error number for the system call to return.
    pub fn errno(&self) -> i32 {
        self.errno.raw_os_error()
    }

    /// Whether meta found that the [`Requester`](crate::Requester) of a rename or a removal lacks permission.
    pub fn blames_requester(&self) -> bool {
        self.is(meta::Error::Sticky) || self.is(meta::Error::MayNotMove)
    }

    /// Whether the inode did not have [the expected owners](crate::AttributeChanges::if_owned_by).
    pub fn is_change_of_owners(&self) -> bool {
        self.is(meta::Error::OwnersChanged)
    }

    pub(crate) fn is(&self, refusal: meta::Error) -> bool {
        self.reason == Reason::Meta(refusal)
    }

    /// Whether a quota or the drives have no room.
    pub(crate) fn is_lack_of_room(&self) -> bool {
        self.is_errno(Errno::DQUOT) || self.is_errno(Errno::NOSPC)
    }

    pub(crate) fn is_errno(&self, errno: Errno) -> bool {
        self.errno == errno
    }

    pub(crate) fn is_refusal(&self, refusal: &Refusal) -> bool {
        matches!(&self.reason, Reason::Chain(error) if error.refusal() == Some(refusal))
    }

    /// Whether some of a chunk's bytes are corrupt on every replica, lost or in doubt, so that a write may replace them.
    pub(crate) fn is_corrupt(&self) -> bool {
        use catena_chunk_client::Error::{Corrupt, InDoubt, Short};
        matches!(&self.reason, Reason::Chain(error) if matches!(**error, Corrupt { .. } | Short { .. } | InDoubt { .. }))
    }

    /// Turns `ESTALE` into `EIO`, for calls through a handle, where there is no path to resolve again.
    pub(crate) fn for_open_file(self) -> Self {
        if self.is(meta::Error::Stale) {
            return Self::io("the file was deleted while this host was out of touch with the cluster");
        }
        self
    }

    /// Turns `EINTR` and `ESTALE` into `EIO`. Both say that nothing has changed, so the caller or the kernel would repeat
    /// the call.
    pub(crate) fn after_partial_change(self) -> Self {
        if self.is_errno(Errno::INTR) {
            return Self::io("the call was interrupted, and some or all of it may have taken effect");
        }
        self.for_open_file()
    }

    pub(crate) fn after_change_if(self, has_changed: bool) -> Self {
        if has_changed { self.after_partial_change() } else { self }
    }

    pub(crate) fn unexpected_reply() -> Self {
        Self::io("the meta server's reply does not fit the request; check that versions match")
    }

    pub(crate) fn stopped() -> Self {
        Self::new(Errno::NOTCONN, "the client has been shut down")
    }
}

impl From<meta::Error> for Error {
    fn from(refusal: meta::Error) -> Self {
        Self { errno: Errno::from_raw_os_error(refusal.errno()), reason: Reason::Meta(refusal) }
    }
}

impl From<catena_chunk_client::Error> for Error {
    fn from(error: catena_chunk_client::Error) -> Self {
        let errno = match error.refusal() {
            Some(Refusal::NoSpace) => Errno::NOSPC,
            Some(Refusal::Forbidden) => Errno::ACCESS,
            None if error == catena_chunk_client::Error::Cancelled => Errno::INTR,
            None if error == catena_chunk_client::Error::BadMemory => Errno::FAULT,
            _ => Errno::IO,
        };
        Self { errno, reason: Reason::Chain(Box::new(error)) }
    }
}

impl From<Errno> for Error {
    fn from(errno: Errno) -> Self {
        Self { errno, reason: Reason::Plain }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.reason {
            Reason::Plain => self.errno.fmt(formatter),
            Reason::Meta(refusal) => refusal.fmt(formatter),
            Reason::Chain(error) => error.fmt(formatter),
            Reason::Text(text) => formatter.write_str(text),
            Reason::Unsupported(text) => formatter.write_str(text),
        }
    }
}

impl std::error::Error for Error {}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error.reason {
            Reason::Text(_) | Reason::Unsupported(_) | Reason::Chain(_) => {
                Self::new(error.errno.kind(), error)
            }
            Reason::Plain | Reason::Meta(_) => error.errno.into(),
        }
    }
}

//! Why a connection or a call failed.

use std::io;
use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The two ends can never talk: another cluster, protocol version or service, or bad credentials.
    #[error("cannot talk to {address}: {reason}")]
    Rejected { address: SocketAddr, reason: String },
    /// The request was handled, by a build whose messages differ though its protocol version is ours.
    #[error("cannot read the answer from {address} ({reason}); install the same build on both")]
    Unreadable { address: SocketAddr, reason: String },
    /// The request was not delivered.
    #[error("cannot reach {address}: {reason}")]
    Unreachable { address: SocketAddr, reason: String },
    /// The request may have taken effect.
    #[error("lost the connection to {address}: {reason}")]
    Lost { address: SocketAddr, reason: String },
    /// The request may have taken effect.
    #[error("{address} did not answer in time")]
    Timeout { address: SocketAddr },
    /// The request was not handled.
    #[error("{address} has too many requests in progress")]
    Busy { address: SocketAddr },
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    TooLarge { bytes: usize, limit: usize },
    /// An earlier attempt may have taken effect.
    #[error("none of {addresses:?} is the leader; check that they run and can reach their store")]
    NoLeader { addresses: Vec<SocketAddr> },
}

impl Error {
    /// Whether trying again is pointless until an operator changes something.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Rejected { .. } | Self::Unreadable { .. } | Self::TooLarge { .. })
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Rejected { .. } => io::ErrorKind::PermissionDenied,
            Error::Timeout { .. } => io::ErrorKind::TimedOut,
            Error::TooLarge { .. } => io::ErrorKind::InvalidInput,
            _ => io::ErrorKind::NotConnected,
        };
        Self::new(kind, error)
    }
}

/// The peer sent something that no correct node sends.
pub(crate) fn malformed(what: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

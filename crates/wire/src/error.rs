//! Why a connection or a call failed.

use std::io;
use std::net::SocketAddr;

/// A failure of the transport. Each variant says whether the request may have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The two ends can never talk: another cluster, protocol version or service, or bad credentials.
    #[error("cannot talk to {address}: {reason}")]
    Rejected {
        /// The peer's address.
        address: SocketAddr,
        /// The cause, in words for the operator.
        reason: String,
    },
    /// The request was handled, but the answer cannot be decoded: the peer used a variant that this release
    /// lacks.
    #[error("cannot read the answer from {address} ({reason}); upgrade this node to the same release")]
    Unreadable {
        /// The peer's address.
        address: SocketAddr,
        /// The cause, in words for the operator.
        reason: String,
    },
    /// The peer does not know this request, and has not handled it.
    #[error("{address} does not support this request; upgrade it to the same release as this node")]
    Unsupported {
        /// The peer's address.
        address: SocketAddr,
    },
    /// The request was not delivered.
    #[error("cannot reach {address}: {reason}")]
    Unreachable {
        /// The peer's address.
        address: SocketAddr,
        /// The cause, in words for the operator.
        reason: String,
    },
    /// The connection broke. The request may have taken effect.
    #[error("lost the connection to {address}: {reason}")]
    Lost {
        /// The peer's address.
        address: SocketAddr,
        /// The cause, in words for the operator.
        reason: String,
    },
    /// No answer came in time. The request may have taken effect.
    #[error("{address} did not answer in time")]
    Timeout {
        /// The peer's address.
        address: SocketAddr,
    },
    /// The server has too many calls in progress on this connection, or too many handshakes. The request was not handled.
    #[error("{address} has too many requests in progress")]
    Busy {
        /// The peer's address.
        address: SocketAddr,
    },
    /// A request was too large to send, or was handled and its response was too large.
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    TooLarge {
        /// The encoded size.
        bytes: usize,
        /// The largest size allowed.
        limit: usize,
    },
    /// No server answered as the leader. An earlier attempt may have taken effect.
    #[error("none of {addresses:?} is the leader; check that they run and can reach their store")]
    NoLeader {
        /// The servers that are known.
        addresses: Vec<SocketAddr>,
    },
}

impl Error {
    /// Whether trying again is pointless until an operator changes something.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::Rejected { .. }
                | Self::Unreadable { .. }
                | Self::Unsupported { .. }
                | Self::TooLarge { .. }
        )
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Rejected { .. } => io::ErrorKind::PermissionDenied,
            Error::Timeout { .. } => io::ErrorKind::TimedOut,
            Error::Unsupported { .. } => io::ErrorKind::Unsupported,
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

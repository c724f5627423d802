//! Why a call failed. A condition that waiting can resolve is retried until the deadline, and is not an error before
//! then.

use catena_types::{ChainId, ChunkId, Refusal, ReleaseTooOld};

/// A failed read, write or listing. After a failed write, see [`crate::ChunkClient::write`] for what may have happened.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The deadline passed. The text says what the call was waiting for.
    #[error("gave up waiting for {0}; `catena status` shows what is down")]
    TimedOut(String),
    #[error("the call was cancelled")]
    Cancelled,
    /// As when it maps a file on a full tmpfs, or one that has been shortened.
    #[error("the caller's buffer cannot be filled")]
    BadMemory,
    /// `Absent`, `Fenced`, `NoSpace`, `TooFewCopies`, `Invalid` or `Forbidden`.
    #[error("chain {chain} refused: {refusal}")]
    Refused { chain: ChainId, refusal: Refusal },
    #[error("every copy of chunk {chunk} on chain {chain} is corrupt")]
    Corrupt { chain: ChainId, chunk: ChunkId },
    #[error("chunk {chunk} on chain {chain} has lost its end")]
    Short { chain: ChainId, chunk: ChunkId },
    #[error("chunk {chunk} on chain {chain} may hold old bytes; replace its file, or see `catena accept`")]
    InDoubt { chain: ChainId, chunk: ChunkId },
    #[error("every copy of chain {0} was lost, and it has been abandoned")]
    Abandoned(ChainId),
    /// The write may or may not have taken effect, and a retry could apply it twice.
    #[error("after a failover, its chain cannot tell whether a write to chunk {chunk} took effect")]
    Indeterminate { chunk: ChunkId },
    #[error("cannot get the chain table: {0}")]
    Manager(catena_wire::Error),
    #[error(transparent)]
    ReleaseTooOld(#[from] ReleaseTooOld),
}

impl Error {
    /// The chain's refusal, if that is what ended the call.
    pub fn refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Refused { refusal, .. } => Some(refusal),
            _ => None,
        }
    }
}

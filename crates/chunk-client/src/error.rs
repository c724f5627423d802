//! Why a call gave up. Whatever a wait can cure is waited for, and is not an error.

use catena_types::{ChainId, ChunkId, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("gave up waiting for {0}; `catena status` shows what is down")]
    TimedOut(String),
    #[error("the call was cancelled")]
    Cancelled,
    /// `Absent`, `Fenced`, `NoSpace`, `TooFewCopies`, `Invalid` or `Forbidden`.
    #[error("chain {chain} refused: {refusal}")]
    Refused { chain: ChainId, refusal: Refusal },
    #[error("every copy of chunk {chunk} on chain {chain} is corrupt")]
    Corrupt { chain: ChainId, chunk: ChunkId },
    #[error("every copy of chain {0} was lost, and it has been abandoned")]
    Abandoned(ChainId),
    #[error("too many clients wrote chunk {chunk} during a failover to tell whether this write took effect")]
    Indeterminate { chunk: ChunkId },
    #[error("cannot get the chain table: {0}")]
    Manager(catena_wire::Error),
}

impl Error {
    pub fn refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Refused { refusal, .. } => Some(refusal),
            _ => None,
        }
    }
}

//! Where a simulator takes the place of the lanes and the storage servers. The chain table, the choice of chains and the
//! checks for chunks in doubt stay as they are.

use std::sync::Arc;
use std::time::Duration;

use catena_types::{Chain, ChainId, ChunkId, Epoch, FilePart, Operation, Payload, Refusal, Version};
use catena_wire::storage::{Request, Response};

use crate::deadline::Backoff;
use crate::write::Change;
use crate::{Deadline, Error, Outcome, Piece, Shared, doubts};

/// A change to a chunk, as a simulator gets it.
#[derive(Clone)]
pub struct SimulatedWrite {
    pub chunk: ChunkId,
    pub epoch: Epoch,
    pub operation: Operation,
    pub part: FilePart,
    pub payload: Payload,
}

/// Sleeps for a span, and fails if the call is given up meanwhile.
pub type Pause<'a> = &'a dyn Fn(Duration) -> Result<(), Error>;

/// The outer error is that of a [`Pause`].
pub type Attempt<T> = Result<Result<T, Refusal>, Error>;

/// A simulator's chains, as the calling thread's machine sees them. Each method has the promises of its namesake in
/// [`ChunkClient`](crate::ChunkClient), and is called again after [`Refusal::NewerChain`].
pub trait SimulatedChains: Sync {
    fn read(&self, chain: &Chain, piece: &mut Piece<'_>, pause: Pause<'_>) -> Attempt<Outcome>;
    fn write(&self, chain: &Chain, write: SimulatedWrite, pause: Pause<'_>) -> Attempt<Version>;
    fn list(
        &self,
        chain: &Chain,
        after: Option<ChunkId>,
        limit: u32,
        pause: Pause<'_>,
    ) -> Attempt<Vec<ChunkId>>;
    fn has_gone_silent(&self, chain: ChainId) -> bool;
    /// Answers at once a request that names no chain.
    fn answer(&self, request: Request) -> Response;
    /// Sends each request to the member that it names, and returns the answers that come.
    fn ask_members(&self, requests: Vec<Request>) -> Vec<Response>;
}

#[inline(always)]
pub(crate) fn chains() -> Option<&'static dyn SimulatedChains> {
    catena_os::simulation::model()
}

/// The pieces are read in a random order, and at different moments.
pub(crate) fn read(
    chains: &dyn SimulatedChains,
    shared: &Shared,
    pieces: &mut [Piece<'_>],
    deadline: Deadline<'_>,
) -> Result<Vec<Outcome>, Error> {
    let mut outcomes = vec![Outcome::Absent; pieces.len()];
    let mut order = Vec::from_iter(pieces.iter_mut().zip(&mut outcomes));
    order.sort_by_cached_key(|_| catena_os::random::<u32>());
    for (piece, outcome) in order {
        *outcome = retry(shared, piece.chain, deadline, |chain, pause| chains.read(chain, piece, pause))?;
    }
    Ok(outcomes)
}

pub(crate) fn write(
    chains: &dyn SimulatedChains,
    shared: &Shared,
    change: Change<'_>,
    deadline: Deadline<'_>,
) -> Result<Version, Error> {
    let Change { chunk, epoch, operation, payload, .. } = change;
    retry(shared, change.chain, deadline, |chain, pause| {
        if !doubts::may_write(shared, change, chain, deadline)? {
            return Ok(Err(Refusal::Unavailable));
        }
        let learned_at = shared.table.view().learned_at(chain.id);
        if !(deadline.was_leased_at)(learned_at) {
            return Ok(Err(Refusal::Unavailable));
        }
        if !chain.takes_writes() && !deadline.accepts_one_copy {
            return Ok(Err(if deadline.waits_for_copies {
                Refusal::Unavailable
            } else {
                Refusal::TooFewCopies
            }));
        }
        let write = SimulatedWrite { chunk, epoch, operation, part: deadline.part, payload: payload.clone() };
        chains.write(chain, write, pause)
    })
}

pub(crate) fn retry<T>(
    shared: &Shared,
    id: ChainId,
    deadline: Deadline<'_>,
    mut attempt: impl FnMut(&Arc<Chain>, Pause<'_>) -> Attempt<T>,
) -> Result<T, Error> {
    let pause = |span| deadline.check(format_args!("chain {id}")).map(|()| catena_os::thread::sleep(span));
    let mut backoff = Backoff::default();
    loop {
        match attempt(&shared.table.wait_for_chain(id, deadline)?, &pause)? {
            Ok(outcome) => return Ok(outcome),
            Err(Refusal::NewerChain(newer)) => shared.table.learn(*newer),
            Err(Refusal::Unavailable) => pause(backoff.next_pause())?,
            Err(refusal) => return Err(Error::Refused { chain: id, refusal }),
        }
    }
}

//! Lists a chain's chunks, asking its members in turn.

use std::time::Instant;

use catena_types::{ChainId, ChunkId, Refusal};
use catena_wire::storage::{MAX_LISTED, Request, Response};
use rand::seq::SliceRandom;

use crate::call::{Call, CallOutcome, route};
use crate::deadline::Backoff;
use crate::liveness::LivenessState;
use crate::{Deadline, Error, Shared};

pub fn list(
    shared: &Shared,
    id: ChainId,
    after: Option<ChunkId>,
    limit: u32,
    deadline: Deadline<'_>,
) -> Result<Vec<ChunkId>, Error> {
    if let Some(chains) = crate::simulated::chains() {
        return crate::simulated::retry(shared, id, deadline, |chain, pause| {
            chains.list(chain, after, limit, pause)
        });
    }
    let mut backoff = Backoff::default();
    loop {
        let chain = shared.table.wait_for_chain(id, deadline)?;
        if chain.abandoned {
            return Ok(Vec::new());
        }
        let mut members = chain.members.clone();
        members.shuffle(&mut rand::rng());
        members.sort_by_cached_key(|it| {
            shared.liveness.state(it.address, Instant::now()) >= LivenessState::Silent
        });
        for member in members {
            let request =
                Request::List { route: route(&chain, member), after, limit: limit.clamp(1, MAX_LISTED) };
            let Ok(call) = Call::start(shared, member.address, request) else { continue };
            match call.complete(deadline, || true)? {
                CallOutcome::Answered(Response::Listed(chunks)) => return Ok(chunks),
                CallOutcome::Answered(Response::Refused(Refusal::NewerChain(newer))) => {
                    shared.table.learn(*newer);
                    break;
                }
                CallOutcome::Answered(Response::Refused(
                    refusal @ (Refusal::Forbidden | Refusal::Invalid),
                )) => {
                    return Err(Error::Refused { chain: id, refusal });
                }
                _ => {}
            }
        }
        shared.table.pause(&chain, backoff.next_pause(), deadline)?;
    }
}

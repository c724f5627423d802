//! Sends the same request to every member of a chain, so that the caller can compare their answers.

use catena_types::{ChainId, ChunkId, Refusal, TargetId, Version};
use catena_wire::storage::{Inspection, Read, Request, Response, Route};

use crate::call::{Call, CallOutcome, route};
use crate::deadline::Backoff;
use crate::{ChunkClient, Deadline, Error};

impl ChunkClient {
    /// A page of each member's index. For admins. With `reads_data`, the members verify those chunks on their drives.
    pub fn inspect(
        &self,
        chain: ChainId,
        after: Option<ChunkId>,
        reads_data: bool,
        deadline: Deadline<'_>,
    ) -> Result<Vec<(TargetId, Inspection)>, Error> {
        let parse = |response| if let Response::Inspected(page) = response { Some(page) } else { None };
        self.ask_each(chain, |route| Request::Inspect { route, after, reads_data }, parse, deadline)
    }

    /// What a read of the chunk gets from each member, one after another. `None` where the chunk is absent.
    pub fn versions(
        &self,
        chain: ChainId,
        chunk: ChunkId,
        deadline: Deadline<'_>,
    ) -> Result<Vec<(TargetId, Option<Version>)>, Error> {
        let read = |route| {
            Request::Read(Read {
                route,
                chunk,
                offset: 0,
                length: 0,
                cached_version: None,
                verify: false,
                is_hot: false,
                is_settled: false,
            })
        };
        let parse = |response| match response {
            Response::Data(data) => Some(Some(data.version)),
            Response::Refused(Refusal::Absent) => Some(None),
            _ => None,
        };
        self.ask_each(chain, read, parse, deadline)
    }

    /// Goes on until every member of the chain's current version has answered. An abandoned chain has none.
    fn ask_each<T>(
        &self,
        id: ChainId,
        request: impl Fn(Route) -> Request,
        parse: impl Fn(Response) -> Option<T>,
        deadline: Deadline<'_>,
    ) -> Result<Vec<(TargetId, T)>, Error> {
        let (shared, mut backoff, mut answers) = (&*self.0, Backoff::default(), Vec::new());
        loop {
            let chain = shared.table.wait_for_chain(id, deadline)?;
            let still_valid = answers
                .iter()
                .zip(&chain.members)
                .take_while(|((target, _), member)| *target == member.target);
            answers.truncate(still_valid.count());
            for &member in chain.members.iter().skip(answers.len()) {
                let Ok(call) = Call::start(shared, member.address, request(route(&chain, member))) else {
                    break;
                };
                let CallOutcome::Answered(response) = call.complete(deadline, || true)? else { break };
                match &response {
                    Response::Refused(Refusal::NewerChain(newer)) => shared.table.learn((**newer).clone()),
                    Response::Refused(Refusal::Forbidden) => {
                        return Err(Error::Refused { chain: id, refusal: Refusal::Forbidden });
                    }
                    _ => {}
                }
                let Some(answer) = parse(response) else { break };
                answers.push((member.target, answer));
            }
            if chain.abandoned || !answers.is_empty() && answers.len() == chain.members.len() {
                return Ok(answers);
            }
            shared.table.pause(&chain, backoff.next_pause(), deadline)?;
        }
    }
}

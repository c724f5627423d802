//! Serves meta's requests for many chains of one drive: deletions, fences and listings.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use catena_types::{ChunkId, InodeRanges, Operation, Patch, Payload, Refusal, Write};
use catena_wire::Peer;
use catena_wire::storage::{MAX_LISTED_FOR_EACH, MAX_TOGETHER, Response, Route};

use crate::replica::Answer;
use crate::replica::peer_data::Origin;
use crate::server::Server;

/// One stuck chain holds up the answer for the others no longer than this.
const MAX_WAIT: Duration = Duration::from_secs(1);

impl Server {
    pub(super) fn write_each(&self, sender: &Peer, writes: &[(Route, Write)]) -> Response {
        let is_allowed = |(route, write): &(Route, Write)| {
            route.target == writes[0].0.target
                && matches!(write.operation, Operation::Delete | Operation::Fence)
        };
        if writes.len() > MAX_TOGETHER || !writes.iter().all(is_allowed) {
            return Response::Refused(Refusal::Invalid);
        }
        let Some(handle) = writes.iter().find_map(|&(route, _)| self.route(route)) else {
            return Response::Refused(Refusal::Unavailable);
        };
        let origin = Origin::of(sender);
        let Some(_thread) = self.admission.admit(handle.target.shares.for_write(0, origin.class(0)), sender)
        else {
            return Response::Refused(Refusal::Busy);
        };
        let start_all =
            || Vec::from_iter(writes.iter().map(|&(route, write)| self.start(route, write, origin)));
        let started = self.peers.gathering(start_all);
        let deadline = Instant::now() + self.congestion.scale_timeout(MAX_WAIT);
        let finish = |answers: Receiver<Answer>| match answers.recv_timeout(deadline - Instant::now()) {
            Ok(Answer::Written(version)) => Ok(version),
            Ok(Answer::Refused(refusal)) => Err(refusal),
            _ => Err(Refusal::Unavailable),
        };
        Response::EachWritten(started.into_iter().map(|started| started.and_then(finish)).collect())
    }

    fn start(&self, route: Route, write: Write, origin: Origin) -> Result<Receiver<Answer>, Refusal> {
        let handle = self.route(route).ok_or(Refusal::Unavailable)?;
        handle.may_serve(route.version)?;
        if handle.target.lineage_guard.is_from_before_restore(&write) {
            return Err(Refusal::Fenced);
        }
        // A write without bytes is forwarded on a control connection, so there is no send to finish.
        Ok(handle
            .submit_write(
                route.version,
                write,
                Patch::EMPTY,
                Payload::default(),
                (origin, Default::default()),
            )?
            .0)
    }

    pub(super) fn list_each(
        &self,
        sender: &Peer,
        chains: &[(Route, Option<ChunkId>)],
        inodes: &InodeRanges,
        limit: u32,
    ) -> Response {
        if chains.len() > MAX_TOGETHER || limit > MAX_LISTED_FOR_EACH {
            return Response::Refused(Refusal::Invalid);
        }
        let page = |&(route, after): &_| {
            inodes.chunks(after, limit, |after, limit| self.list(sender, route, after, limit))
        };
        Response::EachListed(chains.iter().map(page).collect())
    }
}

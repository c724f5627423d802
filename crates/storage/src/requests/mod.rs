//! Dispatches the requests that arrive on lanes, each on its lane's own thread.

mod extensions;
mod read;
mod together;
mod write;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use catena_types::heartbeat::BayInfo;
use catena_types::{Checks, ChunkId, Refusal};
use catena_wire::storage::{MAX_LISTED, Request, Response, Route};
use catena_wire::{Lane, LaneHandler, Peer, Role};

use crate::congestion::Congestion;
use crate::replica::{Answer, ReplicaHandle};
use crate::server::Server;

/// How often a waiting request checks whether its client has closed the connection.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_secs(30);

impl LaneHandler for Server {
    fn serve(&self, lane: &mut Lane) -> io::Result<()> {
        let role = lane.peer().role;
        match lane.receive()? {
            Request::Read(read) => self.read(lane, &read, None),
            Request::ReadUnlessOverloaded { read, max_readers, max_fellow_readers } => {
                match self.readers.load(Relaxed) {
                    readers if readers > max_readers => lane.send(&Response::Overloaded(readers)),
                    _ => self.read(lane, &read, max_fellow_readers),
                }
            }
            Request::Write { route, write, checksums, checks } => {
                self.write(lane, route, write, &Checks::from_fields(checksums, checks))
            }
            // `read` has already freed the lent pages, when it saw these bytes arrive.
            Request::Ack => Ok(()),
            Request::ReadStored(read) if role == Role::Server => self.read_stored(lane, &read),
            Request::RecordPosition { volume, position, target, is_latest } if role == Role::Server => {
                lane.send(&self.record_position(volume, position, target, is_latest))
            }
            Request::RecordNextGroup { volume, target, group } if role == Role::Server => {
                lane.send(&self.record_next_group(volume, target, group))
            }
            Request::Positions(volume) if role == Role::Server => lane.send(&self.positions(volume)),
            Request::DrivePositions { volume, target } if role == Role::Server => {
                lane.send(&self.drive_positions(volume, target))
            }
            Request::WriteEach(writes) if role == Role::Server => {
                lane.send(&self.write_each(&lane.peer(), &writes))
            }
            Request::ListEach { chains, inodes, limit } if role == Role::Server => {
                lane.send(&self.list_each(&lane.peer(), &chains, &inodes, limit))
            }
            Request::ExtendLeases { route, volume, token } => {
                lane.send(&self.extend_leases(route, volume, token))
            }
            Request::RevokeTokens { route, volume, below } if role != Role::Client => {
                lane.send(&self.revoke_tokens(route, volume, below))
            }
            Request::Ping => lane.send(&Response::Pong),
            Request::Peer if role == Role::Server => self.receive_peer_data(lane),
            Request::PeerBytes if role == Role::Server => self.receive_peer_bytes(lane),
            Request::Probe { sender: asker } if role == Role::Server => {
                crate::target::probe::answer(self, lane, asker)
            }
            Request::List { route, after, limit } if role != Role::Client => lane.send(
                &self
                    .list(&lane.peer(), route, after, limit)
                    .map_or_else(Response::Refused, Response::Listed),
            ),
            // Meta surveys a chain after a merge. Without the data, that tells it little more than a listing.
            Request::Inspect { route, after, reads_data }
                if role == Role::Admin || role == Role::Server && !reads_data =>
            {
                let handle = self.route(route).ok_or(Refusal::Unavailable);
                let page = handle.and_then(|handle| {
                    let _admitted = self.admit_reader(&handle.target, &lane.peer())?;
                    handle.may_serve(route.version).and_then(|()| handle.inspect(after, reads_data))
                });
                lane.set_deadline(Instant::now() + MAX_WAIT);
                lane.send(&page.map_or_else(Response::Refused, Response::Inspected))
            }
            Request::AddDrive(directory) if role == Role::Admin => {
                answer_operator(lane, self.bays.add(directory.as_ref()).map(Some))
            }
            Request::RemoveDrive(number) if role == Role::Admin => {
                answer_operator(lane, self.bays.remove(number))
            }
            Request::List { .. }
            | Request::RevokeTokens { .. }
            | Request::WriteEach(_)
            | Request::ListEach { .. }
            | Request::ReadStored(_)
            | Request::RecordPosition { .. }
            | Request::RecordNextGroup { .. }
            | Request::Positions(_)
            | Request::DrivePositions { .. }
            | Request::Inspect { .. }
            | Request::AddDrive(_)
            | Request::RemoveDrive(_) => self.refuse(lane, Refusal::Forbidden),
            Request::Peer | Request::PeerBytes | Request::Probe { .. } => {
                self.refuse_and_close(lane, Refusal::Forbidden)
            }
        }
    }
}

impl Server {
    fn route(&self, route: Route) -> Option<Arc<ReplicaHandle>> {
        self.find(route.target, route.chain, route.version)
    }

    fn refuse(&self, lane: &mut Lane, refusal: Refusal) -> io::Result<()> {
        self.metrics.refused(&refusal);
        lane.send(&Response::Refused(refusal))
    }

    /// For a request whose length is unknown, so that the next request on the lane cannot be found.
    fn refuse_and_close(&self, lane: &mut Lane, refusal: Refusal) -> io::Result<()> {
        self.refuse(lane, refusal.clone())?;
        Err(io::Error::other(refusal))
    }

    fn list(
        &self,
        sender: &Peer,
        route: Route,
        mut after: Option<ChunkId>,
        limit: u32,
    ) -> Result<Vec<ChunkId>, Refusal> {
        let handle = self.route(route).ok_or(Refusal::Unavailable)?;
        let _admitted = self.admit_reader(&handle.target, sender)?;
        loop {
            handle.may_serve(route.version)?;
            let page = handle.list(after, limit.clamp(1, MAX_LISTED) as usize)?;
            after = page.last().map(|(chunk, _)| *chunk);
            let live: Vec<_> =
                page.into_iter().filter(|(_, state)| !state.deleted).map(|(chunk, _)| chunk).collect();
            if !live.is_empty() || after.is_none() {
                return Ok(live);
            }
        }
    }
}

fn answer_operator(lane: &mut Lane, outcome: Result<Option<BayInfo>, String>) -> io::Result<()> {
    lane.set_deadline(Instant::now() + MAX_WAIT);
    lane.send(&Response::Bay(outcome))
}

/// Gives up if the client hangs up, so that abandoned requests do not hold threads.
fn wait(
    lane: &mut Lane,
    answers: &Receiver<Answer>,
    congestion: &Congestion,
    mut when_late: impl FnMut(),
) -> io::Result<Answer> {
    let began = Instant::now();
    let answer = loop {
        match answers.recv_timeout(CHECK_INTERVAL) {
            Ok(answer) => break answer,
            Err(_) if lane.readable_within(Duration::ZERO) => {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            Err(RecvTimeoutError::Timeout) if began.elapsed() < congestion.scale_timeout(MAX_WAIT) => {
                when_late()
            }
            Err(_) => break Answer::Refused(Refusal::Unavailable),
        }
    };
    lane.set_deadline(Instant::now() + MAX_WAIT);
    Ok(answer)
}

//! Writes that go by way of meta, from a host that reaches no member of their chain.
//!
//! Such a host keeps its leases, so other hosts wait for its buffered writes and its ordered appends, and those must
//! not be dropped. The relay only carries the request: the head sees the client's own identity, sequence number and
//! epoch, so a write still takes effect once and obeys fences, by whichever ways its attempts arrive.

use std::time::{Duration, Instant};

use catena_types::{Chain, Operation, Refusal, TargetId};
use catena_wire::meta::{RelayedWrite, VolumeId};
use catena_wire::storage::{Request, Response, Route};
use parking_lot::Mutex;

use crate::call::{Call, CallOutcome};
use crate::liveness::LivenessState;
use crate::{Deadline, Shared};

/// If the servers are really down, thousands of hosts ask meta at once. Each does so no more often than this.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const WORKS_FOR: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// How a client sends a write through a meta leader. The layer above implements it, since it has the connections to
/// meta.
pub trait Relay {
    /// Asks the volume's meta leader to pass `write` on to the server, or to ping the server if `write` is `None`.
    /// Returns the server's answer, or `None` if there was none by the time that `is_wanted` became false.
    fn pass_on(
        &self,
        volume: VolumeId,
        route: Route,
        write: Option<RelayedWrite>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<Response>;
}

/// Whether meta has lately reached a server that this client could not.
#[derive(Default)]
pub(crate) struct RelayHistory {
    worked: Mutex<Option<Instant>>,
    probed: Mutex<Option<Instant>>,
}

impl RelayHistory {
    pub fn works(&self) -> bool {
        self.worked.lock().is_some_and(|at| at.elapsed() < WORKS_FOR)
    }

    fn record_working(&self) {
        *self.worked.lock() = Some(Instant::now());
    }

    fn may_probe(&self) -> bool {
        let mut probed = self.probed.lock();
        let is_due = probed.is_none_or(|at| at.elapsed() >= PROBE_INTERVAL);
        if is_due {
            *probed = Some(Instant::now());
        }
        is_due || self.works()
    }
}

/// Whether no member answers this client. If the head is silent, this also starts probes of the others.
pub(crate) fn is_out_of_reach(shared: &Shared, chain: &Chain) -> bool {
    let now = Instant::now();
    let Some(head) = chain.head().map(|head| shared.liveness.state(head.address, now)) else {
        return false;
    };
    let stopped = || chain.members.iter().filter(|it| shared.liveness.has_stopped(it.address, now)).count();
    head >= LivenessState::Silent && stopped() == chain.members.len() && head == LivenessState::Down
}

/// The client's side. It pings first, so that megabytes are not sent to a leader that cannot deliver them.
pub(crate) fn send(
    shared: &Shared,
    route: Route,
    write: RelayedWrite,
    deadline: Deadline<'_>,
) -> CallOutcome {
    let (history, volume) = (&shared.relay_history, VolumeId::of(write.write.chunk.inode));
    let Some(relay) = deadline.relay.filter(|_| ping(shared, volume, route, deadline)) else {
        return CallOutcome::Unsent;
    };
    let is_wanted = || {
        shared.table.request_chain(route.chain);
        let head = shared.table.chain(route.chain).and_then(|chain| chain.head());
        deadline.check("meta").is_ok() && head.is_some_and(|head| head.target == route.target)
    };
    history.record_working();
    let response = relay.pass_on(volume, route, Some(write), &|| {
        history.record_working();
        is_wanted()
    });
    response.map_or(CallOutcome::Unanswered, CallOutcome::Answered)
}

/// For a chain that takes no writes, as far as this client knows. If the client reaches only meta, nothing else would
/// tell it that the chain has been repaired.
pub(crate) fn refresh_chain(shared: &Shared, volume: VolumeId, chain: &Chain, deadline: Deadline<'_>) {
    if chain.head().is_none() || is_out_of_reach(shared, chain) {
        let target = chain.head().map_or(TargetId(0), |head| head.target);
        ping(shared, volume, Route { chain: chain.id, version: chain.version, target }, deadline);
    }
}

/// Returns whether meta reaches the route's server. If meta knows a newer version of the chain, this learns it.
fn ping(shared: &Shared, volume: VolumeId, route: Route, deadline: Deadline<'_>) -> bool {
    let Some(relay) = deadline.relay.filter(|_| shared.relay_history.may_probe()) else { return false };
    let is_wanted = || {
        shared.table.request_chain(route.chain);
        let is_current = shared.table.chain(route.chain).is_some_and(|chain| chain.version == route.version);
        is_current && deadline.check("meta").is_ok()
    };
    match relay.pass_on(volume, route, None, &is_wanted) {
        Some(Response::Refused(Refusal::NewerChain(newer))) => {
            shared.table.learn(*newer);
            false
        }
        response => response == Some(Response::Pong),
    }
}

/// Meta's side: one attempt. The server's address comes from meta's own table, never from the client.
pub(crate) fn deliver(
    shared: &Shared,
    route: Route,
    write: Option<&RelayedWrite>,
    deadline: Deadline<'_>,
) -> Option<Response> {
    let head = || shared.table.chain(route.chain)?.head().filter(|head| head.target == route.target);
    let newer = shared.table.chain(route.chain).filter(|chain| chain.version > route.version);
    let Some(address) = head().map(|head| head.address).filter(|_| newer.is_none()) else {
        shared.table.request_chain(route.chain);
        // The client may reach no manager.
        return newer.map(|chain| Response::Refused(Refusal::NewerChain(Box::new(Chain::clone(&chain)))));
    };
    if shared.liveness.state(address, Instant::now()) == LivenessState::Down {
        return None;
    }
    let (request, bytes, deadline) = match write {
        None => (Request::Ping, bytes::Bytes::new(), Deadline::within(PING_TIMEOUT)),
        Some(relayed) if !is_well_formed(relayed) => return None,
        Some(RelayedWrite { write, checksums, bytes, checks }) => (
            Request::Write { route, write: *write, checksums: checksums.clone(), checks: checks.clone() },
            bytes.clone(),
            deadline,
        ),
    };
    match Call::start_with(shared, address, request, bytes).ok()?.complete(deadline, || head().is_some()) {
        Ok(CallOutcome::Answered(response)) => Some(response),
        _ => None,
    }
}

/// The server would read any surplus bytes as another request, made with meta's credentials.
fn is_well_formed(RelayedWrite { write, bytes, .. }: &RelayedWrite) -> bool {
    matches!(write.operation, Operation::Patch { patch, .. } if patch.fits_chunk() && patch.length as usize == bytes.len())
}

#[cfg(test)]
mod tests {
    use catena_types::{ChunkId, ClientId, Epoch, InodeId, Patch, RequestId, Version, Write};

    use super::*;

    #[test]
    fn only_a_patch_with_exactly_its_bytes_is_passed_on() {
        let is_passed_on = |operation, length| {
            let request = RequestId { client: ClientId(1), sequence: 1 };
            let chunk = ChunkId { inode: InodeId(2), generation: 1, index: 0 };
            let write = Write {
                request,
                chunk,
                epoch: Epoch(1),
                floor: Version::default(),
                operation,
                part: Default::default(),
            };
            is_well_formed(&RelayedWrite {
                write,
                checksums: Vec::new(),
                checks: vec![0],
                bytes: vec![0; length].into(),
            })
        };
        let patch = Operation::Patch { patch: Patch::overwrite(0, 10), create: true };
        assert_eq!([9, 10, 11].map(|length| is_passed_on(patch, length)), [false, true, false]);
        assert!(!is_passed_on(Operation::Delete, 10));
    }
}

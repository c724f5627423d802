//! Serves a client's write, on its lane's thread.

use std::io;
use std::time::{Duration, Instant};

use catena_types::{BLOCK_BYTES, Checks, Member, Operation, Patch, Payload, Refusal, Write};
use catena_wire::Lane;
use catena_wire::storage::{Request, Response, Route};

use super::{MAX_WAIT, wait};
use crate::budget;
use crate::link_permits::needs_permit;
use crate::replica::cut_through::CutThrough;
use crate::replica::peer_data::{Origin, PeerBytes};
use crate::replica::{Answer, ReplicaHandle};
use crate::server::Server;

impl Server {
    pub(super) fn write(
        &self,
        lane: &mut Lane,
        route: Route,
        write: Write,
        checks: &Checks,
    ) -> io::Result<()> {
        let patch @ Patch { offset, length, .. } = match write.operation {
            Operation::Patch { patch, .. } if patch.fits_chunk() => patch,
            Operation::Patch { .. } => return self.refuse_and_close(lane, Refusal::Invalid),
            Operation::Delete | Operation::Fence => Patch::EMPTY,
        };
        // Checked here, because a write that is relayed reaches the head under this server's own credentials.
        if !lane.peer().scope.may_send(&write) {
            return skip(lane, length).and_then(|()| self.refuse(lane, Refusal::Forbidden));
        }
        // Not an error, because the excess may be garbage that is about to be deleted.
        if lane.peer().scope.is_limited()
            && self.overfull_volumes.lock().contains(&write.chunk.inode.volume_number())
        {
            return skip(lane, length).and_then(|()| self.refuse(lane, Refusal::Busy));
        }
        let _timer = self.metrics.writes.time();
        catena_types::t!(write.chunk, route.chain, "h-arrive");
        let (handle, origin) = (self.route(route), Origin::of(&lane.peer()));
        let admitted = handle.as_ref().ok_or(Refusal::Unavailable).and_then(|handle| {
            let head = handle.chain().head().filter(|head| head.target != route.target);
            let hop = if head.is_some() { budget::RELAY_HOP } else { 0 };
            let share = handle.target.shares.for_write(hop, origin.class(length));
            let thread = self.admission.admit(share, &lane.peer()).ok_or(Refusal::Busy)?;
            handle.may_serve(route.version)?;
            let take = |budget: &budget::Budget| budget.take_for(&lane.peer(), length, &self.congestion);
            let memory_permits =
                take(&handle.budget).and_then(|own| Some((own, take(handle.target.budget(hop))?)));
            Ok((handle.clone(), thread, hop, head, memory_permits.ok_or(Refusal::Unavailable)?))
        });
        let (
            handle,
            _thread,
            hop,
            other_head,
            ((of_chain, chain_receive_permit), (of_hop, hop_receive_permit)),
        ) = match admitted {
            Ok(admitted) => admitted,
            Err(refusal) => return skip(lane, length).and_then(|()| self.refuse(lane, refusal)),
        };
        let memory = ((of_chain, of_hop), &[&handle.budget, handle.target.budget(hop)][..]);
        // A write that queues behind another to its chunk is sent twice. That is rare for new chunks and for meta's batches.
        let is_worthwhile = patch.keep == 0 || origin == Origin::Meta || self.congestion.is_link_full();
        let mut cut_through = CutThrough::default();
        // Limited credentials may trickle their bytes, and have no share of the later hops' memory to do that in.
        if is_worthwhile && other_head.is_none() && !lane.peer().scope.is_limited() {
            let ((checksums, checks), chunk) = (checks.clone().into_fields(), write.chunk);
            let arriving = PeerBytes { route, hop, origin, chunk, offset, length, checksums, checks };
            cut_through = CutThrough::of(&handle, arriving);
        }
        let mut pace = self.pacer(length, origin);
        catena_types::t!(write.chunk, route.chain, "h-memory");
        pace();
        catena_types::t!(write.chunk, route.chain, "h-permit");
        let received = budget::receive(
            lane,
            (write.chunk, offset, length),
            checks,
            memory,
            &self.congestion,
            |arrived| {
                cut_through.advance(&handle, arrived);
                pace();
            },
        )?;
        catena_types::t!(write.chunk, route.chain, "h-received");
        drop((pace, chain_receive_permit, hop_receive_permit));
        // The credentials may have been revoked while the write waited for memory.
        lane.check_credentials()?;
        let Ok(payload) = received else { return self.refuse(lane, Refusal::Corrupt) };
        if handle.target.lineage_guard.is_from_before_restore(&write) {
            return self.refuse(lane, Refusal::Fenced);
        }
        if let Some(head) = other_head {
            return pass_to_head(lane, &handle, head, route, write, payload);
        }
        handle.target.meter.count_ordered(write.chunk.inode, length.into());
        let (answers, mut in_flight) =
            match handle.submit_write(route.version, write, patch, payload, (origin, cut_through)) {
                Ok(submitted) => submitted,
                Err(refusal) => {
                    lane.set_deadline(Instant::now() + MAX_WAIT);
                    return self.refuse(lane, refusal);
                }
            };
        catena_types::t!(write.chunk, route.chain, "h-submitted");
        // A late answer may mean that the forwarded write was lost. The replica does not send it again while its
        // `InFlight` exists, so this thread gives that up.
        let mut end_in_flight =
            || in_flight.take().into_iter().for_each(|it| it.finish_within(Duration::ZERO));
        let outcome =
            wait(lane, &answers, &self.congestion, &mut end_in_flight).and_then(|answer| match answer {
                Answer::Written(version) => lane.send(&Response::Written { version }),
                Answer::Refused(refusal) => self.refuse(lane, refusal),
                Answer::Serve { .. } => unreachable!("a write is not answered like a read"),
            });
        end_in_flight();
        outcome
    }

    /// Called before each read of a client's write. The link may fill up while the write is arriving.
    fn pacer(&self, length: u32, origin: Origin) -> impl FnMut() {
        let needs_permit = move || needs_permit(length as usize, origin, &self.congestion);
        let mut permit = None;
        move || {
            if needs_permit() {
                permit.get_or_insert_with(|| self.congestion.inbound.take(needs_permit));
            }
        }
    }
}

/// Passes a write on to the head, for a client that can reach this member but not the head.
fn pass_to_head(
    lane: &mut Lane,
    handle: &ReplicaHandle,
    head: Member,
    route: Route,
    write: Write,
    payload: Payload,
) -> io::Result<()> {
    let request = Request::write(
        Route { target: head.target, ..route },
        write,
        &payload,
        handle.target.drive.check_kind(),
    );
    let response = handle.exchange(head.address, route.version, |lane| lane.queue(&request), &payload, None);
    // A client that does not read its answer must not keep the memory.
    drop(payload);
    lane.set_deadline(Instant::now() + MAX_WAIT);
    lane.send(&response.unwrap_or(Response::Refused(Refusal::Unavailable)))
}

fn skip(lane: &mut Lane, length: u32) -> io::Result<()> {
    let mut scratch = [0; BLOCK_BYTES as usize];
    pieces(length).try_for_each(|piece| lane.receive_bytes(&mut scratch[..piece]))
}

/// The lengths of the blocks that make up `length` bytes.
fn pieces(length: u32) -> impl Iterator<Item = usize> {
    catena_types::block_pieces(0, length as usize).map(|piece| piece.len())
}

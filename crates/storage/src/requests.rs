//! Clients' reads, writes and listings, each served on its lane's own thread.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use catena_chunks::{Loan, Part, Pinned, Reader};
use catena_types::heartbeat::BayInfo;
use catena_types::{BLOCK_BYTES, Checks, ChunkId, Member, Operation, Patch, Payload, Refusal, Write};
use catena_wire::meta::VolumeId;
use catena_wire::storage::{Data, MAX_LISTED, Read, Request, Response, Route};
use catena_wire::{Lane, LaneHandler, Peer, Role};
use parking_lot::FairMutex;

use crate::admission::Admitted;
use crate::budget;
use crate::congestion::Congestion;
use crate::link_permits::needs_permit;
use crate::replica::peer_data::Origin;
use crate::replica::{Answer, ReplicaHandle};
use crate::server::Server;
use crate::target::Target;

/// How often a waiting request checks whether its client has closed the connection.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_secs(30);
/// Reads of a stalled drive can still be served from memory, but any of them may block until it recovers.
const READERS_OF_A_STALLED_DRIVE: usize = 32;
/// After this long without an acknowledgement, the pages that an answer was sent from are left to the kernel.
const ACK_WAIT: Duration = Duration::from_secs(1);

impl LaneHandler for Server {
    fn serve(&self, lane: &mut Lane) -> io::Result<()> {
        let role = lane.peer().role;
        match lane.receive()? {
            Request::Read(read) => self.read(lane, &read),
            Request::ReadUnlessOverloaded { read, max_readers } => match self.readers.load(Relaxed) {
                readers if readers > max_readers => lane.send(&Response::Overloaded(readers)),
                _ => self.read(lane, &read),
            },
            Request::Write { route, write, checksums, checks } => {
                self.write(lane, route, write, &Checks::from_fields(checksums, checks))
            }
            // `read` has already freed the lent pages, when it saw these bytes arrive.
            Request::Ack => Ok(()),
            Request::ReadStored(read) if role == Role::Server => self.read_stored(lane, &read),
            Request::RecordPosition { volume, position, target, is_latest } if role == Role::Server => {
                lane.send(&self.record_position(volume, position, target, is_latest))
            }
            Request::Positions(volume) if role == Role::Server => lane.send(&self.positions(volume)),
            Request::DrivePositions { volume, target } if role == Role::Server => {
                lane.send(&self.drive_positions(volume, target))
            }
            Request::Ping => lane.send(&Response::Pong),
            Request::Peer if role == Role::Server => self.receive_peer_data(lane),
            Request::Probe { sender: asker } if role == Role::Server => {
                crate::target::probe::answer(self, lane, asker)
            }
            Request::List { route, after, limit } if role != Role::Client => lane.send(
                &self
                    .list(&lane.peer(), route, after, limit)
                    .map_or_else(Response::Refused, Response::Listed),
            ),
            Request::Inspect { route, after, reads_data } if role == Role::Admin => {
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
            | Request::ReadStored(_)
            | Request::RecordPosition { .. }
            | Request::Positions(_)
            | Request::DrivePositions { .. }
            | Request::Inspect { .. }
            | Request::AddDrive(_)
            | Request::RemoveDrive(_) => self.refuse(lane, Refusal::Forbidden),
            Request::Peer | Request::Probe { .. } => self.refuse_and_close(lane, Refusal::Forbidden),
        }
    }
}

impl Server {
    fn route(&self, route: Route) -> Option<Arc<ReplicaHandle>> {
        self.find(route.target, route.chain, route.version)
    }

    fn admit_reader<'a>(&'a self, target: &'a Target, sender: &Peer) -> Result<Admitted<'a>, Refusal> {
        let reads = &target.shares.reads;
        if reads.held() >= READERS_OF_A_STALLED_DRIVE && target.drive.queue().is_stalled() {
            return Err(Refusal::Busy);
        }
        self.admission.admit(reads, sender).ok_or(Refusal::Busy)
    }

    fn read(&self, lane: &mut Lane, read: &Read) -> io::Result<()> {
        if !lane.peer().scope.may_read(VolumeId::of(read.chunk.inode)) {
            return self.refuse(lane, Refusal::Forbidden);
        }
        let Some(handle) = self.route(read.route) else { return self.refuse(lane, Refusal::Unavailable) };
        let Ok(_admitted) = self.admit_reader(&handle.target, &lane.peer()) else {
            return self.refuse(lane, Refusal::Busy);
        };
        if let Some(loan) = self.answer_read(lane, &handle, read)?
            && lane.peer_speaks_within(ACK_WAIT)
        {
            loan.repay();
        }
        Ok(())
    }

    fn read_stored(&self, lane: &mut Lane, read: &Read) -> io::Result<()> {
        let target = self.target(read.route.target).ok_or(Refusal::Unavailable);
        let stored = target.and_then(|target| {
            let _admitted = self.admit_reader(&target, &lane.peer())?;
            target.read_stored(read)
        });
        lane.set_deadline(Instant::now() + MAX_WAIT);
        match stored {
            Ok((data, bytes)) => lane.queue(&Response::Data(data)).and_then(|()| lane.send_bytes(&bytes)),
            Err(refusal) => self.refuse(lane, refusal),
        }
    }

    /// Returns the memory that the socket has borrowed, if it has borrowed any.
    fn answer_read(
        &self,
        lane: &mut Lane,
        handle: &Arc<ReplicaHandle>,
        read: &Read,
    ) -> io::Result<Option<Loan>> {
        let meter = &handle.target.meter;
        let (request, _timer) = (meter.request(), meter.reads.time());
        let answers = handle.submit_read(read.route.version, read.chunk);
        let answer = answers.try_recv().or_else(|_| {
            meter.count(|counters| counters.dirty_reads += 1);
            wait(lane, &answers, &self.congestion, || ())
        })?;
        let (version, pinned, as_tail) = match answer {
            Answer::Serve { version, pinned, as_tail } => (version, pinned, as_tail),
            Answer::Refused(refusal) => return self.refuse(lane, refusal).map(|()| None),
            Answer::Written(_) => unreachable!("a read is not answered like a write"),
        };
        let is_known = read.cached_version == Some(version) && !read.verify;
        let (offset, length) = read.span(pinned.length());
        let needs_reader = !is_known && length > 0 && !read.verify;
        let Ok(reader) = needs_reader.then(|| pinned.reader(offset..offset + length)).transpose() else {
            return self.refuse(lane, Refusal::Busy).map(|()| None);
        };
        meter.count_read(read.chunk.inode, if is_known { 0 } else { length.into() }, as_tail);
        let chunk_length = pinned.length();
        let data =
            Data { version, chunk_length, offset, length, queue_depth: request.others, ..Data::default() };
        if let Some(reader) = reader {
            self.readers.fetch_add(1, Relaxed);
            let loan =
                send_unverified(lane, reader, data, read.is_hot.then_some(&handle.target.hot_read_lock));
            self.readers.fetch_sub(1, Relaxed);
            return loan;
        }
        let sent = if is_known {
            lane.send(&Response::Unchanged)
        } else if length == 0 {
            lane.send(&Response::Data(data))
        } else {
            pinned.evict();
            self.send_verified(lane, handle, read.chunk, &pinned, data)
        };
        sent.map(|()| None)
    }

    fn write(&self, lane: &mut Lane, route: Route, write: Write, checks: &Checks) -> io::Result<()> {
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
        let received = budget::receive(
            lane,
            (write.chunk, offset, length),
            checks,
            memory,
            &self.congestion,
            self.pacer(length, origin),
        )?;
        drop((chain_receive_permit, hop_receive_permit));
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
        let (answers, mut in_flight) = match handle.submit_write(route.version, write, patch, payload, origin)
        {
            Ok(submitted) => submitted,
            Err(refusal) => {
                lane.set_deadline(Instant::now() + MAX_WAIT);
                return self.refuse(lane, refusal);
            }
        };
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

    fn send_verified(
        &self,
        lane: &mut Lane,
        handle: &Arc<ReplicaHandle>,
        chunk: ChunkId,
        pinned: &Pinned,
        data: Data,
    ) -> io::Result<()> {
        let outcome =
            handle.read_or_repair(chunk, data.version, pinned, data.offset..data.offset + data.length);
        lane.set_deadline(Instant::now() + MAX_WAIT);
        match outcome {
            Ok(payload) => {
                let checks = payload.checks(handle.target.drive.check_kind(), chunk);
                lane.queue(&Response::Data(data.with_checks(checks)))?;
                lane.send_bytes(payload.bytes())
            }
            Err(refusal) => self.refuse(lane, refusal),
        }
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

/// Sends bytes that the client will verify. Returns the memory that the socket has borrowed, if it has borrowed any.
fn send_unverified(
    lane: &mut Lane,
    mut reader: Reader<'_>,
    data: Data,
    permit: Option<&FairMutex<()>>,
) -> io::Result<Option<Loan>> {
    // A client that sent its acknowledgement early could see what the memory holds next, which may be any volume's data.
    let lends = lane.would_lend(data.length as usize) && lane.peer().scope.may_read_everything();
    let data = Data { was_cached: reader.is_cached(), wants_ack: lends, ..data };
    lane.queue(&Response::Data(data.with_checks(reader.checks())))?;
    let sent = loop {
        lane.set_deadline(Instant::now() + MAX_WAIT);
        let sent = send_part(lane, reader.part(), lends, permit);
        if sent.is_err() || !reader.advance() {
            break sent;
        }
    };
    if !lends {
        reader.finish().repay();
        return sent.map(|()| None);
    }
    sent.map(|()| Some(reader.finish()))
}

/// A hot chunk is served from memory, so hundreds of its readers could be runnable at once, and each step of a write
/// would wait for a processor behind them. They wait for `permit` instead, and release it while the socket is full.
fn send_part(lane: &mut Lane, part: Part<'_>, lends: bool, permit: Option<&FairMutex<()>>) -> io::Result<()> {
    let Part { mut lendable, copied } = part;
    let mut to_copy = if lends { Vec::new() } else { std::mem::take(&mut lendable) };
    to_copy.push(IoSlice::new(copied));
    let (mut to_lend, mut to_copy) = (&mut lendable[..], &mut to_copy[..]);
    let mut permit = permit.map(FairMutex::lock);
    while !((to_lend.is_empty() || lane.try_lend_slices(&mut to_lend)?)
        && lane.try_send_slices(&mut to_copy)?)
    {
        drop(permit.take());
        lane.wait_until_writable()?;
    }
    Ok(())
}

fn answer_operator(lane: &mut Lane, outcome: Result<Option<BayInfo>, String>) -> io::Result<()> {
    lane.set_deadline(Instant::now() + MAX_WAIT);
    lane.send(&Response::Bay(outcome))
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

fn skip(lane: &mut Lane, length: u32) -> io::Result<()> {
    let mut scratch = [0; BLOCK_BYTES as usize];
    pieces(length).try_for_each(|piece| lane.receive_bytes(&mut scratch[..piece]))
}

/// The lengths of the blocks that make up `length` bytes.
fn pieces(length: u32) -> impl Iterator<Item = usize> {
    catena_types::block_pieces(0, length as usize).map(|piece| piece.len())
}

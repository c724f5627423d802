//! Serves a client's read, on its lane's thread.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_chunks::{Loan, Part, Pinned, Reader};
use catena_types::{ChunkId, Refusal};
use catena_wire::meta::VolumeId;
use catena_wire::storage::{Data, Read, Response};
use catena_wire::{Lane, Peer};
use parking_lot::FairMutex;

use super::{MAX_WAIT, wait};
use crate::admission::Admitted;
use crate::replica::{Answer, ReplicaHandle};
use crate::server::Server;
use crate::target::Target;

/// Reads of a stalled drive can still be served from memory, but any of them may block until it recovers.
const READERS_OF_A_STALLED_DRIVE: usize = 32;
/// After this long without an acknowledgement, the pages that an answer was sent from are left to the kernel.
const ACK_WAIT: Duration = Duration::from_secs(1);

impl Server {
    pub(super) fn admit_reader<'a>(
        &'a self,
        target: &'a Target,
        sender: &Peer,
    ) -> Result<Admitted<'a>, Refusal> {
        let reads = &target.shares.reads;
        if reads.held() >= READERS_OF_A_STALLED_DRIVE && target.drive.queue().is_stalled() {
            return Err(Refusal::Busy);
        }
        self.admission.admit(reads, sender).ok_or(Refusal::Busy)
    }

    pub(super) fn read(
        &self,
        lane: &mut Lane,
        read: &Read,
        max_fellow_readers: Option<u32>,
    ) -> io::Result<()> {
        catena_wire::short_slices();
        if !lane.peer().scope.may_read(VolumeId::of(read.chunk.inode)) {
            return self.refuse(lane, Refusal::Forbidden);
        }
        let Some(handle) = self.route(read.route) else { return self.refuse(lane, Refusal::Unavailable) };
        let Ok(_admitted) = self.admit_reader(&handle.target, &lane.peer()) else {
            return self.refuse(lane, Refusal::Busy);
        };
        if let Some(loan) = self.answer_read(lane, &handle, read, max_fellow_readers)?
            && lane.peer_speaks_within(ACK_WAIT)
        {
            loan.repay();
        }
        Ok(())
    }

    pub(super) fn read_stored(&self, lane: &mut Lane, read: &Read) -> io::Result<()> {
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
        max_fellow_readers: Option<u32>,
    ) -> io::Result<Option<Loan>> {
        let meter = &handle.target.meter;
        let (request, _timer) = (meter.request(), meter.reads.time());
        let answers = handle.submit_read(read);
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
        let Ok(mut reader) = needs_reader.then(|| pinned.reader(offset..offset + length)).transpose() else {
            return self.refuse(lane, Refusal::Busy).map(|()| None);
        };
        if let Some(unused) =
            reader.take_if(|it| max_fellow_readers.is_some_and(|max| it.fellow_readers() > max))
        {
            unused.finish().repay();
            return lane.send(&Response::Crowded).map(|()| None);
        }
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
    let data = Data {
        was_cached: reader.is_cached(),
        wants_ack: lends,
        fellow_readers: reader.peak_fellow_readers(),
        ..data
    };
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

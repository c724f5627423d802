//! Large appends to a file that other hosts are using too.
//!
//! Meta orders such a record and this host keeps it pending, [as for a small append](super::appends), but the bytes go
//! straight to the chains. A thread asks meta for the record's offset and chunks, writes it there and reports back. If
//! an earlier record is lost, or meta gets a new leader, the thread is given another placement and writes the record
//! again. The thread holds no lease: a fence stops a late write.
//!
//! Other hosts' appends wait for an ordered record. So the thread also makes the call that orders the record, and
//! goes on until meta has published or dropped it. An interrupted caller withdraws the record before it returns.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catena_os::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use catena_os::{Mutex, clock, thread};
use catena_types::{Buffer, ChainId, Moment, Patch, Payload, Refusal, Stripe};
use catena_wire::meta::{self, Operation, Placement, PlacementOutcome, Reply, Serial};
use rustix::io::Errno;

use super::ZeroCopyBuffer;
use super::pending_appends::{EarlierAppends, Record};
use super::shared::in_parallel;
use crate::budget::Credit;
use crate::client::Core;
use crate::handle::errors::ErrorCounts;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode};
use crate::piece::{Piece, pieces};
use crate::session::Ticket;
use crate::{Error, Interrupt, Result, interrupt};

/// Shorter records go through meta, which writes them in batches.
pub(super) const MIN_DIRECT_BYTES: usize = 512 << 10;

const STRIPE_WIDTH: usize = 64;
/// The chunks of one record that are written at once.
const MAX_PARALLEL_PIECES: usize = 16;
const MAX_STRIPE_AGE: Duration = Duration::from_millis(500);
const PAUSE_WITHOUT_CHAINS: Duration = Duration::from_millis(50);
/// Longer than a chain's failover. Giving up makes every appender of the file write its records again.
const NEW_CHUNK_TIMEOUT: Duration = Duration::from_secs(3);
/// The next placement may be on other chains, so a record is lost only when this many have been refused.
const MAX_REFUSALS: u32 = 3;

/// One record, on its thread.
struct DirectAppend {
    core: Arc<Core>,
    inode: Arc<Inode>,
    record: Record,
    /// The file's oldest pending record on this host when the call began.
    oldest: Option<Serial>,
    /// The file's errors when the call began.
    errors: ErrorCounts,
    may_return_early: bool,
    only_at: Option<u64>,
    /// The caller's.
    interrupt: Interrupt,
    /// The record's place in the order. Locked for the length of the call that asks for it.
    serial: Arc<Mutex<Option<Serial>>>,
    /// Gets `None` if the caller may return early, and then the record's offset once it is durable.
    progress: SyncSender<Result<Option<u64>>>,
}

impl Core {
    /// For a record that is too long to buffer, even for an owner. Meta grows the file over it in one step, so no fault
    /// can leave a part of it. `bytes` are read only while the file is unlocked.
    ///
    /// A record that may be a plain write is stored `only_at` that write's offset. Otherwise this fails with `EAGAIN`.
    pub(super) fn append_whole(
        self: &Arc<Self>,
        file: &OpenFile,
        state: &mut Guard<'_>,
        bytes: &[u8],
        only_at: Option<u64>,
        zero_copy: Option<&ZeroCopyBuffer>,
    ) -> Result<u64> {
        if bytes.len() as u64 > meta::MAX_DIRECT_APPEND_BYTES {
            return Err(Error::new(Errno::MSGSIZE, "one append can have at most 16 GiB"));
        }
        // The record must not land if an earlier write of this host's is lost.
        self.committing(&file.inode, state, Self::step_down)?;
        file.inode.wait_while(state, |state| state.pending_appends.keeps_lost_records())?;
        file.check_writes(state)?;
        let own_bytes =
            || zero_copy.map_or_else(|| Buffer::copy_of(bytes).freeze(), |it| it.bytes.slice_ref(bytes));
        self.append_directly(&file.inode, state, own_bytes, false, only_at)
    }

    /// Returns the record's offset. With `may_return_early` it may instead return 0, before the record is durable.
    pub(super) fn append_directly(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        own_bytes: impl FnOnce() -> Bytes,
        may_return_early: bool,
        only_at: Option<u64>,
    ) -> Result<u64> {
        let errors = state.errors.counts();
        let bytes = Guard::unlocked(state, own_bytes);
        let credit = self.credit_for_direct(inode, state, bytes.len())?;
        let earlier = state.pending_appends.for_append();
        let (oldest, may_return_early) = (earlier.oldest, may_return_early && credit.is_some());
        let outcome = Guard::unlocked(state, || {
            let ticket = Arc::new(inode.session.ticket());
            let record = Record { bytes, is_direct: true, ticket, _credit: credit.map(Arc::new) };
            let (progress, updates) = mpsc::sync_channel(2);
            let (ticket, serial, length) =
                (record.ticket.clone(), Arc::<Mutex<_>>::default(), record.bytes.len());
            let append = DirectAppend {
                core: self.clone(),
                inode: inode.clone(),
                record,
                oldest,
                errors,
                may_return_early,
                only_at,
                interrupt: interrupt::current(),
                serial: serial.clone(),
                progress,
            };
            self.writes.appenders.run(move || append.run(earlier));
            await_record(&updates, may_return_early).or_else(|error| match *serial.lock() {
                Some(serial) if error.is_errno(Errno::INTR) => withdraw(inode, &ticket, serial, length),
                _ => Err(error),
            })
        });
        state.shared.last_used = Moment::now();
        outcome
    }

    /// Waits for memory only behind this file's own records, because another file's may be stuck.
    fn credit_for_direct(
        &self,
        inode: &Inode,
        state: &mut Guard<'_>,
        bytes: usize,
    ) -> Result<Option<Credit>> {
        loop {
            let credit = self.writes.direct_append_budget.try_take(bytes);
            if credit.is_some() || !state.pending_appends.has_direct() {
                return Ok(credit);
            }
            interrupt::wait(&inode.changed, state)?;
        }
    }
}

fn await_record(updates: &Receiver<Result<Option<u64>>>, may_return_early: bool) -> Result<u64> {
    loop {
        match updates.recv_timeout(interrupt::POLL_INTERVAL) {
            Ok(Ok(None)) if may_return_early => return Ok(0),
            Ok(Ok(Some(offset))) => return Ok(offset),
            Ok(Err(error)) => return Err(error),
            Ok(Ok(None)) | Err(RecvTimeoutError::Timeout) => interrupt::check()?,
            Err(RecvTimeoutError::Disconnected) => return Err(Error::stopped()),
        }
    }
}

/// For an interrupted caller whose record has been ordered. Returns the record's offset if it has been published
/// meanwhile.
fn withdraw(inode: &Inode, ticket: &Ticket, serial: Serial, length: usize) -> Result<u64> {
    let operation = Operation::OrderDirectAppend {
        inode: inode.id,
        length: length as u64,
        oldest_pending: None,
        caller_waits: true,
    };
    match inode.session.withdraw(ticket, operation) {
        Ok(Reply::Appended { offset, .. }) => Ok(offset),
        Ok(_) => Err(meta::Error::Unfinished.into()),
        Err(error) if error.is(meta::Error::Withdrawn) => {
            forget_record(inode, serial);
            Err(Errno::INTR.into())
        }
        Err(error) => Err(error),
    }
}

fn forget_record(inode: &Inode, serial: Serial) {
    let mut state = inode.state.lock();
    state.pending_appends.forget(serial..=serial);
    state.save();
    inode.changed.notify_all();
}

impl DirectAppend {
    /// A record that is lost stays pending, so that the file's next append or sync reports the loss.
    fn run(self, earlier: EarlierAppends) {
        let ordered = self.interrupt.guard(|| self.order());
        drop(earlier);
        let outcome = ordered.and_then(|serial| Ok((serial, self.write_until_published(serial)?)));
        let Self { inode, record, progress, .. } = self;
        drop(record);
        if let Ok((serial, _)) = outcome {
            forget_record(&inode, serial);
        }
        let _ = progress.send(outcome.map(|(_, offset)| Some(offset)));
    }

    fn order(&self) -> Result<Serial> {
        let Self { core, inode, record, oldest, errors, .. } = self;
        let mut serial = self.serial.lock();
        // The caller may have left while this job was queued.
        interrupt::check()?;
        let length = record.bytes.len() as u64;
        let operation = Operation::OrderDirectAppend {
            inode: inode.id,
            length,
            oldest_pending: *oldest,
            caller_waits: !self.may_return_early,
        };
        let add_pending = |reply: &Reply| match *reply {
            Reply::OrderedDirect { ordered, as_of, .. } => {
                core.add_pending(inode, record, ordered, as_of, *oldest)
            }
            _ => true,
        };
        // The record must not land if one of this writer's earlier records, or its lock, has been lost meanwhile.
        let check = || inode.check_writes_since(errors);
        let reply = inode.session.call_until(&record.ticket, Vec::new(), operation, check, add_pending)?;
        let Reply::OrderedDirect { ordered, may_return, .. } = reply else {
            return Err(Error::unexpected_reply());
        };
        *serial = Some(ordered.serial);
        if may_return {
            let _ = self.progress.send(Ok(None));
        }
        Ok(ordered.serial)
    }

    /// Returns the record's offset.
    fn write_until_published(&self, serial: Serial) -> Result<u64> {
        let (inode, ordered_by) = (self.inode.id, self.record.ticket.sequence);
        let (mut report, mut refusals, mut silence_timeout) = (None, 0, NEW_CHUNK_TIMEOUT);
        loop {
            let stripe = self.offer_stripe(refusals > 0)?;
            match self.inode.session.call(Operation::PlaceDirectAppend {
                inode,
                ordered_by,
                stripe,
                last_outcome: report,
            })? {
                Reply::Placed(placement) if self.only_at.is_some_and(|offset| offset != placement.offset) => {
                    let withdrawn =
                        withdraw(&self.inode, &self.record.ticket, serial, self.record.bytes.len());
                    return withdrawn
                        .map_err(|it| if it.is_errno(Errno::INTR) { Errno::AGAIN.into() } else { it });
                }
                Reply::Placed(placement) => {
                    let began = clock::now();
                    report = Some((placement.id, self.fill(&placement, &mut refusals, silence_timeout)));
                    // Another host may choose the next chains too, and this write may have been merely slow.
                    if clock::since(began) >= silence_timeout {
                        silence_timeout *= 2;
                    }
                }
                Reply::Appended { offset, .. } => return Ok(offset),
                _ => return Err(Error::unexpected_reply()),
            }
        }
    }

    fn fill(&self, placement: &Placement, refusals: &mut u32, silence_timeout: Duration) -> PlacementOutcome {
        let (bytes, offset) = (&self.record.bytes, placement.offset);
        let pieces = Vec::from_iter(pieces(offset..offset + bytes.len() as u64));
        let write = |&piece: &Piece| {
            self.write_piece(placement, piece, bytes.slice(piece.in_buffer(offset)), silence_timeout)
        };
        let groups = Vec::from_iter(pieces.chunks(pieces.len().div_ceil(MAX_PARALLEL_PIECES)));
        let Some(error) =
            in_parallel(&groups, |group| group.iter().try_for_each(write)).into_iter().find_map(Result::err)
        else {
            let is_unhealthy = |chain| !self.core.io.chunks.looks_healthy(chain);
            return PlacementOutcome::Written {
                has_unhealthy_chain: placement.chunks.chains().into_iter().any(is_unhealthy),
            };
        };
        let is_refusal = !error.is_errno(Errno::INTR) && !error.is_refusal(&Refusal::Fenced);
        *refusals += u32::from(is_refusal);
        if !is_refusal || *refusals < MAX_REFUSALS {
            return PlacementOutcome::Retry;
        }
        tracing::warn!(inode = %self.inode.id, %error, "cannot write an appended record");
        PlacementOutcome::Refused { is_full: error.is_errno(Errno::NOSPC) }
    }

    /// Fails with `EINTR` if the chunk is new and its chain has been down for a while, so that meta can choose another
    /// chain.
    fn write_piece(
        &self,
        placement: &Placement,
        piece: Piece,
        bytes: Bytes,
        silence_timeout: Duration,
    ) -> Result<()> {
        let place = placement.chunks.place(piece.index).ok_or_else(Error::unexpected_reply)?;
        // Creating a chunk that was bound, and has been lost, would turn its other records into zeros.
        let create = placement.bound.place(piece.index) != Some(place);
        let patch = Patch::overwrite(piece.offset, piece.length);
        let mut chunk = self.inode.state.lock().frozen.locate(self.inode.id, piece.index, place);
        chunk.part = catena_types::FilePart::before_append(placement.dense_size, piece.index);
        let payload = Payload::checksummed(piece.offset, bytes);
        let began = clock::now();
        let gives_up = || create && self.should_move(place.chain, clock::since(began), silence_timeout);
        self.core.io.interruptibly_unless(&gives_up, |deadline| {
            self.core.io.write(chunk, placement.epoch, (patch, create), &payload, deadline)
        })
    }

    /// A chain still takes this host's writes if the only trouble is that one member does not answer this host.
    fn should_move(&self, chain: ChainId, waited: Duration, silence_timeout: Duration) -> bool {
        let chunks = &self.core.io.chunks;
        waited >= NEW_CHUNK_TIMEOUT && chunks.chain(chain).is_none_or(|chain| !chain.takes_writes())
            || waited >= silence_timeout
                && chunks.has_gone_silent(chain)
                && chunks.has_better_alternative(chain)
    }

    /// Choosing a stripe costs more than writing a record of 1 MiB, so a recent stripe is offered again.
    fn offer_stripe(&self, must_be_new: bool) -> Result<Stripe> {
        let recent = self.core.writes.append_stripe.lock().clone();
        match recent.filter(|(chosen_at, _)| !must_be_new && Moment::now() - *chosen_at < MAX_STRIPE_AGE) {
            Some((_, stripe)) => Ok(stripe),
            None => {
                let stripe = self.choose_stripe()?;
                *self.core.writes.append_stripe.lock() = Some((Moment::now(), stripe.clone()));
                Ok(stripe)
            }
        }
    }

    /// Stalls for as long as no chain takes writes.
    fn choose_stripe(&self) -> Result<Stripe> {
        while !self.core.sessions.is_stopped() {
            let chains = self.core.io.chunks.choose_chains(STRIPE_WIDTH, &[]);
            if !chains.is_empty() {
                return Ok(chains.into());
            }
            thread::sleep(PAUSE_WITHOUT_CHAINS);
        }
        Err(Error::stopped())
    }
}

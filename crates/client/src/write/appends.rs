//! Appends to a file that other hosts are using too.
//!
//! Meta orders appends, and an append returns once it has its place in that order. Until it is durable it is *pending*:
//! the client keeps its record, to resend to the next leader after a failover, and its call stays in flight, so that
//! meta remembers whether it was written. A pending record is discarded only when meta says that it is durable, or
//! together with an error for the file's handles. A large record goes [straight to the chains](super::direct_appends).
//!
//! A small write at the end of the file takes the same path, but meta orders it only if it lands at its offset.

use std::sync::Arc;

use bytes::Bytes;
use catena_types::{Feature, Moment};
use catena_wire::meta::{self, APPEND_LEASE_BYTES, Operation, Ordered, Reply, Serial};
use rustix::io::Errno;

use super::append_leases::AppendLease;
use super::direct_appends::MIN_DIRECT_BYTES;
use super::pending_appends::Record;
use crate::budget::Credit;
use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::{Error, Result};

/// What a record costs besides its bytes.
const OVERHEAD_BYTES: usize = 256;
/// Longer writes may be bulk data, which should not pass through meta.
const MAX_ORDERED_WRITE_BYTES: usize = 16 << 10;

impl Core {
    /// Returns the record's offset. With `may_return_early` it may instead return 0, before the record is durable.
    pub(super) fn append_shared(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        bytes: &[u8],
        may_return_early: bool,
    ) -> Result<u64> {
        state.shared.last_used = Moment::now();
        if may_return_early && state.gather(None, bytes) {
            return Ok(0);
        }
        let errors = state.errors.counts();
        inode.return_append_lease(state)?;
        state.errors.check_writes_since(&errors)?;
        let take_credit = || self.writes.append_budget.try_take(bytes.len() + OVERHEAD_BYTES);
        let outcome = if bytes.len() >= MIN_DIRECT_BYTES {
            self.append_directly(inode, state, bytes, may_return_early)
        } else if let Some(credit) = may_return_early.then(take_credit).flatten() {
            self.append_as_pending(inode, state, (None, bytes), Arc::new(credit)).map(|()| 0)
        } else {
            self.append_durably(inode, state, bytes)
        };
        self.recording_loss(inode, state, outcome)
    }

    /// Returns false, having done nothing, unless the write is small and the file ends at `offset`.
    pub(super) fn write_at_end(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<bool> {
        if offset != state.attributes.size.max(state.shared.end_of_ordered_writes)
            || !(1..=MAX_ORDERED_WRITE_BYTES).contains(&bytes.len())
            || state.pending_appends.keeps_lost_records()
            || state.shared.ranges.as_ref().is_some_and(|ranges| !ranges.chunks.is_empty())
            || !self.io.chunks.format_level().allows(Feature::QuickLogs)
        {
            return Ok(false);
        }
        let lease_generation = state.lease_generation;
        if !state.gather(Some(offset), bytes) {
            let Some(credit) = self.writes.append_budget.try_take(bytes.len() + OVERHEAD_BYTES) else {
                return Ok(false);
            };
            let errors = state.errors.counts();
            inode.return_append_lease(state)?;
            state.errors.check_writes_since(&errors)?;
            let outcome = self.append_as_pending(inode, state, (Some(offset), bytes), Arc::new(credit));
            self.recording_loss(inode, state, outcome)?;
            state.try_save()?;
        }
        if state.lease_generation == lease_generation {
            state.shared.end_of_ordered_writes = offset + bytes.len() as u64;
            state.shared.last_used = Moment::now();
        }
        Ok(true)
    }

    /// If a record was refused because an earlier one is lost, that must be recorded now, or it would fail a later call too.
    fn recording_loss<T>(&self, inode: &Inode, state: &mut Guard<'_>, outcome: Result<T>) -> Result<T> {
        let losses = [meta::Error::Revoked, meta::Error::NoSpace, meta::Error::Damaged];
        if outcome.as_ref().is_err_and(|error| losses.into_iter().any(|loss| error.is(loss))) {
            self.await_appends(inode, state)?;
        }
        outcome
    }

    fn append_durably(&self, inode: &Inode, state: &mut Guard<'_>, bytes: &[u8]) -> Result<u64> {
        // The record must not land if one of this writer's earlier records is lost.
        let errors = state.errors.counts();
        self.await_appends(inode, state)?;
        let append = || {
            let operation = Operation::Append { inode: inode.id, bytes: Bytes::copy_from_slice(bytes) };
            inode.session.call_checking(Vec::new(), operation, || inode.check_writes_since(&errors))
        };
        match Guard::unlocked(state, append)?.0 {
            Reply::Appended { offset } => Ok(offset),
            _ => Err(Error::unexpected_reply()),
        }
    }

    fn append_as_pending(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        (offset, bytes): (Option<u64>, &[u8]),
        credit: Arc<Credit>,
    ) -> Result<()> {
        let earlier = state.pending_appends.for_append();
        let (oldest, errors) = (earlier.oldest, state.errors.counts());
        Guard::unlocked(state, || {
            let (bytes, ticket) = (Bytes::copy_from_slice(bytes), Arc::new(inode.session.ticket()));
            let record =
                Record { bytes: bytes.clone(), offset, is_direct: false, ticket, _credit: Some(credit) };
            let add_pending = |reply: &Reply| match *reply {
                Reply::Ordered(ordered) => {
                    self.add_pending(inode, &record, (ordered, None), ordered.serial, oldest)
                }
                Reply::OrderedAndLeased { ordered, lease } => {
                    self.add_pending(inode, &record, (ordered, Some(lease)), ordered.serial, oldest)
                }
                _ => true,
            };
            let operation = match self.io.chunks.format_level().allows(Feature::QuickLogs) {
                true => Operation::OrderWrite { inode: inode.id, offset, bytes, oldest_pending: oldest },
                false => Operation::OrderAppend { inode: inode.id, bytes, oldest_pending: oldest },
            };
            let check = || inode.check_writes_since(&errors);
            inode.session.call_until(&record.ticket, Vec::new(), operation, check, add_pending).map(drop)
        })
    }

    /// Adds a record that meta had ordered as of the serial `as_of`. Returns false if that reply is from before the
    /// last join, and then the call must be repeated.
    pub(super) fn add_pending(
        &self,
        inode: &Arc<Inode>,
        record: &Record,
        (Ordered { serial, durable_below }, lease): (Ordered, Option<Serial>),
        as_of: Serial,
        oldest: Option<Serial>,
    ) -> bool {
        let mut state = inode.state.lock();
        // A join has sent the pending records without this record, so the leader may not have its place.
        if as_of < inode.session.floor() {
            return false;
        }
        state.pending_appends.insert(serial, record.clone());
        oldest.inspect(|&oldest| state.pending_appends.forget(oldest.min(durable_below)..durable_below));
        if let Some(serial) = lease.filter(|&lease| lease > state.pending_appends.recalled) {
            inode.seal_leased_record(&mut state);
            let offset = record.offset.map(|offset| offset + record.bytes.len() as u64);
            let credit = self.writes.append_budget.try_take(APPEND_LEASE_BYTES);
            state.pending_appends.lease = Some(AppendLease { serial, offset, bytes: Vec::new(), credit });
        }
        self.inodes.watch(inode, &state);
        true
    }

    /// Returns once every record that is pending now is durable, or has been recorded as dropped in the inode's errors.
    pub fn await_appends(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        inode.return_append_lease(state)?;
        // Another thread may have got a new lease meanwhile, which the call below recalls.
        inode.seal_leased_record(state);
        let Some((oldest, newest)) = state.pending_appends.oldest().zip(state.pending_appends.newest())
        else {
            return Ok(());
        };
        let operation = Operation::AwaitAppends { inode: inode.id, oldest_pending: oldest };
        match Guard::unlocked(state, || inode.session.call(operation)) {
            Ok(_) => state.pending_appends.forget(oldest..=newest),
            Err(error) if error.is_errno(Errno::INTR) => return Err(error),
            // Another call has recorded this failure already. Recording it again would fail handles that were opened
            // since.
            Err(_) if state.pending_appends.oldest().is_none_or(|pending| pending > newest) => {}
            Err(error) => {
                let lost = state.pending_appends.at_risk();
                state.pending_appends.lose();
                state.record_loss(error, lost);
            }
        }
        state.save();
        Ok(())
    }
}

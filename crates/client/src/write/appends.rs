//! Appends to a file that other hosts are using too.
//!
//! Meta orders appends, and an append returns once it has its place in that order. Until it is durable it is *pending*:
//! the client keeps its record, to resend to the next leader after a failover, and its call stays in flight, so that
//! meta remembers whether it was written. A pending record is discarded only when meta says that it is durable, or
//! together with an error for the file's handles. A large record goes [straight to the chains](super::direct_appends).

use std::sync::Arc;

use bytes::Bytes;
use catena_types::Moment;
use catena_wire::meta::{Operation, Ordered, Reply, Serial, Unsynced};
use rustix::io::Errno;

use super::direct_appends::MIN_DIRECT_BYTES;
use super::pending_appends::Record;
use crate::budget::Credit;
use crate::client::Core;
use crate::following::announcing;
use crate::inode::{Guard, Inode};
use crate::{Error, Result};

/// What a record costs besides its bytes.
const OVERHEAD_BYTES: usize = 256;

/// The outcome of an append.
#[derive(Clone, Copy, Default)]
pub(super) struct Appended {
    /// Zero if the append has returned early.
    pub offset: u64,
    /// Meta has waited for the file's followers.
    pub is_announced: bool,
}

impl Appended {
    fn of(reply: &Reply) -> Option<Self> {
        let &Reply::Appended { offset, is_announced } = reply else { return None };
        Some(Self { offset, is_announced })
    }
}

impl Core {
    /// With `may_return_early` this may return before the record is durable.
    pub(super) fn append_shared(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        bytes: &[u8],
        may_return_early: bool,
    ) -> Result<Appended> {
        state.shared.last_used = Moment::now();
        if bytes.len() >= MIN_DIRECT_BYTES {
            let copy = || catena_types::Buffer::copy_of(bytes).freeze();
            let offset = self.append_directly(inode, state, copy, may_return_early, None)?;
            return Ok(Appended { offset, is_announced: false });
        }
        let credit =
            may_return_early.then(|| self.writes.append_budget.try_take(bytes.len() + OVERHEAD_BYTES));
        announcing(state, |state| match credit.flatten() {
            Some(credit) => self.append_as_pending(inode, state, bytes, Arc::new(credit)),
            None => self.append_durably(inode, state, bytes),
        })
    }

    fn append_durably(&self, inode: &Inode, state: &mut Guard<'_>, bytes: &[u8]) -> Result<Appended> {
        // The record must not land if one of this writer's earlier records is lost.
        let errors = state.errors.counts();
        self.await_appends(inode, state)?;
        let append = || {
            let operation = Operation::Append { inode: inode.id, bytes: Bytes::copy_from_slice(bytes) };
            inode.session.call_checking(Vec::new(), operation, || inode.check_writes_since(&errors))
        };
        Appended::of(&Guard::unlocked(state, append)?.0).ok_or_else(Error::unexpected_reply)
    }

    fn append_as_pending(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        bytes: &[u8],
        credit: Arc<Credit>,
    ) -> Result<Appended> {
        let earlier = state.pending_appends.for_append();
        let (oldest, errors) = (earlier.oldest, state.errors.counts());
        Guard::unlocked(state, || {
            let (bytes, ticket) = (Bytes::copy_from_slice(bytes), Arc::new(inode.session.ticket()));
            let record = Record { bytes: bytes.clone(), is_direct: false, ticket, _credit: Some(credit) };
            let add_pending = |reply: &Reply| match *reply {
                Reply::Ordered(ordered) => self.add_pending(inode, &record, ordered, ordered.serial, oldest),
                _ => true,
            };
            let operation = Operation::OrderAppend { inode: inode.id, bytes, oldest_pending: oldest };
            let check = || inode.check_writes_since(&errors);
            let reply =
                inode.session.call_until(&record.ticket, Vec::new(), operation, check, add_pending)?;
            Ok(Appended::of(&reply).unwrap_or_default())
        })
    }

    /// Adds a record that meta had ordered as of the serial `as_of`. Returns false if that reply is from before the
    /// last join, and then the call must be repeated.
    pub(super) fn add_pending(
        &self,
        inode: &Arc<Inode>,
        record: &Record,
        Ordered { serial, durable_below }: Ordered,
        as_of: Serial,
        oldest: Option<Serial>,
    ) -> bool {
        let mut state = inode.state.lock();
        // A join has sent the pending records without this record, so the leader may not have its place.
        if as_of < inode.session.floor() {
            return false;
        }
        state.errors.record_at_risk(Unsynced::Appends);
        state.pending_appends.insert(serial, record.clone());
        oldest.inspect(|&oldest| state.pending_appends.forget(oldest.min(durable_below)..durable_below));
        self.inodes.watch(inode, &state);
        true
    }

    /// Returns once every record that is pending now is durable, or has been recorded as dropped in the inode's errors.
    pub fn await_appends(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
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
                state.pending_appends.lose();
                super::owner::record_dropped_writes(inode, state, error);
            }
        }
        state.save();
        Ok(())
    }
}

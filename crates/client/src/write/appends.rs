//! Appends to a file that other hosts are using too.
//!
//! Meta orders them, and an append returns once it has its place. From then until it is durable its record is
//! *kept* here, to be handed to the next leader should this one die, and its call stays unsettled, so that meta
//! remembers whether it was written. A kept record goes only with word that it is durable, or with a fault.
//! A large record goes [straight to the chains](super::direct_appends).

use std::sync::Arc;

use bytes::Bytes;
use catena_types::Moment;
use catena_wire::meta::{Operation, Ordered, Reply, Serial};
use rustix::io::Errno;

use super::direct_appends::MIN_DIRECT_BYTES;
use super::pending_appends::Record;
use crate::budget::Credit;
use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::{Error, Result};

/// What a record costs besides its bytes.
const OVERHEAD_BYTES: usize = 256;

impl Core {
    /// A caller that `may_hurry` does not learn where its record went.
    pub(super) fn append_shared(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        bytes: &[u8],
        may_hurry: bool,
    ) -> Result<u64> {
        state.shared.last_used = Moment::now();
        if bytes.len() >= MIN_DIRECT_BYTES {
            return self.append_directly(inode, state, bytes, may_hurry);
        }
        match may_hurry.then(|| self.writes.append_budget.try_take(bytes.len() + OVERHEAD_BYTES)).flatten() {
            Some(credit) => self.append_promptly(inode, state, bytes, Arc::new(credit)).map(|()| 0),
            None => self.append_durably(inode, state, bytes),
        }
    }

    fn append_durably(&self, inode: &Inode, state: &mut Guard<'_>, bytes: &[u8]) -> Result<u64> {
        // It must not land if one of its writer's earlier records is lost.
        let faults = state.faults.clone();
        self.await_appends(inode, state)?;
        state.faults.check_writes_since(&faults)?;
        let append = || {
            inode.session.call(Operation::Append { inode: inode.id, bytes: Bytes::copy_from_slice(bytes) })
        };
        match Guard::unlocked(state, append)? {
            Reply::Appended { offset } => Ok(offset),
            _ => Err(Error::unexpected_reply()),
        }
    }

    fn append_promptly(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        bytes: &[u8],
        credit: Arc<Credit>,
    ) -> Result<()> {
        let oldest = state.pending_appends.oldest();
        Guard::unlocked(state, || {
            let (bytes, ticket) = (Bytes::copy_from_slice(bytes), Arc::new(inode.session.ticket()));
            let record = Record { bytes: bytes.clone(), is_direct: false, ticket, _credit: Some(credit) };
            let keep = |reply: &Reply| match *reply {
                Reply::Ordered(ordered) => self.keep(inode, &record, ordered, ordered.serial, oldest),
                _ => true,
            };
            let operation = Operation::OrderAppend { inode: inode.id, bytes, oldest_pending: oldest };
            inode.session.call_until(&record.ticket, Vec::new(), operation, keep).map(drop)
        })
    }

    /// Keeps a record that meta had in its order at `as_of`. Returns false if that answer is too old to be believed.
    pub(super) fn keep(
        &self,
        inode: &Arc<Inode>,
        record: &Record,
        Ordered { serial, durable_below }: Ordered,
        as_of: Serial,
        oldest: Option<Serial>,
    ) -> bool {
        let mut state = inode.state.lock();
        // A join has listed the kept records without this one, so its place may be gone.
        if as_of < inode.session.floor() {
            return false;
        }
        state.pending_appends.insert(serial, record.clone());
        oldest.inspect(|&oldest| state.pending_appends.forget(oldest.min(durable_below)..durable_below));
        self.inodes.watch(inode, &state);
        true
    }

    /// Returns once every record that is kept now is durable, or has been added to the inode's faults.
    pub fn await_appends(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        let Some((oldest, newest)) = state.pending_appends.oldest().zip(state.pending_appends.newest())
        else {
            return Ok(());
        };
        let operation = Operation::AwaitAppends { inode: inode.id, oldest_pending: oldest };
        match Guard::unlocked(state, || inode.session.call(operation)) {
            Ok(_) => state.pending_appends.forget(oldest..=newest),
            Err(error) if error.is_errno(Errno::INTR) => return Err(error),
            // Another call has found the same, and a handle that was opened since has lost nothing.
            Err(_) if state.pending_appends.oldest().is_none_or(|kept| kept > newest) => {}
            Err(error) => {
                state.pending_appends.forget(..);
                super::owner::note_dropped_writes(inode, state, error);
            }
        }
        Ok(())
    }
}

//! Gathers the small writes of a shared file's only writer into one record, while it has an append lease.
//!
//! Meta has given that record its place already. Once it is *sealed* it takes no more writes, and is
//! [pending](super::appends) like any other. It reaches meta with the lease's return, or in a join.

use std::sync::Arc;

use bytes::Bytes;
use catena_types::Moment;
use catena_wire::meta::{APPEND_LEASE_BYTES, Operation, Serial};
use rustix::io::Errno;

use super::pending_appends::Record;
use crate::Result;
use crate::budget::Credit;
use crate::inode::{Guard, Inode, State};

/// A lease, and the record that is being gathered under it.
pub(super) struct AppendLease {
    pub serial: Serial,
    /// Where the record begins, unless it is made of appends.
    pub offset: Option<u64>,
    pub bytes: Vec<u8>,
    /// `None` if there was no memory, and then nothing is gathered.
    pub credit: Option<Credit>,
}

impl State {
    /// Adds a write at `offset`, or an append, to the leased record. Returns false if it does not belong there.
    pub(super) fn gather(&mut self, offset: Option<u64>, bytes: &[u8]) -> bool {
        let Some(lease) = &mut self.pending_appends.lease else { return false };
        let fits = lease.credit.is_some()
            && lease.bytes.len() + bytes.len() <= APPEND_LEASE_BYTES
            && offset == lease.offset.map(|start| start + lease.bytes.len() as u64);
        if fits {
            lease.bytes.extend_from_slice(bytes);
            self.shared.last_used = Moment::now();
        }
        fits
    }
}

impl Inode {
    /// Returns the lease that has thereby ended here, if there was one.
    pub fn seal_leased_record(&self, state: &mut State) -> Option<Serial> {
        let AppendLease { serial, offset, bytes, credit } = state.pending_appends.lease.take()?;
        if !bytes.is_empty() {
            let (ticket, _credit) = (Arc::new(self.session.ticket()), credit.map(Arc::new));
            state
                .pending_appends
                .insert(serial, Record { bytes: bytes.into(), offset, is_direct: false, ticket, _credit });
        }
        Some(serial)
    }

    /// Call before a request that would make meta recall the lease.
    pub(super) fn return_append_lease(&self, state: &mut Guard<'_>) -> Result<()> {
        self.seal_leased_record(state).map_or(Ok(()), |lease| self.send_leased_record(state, lease))
    }

    /// The recall may have overtaken the lease's grant, or its return.
    pub fn answer_append_recall(&self, lease: Serial) {
        let state = &mut self.state.lock();
        state.pending_appends.recalled = state.pending_appends.recalled.max(lease);
        if state.pending_appends.lease.as_ref().is_some_and(|held| held.serial == lease) {
            self.seal_leased_record(state);
        }
        let _ = self.send_leased_record(state, lease);
    }

    /// The answer says nothing of the record's fate. If this fails, meta recalls the lease.
    fn send_leased_record(&self, state: &mut Guard<'_>, lease: Serial) -> Result<()> {
        let (bytes, ticket) = match state.pending_appends.get(lease) {
            Some(record) => (record.bytes.clone(), record.ticket.clone()),
            None => (Bytes::new(), Arc::new(self.session.ticket())),
        };
        let operation = Operation::ReturnAppendLease { inode: self.id, lease, bytes };
        match Guard::unlocked(state, || {
            self.session.call_until(&ticket, Vec::new(), operation, || Ok(()), |_| true)
        }) {
            Err(error) if error.is_errno(Errno::INTR) => Err(error),
            _ => Ok(()),
        }
    }
}

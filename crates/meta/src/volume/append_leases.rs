//! Lets the only writer of a shared file, such as a log that another host tails, append without a call for each record.
//!
//! An *append lease* is a place at the end of the file's [backlog](super::appends), for one record that its holder has
//! yet to send. The holder gathers its small writes in that record, and *returns* the lease with it. Any call that waits
//! for earlier records recalls the lease, so the buffering is invisible. Readers keep their leases, and nothing is stored.
//!
//! Invariants:
//! - No record is ordered while the file has an append lease.
//! - To a new leader, the holder is a writer whose appends may have returned early, and its join lists the record.
//! - A lease that ends in any other way than by its return counts as dropped writes.

use std::time::Duration;

use bytes::Bytes;
use catena_types::sabotage::Bug;
use catena_types::{ClientId, Feature, InodeId, MAX_FILE_BYTES, Moment};
use catena_wire::meta::{APPEND_LEASE_BYTES, Notice, Serial};

use super::appends::{Record, lost_with};
use super::journal::Gate;
use super::{Attempt, AttemptError, Volume};

/// A holder returns its lease sooner by itself, unless it never got the grant. Recalls are repeated as often.
const RECALL_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct AppendLease {
    pub holder: ClientId,
    pub serial: Serial,
    /// Where the record must lie, unless it is made of appends.
    offset: Option<u64>,
    recall_at: Moment,
    is_recalled: bool,
}

impl Volume {
    pub(super) fn append_lease(&self, inode: InodeId) -> Option<AppendLease> {
        self.backlogs.get(&inode)?.lease
    }

    /// For a client whose record is the last in the backlog, and is about to be acknowledged early.
    pub(super) fn grant_append_lease(&mut self, inode: InodeId, holder: ClientId) -> Option<Serial> {
        let (end, length) = (self.end_of_backlog(inode), APPEND_LEASE_BYTES as u64);
        // Readers would wait for a dead holder. That is worth it only for a writer that is quicker than the drives.
        let last = self.backlogs[&inode].last_of_several(holder)?;
        let offset = last.offset.map(|_| end);
        if !self.policy(inode, holder).may_buffer
            || !self.tree.format_level.allows(Feature::QuickLogs)
            || !self.tree.writers.contains(&(inode, holder))
            || self.spare_bytes().min(MAX_FILE_BYTES - end)
                < length + (end - self.tree.inodes[&inode].record.size)
            || self.backlogs.has_records_of_others(inode, holder)
        {
            return None;
        }
        self.room.hold(length);
        let (serial, recall_at) = (self.next_serial(), self.now.moment + RECALL_AFTER);
        self.backlogs.get_mut(&inode)?.lease =
            Some(AppendLease { holder, serial, offset, recall_at, is_recalled: false });
        Some(serial)
    }

    /// Succeeds once the file has no append lease that had been granted by `serial`.
    pub(super) fn recall_append_lease(&mut self, inode: InodeId, serial: Serial) -> Attempt {
        let lease = self.append_lease(inode).filter(|lease| lease.serial <= serial);
        let Some(AppendLease { holder, serial: lease, recall_at, is_recalled, .. }) = lease else {
            return Ok(());
        };
        if self.sessions.get(&holder).is_none() || self.tree.is_expired(holder) {
            // The file's mark can exclude the leased record only once the records ahead of it are written.
            if self.first_unwritten(inode) < lease {
                return Err(AttemptError::Wait(inode));
            }
            self.revoke_append_lease(inode);
            return Ok(());
        }
        let now = self.now.moment;
        if !is_recalled || now >= recall_at {
            let held = self.backlogs.get_mut(&inode).and_then(|backlog| backlog.lease.as_mut());
            held.into_iter().for_each(|it| (it.is_recalled, it.recall_at) = (true, now + RECALL_AFTER));
            let serial = self.next_serial();
            self.notify(holder, Gate::default(), Notice::RecallAppends { inode, serial, lease });
        }
        Err(AttemptError::Wait(inode))
    }

    /// An expired holder keeps its lease until a call needs the file.
    pub(super) fn tick_append_lease(&mut self, inode: InodeId) {
        if let Some(lease) = self.append_lease(inode)
            && self.now.moment >= lease.recall_at
            && (self.sessions.get(&lease.holder).is_none() || !self.tree.is_expired(lease.holder))
        {
            let _ = self.recall_append_lease(inode, lease.serial);
        }
    }

    /// Takes the record that the call `sequence`, or a join, has brought. Returns false if the client has no such lease.
    pub(super) fn return_append_lease(
        &mut self,
        (client, sequence): (ClientId, u64),
        inode: InodeId,
        serial: Serial,
        bytes: &Bytes,
    ) -> bool {
        let is_held = self.append_lease(inode).is_some_and(|it| (it.holder, it.serial) == (client, serial));
        if !is_held || bytes.len() > APPEND_LEASE_BYTES || self.session(client).backlogged.contains(&sequence)
        {
            return false;
        }
        let offset = self.end_append_lease(inode).and_then(|lease| lease.offset);
        if !bytes.is_empty() {
            self.enqueue(inode, Record::acknowledged((client, sequence), serial, bytes.clone(), offset));
        }
        true
    }

    pub(super) fn revoke_append_lease(&mut self, inode: InodeId) {
        if let Some(lease) = self.end_append_lease(inode).filter(|_| !Bug::LostAppendLeaseUnreported.is_on())
        {
            self.record_dropped(inode, lost_with(lease.offset));
            // No later leader may take the record from its holder.
            let from = self.first_unwritten(inode);
            self.mark_appending(inode, from);
        }
    }

    fn end_append_lease(&mut self, inode: InodeId) -> Option<AppendLease> {
        let lease = self.backlogs.get_mut(&inode)?.lease.take()?;
        self.room.release(APPEND_LEASE_BYTES as u64);
        self.waiters.wake(inode);
        Some(lease)
    }
}

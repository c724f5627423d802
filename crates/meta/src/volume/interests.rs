//! What each client has a file open for, and what that lets the others buffer.
//!
//! While a client appends to a file, no write that has returned is only on another client's machine. So the death of one of
//! a log's writers leaves nothing to report to the others. The same holds while a client merely has the file open for
//! writing, except for the writes under range leases, which checkpoints need.

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Claim, Interest};

use super::access::is_guest;
use super::leases::{Hold, Right};
use super::waiters::Waiter;
use super::{Attempt, Volume};

/// How one client may write a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// Any write may return while it is only on the client's machine. Otherwise the file is better shared than owned.
    pub may_buffer: bool,
    /// A write under a range lease may.
    pub may_lease_ranges: bool,
}

impl Policy {
    /// `others` is the greatest interest of any other client.
    pub fn beside(others: Interest) -> Self {
        Self { may_buffer: others == Interest::None, may_lease_ranges: others < Interest::Appends }
    }
}

impl Hold {
    fn interest(&self) -> Interest {
        Interest::new(self.is_writer, self.is_appender)
    }
}

impl Volume {
    /// A host that has yet to rejoin a new leader may have any interest.
    pub(super) fn policy(&self, inode: InodeId, client: ClientId) -> Policy {
        if self.may_be_unreclaimed(inode, Right::Names) {
            return Policy::beside(Interest::Appends);
        }
        self.expected_policy(inode, client)
    }

    /// The policy if no join changes it. That is enough to choose a lease mode, but not to let a write return.
    pub(super) fn expected_policy(&self, inode: InodeId, client: ClientId) -> Policy {
        let has_other = |right| self.leases.holders_of(inode, right).any(|holder| holder != client);
        Policy::beside(Interest::new(has_other(Right::Writer), has_other(Right::Appender)))
    }

    /// Takes a report, unless a later one has overtaken it. A guest can have no interest.
    pub(super) fn record_interest(
        &mut self,
        client: ClientId,
        inode: InodeId,
        (is_writer, appends): (bool, Option<bool>),
        report: u64,
    ) {
        if !is_guest(client) && self.leases.get(inode, client).is_some_and(|hold| hold.writer_report < report)
        {
            self.edit_hold(inode, client, |hold| {
                (hold.is_writer, hold.writer_report) = (is_writer, report);
                hold.is_appender = appends.unwrap_or(hold.is_appender);
            });
        }
    }

    /// The previous release reports its appending descriptors separately.
    pub(super) fn record_older_appender(&mut self, waiter: &Waiter, inode: InodeId, is_appender: bool) {
        let Waiter { client, sequence, .. } = *waiter;
        if self.tree.file(inode).is_ok()
            && self.leases.get(inode, client).map_or(is_appender, |hold| hold.appender_call <= sequence)
        {
            self.edit_hold(inode, client, |hold| {
                (hold.is_appender, hold.appender_call) = (is_appender, sequence)
            });
        }
    }

    /// Succeeds once other clients have buffered only what this one's interest allows.
    pub(super) fn enforce_interest(&mut self, client: ClientId, inode: InodeId) -> Attempt {
        let interest = self.leases.get(inode, client).map_or(Interest::None, Hold::interest);
        let policy = Policy::beside(interest);
        if policy.may_buffer {
            return Ok(());
        }
        // Beside an appender, an owner would have to commit each write.
        let must_go = |owner| interest == Interest::Appends || self.may_have_unsynced_writes(inode, owner);
        if self.leases.owner(inode).is_some_and(|owner| owner != client && must_go(owner)) {
            self.recall(inode, &[Right::Owned], None)?;
        }
        if !policy.may_lease_ranges {
            self.recall_ranges_of_others(inode, client)?;
        }
        self.end_early_appends_of_others(inode, client)
    }

    /// Another client may have been allowed to buffer while this one had expired.
    pub(super) fn reclaim_interest(&mut self, client: ClientId, claim: Claim) {
        let (inode, is_appender) = (claim.inode, claim.is_appender && !is_guest(client));
        self.edit_hold(inode, client, |hold| {
            hold.is_appender = is_appender;
            // Without a report, that was a predecessor's.
            hold.is_writer &= hold.writer_report > 0;
        });
        self.record_interest(client, inode, (true, None), claim.writer_report);
        if let Some(owner) =
            self.leases.owner(inode).filter(|&owner| !self.expected_policy(inode, owner).may_buffer)
            && self.may_have_unsynced_writes(inode, owner)
            && !self.tree.is_expired(owner)
        {
            self.send_recall(inode, owner, false, true);
        }
        if let Some(lease) = self.append_lease(inode)
            && !self.expected_policy(inode, lease.holder).may_buffer
            && !self.tree.is_expired(lease.holder)
        {
            let _ = self.recall_append_lease(inode, lease.serial);
        }
    }
}

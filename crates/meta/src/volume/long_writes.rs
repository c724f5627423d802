//! Keeps appends from coming between the steps of another client's *long write*: a plain write of over 16 MiB that extends
//! the file. Each step publishes its own size, so a record would be placed where the next step goes.
//!
//! The writer reports such a call in its releases and claims. Nothing is stored. The wait also ends with the writer's session,
//! and the writer then checks the file before it goes on.

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Operation, Want};

use super::access::is_guest;
use super::leases::{Hold, Right};
use super::waiters::Waiter;
use super::{Attempt, AttemptError, Volume};

impl Hold {
    pub fn is_in_long_write(&self) -> bool {
        self.long_write_report % 2 == 1
    }
}

impl Volume {
    pub(super) fn record_long_write(&mut self, client: ClientId, inode: InodeId, report: u64) {
        let is_new = self.leases.get(inode, client).is_some_and(|hold| hold.long_write_report < report);
        if is_new && !is_guest(client) {
            self.edit_hold(inode, client, |hold| hold.long_write_report = report);
        }
    }

    /// An owner appends without asking. So no client becomes both an appender and the owner during another's long write.
    pub(super) fn hold_back_appender(&self, waiter: &Waiter) -> Attempt {
        let hold = |inode| self.leases.get(inode, waiter.client).copied().unwrap_or_default();
        match waiter.operation {
            Operation::SetAppender { inode, is_appender: true }
                if self.leases.owner(inode) == Some(waiter.client) =>
            {
                self.await_long_writes(inode, waiter.client)
            }
            // Two long writes must not wait for each other.
            Operation::Acquire {
                inode,
                want: Want::Write | Want::WriteSlice | Want::Own | Want::Map,
                ..
            } if hold(inode).is_appender && !hold(inode).is_in_long_write() => {
                self.await_long_writes(inode, waiter.client)
            }
            _ => Ok(()),
        }
    }

    /// Succeeds once no other client can be in a long write to the file.
    pub(super) fn await_long_writes(&self, inode: InodeId, client: ClientId) -> Attempt {
        let is_any = self.may_be_unreclaimed(inode, Right::LongWrite)
            || self.leases.holders_of(inode, Right::LongWrite).any(|writer| writer != client);
        if is_any { Err(AttemptError::Wait(inode)) } else { Ok(()) }
    }
}

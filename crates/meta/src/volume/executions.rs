//! Keeps a file from being written while any host executes it, as one kernel does with `ETXTBSY`.
//!
//! Clients open files without telling meta. So the file's first *executor* has every holder queried. Each says whether it has
//! the file open for writing, and from then on asks before it does so. An executor stays one after its program has ended,
//! which makes its next execution free, until a writer has it queried. Files that nobody executes cost nothing.
//!
//! Invariants:
//! - While a file has an executor, all information about it says so, and no `Open` for writing succeeds.
//! - A call is refused only on an answer to a query that was sent after the call arrived.
//!
//! Nothing here is stored. Executors say so in their claims. A guest cannot be one, since it could keep writers out for ever.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Claim, Error, Notice, Operation, Purpose, Serial, Want};

use super::journal::Gate;
use super::leases::Right;
use super::waiters::Waiter;
use super::{Attempt, AttemptError, Volume};

/// One file that has executors.
#[derive(Debug, Default)]
pub struct Execution {
    /// Each with the latest serial at the time when it last asked.
    executors: BTreeMap<ClientId, Serial>,
    /// Every holder has said that it does not have the file open for writing.
    has_no_writer: bool,
    /// The latest round of queries about each [`Purpose`].
    rounds: [Round; 2],
}

#[derive(Debug, Default)]
struct Round {
    serial: Serial,
    awaited: BTreeSet<ClientId>,
    is_open: bool,
}

impl Execution {
    fn note_finished_round(&mut self) {
        let Round { serial, awaited, is_open } = &self.rounds[Purpose::Write as usize];
        self.has_no_writer |= *serial > Serial::default() && awaited.is_empty() && !is_open;
    }
}

impl Volume {
    pub(super) fn is_executed(&self, inode: InodeId) -> bool {
        self.executions.contains_key(&inode) || self.may_have_unknown_executors(inode)
    }

    fn may_have_unknown_executors(&self, inode: InodeId) -> bool {
        self.may_be_unreclaimed(inode, Right::Cached)
            && self.tree.file(inode).is_ok_and(|file| file.record.permissions & 0o111 != 0)
    }

    pub(super) fn open(&mut self, waiter: &Waiter, inode: InodeId, purpose: Purpose) -> Attempt {
        self.tree.file(inode)?;
        match purpose {
            Purpose::Execute => self.open_to_execute(waiter, inode),
            Purpose::Write => self.open_to_write(waiter, inode),
        }
    }

    fn open_to_execute(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        self.edit_hold(inode, waiter.client, |_| ());
        if self.add_executor(inode, waiter.client).has_no_writer {
            return Ok(());
        } else if self.may_be_unreclaimed(inode, Right::Names) {
            return Err(AttemptError::Wait(inode));
        }
        self.await_round(waiter, inode, Purpose::Write)?;
        // A refused client stays an executor: its earlier program may still be running, if it has been cut off.
        if self.executions[&inode].has_no_writer { Ok(()) } else { Err(Error::TextBusy.into()) }
    }

    fn open_to_write(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        if self.executions.contains_key(&inode) {
            // Those that no longer execute the file are removed as they answer, and the last takes the entry with it.
            self.await_round(waiter, inode, Purpose::Execute)?;
            Err(if self.claims_uses(waiter.client) { Error::TextBusy } else { Error::NotPermitted }.into())
        } else if self.may_have_unknown_executors(inode) {
            Err(AttemptError::Wait(inode))
        } else {
            Ok(())
        }
    }

    /// Refuses the changes that no `Open` has preceded: a truncate by path, or a write by a client that was cut off when the
    /// program began.
    pub(super) fn check_not_executed(&mut self, waiter: &Waiter) -> Attempt {
        use Want::*;
        let inode = match waiter.operation {
            Operation::SetAttributes { inode, changes } if changes.size.is_some() => inode,
            Operation::Acquire { inode, want: Write | WriteSlice | Own | WriteBack | Map, .. }
            | Operation::Append { inode, .. }
            | Operation::OrderAppend { inode, .. }
            | Operation::OrderDirectAppend { inode, .. } => inode,
            _ => return Ok(()),
        };
        let is_executed = self.executions.get(&inode).is_some_and(|it| it.has_no_writer);
        if is_executed { self.open_to_write(waiter, inode) } else { Ok(()) }
    }

    fn add_executor(&mut self, inode: InodeId, client: ClientId) -> &mut Execution {
        let execution = self.executions.entry(inode).or_default();
        execution.executors.insert(client, Serial(self.serial));
        execution
    }

    /// Succeeds once a round that began after the call arrived has found the file open, or has ended.
    fn await_round(&mut self, waiter: &Waiter, inode: InodeId, purpose: Purpose) -> Attempt {
        let round = &self.executions[&inode].rounds[purpose as usize];
        if round.serial <= waiter.arrived && (round.is_open || round.awaited.is_empty()) {
            self.begin_round(inode, purpose);
        }
        let round = &self.executions[&inode].rounds[purpose as usize];
        if round.is_open || round.awaited.is_empty() { Ok(()) } else { Err(AttemptError::Wait(inode)) }
    }

    fn begin_round(&mut self, inode: InodeId, purpose: Purpose) {
        let serial = self.next_serial();
        let (awaited, unasked): (BTreeSet<_>, _) = match purpose {
            Purpose::Execute => Vec::from_iter(self.executions[&inode].executors.keys().copied()),
            Purpose::Write => self.leases.holders(inode).filter(|&it| !self.tree.is_expired(it)).collect(),
        }
        .into_iter()
        .partition(|&client| self.claims_uses(client));
        let is_writer =
            |&client: &ClientId| self.leases.get(inode, client).is_some_and(|hold| hold.is_writer);
        let is_open = purpose == Purpose::Write && unasked.iter().any(is_writer);
        for &client in &awaited {
            self.notify(client, Gate::default(), Notice::QueryOpens { inode, serial, purpose });
        }
        let execution = self.executions.entry(inode).or_default();
        execution.rounds[purpose as usize] = Round { serial, awaited, is_open };
        execution.note_finished_round();
    }

    pub(super) fn report_opens(&mut self, client: ClientId, inode: InodeId, query: Serial, is_open: bool) {
        let Some(execution) = self.executions.get_mut(&inode) else { return };
        // The client may have begun another program since it answered.
        let has_ended = !is_open
            && execution.rounds[Purpose::Execute as usize].serial == query
            && execution.executors.get(&client).is_some_and(|&since| since < query);
        let Some(round) = execution.rounds.iter_mut().find(|round| round.serial == query) else { return };
        round.is_open |= round.awaited.remove(&client) && is_open;
        if round.is_open || round.awaited.is_empty() {
            self.waiters.wake(inode);
        }
        execution.note_finished_round();
        if has_ended {
            self.remove_executor(inode, client);
        }
    }

    fn remove_executor(&mut self, inode: InodeId, client: ClientId) {
        let Some(execution) = self.executions.get_mut(&inode) else { return };
        execution.executors.remove(&client);
        if execution.executors.is_empty() {
            self.executions.remove(&inode);
            self.waiters.wake(inode);
        }
    }

    /// For a client whose hold ends, or whose session expires. It will answer no notice.
    pub(super) fn drop_from_execution(&mut self, inode: InodeId, client: ClientId) {
        let Some(execution) = self.executions.get_mut(&inode) else { return };
        execution.rounds.iter_mut().for_each(|round| _ = round.awaited.remove(&client));
        execution.note_finished_round();
        self.remove_executor(inode, client);
    }

    /// The successor has the same open files, so a round that awaited the predecessor must begin again.
    pub(super) fn move_execution(&mut self, inode: InodeId, predecessor: ClientId, successor: ClientId) {
        let Some(execution) = self.executions.get_mut(&inode) else { return };
        for round in execution.rounds.iter_mut().filter(|round| round.awaited.contains(&predecessor)) {
            *round = Round::default();
        }
        if execution.executors.contains_key(&predecessor) {
            self.add_executor(inode, successor);
        }
    }

    /// `is_inherited` says that the claim was good under the last leader. Otherwise the other holders may not know of it.
    pub(super) fn reclaim_execution(&mut self, client: ClientId, claim: Claim, is_inherited: bool) {
        if !claim.executes || !self.claims_uses(client) {
            return self.remove_executor(claim.inode, client);
        }
        let is_known = self.executions.contains_key(&claim.inode);
        self.add_executor(claim.inode, client).has_no_writer |= is_inherited;
        if !is_known && !is_inherited {
            self.begin_round(claim.inode, Purpose::Write);
        }
    }
}

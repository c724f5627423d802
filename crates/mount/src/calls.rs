//! The requests being served, and what a signal to a caller does to them.
//!
//! The kernel reports every signal, harmless ones too, but programs do not expect `EINTR` from a file.
//! So, as on a hard NFS mount, any signal ends a wait for a lock, and only a fatal one ends any other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{Handle, Interrupt};
use parking_lot::Mutex;

use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::caller;
use crate::metrics::{Metrics, kind_of};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The table of requests that are being served.
#[derive(Default)]
pub struct Calls {
    table: Mutex<Table>,
    pub metrics: Metrics,
}

#[derive(Default)]
struct Table {
    entries: HashMap<u64, Entry>,
    closed: bool,
    /// The attempt at a handover that is under way.
    handover: Option<u64>,
}

struct Entry {
    header: InHeader,
    began: Instant,
    interrupt: Interrupt,
    /// The call must fail. An interrupt without this flag only asks a read to give back its memory and start again.
    cancelled: bool,
    /// Any signal ends the call, and not only one that kills its caller.
    ends_at_any_signal: bool,
    /// The budget that the call would give its memory back to.
    may_yield: Option<ReadBudget>,
    /// If the call fails, it is not answered, but served again after this attempt at a handover.
    suspended_by: Option<u64>,
    /// A handover waits for the call, although it is a read.
    outlasts_handovers: bool,
}

/// The [budgets](crate::memory) whose reads can be asked to yield.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadBudget {
    Main,
    Retries,
}

impl Entry {
    fn cancel(&mut self) {
        self.cancelled = true;
        self.interrupt.raise();
    }
}

/// One request's entry in the table, which is removed when this is dropped.
pub struct Call<'calls> {
    calls: &'calls Calls,
    unique: u64,
    pub interrupt: Interrupt,
    /// It is a wait for a lock that began during a handover. It gets the lock only if that is free.
    pub must_not_wait: bool,
    /// Shows others that a forced reply has not been sent yet.
    pub forcing: Option<Arc<()>>,
    /// It is in the [queue](crate::split::queue) of requests that may be parts of a split call.
    pub may_be_part: bool,
    /// It is an `fsync` of this handle.
    pub synced: Option<Handle>,
}

impl Calls {
    /// Returns `None` once the mount is closing.
    pub fn begin(&self, header: InHeader) -> Option<Call<'_>> {
        let (interrupt, began) = (Interrupt::default(), Instant::now());
        let mut table = self.table.lock();
        if table.closed {
            return None;
        }
        let suspended_by = table.handover.filter(|_| header.opcode == opcode::SETLKW);
        let entry = Entry {
            header,
            began,
            interrupt: interrupt.clone(),
            cancelled: false,
            ends_at_any_signal: header.opcode == opcode::SETLKW,
            may_yield: None,
            suspended_by,
            outlasts_handovers: false,
        };
        table.entries.insert(header.unique, entry);
        Some(Call {
            calls: self,
            unique: header.unique,
            interrupt,
            must_not_wait: suspended_by.is_some(),
            forcing: None,
            may_be_part: false,
            synced: None,
        })
    }

    /// Follows a request whose caller has a signal until it ends or is cancelled: the kernel reports only
    /// the first signal, and a later one may be fatal. Returns whether there was such a request.
    pub fn watch_signalled(&self, unique: u64) -> bool {
        let mut pause = MIN_POLL_INTERVAL;
        loop {
            std::thread::sleep(pause);
            let found = self.table.lock().entries.get(&unique).map(|it| (it.header, it.ends_at_any_signal));
            let Some((header, ends_at_any_signal)) = found else {
                return pause > MIN_POLL_INTERVAL;
            };
            if ends_at_any_signal || caller::is_dying(header.pid) {
                self.table.lock().entries.entry(unique).and_modify(Entry::cancel);
                return true;
            }
            pause = MAX_POLL_INTERVAL.min(pause * 2);
        }
    }

    /// How many requests applications are waiting for, and how long the oldest has taken.
    pub fn in_progress(&self) -> (usize, Duration) {
        let table = self.table.lock();
        let awaited = table.entries.values().filter(|entry| kind_of(entry.header.opcode).is_some());
        let oldest = awaited.clone().map(|entry| entry.began).min();
        (awaited.count(), oldest.map_or(Duration::ZERO, |began| began.elapsed()))
    }

    /// The oldest request that is being served, and how long it has taken.
    pub fn oldest(&self) -> Option<(InHeader, Duration)> {
        let table = self.table.lock();
        table
            .entries
            .values()
            .min_by_key(|entry| entry.began)
            .map(|entry| (entry.header, entry.began.elapsed()))
    }

    /// Whether a call that a handover must wait for has been running since `moment`.
    pub fn is_running_since(&self, moment: Instant) -> bool {
        let is_awaited = |entry: &Entry| {
            entry.header.opcode != opcode::READ || entry.suspended_by.is_some() || entry.outlasts_handovers
        };
        self.table.lock().entries.values().any(|entry| entry.began <= moment && is_awaited(entry))
    }

    #[cfg(test)]
    pub fn is_interrupted(&self, unique: u64) -> bool {
        self.table.lock().entries[&unique].interrupt.is_raised()
    }

    /// Asks every call that is inside `Call::yielding` for this budget to give up.
    pub fn ask_to_yield(&self, budget: ReadBudget) {
        let table = self.table.lock();
        table
            .entries
            .values()
            .filter(|entry| entry.may_yield == Some(budget))
            .for_each(|entry| entry.interrupt.raise());
    }

    /// Interrupts the calls with this opcode for an attempt at a handover, and returns whether there were any. They must
    /// be safe to repeat.
    pub fn suspend(&self, opcode: u32, attempt: u64) -> bool {
        let mut table = self.table.lock();
        table.handover = Some(attempt);
        let mut found = false;
        for entry in table
            .entries
            .values_mut()
            .filter(|entry| entry.header.opcode == opcode && !entry.outlasts_handovers)
        {
            (entry.suspended_by, found) = (Some(attempt), true);
            entry.cancel();
        }
        found
    }

    pub fn end_handover(&self) {
        self.table.lock().handover = None;
    }

    /// Refuses new calls, cancels those that wait, and returns when none is left.
    pub fn close(&self) {
        let mut table = self.table.lock();
        table.closed = true;
        table.entries.values_mut().for_each(Entry::cancel);
        drop(table);
        while !self.table.lock().entries.is_empty() {
            std::thread::sleep(MIN_POLL_INTERVAL);
        }
    }

    pub fn is_closed(&self) -> bool {
        self.table.lock().closed
    }
}

impl Call<'_> {
    /// The attempt at a handover that has interrupted this call.
    pub fn suspended_by(&self) -> Option<u64> {
        self.calls.table.lock().entries.get(&self.unique)?.suspended_by
    }

    /// Keeps the call from being suspended. Returns false if it has been already.
    pub fn outlast_handovers(&self) -> bool {
        self.calls.table.lock().entries.get_mut(&self.unique).is_some_and(|entry| {
            entry.outlasts_handovers = entry.suspended_by.is_none();
            entry.outlasts_handovers
        })
    }

    /// For an unlock, which the kernel may send as a wait for a lock. No program expects it to give `EINTR`.
    pub fn outlast_signals(&self) {
        self.calls.table.lock().entries.entry(self.unique).and_modify(|it| it.ends_at_any_signal = false);
    }

    /// Makes another request fail, as if its caller had been killed.
    pub fn cancel_other(&self, unique: u64) {
        self.calls.table.lock().entries.entry(unique).and_modify(Entry::cancel);
    }

    pub fn ask_others_to_yield(&self, budget: ReadBudget) {
        self.calls.ask_to_yield(budget);
    }

    /// Runs work that can safely be abandoned and repeated. Returns `None` if it failed after being asked
    /// to yield.
    pub fn yielding<T, E>(
        &mut self,
        budget: ReadBudget,
        work: impl FnOnce() -> Result<T, E>,
    ) -> Option<Result<T, E>> {
        self.calls.table.lock().entries.entry(self.unique).and_modify(|entry| entry.may_yield = Some(budget));
        let outcome = self.interrupt.guard(work);
        let mut table = self.calls.table.lock();
        let entry = table.entries.get_mut(&self.unique).expect("present until this call is dropped");
        entry.may_yield = None;
        if entry.cancelled || !self.interrupt.is_raised() {
            return Some(outcome);
        }
        self.interrupt = Interrupt::default();
        entry.interrupt = self.interrupt.clone();
        outcome.is_ok().then_some(outcome)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let entry = self.calls.table.lock().entries.remove(&self.unique);
        entry.inspect(|entry| self.calls.metrics.served(entry.header.opcode, entry.began.elapsed()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(opcode: u32) -> InHeader {
        InHeader { opcode, unique: 2, pid: std::process::id(), ..InHeader::default() }
    }

    #[test]
    fn any_signal_ends_a_wait_for_a_lock() {
        let calls = Calls::default();
        assert!(!calls.watch_signalled(2));
        let call = calls.begin(header(opcode::SETLKW)).unwrap();
        assert!(calls.watch_signalled(2) && call.interrupt.is_raised());
    }

    #[test]
    fn a_call_that_yields_may_try_again_unless_it_was_cancelled() {
        let calls = Calls::default();
        let mut call = calls.begin(header(opcode::READ)).unwrap();
        calls.ask_to_yield(ReadBudget::Main);
        assert_eq!(
            call.yielding(ReadBudget::Main, || Err::<(), _>("a real error")),
            Some(Err("a real error"))
        );
        let give_way = || {
            calls.ask_to_yield(ReadBudget::Main);
            Err::<(), _>("interrupted")
        };
        assert_eq!(call.yielding(ReadBudget::Main, give_way), None);
        assert!(!call.interrupt.is_raised());
        calls.table.lock().entries.values_mut().for_each(Entry::cancel);
        assert_eq!(call.yielding(ReadBudget::Main, || Err::<(), _>("cancelled")), Some(Err("cancelled")));
    }
}

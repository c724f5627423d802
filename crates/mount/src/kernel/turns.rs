//! Has a file's changes take turns with the `stat`s after which the kernel zeroes part of a page.
//!
//! Such a `stat` holds up recalls while the kernel waits for that page. A page read waits for this host's earlier writes
//! and truncates, and those may wait at meta for the recall. The kernel's inode lock does not keep them apart, since a
//! `stat` does not take it.

use std::sync::Arc;
use std::time::Duration;

use catena_client::InodeId;
use parking_lot::{Condvar, Mutex};

/// The other call may be waiting for a server that is down. Going ahead of it risks only a delay.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// The kernel writes no page back during a truncate, and the `stat`'s caller may be waiting for just that.
const MAX_WAIT_IN_TRUNCATE: Duration = Duration::from_millis(250);

/// The calls that have their turn, and the `stat`s that wait for theirs.
#[derive(Default)]
pub struct Turns {
    calls: Mutex<Vec<(InodeId, Call)>>,
    changed: Condvar,
}

#[derive(Clone, Copy, PartialEq)]
enum Call {
    Stat,
    /// The kernel numbers requests in order.
    Change {
        node: u64,
        request: u64,
    },
}

/// Lasts until it is dropped.
pub struct Turn {
    turns: Arc<Turns>,
    call: (InodeId, Call),
}

impl Turns {
    /// Waits for the changes in progress. Later ones wait for this turn.
    pub fn for_stat(self: &Arc<Self>, inode: InodeId) -> Turn {
        let mut calls = self.calls.lock();
        calls.push((inode, Call::Stat));
        let is_changing = |calls: &mut Vec<_>| of(calls, inode).any(|call| call != Call::Stat);
        self.changed.wait_while_for(&mut calls, is_changing, MAX_WAIT);
        Turn { turns: self.clone(), call: (inode, Call::Stat) }
    }

    /// If the change must wait, `around_wait` is given that wait to run.
    pub fn for_change(
        self: &Arc<Self>,
        inode: InodeId,
        node: u64,
        request: u64,
        is_truncate: bool,
        around_wait: impl FnOnce(&dyn Fn()),
    ) -> Turn {
        // A later part of the same write may have begun, and be waiting for this one.
        let must_wait = |calls: &mut Vec<_>| {
            of(calls, inode).any(|call| call == Call::Stat)
                && !of(calls, inode).any(|call| call.is_change_after(node, request))
        };
        let call = (inode, Call::Change { node, request });
        let mut calls = self.calls.lock();
        if must_wait(&mut calls) {
            drop(calls);
            let max_wait = if is_truncate { MAX_WAIT_IN_TRUNCATE } else { MAX_WAIT };
            around_wait(&|| {
                let mut calls = self.calls.lock();
                self.changed.wait_while_for(&mut calls, must_wait, max_wait);
                calls.push(call);
                // An earlier part of the same write may have had no core yet.
                self.changed.notify_all();
            });
        } else {
            calls.push(call);
        }
        Turn { turns: self.clone(), call }
    }

    /// If so, the call that made `request` no longer has the kernel's inode lock.
    pub fn has_change_after(&self, inode: InodeId, node: u64, request: u64) -> bool {
        of(&self.calls.lock(), inode).any(|call| call.is_change_after(node, request))
    }
}

fn of(calls: &[(InodeId, Call)], inode: InodeId) -> impl Iterator<Item = Call> {
    calls.iter().filter(move |it| it.0 == inode).map(|it| it.1)
}

impl Call {
    fn is_change_after(self, same_node: u64, earlier: u64) -> bool {
        matches!(self, Self::Change { node, request } if node == same_node && request > earlier)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut calls = self.turns.calls.lock();
        if let Some(index) = calls.iter().position(|&call| call == self.call) {
            calls.swap_remove(index);
        }
        self.turns.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    #[test]
    fn only_later_changes_to_the_same_file_wait_for_a_stat() {
        let turns = Arc::new(Turns::default());
        let waits = |inode, request| {
            let mut has_waited = false;
            turns.for_change(inode, 7, request, false, |_| has_waited = true);
            has_waited
        };
        let second_part = turns.for_change(FILE, 7, 20, false, |wait| wait());
        turns.calls.lock().push((FILE, Call::Stat));
        assert_eq!([waits(FILE, 10), waits(FILE, 30), waits(InodeId(8), 30)], [false, true, false]);
        drop(second_part);
        assert!(waits(FILE, 10));
    }

    #[test]
    fn a_truncate_soon_goes_ahead_of_a_stat_that_waits_for_it() {
        let turns = Arc::new(Turns::default());
        let _stat = turns.for_stat(FILE);
        let is_quick = |_| {
            let began = std::time::Instant::now();
            turns.for_change(FILE, 7, 10, true, |wait| wait());
            began.elapsed() < MAX_WAIT
        };
        // A busy machine may delay any one attempt.
        assert!((0..5).any(is_quick));
    }
}

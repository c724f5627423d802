//! Keeps a stream of shared locks from starving an exclusive one.
//!
//! Each lock and unlock takes a commit, so the shared locks of programs that poll a file always overlap. While a call waits for
//! an exclusive lock, calls that may wait for a shared lock on those bytes therefore *pause*, and the present holders drain.
//!
//! A holder may itself be waiting for a call that pauses, in ways that meta cannot see. So, to add no deadlock:
//! - Every pause ends by itself, and shared locks are then granted for at least as long as it lasted.
//! - The next pause begins only once a holder that outlasted the last has gone. Until then it would gain nothing.
//!
//! None of this is stored. It only chooses among calls that could each be granted, and waiters call again every second.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{InodeId, Moment};
use catena_wire::meta::LockKind;

use crate::tree::HeldLock;

/// Each further pause for the same lock is twice as long, for holders that need longer to drain.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
pub const MAX_PAUSE: Duration = Duration::from_secs(4);
/// Covers the gap between two calls of one waiter. A waiter that has given up delays others for this long.
const MAX_GAP: Duration = Duration::from_millis(250);
/// A program that keeps giving up and asking again does not get a new pause each time.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// Waiters for further ranges of the file cause no pause.
const MAX_TURNS_PER_FILE: usize = 256;

/// The turn of all the calls that wait for an exclusive lock on one range.
#[derive(Debug)]
struct Turn {
    wanted: HeldLock,
    last_asked: Moment,
    pause: Duration,
    pause_ends: Moment,
    /// A lock that was still in the way when the pause had ended.
    outlasted_by: Option<HeldLock>,
}

impl Turn {
    fn is_for(&self, wanted: &HeldLock) -> bool {
        let key = |held: &HeldLock| (held.lock.flock, held.lock.first, held.lock.last);
        key(&self.wanted) == key(wanted)
    }

    fn renew(&mut self, blocker: HeldLock, locks: &[HeldLock], now: Moment) {
        self.last_asked = now;
        if now < self.pause_ends {
            return;
        }
        let stayer = *self.outlasted_by.get_or_insert(blocker);
        if now - self.pause_ends >= self.pause && !locks.iter().any(|held| held.same_holder(&stayer)) {
            self.pause = MAX_PAUSE.min(2 * self.pause);
            (self.pause_ends, self.outlasted_by) = (now + self.pause, None);
        }
    }

    fn pauses(&self, shared: &HeldLock, now: Moment) -> bool {
        (now < self.pause_ends || Bug::SharedLocksPauseForEver.is_on())
            && now - self.last_asked < MAX_GAP
            && self.wanted.blocks(shared)
    }
}

/// The exclusive locks that calls wait for behind shared ones, by file.
#[derive(Debug, Default)]
pub struct LockTurns(BTreeMap<InodeId, Vec<Turn>>);

impl LockTurns {
    /// For each attempt at a call that waits for `wanted`. `blocker` is the oldest of the file's `locks` in its way.
    pub fn record_wait(
        &mut self,
        inode: InodeId,
        wanted: HeldLock,
        (blocker, locks): (HeldLock, &[HeldLock]),
        now: Moment,
    ) {
        if blocker.lock.kind != LockKind::Read || Bug::SharedLocksOvertake.is_on() {
            return;
        }
        let turns = self.0.entry(inode).or_default();
        if let Some(turn) = turns.iter_mut().find(|turn| turn.is_for(&wanted)) {
            turn.renew(blocker, locks, now);
        } else if turns.len() < MAX_TURNS_PER_FILE {
            let (pause, pause_ends) = (FIRST_PAUSE, now + FIRST_PAUSE);
            turns.push(Turn { wanted, last_asked: now, pause, pause_ends, outlasted_by: None });
        }
    }

    /// Ends the turn of an exclusive lock. The calls that have paused for it then go before later ones, in the order of their parking.
    pub fn record_grant(&mut self, inode: InodeId, granted: &HeldLock) {
        self.0.get_mut(&inode).into_iter().for_each(|turns| turns.retain(|turn| !turn.is_for(granted)));
    }

    /// Whether a call that may wait for a lock, which is free, must pause. One of the file's holders never does.
    pub fn must_pause(&self, inode: InodeId, wanted: &HeldLock, locks: &[HeldLock], now: Moment) -> bool {
        wanted.lock.kind == LockKind::Read
            && self.0.get(&inode).is_some_and(|turns| turns.iter().any(|turn| turn.pauses(wanted, now)))
            && !locks.iter().any(|held| held.same_holder(wanted))
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, turns| {
            turns.retain(|turn| now - turn.last_asked < FORGET_AFTER);
            !turns.is_empty()
        });
    }
}

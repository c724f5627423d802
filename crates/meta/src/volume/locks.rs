//! Advisory locks. They are durable, so a failover needs no grace period for them.
//!
//! No change that a holder has made can overtake the next holder's. A live client sees to that before each of its calls
//! returns. A holder that is lost loses its write lease with its locks, and the next lock waits until nobody can use
//! the file before it has been fenced. It also waits, for a limited time, for the other files that the holder shared.
//!
//! Deadlocks are found among the calls that are parked here. Each waiter calls again every second, so a new leader
//! needs no state for that, and a process that has stopped waiting is never taken for a waiter.
//!
//! Waiters are served in the order of their calls, and [shared locks pause](super::lock_turns) for an exclusive one.

use std::collections::BTreeSet;
use std::time::Duration;

use catena_types::{ClientId, Feature, InodeId};
use catena_wire::meta::{Error, Lock, LockKind, MOUNT_BIT, Notice, Reply, Serial};

use super::journal::Gate;
use super::queues::Reason;
use super::waiters::Waiter;
use super::{Attempt, AttemptError, LEASE_EXPIRES_AFTER, Volume};
use crate::tree::{Change, HeldLock, replace_locks_of};

/// How long a call waits for a lock. It then fails with `WouldBlock`, so that the client can check for
/// signals and retry.
pub const LOCK_WAIT: Duration = Duration::from_secs(1);
/// How long a call that will not wait for another holder waits for a fence. It outlasts a dead host's lease.
const MAX_FENCE_WAIT: Duration = LEASE_EXPIRES_AFTER.saturating_add(LOCK_WAIT);
/// How long a call that will not wait for a lock waits for the holder to confirm that it still has it.
const MAX_CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
const MAX_LOCKS_PER_FILE: usize = 16_384;
/// The most waits that one search for a deadlock follows. Linux follows ten.
const MAX_WAITS_FOLLOWED: usize = 256;
/// The most locks that it reads. The volume answers nobody else meanwhile.
const MAX_LOCKS_READ: usize = 10 * MAX_LOCKS_PER_FILE;

impl HeldLock {
    pub(super) fn same_holder(&self, other: &Self) -> bool {
        (self.client, self.lock.flock, self.lock.owner) == (other.client, other.lock.flock, other.lock.owner)
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.lock.first <= other.lock.last && other.lock.first <= self.lock.last
    }

    pub(super) fn blocks(&self, wanted: &Self) -> bool {
        let kinds = [self.lock.kind, wanted.lock.kind];
        self.lock.flock == wanted.lock.flock
            && !self.same_holder(wanted)
            && self.overlaps(wanted)
            && kinds.contains(&LockKind::Write)
            && !kinds.contains(&LockKind::Unlock)
    }

    fn spanning(self, first: u64, last: u64) -> Self {
        Self { lock: Lock { first, last, ..self.lock }, ..self }
    }
}

/// The locks of `new`'s client, after `new` has replaced whatever its holder had in its range.
fn with_lock(locks: &[HeldLock], mut new: HeldLock) -> Vec<Lock> {
    let asked = new;
    let (first, last) = (asked.lock.first, asked.lock.last);
    let widened = asked.spanning(first.saturating_sub(1), last.saturating_add(1));
    let mut result = Vec::new();
    for &held in locks.iter().filter(|held| held.client == asked.client) {
        if held.same_holder(&asked) && held.lock.kind == asked.lock.kind && held.overlaps(&widened) {
            new = new.spanning(new.lock.first.min(held.lock.first), new.lock.last.max(held.lock.last));
        } else if held.same_holder(&asked) && held.overlaps(&asked) {
            result.extend((held.lock.first < first).then(|| held.spanning(held.lock.first, first - 1)));
            result.extend((held.lock.last > last).then(|| held.spanning(last + 1, held.lock.last)));
        } else {
            result.push(held);
        }
    }
    result.extend((new.lock.kind != LockKind::Unlock).then_some(new));
    result.into_iter().map(|held| held.lock).collect()
}

impl Volume {
    pub(super) fn lock(&mut self, waiter: &Waiter, inode: InodeId, lock: Lock, wait: bool) -> Attempt {
        let (client, waited) = (waiter.client, self.now.moment - waiter.since);
        let wanted = HeldLock { client, lock };
        if let Some(blocker) = self.blocker(inode, wanted)? {
            if !wait {
                self.await_confirmation(waiter, inode, blocker.client)?;
            }
            // The last call of a cycle to arrive finds all the others parked.
            if waited.is_zero() && self.closes_cycle(waiter) {
                return Err(Error::Deadlock.into());
            }
            let may_wait = wait && waited < LOCK_WAIT;
            if lock.flock && may_wait {
                // As on Linux, or two readers that both convert would wait for each other for ever.
                let unlock = HeldLock { client, lock: Lock { kind: LockKind::Unlock, ..lock } };
                self.set_locks_of(inode, client, with_lock(self.tree.locks(inode), unlock));
            }
            if wait {
                self.lock_turns.record_wait(
                    inode,
                    wanted,
                    (blocker, self.tree.locks(inode)),
                    self.now.moment,
                );
            }
            return Err(if may_wait { self.await_lock(inode, wanted) } else { Error::WouldBlock.into() });
        }
        if wait && self.lock_turns.must_pause(inode, &wanted, self.tree.locks(inode), self.now.moment) {
            return Err(if waited < LOCK_WAIT {
                self.await_lock(inode, wanted)
            } else {
                Error::WouldBlock.into()
            });
        }
        if wait && self.joins_silent_users(inode, wanted)? {
            return Err(if waited < LOCK_WAIT { self.wait_for_time() } else { Error::WouldBlock.into() });
        }
        if lock.kind != LockKind::Unlock {
            let may_wait = waited < if wait { LOCK_WAIT } else { MAX_FENCE_WAIT };
            self.await_fence(inode, None)
                .map_err(|error| if may_wait { error } else { Error::WouldBlock.into() })?;
        }
        let locks = with_lock(self.tree.locks(inode), wanted);
        let of_others = self.tree.locks(inode).iter().filter(|held| held.client != client).count();
        if of_others + locks.len() > MAX_LOCKS_PER_FILE {
            return Err(Error::TooManyLocks.into());
        }
        if lock.kind == LockKind::Write {
            self.unspoil_if_unused(inode);
            self.lock_turns.record_grant(inode, &wanted);
        }
        self.set_locks_of(inode, client, locks);
        Ok(())
    }

    /// A client that has a lock on the file does not queue, since that lock may be what the others wait for.
    fn await_lock(&self, inode: InodeId, wanted: HeldLock) -> AttemptError {
        if self.tree.has_locks(inode, wanted.client) {
            return AttemptError::Wait(inode);
        }
        let Lock { flock, kind, first, last, .. } = wanted.lock;
        AttemptError::Queue(inode, Reason::Lock { flock, is_exclusive: kind == LockKind::Write, first, last })
    }

    /// Whether a process would wait for itself, through other processes that wait.
    fn closes_cycle(&self, waiter: &Waiter) -> bool {
        let Some((inode, caller)) = waiter.awaited_lock() else { return false };
        let (mut waits, mut seen) = (vec![(inode, caller)], BTreeSet::new());
        let mut locks_read = 0;
        for _ in 0..MAX_WAITS_FOLLOWED {
            let Some((inode, wanted)) = waits.pop().filter(|_| locks_read < MAX_LOCKS_READ) else { break };
            locks_read += self.tree.locks(inode).len();
            for held in self.tree.locks(inode).iter().filter(|held| held.blocks(&wanted)) {
                if held.same_holder(&caller) {
                    return true;
                }
                if seen.insert((held.client, held.lock.owner)) {
                    waits.extend(self.waiters.locks_awaited_by(held));
                }
            }
        }
        false
    }

    pub(super) fn test_lock(&mut self, waiter: &Waiter, inode: InodeId, lock: Lock) -> Attempt<Reply> {
        let client = waiter.client;
        let blocker = self.blocker(inode, HeldLock { client, lock })?;
        blocker.iter().try_for_each(|held| self.await_confirmation(waiter, inode, held.client))?;
        // A process on another host has no PID that means anything to the caller.
        let shown =
            |held: HeldLock| Lock { pid: if held.client == client { held.lock.pid } else { 0 }, ..held.lock };
        Ok(Reply::Conflict(blocker.map(shown)))
    }

    /// A mount hears of a file's last close only after `close` has returned. So its lock is reported as a conflict only
    /// once it has answered a query that is newer than the call, or has had ample time to.
    fn await_confirmation(&mut self, waiter: &Waiter, inode: InodeId, holder: ClientId) -> Attempt {
        let can_answer = holder.0 & MOUNT_BIT != 0
            && !self.tree.is_expired(holder)
            && self.sessions.get(&holder).is_some();
        let has_answered = self.leases.confirmed_locks.is_some_and(|(client, locked, query)| {
            (client, locked) == (holder, inode) && query > waiter.arrived
        });
        if !can_answer || has_answered || self.now.moment - waiter.since >= MAX_CONFIRMATION_WAIT {
            return Ok(());
        }
        if !self.session(holder).lock_queries.contains_key(&inode) {
            let serial = self.next_serial();
            self.session(holder).lock_queries.insert(inode, serial);
            self.notify(holder, Gate::default(), Notice::QueryLocks { inode, serial });
        }
        Err(AttemptError::Wait(inode))
    }

    pub(super) fn confirm_locks(&mut self, client: ClientId, inode: InodeId, query: Serial) {
        let queries = &mut self.session(client).lock_queries;
        if queries.get(&inode) == Some(&query) {
            queries.remove(&inode);
            self.leases.confirmed_locks = Some((client, inode, query));
            self.waiters.wake(inode);
        }
    }

    pub(super) fn drop_locks(&mut self, inode: InodeId, client: ClientId) {
        self.spoil_if_only_user(inode, client);
        self.set_locks_of(inode, client, Vec::new());
    }

    pub(super) fn move_locks(&mut self, from: ClientId, to: ClientId) {
        let moved = |held: &HeldLock| HeldLock {
            client: if held.client == from { to } else { held.client },
            ..*held
        };
        let affected =
            self.tree.locks.iter().filter(|(_, locks)| locks.iter().any(|held| held.client == from));
        let changed = affected.map(|(&inode, locks)| (inode, locks.iter().map(moved).collect()));
        Vec::from_iter(changed).into_iter().for_each(|(inode, locks)| self.set_locks(inode, locks));
    }

    /// The first lock in the way that cannot be taken from an expired session.
    fn blocker(&mut self, inode: InodeId, wanted: HeldLock) -> Result<Option<HeldLock>, Error> {
        self.tree.record(inode)?;
        if wanted.lock.first > wanted.lock.last {
            return Err(Error::Invalid);
        }
        loop {
            match self.tree.locks(inode).iter().find(|held| held.blocks(&wanted)).copied() {
                Some(held) if self.take_locks_if_expired(inode, held.client) => {}
                blocker => return self.check_not_spoiled(inode, wanted).map(|()| blocker),
            }
        }
    }

    /// An expired session loses all its locks on the inode, and its write lease, unless it [keeps them for now](Self::keeps_locks).
    /// Returns whether it has lost them.
    pub(super) fn take_locks_if_expired(&mut self, inode: InodeId, client: ClientId) -> bool {
        if !self.has_forfeited(client) || self.keeps_locks(client, inode) {
            return false;
        }
        let is_exclusive = |held: &HeldLock| held.client == client && held.lock.kind == LockKind::Write;
        if self.tree.locks(inode).iter().any(is_exclusive) {
            // If it returns with a write still on its way to a shared file, the next holder must wait for that write.
            let shared = self.shared.keys().filter(|&&it| self.tree.writers.contains(&(it, client)));
            let shared = Vec::from_iter(shared.copied().filter(|&it| self.leases.owner(it).is_none()));
            shared.into_iter().for_each(|shared| self.suspect(shared));
        }
        self.spoil_updates_of(client);
        self.drop_locks(inode, client);
        if self.tree.writers.contains(&(inode, client)) {
            self.take_mode(inode, client, true);
        }
        true
    }

    /// Thousands of hosts can share a lock, so the record leaves out the others' locks.
    fn set_locks_of(&mut self, inode: InodeId, client: ClientId, locks: Vec<Lock>) {
        let all = self.tree.locks(inode);
        if all.iter().filter(|held| held.client == client).map(|held| &held.lock).eq(&locks) {
            return;
        }
        if self.tree.format_level.allows(Feature::LocksOfOneClient)
            && all.iter().any(|it| it.client != client)
        {
            self.change(Change::LocksOfClient { inode, client, locks });
            self.waiters.wake(inode);
        } else {
            let mut all = all.to_vec();
            replace_locks_of(client, locks, &mut all);
            self.set_locks(inode, all);
        }
    }

    pub(super) fn set_locks(&mut self, inode: InodeId, locks: Vec<HeldLock>) {
        if locks != self.tree.locks(inode) {
            if locks.is_empty() {
                self.forget_intact_mapping(inode);
            }
            self.change(Change::Locks { inode, locks });
            self.waiters.wake(inode);
        }
    }
}

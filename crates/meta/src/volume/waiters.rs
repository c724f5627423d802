//! The calls that cannot be answered yet. Each is parked on an inode, and is attempted again when that inode
//! is woken. Calls that wait for the same reason stand in a [queue](super::queues), of which only the front is attempted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use catena_types::{ClientId, InodeId, Moment};
use catena_wire::meta::{Operation, Serial, Unsynced, Want};

use super::AttemptError;
use super::grants::CallContext;
use super::queues::{Fronts, Queues, Reason};
use crate::tree::HeldLock;

/// The most bytes in waiting calls. A large call uses the server's budget for large requests while it waits,
/// and the other calls need some of that budget.
pub const MAX_WAITING_BYTES: usize = catena_wire::LARGE_FRAME_BUDGET_BYTES / 2;

/// A call that has been admitted and not yet answered.
#[derive(Debug)]
pub struct Waiter {
    pub client: ClientId,
    pub sequence: u64,
    pub operation: Operation,
    pub since: Moment,
    /// The latest serial when the call arrived.
    pub arrived: Serial,
    /// The leader itself made the call, for a scheduled snapshot, so it has no session.
    pub is_scheduled: bool,
    /// For a call that waits to write back stores: see [`Operation::CheckReadersWait`].
    pub has_dropped_pages: bool,
    /// The file that the call [blocked](Waiters::block) in its last attempt.
    pub blocked: Option<InodeId>,
    /// The inode that the call was last parked on, and its [order](Self::order) there.
    pub place: Option<(InodeId, u64)>,
}

impl Waiter {
    /// Of two calls that are parked on an inode, the one that came to it first has the lower number.
    pub fn order(&self) -> u64 {
        self.place.map_or(u64::MAX, |(_, order)| order)
    }

    /// A call that holds up more than the inode that it waits on must be attempted at every tick to go on doing so.
    fn may_queue_on(&self, inode: InodeId) -> bool {
        !self.is_for_stores()
            && !matches!(self.operation, Operation::CreateSnapshot { .. })
            && self.blocked.is_none_or(|blocked| blocked == inode)
    }

    pub fn bulk_bytes(&self) -> usize {
        // Half the threshold, because the rest of the message may make a shorter record count as large.
        let is_large = |length: &usize| *length > catena_wire::LARGE_FRAME_BYTES / 2;
        self.operation.record().map(|record| record.len()).filter(is_large).unwrap_or(0)
    }

    /// Such a call goes ahead of all others.
    fn is_for_stores(&self) -> bool {
        is_for_stores(&self.operation)
    }

    /// The file and its new size, if the caller cannot drop its pages until it has the answer.
    pub fn truncate_under_pages(&self) -> Option<(InodeId, Option<u64>)> {
        match self.operation {
            Operation::SetAttributes { inode, changes } if changes.then_own => Some((inode, changes.size)),
            _ => None,
        }
    }

    /// The lock that a process waits for.
    pub fn awaited_lock(&self) -> Option<(InodeId, HeldLock)> {
        match self.operation {
            Operation::Lock { inode, lock, wait: true, detect_deadlock: true } if !lock.flock => {
                Some((inode, HeldLock { client: self.client, lock }))
            }
            _ => None,
        }
    }

    pub fn context(&self) -> CallContext {
        let reads_only = matches!(
            self.operation,
            Operation::Lookup { .. }
                | Operation::LookupWithPrefetch { .. }
                | Operation::Acquire { .. }
                | Operation::Locate { .. }
        );
        let unsynced = match self.operation {
            Operation::Acquire { unsynced, .. } => unsynced,
            Operation::SetAttributes { .. } => Unsynced::Nothing,
            _ => Default::default(),
        };
        CallContext { client: self.client, arrived: self.arrived, reads_only, unsynced }
    }
}

/// Whether the call has released a lease under which there are [stores](super::stores) still to be written back.
pub fn is_for_stores(operation: &Operation) -> bool {
    match operation {
        Operation::Acquire { want, .. } => *want == Want::WriteBack,
        Operation::SetAttributes { changes, .. } => changes.then_own,
        _ => false,
    }
}

/// One round of attempts at an inode's calls, in their order.
#[derive(Debug)]
pub struct Pass {
    unparked: VecDeque<Waiter>,
    fronts: Fronts,
}

/// The parked calls of a volume, by inode.
#[derive(Debug, Default)]
pub struct Waiters {
    /// The calls that are in no queue: those for stores, and then the others in their order.
    parked: BTreeMap<InodeId, Vec<Waiter>>,
    queues: Queues,
    last_order: u64,
    /// The total size of the large appends among the parked calls.
    bulk_bytes: usize,
    /// The locks that processes wait for, by client, owner and the call's sequence number.
    awaited_locks: BTreeMap<(ClientId, u64, u64), (InodeId, HeldLock)>,
    /// Inodes whose parked calls are due another attempt.
    woken: BTreeSet<InodeId>,
    /// Files on which a call waits for the present users to finish. Later calls queue behind that call, or
    /// they could starve it.
    blocked: BTreeSet<InodeId>,
    /// The file that the present attempt has blocked last.
    pub last_blocked: Option<InodeId>,
    /// The clients whose calls for stores have been unparked, and have yet to be attempted again, the last first.
    unparked_for_stores: Vec<ClientId>,
}

impl Waiters {
    pub fn count(&self) -> u64 {
        (self.parked.values().map(Vec::len).sum::<usize>() + self.queues.count()) as u64
    }

    /// The client of each call that waits on the inode.
    pub fn clients_on(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        self.on(inode).into_iter().flatten().chain(self.queues.on(inode)).map(|waiter| waiter.client)
    }

    pub fn has_call_on(&self, inode: InodeId, client: ClientId) -> bool {
        self.queues.of(client).any(|(queued_on, _)| queued_on == inode)
            || self.on(inode).into_iter().flatten().any(|waiter| waiter.client == client)
    }

    /// The calls that are parked on an inode and are in no queue, or `None` if there are none.
    pub fn on(&self, inode: InodeId) -> Option<&[Waiter]> {
        self.parked.get(&inode).map(Vec::as_slice)
    }

    pub fn has_room_for(&self, waiter: &Waiter) -> bool {
        self.bulk_bytes + waiter.bulk_bytes() <= MAX_WAITING_BYTES
    }

    pub fn park(&mut self, inode: InodeId, reason: Option<Reason>, mut waiter: Waiter, now: Moment) {
        if waiter.place.is_none_or(|(earlier, _)| earlier != inode) {
            self.last_order += 1;
            waiter.place = Some((inode, self.last_order));
        }
        self.bulk_bytes += waiter.bulk_bytes();
        if let Some((inode, wanted)) = waiter.awaited_lock() {
            self.awaited_locks.insert((waiter.client, wanted.lock.owner, waiter.sequence), (inode, wanted));
        }
        match reason.filter(|_| waiter.may_queue_on(inode)) {
            Some(reason) => self.queues.push(inode, reason, waiter, now),
            None => self.park_alone(inode, waiter),
        }
    }

    fn park_alone(&mut self, inode: InodeId, waiter: Waiter) {
        let parked = self.parked.entry(inode).or_default();
        if waiter.is_for_stores() {
            self.blocked.insert(inode);
            let is_truncate = |call: &Waiter| call.truncate_under_pages().is_some();
            let is_ahead =
                |other: &Waiter| is_truncate(other) || (other.is_for_stores() && !is_truncate(&waiter));
            parked.insert(parked.partition_point(is_ahead), waiter);
        } else {
            let is_ahead = |other: &Waiter| other.is_for_stores() || other.order() < waiter.order();
            parked.insert(parked.partition_point(is_ahead), waiter);
        }
    }

    /// The clients that wait to write back their stores to the file.
    pub fn with_stores(&self, inode: InodeId) -> BTreeSet<ClientId> {
        let first = self.on(inode).into_iter().flatten().take_while(|it| it.is_for_stores());
        first.filter(|it| matches!(it.operation, Operation::Acquire { .. })).map(|it| it.client).collect()
    }

    /// The clients whose calls, other than the one that is being attempted, wait to bring stores to the file.
    pub fn all_with_stores(&self, inode: InodeId) -> impl Iterator<Item = ClientId> {
        let parked = self.on(inode).into_iter().flatten().take_while(|it| it.is_for_stores());
        parked.map(|it| it.client).chain(self.unparked_for_stores.iter().copied())
    }

    /// The first truncate under modified pages that waits for the file. It goes ahead even of other hosts' stores.
    pub fn truncate_under_pages(&self, inode: InodeId) -> Option<&Waiter> {
        self.on(inode)?.first().filter(|first| first.truncate_under_pages().is_some())
    }

    pub fn note_dropped_pages(&mut self, inode: InodeId, client: ClientId) {
        let first = self.parked.get_mut(&inode).into_iter().flatten().take_while(|it| it.is_for_stores());
        first.filter(|it| it.client == client).for_each(|it| it.has_dropped_pages = true);
    }

    /// Begins to attempt an inode's calls again: all that are in no queue, and the front of each queue.
    pub fn begin_pass(&mut self, inode: InodeId, now: Moment) -> Pass {
        let unparked = self.parked.remove(&inode).unwrap_or_default();
        let for_stores = &unparked[..unparked.partition_point(Waiter::is_for_stores)];
        self.unparked_for_stores.extend(for_stores.iter().rev().map(|it| it.client));
        Pass { unparked: unparked.into(), fronts: self.queues.fronts(inode, now) }
    }

    /// The caller must attempt each call before it takes the next.
    pub fn unpark_next(&mut self, pass: &mut Pass) -> Option<Waiter> {
        let limit =
            pass.unparked.front().map_or(u64::MAX, |it| if it.is_for_stores() { 0 } else { it.order() });
        let waiter = self.queues.take_next(&mut pass.fronts, limit).or_else(|| pass.unparked.pop_front())?;
        self.uncount(&waiter);
        Some(waiter)
    }

    /// Has those of the client's queued calls attempted that `is_freed` picks by file and sequence number, wherever they stand.
    pub fn rouse(&mut self, client: ClientId, is_freed: impl Fn(InodeId, u64) -> bool) {
        let freed = self.queues.of(client).filter(|(inode, waiter)| is_freed(*inode, waiter.sequence));
        for (inode, order) in Vec::from_iter(freed.map(|(inode, waiter)| (inode, waiter.order()))) {
            self.queues.remove(client, order).into_iter().for_each(|waiter| self.park_alone(inode, waiter));
            self.wake(inode);
        }
    }

    fn uncount(&mut self, waiter: &Waiter) {
        self.bulk_bytes -= waiter.bulk_bytes();
        self.unparked_for_stores.pop_if(|_| waiter.is_for_stores());
        if let Some((_, wanted)) = waiter.awaited_lock() {
            self.awaited_locks.remove(&(waiter.client, wanted.lock.owner, waiter.sequence));
        }
    }

    /// The locks for which the holder of `held` waits, if it is a process.
    pub fn locks_awaited_by(&self, held: &HeldLock) -> impl Iterator<Item = (InodeId, HeldLock)> {
        let call = |sequence| (held.client, held.lock.owner, sequence);
        self.awaited_locks.range(call(0)..=call(u64::MAX)).map(|(_, &awaited)| awaited)
    }

    pub fn wake(&mut self, inode: InodeId) {
        self.woken.insert(inode);
    }

    pub fn wake_all(&mut self) {
        self.woken.extend(self.parked.keys().copied().chain(self.queues.files()));
    }

    /// A call that blocked a file and was then refused is not parked, so only this unblocks the file.
    pub fn wake_blocked(&mut self) {
        self.woken.extend(&self.blocked);
    }

    pub fn is_any_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    /// Takes the next woken inode and unblocks it. A call that still has to wait will block it again.
    pub fn next_woken(&mut self) -> Option<InodeId> {
        let inode = self.woken.pop_first()?;
        self.blocked.remove(&inode);
        Some(inode)
    }

    /// Makes later calls on the file queue behind the current call, and returns the reason for that call to
    /// park.
    pub fn block(&mut self, inode: InodeId) -> AttemptError {
        self.blocked.insert(inode);
        self.last_blocked = Some(inode);
        AttemptError::Wait(inode)
    }

    /// As [`Self::block`], for a call that may queue.
    pub fn block_for(&mut self, inode: InodeId, reason: Reason) -> AttemptError {
        self.block(inode);
        AttemptError::Queue(inode, reason)
    }

    pub fn is_blocked(&self, inode: InodeId) -> bool {
        self.blocked.contains(&inode)
    }
}

//! Queues of waiting calls, one for each file and [`Reason`], in the order of their arrival.
//!
//! Thousands of calls can wait for the same thing, and each of thousands of answers wakes their file. So only the front of a
//! queue is attempted again: once [`FRONT`] calls have found that the reason still holds, the rest stay parked. When it
//! ends, the whole queue follows. A call that something frees out of turn is [roused](super::waiters::Waiters::rouse).
//!
//! No answer depends on any of this, since an attempt checks everything afresh. A call that is freed in some rarer way, such
//! as by its time limit, is found by the next sweep.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use catena_types::{ClientId, InodeId, Moment};

use super::leases::Right;
use super::waiters::Waiter;

/// More than one, so that a few calls which differ in some detail do not wait for each other.
const FRONT: usize = 4;
/// How often every queued call is attempted. That costs about as much as its host's polls.
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

/// What a call waits for. While it holds for one call on a file, it holds for the later ones that have met it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// An earlier call has blocked the file.
    Turn,
    /// Sessions have yet to tell a new leader what they hold.
    Claims,
    /// Some client still has this right.
    Recall(Right),
    /// The caller has yet to answer the recall of its own mode.
    OwnRecall,
    /// The file has a job.
    Job,
    /// The same, for a call whose holes the next job is to bind.
    Holes,
    /// The call's record is in the backlog. It may be answered early, if it only asks for its order.
    OwnRecord { is_order: bool },
    /// The caller has written its direct record, which waits to be published.
    Publication,
    /// Earlier records are unwritten.
    EarlierRecords,
    /// The backlog is not empty.
    Backlog,
    /// The backlog is full.
    BacklogSpace,
    /// It has as many direct records as it may.
    DirectSpace,
    /// A write past the end is in progress.
    Reservations,
    /// Range leases are left that are older than the call.
    EarlierRanges,
    /// A range lease reaches past the size.
    RangesPastEnd,
    /// The owner has yet to report the size.
    OwnersSize,
    /// The holders of range leases have yet to report their last writes.
    SliceTimes,
    /// Writers have yet to learn that the file is followed.
    UninformedWriters,
    /// Followers have yet to answer a round, which the caller may have to follow with one of its own.
    Followers { is_announcer: bool },
    /// The call's record has been published, and followers lack its end.
    FollowersOfAppend,
    /// Another client has a lock in the way of this one, or has its [turn](super::lock_turns) first.
    Lock { flock: bool, is_exclusive: bool, first: u64, last: u64 },
}

/// The reason, and whether the queue's calls block the file. The front then blocks it for all of them.
type QueueId = (Reason, bool);

#[derive(Debug)]
struct FileQueues {
    /// None is empty. Each is by [`Waiter::order`].
    queues: BTreeMap<QueueId, BTreeMap<u64, Waiter>>,
    swept: Moment,
}

/// The queues of all files.
#[derive(Debug, Default)]
pub struct Queues {
    files: BTreeMap<InodeId, FileQueues>,
    /// Where each call is, by its client and order.
    calls: BTreeMap<(ClientId, u64), (InodeId, QueueId)>,
}

/// A walk over the fronts of one file's queues, in the order of the calls.
#[derive(Debug)]
pub struct Fronts {
    inode: InodeId,
    is_sweep: bool,
    next: BinaryHeap<Reverse<(u64, QueueId)>>,
}

impl Queues {
    pub fn count(&self) -> usize {
        self.calls.len()
    }

    pub fn files(&self) -> impl Iterator<Item = InodeId> {
        self.files.keys().copied()
    }

    pub fn on(&self, inode: InodeId) -> impl Iterator<Item = &Waiter> {
        self.files.get(&inode).into_iter().flat_map(|file| file.queues.values()).flat_map(BTreeMap::values)
    }

    /// The client's calls, each with its file.
    pub fn of(&self, client: ClientId) -> impl Iterator<Item = (InodeId, &Waiter)> {
        let calls = self.calls.range((client, 0)..=(client, u64::MAX));
        calls.map(|((_, order), (inode, queue))| (*inode, &self.files[inode].queues[queue][order]))
    }

    pub fn push(&mut self, inode: InodeId, reason: Reason, waiter: Waiter, now: Moment) {
        let queue = (reason, waiter.blocked.is_some());
        self.calls.insert((waiter.client, waiter.order()), (inode, queue));
        let file = self.files.entry(inode).or_insert(FileQueues { queues: BTreeMap::new(), swept: now });
        file.queues.entry(queue).or_default().insert(waiter.order(), waiter);
    }

    pub fn remove(&mut self, client: ClientId, order: u64) -> Option<Waiter> {
        let (inode, queue) = self.calls.remove(&(client, order))?;
        let queues = &mut self.files.get_mut(&inode)?.queues;
        let waiter = queues.get_mut(&queue)?.remove(&order);
        if queues[&queue].is_empty() {
            queues.remove(&queue);
        }
        if queues.is_empty() {
            self.files.remove(&inode);
        }
        waiter
    }

    pub fn fronts(&mut self, inode: InodeId, now: Moment) -> Fronts {
        let mut fronts = Fronts { inode, is_sweep: false, next: BinaryHeap::new() };
        if let Some(file) = self.files.get_mut(&inode) {
            if now - file.swept >= SWEEP_INTERVAL {
                (fronts.is_sweep, file.swept) = (true, now);
            }
            let firsts = file.queues.iter().filter_map(|(&id, calls)| Some((*calls.keys().next()?, id)));
            fronts.next.extend(firsts.map(Reverse));
        }
        fronts
    }

    /// Removes the next call that is due an attempt, if its order is below `limit`. The calls that have been taken
    /// before must have been attempted, so those that are ahead of it now have found that their reason holds.
    pub fn take_next(&mut self, fronts: &mut Fronts, limit: u64) -> Option<Waiter> {
        while let Some(&Reverse((order, id))) = fronts.next.peek().filter(|next| next.0.0 < limit) {
            fronts.next.pop();
            let Some(queue) = self.files.get(&fronts.inode).and_then(|file| file.queues.get(&id)) else {
                continue;
            };
            if !fronts.is_sweep && queue.range(..order).nth(FRONT - 1).is_some() {
                continue;
            }
            fronts.next.extend(queue.range(order + 1..).next().map(|(&later, _)| Reverse((later, id))));
            if let Some(client) = queue.get(&order).map(|waiter| waiter.client) {
                return self.remove(client, order);
            }
        }
        None
    }
}

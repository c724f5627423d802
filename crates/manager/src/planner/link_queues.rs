//! Compares the servers' queues of large writes, for the advice in [`LinkQueues`].
//!
//! A host with one chunk in flight cannot tell a slow chain from a saturated cluster. A second copy ends the wait in the
//! first case, and lengthens everyone's in the second.

use std::net::SocketAddr;

use catena_wire::manager::LinkQueues;

/// One slow neighbour leaves a write waiting at each of the servers that it sends to.
const MIN_QUEUE: u32 = 2;
/// A shorter queue ends before a second copy would.
const MIN_OVERLOAD: u32 = 4;
const OVERLOAD_OVER_MEDIAN: u32 = 2;

/// `queues` has the length of every living server's queue.
pub(super) fn compare(mut queues: Vec<(u32, SocketAddr)>) -> LinkQueues {
    queues.sort_unstable();
    let median = queues.get(queues.len().saturating_sub(1) / 2).map_or(0, |&(length, _)| length);
    let limit = median.saturating_mul(OVERLOAD_OVER_MEDIAN).saturating_add(MIN_OVERLOAD);
    let overloaded = queues.iter().filter(|&&(length, _)| length >= limit).map(|&(_, address)| address);
    let mut overloaded = Vec::from_iter(overloaded);
    // The same advice must compare equal, or the manager's cached pages are dropped.
    overloaded.sort_unstable();
    LinkQueues { is_saturated: median >= MIN_QUEUE, overloaded }
}

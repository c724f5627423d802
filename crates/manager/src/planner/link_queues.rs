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
    if queues.len() > 100 && queues[queues.len() - 1].0 > 0 {
        let at = |share: usize| queues[(queues.len() - 1) * share / 100].0;
        catena_types::t!(catena_types::ChunkId::default(), catena_types::ChainId(0), "m-queues {:?}", [25, 50, 67, 75, 90, 100].map(at));
    }
    if catena_types::trial::on("noadvice") {
        return LinkQueues::default();
    }
    let median = queues.get(queues.len().saturating_sub(1) / 2).map_or(0, |&(length, _)| length);
    let limit = median.saturating_mul(OVERLOAD_OVER_MEDIAN).saturating_add(catena_types::trial::value("over").map_or(MIN_OVERLOAD, |it| it as u32));
    let overloaded = queues.iter().filter(|&&(length, _)| length >= limit).map(|&(_, address)| address);
    let mut overloaded = Vec::from_iter(overloaded);
    // The same advice must compare equal, or the manager's cached pages are dropped.
    overloaded.sort_unstable();
    LinkQueues { is_saturated: queues.get(queues.len().saturating_sub(1) * catena_types::trial::value("pct").unwrap_or(50) as usize / 100).is_some_and(|it| it.0 >= catena_types::trial::value("minq").map_or(MIN_QUEUE, |it| it as u32)), overloaded }
}

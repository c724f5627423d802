//! Bounds the memory of writes in progress, by making their senders wait.
//!
//! A write holds its memory at each member until it is acknowledged. With one budget for all writes, two servers could
//! fill theirs as heads, and then deadlock, each waiting for memory at the other. So each hop down a chain has its own
//! budget, and a write only ever waits for the budget of a later hop than the one that holds it.
//!
//! Small writes and meta's batches of appends each have a little memory of their own beside the common part, because
//! on a full link a checkpoint's chunks can hold the common part for a minute.
//!
//! A client decides how fast its bytes arrive, and a slow link looks like a client that trickles them on purpose. So
//! no rate is required. Instead, the writes that are still arriving may hold a third of a budget for one set of
//! limited credentials, and three quarters for all such sets. Unlimited credentials are trusted with every volume.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catena_types::{BadChecksum, CHUNK_BYTES, Checks, ChunkId, Filling, Payload};
use catena_wire::{CredentialsId, Lane, Peer, runtime};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::congestion::Congestion;
use crate::replica::peer_data::Origin;

/// Head, middle, tail, then whoever comes after.
pub const HOPS: usize = 8;
/// The first three hops carry every write. A joiner adds a fourth, and its copies; the rest are rarely used.
const SHARES: [usize; HOPS] = [5, 5, 5, 3, 1, 1, 1, 3];
/// A joiner's copies come after every hop.
pub const COPY_HOP: u8 = HOPS as u8 - 1;

/// A write that is relayed to the head waits for the budget of every hop, so no other write may wait for its budget.
pub const RELAY_HOP: u8 = COPY_HOP - 1;

/// Little enough to stay in the second-level cache.
const RECEIVE_STEP_BYTES: usize = 256 << 10;
/// Charged for even the smallest write, which bounds their number too.
const MIN_CHARGE_BYTES: u32 = 128 << 10;
const SMALL_WRITES: usize = 8;
const SMALL_WRITES_BYTES: usize = SMALL_WRITES * MIN_CHARGE_BYTES as usize;
/// A chunk each for two sets of limited credentials and for everyone else, beside their small writes.
const MIN_CLIENT_BUDGET_BYTES: usize = 3 * CHUNK_BYTES as usize + 2 * SMALL_WRITES_BYTES;
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A sender that freezes halfway must not keep others out of the budget.
const SILENCE_WHILE_OTHERS_WAIT: Duration = Duration::from_secs(1);
/// On a lossy link TCP is often silent for over a second, and a write that is dropped starts again from its first byte.
const MAX_SILENCE: Duration = Duration::from_secs(15);
const WAITERS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Bytes that are handed out in the order in which they were asked for.
#[derive(Clone)]
struct Pool {
    common: Arc<Semaphore>,
    /// For small writes that find the common part taken, so that an append does not queue behind a checkpoint.
    small_writes: Arc<Semaphore>,
    waiters: Arc<AtomicUsize>,
}

impl Pool {
    fn new(bytes: usize, small_write_count: usize) -> Self {
        let small_writes = Semaphore::new(small_write_count * MIN_CHARGE_BYTES as usize).into();
        Self { common: Semaphore::new(bytes).into(), small_writes, waiters: Arc::default() }
    }

    fn take(&self, bytes: u32, congestion: &Congestion) -> Option<MemoryPermit> {
        self.take_common_or((bytes <= MIN_CHARGE_BYTES).then_some(&self.small_writes), bytes, congestion)
    }

    /// Takes from the common part or from `other`, whichever has room first.
    fn take_common_or(
        &self,
        other: Option<&Arc<Semaphore>>,
        bytes: u32,
        congestion: &Congestion,
    ) -> Option<MemoryPermit> {
        let bytes = bytes.next_power_of_two().max(MIN_CHARGE_BYTES);
        let permit = self.common.clone().try_acquire_many_owned(bytes).ok().or_else(|| {
            self.waiters.fetch_add(1, Relaxed);
            let permit = runtime().block_on(async {
                tokio::select! {
                    biased;
                    Some(permit) = async { other?.clone().acquire_many_owned(bytes).await.ok() } => Some(permit),
                    permit = self.common.clone().acquire_many_owned(bytes) => permit.ok(),
                    () = tokio::time::sleep(congestion.scale_timeout(MAX_WAIT)) => None,
                }
            });
            self.waiters.fetch_sub(1, Relaxed);
            permit
        });
        Some(MemoryPermit { _permit: permit? })
    }

    /// Every permit and every waiter holds a reference to one of the parts.
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.common) > 1 || Arc::strong_count(&self.small_writes) > 1
    }
}

/// The memory for the writes of one hop, or of one chain.
pub struct Budget {
    bytes: usize,
    memory: Pool,
    /// For meta's batches of appends, when the common part is full. It has room for the largest batch.
    appends: Arc<Semaphore>,
    /// Bounds the unreceived writes of all limited credentials together.
    all_limited: Pool,
    /// Bounds the unreceived writes of each set of limited credentials.
    each_limited: Mutex<BTreeMap<CredentialsId, Pool>>,
}

impl Budget {
    fn new(bytes: usize) -> Self {
        let bytes = bytes.max(CHUNK_BYTES as usize);
        // A small write may take from the common part when the small writes' part is full, so leave room for it.
        let left_over = (bytes / 4).max(CHUNK_BYTES as usize + SMALL_WRITES_BYTES);
        Self {
            bytes,
            memory: Pool::new(bytes, SMALL_WRITES),
            appends: Semaphore::new(CHUNK_BYTES as usize).into(),
            all_limited: Pool::new(bytes.saturating_sub(left_over), SMALL_WRITES * 3 / 4),
            each_limited: Mutex::default(),
        }
    }

    /// A budget that is large enough for [`Self::take_for`] to share it out.
    pub fn for_clients(bytes: usize) -> Self {
        Self::new(bytes.max(MIN_CLIENT_BUDGET_BYTES))
    }

    /// Divides a drive's write memory among the hops.
    pub fn for_each_hop(bytes: usize) -> [Self; HOPS] {
        std::array::from_fn(|hop| {
            let bytes = bytes / SHARES.iter().sum::<usize>() * SHARES[hop];
            if [0, RELAY_HOP].contains(&(hop as u8)) { Self::for_clients(bytes) } else { Self::new(bytes) }
        })
    }

    /// Waits for memory, in order of arrival. Returns `None` after a wait so long that the sender has surely given up.
    pub fn take(&self, bytes: u32, origin: Origin, congestion: &Congestion) -> Option<MemoryPermit> {
        match origin {
            Origin::Client => self.memory.take(bytes, congestion),
            Origin::Meta => {
                congestion.inbound.record_batch();
                congestion.outbound.record_batch();
                self.memory.take_common_or(Some(&self.appends), bytes, congestion)
            }
        }
    }

    /// Like [`Self::take`], for a client's write. Drop the [`ReceivePermit`] once all its bytes have been received.
    pub fn take_for(
        &self,
        sender: &Peer,
        bytes: u32,
        congestion: &Congestion,
    ) -> Option<(MemoryPermit, ReceivePermit)> {
        let mut shares = Vec::new();
        if sender.scope.is_limited() {
            shares.push(self.share_of(sender.id).take(bytes, congestion)?);
            shares.push(self.all_limited.take(bytes, congestion)?);
        }
        Some((self.take(bytes, Origin::of(sender), congestion)?, ReceivePermit { _shares: shares }))
    }

    fn has_waiters(&self) -> bool {
        let shares = self.each_limited.lock();
        shares.values().chain([&self.memory, &self.all_limited]).any(|pool| pool.waiters.load(Relaxed) > 0)
    }

    fn share_of(&self, sender: CredentialsId) -> Pool {
        let mut shares = self.each_limited.lock();
        shares.retain(|&id, share| id == sender || share.is_in_use());
        let new = || Pool::new((self.bytes / 3).max(CHUNK_BYTES as usize), SMALL_WRITES / 4);
        shares.entry(sender).or_insert_with(new).clone()
    }
}

/// Memory that has been taken from a budget. Dropping it gives the memory back.
pub struct MemoryPermit {
    _permit: OwnedSemaphorePermit,
}

/// Counts a write against its sender's share of a budget, while the write is being received.
pub struct ReceivePermit {
    _shares: Vec<MemoryPermit>,
}

/// Receives a payload that holds its `permits` until the last reference to it is dropped. A silent sender is soon
/// abandoned if another write is waiting for one of the `budgets` that the permits came from.
pub fn receive(
    lane: &mut Lane,
    (chunk, offset, length): (ChunkId, u32, u32),
    checks: &Checks,
    (permits, budgets): (impl Send + Sync + 'static, &[&Budget]),
    congestion: &Congestion,
    mut before_each_read: impl FnMut(&Filling),
) -> io::Result<Result<Payload, BadChecksum>> {
    let _bulk = catena_wire::Bulk::for_bytes(length as usize);
    let _queued = congestion.queue.join(length as usize);
    Payload::receive(chunk, offset, Filling::new(length as usize, permits), checks, |buffer| {
        before_each_read(buffer);
        let began = Instant::now();
        let may_wait = || began.elapsed() < MAX_SILENCE && !budgets.iter().any(|it| it.has_waiters());
        lane.set_deadline(began + congestion.scale_timeout(SILENCE_WHILE_OTHERS_WAIT));
        loop {
            match buffer.fill(RECEIVE_STEP_BYTES, |into| lane.receive_some(into)) {
                Err(error) if error.kind() == io::ErrorKind::TimedOut && may_wait() => {
                    lane.set_deadline(Instant::now() + WAITERS_CHECK_INTERVAL)
                }
                outcome => return outcome,
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_small_write_nor_a_batch_of_appends_waits_for_large_writes() {
        let budget = Budget::new(CHUNK_BYTES as usize);
        let take = |bytes, origin| budget.take(bytes, origin, &Congestion::new(4)).unwrap();
        let _large = take(CHUNK_BYTES, Origin::Client);
        let _both = (take(4096, Origin::Client), take(CHUNK_BYTES, Origin::Meta));
    }
}

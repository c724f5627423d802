//! Bounds the memory of writes in progress, by making their senders wait.
//!
//! A write holds its memory at each member until it is acknowledged. With one budget for all, two servers
//! could fill theirs as heads and then each wait for room at the other. So each hop down a chain has a
//! budget of its own, and a write only ever waits for a later one.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{BadChecksum, Buffer, CHUNK_BYTES, Payload};
use catena_wire::{Lane, runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::congestion::Congestion;

/// Head, middle, tail, then whoever comes after.
const HOPS: usize = 8;
/// The first three hops carry every write. A joiner adds a fourth, and its copies; the rest are rarely used.
const SHARES: [usize; HOPS] = [5, 5, 5, 3, 1, 1, 1, 3];
/// A joiner's copies come after every hop.
pub const COPY_HOP: u8 = HOPS as u8 - 1;

/// Writes on their way to the head wait for every hop, so nothing may wait for them.
pub const RELAY_HOP: u8 = COPY_HOP - 1;

/// Charged for even the smallest write, which bounds their number too.
const LEAST_CHARGE_BYTES: u32 = 128 << 10;
const EXPRESS_WRITES: usize = 8;
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A sender that freezes halfway must not keep others out of the budget.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);

pub struct Budget {
    common: Arc<Semaphore>,
    /// For small writes that find the common part taken, so that an append does not queue behind a checkpoint.
    express: Arc<Semaphore>,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let common = Semaphore::new(bytes.max(CHUNK_BYTES as usize)).into();
        Self { common, express: Semaphore::new(EXPRESS_WRITES * LEAST_CHARGE_BYTES as usize).into() }
    }

    /// Shares a drive's memory out.
    pub fn for_each_hop(bytes: usize) -> [Self; HOPS] {
        SHARES.map(|share| Self::new(bytes / SHARES.iter().sum::<usize>() * share))
    }

    /// Waits its turn. Nothing, if that takes so long that the sender has surely moved on.
    pub fn take(&self, bytes: u32, congestion: &Congestion) -> Option<Charge> {
        let bytes = bytes.next_power_of_two().max(LEAST_CHARGE_BYTES);
        let permit = self.common.clone().try_acquire_many_owned(bytes).ok().or_else(|| {
            let part = if bytes == LEAST_CHARGE_BYTES { &self.express } else { &self.common };
            let turn = part.clone().acquire_many_owned(bytes);
            runtime().block_on(async {
                tokio::time::timeout(congestion.stretch(LONGEST_WAIT), turn).await.ok()?.ok()
            })
        });
        Some(Charge { _permit: permit? })
    }
}

pub struct Charge {
    _permit: OwnedSemaphorePermit,
}

struct Charged<C> {
    buffer: Buffer,
    _charges: C,
}

impl<C> AsRef<[u8]> for Charged<C> {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl<C> AsMut<[u8]> for Charged<C> {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.buffer
    }
}

/// Receives a payload that holds its `charges` until the last reference to it is dropped.
pub fn receive(
    lane: &mut Lane,
    (offset, length): (u32, u32),
    checksums: &[u32],
    charges: impl Send + 'static,
    congestion: &Congestion,
) -> io::Result<Result<Payload, BadChecksum>> {
    let _bulk = catena_wire::Bulk::for_bytes(length as usize);
    let buffer = Charged { buffer: Buffer::new(length as usize), _charges: charges };
    Payload::receive(offset, buffer, checksums, |into| {
        lane.set_deadline(Instant::now() + congestion.stretch(LONGEST_SILENCE));
        lane.receive_some(into)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_write_does_not_wait_for_large_ones() {
        let budget = Budget::new(CHUNK_BYTES as usize);
        let _large = budget.take(CHUNK_BYTES, &Congestion::default()).unwrap();
        assert!(budget.take(4096, &Congestion::default()).is_some());
    }
}

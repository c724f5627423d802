//! Stages a drive's deletions and fences in groups, on one thread.
//!
//! They have no bytes, and come by the thousand. A thread for each would do nothing but wait for the same sync.

use std::sync::Arc;

use catena_chain::Event;
use catena_chunks::{Class, Reservation};
use catena_types::{ChunkId, ChunkState};
use parking_lot::Mutex;

use super::ReplicaHandle;
use crate::target::Target;

const MAX_GROUP: usize = 256;

/// One drive's queue, which exists while a thread is serving it. The heads' limits on pending writes bound it.
#[derive(Default)]
pub struct EmptyStages(Mutex<Option<Vec<(Reply, Version)>>>);

type Reply = (Arc<ReplicaHandle>, ChunkId);
type Version = (Reservation, ChunkState);

impl ReplicaHandle {
    pub(super) fn stage_empty(self: &Arc<Self>, reservation: Reservation, chunk: ChunkId, state: ChunkState) {
        self.target.tombstones.record(self.id, chunk, &state);
        let mut queue = self.target.empty_stages.0.lock();
        let is_served = queue.is_some();
        queue.get_or_insert_default().push(((self.clone(), chunk), (reservation, state)));
        drop(queue);
        if !is_served {
            let target = self.target.clone();
            self.target.disk_workers[Class::SmallWrite as usize].run(move || serve(&target));
        }
    }
}

impl EmptyStages {
    fn next_group(&self) -> Option<(Vec<Reply>, Vec<Version>)> {
        let mut queue = self.0.lock();
        queue.take_if(|queue| queue.is_empty());
        queue.as_mut().map(|queue| queue.drain(..queue.len().min(MAX_GROUP)).unzip())
    }
}

fn serve(target: &Target) {
    let Target { meter, drive, empty_stages, .. } = target;
    while let Some((replies, versions)) = empty_stages.next_group() {
        let is_staged = target.check(meter.time_write(drive, 0, || drive.stage_empty(versions))).is_some();
        // If the drive has failed, the tick closes the channels of the waiting clients.
        let step = |(handle, chunk): Reply| {
            handle.step(if is_staged { Event::Staged { chunk } } else { Event::Tick })
        };
        target.peers.gathering(|| replies.into_iter().for_each(step));
    }
}

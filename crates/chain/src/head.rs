//! The head orders writes. Before it stages a write, it checks for a retry and for a fence, and assigns the version.
//! The result travels in the [`ChunkState`], so that any successor can take over as head.

use std::collections::BTreeSet;

use catena_types::sabotage::Bug;
use catena_types::{
    ChainVersion, ChunkId, ChunkState, InodeId, Operation, Overwrite, Patch, Payload, Refusal, Version,
    Write, Writer,
};

use crate::replica::Step;
use crate::{Action, Replica, Stage, Ticket};

pub(crate) const MAX_QUEUED_WRITES: usize = 1024;
/// A copy that has missed more writes to a chunk than this must fetch it whole.
const REMEMBERED_OVERWRITES: usize = 32;
/// Older writes are merged into this many ranges, which still show most blocks of an old copy to be good for a repair.
const MERGED_OVERWRITES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct QueuedWrite {
    pub ticket: Ticket,
    pub write: Write,
    pub payload: Payload,
}

/// What the head does with a write that it does not refuse.
enum Decision {
    New(Stage),
    AlreadyWritten(Version),
}

impl Replica {
    pub(crate) fn write(&mut self, step: &mut Step, chain_version: ChainVersion, queued: QueuedWrite) {
        if let Err(refusal) = self.may_write(step, chain_version, &queued.write) {
            step.refuse(queued.ticket, refusal);
        } else if !is_well_formed(&queued.write, &queued.payload) {
            step.refuse(queued.ticket, Refusal::Invalid);
        } else if self.queue.len() >= MAX_QUEUED_WRITES {
            step.refuse(queued.ticket, Refusal::Unavailable);
        } else {
            self.queue.push_back(queued);
            self.admit(step);
        }
    }

    /// Starts, in order, every queued write that nothing pending stands in the way of.
    pub(crate) fn admit(&mut self, step: &mut Step) {
        let mut fencing = BTreeSet::new();
        for queued in std::mem::take(&mut self.queue) {
            let chunk = queued.write.chunk;
            if let Err(refusal) = self.may_write(step, self.chain.version, &queued.write) {
                step.refuse(queued.ticket, refusal);
            } else if self.chain.is_reordering || fencing.contains(&chunk.inode) || self.must_wait(chunk) {
                fencing.extend(chunk.is_fence().then_some(chunk.inode));
                self.queue.push_back(queued);
            } else {
                self.start(step, queued);
            }
        }
    }

    /// Refuses the writes of a former head with the new chain, so that their clients retry at the new head.
    pub(crate) fn redirect_writers(&mut self, step: &mut Step) {
        let queued = self.queue.drain(..).map(|queued| queued.ticket);
        let started = self.pending.values_mut().filter_map(|pending| pending.writer.take());
        for ticket in queued.chain(started) {
            step.refuse(ticket, Refusal::NewerChain(Box::new(self.chain.clone())));
        }
    }

    /// A fence needs no second copy. It carries no data, and its file cannot be read until it is in force.
    fn may_write(&mut self, step: &Step, chain_version: ChainVersion, write: &Write) -> Result<(), Refusal> {
        self.may_serve(step.now, chain_version)?;
        // The driver relays a write unless it takes this replica for the head, and a reorder may have overtaken that.
        if !self.is_head() {
            return Err(Refusal::Unavailable);
        }
        let is_short = self.chain.members.len() < usize::from(self.chain.min_copies);
        let is_fence = write.operation == Operation::Fence;
        if is_short && !is_fence || !self.chain.unreconciled.is_empty() {
            self.per_version.blocked_by_heirs |= is_fence && self.chain.members.len() == 1;
            return Err(Refusal::TooFewCopies);
        }
        if self.is_frozen() {
            self.per_version.blocked_by_heirs = true;
            return Err(Refusal::Unavailable);
        }
        Ok(())
    }

    /// A fence runs alone among its file's writes, so that none admitted before it can land after it.
    fn must_wait(&self, chunk: ChunkId) -> bool {
        if chunk.is_fence() {
            self.has_pending_in(chunk.inode)
        } else {
            self.pending.contains_key(&chunk) || self.pending.contains_key(&ChunkId::fence_of(chunk.inode))
        }
    }

    fn has_pending_in(&self, inode: InodeId) -> bool {
        let first = ChunkId { inode, generation: 0, index: 0 };
        self.pending.range(first..=ChunkId::fence_of(inode)).next().is_some()
    }

    fn start(&mut self, step: &mut Step, QueuedWrite { ticket, write, payload }: QueuedWrite) {
        match self.decide(step, &write) {
            Err(refusal) => step.refuse(ticket, refusal),
            Ok(Decision::AlreadyWritten(version)) => step.actions.push(Action::Written { ticket, version }),
            Ok(Decision::New(stage)) if !step.index.reserve(stage.chunk, stage.patch) => {
                step.refuse(ticket, Refusal::NoSpace);
            }
            Ok(Decision::New(stage)) => {
                self.per_version.last_sequence = stage.state.version.sequence;
                self.per_version.settled_below = stage.settled_below;
                self.begin(step, stage, payload, Some(ticket));
            }
        }
    }

    fn decide(&mut self, step: &mut Step, write: &Write) -> Result<Decision, Refusal> {
        let before = step.index.state(write.chunk);
        let base = before.as_ref().filter(|state| !state.deleted).map(|state| state.version);
        let deleted_at = before.as_ref().filter(|state| state.deleted).map(|state| state.version);
        let before = before.unwrap_or_default();
        match self.earlier_writers.latest(write.chunk, &before, write.request.client) {
            Ok(earlier)
                if earlier.request.sequence >= write.request.sequence && !Bug::NoDuplicateCheck.is_on() =>
            {
                return Ok(Decision::AlreadyWritten(earlier.version));
            }
            Err(forgotten) if forgotten > write.floor => {
                return Err(Refusal::Forgotten { floor: before.version });
            }
            _ => {}
        }
        let fence = step.index.state(ChunkId::fence_of(write.chunk.inode)).unwrap_or_default().fence;
        let patch = match write.operation {
            Operation::Fence => Patch::EMPTY,
            _ if write.epoch < fence && !Bug::NoFenceCheck.is_on() => return Err(Refusal::Fenced),
            Operation::Patch { create: false, .. } if base.is_none() => return Err(Refusal::Absent),
            Operation::Patch { patch, .. }
                if write.part.lacks_bytes(before.length, patch.offset.min(patch.keep)) =>
            {
                return Err(Refusal::Absent);
            }
            Operation::Patch { patch, .. } => patch,
            Operation::Delete => Patch::EMPTY,
        };
        let chain = if Bug::ReusedVersion.is_on() { ChainVersion(1) } else { self.chain.version };
        let version = Version { chain, sequence: self.per_version.last_sequence + 1 };
        let settled_below =
            self.pending.values().map(|pending| pending.state.version).fold(version, Ord::min);
        let mut state = next_state(before.clone(), write, patch, version, self.limits.remembered_writers);
        if write.operation == Operation::Fence && !self.chain.takes_writes() {
            state.mark_as_fence_on_one_copy();
        }
        self.earlier_writers.record(write.chunk, &before, &state);
        Ok(Decision::New(Stage { chunk: write.chunk, state, base, patch, settled_below, deleted_at }))
    }
}

fn is_well_formed(write: &Write, payload: &Payload) -> bool {
    match write.operation {
        Operation::Patch { patch, .. } => !write.chunk.is_fence() && carries(patch, payload),
        Operation::Delete => payload.bytes().is_empty(),
        Operation::Fence => write.chunk.is_fence() && payload.bytes().is_empty(),
    }
}

/// Whether the payload is the one that the patch describes.
pub(crate) fn carries(patch: Patch, payload: &Payload) -> bool {
    patch.fits_chunk()
        && payload.bytes().len() == patch.length as usize
        && (patch.length == 0 || payload.offset() == patch.offset)
}

fn next_state(
    mut state: ChunkState,
    write: &Write,
    patch: Patch,
    version: Version,
    remembered: usize,
) -> ChunkState {
    record_overwrite(&mut state, patch);
    state.record_in_place_change(patch, write.part, write.epoch);
    state.version = version;
    state.length = patch.length_after(state.length);
    state.deleted = write.operation == Operation::Delete;
    if write.operation == Operation::Fence {
        state.fence = state.fence.max(write.epoch);
    }
    state.writers.retain(|writer| writer.request.client != write.request.client);
    state.writers.push(Writer { request: write.request, version });
    if state.writers.len() > remembered {
        state.forgotten = state.writers.remove(0).version;
    }
    state
}

/// Records the range that the patch changes, so that a replica which misses the write need copy only that range, and
/// its other blocks can repair the new version. `before` is the version that the patch applies to.
fn record_overwrite(before: &mut ChunkState, patch: Patch) {
    let (written, kept) = (patch.offset..patch.offset + patch.length, patch.keep.min(before.length));
    if kept == 0 || written.start == 0 && written.end >= kept {
        return before.overwrites.clear();
    }
    let range = match written {
        _ if written.is_empty() => kept..u32::MAX,
        _ if kept < before.length => kept.min(written.start)..u32::MAX,
        _ => written,
    };
    before.overwrites.push(Overwrite { base: before.version, range });
    if before.overwrites.len() > REMEMBERED_OVERWRITES + MERGED_OVERWRITES {
        merge_closest(&mut before.overwrites);
    }
}

/// Merges the two neighbours among the oldest writes that together span the fewest bytes.
fn merge_closest(overwrites: &mut Vec<Overwrite>) {
    let span = |pair: &[Overwrite]| {
        pair[0].range.start.min(pair[1].range.start)..pair[0].range.end.max(pair[1].range.end)
    };
    let spans = overwrites.windows(2).take(MERGED_OVERWRITES).map(span).enumerate();
    if let Some((first, range)) = spans.min_by_key(|(_, range)| range.len()) {
        overwrites[first].range = range;
        overwrites.remove(first + 1);
    }
}

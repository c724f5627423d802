//! Carries out a volume's jobs on the chains.
//!
//! Invariants:
//! - While a drive that is away may have a newer copy of a chunk, only a program's write gives that chunk a new version or
//!   replaces it. A merge keeps the newest version, so a trim for anyone else would destroy the good copy.
//! - No trim or copy touches a chunk that lacks some of its file's bytes. The loss is on record under that chunk's identifier,
//!   and a returning drive can only bring the bytes back there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use catena_chunk_client::{Arbiter, ChunkClient, Deadline, Error, Outcome, Piece};
use catena_os::{clock, thread};
use catena_types::{
    Buffer, CHUNK_BYTES, ChainId, ChunkId, FilePart, Layout, Operation, Patch, Payload, Place, Refusal, Run,
    Stripe,
};

use crate::volume::{Job, JobError, Purpose, Work};

/// Longer than a chain's failover. A job that times out lets the volume decide again, for example on another
/// chain.
const JOB_TIMEOUT: Duration = Duration::from_secs(5);
/// For a write to a chain that is only slow, as it is on a full link. Giving up would cost a fence and a
/// trim, during which no append is accepted, and then the same bytes would join the same queues again.
const SLOW_CHAIN_TIMEOUT: Duration = Duration::from_secs(120);
const PAUSE_AFTER_STALL: Duration = Duration::from_millis(100);
const THREADS_PER_JOB: usize = 32;

type Cancelled<'a> = &'a (dyn Fn() -> bool + Sync);

/// Returns the chunks that were created, or that a repair found.
pub fn perform(
    chunks: &ChunkClient,
    arbiter: &(dyn Arbiter + Sync),
    job: &Job,
    cancelled: Cancelled,
) -> Result<Layout, JobError> {
    let worker = Worker { chunks, arbiter, job, cancelled };
    let result = match &job.work {
        Work::Write { offset, records, holes, bound, planned } => {
            worker.write(pieces(*offset, records, holes), bound, planned)
        }
        Work::Repair { fence, trim } => worker.repair(fence, *trim),
        &Work::Copy { chain, chunk, length } => worker.copy(chain, chunk, length),
    };
    if result == Err(JobError::Stalled) {
        thread::sleep(PAUSE_AFTER_STALL);
    }
    result
}

/// Applies `action` to the items on up to `threads` threads, the caller's among them. The results come in
/// no particular order.
pub fn in_parallel<T: Sync, R: Send>(items: &[T], threads: usize, action: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let next = AtomicUsize::new(0);
    let work = || {
        std::iter::from_fn(|| items.get(next.fetch_add(1, Ordering::Relaxed)))
            .map(&action)
            .collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        // If a thread cannot be had, the others do its share.
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let helpers: Vec<_> = (1..threads.min(items.len())).filter_map(spawn).collect();
        let mut results = work();
        results
            .extend(helpers.into_iter().flat_map(|helper| helper.join().expect("a panic stops the process")));
        results
    })
}

/// What to write in each chunk, by index. Writing nothing creates a chunk, and harms none that exists.
fn pieces(offset: u64, records: &[Bytes], holes: &BTreeSet<u64>) -> BTreeMap<u64, Payload> {
    let mut pieces: BTreeMap<_, _> = holes.iter().map(|&index| (index, Payload::default())).collect();
    let (mut position, mut rest) = (offset, concatenate(records));
    while !rest.is_empty() {
        let within = (position % u64::from(CHUNK_BYTES)) as u32;
        let bytes = rest.split_to(rest.len().min((CHUNK_BYTES - within) as usize));
        let index = position / u64::from(CHUNK_BYTES);
        position += bytes.len() as u64;
        pieces.insert(index, Payload::checksummed(within, bytes));
    }
    pieces
}

fn concatenate(records: &[Bytes]) -> Bytes {
    if let [only] = records {
        return only.clone();
    }
    let mut buffer = Buffer::new(records.iter().map(Bytes::len).sum());
    let mut filled = 0;
    for record in records {
        buffer[filled..][..record.len()].copy_from_slice(record);
        filled += record.len();
    }
    buffer.freeze()
}

/// The state of a file's last chunk.
enum Tail {
    Absent,
    /// It has lost some of a dense file's bytes.
    Short,
    /// A drive that is away may have a newer copy, which may be longer too.
    MustStay,
    /// It may have bytes past the end of the file.
    Dirty,
    Trimmed,
}

struct Worker<'a> {
    chunks: &'a ChunkClient,
    arbiter: &'a (dyn Arbiter + Sync),
    job: &'a Job,
    cancelled: Cancelled<'a>,
}

impl Worker<'_> {
    fn write(
        &self,
        pieces: BTreeMap<u64, Payload>,
        bound: &Layout,
        planned: &Layout,
    ) -> Result<Layout, JobError> {
        let new = pieces.keys().copied().filter(|&index| bound.place(index).is_none());
        let (agreed, free): (Vec<_>, Vec<_>) = new.partition(|&index| planned.place(index).is_some());
        let mut created = free.into_iter().map(|index| self.place(index)).collect::<Result<Layout, _>>()?;
        agreed.into_iter().for_each(|index| created.overlay(&planned.slice(index..index + 1)));
        let write = |(index, payload): &(u64, Payload)| {
            let place = bound.place(*index).or(created.place(*index)).expect("each piece has been placed");
            let patch = Patch::overwrite(payload.offset(), payload.bytes().len() as u32);
            let create = bound.place(*index).is_none();
            self.patch(*index, place, Operation::Patch { patch, create }, payload)
        };
        let results = in_parallel(&Vec::from_iter(pieces), THREADS_PER_JOB, write);
        results.into_iter().collect::<Result<(), _>>().map_err(|error| self.classify(&error))?;
        Ok(created)
    }

    /// Keeps to the file's stripe over the cluster if that chain looks healthy, so that the layout stays
    /// small.
    fn place(&self, index: u64) -> Result<Run, JobError> {
        let generation = self.job.epoch.0;
        let stripe =
            Stripe::of_cluster(self.chunks.chain_count(), self.job.inode).ok_or(JobError::Stalled)?;
        if self.chunks.looks_healthy(stripe.chain(index)) {
            return Ok(Run { indexes: index..index + 1, generation, stripe });
        }
        let chain = self.chunks.choose_chains(1, &[]).pop().ok_or(JobError::Stalled)?;
        Ok(Run::single(index, Place { generation, chain }))
    }

    fn repair(&self, chains: &[ChainId], trim: Option<(u64, Place, u32)>) -> Result<Layout, JobError> {
        let began = clock::now();
        let fence = |&chain: &ChainId| self.fence(chain, began).err().map(|error| (chain, error));
        let failures = Vec::from_iter(in_parallel(chains, THREADS_PER_JOB, fence).into_iter().flatten());
        if let Some((_, error)) = failures.first() {
            return Err(match self.classify(error) {
                JobError::Stalled if self.job.blocks_readers && failures.len() < chains.len() => {
                    JobError::Unfenced(failures.iter().map(|&(chain, _)| chain).collect())
                }
                other => other,
            });
        }
        if self.accepts_one_copy(began) {
            return Err(JobError::FencedOneCopy);
        }
        let Some((index, place, keep)) = trim else { return Ok(Layout::default()) };
        let outcome = match self.examine_tail(place.chain, place.chunk(self.job.inode, index), keep) {
            Ok(Tail::Absent) if self.job.decides_proposal => return Ok(Layout::default()),
            Ok(Tail::Absent | Tail::Short) => return Err(JobError::Untrimmable),
            Ok(Tail::MustStay) => return Err(JobError::Deferred),
            Ok(Tail::Trimmed) => Ok(()),
            Ok(Tail::Dirty) => {
                let patch = Patch { keep, offset: 0, length: 0 };
                self.patch(index, place, Operation::Patch { patch, create: false }, &Payload::default())
            }
            Err(error) => Err(error),
        };
        match outcome {
            // Whatever was on an abandoned chain must read as lost, so it is taken to have been there.
            Ok(()) | Err(Error::Abandoned(_)) => Ok(Layout::from_iter([Run::single(index, place)])),
            Err(error) => Err(match self.classify(&error) {
                _ if matches!(error, Error::Corrupt { .. } | Error::InDoubt { .. }) => JobError::Untrimmable,
                _ if self.job.blocks_readers => JobError::Untrimmed,
                other => other,
            }),
        }
    }

    /// Looks at the chunk inside which the file ends, after `length` bytes. No write to it may be in flight.
    fn examine_tail(&self, chain: ChainId, chunk: ChunkId, length: u32) -> Result<Tail, Error> {
        let outcomes = self.on_chain(chain, false, |deadline| {
            self.chunks.read(&mut [Piece::new(chain, chunk, 0, &mut [])], deadline)
        })?;
        let Outcome::Filled { version, chunk_length, .. } = outcomes[0] else { return Ok(Tail::Absent) };
        if FilePart::of(self.job.dense_size, chunk.index, true).lacks_bytes(chunk_length, length) {
            return Ok(Tail::Short);
        }
        Ok(match (self.chunks.may_have_newer_copy(chain, chunk, version.chain), self.job.purpose) {
            (true, Purpose::Upkeep) => Tail::MustStay,
            // The other copy may be longer, and a merge would bring its end into the gap.
            (true, Purpose::Growth) => Tail::Dirty,
            // A sparse file can be cut in the zeros past its chunk's end. Only a trim records that for a restore.
            (false, _) if chunk_length > length || self.job.dense_size == 0 => Tail::Dirty,
            (false, _) => Tail::Trimmed,
        })
    }

    /// Once the job has waited in vain for a second copy, one is enough if readers are waiting too.
    fn accepts_one_copy(&self, began: Instant) -> bool {
        self.job.blocks_readers && clock::since(began) >= JOB_TIMEOUT
    }

    fn fence(&self, chain: ChainId, began: Instant) -> Result<(), Error> {
        let Job { inode, epoch, .. } = *self.job;
        let is_urgent = || self.accepts_one_copy(began);
        let attempt = |is_urgent: bool| {
            self.on_chain(chain, false, |deadline| {
                let deadline = if is_urgent { deadline.accepting_one_copy() } else { deadline };
                self.chunks.fence(chain, inode, epoch, deadline).map(drop)
            })
        };
        let was_urgent = is_urgent();
        attempt(was_urgent)
            .or_else(|error| if is_urgent() && !was_urgent { attempt(true) } else { Err(error) })
    }

    fn copy(&self, chain: ChainId, frozen: ChunkId, length: u32) -> Result<Layout, JobError> {
        let (index, mut bytes) = (frozen.index, Buffer::new(length as usize));
        let outcome = match self.examine_tail(chain, frozen, length) {
            Ok(Tail::Absent | Tail::Short) => return Err(JobError::Untrimmable),
            Ok(Tail::MustStay) => return Err(JobError::Deferred),
            Ok(Tail::Dirty | Tail::Trimmed) => self.on_chain(chain, false, |deadline| {
                self.chunks.read(&mut [Piece::new(chain, frozen, 0, &mut bytes)], deadline)
            }),
            Err(error) => Err(error),
        };
        let stored_bytes = match outcome.as_deref() {
            Ok(&[Outcome::Filled { bytes, .. }]) => bytes,
            // A lost chunk must go on reading as lost, and must not keep writers from the rest of the file.
            Err(Error::Abandoned(_)) => {
                return Ok(Layout::from_iter([Run::single(
                    index,
                    Place { generation: self.job.epoch.0, chain },
                )]));
            }
            // The copies that are away may have a longer chunk.
            Ok(_) | Err(Error::InDoubt { .. }) => return Err(JobError::Untrimmable),
            Err(Error::Corrupt { .. }) => {
                let is_trimmed = self.ends_within(chain, frozen, length)?;
                return Err(if is_trimmed { JobError::LostBlock } else { JobError::Untrimmable });
            }
            Err(error) => return Err(self.classify(error)),
        };
        let payload = Payload::checksummed(0, bytes.freeze().slice(..stored_bytes));
        let operation = Operation::Patch { patch: Patch::replace(stored_bytes as u32), create: true };
        let store = |copy: Run| {
            self.patch(index, copy.place(index), operation, &payload)
                .map_err(|error| self.classify(&error))?;
            Ok(Layout::from_iter([copy]))
        };
        if self.chunks.may_come_into_doubt(chain) {
            match store(Run::single(index, Place { generation: self.job.epoch.0, chain })) {
                Err(JobError::NoSpace) => {}
                outcome => return outcome,
            }
        }
        store(self.place(index)?)
    }

    fn ends_within(&self, chain: ChainId, chunk: ChunkId, length: u32) -> Result<bool, JobError> {
        let outcome = self.on_chain(chain, false, |deadline| {
            self.chunks.read(&mut [Piece::new(chain, chunk, length, &mut [0])], deadline)
        });
        match outcome.as_deref() {
            Ok([Outcome::Filled { bytes: 0, .. }]) => Ok(true),
            Ok(_) | Err(Error::Corrupt { .. } | Error::InDoubt { .. }) => Ok(false),
            Err(error) => Err(self.classify(error)),
        }
    }

    /// Every patch that meta makes passes here, and one to a frozen chunk is refused.
    fn patch(&self, index: u64, place: Place, operation: Operation, payload: &Payload) -> Result<(), Error> {
        if place.generation < self.job.frozen_below {
            tracing::error!(inode = %self.job.inode, index, "refusing to patch a chunk of a snapshot");
            return Err(Error::Refused { chain: place.chain, refusal: Refusal::Invalid });
        }
        let chunk = place.chunk(self.job.inode, index);
        let may_move = matches!(operation, Operation::Patch { create: true, .. });
        self.on_chain(place.chain, may_move, |deadline| {
            let deadline = deadline.within_file(FilePart::before_append(self.job.dense_size, index));
            self.chunks.write(place.chain, chunk, self.job.epoch, operation, payload, deadline).map(drop)
        })
    }

    /// Makes a call to a chain, with a deadline that lets the chain be slow.
    fn on_chain<T>(&self, chain: ChainId, may_move: bool, call: impl FnOnce(Deadline<'_>) -> T) -> T {
        let began = clock::now();
        let gives_up = || {
            (self.cancelled)() || clock::since(began) >= JOB_TIMEOUT && self.should_give_up(chain, may_move)
        };
        call(Deadline::within(SLOW_CHAIN_TIMEOUT).unless(&gives_up).judged_by(self.arbiter))
    }

    /// Whether the chain takes no writes, is silent while readers wait, or a chunk that `may_move` would be better off on another.
    fn should_give_up(&self, chain: ChainId, may_move: bool) -> bool {
        let is_suspect = || self.chunks.has_gone_silent(chain) || self.chunks.is_avoided(chain);
        // A chain that has lost all its members keeps them in the table. Readers can use the other chains meanwhile.
        self.chunks.chain(chain).is_none_or(|chain| !chain.takes_writes())
            || self.job.blocks_readers && self.chunks.has_gone_silent(chain)
            || may_move && is_suspect() && self.chunks.has_better_alternative(chain)
    }

    fn classify(&self, error: &Error) -> JobError {
        if !(self.cancelled)() {
            tracing::warn!(inode = %self.job.inode, %error, "cannot write to a file's chains");
        }
        match error {
            Error::Refused { refusal: Refusal::NoSpace, .. } => JobError::NoSpace,
            Error::Refused { refusal: Refusal::Absent | Refusal::Corrupt | Refusal::Invalid, .. }
            | Error::Corrupt { .. }
            | Error::InDoubt { .. }
            | Error::Abandoned(_) => JobError::Damaged,
            _ => JobError::Stalled,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_split_at_chunk_boundaries_and_take_the_place_of_holes() {
        let records = [Bytes::from_static(b"abc"), Bytes::from_static(b"defg")];
        let pieces = pieces(2 * u64::from(CHUNK_BYTES) - 4, &records, &[2, 9].into());
        let seen: Vec<_> =
            pieces.iter().map(|(index, piece)| (*index, piece.offset(), &piece.bytes()[..])).collect();
        assert_eq!(seen, [(1, CHUNK_BYTES - 4, &b"abcd"[..]), (2, 0, b"efg"), (9, 0, b"")]);
    }
}

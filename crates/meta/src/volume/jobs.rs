//! The chunk writes that the leader makes itself: binding holes, appending, repairing, and copying a frozen chunk.
//!
//! A file has one job at a time, and all the calls that arrive meanwhile share the next. A job starts only
//! once its write epoch is durable, so a later leader knows that writes may still be in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ChainId, ChunkId, ClientId, Epoch, Feature, InodeId, Layout, Place};
use catena_wire::meta::Error;

use super::queues::Reason;
use super::writing::indexes;
use super::{Attempt, AttemptError, Output, Time, Volume};
use crate::tree::{Change, Taint};

/// Work on one file's chunks, which the volume's caller carries out on the chains.
#[derive(Clone, Debug)]
pub struct Job {
    pub inode: InodeId,
    /// The epoch that the writes carry, or below which a repair fences writers.
    pub epoch: Epoch,
    /// The job must not patch a chunk of a lower generation.
    pub frozen_below: u64,
    /// The file cannot be read until this job has fenced it, and can be from then on.
    pub blocks_readers: bool,
    /// The file's chunks must hold every byte below this.
    pub dense_size: u64,
    /// The chunk to trim is a proposal's, so it may never have been stored.
    pub decides_proposal: bool,
    pub purpose: Purpose,
    pub work: Work,
}

/// Why a file's last chunk is to be trimmed or copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A program is making the file longer. That is a write to its last chunk.
    Growth,
    /// Anything else. The chunk can stay as it is, at the price of [`JobError::Deferred`].
    Upkeep,
}

/// What a [`Job`] does on the chains.
#[derive(Clone, Debug)]
pub enum Work {
    /// Writes `records` one after another from `offset`, and makes sure that the chunks at `holes` exist. A
    /// chunk that `bound` lacks is created with the epoch as its generation, where it is `planned` if it is.
    Write { offset: u64, records: Vec<Bytes>, holes: BTreeSet<u64>, bound: Layout, planned: Layout },
    /// Fences the chains, then truncates the chunk that `trim` gives by index, place and new length, if it is longer. The
    /// result names that chunk unless it is a proposal's and absent.
    Repair { fence: Vec<ChainId>, trim: Option<(u64, Place, u32)> },
    /// Copies the first `length` bytes of a frozen chunk to a new chunk, with the epoch as its generation. The result
    /// names the new chunk. If the frozen chunk's chain is abandoned the new one is not created, so it reads as lost too.
    Copy { chain: ChainId, chunk: ChunkId, length: u32 },
}

/// Why a job failed. In every case some of its writes may have landed, or may yet land.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JobError {
    /// A chain did not answer in time, or none was available. The job is worth trying again.
    Stalled,
    /// A repair that blocks readers has stalled on these chains, and has fenced the others.
    Unfenced(BTreeSet<ChainId>),
    /// A repair that blocks readers has fenced all its chains, and then stalled or failed in its trim.
    Untrimmed,
    /// A repair that blocks readers has fenced all its chains, but some perhaps on one copy. That is enough for readers.
    /// Such a fence can be lost with its drive, so the next writer waits for another.
    FencedOneCopy,
    /// A frozen chunk cannot be copied because a block is lost, but it has no bytes to trim. So the file can have an
    /// owner, who may replace that block.
    LostBlock,
    /// The file's chains are fenced, but its last chunk can be neither trimmed nor copied, because it has lost bytes or
    /// is in doubt. The file can have an owner, who may replace those bytes but must not grow the file.
    Untrimmable,
    /// The file's chains are fenced, and its last chunk is untouched, because a drive that is away may have a newer copy.
    /// The file can have an owner, who must ask for the trim before it grows the file.
    Deferred,
    /// A drive of one of the chains is full.
    NoSpace,
    /// A chunk is missing or corrupt, its chain was abandoned, or the write was refused as invalid.
    Damaged,
}

#[derive(Debug)]
enum Running {
    /// Writes this many records from the front of the file's backlog.
    Write {
        appends: usize,
        holes: BTreeSet<u64>,
    },
    Repair,
    Copy {
        generation: u64,
    },
}

/// The jobs that are running or about to start. A file has at most one running job.
#[derive(Debug, Default)]
pub struct Jobs {
    running: BTreeMap<InodeId, Running>,
    /// The holes that each file's next job is to bind.
    gathered: BTreeMap<InodeId, BTreeSet<u64>>,
    /// Why a job has just failed. It is kept only while the calls that waited for the job are attempted
    /// again.
    failure: Option<(InodeId, JobError)>,
    /// The chains that a suspect file's last repair could not fence. Its chunks on other chains can be read.
    pub unfenced: BTreeMap<InodeId, BTreeSet<ChainId>>,
}

impl Jobs {
    /// Whether the file has a job that is running or about to start.
    pub fn is_busy(&self, inode: InodeId) -> bool {
        self.running.contains_key(&inode) || self.gathered.contains_key(&inode)
    }

    /// The running repairs, including those that copy a frozen chunk.
    pub fn repair_count(&self) -> usize {
        self.running.values().filter(|running| !matches!(running, Running::Write { .. })).count()
    }

    pub fn is_being_created(&self, inode: InodeId, index: u64) -> bool {
        matches!(self.running.get(&inode), Some(Running::Write { holes, .. }) if holes.contains(&index))
            && !Bug::LeasedWhileCreated.is_on()
            || self.gathered.get(&inode).is_some_and(|holes| holes.contains(&index))
    }

    /// The generation of the chunk that the file's job is copying a frozen chunk to.
    pub fn generation_of_copy(&self, inode: InodeId) -> Option<u64> {
        match self.running.get(&inode)? {
            &Running::Copy { generation } => Some(generation),
            _ => None,
        }
    }

    pub fn last_failure(&self, inode: InodeId) -> Result<(), Error> {
        let failure = self.failure.as_ref().filter(|(failed, _)| *failed == inode);
        failure.and_then(|(_, error)| reported(error)).map_or(Ok(()), Err)
    }

    pub fn has_gathered(&self) -> bool {
        !self.gathered.is_empty()
    }

    pub fn forget_failure(&mut self) {
        self.failure = None;
    }
}

impl Volume {
    /// Takes the result of a file's job: the chunks that it created or found, or why it failed.
    pub fn finished(&mut self, inode: InodeId, result: Result<Layout, JobError>, now: Time) {
        self.now = now;
        let running = self.jobs.running.remove(&inode).expect("each job finishes once");
        // An append's failure is in its own outcome, and says nothing of the calls that queued behind it.
        let was_awaited = !matches!(running, Running::Write { appends: 1.., .. });
        self.jobs.unfenced.remove(&inode);
        match (running, &result) {
            (Running::Write { appends, .. }, _) => self.finish_write(inode, appends, result.clone()),
            (Running::Repair, Ok(found)) => {
                self.finish_proposal(inode, !found.is_empty());
                self.set_needs_fence(inode, false);
                self.change(Change::WriteEpoch { inode, write_epoch: None });
                // The repair only fenced, which is enough for readers. The next writer waits for the copy.
                if self.tree.frozen_boundary(inode).is_some() {
                    self.add_taint(inode, Taint::DirtyTail);
                }
            }
            (_, Err(JobError::Untrimmable | JobError::Deferred)) => {
                self.finish_proposal(inode, true);
                self.set_needs_fence(inode, true);
                self.change(Change::WriteEpoch { inode, write_epoch: None });
            }
            (Running::Repair, Err(error @ (JobError::Untrimmed | JobError::FencedOneCopy))) => {
                self.set_needs_fence(inode, *error == JobError::FencedOneCopy);
                self.change(Change::WriteEpoch { inode, write_epoch: None });
                self.add_taint(inode, Taint::DirtyTail);
            }
            (Running::Repair, Err(JobError::Unfenced(chains))) => {
                self.jobs.unfenced.insert(inode, chains.clone());
                self.jobs.unfenced.retain(|&file, _| self.tree.taint(file) == Taint::Suspect);
            }
            (Running::Repair, Err(_)) => {}
            (Running::Copy { .. }, Ok(copy)) => {
                self.bind(inode, copy.clone());
                self.change(Change::WriteEpoch { inode, write_epoch: None });
            }
            (Running::Copy { .. }, Err(JobError::LostBlock)) => {
                self.change(Change::WriteEpoch { inode, write_epoch: None });
            }
            (Running::Copy { .. }, Err(_)) => self.cleanup.request_sweep(inode),
        }
        self.jobs.failure = result.err().filter(|_| was_awaited).map(|error| (inode, error));
        self.end_write_epoch_if_over(inode);
        self.waiters.wake(inode);
        self.run();
    }

    /// Adds the holes at `indexes` to the file's next job, and returns the reason for the call to park or
    /// fail.
    pub(super) fn gather_holes(&mut self, inode: InodeId, indexes: Range<u64>) -> AttemptError {
        if let Err(error) = self.jobs.last_failure(inode) {
            return error.into();
        }
        if self.jobs.running.contains_key(&inode) {
            return AttemptError::Queue(inode, Reason::Holes);
        }
        let layout = &self.tree.inodes[&inode].layout;
        let holes =
            indexes.filter(|&index| layout.place(index).is_none() && !self.tree.is_leased(inode, index));
        self.jobs.gathered.entry(inode).or_default().extend(holes);
        AttemptError::Wait(inode)
    }

    pub(super) fn start_gathered(&mut self) {
        for (inode, holes) in std::mem::take(&mut self.jobs.gathered) {
            self.start_write(inode, Vec::new(), holes);
        }
    }

    pub(super) fn start_write(&mut self, inode: InodeId, records: Vec<Bytes>, holes: BTreeSet<u64>) {
        let epoch = self.tree.write_epochs[&inode].epoch;
        let file = &self.tree.inodes[&inode];
        let (offset, length) = (file.record.size, records.iter().map(Bytes::len).sum::<usize>());
        let written = indexes(&(offset..offset + length as u64));
        let planned = self.backlogs.get(&inode).map(|it| it.direct.planned().slice(written.clone()));
        let (bound, planned) = (file.layout.slice(written), planned.unwrap_or_default());
        let running = Running::Write { appends: records.len(), holes: holes.clone() };
        self.start(
            inode,
            epoch,
            Purpose::Growth,
            Work::Write { offset, records, holes, bound, planned },
            running,
        );
    }

    /// Succeeds once the file's taint is less than `intolerable`. Until then it recalls leases and starts a
    /// repair job.
    pub(super) fn repair(&mut self, inode: InodeId, intolerable: Taint) -> Attempt {
        self.repair_for(inode, intolerable, Purpose::Upkeep)
    }

    /// For an owner that has given up a file with a dirty tail, so as to grow it.
    pub(super) fn trim_tail(&mut self, inode: InodeId, client: ClientId) -> Attempt {
        if !self.tree.file(inode)?.record.is_restored() && self.tree.taint(inode) == Taint::Clean {
            return Ok(());
        }
        self.quiesce(inode, Some(client))?;
        self.repair_for(inode, Taint::DirtyTail, Purpose::Growth)
    }

    /// The purpose of the repair that precedes a write lease. A client of an earlier release asks for a trim by asking for the lease.
    pub(super) fn purpose_of_write_leases(&self) -> Purpose {
        if self.tree.format_level.allows(Feature::DeferredTrims) { Purpose::Upkeep } else { Purpose::Growth }
    }

    /// As [`Self::repair`], for a caller that may be about to grow the file.
    pub(super) fn repair_for(&mut self, inode: InodeId, intolerable: Taint, purpose: Purpose) -> Attempt {
        let needs_fence = self.tree.inodes[&inode].record.is_restored();
        if intolerable == Taint::DirtyTail && needs_fence && self.tree.taint(inode) == Taint::Clean {
            self.jobs.last_failure(inode)?;
            self.set_needs_fence(inode, false);
            self.add_taint(inode, Taint::Suspect);
        }
        if self.tree.taint(inode) < intolerable {
            return Ok(());
        }
        self.jobs.last_failure(inode)?;
        self.stop_writers(inode, &self.expired_mappers(inode))?;
        self.start_repair(inode, purpose);
        if self.jobs.is_busy(inode) { Err(self.waiters.block_for(inode, Reason::Job)) } else { Ok(()) }
    }

    /// Whether the file's repair has just ended as [`JobError::Untrimmable`] or [`JobError::Deferred`], so that it may get an owner as it is.
    pub(super) fn may_keep_dirty_tail(&self, inode: InodeId) -> bool {
        let feature = match self.jobs.failure {
            Some((failed, JobError::Untrimmable)) if failed == inode => Feature::OwnedDirtyTails,
            Some((failed, JobError::Deferred)) if failed == inode => Feature::DeferredTrims,
            _ => return false,
        };
        !self.tree.write_epochs.contains_key(&inode) && self.tree.format_level.allows(feature)
    }

    /// The chains that still lack a fence, if the file is suspect and can be read elsewhere.
    pub(super) fn unfenced_chains(&self, inode: InodeId) -> Option<&BTreeSet<ChainId>> {
        self.jobs.unfenced.get(&inode).filter(|_| self.tree.taint(inode) == Taint::Suspect)
    }

    /// Tries again to fence a file that has [unfenced chains](Self::unfenced_chains). Its readers may stay.
    pub(super) fn continue_repair(&mut self, inode: InodeId) {
        if self.unfenced_chains(inode).is_some() && !self.jobs.is_busy(inode) {
            self.start_repair(inode, Purpose::Upkeep);
        }
    }

    /// Starts the job that a tainted file needs, or clears the taint if it needs none.
    fn start_repair(&mut self, inode: InodeId, purpose: Purpose) {
        let needs_fence = self.tree.inodes[&inode].record.is_restored();
        let size = self.tree.inodes[&inode].record.size;
        // Truncate now, while no client has the layout cached: readers may come back before the job ends.
        self.truncate(inode, size);
        let frozen = self.tree.frozen_boundary(inode);
        let fences_all = needs_fence || self.tree.taint(inode) == Taint::Suspect;
        if let Some(boundary) = frozen.filter(|_| !fences_all) {
            return self.start_copy(inode, boundary, purpose);
        }
        let proposal = self.tree.proposals.get(&inode);
        let trim = match proposal {
            Some(proposal) => Some((0, proposal.place(), proposal.size as u32)),
            None => self
                .tree
                .boundary(inode, size)
                .filter(|_| frozen.is_none())
                .map(|(index, place)| (index, place, (size % u64::from(CHUNK_BYTES)) as u32)),
        };
        // The trim needs a fence even after a plain truncation, or a deposed leader's trim could land on what
        // is written next.
        let fence: Vec<_> = match proposal {
            None if fences_all => self.tree.inodes[&inode].layout.chains(),
            _ => trim.iter().map(|(_, place, _)| place.chain).collect(),
        };
        if fence.is_empty() {
            self.set_needs_fence(inode, false);
            self.change(Change::WriteEpoch { inode, write_epoch: None });
            return;
        }
        let epoch = self.next_epoch();
        self.start(inode, epoch, purpose, Work::Repair { fence, trim }, Running::Repair);
    }

    /// Records whether all the file's chains must be fenced, and its tail trimmed, before its next write, as after a
    /// restore.
    pub(super) fn set_needs_fence(&mut self, inode: InodeId, needs_fence: bool) {
        if self.tree.inodes.get(&inode).is_some_and(|file| file.record.is_restored() != needs_fence) {
            self.update(inode, |record| record.set_detail(needs_fence, record.lost()));
        }
    }

    /// Trims the file's last chunk, which is frozen, by copying the bytes that it keeps. That needs no fence: nobody
    /// has been allowed to patch the frozen chunk, and no earlier writer knows of the copy.
    fn start_copy(&mut self, inode: InodeId, (index, place): (u64, Place), purpose: Purpose) {
        let (epoch, chunk) = (self.next_epoch(), self.tree.origins(inode).chunk(inode, place, index));
        let length = (self.tree.inodes[&inode].record.size % u64::from(CHUNK_BYTES)) as u32;
        let work = Work::Copy { chain: place.chain, chunk, length };
        self.start(inode, epoch, purpose, work, Running::Copy { generation: epoch.0 });
    }

    fn start(&mut self, inode: InodeId, epoch: Epoch, purpose: Purpose, work: Work, running: Running) {
        self.record_end_of_rest(inode);
        // Only its trim shows whether a proposal's chunk exists.
        let decides_proposal = self.tree.proposals.contains_key(&inode);
        let blocks_readers = self.tree.taint(inode) == Taint::Suspect && !decides_proposal;
        let (frozen_below, dense_size) =
            (self.tree.frozen_below(inode), self.tree.inodes[&inode].dense_size());
        let job =
            Job { inode, epoch, frozen_below, blocks_readers, dense_size, decides_proposal, purpose, work };
        // A write may overlap the commit of the one before it: if that is lost, both lie past the size. A
        // trim destroys bytes, so the size that it trims to must be durable.
        let gate = match running {
            Running::Write { .. } => self.journal.gate_of_write_epoch(job.inode),
            Running::Repair | Running::Copy { .. } => self.journal.gate_of_inode(job.inode),
        };
        let earlier = self.jobs.running.insert(job.inode, running);
        assert!(earlier.is_none(), "inode {} has one job at a time", job.inode);
        self.journal.send(gate, Output::Job(job));
    }

    fn finish_write(&mut self, inode: InodeId, appends: usize, result: Result<Layout, JobError>) {
        match result {
            Ok(created) => {
                self.bind(inode, created);
                if appends > 0 {
                    self.publish_batch(inode, appends);
                }
            }
            Err(error) => {
                self.cleanup.request_sweep(inode);
                if appends > 0 {
                    self.add_taint(inode, Taint::DirtyTail);
                    if error != JobError::NoSpace || !self.may_place_appends_again(inode) {
                        reported(&error).inspect(|&error| self.lose_backlog(inode, error));
                    }
                }
            }
        }
    }
}

fn reported(error: &JobError) -> Option<Error> {
    match error {
        JobError::Stalled | JobError::Unfenced(_) | JobError::Untrimmed | JobError::FencedOneCopy => None,
        JobError::Deferred => None,
        JobError::NoSpace => Some(Error::NoSpace),
        JobError::Damaged | JobError::LostBlock | JobError::Untrimmable => Some(Error::Damaged),
    }
}

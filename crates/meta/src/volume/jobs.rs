//! The chunk writes that the leader makes itself: binding holes, appending, and repairing.
//!
//! A file has one job at a time, and all the calls that arrive meanwhile share the next. A job starts only
//! once the period that licenses it is durable, so a later leader knows what may still be on its way.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use catena_types::{CHUNK_BYTES, ChainId, Epoch, InodeId, Layout, Place, Stripe};
use catena_wire::meta::{Error, Operation, Reply};

use super::calls::Waiter;
use super::writing::indexes;
use super::{Attempt, Halt, Output, Time, Volume};
use crate::tree::{Change, Outcome, Taint};

const APPEND_BATCH_BYTES: usize = 16 << 20;

#[derive(Clone, Debug)]
pub struct Job {
    pub inode: InodeId,
    pub epoch: Epoch,
    pub work: Work,
}

#[derive(Clone, Debug)]
pub enum Work {
    /// Writes `records` one after another from `offset`, and makes sure that the chunks at `holes` exist.
    /// A chunk that `bound` lacks is created with the epoch as its generation, on `stripe` if that is healthy.
    Write { offset: u64, records: Vec<Bytes>, holes: BTreeSet<u64>, bound: Layout, stripe: Option<Stripe> },
    /// Fences the chains, then cuts the chunk at an index to a length.
    Repair { fence: Vec<ChainId>, trim: Option<(u64, Place, u32)> },
}

/// After any of these, some of the job's writes may have landed, or may yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobError {
    /// Worth trying again.
    Stalled,
    NoSpace,
    Damaged,
}

/// A file's next job.
#[derive(Debug, Default)]
pub struct Gathered {
    appends: Vec<Waiter>,
    bytes: usize,
    holes: BTreeSet<u64>,
}

#[derive(Debug)]
pub enum Running {
    Write { appends: Vec<Waiter> },
    Repair,
}

fn record(waiter: &Waiter) -> (InodeId, &Bytes) {
    let Operation::Append { inode, bytes } = &waiter.operation else {
        unreachable!("only appends are gathered")
    };
    (*inode, bytes)
}

impl Volume {
    /// Takes the chunks that a job created.
    pub fn finished(&mut self, inode: InodeId, result: Result<Layout, JobError>, now: Time) {
        self.now = now;
        match self.running.remove(&inode).expect("each job finishes once") {
            Running::Write { appends } => self.finish_write(inode, appends, result.clone()),
            Running::Repair if result.is_ok() => self.change(Change::Period { inode, period: None }),
            Running::Repair => {}
        }
        self.failure = result.err().and_then(reported).map(|error| (inode, error));
        self.end_period_if_over(inode);
        self.woken.insert(inode);
        self.run();
    }

    pub(super) fn is_busy(&self, inode: InodeId) -> bool {
        self.running.contains_key(&inode) || self.gathered.contains_key(&inode)
    }

    pub(super) fn is_appending(&self, inode: InodeId) -> bool {
        matches!(self.running.get(&inode), Some(Running::Write { appends }) if !appends.is_empty())
            || self.gathered.get(&inode).is_some_and(|gathered| !gathered.appends.is_empty())
    }

    pub(super) fn gathered_bytes(&self, inode: InodeId) -> usize {
        self.gathered.get(&inode).map_or(0, |gathered| gathered.bytes)
    }

    pub(super) fn has_room_for_append(&self, inode: InodeId) -> bool {
        !self.running.contains_key(&inode) && self.gathered_bytes(inode) < APPEND_BATCH_BYTES
    }

    pub(super) fn gather_append(&mut self, waiter: Waiter) {
        let (inode, bytes) = record(&waiter);
        let gathered = self.gathered.entry(inode).or_default();
        gathered.bytes += bytes.len();
        gathered.appends.push(waiter);
    }

    pub(super) fn gather_holes(&mut self, inode: InodeId, indexes: Range<u64>) -> Halt {
        if let Err(error) = self.last_failure(inode) {
            return error.into();
        }
        if !self.running.contains_key(&inode) {
            let layout = &self.tree.inodes[&inode].layout;
            let holes = indexes.filter(|&index| layout.place(index).is_none());
            self.gathered.entry(inode).or_default().holes.extend(holes);
        }
        Halt::Wait(inode)
    }

    pub(super) fn start_gathered(&mut self) {
        for (inode, Gathered { appends, bytes, holes }) in std::mem::take(&mut self.gathered) {
            let epoch = self.tree.periods[&inode].epoch;
            let file = &self.tree.inodes[&inode];
            let offset = file.record.size;
            let bound = file.layout.slice(indexes(&(offset..offset + bytes as u64)));
            let own_runs = file.layout.runs().iter().rev().filter(|run| run.generation == epoch.0);
            let stripe = own_runs.map(|run| run.stripe.clone()).next();
            let records = appends.iter().map(|waiter| record(waiter).1.clone()).collect();
            let work = Work::Write { offset, records, holes, bound, stripe };
            self.start(Job { inode, epoch, work }, Running::Write { appends });
        }
    }

    /// Succeeds once the file's taint is below `intolerable`.
    pub(super) fn repair(&mut self, inode: InodeId, intolerable: Taint) -> Attempt {
        if self.taint(inode) < intolerable {
            return Ok(());
        }
        self.last_failure(inode)?;
        self.quiesce(inode, None)?;
        let size = self.tree.inodes[&inode].record.size;
        // Now, while nobody holds the layout: readers may come back before the job ends.
        self.cut(inode, size);
        let trim = self
            .boundary(inode, size)
            .map(|(index, place)| (index, place, (size % u64::from(CHUNK_BYTES)) as u32));
        // The trim needs a fence even after a plain truncation, or a deposed leader's trim could land on what
        // is written next.
        let fence: Vec<_> = match self.taint(inode) {
            Taint::Suspect => self.tree.inodes[&inode].layout.chains(),
            _ => trim.iter().map(|(_, place, _)| place.chain).collect(),
        };
        if fence.is_empty() {
            self.change(Change::Period { inode, period: None });
            return Ok(());
        }
        let epoch = self.next_epoch();
        self.start(Job { inode, epoch, work: Work::Repair { fence, trim } }, Running::Repair);
        Err(self.bar(inode))
    }

    fn start(&mut self, job: Job, running: Running) {
        // A write may overlap the commit of the one before it: if that is lost, both lie past the size. A trim
        // destroys bytes, so the size that it trims to must be durable.
        let gate = match running {
            Running::Write { .. } => self.journal.gate_of_period(job.inode),
            Running::Repair => self.journal.gate_of_inode(job.inode),
        };
        let earlier = self.running.insert(job.inode, running);
        assert!(earlier.is_none(), "inode {} has one job at a time", job.inode);
        self.journal.send(gate, Output::Job(job));
    }

    fn finish_write(&mut self, inode: InodeId, appends: Vec<Waiter>, result: Result<Layout, JobError>) {
        let created = match result {
            Ok(created) => created,
            Err(error) => return self.fail_write(inode, appends, error),
        };
        self.bind(inode, created);
        let mut offset = self.tree.inodes[&inode].record.size;
        if !appends.is_empty() {
            self.grow(
                inode,
                offset + appends.iter().map(|waiter| record(waiter).1.len() as u64).sum::<u64>(),
            );
        }
        for waiter in appends {
            self.conclude(&waiter, Outcome::Appended { offset });
            self.answer(&waiter, Ok(Reply::Appended { offset }));
            offset += record(&waiter).1.len() as u64;
        }
    }

    fn fail_write(&mut self, inode: InodeId, appends: Vec<Waiter>, error: JobError) {
        self.littered.insert(inode);
        if !appends.is_empty() {
            self.add_taint(inode, Taint::Ragged);
        }
        match reported(error) {
            Some(error) => appends.iter().for_each(|waiter| self.answer(waiter, Err(error))),
            None => _ = self.waiters.entry(inode).or_default().splice(..0, appends),
        }
    }

    fn last_failure(&self, inode: InodeId) -> Result<(), Error> {
        self.failure.filter(|(failed, _)| *failed == inode).map_or(Ok(()), |(_, error)| Err(error))
    }
}

fn reported(error: JobError) -> Option<Error> {
    match error {
        JobError::Stalled => None,
        JobError::NoSpace => Some(Error::NoSpace),
        JobError::Damaged => Some(Error::Damaged),
    }
}

//! Write-backs: read-modify-write for the [pages](crate::read::pages) of a mapping, which must not replace bytes that
//! others have written.
//!
//! The caller's pages are merged with the file's present bytes, and the result is buffered. No other write can come in
//! between: this host owns the file, and holds back its own writes and any handover of the file as a commit does.
//!
//! A file's write-backs are queued, and are applied in order by a task, or by a thread that gives the file up. The
//! caller is answered before its write-back has been applied in two cases:
//!
//! - The file's pages are being dropped. The drop waits for the answer, and ownership may wait for the drop. `munmap`
//!   returns with the answer, so under a cached lease meta must first say that every host's reads now wait for this one.
//!   If another host has stores too, each leaves one write-back unanswered until both have dropped their other pages.
//! - This host owns the file, and has memory to spare. It applies the queue before it gives the file up.
//!
//! Such a write-back counts as an unsynced write, and this host's later calls on the file wait for it. Pages are read
//! again only after that, so the queue holds little more than the pages that the kernel allows to be modified at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_types::{Buffer, InodeId, Moment};
use catena_wire::meta::{AfterCommit, LeaseMode, Operation, Reply, Serial, Want};
use rustix::io::Errno;

use super::{MAX_STEP_BYTES, owner, range_of};
use crate::budget::Credit;
use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, pieces};
use crate::{Client, Error, Handle, Result, StalledPages, interrupt};

/// Waiting write-backs fill a queue in the kernel that all files need. After this long their pages are dropped, so that
/// all can be answered and no more can come.
const MAX_ANSWER_TIME: Duration = Duration::from_secs(2);
/// Only this many of a file's write-backs wait for other hosts to stop reading. One is enough to keep `munmap` waiting, and
/// a reader may need the rest of that queue for a drop of its own.
const MAX_HELD_FOR_READERS: u64 = 16;
const FIRST_READERS_INTERVAL: Duration = Duration::from_millis(1);
const MAX_READERS_INTERVAL: Duration = Duration::from_millis(200);

/// Changes the file's present bytes into those to be written, or says why that cannot be done. It may run more than once.
pub type Merge = Box<dyn Fn(&mut [u8], Rivals) -> Result<(), &'static str> + Send + Sync>;

/// What other hosts may have done to a file since the pages of a write-back were read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rivals {
    None,
    /// They have written back stores of their own, which may have been made before or after these.
    Stores,
    /// They have made writes that came after these stores.
    LaterWrites,
}

/// One file's write-backs that have yet to be applied. They are numbered from one.
#[derive(Default)]
pub(crate) struct WriteBacks {
    queue: VecDeque<Arc<WriteBack>>,
    applied: u64,
    /// The latest that was answered before it had been applied.
    answered: u64,
    /// The latest whose pages may have outlived their lease.
    uncovered: u64,
    /// They are [overtaken](super::stores), as are any that the present pages still bring.
    pub are_overtaken: bool,
    /// If so, the file's serial when their pages were last current.
    pub overtaken_after: Serial,
    /// Counts the times that the queue has stopped being empty, or has [had its turn](Self::record_turn).
    round: u64,
    /// A thread is applying the first of the queue.
    is_applying: bool,
    /// The round for which meta is being asked whether other hosts' reads wait.
    readers_asked: Option<u64>,
    /// The same, once they do. Other hosts may have been told so too, and then have stores that come after ours.
    readers_wait: Option<u64>,
}

struct WriteBack {
    file: Arc<OpenFile>,
    range: Range<u64>,
    merge: Merge,
    _credit: Option<Credit>,
}

impl WriteBacks {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Whether the kernel takes some pages for written that are only in the queue.
    pub fn has_unapplied_answers(&self) -> bool {
        self.applied < self.answered
    }

    pub fn overtaken_after(&self) -> Option<Serial> {
        self.are_overtaken.then_some(self.overtaken_after)
    }

    /// From now on another host can write before the queued write-backs are applied.
    pub fn uncover(&mut self) {
        self.uncovered = self.latest();
    }

    /// This host has become the owner while no other host had stores waiting, so it need not give the file up for theirs.
    pub fn record_turn(&mut self) {
        (self.round, self.readers_wait) = (self.round + 1, None);
    }

    pub fn latest(&self) -> u64 {
        self.applied + self.queue.len() as u64
    }

    /// The first write-back, and those that continue it. The kernel sends the pages that it drops one at a time.
    fn next_run(&self) -> Vec<Arc<WriteBack>> {
        let first = &self.queue[0];
        let continues = |(last, next): &(&Arc<WriteBack>, &Arc<WriteBack>)| {
            last.range.end == next.range.start
                && next.range.end - first.range.start <= CHUNK
                && Arc::ptr_eq(&last.file, &next.file)
        };
        let count = 1 + self.queue.iter().zip(self.queue.iter().skip(1)).take_while(continues).count();
        self.queue.iter().take(count).cloned().collect()
    }
}

impl State {
    fn may_apply_write_backs(&self) -> bool {
        self.owner.is_some() && !self.is_mode_ending()
    }

    /// Whether another host may have answered write-backs that a read under the present lease would miss.
    pub fn may_miss_stores(&self) -> bool {
        self.write_backs.readers_wait.is_some()
            || (self.mode == LeaseMode::Cached && !self.write_backs.is_empty())
    }

    /// Whether this host may have got the file ahead of other hosts' stores, which were made earlier and have yet to be
    /// applied. It then only applies its own. Any other call gives the file up, and waits for its turn.
    pub fn owns_only_for_stores(&self) -> bool {
        self.owner
            .as_ref()
            .is_some_and(|owner| owner.has_gone_ahead || self.write_backs.readers_wait.is_some())
    }
}

impl Inode {
    /// Waits until the write-backs that have been answered so far are applied, or recorded as dropped.
    pub fn await_write_backs(&self, state: &mut Guard<'_>) -> Result<()> {
        self.await_write_backs_while(state, |_| true)
    }

    pub fn await_write_backs_while(
        &self,
        state: &mut Guard<'_>,
        may_wait: impl Fn(&State) -> bool,
    ) -> Result<()> {
        let answered = state.write_backs.answered;
        self.wait_while(state, |state| state.write_backs.applied < answered && may_wait(state))
    }

    /// Whether a drop must wait until other hosts have stopped reading. Once the lease is running out, it waits for nothing.
    fn must_stop_readers(&self, state: &State) -> bool {
        let is_staying = state.pages.are_staying && state.pages.are_leaving();
        (is_staying || !state.may_apply_write_backs())
            && self.session.allows_pages()
            && !state.write_backs.are_overtaken
    }
}

impl Client {
    /// Writes back at most 16 MiB of a mapping. `merge` is given the part of the range that lies inside the file, so a
    /// write-back never undoes another host's truncation. If `merge` refuses, the write-back fails with `EIO`.
    ///
    /// The stores have returned long ago and no program sees this call's result, so a failure counts as dropped writes.
    pub fn write_back(&self, handle: Handle, offset: u64, length: usize, merge: Merge) -> Result<()> {
        if length > MAX_STEP_BYTES {
            return Err(Errno::INVAL.into());
        }
        let (core, file, range) =
            (&self.core, self.core.handles.writable(handle)?, range_of(offset, length as u64)?);
        let (inode, _credit) = (&file.inode, core.writes.write_back_budget.try_take(length));
        let (has_memory, state) = (_credit.is_some(), &mut inode.state.lock());
        if state.write_backs.is_empty() {
            state.write_backs.round += 1;
            let (core, inode) = (core.clone(), inode.clone());
            self.core.tasks.run(move || core.empty_write_backs(&inode));
        }
        let write_back = WriteBack { file: file.clone(), range: range.clone(), merge, _credit };
        core.record_write_back(inode, state);
        state.save_write_backs();
        state.write_backs.queue.push_back(Arc::new(write_back));
        core.inodes.watch(inode, state);
        if state.pages.keepers.is_any() {
            inode.changed.notify_all();
        }
        if !state.covers_pages() || !inode.session.is_valid() {
            state.write_backs.uncover();
        }
        let number = state.write_backs.latest();
        let must_wait = |state: &State| {
            let may_answer = has_memory
                && state.may_apply_write_backs()
                && !state.pages.are_leaving()
                && inode.session.is_valid();
            state.write_backs.applied < number && !may_answer
        };
        let is_dropping = || core.inodes.invalidator.is_dropping(inode.id);
        let stalls_at = Moment::now() + MAX_ANSWER_TIME;
        let waited =
            inode.wait_while(state, |state| must_wait(state) && !is_dropping() && Moment::now() < stalls_at);
        if must_wait(state) && !is_dropping() {
            state.drop_pages(false);
        }
        let waited = waited.and_then(|()| core.stop_readers(inode, state, number, range));
        if state.write_backs.applied < number {
            state.write_backs.answered = state.write_backs.answered.max(number);
            state.mark_unsynced()?;
        }
        waited.map_err(Error::after_partial_change).and_then(|()| file.check_writes(state))
    }

    /// For bytes that the kernel has lost from its pages, or may have. They count as dropped writes.
    pub fn record_lost_stores(&self, inode: InodeId, cause: &'static str) {
        let Some(inode) = self.core.inodes.get(inode) else { return };
        owner::record_dropped_stores(&inode, &mut inode.state.lock(), Error::io(cause));
    }
}

impl Core {
    /// Waits until no other host can read the file without the write-back `number`, if that can be had.
    fn stop_readers(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        number: u64,
        range: Range<u64>,
    ) -> Result<()> {
        let is_unseen = |state: &State| state.write_backs.applied < number && inode.must_stop_readers(state);
        let round = Some(state.write_backs.round);
        let is_first = is_unseen(state)
            && state.write_backs.readers_wait != round
            && std::mem::replace(&mut state.write_backs.readers_asked, round) != round;
        if is_first {
            // The call does not return while meta is out of reach, and the pages must go when their lease ends.
            let (core, inode) = (self.clone(), inode.clone());
            self.tasks.run(move || core.ask_about_readers(&inode, round, range));
        }
        inode.wait_while(state, |state| {
            let WriteBacks { readers_asked, readers_wait, applied, .. } = state.write_backs;
            let is_held = is_first || (readers_wait != round && number <= applied + MAX_HELD_FOR_READERS);
            is_unseen(state) && readers_asked == round && is_held
        })
    }

    /// Asks meta until other hosts' reads wait, and their pages have gone, or the session has ended. The write-back of `held`
    /// is answered only after this.
    fn ask_about_readers(&self, inode: &Inode, round: Option<u64>, held: Range<u64>) {
        let is_needed =
            |state: &State| Some(state.write_backs.round) == round && !state.write_backs.is_empty();
        let answer_others = |state: &mut State| {
            if is_needed(state) {
                state.write_backs.readers_wait = round;
            }
            inode.changed.notify_all();
        };
        let (mut has_dropped_pages, mut interval) = (false, FIRST_READERS_INTERVAL);
        let mut stalled = StalledPages::Await;
        while is_needed(&inode.state.lock()) {
            match inode.session.call(Operation::CheckReadersWait { inode: inode.id, has_dropped_pages }) {
                // The other host's drop may be waiting for this one.
                Ok(Reply::StillMapped) if !has_dropped_pages => {
                    answer_others(&mut inode.state.lock());
                    let drop_others = self.inodes.invalidator.drop_other_pages.get();
                    has_dropped_pages = drop_others.is_none_or(|it| it(inode.id, held.clone(), stalled));
                    // If only this host's drop has stalled, meta's next answer lets the write-back go.
                    (stalled, interval) = (StalledPages::GoAround, FIRST_READERS_INTERVAL);
                }
                Ok(Reply::StillRead | Reply::StillMapped) => {
                    thread::sleep(interval);
                    interval = MAX_READERS_INTERVAL.min(2 * interval);
                }
                _ => break,
            }
        }
        let state = &mut *inode.state.lock();
        state.write_backs.readers_asked.take_if(|it| Some(*it) == round);
        answer_others(state);
    }

    /// Runs until the file's queue is empty.
    fn empty_write_backs(self: &Arc<Self>, inode: &Arc<Inode>) {
        let state = &mut inode.state.lock();
        while !state.write_backs.is_empty() {
            let outcome =
                self.lease(inode, state, Want::WriteBack).and_then(|()| self.apply_write_backs(inode, state));
            if let Err(error) = outcome {
                inode.changed.wait_while(state, |state| state.write_backs.is_applying);
                let count = state.write_backs.queue.len();
                finish(inode, state, count, if count == 0 { Ok(()) } else { Err(error) });
            }
        }
        if state.errors.has_unreported() {
            let (core, inode) = (self.clone(), inode.clone());
            self.tasks.run(move || core.update_loss_at_meta(&inode, &mut inode.state.lock()));
        }
        // The next lease comes only after the other hosts' stores.
        let Some(round) = state.write_backs.readers_wait else { return };
        // A truncate may hold the drop up, and come to keep a later ownership.
        let give_up = |state: &mut Guard<'_>| {
            let is_due = state.write_backs.readers_wait.is_some();
            is_due.then(|| self.give_up_mode_at_once(inode, state, AfterCommit::Release)).transpose()
        };
        if state.owner.is_some()
            && let Ok(Some(release)) = self.after_dropping_pages(inode, state, give_up)
        {
            Guard::unlocked(state, || inode.session.release(&[release]));
        }
        state.write_backs.readers_wait.take_if(|it| *it == round);
        inode.changed.notify_all();
    }

    /// As [`Inode::await_write_backs`], for a caller that a recall may be waiting for. The task that applies the write-backs
    /// may still be asking meta, behind that recall. So an owner applies them itself.
    pub fn finish_write_backs(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        let answered = state.write_backs.answered;
        loop {
            inode.wait_while(state, |it| it.write_backs.applied < answered && !it.may_apply_write_backs())?;
            self.apply_write_backs(inode, state)?;
            if state.write_backs.applied >= answered {
                return Ok(());
            }
        }
    }

    /// Applies the write-backs that are queued now, for as long as this host owns the file. It asks for no lease, so the
    /// answer to a recall can wait for it.
    pub fn apply_write_backs(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<()> {
        let latest = state.write_backs.latest();
        while state.write_backs.applied < latest && state.may_apply_write_backs() {
            if state.write_backs.is_applying {
                interrupt::wait(&inode.changed, state)?;
                continue;
            }
            let run = state.write_backs.next_run();
            state.write_backs.is_applying = true;
            let outcome = interrupt::shielded(|| self.merge(state, &run));
            state.write_backs.is_applying = false;
            let count = if outcome == Ok(false) { 0 } else { run.len() };
            finish(inode, state, count, outcome.map(drop));
        }
        Ok(())
    }

    /// Returns false if the ownership ended first. That can happen during any wait, so the loop checks after each.
    fn merge(self: &Arc<Self>, state: &mut Guard<'_>, run: &[Arc<WriteBack>]) -> Result<bool> {
        let (file, offset, end) = (&run[0].file, run[0].range.start, run[run.len() - 1].range.end);
        let inode = &file.inode;
        let is_busy = |state: &State| state.owner.as_ref().is_some_and(|owner| owner.is_committing);
        let mut reserved: Option<Credit> = None;
        self.await_locks_in_doubt(inode, state)?;
        while state.may_apply_write_backs() {
            file.check_writes(state)?;
            let range = offset..end.min(state.attributes.size);
            if !inode.session.is_valid() {
                Guard::unlocked(state, || inode.session.wait_until_valid())?;
            } else if range.is_empty() {
                return Ok(true);
            } else if is_busy(state) {
                inode.wait_while(state, is_busy)?;
            } else if !state.pending_appends.is_empty() {
                self.await_appends(inode, state)?;
            } else if let Some(missing) = state.missing_quota(&range) {
                self.ask_for_quota(inode, state, missing)?;
            } else if let Some(mut credit) = self.credit_for(file, state, &mut reserved, &range, 0)?
                && let Some(merged) = self.read_and_merge(inode, state, &range, run)?
            {
                state.mark_unsynced()?;
                for piece in pieces(range) {
                    self.buffer(inode, state, piece, &merged[piece.in_buffer(offset)], &mut credit);
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `None` if the ownership was lost meanwhile. Otherwise the result must be buffered before the state is unlocked.
    fn read_and_merge(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        range: &Range<u64>,
        run: &[Arc<WriteBack>],
    ) -> Result<Option<Buffer>> {
        let (lease_generation, &WriteBacks { applied, uncovered, are_overtaken, .. }) =
            (state.lease_generation, &state.write_backs);
        let rivals = |position| match applied + position < uncovered {
            _ if are_overtaken => Rivals::LaterWrites,
            true => Rivals::Stores,
            false => Rivals::None,
        };
        let merge = |bytes: &mut [u8]| {
            // Even a page that is unchanged counts. Its store may have repeated the next holder's increment.
            if self.bars_stores(inode) {
                return Err("a process that has lost an exclusive lock may have made these stores");
            }
            (0..).zip(run).try_for_each(|(position, write_back)| {
                let [start, end] = [write_back.range.start, write_back.range.end]
                    .map(|offset| (offset.min(range.end) - range.start) as usize);
                (write_back.merge)(&mut bytes[start..end], rivals(position))
            })
        };
        let owner = state.owner.as_mut().expect("the caller owns the file");
        (owner.is_committing, owner.is_draining) = (true, true);
        let epoch = owner.epoch;
        let mut bytes = Buffer::new((range.end - range.start) as usize);
        let outcome = self
            .read_owned(inode, state, range.clone(), &mut bytes)
            .and_then(|()| Guard::unlocked(state, || merge(&mut bytes)).map_err(Error::io));
        if let Some(owner) = state.owner_at(epoch) {
            (owner.is_committing, owner.is_draining) = (false, false);
        }
        inode.changed.notify_all();
        let is_current = state.lease_generation == lease_generation && inode.session.is_valid();
        is_current.then(|| outcome.map(|()| bytes)).transpose()
    }
}

/// Removes the first `count` write-backs from the queue.
fn finish(inode: &Inode, state: &mut State, count: usize, outcome: Result<()>) {
    if let Err(error) = outcome {
        state.note_cause_of_dropped_stores(&error);
        owner::record_dropped_stores(inode, state, error.for_open_file());
        state.drop_pages(true);
    }
    state.write_backs.queue.drain(..count);
    state.write_backs.applied += count as u64;
    state.save();
    inode.changed.notify_all();
}

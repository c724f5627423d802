//! Joins the parts of [split writes](crate::split), so that each chunk changes at once, and an append stays in one piece.
//!
//! This comes before the write has its share of the [memory](crate::memory), since later parts may be holding all of that.

use std::cell::{Cell, LazyCell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_client::{Credit, Handle, InodeId, LongWrite, WriteKind, ZeroCopyBuffer};
use catena_types::{Buffer, Lendable};
use rustix::io::{Errno, Result};

use super::write::Joined;
use super::{AMBIGUOUS, Adapter, ToErrno};
use crate::calls::Call;
use crate::kernel::refusals::Place;
use crate::memory::{HeldRequest, Memory, Staging};
use crate::split::callers::{Hints, SAMPLE_BYTES, Seen, WaitingCall, is_synchronous};
use crate::split::plan::{Caller, Facts, Plan, plan};
use crate::split::progress::Progress;
use crate::split::queue::{Follower, Turn};
use crate::split::steps::{CHUNK, MAX_STEP, steps, steps_for_part};
use crate::split::submission::Submission;
use crate::split::unfinished::Fate;
use crate::split::{MAX_WAIT_FOR_CALLER, Part};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const WAIT_FOR_ROOM: Duration = Duration::from_millis(10);

/// One request's work on a split write.
struct Joining<'work> {
    adapter: &'work Adapter,
    node: u64,
    part: Part,
    call: &'work Call<'work>,
    memory: &'work Memory,
    /// The requests that hold the bytes, in order. Any further bytes are with the `caller`.
    received: Vec<(Range<u64>, Arc<HeldRequest>)>,
    caller: Option<WaitingCall>,
    /// For the buffer in which a step is put together.
    credit: Cell<Option<Credit>>,
    /// Where the steps have got to.
    written: Cell<u64>,
    hold: RefCell<Hold>,
}

/// Whether other hosts' appends wait for the steps.
enum Hold {
    Needless,
    Kept {
        _long_write: Arc<LongWrite>,
    },
    /// They have been let through, because the caller's pages are overdue. This is what [`LongWrite`] resumes with.
    Lapsed {
        end_of_file: Option<u64>,
    },
}

impl Adapter {
    /// Returns `false`, having done nothing, if the request is to be served by itself. Otherwise, unless it fails, it has
    /// called `reply` with the count of bytes written.
    pub fn join_write(
        &self,
        mut part: Part,
        held: &Arc<HeldRequest>,
        call: &Call,
        memory: &Memory,
        reply: &dyn Fn(u32),
    ) -> Result<bool> {
        let node = part.header.node;
        part.header.node = self.nodes.inode(node).0;
        Joining::new(self, node, part, held, call, memory)
            .serve(reply)
            .inspect_err(|_| self.note_failed_write(node, part.header))
    }

    pub fn inode(&self, node: u64) -> InodeId {
        self.nodes.inode(node)
    }

    /// For a part that a dead process has left unanswered: the count to answer with, if that process had written it.
    pub fn count_inherited(&self, part: &Part) -> Option<u32> {
        let (split, bytes) = (&self.split, part.bytes());
        let progress = split.progress.decided_for(part).or_else(|| self.progress_before(part).ok()?)?;
        if progress.written < bytes.end && !progress.is_append {
            split.progress.end(&progress);
            return None;
        }
        Some(self.count_part(progress, part))
    }

    /// The synchronous write of which this is the next part.
    fn progress_before(&self, part: &Part) -> Result<Option<Progress>> {
        let Some(progress) = self.split.progress.before(part) else { return Ok(None) };
        match self.split.is_in_call(&self.inspections, part, progress.call) {
            Some(true) => return Ok(Some(progress)),
            Some(false) => self.split.progress.end(&progress),
            None => {
                self.split.progress.cut_short(progress);
                return Err(Errno::IO);
            }
        }
        Ok(None)
    }

    /// Returns how many of the part's bytes have been written, which must then be its answer.
    fn count_part(&self, progress: Progress, part: &Part) -> u32 {
        let bytes = part.bytes();
        let next = progress.written.clamp(bytes.start, bytes.end);
        self.split.progress.advance(
            progress,
            part,
            if next == bytes.end { next } else { progress.end },
            None,
        );
        (next - bytes.start) as u32
    }
}

impl<'work> Joining<'work> {
    fn new(
        adapter: &'work Adapter,
        node: u64,
        part: Part,
        held: &Arc<HeldRequest>,
        call: &'work Call<'work>,
        memory: &'work Memory,
    ) -> Self {
        let (received, written) = (vec![(part.bytes(), held.clone())], Cell::new(part.transfer.offset));
        let (credit, hold) = (Cell::new(None), RefCell::new(Hold::Needless));
        Self { adapter, node, part, call, memory, received, caller: None, credit, written, hold }
    }

    fn serve(self, reply: &dyn Fn(u32)) -> Result<bool> {
        let (Self { adapter, node, part, .. }, split) = (&self, &self.adapter.split);
        if split.progress.take_miscount(part) {
            tracing::warn!(
                "a write fails with EIO, because it may repeat the end of an append that was stored whole"
            );
            return Err(Errno::IO);
        }
        if let Some(progress) = adapter.progress_before(part)? {
            return self.go_on(progress, reply).map(|()| true);
        }
        // Another thread may still be receiving the part before this one.
        let may_be_later = !is_synchronous(part)
            && (split.limits.gathers(part)
                || split.unfinished.may_include(part)
                || adapter.may_continue_append(*node, part.transfer.offset));
        let (part, _ticket) = (*part, may_be_later.then(|| split.queue.add_later_part(*part)));
        if !self.call.may_be_part && !may_be_later {
            return self.lead(reply);
        }
        if let Turn::Served(outcome) = split.queue.await_turn(&part, Some(&self.received[0].1), || false) {
            return outcome.map(|_| reply(part.transfer.size)).map(|()| true);
        }
        let outcome = self.lead(reply);
        split.queue.leave(&part);
        outcome
    }

    fn look(&self, caller_waits: bool, may_be_append: bool) -> Seen {
        let mut sample = vec![0; SAMPLE_BYTES.min(self.part.transfer.size as usize)];
        if self.received[0].1.copy_written(0, &mut sample).is_err() {
            return Seen::NotFound(Submission::Hidden);
        }
        let hints = Hints { sample: sample.into(), caller_waits, may_be_append };
        self.adapter.split.look(&self.adapter.inspections, self.part, &hints)
    }

    fn is_killed(&self) -> bool {
        self.adapter.split.kills.is_writer_killed(self.part.header)
    }

    /// Serves a request that no unserved part precedes.
    fn lead(mut self, reply: &dyn Fn(u32)) -> Result<bool> {
        let Self { adapter, node, part, .. } = self;
        let earlier = adapter.split.unfinished.take_fate_before(&part);
        let may_go_on = adapter.split.limits.may_go_on(part.transfer.size);
        let may_be_append = (may_go_on || earlier.is_some()) && adapter.may_be_append(node, &part);
        let is_step = u64::from(part.transfer.size) == MAX_STEP && part.bytes().end.is_multiple_of(CHUNK);
        let is_begun = adapter.split.queue.written_of(&part).inspect(|&it| self.written.set(it)).is_some();
        let needs_look = is_begun
            || earlier.is_some()
            || (may_go_on && (may_be_append || !is_step || self.may_end_by(part.bytes().end)?));
        let (began, caller_waits) =
            (Instant::now(), needs_look && part.bytes().end > adapter.highest_size(node));
        loop {
            let is_last_look = began.elapsed() >= MAX_WAIT_FOR_CALLER;
            let seen = if needs_look { self.look(caller_waits, may_be_append) } else { Seen::Whole };
            let caller = match &seen {
                _ if self.is_killed() => Caller::Killed,
                Seen::Whole => Caller::InWholeCall,
                Seen::Waiting(call) => Caller::InSplitCall { is_append: call.is_append },
                Seen::NotFound(submission) => Caller::NotFound(*submission),
            };
            let planned = {
                let (place, kind) = (LazyCell::new(|| self.place()), LazyCell::new(|| self.seen_kind(part)));
                plan(Facts { caller, earlier, may_be_append, is_begun }, || *place, || *kind)
            };
            return match (planned, seen) {
                (Plan::Wait, _) if !is_last_look => {
                    std::thread::sleep(POLL_INTERVAL);
                    continue;
                }
                (Plan::Overwrite, Seen::NotFound(Submission::QueueFull)) if self.lacks_rest_of_chunk() => {
                    // Other requests make room when they end, however long an outage keeps them.
                    let is_stuck =
                        adapter.sizes.queue.in_flight() <= adapter.split.queue.ungathered_writes() as u64;
                    if !(self.call.interrupt.is_raised() || (is_last_look && is_stuck)) {
                        std::thread::sleep(WAIT_FOR_ROOM);
                        continue;
                    }
                    tracing::warn!(
                        "a write fails with EIO, because the kernel's queue has no room for the rest of its chunk"
                    );
                    self.serve_with_followers(Plan::Fail(Errno::IO), Submission::QueueFull, reply)
                }
                (Plan::Serve, Seen::Waiting(waiting)) => {
                    let progress = Progress::new(&part, self.caller.insert(waiting));
                    self.go_on(progress, reply).map(|()| true)
                }
                (Plan::Serve, _) => Ok(false),
                (Plan::Fail(errno), Seen::Whole | Seen::Waiting(_)) => Err(errno),
                (plan, Seen::NotFound(submission)) => self.serve_with_followers(plan, submission, reply),
                (plan, _) => self.serve_with_followers(plan, Submission::Hidden, reply),
            };
        }
    }

    /// Whether the kernel may have yet to send bytes of the chunk in which this request ends.
    fn lacks_rest_of_chunk(&self) -> bool {
        self.adapter.await_queue(InodeId(self.part.header.node), || !self.call.interrupt.is_raised());
        let end = self.adapter.split.queue.open_end(&self.part);
        end.is_some_and(|end| end / CHUNK * CHUNK < self.part.bytes().end)
    }

    /// Serves a part of a synchronous call.
    fn go_on(mut self, progress: Progress, reply: &dyn Fn(u32)) -> Result<()> {
        let (split, bytes) = (&self.adapter.split, self.part.bytes());
        split.queue.leave(&self.part);
        self.written.set(progress.written);
        // An append that was cut short cannot be taken up again, since another host may have appended since.
        let has_work = progress.written < bytes.end
            && (self.caller.is_some() || !(progress.is_append || self.is_killed()));
        if has_work
            && self.caller.is_none()
            && bytes.end < progress.end
            && let Seen::Waiting(waiting) = self.look(true, false)
        {
            self.caller = Some(waiting);
        }
        let (is_answered, is_at_end_of_file) = (Cell::new(false), Cell::new(progress.is_at_end_of_file));
        let answer = || {
            is_answered.set(true);
            reply(
                self.adapter
                    .count_part(progress.written_to(self.written.get(), is_at_end_of_file.get()), &self.part),
            );
        };
        if has_work {
            let end = self.caller.as_ref().map_or(bytes.end, |caller| caller.bytes.end);
            let kind = if progress.is_append { WriteKind::Append } else { WriteKind::Offset };
            let steps = steps_for_part(progress.written..bytes.end, end, progress.is_append);
            let outcome = self.hold_appends_back(&progress, &steps).and_then(|long_write| {
                is_at_end_of_file.set(long_write.is_some());
                self.keep_hold(long_write);
                self.write_steps(&steps, Some(kind), &answer)
            });
            if let Err(errno) = outcome.inspect_err(|_| split.long_writes.end(&self.part))
                && self.written.get() == bytes.start
            {
                split.progress.end(&progress);
                return Err(errno);
            }
        }
        if !is_answered.get() {
            answer();
        }
        Ok(())
    }

    fn may_end_by(&self, offset: u64) -> Result<bool> {
        self.adapter.client.may_end_by(Handle(self.part.transfer.handle), offset).errno()
    }

    /// Begins a [`LongWrite`] if the file may end with one of the `steps`, other than at the end of the call.
    fn begin_long_write(&self, steps: &[Range<u64>], call_end: u64) -> Result<Option<LongWrite>> {
        match steps.iter().rfind(|step| step.end < call_end) {
            Some(step) if self.may_end_by(step.end)? => self
                .adapter
                .client
                .begin_long_write(Handle(self.part.transfer.handle), None)
                .errno()
                .map(Some),
            _ => Ok(None),
        }
    }

    /// For the next `steps` of a synchronous call. Keep the result until they have been written.
    fn hold_appends_back(&self, progress: &Progress, steps: &[Range<u64>]) -> Result<Option<Arc<LongWrite>>> {
        let (Self { adapter, part, .. }, kept) = (self, &self.adapter.split.long_writes);
        let resume = || adapter.client.begin_long_write(Handle(part.transfer.handle), Some(progress.written));
        let long_write = match kept.of(part) {
            _ if progress.is_append => None,
            _ if !progress.is_at_end_of_file => self.begin_long_write(steps, progress.end)?.map(Arc::new),
            None => Some(Arc::new(resume().errno()?)),
            long_write => long_write,
        };
        match long_write.clone().filter(|_| steps.last().is_some_and(|step| step.end < progress.end)) {
            Some(long_write) => kept.keep(part, long_write),
            None => kept.end(part),
        }
        Ok(long_write)
    }

    fn keep_hold(&self, long_write: Option<Arc<LongWrite>>) {
        self.hold.replace(long_write.map_or(Hold::Needless, |_long_write| Hold::Kept { _long_write }));
    }

    /// Lets appends through while the step at `offset` waits for its bytes.
    fn let_hold_lapse(&self, offset: u64) {
        if matches!(*self.hold.borrow(), Hold::Kept { .. }) {
            let end_of_file = self.may_end_by(offset).unwrap_or(true).then_some(offset);
            self.adapter.split.long_writes.end(&self.part);
            self.hold.replace(Hold::Lapsed { end_of_file });
        }
    }

    /// The next step then fails if it would replace a record.
    fn resume_hold(&self) -> Result<()> {
        let Hold::Lapsed { end_of_file } = *self.hold.borrow() else { return Ok(()) };
        let handle = Handle(self.part.transfer.handle);
        self.keep_hold(Some(Arc::new(self.adapter.client.begin_long_write(handle, end_of_file).errno()?)));
        Ok(())
    }

    /// Gives one outcome to this request, to the parts that have come after it, and to those that are yet to come.
    fn serve_with_followers(
        mut self,
        plan: Plan,
        submission: Submission,
        reply: &dyn Fn(u32),
    ) -> Result<bool> {
        let Self { adapter, part, call, .. } = self;
        let (split, may_have_followers) = (&adapter.split, !is_synchronous(&part));
        if may_have_followers {
            adapter.await_queue(InodeId(part.header.node), || !call.interrupt.is_raised());
        }
        let (plan, has_all) = match call.interrupt.is_raised() {
            true => (Plan::Fail(Errno::IO), false),
            false => (plan, submission == Submission::Finished),
        };
        let concerns_later_parts = !has_all
            && match plan {
                Plan::Overwrite => false,
                Plan::Join => {
                    submission == Submission::Hidden
                        || matches!(self.place(), Place::AtSize | Place::AtPassedSize)
                }
                _ => true,
            };
        let mut unfinished = None;
        let mut note_last = |last: &Part| {
            if concerns_later_parts && split.limits.may_go_on(last.transfer.size) {
                split.unfinished.note(unfinished.insert(*last), None);
            }
        };
        let (mut followers, is_open) = if may_have_followers {
            split.queue.gather(
                &part,
                plan == Plan::Overwrite && submission == Submission::QueueFull,
                note_last,
            )
        } else {
            note_last(&part);
            (Vec::new(), false)
        };
        let is_alone =
            followers.is_empty() && unfinished.is_none() && self.written.get() == part.transfer.offset;
        let outcome = match plan {
            Plan::Overwrite | Plan::Join if is_alone => return Ok(false),
            Plan::Overwrite => self.write_gathered(&mut followers, Some(WriteKind::Offset), is_open),
            Plan::Join => {
                let is_plain = !followers.is_empty() && self.seen_kind(part) == WriteKind::Offset;
                self.write_gathered(&mut followers, is_plain.then_some(WriteKind::Offset), false)
            }
            Plan::Extend(otherwise) => self
                .write_gathered(&mut followers, Some(WriteKind::Unknown), false)
                .map_err(|errno| if errno == AMBIGUOUS { otherwise } else { errno }),
            Plan::Fail(errno) => Err(errno),
            Plan::Wait | Plan::Serve => Err(Errno::IO),
        };
        match (unfinished, outcome) {
            (None, _) => {}
            (Some(last), Ok(())) => split.unfinished.note(&last, Some(Fate::Stored)),
            // A synchronous call ends at its first error.
            (Some(last), Err(_)) if !may_have_followers => split.unfinished.forget(last.transfer.handle),
            (Some(last), Err(AMBIGUOUS)) => split.unfinished.note(&last, Some(Fate::Refused)),
            (Some(last), Err(_)) => split.unfinished.note(&last, Some(Fate::Failed)),
        }
        // The followers get their requests back before they wake.
        self.received.truncate(1);
        let outcome_of = |part: Part| if part.bytes().end <= self.written.get() { Ok(()) } else { outcome };
        for follower in followers {
            match outcome_of(follower.part) {
                Ok(()) if follower.part.bytes().end > self.written.get() => {
                    follower.give_back(self.written.get())
                }
                outcome => follower.finish(outcome.map(|()| Vec::new())),
            }
        }
        outcome_of(part).map(|()| reply(part.transfer.size)).map(|()| true)
    }

    /// If the call `is_open`, only its whole chunks are written. Their answers make room for its further parts.
    fn write_gathered(
        &mut self,
        followers: &mut Vec<Follower>,
        kind: Option<WriteKind>,
        mut is_open: bool,
    ) -> Result<()> {
        let Self { adapter, node, part, .. } = *self;
        for follower in followers.iter() {
            self.received.push((follower.part.bytes(), follower.held.clone().ok_or(Errno::NOMEM)?));
        }
        // The last part may have been sent since the plan was made.
        if !followers.is_empty() && self.is_killed() {
            return Err(Errno::INTR);
        }
        if kind == Some(WriteKind::Offset) {
            // The thread's next call may be an append that begins where this one ends.
            let goes_on = |it: &&Follower| {
                !adapter.may_be_append(node, &it.part) || self.seen_kind(it.part) == WriteKind::Offset
            };
            let count = followers.iter().take_while(goes_on).count();
            is_open &= count == followers.len();
            // The others get their requests back before they wake.
            self.received.truncate(1 + count);
            followers.truncate(count);
        }
        let last = followers.last().map_or(part, |last| last.part);
        let end = if is_open { last.bytes().end / CHUNK * CHUNK } else { last.bytes().end };
        let steps = steps(self.written.get()..end.max(part.bytes().end));
        let kind = match &steps[..] {
            [first, _, ..] if kind.is_none() => {
                Some(adapter.classify_joined(node, &part.for_bytes(first), &self.assemble(first)?.bytes))
            }
            _ => kind,
        };
        if kind == Some(WriteKind::Offset) {
            self.keep_hold(self.begin_long_write(&steps, last.bytes().end)?.map(Arc::new));
        }
        self.write_steps(&steps, kind, &|| ())
    }

    fn place(&self) -> Place {
        self.adapter.place(self.node, self.part.transfer.offset, self.part.header.unique)
    }

    /// The kind of the write for which the caller is seen to have made `part`.
    fn seen_kind(&self, part: Part) -> WriteKind {
        let assembled = self.assemble(&part.bytes());
        assembled.map_or(WriteKind::Unknown, |buffer| self.adapter.seen_kind(self.node, &part, &buffer.bytes))
    }

    /// Calls `accepted` once the last step can no longer fail. The steps end early at a bad address of the caller's.
    fn write_steps(&self, steps: &[Range<u64>], kind: Option<WriteKind>, accepted: &dyn Fn()) -> Result<()> {
        let to_assemble =
            steps.iter().filter(|step| self.in_place(step).is_none()).map(|step| step.end - step.start);
        let longest = to_assemble.max().unwrap_or(0) as usize;
        self.credit.set(self.memory.take_for_joining(longest, InodeId(self.part.header.node), self.call)?);
        if steps.len() > 1 && kind != Some(WriteKind::Offset) {
            let record = self.collect(steps)?;
            return self.write_step(steps[0].start, &record, kind, &|| ());
        }
        for (index, step) in steps.iter().enumerate() {
            let buffer = self.assemble(step)?;
            self.resume_hold()?;
            let is_last = index + 1 == steps.len();
            match self.write_step(step.start, &buffer, kind, if is_last { accepted } else { &|| () }) {
                // That error would say that nothing has changed.
                Err(AMBIGUOUS) if index > 0 => return Err(Errno::IO),
                outcome => outcome?,
            }
            if self.written.get() < step.end {
                break;
            }
        }
        Ok(())
    }

    fn write_step(
        &self,
        start: u64,
        step: &ZeroCopyBuffer,
        kind: Option<WriteKind>,
        accepted: &dyn Fn(),
    ) -> Result<()> {
        let joined = self.part.for_bytes(&(start..start + step.bytes.len() as u64));
        let note = || {
            self.written.set(joined.bytes().end);
            accepted();
        };
        self.adapter.write_joined(self.node, &joined, &step.bytes, Some(step), Joined::Yes(kind), &note)
    }

    /// Puts together a write of several steps that may be an append, so that no failure can leave a part of it.
    fn collect(&self, steps: &[Range<u64>]) -> Result<ZeroCopyBuffer> {
        let length = (steps[steps.len() - 1].end - steps[0].start) as usize;
        let fill = |mut staging: std::io::Result<Staging>| {
            for step in steps {
                let Ok(filled) = &mut staging else { break };
                let bytes = self.assemble(step)?.bytes;
                staging = filled.extend(&bytes).and(staging);
                if (bytes.len() as u64) < step.end - step.start {
                    break;
                }
            }
            Ok(staging.and_then(Staging::finish))
        };
        let bytes = match fill(Staging::new(self.memory, length))? {
            Ok(bytes) => bytes,
            Err(error) => {
                tracing::warn!(
                    length,
                    "a long append exceeds `call-memory-mib`, since no temporary file can hold it: {error}"
                );
                let turn = self.memory.take_turn_beyond_budget(self.call)?;
                fill(Staging::in_memory(turn, length))?.map_err(|_| Errno::NOMEM)?
            }
        };
        Ok(ZeroCopyBuffer { memory_bytes: bytes.len(), bytes })
    }

    /// The step's bytes, if one request has them all in memory.
    fn in_place(&self, step: &Range<u64>) -> Option<ZeroCopyBuffer> {
        let (bytes, held) =
            self.received.iter().find(|(bytes, _)| bytes.start <= step.start && step.end <= bytes.end)?;
        held.written_in_place((step.start - bytes.start) as usize..(step.end - bytes.start) as usize)
    }

    fn assemble(&self, step: &Range<u64>) -> Result<ZeroCopyBuffer> {
        if let Some(buffer) = self.in_place(step) {
            return Ok(buffer);
        }
        let length = (step.end - step.start) as usize;
        let (mut buffer, mut filled) = (Buffer::new(length), 0);
        for (bytes, held) in
            self.received.iter().filter(|(bytes, _)| bytes.start < step.end && step.start < bytes.end)
        {
            let end = (bytes.end.min(step.end) - step.start) as usize;
            held.copy_written(step.start.saturating_sub(bytes.start) as usize, &mut buffer[filled..end])?;
            filled = end;
        }
        if filled < length {
            let (caller, offset, began) =
                (self.caller.clone().ok_or(Errno::IO)?, step.start + filled as u64, Instant::now());
            let copy = move || {
                let copied = caller.copy(offset, &mut buffer[filled..])?;
                buffer.truncate(filled + copied);
                Ok(buffer)
            };
            let may_wait = || {
                // A caller whose pages are slow to come must not keep the memory from other writes.
                self.credit.take();
                if began.elapsed() >= MAX_WAIT_FOR_CALLER {
                    self.let_hold_lapse(step.start);
                }
                !self.call.interrupt.is_raised()
            };
            buffer = self
                .adapter
                .inspections
                .run_while(self.part.header, copy, may_wait)
                .unwrap_or(Err(Errno::IO))?;
            // The kernel can take a killed process's memory early, which looks like a bad address.
            if buffer.len() < length && self.is_killed() {
                return Err(Errno::IO);
            }
        }
        Ok(ZeroCopyBuffer { bytes: buffer.freeze_lendable(), memory_bytes: Buffer::allocated_for(length) })
    }
}

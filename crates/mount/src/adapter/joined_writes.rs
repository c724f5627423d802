//! Joins the parts of [split writes](crate::split), so that each chunk changes at once, and an append stays in one piece.
//!
//! This comes before the write has its share of the [memory](crate::memory), since later parts may be holding all of that.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_client::{Credit, Handle, InodeId, WriteKind, ZeroCopyBuffer};
use catena_types::Buffer;
use rustix::io::{Errno, Result};

use super::write::Joined;
use super::{AMBIGUOUS, Adapter, ToErrno};
use crate::calls::Call;
use crate::memory::{HeldRequest, Memory};
use crate::split::callers::{SAMPLE_BYTES, Seen, WaitingCall, is_synchronous};
use crate::split::progress::Progress;
use crate::split::queue::{Follower, Turn};
use crate::split::steps::{CHUNK, MAX_STEP, steps, steps_for_part};
use crate::split::{MAX_WAIT_FOR_CALLER, Part};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Lets a handover begin between two appends.
const PAUSE_FOR_HANDOVER: Duration = Duration::from_millis(5);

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
        let (split, node) = (&self.split, part.header.node);
        part.header.node = self.nodes.inode(node).0;
        if let Some(progress) = split.progress.before(&part) {
            if split.is_in_call(&self.inspections, &part, progress.call) != Some(false) {
                return Joining::new(self, node, part, held, call, memory)
                    .go_on(progress, reply)
                    .map(|()| true);
            }
            split.progress.end(&progress);
        }
        // If a later part of an append were served alone, it could replace another host's record.
        let may_be_later = !is_synchronous(&part) && self.may_continue_append(node, part.transfer.offset);
        let later_part = may_be_later.then(|| split.queue.add_later_part(part));
        if !call.may_be_part && later_part.is_none() {
            return Ok(false);
        }
        if let Turn::Served(outcome) = split.queue.await_turn(&part, Some(held), || true) {
            return outcome.map(|_| reply(part.transfer.size)).map(|()| true);
        }
        let outcome = Joining::new(self, node, part, held, call, memory).lead(reply);
        split.queue.leave(&part);
        outcome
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
        Self { adapter, node, part, call, memory, received, caller: None, credit: Cell::new(None), written }
    }

    fn look(&self, caller_waits: bool) -> Result<Seen> {
        let mut sample = vec![0; SAMPLE_BYTES.min(self.part.transfer.size as usize)];
        self.received[0].1.copy_written(0, &mut sample)?;
        self.adapter.split.look(&self.adapter.inspections, self.part, &sample, caller_waits)
    }

    fn lead(mut self, reply: &dyn Fn(u32)) -> Result<bool> {
        let Self { adapter, node, part, .. } = self;
        let began = Instant::now();
        let may_be_append = adapter.may_be_append(node, &part);
        let is_step = u64::from(part.transfer.size) == MAX_STEP && part.bytes().end.is_multiple_of(CHUNK);
        if !adapter.split.limits.may_go_on(part.transfer.size) || (is_step && !may_be_append) {
            return Ok(false);
        }
        let caller_waits = part.bytes().end > adapter.highest_size(node);
        let mut seen = self.look(caller_waits)?;
        while may_be_append
            && matches!(seen, Seen::QueueFull)
            && began.elapsed() < MAX_WAIT_FOR_CALLER
            && !self.is_plain(part)?
        {
            std::thread::sleep(POLL_INTERVAL);
            seen = self.look(caller_waits)?;
        }
        match seen {
            Seen::Whole => Ok(false),
            Seen::Waiting(waiting) => {
                let progress = Progress::new(&part, self.caller.insert(waiting));
                self.go_on(progress, reply).map(|()| true)
            }
            seen => self.write_with_followers(may_be_append, &seen, reply),
        }
    }

    /// Serves a part of a synchronous call.
    fn go_on(mut self, progress: Progress, reply: &dyn Fn(u32)) -> Result<()> {
        let (split, bytes) = (&self.adapter.split, self.part.bytes());
        split.queue.leave(&self.part);
        self.written.set(progress.written);
        // An append that was cut short cannot be taken up again, since another host may have appended since.
        let has_work = progress.written < bytes.end && (self.caller.is_some() || !progress.is_append);
        if has_work
            && self.caller.is_none()
            && bytes.end < progress.end
            && let Seen::Waiting(waiting) = self.look(true)?
        {
            self.caller = Some(waiting);
        }
        let is_answered = Cell::new(false);
        let answer = || {
            let (written, next) = (self.written.get(), self.written.get().min(bytes.end));
            split.progress.advance(
                progress.written_to(written),
                if next == bytes.end { next } else { progress.end },
                None,
            );
            if progress.is_append && next == progress.end && split.is_quiescing.load(Relaxed) {
                std::thread::sleep(PAUSE_FOR_HANDOVER);
            }
            is_answered.set(true);
            reply((next - bytes.start) as u32);
        };
        if has_work {
            let end = self.caller.as_ref().map_or(bytes.end, |caller| caller.bytes.end);
            let kind = if progress.is_append { WriteKind::Append } else { WriteKind::Offset };
            let steps = steps_for_part(progress.written..bytes.end, end, progress.is_append);
            if let Err(errno) = self.write_steps(&steps, Some(kind), &answer)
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

    /// Serves an asynchronous call from its first part.
    fn write_with_followers(mut self, may_be_append: bool, seen: &Seen, reply: &dyn Fn(u32)) -> Result<bool> {
        let Self { adapter, node, part, .. } = self;
        let is_submitted = matches!(seen, Seen::Submitted);
        adapter.await_queue(InodeId(part.header.node), || !self.call.interrupt.is_raised());
        let mut followers = adapter.split.queue.gather(&part);
        if followers.is_empty() && is_submitted && !self.call.interrupt.is_raised() {
            return Ok(false);
        }
        let mut write = |followers: &mut Vec<Follower>| {
            for follower in followers.iter() {
                self.received.push((follower.part.bytes(), follower.held.clone().ok_or(Errno::NOMEM)?));
            }
            let is_plain = !may_be_append || self.is_plain(part)?;
            if is_plain {
                // The thread's next call may be an append that begins where this one ends.
                let goes_on = |it: &&Follower| {
                    !adapter.may_be_append(node, &it.part) || self.is_plain(it.part) == Ok(true)
                };
                let count = followers.iter().take_while(goes_on).count();
                // The others get their requests back before they wake.
                self.received.truncate(1 + count);
                followers.truncate(count);
            }
            let last = followers.last().map_or(part, |last| last.part);
            if matches!(seen, Seen::Pinning) || self.call.interrupt.is_raised() || !(is_plain || is_submitted)
            {
                adapter.split.queue.refuse_after(last, Errno::IO);
                return Err(Errno::IO);
            }
            self.write_steps(
                &steps(part.bytes().start..last.bytes().end),
                is_plain.then_some(WriteKind::Offset),
                &|| (),
            )
        };
        let outcome = write(&mut followers);
        let outcome_of = |part: Part| if part.bytes().end <= self.written.get() { Ok(()) } else { outcome };
        for follower in followers {
            let outcome = outcome_of(follower.part);
            follower.finish(outcome.map(|()| Vec::new()));
        }
        outcome_of(part).map(|()| reply(part.transfer.size)).map(|()| true)
    }

    /// Whether the caller is seen to have made `part` for a write that is no append.
    fn is_plain(&self, part: Part) -> Result<bool> {
        let buffer = self.assemble(&part.bytes(), true)?;
        Ok(self.adapter.is_seen_at_offset(self.node, &part, &buffer.bytes))
    }

    /// Calls `accepted` once the last step can no longer fail. The steps end early at a bad address of the caller's.
    fn write_steps(
        &self,
        steps: &[Range<u64>],
        mut kind: Option<WriteKind>,
        accepted: &dyn Fn(),
    ) -> Result<()> {
        let Self { adapter, node, part, .. } = *self;
        let mut long_append = None;
        let to_assemble =
            steps.iter().filter(|step| self.in_place(step).is_none()).map(|step| step.end - step.start);
        self.credit
            .set(Some(self.memory.take_for_joining(to_assemble.max().unwrap_or(0) as usize, self.call)?));
        for (index, step) in steps.iter().enumerate() {
            let buffer = self.assemble(step, long_append.is_none())?;
            let bytes = step.start..step.start + buffer.bytes.len() as u64;
            let joined = part.for_bytes(&bytes);
            if index == 0 && steps.len() > 1 {
                kind = kind.or_else(|| Some(adapter.classify_joined(node, &joined, &buffer.bytes)));
                if kind != Some(WriteKind::Offset) {
                    long_append =
                        Some(adapter.client.begin_long_append(Handle(part.transfer.handle)).errno()?);
                }
            }
            let note = || {
                self.written.set(bytes.end);
                if index + 1 == steps.len() {
                    accepted();
                }
            };
            match adapter.write_joined(node, &joined, &buffer.bytes, Some(&buffer), Joined::Yes(kind), &note)
            {
                // That error would say that nothing has changed.
                Err(AMBIGUOUS) if index > 0 => return Err(Errno::IO),
                outcome => outcome?,
            }
            if bytes != *step {
                break;
            }
            // A write of unknown kind has gone to its offset, and nobody else can write meanwhile.
            kind = kind.filter(|&kind| kind == WriteKind::Append).or(Some(WriteKind::Offset));
        }
        Ok(())
    }

    /// The step's bytes, if one request has them all in memory.
    fn in_place(&self, step: &Range<u64>) -> Option<ZeroCopyBuffer> {
        let (bytes, held) =
            self.received.iter().find(|(bytes, _)| bytes.start <= step.start && step.end <= bytes.end)?;
        held.written_in_place((step.start - bytes.start) as usize..(step.end - bytes.start) as usize)
    }

    /// Unless `is_patient`, another host may be waiting, so the caller's pages are awaited for a limited time.
    fn assemble(&self, step: &Range<u64>, is_patient: bool) -> Result<ZeroCopyBuffer> {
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
                !self.call.interrupt.is_raised() && (is_patient || began.elapsed() < MAX_WAIT_FOR_CALLER)
            };
            buffer = self
                .adapter
                .inspections
                .run_while(self.part.header, copy, may_wait)
                .unwrap_or(Err(Errno::IO))?;
        }
        Ok(ZeroCopyBuffer { bytes: buffer.freeze(), memory_bytes: Buffer::allocated_for(length) })
    }
}

//! Serves the parts of [split reads](crate::split), so that each chunk's bytes come from one version.

use std::fs::File;
use std::ops::Range;

use catena_client::{Handle, InodeId, ReadKind};
use rustix::io::{Errno, Result};

use super::cut_reads::may_be_cut;
use super::gathered_reads::Earlier;
use super::{Adapter, ToErrno};
use crate::calls::Call;
use crate::fuse::MAX_DATA_BYTES;
use crate::memory::{Memory, ReadData};
use crate::split::Part;
use crate::split::callers::{Hints, Seen, WaitingCall, is_synchronous};
use crate::split::progress::Progress;
use crate::split::queue::Turn;
use crate::split::steps::{CHUNK, StepReader, length_of, steps};
use crate::split::submission::Submission;

impl Adapter {
    /// Reads the bytes of a program's request, which is usually its whole call.
    pub(super) fn read_part(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let mut filled =
            self.read_in_turn(part, call, memory).inspect_err(|_| self.keep_place(part, call))?;
        self.split.answers.conform(&part, &mut filled.parts)?;
        Ok(filled)
    }

    /// Call when a read has failed. If a handover has suspended it, its later parts are then suspended too.
    pub(super) fn keep_place(&self, part: Part, call: &Call) {
        if call.may_be_part && call.suspended_by().is_some() {
            self.split.queue.keep_place(part);
        }
    }

    fn read_in_turn(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let least_size =
            self.least_size(&part).inspect(|&size| self.split.queue.note_least_size(&part, size));
        if call.may_be_part
            && let Turn::Served(outcome) =
                self.split.queue.await_turn(&part, None, || call.interrupt.is_raised())
        {
            return outcome.map(ReadData::uncharged);
        }
        let mut filled = self.lead_read(part, call, memory)?;
        if !may_be_cut(&part, least_size, &filled.parts) {
            return Ok(filled);
        }
        // The raise can wait for a truncate, and that for a page read which needs this read's share of the memory.
        filled = ReadData::uncharged(std::mem::take(&mut filled.parts));
        self.refuse_if_cut(&part).map(|()| filled)
    }

    /// Serves a request that no unserved part precedes.
    fn lead_read(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let (split, size) = (&self.split, part.transfer.size);
        let progress = split.progress.before(&part);
        if let Some(progress) = progress
            && let Some(reader) = split.progress.take_reader(&progress)
            && split.is_in_call(&self.inspections, &part, progress.call) == Some(true)
        {
            return self.read_on(part, progress, reader, call, memory);
        }
        let progress = progress.or_else(|| split.progress.decided_for(&part));
        progress.filter(|it| !split.progress.is_inherited(it.call)).inspect(|it| split.progress.end(it));
        let may_tear = split.limits.may_go_on(size)
            && !part.bytes().end.is_multiple_of(CHUNK)
            && !self.client.is_immutable(InodeId(part.header.node));
        // The kernel would turn the error of a synchronous call's later part into a short count.
        let may_end_early = || !split.is_busy(&part);
        let seam = split.seams.before(&part);
        let mut alone = None;
        if progress.is_none() && seam.is_none() {
            let is_long = split.limits.is_long(size);
            if !(may_tear || (is_long && may_end_early())) {
                return self.read_alone(part, call, memory);
            }
            // A short request is seldom a part. One that meets the end of the file needs no look at its caller.
            if !(is_long || (call.may_be_part && split.queue.has_follower(&part))) {
                let filled = self.fetch(part, part.bytes(), call, memory)?;
                if filled.length() < size as usize {
                    self.leave_queue(&part, call);
                    return Ok(filled);
                }
                alone = Some(ReadData::uncharged(filled.parts));
            }
        }
        let submission = match split.look(&self.inspections, part, &Hints::default()) {
            Seen::Waiting(waiting) => {
                split.queue.leave(&part);
                let reader = self.begin_reading(part, &waiting, call, memory)?;
                return self.read_on(part, Progress::new(&part, &waiting), reader, call, memory);
            }
            Seen::NotFound(submission) => Some(submission),
            Seen::Whole => None,
        };
        let is_submitting = matches!(submission, Some(Submission::Pinning | Submission::QueueFull));
        if !is_synchronous(&part) && (seam.is_some() || (may_tear && submission.is_some())) {
            // A wrong guess that a busy thread has sent all its parts would tear a chunk. A needless seam costs a repeated read.
            let is_open =
                is_submitting || (submission == Some(Submission::Busy) && split.limits.is_long(size));
            return self.read_for_followers(part, Earlier { seam, alone }, is_open, call, memory);
        }
        self.leave_queue(&part, call);
        match alone {
            Some(filled) => Ok(filled),
            None if is_submitting && may_tear => Err(Errno::IO),
            None => self.fetch(part, part.bytes(), call, memory),
        }
    }

    fn leave_queue(&self, part: &Part, call: &Call) {
        if call.may_be_part {
            self.split.queue.leave(part);
        }
    }

    fn read_alone(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        self.leave_queue(&part, call);
        self.fetch(part, part.bytes(), call, memory)
    }

    fn fetch(&self, part: Part, bytes: Range<u64>, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let (handle, length) = (Handle(part.transfer.handle), (bytes.end - bytes.start) as usize);
        let kind =
            if part.transfer.flags & libc::O_DIRECT == 0 { ReadKind::Buffered } else { ReadKind::Direct };
        let fill = || self.client.read_parts(handle, bytes.start, length, kind).errno();
        // The rest of the last chunk may exceed the longest request, but a longer request is still refused.
        let filled = memory.read(length.min(MAX_DATA_BYTES.max(part.transfer.size as usize)), call, fill)?;
        self.show_read(InodeId(part.header.node), bytes.start, filled)
    }

    /// Takes the bytes of `part` from `reader`. What that keeps, less than a chunk, is charged to no budget: the caller's
    /// next part may wait for a page fault, and so for other reads.
    pub(super) fn read_step(
        &self,
        part: Part,
        reader: &mut StepReader,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<ReadData> {
        let mut filled = ReadData::uncharged(Vec::new());
        filled.parts = reader.take(part.transfer.size as usize, |step| {
            filled = self.fetch(part, step, call, memory)?;
            Ok(std::mem::take(&mut filled.parts))
        })?;
        Ok(filled)
    }

    /// An earlier process may have served the start of this chunk. If the file has changed since, the caller is given that
    /// start again, from the present version. A call with a vector ends short instead, since only the kernel knows its addresses.
    fn begin_reading(
        &self,
        part: Part,
        waiting: &WaitingCall,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<StepReader> {
        let served = (part.transfer.offset / CHUNK * CHUNK).max(waiting.bytes.start)..part.transfer.offset;
        let mut reader = StepReader::new(served.start..waiting.bytes.end);
        if served.is_empty() {
            return self.cover_later_parts(part, waiting, &mut reader, call, memory).map(|()| reader);
        }
        let present = self.read_step(part.for_bytes(&served), &mut reader, call, memory)?.joined();
        // Opened while the caller is sure to wait, so that an inspection which is given up cannot write to its next program.
        let open = move || File::options().write(true).open(format!("/proc/{}/mem", part.header.pid)).ok();
        let may_write = waiting.has_fixed_buffer && self.split.progress.is_inherited(waiting.id);
        let (buffers, waiting) =
            (may_write.then(|| self.inspections.run(part.header, open)).flatten(), waiting.clone());
        let bring_up_to_date = move || {
            let mut given = vec![0; present.len()];
            waiting.copy(served.start, &mut given).ok()?;
            // If the file ends inside the served bytes by now, the call keeps them, and ends.
            let is_whole = present.len() as u64 == served.end - served.start;
            if given == present || !is_whole {
                Some(())
            } else {
                waiting.replace(&buffers?, served.start, &present)
            }
        };
        // Only a caller that will never use its buffer again is answered before that has ended.
        let may_wait = || !self.split.kills.is_killed(part.header.pid);
        self.inspections.run_while(part.header, bring_up_to_date, may_wait).flatten().ok_or(Errno::IO)?;
        Ok(reader)
    }

    /// Reads all of a call at its first part, since only that part's error reaches the caller. The bytes for which there is no
    /// memory are read again for their own parts.
    fn cover_later_parts(
        &self,
        part: Part,
        waiting: &WaitingCall,
        reader: &mut StepReader,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<()> {
        let own_end = part.bytes().end.next_multiple_of(CHUNK);
        if waiting.bytes.end <= own_end {
            return Ok(());
        }
        for step in steps(part.transfer.offset..waiting.bytes.end) {
            let take_memory = || memory.try_take_for_later_parts((step.end - step.start) as usize);
            let credit = reader.is_next(&step).then(take_memory).flatten();
            let step = if credit.is_some() { step } else { own_end.clamp(step.start, step.end)..step.end };
            let fetched = self.fetch(part, step.clone(), call, memory)?.parts;
            let meets_end = (length_of(&fetched) as u64) < step.end - step.start;
            if credit.is_some() {
                reader.add(step, fetched, credit);
            }
            if meets_end {
                break;
            }
        }
        Ok(())
    }

    fn read_on(
        &self,
        part: Part,
        progress: Progress,
        mut reader: StepReader,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<ReadData> {
        self.split.queue.leave(&part);
        let filled = self.read_step(part, &mut reader, call, memory);
        let next = match &filled {
            Ok(filled) if filled.length() == part.transfer.size as usize => part.bytes().end,
            // It is served again if the handover is called off.
            Err(_) if call.suspended_by().is_some() => part.bytes().start,
            _ => progress.end,
        };
        self.split.progress.advance(progress, &part, next, Some(reader));
        filled
    }
}

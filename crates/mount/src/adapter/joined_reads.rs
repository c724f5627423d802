//! Serves the parts of [split reads](crate::split), so that each chunk's bytes come from one version.

use std::ops::Range;

use catena_client::{Handle, InodeId, ReadKind};
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::calls::Call;
use crate::fuse::MAX_DATA_BYTES;
use crate::memory::{Memory, ReadData};
use crate::split::Part;
use crate::split::callers::{Seen, WaitingCall};
use crate::split::progress::Progress;
use crate::split::queue::Turn;
use crate::split::steps::{CHUNK, StepReader};

impl Adapter {
    /// Reads the bytes of a program's request, which is usually its whole call.
    pub(super) fn read_part(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let (split, size) = (&self.split, part.transfer.size);
        if call.may_be_part
            && let Turn::Served(outcome) = split.queue.await_turn(&part, None, || !call.interrupt.is_raised())
        {
            return outcome.map(ReadData::uncharged);
        }
        let progress = split.progress.before(&part);
        if let Some(progress) = progress
            && let Some(reader) = split.progress.take_reader(&progress)
            && split.is_in_call(&self.inspections, &part, progress.call) == Some(true)
        {
            return self.read_on(part, progress, reader, call, memory);
        }
        progress.inspect(|progress| split.progress.end(progress));
        let may_tear = split.limits.may_go_on(size)
            && !part.bytes().end.is_multiple_of(CHUNK)
            && !self.client.is_immutable(InodeId(part.header.node));
        // A short request is seldom a part. One that meets the end of the file needs no look at its caller.
        let mut alone = None;
        if progress.is_none() && !(may_tear && split.limits.gathers(&part)) {
            let filled = self.read_alone(part, call, memory)?;
            if !may_tear || filled.length() < size as usize {
                return Ok(filled);
            }
            alone = Some(ReadData::uncharged(filled.parts));
        }
        match (split.look(&self.inspections, part, &[], false)?, alone) {
            (Seen::Waiting(waiting), _) => {
                split.queue.leave(&part);
                let reader = self.begin_reading(part, &waiting, call, memory)?;
                self.read_on(part, Progress::new(&part, &waiting), reader, call, memory)
            }
            (_, Some(filled)) => Ok(filled),
            (Seen::Pinning, None) => Err(Errno::IO),
            (Seen::Whole, None) => self.read_alone(part, call, memory),
            (Seen::Submitted | Seen::QueueFull, None) => self.read_for_followers(part, call, memory),
        }
    }

    fn read_alone(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        if call.may_be_part {
            self.split.queue.leave(&part);
        }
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

    /// An earlier process may have served the start of this chunk. If the file has changed since, the call ends there.
    fn begin_reading(
        &self,
        part: Part,
        waiting: &WaitingCall,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<StepReader> {
        let served = (part.transfer.offset / CHUNK * CHUNK).max(waiting.bytes.start)..part.transfer.offset;
        let mut reader = StepReader::new(served.start..waiting.bytes.end);
        if !served.is_empty() {
            let (present, waiting) = (
                self.read_step(part.for_bytes(&served), &mut reader, call, memory)?.joined(),
                waiting.clone(),
            );
            let is_unchanged = move || {
                let mut given = vec![0; (served.end - served.start) as usize];
                waiting.copy(served.start, &mut given).ok().filter(|_| given == present)
            };
            self.inspections.run(part.header, is_unchanged).ok_or(Errno::IO)?;
        }
        Ok(reader)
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
        self.split.progress.advance(progress, next, Some(reader));
        filled
    }

    fn read_for_followers(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        self.await_queue(InodeId(part.header.node), || !call.interrupt.is_raised());
        if call.interrupt.is_raised() {
            return Err(Errno::INTR);
        }
        let followers = self.split.queue.gather(&part);
        let end = followers.last().map_or(part, |last| last.part).bytes().end;
        let mut reader = StepReader::new(part.transfer.offset..end);
        let own = self.read_step(part, &mut reader, call, memory)?;
        if followers.is_empty() {
            return Ok(own);
        }
        let own = ReadData::uncharged({ own }.parts);
        for follower in followers {
            let filled = self.read_step(follower.part, &mut reader, call, memory)?;
            follower.finish(Ok(filled.parts));
        }
        Ok(own)
    }
}

//! Serves the parts of [split reads](crate::split), so that each chunk's bytes come from one version.

use std::fs::File;
use std::ops::Range;

use bytes::Bytes;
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
        // Earlier requests have usually been received by the time that the bytes have come.
        if call.may_be_part && !split.limits.may_go_on(size) && split.progress.before(&part).is_none() {
            let filled = self.fetch_answer(part, call, memory);
            if split.queue.leave_if_alone(&part) {
                return filled;
            }
        }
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
        progress
            .filter(|it| !split.progress.inherited.contains(&it.call))
            .inspect(|it| split.progress.end(it));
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
            (seen, None) => self.read_for_followers(part, seen.whole_until(), call, memory),
        }
    }

    fn read_alone(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        if call.may_be_part {
            self.split.queue.leave(&part);
        }
        self.fetch_answer(part, call, memory)
    }

    /// The result must serve only as the answer to `part`.
    fn fetch_answer(&self, part: Part, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let Some(room) = call.reply_room.take() else { return self.fetch(part, part.bytes(), call, memory) };
        let (handle, mut length) = (Handle(part.transfer.handle), 0);
        let mut filled = memory.read(room.len(), call, || {
            length = self.client.read_reply(handle, part.transfer.offset, room, kind_of(&part)).errno()?;
            Ok(Vec::new())
        })?;
        filled.parts.push(Bytes::from_static(&room[..length]));
        Ok(filled)
    }

    fn fetch(&self, part: Part, bytes: Range<u64>, call: &mut Call, memory: &Memory) -> Result<ReadData> {
        let (handle, length) = (Handle(part.transfer.handle), (bytes.end - bytes.start) as usize);
        let fill = || self.client.read_parts(handle, bytes.start, length, kind_of(&part)).errno();
        // The rest of the last chunk may exceed the longest request, but a longer request is still refused.
        memory.read(length.min(MAX_DATA_BYTES.max(part.transfer.size as usize)), call, fill)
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
    /// start again, from the present version.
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
            return Ok(reader);
        }
        let present = self.read_step(part.for_bytes(&served), &mut reader, call, memory)?.joined();
        // Opened while the caller is sure to wait, so that an inspection which is given up cannot write to its next program.
        let open = move || File::options().write(true).open(format!("/proc/{}/mem", part.header.pid)).ok();
        let is_inherited = self.split.progress.inherited.contains(&waiting.id);
        let (buffers, waiting) =
            (is_inherited.then(|| self.inspections.run(part.header, open)).flatten(), waiting.clone());
        let bring_up_to_date = move || {
            let mut given = vec![0; present.len()];
            waiting.copy(served.start, &mut given).ok()?;
            // If the file now ends inside the served bytes, the call keeps them, and ends.
            let is_whole = present.len() as u64 == served.end - served.start;
            if given == present || !is_whole {
                Some(())
            } else {
                waiting.replace(&buffers?, served.start, &present)
            }
        };
        self.inspections.run(part.header, bring_up_to_date).ok_or(Errno::IO)?;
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

    fn read_for_followers(
        &self,
        part: Part,
        until: u64,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<ReadData> {
        self.await_queue(InodeId(part.header.node), || !call.interrupt.is_raised());
        if call.interrupt.is_raised() {
            return Err(Errno::INTR);
        }
        let followers = self.split.queue.gather(&part, until);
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

fn kind_of(read: &Part) -> ReadKind {
    if read.transfer.flags & libc::O_DIRECT == 0 { ReadKind::Buffered } else { ReadKind::Direct }
}

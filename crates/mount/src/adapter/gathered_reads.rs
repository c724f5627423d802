//! Serves all the parts of an asynchronous [split read](crate::split) that have come, so that each chunk is fetched once.

use bytes::Bytes;
use catena_client::InodeId;
use rustix::io::{Errno, Result};

use super::Adapter;
use super::cut_reads::may_be_cut;
use crate::calls::Call;
use crate::memory::{Memory, ReadData};
use crate::split::Part;
use crate::split::seams::Seam;
use crate::split::steps::{CHUNK, StepReader, length_of, take_front};

/// What has been read before a leader gathers its followers.
pub(super) struct Earlier {
    pub seam: Option<Seam>,
    /// The leader's own bytes, which are its answer if it has no followers.
    pub alone: Option<ReadData>,
}

impl Adapter {
    /// Returns the leader's bytes. If its thread `is_submitting`, the kernel may send further parts later.
    pub(super) fn read_for_followers(
        &self,
        part: Part,
        Earlier { seam, alone }: Earlier,
        is_submitting: bool,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<ReadData> {
        if self.device.is_ready() {
            self.await_queue(InodeId(part.header.node), || !call.interrupt.is_raised());
        }
        if call.interrupt.is_raised() {
            return Err(Errno::INTR);
        }
        let (followers, is_open) = self.split.queue.gather(&part, is_submitting, |_| ());
        if followers.is_empty() && seam.is_none() && !is_open {
            let mut reader = StepReader::new(part.bytes());
            return alone.map_or_else(|| self.read_step(part, &mut reader, call, memory), Ok);
        }
        let parts = Vec::from_iter([part].into_iter().chain(followers.iter().map(|it| it.part)));
        let least_sizes =
            Vec::from_iter(followers.iter().map(|it| it.least_size.or_else(|| self.least_size(&it.part))));
        let (start, last) =
            (seam.as_ref().map_or(part.transfer.offset, |it| it.bytes.start), parts[followers.len()]);
        let mut reader = StepReader::new(start..last.bytes().end);
        let mut begin = || {
            let before =
                seam.as_ref().map(|seam| self.read_before_seam(part, seam, &mut reader, call, memory));
            Ok((before.transpose()?, self.read_gathered(&parts, true, &mut reader, call, memory)?))
        };
        let (before, own) = begin().inspect_err(|_| self.keep_place(part, call))?;
        // The parts that end in an open call's last chunk are answered only once their seam has been noted.
        let seam_start = if is_open { start.max(last.bytes().end / CHUNK * CHUNK) } else { u64::MAX };
        let (mut given, mut withheld) = ([before.unwrap_or_default(), own.clone()].concat(), Vec::new());
        let mut given_from = start;
        for (index, follower) in followers.into_iter().enumerate() {
            let bytes = self.read_gathered(&parts[index + 1..], false, &mut reader, call, memory)?;
            let is_suspect = may_be_cut(&follower.part, least_sizes[index], &bytes);
            let verdict = if is_suspect { self.refuse_if_cut(&follower.part) } else { Ok(()) };
            if follower.part.bytes().end > seam_start {
                given.extend(bytes.iter().cloned());
                withheld.push((follower, verdict.map(|()| bytes)));
            } else {
                (given, given_from) = (Vec::new(), follower.part.bytes().end);
                follower.finish(verdict.map(|()| bytes));
            }
        }
        if seam_start < last.bytes().end && given_from + length_of(&given) as u64 == last.bytes().end {
            take_front(&mut given, (seam_start - given_from) as usize);
            self.split.seams.note(&last, &given);
        }
        withheld.into_iter().for_each(|(follower, outcome)| follower.finish(outcome));
        self.split.queue.leave(&part);
        Ok(ReadData::uncharged(own))
    }

    /// Fetches the whole chunk, and fails if this request may belong to a call that has been given another version of it.
    fn read_before_seam(
        &self,
        part: Part,
        seam: &Seam,
        reader: &mut StepReader,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<Vec<Bytes>> {
        let present = self.read_step(part.for_bytes(&seam.bytes), reader, call, memory)?.parts;
        if seam.has(&present) || !self.split.may_be_asynchronous(&self.inspections, part) {
            Ok(present)
        } else {
            Err(Errno::AGAIN)
        }
    }

    /// The bytes for the first of an asynchronous call's remaining `parts`.
    fn read_gathered(
        &self,
        parts: &[Part],
        is_leader: bool,
        reader: &mut StepReader,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<Vec<Bytes>> {
        let fetches = length_of(reader.ahead().0) < parts[0].transfer.size as usize && !reader.ahead().1;
        let first = self.read_step(parts[0], reader, call, memory)?.parts;
        if fetches || is_leader {
            // Once any part has been answered, the others must be too.
            call.outlast_handovers().then_some(()).ok_or(Errno::INTR)?;
            let (ahead, is_complete) = reader.ahead();
            self.split.answers.decide(parts.iter().copied(), [&first, ahead].concat(), is_complete);
        }
        Ok(first)
    }
}

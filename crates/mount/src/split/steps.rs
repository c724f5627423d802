//! Cuts a long transfer into *steps*, each of which is one read or write of the client. No I/O is done here.
//!
//! Invariant: a step ends where a chunk or the call does. So each chunk's part of the call is in one step, and is atomic.

use std::ops::Range;

use bytes::Bytes;
use catena_client::Credit;
use catena_types::CHUNK_BYTES;
use rustix::io::Result;

use crate::fuse::MAX_DATA_BYTES;

pub const CHUNK: u64 = CHUNK_BYTES as u64;
pub const MAX_STEP: u64 = MAX_DATA_BYTES as u64;

/// The longest steps that cover `bytes`.
pub fn steps(bytes: Range<u64>) -> Vec<Range<u64>> {
    let step_from = |start: u64| {
        let end = if bytes.end.saturating_sub(start) <= MAX_STEP {
            bytes.end
        } else {
            (start + MAX_STEP) / CHUNK * CHUNK
        };
        (start < end).then_some(start..end)
    };
    std::iter::successors(step_from(bytes.start), |step| step_from(step.end)).collect()
}

/// Which of a call's `length` bytes are in its first step, if it begins at `offset`.
pub fn first_step(offset: u64, length: u64) -> Option<Range<u64>> {
    steps(offset..offset.saturating_add(length)).first().map(|step| 0..step.end - offset)
}

/// What to write for the `unwritten` bytes of a synchronous call's part. An append is written whole, at its first part.
pub fn steps_for_part(unwritten: Range<u64>, call_end: u64, is_append: bool) -> Vec<Range<u64>> {
    let mut steps = steps(unwritten.start..call_end);
    if is_append || steps.len() == 1 {
        return steps;
    }
    if unwritten.end - unwritten.start <= 2 * CHUNK {
        steps.truncate(1);
        return steps;
    }
    // A long part is written from where it lies, and only its last chunk is put together.
    let (last_chunk, chunk_end) = (unwritten.end / CHUNK * CHUNK, unwritten.end.next_multiple_of(CHUNK));
    [unwritten.start..last_chunk, last_chunk..chunk_end.min(call_end)]
        .into_iter()
        .filter(|it| !it.is_empty())
        .collect()
}

/// Hands out the bytes of one call in pieces of any length, but fetches them in steps.
pub struct StepReader {
    /// What has yet to be fetched. It is empty once the end of the file has been met.
    unfetched: Range<u64>,
    ahead: Vec<Bytes>,
    /// The memory for the bytes that were [fetched early](Self::add).
    credits: Vec<Credit>,
}

impl StepReader {
    pub fn new(call: Range<u64>) -> Self {
        Self { unfetched: call, ahead: Vec::new(), credits: Vec::new() }
    }

    pub fn is_next(&self, step: &Range<u64>) -> bool {
        step.start == self.unfetched.start
    }

    /// Keeps the bytes of the next step until they are taken.
    pub fn add(&mut self, step: Range<u64>, fetched: Vec<Bytes>, credit: Option<Credit>) {
        let is_whole = length_of(&fetched) as u64 == step.end - step.start;
        self.unfetched.start = if is_whole { step.end } else { self.unfetched.end };
        self.ahead.extend(fetched);
        self.credits.extend(credit);
    }

    /// The next `length` bytes, or fewer at the end. `fetch` is asked at most once.
    pub fn take(
        &mut self,
        length: usize,
        fetch: impl FnOnce(Range<u64>) -> Result<Vec<Bytes>>,
    ) -> Result<Vec<Bytes>> {
        let (start, missing) = (self.unfetched.start, length.saturating_sub(length_of(&self.ahead)) as u64);
        if missing > 0 && !self.unfetched.is_empty() {
            let end = start
                .saturating_add(missing)
                .checked_next_multiple_of(CHUNK)
                .unwrap_or(u64::MAX)
                .min(self.unfetched.end);
            self.add(start..end, fetch(start..end)?, None);
        }
        Ok(take_front(&mut self.ahead, length))
    }

    /// The bytes that have been fetched and not taken, and whether they are the call's last.
    pub fn ahead(&self) -> (&[Bytes], bool) {
        (&self.ahead, self.unfetched.is_empty())
    }
}

/// Removes and returns the first `length` bytes, or all that there are.
pub fn take_front(pieces: &mut Vec<Bytes>, mut length: usize) -> Vec<Bytes> {
    let mut taken = Vec::new();
    pieces.retain_mut(|bytes| {
        let piece = bytes.split_to(length.min(bytes.len()));
        length -= piece.len();
        taken.extend((!piece.is_empty()).then_some(piece));
        !bytes.is_empty()
    });
    taken
}

pub fn length_of(pieces: &[Bytes]) -> usize {
    pieces.iter().map(Bytes::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Calls of many positions and lengths, each with the parts that some kernel makes of it.
    fn split_calls() -> Vec<(Range<u64>, Vec<Range<u64>>)> {
        let mut calls = Vec::new();
        for start in [0, 1, MIB, CHUNK - 1] {
            for end in [MIB, CHUNK + 1, MAX_STEP, MAX_STEP + 1, 50 * MIB].map(|length| start + length) {
                for size in [16 << 10, MIB - 16, 2 * CHUNK, 9 * MIB, MAX_STEP] {
                    let parts = (start..end).step_by(size as usize).map(|at| at..end.min(at + size));
                    calls.push((start..end, parts.collect()));
                }
            }
        }
        calls
    }

    fn assert_cut_at_chunks(steps: &[Range<u64>], call: &Range<u64>) {
        assert_eq!(steps[0].start..steps[steps.len() - 1].end, *call);
        assert!(steps.windows(2).all(|it| it[0].end == it[1].start && it[0].end % CHUNK == 0), "{steps:?}");
    }

    #[test]
    fn a_write_is_cut_only_at_chunks_and_only_if_it_is_longer_than_a_step() {
        for (call, parts) in split_calls() {
            let mut written = Vec::<Range<u64>>::new();
            for part in parts {
                let done = written.last().map_or(call.start, |step| step.end);
                if done < part.end {
                    written.extend(steps_for_part(done..part.end, call.end, false));
                }
                assert!(
                    written[written.len() - 1].end >= part.end,
                    "a part is answered before it is written"
                );
            }
            assert_cut_at_chunks(&written, &call);
            assert!(written.iter().all(|step| step.end - step.start <= MAX_STEP));
            assert_eq!(written.len() == 1, call.end - call.start <= MAX_STEP);
        }
    }

    #[test]
    fn a_read_is_fetched_by_chunks_and_each_part_gets_its_own_bytes() {
        let file = Bytes::from(vec![0; 60 << 20]);
        for (call, parts) in split_calls() {
            let (mut reader, mut fetched) = (StepReader::new(call.clone()), Vec::new());
            for part in parts {
                let fetch = |step: Range<u64>| {
                    fetched.push(step.clone());
                    Ok(vec![file.slice(step.start as usize..step.end as usize)])
                };
                let mut next = part.start as usize;
                for piece in reader.take((part.end - part.start) as usize, fetch).unwrap() {
                    assert_eq!(piece.as_ptr(), file[next..].as_ptr());
                    next += piece.len();
                }
                assert_eq!(next as u64, part.end);
            }
            assert_cut_at_chunks(&fetched, &call);
        }
    }

    #[test]
    fn a_read_that_has_met_the_end_of_the_file_does_not_follow_its_growth() {
        let mut reader = StepReader::new(0..CHUNK);
        assert_eq!(reader.take(2, |_| Ok(vec![Bytes::from("abc")])).unwrap().concat(), b"ab");
        assert_eq!(reader.take(2, |_| unreachable!()).unwrap().concat(), b"c");
    }
}

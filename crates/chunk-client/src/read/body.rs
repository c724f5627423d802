//! Puts the bytes of one answer where they belong, and checks each block while it is still in the cache.
//!
//! An answer is whole blocks. Those that lie wholly inside the piece go straight to the destination; the
//! one at either edge goes to scratch, and its wanted part is copied once it has been checked.

use std::io::{self, IoSliceMut};
use std::ops::Range;

use catena_types::{BLOCK_BYTES, Buffer, CHUNK_BYTES, Check, Checks, ChunkId};
use catena_wire::storage::{Data, Read};

use super::Outcome;

const BLOCK: usize = BLOCK_BYTES as usize;
/// The most that is received before it is checked. It must fit the processor's second-level cache.
const STEP_BYTES: usize = 256 << 10;

pub enum Progress {
    Blocked,
    Complete,
    Mismatch,
}

/// An answer whose bytes are being received. All ranges count from the first byte of the answer.
pub struct Body {
    data: Data,
    chunk: ChunkId,
    checks: Checks,
    wanted: Range<usize>,
    /// What goes straight to the destination. Scratch holds what comes before it, then what comes after.
    direct: Range<usize>,
    scratch: Buffer,
    received: usize,
    checked: usize,
}

/// Whether a header describes the bytes that were asked for.
pub fn fits(read: &Read, data: &Data, checks: &Checks) -> bool {
    let (offset, length) = read.span(data.chunk_length);
    data.length == length
        && (data.offset == offset || length == 0)
        && data.chunk_length <= CHUNK_BYTES
        && checks.count() == length.div_ceil(BLOCK_BYTES) as usize
}

impl Body {
    /// Returns `None` if `data` does not fit the request. Only one body at a time may `use_destination`; a competing
    /// attempt's body goes wholly to scratch.
    pub fn new(read: &Read, mut data: Data, use_destination: bool) -> Option<Self> {
        let (length, checks) = (data.length as usize, data.take_checks());
        if !fits(read, &data, &checks) {
            return None;
        }
        let start = ((read.offset % BLOCK_BYTES) as usize).min(length);
        let wanted = start..(start + read.length as usize).min(length);
        let whole_blocks = start.next_multiple_of(BLOCK)..if wanted.end == length {
            length
        } else {
            wanted.end / BLOCK * BLOCK
        };
        let direct = if use_destination && !whole_blocks.is_empty() { whole_blocks } else { length..length };
        let scratch = Buffer::new(length - direct.len());
        Some(Self { data, chunk: read.chunk, checks, wanted, direct, scratch, received: 0, checked: 0 })
    }

    pub fn uses_destination(&self) -> bool {
        !self.direct.is_empty()
    }

    pub fn was_cached(&self) -> bool {
        self.data.was_cached
    }

    pub fn wants_ack(&self) -> bool {
        self.data.wants_ack
    }

    /// The bytes that have arrived, and those that have not.
    pub fn progress(&self) -> (usize, usize) {
        (self.received, self.data.length as usize - self.received)
    }

    pub fn fellow_readers(&self) -> u32 {
        self.data.fellow_readers
    }

    pub fn queue_depth(&self) -> u32 {
        self.data.queue_depth
    }

    /// The last block, if the piece ends inside it.
    pub fn partly_wanted_block(&self) -> &[u8] {
        let length = self.data.length as usize;
        let bytes = if self.wanted.end < length { length - self.wanted.end / BLOCK * BLOCK } else { 0 };
        &self.scratch[self.scratch.len() - bytes..]
    }

    /// Takes bytes from `source` until it gives none.
    pub fn receive(
        &mut self,
        destination: &mut [u8],
        mut source: impl FnMut(&mut [IoSliceMut<'_>]) -> io::Result<usize>,
    ) -> io::Result<Progress> {
        let length = self.data.length as usize;
        while self.received < length {
            let step = self.received..(self.received + STEP_BYTES).min(length);
            match source(&mut self.places(destination, step).map(IoSliceMut::new))? {
                0 => return Ok(Progress::Blocked),
                received => self.received += received,
            }
            while let Some((block, check)) = self.next_block() {
                if !check.matches(self.place(destination, block)) {
                    return Ok(Progress::Mismatch);
                }
            }
        }
        Ok(Progress::Complete)
    }

    /// The next block that has arrived whole, which the caller must check.
    fn next_block(&mut self) -> Option<(Range<usize>, Check)> {
        let block = self.checked..(self.checked + BLOCK).min(self.data.length as usize);
        if block.is_empty() || block.end > self.received {
            return None;
        }
        let first = self.data.offset / BLOCK_BYTES;
        let check = self.checks.get(self.chunk, first, first + (block.start / BLOCK) as u32);
        self.checked = block.end;
        Some((block, check.expect("the checks were counted")))
    }

    /// Completes the destination from scratch.
    pub fn deliver(&self, destination: &mut [u8]) -> Outcome {
        let Range { start, end } = self.wanted;
        let before = &self.scratch[start..self.direct.start.min(end)];
        destination[..before.len()].copy_from_slice(before);
        if end > self.direct.end {
            let after = &self.scratch[self.direct.start..][..end - self.direct.end];
            destination[self.direct.end - start..end - start].copy_from_slice(after);
        }
        Outcome::Filled {
            version: self.data.version,
            bytes: end - start,
            chunk_length: self.data.chunk_length,
        }
    }

    /// Where a part of one block goes. The three places meet at block boundaries, so one of them holds it all.
    fn place<'a>(&'a mut self, destination: &'a mut [u8], range: Range<usize>) -> &'a mut [u8] {
        self.places(destination, range).into_iter().find(|place| !place.is_empty()).unwrap_or_default()
    }

    /// Where a range of the answer goes: before the direct part, in it, and after it.
    fn places<'a>(&'a mut self, destination: &'a mut [u8], range: Range<usize>) -> [&'a mut [u8]; 3] {
        let part_of = |place: &'a mut [u8], start: usize| {
            let inside = |position: usize| position.saturating_sub(start).min(place.len());
            let part = inside(range.start)..inside(range.end);
            &mut place[part]
        };
        let (before, after) = self.scratch.split_at_mut(self.direct.start);
        let skipped = if self.direct.is_empty() { 0 } else { self.direct.start - self.wanted.start };
        let direct = &mut destination[skipped..][..self.direct.len()];
        [part_of(before, 0), part_of(direct, self.direct.start), part_of(after, self.direct.end)]
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read as _;

    use catena_types::{CheckKind, Payload};
    use catena_wire::storage::Route;

    use super::*;

    fn request(offset: usize, length: usize) -> Read {
        let route =
            Route { chain: Default::default(), version: Default::default(), target: Default::default() };
        let (offset, length) = (offset as u32, length as u32);
        Read {
            route,
            chunk: ChunkId::default(),
            offset,
            length,
            cached_version: None,
            verify: false,
            is_hot: false,
            is_settled: false,
        }
    }

    fn answer(chunk: &[u8], read: &Read) -> (Data, Vec<u8>) {
        let chunk_length = chunk.len() as u32;
        let (offset, length) = read.span(chunk_length);
        let bytes: Vec<_> = chunk.iter().copied().skip(offset as usize).take(length as usize).collect();
        let checks = Payload::checksummed(offset, bytes.clone().into()).checks(CheckKind::Xxh3, read.chunk);
        (Data { chunk_length, offset, length, ..Data::default() }.with_checks(checks), bytes)
    }

    fn feed(body: &mut Body, destination: &mut [u8], mut bytes: &[u8]) -> Progress {
        loop {
            let mut packet = bytes.split_off(..bytes.len().min(20_011)).unwrap();
            match body.receive(destination, |buffers| packet.read_vectored(buffers)).unwrap() {
                Progress::Blocked => assert!(!bytes.is_empty()),
                progress => return progress,
            }
        }
    }

    #[test]
    fn every_alignment_gives_the_right_bytes_and_catches_a_flipped_bit() {
        let edges = [0, 1, BLOCK - 1, BLOCK, BLOCK + 1, 2 * BLOCK, 3 * BLOCK + 7, 3 * BLOCK + 9, 5 * BLOCK];
        let pattern: Vec<_> = (0..5 * BLOCK).map(|index| (index % 251) as u8).collect();
        let cases = edges.iter().flat_map(|a| edges.iter().flat_map(move |b| edges.map(|c| (*a, *b, c))));
        for (chunk_length, offset, length) in cases {
            let (chunk, read) = (&pattern[..chunk_length], request(offset, length));
            let expected = &chunk[offset.min(chunk_length)..(offset + length).min(chunk_length)];
            let (data, bytes) = answer(chunk, &read);
            for use_destination in [true, false] {
                let mut destination = vec![0; length];
                let mut body = Body::new(&read, data.clone(), use_destination).unwrap();
                assert!(matches!(feed(&mut body, &mut destination, &bytes), Progress::Complete));
                let Outcome::Filled { bytes: filled, .. } = body.deliver(&mut destination) else { panic!() };
                assert!(destination[..filled] == *expected, "{offset}+{length} of {chunk_length}");

                for flipped in [0, bytes.len() / 2, bytes.len().saturating_sub(1)] {
                    let mut bytes = bytes.clone();
                    let Some(byte) = bytes.get_mut(flipped) else { continue };
                    *byte ^= 1;
                    let mut body = Body::new(&read, data.clone(), use_destination).unwrap();
                    assert!(matches!(feed(&mut body, &mut destination, &bytes), Progress::Mismatch));
                }
            }
        }
    }

    #[test]
    fn a_block_from_another_place_is_refused_although_its_own_check_comes_with_it() {
        let (data, bytes) = answer(&[7; 2 * BLOCK], &request(0, BLOCK));
        let of_another_chunk =
            Read { chunk: ChunkId { index: 1, ..ChunkId::default() }, ..request(0, BLOCK) };
        for read in [of_another_chunk, request(BLOCK, BLOCK)] {
            let mut body = Body::new(&read, Data { offset: read.offset, ..data.clone() }, true).unwrap();
            assert!(matches!(feed(&mut body, &mut [0; BLOCK], &bytes), Progress::Mismatch));
        }
    }

    #[test]
    fn an_answer_that_does_not_fit_the_request_is_refused() {
        let read = request(10, BLOCK);
        let (data, _) = answer(&[0; 3 * BLOCK], &read);
        assert!(
            Body::new(&read, Data { length: BLOCK_BYTES, checks: vec![0], ..data.clone() }, true).is_none()
        );
        assert!(Body::new(&read, Data { offset: BLOCK_BYTES, ..data.clone() }, true).is_none());
        assert!(Body::new(&read, Data { checks: vec![0], ..data }, true).is_none());
    }
}

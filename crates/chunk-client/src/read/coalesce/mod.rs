//! Lets the readers of one range of a chunk share their fetches, while others may be rewriting it.
//!
//! The rules are in [`Coalescer`]. Here are the threads that wait, and the bound on memory.

pub mod coalescer;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use catena_types::{Buffer, ChainId, ChunkId};
use parking_lot::{Condvar, FairMutex, Mutex, MutexGuard};

use self::coalescer::{Answer, Coalescer, Fetched, Next};
use super::{Outcome, Piece};
use crate::deadline::TICK;
use crate::{Deadline, Error};

/// What the ranges that are remembered may add up to.
const REMEMBERED_BYTES: usize = 128 << 20;
/// A range counts as at least this, which bounds their number.
const MIN_BYTES: usize = 16 << 10;

type Key = (ChainId, ChunkId, u32, usize);

/// The ranges that were read last.
#[derive(Default)]
pub struct CoalescedRanges {
    by_range: HashMap<Key, (u64, Arc<CoalescedRange>)>,
    by_use: BTreeMap<u64, Key>,
    uses: u64,
    bytes: usize,
    copying: Arc<FairMutex<()>>,
}

fn footprint((.., length): Key) -> usize {
    length.max(MIN_BYTES).next_power_of_two()
}

impl CoalescedRanges {
    /// Returns `None` for a range's first reader, so that a range which is read only once is never copied.
    pub fn join(&mut self, piece: &Piece<'_>) -> Option<Arc<CoalescedRange>> {
        let key = (piece.chain, piece.chunk, piece.offset, piece.into.len());
        self.uses += 1;
        self.by_use.insert(self.uses, key);
        if let Some((last_use, coalesced)) = self.by_range.get_mut(&key) {
            self.by_use.remove(&std::mem::replace(last_use, self.uses));
            return Some(coalesced.clone());
        }
        let coalesced = CoalescedRange { copying: self.copying.clone(), ..CoalescedRange::default() };
        self.by_range.insert(key, (self.uses, coalesced.into()));
        self.bytes += footprint(key);
        while self.bytes > REMEMBERED_BYTES {
            let (_, oldest) = self.by_use.pop_first().expect("something is remembered");
            self.by_range.remove(&oldest);
            self.bytes -= footprint(oldest);
        }
        None
    }
}

/// One range's coalescer, and the means for its readers to wait.
#[derive(Default)]
pub struct CoalescedRange {
    coalescer: Mutex<Coalescer<Contents>>,
    fetch_ended: Condvar,
    /// One lock, shared by all of a client's ranges. See `deliver`.
    copying: Arc<FairMutex<()>>,
}

#[derive(Clone)]
struct Contents {
    bytes: Bytes,
    chunk_length: u32,
}

impl CoalescedRange {
    /// If the reader that fetches fails or gives up, the error is its own, and another takes over.
    pub fn read(
        &self,
        piece: &mut Piece<'_>,
        deadline: Deadline<'_>,
        fetch: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        let mut coalescer = self.coalescer.lock();
        let arrival = coalescer.arrive();
        loop {
            match coalescer.next(arrival) {
                Next::Take(answer) => {
                    drop(coalescer);
                    return Ok(self.deliver(answer, piece.into));
                }
                Next::Fetch { known } => {
                    drop(coalescer);
                    (piece.known, piece.is_hot) = (known, true);
                    let outcome = fetch(piece);
                    return self.share(piece, outcome);
                }
                Next::Wait => {}
            }
            if self.fetch_ended.wait_for(&mut coalescer, TICK).timed_out() {
                MutexGuard::unlocked(&mut coalescer, || {
                    deadline.check(format_args!("chain {}", piece.chain))
                })?;
            }
        }
    }

    fn share(&self, piece: &mut Piece<'_>, outcome: Result<Outcome, Error>) -> Result<Outcome, Error> {
        let fetched = match outcome {
            Ok(Outcome::Filled { version, bytes, chunk_length }) => {
                let bytes = Buffer::copy_of(&piece.into[..bytes]).freeze();
                Fetched::New(Some((version, Contents { bytes, chunk_length })))
            }
            Ok(Outcome::Absent) => Fetched::New(None),
            Ok(Outcome::Unchanged) => Fetched::Unchanged,
            Err(_) => Fetched::Nothing,
        };
        let answer = self.coalescer.lock().end_fetch(fetched);
        self.fetch_ended.notify_all();
        match (outcome, answer) {
            (Ok(Outcome::Unchanged), Some(answer)) => Ok(self.deliver(answer, piece.into)),
            (outcome, _) => outcome,
        }
    }

    /// Copies the answer out, under a fair lock. Readers that are served from memory would otherwise occupy every
    /// processor, and each step of a write would queue behind them. The lock passes only when the next reader has been
    /// woken and runs, so the busier the processors are, the fewer readers get through.
    fn deliver(&self, answer: Answer<Contents>, into: &mut [u8]) -> Outcome {
        let Some((version, Contents { bytes, chunk_length })) = answer else { return Outcome::Absent };
        let _guard = self.copying.lock();
        into[..bytes.len()].copy_from_slice(&bytes);
        Outcome::Filled { version, bytes: bytes.len(), chunk_length }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
    use std::time::Duration;

    use catena_types::Version;

    use super::*;

    fn version(sequence: u64) -> Version {
        Version { sequence, ..Version::default() }
    }

    /// Answers as a replica would whose chunk holds its version's number.
    fn serve(piece: &mut Piece<'_>, sequence: u64) -> Result<Outcome, Error> {
        if piece.known == Some(version(sequence)) {
            return Ok(Outcome::Unchanged);
        }
        piece.into.copy_from_slice(&sequence.to_le_bytes());
        Ok(Outcome::Filled { version: version(sequence), bytes: 8, chunk_length: 8 })
    }

    fn read(
        coalesced: &CoalescedRange,
        deadline: Deadline<'_>,
        fetch: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>,
    ) -> Result<Option<u64>, Error> {
        let mut bytes = [0xff; 8];
        let outcome = coalesced.read(
            &mut Piece::new(ChainId(0), ChunkId::default(), 0, &mut bytes),
            deadline,
            fetch,
        )?;
        Ok(matches!(outcome, Outcome::Filled { .. }).then_some(u64::from_le_bytes(bytes)))
    }

    /// Eight readers arrive, after version 2 is written, while a fetch that began before that is still out.
    fn readers_behind(first: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>) {
        let (coalesced, waiting, fetches) =
            (&CoalescedRange::default(), &AtomicU64::new(0), &AtomicU64::new(0));
        let reader = move || {
            let has_waited = AtomicBool::new(false);
            let note_waiting = || {
                waiting.fetch_add(u64::from(!has_waited.swap(true, SeqCst)), SeqCst);
                false
            };
            let fetch = |piece: &mut Piece<'_>| {
                fetches.fetch_add(1, SeqCst);
                serve(piece, 2)
            };
            assert_eq!(read(coalesced, Deadline::default().unless(&note_waiting), fetch).unwrap(), Some(2));
        };
        std::thread::scope(|scope| {
            let _ = read(coalesced, Deadline::default(), |piece| {
                let readers: Vec<_> = (0..8).map(|_| scope.spawn(reader)).collect();
                while waiting.load(SeqCst) < 8 && !readers.iter().any(|reader| reader.is_finished()) {
                    std::thread::sleep(Duration::from_millis(1));
                }
                first(piece)
            });
        });
        assert_eq!(fetches.load(SeqCst), 1);
    }

    #[test]
    fn readers_share_the_next_fetch_and_never_the_one_that_is_out() {
        readers_behind(|piece| serve(piece, 1));
    }

    #[test]
    fn another_reader_takes_over_from_one_that_gives_up() {
        readers_behind(|_| Err(Error::Cancelled));
    }

    #[test]
    fn a_waiting_reader_can_give_up() {
        let coalesced = CoalescedRange::default();
        let fetch = |piece: &mut Piece<'_>| {
            let behind = read(&coalesced, Deadline::default().unless(&|| true), |_| unreachable!());
            assert!(matches!(behind, Err(Error::Cancelled)));
            serve(piece, 1)
        };
        assert_eq!(read(&coalesced, Deadline::default(), fetch).unwrap(), Some(1));
    }

    #[test]
    fn a_copy_is_used_only_after_a_replica_has_validated_it() {
        let coalesced = CoalescedRange::default();
        for (known, current) in
            [(None, Some(1)), (Some(1), Some(1)), (Some(1), Some(2)), (Some(2), None), (None, Some(4))]
        {
            let fetch = |piece: &mut Piece<'_>| {
                assert_eq!(piece.known, known.map(version));
                current.map_or(Ok(Outcome::Absent), |current| serve(piece, current))
            };
            assert_eq!(read(&coalesced, Deadline::default(), fetch).unwrap(), current);
        }
    }

    #[test]
    fn ranges_that_are_read_once_are_neither_copied_nor_remembered_for_long() {
        let (mut coalesced_ranges, mut bytes) = (CoalescedRanges::default(), [0; 8]);
        let mut join = |index| {
            coalesced_ranges
                .join(&Piece::new(ChainId(0), ChunkId { index, ..ChunkId::default() }, 0, &mut bytes))
                .is_some()
        };
        assert!(!join(0));
        assert!((1..20_000).all(|index| !join(index) && join(0)));
        assert_eq!(coalesced_ranges.by_range.len(), REMEMBERED_BYTES / MIN_BYTES);
    }
}

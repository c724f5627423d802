//! Lets the readers of one range of a chunk share their fetches, while others may be rewriting it.
//!
//! One fetch of a range is out at a time, and serves every reader that was waiting when it began. It names the
//! version that the last one brought, so that bytes cross the network once for each version.
//!
//! Invariant: a reader takes the answer only of a fetch that began after it arrived. The instant at which that
//! fetch took effect therefore lies within its own call, and so it is linearizable. A kept copy is never
//! trusted without such an answer.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use catena_types::{Buffer, ChainId, ChunkId, Version};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{Outcome, Piece};
use crate::patience::TICK;
use crate::{Error, Patience};

/// What the ranges that are remembered may add up to.
const REMEMBERED_BYTES: usize = 128 << 20;
/// A range counts as at least this, which bounds their number.
const LEAST_BYTES: usize = 16 << 10;

type Key = (ChainId, ChunkId, u32, usize);

/// The ranges that were read last.
#[derive(Default)]
pub struct Crowds {
    by_range: HashMap<Key, (u64, Arc<Crowd>)>,
    by_use: BTreeMap<u64, Key>,
    uses: u64,
    bytes: usize,
}

fn footprint((.., length): Key) -> usize {
    length.max(LEAST_BYTES).next_power_of_two()
}

impl Crowds {
    /// Nothing for a range's first reader, so that what is read only once is never copied.
    pub fn join(&mut self, piece: &Piece<'_>) -> Option<Arc<Crowd>> {
        let key = (piece.chain, piece.chunk, piece.offset, piece.into.len());
        self.uses += 1;
        self.by_use.insert(self.uses, key);
        if let Some((last_use, crowd)) = self.by_range.get_mut(&key) {
            self.by_use.remove(&std::mem::replace(last_use, self.uses));
            return Some(crowd.clone());
        }
        self.by_range.insert(key, (self.uses, Arc::default()));
        self.bytes += footprint(key);
        while self.bytes > REMEMBERED_BYTES {
            let (_, oldest) = self.by_use.pop_first().expect("something is remembered");
            self.by_range.remove(&oldest);
            self.bytes -= footprint(oldest);
        }
        None
    }
}

#[derive(Default)]
pub struct Crowd {
    state: Mutex<State>,
    fetch_ended: Condvar,
}

#[derive(Default)]
struct State {
    fetches_begun: u64,
    is_fetching: bool,
    latest: Option<Answer>,
}

#[derive(Clone)]
struct Answer {
    /// The number of the last fetch to find it current.
    fetch: u64,
    outcome: Outcome,
    bytes: Bytes,
}

impl Answer {
    fn version(&self) -> Option<Version> {
        match self.outcome {
            Outcome::Filled { version, .. } => Some(version),
            Outcome::Unchanged | Outcome::Absent => None,
        }
    }

    fn deliver(&self, into: &mut [u8]) -> Outcome {
        into[..self.bytes.len()].copy_from_slice(&self.bytes);
        self.outcome
    }
}

impl Crowd {
    /// If the reader that fetches fails or gives up, the error is its own, and another takes over.
    pub fn read(
        &self,
        piece: &mut Piece<'_>,
        patience: Patience<'_>,
        fetch: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        let mut state = self.state.lock();
        let too_old = state.fetches_begun;
        loop {
            if let Some(answer) = state.latest.as_ref().filter(|answer| answer.fetch > too_old).cloned() {
                drop(state);
                return Ok(answer.deliver(piece.into));
            }
            if !state.is_fetching {
                return self.lead(state, piece, fetch);
            }
            if self.fetch_ended.wait_for(&mut state, TICK).timed_out() {
                MutexGuard::unlocked(&mut state, || patience.check(format_args!("chain {}", piece.chain)))?;
            }
        }
    }

    fn lead(
        &self,
        mut state: MutexGuard<'_, State>,
        piece: &mut Piece<'_>,
        fetch: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        state.fetches_begun += 1;
        state.is_fetching = true;
        let (number, kept) = (state.fetches_begun, state.latest.clone());
        drop(state);

        piece.known = kept.as_ref().and_then(Answer::version);
        piece.is_hot = true;
        let outcome = fetch(piece);
        let answer = outcome.as_ref().ok().map(|&outcome| match (outcome, kept) {
            (Outcome::Unchanged, Some(kept)) => Answer { fetch: number, ..kept },
            (Outcome::Filled { bytes, .. }, _) => {
                Answer { fetch: number, outcome, bytes: Buffer::copy_of(&piece.into[..bytes]).freeze() }
            }
            _ => Answer { fetch: number, outcome, bytes: Bytes::new() },
        });

        let mut state = self.state.lock();
        state.is_fetching = false;
        state.latest.clone_from(&answer);
        drop(state);
        self.fetch_ended.notify_all();
        outcome.map(|outcome| {
            answer.filter(|_| outcome == Outcome::Unchanged).map_or(outcome, |it| it.deliver(piece.into))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
    use std::time::Duration;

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
        crowd: &Crowd,
        patience: Patience<'_>,
        fetch: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>,
    ) -> Result<Option<u64>, Error> {
        let mut bytes = [0xff; 8];
        let outcome =
            crowd.read(&mut Piece::new(ChainId(0), ChunkId::default(), 0, &mut bytes), patience, fetch)?;
        Ok(matches!(outcome, Outcome::Filled { .. }).then_some(u64::from_le_bytes(bytes)))
    }

    /// Eight readers arrive, after version 2 is written, while a fetch that began before that is still out.
    fn readers_behind(first: impl FnOnce(&mut Piece<'_>) -> Result<Outcome, Error>) {
        let (crowd, waiting, fetches) = (&Crowd::default(), &AtomicU64::new(0), &AtomicU64::new(0));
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
            assert_eq!(read(crowd, Patience::default().unless(&note_waiting), fetch).unwrap(), Some(2));
        };
        std::thread::scope(|scope| {
            let _ = read(crowd, Patience::default(), |piece| {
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
        let crowd = Crowd::default();
        let fetch = |piece: &mut Piece<'_>| {
            let behind = read(&crowd, Patience::default().unless(&|| true), |_| unreachable!());
            assert!(matches!(behind, Err(Error::Cancelled)));
            serve(piece, 1)
        };
        assert_eq!(read(&crowd, Patience::default(), fetch).unwrap(), Some(1));
    }

    #[test]
    fn a_copy_is_used_only_while_a_replica_vouches_for_it() {
        let crowd = Crowd::default();
        for (known, current) in
            [(None, Some(1)), (Some(1), Some(1)), (Some(1), Some(2)), (Some(2), None), (None, Some(4))]
        {
            let fetch = |piece: &mut Piece<'_>| {
                assert_eq!(piece.known, known.map(version));
                current.map_or(Ok(Outcome::Absent), |current| serve(piece, current))
            };
            assert_eq!(read(&crowd, Patience::default(), fetch).unwrap(), current);
        }
    }

    #[test]
    fn ranges_that_are_read_once_are_neither_copied_nor_remembered_for_long() {
        let (mut crowds, mut bytes) = (Crowds::default(), [0; 8]);
        let mut join = |index| {
            crowds
                .join(&Piece::new(ChainId(0), ChunkId { index, ..ChunkId::default() }, 0, &mut bytes))
                .is_some()
        };
        assert!(!join(0));
        assert!((1..20_000).all(|index| !join(index) && join(0)));
        assert_eq!(crowds.by_range.len(), REMEMBERED_BYTES / LEAST_BYTES);
    }
}

//! The writers that chunks have dropped from their stored lists, kept in memory so that their retries are still
//! recognised.
//!
//! A chunk stores only its latest writers, because every write copies that list. But still more clients may write one
//! chunk, and all of them retry when its head dies. Every replica sees each writer leave the list, so any member that
//! becomes the head knows all who have left since it joined.

use std::collections::{BTreeMap, VecDeque};

use catena_types::{ChunkId, ChunkState, ClientId, Version, Writer};

/// For all of a replica's chunks together. They take 1 MiB.
const MAX_WRITERS: usize = 32_768;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct EarlierWriters {
    chunks: BTreeMap<ChunkId, Dropped>,
    count: usize,
}

/// Every writer that one chunk has dropped since `forgotten`, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Dropped {
    forgotten: Version,
    writers: VecDeque<Writer>,
}

impl Dropped {
    fn newest(&self) -> Option<Version> {
        self.writers.back().map(|writer| writer.version)
    }

    /// Whether this leaves no gap before the state's own list. It overlaps that list after a write that was aborted.
    fn leads_up_to(&self, state: &ChunkState) -> bool {
        self.newest().is_some_and(|newest| {
            newest == state.forgotten || state.writers.first().is_some_and(|first| first.version == newest)
        })
    }
}

impl EarlierWriters {
    /// Call it when `after` is staged on the committed state `before`.
    pub fn record(&mut self, chunk: ChunkId, before: &ChunkState, after: &ChunkState) {
        let Some(&writer) = before.writers.first().filter(|first| first.version == after.forgotten) else {
            return;
        };
        let dropped = self.chunks.entry(chunk).or_default();
        self.count -= dropped.writers.len();
        if !dropped.leads_up_to(before) {
            *dropped = Dropped { forgotten: before.forgotten, writers: VecDeque::new() };
        }
        dropped.writers.retain(|earlier| earlier.request.client != writer.request.client);
        dropped.writers.push_back(writer);
        self.count += dropped.writers.len();
        if self.count > MAX_WRITERS {
            self.make_room();
        }
    }

    /// Forgets the older half of the chunk that has been idle for longest.
    fn make_room(&mut self) {
        let idlest = self.chunks.iter_mut().min_by_key(|(_, dropped)| dropped.newest());
        let Some((&chunk, dropped)) = idlest else { return };
        let half = dropped.writers.len().div_ceil(2);
        dropped.writers.drain(..half).for_each(|writer| dropped.forgotten = writer.version);
        dropped.writers.shrink_to_fit();
        self.count -= half;
        if dropped.writers.is_empty() {
            self.chunks.remove(&chunk);
        }
    }

    /// The client's latest write to the chunk. If there is none, the version above which it certainly has none.
    pub fn latest(&self, chunk: ChunkId, state: &ChunkState, client: ClientId) -> Result<Writer, Version> {
        let dropped = self.chunks.get(&chunk).filter(|dropped| dropped.leads_up_to(state));
        let mut writers = state.writers.iter().chain(dropped.into_iter().flat_map(|it| &it.writers));
        let forgotten = dropped.map_or(state.forgotten, |dropped| dropped.forgotten.min(state.forgotten));
        writers.find(|writer| writer.request.client == client).copied().ok_or(forgotten)
    }
}

#[cfg(test)]
mod tests {
    use catena_types::{ChainVersion, RequestId};

    use super::*;

    #[test]
    fn memory_is_bounded_and_what_it_forgets_is_admitted() {
        let version = |sequence| Version { chain: ChainVersion(1), sequence };
        let state = |number: u64| ChunkState {
            writers: vec![Writer {
                request: RequestId { client: ClientId(number), sequence: 1 },
                version: version(number),
            }],
            forgotten: version(number - 1),
            ..ChunkState::default()
        };
        let chunk = |index| ChunkId { index, ..ChunkId::default() };
        let mut earlier = EarlierWriters::default();
        for number in 1..=MAX_WRITERS as u64 + 1 {
            earlier.record(chunk((number - 1) / 100), &state(number), &state(number + 1));
        }
        assert_eq!(earlier.count, MAX_WRITERS + 1 - 50);
        assert_eq!(earlier.latest(chunk(0), &state(101), ClientId(50)), Err(version(50)));
        assert_eq!(earlier.latest(chunk(0), &state(101), ClientId(51)), Ok(state(51).writers[0]));
        // The replica has missed some writes.
        assert_eq!(earlier.latest(chunk(0), &state(105), ClientId(51)), Err(version(104)));
    }
}

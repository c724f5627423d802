//! Says which chunks are *in doubt*: their chain may hold other bytes than were last written.
//!
//! Nothing is stored for each chunk, or for each file. A [`Doubt`] says until when its chain was current, and the
//! [write history](super::write_history) says whether a chunk may have been written later.

use std::collections::BTreeMap;

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ChainId, ChainRollbacks, ChainVersion, ChunkId, Epoch, FilePart, Rollback};
use catena_wire::meta::Verdict;
use serde::{Deserialize, Serialize};

use super::{LastWrite, Tree, WritePattern};

/// A reason not to rely on some of the chunks that a chain had before one of its versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub before: ChainVersion,
    /// When the volume learnt of it. It concerns no chunk of a later generation.
    pub noticed: Epoch,
    pub cause: Cause,
}

/// Why chunks are in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The chain may lack what was written after this revision.
    Rollback { current_until: u64 },
    /// It has those writes again, but hosts may have cached older bytes meanwhile.
    UndoneRollback { current_until: u64 },
    /// The volume was restored, and the files' histories list the chunks that had changed since the backup.
    Restore,
}

/// What a volume knows of one chain's rollbacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainDoubts {
    /// The volume has learnt of every rollback up to this version. Those that it takes for undone were undone by then.
    pub known: ChainVersion,
    /// Those that may still concern a file.
    pub open: Vec<Doubt>,
}

/// The rows of the chains that have been rolled back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubts {
    pub chains: BTreeMap<ChainId, ChainDoubts>,
    /// How many open doubts were noticed at each epoch. Derived.
    counts: BTreeMap<Epoch, u64>,
}

impl Doubts {
    pub fn open(&self) -> impl Iterator<Item = (ChainId, Doubt)> {
        self.chains.iter().flat_map(|(&chain, row)| row.open.iter().map(move |&doubt| (chain, doubt)))
    }

    pub fn on(&self, chain: ChainId) -> &[Doubt] {
        self.chains.get(&chain).map_or(&[], |row| &row.open)
    }

    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Whether the volume has learnt of every rollback that this version of the chain announces.
    pub fn knows(&self, chain: ChainId, version: ChainVersion) -> bool {
        self.chains.get(&chain).map(|row| row.known) >= version.last_rollback()
    }

    /// Whether this version of the chain may lack writes that [verdicts](Tree::verdict) count on.
    pub fn is_outdated(&self, chain: ChainId, version: ChainVersion) -> bool {
        self.chains.get(&chain).is_some_and(|row| version < row.known)
    }

    /// When the open doubts were noticed, oldest first.
    pub fn noticed(&self) -> impl DoubleEndedIterator<Item = Epoch> {
        self.counts.keys().copied()
    }

    /// Zero if no doubt is open.
    pub fn last_noticed(&self) -> Epoch {
        self.noticed().next_back().unwrap_or_default()
    }

    pub(super) fn set(&mut self, chain: ChainId, row: ChainDoubts) {
        row.open.iter().for_each(|doubt| *self.counts.entry(doubt.noticed).or_default() += 1);
        for doubt in self.chains.insert(chain, row).unwrap_or_default().open {
            self.counts.entry(doubt.noticed).and_modify(|count| *count -= 1);
        }
        self.counts.retain(|_, count| *count > 0);
    }
}

impl Tree {
    /// The chain's row once the volume has learnt of these rollbacks. `None` if the volume keeps no row for it.
    pub fn doubts_after(&self, told: &ChainRollbacks, noticed: Epoch) -> Option<ChainDoubts> {
        let mut known = self.writes_recorded_from.and(told.version.last_rollback())?;
        let mut doubts = self.doubts.chains.get(&told.chain).cloned().unwrap_or_default();
        for &Rollback { at, current_until, is_undone } in &told.rollbacks {
            if at > doubts.known {
                doubts.open.push(Doubt { before: at, noticed, cause: Cause::Rollback { current_until } });
            }
            let is_ended = |it: &&mut Doubt| is_undone && it.before == at && it.cause != Cause::Restore;
            for doubt in doubts.open.iter_mut().filter(is_ended) {
                if matches!(doubt.cause, Cause::Rollback { .. }) {
                    known = told.version;
                }
                doubt.cause = Cause::UndoneRollback { current_until };
            }
        }
        doubts.known = doubts.known.max(known);
        Some(doubts)
    }

    /// Takes account of the rollbacks that the volume [knows](Doubts::knows).
    pub fn verdict(&self, chain: ChainId, chunk: ChunkId) -> Verdict {
        let open =
            self.doubts.on(chain).iter().filter(|it| !matches!(it.cause, Cause::UndoneRollback { .. }));
        let concerned = open.clone().filter(|doubt| self.is_concerned(chunk, doubt));
        let spares_whole_chunks = |doubt: &Doubt| {
            let pattern = self.last_write_to(chunk, doubt.noticed).map(LastWrite::pattern);
            doubt.cause != Cause::Restore && pattern == Some(WritePattern::AppendOnly)
        };
        match concerned.clone().max_by_key(|doubt| doubt.before) {
            Some(doubt) => Verdict::InDoubt {
                before: doubt.before,
                length: self.used_length(chunk, doubt),
                is_append_only: concerned.clone().all(spares_whole_chunks),
            },
            None if open.count() == 0 => Verdict::ChainIsClear,
            None => Verdict::ChunkIsClear,
        }
    }

    /// For a chunk on the doubt's chain.
    pub fn is_concerned(&self, chunk: ChunkId, doubt: &Doubt) -> bool {
        let history = self.write_histories.get(&chunk.inode);
        if chunk.generation >= doubt.noticed.0 || history.is_some_and(|it| it.accepted >= doubt.noticed) {
            return false;
        }
        match doubt.cause {
            Cause::Rollback { current_until } | Cause::UndoneRollback { current_until } => {
                self.written_until(chunk, doubt.noticed) > current_until
            }
            Cause::Restore => {
                history.filter(|_| !Bug::OverwriteSinceBackupServed.is_on()).is_some_and(|it| {
                    it.changed_since_backup.binary_search(&(chunk.generation, chunk.index)).is_ok()
                })
            }
        }
    }

    /// A writer that began before the doubt was noticed may yet publish any of the chunk's bytes.
    fn used_length(&self, chunk: ChunkId, doubt: &Doubt) -> u32 {
        let is_open =
            self.is_being_written(chunk.inode) && self.write_epochs[&chunk.inode].epoch < doubt.noticed;
        self.published_length(chunk).filter(|_| !is_open).unwrap_or(CHUNK_BYTES)
    }

    /// How many of the chunk's bytes lie within the largest file, live or preserved, that names it.
    pub fn published_length(&self, chunk: ChunkId) -> Option<u32> {
        let live =
            self.files_using(chunk.inode).map(|(file, layout)| (self.inodes[&file].record.size, layout));
        let preserved = self.versions_using(chunk.inode).map(|it| (it.record.size, &it.layout));
        let users = live.chain(preserved).filter(|(_, layout)| {
            layout.place(chunk.index).is_some_and(|place| place.generation == chunk.generation)
        });
        users.map(|(size, _)| FilePart::of(size, chunk.index, false).length).max()
    }
}

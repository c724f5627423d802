//! A model drive that gives the chunk engine's guarantees and no more.
//!
//! A job is started, later *lands* (becomes durable), and later still is reported. A crash may come between
//! any two of those steps. A commit is recorded only in memory until the next job on the same chunk lands, so
//! after a crash the version may be found staged again.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_chain::Event;
use catena_types::heartbeat::ChainInventory;
use catena_types::{ChainId, ChunkId, ChunkState, DriveAge, TargetId, Version};

use super::{Content, Place};

/// One version of a chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Copy {
    pub state: ChunkState,
    pub content: Content,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    committed: Option<Arc<Copy>>,
    staged: Option<Arc<Copy>>,
    /// The version that the disk records as committed.
    marked: Option<Arc<Copy>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
/// What a job does to one chunk.
pub enum Work {
    Stage(Arc<Copy>),
    Abort,
    /// Reads an orphan, which the model never damages.
    Check,
    Install(Option<Arc<Copy>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Job {
    Started(Work),
    Landed(Box<Event>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
/// A model drive: its chunks, and the jobs that are in progress on them.
pub struct Drive {
    pub id: TargetId,
    /// How many jobs have landed.
    pub commit_sequence: u64,
    pub is_full: bool,
    pub age: DriveAge,
    pub settled_age: DriveAge,
    /// The chunks that have a corrupt or unreadable block, and for each whether a read has found that out.
    pub corrupt: BTreeMap<Place, bool>,
    entries: BTreeMap<Place, Entry>,
    jobs: BTreeMap<Place, Job>,
    highest: BTreeMap<ChainId, Version>,
}

impl Drive {
    pub fn new(id: TargetId) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn committed(&self, place: Place) -> Option<&Arc<Copy>> {
        self.entries.get(&place)?.committed.as_ref()
    }

    /// A version that is on the disk, committed or staged.
    pub fn find(&self, place: Place, version: Version) -> Option<&Arc<Copy>> {
        let entry = self.entries.get(&place)?;
        entry.committed.iter().chain(&entry.staged).find(|copy| copy.state.version == version)
    }

    pub fn all_committed(&self, chain: ChainId) -> impl Iterator<Item = (ChunkId, &Arc<Copy>)> {
        self.entries_of(chain).filter_map(|(chunk, entry)| Some((chunk, entry.committed.as_ref()?)))
    }

    pub fn all_staged(&self, chain: ChainId) -> impl Iterator<Item = (ChunkId, &Arc<Copy>)> {
        self.entries_of(chain).filter_map(|(chunk, entry)| Some((chunk, entry.staged.as_ref()?)))
    }

    pub fn inventory(&self) -> Vec<ChainInventory> {
        let chain_inventory = |(&chain, &highest)| {
            let chunks = self.entries_of(chain).count() as u64;
            // As if the chunks were large, so that the manager takes copying seriously.
            (chunks > 0).then_some(ChainInventory { chain, chunks, bytes: chunks << 28, highest })
        };
        self.highest.iter().filter_map(chain_inventory).collect()
    }

    pub fn newest_committed(&self) -> Vec<(ChainId, Version)> {
        let newest = |chain| self.all_committed(chain).map(|(_, copy)| copy.state.version).max();
        self.highest.keys().filter_map(|&chain| Some((chain, newest(chain)?))).collect()
    }

    /// The chunks in which the drive has found a block to be corrupt.
    pub fn lost(&self) -> impl Iterator<Item = Place> {
        let found =
            self.corrupt.iter().filter(|&(&place, &is_found)| is_found && self.committed(place).is_some());
        found.map(|(&place, _)| place)
    }

    pub fn has_intact(&self, place: Place) -> bool {
        self.committed(place).is_some() && !self.corrupt.contains_key(&place)
    }

    pub fn jobs(&self) -> impl Iterator<Item = Place> {
        self.jobs.keys().copied()
    }

    pub(super) fn commit(&mut self, place: Place, version: Version) -> Result<Arc<Copy>, String> {
        let entry = self.entries.entry(place).or_default();
        let staged = entry.staged.take_if(|copy| copy.state.version == version);
        let copy = staged.ok_or_else(|| format!("committed {version:?}, which is not staged"))?;
        entry.committed = Some(copy.clone());
        Ok(copy)
    }

    pub(super) fn start(&mut self, place: Place, work: Work) -> Result<(), String> {
        let is_staged = self.entries.get(&place).is_some_and(|entry| entry.staged.is_some());
        match work {
            _ if self.jobs.contains_key(&place) => Err(format!("started {work:?} during another job")),
            Work::Stage(_) if is_staged => Err(format!("started {work:?} over a staged version")),
            Work::Abort if !is_staged => Err("aborted what is not staged".to_owned()),
            _ => {
                self.jobs.insert(place, Job::Started(work));
                Ok(())
            }
        }
    }

    /// Makes a job durable, unless it is already.
    pub fn land(&mut self, place: Place) {
        let Some(Job::Started(work)) = self.jobs.get(&place).cloned() else { return };
        let (chain, chunk) = place;
        let entry = self.entries.entry(place).or_default();
        let event = match work {
            Work::Stage(copy) => {
                entry.staged = Some(copy);
                Event::Staged { chunk }
            }
            Work::Check => return drop(self.jobs.insert(place, Job::Landed(Event::Staged { chunk }.into()))),
            Work::Abort => {
                entry.staged = None;
                Event::Aborted { chunk }
            }
            Work::Install(Some(copy)) if self.is_full && copy.state.length > 0 => {
                Event::Installed { chunk, fitted: false }
            }
            Work::Install(copy) => {
                (entry.committed, entry.staged) = (copy, None);
                Event::Installed { chunk, fitted: true }
            }
        };
        entry.marked = entry.committed.clone();
        match entry.committed.iter().chain(&entry.staged).map(|copy| copy.state.version).max() {
            Some(version) => {
                let highest = self.highest.entry(chain).or_default();
                *highest = version.max(*highest);
            }
            None => drop(self.entries.remove(&place)),
        }
        self.commit_sequence += 1;
        self.jobs.insert(place, Job::Landed(event.into()));
    }

    /// Ends a job, and returns what its replica must be told.
    pub fn finish(&mut self, place: Place) -> Option<Event> {
        self.land(place);
        match self.jobs.remove(&place)? {
            Job::Landed(event) => Some(*event),
            Job::Started(_) => unreachable!("it has just landed"),
        }
    }

    /// Keeps each unsynced job and commit mark that `survives`. Returns how many it lost.
    pub fn crash(&mut self, mut survives: impl FnMut() -> bool) -> u64 {
        let mut lost = 0;
        for (place, job) in self.jobs.clone() {
            match job {
                Job::Started(_) if !survives() => lost += 1,
                _ => self.land(place),
            }
        }
        self.jobs.clear();
        for entry in self.entries.values_mut().filter(|entry| entry.marked != entry.committed) {
            if survives() {
                entry.marked = entry.committed.clone();
            } else {
                entry.staged = std::mem::replace(&mut entry.committed, entry.marked.clone());
                lost += 1;
            }
        }
        lost
    }

    pub(super) fn discard(&mut self, chain: ChainId) {
        self.entries.retain(|place, _| place.0 != chain);
        self.corrupt.retain(|place, _| place.0 != chain);
        self.highest.remove(&chain);
    }

    fn entries_of(&self, chain: ChainId) -> impl Iterator<Item = (ChunkId, &Entry)> {
        let from_first = self.entries.range((chain, ChunkId::default())..);
        from_first.take_while(move |(place, _)| place.0 == chain).map(|(place, entry)| (place.1, entry))
    }
}

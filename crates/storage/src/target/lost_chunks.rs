//! The chunks of one drive that have a block which no member can supply, or may have one.
//!
//! The manager discards no copy of a chain that has such a chunk, so the list must never be too short: it is saved on
//! the drive, and what does not fit in it is remembered by chain. A chunk leaves the list only once it reads intact.
//! If the saved list is damaged, or the manager wants a chain read back, every chunk concerned is listed.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use catena_chunks::{Drive, Error, LostList, Sidecar};
use catena_types::heartbeat::Grant;
use catena_types::{Chain, ChainId, ChunkId, Feature, Holder, Holders, Member, TargetId};
use parking_lot::Mutex;

use crate::target::Target;

const MAX_LOST_CHUNKS: usize = 4096;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A check that has found this many chunks still lost leaves the others to the next.
const MAX_FAILURES_PER_CHECK: usize = 8;
/// A check pauses after this long, for the drive's other maintenance.
const MAX_CHECK_TIME: Duration = Duration::from_secs(1);

type Key = (ChainId, ChunkId);

/// One drive's list.
pub struct LostChunks {
    /// Never held across I/O, because the heartbeat takes it.
    state: Mutex<State>,
    /// What the drive has. Held while that is replaced.
    saved: Mutex<Sidecar<LostList>>,
}

#[derive(Default)]
struct State {
    list: LostList,
    /// Those for which every member has been asked since the drive was opened.
    confirmed: BTreeSet<Key>,
    other_copies: Vec<(ChainId, Member)>,
    holders: Vec<Holders>,
    /// The chains that the last grant wants read back.
    read_back: Vec<ChainId>,
    last_checked: Option<Key>,
    /// `None` if a check is due now.
    checked_at: Option<Instant>,
}

impl LostChunks {
    pub fn load(drive: &Drive) -> Self {
        let saved = drive.lost_chunks();
        let list = match &saved {
            Sidecar::Intact(list) => list.clone(),
            Sidecar::Absent if !drive.format_level().allows(Feature::LostListsRequired) => {
                LostList::default()
            }
            Sidecar::Absent | Sidecar::Damaged => {
                tracing::warn!(target = %drive.id(), "the list of lost chunks is damaged, so every chunk will be read");
                let unlisted = drive.inventory().iter().map(|held| (held.chain, None)).collect();
                LostList { unlisted, ..LostList::default() }
            }
        };
        Self { state: State { list, ..State::default() }.into(), saved: saved.into() }
    }

    /// `is_confirmed` says that no member has the block. It is durable after the next [`Self::save`].
    pub fn record(&self, chain: ChainId, chunk: ChunkId, is_confirmed: bool) {
        let State { list, confirmed, .. } = &mut *self.state.lock();
        if list.chunks.len() < MAX_LOST_CHUNKS || list.chunks.contains(&(chain, chunk)) {
            list.chunks.insert((chain, chunk));
            confirmed.extend(is_confirmed.then_some((chain, chunk)));
        } else {
            list.unlisted.insert(chain, None);
        }
    }

    pub fn save(&self, drive: &Drive) -> io::Result<()> {
        let mut saved = self.saved.lock();
        let list = self.state.lock().list.clone();
        if !matches!(&*saved, Sidecar::Intact(saved) if *saved == list) {
            drive.record_lost_chunks(&list)?;
            *saved = Sidecar::Intact(list);
        }
        Ok(())
    }

    /// Whether a block is known to be corrupt at every member.
    pub fn any(&self) -> bool {
        !self.state.lock().confirmed.is_empty()
    }

    pub fn chains(&self) -> Vec<ChainId> {
        let list = &self.state.lock().list;
        let chains = list.chunks.iter().map(|(chain, _)| chain).chain(list.unlisted.keys());
        BTreeSet::from_iter(chains.copied()).into_iter().collect()
    }

    /// The drives besides the chain's members that have a copy of it, if it has lost chunks.
    pub fn other_copies(&self, chain: ChainId) -> Vec<Member> {
        self.state.lock().other_copies.iter().filter(|copy| copy.0 == chain).map(|copy| copy.1).collect()
    }

    /// `None` until a grant has named them for this version of the chain.
    pub fn holders(&self, chain: &Chain) -> Option<Vec<Holder>> {
        let holders = &self.state.lock().holders;
        holders
            .iter()
            .find(|it| (it.chain, it.version) == (chain.id, chain.version))
            .map(|it| it.drives.clone())
    }

    /// The chains whose chunks have all been listed, as the manager has ordered.
    pub fn read_back(&self) -> Vec<ChainId> {
        self.state.lock().read_back.clone()
    }

    /// Takes the copies and the orders for `target` from a grant. A new copy is tried at once.
    pub fn observe(&self, target: TargetId, grant: &Grant) {
        let (mut state, copies) = (self.state.lock(), &grant.other_copies);
        let ordered = Vec::from_iter(grant.read_back.iter().filter(|it| it.0 == target).map(|it| it.1));
        let begun = std::mem::replace(&mut state.read_back, ordered.clone());
        state.list.unlisted.extend(ordered.into_iter().filter(|it| !begun.contains(it)).map(|it| (it, None)));
        state.holders.clone_from(&grant.holders);
        if copies.iter().any(|copy| !state.other_copies.contains(copy)) {
            state.checked_at = None;
        }
        state.other_copies = copies.to_vec();
    }

    /// The chunks that are due for a check. Those that have waited longest come first.
    fn due(&self) -> Vec<Key> {
        let mut state = self.state.lock();
        if state.list.chunks.is_empty() || state.checked_at.is_some_and(|at| at.elapsed() < CHECK_INTERVAL) {
            return Vec::new();
        }
        state.checked_at = Some(Instant::now());
        let chunks = &state.list.chunks;
        let later = chunks.range((state.last_checked.map_or(Unbounded, Excluded), Unbounded));
        later.chain(chunks).take(chunks.len()).copied().collect()
    }
}

impl Target {
    /// Tries to repair the lost chunks, and forgets those that have been repaired, overwritten or deleted.
    pub fn recheck_lost_chunks(&self) {
        self.list_unlisted_chunks();
        let (began, mut failures) = (Instant::now(), 0);
        for key in self.lost_chunks.due() {
            let is_lost = self.is_still_lost(key);
            let mut state = self.lost_chunks.state.lock();
            state.last_checked = Some(key);
            if !is_lost {
                state.list.chunks.remove(&key);
                state.confirmed.remove(&key);
            }
            failures += usize::from(is_lost);
            state.checked_at.take_if(|_| !is_lost && (failures == 0 || began.elapsed() >= MAX_CHECK_TIME));
            if failures >= MAX_FAILURES_PER_CHECK || began.elapsed() >= MAX_CHECK_TIME {
                break;
            }
        }
        if let Err(error) = self.lost_chunks.save(&self.drive) {
            tracing::debug!(%error, "cannot record the drive's lost chunks");
        }
    }

    /// As the list gains room, fills it with the chunks of the chains that overflowed it. A check then reads each.
    fn list_unlisted_chunks(&self) {
        let unlisted = self.lost_chunks.state.lock().list.unlisted.clone();
        let can_list = |chain| self.is_settled_in(chain) && !self.drive.lacks_records_of(chain);
        for (chain, after) in unlisted.into_iter().filter(|&(chain, _)| can_list(chain)) {
            let room = MAX_LOST_CHUNKS.saturating_sub(self.lost_chunks.state.lock().list.chunks.len());
            let Some(page) = self.check(self.drive.list(chain, after, room)) else { return };
            let list = &mut self.lost_chunks.state.lock().list;
            if room == 0 || list.unlisted.get(&chain) != Some(&after) {
                continue;
            }
            list.chunks.extend(page.iter().map(|(chunk, _)| (chain, *chunk)));
            match page.last() {
                Some(&(last, _)) => list.unlisted.insert(chain, Some(last)),
                None => list.unlisted.remove(&chain),
            };
        }
    }

    /// False for a joiner, which lists a chunk before it installs the copy that lacks a block.
    fn is_settled_in(&self, chain: ChainId) -> bool {
        let joiner = self.replica(chain).and_then(|handle| handle.chain().joiner);
        joiner.is_none_or(|joiner| joiner.member.target != self.id)
    }

    fn reads_intact(&self, chain: ChainId, chunk: ChunkId) -> bool {
        self.check(self.drive.pin_committed(chain, chunk)).flatten().is_some_and(|it| it.scrub().is_ok())
    }

    fn is_still_lost(&self, (chain, chunk): Key) -> bool {
        if !self.is_settled_in(chain) || self.has_damaged_orphan(chain, chunk) {
            return true;
        }
        let state = match self.check(self.drive.state(chain, chunk)) {
            Some(Some(state)) if state.length > 0 => state,
            outcome => return outcome.is_none(),
        };
        // Without a grant for the chain nothing can be repaired. If the chunk is changing, the next check decides.
        let Some(handle) = self.replica(chain) else { return !self.reads_intact(chain, chunk) };
        let Some(pinned) = handle.pin(chunk, state.version) else { return true };
        if !matches!(pinned.scrub(), Err(Error::Corrupt)) {
            return false;
        }
        // A repair is not stored while a write is staged, or if the drive is full.
        !handle.repair(chunk, &pinned).is_whole()
            || handle.pin(chunk, state.version).is_none_or(|pinned| pinned.scrub().is_err())
    }
}

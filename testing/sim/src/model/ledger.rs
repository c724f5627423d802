//! An observer that sees every commit on every drive, which no real node can.
//!
//! It checks more than clients could observe, and so fails at the very step that goes wrong:
//! - The versions of a chunk that are committed anywhere form one rising line.
//! - No request is applied twice.
//! - Whatever is acknowledged or served is committed, and whatever is committed is durable on every member
//!   and every heir of the newest chain version.
//!
//! A fault that may cost a chunk its last versions *writes them off*. A drive may then have any of those, or the last
//! one before them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use catena_types::{ChainId, ChunkId, InodeId, Version};

use super::{Content, Copy, Drive, Place};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
/// Every version that any drive has committed, by chunk.
pub struct Ledger {
    lines: BTreeMap<Place, Vec<Arc<Copy>>>,
    written_off: BTreeSet<(ChainId, Version)>,
    /// The chains of which every version is written off, even a later one.
    given_up: BTreeSet<ChainId>,
}

impl Ledger {
    /// For each chunk, the version that must survive, and then the later ones that have been written off.
    fn current(&self, chain: ChainId) -> impl Iterator<Item = (ChunkId, Option<&Arc<Copy>>, &[Arc<Copy>])> {
        self.lines.iter().filter(move |(place, _)| place.0 == chain).map(move |(place, line)| {
            let kept = line.iter().rposition(|copy| !self.written_off.contains(&(chain, copy.state.version)));
            (place.1, kept.map(|at| &line[at]), &line[kept.map_or(0, |at| at + 1)..])
        })
    }

    pub fn newest(&self, chain: ChainId) -> impl Iterator<Item = (ChunkId, &Arc<Copy>)> {
        let lines = self.lines.iter().filter(move |(place, _)| place.0 == chain);
        lines.filter_map(|(place, line)| Some((place.1, line.last()?)))
    }

    pub fn has_written_off(&self, chain: ChainId) -> bool {
        self.written_off.iter().any(|&(id, _)| id == chain)
    }

    /// Whether the drive has committed, for each chunk of the chain and no other, the version that must survive or a
    /// later one that has been written off.
    pub fn is_matched_by(&self, chain: ChainId, drive: &Drive) -> bool {
        drive.all_committed(chain).all(|(chunk, _)| self.lines.contains_key(&(chain, chunk)))
            && self.current(chain).all(|(chunk, kept, later)| {
                let found = drive.committed((chain, chunk));
                found == kept || found.is_some_and(|copy| later.contains(copy))
            })
    }

    /// Writes off each chunk's last versions, for as long as they are `lost`, and returns them.
    pub fn write_off(&mut self, chain: ChainId, lost: impl Fn(Place, Version) -> bool) -> Vec<Version> {
        let mut versions = Vec::new();
        for (&place, line) in self.lines.iter().filter(|(place, _)| place.0 == chain) {
            versions
                .extend(line.iter().rev().map(|copy| copy.state.version).take_while(|&it| lost(place, it)));
        }
        self.written_off.extend(versions.iter().map(|&version| (chain, version)));
        versions
    }

    pub fn write_off_for_good(&mut self, chain: ChainId) {
        self.write_off(chain, |_, _| true);
        self.given_up.insert(chain);
    }

    /// The committed versions that are newer than whatever the drive has of their chunks.
    pub fn newer_than(&self, chain: ChainId, drive: &Drive) -> Vec<Version> {
        let lines = self.lines.iter().filter(|(place, _)| place.0 == chain);
        let lacking = lines.flat_map(|(&place, line)| {
            let versions = line.iter().rev().map(|copy| copy.state.version);
            versions.take_while(move |&version| drive.find(place, version).is_none())
        });
        lacking.collect()
    }

    /// A client has seen the version, so it must survive from now on.
    pub fn reinstate(&mut self, chain: ChainId, version: Version) {
        if !self.given_up.contains(&chain) {
            self.written_off.remove(&(chain, version));
        }
    }

    /// What a reader would get now.
    pub fn content(&self, place: Place) -> Option<Content> {
        self.lines.get(&place)?.last().filter(|copy| !copy.state.deleted).map(|copy| copy.content)
    }

    /// The chunks of a file that exist, on any chain.
    pub fn live(&self, inode: InodeId) -> impl Iterator<Item = Place> {
        self.lines
            .keys()
            .copied()
            .filter(move |&place| place.1.inode == inode && self.content(place).is_some())
    }

    pub(super) fn record_commit(&mut self, place: Place, copy: &Arc<Copy>) -> Result<(), String> {
        self.written_off.extend(self.given_up.contains(&place.0).then_some((place.0, copy.state.version)));
        let line = self.lines.entry(place).or_default();
        let at = line.partition_point(|it| it.state.version < copy.state.version);
        let is_superseded = line.get(at).is_some_and(|next| next.state.version > copy.state.version);
        if is_superseded
            && line[at..].iter().all(|it| self.written_off.contains(&(place.0, it.state.version)))
        {
            // Every holder has lost what came later, and with it all that showed this version to have been dropped.
            self.written_off.insert((place.0, copy.state.version));
            line.insert(at, copy.clone());
        }
        if at < line.len() {
            return self.check_committed(place, copy);
        }
        let request = |copy: &Copy| copy.state.writers.last().map(|writer| writer.request);
        if let Some(first) = line.iter().find(|earlier| {
            request(earlier) == request(copy) && !self.written_off.contains(&(place.0, earlier.state.version))
        }) {
            let (first, second) = (first.state.version, copy.state.version);
            return Err(format!("applied {:?} twice, as {first:?} and {second:?}", request(copy)));
        }
        line.push(copy.clone());
        Ok(())
    }

    pub(super) fn check_committed(&self, place: Place, copy: &Copy) -> Result<(), String> {
        match self.find(place, copy.state.version) {
            Some(known) if known == copy => Ok(()),
            Some(known) => Err(format!("has {copy:?} where others have {known:?}")),
            None => Err(format!("took {:?} for committed, which it is not", copy.state.version)),
        }
    }

    pub fn is_committed(&self, place: Place, version: Version) -> bool {
        self.find(place, version).is_some()
    }

    /// For a drive that is a member or an heir of `chain`.
    pub fn check_holder(&self, chain: ChainId, drive: &Drive) -> Result<(), String> {
        let mut lacking = self.current(chain).filter_map(|(chunk, kept, later)| {
            let is_held = |copy: &Arc<Copy>| drive.find((chain, chunk), copy.state.version) == Some(copy);
            kept.filter(|kept| !is_held(kept) && !later.iter().any(is_held)).map(|kept| (chunk, kept))
        });
        match lacking.next() {
            Some((chunk, copy)) => Err(format!(
                "{} is relied on for {chain}, but lacks {:?} of {chunk}",
                drive.id, copy.state.version
            )),
            None => Ok(()),
        }
    }

    fn find(&self, place: Place, version: Version) -> Option<&Copy> {
        let line = self.lines.get(&place)?;
        line.binary_search_by_key(&version, |copy| copy.state.version).ok().map(|index| &*line[index])
    }
}

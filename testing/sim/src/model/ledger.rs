//! An observer that sees every commit on every drive, which no real node can.
//!
//! It checks more than clients could observe, and so fails at the very step that goes wrong:
//! - The versions of a chunk that are committed anywhere form one rising line.
//! - No request is applied twice.
//! - Whatever is acknowledged or served is committed, and whatever is committed is durable on every member
//!   and every heir of the newest chain version.

use std::collections::BTreeMap;
use std::sync::Arc;

use catena_types::{ChainId, ChunkId, InodeId, Version};

use super::{Content, Copy, Drive, Place};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
/// Every version that any drive has committed, by chunk.
pub struct Ledger {
    lines: BTreeMap<Place, Vec<Arc<Copy>>>,
}

impl Ledger {
    pub fn newest(&self, chain: ChainId) -> impl Iterator<Item = (ChunkId, &Arc<Copy>)> {
        let lines = self.lines.iter().filter(move |(place, _)| place.0 == chain);
        lines.filter_map(|(place, line)| Some((place.1, line.last()?)))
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
        let line = self.lines.entry(place).or_default();
        if line.last().is_some_and(|newest| newest.state.version >= copy.state.version) {
            return self.check_committed(place, copy);
        }
        let request = |copy: &Copy| copy.state.writers.last().map(|writer| writer.request);
        if let Some(first) = line.iter().find(|earlier| request(earlier) == request(copy)) {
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
        let lacks = |&(chunk, copy): &(ChunkId, &Arc<Copy>)| {
            drive.find((chain, chunk), copy.state.version) != Some(copy)
        };
        match self.newest(chain).find(lacks) {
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

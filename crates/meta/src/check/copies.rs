//! Compares the members of a chain.
//!
//! The members' indexes are read side by side. One version with two sets of checksums is damage. But a write
//! that is halfway down the chain also shows as two versions, so such a chunk is then *read* from each
//! member, twice. Reads are linearizable and versions only rise, so if each member answers the same both
//! times, all must agree.

use std::collections::BTreeMap;
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Deadline, Error};
use catena_types::{ChainId, CheckKind, ChunkId, TargetId, Version};
use catena_wire::storage::{ChunkCopy, CopyCondition, Inspection};

use super::Flaw;

/// Far longer than a chain's failover: a server that is short of processors must not pass for one that is
/// down.
const TIMEOUT: Duration = Duration::from_secs(60);
/// Reading the data yields to clients.
const TIMEOUT_FOR_DATA: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct Inspector<'a> {
    pub chunks: &'a ChunkClient,
    pub reads_data: bool,
}

#[derive(Default)]
pub struct Scan {
    pub chunks: u64,
    pub copies: u64,
    pub copies_with_crcs: u64,
    pub flaws: BTreeMap<(Flaw, ChunkId), Vec<TargetId>>,
}

/// What each member answered.
pub type Answers<T> = Vec<(TargetId, T)>;

impl Inspector<'_> {
    /// Calls `see` for each chunk that some member has, fences aside.
    pub fn scan(self, chain: ChainId, scan: &mut Scan, mut see: impl FnMut(&ChunkCopy)) -> Result<(), Error> {
        let (deadline, mut after) = (if self.reads_data { TIMEOUT_FOR_DATA } else { TIMEOUT }, None);
        loop {
            let pages = self.chunks.inspect(chain, after, self.reads_data, Deadline::within(deadline))?;
            scan.record_conditions(&pages);
            // Every member has been heard up to here.
            after = pages.iter().filter_map(|(_, page)| page.continue_after).min();
            for (chunk, copies) in align(&pages, after) {
                if !chunk.is_fence() {
                    see(&copies[0].1);
                    scan.chunks += 1;
                    scan.copies += copies.len() as u64;
                    let has_crcs = |copy: &ChunkCopy| copy.length > 0 && copy.check_kind == CheckKind::Crc;
                    scan.copies_with_crcs += copies.iter().filter(|(_, copy)| has_crcs(copy)).count() as u64;
                }
                if let Some(targets) = self.divergent_members(chain, &copies, pages.len())? {
                    scan.flaws.insert((Flaw::Divergent, chunk), targets);
                }
            }
            if after.is_none() {
                return Ok(());
            }
        }
    }

    pub fn exists(self, chain: ChainId, chunk: ChunkId) -> Result<bool, Error> {
        Ok(self.versions(chain, chunk)?.iter().any(|(_, version)| version.is_some()))
    }

    fn divergent_members(
        self,
        chain: ChainId,
        copies: &Answers<ChunkCopy>,
        members: usize,
    ) -> Result<Option<Vec<TargetId>>, Error> {
        let first = copies[0].1;
        if copies.len() == members && copies.iter().all(|(_, copy)| copy.version == first.version) {
            // Each drive's scrub converts its copy in its own time.
            let among = |kind| {
                let copies = copies.iter().copied().filter(|(_, copy)| copy.check_kind == kind).collect();
                minority(&copies, |copy: &ChunkCopy| (copy.length, copy.digest))
            };
            let by_checks = [CheckKind::Xxh3, CheckKind::Crc].into_iter().find_map(among);
            return Ok(by_checks.or_else(|| minority(copies, |copy| copy.length)));
        }
        Ok(lasting_disagreement(&self.versions(chain, first.chunk)?, &self.versions(chain, first.chunk)?))
    }

    fn versions(self, chain: ChainId, chunk: ChunkId) -> Result<Answers<Option<Version>>, Error> {
        self.chunks.versions(chain, chunk, Deadline::within(TIMEOUT))
    }
}

impl Scan {
    /// Records corrupt and repaired copies, even past the end of the shortest page: a repair is reported only
    /// once.
    fn record_conditions(&mut self, pages: &Answers<Inspection>) {
        for (target, copy) in
            pages.iter().flat_map(|(target, page)| page.copies.iter().map(|copy| (*target, copy)))
        {
            let flaw = match copy.condition {
                CopyCondition::Intact => continue,
                CopyCondition::Repaired => Flaw::Repaired,
                CopyCondition::Corrupt => Flaw::Corrupt,
            };
            let targets = self.flaws.entry((flaw, copy.chunk)).or_default();
            targets.extend((!targets.contains(&target)).then_some(target));
        }
    }
}

fn align(pages: &Answers<Inspection>, last: Option<ChunkId>) -> BTreeMap<ChunkId, Answers<ChunkCopy>> {
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for (target, page) in pages {
        for copy in page.copies.iter().filter(|copy| last.is_none_or(|last| copy.chunk <= last)) {
            chunks.entry(copy.chunk).or_default().push((*target, *copy));
        }
    }
    chunks
}

pub fn lasting_disagreement(
    first: &Answers<Option<Version>>,
    second: &Answers<Option<Version>>,
) -> Option<Vec<TargetId>> {
    minority(first, |version| *version).filter(|_| first == second)
}

/// The members that no majority agrees with. `None` if all agree.
fn minority<T, Key: PartialEq>(answers: &Answers<T>, key: impl Fn(&T) -> Key) -> Option<Vec<TargetId>> {
    let support = |answer: &T| answers.iter().filter(|(_, other)| key(other) == key(answer)).count();
    let few = answers.iter().filter(|(_, answer)| 2 * support(answer) <= answers.len());
    Some(Vec::from_iter(few.map(|(target, _)| *target))).filter(|few| !few.is_empty())
}

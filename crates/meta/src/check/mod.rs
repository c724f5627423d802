//! Checks a cluster while it runs: each namespace against itself, layouts against chains, and copies against
//! each other.
//!
//! The check takes no lease and pauses no client, so files come and go while it runs. An apparent flaw is
//! therefore only a suspect. It is reported once the check has seen an order of events that no correct
//! cluster can produce. No finding depends on timing.
//!
//! - A namespace is checked from its log, which is the volume at one instant.
//! - A chunk is *missing* if a state of the volume names it, then no member has it, and then a later state still
//!   names it. A chunk that leaves a layout never returns to it, so it was named all the while.
//! - A chunk is *orphaned* if it is on a chain both before and after a state that does not refer to it.
//! - For copies, see `copies`. For chunks that are short or in doubt, see `doubts`.

mod copies;
mod doubts;
mod expected;
mod losses;
mod state;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use catena_chunk_client::ChunkClient;
use catena_types::{ChainId, ChunkId, Epoch, InodeId, TargetId};
use catena_wire::meta::VolumeId;
use catena_wire::storage::ChunkCopy;
use serde::Serialize;

use self::copies::{Inspector, Scan};
pub(crate) use self::doubts::Contents;
pub(crate) use self::expected::Expected;
use self::losses::EarlierLosses;
pub use self::losses::Losses;
use self::state::{ChunkStatus, VolumeState};
use crate::restore::Image;
use crate::worker::in_parallel;

const THREADS: usize = 32;

/// A kind of inconsistency that the check can find. The worst come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// A layout names a chunk that no member has, or that lacks some of its file's bytes.
    Missing,
    /// A copy fails its checksums, and could not be repaired.
    Corrupt,
    /// A chunk may hold other bytes than were last written, after a rollback of its chain or a restore.
    InDoubt,
    /// Members serve different versions of a chunk, or different bytes as one version.
    Divergent,
    /// An entry names an inode that does not exist, or is not what the entry says.
    Dangling,
    /// An inode has links, but no path leads to it.
    Unreachable,
    /// An inode's link count does not match the entries that refer to it.
    LinkCount,
    /// A chunk of an inode that was never made, and so will never be collected.
    Stray,
    /// A chunk that no file names, and that the volume's next sweep will delete. Writers that die leave
    /// these.
    Orphaned,
    /// A copy failed its checksums, and its server has repaired it.
    Repaired,
}

impl Flaw {
    /// False for the flaws that the cluster corrects by itself.
    pub fn is_damage(self) -> bool {
        self < Self::Orphaned
    }
}

/// All flaws of one kind in one inode.
#[derive(Debug, Serialize)]
pub struct Finding {
    pub flaw: Flaw,
    pub inode: InodeId,
    pub path: Option<String>,
    /// For damaged chunks: further paths that read them, as hard links, in snapshots, or as restored files.
    pub other_paths: Vec<String>,
    /// For flaws in chunks: how many have it, and the first that was found. If most of a large file is missing, not
    /// all of its chunks are counted.
    pub chunks: u64,
    pub example: Option<Site>,
    /// For chunks in doubt: the file's bytes that lie past their ends. Once accepted, those may read as zeros.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub absent_bytes: Vec<Range<u64>>,
}

/// Where a flawed chunk is stored.
#[derive(Clone, Debug, Serialize)]
pub struct Site {
    pub chain: ChainId,
    pub chunk: ChunkId,
    /// The copies concerned, if not all are.
    pub targets: Vec<TargetId>,
}

/// How much a check covered, and what it found.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub inodes: u64,
    pub chunks: u64,
    pub copies: u64,
    /// Those whose blocks still have CRCs, and so cannot be compared by their hashes.
    pub copies_with_crcs: u64,
    pub findings: Vec<Finding>,
    /// Chains that did not answer, and why. Nothing is known of their chunks.
    pub unchecked: BTreeMap<ChainId, String>,
    /// For each volume that has doubts, when it noticed the last one that the check has covered.
    #[serde(skip)]
    pub doubts_noticed: BTreeMap<VolumeId, Epoch>,
    #[serde(skip)]
    pub losses: BTreeMap<VolumeId, Losses>,
}

/// How much of the chains a check looks at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// The indexes of the chains on which a chunk may be in doubt.
    ChainsInDoubt,
    /// The indexes of all chains, with their versions and checksums.
    Indexes,
    /// Also every byte of every copy, read from its drive.
    Data,
}

/// The inputs of one run of `catena fsck`.
pub struct Check<'a> {
    /// All of the cluster's volumes. A chunk of any other volume is reported as stray.
    pub volumes: &'a [VolumeId],
    /// Reads a volume's log to its end.
    pub load: &'a dyn Fn(VolumeId) -> Result<Image>,
    /// A client with an admin's credentials and the whole chain table.
    pub chunks: &'a ChunkClient,
    pub depth: Depth,
    /// Called with a line of text for the operator as the check advances.
    pub progress: &'a (dyn Fn(String) + Sync),
}

type Suspect = (ChainId, ChunkId);

#[derive(Default)]
struct Results {
    report: Report,
    findings: BTreeMap<(Flaw, InodeId), Finding>,
    /// The chunks that readers cannot rely on.
    damaged: BTreeMap<Flaw, BTreeSet<ChunkId>>,
    contents: Contents,
    /// The chunks that looked short.
    short: Vec<(ChainId, ChunkCopy)>,
    missing: Vec<Suspect>,
    earlier_losses: BTreeMap<VolumeId, EarlierLosses>,
}

impl Check<'_> {
    /// Fails if a volume cannot be loaded. A chain that does not answer is listed in [`Report::unchecked`].
    pub fn run(&self) -> Result<Report> {
        let (mut results, mut expected) = (Results::default(), Expected::default());
        for &volume in BTreeSet::from_iter(self.volumes) {
            let state = self.state(volume)?;
            state.flaws().into_iter().for_each(|(flaw, inode)| _ = results.find(flaw, inode));
            let lost = state.tree.chunks_with_lost_bytes();
            lost.into_iter().for_each(|chunk| results.add_chunk(Flaw::Missing, chunk));
            results.earlier_losses.insert(volume, EarlierLosses::of(&state.tree));
            expected.add(&state.tree);
            results.report.inodes += state.tree.inodes.len() as u64;
            results.contents.add(volume, state.tree);
        }
        results.report.doubts_noticed = results.contents.last_noticed();
        let unnamed = self.scan_chains(&expected, &mut results);
        let mut unseen = expected.unseen();
        unseen.retain(|&(chain, _)| {
            self.covers(chain, &results) && !results.report.unchecked.contains_key(&chain)
        });
        drop(expected);

        for &volume in self.volumes {
            let own = |all: &[Suspect]| {
                Vec::from_iter(all.iter().copied().filter(|it| VolumeId::of(it.1.inode) == volume))
            };
            self.confirm_suspects(volume, own(&unseen), own(&unnamed), &mut results)?;
        }
        let foreign =
            unnamed.into_iter().filter(|(_, chunk)| !self.volumes.contains(&VolumeId::of(chunk.inode)));
        foreign.for_each(|suspect| results.add_chunk(Flaw::Stray, suspect));
        Ok(Report { findings: results.findings.into_values().collect(), ..results.report })
    }

    fn state(&self, volume: VolumeId) -> Result<VolumeState> {
        (self.progress)(format!("reading the log of volume {}", volume.0));
        Ok(VolumeState::new(volume, (self.load)(volume)?.into_tree()))
    }

    fn covers(&self, chain: ChainId, results: &Results) -> bool {
        self.depth != Depth::ChainsInDoubt || results.contents.has_doubts(chain)
    }

    fn inspector(&self) -> Inspector<'_> {
        Inspector { chunks: self.chunks, reads_data: self.depth == Depth::Data }
    }

    /// Returns the chunks that were not expected.
    fn scan_chains(&self, expected: &Expected, results: &mut Results) -> Vec<Suspect> {
        let all = (0..self.chunks.chain_count()).map(ChainId);
        let (chains, done) =
            (Vec::from_iter(all.filter(|&it| self.covers(it, results))), AtomicUsize::new(0));
        let (inspector, progress, contents) = (self.inspector(), self.progress, &results.contents);
        let scans = in_parallel(&chains, THREADS, |&chain| {
            let (mut scan, mut in_doubt, mut short, [mut unnamed, mut lost]) =
                (Scan::default(), Vec::new(), Vec::new(), [const { Vec::new() }; 2]);
            let see = |copy: &ChunkCopy| {
                let suspect = (chain, copy.chunk);
                if expected.see(chain, copy.chunk) {
                    in_doubt.extend(
                        contents.is_in_doubt(chain, copy).then(|| (suspect, contents.bytes_past_end(copy))),
                    );
                    lost.extend(contents.is_short_and_frozen(copy).then_some(suspect));
                    short.extend(contents.looks_short(copy).then_some((chain, *copy)));
                } else {
                    unnamed.push(suspect);
                }
            };
            let outcome = inspector.scan(chain, &mut scan, see);
            progress(format!("{} of {} chains", done.fetch_add(1, Relaxed) + 1, chains.len()));
            (chain, scan, in_doubt, short, [unnamed, lost], outcome)
        });
        let mut all_unnamed = Vec::new();
        for (chain, scan, in_doubt, short, [unnamed, lost], outcome) in scans {
            results.report.chunks += scan.chunks;
            results.report.copies += scan.copies;
            results.report.copies_with_crcs += scan.copies_with_crcs;
            results.report.unchecked.extend(outcome.err().map(|error| (chain, error.to_string())));
            scan.flaws
                .into_iter()
                .for_each(|((flaw, chunk), targets)| results.add(flaw, Site { chain, chunk, targets }));
            for (suspect, absent) in in_doubt {
                results.add_chunk(Flaw::InDoubt, suspect);
                results.find(Flaw::InDoubt, suspect.1.inode).absent_bytes.extend(absent);
            }
            lost.into_iter().for_each(|suspect| results.add_short(suspect));
            results.short.extend(short);
            all_unnamed.extend(unnamed);
        }
        all_unnamed
    }

    /// Confirms or clears the volume's suspects, and adds paths to its findings.
    fn confirm_suspects(
        &self,
        volume: VolumeId,
        mut unseen: Vec<Suspect>,
        mut unnamed: Vec<Suspect>,
        results: &mut Results,
    ) -> Result<()> {
        let short =
            Vec::from_iter(results.short.extract_if(.., |it| VolumeId::of(it.1.chunk.inode) == volume));
        if unseen.is_empty()
            && unnamed.is_empty()
            && short.is_empty()
            && results.inodes_of(volume).is_empty()
            && results.earlier_losses[&volume].is_empty()
        {
            return Ok(());
        }
        let mut state = self.state(volume)?;
        for (chain, copy) in short {
            if results.contents.is_short(&state.tree, chain, &copy) {
                results.add_short((chain, copy.chunk));
            }
        }
        unnamed
            .retain(|&suspect| matches!(state.status(suspect), ChunkStatus::Orphaned | ChunkStatus::Stray));
        for suspect in self.filter_by_existence(true, &unnamed, results) {
            let flaw = if state.status(suspect) == ChunkStatus::Stray { Flaw::Stray } else { Flaw::Orphaned };
            results.add_chunk(flaw, suspect);
        }
        unseen.retain(|&suspect| state.status(suspect) == ChunkStatus::Named);
        let absent = self.filter_by_existence(false, &unseen, results);
        if !absent.is_empty() {
            drop(state);
            state = self.state(volume)?;
        }
        let missing = absent.into_iter().filter(|&suspect| state.status(suspect) == ChunkStatus::Named);
        missing.for_each(|suspect| results.add_chunk(Flaw::Missing, suspect));

        results.add_paths(volume, &state);
        let is_complete = self.depth != Depth::ChainsInDoubt && results.report.unchecked.is_empty();
        let missing = results.missing.extract_if(.., |it| VolumeId::of(it.1.inode) == volume);
        let earlier = &results.earlier_losses[&volume];
        let losses = Losses::new(&state.tree, earlier, &results.contents, missing, is_complete);
        results.report.losses.insert(volume, losses);
        Ok(())
    }

    /// The suspects that exist now, or those that do not.
    fn filter_by_existence(
        &self,
        exist: bool,
        suspects: &[Suspect],
        results: &mut Results,
    ) -> BTreeSet<Suspect> {
        let inspector = self.inspector();
        let answers = in_parallel(suspects, THREADS, |&(chain, chunk)| {
            let is_made_up = chain.0 >= self.chunks.chain_count();
            ((chain, chunk), if is_made_up { Ok(false) } else { inspector.exists(chain, chunk) })
        });
        let mut chosen = BTreeSet::new();
        for (suspect, answer) in answers {
            match answer {
                Ok(exists) => chosen.extend((exists == exist).then_some(suspect)),
                Err(error) => drop(results.report.unchecked.insert(suspect.0, error.to_string())),
            }
        }
        chosen
    }
}

impl Results {
    fn find(&mut self, flaw: Flaw, inode: InodeId) -> &mut Finding {
        self.findings.entry((flaw, inode)).or_insert(Finding {
            flaw,
            inode,
            path: None,
            other_paths: Vec::new(),
            chunks: 0,
            example: None,
            absent_bytes: Vec::new(),
        })
    }

    fn add(&mut self, flaw: Flaw, site: Site) {
        if flaw <= Flaw::Divergent {
            self.damaged.entry(flaw).or_default().insert(site.chunk);
        }
        self.missing.extend((flaw == Flaw::Missing).then_some((site.chain, site.chunk)));
        let finding = self.find(flaw, site.chunk.inode);
        finding.chunks += 1;
        finding.example.get_or_insert(site);
    }

    fn add_chunk(&mut self, flaw: Flaw, (chain, chunk): Suspect) {
        self.add(flaw, Site { chain, chunk, targets: Vec::new() });
    }

    fn add_short(&mut self, suspect: Suspect) {
        if !self.damaged.get(&Flaw::Missing).is_some_and(|known| known.contains(&suspect.1)) {
            self.add_chunk(Flaw::Missing, suspect);
        }
    }

    /// A damaged chunk is blamed on the files that name it now, which need not include the file that created it.
    fn add_paths(&mut self, volume: VolumeId, state: &VolumeState) {
        let paths = state.paths(&self.inodes_of(volume));
        for finding in self.findings.values_mut().filter(|finding| VolumeId::of(finding.inode) == volume) {
            finding.path = paths.get(&finding.inode).map(|path| volume.list_path(path));
        }
        for (&flaw, chunks) in &self.damaged {
            for (creator, paths) in state.paths_of_chunks(chunks) {
                let Some(finding) = self.findings.get_mut(&(flaw, creator)) else { continue };
                let mut paths = paths.iter().map(|path| volume.list_path(path));
                (finding.path, finding.other_paths) = (paths.next(), paths.collect());
            }
        }
    }

    fn inodes_of(&self, volume: VolumeId) -> BTreeSet<InodeId> {
        self.findings.keys().map(|(_, inode)| *inode).filter(|&inode| VolumeId::of(inode) == volume).collect()
    }
}

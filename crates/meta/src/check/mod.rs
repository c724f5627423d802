//! Checks a cluster while it runs: each namespace against itself, layouts against chains, and copies against each other.
//!
//! It changes nothing and stops nobody, so files come and go while it looks. What seems wrong is therefore only a
//! suspect, and is reported once an order of events has been seen that no correct cluster can produce. Nothing rests
//! on how long something takes.
//!
//! - A namespace is judged from its log, which is the volume at one instant.
//! - A chunk is *missing* if a snapshot names it, then no member has it, and then a later snapshot still names it.
//!   A chunk that leaves a layout never returns to it, so it was named all the while.
//! - A chunk is *orphaned* if it is on a chain both before and after a snapshot that has no use for it.
//! - For copies, see `copies`.

mod copies;
mod expected;
mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use catena_chunk_client::ChunkClient;
use catena_types::{ChainId, ChunkId, InodeId, TargetId};
use catena_wire::meta::VolumeId;
use serde::Serialize;

use self::copies::{Inspector, Scan};
use self::expected::Expected;
use self::snapshot::{ChunkStatus, Snapshot};
use crate::restore::Image;
use crate::worker::in_parallel;

const THREADS: usize = 32;

/// The worst come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// A layout names a chunk that no member has.
    Missing,
    /// A copy fails its checksums, and could not be repaired.
    Corrupt,
    /// Members serve different versions of a chunk, or different bytes as one version.
    Divergent,
    /// An entry names an inode that does not exist, or is not what the entry says.
    Dangling,
    /// An inode has links, but no path leads to it.
    Unreachable,
    LinkCount,
    /// A chunk of an inode that was never made, and so will never be collected.
    Stray,
    /// A chunk that no file names, and that the volume's next sweep will delete. Writers that die leave these.
    Orphaned,
    /// A copy failed its checksums, and its server has repaired it.
    Repaired,
}

impl Flaw {
    pub fn is_damage(self) -> bool {
        self < Self::Orphaned
    }
}

/// One kind of flaw in one inode.
#[derive(Debug, Serialize)]
pub struct Finding {
    pub flaw: Flaw,
    pub inode: InodeId,
    pub path: Option<String>,
    /// For flaws in chunks: how many have it, and the first that was found.
    pub chunks: u64,
    pub example: Option<Site>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Site {
    pub chain: ChainId,
    pub chunk: ChunkId,
    /// The copies concerned, if not all are.
    pub targets: Vec<TargetId>,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub inodes: u64,
    pub chunks: u64,
    pub copies: u64,
    pub findings: Vec<Finding>,
    /// Chains that did not answer, and why. Nothing is known of their chunks.
    pub unchecked: BTreeMap<ChainId, String>,
}

pub struct Check<'a> {
    pub volumes: &'a [VolumeId],
    /// Reads a volume's log to its end.
    pub load: &'a dyn Fn(VolumeId) -> Result<Image>,
    /// It has an admin's credentials, and the whole table.
    pub chunks: &'a ChunkClient,
    /// Have every byte of every copy read from its drive, and not only the checksums.
    pub reads_data: bool,
    pub progress: &'a (dyn Fn(String) + Sync),
}

type Suspect = (ChainId, ChunkId);

#[derive(Default)]
struct Case {
    report: Report,
    findings: BTreeMap<(Flaw, InodeId), Finding>,
}

impl Check<'_> {
    pub fn run(&self) -> Result<Report> {
        let (mut case, mut expected) = (Case::default(), Expected::default());
        for &volume in self.volumes {
            let snapshot = self.snapshot(volume)?;
            snapshot.flaws().into_iter().for_each(|(flaw, inode)| _ = case.find(flaw, inode));
            snapshot.layouts().for_each(|(inode, layout)| expected.add(inode, layout));
            case.report.inodes += snapshot.layouts().count() as u64;
        }
        let unnamed = self.scan_chains(&expected, &mut case);
        let unseen =
            Vec::from_iter(expected.unseen().filter(|(chain, _)| !case.report.unchecked.contains_key(chain)));
        drop(expected);

        for &volume in self.volumes {
            let own = |all: &[Suspect]| {
                Vec::from_iter(all.iter().copied().filter(|it| VolumeId::of(it.1.inode) == volume))
            };
            self.judge(volume, own(&unseen), own(&unnamed), &mut case)?;
        }
        let foreign =
            unnamed.into_iter().filter(|(_, chunk)| !self.volumes.contains(&VolumeId::of(chunk.inode)));
        foreign.for_each(|suspect| case.convict(Flaw::Stray, suspect));
        Ok(Report { findings: case.findings.into_values().collect(), ..case.report })
    }

    fn snapshot(&self, volume: VolumeId) -> Result<Snapshot> {
        (self.progress)(format!("reading the log of volume {}", volume.0));
        Ok(Snapshot::new(volume, (self.load)(volume)?.into_tree()))
    }

    fn inspector(&self) -> Inspector<'_> {
        Inspector { chunks: self.chunks, reads_data: self.reads_data }
    }

    /// Returns the chunks that were not expected.
    fn scan_chains(&self, expected: &Expected, case: &mut Case) -> Vec<Suspect> {
        let (chains, done) =
            (Vec::from_iter((0..self.chunks.chain_count()).map(ChainId)), AtomicUsize::new(0));
        let (inspector, progress) = (self.inspector(), self.progress);
        let scans = in_parallel(&chains, THREADS, |&chain| {
            let (mut scan, mut unnamed) = (Scan::default(), Vec::new());
            let see = |chunk| unnamed.extend((!expected.see(chain, chunk)).then_some((chain, chunk)));
            let outcome = inspector.scan(chain, &mut scan, see);
            progress(format!("{} of {} chains", done.fetch_add(1, Relaxed) + 1, chains.len()));
            (chain, scan, unnamed, outcome)
        });
        let mut all_unnamed = Vec::new();
        for (chain, scan, unnamed, outcome) in scans {
            case.report.chunks += scan.chunks;
            case.report.copies += scan.copies;
            case.report.unchecked.extend(outcome.err().map(|error| (chain, error.to_string())));
            scan.flaws
                .into_iter()
                .for_each(|((flaw, chunk), targets)| case.add(flaw, Site { chain, chunk, targets }));
            all_unnamed.extend(unnamed);
        }
        all_unnamed
    }

    /// Tries the volume's suspects, and puts paths to its findings.
    fn judge(
        &self,
        volume: VolumeId,
        mut unseen: Vec<Suspect>,
        mut unnamed: Vec<Suspect>,
        case: &mut Case,
    ) -> Result<()> {
        if unseen.is_empty() && unnamed.is_empty() && case.inodes_of(volume).is_empty() {
            return Ok(());
        }
        let mut snapshot = self.snapshot(volume)?;
        unnamed.retain(|&suspect| {
            matches!(snapshot.status(suspect), ChunkStatus::Orphaned | ChunkStatus::Stray)
        });
        for suspect in self.those_that(true, &unnamed, case) {
            let flaw =
                if snapshot.status(suspect) == ChunkStatus::Stray { Flaw::Stray } else { Flaw::Orphaned };
            case.convict(flaw, suspect);
        }
        unseen.retain(|&suspect| snapshot.status(suspect) == ChunkStatus::Named);
        let absent = self.those_that(false, &unseen, case);
        if !absent.is_empty() {
            drop(snapshot);
            snapshot = self.snapshot(volume)?;
        }
        let missing = absent.into_iter().filter(|&suspect| snapshot.status(suspect) == ChunkStatus::Named);
        missing.for_each(|suspect| case.convict(Flaw::Missing, suspect));

        let paths = snapshot.paths(&case.inodes_of(volume));
        for finding in case.findings.values_mut().filter(|finding| VolumeId::of(finding.inode) == volume) {
            finding.path = paths.get(&finding.inode).map(|path| volume.show_path(path));
        }
        Ok(())
    }

    /// The suspects that exist now, or those that do not.
    fn those_that(&self, exist: bool, suspects: &[Suspect], case: &mut Case) -> BTreeSet<Suspect> {
        let inspector = self.inspector();
        let answers = in_parallel(suspects, THREADS, |&(chain, chunk)| {
            ((chain, chunk), inspector.exists(chain, chunk))
        });
        let mut chosen = BTreeSet::new();
        for (suspect, answer) in answers {
            match answer {
                Ok(exists) => chosen.extend((exists == exist).then_some(suspect)),
                Err(error) => drop(case.report.unchecked.insert(suspect.0, error.to_string())),
            }
        }
        chosen
    }
}

impl Case {
    fn find(&mut self, flaw: Flaw, inode: InodeId) -> &mut Finding {
        self.findings.entry((flaw, inode)).or_insert(Finding {
            flaw,
            inode,
            path: None,
            chunks: 0,
            example: None,
        })
    }

    fn add(&mut self, flaw: Flaw, site: Site) {
        let finding = self.find(flaw, site.chunk.inode);
        finding.chunks += 1;
        finding.example.get_or_insert(site);
    }

    fn convict(&mut self, flaw: Flaw, (chain, chunk): Suspect) {
        self.add(flaw, Site { chain, chunk, targets: Vec::new() });
    }

    fn inodes_of(&self, volume: VolumeId) -> BTreeSet<InodeId> {
        self.findings.keys().map(|(_, inode)| *inode).filter(|&inode| VolumeId::of(inode) == volume).collect()
    }
}

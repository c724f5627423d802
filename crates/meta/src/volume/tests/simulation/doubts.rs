//! Checks that no chunk would pass for intact if the chains went back to an earlier copy, or the volume to a backup.
//!
//! The clients' chains lose nothing, so that the other checks go on. The volume is only told of a rollback, and a restore is
//! made on the side. Comparing the two states shows which chunks would then be wrong.

use catena_types::{ChainRollbacks, ChainVersion, ChunkId, Epoch, Era, FilePart, Rollback};

use super::*;
use crate::restore::begin_anew;
use crate::restore::damage::{BackupTime, Damage, open_doubt};
use crate::tree::Change;

const CHAINS: [ChainId; 4] = [ChainId(0), ChainId(1), ChainId(2), ChainId(3)];

type Stored = (ChainId, ChunkId);

/// The volume and its chains at one moment.
struct Past {
    tree: Tree,
    chains: Chains,
    revision: u64,
    epoch: Epoch,
}

#[derive(Default)]
pub struct Doubts {
    past: Option<Past>,
    /// Of every chain.
    version: ChainVersion,
    rollbacks: Vec<Rollback>,
    /// The chunks that a rollback would have changed, each with the most bytes that it would then have had.
    wrong: BTreeMap<Stored, u32>,
    /// The chunks that have been called clear since the last rollback.
    clear: BTreeSet<Stored>,
}

fn named(tree: &Tree) -> impl Iterator<Item = Stored> {
    tree.all_contents().flat_map(|file| {
        file.layout.places().map(move |(index, place)| (place.chain, place.chunk(file.inode, index)))
    })
}

impl World {
    pub(super) fn raise_doubts(&mut self) {
        let Some(past) = self.doubts.past.take() else {
            let (tree, chains) = (self.standby.tree().clone(), self.chains.clone());
            let past =
                Past { tree, chains, revision: self.standby.revision(), epoch: self.standby.latest_epoch() };
            return self.doubts.past = Some(past).filter(|past| past.tree.writes_recorded_from.is_some());
        };
        check_restore(&past, &self.chains);
        check_merge_after_restore(&past, &self.chains);
        check_lost_appends(self.standby.tree(), &past.chains, &self.chains);
        let doubts = &mut self.doubts;
        doubts.version = doubts.version.next_rollback();
        doubts.rollbacks.push(Rollback {
            at: doubts.version,
            current_until: past.revision,
            is_undone: false,
        });
        for stored in self.chains.stored().filter(|it| past.chains.bytes_of(it) != self.chains.bytes_of(it)) {
            let length = doubts.wrong.entry(stored).or_default();
            *length = past.chains.copy_of(&stored).length.max(*length);
        }
        doubts.clear.clear();
    }

    pub(super) fn tell_of_rollbacks(&mut self) {
        let Doubts { version, ref rollbacks, .. } = self.doubts;
        let chains = CHAINS.map(|chain| ChainRollbacks {
            chain,
            version,
            rollbacks: rollbacks.clone(),
            newer_copies_before: version,
        });
        self.volume.learn_rollbacks(chains.into());
    }

    pub(super) fn check_doubts(&mut self) {
        if self.volume.wants_inspections() {
            let (began, sites) = self.volume.begin_inspections();
            self.volume.end_inspections(began, sites.into_iter().map(|site| (site, Some(CHUNK_BYTES))));
        }
        let (tree, doubts) = (self.standby.tree(), &mut self.doubts);
        self.chains.learn_sizes(tree);
        for (inode, file) in tree.inodes.iter() {
            for (index, place) in file.layout.places() {
                let stored = self.chains.copy_of(&(place.chain, place.chunk(inode, index))).length;
                let part = FilePart::of(file.dense_size(), index, true);
                assert!(!part.lacks_bytes(stored, CHUNK_BYTES), "a gap in {inode} reads as lost");
            }
        }
        // A verdict is sent only once it is durable.
        if self.committing.is_some() || self.volume.wants_commit() {
            return;
        }
        for stored @ (chain, chunk) in named(tree) {
            let Ok(verdict) = self.volume.judge(DoubtQuery::new(chain, doubts.version, chunk)) else {
                continue;
            };
            let is_refused = |&length: &u32| verdict.doubts(ChainVersion(1), length);
            assert!(doubts.wrong.get(&stored).is_none_or(is_refused), "{chunk} has old bytes");
            if let Verdict::InDoubt { .. } = verdict {
                assert!(!doubts.clear.contains(&stored), "{chunk} was clear");
            } else {
                doubts.clear.insert(stored);
            }
        }
    }
}

/// Even if nobody knows of the rollback, the bytes that a dense file's chunk would lack do not read as zeros.
fn check_lost_appends(tree: &Tree, older: &Chains, chains: &Chains) {
    for (inode, file) in tree.inodes.iter() {
        for (index, place) in file.layout.places() {
            let (stored, part) =
                ((place.chain, place.chunk(inode, index)), FilePart::of(file.dense_size(), index, true));
            let left = older.copy_of(&stored).length;
            let mut lost = chains
                .bytes_of(&stored)
                .expect("a bound chunk exists")
                .range(index * CHUNK + u64::from(left)..);
            let has_lost = lost.next().is_some_and(|(&offset, _)| offset < file.dense_size());
            assert!(!has_lost || part.lacks_bytes(left, CHUNK_BYTES), "lost bytes of {inode} read as zeros");
        }
    }
}

/// Each byte of a restored file is as it was at the backup, or gives an error.
fn check_restore(backup: &Past, chains: &Chains) {
    let (mut tree, era) = (backup.tree.clone(), Era::default().next().unwrap());
    let time = BackupTime::of(&tree, backup.epoch);
    begin_anew(&mut tree, era);
    let left = Vec::from_iter(named(&tree).filter(|stored| chains.bytes_of(stored).is_some()));
    let damage = left.iter().filter_map(|stored| {
        let copy = chains.copy_of(stored);
        time.damage(&tree, stored.0, &copy, copy.in_place_change?)
    });
    Damage::record_all(damage.collect(), &mut tree, era);
    CHAINS.into_iter().for_each(|chain| open_doubt(&mut tree, era, chain, ChainVersion(1).next_rollback()));
    check_restored_bytes(&tree, ChainVersion(1).next_rollback(), backup, chains);
}

/// The same if the restore sees only copies that are as old as the backup, and the later ones are merged afterwards.
fn check_merge_after_restore(backup: &Past, chains: &Chains) {
    let (mut tree, era) = (backup.tree.clone(), Era::default().next().unwrap());
    let (time, rollback) = (BackupTime::of(&tree, backup.epoch), ChainVersion(1).next_rollback());
    let merged = ChainVersion(rollback.0 + 1).announcing_merge();
    begin_anew(&mut tree, era);
    CHAINS.into_iter().for_each(|chain| time.await_merge(&mut tree, era, chain, rollback));
    for chain in CHAINS {
        check_restored_bytes(&tree, merged, backup, chains);
        let mut merge = tree.awaited_merges[&chain].clone();
        let copies = chains.stored().filter(|it| it.0 == chain).map(|it| chains.copy_of(&it));
        let changed = Vec::from_iter(copies.filter(|copy| merge.has_changed(copy)));
        for change in tree.doubts_after_merge(chain, &changed, rollback, era.first_epoch()) {
            tree.apply(change);
        }
        merge.surveyed = merged;
        tree.apply(Change::AwaitedMerge { chain, merge: Some(merge) });
    }
    check_restored_bytes(&tree, merged, backup, chains);
}

/// For reads at this version of the chains.
fn check_restored_bytes(tree: &Tree, version: ChainVersion, backup: &Past, chains: &Chains) {
    for stored @ (chain, chunk) in named(tree) {
        let must_wait = tree.unsurveyed_merge(chain, version).is_some_and(|it| it.covers(chunk));
        let is_in_doubt = matches!(tree.verdict(chain, chunk), Verdict::InDoubt { .. });
        let file = tree.inodes.get(&chunk.inode).filter(|_| !is_in_doubt && !must_wait);
        let (Some(file), Some(then), Some(now)) =
            (file, backup.chains.bytes_of(&stored), chains.bytes_of(&stored))
        else {
            continue;
        };
        for offset in then.keys().chain(now.keys()).filter(|&&offset| offset < file.record.size) {
            let is_lost = file.record.lost().iter().any(|lost| lost.contains(offset));
            assert!(then.get(offset) == now.get(offset) || is_lost, "{chunk} is restored with later bytes");
        }
    }
}

//! A *rollback* is a chain's resumption from copies that may lack some of its writes.
//!
//! The chain's version then leaps to the next even multiple of 2^32. Replicas serve only requests that name their version, so
//! no client can use the chain without learning of the rollback. A chunk's version includes the chain version of its last
//! write, and so shows whether the chunk is from before the rollback.
//!
//! A restore *announces* its doubts with a leap too. That is to an odd multiple if the chain has never been rolled back.
//!
//! A merge may change chunks that hosts have cached, and takes no lease. It makes a smaller leap, to a multiple of 2^20, at which
//! hosts drop what they have cached from the chain.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::heartbeat::{Lineage, VolumeLineages};
use crate::{Chain, ChainId, ChainVersion, Era, TargetId};

const ROLLBACK_STEP: u64 = 1 << 32;
const MERGE_STEP: u64 = 1 << 20;

impl ChainVersion {
    /// The version at which the chain was last rolled back, if it ever was.
    pub fn last_rollback(self) -> Option<Self> {
        let start = self.0 - self.0 % ROLLBACK_STEP;
        (start != Era::of_revision(start).first_revision()).then_some(Self(start))
    }

    /// The version that follows this one if the chain is rolled back.
    pub fn next_rollback(self) -> Self {
        let next = Self((self.0 + 1).next_multiple_of(2 * ROLLBACK_STEP));
        next.last_rollback().unwrap_or_else(|| next.next_rollback())
    }

    /// The next version that makes clients ask about doubts, for a chain that has never been rolled back.
    pub fn next_announcement(self) -> Self {
        Self((self.0 + 1).next_multiple_of(ROLLBACK_STEP) | ROLLBACK_STEP)
    }

    /// Whether the last leap was to such a version. It means nothing for a leap that an earlier release has made.
    pub fn is_only_announced(self) -> bool {
        self.0 & ROLLBACK_STEP != 0
    }

    /// This version, or a later one that announces a merge. No merge passes for a rollback.
    pub fn announcing_merge(self) -> Self {
        let leap = Self(self.0.next_multiple_of(MERGE_STEP));
        if leap.0 / ROLLBACK_STEP == self.0 / ROLLBACK_STEP { leap } else { self }
    }

    /// Whether the chain's chunks may have changed since an `earlier` version, although no host wrote them.
    pub fn outdates_caches_from(self, earlier: Self) -> bool {
        self.last_rollback().is_some() && self.0 / MERGE_STEP > earlier.0 / MERGE_STEP
    }
}

/// A moment, as the revision that each volume's log had reached by then. A volume that is not listed counts as zero, so the
/// default is the beginning of time.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeRevisions(Vec<(u32, u64)>);

impl VolumeRevisions {
    pub fn of(&self, volume: u32) -> u64 {
        self.0.binary_search_by_key(&volume, |it| it.0).map_or(0, |position| self.0[position].1)
    }

    /// A moment that is no later than either.
    pub fn earliest(&self, other: &Self) -> Self {
        Self(self.0.iter().map(|&(volume, revision)| (volume, revision.min(other.of(volume)))).collect())
    }
}

/// If a volume comes twice, its later entry counts.
impl FromIterator<(u32, Lineage)> for VolumeRevisions {
    fn from_iter<Lineages: IntoIterator<Item = (u32, Lineage)>>(lineages: Lineages) -> Self {
        Self(BTreeMap::from_iter(lineages).into_iter().map(|(volume, it)| (volume, it.revision)).collect())
    }
}

/// What a drive itself has recorded of how recent it is. The record goes back in time if the drive does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DriveAge {
    pub recorded_at: VolumeRevisions,
    /// The chains in which the drive was serving then.
    pub member_of: Vec<ChainId>,
}

impl DriveAge {
    /// For a drive that knows of these lineages and chains.
    pub fn of<'a>(
        drive: TargetId,
        volumes: &VolumeLineages,
        chains: impl Iterator<Item = &'a Chain>,
    ) -> Self {
        let serving = chains.filter(|chain| chain.has_member(drive) && !chain.withholds_reads);
        Self {
            recorded_at: volumes.0.iter().copied().collect(),
            member_of: serving.map(|chain| chain.id).collect(),
        }
    }
}

/// One chain's rollbacks, as the manager tells them to one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainRollbacks {
    pub chain: ChainId,
    /// The list is complete as of this version.
    pub version: ChainVersion,
    /// Oldest first.
    pub rollbacks: Vec<Rollback>,
    /// A drive that has yet to be merged may have a newer copy of any chunk that was last written before this version. Since
    /// protocol version 12.
    #[serde(default)]
    pub newer_copies_before: ChainVersion,
}

/// One rollback of a chain, for one volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    pub at: ChainVersion,
    /// The chain has every write of the write epochs that had ended by this revision of the volume's log.
    pub current_until: u64,
    /// The missing copies have returned, so the chain lacks nothing after all.
    pub is_undone: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_shows_the_last_rollback_and_a_new_era_is_none() {
        let in_new_era = ChainVersion(Era::default().next().unwrap().first_revision());
        for version in [ChainVersion(1), in_new_era, ChainVersion(in_new_era.0 + 7)] {
            assert_eq!(version.last_rollback(), None);
        }
        for version in [ChainVersion(1), ChainVersion(in_new_era.0 - 1), in_new_era] {
            let rollback = version.next_rollback();
            assert!(rollback > version && rollback.next_rollback() > rollback);
            assert_eq!(ChainVersion(rollback.0 + 9).last_rollback(), Some(rollback));
            let announced = version.next_announcement();
            assert!(announced > version && announced.last_rollback() == Some(announced));
            assert!(announced.next_announcement() > announced && announced.is_only_announced());
            assert!(!rollback.is_only_announced() && !announced.next_rollback().is_only_announced());
        }
    }

    #[test]
    fn a_merge_outdates_caches_and_is_no_rollback() {
        let rollback = ChainVersion(1).next_rollback();
        let (before, next) = (ChainVersion(rollback.0 + 7), ChainVersion(rollback.0 + 8));
        assert!(!next.outdates_caches_from(before) && next.announcing_merge().outdates_caches_from(before));
        for version in [next, ChainVersion(rollback.0 + ROLLBACK_STEP - 1)] {
            assert_eq!(version.announcing_merge().last_rollback(), Some(rollback));
        }
    }
}

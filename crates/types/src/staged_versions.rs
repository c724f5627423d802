//! Which of a chain's latest versions a drive has staged.
//!
//! Writes to different chunks overtake each other, so a drive that has a chain's highest version may still lack an earlier
//! one. A head numbers its writes consecutively, so a few runs of numbers describe all that a drive has taken.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Version;

const MAX_RUNS: usize = 64;
/// A write that is in flight when its chain changes is sent again, and can be overtaken by the next chain version's.
const MAX_CHAIN_VERSIONS: usize = 2;

/// The versions of one chain that one drive has staged lately. Copies from a resync do not count. Drives store this type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StagedVersions {
    /// Nothing is known of this version and those below it.
    forgotten: Version,
    /// The first and the last version of each run, in order. No two runs touch.
    runs: Vec<(Version, Version)>,
}

impl StagedVersions {
    /// Adding a version again changes nothing.
    pub fn add(&mut self, version: Version) {
        if version <= self.forgotten || self.run_of(version).is_some() {
            return;
        }
        let position = self.runs.partition_point(|&(first, _)| first < version);
        self.runs.insert(position, (version, version));
        self.runs.dedup_by(|later, earlier| {
            let touches = next(earlier.1) == later.0;
            if touches {
                earlier.1 = later.1;
            }
            touches
        });
        while self.runs.len() > MAX_RUNS
            || BTreeSet::from_iter(self.runs.iter().map(|(first, _)| first.chain)).len() > MAX_CHAIN_VERSIONS
        {
            self.forgotten = self.runs.remove(0).1;
        }
    }

    /// Whether this drive has staged a version that none of the `others` has, as far back as they all remember.
    pub fn has_more_than(&self, others: &[&Self]) -> bool {
        let forgotten = others.iter().map(|other| other.forgotten).max().unwrap_or_default();
        self.runs.iter().any(|&(first, last)| {
            let mut version = first.max(next(forgotten));
            while version <= last {
                match others.iter().find_map(|other| other.run_of(version)) {
                    Some((_, end)) if end >= last || end.sequence == u64::MAX => return false,
                    Some((_, end)) => version = next(end),
                    None => return true,
                }
            }
            false
        })
    }

    /// The first and the last of each run of versions that none of these drives has staged, below `newest` in its chain version.
    pub fn skipped_by_all(drives: &[&Self], newest: Version) -> Vec<(Version, Version)> {
        let runs = drives
            .iter()
            .flat_map(|it| &it.runs)
            .filter(|run| run.0.chain == newest.chain && run.0 <= newest);
        let start = Version { sequence: 0, ..newest };
        let (mut reached, mut skipped) =
            (drives.iter().map(|it| it.forgotten).fold(start, Version::max), Vec::new());
        for &(first, last) in BTreeSet::from_iter(runs) {
            if next(reached) < first {
                skipped.push((next(reached), Version { sequence: first.sequence - 1, ..first }));
            }
            reached = reached.max(last);
        }
        skipped
    }

    /// The versions that this drive has staged from `first` to `last`, which are of one chain version.
    pub fn between(&self, (first, last): (Version, Version)) -> impl Iterator<Item = Version> {
        let shared =
            self.runs.iter().map(move |run| (run.0.max(first), run.1.min(last))).filter(|run| run.0 <= run.1);
        shared
            .flat_map(|run| run.0.sequence..=run.1.sequence)
            .map(move |sequence| Version { sequence, ..first })
    }

    fn run_of(&self, version: Version) -> Option<(Version, Version)> {
        self.runs.iter().copied().find(|&(first, last)| first <= version && version <= last)
    }
}

impl FromIterator<Version> for StagedVersions {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Self {
        let mut staged = Self::default();
        versions.into_iter().for_each(|version| staged.add(version));
        staged
    }
}

fn next(version: Version) -> Version {
    Version { sequence: version.sequence.saturating_add(1), ..version }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ChainVersion;

    fn staged(versions: impl IntoIterator<Item = (u64, u64)>) -> StagedVersions {
        versions
            .into_iter()
            .map(|(chain, sequence)| Version { chain: ChainVersion(chain), sequence })
            .collect()
    }

    #[test]
    fn a_version_counts_only_if_all_the_others_lack_it() {
        let all = staged([(1, 3), (1, 1), (2, 1), (1, 2), (1, 2)]);
        assert_eq!(all.runs.len(), 2);
        let (gap, short) = (staged([(1, 1), (1, 3), (2, 1)]), staged([(1, 1), (1, 2), (2, 1)]));
        assert!(all.has_more_than(&[&gap, &gap]) && all.has_more_than(&[&short]));
        assert!(!all.has_more_than(&[&gap, &short]) && !gap.has_more_than(&[&all]));
    }

    #[test]
    fn only_the_newest_chain_versions_gaps_count_as_skipped() {
        let members = [staged([(1, 1), (1, 3), (2, 2), (2, 7)]), staged([(2, 3), (2, 6)])];
        let skipped = StagedVersions::skipped_by_all(
            &members.each_ref(),
            Version { chain: ChainVersion(2), sequence: 7 },
        );
        let all = staged((1..9).flat_map(|sequence| [(1, sequence), (2, sequence)]));
        assert_eq!(
            StagedVersions::from_iter(skipped.into_iter().flat_map(|run| all.between(run))),
            staged([(2, 1), (2, 4), (2, 5)])
        );
    }

    #[test]
    fn old_versions_are_forgotten_and_then_count_for_nothing() {
        let later = staged([(1, 1), (2, 1), (3, 1)]);
        assert_eq!(later.runs.len(), MAX_CHAIN_VERSIONS);
        assert!(!staged([(1, 1), (2, 1)]).has_more_than(&[&later]));
        let gaps = staged((1..200).map(|number| (1, 2 * number)));
        assert_eq!(gaps.runs.len(), MAX_RUNS);
        assert!(staged((1..400).map(|number| (1, number))).has_more_than(&[&gaps]));
    }
}

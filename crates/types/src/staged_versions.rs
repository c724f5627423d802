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
    fn old_versions_are_forgotten_and_then_count_for_nothing() {
        let later = staged([(1, 1), (2, 1), (3, 1)]);
        assert_eq!(later.runs.len(), MAX_CHAIN_VERSIONS);
        assert!(!staged([(1, 1), (2, 1)]).has_more_than(&[&later]));
        let gaps = staged((1..200).map(|number| (1, 2 * number)));
        assert_eq!(gaps.runs.len(), MAX_RUNS);
        assert!(staged((1..400).map(|number| (1, number))).has_more_than(&[&gaps]));
    }
}

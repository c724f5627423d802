//! Which bytes a file lacks because a descriptor was closed just after a refused write. Such a file *ends short*.
//!
//! Meta does not see writes, and a neighbour's slice or older contents may stand where the bytes belong. So each range stays on
//! record until a client says that it has written there, or a truncate cuts it off. Every grant tells its client where to look.
//!
//! Invariant: the ranges are in order, apart and not empty. At their limit they may cover bytes that are not missing, but never
//! leave any out.

use std::ops::Range;

use catena_types::InodeId;

use super::Volume;
use crate::tree::Flaw;

/// Each change stores all of a file's ranges again.
const MAX_RANGES: usize = 1024;

type Ranges = Vec<(u64, u64)>;

fn with(ranges: &[(u64, u64)], added: Range<u64>) -> Ranges {
    let mut all = without(ranges, added.clone());
    all.insert(all.partition_point(|it| it.0 < added.start), (added.start, added.end));
    all.dedup_by(|next, last| (last.1 == next.0).then(|| last.1 = next.1).is_some());
    all
}

fn without(ranges: &[(u64, u64)], removed: Range<u64>) -> Ranges {
    let sides = |&(start, end): &(u64, u64)| [(start, end.min(removed.start)), (start.max(removed.end), end)];
    ranges.iter().flat_map(sides).filter(|(start, end)| start < end).collect()
}

/// Closes the narrowest gaps.
fn within_limit(mut ranges: Ranges) -> Ranges {
    while ranges.len() > MAX_RANGES
        && let Some(next) = (1..ranges.len()).min_by_key(|&next| ranges[next].0 - ranges[next - 1].1)
    {
        ranges[next - 1].1 = ranges.remove(next).1;
    }
    ranges
}

impl Volume {
    /// A descriptor is being closed whose last write was refused.
    pub(super) fn record_refused_write(&mut self, inode: InodeId, bytes: Range<u64>) {
        if self.tree.file(inode).is_ok() && !self.is_unreadable(inode) && !bytes.is_empty() {
            self.set_refused(inode, with(self.refused(inode), bytes));
        }
    }

    /// For bytes that have been written durably, or cut off.
    pub(super) fn forget_refused_writes(&mut self, inode: InodeId, bytes: Range<u64>) {
        if self.ends_short(inode) && !bytes.is_empty() {
            self.set_refused(inode, without(self.refused(inode), bytes));
        }
    }

    /// Whether a refused last write has not been made good since.
    pub(super) fn ends_short(&self, inode: InodeId) -> bool {
        !self.refused(inode).is_empty()
    }

    /// From the first missing byte to the end of the last.
    pub(super) fn refused_span(&self, inode: InodeId) -> Option<(u64, u64)> {
        let ranges = self.refused(inode);
        Some((ranges.first()?.0, ranges.last()?.1))
    }

    pub(super) fn files_that_end_short(&self) -> impl Iterator<Item = InodeId> {
        self.tree.flaws.keys().chain(self.unstored_flaws.keys()).copied().filter(|&it| self.ends_short(it))
    }

    fn refused(&self, inode: InodeId) -> &[(u64, u64)] {
        if let Some(Flaw::RefusedWrites(ranges)) = self.flaw(inode) { ranges } else { &[] }
    }

    fn set_refused(&mut self, inode: InodeId, ranges: Ranges) {
        self.set_flaw(inode, (!ranges.is_empty()).then(|| Flaw::RefusedWrites(within_limit(ranges))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_merge_and_split() {
        assert_eq!(with(&[(0, 2), (4, 6), (9, 10)], 2..5), [(0, 6), (9, 10)]);
        assert_eq!(without(&[(0, 6), (9, 10)], 2..3), [(0, 2), (3, 6), (9, 10)]);
        assert_eq!(without(&[(0, 6), (9, 10)], 5..u64::MAX), [(0, 5)]);
    }

    #[test]
    fn the_limit_forgets_no_missing_byte() {
        let ranges = Vec::from_iter((0..=MAX_RANGES as u64).map(|it| (10 * it, 10 * it + 1)));
        let kept = within_limit(ranges.clone());
        assert_eq!(kept.len(), MAX_RANGES);
        assert_eq!(kept.iter().fold(ranges, |rest, &(start, end)| without(&rest, start..end)), []);
    }
}

//! Sets of a file's bytes that are missing, as starts and ends.
//!
//! Invariant: the ranges are in order, apart and not empty. At their limit they may cover bytes that are not missing, but never
//! leave any out.

use std::ops::Range;

/// Each change stores all of a file's ranges again.
const MAX_RANGES: usize = 1024;

pub type Ranges = Vec<(u64, u64)>;

pub fn with(ranges: &[(u64, u64)], added: Range<u64>) -> Ranges {
    let mut all = without(ranges, added.clone());
    all.insert(all.partition_point(|it| it.0 < added.start), (added.start, added.end));
    all.dedup_by(|next, last| (last.1 == next.0).then(|| last.1 = next.1).is_some());
    all
}

pub fn without(ranges: &[(u64, u64)], removed: Range<u64>) -> Ranges {
    let sides = |&(start, end): &(u64, u64)| [(start, end.min(removed.start)), (start.max(removed.end), end)];
    ranges.iter().flat_map(sides).filter(|(start, end)| start < end).collect()
}

/// Closes the narrowest gaps.
pub fn within_limit(mut ranges: Ranges) -> Ranges {
    while ranges.len() > MAX_RANGES
        && let Some(next) = (1..ranges.len()).min_by_key(|&next| ranges[next].0 - ranges[next - 1].1)
    {
        ranges[next - 1].1 = ranges.remove(next).1;
    }
    ranges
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

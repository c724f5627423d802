//! Where a file's chunks are.
//!
//! A layout is a sorted list of disjoint runs, never a row for each chunk. An index in no run is a hole; a chunk in a
//! run must exist, so a missing one means lost data. An exception, such as a chunk written around a slow drive, is a
//! run of one. Runs share their stripes, in memory and when encoded.

use std::collections::{BTreeSet, HashMap};
use std::iter;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{CHUNK_BYTES, ChainId, ChunkId, InodeId, Stripe};

/// The largest size of a file.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;

const INDEX_END: u64 = MAX_FILE_BYTES.div_ceil(CHUNK_BYTES as u64);

/// Where one chunk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub generation: u64,
    pub chain: ChainId,
}

impl Place {
    pub fn chunk(self, inode: InodeId, index: u64) -> ChunkId {
        ChunkId { inode, generation: self.generation, index }
    }
}

/// Consecutive chunks of one generation, spread over one stripe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub indexes: Range<u64>,
    pub generation: u64,
    pub stripe: Stripe,
}

impl Run {
    /// An exception: one chunk that is not where its neighbours' stripe would put it.
    pub fn single(index: u64, place: Place) -> Self {
        Self { indexes: index..index + 1, generation: place.generation, stripe: [place.chain].into() }
    }

    pub fn place(&self, index: u64) -> Place {
        Place { generation: self.generation, chain: self.stripe.chain(index) }
    }

    pub fn length(&self) -> u64 {
        self.indexes.end - self.indexes.start
    }

    /// The chains that hold a chunk of this run, in the order of its first chunks. Some may come twice.
    pub fn chains(&self) -> impl Iterator<Item = ChainId> + '_ {
        // Each round of a cluster stripe has another order, so only a whole round is sure to include every chain. Any
        // two rounds' worth of chunks contains a whole one.
        let rounds = if matches!(self.stripe, Stripe::Listed(_)) { 1 } else { 2 };
        self.indexes.clone().take(rounds * self.stripe.width()).map(|index| self.stripe.chain(index))
    }

    /// Whether one of `chains` holds a chunk of this run. The work depends only on the stripe's stored length.
    pub fn is_on_any(&self, chains: &BTreeSet<ChainId>) -> bool {
        let Stripe::Cluster { chains: width, .. } = self.stripe else {
            return self.chains().any(|chain| chains.contains(&chain));
        };
        let width = u64::from(width);
        let has_any = |numbers: Range<u64>| {
            chains.range(ChainId(numbers.start as u32)..ChainId(numbers.end as u32)).next().is_some()
        };
        // Within a round, the chains follow each other and wrap around. If there is a third round, the second is whole.
        (self.indexes.start / width..self.indexes.end.div_ceil(width)).take(2).any(|round| {
            let first = self.indexes.start.max(round * width);
            let start = u64::from(self.stripe.chain(first).0);
            let end = start + self.indexes.end.min((round + 1) * width) - first;
            has_any(start..end.min(width)) || has_any(0..end.saturating_sub(width))
        })
    }

    /// The same chunks in the same places, without the chains that a short run never reaches.
    pub fn narrowed(&self) -> Self {
        let Stripe::Listed(_) = self.stripe else { return self.clone() };
        let mut chains: Vec<_> = self.chains().collect();
        let shift = self.indexes.start % chains.len() as u64;
        chains.rotate_right(shift as usize);
        Self { stripe: chains.into(), ..self.clone() }
    }

    fn within(&self, indexes: &Range<u64>) -> Option<Self> {
        let indexes = self.indexes.start.max(indexes.start)..self.indexes.end.min(indexes.end);
        (!indexes.is_empty()).then(|| Self { indexes, ..self.clone() })
    }

    fn leads_into(&self, next: &Self) -> bool {
        self.indexes.end == next.indexes.start
            && self.generation == next.generation
            && self.stripe == next.stripe
    }
}

/// The map from a file's chunk indexes to their generations and chains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Encoded", try_from = "Encoded")]
pub struct Layout {
    runs: Vec<Run>,
}

impl Layout {
    /// An owner refuses a write that needs a new chunk once the file has this many runs.
    pub const MAX_RUNS: usize = 500_000;

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// `None` for a hole.
    pub fn place(&self, index: u64) -> Option<Place> {
        let run = self.runs.get(self.runs.partition_point(|run| run.indexes.end <= index))?;
        run.indexes.contains(&index).then(|| run.place(index))
    }

    pub fn chunk_count(&self) -> u64 {
        self.runs.iter().map(Run::length).sum()
    }

    /// One past the last bound index.
    pub fn end(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.indexes.end)
    }

    /// Every bound chunk's index and place, in order.
    pub fn places(&self) -> impl Iterator<Item = (u64, Place)> + '_ {
        self.runs.iter().flat_map(|run| run.indexes.clone().map(|index| (index, run.place(index))))
    }

    /// The chains that hold a chunk of the file, sorted. A file that has more chunks over the cluster than the cluster
    /// has chains counts as being on all of them, which bounds the work.
    pub fn chains(&self) -> Vec<ChainId> {
        let (wide, listed): (Vec<_>, Vec<_>) =
            self.runs.iter().partition(|run| matches!(run.stripe, Stripe::Cluster { .. }));
        let width = wide.iter().map(|run| run.stripe.width() as u32).max().unwrap_or(0);
        let mut chains: Vec<_> = if wide.iter().map(|run| run.length()).sum::<u64>() > width.into() {
            (0..width).map(ChainId).collect()
        } else {
            wide.into_iter().flat_map(Run::chains).collect()
        };
        chains.extend(listed.into_iter().flat_map(Run::chains));
        chains.sort_unstable();
        chains.dedup();
        chains
    }

    /// The part of the layout that lies within `indexes`.
    pub fn slice(&self, indexes: Range<u64>) -> Self {
        let runs = &self.runs[self.overlapping(&indexes)];
        Self { runs: runs.iter().filter_map(|run| run.within(&indexes)).collect() }
    }

    /// Binds the run's indexes in place of whatever they were bound to. A run joins a neighbour of the
    /// same generation and stripe, so chunks may be bound one at a time and in any order.
    pub fn bind(&mut self, mut run: Run) {
        assert!(!run.indexes.is_empty() && run.stripe.width() > 0, "a run has a chunk and a chain");
        self.unbind(run.indexes.clone());
        let mut start = self.runs.partition_point(|other| other.indexes.end <= run.indexes.start);
        let mut end = start;
        if let Some(next) = self.runs.get(end).filter(|next| run.leads_into(next)) {
            run.indexes.end = next.indexes.end;
            end += 1;
        }
        if let Some(previous) = self.runs[..start].last().filter(|previous| previous.leads_into(&run)) {
            run = Run { indexes: previous.indexes.start..run.indexes.end, ..previous.clone() };
            start -= 1;
        }
        if self.runs.is_empty() {
            // Most files never have a second run.
            self.runs.reserve_exact(1);
        }
        self.runs.splice(start..end, [run]);
    }

    /// The chunks that `other` does not name. A generation has only one published chunk at each index, so chains are not
    /// compared.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for run in &self.runs {
            let mut start = run.indexes.start;
            let overlapping = &other.runs[other.overlapping(&run.indexes)];
            for same in overlapping.iter().filter(|same| same.generation == run.generation) {
                rest.runs.extend(run.within(&(start..same.indexes.start)));
                start = same.indexes.end;
            }
            rest.runs.extend(run.within(&(start..u64::MAX)));
        }
        rest
    }

    /// The same places, in less room: a run that shares its generation with neither neighbour is [narrowed](Run::narrowed).
    /// The others are likely to share their stripes, which are encoded once.
    pub fn compacted(&self) -> Self {
        let generation_at = |position: usize| self.runs.get(position).map(|run| run.generation);
        let compact = |(position, run): (usize, &Run)| {
            let neighbours = [position.wrapping_sub(1), position + 1].map(generation_at);
            if neighbours.contains(&Some(run.generation)) { run.clone() } else { run.narrowed() }
        };
        Self { runs: self.runs.iter().enumerate().map(compact).collect() }
    }

    /// Binds everything that `newer` binds, in one pass over both layouts.
    pub fn overlay(&mut self, newer: &Self) {
        let [first, _, ..] = newer.runs() else {
            return newer.runs.iter().for_each(|run| self.bind(run.clone()));
        };
        // Binding a run moves all those after it. So they are set aside, and return once a new run reaches them.
        let earlier = self.runs.partition_point(|run| run.indexes.end <= first.indexes.start);
        let mut later = self.runs.split_off(earlier).into_iter().peekable();
        for run in &newer.runs {
            self.runs.extend(iter::from_fn(|| later.next_if(|next| next.indexes.start <= run.indexes.end)));
            self.bind(run.clone());
        }
        self.runs.extend(later);
    }

    /// Makes a hole.
    pub fn unbind(&mut self, indexes: Range<u64>) {
        let positions = self.overlapping(&indexes);
        let touched = &self.runs[positions.clone()];
        let before = touched.first().and_then(|run| run.within(&(0..indexes.start)));
        let after = touched.last().and_then(|run| run.within(&(indexes.end..u64::MAX)));
        self.runs.splice(positions, before.into_iter().chain(after));
    }

    /// Makes many holes, in one pass. Making them one by one would move the later runs for each.
    pub fn unbind_all(&mut self, mut holes: Vec<Range<u64>>) {
        holes.retain(|hole| !hole.is_empty());
        holes.sort_unstable_by_key(|hole| hole.start);
        let (mut kept, mut start) = (Vec::new(), 0);
        for hole in holes.into_iter().chain(std::iter::once(u64::MAX..u64::MAX)) {
            kept.extend(self.slice(start..hole.start).runs);
            start = start.max(hole.end);
        }
        self.runs = kept;
    }

    fn overlapping(&self, indexes: &Range<u64>) -> Range<usize> {
        if indexes.is_empty() {
            return 0..0;
        }
        self.runs.partition_point(|run| run.indexes.end <= indexes.start)
            ..self.runs.partition_point(|run| run.indexes.start < indexes.end)
    }
}

impl FromIterator<Run> for Layout {
    fn from_iter<Runs: IntoIterator<Item = Run>>(runs: Runs) -> Self {
        let mut layout = Self::default();
        runs.into_iter().for_each(|run| layout.bind(run));
        layout
    }
}

/// Names each stripe and generation once, and counts indexes from the end of the previous run.
#[derive(Default, Serialize, Deserialize)]
struct Encoded {
    stripes: Vec<(u64, Stripe)>,
    runs: Vec<EncodedRun>,
}

#[derive(Serialize, Deserialize)]
struct EncodedRun {
    gap: u64,
    length: u64,
    stripe: usize,
}

impl From<Layout> for Encoded {
    fn from(layout: Layout) -> Self {
        let mut encoded = Self::default();
        let mut positions = HashMap::new();
        let mut end = 0;
        for run in layout.runs {
            let (gap, length) = (run.indexes.start - end, run.length());
            end = run.indexes.end;
            let stripe = *positions.entry((run.generation, run.stripe)).or_insert_with_key(|stripe| {
                encoded.stripes.push(stripe.clone());
                encoded.stripes.len() - 1
            });
            encoded.runs.push(EncodedRun { gap, length, stripe });
        }
        encoded
    }
}

impl TryFrom<Encoded> for Layout {
    type Error = &'static str;

    fn try_from(encoded: Encoded) -> Result<Self, Self::Error> {
        let mut runs = Vec::with_capacity(encoded.runs.len());
        let mut end = 0_u64;
        for run in encoded.runs {
            let (generation, stripe) = encoded.stripes.get(run.stripe).ok_or("a run has no stripe")?.clone();
            let start = end.saturating_add(run.gap);
            end = start.saturating_add(run.length);
            if run.length == 0 || stripe.width() == 0 || end > INDEX_END {
                return Err("a run is empty or out of range");
            }
            runs.push(Run { indexes: start..end, generation, stripe });
        }
        Ok(Self { runs })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn run(indexes: Range<u64>, generation: u64, width: u32) -> Run {
        Run { indexes, generation, stripe: (0..width).map(ChainId).collect() }
    }

    #[test]
    fn chunks_bound_in_any_order_make_one_run() {
        let layout: Layout = [3, 0, 4, 1, 2].map(|index| run(index..index + 1, 7, 3)).into_iter().collect();
        assert_eq!(layout.runs(), [run(0..5, 7, 3)]);
    }

    #[test]
    fn ten_terabytes_written_around_a_slow_drive_stay_small() {
        let mut layout = Layout::from_iter([run(0..2_500_000, 1 << 41, 64)]);
        for exception in 0..100 {
            layout.bind(Run::single(exception * 64, Place { generation: 1 << 41, chain: ChainId(99) }));
        }
        assert!(postcard::to_stdvec(&layout).unwrap().len() < 800);
    }

    #[test]
    fn fifteen_terabytes_from_three_thousand_writers_are_one_run_on_every_chain() {
        let stripe = Stripe::of_cluster(30_000, InodeId(9)).unwrap();
        let slice = |writer: u64| Run {
            indexes: writer * 1200..(writer + 1) * 1200,
            generation: 1 << 41,
            stripe: stripe.clone(),
        };
        let layout: Layout = (0..3000).map(|writer| slice(writer * 7 % 3000)).collect();
        assert!(layout.chunk_count() == 3_600_000 && postcard::to_stdvec(&layout).unwrap().len() < 32);
        assert_eq!(BTreeSet::from_iter(layout.runs()[0].chains()).len(), 30_000);
    }

    /// Binding these one at a time would move 10^11 runs.
    #[test]
    fn a_layout_of_very_many_runs_can_be_laid_over_itself() {
        let alternating = [run(0..1, 1, 1), run(0..1, 2, 1)];
        let at = |index: u64| Run { indexes: index..index + 1, ..alternating[index as usize % 2].clone() };
        let newer: Layout = (0..300_000).map(at).collect();
        let mut layout = newer.clone();
        layout.overlay(&newer);
        assert!(layout == newer);
    }

    #[test]
    fn malformed_layouts_are_refused() {
        for (gap, length, stripe) in [(0, 0, 0), (u64::MAX, 1, 0), (0, 1, 1), (0, 1, 2)] {
            let stripes = vec![(1, [ChainId(1)].into()), (1, [].into())];
            assert!(
                Layout::try_from(Encoded { stripes, runs: vec![EncodedRun { gap, length, stripe }] })
                    .is_err()
            );
        }
    }

    /// As after decoding, neighbours that could be one run may be two.
    fn layouts() -> impl Strategy<Value = Layout> {
        prop::collection::vec((0..2_u64, 1..7_u64, 1..3_u64), 0..12).prop_map(|runs| {
            let mut end = 0;
            let next = |(gap, length, generation)| {
                end += gap + length;
                run(end - length..end, generation, 2)
            };
            Layout { runs: runs.into_iter().map(next).collect() }
        })
    }

    proptest! {
        #[test]
        fn an_overlay_gives_the_same_runs_as_binding_each(mut layout in layouts(), newer in layouts()) {
            let mut expected = layout.clone();
            newer.runs().iter().for_each(|run| expected.bind(run.clone()));
            layout.overlay(&newer);
            prop_assert_eq!(layout, expected);
        }

        #[test]
        fn making_holes_together_is_as_making_each(
            runs in prop::collection::vec((0..60_u64, 1..9_u64, 1..3_u64), 0..12),
            holes in prop::collection::vec((0..70_u64, 0..9_u64), 0..8),
        ) {
            let mut layout = Layout::from_iter(runs.into_iter().map(|(at, length, it)| run(at..at + length, it, 2)));
            let holes = Vec::from_iter(holes.into_iter().map(|(at, length)| at..at + length));
            let mut expected = layout.clone();
            holes.iter().for_each(|hole| expected.unbind(hole.clone()));
            layout.unbind_all(holes);
            prop_assert_eq!(Vec::from_iter(layout.places()), Vec::from_iter(expected.places()));
        }

        #[test]
        fn a_run_over_the_cluster_is_on_the_chains_of_its_chunks(start in 0..40_u64, length in 1..30_u64, width in 1..12_u32) {
            let run = Run { indexes: start..start + length, generation: 1, stripe: Stripe::of_cluster(width, InodeId(7)).unwrap() };
            for chain in (0..=width).map(ChainId) {
                prop_assert_eq!(run.is_on_any(&[chain].into()), run.indexes.clone().any(|index| run.place(index).chain == chain));
            }
        }

        #[test]
        fn a_layout_behaves_like_a_row_for_each_chunk(
            steps in prop::collection::vec((0..40_u64, 1..12_u64, 0..3_u64, 1..6_u32), 0..30),
        ) {
            let mut layout = Layout::default();
            let mut rows = BTreeMap::new();
            for (start, length, generation, width) in steps {
                let mut run = run(start..start + length, generation, width);
                if length % 3 == 0 {
                    run.stripe = Stripe::of_cluster(width, InodeId(1)).unwrap();
                }
                if generation == 0 {
                    rows.retain(|index, _| !run.indexes.contains(index));
                    layout.unbind(run.indexes);
                } else {
                    rows.extend(run.indexes.clone().map(|index| (index, run.place(index))));
                    layout.bind(if width % 2 == 0 { run.narrowed() } else { run });
                }
                prop_assert!((0..60).all(|index| layout.place(index) == rows.get(&index).copied()));
                prop_assert!(layout.slice(9..21).places().eq(rows.range(9..21).map(|(index, place)| (*index, *place))));
                prop_assert!(rows.values().all(|place| layout.chains().contains(&place.chain)));
                let is_kept = |(index, place): &(u64, Place)| !(9..21).contains(index) || place.generation != 1;
                prop_assert!(layout.without(&[self::run(9..21, 1, 1)].into_iter().collect()).places().eq(layout.places().filter(is_kept)));
                let bytes = postcard::to_stdvec(&layout).unwrap();
                prop_assert_eq!(&postcard::from_bytes::<Layout>(&bytes).unwrap(), &layout);
            }
        }
    }
}

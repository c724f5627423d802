//! Sets of byte addresses on the drive, kept as runs of whole units.

use std::collections::BTreeMap;
use std::ops::Range;

pub const UNIT_BYTES: u64 = 4096;
/// Class `n` holds runs of 2^n units or more. Any run of the last class fits a whole chunk.
const CLASSES: usize = 11;
/// How many runs that may be too short are tried before a longer one is split.
const NEAR_FITS: usize = 8;

/// Consecutive addresses on the drive.
pub type Run = Range<u64>;

pub fn whole_units(bytes: u32) -> u64 {
    u64::from(bytes).next_multiple_of(UNIT_BYTES)
}

pub fn length(run: &Run) -> u64 {
    run.end - run.start
}

/// The addresses in `from` and not in `taken`, in order. Runs in either may overlap.
pub fn subtract(from: Vec<Run>, taken: Vec<Run>) -> Vec<Run> {
    let mut taken = merge(taken).into_iter().peekable();
    let mut left = Vec::new();
    for mut run in merge(from) {
        while !run.is_empty() {
            while taken.next_if(|removed| removed.end <= run.start).is_some() {}
            let removed = taken.peek().cloned().unwrap_or(run.end..run.end);
            left.push(run.start..removed.start.min(run.end));
            run.start = removed.end;
        }
    }
    left.retain(|run| !run.is_empty());
    left
}

/// The same addresses, in order, with no two runs that touch.
pub fn merge(mut runs: Vec<Run>) -> Vec<Run> {
    runs.sort_unstable_by_key(|run| run.start);
    runs.dedup_by(|next, run| {
        let touches = next.start <= run.end;
        if touches {
            run.end = run.end.max(next.end);
        }
        touches
    });
    runs
}

/// Free runs, joined wherever they touch. Each is stored once, under its size class and its address.
#[derive(Default)]
pub struct Pool {
    classes: [BTreeMap<u64, u64>; CLASSES],
    class_bytes: [u64; CLASSES],
}

fn class_of(bytes: u64) -> usize {
    ((bytes / UNIT_BYTES).max(1).ilog2() as usize).min(CLASSES - 1)
}

impl Pool {
    pub fn bytes(&self) -> u64 {
        self.class_bytes.iter().sum()
    }

    /// The bytes that lie in runs of at least `run_bytes`, a power of two.
    pub fn bytes_in_runs_of(&self, run_bytes: u64) -> u64 {
        self.class_bytes[class_of(run_bytes)..].iter().sum()
    }

    pub fn insert(&mut self, mut run: Run) {
        if run.is_empty() {
            return;
        }
        for class in 0..CLASSES {
            let before = self.classes[class].range(..run.end).next_back().map(|(&start, &end)| start..end);
            assert!(before.as_ref().is_none_or(|before| before.end <= run.start), "{run:?} was freed twice");
            if let Some(before) = before.filter(|before| before.end == run.start) {
                run.start = self.remove(before).start;
            }
            if let Some(&end) = self.classes[class].get(&run.end) {
                run.end = self.remove(run.end..end).end;
            }
        }
        let class = class_of(length(&run));
        self.classes[class].insert(run.start, run.end);
        self.class_bytes[class] += length(&run);
    }

    /// A close fit for `bytes`, or else one of the longest runs.
    pub fn take_fit(&mut self, bytes: u64) -> Option<Run> {
        let class = class_of(bytes);
        let mut candidates = (class..CLASSES).flat_map(|class| self.runs(class).take(NEAR_FITS));
        let fit = candidates.find(|run| length(run) >= bytes);
        drop(candidates);
        let run = fit.or_else(|| (0..=class).rev().find_map(|class| self.runs(class).next()))?;
        Some(self.carve(run.clone(), run.start..run.end.min(run.start + bytes)))
    }

    /// Up to `bytes` from the lowest run.
    pub fn take_lowest(&mut self, bytes: u64) -> Option<Run> {
        let run = (0..CLASSES).filter_map(|class| self.runs(class).next()).min_by_key(|run| run.start)?;
        Some(self.carve(run.clone(), run.start..run.end.min(run.start + bytes)))
    }

    /// Up to `bytes` from a high run, starting and ending on multiples of `grain`.
    pub fn take_aligned(&mut self, bytes: u64, grain: u64) -> Option<Run> {
        let mut candidates = (class_of(grain)..CLASSES).rev().flat_map(|class| self.runs(class).rev());
        let run = candidates.find(|run| bytes >= grain && !interior(run, grain).is_empty())?;
        drop(candidates);
        let inside = interior(&run, grain);
        Some(self.carve(run, inside.end - length(&inside).min(bytes / grain * grain)..inside.end))
    }

    fn runs(&self, class: usize) -> impl DoubleEndedIterator<Item = Run> {
        self.classes[class].iter().map(|(&start, &end)| start..end)
    }

    fn carve(&mut self, run: Run, part: Run) -> Run {
        self.remove(run.clone());
        self.insert(run.start..part.start);
        self.insert(part.end..run.end);
        part
    }

    fn remove(&mut self, run: Run) -> Run {
        let class = class_of(length(&run));
        self.classes[class].remove(&run.start);
        self.class_bytes[class] -= length(&run);
        run
    }
}

/// The part of a run that starts and ends on multiples of `grain`. It may be empty.
pub fn interior(run: &Run, grain: u64) -> Run {
    run.start.next_multiple_of(grain)..run.end / grain * grain
}

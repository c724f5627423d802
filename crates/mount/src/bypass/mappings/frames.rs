//! Which parts of a served mapping hold verified bytes. Nothing here does I/O.
//!
//! Memory comes and goes in *frames*, each of which is one huge page. A thread *claims* a frame from before it fills a part
//! until it has shown that part. So a frame that is emptied under that thread stays empty, and nothing unfilled is ever shown.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use super::runs::UNIT;

pub const FRAME: u64 = 2 << 20;
/// The kernel's page cache would hardly have kept more.
const MAX_REMEMBERED_EVICTIONS: usize = 1 << 17;
/// Each unit that is fetched again counts two, and each new one takes one off. So the overlap of neighbouring samples never
/// reaches this, and a second pass soon does.
const MAX_REPEATS: u32 = 512;

/// One mapping's frames, by their offset in the file divided by [`FRAME`].
#[derive(Default)]
pub struct Frames {
    present: HashMap<u64, Frame>,
    oldest_first: VecDeque<u64>,
    /// The units that evicted frames had.
    evicted: HashMap<u64, u32>,
    repeats: u32,
}

#[derive(Clone, Copy, Default)]
struct Frame {
    /// A bit for each unit.
    filled: u32,
    is_claimed: bool,
}

fn bit(offset: u64) -> u32 {
    1 << (offset % FRAME / UNIT)
}

fn indexes(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / FRAME..bytes.end.div_ceil(FRAME)
}

impl Frames {
    fn at(&self, offset: u64) -> Frame {
        self.present.get(&(offset / FRAME)).copied().unwrap_or_default()
    }

    pub fn count(&self) -> usize {
        self.present.len()
    }

    pub fn is_claimed(&self, offset: u64) -> bool {
        self.at(offset).is_claimed
    }

    pub fn is_filled(&self, offset: u64) -> bool {
        self.at(offset).filled & bit(offset) != 0
    }

    pub fn is_being_read_again(&self) -> bool {
        self.repeats > MAX_REPEATS
    }

    pub fn forget_evictions(&mut self) {
        (self.evicted, self.repeats) = Default::default();
    }

    /// The units of `wanted` around the one at `offset` that are neither filled nor claimed.
    pub fn fit(&self, offset: u64, wanted: Range<u64>) -> Range<u64> {
        let is_free = |unit: &u64| !self.is_filled(unit * UNIT) && !self.is_claimed(unit * UNIT);
        let before = (wanted.start / UNIT..offset / UNIT).rev().take_while(is_free).count() as u64;
        let after = (offset / UNIT..wanted.end.div_ceil(UNIT)).take_while(is_free).count() as u64;
        offset - before * UNIT..offset + after * UNIT
    }

    /// Returns how many of the frames are new.
    pub fn claim(&mut self, bytes: &Range<u64>) -> usize {
        let before = self.count();
        for index in indexes(bytes) {
            let add = || {
                self.oldest_first.push_back(index);
                Frame::default()
            };
            self.present.entry(index).or_insert_with(add).is_claimed = true;
        }
        self.count() - before
    }

    /// Ends the claim on units that have been filled.
    pub fn finish(&mut self, bytes: &Range<u64>) {
        for offset in bytes.clone().step_by(UNIT as usize) {
            let finish = |it: &mut Frame| *it = Frame { filled: it.filled | bit(offset), is_claimed: false };
            self.present.entry(offset / FRAME).and_modify(finish);
            let is_repeat = self.evicted.get(&(offset / FRAME)).is_some_and(|had| had & bit(offset) != 0);
            self.repeats = self.repeats.saturating_add_signed(if is_repeat { 2 } else { -1 });
        }
    }

    /// Forgets the oldest frame that is not claimed, and returns its bytes.
    pub fn evict(&mut self) -> Option<Range<u64>> {
        let position = self.oldest_first.iter().position(|index| !self.is_claimed(index * FRAME))?;
        let index = self.oldest_first.remove(position)?;
        let Frame { filled, .. } = self.present.remove(&index)?;
        if self.evicted.len() == MAX_REMEMBERED_EVICTIONS {
            self.evicted.clear();
        }
        *self.evicted.entry(index).or_default() |= filled;
        Some(index * FRAME..(index + 1) * FRAME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_stops_at_filled_units_and_at_claimed_frames() {
        let mut frames = Frames::default();
        assert_eq!(frames.claim(&(0..UNIT)) + frames.claim(&(2 * FRAME - UNIT..2 * FRAME)), 2);
        frames.finish(&(0..UNIT));
        assert_eq!(frames.fit(5 * UNIT, 0..3 * FRAME), UNIT..FRAME);
    }

    #[test]
    fn a_claimed_frame_is_never_evicted_and_an_evicted_one_comes_back_empty() {
        let mut frames = Frames::default();
        frames.claim(&(0..2 * FRAME));
        frames.finish(&(FRAME..2 * FRAME));
        assert_eq!([frames.evict(), frames.evict()], [Some(FRAME..2 * FRAME), None]);
        frames.claim(&(FRAME..FRAME + UNIT));
        assert!(!frames.is_filled(FRAME + UNIT));
    }

    #[test]
    fn a_second_pass_counts_as_reading_again_and_overlapping_samples_do_not() {
        let mut frames = Frames::default();
        let mut read = |bytes: Range<u64>| {
            frames.claim(&bytes);
            frames.finish(&bytes);
            while frames.evict().is_some() {}
            frames.is_being_read_again()
        };
        assert!(!(0..1000).any(|sample| read(sample * FRAME..(sample + 1) * FRAME + FRAME / 4)));
        assert!(read(0..10 * FRAME));
    }
}

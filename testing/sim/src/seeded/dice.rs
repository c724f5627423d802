//! The simulator's only source of randomness. It is SplitMix64, written out so that a seed means the same in
//! every build.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A random number generator. The field is its state, which starts as the seed.
pub struct Dice(pub u64);

impl Dice {
    pub fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    pub fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.roll()) * bound as u128) >> 64) as usize
    }

    pub fn within(&mut self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    pub fn percent(&mut self, chance: usize) -> bool {
        self.below(100) < chance
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.below(longest.as_micros() as usize + 1) as u64)
    }

    /// Mostly up to `usual`, with a tail thirty times as long.
    pub fn lag(&mut self, usual: Duration) -> Duration {
        let stretch = match self.below(100) {
            0 => 30,
            1..=6 => 5,
            _ => 1,
        };
        self.up_to(usual * stretch)
    }
}

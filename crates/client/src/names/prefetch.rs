//! Which other entries of a directory to ask for along with a name. It only guesses, and no answer depends on it.
//!
//! - A program that keeps to the order of the listing gets the next entries, twice as many each time, so at most
//!   half go unused.
//! - One that looks up many names in quick succession in any other order gets a part of a *sweep* with each: one pass
//!   over the directory, from its start. A directory too large for the cache is swept only in part, and only once.

use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::meta::{Found, Operation};

const AHEAD_LEAST: u32 = 2;
const AHEAD_MOST: u32 = 128;
/// A program that pauses for longer than this between names would not notice their calls.
const QUICK_SUCCESSION: Duration = Duration::from_millis(20);
const STRAYS_BEFORE_SWEEP: u32 = 8;
const SWEEP_STEP: u32 = 32;
/// A quarter of the cache.
const SWEPT_MOST: u32 = 16_384;

#[derive(Clone, Copy, Default)]
pub(crate) struct Walk {
    expected: u64,
    ahead: u32,
    /// Names that were found out of order, in quick succession up to `answered`.
    strays: u32,
    answered: Moment,
    sweep: u64,
    /// Since the sweep was last at the directory's end.
    swept: u32,
}

impl Walk {
    pub fn question(&self, parent: InodeId, name: &[u8], now: Moment) -> Operation {
        let sweeps = self.strays_at(now) >= STRAYS_BEFORE_SWEEP && self.swept < SWEPT_MOST;
        let ahead = if sweeps { SWEEP_STEP } else { self.ahead.max(AHEAD_LEAST) };
        let sweep = sweeps.then_some(self.sweep);
        Operation::Walk { parent, name: name.to_vec(), expected: self.expected, ahead, sweep }
    }

    pub fn note(&mut self, found: &Found, now: Moment) {
        let count = found.following.len() as u32;
        let in_order = if found.sweep.is_some() { 0 } else { count };
        self.strays = if in_order > 0 { 0 } else { self.strays_at(now).saturating_add(1) };
        (self.expected, self.ahead, self.answered) = (found.next, AHEAD_MOST.min(2 * in_order), now);
        if let Some(sweep) = found.sweep {
            self.swept = if count == 0 { 0 } else { self.swept + count };
            self.sweep = self.sweep.max(sweep);
        }
    }

    fn strays_at(&self, now: Moment) -> u32 {
        if now - self.answered <= QUICK_SUCCESSION { self.strays } else { 0 }
    }
}

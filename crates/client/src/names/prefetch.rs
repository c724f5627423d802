//! Which other entries of a directory to ask for along with a name. It only guesses, and no answer depends on it.
//!
//! - A program that keeps to the order of the listing gets the next entries, twice as many each time, so at most
//!   half go unused.
//! - One that looks up many names in quick succession in any other order gets a part of a *sweep* with each: one pass
//!   over the directory, from its start. A directory too large for the cache is swept only in part, and only once.

use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::meta::{Found, Operation};

const MIN_AHEAD: u32 = 2;
const MAX_AHEAD: u32 = 128;
/// A program that pauses for longer than this between names would not notice their calls.
const QUICK_SUCCESSION: Duration = Duration::from_millis(20);
const STRAYS_BEFORE_SWEEP: u32 = 8;
const SWEEP_STEP: u32 = 32;
/// A quarter of the cache.
const MAX_SWEPT: u32 = 16_384;

#[derive(Clone, Copy, Default)]
pub(crate) struct Prefetcher {
    expected: u64,
    ahead: u32,
    /// Names that were found out of order, in quick succession up to `answered`.
    strays: u32,
    answered: Moment,
    scan_cursor: u64,
    /// Since the sweep was last at the directory's end.
    swept: u32,
}

impl Prefetcher {
    pub fn question(&self, parent: InodeId, name: &[u8], now: Moment) -> Operation {
        let sweeps = self.strays_at(now) >= STRAYS_BEFORE_SWEEP && self.swept < MAX_SWEPT;
        let ahead = if sweeps { SWEEP_STEP } else { self.ahead.max(MIN_AHEAD) };
        let scan_cursor = sweeps.then_some(self.scan_cursor);
        Operation::LookupWithPrefetch {
            parent,
            name: name.to_vec(),
            expected_cookie: self.expected,
            ahead,
            scan_cursor,
        }
    }

    pub fn note(&mut self, found: &Found, now: Moment) {
        let count = found.following.len() as u32;
        let in_order = if found.scan_cursor.is_some() { 0 } else { count };
        self.strays = if in_order > 0 { 0 } else { self.strays_at(now).saturating_add(1) };
        (self.expected, self.ahead, self.answered) = (found.next, MAX_AHEAD.min(2 * in_order), now);
        if let Some(scan_cursor) = found.scan_cursor {
            self.swept = if count == 0 { 0 } else { self.swept + count };
            self.scan_cursor = self.scan_cursor.max(scan_cursor);
        }
    }

    fn strays_at(&self, now: Moment) -> u32 {
        if now - self.answered <= QUICK_SUCCESSION { self.strays } else { 0 }
    }
}

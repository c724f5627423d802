//! Decides which other entries of a directory to fetch along with a lookup. This is only a guess, and no result depends
//! on it.
//!
//! - A program that keeps to the order of the listing gets the next entries, twice as many each time, so at most
//!   half go unused.
//! - A program that looks up many names in quick succession, in any other order, gets a part of a *scan* with each
//!   lookup. A scan is one pass over the directory, from its start. A directory too large for the cache is scanned only
//!   in part, and only once.

use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::meta::{Found, Operation};

const MIN_AHEAD: u32 = 2;
const MAX_AHEAD: u32 = 128;
/// A program that pauses for longer than this between lookups would gain little from prefetching.
const QUICK_SUCCESSION: Duration = Duration::from_millis(20);
const OUT_OF_ORDER_BEFORE_SCAN: u32 = 8;
const SCAN_STEP: u32 = 32;
/// A quarter of the cache.
const MAX_SCANNED: u32 = 16_384;

#[derive(Clone, Copy, Default)]
pub(crate) struct Prefetcher {
    expected: u64,
    ahead: u32,
    /// Names that were found out of order, in quick succession up to `answered`.
    out_of_order: u32,
    answered: Moment,
    scan_cursor: u64,
    /// The entries fetched since the scan last reached the directory's end.
    scanned: u32,
}

impl Prefetcher {
    pub fn lookup_operation(&self, parent: InodeId, name: &[u8], now: Moment) -> Operation {
        let scans = self.out_of_order_at(now) >= OUT_OF_ORDER_BEFORE_SCAN && self.scanned < MAX_SCANNED;
        let ahead = if scans { SCAN_STEP } else { self.ahead.max(MIN_AHEAD) };
        let scan_cursor = scans.then_some(self.scan_cursor);
        Operation::LookupWithPrefetch {
            parent,
            name: name.to_vec(),
            expected_cookie: self.expected,
            ahead,
            scan_cursor,
        }
    }

    pub fn record(&mut self, found: &Found, now: Moment) {
        let count = found.following.len() as u32;
        let in_order = if found.scan_cursor.is_some() { 0 } else { count };
        self.out_of_order = if in_order > 0 { 0 } else { self.out_of_order_at(now).saturating_add(1) };
        (self.expected, self.ahead, self.answered) = (found.next, MAX_AHEAD.min(2 * in_order), now);
        if let Some(scan_cursor) = found.scan_cursor {
            self.scanned = if count == 0 { 0 } else { self.scanned + count };
            self.scan_cursor = self.scan_cursor.max(scan_cursor);
        }
    }

    fn out_of_order_at(&self, now: Moment) -> u32 {
        if now - self.answered <= QUICK_SUCCESSION { self.out_of_order } else { 0 }
    }
}
